//! `count` and `sum`. The state is one entry per key, and one per row that is not a number. Those
//! are counted apart, or a negative count of one value would cancel another.

use std::collections::BTreeMap;

use jovial_types::Result;

use crate::decimal::{Decimal, format_decimal};
use crate::integer::CheckedInteger;
use crate::memory::{MemoryAccount, estimate_entry_bytes};
use crate::operator::Operator;
use crate::output::Output;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Total {
    pub row_count: CheckedInteger,
    /// The number of distinct values that are not numbers.
    pub malformed_count: CheckedInteger,
    pub sum: Decimal,
}

impl Total {
    fn add_change(self, change: Self) -> Self {
        Self {
            row_count: self.row_count + change.row_count,
            malformed_count: self.malformed_count + change.malformed_count,
            sum: (self.sum.0 + change.sum.0, self.sum.1 + change.sum.1),
        }
    }

    /// Returns `None` after an overflow.
    fn format_value(self, operator: Operator) -> Option<String> {
        match operator {
            Operator::Sum if self.malformed_count.get_value()? != 0 => Some("NaN".to_owned()),
            Operator::Sum => format_decimal(self.sum),
            _ => Some(self.row_count.get_value()?.to_string()),
        }
    }
}

/// The total of each key, unless it is zero.
#[derive(Default)]
pub(crate) struct Totals(BTreeMap<Vec<u8>, Total>);

impl Totals {
    /// Adds `change` to the total of `key`, and returns the previous total.
    pub fn add_change(
        &mut self,
        key: &[u8],
        change: Total,
        memory: &MemoryAccount,
    ) -> Result<Total> {
        let total = match self.0.get_mut(key) {
            Some(total) => total,
            None => {
                memory.acquire_bytes(estimate_entry_bytes(key.len()))?;
                self.0.entry(key.to_vec()).or_default()
            }
        };
        let previous = std::mem::replace(total, total.add_change(change));
        if *total == Total::default() {
            self.0.remove(key);
            memory.release_bytes(estimate_entry_bytes(key.len()));
        }
        Ok(previous)
    }

    /// Applies the `changes` of one timestamp, and adds the updates of `operator` to `output`.
    pub fn apply_changes(
        &mut self,
        operator: Operator,
        changes: Self,
        output: &mut Output<'_>,
        memory: &MemoryAccount,
    ) -> Result<()> {
        for (key, change) in changes.0 {
            memory.release_bytes(estimate_entry_bytes(key.len()));
            let previous = self.add_change(&key, change, memory)?;
            let mut diffs = BTreeMap::<String, i8>::new();
            for (total, diff) in [(previous, -1), (previous.add_change(change), 1)] {
                if total != Total::default() {
                    let value = total.format_value(operator);
                    let value = value.ok_or_else(|| output.describe_overflow())?;
                    *diffs.entry(value).or_default() += diff;
                }
            }
            for (value, diff) in diffs {
                output.push_row(&key, value.as_bytes(), CheckedInteger::new(diff))?;
            }
        }
        Ok(())
    }
}
