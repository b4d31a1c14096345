//! Routes on a network whose links can be cut or delayed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::control::{
    AuthorityRequest, Bootstrap, ControlRequest, MembershipFilter, NodeAddress, Topology,
};
use jovial_proto::data::DataRequest;
use jovial_types::{Error, GroupId, NodeId, Timestamp};

use super::{Routes, RoutingMessage};
use crate::catalog::create_initial_topology;
use crate::control::ControlPlane;
use crate::data::{DataMessage, DataPlane, PartitionResponse};
use crate::replica::{NodeConfig, RestoredState};
use crate::{Caller, ConnectionId, Input, Monotonic, Now, Output, PeerMessage, Plane, PlaneKind};

const STEP: Duration = Duration::from_millis(10);

/// Node `id` is in zone `id % zone_count`.
fn build_topology(node_count: u32, zone_count: u32) -> Topology {
    let build_address =
        |id: u32| NodeAddress { address: format!("n{id}:1"), zone: (id % zone_count).to_string() };
    let nodes = (1..=node_count).map(build_address).collect();
    create_initial_topology(&Bootstrap { nodes, ..Bootstrap::default() })
}

struct Network {
    topology: Topology,
    now: Monotonic,
    routes: Vec<Routes>,
    is_cut: fn(u32, u32) -> bool,
    /// Further links that are cut, in both directions.
    cut_pairs: Vec<[NodeId; 2]>,
    get_delay_millis: fn(u32, u32) -> u64,
    get_bytes_per_sec: fn(u32, u32) -> u64,
    /// When the queue of each direction is empty.
    idle_at: BTreeMap<(NodeId, NodeId), Monotonic>,
    /// Each message with its earliest arrival.
    in_flight: Vec<(Monotonic, NodeId, NodeId, PeerMessage)>,
    /// The origin and the destination of each delivered message.
    deliveries: Vec<(NodeId, NodeId)>,
    /// Each node with one that it may have lost messages to or from.
    losses: BTreeSet<(NodeId, NodeId)>,
    /// The origin, the destination and the size of each reply to send in the next step.
    unsent_replies: Vec<(u32, u32, usize)>,
    /// The size of each delivered reply, and the last hop that it took.
    replies: Vec<(usize, u32)>,
    /// The sender and the recipient of each hop so far.
    used_links: BTreeSet<(NodeId, NodeId)>,
}

impl Network {
    /// Returns a network whose failure detectors are warm.
    fn new(node_count: u32, zone_count: u32) -> Self {
        let create_routes =
            |id| Routes::new(&NodeConfig::new(NodeId(id), 0), PlaneKind::Data, Monotonic::ZERO);
        let mut network = Self {
            topology: build_topology(node_count, zone_count),
            now: Monotonic::ZERO,
            routes: (1..=node_count).map(create_routes).collect(),
            is_cut: |_, _| false,
            cut_pairs: Vec::new(),
            get_delay_millis: |_, _| 0,
            get_bytes_per_sec: |_, _| u64::MAX,
            idle_at: BTreeMap::new(),
            in_flight: Vec::new(),
            deliveries: Vec::new(),
            losses: BTreeSet::new(),
            unsent_replies: Vec::new(),
            replies: Vec::new(),
            used_links: BTreeSet::new(),
        };
        (0..50).for_each(|_| drop(network.exchange_messages()));
        network
    }

