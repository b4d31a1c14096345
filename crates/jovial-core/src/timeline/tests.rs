//! Clients and replicas on a seeded network.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{FloorTicket, TimelineClient, TimelineConfig, TimelineMessage, TimelineReplica};
use crate::{Monotonic, Now, Output, PeerMessage, PlaneKind};

const STEP: Duration = Duration::from_micros(100);
const START: Timestamp = Timestamp(1_000_000_000_000);
const HOUR: Duration = Duration::from_secs(3600);

struct Node {
    client: TimelineClient,
    replica: TimelineReplica,
    wall_origin: Timestamp,
}

struct Network {
    random: ChaCha8Rng,
    now: Monotonic,
    config: TimelineConfig,
    nodes: Vec<Node>,
    /// The sealer, which runs on node 0's control plane.
    sealer: Option<TimelineClient>,
    paused: BTreeSet<usize>,
    /// The chance that a message is lost, and that it is delayed by a step.
    loss: f64,
    delay: f64,
    messages: Vec<(NodeId, NodeId, PlaneKind, TimelineMessage)>,
    sent_count: usize,
}

impl Network {
    fn new(seed: u64, node_count: u32, replica_count: u32) -> Self {
        let replicas = (0..replica_count).map(NodeId).collect();
        let mut network = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            now: Monotonic::ZERO,
            config: TimelineConfig { generation: 1, replicas, ..TimelineConfig::default() },
            nodes: Vec::new(),
            sealer: None,
            paused: BTreeSet::new(),
            loss: 0.0,
            delay: 0.0,
            messages: Vec::new(),
            sent_count: 0,
        };
        network.nodes = (0..node_count).map(|node| network.start_node(node as usize)).collect();
        network.config.ceiling = START + Duration::from_secs(11);
        (0..network.nodes.len()).for_each(|node| network.deliver_config(node));
        network.run_for(Duration::from_millis(5));
        network
    }

    fn start_node(&mut self, node: usize) -> Node {
        let mut client =
            TimelineClient::new(NodeId(node as u32), PlaneKind::Data, self.random.random());
        let mut replica = TimelineReplica::default();
        client.apply_config(&self.config);
        replica.start(&self.config);
        Node { client, replica, wall_origin: START }
    }

    fn restart_node(&mut self, node: usize) {
        self.nodes[node] = self.start_node(node);
    }

    fn deliver_config(&mut self, node: usize) {
        self.nodes[node].client.apply_config(&self.config);
        self.nodes[node].replica.apply_config(&self.config);
    }

    fn get_now(&self, node: usize) -> Now {
        Now { monotonic: self.now, wall: self.nodes[node].wall_origin + self.now }
    }

    fn get_present(&self, node: usize) -> Timestamp {
        self.nodes[node].client.present(self.get_now(node))
    }

    fn deliver_message(
        &mut self,
        from: NodeId,
        to: NodeId,
        plane: PlaneKind,
        message: TimelineMessage,
    ) {
        let now = self.get_now(to.0 as usize);
        let Node { client, replica, .. } = &mut self.nodes[to.0 as usize];
        match (message, plane, &mut self.sealer) {
            (TimelineMessage::Request(request), _, _) => {
                let reply = replica.handle_request(now, request).map(TimelineMessage::Reply);
                self.messages.extend(reply.map(|reply| (to, from, request.plane, reply)));
            }
            (TimelineMessage::Reply(reply), PlaneKind::Data, _) => {
                client.handle_reply(now, from, reply, Some(replica))
            }
            (TimelineMessage::Reply(reply), _, Some(sealer)) => {
                sealer.handle_reply(now, from, reply, None)
            }
            _ => {}
        }
    }

    fn step(&mut self, duration: Duration) {
        self.now += duration;
        for (from, to, plane, message) in std::mem::take(&mut self.messages) {
            if self.random.random_bool(self.delay) {
                self.messages.push((from, to, plane, message));
            } else if !self.paused.contains(&(to.0 as usize)) && !self.random.random_bool(self.loss)
            {
                self.deliver_message(from, to, plane, message);
            }
        }
        for node in (0..self.nodes.len()).filter(|node| !self.paused.contains(node)) {
            let (now, mut outputs) = (self.get_now(node), Vec::new());
            let Node { client, replica, .. } = &mut self.nodes[node];
            client.poll(now, Some(replica), &mut outputs);
            if let (0, Some(sealer)) = (node, &mut self.sealer) {
                sealer.poll(now, None, &mut outputs);
            }
            for output in outputs {
                let Output::Send { to, plane, message: PeerMessage::Timeline(message) } = output
                else {
                    panic!("unexpected output: {output:?}");
                };
                self.messages.push((NodeId(node as u32), to, plane, message));
                self.sent_count += 1;
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.step(STEP);
        }
    }

    /// Returns the floor, and how long the read took.
    fn read_floor(&mut self, node: usize) -> (Timestamp, Duration) {
        let (ticket, started_at) = (self.nodes[node].client.request_floor(), self.now);
        while self.nodes[node].client.completed_floor() < ticket {
            assert!(self.now < started_at + Duration::from_secs(5), "the read does not complete");
            self.step(STEP);
        }
        (self.nodes[node].client.floor(), self.now - started_at)
    }

    /// Advances a change of generation, which starts with probability `chance`.
    fn change_generation(&mut self, chance: f64) {
        if let Some(sealer) = self.sealer.take_if(|sealer| sealer.is_synchronized()) {
            let nodes: Vec<NodeId> = (0..self.nodes.len() as u32).map(NodeId).collect();
            let replica_count = *[3, 5].choose(&mut self.random).unwrap();
            self.config.replicas =
                nodes.choose_multiple(&mut self.random, replica_count).copied().collect();
            self.config.generation += 1;
            (self.config.initial, self.config.is_sealing) = (sealer.floor(), false);
        } else if self.sealer.is_none() && self.random.random_bool(chance) {
            self.config.is_sealing = true;
            self.sealer =
                Some(TimelineClient::new_sealer(NodeId(0), self.random.random(), &self.config));
        }
    }
}

