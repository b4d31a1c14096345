//! The leader's record of recent table writes, against which it checks preconditions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_proto::Refusal;
use jovial_proto::data::Precondition;
use jovial_types::{CollectionId, Error, ErrorKind, Row, Rows, RowsBuilder, Timestamp};

use crate::partition::RangeSet;

/// A client whose read is older than these limits checks the older writes itself.
const MAX_AGE: Duration = Duration::from_secs(2);
const MAX_BYTES: usize = 4 << 20;
/// The bytes of rows and the comparisons of ranges that one check may take: about a millisecond.
const MAX_CHECK_COST: usize = 512 << 10;
/// More updates than this need a read, which is paged and admitted by its size.
const MAX_LISTED_BYTES: usize = 16 << 10;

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
    /// Refuses if this write of `key`, or of every key, follows one of `reads`.
    fn check_key(&self, key: Option<&[u8]>, reads: &[&Precondition]) -> Result<(), Refusal> {
        let is_changed = |read: &&&Precondition| {
            read.collection == self.table
                && read.read_timestamp < self.timestamp
                && key.is_none_or(|key| read.range.contains(key))
        };
        let Some(read) = reads.iter().find(is_changed) else { return Ok(()) };
        let message = format!(
            "table {} changed after it was read: read_timestamp={}, write_timestamp={}",
            self.table, read.read_timestamp, self.timestamp
        );
        Err(Refusal::Error(Error::new(ErrorKind::Conflict, message)))
    }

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

    /// Returns every update in `ranges` above `after`, or `None` if it lacks some or they are many.
    pub fn list_updates(
        &self,
        ranges: &RangeSet,
        after: Timestamp,
    ) -> Option<Vec<(CollectionId, Rows)>> {
        let (mut updates, mut remaining_cost) = (BTreeMap::<_, RowsBuilder>::new(), MAX_CHECK_COST);
        let mut remaining_bytes = MAX_LISTED_BYTES;
        let writes = self.writes.iter().rev().take_while(|write| write.closed > after);
        for write in writes.filter(|it| it.timestamp > after && ranges.has_table(it.table)) {
            let rows = write.rows.as_ref()?;
            remaining_cost = remaining_cost.checked_sub(rows.byte_count())?;
            for Row { key, value, diff } in ranges.select_rows(write.table, rows) {
                remaining_bytes =
                    remaining_bytes.checked_sub(key.len() + value.len() + size_of_val(&diff))?;
                updates.entry(write.table).or_default().push(key, value, diff);
            }
        }
        let updates = updates.into_iter().map(|(table, rows)| (table, rows.finish()));
        (after >= self.complete_after).then(|| updates.collect())
    }

    /// Checks `reads`, whose ranges are `ranges`, against the applied writes. `reads` need not have
    /// those whose table has had no write since the read.
    pub fn check_preconditions(
        &self,
        reads: &[&Precondition],
        ranges: &RangeSet,
    ) -> Result<(), Refusal> {
        let Some(oldest) = reads.iter().map(|read| read.read_timestamp).min() else {
            return Ok(());
        };
        let mut remaining_cost = MAX_CHECK_COST;
        let mut charge = |cost: usize| {
            remaining_cost = remaining_cost.checked_sub(cost).ok_or(Refusal::HistoryUnavailable)?;
            Ok(())
        };
        let writes = self.writes.iter().rev().take_while(|write| write.closed > oldest);
        for write in writes.filter(|it| it.timestamp > oldest && ranges.has_table(it.table)) {
            match &write.rows {
                None => charge(reads.len()).and_then(|()| write.check_key(None, reads))?,
                Some(rows) => {
                    charge(rows.byte_count())?;
                    for row in ranges.select_rows(write.table, rows) {
                        write.check_key(Some(row.key), reads)?;
                        charge(reads.len())?;
                    }
                }
            }
        }
        if oldest < self.complete_after { Err(Refusal::HistoryUnavailable) } else { Ok(()) }
    }
}
