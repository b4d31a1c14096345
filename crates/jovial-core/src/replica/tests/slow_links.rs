use std::collections::{BTreeMap, VecDeque};

use jovial_types::NodeId;

use super::cluster::{Cluster, GROUP};
use crate::replica::ReplicaMessage;
use crate::replica::message::Body;

/// Delays the messages to and from one node, or the nodes of one zone, in order.
struct SlowNode {
    nodes: Vec<u32>,
    delay_millis: u128,
    in_flight: VecDeque<(u128, (u32, u32, ReplicaMessage))>,
}

impl SlowNode {
    fn start(cluster: &mut Cluster, node: u32, delay_millis: u128) -> Self {
        Self::start_zone(cluster, &[node], delay_millis)
    }

    /// Raises the delay so slowly that no node is ever silent.
    fn start_zone(cluster: &mut Cluster, nodes: &[u32], delay_millis: u128) -> Self {
        let mut slow = Self { nodes: nodes.to_vec(), delay_millis: 0, in_flight: VecDeque::new() };
        while slow.delay_millis < delay_millis {
            slow.delay_millis += 1;
            slow.run_for(cluster, 5);
        }
        slow
    }

    fn run_for(&mut self, cluster: &mut Cluster, millis: u32) {
        for _ in 0..millis {
            let now = cluster.now.as_millis();
            let delayed = cluster
                .network
                .extract_if(.., |it| self.nodes.contains(&it.0) != self.nodes.contains(&it.1));
            self.in_flight.extend(delayed.map(|message| (now + self.delay_millis, message)));
            while let Some((_, message)) = self.in_flight.pop_front_if(|it| it.0 <= now) {
                cluster.network.push(message);
            }
            cluster.run_for(1);
        }
    }
}

/// Delays the messages of each link separately, in order.
#[derive(Default)]
struct LinkQueues {
    /// The messages with their arrival times in milliseconds, by sender and recipient.
    queues: BTreeMap<(u32, u32), VecDeque<(u128, ReplicaMessage)>>,
    /// A link has the longer one-way delay of its two nodes.
    node_delay_millis: BTreeMap<u32, u128>,
    /// The bandwidth of each link for the data of entries.
    bytes_per_millisecond: Option<usize>,
}

impl LinkQueues {
    fn run_for(&mut self, cluster: &mut Cluster, millis: u32) {
        for _ in 0..millis {
            let now = cluster.now.as_millis();
            for (from, to, message) in cluster.network.drain(..) {
                let delay = self.node_delay_millis.get(&from).max(self.node_delay_millis.get(&to));
                let transfer_millis =
                    self.bytes_per_millisecond.map_or(0, |rate| count_entry_bytes(&message) / rate);
                let queue = self.queues.entry((from, to)).or_default();
                let start = queue.back().map_or(0, |it| it.0).max(now + delay.unwrap_or(&0));
                queue.push_back((start + transfer_millis as u128, message));
            }
            for (&(from, to), queue) in &mut self.queues {
                while let Some((_, message)) = queue.pop_front_if(|it| it.0 <= now) {
                    cluster.network.push((from, to, message));
                }
            }
            cluster.run_for(1);
        }
    }
}

fn count_entry_bytes(message: &ReplicaMessage) -> usize {
    let entries = message.messages.iter().flat_map(|it| match &it.body {
        Body::Append(append) => &append.entries[..],
        _ => &[],
    });
    entries.map(|entry| entry.data.len()).sum()
}

#[test]
fn replace_leader_whose_links_become_slow_until_they_recover() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let mut slow = SlowNode::start(&mut cluster, 1, 800);
    slow.run_for(&mut cluster, 3000);
    let term = cluster.get_status(2).term;
    slow.run_for(&mut cluster, 10_000);
    assert!(matches!(cluster.find_leader(), Some(2 | 3)));
    assert_eq!(cluster.get_status(2).term, term);

    cluster.run_for(10_000);
    assert_eq!(cluster.find_leader(), Some(1));
}

#[test]
fn replace_leader_whose_round_trip_is_just_under_half_a_second() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    assert_eq!(cluster.find_leader(), Some(1));
    let mut slow = SlowNode::start(&mut cluster, 1, 225);
    slow.run_for(&mut cluster, 13_000);
    let leader = cluster.find_leader().expect("the group has no leader");
    assert_ne!(leader, 1, "the leader with a round trip of 450 ms was not replaced");
}

#[test]
fn replace_leader_as_soon_as_its_rising_round_trip_passes_the_margin() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let mut slow = SlowNode::start(&mut cluster, 1, 0);
    while slow.delay_millis < 75 {
        assert!(slow.delay_millis > 60 || cluster.get_node(1).is_ready);
        slow.delay_millis += 1;
        slow.run_for(&mut cluster, 40);
    }
    slow.run_for(&mut cluster, 500);
    assert!(matches!(cluster.find_leader(), Some(2 | 3)));
}