#[test]
fn read_every_published_value_under_faults() {
    let (mut read_count, mut generation_count) = (0, 0);
    for seed in 0..60 {
        let mut network = Network::new(seed, 6, if seed % 2 == 0 { 3 } else { 5 });
        (network.loss, network.delay) = (0.15, 0.6);
        let mut reads: Vec<(usize, FloorTicket, Timestamp)> = Vec::new();
        let mut published = Timestamp::MIN;
        for _ in 0..4000 {
            let node = network.random.random_range(0..6);
            match network.random.random_range(0..100) {
                0 => {
                    network.restart_node(node);
                    reads.retain(|read| read.0 != node);
                }
                1 => {
                    network.nodes[node].wall_origin =
                        START + HOUR * network.random.random_range(0..3) - HOUR
                }
                2..6 => {
                    network.config.ceiling = network.config.ceiling + Duration::from_millis(500)
                }
                6..30 => network.deliver_config(node),
                30..65 => {
                    let present = network.get_present(node);
                    network.nodes[node].client.request_publish(present);
                }
                _ => reads.push((node, network.nodes[node].client.request_floor(), published)),
            }
            network.change_generation(0.002);
            network.step(Duration::from_millis(10));
            for (node, _, expected) in reads
                .extract_if(.., |read| network.nodes[read.0].client.completed_floor() >= read.1)
            {
                assert!(network.nodes[node].client.floor() >= expected, "seed={seed}");
                read_count += 1;
            }
            published =
                network.nodes.iter().map(|node| node.client.published()).fold(published, Ord::max);
            assert!(published < network.config.ceiling, "seed={seed}");
        }
        generation_count += network.config.generation - 1;
    }
    assert!(read_count > 50_000 && generation_count > 200, "{read_count}, {generation_count}");
}

