//! Routes on a network whose links can be cut or delayed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::control::{
    AuthorityRequest, Bootstrap, ControlRequest, MembershipFilter, NodeAddress, Topology,
};
use jovial_proto::data::DataRequest;
use jovial_types::{GroupId, NodeId, Timestamp};

use super::{Routes, RoutingMessage};
use crate::catalog::create_initial_topology;
use crate::control::ControlPlane;
use crate::data::{DataMessage, DataPlane, PartitionResponse};
use crate::replica::{NodeConfig, RestoredState};
use crate::{
    Caller, ConnectionId, Input, LARGE_MESSAGE_BYTES, Monotonic, Now, Output, PeerMessage, Plane,
    PlaneKind,
};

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
    /// The nodes that have found their link to node 3 faster than a stalled one.
    finders: BTreeSet<NodeId>,
}

impl Network {
    /// Returns a network whose failure detectors are warm.
    fn new(node_count: u32, zone_count: u32) -> Self {
        let create_routes = |id| Routes::new(NodeId(id), PlaneKind::Data, Monotonic::ZERO);
        let mut network = Self {
            topology: build_topology(node_count, zone_count),
            now: Monotonic::ZERO,
            routes: (1..=node_count).map(create_routes).collect(),
            is_cut: |_, _| false,
            get_delay_millis: |_, _| 0,
            get_bytes_per_sec: |_, _| u64::MAX,
            idle_at: BTreeMap::new(),
            in_flight: Vec::new(),
            deliveries: Vec::new(),
            losses: BTreeSet::new(),
            finders: BTreeSet::new(),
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
                && let Some(Input::Peer { from: origin, .. }) =
                    self.routes[to.0 as usize - 1].filter_input(Input::Peer { from, message })
            {
                self.deliveries.push((origin, to));
            }
        }
        for (routes, node) in self.routes.iter_mut().zip((1..).map(NodeId)) {
            let losses = routes.poll(self.now, &self.topology);
            self.losses.extend(losses.into_iter().map(|other| (node, other)));
            for (_, stall) in std::mem::take(&mut routes.stalls) {
                self.finders.extend(routes.compare_link(NodeId(3), stall).then_some(node));
            }
            let message = PeerMessage::Data(DataMessage::ClientDisconnected(ConnectionId(1)));
            let build_output = |&(_, to): &(NodeId, NodeId)| Output::Send {
                to,
                plane: PlaneKind::Data,
                message: message.clone(),
            };
            let mut outputs = pairs.iter().filter(|it| it.0 == node).map(build_output).collect();
            routes.route_outputs(&mut outputs);
            for output in outputs {
                let Output::Send { to, message, .. } = output else { unreachable!() };
                let delay = Duration::from_millis((self.get_delay_millis)(node.0, to.0));
                let byte_count = postcard::to_stdvec(&message).unwrap().len() as u64;
                let micros = byte_count * 1_000_000 / (self.get_bytes_per_sec)(node.0, to.0);
                let idle_at = self.idle_at.entry((node, to)).or_insert(self.now);
                *idle_at = self.now.max(*idle_at) + Duration::from_micros(micros);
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
            Some([from.0, to.0, self.routes[from.0 as usize - 1].links[&to].get_detour()?.0])
        };
        pairs.into_iter().filter_map(get_detour).collect()
    }

    /// Sends a message that takes 3 s from node 1 to node 2. Returns whether, during that time, node 2
    /// and node 1 have each found their link to node 3 faster.
    fn send_large_message(&mut self) -> [bool; 2] {
        let byte_count = (self.get_bytes_per_sec)(1, 2) as usize / 100;
        let (pairs, mut is_faster) = (self.list_pairs(), [false; 2]);
        self.idle_at.insert((NodeId(1), NodeId(2)), self.now + 301 * STEP);
        for _ in 0..300 {
            self.routes[1].filter_input(Input::PeerLinkBusy { node: NodeId(1), byte_count });
            self.step(&pairs);
        }
        for node in std::mem::take(&mut self.finders) {
            is_faster[2 - node.0 as usize] = true;
        }
        is_faster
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
fn find_faster_link_only_if_it_has_much_more_bandwidth() {
    type GetBandwidth = fn(u32, u32) -> u64;
    let cases: [(GetBandwidth, _); 4] = [
        (|_, _| 50_000, [false, false]),
        (|from, to| if from + to == 3 { 3_000_000 } else { 6_000_000 }, [false, false]),
        (|from, to| if from.min(to) == 1 { 50_000 } else { 1_000_000 }, [true, false]),
        (|from, to| if from + to == 3 { 3_000_000 } else { 100_000_000 }, [true, true]),
    ];
    for (index, (get_bytes_per_sec, expected)) in cases.into_iter().enumerate() {
        let mut network = Network { get_bytes_per_sec, ..Network::new(3, 3) };
        assert_eq!(network.send_large_message(), expected, "index={index}");
    }
}

#[test]
fn probe_again_in_next_stall() {
    let get_bytes_per_sec = |from, to| if from + to == 3 { 50_000 } else { 25_000 };
    let mut network = Network { get_bytes_per_sec, ..Network::new(3, 3) };
    assert_eq!(network.send_large_message(), [false, false]);
    network.get_bytes_per_sec = |from, to| if from + to == 3 { 50_000 } else { u64::MAX };
    (0..150).for_each(|_| network.step(&[]));
    assert_eq!(network.send_large_message(), [true, true]);
}

/// Checks the routes between nodes 1 and 2 while their link is behind a large message.
fn assert_routes_by_size(get_bytes_per_sec: fn(u32, u32) -> u64, has_large_detour: bool) {
    let mut network = Network { get_bytes_per_sec, ..Network::new(3, 3) };
    network.send_large_message();
    for (from, to) in [(1, 2), (2, 1)] {
        let next_hops = [100, LARGE_MESSAGE_BYTES].map(|byte_count| {
            let message = PeerMessage::Routing(RoutingMessage::Padding(vec![0; byte_count].into()));
            network.routes[from - 1].route_message(NodeId(to), PlaneKind::Data, message).0
        });
        let expected_hops = [3, if has_large_detour { 3 } else { to }].map(NodeId);
        assert_eq!(next_hops, expected_hops, "from={from}");
        assert_eq!(network.routes[from - 1].get_large_message_hop(NodeId(to)), expected_hops[1]);
    }
    // At 190 kB/s, a probe's 50 kB delay the pongs for node 3 beyond its timeout of 250 ms. Only the
    // probe's sender allows for that. See journal/bugs/padding-makes-recipient-suspect-link.md.
    network.losses.retain(|(node, _)| has_large_detour || *node != NodeId(3));
    assert_eq!(network.losses, BTreeSet::new());
}

#[test]
fn route_only_small_messages_around_link_behind_large_message() {
    assert_routes_by_size(|from, to| if from + to == 3 { 50_000 } else { 190_000 }, false);
    assert_routes_by_size(|from, to| [50_000, 190_000, u64::MAX][(from + to - 3) as usize], false);
}

#[test]
fn route_large_messages_through_detour_with_much_more_bandwidth() {
    assert_routes_by_size(|from, to| if from + to == 3 { 50_000 } else { u64::MAX }, true);
}

/// See journal/bugs/padding-makes-recipient-suspect-link.md.
#[test]
#[should_panic(expected = "the recipient of a probe reported a loss")]
fn report_no_loss_on_link_that_carries_probe_padding() {
    let get_bytes_per_sec = |from, to| if from + to == 3 { 50_000 } else { 190_000 };
    let mut network = Network { get_bytes_per_sec, ..Network::new(3, 3) };
    network.send_large_message();
    let losses = Vec::from_iter(network.losses.iter().filter(|(node, _)| *node == NodeId(3)));
    assert!(losses.is_empty(), "the recipient of a probe reported a loss: losses={losses:?}");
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
        network.routes[0].filter_input(input);
        network.step(&[]);
        network.assert_losses_reported([(NodeId(1), NodeId(2))].into_iter());
    }
}

/// See journal/bugs/detour-outlives-cut.md.
#[test]
#[should_panic(expected = "the sender did not report the lost message")]
fn report_loss_on_detour_when_its_second_connection_is_reset() {
    let (mut network, pair) = (create_network_with_detour(), (NodeId(1), NodeId(2)));
    network.step(&[pair]);
    network.step(&[]);
    // The reset drops the message that node 3 has forwarded, and both ends of the connection see it.
    network.in_flight.retain(|(_, from, to, _)| from.0 + to.0 != 5);
    network.routes[1].filter_input(Input::PeerMessagesLost { node: NodeId(3) });
    network.routes[2].filter_input(Input::PeerMessagesLost { node: NodeId(2) });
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

#[test]
fn answer_forwarded_data_request_when_its_link_closes() {
    let (config, partition) = (NodeConfig::new(NodeId(4), 1), GroupId::FIRST_PARTITION);
    let mut plane = DataPlane::new(&config, NOW, RestoredState::default(), build_topology(4, 1));
    let response = PartitionResponse::IsLeader { term: 1 };
    let message = PeerMessage::Data(DataMessage::Response { partition, response });
    plane.handle_input(NOW, Input::Peer { from: NodeId(1), message }, &mut Vec::new());
    let request = DataRequest::ListHolds { partition, collections: Vec::new(), after: None };
    assert_answered_on_loss(
        &mut plane,
        Input::DataRequest { caller: CALLER, request, timeout: Duration::MAX },
    );
}
