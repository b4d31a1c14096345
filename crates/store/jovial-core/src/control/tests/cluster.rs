//! Control planes and links in virtual time, with a network and disks that take one step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::{Bootstrap, ControlRequest, ControlResponse, NodeAddress, Topology};
use jovial_proto::{Rejection, Response};
use jovial_types::{GroupId, NodeId, Result, Timestamp};

use crate::catalog::create_initial_topology;
use crate::control::{
    CollectionCopy, CollectionReport, ControlLink, ControlOutput, ControlPlane, GroupReport,
    LinkConfig, NodeReport, PartitionReport,
};
use crate::replica::{GroupLog, NodeConfig, RestoredState};
use crate::routing::RoutingMessage;
use crate::storage::{Checkpoint, SnapshotId, StorageCommand, StorageEvent};
use crate::timeline::ValueBound;
use crate::{Caller, ConnectionId, Input, Monotonic, Now, Output, PeerMessage, Plane, PlaneKind};

const STEP: Duration = Duration::from_millis(2);
const START: Timestamp = Timestamp(1_800_000_000_000_000);

pub struct Process {
    pub plane: ControlPlane,
    pub link: ControlLink,
    /// Also reports the partitions that prefer another leader.
    pub leads_all_partitions: bool,
}

#[derive(Default)]
pub struct Node {
    pub process: Option<Process>,
    pub wall_origin: Timestamp,
    timeline_bound: ValueBound,
    topology: Topology,
    pub logs: BTreeMap<GroupId, GroupLog>,
    checkpoints: BTreeMap<GroupId, Checkpoint>,
}

#[derive(Default)]
pub struct Cluster {
    pub now: Monotonic,
    pub nodes: BTreeMap<NodeId, Node>,
    /// Nodes that exchange no messages with others.
    pub isolated: BTreeSet<NodeId>,
    /// The encoded bytes that each node has sent to others.
    pub sent_bytes: BTreeMap<NodeId, usize>,
    bootstrap: Bootstrap,
    inputs: Vec<(NodeId, PlaneKind, Input)>,
    snapshots: Vec<Checkpoint>,
    pub replies: BTreeMap<u64, Result<Response, Rejection>>,
    last_id: u64,
}

impl Cluster {
    pub fn start(node_count: u32) -> Self {
        let create_address =
            |id| NodeAddress { address: format!("node:{id}"), zone: String::new() };
        let bootstrap = Bootstrap {
            nodes: (1..=node_count).map(create_address).collect(),
            ..Default::default()
        };
        let topology = create_initial_topology(&bootstrap);
        let mut cluster = Self { bootstrap, ..Self::default() };
        (1..=node_count).for_each(|id| cluster.add_node(NodeId(id), topology.clone()));
        cluster.run_for(Duration::from_secs(2));
        cluster
    }

    pub fn add_node(&mut self, id: NodeId, topology: Topology) {
        self.nodes.insert(id, Node { wall_origin: START, topology, ..Node::default() });
        self.restart_node(id);
    }

    pub fn restart_node(&mut self, id: NodeId) {
        self.stop_node(id);
        self.last_id += 1;
        let (now, seed) = (self.get_now(id), self.last_id);
        let node = self.nodes.get_mut(&id).unwrap();
        let restored =
            RestoredState::new(node.logs.clone(), node.checkpoints.clone().into_iter().collect());
        let (topology, bootstrap) = (node.topology.clone(), Some(self.bootstrap.clone()));
        node.process = Some(Process {
            leads_all_partitions: false,
            plane: ControlPlane::new(
                &NodeConfig::new(id, seed),
                now,
                restored,
                topology.clone(),
                bootstrap,
            ),
            link: ControlLink::new(LinkConfig { node: id, seed, topology }, now),
        });
        node.process.as_mut().unwrap().link.timeline_mut().restore_bound(now, node.timeline_bound);
    }

    /// Restarts the node without its timestamp marker.
    pub fn reboot_node(&mut self, id: NodeId) {
        self.nodes.get_mut(&id).unwrap().timeline_bound = ValueBound::default();
        self.restart_node(id);
    }

    pub fn stop_node(&mut self, id: NodeId) {
        self.nodes.get_mut(&id).unwrap().process = None;
        self.inputs.retain(|(to, _, _)| *to != id);
    }

