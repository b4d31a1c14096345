//! The contract with the write-ahead log, and the state that a node starts from.

use std::collections::BTreeMap;

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::PlaneKind;
use crate::storage::Checkpoint;

/// Identifies a log entry. The order is Raft's "more up to date" relation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

/// No valid term or index exceeds this, so arithmetic on those of a peer cannot overflow.
pub(super) const MAX_TERM_OR_INDEX: u64 = 1 << 62;

impl Position {
    /// Returns whether this is the position of an entry, or the start of a log.
    pub(super) fn is_valid(self) -> bool {
        (self.term == 0) == (self.index == 0) && self.term.max(self.index) <= MAX_TERM_OR_INDEX
    }
}

/// What a log entry's data is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A proposal of the state machine.
    Command,
    /// No data: the first entry of a term, or a rejoin entry.
    Empty,
    /// The group's complete membership.
    Membership,
}

/// One entry of a group's log. The first has `index` 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    pub kind: EntryKind,
    pub data: Bytes,
}

impl Entry {
    /// Returns the entry's term and index.
    pub fn position(&self) -> Position {
        Position { term: self.term, index: self.index }
    }
}

/// Whether a disk still has all that it acknowledged, from the best case to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// It has forgotten nothing.
    Trusted,
    /// There is no evidence either way, as after a reboot.
    Unverified,
    /// It is empty, or known to have lost writes.
    #[default]
    Stale,
}

/// The durable state of a replica, other than its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub term: u64,
    pub vote: Option<NodeId>,
    /// A lower bound of the commit index.
    pub commit: u64,
    /// The last entry that was discarded. The log continues at `truncated.index + 1`.
    pub truncated: Position,
    pub trust: Trust,
    /// An entry at or after all that this node has acknowledged and no longer has. No shorter log
    /// gets a vote, not even its own.
    pub vote_floor: Position,
    /// The replica was destroyed, and only this state remains.
    pub is_removed: bool,
}

/// An atomic change to one group's log. [`GroupLog::apply_write`] defines its effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupWrite {
    pub group: GroupId,
    /// Whether to discard all stored entries first.
    pub is_reset: bool,
    /// Consecutive entries, which replace the stored ones from their first index on.
    pub entries: Vec<Entry>,
    pub state: ReplicaState,
}

/// A batch to write atomically and sync. Commands take effect in order, and may share one sync.
#[derive(Clone, Debug)]
pub struct LogCommand {
    /// The plane that gets the [`LogEvent`].
    pub plane: PlaneKind,
    /// Increases with each command of `plane`.
    pub sequence: u64,
    pub writes: Vec<GroupWrite>,
}

impl LogCommand {
    /// Returns the event to pass to `self.plane` after the sync.
    pub fn to_event(&self) -> LogEvent {
        LogEvent { synced_sequence: self.sequence }
    }
}

/// Reports that the plane's commands up to `synced_sequence` are durable. Earlier events may be omitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEvent {
    pub synced_sequence: u64,
}

/// All that the write-ahead log stores for one group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupLog {
    pub state: ReplicaState,
    /// Consecutive entries from `state.truncated.index + 1`.
    pub entries: Vec<Entry>,
}

impl GroupLog {
    /// Applies `write`. This is the reference for implementations of the log.
    pub fn apply_write(&mut self, write: &GroupWrite) {
        if write.is_reset {
            self.entries.clear();
        }
        // Most writes remove nothing, so a scan from the end touches less memory than a binary search.
        if let Some(first) = write.entries.first() {
            while self.entries.pop_if(|entry| entry.index >= first.index).is_some() {}
        }
        self.entries.extend_from_slice(&write.entries);
        let is_truncated = |entry: &&Entry| entry.index <= write.state.truncated.index;
        self.entries.drain(..self.entries.iter().take_while(is_truncated).count());
        self.state = write.state;
    }
}

/// What a node found on its disk for one group.
#[derive(Clone, Debug, Default)]
pub(super) struct RestoredGroup {
    pub log: GroupLog,
    pub checkpoint: Option<Checkpoint>,
    /// The first voters, if the group is to be created when the node has nothing of it.
    pub initial_voters: Option<Vec<NodeId>>,
}

/// What a node found on its disk. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct RestoredState {
    pub(super) groups: BTreeMap<GroupId, RestoredGroup>,
}

impl RestoredState {
    /// Combines the contents of the write-ahead log with the storage engine's checkpoints. The log
    /// has already lowered each `ReplicaState::trust` to that of the disk.
    pub fn new(logs: BTreeMap<GroupId, GroupLog>, checkpoints: Vec<(GroupId, Checkpoint)>) -> Self {
        let mut restored = Self::default();
        for (group, log) in logs {
            restored.groups.entry(group).or_default().log = log;
        }
        for (group, checkpoint) in checkpoints {
            restored.groups.entry(group).or_default().checkpoint = Some(checkpoint);
        }
        restored
    }

    /// Creates `group`, unless the disk has it already. Call it with the same `voters` on each of
    /// them. The first election needs every voter, so a repeated call loses nothing.
    pub fn bootstrap_group(&mut self, group: GroupId, voters: &[NodeId]) {
        self.groups.entry(group).or_default().initial_voters = Some(voters.to_vec());
    }

    /// Removes and returns the groups that `plane` hosts.
    pub fn take_plane(&mut self, plane: PlaneKind) -> Self {
        Self {
            groups: self
                .groups
                .extract_if(.., |group, _| PlaneKind::for_group(*group) == plane)
                .collect(),
        }
    }
}
