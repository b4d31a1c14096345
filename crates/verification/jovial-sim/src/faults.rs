//! Injects the faults of nodes, disks, clocks and the network.

mod disks;
mod triggered;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use jovial_core::replica::Trust;
use jovial_core::storage::{DiskLevel, StorageEvent};
use jovial_core::{Caller, ConnectionId, Input, PlaneKind};
use jovial_types::{Error, GroupId, NodeId, Timestamp};

pub use self::disks::{force_recovery, read_median_clock};
use crate::connection::ConnectionFilter;
use crate::network::{Cut, CutMode, MessageClass, MessageStall};
use crate::node::{Disk, Node};
use crate::scenario::Profile;
use crate::simulation::Simulation;
use crate::workload::MAX_PROCESS_COUNT;
use crate::world::{Environment, Event, Trigger};

const PLANES: [PlaneKind; 2] = [PlaneKind::Control, PlaneKind::Data];
/// The size of the replies and the commits that accompany `Fault::LowBandwidth`.
pub const LARGE_MESSAGE_BYTES: usize = 300_000;
const HOUR_MICROS: i64 = 3_600_000_000;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// The process ends, and loses what it has not synced.
    Crash,
    /// Like `Crash`, and the sync marker is lost.
    Reboot,
    /// The node hands over its leaderships, and then ends.
    Shutdown,
    Pause,
    /// The node is cut off from all others, in one direction or in both.
    Isolate,
    /// The link between the node and one other is cut, in one direction or in both.
    CutLink,
    StallSync,
    /// The node's wall clock steps by up to an hour.
    StepClock,
    SlowNode,
    /// All nodes crash or reboot at once.
    CrashAll,
    /// Random directions between nodes are cut.
    Partition,
    /// Messages are lost, late and duplicated.
    LossyNetwork,
    /// A connection closes, although its peer is alive.
    Disconnect,
    WipeDisk,
    /// The disk, or the log alone, returns to an earlier image, with or without the sync marker's evidence.
    RollBackDisk,
    /// A checksum fails in the storage engine.
    CorruptData,
    /// A node crashes right after it sends a message of the commit protocol.
    CrashInCommit,
    /// A leader crashes while it logs a downgrade of holds.
    CrashInDowngrade,
    /// A voter crashes right after it writes its vote, and restarts at once.
    CrashInElection,
    /// All nodes lose power during a sync, and crash again soon after their restart.
    PowerLossInSync,
    /// The wall clocks of all nodes step by up to two minutes, for good.
    StepAllClocks,
    /// A client cannot reach a node, or any node, or no client can reach a node.
    StallClients,
    /// Like `StallClients`, but the connections are closed and can be opened again at once.
    ResetClients,
    /// A leader that has proposed a membership change sends the next entries to one peer only, and
    /// gets all acknowledgements late. Then its disk is wiped, and that peer is cut off.
    WipeInMembershipChange,
    /// One class of messages is delayed, to one node or to all, while the others flow.
    StallMessages,
    /// The messages of the commit protocol are delayed across a planned change of leaders.
    HandOverInCommit,
    /// After a drop the catalog cannot commit, and partitions change leaders.
    StallInDrop,
    /// A node is paused or hands over, and gets no Raft messages for a while longer. It still reaches
    /// the timeline and its clients, as a leader that does not know of its successor.
    StaleLeader,
    /// The timeline messages that one node sends are delayed, so its stamps are not published.
    MuteTimeline,
    /// Timeline messages reach about half of the nodes late, and their stamps fall behind while the
    /// wall clocks of the others step forward.
    LagTimeline,
    /// The node's disk is nearly full or full, until the fault ends or the node restarts.
    FillDisk,
    /// The delay between the node and one other rises to as much as 2 s, in one direction or in both,
    /// and the link is never silent. It lasts 24 s, so only `--fault` selects it.
    SlowLink,
    /// Like `SlowLink`, on the links to all other nodes.
    SlowNetwork,
    /// For 20 s the node's data plane has 50 kB/s, inbound, outbound or both, on one link or on all,
    /// beside replies of 300 kB. Only `--fault` selects it.
    LowBandwidth,
}

