//! A node that cannot do a leader's job.

use std::time::Duration;

use jovial_api::{CommitRequest, GetOutcomeRequest, ReleaseHoldRequest, Write};
use jovial_client::{Collection, Lease, ReadTarget, ReadTime};
use jovial_net::Role;
use jovial_services::{OperatorWorkload, ViewSpec, create_views, drop_view, list_assignments};
use jovial_services_bench::connect_session;
use jovial_types::{ErrorKind, Result};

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

/// Fills all disks, and waits until every node refuses new rows.
async fn fill_all_disks(store: &Store) {
    store.set_fault_on_all(Fault::IsDiskFull, 1);
    let is_full = |index| {
        let status = store.cluster.get_node_status(index).unwrap();
        status.write_refusal.is_some_and(|it| it.contains("nearly full"))
    };
    wait_until("the full disks", async || (0..3).all(is_full)).await;
}

fn spawn_compute_process(store: &mut Store, command: &str, role: &Role) -> usize {
    let name = format!("{command}-{}", store.cluster.services.len());
    let arguments = [command, "--cluster", "c1", "--name", &name].map(String::from);
    store.cluster.spawn_service(&name, role, None, arguments.into()).unwrap()
}

async fn create_count_view(lease: &Lease, name: &str, input: &Collection) -> Result<()> {
    let inputs = vec![input.name().into()];
    let spec = ViewSpec { name: name.into(), cluster: "c1".into(), plan: "count".into(), inputs };
    create_views(lease, &OperatorWorkload, &[spec]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn drop_views_and_refuse_new_ones_while_all_disks_are_full() {
    let store = Store::start().await;
    let tables = store.create_tables("t", 1, Duration::ZERO).await;
    let lease = open_lease(&store.client, "writer").await;
    create_count_view(&lease, "t/view", &tables[0]).await.unwrap();
    fill_all_disks(&store).await;

    drop_view(&lease, "t/view").await.unwrap();
    let error = create_count_view(&lease, "t/other", &tables[0]).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
    let definitions = store.client.resolve_collection("system/views").await.unwrap();
    let snapshot = store.client.read(&[ReadTarget::all(&definitions)], ReadTime::Latest).await;
    assert_eq!(snapshot.unwrap().rows(0).count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn reassign_view_while_all_disks_are_full() {
    let mut store = Store::start().await;
    let tables = store.create_tables("t", 1, Duration::ZERO).await;
    let (client, lease) = (store.client.clone(), open_lease(&store.client, "writer").await);
    commit_key(&lease, &tables, 0).await.unwrap();
    spawn_compute_process(&mut store, "controller", &Role::Controller { cluster: "c1".into() });
    let worker_index = spawn_compute_process(&mut store, "worker", &Role::Worker);
    create_count_view(&lease, "t/view", &tables[0]).await.unwrap();
    let targets = [ReadTarget::all(&client.resolve_collection("t/view").await.unwrap())];
    let count_rows =
        async || client.read(&targets, ReadTime::Latest).await.unwrap().rows(0).count();
    assert_eq!(count_rows().await, 1);
    fill_all_disks(&store).await;

    let get_workers = async || {
        Vec::from_iter(list_assignments(&client, "c1").await.unwrap().iter().map(|it| it.worker))
    };
    let initial_workers = get_workers().await;
    store.cluster.services[worker_index].kill();
    spawn_compute_process(&mut store, "worker", &Role::Worker);
    wait_until("the new assignment", async || get_workers().await != initial_workers).await;
    assert_eq!(count_rows().await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn decide_outcome_of_unused_key_while_all_disks_are_full() {
    let mut store = Store::start().await;
    let tables = store.create_tables("t", 1, Duration::ZERO).await;
    let address = store.cluster.allocate_address().unwrap();
    let mut session = connect_session(&address).unwrap();
    let arguments = ["session", "--listen", &address].map(String::from).into();
    store.cluster.spawn_service("session", &Role::Session, Some(address), arguments).unwrap();
    let is_ready =
        async || session.clone().release_hold(ReleaseHoldRequest::default()).await.is_ok();
    wait_until("the session", is_ready).await;
    fill_all_disks(&store).await;

    let query = GetOutcomeRequest { idempotency_key: "t/aborted".into(), attempt_id: None };
    assert!(!session.get_outcome(query).await.unwrap().into_inner().is_committed);
    for (key, expected_code) in [("aborted", "FailedPrecondition"), ("unused", "ResourceExhausted")]
    {
        let write = Write { table: tables[0].name().into(), key: "k".into(), ..Write::default() };
        let (writes, idempotency_key) = (vec![write], format!("t/{key}"));
        let request = CommitRequest { writes, idempotency_key, ..CommitRequest::default() };
        let error = session.commit(request).await.unwrap_err();
        assert_eq!(format!("{:?}", error.code()), expected_code, "{error}");
    }
}