    fn list_pairs(&self) -> Vec<(NodeId, NodeId)> {
        let nodes = self.topology.nodes.iter().map(|entry| entry.id);
        let pairs = nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to)));
        pairs.filter(|(from, to)| from != to).collect()
    }

    /// Passes each message over one link, and then sends one from each origin of `pairs`.
    fn step(&mut self, pairs: &[(NodeId, NodeId)]) {
        self.now += STEP;
        for (_, from, to, message) in self.in_flight.extract_if(.., |it| it.0 <= self.now) {
            if !(self.is_cut)(from.0, to.0)
                && !self.cut_pairs.iter().any(|it| *it == [from, to] || *it == [to, from])
                && let Some(Input::Peer { from: origin, message }) = self.routes[to.0 as usize - 1]
                    .filter_input(self.now, Input::Peer { from, message })
            {
                match message {
                    PeerMessage::Data(DataMessage::Reply {
                        result: Err(Rejection::Failed(error)),
                        ..
                    }) => self.replies.push((error.message.len(), from.0)),
                    _ => self.deliveries.push((origin, to)),
                }
            }
        }
        for (routes, node) in self.routes.iter_mut().zip((1..).map(NodeId)) {
            let losses = routes.poll(self.now, &self.topology, |_| None);
            self.losses.extend(losses.into_iter().map(|other| (node, other)));
            let message = PeerMessage::Data(DataMessage::ClientDisconnected(ConnectionId(1)));
            let build_output = |&(_, to): &(NodeId, NodeId)| Output::Send {
                to,
                plane: PlaneKind::Data,
                message: message.clone(),
            };
            let mut outputs = Vec::new();
            for (_, to, byte_count) in self.unsent_replies.extract_if(.., |it| it.0 == node.0) {
                let result = Err(Rejection::Failed(Error::invalid("x".repeat(byte_count))));
                let message = PeerMessage::Data(DataMessage::Reply { request_id: 1, result });
                outputs.push(Output::Send { to: NodeId(to), plane: PlaneKind::Data, message });
            }
            outputs.extend(pairs.iter().filter(|it| it.0 == node).map(build_output));
            routes.route_outputs(&mut outputs);
            for output in outputs {
                let Output::Send { to, message, .. } = output else { unreachable!() };
                let delay = Duration::from_millis((self.get_delay_millis)(node.0, to.0));
                let byte_count = postcard::to_stdvec(&message).unwrap().len() as u64;
                let micros = byte_count * 1_000_000 / (self.get_bytes_per_sec)(node.0, to.0);
                let idle_at = self.idle_at.entry((node, to)).or_insert(self.now);
                *idle_at = self.now.max(*idle_at) + Duration::from_micros(micros);
                self.used_links.insert((node, to));
                self.in_flight.push((*idle_at + delay, node, to, message));
            }
        }
    }

    /// Sends a message between every two nodes. Returns the pairs whose message has not arrived within
    /// two hops.
    fn exchange_messages(&mut self) -> Vec<(NodeId, NodeId)> {
        let mut pairs = self.list_pairs();
        self.step(&pairs);
        (0..2).for_each(|_| self.step(&[]));
        let deliveries = std::mem::take(&mut self.deliveries);
        let distinct = BTreeSet::from_iter(deliveries.iter().copied());
        assert_eq!(distinct.len(), deliveries.len(), "a message was duplicated");
        pairs.retain(|pair| !distinct.contains(pair));
        pairs
    }

    /// Cuts links for 1.2 s. Returns the pairs that have lost messages, and those that still do.
    fn cut_links(&mut self, is_cut: fn(u32, u32) -> bool) -> [Vec<(NodeId, NodeId)>; 2] {
        self.is_cut = is_cut;
        let affected = (0..40).flat_map(|_| self.exchange_messages()).collect();
        [affected, self.exchange_messages()]
    }

    /// Delays links, and sends between every two nodes in each step for 10 s. Returns the origin, the
    /// destination and the intermediate node of each detour.
    fn delay_links(&mut self, get_delay_millis: fn(u32, u32) -> u64) -> Vec<[u32; 3]> {
        self.get_delay_millis = get_delay_millis;
        let pairs = self.list_pairs();
        (0..1000).for_each(|_| self.step(&pairs));
        let get_detour = |(from, to): (NodeId, NodeId)| {
            Some([
                from.0,
                to.0,
                self.routes[from.0 as usize - 1].links[&to].monitor.get_detour()?.0,
            ])
        };
        pairs.into_iter().filter_map(get_detour).collect()
    }

    /// Sends replies of `byte_counts` from node 1 to node 2, and a short message in each direction in each
    /// step until they have arrived. Returns the time that they took, and the longest of a short message.
    fn send_replies(&mut self, byte_counts: &[usize]) -> [Duration; 2] {
        let pairs = [(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))];
        self.unsent_replies.extend(byte_counts.iter().map(|byte_count| (1, 2, *byte_count)));
        (self.replies, self.deliveries) = Default::default();
        let (mut step_count, mut max_lag) = (0, 0);
        while self.replies.len() < byte_counts.len() {
            self.step(&pairs);
            step_count += 1;
            assert!(step_count < 3000, "a reply is lost: replies={:?}", self.replies);
            max_lag = max_lag.max(2 * step_count - self.deliveries.len() as u32);
        }
        [STEP * step_count, STEP * max_lag]
    }

    /// Returns the origin, the intermediate node and the destination of a path of the grid.
    fn find_transit_path(&self) -> [NodeId; 3] {
        let find_path = |(from, to): (NodeId, NodeId)| {
            Some([from, self.routes[0].grid.find_intermediate_node(from, to)?, to])
        };
        self.list_pairs().into_iter().find_map(find_path).unwrap()
    }

    fn isolate_node(&mut self, node: NodeId) {
        self.cut_pairs.extend(self.topology.nodes.iter().map(|entry| [node, entry.id]));
    }

    fn run_idle(&mut self, duration: Duration) {
        (0..duration.div_duration_f64(STEP) as u32).for_each(|_| self.step(&[]));
    }

    fn assert_losses_reported(&self, pairs: impl Iterator<Item = (NodeId, NodeId)>) {
        for (from, to) in pairs {
            assert!(self.losses.contains(&(from, to)), "from={from}, to={to}");
        }
    }
}