    pub fn get_now(&self, id: NodeId) -> Now {
        Now { monotonic: self.now, wall: self.nodes[&id].wall_origin + self.now }
    }

    pub fn get_process(&mut self, id: NodeId) -> &mut Process {
        self.nodes.get_mut(&id).unwrap().process.as_mut().unwrap()
    }

    /// Returns the connected node that leads `group` in the highest term.
    pub fn find_leader(&self, group: GroupId) -> Option<NodeId> {
        let connected = self.nodes.iter().filter(|(id, _)| !self.isolated.contains(id));
        let terms = connected.filter_map(|(&id, node)| {
            let mut groups = node.process.as_ref()?.plane.get_stats().groups.into_iter();
            Some((groups.find(|it| it.group == group && it.leader == Some(id))?.term, id))
        });
        terms.max().map(|(_, id)| id)
    }

    /// Sends `request` to its group's leader, if there is one. Returns the key for `take_reply`.
    pub fn send(&mut self, request: ControlRequest) -> u64 {
        self.last_id += 1;
        if let Some(leader) = self.find_leader(request.group().unwrap()) {
            let caller = Caller::new(ConnectionId(0), self.last_id);
            let input = Input::ControlRequest { caller, principal: "test".into(), request };
            self.inputs.push((leader, PlaneKind::Control, input));
        }
        self.last_id
    }

    /// Returns `None` while there is no definite answer.
    pub fn take_reply(&mut self, key: u64) -> Option<Result<ControlResponse>> {
        match self.replies.remove(&key)? {
            Ok(Response::Control(response)) => Some(Ok(response)),
            Err(Rejection::Failed(error)) => Some(Err(error)),
            _ => None,
        }
    }

    /// Sends `request` every 500 ms until it has an answer.
    pub fn call(&mut self, request: ControlRequest) -> Result<ControlResponse> {
        for _ in 0..20 {
            let (key, deadline) =
                (self.send(request.clone()), self.now + Duration::from_millis(500));
            while self.now < deadline {
                self.step();
                if let Some(result) = self.take_reply(key) {
                    return result;
                }
            }
        }
        panic!("no answer: {request:?}");
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.step();
        }
    }

    /// Returns how long it took. Panics after two minutes of virtual time.
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(
                self.now < started_at + Duration::from_secs(120),
                "the condition does not come true"
            );
            self.step();
        }
        self.now - started_at
    }

    pub fn step(&mut self) {
        self.now += STEP;
        let mut inputs = std::mem::take(&mut self.inputs);
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            let (now, mut outputs) = (self.get_now(id), Vec::new());
            let node = self.nodes.get_mut(&id).unwrap();
            let Some(process) = &mut node.process else { continue };
            for (_, plane, input) in inputs.extract_if(.., |(to, _, _)| *to == id) {
                process.handle_input(now, plane, input, &mut outputs);
            }
            process.poll(now, id, &mut outputs);
            node.timeline_bound = process.link.timeline().raise_bound(node.timeline_bound);
            outputs.into_iter().for_each(|output| self.execute_output(id, output));
        }
    }

    fn is_connected(&self, from: NodeId, to: NodeId) -> bool {
        from == to || !(self.isolated.contains(&from) || self.isolated.contains(&to))
    }

    fn execute_output(&mut self, id: NodeId, output: Output) {
        match output {
            Output::Send { to, plane, message } if self.is_connected(id, to) => {
                let byte_count =
                    if to == id { 0 } else { postcard::to_stdvec(&message).unwrap().len() };
                *self.sent_bytes.entry(id).or_default() += byte_count;
                self.inputs.push((to, plane, Input::Peer { from: id, message }));
            }
            Output::Reply { caller, result } => {
                assert!(self.replies.insert(caller.request_id, result).is_none())
            }
            Output::Log(command) => {
                let logs = &mut self.nodes.get_mut(&id).unwrap().logs;
                command
                    .writes
                    .iter()
                    .for_each(|write| logs.entry(write.group).or_default().apply_write(write));
                self.inputs.push((id, PlaneKind::Control, Input::Log(command.to_event())));
            }
            Output::Storage { group, command } => self.execute_storage_command(id, group, command),
            Output::Control(ControlOutput::Topology(topology)) => {
                self.nodes.get_mut(&id).unwrap().topology = topology
            }
            _ => {}
        }
    }

    fn execute_storage_command(&mut self, id: NodeId, group: GroupId, command: StorageCommand) {
        let checkpoints = &mut self.nodes.get_mut(&id).unwrap().checkpoints;
        let event = match command {
            StorageCommand::Checkpoint(checkpoint) => {
                let index = checkpoint.index;
                checkpoints.insert(group, checkpoint);
                StorageEvent::CheckpointDurable { group, index }
            }
            StorageCommand::SendSnapshot { to, header, .. } => {
                let (checkpoint, snapshot) =
                    (checkpoints[&group].clone(), SnapshotId(self.snapshots.len() as u64));
                self.snapshots.push(checkpoint.clone());
                let event = StorageEvent::SnapshotReceived {
                    group,
                    from: id,
                    header,
                    snapshot,
                    checkpoint,
                };
                let is_delivered = self.is_connected(id, to);
                self.inputs.extend(is_delivered.then_some((
                    to,
                    PlaneKind::Control,
                    Input::Storage(event),
                )));
                StorageEvent::SnapshotSent { group, to, is_delivered }
            }
            StorageCommand::InstallSnapshot { snapshot } => {
                checkpoints.insert(group, self.snapshots[snapshot.0 as usize].clone());
                StorageEvent::SnapshotInstalled { group, snapshot }
            }
            StorageCommand::DestroyGroup => {
                checkpoints.remove(&group);
                StorageEvent::GroupDestroyed { group }
            }
            _ => return,
        };
        self.inputs.push((id, PlaneKind::Control, Input::Storage(event)));
    }
}

