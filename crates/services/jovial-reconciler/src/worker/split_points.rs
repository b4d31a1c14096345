//! Divides a batch that exceeded a limit.
//!
//! The limits on a join and on an append apply to a whole batch, whose size depends on how far the
//! view is behind. A view may skip only from a timestamp that fails by itself, so after any other
//! failure it resumes, and processes the same updates in smaller batches.

use std::collections::BTreeSet;

use jovial_client::{ListenBatch, Timestamp};

/// The most split points that one failure adds. Each failure costs a rebuild of the view's state.
const MAX_NEW_POINT_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct SplitPoints {
    /// Each is the upper of a batch.
    points: BTreeSet<Timestamp>,
    /// The points that would divide the batch in progress.
    candidates: Vec<Timestamp>,
}

impl SplitPoints {
    /// Divides `batch`, which follows `previous_upper`, at the split points.
    pub fn split_batch(
        &mut self,
        previous_upper: Timestamp,
        mut batch: ListenBatch,
    ) -> Vec<ListenBatch> {
        self.points.retain(|point| *point > previous_upper);
        let mut parts = Vec::new();
        for &upper in self.points.range(..batch.upper) {
            let count = batch.updates.partition_point(|chunk| chunk.timestamp < upper);
            parts.push(ListenBatch { updates: batch.updates.drain(..count).collect(), upper });
        }
        parts.push(batch);
        parts
    }

    /// Remembers where `batch`, which follows `previous_upper`, can be divided.
    pub fn begin_batch(&mut self, previous_upper: Timestamp, batch: &ListenBatch) {
        let timestamps = batch.updates.iter().map(|chunk| chunk.timestamp);
        let step = batch.updates.len() / MAX_NEW_POINT_COUNT + 1;
        self.candidates = timestamps.filter(|it| *it > previous_upper).step_by(step).collect();
    }

    pub fn end_batch(&mut self) {
        self.candidates.clear();
    }

    /// Adds split points inside the batch in progress. Returns `false` if it cannot be divided.
    pub fn divide_failed_batch(&mut self) -> bool {
        let is_divisible = !self.candidates.is_empty();
        self.points.extend(self.candidates.drain(..));
        is_divisible
    }
}