#[test]
fn route_around_cut_between_two_zones() {
    let cuts: [fn(u32, u32) -> bool; 2] =
        [|from, to| from % 3 + to % 3 == 1, |from, to| (from % 3, to % 3) == (0, 1)];
    for (node_count, is_cut) in [3, 5, 12].into_iter().flat_map(|count| cuts.map(|it| (count, it)))
    {
        let mut network = Network::new(node_count, 3);
        let [affected, remaining] = network.cut_links(is_cut);
        assert!(!affected.is_empty() && remaining.is_empty(), "remaining={remaining:?}");
        network.assert_losses_reported(affected.into_iter());
        assert_eq!(network.cut_links(|_, _| false), [[], []]);
        assert!(network.routes.iter().all(|it| (1..=12).all(|id| !it.is_suspected(NodeId(id)))));
    }
}

#[test]
fn report_loss_on_link_that_peer_has_left_first() {
    let (gateway, leader, via) = (NodeId(1), NodeId(2), NodeId(3));
    let mut network = Network::new(3, 3);
    (0..50).for_each(|_| network.step(&[]));
    network.is_cut = |from, to| from + to == 3;
    network.step(&[(gateway, leader)]);
    let message = PeerMessage::Data(DataMessage::ClientDisconnected(ConnectionId(1)));
    let envelope = super::Envelope::new(leader, gateway, PlaneKind::Data, message);
    network.in_flight.push((network.now, via, gateway, envelope.into()));
    network.step(&[]);
    assert!(network.routes[0].has_detour(leader) && network.losses.is_empty());
    (0..100).for_each(|_| network.step(&[]));
    network.assert_losses_reported([(gateway, leader)].into_iter());
}

#[test]
fn route_around_slow_link_until_it_recovers() {
    let delays: [fn(u32, u32) -> u64; 3] = [
        |from, to| if from + to == 3 { 400 } else { 0 },
        |from, to| if from + to == 3 { 2030 } else { 0 },
        |from, to| if (from, to) == (1, 2) { 300 } else { 0 },
    ];
    for get_delay_millis in delays {
        let mut network = Network::new(3, 3);
        assert_eq!(network.delay_links(get_delay_millis), [[1, 2, 3], [2, 1, 3]]);
        network.losses.clear();
        network.delay_links(get_delay_millis);
        assert_eq!(network.losses, BTreeSet::new());
        assert!(network.delay_links(|_, _| 0).is_empty());
    }
}

