//! The checks that keep the batches of an ordered stream in order.
//!
//! A stream has no state of its own here. A batch names the attempt that precedes it, whose outcome
//! the table of attempts has, and a named stream's epoch is the metadata version of its table.
//! `journal/ordered-streams.md` has the alternatives.

use jovial_proto::Refusal;
use jovial_proto::data::{STREAM_METADATA_PREFIX, StreamBatch, TransactionPart};
use jovial_types::{CollectionId, ErrorKind, Rows, Timestamp};

use super::undecided::iter_written;
use super::{Partition, Rules, Transaction, TransactionId, refuse};

/// Returns whether `rows` only replace positions, whose keys count transactions from 1.
fn is_position_change(rows: &Rows) -> bool {
    let mut added_count = 0;
    let are_positions = rows.iter().all(|row| {
        let count = str::from_utf8(row.key).ok().and_then(|key| key.parse::<u64>().ok());
        let is_position = count.is_some() && matches!(row.diff, -1 | 1);
        added_count += if is_position { row.diff } else { 0 };
        is_position
    });
    let is_first = rows.iter().any(|row| row.key == b"1" && row.diff == 1);
    are_positions && added_count <= i64::from(is_first)
}

impl Partition {
    /// Refuses `batch`, whose first stamp is `stamp`, unless its predecessor has committed and its
    /// lease covers all its stamps.
    pub(super) fn check_batch_order(
        &self,
        transaction: &Transaction,
        batch: &StreamBatch,
        stamp: Timestamp,
    ) -> Result<(), Refusal> {
        if transaction.part.get_last_timestamp(stamp) >= transaction.attempt.lease_token.expiry {
            return Err(Refusal::StaleLeaseToken);
        }
        if let Some(sequence) = batch.predecessor
            && !self.attempts.has_committed(TransactionId { sequence, ..transaction.id() })
        {
            return Err(Refusal::Aborted);
        }
        Ok(())
    }

    /// Refuses `part` if its `batch` requires `version` of `table` as an epoch that has ended, or if
    /// `table` is not used as a stream's.
    pub(super) fn check_epoch(
        &self,
        part: &TransactionPart,
        table: CollectionId,
        version: u64,
    ) -> Result<(), Refusal> {
        if part.batch.as_ref().is_some_and(|batch| batch.epoch == Some((table, version))) {
            let state = self.get_live(table)?;
            let current_epoch = state.metadata_version;
            self.check_condition_target(table)?;
            if current_epoch != version {
                let message = format!(
                    "the stream of collection {table} was opened again: stream_epoch={version}, current_epoch={current_epoch}"
                );
                return Err(refuse(ErrorKind::Fenced, message));
            }
            // A storage quota admits these writes, so they must be what they claim to be.
            let mut writes = part.writes.iter().filter(|(id, _)| *id == table);
            if !state.metadata.starts_with(STREAM_METADATA_PREFIX.as_bytes())
                || !writes.all(|(_, rows)| is_position_change(rows))
            {
                let message = format!(
                    "collection {table} is not the table of a stream, or a write to it does not replace the position"
                );
                return Err(refuse(ErrorKind::Invalid, message));
            }
        }
        Ok(())
    }

    /// Refuses `part` if it writes the table of a stream without that stream's epoch.
    pub(super) fn check_position_writes(&self, part: &TransactionPart) -> Result<(), Refusal> {
        let own_table = part.batch.as_ref().and_then(|batch| batch.epoch);
        let own_table = own_table.filter(|epoch| part.metadata_versions.contains(epoch));
        for id in iter_written(part).filter(|_| self.rules >= Rules::Version6) {
            let state = self.get_live(id)?;
            // A restore loads the position into a hidden table.
            if state.metadata.starts_with(STREAM_METADATA_PREFIX.as_bytes())
                && own_table.is_none_or(|(table, _)| table != id)
                && !state.is_hidden()
            {
                let message = format!(
                    "collection {id} has the position of a stream, which only that stream may write; drop it to start at position 0"
                );
                return Err(refuse(ErrorKind::Invalid, message));
            }
        }
        Ok(())
    }

    /// Refuses `metadata` for the table of a stream, unless it still marks the table as one.
    pub(super) fn check_stream_metadata(
        &self,
        table: CollectionId,
        metadata: &[u8],
    ) -> Result<(), Refusal> {
        let prefix = STREAM_METADATA_PREFIX.as_bytes();
        if self.rules >= Rules::Version6
            && self.get_live(table)?.metadata.starts_with(prefix)
            && !metadata.starts_with(prefix)
        {
            let message = format!(
                "collection {table} has the position of a stream, and its metadata belongs to that stream; drop it to start at position 0"
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        Ok(())
    }

    /// Refuses `batch` if a table of `part` has had a forced recovery or a restore while its stream was
    /// open. The client checks each table once, and this covers the time after that.
    pub(super) fn check_batch_history(
        &self,
        part: &TransactionPart,
        batch: &StreamBatch,
    ) -> Result<(), Refusal> {
        for id in iter_written(part) {
            let state = self.get_live(id)?;
            // Only a restore creates a hidden table, which is what `is_derived` records.
            let cause = if self.get_loss_end(state) > batch.started_at {
                "has had a forced recovery"
            } else if batch.is_named && state.is_derived && state.created_at > batch.started_at {
                "was restored"
            } else {
                continue;
            };
            let message = format!(
                "collection {id} {cause} after the start of the stream, and may lack some of its transactions; open the stream again, and accept the loss: started_at={}",
                batch.started_at
            );
            return Err(refuse(ErrorKind::Fenced, message));
        }
        Ok(())
    }
}
