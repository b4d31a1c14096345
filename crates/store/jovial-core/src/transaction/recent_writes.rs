//! The leader's record of recent table writes, against which it checks preconditions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_proto::Refusal;
use jovial_proto::data::Precondition;
use jovial_types::{CollectionId, Error, ErrorKind, Row, Rows, RowsBuilder, Timestamp};

use super::watched_ranges::WatchedRanges;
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
    watched: WatchedRanges,
}

impl RecentWrites {
    pub fn new(closed: Timestamp) -> Self {
        let watched = WatchedRanges::default();
        Self { writes: VecDeque::new(), byte_count: 0, complete_after: closed, watched }
    }

    pub fn record_write(
        &mut self,
        closed: Timestamp,
        timestamp: Timestamp,
        table: CollectionId,
        rows: Option<Rows>,
    ) {
        self.watched.record_write(timestamp, table, rows.as_ref());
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

    /// Makes preconditions that reach below `timestamp` depend on the client's own check, unless they
    /// are on watched ranges of another table than `table`, which has moved in.
    pub fn record_arrival(&mut self, table: CollectionId, timestamp: Timestamp) {
        self.complete_after = self.complete_after.max(timestamp);
        self.watched.remove_table(table);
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
    ///
    /// If it returns `HistoryUnavailable`, it watches `ranges`, so that it can check a later read.
    pub fn check_preconditions(
        &mut self,
        reads: &[&Precondition],
        ranges: &RangeSet,
    ) -> Result<(), Refusal> {
        let result = self.search_writes(reads, ranges);
        if result != Err(Refusal::HistoryUnavailable) {
            return result;
        }
        let mut oldest_reads = BTreeMap::new();
        for read in reads {
            let oldest = oldest_reads.entry(read.collection).or_insert(read.read_timestamp);
            *oldest = read.read_timestamp.min(*oldest);
        }
        if oldest_reads
            .into_iter()
            .all(|(id, oldest)| self.watched.is_unchanged(ranges, id, oldest))
        {
            return Ok(());
        }
        let latest_write = self.writes.back().map_or(Timestamp::MIN, |write| write.closed);
        self.watched.add_ranges(ranges, latest_write.max(self.complete_after));
        result
    }

    fn search_writes(&self, reads: &[&Precondition], ranges: &RangeSet) -> Result<(), Refusal> {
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

#[cfg(test)]
mod tests {
    use jovial_types::KeyRange;
    use rand::{Rng, SeedableRng};

    use super::*;

    const TABLE: CollectionId = CollectionId(1);
    const START: Timestamp = Timestamp(1 << 50);

    fn build_rows(key: &[u8], value: &[u8]) -> Option<Rows> {
        Some(Rows::from_iter([Row { key, value, diff: 1 }]))
    }

    fn check_reads(recent: &mut RecentWrites, reads: &[Precondition]) -> Result<(), Refusal> {
        let ranges = reads.iter().map(|read| (read.collection, read.range.clone())).collect();
        recent.check_preconditions(&Vec::from_iter(reads), &ranges)
    }

    #[test]
    fn check_second_attempt_beside_any_load() {
        let large_rows = build_rows(b"z", &vec![0; MAX_CHECK_COST]);
        for loaded_table in [TABLE, CollectionId(2)] {
            let (mut recent, mut now) = (RecentWrites::new(START), START);
            let mut attempt_beside_load = |written_key: &[u8]| {
                let range = KeyRange::single("a");
                let read = Precondition { collection: TABLE, range, read_timestamp: now };
                now = now.next();
                recent.record_write(now, now, TABLE, build_rows(written_key, b""));
                for _ in 0..2 * MAX_BYTES / MAX_CHECK_COST {
                    now = now.next();
                    recent.record_write(now, now, loaded_table, large_rows.clone());
                }
                recent.record_arrival(CollectionId(3), now);
                check_reads(&mut recent, &[read])
            };
            assert_eq!(attempt_beside_load(b"b"), Err(Refusal::HistoryUnavailable));
            assert_eq!(attempt_beside_load(b"b"), Ok(()));
            assert_eq!(attempt_beside_load(b"a"), Err(Refusal::HistoryUnavailable));
            assert_eq!(attempt_beside_load(b"b"), Ok(()));
        }
    }

    #[test]
    fn pass_no_read_of_a_changed_range() {
        let (mut random, mut watched_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        let (mut recent, mut now, mut history) = (RecentWrites::new(START), START, Vec::new());
        let draw_time = |random: &mut rand_chacha::ChaCha8Rng, max_secs: u64| {
            Duration::from_secs(random.random_range(0..=max_secs))
        };
        for _ in 0..20_000 {
            now = now + draw_time(&mut random, 2);
            // A decision applies a write below the closed timestamp.
            let (timestamp, key) =
                (now - draw_time(&mut random, 1), [random.random_range(0..32u8)]);
            let table = CollectionId(random.random_range(1..3));
            let key = random.random_bool(0.98).then_some(key);
            if random.random_bool(0.01) {
                recent.record_arrival(table, now);
            } else {
                recent.record_write(now, timestamp, table, key.and_then(|it| build_rows(&it, b"")));
            }
            history.push((timestamp, table, key));
            let reads = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
                let start = random.random_range(1..32u8);
                let end = (start + random.random_range(0..5) - 1, random.random_bool(0.95));
                let end_key = if random.random() { vec![start, 0] } else { vec![end.0] };
                let (start, end) = (vec![start].into(), end.1.then(|| end_key.into()));
                Precondition {
                    collection: CollectionId(random.random_range(1..3)),
                    range: KeyRange { start, end },
                    read_timestamp: now - draw_time(&mut random, 8),
                }
            }));
            if check_reads(&mut recent, &reads).is_err() {
                continue;
            }
            for Precondition { collection, range, read_timestamp } in &reads {
                watched_count += usize::from(*read_timestamp < recent.complete_after);
                let change = history.iter().rev().take(100).find(|(timestamp, table, key)| {
                    timestamp > read_timestamp
                        && table == collection
                        && range.contains(key.as_ref().map_or(&range.start, |it| it))
                });
                assert_eq!(change, None, "range={range:?}, read_timestamp={read_timestamp}");
            }
        }
        assert!(watched_count > 1000, "watched_count={watched_count}");
    }
}