#[test]
fn send_short_messages_past_large_one_on_narrow_link() {
    let cases: [fn(u32, u32) -> u64; 3] = [|_, _| 50_000, |_, _| 190_000, |_, _| 3_000_000];
    for get_bytes_per_sec in cases {
        let mut network = Network { get_bytes_per_sec, ..Network::new(3, 3) };
        let byte_count = 3 * get_bytes_per_sec(1, 2) as usize;
        let [duration, max_delay] = network.send_replies(&[byte_count, byte_count / 20]);
        assert_eq!(network.replies, [(byte_count / 20, 1), (byte_count, 1)]);
        assert!(
            duration.as_millis() < 4000 && max_delay.as_millis() < 250,
            "byte_count={byte_count}, duration={duration:?}, max_delay={max_delay:?}"
        );
        assert_eq!(network.losses, BTreeSet::new());
    }
}

#[test]
fn route_large_messages_around_link_after_its_congestion() {
    let get_bytes_per_sec = |from, to| if from + to == 3 { 100_000 } else { u64::MAX };
    let mut network = Network { get_bytes_per_sec, ..Network::new(3, 3) };
    network.send_replies(&[300_000]);
    let [duration, _] = network.send_replies(&[300_000, 1000]);
    assert_eq!(network.replies, [(1000, 1), (300_000, 3)]);
    assert!(duration.as_millis() < 500, "duration={duration:?}");
    (0..1000).for_each(|_| network.step(&[(NodeId(1), NodeId(2))]));
    network.send_replies(&[20_000]);
    assert_eq!((&network.replies[..], network.losses.len()), (&[(20_000, 1)][..], 0));
}

#[test]
fn report_backlog_and_drop_none_of_it() {
    let mut network = Network { get_bytes_per_sec: |_, _| 50_000_000, ..Network::new(2, 1) };
    network.unsent_replies = vec![(1, 2, 4 << 20); 12];
    (0..20).for_each(|_| network.step(&[]));
    assert!(network.routes[0].is_backlogged(NodeId(2)));
    (0..200).for_each(|_| network.step(&[]));
    assert!(!network.routes[0].is_backlogged(NodeId(2)));
    assert_eq!(network.replies, [(4 << 20, 1); 12]);
}

#[test]
fn report_queue_that_is_lost_with_its_connection_at_both_ends() {
    let mut network = Network { get_bytes_per_sec: |_, _| 1_000_000, ..Network::new(3, 3) };
    network.unsent_replies.push((1, 2, 300_000));
    (0..10).for_each(|_| network.step(&[]));
    network.routes[0].filter_input(network.now, Input::PeerMessagesLost { node: NodeId(2) });
    network.send_replies(&[400_000]);
    assert_eq!(network.replies, [(400_000, 1)]);
    network.assert_losses_reported([(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))].into_iter());
}

#[test]
fn choose_fastest_detour() {
    let detours = Network::new(6, 3).delay_links(|from, to| match (from.min(to), from.max(to)) {
        (1, 2) => 900,
        (1, 3..=5) => 400,
        _ => 0,
    });
    assert!(detours.len() == 8 && detours.iter().all(|[_, _, via]| *via == 6), "{detours:?}");
}

#[test]
fn take_no_detour_when_all_links_of_node_are_slow() {
    let detours =
        Network::new(5, 3).delay_links(|from, to| if from.min(to) == 1 { 400 } else { 0 });
    assert!(detours.is_empty(), "{detours:?}");
}

#[test]
fn leave_detour_when_pongs_reach_its_ends_at_different_times() {
    let mut network = Network::new(3, 3);
    // Node 1 pings 50 ms before node 2.
    (0..100).for_each(|_| network.step(&[]));
    (0..5).for_each(|_| network.step(&[(NodeId(1), NodeId(2))]));
    network.is_cut = |from, to| from + to == 3;
    assert_eq!(network.delay_links(|_, _| 0), [[1, 2, 3], [2, 1, 3]]);
    network.is_cut = |_, _| false;
    assert!(network.delay_links(|_, _| 0).is_empty());
}

