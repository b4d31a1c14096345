//! A node that cannot do a leader's job.

use std::time::Duration;

use jovial_types::ErrorKind;

use crate::store::*;

#[tokio::test(flavor = "multi_thread")]
async fn give_up_leaderships_while_one_disk_is_full() {
    let store = Store::start().await;
    let tables = store.create_tables("t", 12, Duration::ZERO).await;
    let lease = open_lease(&store.client, "writer").await;
    let index = store.find_leader(tables[0].partition(), &[]).await;
    let get_status = || store.cluster.get_node_status(index).unwrap();

    store.set_fault(index, Fault::IsDiskFull, 1);
    wait_until("the node to lead nothing", async || get_status().led_groups.is_empty()).await;
    assert_eq!(get_status().unfit_reason.as_deref(), Some("its disk is nearly full"));
    wait_until("the status to name the disk", async || {
        let status = store.cluster.run_with_input(&["status"], "").get_lines().remove(0);
        status["health"] == "degraded" && status.to_string().contains("its disk is nearly full")
    })
    .await;
    // On a busy machine, one of the other two nodes can stall, and rows are refused meanwhile.
    let commit_beside_full_disk = async |lease: &_, key| {
        let is_committed = async || match commit_key(lease, &tables, key).await {
            Err(error) if error.message.contains("another is silent or behind") => false,
            result => result.map(|_| true).unwrap(),
        };
        wait_until("a commit beside the full disk", is_committed).await;
    };
    commit_beside_full_disk(&lease, 0).await;
    // Each client chooses its own gateway, so some send through the full node.
    for key in 1..10 {
        let client = connect_client(&store.cluster.addresses()[index..=index], Vec::new()).await;
        commit_beside_full_disk(&open_lease(&client, "writer").await, key).await;
    }

    store.set_fault(index, Fault::IsDiskFull, 0);
    wait_until("the node to lead again", async || !get_status().led_groups.is_empty()).await;
    commit_key(&lease, &tables, 10).await.unwrap();
    store.assert_keys(&tables, &Vec::from_iter(0..=10)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn report_unfit_reason_in_first_status_that_shows_full_disk() {
    let store = Store::start().await;
    let get_status = || store.cluster.get_node_status(0).unwrap();
    for _ in 0..5 {
        store.set_fault(0, Fault::IsDiskFull, 1);
        wait_until("the status to show the full disk", async || {
            let status = get_status();
            let is_full = status.write_refusal.is_some_and(|it| it.contains("nearly full"));
            assert!(!is_full || status.unfit_reason.is_some(), "unfit_reason is missing");
            is_full
        })
        .await;
        store.set_fault(0, Fault::IsDiskFull, 0);
        wait_until("the node to be fit", async || get_status().unfit_reason.is_none()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_rows_and_serve_drops_while_two_disks_are_full() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "writer").await;
    commit_key(&lease, &tables, 0).await.unwrap();
    (0..2).for_each(|index| store.set_fault(index, Fault::IsDiskFull, 1));
    for index in 0..2 {
        let get_status = || store.cluster.get_node_status(index).unwrap();
        wait_until("the node to lead nothing", async || get_status().led_groups.is_empty()).await;
    }
    let writer = lease.with_timeout(Duration::from_secs(3));
    let is_refused = async || {
        let result = commit_key(&writer, &tables[1..], 1).await;
        result
            .is_err_and(|it| it.kind == ErrorKind::Overloaded && it.message.contains("nearly full"))
    };
    wait_until("the refusal of rows", is_refused).await;
    store.assert_keys(&tables[..1], &[0]).await;
    store.client.drop_collections(&tables[1..]).await.unwrap();

    store.set_fault(0, Fault::IsDiskFull, 0);
    wait_until("a commit", async || commit_key(&lease, &tables[..1], 2).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_from_another_node_while_reads_of_a_disk_hang() {
    let store = Store::start().await;
    let tables = store.create_tables("t", 1, Duration::ZERO).await;
    let lease = open_lease(&store.client, "writer").await;
    commit_key(&lease, &tables, 0).await.unwrap();
    let has_data_file = |index| {
        let files = store.cluster.get_data_directory(index).join("data").read_dir().unwrap();
        let manifest = format!("group-{}.manifest", tables[0].partition());
        files.map(|file| file.unwrap().file_name()).any(|name| name == manifest.as_str())
    };
    wait_until("the flush of the row", async || (0..3).all(has_data_file)).await;
    let index = store.find_leader(tables[0].partition(), &[]).await;

    store.set_fault(index, Fault::AreReadsBlocked, 1);
    store.assert_keys(&tables, &[0]).await;
    store.set_fault(index, Fault::AreReadsBlocked, 0);
    let get_status = || store.cluster.get_node_status(index).unwrap();
    wait_until("the node to be fit", async || get_status().unfit_reason.is_none()).await;
}
