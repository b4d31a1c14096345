//! A voter that fails before its group's first election.

use jovial_proto::control::Liveness;

use crate::store::*;

#[tokio::test(flavor = "multi_thread")]
async fn start_new_partitions_without_a_node_that_died_after_it_joined() {
    let mut store = Store::start().await;
    let client = store.client.clone();
    let get_status = async || client.get_cluster_status().await.unwrap();
    let initial_count = get_status().await.groups.len();
    let index = store.cluster.add_node(Vec::new()).unwrap();
    wait_until("the node to be live", async || {
        get_status().await.nodes.get(index).is_some_and(|node| node.liveness == Liveness::Live)
    })
    .await;
    // It stays live, and sends no vote.
    store.set_fault(index, Fault::SyncDelayMs, i64::MAX);
    wait_until("new partitions", async || get_status().await.groups.len() > initial_count).await;
    store.cluster.nodes[index].kill();
    wait_until("a leader in every group", async || {
        get_status().await.groups.iter().all(|group| group.leader.is_some())
    })
    .await;
}