/// Returns a network in which nodes 1 and 2 reach each other through node 3.
fn create_network_with_detour() -> Network {
    let mut network = Network { is_cut: |from, to| from + to == 3, ..Network::new(3, 3) };
    assert_eq!(network.delay_links(|_, _| 0), [[1, 2, 3], [2, 1, 3]]);
    (0..2).for_each(|_| network.step(&[]));
    network.deliveries.clear();
    network.losses.clear();
    network
}

#[test]
fn report_loss_on_detour_that_fails_as_direct_link_recovers() {
    let pairs = [(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))];
    let mut network = create_network_with_detour();
    let [affected, _] = network.cut_links(|from, to| from.max(to) == 3);
    assert!(pairs.iter().all(|pair| affected.contains(pair)), "affected={affected:?}");
    network.assert_losses_reported(pairs.into_iter());
}

#[test]
fn report_no_loss_when_working_detour_ends() {
    let mut network = create_network_with_detour();
    assert_eq!(network.cut_links(|_, _| false), [[], []]);
    assert_eq!(network.losses, BTreeSet::new());
    (0..100).for_each(|_| network.step(&[]));
    assert!(network.in_flight.is_empty(), "an idle link is still pinged");
}

#[test]
fn report_loss_on_detour_when_connection_to_its_node_closes() {
    let node = NodeId(3);
    for input in [Input::PeerMessagesLost { node }, Input::PeerDisconnected { node }] {
        let mut network = create_network_with_detour();
        network.routes[0].filter_input(network.now, input);
        network.step(&[]);
        network.assert_losses_reported([(NodeId(1), NodeId(2))].into_iter());
    }
}

/// See journal/bugs/detour-outlives-cut.md.
#[test]
fn report_loss_on_detour_when_its_second_connection_is_reset() {
    let (mut network, pair) = (create_network_with_detour(), (NodeId(1), NodeId(2)));
    network.step(&[pair]);
    network.step(&[]);
    // The reset drops the message that node 3 has forwarded, and both ends of the connection see it.
    network.in_flight.retain(|(_, from, to, _)| from.0 + to.0 != 5);
    network.routes[1].filter_input(network.now, Input::PeerMessagesLost { node: NodeId(3) });
    network.routes[2].filter_input(network.now, Input::PeerMessagesLost { node: NodeId(2) });
    (0..200).for_each(|_| network.step(&[pair]));
    (0..2).for_each(|_| network.step(&[]));
    assert_eq!(network.deliveries, [pair; 200], "expected the loss of 1 of 201 messages");
    assert!(network.losses.contains(&pair), "the sender did not report the lost message in 2 s");
}

#[test]
fn keep_silent_node_unreachable_after_its_removal() {
    const SILENT: NodeId = NodeId(6);
    let mut network = Network::new(6, 3);
    let [_, remaining] = network.cut_links(|from, to| [from, to].contains(&SILENT.0));
    assert!(remaining.iter().all(|(from, to)| [*from, *to].contains(&SILENT)), "{remaining:?}");
    network.topology = build_topology(5, 3);
    (0..1000).for_each(|_| network.step(&[]));
    assert!(network.routes[..5].iter().all(|routes| routes.is_unreachable(SILENT)));
}

const NOW: Now = Now { monotonic: Monotonic::ZERO, wall: Timestamp::MIN };
const CALLER: Caller = Caller::new(ConnectionId(1), 1);

/// Asserts that `request`, which `plane` forwards to node 1, is answered as soon as that link closes.
fn assert_answered_on_loss(plane: &mut impl Plane, request: Input) {
    let mut list_replies = |input| {
        let mut outputs = Vec::new();
        plane.handle_input(NOW, input, &mut outputs);
        plane.poll(NOW, &mut outputs);
        let get_rejection = |output| match output {
            Output::Reply { caller, result } => Some((caller, result.err())),
            _ => None,
        };
        Vec::from_iter(outputs.into_iter().filter_map(get_rejection))
    };
    assert_eq!(list_replies(request), []);
    assert_eq!(list_replies(Input::PeerMessagesLost { node: NodeId(2) }), []);
    let replies = list_replies(Input::PeerMessagesLost { node: NodeId(1) });
    assert_eq!(replies, [(CALLER, Some(Rejection::Unknown))]);
}

