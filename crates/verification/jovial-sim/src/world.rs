//! The event loop's state: virtual time, the event queue, the nodes and the network.

use std::cmp::Ordering;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::{Hash, Hasher};
use std::task::Waker;
use std::time::Duration;

use futures::channel::oneshot;
use jovial_core::{ConnectionId, Input, PlaneKind};
use jovial_proto::control::{Bootstrap, Topology};
use jovial_proto::data::{DataRequest, Mutation};
use jovial_proto::{Request, ResponseFrame};
use jovial_types::{GroupId, NodeId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHasher;

use crate::connection::InboundRequest;
use crate::invariants::Invariants;
use crate::network::Network;
use crate::node::{Arrival, DiskLoss, Lane, Node, SoleDamagedCopy};
use crate::scenario::Scenario;
use crate::storage::Snapshot;

/// One start of a node's process. Events for an earlier start are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId {
    pub node: NodeId,
    pub start_count: u32,
}

pub enum Event {
    /// Unlike a socket, this reaches a later process of `to` as well.
    Peer {
        to: NodeId,
        plane: PlaneKind,
        input: Input,
    },
    Request {
        process: ProcessId,
        request: InboundRequest,
    },
    /// A late copy, which reaches every running node. Its responses are dropped.
    RepeatedRequest(InboundRequest),
    Response {
        connection: ConnectionId,
        frame: ResponseFrame,
    },
    ConnectionClosed {
        process: ProcessId,
        connection: ConnectionId,
    },
    Poll {
        process: ProcessId,
        lane: Lane,
    },
    LogSynced(ProcessId),
    StorageSynced(ProcessId),
    Snapshot {
        from: ProcessId,
        to: NodeId,
        group: GroupId,
        snapshot: Box<Snapshot>,
    },
    Timer(oneshot::Sender<()>),
}

/// A step of a protocol that a fault can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    CommitMessage,
    Downgrade,
    Vote,
    LogSync,
    MembershipChange,
    Drop,
}

struct Scheduled {
    time: Duration,
    sequence: u64,
    event: Box<Event>,
}

impl Ord for Scheduled {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.sequence).cmp(&(self.time, self.sequence))
    }
}

impl PartialOrd for Scheduled {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scheduled {
    fn eq(&self, other: &Self) -> bool {
        self.sequence == other.sequence
    }
}

impl Eq for Scheduled {}

/// All that nodes act on, besides their own state.
pub struct Environment {
    pub now: Duration,
    pub random: ChaCha8Rng,
    pub scenario: Scenario,
    pub network: Network,
    pub invariants: Invariants,
    pub bootstrap: Bootstrap,
    /// The newest topology that any node has seen.
    pub topology: Topology,
    /// The faults that wait for a step, each to learn the node that takes it.
    pub triggers: Vec<(Trigger, oneshot::Sender<NodeId>)>,
    /// The step that all wall clocks have taken.
    pub wall_offset_micros: i64,
    /// Set while the event loop waits for the runtime's clock.
    pub event_waker: Option<Waker>,
    has_fired_trigger: bool,
    queue: BinaryHeap<Scheduled>,
    scheduled_count: u64,
}

impl Environment {
    pub fn schedule(&mut self, delay: Duration, event: Event) {
        if let Some(waker) = self.event_waker.take() {
            waker.wake();
        }
        self.scheduled_count += 1;
        self.queue.push(Scheduled {
            time: self.now + delay,
            sequence: self.scheduled_count,
            event: Box::new(event),
        });
    }

    pub fn get_next_event_time(&self) -> Duration {
        self.queue.peek().expect("a task is always waiting").time
    }

    /// Must see each request that reaches `node`.
    pub fn observe_request(&mut self, node: NodeId, request: &Request) {
        let Request::Data(request) = request else { return };
        self.invariants.record_request(request);
        let is_explicit = |mutation: &Mutation| {
            matches!(
                mutation,
                Mutation::DowngradeHolds { .. } | Mutation::DowngradeHoldsUnlogged { .. }
            )
        };
        let has_downgrade = match request {
            DataRequest::Mutate { mutation, .. } => is_explicit(mutation),
            DataRequest::DowngradeEach { mutations, .. } => {
                mutations.iter().any(|it| is_explicit(&it.1))
            }
            _ => false,
        };
        if has_downgrade {
            self.fire_trigger(Trigger::Downgrade, node);
        }
    }

    /// Reports that `node` has reached `trigger`. A waiting fault takes one in three, so that every step gets its turn.
    pub fn fire_trigger(&mut self, trigger: Trigger, node: NodeId) {
        let random = &mut self.random;
        for (_, sender) in self
            .triggers
            .extract_if(.., |(awaited, _)| *awaited == trigger && random.random_ratio(1, 3))
        {
            self.has_fired_trigger |= sender.send(node).is_ok();
        }
    }

    /// Returns a duration between zero and twice `mean`.
    pub fn draw_delay(&mut self, mean: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=2 * mean.as_micros() as u64))
    }
}

pub struct World {
    pub environment: Environment,
    pub nodes: BTreeMap<NodeId, Node>,
    pub event_count: u64,
    pub last_obstacle: String,
    pub disk_losses: Vec<DiskLoss>,
    /// Those that disk faults have caused.
    pub sole_damaged_copies: BTreeSet<SoleDamagedCopy>,
    trace: FxHasher,
}

