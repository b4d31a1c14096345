//! Consolidated rows, whose memory is accounted for.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use jovial_types::Result;

use crate::integer::CheckedInteger;
use crate::memory::{MemoryAccount, estimate_entry_bytes};

/// A key, an input index and a value. Only a join has an input index other than 0.
pub(crate) type InputRow = (Vec<u8>, usize, Vec<u8>);

/// No count is zero.
#[derive(Default)]
pub(crate) struct RowCounts(BTreeMap<InputRow, CheckedInteger>);

fn estimate_row_bytes((key, _, value): &InputRow) -> usize {
    estimate_entry_bytes(key.len() + value.len())
}

impl RowCounts {
    /// Adds `diff` to the count of `row`. Returns the change in the number of distinct rows.
    pub fn add_row(
        &mut self,
        row: InputRow,
        diff: CheckedInteger,
        memory: &MemoryAccount,
    ) -> Result<i8> {
        match self.0.entry(row) {
            Entry::Vacant(_) if diff == CheckedInteger::ZERO => Ok(0),
            Entry::Vacant(entry) => {
                memory.acquire_bytes(estimate_row_bytes(entry.key()))?;
                entry.insert(diff);
                Ok(1)
            }
            Entry::Occupied(entry) if *entry.get() + diff == CheckedInteger::ZERO => {
                memory.release_bytes(estimate_row_bytes(&entry.remove_entry().0));
                Ok(-1)
            }
            Entry::Occupied(mut entry) => {
                entry.insert(*entry.get() + diff);
                Ok(0)
            }
        }
    }

    pub fn get_count(&self, row: &InputRow) -> CheckedInteger {
        self.0.get(row).copied().unwrap_or_default()
    }

    /// Iterates over the distinct keys.
    pub fn iter_keys(&self) -> impl Iterator<Item = &[u8]> {
        let mut previous = None;
        self.0.keys().map(|row| &row.0[..]).filter(move |key| previous.replace(*key) != Some(*key))
    }

    pub fn iter_rows<'a>(
        &'a self,
        key: &'a [u8],
        input_index: usize,
    ) -> impl Iterator<Item = (&'a InputRow, &'a CheckedInteger)> {
        let rows = self.0.range((key.to_vec(), input_index, Vec::new())..);
        rows.take_while(move |(row, _)| row.0 == key && row.1 == input_index)
    }

    /// Releases the memory of each row as it is returned.
    pub fn drain_rows(
        self,
        memory: &MemoryAccount,
    ) -> impl Iterator<Item = (InputRow, CheckedInteger)> {
        self.0.into_iter().inspect(|(row, _)| memory.release_bytes(estimate_row_bytes(row)))
    }
}
