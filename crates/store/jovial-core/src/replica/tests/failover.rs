use std::time::Duration;

use jovial_types::NodeId;

use super::cluster::{Cluster, GROUP};

const ROUND_TRIP_MILLIS: u32 = 22;
/// A pre-vote, a vote and the first entry.
const ELECTION_MILLIS: u32 = 3 * ROUND_TRIP_MILLIS;
/// The failure detectors forget the step in the round trip meanwhile.
const SETTLING_MILLIS: u32 = 4000;

/// Pauses node 1, and returns the milliseconds until another node is ready to lead.
fn measure_failover(cluster: &mut Cluster) -> u32 {
    cluster.paused = vec![1];
    let is_replaced = |_: &u32| {
        cluster.run_for(1);
        cluster.nodes.iter().any(|(id, node)| *id != 1 && node.is_ready)
    };
    (1..3000).find(is_replaced).unwrap()
}

#[test]
fn replace_frozen_leader_after_shortest_timeout() {
    for (voters, phase_millis) in
        (0..100).step_by(7).flat_map(|it| [(&[1, 2, 3][..], it), (&[1, 2, 3, 4, 5], it)])
    {
        let mut cluster = Cluster::start_distant(voters);
        cluster.run_for(SETTLING_MILLIS + phase_millis);
        let millis = measure_failover(&mut cluster);
        assert!(millis <= 75 + ELECTION_MILLIS, "millis={millis}, phase_millis={phase_millis}");
        assert!(!cluster.nodes[&2].host.is_reachable(NodeId(1)));
    }
}

#[test]
fn replace_frozen_leader_whichever_follower_has_its_last_entry() {
    for lagging in [2, 3] {
        let mut cluster = Cluster::start_distant(&[1, 2, 3]);
        cluster.run_for(SETTLING_MILLIS + 10);
        cluster.propose("last");
        cluster.network.retain(|(from, to, _)| (*from, *to) != (1, lagging));
        let millis = measure_failover(&mut cluster);
        assert!(millis <= 75 + ELECTION_MILLIS, "millis={millis}, lagging={lagging}");
        assert_eq!(cluster.nodes[&lagging].commands, ["last"]);
    }
}

#[test]
fn elect_at_once_when_connections_close() {
    let mut cluster = Cluster::start_distant(&[1, 2, 3]);
    cluster.paused = vec![1];
    cluster.run_for(ROUND_TRIP_MILLIS);
    (2..=3).for_each(|id| cluster.get_node(id).host.handle_disconnect(NodeId(1)));
    let millis = measure_failover(&mut cluster);
    assert!(millis <= ELECTION_MILLIS + 1, "millis={millis}");
}

#[test]
fn keep_leader_that_one_follower_suspects() {
    for suspecting in [2, 3] {
        let mut cluster = Cluster::start_distant(&[1, 2, 3]);
        let term = cluster.get_status(1).term;
        cluster.run_filtered(1000, |from, to, _| (from, to) != (1, suspecting));
        assert_eq!(cluster.get_status(suspecting).leader, None);
        cluster.run_for(100);
        let status = cluster.get_status(suspecting);
        assert_eq!((status.leader, status.term), (Some(NodeId(1)), term));
    }
}

#[test]
fn suspect_nobody_after_own_pause() {
    for paused in [vec![2], vec![1, 2, 3]] {
        let mut cluster = Cluster::start_distant(&[1, 2, 3]);
        cluster.paused = paused;
        cluster.run_filtered(3000, |_, to, _| to != 2);
        cluster.paused.clear();
        for _ in 0..500 {
            cluster.run_for(1);
            let host = &cluster.nodes[&2].host;
            assert!(host.is_reachable(NodeId(1)) && host.is_reachable(NodeId(3)));
            assert_eq!(host.get_leader(GROUP), Some(NodeId(1)));
        }
    }
}