impl Process {
    fn handle_input(
        &mut self,
        now: Now,
        plane: PlaneKind,
        input: Input,
        outputs: &mut Vec<Output>,
    ) {
        match (plane, input) {
            // The control plane has joined its chunks. A data plane's routes would open it.
            (
                PlaneKind::Data,
                Input::Peer {
                    message: PeerMessage::Routing(RoutingMessage::Envelope(envelope)),
                    ..
                },
            ) => {
                let input = Input::Peer { from: envelope.origin, message: envelope.message };
                self.handle_input(now, plane, input, outputs);
            }
            (PlaneKind::Data, Input::Peer { from, message: PeerMessage::Timeline(message) }) => {
                self.link.timeline_mut().handle_message(now, from, &message, outputs);
            }
            (PlaneKind::Data, Input::Peer { from, message: PeerMessage::Control(message) }) => {
                self.link.handle_control_message(now, from, message, outputs);
            }
            (_, input) => self.plane.handle_input(now, input, outputs),
        }
    }

    /// There are no partitions, so each is reported as being where the catalog wants it.
    fn poll(&mut self, now: Now, id: NodeId, outputs: &mut Vec<Output>) {
        self.plane.poll(now, outputs);
        if self.link.take_catalog_changes().is_some() {
            let led = self
                .link
                .catalog()
                .topology()
                .partitions()
                .iter()
                .filter(|it| it.preferred_leader == id || self.leads_all_partitions);
            let partitions = led.map(|placement| {
                let (group, voters) = (placement.group, placement.replicas.clone());
                let replicas = GroupReport {
                    group,
                    term: 1,
                    healthy_voters: voters.clone(),
                    voters,
                    ..Default::default()
                };
                let catalog = self.link.catalog();
                let dropped = catalog.iter_partition(group).filter(|entry| entry.is_dropped);
                let collections = CollectionReport {
                    catalog_version: catalog.recovery_version().unwrap_or_default(),
                    dropped: dropped.map(|entry| entry.id).collect(),
                    copies: catalog
                        .recovery_version()
                        .map(|_| catalog.iter_partition(group).map(CollectionCopy::from).collect()),
                    ..CollectionReport::default()
                };
                PartitionReport { replicas, collections, ..PartitionReport::default() }
            });
            self.link.set_report(NodeReport {
                partitions: partitions.collect(),
                ..NodeReport::default()
            });
        }
        {
            self.link.timeline_mut().poll(now);
            self.link.send_messages(now, outputs)
        };
    }
}
