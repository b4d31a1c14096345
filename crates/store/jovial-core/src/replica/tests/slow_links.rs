use std::collections::{BTreeMap, VecDeque};

use jovial_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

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
}

impl LinkQueues {
    fn run_for(&mut self, cluster: &mut Cluster, millis: u32) {
        for _ in 0..millis {
            let now = cluster.now.as_millis();
            for (from, to, message) in cluster.network.drain(..) {
                let delay = self.node_delay_millis.get(&from).max(self.node_delay_millis.get(&to));
                let queue = self.queues.entry((from, to)).or_default();
                let start = queue.back().map_or(0, |it| it.0).max(now + delay.unwrap_or(&0));
                queue.push_back((start, message));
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
    while slow.delay_millis < 15 {
        assert!(slow.delay_millis > 12 || cluster.get_node(1).is_ready);
        slow.delay_millis += 1;
        slow.run_for(&mut cluster, 40);
    }
    slow.run_for(&mut cluster, 500);
    assert!(matches!(cluster.find_leader(), Some(2 | 3)));
}

/// An open bug: a node reports its former delay for 3 s after it has recovered. See `journal/slow-nodes.md`.
#[test]
#[should_panic(expected = "the slow leader was not replaced: previous_delay_millis=2000")]
fn replace_leader_that_becomes_slow_just_after_a_follower_has_recovered() {
    for previous_delay_millis in [0, 2000] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        SlowNode::start(&mut cluster, 2, previous_delay_millis).run_for(&mut cluster, 8000);
        assert_eq!(cluster.find_leader(), Some(1));
        SlowNode::start(&mut cluster, 1, 100).run_for(&mut cluster, 1000);
        assert!(
            matches!(cluster.find_leader(), Some(2 | 3)),
            "the slow leader was not replaced: previous_delay_millis={previous_delay_millis}"
        );
    }
}

#[test]
fn replace_slow_leader_that_hears_only_one_follower() {
    for silent_node in [2, 3] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let mut slow = SlowNode::start(&mut cluster, 1, 0);
        for step in 0..1500 {
            cluster.network.retain(|(from, to, _)| (*from, *to) != (silent_node, 1));
            slow.delay_millis = (step / 5).min(100);
            slow.run_for(&mut cluster, 1);
        }
        assert!(matches!(cluster.find_leader(), Some(2 | 3)), "silent_node={silent_node}");
    }
}

#[test]
fn replace_leader_that_becomes_slow_long_after_it_last_heard_one_follower() {
    for silent_node in [2, 3] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        cluster.run_filtered(3000, |from, to, _| (from, to) != (silent_node, 1));
        assert_eq!(cluster.find_leader(), Some(1));
        let mut slow = SlowNode::start(&mut cluster, 1, 0);
        for step in 0..2500 {
            cluster.network.retain(|(from, to, _)| (*from, *to) != (silent_node, 1));
            slow.delay_millis = (step / 5).min(100);
            slow.run_for(&mut cluster, 1);
        }
        assert!(matches!(cluster.find_leader(), Some(2 | 3)), "silent_node={silent_node}");
    }
}

#[test]
fn elect_as_soon_as_one_follower_hears_the_resignation() {
    for informed_node in [2, 3] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let mut slow = SlowNode::start(&mut cluster, 1, 0);
        for step in 0..2000 {
            // The other follower learns neither that the leader is slow nor that it has resigned.
            for (from, to, message) in &mut cluster.network {
                if *from == 1 && *to != informed_node {
                    message.messages.retain(|it| !matches!(it.body, Body::Resign));
                    message.speed = Default::default();
                }
            }
            slow.delay_millis = (step / 5).min(30);
            slow.run_for(&mut cluster, 1);
            if cluster.get_status(informed_node).leader != Some(NodeId(1)) {
                break;
            }
        }
        cluster.paused.push(1);
        cluster.run_for(10);
        assert!(matches!(cluster.find_leader(), Some(2 | 3)), "informed_node={informed_node}");
    }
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
        for delay_millis in [5, 10, 12, 15, 20, 50, 70, 120, 130, 160, 225, 260] {
            let mut cluster = Cluster::start(voters);
            let expected_term = cluster.get_status(3).term + u64::from(delay_millis > 12);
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
    for (delay_millis, duration_millis) in [(80, 3000), (5, 1000)].repeat(5) {
        slow.delay_millis = delay_millis;
        slow.run_for(&mut cluster, duration_millis);
    }
    assert_eq!(cluster.get_status(2).term, expected_term, "the leadership returned");

    slow.run_for(&mut cluster, 5000);
    assert_eq!(cluster.find_leader(), Some(1));
}

