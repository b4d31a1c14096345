//! Four or more hosts with one group. They are polled once in each millisecond.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};

use crate::replica::message::Body;
use crate::replica::{
    Entry, GroupLog, GroupStatus, GroupTarget, LogEvent, NodeConfig, PayloadValidator,
    ReplicaEvent, ReplicaHost, ReplicaMessage, RestoredState,
};
use crate::storage::{Checkpoint, SnapshotId, StorageCommand, StorageEvent};
use crate::{Monotonic, Output, PeerMessage, PlaneKind};

pub const GROUP: GroupId = GroupId::FIRST_PARTITION;

pub struct Node {
    pub host: ReplicaHost,
    /// The state machine: the data of every applied command.
    pub commands: Vec<Bytes>,
    pub log: GroupLog,
    pub checkpoint: Option<Checkpoint>,
    pub is_ready: bool,
    pub is_sync_stalled: bool,
    pub is_install_stalled: bool,
    pub pending_install: Option<SnapshotId>,
    pub install_count: usize,
    pub destruction_count: usize,
    /// Which block a `Corrupt` event is about. Copies with different ones can be merged.
    pub damaged_block: u32,
    /// The entries of a required archive. Any other is lost.
    archive: Vec<Entry>,
    pending_sync: Option<LogEvent>,
}

pub struct Cluster {
    pub now: Monotonic,
    pub nodes: BTreeMap<u32, Node>,
    /// The sender and recipient of each message in transit.
    pub network: Vec<(u32, u32, ReplicaMessage)>,
    /// The time that a message takes, beyond 1 ms.
    pub extra_delay_millis: usize,
    delayed: VecDeque<Vec<(u32, u32, ReplicaMessage)>>,
    /// The nodes that are not polled.
    pub paused: Vec<u32>,
    /// The nodes that the others' topology lacks.
    pub unlisted: Vec<u32>,
    pub transfers: Vec<(u32, u32, SnapshotId)>,
    pub snapshots: Vec<Checkpoint>,
    target: GroupTarget,
    start_count: u64,
    /// For the nodes that are started from now on.
    pub log_memory_bytes: Option<usize>,
}

/// Returns whether `message` has an entry with `data`.
pub fn has_entry(message: &ReplicaMessage, data: &str) -> bool {
    message.messages.iter().any(|message| {
        matches!(&message.body, Body::Append(append) if append.entries.iter().any(|it| it.data == data))
    })
}

impl Cluster {
    /// Returns a cluster in which node 1 leads `voters`.
    pub fn start(voters: &[u32]) -> Self {
        let mut cluster = Self::new(voters);
        cluster.run_for(5000);
        cluster.set_target(voters, false);
        assert_eq!(cluster.find_leader(), Some(1));
        cluster
    }

    /// Returns a cluster in which `voters` have yet to hold their first election.
    pub fn new(voters: &[u32]) -> Self {
        let mut cluster = Self {
            now: Monotonic::ZERO,
            nodes: BTreeMap::new(),
            network: Vec::new(),
            extra_delay_millis: 0,
            delayed: VecDeque::new(),
            paused: Vec::new(),
            unlisted: Vec::new(),
            transfers: Vec::new(),
            snapshots: Vec::new(),
            target: GroupTarget::default(),
            start_count: 0,
            log_memory_bytes: None,
        };
        (1..=voters.len().max(4) as u32)
            .for_each(|id| cluster.start_node(id, GroupLog::default(), None));
        cluster.set_target(voters, true);
        cluster
    }

    pub fn start_node(&mut self, id: u32, log: GroupLog, checkpoint: Option<Checkpoint>) {
        self.start_count += 1;
        let checkpoints = checkpoint.iter().map(|it| (GROUP, it.clone())).collect();
        let restored = RestoredState::new([(GROUP, log.clone())].into(), checkpoints);
        let mut config = NodeConfig::new(NodeId(id), self.start_count);
        config.log_memory_bytes = self.log_memory_bytes.unwrap_or(config.log_memory_bytes);
        let mut host = ReplicaHost::new(&config, PlaneKind::Data, self.now, restored)
            .with_validator(PayloadValidator {
                is_command_valid: |_, data| data != "undecodable",
                adds_rows: |data| data.starts_with(b"rows"),
                is_state_valid: |_, state| postcard::from_bytes::<Vec<Bytes>>(state).is_ok(),
            });
        host.set_target(GROUP, self.target.clone());
        let node = Node {
            host,
            commands: Vec::new(),
            log,
            checkpoint,
            is_ready: false,
            is_sync_stalled: false,
            is_install_stalled: false,
            pending_install: None,
            install_count: 0,
            destruction_count: 0,
            damaged_block: 0,
            archive: Vec::new(),
            pending_sync: None,
        };
        self.nodes.insert(id, node);
    }