impl Fault {
    pub(crate) const ALL: &[Self] = &[
        Self::Crash,
        Self::Reboot,
        Self::Shutdown,
        Self::Pause,
        Self::Isolate,
        Self::CutLink,
        Self::StallSync,
        Self::StepClock,
        Self::WipeDisk,
        Self::RollBackDisk,
        Self::SlowNode,
        Self::CrashAll,
        Self::Partition,
        Self::LossyNetwork,
        Self::Disconnect,
        Self::CorruptData,
        Self::CrashInCommit,
        Self::CrashInDowngrade,
        Self::CrashInElection,
        Self::PowerLossInSync,
        Self::StepAllClocks,
        Self::StallClients,
        Self::ResetClients,
        Self::WipeInMembershipChange,
        Self::StallMessages,
        Self::HandOverInCommit,
        Self::StallInDrop,
        Self::StaleLeader,
        Self::MuteTimeline,
        Self::FillDisk,
        Self::LagTimeline,
    ];
    /// The faults that must cause no outage when they come one at a time.
    pub(crate) const OF_ONE_NODE: &[Self] = Self::ALL.split_at(10).0;
    /// The faults that only delay.
    pub(crate) const OF_TIMING: &[Self] =
        &[Self::SlowNode, Self::StepClock, Self::LossyNetwork, Self::ResetClients];
}

#[derive(Default)]
struct FaultState {
    images: BTreeMap<NodeId, Vec<Disk>>,
    /// The nodes that have lost data and have not recovered yet.
    recovering: BTreeSet<NodeId>,
    /// The loss of a recovering node may go unnoticed, so no other may overlap it.
    has_exclusive_loss: bool,
    /// The nodes that a fault keeps stopped.
    stopped: BTreeSet<NodeId>,
}

#[derive(Clone)]
struct Injector {
    simulation: Simulation,
    state: Rc<RefCell<FaultState>>,
}

/// Injects faults for the fault phase. Returns once all have ended.
pub async fn run_faults(simulation: Simulation) {
    if matches!(simulation.scenario.profile, Profile::Burst | Profile::Failover) {
        return;
    }
    let injector = Injector { simulation: simulation.clone(), state: Rc::default() };
    let is_single_fault = simulation.scenario.profile == Profile::SingleFault;
    let mut tasks = Vec::new();
    if is_single_fault || simulation.draw_bool(0.8) {
        simulation.sleep(Duration::from_millis(if is_single_fault { 1500 } else { 800 })).await;
    }
    while simulation.is_fault_phase() {
        injector.update_state();
        let fault = simulation.choose(&simulation.scenario.faults).expect("a scenario has a fault");
        if !is_single_fault {
            tasks.push(simulation.spawn(injector.clone().inject_fault(fault)));
        } else if simulation.world().list_unrecovered_nodes().is_empty() {
            injector.clone().inject_fault(fault).await;
            simulation.sleep(Duration::from_secs(1)).await;
        }
        simulation.sleep_about(simulation.scenario.fault_interval).await;
    }
    join_all(tasks).await;
}

/// Crashes `id`, and leaves it stopped.
pub fn kill_node(simulation: &Simulation, id: NodeId) {
    let injector = Injector { simulation: simulation.clone(), state: Rc::default() };
    injector.with_node(id, Node::crash);
    if simulation.draw_bool(0.7) {
        injector.report_disconnect(id);
    }
}

/// Tells the other nodes that their connections to `id` have closed.
pub fn report_disconnect(simulation: &Simulation, id: NodeId) {
    Injector { simulation: simulation.clone(), state: Rc::default() }.report_disconnect(id);
}

impl Injector {
    fn with_node<T>(
        &self,
        node: NodeId,
        action: impl FnOnce(&mut Node, &mut Environment) -> T,
    ) -> T {
        let mut world = self.simulation.world();
        let (node, environment) = world.get_node(node);
        action(node, environment)
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.simulation
            .world()
            .nodes
            .values()
            .filter(|node| !node.is_retired)
            .map(|node| node.id)
            .collect()
    }

