//! The leader's record of recent table writes, against which it checks preconditions.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_proto::Refusal;
use jovial_proto::data::Precondition;
use jovial_types::{CollectionId, Error, ErrorKind, Rows, Timestamp};

/// A client whose read is older than these limits checks the older writes itself.
const MAX_AGE: Duration = Duration::from_secs(2);
const MAX_BYTES: usize = 4 << 20;

#[derive(Debug)]
struct Write {
    /// The closed timestamp after the write was applied. Unlike `timestamp`, it never decreases.
    closed: Timestamp,
    timestamp: Timestamp,
    table: CollectionId,
    /// `None` counts as every key.
    rows: Option<Rows>,
}

impl Write {
    fn byte_count(&self) -> usize {
        size_of::<Self>() + self.rows.as_ref().map_or(0, Rows::byte_count)
    }
}

#[derive(Debug)]
pub struct RecentWrites {
    writes: VecDeque<Write>,
    byte_count: usize,
    /// Every applied write above this timestamp is in `writes`.
    complete_after: Timestamp,
}

impl RecentWrites {
    pub fn new(closed: Timestamp) -> Self {
        Self { writes: VecDeque::new(), byte_count: 0, complete_after: closed }
    }

    pub fn record_write(
        &mut self,
        closed: Timestamp,
        timestamp: Timestamp,
        table: CollectionId,
        rows: Option<Rows>,
    ) {
        let write = Write { closed, timestamp, table, rows };
        self.byte_count += write.byte_count();
        self.writes.push_back(write);
        while let Some(evicted) = self
            .writes
            .pop_front_if(|oldest| self.byte_count > MAX_BYTES || oldest.closed < closed - MAX_AGE)
        {
            self.byte_count -= evicted.byte_count();
            self.complete_after = self.complete_after.max(evicted.closed);
        }
    }

    /// Makes preconditions that reach below `timestamp` depend on the client's own check.
    pub fn forget_through(&mut self, timestamp: Timestamp) {
        self.complete_after = self.complete_after.max(timestamp);
    }

    /// Checks `read` against the applied writes. `last_write` is that of its table.
    pub fn check_precondition(
        &self,
        read: &Precondition,
        last_write: Timestamp,
    ) -> Result<(), Refusal> {
        let Precondition { collection, range, read_timestamp } = read;
        if last_write <= *read_timestamp {
            return Ok(());
        }
        let conflict =
            self.writes.iter().rev().take_while(|write| write.closed > *read_timestamp).find(
                |write| {
                    write.table == *collection
                        && write.timestamp > *read_timestamp
                        && write
                            .rows
                            .as_ref()
                            .is_none_or(|rows| rows.iter().any(|row| range.contains(row.key)))
                },
            );
        if let Some(write) = conflict {
            let message = format!(
                "table {collection} changed after it was read: read_timestamp={read_timestamp}, write_timestamp={}",
                write.timestamp
            );
            return Err(Refusal::Error(Error::new(ErrorKind::Conflict, message)));
        }
        if *read_timestamp < self.complete_after {
            Err(Refusal::HistoryUnavailable)
        } else {
            Ok(())
        }
    }
}