#[test]
fn replace_slow_leader_whose_transfer_has_failed() {
    // After some of these pauses, the transfer to the preferred leader begins on links that are too slow.
    for pause_millis in (0..2500).step_by(100) {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        SlowNode::start(&mut cluster, 1, 225).run_for(&mut cluster, 5000);
        let leader = cluster.find_leader().expect("the group has no leader");
        cluster.run_for(pause_millis);
        let mut slow = SlowNode::start(&mut cluster, leader, 0);
        for step in 0..600 {
            // The successor then lacks entries, so the transfer takes a round trip.
            let _ = cluster.get_node(leader).host.propose(GROUP, "entry".into());
            slow.delay_millis = step.min(350);
            slow.run_for(&mut cluster, 5);
        }
        let successor = cluster.find_leader();
        assert!(successor.is_some_and(|it| it != leader), "pause_millis={pause_millis}");
    }
}

#[test]
fn change_leader_at_most_once_at_any_distance_of_its_zone() {
    for (voters, zone) in [
        (&[1, 2, 3][..], &[1][..]),
        (&[1, 2, 3, 4, 5], &[1, 2]),
        (&[1, 2, 3, 4, 5], &[1, 4]),
        (&[1, 2, 3, 4, 5], &[1, 5]),
    ] {
        for delay_millis in [50, 70, 120, 130, 160, 225, 260] {
            let mut cluster = Cluster::start(voters);
            let expected_term = cluster.get_status(3).term + u64::from(delay_millis > 125);
            SlowNode::start_zone(&mut cluster, zone, delay_millis).run_for(&mut cluster, 20_000);
            assert_eq!(
                cluster.get_status(3).term,
                expected_term,
                "zone={zone:?}, delay_millis={delay_millis}"
            );
        }
    }
}

#[test]
fn keep_leadership_from_distant_voter_if_its_successor_is_at_a_medium_distance() {
    for (distant_millis, medium_millis) in [(160, 65), (135, 42)] {
        for medium_node in 2..=5 {
            let mut cluster = Cluster::start(&[1, 2, 3, 4, 5]);
            let expected_term = cluster.get_status(1).term + 1;
            let mut links = LinkQueues::default();
            for delay in 1..=distant_millis {
                links.node_delay_millis =
                    [(1, delay), (medium_node, delay.min(medium_millis))].into();
                links.run_for(&mut cluster, 5);
            }
            links.run_for(&mut cluster, 20_000);
            assert_eq!(
                cluster.get_status(1).term,
                expected_term,
                "distant_millis={distant_millis}, medium_node={medium_node}"
            );

            links.node_delay_millis.remove(&1);
            links.run_for(&mut cluster, 10_000);
            assert_eq!(cluster.find_leader(), Some(1));
        }
    }
}

#[test]
fn keep_leadership_from_distant_voter_whose_round_trip_falls_briefly() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let expected_term = cluster.get_status(1).term + 1;
    let mut slow = SlowNode::start(&mut cluster, 1, 140);
    slow.run_for(&mut cluster, 5000);
    assert_eq!(cluster.get_status(2).term, expected_term);
    for (delay_millis, duration_millis) in [(80, 3000), (45, 1000)].repeat(5) {
        slow.delay_millis = delay_millis;
        slow.run_for(&mut cluster, duration_millis);
    }
    assert_eq!(cluster.get_status(2).term, expected_term, "the leadership returned");

    slow.run_for(&mut cluster, 5000);
    assert_eq!(cluster.find_leader(), Some(1));
}

/// Shows an open bug: a leader's round trips include the queueing behind its own appends.
#[test]
#[should_panic(expected = "steady writes on equal links changed the term")]
fn keep_leader_whose_small_appends_saturate_its_links() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let expected_term = cluster.get_status(2).term;
    let mut links = LinkQueues { bytes_per_millisecond: Some(2000), ..LinkQueues::default() };
    let (data, mut proposal_count) = (&*"x".repeat(50_000).leak(), 0);
    for elapsed_millis in 0..20_000 {
        let concurrency = (elapsed_millis / 200).min(16);
        let leader = cluster.get_node(1);
        if leader.is_ready && proposal_count < leader.commands.len() + concurrency {
            cluster.propose(data);
            proposal_count += 1;
        }
        links.run_for(&mut cluster, 1);
    }
    assert!(proposal_count > 100, "proposal_count={proposal_count}");
    let term = cluster.get_status(2).term;
    assert_eq!(term, expected_term, "steady writes on equal links changed the term");
}

#[test]
fn keep_leader_whose_round_trip_rises_in_bursts() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let term = cluster.get_status(1).term;
    for _ in 0..10 {
        let mut slow = SlowNode::start(&mut cluster, 1, 225);
        while slow.delay_millis > 0 {
            slow.delay_millis -= 1;
            slow.run_for(&mut cluster, 10);
        }
    }
    assert_eq!((cluster.find_leader(), cluster.get_status(1).term), (Some(1), term));
}

#[test]
fn keep_leader_when_all_links_become_slow() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let term = cluster.get_status(1).term;
    for delay_millis in 0..800 {
        cluster.extra_delay_millis = delay_millis;
        cluster.run_for(5);
    }
    cluster.run_for(5000);
    assert_eq!((cluster.find_leader(), cluster.get_status(1).term), (Some(1), term));
}

