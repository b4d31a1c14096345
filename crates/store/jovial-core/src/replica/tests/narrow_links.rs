//! Hosts whose messages pass through their routes, and through links with little bandwidth.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jovial_proto::control::Topology;
use jovial_types::NodeId;

use super::cluster::Cluster;
use crate::replica::NodeConfig;
use crate::routing::Routes;
use crate::{Input, Monotonic, Output, PeerMessage, PlaneKind};

const WIDE: u32 = 1_000_000_000;

struct Network {
    cluster: Cluster,
    routes: BTreeMap<u32, Routes>,
    get_bytes_per_sec: fn(u32, u32) -> u32,
    /// The one-way delay of every link of node 1.
    first_node_delay: Duration,
    /// The messages with their arrival times, by sender and recipient.
    queues: BTreeMap<(u32, u32), VecDeque<(Monotonic, PeerMessage)>>,
    /// The terms in which a leader has been ready. A split vote has none.
    led_terms: BTreeSet<u64>,
}

impl Network {
    fn start(voters: &[u32], get_bytes_per_sec: fn(u32, u32) -> u32) -> Self {
        let cluster = Cluster::start(voters);
        let create_routes = |id: &u32| {
            (*id, Routes::new(&NodeConfig::new(NodeId(*id), 0), PlaneKind::Data, cluster.now))
        };
        let routes = cluster.nodes.keys().map(create_routes).collect();
        let mut network = Self {
            cluster,
            routes,
            get_bytes_per_sec,
            first_node_delay: Duration::ZERO,
            queues: BTreeMap::new(),
            led_terms: BTreeSet::new(),
        };
        network.run_for(1000);
        network
    }

    fn count_elections(&self) -> u64 {
        self.led_terms.len() as u64 - 1
    }

    fn run_for(&mut self, millis: u32) {
        for _ in 0..millis {
            let (now, mut sent) = (self.cluster.now, std::mem::take(&mut self.cluster.network));
            for (&id, routes) in &mut self.routes {
                let host = &mut self.cluster.get_node(id).host;
                routes.poll(now, &Topology::default(), |group| host.get_leader(group));
                host.record_congestion(routes.take_congested_appends());
                let build_output = |(_, to, message)| Output::Send {
                    to: NodeId(to),
                    plane: PlaneKind::Data,
                    message: PeerMessage::Replica(message),
                };
                let mut outputs = sent.extract_if(.., |it| it.0 == id).map(build_output).collect();
                routes.route_outputs(&mut outputs);
                for output in outputs {
                    let Output::Send { to, message, .. } = output else { unreachable!() };
                    let byte_count = postcard::to_stdvec(&message).unwrap().len() as u64;
                    let duration =
                        Duration::from_secs(byte_count) / (self.get_bytes_per_sec)(id, to.0);
                    let queue = self.queues.entry((id, to.0)).or_default();
                    queue.push_back((
                        queue.back().map_or(now, |it| it.0.max(now)) + duration,
                        message,
                    ));
                }
            }
            for (&(from, to), queue) in &mut self.queues {
                let delay = if from.min(to) == 1 { self.first_node_delay } else { Duration::ZERO };
                while let Some((_, message)) = queue.pop_front_if(|it| it.0 + delay <= now) {
                    let input = Input::Peer { from: NodeId(from), message };
                    if let Some(Input::Peer { message: PeerMessage::Replica(message), .. }) =
                        self.routes.get_mut(&to).unwrap().filter_input(now, input)
                    {
                        self.cluster.network.push((from, to, message));
                    }
                }
            }
            self.cluster.run_for(1);
            let leader = self.cluster.find_leader();
            self.led_terms.extend(leader.map(|id| self.cluster.get_status(id).term));
        }
    }

