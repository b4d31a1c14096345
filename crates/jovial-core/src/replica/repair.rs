//! Replaces the data of a corrupt replica with a peer's snapshot.
//!
//! The replica keeps its log, its vote and its data until the snapshot is installed, and then
//! replays its log from the snapshot on. A snapshot holds committed state, so any intact replica
//! can supply it, with or without a leader.

use std::collections::BTreeSet;

use jovial_types::NodeId;

use super::durable::Position;
use super::message::Body;
use super::raft_core::RaftCore;
use super::timing::SNAPSHOT_RETRY_TICKS;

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
}

/// The consecutive unanswered requests after which a source that had accepted is given up.
const MAX_UNANSWERED_REQUEST_COUNT: u32 = 3;

impl Repair {
    pub fn is_in_progress(&self) -> bool {
        self.is_accepted
    }

    pub fn record_acceptance(&mut self, node: NodeId) {
        if self.source == Some(node) {
            (self.is_accepted, self.remaining_request_count) = (true, MAX_UNANSWERED_REQUEST_COUNT);
        }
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
