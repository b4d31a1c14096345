//! Log commands that are not synced yet, and the messages that wait for them.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::{GroupId, NodeId};

use super::durable::GroupWrite;
use super::message::GroupMessage;
use super::timing::{SYNC_STALL_TICKS, TICK};

#[derive(Default)]
pub struct UnsyncedBatch {
    /// The groups that the batch wrote entries to.
    pub groups: Vec<GroupId>,
    pub messages: Vec<(NodeId, GroupMessage)>,
    bytes: usize,
    age_ticks: u32,
}

#[derive(Default)]
pub struct SyncQueue {
    synced_sequence: u64,
    /// The commands from `synced_sequence + 1` on.
    batches: VecDeque<UnsyncedBatch>,
    unsynced_bytes: usize,
    /// The age of the oldest batch of the latest sync.
    sync_ticks: u32,
}

impl SyncQueue {
    pub fn next_sequence(&self) -> u64 {
        self.synced_sequence + self.batches.len() as u64 + 1
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Records the command with sequence `next_sequence()`.
    pub fn push_batch(&mut self, writes: &[GroupWrite]) {
        let groups =
            writes.iter().filter(|write| !write.entries.is_empty()).map(|write| write.group);
        let bytes =
            writes.iter().flat_map(|write| &write.entries).map(|entry| entry.data.len()).sum();
        self.unsynced_bytes += bytes;
        self.batches.push_back(UnsyncedBatch {
            groups: groups.collect(),
            bytes,
            ..UnsyncedBatch::default()
        });
    }

    /// Returns the messages that wait for the command `sequence`, or `None` if it is synced.
    pub fn get_waiting_messages(
        &mut self,
        sequence: u64,
    ) -> Option<&mut Vec<(NodeId, GroupMessage)>> {
        let offset = sequence.checked_sub(self.synced_sequence + 1)?;
        Some(&mut self.batches[offset as usize].messages)
    }

    /// Returns a lower bound of the latest sync's duration, which is zero for one shorter than a tick.
    pub fn get_sync_latency(&self) -> Duration {
        TICK * self.sync_ticks.saturating_sub(1)
    }

    /// Call it once for each sync, before `pop_synced`.
    pub fn record_sync(&mut self) {
        self.sync_ticks = self.batches.front().map_or(0, |batch| batch.age_ticks);
    }

    /// Removes the oldest batch if its sequence is at most `synced_sequence`.
    pub fn pop_synced(&mut self, synced_sequence: u64) -> Option<UnsyncedBatch> {
        let batch = self.batches.pop_front_if(|_| self.synced_sequence < synced_sequence)?;
        self.synced_sequence += 1;
        self.unsynced_bytes -= batch.bytes;
        Some(batch)
    }

    /// Ages the oldest batch, and returns whether its sync has stalled.
    pub fn tick(&mut self) -> bool {
        self.batches.front_mut().is_some_and(|batch| {
            batch.age_ticks += 1;
            batch.age_ticks >= SYNC_STALL_TICKS
        })
    }
}
