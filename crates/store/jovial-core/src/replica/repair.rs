//! Replaces the data of a corrupt replica with a peer's snapshot.
//!
//! The replica keeps its log, its vote and its data until the snapshot is installed, and then
//! replays its log from the snapshot on. A snapshot holds committed state, so any intact replica
//! can supply it, with or without a leader.
//!
//! If no peer is intact, the storage engine merges the damaged copies. They must have the same
//! checkpoint, so a replica with an earlier one first replays its log up to the other's, which reads
//! no stored rows. A corrupt replica takes no other checkpoint, so all end up at the latest of theirs.
//! It also replays past the drop of a collection that no copy has intact. An intact replica that is
//! too far behind sends its earlier checkpoint, and one without a checkpoint its files, from which
//! the engine may reconstruct a damaged block.

use std::collections::BTreeSet;

use jovial_types::NodeId;

use super::durable::Position;
use super::message::Body;
use super::raft_core::RaftCore;
use super::timing::SNAPSHOT_RETRY_TICKS;
use crate::storage::StorageCommand;

/// Chooses the peer to ask. It asks one at a time, since a second transfer would abort the first.
#[derive(Default)]
pub struct Repair {
    source: Option<NodeId>,
    /// The leader when `source` was chosen.
    leader: Option<NodeId>,
    /// The requests that are still sent to `source` unless it accepts one.
    remaining_request_count: u32,
    is_accepted: bool,
    wait_ticks: u32,
    /// How many sources have been chosen in turn.
    source_count: usize,
    /// The peers whose damaged copy of the durable checkpoint the storage engine has received.
    copy_sources: BTreeSet<NodeId>,
    pub replay: Replay,
    /// The index at which the latest replay ends.
    pub replayed_index: u64,
    /// The latest checkpoint of a corrupt peer, which the log must reach before a replay can start.
    pub peer_checkpoint_index: u64,
    /// The ticks for which this replica, after a failed transfer, offers no copy of another checkpoint.
    pub copy_backoff_ticks: u32,
}

/// The replay that brings a corrupt replica's data to the checkpoint of a corrupt peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Replay {
    #[default]
    None,
    /// The replica waits for `StorageEvent::ReplayStarted`, and meanwhile ignores all messages.
    Starting { index: u64 },
    /// It applies the entries up to `index`, and takes a checkpoint there.
    Applying { index: u64 },
    /// The storage engine has no data to replay onto.
    Impossible,
}

/// The consecutive unanswered requests after which a source that had accepted is given up.
const MAX_UNANSWERED_REQUEST_COUNT: u32 = 3;

/// Long enough for a corrupt peer to give up on this source, and to ask the next.
pub const COPY_BACKOFF_TICKS: u32 = (MAX_UNANSWERED_REQUEST_COUNT + 2) * (SNAPSHOT_RETRY_TICKS + 1);

impl Repair {
    pub fn is_in_progress(&self) -> bool {
        self.is_accepted
    }

    pub fn record_acceptance(&mut self, node: NodeId) {
        if self.source == Some(node) {
            (self.is_accepted, self.remaining_request_count) = (true, MAX_UNANSWERED_REQUEST_COUNT);
        }
    }

    pub fn record_damaged_copy(&mut self, node: NodeId) {
        self.copy_sources.insert(node);
        if self.source == Some(node) {
            (self.is_accepted, self.remaining_request_count) = (false, 0);
        }
    }

    /// Returns whether to ask `source` for a damaged copy too, since all peers have been asked in vain.
    pub fn needs_damaged_copy(&self, source: NodeId, peer_count: usize) -> bool {
        self.source_count > peer_count
            && self.replay == Replay::None
            && !self.copy_sources.contains(&source)
    }

    /// Returns the node to send a request to now. A new leader goes first, since it may be sending a snapshot anyway.
    pub fn tick(&mut self, leader: Option<NodeId>, peers: &BTreeSet<NodeId>) -> Option<NodeId> {
        if self.wait_ticks > 0 {
            self.wait_ticks -= 1;
            return None;
        }
        self.wait_ticks = SNAPSHOT_RETRY_TICKS;
        if leader.is_some() && leader != self.leader {
            (self.source, self.leader, self.is_accepted) = (leader, leader, false);
            self.remaining_request_count = 0;
        } else if self.remaining_request_count > 0 {
            self.remaining_request_count -= 1;
        } else {
            let next = peers.iter().find(|node| Some(**node) > self.source);
            (self.source, self.is_accepted) = (next.or(peers.first()).copied(), false);
            self.source_count = self.source_count.saturating_add(1);
        }
        self.source
    }
}

/// Returns the lowest index of a snapshot that repairs a replica whose log continues `truncated`.
pub fn get_required_index(truncated: Position) -> u64 {
    // The first entry alone is never checkpointed.
    truncated.index.max(2)
}

pub fn handle_snapshot_request(
    core: &mut RaftCore,
    from: NodeId,
    truncated: Position,
    is_optional: bool,
) {
    // Only committed entries are truncated, which this replica may not know of that one.
    core.log.commit_if_present(truncated);
    let required_index = get_required_index(truncated);
    if core.is_corrupt() || core.log.commit().index < required_index {
        return;
    }
    if core.checkpoints.durable_index >= required_index {
        core.send_snapshot(from, is_optional);
    } else if core.checkpoints.requested_index < required_index {
        core.checkpoints.is_due = true;
    }
    core.send(from, Body::SnapshotPending);
}

pub fn send_damaged_copy(core: &mut RaftCore, to: NodeId) {
    if core.snapshot_recipients.insert(to) {
        let index = core.checkpoints.durable_index;
        tracing::warn!(group = %core.group, %to, index, "sending a copy for the repair of a corrupt peer");
        core.storage_commands.push(StorageCommand::SendDamagedCopy { to });
    }
    core.send(to, Body::SnapshotPending);
}