    /// Takes a disk image, and asks for a checkpoint as the storage engine does at any time.
    fn update_state(&self) {
        let mut state = self.state.borrow_mut();
        if !state.recovering.is_empty() {
            let unrecovered = self.simulation.world().list_unrecovered_nodes();
            state.recovering.retain(|node| unrecovered.contains(node));
            state.has_exclusive_loss &= !state.recovering.is_empty();
        }
        for id in self.list_nodes() {
            if self.simulation.scenario.faults.contains(&Fault::RollBackDisk)
                && self.simulation.draw_bool(0.3)
            {
                state
                    .images
                    .entry(id)
                    .or_default()
                    .push(self.with_node(id, |node, _| node.disk.clone()));
            }
            let statuses = self.with_node(id, |node, _| node.list_statuses());
            if let Some(group) = self.simulation.choose(&statuses).map(|status| status.group) {
                let event = StorageEvent::CheckpointDue { group };
                self.with_node(id, |node, environment| {
                    node.push_storage_event(environment, group, event)
                });
            }
        }
    }

    async fn inject_fault(self, fault: Fault) {
        let simulation = &self.simulation;
        let leaders = simulation.world().list_leaders();
        let leader = simulation.choose(&leaders).filter(|_| simulation.draw_bool(0.5));
        let id =
            leader.or_else(|| simulation.choose(&self.list_nodes())).expect("a cluster has nodes");
        let mean_millis = simulation.choose(&[10, 300, 700, 1500]).expect("the list is not empty");
        let duration = simulation.draw_delay(Duration::from_millis(mean_millis));
        let until = simulation.now() + duration;
        simulation.record_coverage("faults");
        tracing::info!(time = ?simulation.now(), ?fault, node = %id, ?duration, "injecting a fault");
        match fault {
            Fault::Crash => self.restart_node(id, until, |_| {}).await,
            Fault::Reboot => self.restart_node(id, until, lose_marker).await,
            Fault::Shutdown => self.shut_down_node(id, until).await,
            Fault::HandOverInCommit => self.hand_over_in_commit(id, until).await,
            Fault::StaleLeader => self.keep_stale_leader(id).await,
            Fault::MuteTimeline => {
                let to =
                    simulation.choose(&self.list_nodes()).filter(|_| simulation.draw_bool(0.5));
                self.add_stall(MessageStall {
                    class: MessageClass::Timeline,
                    from: Some(id),
                    to,
                    until,
                });
            }
            Fault::FillDisk => {
                let is_full = simulation.draw_bool(0.7);
                self.set_disk_level(
                    id,
                    if is_full { DiskLevel::Full } else { DiskLevel::NearlyFull },
                );
                simulation.sleep_until(until).await;
                self.set_disk_level(id, DiskLevel::Normal);
            }
            Fault::LagTimeline => self.lag_timeline(until).await,
            Fault::StallInDrop => self.stall_in_drop(id).await,
            Fault::StallMessages => {
                let class = simulation.choose(&MessageClass::ALL).expect("the list is not empty");
                self.stall_messages(class, simulation.draw_bool(0.5).then_some(id), until);
            }
            Fault::CrashAll => self.restart_all(duration, simulation.draw_bool(0.5)).await,
            Fault::CrashInCommit => {
                self.crash_at(Trigger::CommitMessage, Duration::ZERO, duration).await
            }
            Fault::CrashInDowngrade => {
                self.crash_at(Trigger::Downgrade, 2 * simulation.scenario.sync_latency, duration)
                    .await
            }
            Fault::CrashInElection => {
                self.crash_at(Trigger::Vote, Duration::ZERO, Duration::ZERO).await
            }
            Fault::PowerLossInSync => {
                self.wait_for_trigger(Trigger::LogSync).await;
                self.restart_all(duration, true).await;
                simulation.sleep_about(Duration::from_millis(100)).await;
                self.restart_all(Duration::ZERO, false).await;
            }
            Fault::Pause => {
                self.with_node(id, |node, _| node.paused_until = until.max(node.paused_until))
            }
            Fault::StallSync => self.with_node(id, |node, _| {
                node.sync_stalled_until = until.max(node.sync_stalled_until)
            }),
            Fault::StepClock => {
                let limit = simulation
                    .choose(&[50_000, 5_000_000, HOUR_MICROS])
                    .expect("the list is not empty");
                let offset = simulation.draw(-limit..=limit);
                self.set_clock_offset(id, offset);
                simulation.sleep_until(until).await;
                self.set_clock_offset(id, 0);
            }
            Fault::StepAllClocks => {
                let limit = simulation.choose_millis(&[50, 5000, 120_000]).as_micros() as i64;
                let step = simulation.draw(-limit..=limit);
                simulation.world().environment.wall_offset_micros += step;
            }
            Fault::StallClients => {
                let filter = self.draw_connection_filter(id);
                simulation.world().environment.stall_connections(filter, until);
            }
            Fault::ResetClients => {
                let filter = self.draw_connection_filter(id);
                simulation.world().environment.reset_connections(filter);
            }
            Fault::WipeInMembershipChange => self.wipe_in_membership_change().await,
            Fault::SlowNode => {
                let delay = simulation.draw_delay(Duration::from_millis(60));
                self.with_node(id, |node, _| node.scheduling_delay = delay);
                simulation.sleep_until(until).await;
                self.with_node(id, |node, _| node.scheduling_delay = Duration::ZERO);
            }
            Fault::Isolate => {
                let (is_mute, is_deaf) =
                    [(true, true), (true, false), (false, true)][simulation.draw(0..3)];
                if simulation.draw_bool(0.5) {
                    let filter = ConnectionFilter { node: Some(id), ..Default::default() };
                    simulation.world().environment.stall_connections(filter, until);
                }
                self.cut_links(until, |from, to| (is_mute && from == id) || (is_deaf && to == id))
                    .await;
            }
            Fault::CutLink => {
                let (other, is_mutual) = (self.choose_peer(id), simulation.draw_bool(0.5));
                let is_cut = |from, to| from == id && Some(to) == other;
                self.cut_links(until, |from, to| is_cut(from, to) || is_mutual && is_cut(to, from))
                    .await;
            }
            Fault::SlowLink => self.delay_links(self.choose_links(id, false)).await,
            Fault::SlowNetwork => self.delay_links(self.choose_links(id, true)).await,
            Fault::LowBandwidth => {
                self.throttle_links(self.choose_links(id, simulation.draw_bool(0.75))).await
            }
            Fault::Partition if simulation.draw_bool(0.5) => {
                self.cut_links(until, |_, _| simulation.draw_bool(0.3)).await
            }
            Fault::Partition => {
                let side: Vec<_> =
                    self.list_nodes().into_iter().filter(|_| simulation.draw_bool(0.5)).collect();
                self.cut_links(until, |from, to| side.contains(&from) != side.contains(&to)).await;
            }
            Fault::LossyNetwork => {
                let probability = simulation.draw(0.01..0.2);
                simulation.world().environment.network.fault_probability = probability;
                simulation.sleep_until(until).await;
                simulation.world().environment.network.fault_probability = 0.0;
            }
            Fault::Disconnect => self.report_disconnect(id),
            Fault::WipeDisk | Fault::RollBackDisk | Fault::CorruptData => {
                self.lose_data(fault, id, until).await
            }
        }
        simulation.sleep_until(until).await;
    }