#[test]
fn answer_forwarded_control_request_when_its_link_closes() {
    let (config, topology) = (NodeConfig::new(NodeId(4), 1), build_topology(4, 1));
    let mut plane = ControlPlane::new(&config, NOW, RestoredState::default(), topology, None);
    let request = ControlRequest::Authority(AuthorityRequest::WatchMembership {
        filter: MembershipFilter::default(),
        version: 0,
        max_wait: Duration::ZERO,
    });
    let input = Input::ControlRequest { caller: CALLER, principal: "test".into(), request };
    assert_answered_on_loss(&mut plane, input);
}

/// Returns a gateway, and a request with a large reply that it forwards to node 1.
fn create_gateway() -> (DataPlane, Input) {
    let (config, partition) = (NodeConfig::new(NodeId(4), 1), GroupId::FIRST_PARTITION);
    let mut plane = DataPlane::new(&config, NOW, RestoredState::default(), build_topology(4, 1));
    let response = PartitionResponse::IsLeader { term: 1, failed_node: None };
    let message = PeerMessage::Data(DataMessage::Response { partition, response });
    plane.handle_input(NOW, Input::Peer { from: NodeId(1), message }, &mut Vec::new());
    let request = DataRequest::ListHolds { partition, collections: Vec::new(), after: None };
    (plane, Input::DataRequest { caller: CALLER, request, timeout: Duration::MAX })
}

#[test]
fn answer_forwarded_data_request_when_its_link_closes() {
    let (mut plane, request) = create_gateway();
    assert_answered_on_loss(&mut plane, request);
}

#[test]
fn answer_forwarded_data_request_when_its_node_freezes_after_receiving_it() {
    const FROZEN_AT: Monotonic = Duration::from_secs(3);
    let ((mut plane, request), mut outputs) = (create_gateway(), Vec::new());
    plane.handle_input(NOW, request, &mut outputs);
    let answered_at = (0..1000).map(|index| STEP * index).find(|&monotonic| {
        let now = Now { monotonic, ..NOW };
        plane.poll(now, &mut outputs);
        std::mem::take(&mut outputs).into_iter().any(|output| match output {
            Output::Send { to, message: PeerMessage::Routing(message), .. }
                if monotonic < FROZEN_AT =>
            {
                let answer = match message {
                    RoutingMessage::Ping(sent_millis) => RoutingMessage::Pong(sent_millis),
                    RoutingMessage::Marker { position, is_urgent } => {
                        RoutingMessage::Credit { position, is_urgent }
                    }
                    _ => return false,
                };
                let input = Input::Peer { from: to, message: PeerMessage::Routing(answer) };
                plane.handle_input(now, input, &mut Vec::new());
                false
            }
            output => matches!(output, Output::Reply { .. }),
        })
    });
    let expected = FROZEN_AT..FROZEN_AT + DETECTION_TIMEOUT;
    assert!(answered_at.is_some_and(|it| expected.contains(&it)), "answered_at={answered_at:?}");
}

#[test]
fn link_each_node_only_to_its_cell_and_its_column() {
    for (node_count, zone_count, max_link_count) in
        [(9, 3, 8), (12, 3, 8), (24, 3, 12), (24, 1, 12), (25, 2, 20), (26, 5, 16), (48, 3, 21)]
    {
        let mut network = Network::new(node_count, zone_count);
        assert_eq!(network.exchange_messages(), []);
        assert_eq!(network.losses, BTreeSet::new());
        let count_links = |id| network.used_links.iter().filter(|it| it.0 == NodeId(id)).count();
        let link_counts = Vec::from_iter((1..=node_count).map(count_links));
        assert!(link_counts.iter().all(|it| *it <= max_link_count), "link_counts={link_counts:?}");
    }
}

