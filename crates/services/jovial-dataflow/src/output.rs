//! Encodes the output of one advance.

use std::sync::Arc;

use jovial_types::{Error, Result, Rows, RowsBuilder, Timestamp};

use crate::integer::CheckedInteger;
use crate::memory::MemoryAccount;

/// A batch ends at this size, so no buffer is large.
const BATCH_BYTES: usize = 256 << 10;

pub(crate) struct Output<'a> {
    memory: &'a MemoryAccount,
    /// The timestamp of the rows in `builder`.
    pub timestamp: Timestamp,
    builder: RowsBuilder,
    batches: Vec<(Timestamp, Rows)>,
    /// What `batches` have acquired from `memory`.
    acquired_bytes: usize,
}

impl<'a> Output<'a> {
    pub fn new(memory: &'a MemoryAccount) -> Self {
        let (timestamp, builder, batches, acquired_bytes) = Default::default();
        Self { memory, timestamp, builder, batches, acquired_bytes }
    }

    pub fn push_row(&mut self, key: &[u8], value: &[u8], diff: CheckedInteger) -> Result<()> {
        match diff.to_count().ok_or_else(|| self.describe_overflow())? {
            0 => {}
            diff => {
                self.builder.push(key, value, diff);
                self.memory.record_output(key.len() + value.len(), diff);
            }
        }
        if self.builder.byte_count() >= BATCH_BYTES { self.finish_batch() } else { Ok(()) }
    }

    pub fn finish_batch(&mut self) -> Result<()> {
        let rows = std::mem::take(&mut self.builder).finish();
        // A buffer doubles when it grows.
        let capacity = 2 * rows.byte_count();
        self.memory.acquire_bytes(capacity)?;
        self.acquired_bytes += capacity;
        self.batches.extend((!rows.is_empty()).then_some((self.timestamp, rows)));
        Ok(())
    }

    /// Returns the finished batches. Their memory stays reserved until all of them are dropped.
    pub fn into_batches(self) -> Vec<(Timestamp, Rows)> {
        let reservation = Arc::new(self.memory.detach_bytes(self.acquired_bytes));
        let batches = self.batches.into_iter();
        batches.map(|(time, rows)| (time, rows.attach_guard(Arc::clone(&reservation)))).collect()
    }

    /// Quotes no row: the message is stored in a system table and logged, which no erasure covers.
    pub fn describe_overflow(&self) -> Error {
        Error::invalid(format!(
            "arithmetic overflow: a row's count is limited to 64 bits and a sum to 128: timestamp={}",
            self.timestamp
        ))
    }
}
