//! Origins and replicas on a seeded network.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Batch, FloorTicket, TimelineClient, TimelineConfig, TimelineMessage, ValueBound};
use crate::{Monotonic, Now, Output, PeerMessage, PlaneKind};

const STEP: Duration = Duration::from_micros(100);
const START: Timestamp = Timestamp(1_000_000_000_000);
const HOUR: Duration = Duration::from_secs(3600);

fn build_other_message() -> PeerMessage {
    PeerMessage::Data(crate::data::DataMessage::ClientDisconnected(crate::ConnectionId(1)))
}

struct Node {
    client: TimelineClient,
    wall_origin: Timestamp,
    monotonic_offset: Duration,
    bound: ValueBound,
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
        client.start_replica(&self.config);
        client.apply_config(&self.config);
        Node {
            client,
            wall_origin: START,
            monotonic_offset: Duration::ZERO,
            bound: ValueBound::default(),
        }
    }

    fn restart_node(&mut self, node: usize) {
        self.nodes[node] = self.start_node(node);
    }

    fn restart_node_with_bound(&mut self, node: usize) {
        let mut client =
            TimelineClient::new(NodeId(node as u32), PlaneKind::Data, self.random.random());
        client.restore_bound(self.get_now(node), self.nodes[node].bound);
        client.start_replica(&self.config);
        client.apply_config(&self.config);
        self.nodes[node].client = client;
    }

    fn deliver_config(&mut self, node: usize) {
        self.nodes[node].client.apply_config(&self.config);
    }

    fn get_now(&self, node: usize) -> Now {
        let Node { wall_origin, monotonic_offset, .. } = self.nodes[node];
        Now { monotonic: self.now + monotonic_offset, wall: wall_origin + self.now }
    }

    fn get_timestamp(&self, node: usize) -> Timestamp {
        self.nodes[node].client.current_timestamp(self.get_now(node))
    }

    fn deliver_message(
        &mut self,
        from: NodeId,
        to: NodeId,
        plane: PlaneKind,
        message: TimelineMessage,
    ) {
        let now = self.get_now(to.0 as usize);
        let client = match (plane, &mut self.sealer) {
            (PlaneKind::Data, _) => &mut self.nodes[to.0 as usize].client,
            (PlaneKind::Control, Some(sealer)) => sealer,
            (PlaneKind::Control, None) => return,
        };
        let mut outputs = Vec::new();
        client.handle_message(now, from, &message, &mut outputs);
        self.send_outputs(to, outputs);
    }

    fn send_outputs(&mut self, from: NodeId, outputs: Vec<Output>) {
        let node = &mut self.nodes[from.0 as usize];
        node.bound = node.client.raise_bound(node.bound);
        for output in outputs {
            let Output::Send { to, plane, message: PeerMessage::Timeline(message) } = output else {
                panic!("unexpected output: {output:?}");
            };
            self.messages.push((from, to, plane, message));
            self.sent_count += 1;
        }
    }

    /// Returns the batch of a request that `gateway` forwards, whose report rides on it.
    fn forward_request(&mut self, gateway: usize, leader: usize) -> Batch {
        let (now, to) = (self.get_now(gateway), NodeId(leader as u32));
        let client = &mut self.nodes[gateway].client;
        let batch = client.witness_request(to);
        let mut outputs =
            vec![Output::Send { to, plane: PlaneKind::Data, message: build_other_message() }];
        client.poll_and_send(now, &mut outputs);
        self.send_outputs(NodeId(gateway as u32), outputs.split_off(1));
        batch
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
        for node in 0..self.nodes.len() {
            if self.paused.contains(&node) {
                continue;
            }
            let (now, mut outputs) = (self.get_now(node), Vec::new());
            self.nodes[node].client.poll_and_send(now, &mut outputs);
            if let (0, Some(sealer)) = (node, &mut self.sealer) {
                sealer.poll_and_send(now, &mut outputs);
            }
            self.send_outputs(NodeId(node as u32), outputs);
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
    check_reads_under_faults(false);
}

/// Nodes choose any hub, or none, as they do while their topologies and generations differ.
#[test]
fn read_every_published_value_through_hubs_under_faults() {
    check_reads_under_faults(true);
}

fn check_reads_under_faults(has_hubs: bool) {
    // A restart without a marker stalls reads, so the seeds with markers have their own counts.
    let (mut read_counts, mut generation_counts) = ([0; 2], [0; 2]);
    for seed in 0..130 {
        let has_markers = (60..90).contains(&seed);
        let mut network = Network::new(seed, 6, if seed % 2 == 0 { 3 } else { 5 });
        (network.loss, network.delay) = (0.15, 0.6);
        // Each has its node, its gateway's batch, its ticket, its local floor and the least floor.
        let mut reads: Vec<(usize, Option<Batch>, FloorTicket, Timestamp, Timestamp)> = Vec::new();
        let mut published = Timestamp::MIN;
        for _ in 0..4000 {
            let node = network.random.random_range(0..6);
            match network.random.random_range(0..100) {
                0 => {
                    match has_markers && network.random.random_bool(0.8) {
                        true => network.restart_node_with_bound(node),
                        false => network.restart_node(node),
                    }
                    reads.retain(|read| read.0 != node);
                }
                1 => {
                    network.nodes[node].wall_origin =
                        START + HOUR * network.random.random_range(0..3) - HOUR
                }
                2..6 => {
                    network.config.ceiling = network.config.ceiling + Duration::from_millis(500)
                }
                6..12 if has_hubs => {
                    let hub = network.random.random_range(0..7);
                    network.nodes[node].client.set_hub((hub < 6).then_some(NodeId(hub)));
                }
                6..30 => network.deliver_config(node),
                30..50 if has_hubs => {
                    let timestamp = network.get_timestamp(node);
                    network.nodes[node].client.publish_stamp(timestamp, &[]);
                }
                30..65 => {
                    let timestamp = network.get_timestamp(node);
                    network.nodes[node].client.request_publish(timestamp);
                }
                action => {
                    let gateway = network.random.random_range(0..6);
                    let is_forwarded = action % 2 == 0 && gateway != node;
                    let batch = is_forwarded.then(|| network.forward_request(gateway, node));
                    let client = &mut network.nodes[node].client;
                    let ticket = match batch {
                        Some(batch) => client.await_batch(batch),
                        None => client.request_floor(),
                    };
                    reads.push((node, batch, ticket, client.get_local_floor(), published));
                }
            }
            network.change_generation(0.002);
            network.step(Duration::from_millis(10));
            for (node, _, ticket, local_floor, expected) in reads.extract_if(.., |read| {
                network.nodes[read.0].client.is_witnessed(read.1.as_ref(), read.2)
            }) {
                assert!(
                    network.nodes[node].client.get_lowest_floor(ticket, local_floor) >= expected,
                    "seed={seed}"
                );
                read_counts[usize::from(has_markers)] += 1;
            }
            published =
                network.nodes.iter().map(|node| node.client.published()).fold(published, Ord::max);
            assert!(published < network.config.ceiling, "seed={seed}");
        }
        generation_counts[usize::from(has_markers)] += network.config.generation - 1;
    }
    assert!(read_counts[0] > 50_000 && read_counts[1] > 25_000, "read_counts={read_counts:?}");
    assert!(
        generation_counts[0] > 200 && generation_counts[1] > 100,
        "generation_counts={generation_counts:?}"
    );
}

/// Returns 5 replicas and 20 members, where node `index` has the hub `index % 5`.
fn create_network_with_hubs() -> Network {
    let mut network = Network::new(1, 25, 5);
    for (node, index) in network.nodes.iter_mut().zip(0..) {
        node.client.set_hub(Some(NodeId(index % 5)));
    }
    network
}

#[test]
fn witness_and_publish_in_four_hops_between_members_and_their_hubs_only() {
    for (gateway, leader, follower) in [(5, 11, 17), (5, 10, 15), (9, 13, 4), (0, 8, 9), (6, 2, 7)]
    {
        let mut network = create_network_with_hubs();
        let run_hops = |network: &mut Network, hop_count| {
            for _ in 0..hop_count {
                for (from, to, ..) in &network.messages {
                    let is_allowed =
                        from.0.max(to.0) < 5 || from.0.max(to.0) % 5 == from.0.min(to.0);
                    assert!(is_allowed, "from={from}, to={to}");
                }
                network.step(STEP);
            }
        };
        let batch = network.forward_request(gateway, leader);
        let ticket = network.nodes[leader].client.await_batch(batch);
        run_hops(&mut network, 4);
        assert!(network.nodes[leader].client.is_witnessed(Some(&batch), ticket), "leader={leader}");
        let stamp = network.get_timestamp(leader);
        network.nodes[leader].client.publish_stamp(stamp, &[]);
        run_hops(&mut network, 3);
        network.nodes[follower].client.request_publish(stamp);
        run_hops(&mut network, 3);
        assert!([leader, follower].iter().all(|it| network.nodes[*it].client.published() >= stamp));
    }
}

/// Each hub has a member that reads a floor in every step.
#[test]
fn publish_in_two_hops_through_busy_hubs() {
    let (mut network, leader, follower) = (create_network_with_hubs(), 10, 6);
    let mut stamps = Vec::new();
    for step in 0..20 {
        (5..10).for_each(|member| _ = network.nodes[member].client.request_floor());
        stamps.push(network.get_timestamp(leader));
        network.nodes[leader].client.publish_stamp(stamps[step], &[]);
        if step >= 10 {
            assert!(network.nodes[follower].client.published() >= stamps[step - 2], "step={step}");
        }
        network.step(STEP);
    }
}

#[test]
fn share_one_request_of_hub_among_its_members() {
    let count_messages = |members: &[usize]| {
        let mut network = create_network_with_hubs();
        network.sent_count = 0;
        members.iter().for_each(|member| _ = network.nodes[*member].client.request_floor());
        network.read_floor(members[0]);
        network.sent_count - 2 * members.len()
    };
    assert_eq!(count_messages(&[5, 10, 15, 20]), count_messages(&[5]));
}

#[test]
fn ask_replicas_while_hub_is_paused() {
    let mut network = create_network_with_hubs();
    network.paused.insert(0);
    assert!(network.read_floor(5).1 < Duration::from_millis(30));
}

#[test]
fn ask_only_a_majority_and_publish_the_floor_with_it() {
    for (replica_count, expected) in [(1, 0), (3, 2), (5, 4)] {
        let mut network = Network::new(1, replica_count, replica_count);
        let timestamp = network.get_timestamp(0);
        network.nodes[0].client.request_publish(timestamp);
        network.sent_count = 0;
        assert_eq!(network.read_floor(0).0, timestamp);
        assert_eq!(
            (network.sent_count, network.nodes[0].client.published()),
            (expected, timestamp)
        );
    }
}

#[test]
fn witness_a_forwarded_request_with_no_round_trip_of_the_leader() {
    for (replica_count, step_count, message_count) in [(3, 1, 1), (5, 2, 3)] {
        let mut network = Network::new(1, replica_count, replica_count);
        network.sent_count = 0;
        let batch = network.forward_request(0, 1);
        let ticket = network.nodes[1].client.join_batch();
        for _ in 0..step_count {
            assert!(!network.nodes[1].client.is_witnessed(Some(&batch), ticket));
            network.step(STEP);
        }
        assert!(network.nodes[1].client.is_witnessed(Some(&batch), ticket));
        assert_eq!(network.sent_count, message_count);
    }
}

#[test]
fn witness_no_request_with_reports_for_an_earlier_process() {
    let mut network = Network::new(1, 5, 5);
    let earlier_batch = network.forward_request(0, 1);
    (0..2).for_each(|_| network.step(STEP));
    network.restart_node(0);
    let batch = network.forward_request(0, 1);
    let (now, leader) = (network.get_now(1), &mut network.nodes[1].client);
    let ticket = leader.join_batch();
    leader.poll(now);
    assert!(batch.number <= earlier_batch.number);
    assert!(leader.is_witnessed(Some(&earlier_batch), ticket));
    assert!(!leader.is_witnessed(Some(&batch), ticket));
}

#[test]
fn avoid_a_paused_replica_after_one_hedge() {
    for paused in [1, 2] {
        let mut network = Network::new(1, 3, 3);
        network.paused.insert(paused);
        assert!(network.read_floor(0).1 < Duration::from_millis(3));
        assert!((0..100).all(|_| network.read_floor(0).1 == 3 * STEP));
    }
}

#[test]
fn jump_to_an_estimate_only_without_an_exact_majority() {
    let mut network = Network::new(1, 3, 3);
    network.restart_node(1);
    assert!((0..3).all(|node| network.read_floor(node).0 < START + Duration::from_secs(1)));

    network.paused.insert(2);
    let ticket = network.nodes[0].client.request_floor();
    network.run_for(Duration::from_secs(10));
    assert!(network.nodes[0].client.completed_floor() < ticket);
    let floor = network.read_floor(0).0;
    assert_eq!(floor, network.config.ceiling.previous());
    assert!((floor..floor + Duration::from_millis(50)).contains(&(START + network.now)));
    assert!(network.read_floor(1).1 < Duration::from_millis(5));
}

#[test]
fn follow_the_median_clock_and_never_go_back() {
    let mut network = Network::new(1, 3, 3);
    network.nodes[0].wall_origin = START + HOUR;
    network.nodes[1].wall_origin = START - HOUR;
    network.run_for(Duration::from_secs(1));
    for node in 0..3 {
        assert!(network.get_timestamp(node).0.abs_diff((START + network.now).0) < 1000);
    }

    network.nodes[2].wall_origin = START - HOUR;
    network.run_for(Duration::from_secs(1));
    let before = network.get_timestamp(0);
    network.run_for(Duration::from_secs(2));
    assert!(network.get_timestamp(0).0.abs_diff(before.0 + 1_800_000) < 10);
}

impl Network {
    fn get_lead(&self, node: usize) -> Duration {
        self.nodes[node].client.get_clock(self.get_now(node)).duration_since(START + self.now)
    }

    fn list_leads(&self) -> Vec<Duration> {
        let running = (0..self.nodes.len()).filter(|node| !self.paused.contains(node));
        running.map(|node| self.get_lead(node)).collect()
    }
}

#[test]
fn count_no_outdated_sample_toward_a_majority_of_fast_clocks() {
    // The second increment is a drift: no sample is a second above its predecessor.
    for increment in [HOUR, Duration::from_millis(200)] {
        let mut network = Network::new(1, 4, 3);
        network.nodes[2].wall_origin = START + HOUR;
        network.run_for(Duration::from_millis(500));
        network.paused.insert(2);
        for step_count in 1..=20 {
            network.nodes[0].wall_origin = START + step_count * increment;
            network.run_for(Duration::from_millis(100));
        }
        let leads = network.list_leads();
        assert!(leads.iter().all(|lead| *lead <= Duration::from_secs(1)), "leads={leads:?}");
    }
}

#[test]
fn follow_a_step_of_a_majority_within_two_probes() {
    for (replica_count, is_minority_silent) in
        [(1, false), (3, false), (3, true), (5, false), (5, true)]
    {
        let mut network = Network::new(1, 6, replica_count as u32);
        let majority = replica_count / 2 + 1;
        network.paused.extend((majority..replica_count).filter(|_| is_minority_silent));
        network.nodes[..majority].iter_mut().for_each(|node| node.wall_origin = START + HOUR);
        network.run_for(Duration::from_millis(410));
        let leads = network.list_leads();
        assert!(leads.iter().all(|lead| lead.abs_diff(HOUR) < 10 * STEP), "leads={leads:?}");
    }
}

#[test]
fn discard_the_part_of_a_reverted_step_that_is_above_the_ceiling() {
    let mut network = Network::new(1, 3, 3);
    let mut stamp = Timestamp::MIN;
    for origin in [START + HOUR, START] {
        network.nodes.iter_mut().for_each(|node| node.wall_origin = origin);
        network.run_for(Duration::from_millis(500));
        stamp = network.get_timestamp(0);
        assert_eq!(stamp, network.config.ceiling.previous());
    }
    network.config.ceiling = START + HOUR;
    network.deliver_config(0);
    let next_stamp = network.get_timestamp(0);
    assert!(
        (stamp..stamp + Duration::from_secs(1)).contains(&next_stamp),
        "stamp={stamp}, next_stamp={next_stamp}"
    );
}

#[test]
fn ignore_a_step_of_the_local_monotonic_clock() {
    let mut network = Network::new(1, 3, 3);
    network.nodes[0].monotonic_offset = HOUR;
    assert!(network.get_lead(0) <= Duration::from_secs(1));
    network.run_for(Duration::from_secs(2));
    assert!(network.get_lead(0) < Duration::from_secs(1));
}

#[test]
fn ignore_a_local_monotonic_clock_of_twice_the_speed() {
    let mut network = Network::new(1, 3, 3);
    let timestamp = START + Duration::from_millis(50);
    let now = network.get_now(0);
    network.nodes[0].client.observe_published(now, timestamp);
    for _ in 0..500 {
        network.nodes[0].monotonic_offset += Duration::from_millis(10);
        network.step(Duration::from_millis(10));
    }
    assert!(network.get_lead(0) < Duration::from_millis(500), "{:?}", network.get_lead(0));
}

#[test]
fn take_no_outage_for_the_delay_of_a_clock_sample() {
    let mut network = Network::new(1, 4, 3);
    network.restart_node(3);
    network.loss = 1.0;
    (0..100).for_each(|_| network.step(Duration::from_millis(100)));
    network.loss = 0.0;
    // At this round trip, each report answers a request that is no longer the latest.
    (0..10).for_each(|_| network.step(Duration::from_millis(100)));
    assert!(network.nodes[3].client.is_synchronized());
    assert!(network.get_lead(3) < Duration::from_millis(200), "{:?}", network.get_lead(3));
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