#[test]
fn choose_one_intermediate_node_for_both_directions_that_crosses_zones_once() {
    let (topology, mut path_counts) = (build_topology(24, 3), BTreeMap::<_, usize>::new());
    let grid = super::Grid::new(&topology);
    for (first, second) in grid.iter_nodes().flat_map(|a| grid.iter_nodes().map(move |b| (a, b))) {
        let via = grid.find_intermediate_node(first, second);
        assert_eq!(via, grid.find_intermediate_node(second, first));
        if let Some(via) = via {
            assert!([first.0 % 3, second.0 % 3].contains(&(via.0 % 3)));
            assert_eq!(grid.find_intermediate_node(first, via), None);
            *path_counts.entry(via).or_default() += 1;
        }
    }
    assert!(path_counts.len() == 24 && path_counts.values().all(|it| *it <= 16), "{path_counts:?}");
}

#[test]
fn give_clients_columns_of_grid() {
    for (node_count, zone_count) in [(9, 3), (12, 1), (24, 2), (24, 3), (30, 5), (47, 1), (48, 3)] {
        let topology = build_topology(node_count, zone_count);
        let (grid, columns) = (super::Grid::new(&topology), topology.estimate_columns());
        let nodes = topology.nodes.iter().zip(columns);
        let hosts = Vec::from_iter(nodes.filter_map(|(entry, column)| Some((entry.id, column?))));
        let host_count = if node_count < 32 { node_count } else { node_count - 5 };
        assert_eq!(hosts.len(), if grid.is_empty() { 0 } else { host_count as usize });
        for (first, second) in hosts.iter().flat_map(|a| hosts.iter().map(move |b| (a, b))) {
            let is_same_column = grid.is_same_column(first.0, second.0);
            assert_eq!(first.1 == second.1, is_same_column, "{node_count}/{zone_count}: {first:?}");
        }
    }
}

#[test]
fn report_every_loss_in_transit_to_both_ends_and_return_to_grid() {
    let cuts: [fn(u32, u32) -> bool; 4] = [
        |from, to| from == 8 || to == 8,
        |from, to| from % 3 + to % 3 == 1,
        |from, to| from % 3 == 1 && to % 3 == 2,
        |from, to| from == 7 && to % 3 == 1,
    ];
    for (index, is_cut) in cuts.into_iter().enumerate() {
        let mut network = Network::new(15, 3);
        let grid_links = network.used_links.clone();
        let [affected, _] = network.cut_links(is_cut);
        assert!(!affected.is_empty(), "index={index}");
        // A direct link that is first used now has a cold failure detector.
        let [_, lost] = network.cut_links(is_cut);
        assert!(lost.iter().all(|(from, to)| index == 0 && is_cut(from.0, to.0)), "lost={lost:?}");
        for (from, to) in affected {
            let is_reported = [(from, to), (to, from)].iter().all(|it| network.losses.contains(it));
            assert!(is_reported, "index={index}, from={from}, to={to}");
        }
        (0..2).for_each(|_| drop(network.cut_links(|_, _| false)));
        network.used_links.clear();
        assert_eq!(network.exchange_messages(), []);
        assert!(network.used_links.is_subset(&grid_links), "index={index}");
    }
}

#[test]
fn report_reset_of_either_connection_in_transit() {
    for is_first_hop in [true, false] {
        let mut network = Network::new(12, 3);
        let [from, via, to] = network.find_transit_path();
        let (reporter, node) = if is_first_hop { (from, via) } else { (via, to) };
        let input = Input::PeerMessagesLost { node };
        network.routes[reporter.0 as usize - 1].filter_input(network.now, input);
        (0..4).for_each(|_| network.step(&[]));
        assert!(network.losses.contains(&(from, to)), "is_first_hop={is_first_hop}");
        network.losses.clear();
        assert_eq!((network.exchange_messages(), network.losses), (Vec::new(), BTreeSet::new()));
    }
}

