//! Keeps the count of every output row within 64 bits, without an entry for every row.

use std::collections::BTreeMap;

use jovial_types::{Error, Result, Row, Rows, Timestamp};

use crate::operator::{Diff, KeyValue};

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
    /// Converts the consolidated `updates` of `timestamp`. Fails with `invalid` if a diff, or the
    /// resulting count, may have a magnitude above `i64::MAX`.
    pub fn convert_updates<'a>(
        &mut self,
        timestamp: Timestamp,
        updates: impl Iterator<Item = (&'a KeyValue, Diff)>,
    ) -> Result<Rows> {
        let initial_bound = self.untracked_bound;
        let convert_update = |(row, diff): (&'a KeyValue, Diff)| {
            let (key, value) = row;
            let diff = diff.get_value().and_then(|diff| i64::try_from(diff).ok());
            match diff.filter(|diff| self.add_diff(row, *diff, initial_bound) <= i64::MAX as u128) {
                Some(diff) => Ok(Row { key, value, diff }),
                None => Err(Error::invalid(format!(
                    "arithmetic overflow: a row's count is limited to 64 bits and a sum to 128: \
                     key={:?}, timestamp={timestamp}",
                    String::from_utf8_lossy(key)
                ))),
            }
        };
        updates.map(convert_update).collect()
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