impl World {
    pub fn new(
        scenario: Scenario,
        random: ChaCha8Rng,
        bootstrap: Bootstrap,
        topology: Topology,
    ) -> Self {
        let nodes = topology
            .nodes
            .iter()
            .map(|entry| (entry.id, Node::new(entry.id, Some(bootstrap.secret), topology.clone())))
            .collect();
        let environment = Environment {
            now: Duration::ZERO,
            random,
            scenario,
            network: Network::default(),
            invariants: Invariants::default(),
            bootstrap,
            topology,
            triggers: Vec::new(),
            wall_offset_micros: 0,
            event_waker: None,
            has_fired_trigger: false,
            queue: BinaryHeap::new(),
            scheduled_count: 0,
        };
        let trace = FxHasher::default();
        Self {
            environment,
            nodes,
            event_count: 0,
            last_obstacle: "a client has not finished".into(),
            disk_losses: Vec::new(),
            sole_damaged_copies: BTreeSet::new(),
            trace,
        }
    }

    /// Returns a hash of the time and kind of every event so far.
    pub fn get_trace_digest(&self) -> u64 {
        self.trace.finish()
    }

    pub fn get_node(&mut self, node: NodeId) -> (&mut Node, &mut Environment) {
        (self.nodes.get_mut(&node).expect("a node is never deleted"), &mut self.environment)
    }

    pub fn find_node(&self, address: &str) -> Option<NodeId> {
        self.nodes.values().find(|node| node.address == address).map(|node| node.id)
    }

    /// Starts the nodes that have registered since the last call.
    pub fn start_registered_nodes(&mut self) {
        let topology = self.environment.topology.clone();
        for entry in &topology.nodes {
            if let Entry::Vacant(slot) = self.nodes.entry(entry.id) {
                slot.insert(Node::new(entry.id, None, topology.clone()))
                    .start(&mut self.environment);
            }
        }
    }

    fn deliver_request(&mut self, process: ProcessId, request: InboundRequest) {
        let (node, environment) = self.get_node(process.node);
        if node.get_process_id() != Some(process) {
            environment.close_connection(request.requester.connection);
        } else if node.paused_until > environment.now {
            environment
                .schedule(node.paused_until - environment.now, Event::Request { process, request });
        } else {
            let is_control = matches!(request.frame.request, Request::Control(_));
            let plane = if is_control { PlaneKind::Control } else { PlaneKind::Data };
            node.receive(environment, plane, Arrival::Request(request));
        }
    }

    fn get_running_node(&mut self, process: ProcessId) -> Option<(&mut Node, &mut Environment)> {
        Some(self.get_node(process.node)).filter(|(node, _)| node.get_process_id() == Some(process))
    }

    /// Runs the next event. Returns whether it may have woken a task.
    pub fn run_next_event(&mut self) -> bool {
        let Scheduled { time, event, .. } =
            self.environment.queue.pop().expect("a task is always waiting");
        self.environment.now = time;
        self.event_count += 1;
        (time, std::mem::discriminant(&*event)).hash(&mut self.trace);
        match *event {
            Event::Timer(sender) => sender.send(()).is_ok(),
            Event::Response { connection, frame } => {
                self.environment.deliver_response(connection, &frame)
            }
            event => {
                self.run_node_event(event);
                std::mem::take(&mut self.environment.has_fired_trigger)
            }
        }
    }

    fn run_node_event(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Peer { to, plane, input } => {
                let node = self.nodes.get_mut(&to)?;
                match input {
                    Input::Peer { from, .. } if node.get_process_id().is_none() => {
                        node.refuse_dial(&mut self.environment, from, plane)
                    }
                    input => node.push_input(&mut self.environment, plane, input),
                }
            }
            Event::Request { process, request } => self.deliver_request(process, request),
            Event::RepeatedRequest(request) => {
                for process in Vec::from_iter(self.nodes.values().filter_map(Node::get_process_id))
                {
                    self.deliver_request(process, request.clone());
                }
            }
            Event::ConnectionClosed { process, connection } => {
                let (node, environment) = self.get_running_node(process)?;
                node.receive(environment, PlaneKind::Data, Arrival::ConnectionClosed(connection));
            }
            Event::Poll { process, lane } => {
                let (node, environment) = self.get_running_node(process)?;
                node.handle_poll_timer(environment, lane);
            }
            Event::LogSynced(process) => {
                let (node, environment) = self.get_running_node(process)?;
                node.complete_log_sync(environment);
            }
            Event::StorageSynced(process) => {
                let (node, environment) = self.get_running_node(process)?;
                node.complete_storage_sync(environment);
            }
            Event::Snapshot { from, to, group, snapshot } => {
                let environment = &mut self.environment;
                let recipient =
                    self.nodes.get_mut(&to).filter(|_| !environment.network.is_cut(from.node, to));
                let is_delivered = recipient.is_some_and(|node| {
                    node.receive_snapshot(environment, from.node, group, *snapshot)
                });
                let (node, environment) = self.get_running_node(from)?;
                node.report_snapshot(environment, group, to, is_delivered);
            }
            Event::Timer(_) | Event::Response { .. } => unreachable!("the event is for a task"),
        }
        Some(())
    }
}
