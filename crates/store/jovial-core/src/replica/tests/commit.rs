use super::cluster::Cluster;
use crate::replica::Trust;
use crate::replica::message::Body;

/// Proposes an entry, and returns the milliseconds after which each of the first `N` nodes applied it.
fn measure_commit<const N: usize>(cluster: &mut Cluster) -> [Option<u32>; N] {
    let previous_count = cluster.nodes[&1].commands.len();
    cluster.propose("command");
    let mut latencies = [None; N];
    for millis in 1..=200 {
        cluster.run_for(1);
        for (latency, node) in latencies.iter_mut().zip(cluster.nodes.values()) {
            *latency = latency.or((node.commands.len() > previous_count).then_some(millis));
        }
    }
    latencies
}

#[test]
fn commit_on_followers_of_three_voters_in_half_a_round_trip() {
    assert_eq!(measure_commit(&mut Cluster::start_distant(&[1, 2, 3])), [22, 11, 11].map(Some));
}

#[test]
fn tell_followers_of_five_voters_at_once() {
    assert_eq!(
        measure_commit(&mut Cluster::start_distant(&[1, 2, 3, 4, 5])),
        [22, 33, 33, 33, 33].map(Some)
    );
}

#[test]
fn tell_followers_at_once_while_leader_has_not_synced() {
    let mut cluster = Cluster::start_distant(&[1, 2, 3]);
    cluster.get_node(1).is_sync_stalled = true;
    assert_eq!(measure_commit(&mut cluster), [22, 33, 33].map(Some));
}

#[test]
fn tell_follower_that_has_not_synced() {
    let mut cluster = Cluster::start_distant(&[1, 2, 3]);
    cluster.get_node(3).is_sync_stalled = true;
    let [leader, synced, stalled] = measure_commit(&mut cluster).map(Option::unwrap);
    assert_eq!((leader, synced), (22, 11));
    assert!((33..=83).contains(&stalled), "stalled={stalled}");
}

#[test]
fn commit_nothing_on_recovering_follower() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let mut log = cluster.nodes[&2].log.clone();
    log.state.trust = Trust::Unverified;
    cluster.start_node(2, log, None);
    cluster.propose("command");
    cluster.run_without(300, 3);
    assert_eq!(cluster.get_status(2).last_entry, cluster.get_status(1).last_entry);
    assert!(cluster.nodes.values().all(|node| node.commands.is_empty()));
}

#[test]
fn keep_latency_at_high_rate_with_three_messages_per_follower() {
    let mut cluster = Cluster::start_distant(&[1, 2, 3]);
    let mut message_count = 0;
    for count in 1..=1000 {
        // More appends are in flight than a window of 64 would allow.
        (0..5).for_each(|_| cluster.propose("command"));
        let bodies = cluster.network.iter().flat_map(|it| &it.2.messages).map(|it| &it.body);
        message_count += bodies
            .filter(|it| !matches!(it, Body::Heartbeat(_) | Body::HeartbeatResponse(_)))
            .count();
        cluster.run_for(1);
        assert_eq!(cluster.nodes[&2].commands.len(), 5 * usize::saturating_sub(count, 10));
    }
    assert!(message_count <= 5000 * 2 * 3, "message_count={message_count}");
}