    fn set_disk_level(&self, id: NodeId, level: DiskLevel) {
        for group in [GroupId::AUTHORITY, GroupId::FIRST_PARTITION] {
            self.with_node(id, |node, _| node.get_host(group).map(|it| it.set_disk_level(level)));
        }
    }

    fn draw_connection_filter(&self, node: NodeId) -> ConnectionFilter {
        let (client, node) = (Some(self.simulation.draw(0..MAX_PROCESS_COUNT)), Some(node));
        let (client, node) =
            [(client, node), (client, None), (None, node)][self.simulation.draw(0..3)];
        ConnectionFilter { client, node, is_heartbeat: None }
    }

    async fn shut_down_node(&self, id: NodeId, until: Duration) {
        for plane in PLANES {
            self.with_node(id, |node, environment| {
                node.push_input(environment, plane, Input::BeginShutdown)
            });
        }
        self.simulation.sleep_about(Duration::from_millis(100)).await;
        self.restart_node(id, until, |_| {}).await;
    }

    fn stall_messages(&self, class: MessageClass, to: Option<NodeId>, until: Duration) {
        self.add_stall(MessageStall { class, from: None, to, until });
    }

    fn add_stall(&self, stall: MessageStall) {
        let environment = &mut self.simulation.world().environment;
        let (stalls, now) = (&mut environment.network.message_stalls, environment.now);
        stalls.retain(|stall| stall.until > now);
        stalls.push(stall);
    }

