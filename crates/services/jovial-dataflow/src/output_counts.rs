//! Keeps the count of every row of a union within 64 bits, without an entry for every row.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use jovial_types::Result;

use crate::memory::{MemoryAccount, estimate_entry_bytes};
use crate::output::Output;
use crate::row_counts::RowCounts;

type KeyValue = (Vec<u8>, Vec<u8>);

/// A row is tracked by itself from its first diff of this magnitude.
const LARGE_DIFF: u64 = 1 << 20;

/// Upper bounds on the magnitudes of the output's counts. They are exact at the first timestamp.
#[derive(Default)]
pub(crate) struct OutputCounts {
    /// The sum of the magnitudes of the diffs of untracked rows, which bounds each one's count.
    untracked_bound: u128,
    tracked: BTreeMap<KeyValue, TrackedCount>,
}

struct TrackedCount {
    /// `untracked_bound` before the timestamp at which tracking began.
    initial_bound: u128,
    /// The sum of the diffs from that timestamp on.
    sum: i128,
}

impl OutputCounts {
    /// Adds the consolidated `changes` of one timestamp to `output`. Fails with `invalid` if a diff,
    /// or the resulting count, may have a magnitude above `i64::MAX`.
    pub fn apply_changes(
        &mut self,
        changes: RowCounts,
        output: &mut Output<'_>,
        memory: &MemoryAccount,
    ) -> Result<()> {
        let initial_bound = self.untracked_bound;
        for ((key, _, value), diff) in changes.drain_rows(memory) {
            let (row, tracked_count) = ((key, value), self.tracked.len());
            let bound = diff.to_count().map(|diff| self.add_diff(&row, diff, initial_bound));
            let (key, value) = &row;
            if bound.is_none_or(|bound| bound > i64::MAX as u128) {
                return Err(output.describe_overflow());
            }
            let entry_bytes = estimate_entry_bytes(key.len() + value.len());
            match self.tracked.len().cmp(&tracked_count) {
                Ordering::Greater => memory.acquire_bytes(entry_bytes)?,
                Ordering::Less => memory.release_bytes(entry_bytes),
                Ordering::Equal => {}
            }
            output.push_row(key, value, diff)?;
        }
        Ok(())
    }

    /// Returns the new bound on the magnitude of the count of `row`.
    fn add_diff(&mut self, row: &KeyValue, diff: i64, initial_bound: u128) -> u128 {
        if diff.unsigned_abs() >= LARGE_DIFF {
            self.tracked.entry(row.clone()).or_insert(TrackedCount { initial_bound, sum: 0 });
        }
        let Some(count) = self.tracked.get_mut(row) else {
            self.untracked_bound += u128::from(diff.unsigned_abs());
            return self.untracked_bound;
        };
        count.sum += i128::from(diff);
        let bound = count.initial_bound + count.sum.unsigned_abs();
        if count.sum == 0 {
            self.tracked.remove(row);
        }
        bound
    }
}
