//! The changes of commits and appends, and their memory.

use bytes::Bytes;
use jovial_api::Operation;
use jovial_client::{Error, Result};

use crate::access::Caller;
use crate::budget::Permit;
use crate::limits::{MAX_WRITE_STATE_BYTES, TENANT_SHARE_DIVISOR};
use crate::session::Session;

/// What the library keeps for a row that it does not stage, beside its key and value.
const KEPT_ROW_OVERHEAD_BYTES: usize = 128;

/// A call that needs more of a tenant's share would be `overloaded` for ever.
const MAX_CALL_BYTES: usize = MAX_WRITE_STATE_BYTES / TENANT_SHARE_DIVISOR * 3 / 4;

impl Session {
    /// Takes the memory of decoded entries, which is far above their encoded size.
    pub(super) fn take_decoded_memory(&self, caller: &Caller, byte_count: usize) -> Result<Permit> {
        check_limit("decoded_bytes", byte_count, MAX_CALL_BYTES)?;
        self.write_state.take_units(caller, byte_count)
    }

    /// Adds to the memory that a transaction or an append keeps until it commits.
    pub(super) fn extend_write_memory(
        &self,
        caller: &Caller,
        permit: &mut Permit,
        byte_count: usize,
    ) -> Result<()> {
        if byte_count > 0 {
            check_limit("unstaged_bytes", permit.unit_count() + byte_count, MAX_CALL_BYTES)?;
            permit.merge(self.write_state.take_units(caller, byte_count)?);
        }
        Ok(())
    }
}

pub fn check_limit(subject: &str, actual: usize, limit: usize) -> Result<()> {
    if actual > limit {
        let message = format!("transaction is too large: {subject}={actual}, limit={limit}");
        return Err(Error::invalid(message));
    }
    Ok(())
}

/// Returns the memory of decoded columns, without their keys and values.
pub fn count_column_bytes(keys: &[Bytes], values: &[Bytes], diffs: &[i64]) -> usize {
    size_of_val(keys) + size_of_val(values) + size_of_val(diffs)
}

pub enum Change<'a> {
    Write { key: &'a [u8], value: &'a [u8], diff: i64 },
    Upsert { key: &'a [u8], value: &'a [u8] },
    Delete { key: &'a [u8] },
    Truncate,
}

/// Changes with one operation.
#[derive(Clone, Copy)]
pub struct Columns<'a> {
    pub op: i32,
    pub keys: &'a [Bytes],
    pub values: &'a [Bytes],
    pub diffs: &'a [i64],
}

impl<'a> Columns<'a> {
    /// Returns whether the changes depend on the old rows.
    pub fn is_keyed(self) -> bool {
        self.op != Operation::Write as i32
    }

    /// Returns the memory of the rows while the library keeps them.
    pub fn count_row_bytes(self) -> usize {
        let content_bytes: usize = self.keys.iter().chain(self.values).map(Bytes::len).sum();
        content_bytes + self.keys.len().max(1) * KEPT_ROW_OVERHEAD_BYTES
    }

    /// Fails, before any visit, unless exactly the columns that the operation takes have rows.
    pub fn visit_changes(self, mut visit: impl FnMut(Change<'a>)) -> Result<()> {
        let Self { op, keys, values, diffs } = self;
        let operation = Operation::try_from(op)
            .map_err(|_| Error::invalid(format!("unknown operation: op={op}")))?;
        let [key_count, value_count, diff_count] = [keys.len(), values.len(), diffs.len()];
        let expected_counts =
            operation.list_taken_fields().map(|it| if it { key_count } else { 0 });
        if [key_count, value_count, diff_count] != expected_counts {
            return Err(Error::invalid(format!(
                "the columns of a batch differ in length, or its operation does not take one: \
                 op={operation:?}, key_count={key_count}, value_count={value_count}, diff_count={diff_count}"
            )));
        }
        match operation {
            Operation::Write => (keys.iter().zip(values).zip(diffs))
                .for_each(|((key, value), diff)| visit(Change::Write { key, value, diff: *diff })),
            Operation::Upsert => keys
                .iter()
                .zip(values)
                .for_each(|(key, value)| visit(Change::Upsert { key, value })),
            Operation::Delete => keys.iter().for_each(|key| visit(Change::Delete { key })),
            Operation::Truncate => visit(Change::Truncate),
        }
        Ok(())
    }
}