#[test]
fn ask_only_a_majority_and_publish_the_floor_with_it() {
    for (replica_count, expected) in [(1, 0), (3, 1), (5, 2)] {
        let mut network = Network::new(1, replica_count, replica_count);
        let present = network.get_present(0);
        network.nodes[0].client.request_publish(present);
        network.sent_count = 0;
        assert_eq!(network.read_floor(0).0, present);
        assert_eq!((network.sent_count, network.nodes[0].client.published()), (expected, present));
    }
}

#[test]
fn pace_exchanges_in_a_large_cluster() {
    let mut network = Network::new(1, 6, 5);
    network.nodes[5].client.set_node_count(48);
    network.sent_count = 0;
    for _ in 0..1000 {
        network.nodes[5].client.request_floor();
        network.step(STEP);
    }
    // The 100 ms stand for a tenth of a second of each of 48 nodes, on 5 replicas.
    assert!((2500..4000).contains(&(network.sent_count * 10 * 48 / 5)), "{}", network.sent_count);
    assert!(network.read_floor(5).1 < Duration::from_millis(9));
}

#[test]
fn pace_exchanges_only_while_messages_queue() {
    let mut network = Network::new(1, 6, 5);
    let mut get_interval = |delay: f64| {
        network.delay = delay;
        for _ in 0..20_000 {
            network.nodes[5].client.request_floor();
            network.step(STEP);
        }
        let client = &network.nodes[5].client;
        assert!(client.get_congestion_interval() <= client.get_round_trip());
        client.get_congestion_interval()
    };
    assert_eq!(get_interval(0.0), Duration::ZERO);
    assert!(get_interval(0.99) >= Duration::from_millis(2));
    assert_eq!(get_interval(0.0), Duration::ZERO);
}

#[test]
fn avoid_a_paused_replica_after_one_hedge() {
    for paused in [1, 2] {
        let mut network = Network::new(1, 3, 3);
        network.paused.insert(paused);
        assert!(network.read_floor(0).1 < Duration::from_millis(2));
        assert!((0..100).all(|_| network.read_floor(0).1 == 3 * STEP));
    }
}

#[test]
fn jump_to_an_estimate_only_without_an_exact_majority() {
    let mut network = Network::new(1, 3, 3);
    network.restart_node(1);
    assert!((0..3).all(|node| network.read_floor(node).0 < START + Duration::from_secs(1)));

    network.paused.insert(2);
    let (floor, duration) = network.read_floor(0);
    assert_eq!(floor, network.config.ceiling.previous());
    assert!(duration >= Duration::from_millis(300));
    assert!(network.read_floor(1).1 < Duration::from_millis(5));
}

#[test]
fn follow_the_median_clock_and_never_go_back() {
    let mut network = Network::new(1, 3, 3);
    network.nodes[0].wall_origin = START + HOUR;
    network.nodes[1].wall_origin = START - HOUR;
    network.run_for(Duration::from_secs(1));
    for node in 0..3 {
        assert!(network.get_present(node).0.abs_diff((START + network.now).0) < 1000);
    }

    network.nodes[2].wall_origin = START - HOUR;
    network.run_for(Duration::from_secs(1));
    let before = network.get_present(0);
    network.run_for(Duration::from_secs(2));
    assert!(network.get_present(0).0.abs_diff(before.0 + 1_800_000) < 10);
}

#[test]
fn publish_a_value_above_the_ceiling_once_it_rises() {
    let mut network = Network::new(1, 3, 3);
    let ceiling = network.config.ceiling;
    network.nodes[0].client.request_publish(ceiling);
    network.run_for(Duration::from_millis(500));
    assert_eq!(network.nodes[0].client.published(), ceiling.previous());

    network.config.ceiling = ceiling + HOUR;
    network.deliver_config(0);
    network.run_for(Duration::from_millis(1));
    assert!(network.nodes[0].client.published() >= ceiling);
}