    pub fn get_node(&mut self, id: u32) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn get_status(&self, id: u32) -> GroupStatus {
        self.nodes[&id].host.get_status(GROUP).unwrap()
    }

    pub fn find_leader(&self) -> Option<u32> {
        self.nodes.iter().find(|(_, node)| node.is_ready).map(|(id, _)| *id)
    }

    pub fn set_target(&mut self, voters: &[u32], is_new: bool) {
        let voters = voters.iter().copied().map(NodeId).collect();
        self.target = GroupTarget {
            voters,
            preferred_leader: Some(NodeId(1)),
            is_new,
            ..GroupTarget::default()
        };
        self.nodes.values_mut().for_each(|node| node.host.set_target(GROUP, self.target.clone()));
    }

    pub fn set_learners(&mut self, learners: &[u32]) {
        self.target.learners = learners.iter().copied().map(NodeId).collect();
        self.nodes.values_mut().for_each(|node| node.host.set_target(GROUP, self.target.clone()));
    }

    pub fn propose(&mut self, data: &'static str) {
        let leader = self.find_leader().unwrap();
        self.get_node(leader).host.propose(GROUP, data.into()).unwrap();
        self.poll_node(leader);
    }

    pub fn send_storage_event(&mut self, id: u32, event: StorageEvent) {
        self.get_node(id).host.handle_storage_event(event);
    }

    pub fn run_for(&mut self, millis: u32) {
        self.run_filtered(millis, |_, _, _| true);
    }

    pub fn run_without(&mut self, millis: u32, isolated: u32) {
        self.run_filtered(millis, |from, to, _| from != isolated && to != isolated);
    }

    /// Delivers only the messages that `is_delivered` selects by sender, recipient and contents.
    pub fn run_filtered(
        &mut self,
        millis: u32,
        is_delivered: impl Fn(u32, u32, &ReplicaMessage) -> bool,
    ) {
        for _ in 0..millis {
            self.delayed.push_back(std::mem::take(&mut self.network));
            let due_count = self.delayed.len().saturating_sub(self.extra_delay_millis);
            for (from, to, message) in self.delayed.drain(..due_count).flatten() {
                if let Some(node) =
                    self.nodes.get_mut(&to).filter(|_| is_delivered(from, to, &message))
                {
                    match self.unlisted.contains(&from) && !self.unlisted.contains(&to) {
                        true => node.host.handle_unlisted_message(NodeId(from), message),
                        false => node.host.handle_message(NodeId(from), message),
                    }
                }
            }
            for (from, to, snapshot) in std::mem::take(&mut self.transfers) {
                let checkpoint = self.snapshots[snapshot.0 as usize].clone();
                let (group, header) = (GROUP, Bytes::new());
                let sent = StorageEvent::SnapshotSent { group, to: NodeId(to), is_delivered: true };
                self.send_storage_event(from, sent);
                if let Some(node) = self.nodes.get_mut(&to) {
                    let from = NodeId(from);
                    let received = StorageEvent::SnapshotReceived {
                        group,
                        from,
                        header,
                        snapshot,
                        checkpoint,
                    };
                    node.host.handle_storage_event(received);
                }
            }
            self.now += Duration::from_millis(1);
            (1..=self.nodes.len() as u32).for_each(|id| self.poll_node(id));
        }
    }

    pub fn poll_node(&mut self, id: u32) {
        while !self.paused.contains(&id) {
            let (mut outputs, mut events) = (Vec::new(), Vec::new());
            let node = self.nodes.get_mut(&id).unwrap();
            node.host.poll(self.now, &mut outputs, &mut events);
            events.into_iter().for_each(|event| node.handle_event(event, &mut outputs));
            outputs.into_iter().for_each(|output| self.execute_output(id, output));

            let node = self.nodes.get_mut(&id).unwrap();
            if let Some(event) = node.pending_sync.take_if(|_| !node.is_sync_stalled) {
                node.host.handle_log_event(event);
            }
            if let Some(snapshot) = node.pending_install.take_if(|_| !node.is_install_stalled) {
                node.checkpoint = Some(self.snapshots[snapshot.0 as usize].clone());
                node.install_count += 1;
                node.host.handle_storage_event(StorageEvent::SnapshotInstalled {
                    group: GROUP,
                    snapshot,
                });
            }
            if !node.host.needs_poll() {
                return;
            }
        }
    }