#[test]
fn tolerate_leader_that_stalls_regularly() {
    let mut cluster = Cluster::start_distant(&[1, 2, 3]);
    let term = cluster.get_status(1).term;
    for stall_millis in [60].into_iter().chain([110, 180].into_iter().cycle().take(40)) {
        cluster.paused = vec![1];
        cluster.run_for(stall_millis);
        cluster.paused.clear();
        cluster.run_for(500);
    }
    assert_eq!(cluster.get_status(1).term, term);
}

#[test]
fn replace_leader_that_hears_nobody() {
    let mut cluster = Cluster::start_distant(&[1, 2, 3]);
    cluster.run_filtered(700, |_, to, _| to != 1);
    assert!(matches!(cluster.find_leader(), Some(2 | 3)));
}

#[test]
fn hand_over_leadership_while_unfit() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.get_node(1).host.set_unfit(true);
    cluster.run_for(60);
    let successor = cluster.find_leader();
    assert!(matches!(successor, Some(2 | 3)));
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), successor);
    cluster.get_node(1).host.set_unfit(false);
    cluster.run_for(3000);
    assert_eq!(cluster.find_leader(), Some(1));
}

#[test]
fn measure_round_trip() {
    let cluster = Cluster::start_distant(&[1, 2, 3]);
    let round_trip = cluster.nodes[&2].host.get_round_trip(NodeId(3)).unwrap();
    assert!(
        round_trip.abs_diff(Duration::from_millis(22)) < Duration::from_micros(100),
        "{round_trip:?}"
    );
}

/// Runs for 1 ms. Each node finishes a sync every `sync_millis`, `offset_millis` before the previous node.
fn run_with_slow_syncs(cluster: &mut Cluster, sync_millis: u32, offset_millis: u32) {
    let now_millis = cluster.now.as_millis() as u32;
    for (id, node) in &mut cluster.nodes {
        node.is_sync_stalled = !(now_millis + id * offset_millis).is_multiple_of(sync_millis);
    }
    cluster.run_for(1);
}

#[test]
fn elect_leader_while_every_sync_is_slow() {
    for voters in [&[1, 2, 3][..], &[1, 2, 3, 4, 5]] {
        for (sync_millis, offset_millis) in [200, 500, 900, 1200, 2000, 3000]
            .into_iter()
            .flat_map(|it| [(it, 0), (it, 30), (it, it / 5), (it, it * 2 / 3)])
        {
            let case =
                format!("{voters:?}, sync_millis={sync_millis}, offset_millis={offset_millis}");
            let mut cluster = Cluster::start(voters);
            cluster.paused.push(1);
            cluster.get_node(1).is_ready = false;
            // The candidate's vote, the other votes and the first entry each wait for one sync.
            for _ in 0..3 * sync_millis + 500 {
                run_with_slow_syncs(&mut cluster, sync_millis, offset_millis);
            }
            assert!(cluster.find_leader().is_some(), "voters={case}");
        }
    }
}

#[test]
fn elect_leader_whose_quorum_needs_a_voter_with_slow_syncs() {
    for slow_node in [2, 3] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        cluster.paused.push(1);
        cluster.get_node(1).is_ready = false;
        for millis in 1..13_000 {
            cluster.get_node(slow_node).is_sync_stalled = millis % 3000 != 0;
            cluster.run_for(1);
        }
        assert!(cluster.find_leader().is_some(), "slow_node={slow_node}");
    }
}

#[test]
fn keep_leader_while_every_sync_is_slow() {
    for offset_millis in [0, 100, 400, 800, 1100] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        // Until a node's first sync has stalled, it may be given the leadership.
        let [initial_term, final_term] = [8000, 20_000].map(|duration_millis| {
            for millis in 0..duration_millis {
                if let Some(leader) = cluster.find_leader().filter(|_| millis % 400 == 0) {
                    // It is refused during a transfer.
                    let _ = cluster.get_node(leader).host.propose(GROUP, "write".into());
                }
                run_with_slow_syncs(&mut cluster, 1200, offset_millis);
            }
            cluster.get_status(1).term
        });
        assert_eq!(initial_term, final_term, "offset_millis={offset_millis}");
    }
}
