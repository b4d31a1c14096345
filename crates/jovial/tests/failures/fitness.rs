//! A node that cannot do a leader's job.

use std::time::Duration;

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
    commit_key(&lease, &tables, 0).await.unwrap();
    // Each client chooses its own gateway, so some send through the full node.
    for key in 1..10 {
        let client = connect_client(&store.cluster.addresses()[index..=index], Vec::new()).await;
        commit_key(&open_lease(&client, "writer").await, &tables, key).await.unwrap();
    }

    store.set_fault(index, Fault::IsDiskFull, 0);
    wait_until("the node to lead again", async || !get_status().led_groups.is_empty()).await;
    commit_key(&lease, &tables, 10).await.unwrap();
    store.assert_keys(&tables, &Vec::from_iter(0..=10)).await;
}