    fn execute_output(&mut self, id: u32, output: Output) {
        let node = self.nodes.get_mut(&id).unwrap();
        match output {
            Output::Send { to, message: PeerMessage::Replica(message), .. } => {
                self.network.push((id, to.0, message))
            }
            Output::Log(command) => {
                let writes = command.writes.iter().filter(|write| write.group == GROUP);
                writes.for_each(|write| node.log.apply_write(write));
                node.pending_sync = Some(command.to_event());
            }
            Output::Storage { group: GROUP, command } => match command {
                StorageCommand::Checkpoint(checkpoint) => {
                    let index = checkpoint.index;
                    node.checkpoint = Some(checkpoint);
                    node.host.handle_storage_event(StorageEvent::CheckpointDurable {
                        group: GROUP,
                        index,
                    });
                }
                StorageCommand::SendSnapshot { to, .. } => {
                    self.transfers.push((id, to.0, SnapshotId(self.snapshots.len() as u64)));
                    self.snapshots.push(node.checkpoint.clone().unwrap());
                }
                StorageCommand::SendDamagedCopy { to } => self.deliver_damaged_copy(id, to.0),
                StorageCommand::StartReplay => {
                    let checkpoint = node.checkpoint.clone();
                    let event = StorageEvent::ReplayStarted { group: GROUP, checkpoint };
                    node.host.handle_storage_event(event);
                }
                StorageCommand::InstallSnapshot { snapshot } => {
                    node.pending_install = Some(snapshot)
                }
                StorageCommand::DestroyGroup => {
                    (node.checkpoint, node.destruction_count) = (None, node.destruction_count + 1);
                    node.host.handle_storage_event(StorageEvent::GroupDestroyed { group: GROUP });
                }
                StorageCommand::ArchiveEntries { entries, is_required: true } => {
                    node.archive.extend(entries)
                }
                StorageCommand::ArchiveEntries { .. } | StorageCommand::DiscardArchive => {
                    node.archive.clear()
                }
                StorageCommand::LoadArchive { first_index } => {
                    let event = match node.archive.iter().position(|it| it.index == first_index) {
                        Some(offset) => StorageEvent::ArchiveLoaded {
                            group: GROUP,
                            entries: node.archive[offset..].to_vec(),
                        },
                        None => StorageEvent::ArchiveLost { group: GROUP },
                    };
                    node.host.handle_storage_event(event)
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn deliver_damaged_copy(&mut self, from: u32, to: u32) {
        let (sender, receiver, group) = (&self.nodes[&from], &self.nodes[&to], GROUP);
        let checkpoint = receiver.checkpoint.clone().unwrap();
        let is_earlier = sender.checkpoint.as_ref().is_none_or(|it| it.index < checkpoint.index);
        assert!(is_earlier || sender.checkpoint.as_ref() == Some(&checkpoint));
        let (index, is_mergeable) =
            (checkpoint.index, !is_earlier && sender.damaged_block != receiver.damaged_block);
        self.send_storage_event(
            from,
            StorageEvent::SnapshotSent { group, to: NodeId(to), is_delivered: true },
        );
        self.send_storage_event(
            to,
            StorageEvent::DamagedCopyReceived { group, from: NodeId(from), index },
        );
        if is_mergeable {
            self.transfers.push((to, to, SnapshotId(self.snapshots.len() as u64)));
            self.snapshots.push(checkpoint);
        }
    }

    /// Returns a cluster with a round trip of 22 ms, whose failure detectors have adapted to it.
    pub fn start_distant(voters: &[u32]) -> Self {
        let mut cluster = Self::start(voters);
        cluster.extra_delay_millis = 10;
        cluster.run_for(2000);
        cluster
    }

    /// Makes every node store a checkpoint, and discard the entries that it covers.
    pub fn truncate_logs(&mut self) {
        for id in 1..=self.nodes.len() as u32 {
            self.send_storage_event(id, StorageEvent::CheckpointDue { group: GROUP });
        }
        self.run_for(500);
    }
}

impl Node {
    fn handle_event(&mut self, event: ReplicaEvent, outputs: &mut Vec<Output>) {
        match event {
            ReplicaEvent::Restored { group: GROUP, state, .. } => {
                self.commands = state.map_or(Vec::new(), |it| postcard::from_bytes(&it).unwrap())
            }
            ReplicaEvent::Committed { group: GROUP, data, .. } => self.commands.push(data),
            ReplicaEvent::LeaderReady { group: GROUP, .. } => self.is_ready = true,
            ReplicaEvent::LeaderLost { group: GROUP } => self.is_ready = false,
            ReplicaEvent::CheckpointDue { group, index } => {
                let state = postcard::to_stdvec(&self.commands).unwrap();
                self.host.checkpoint(group, index, state.into(), outputs);
            }
            ReplicaEvent::Removed { group: GROUP } => self.commands.clear(),
            _ => {}
        }
    }
}