    fn read_median_clock(&self) -> Timestamp {
        let world = self.simulation.world();
        let mut clocks =
            Vec::from_iter(world.nodes.values().map(|it| it.read_wall_clock(&world.environment)));
        clocks.sort_unstable();
        clocks[clocks.len() / 2]
    }

    fn set_clock_offset(&self, id: NodeId, offset_micros: i64) {
        let (now, median) = (self.simulation.now(), self.read_median_clock());
        self.with_node(id, |node, _| node.wall_offset_micros = offset_micros);
        if self.read_median_clock() < median {
            self.simulation
                .world()
                .environment
                .invariants
                .timeline
                .backward_steps
                .push((now, median));
        }
    }

    async fn lag_timeline(&self, until: Duration) {
        let simulation = &self.simulation;
        let (lagging, leading): (Vec<_>, Vec<_>) =
            self.list_nodes().into_iter().partition(|_| simulation.draw_bool(0.4));
        for id in lagging {
            self.stall_messages(MessageClass::Timeline, Some(id), until);
        }
        let set_offsets = |offset| {
            for id in &leading {
                self.with_node(*id, |node, _| node.wall_offset_micros = offset);
            }
        };
        set_offsets(simulation.choose_millis(&[100, 1000, 5000]).as_micros() as i64);
        simulation.sleep_until(until).await;
        set_offsets(0);
    }

    async fn keep_stale_leader(&self, id: NodeId) {
        let simulation = &self.simulation;
        let until = simulation.now() + simulation.draw_delay(Duration::from_millis(600));
        let class = if simulation.draw_bool(0.8) {
            MessageClass::DataReplication
        } else {
            MessageClass::ControlReplication
        };
        self.stall_messages(class, Some(id), until + Duration::from_millis(300));
        if simulation.draw_bool(0.5) {
            self.with_node(id, |node, _| node.paused_until = until.max(node.paused_until));
        } else {
            self.shut_down_node(id, simulation.now()).await;
        }
    }

    async fn restart_all(&self, downtime: Duration, is_reboot: bool) {
        let restart = |id| {
            let until = self.simulation.now() + downtime + self.simulation.draw_delay(downtime / 4);
            self.restart_node(id, until, move |node| {
                if is_reboot {
                    lose_marker(node)
                }
            })
        };
        join_all(self.list_nodes().into_iter().map(restart)).await;
    }

    fn report_disconnect(&self, node: NodeId) {
        for to in self.list_nodes().into_iter().filter(|to| *to != node) {
            for plane in PLANES {
                let environment = &mut self.simulation.world().environment;
                if let Some(delay) = environment
                    .draw_transit(node, to)
                    .filter(|_| !environment.network.is_cut(node, to))
                {
                    for input in
                        [Input::PeerMessagesLost { node }, Input::PeerDisconnected { node }]
                    {
                        environment.schedule(delay, Event::Peer { to, plane, input });
                    }
                }
            }
        }
    }

