//! The replicas of one plane.
#![allow(unused_variables, dead_code)]

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};

use super::{
    GroupStatus, GroupTarget, LogEvent, NodeConfig, NotLeader, ReplicaEvent, ReplicaMessage,
    RestoredState,
};
use crate::storage::StorageEvent;
use crate::{Monotonic, Output, PlaneKind};

/// The Raft replicas of one plane. Inputs are buffered; only `poll` and `checkpoint` have outputs.
pub struct ReplicaHost {}

impl ReplicaHost {
    /// Starts the replicas in `restored` that belong to `plane`.
    pub fn new(
        config: &NodeConfig,
        plane: PlaneKind,
        now: Monotonic,
        restored: RestoredState,
    ) -> Self {
        todo!()
    }
    /// Sets the desired placement. Call it on every node, for every group of the plane.
    pub fn set_target(&mut self, group: GroupId, target: GroupTarget) {
        todo!()
    }
    /// Appends `data` and returns its index. Succeeds only after `LeaderReady`; if it fails after that, `LeaderLost` follows.
    pub fn propose(&mut self, group: GroupId, data: Bytes) -> Result<u64, NotLeader> {
        todo!()
    }
    /// Requests a `ReadReady` with `token`. The reads of one poll share a round trip.
    pub fn read_index(&mut self, group: GroupId, token: u64) -> Result<(), NotLeader> {
        todo!()
    }
    pub fn handle_message(&mut self, from: NodeId, message: ReplicaMessage) {
        todo!()
    }
    pub fn handle_log_event(&mut self, event: LogEvent) {
        todo!()
    }
    pub fn handle_storage_event(&mut self, event: StorageEvent) {
        todo!()
    }
    pub fn handle_disconnect(&mut self, node: NodeId) {
        todo!()
    }
    /// Transfers every leadership and accepts none.
    pub fn begin_shutdown(&mut self) {
        todo!()
    }
    /// Declares, on an operator's word, that the local recovering replicas have lost nothing. Returns their groups.
    pub fn vouch_for_disk(&mut self) -> Vec<GroupId> {
        todo!()
    }
    /// Makes the local replica the only voter of `group`, after a permanent loss of quorum. Returns whether it did.
    pub fn force_sole_voter(&mut self, group: GroupId) -> bool {
        todo!()
    }
    /// Returns the leader as the local replica knows it; `None` if there is no local replica.
    pub fn get_leader(&self, group: GroupId) -> Option<NodeId> {
        todo!()
    }
    /// Returns `false` if `node` is known to be down or silent.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        todo!()
    }
    /// Returns whether new client work for `group` should be refused as overloaded, to bound the log's memory.
    pub fn is_backlogged(&self, group: GroupId) -> bool {
        todo!()
    }
    pub fn get_status(&self, group: GroupId) -> Option<GroupStatus> {
        todo!()
    }
    /// Returns the status of every local replica.
    pub fn list_statuses(&self) -> Vec<GroupStatus> {
        todo!()
    }
    /// Returns whether `poll` has work now, such as proposals made while handling its events.
    pub fn needs_poll(&self) -> bool {
        todo!()
    }
    /// Runs timers and pending work. Returns the latest time for the next call.
    pub fn poll(
        &mut self,
        now: Monotonic,
        outputs: &mut Vec<Output>,
        events: &mut Vec<ReplicaEvent>,
    ) -> Monotonic {
        todo!()
    }
    /// Answers `CheckpointDue`.
    pub fn checkpoint(
        &mut self,
        group: GroupId,
        index: u64,
        state: Bytes,
        outputs: &mut Vec<Output>,
    ) {
        todo!()
    }
}