#[test]
fn send_only_short_replies_in_transit() {
    let mut network = Network::new(12, 3);
    let find_path = |to: u32| Some((*network.routes[0].intermediate_nodes.get(&NodeId(to))?, to));
    let (via, to) = (2..=12).find_map(find_path).unwrap();
    network.unsent_replies.extend([(1, to, 100), (1, to, 20_000)]);
    (0..30).for_each(|_| network.step(&[]));
    network.replies.sort_unstable();
    assert_eq!(network.replies, [(100, via.0), (20_000, 1)]);
}

const DETECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The recipient sends nothing, as a gateway that waits for a reply, so its own links never time out.
#[test]
fn report_loss_on_any_link_to_a_recipient_that_only_waits() {
    for index in 0..3 {
        let mut network = Network::new(12, 3);
        network.run_idle(DETECTION_TIMEOUT);
        let [from, via, to] = network.find_transit_path();
        let (cut_pair, recipient) = [([from, via], to), ([via, to], to), ([from, via], via)][index];
        network.cut_pairs.push(cut_pair);
        network.step(&[(from, recipient)]);
        network.run_idle(DETECTION_TIMEOUT);
        assert_eq!(network.deliveries, []);
        assert!(network.losses.contains(&(recipient, from)), "index={index}");
    }
}

#[test]
fn report_loss_on_the_path_of_an_earlier_grid() {
    let mut network = Network::new(12, 3);
    network.run_idle(DETECTION_TIMEOUT);
    let [from, via, to] = network.find_transit_path();
    network.isolate_node(via);
    network.step(&[(from, to)]);
    // A shared group makes the two ends neighbors.
    network.topology.groups.last_mut().unwrap().replicas.extend([from, to]);
    network.topology.version += 1;
    network.run_idle(DETECTION_TIMEOUT);
    network.assert_losses_reported([(from, to), (to, from)].into_iter());
}

#[test]
fn repeat_a_loss_notice_whose_own_link_is_cut() {
    let mut network = Network::new(12, 3);
    network.run_idle(DETECTION_TIMEOUT);
    let [from, via, to] = network.find_transit_path();
    network.cut_pairs.extend([[from, via], [from, to]]);
    network.step(&[(from, to)]);
    network.run_idle(2 * DETECTION_TIMEOUT);
    network.assert_losses_reported([(to, from)].into_iter());
}

#[test]
fn report_no_loss_to_the_peer_of_a_link_that_has_only_stalled() {
    let mut network = Network::new(3, 3);
    network.run_idle(DETECTION_TIMEOUT);
    network.routes[0].suspect_link(NodeId(2));
    network.run_idle(DETECTION_TIMEOUT);
    assert_eq!(network.losses, [(NodeId(1), NodeId(2))].into());
    assert!(network.routes[0].links[&NodeId(2)].loss_notices.is_empty());
}

#[test]
fn report_a_reply_that_an_intermediate_node_drops_to_its_recipient() {
    let mut network = Network::new(3, 3);
    network.get_bytes_per_sec = |from, to| if (from, to) == (3, 2) { 1 << 20 } else { u64::MAX };
    network.unsent_replies.extend([(3, 2, 6 << 20); 3]);
    network.step(&[]);
    let result = Err(Rejection::Failed(Error::invalid("x".repeat(20_000))));
    let message = PeerMessage::Data(DataMessage::Reply { request_id: 1, result });
    let envelope = super::Envelope::new(NodeId(1), NodeId(2), PlaneKind::Data, message);
    network.in_flight.push((network.now, NodeId(1), NodeId(3), envelope.into()));
    network.run_idle(DETECTION_TIMEOUT);
    network.assert_losses_reported([(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))].into_iter());
}

#[test]
fn notice_by_a_probe_that_an_idle_path_has_failed() {
    for index in 1..3 {
        let mut network = Network::new(12, 3);
        network.run_idle(DETECTION_TIMEOUT);
        let path @ [from, _, to] = network.find_transit_path();
        network.isolate_node(path[index]);
        network.routes[from.0 as usize - 1].probe_path(to);
        network.run_idle(DETECTION_TIMEOUT);
        network.assert_losses_reported([(from, to)].into_iter());
    }
}