    /// Crashes the node, applies `change` to it, and starts it at `until` unless another fault will.
    async fn restart_node(&self, id: NodeId, until: Duration, change: impl FnOnce(&mut Node)) {
        self.with_node(id, |node, environment| {
            node.crash(environment);
            change(node);
        });
        if self.state.borrow_mut().stopped.insert(id) {
            if self.simulation.draw_bool(0.7) {
                self.report_disconnect(id);
            }
            self.simulation.sleep_until(until).await;
            self.state.borrow_mut().stopped.remove(&id);
            self.with_node(id, Node::start);
        }
    }

    fn choose_peer(&self, id: NodeId) -> Option<NodeId> {
        let others = Vec::from_iter(self.list_nodes().into_iter().filter(|it| *it != id));
        self.simulation.choose(&others)
    }

    /// Returns the inbound or outbound directions, or both, of one link of `id` or of all.
    fn choose_links(&self, id: NodeId, is_every_peer: bool) -> Vec<(NodeId, NodeId)> {
        let chosen = self.choose_peer(id);
        let mut peers = self.list_nodes();
        peers.retain(|peer| *peer != id && (is_every_peer || Some(*peer) == chosen));
        let directions = [0..1, 1..2, 0..2][self.simulation.draw(0..3)].clone();
        peers
            .into_iter()
            .flat_map(|peer| [(id, peer), (peer, id)][directions.clone()].to_vec())
            .collect()
    }

    /// Has a large reply, which no gateway waits for, sent on most of `links` every few seconds.
    async fn throttle_links(&self, links: Vec<(NodeId, NodeId)>) {
        let simulation = &self.simulation;
        let until = simulation.now() + Duration::from_secs(20);
        simulation.world().environment.network.throttled_links.extend(&links);
        while simulation.now() < until {
            for (from, to) in links.iter().filter(|_| simulation.draw_bool(0.8)) {
                let caller =
                    Caller { gateway: Some(*to), ..Caller::new(ConnectionId(u64::MAX), 0) };
                let result = Err(Error::invalid("x".repeat(LARGE_MESSAGE_BYTES)));
                self.with_node(*from, |node, environment| {
                    node.push_input(
                        environment,
                        PlaneKind::Data,
                        Input::Page { caller, result, permit: None },
                    )
                });
            }
            simulation.sleep(simulation.choose_millis(&[3000, 6000, 10_000])).await;
        }
        simulation.world().environment.network.throttled_links.clear();
    }

    /// Raises the delay of `directions` for 8 s, and keeps it for 16 s.
    async fn delay_links(&self, directions: Vec<(NodeId, NodeId)>) {
        const STEP_COUNT: u32 = 400;
        let simulation = &self.simulation;
        let max_delay =
            simulation.choose_millis(&[400, 800, 2000]).min(simulation.scenario.max_link_delay);
        let set_delay = |delay| {
            let delays = directions.iter().map(|direction| (*direction, delay));
            simulation.world().environment.network.link_delays.extend(delays)
        };
        for step in 1..=STEP_COUNT {
            set_delay(max_delay * step / STEP_COUNT);
            simulation.sleep(Duration::from_secs(8) / STEP_COUNT).await;
        }
        simulation.sleep(Duration::from_secs(16)).await;
        set_delay(Duration::ZERO);
    }

    async fn cut_links(&self, until: Duration, is_cut: impl Fn(NodeId, NodeId) -> bool) {
        let mode = if self.simulation.draw_bool(0.5) { CutMode::Buffer } else { CutMode::Drop };
        self.apply_cut(Cut { until, mode }, is_cut).await;
    }

    async fn apply_cut(&self, cut: Cut, is_cut: impl Fn(NodeId, NodeId) -> bool) {
        let (nodes, until) = (self.list_nodes(), cut.until);
        let links = nodes.iter().flat_map(|from| nodes.iter().map(|to| (*from, *to)));
        let cuts: Vec<_> =
            links.filter(|(from, to)| is_cut(*from, *to)).map(|link| (link, cut)).collect();
        self.simulation.world().environment.network.cuts.extend(cuts);
        self.simulation.sleep_until(until).await;
        self.simulation.world().environment.network.cuts.retain(|_, cut| cut.until > until);
    }
}

fn lose_marker(node: &mut Node) {
    node.trust = node.trust.max(Trust::Unverified);
}