#[test]
fn elect_leader_whose_quorum_needs_a_slow_voter() {
    for delay_millis in [350, 800] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let mut slow = SlowNode::start(&mut cluster, 3, delay_millis);
        slow.run_for(&mut cluster, 3000);
        cluster.paused.push(1);
        cluster.get_node(1).is_ready = false;
        slow.run_for(&mut cluster, 15_000);
        assert!(cluster.find_leader().is_some(), "delay_millis={delay_millis}");
        let term = cluster.get_status(2).term;
        slow.run_for(&mut cluster, 5000);
        assert_eq!(cluster.get_status(2).term, term, "delay_millis={delay_millis}");
    }
}

#[test]
fn promote_distant_learner_under_steady_writes() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let mut slow = SlowNode::start(&mut cluster, 4, 160);
    cluster.set_target(&[1, 2, 4], false);
    for _ in 0..500 {
        cluster.propose("write");
        slow.run_for(&mut cluster, 20);
    }
    let members = cluster.get_status(1).members;
    assert!(members.iter().any(|it| it.node == NodeId(4) && it.is_voter && it.is_caught_up));
}

#[test]
fn keep_leader_while_its_large_message_blocks_the_links() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let term = cluster.get_status(1).term;
    for _ in 0..100 {
        for (node, peer) in [(1, 2), (1, 3), (2, 1), (3, 1)] {
            cluster.get_node(node).host.handle_busy_link(NodeId(peer));
        }
        cluster.run_filtered(30, |from, _, _| from != 1);
    }
    cluster.run_for(100);
    assert_eq!((cluster.find_leader(), cluster.get_status(2).term), (Some(1), term));
}

/// Blocks the links to node 1 for 1 s, except for messages that take a detour. The followers in
/// `reporters` find their other links faster.
fn stall_links_to_first_node(cluster: &mut Cluster, reporters: &[u32]) {
    for _ in 0..10 {
        for peer in 2..=cluster.nodes.len() as u32 {
            cluster.get_node(1).host.handle_busy_link(NodeId(peer));
            let host = &mut cluster.get_node(peer).host;
            host.handle_busy_link(NodeId(1));
            host.handle_stalled_link(NodeId(1), |_| reporters.contains(&peer));
        }
        cluster.run_filtered(100, |_, to, message| to != 1 || message.is_relayable());
    }
}

#[test]
fn replace_leader_with_stalled_links_only_if_a_quorum_has_faster_ones() {
    for (voters, reporters, is_replaced) in [
        (&[1, 2, 3][..], &[][..], false),
        (&[1, 2, 3], &[2], false),
        (&[1, 2, 3], &[2, 3], true),
        (&[1, 2, 3, 4, 5], &[2, 3], false),
        (&[1, 2, 3, 4, 5], &[2, 3, 5], true),
    ] {
        let mut cluster = Cluster::start(voters);
        let term = cluster.get_status(1).term;
        stall_links_to_first_node(&mut cluster, reporters);
        // The first node has stepped down if another is found.
        let leader = cluster.find_leader().unwrap();
        let changes = (leader != 1, cluster.get_status(leader).term != term);
        assert_eq!(
            changes,
            (is_replaced, is_replaced),
            "voters={voters:?}, reporters={reporters:?}"
        );
    }
}

#[test]
fn replace_leader_with_one_stalled_link_if_the_other_is_saturated() {
    for (saturated_millis, is_replaced) in [(0, false), (100, false), (300, true)] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let (term, mut links) = (cluster.get_status(1).term, LinkQueues::default());
        cluster.propose("write");
        for elapsed_millis in 0..3000 {
            if elapsed_millis % 30 == 0 {
                cluster.get_node(1).host.handle_busy_link(NodeId(2));
                let host = &mut cluster.get_node(2).host;
                host.handle_busy_link(NodeId(1));
                host.handle_stalled_link(NodeId(1), |_| true);
            }
            cluster.network.retain(|(from, to, _)| (*from, *to) != (1, 2));
            links.node_delay_millis = [(1, saturated_millis.min(elapsed_millis / 5))].into();
            links.run_for(&mut cluster, 1);
        }
        let has_new_term = cluster.get_status(3).term > term;
        assert_eq!(has_new_term, is_replaced, "saturated_millis={saturated_millis}");
        assert_eq!([2, 3].iter().any(|node| cluster.get_node(*node).is_ready), is_replaced);
    }
}

#[test]
fn report_lag_of_returning_replica_until_it_has_caught_up() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    assert!((1..=3).all(|node| !cluster.get_status(node).is_lagging));
    cluster.propose("missed");
    let is_delivered = |_, to, it: &_| to != 3 || !super::cluster::has_entry(it, "missed");
    cluster.run_filtered(3000, is_delivered);
    assert!(cluster.get_status(3).is_lagging && !cluster.get_status(2).is_lagging);
    cluster.run_for(500);
    assert!(!cluster.get_status(3).is_lagging);
}