#[test]
fn stop_returning_leadership_to_voter_whose_round_trip_rises_in_bursts() {
    for (pause_millis, expected_election_count) in [(0, 1), (5000, 3)] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let expected_term = cluster.get_status(1).term + expected_election_count;
        for _ in 0..10 {
            let mut slow = SlowNode::start(&mut cluster, 1, 225);
            while slow.delay_millis > 0 {
                slow.delay_millis -= 1;
                slow.run_for(&mut cluster, 10);
            }
            slow.run_for(&mut cluster, pause_millis);
        }
        assert_eq!(cluster.get_status(1).term, expected_term, "pause_millis={pause_millis}");
    }
}

/// Runs for about `millis`, in which each of `nodes` alternately runs for 3 ms and waits for up to `max_wait_millis`.
fn starve_nodes(cluster: &mut Cluster, nodes: &[u32], max_wait_millis: u32, millis: u32) {
    let random = &mut ChaCha8Rng::seed_from_u64(u64::from(max_wait_millis));
    let mut resume_times = BTreeMap::from_iter(nodes.iter().map(|node| (*node, 0)));
    for now in 0..millis {
        for resume_time in resume_times.values_mut().filter(|it| now >= **it + 3) {
            *resume_time = now + random.random_range(max_wait_millis / 2..=max_wait_millis);
        }
        cluster.paused = resume_times.iter().filter(|it| now < *it.1).map(|it| *it.0).collect();
        cluster.run_for(1);
    }
    cluster.paused.clear();
}

#[test]
fn keep_leadership_from_starved_node_until_it_recovers() {
    for max_wait_millis in [80, 200, 400] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let expected_term = cluster.get_status(1).term + 1;
        for millis in [1000, 20_000] {
            starve_nodes(&mut cluster, &[1], max_wait_millis, millis);
            let status = cluster.get_status(2);
            assert!(status.leader > Some(NodeId(1)), "max_wait_millis={max_wait_millis}");
            assert_eq!(status.term, expected_term, "max_wait_millis={max_wait_millis}");
        }
        cluster.run_for(4000);
        assert_eq!(cluster.find_leader(), Some(1), "max_wait_millis={max_wait_millis}");
    }
}

#[test]
fn keep_leader_whose_own_work_makes_its_rounds_long() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let term = cluster.get_status(1).term;
    cluster.get_node(1).host.set_busy(true);
    for max_wait_millis in [30, 60, 120, 240] {
        starve_nodes(&mut cluster, &[1], max_wait_millis, 5000);
    }
    assert_eq!(cluster.get_status(2).term, term);

    SlowNode::start(&mut cluster, 1, 50).run_for(&mut cluster, 2000);
    assert!(matches!(cluster.find_leader(), Some(2 | 3)), "slow links must still count");
}

#[test]
fn keep_leader_while_all_nodes_are_starved() {
    for max_wait_millis in [20, 45, 80, 200, 400] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let term = cluster.get_status(1).term;
        starve_nodes(&mut cluster, &[1, 2, 3], max_wait_millis, 30_000);
        cluster.run_for(1000);
        assert_eq!(cluster.get_status(2).term, term, "max_wait_millis={max_wait_millis}");
    }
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