    /// Keeps `concurrency` entries of `entry_bytes` uncommitted. Returns the number that were committed.
    fn run_writers(&mut self, millis: u32, concurrency: u64, entry_bytes: usize) -> usize {
        let data = &*"x".repeat(entry_bytes).leak();
        for _ in 0..millis {
            let status = self.cluster.find_leader().map(|id| self.cluster.get_status(id));
            if status.is_some_and(|it| it.last_entry.index < it.applied_index + concurrency) {
                self.cluster.propose(data);
            }
            self.run_for(1);
        }
        self.cluster.nodes.values().map(|node| node.commands.len()).max().unwrap()
    }
}

#[test]
fn keep_leader_while_its_large_message_blocks_the_links() {
    let mut network = Network::start(&[1, 2, 3], |_, _| 6_000_000);
    assert_eq!(network.run_writers(3000, 1, 3_900_000), 4);
    assert_eq!(network.count_elections(), 0);
}

#[test]
fn keep_leader_whose_small_appends_saturate_its_links() {
    for (concurrency, entry_bytes) in [(16, 50_000), (800, 1000)] {
        let mut network = Network::start(&[1, 2, 3], |_, _| 2_000_000);
        let byte_count = network.run_writers(10_000, concurrency, entry_bytes) * entry_bytes;
        assert!(byte_count > 9_000_000, "entry_bytes={entry_bytes}, byte_count={byte_count}");
        assert_eq!(network.count_elections(), 0, "entry_bytes={entry_bytes}");
    }
}

#[test]
fn replace_leader_whose_round_trip_rises_beside_large_writes() {
    let mut network = Network::start(&[1, 2, 3], |_, _| 100_000_000);
    // The delay rises so slowly that no node is ever silent.
    for delay_millis in 1..=400 {
        network.first_node_delay = Duration::from_millis(delay_millis);
        network.run_writers(5, 1, 100_000);
    }
    assert!(matches!(network.cluster.find_leader(), Some(2 | 3)));
    assert_eq!(network.count_elections(), 1);
}

#[test]
fn replace_leader_only_if_its_links_to_every_quorum_are_narrow() {
    type GetBandwidth = fn(u32, u32) -> u32;
    let cases: [(&[u32], GetBandwidth, bool); 5] = [
        (&[1, 2, 3], |from, to| if from + to == 3 { 50_000 } else { WIDE }, false),
        (&[1, 2, 3], |from, _| if from == 1 { 50_000 } else { WIDE }, true),
        (&[1, 2, 3], |from, to| if from.min(to) == 1 { 50_000 } else { WIDE }, true),
        (&[1, 2, 3, 4, 5], |from, to| if from == 1 && to <= 3 { 50_000 } else { WIDE }, false),
        (&[1, 2, 3, 4, 5], |from, to| if from == 1 && to <= 4 { 50_000 } else { WIDE }, true),
    ];
    for (index, (voters, get_bytes_per_sec, is_replaced)) in cases.into_iter().enumerate() {
        let mut network = Network::start(voters, get_bytes_per_sec);
        assert!(network.run_writers(1500, 1, 300_000) > 0, "index={index}");
        network.run_for(20_000);
        assert_eq!(network.count_elections(), u64::from(is_replaced), "index={index}");
        assert_eq!(network.cluster.find_leader() != Some(1), is_replaced, "index={index}");
        network.get_bytes_per_sec = |_, _| WIDE;
        network.run_for(15_000);
        assert_eq!(network.cluster.find_leader(), Some(1), "index={index}");
    }
}

#[test]
fn let_each_node_lead_once_if_all_links_are_narrow() {
    let mut network = Network::start(&[1, 2, 3], |_, _| 100_000);
    assert!(network.run_writers(70_000, 1, 300_000) >= 20);
    assert_eq!(network.count_elections(), 2);
}

/// An open bug: a node cannot tell that its peers' links are as narrow as its own. See
/// `journal/link-priorities.md`.
#[test]
#[should_panic(expected = "a second election gained nothing")]
fn change_leader_once_if_all_links_are_narrow() {
    let mut network = Network::start(&[1, 2, 3], |_, _| 100_000);
    assert!(network.run_writers(70_000, 1, 300_000) >= 20);
    assert_eq!(network.count_elections(), 1, "a second election gained nothing");
}
