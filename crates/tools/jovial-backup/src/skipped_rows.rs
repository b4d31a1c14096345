//! Checks that a table still has the rows that a repeated import would skip.
//!
//! The progress of an import outlasts a truncation or a deletion, which the store sees as ordinary retractions.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use jovial_client::{
    Client, Collection, Error, ErrorKind, QueryOptions, ReadTarget, ReadTime, Row, Rows, Timestamp,
};

use crate::load::retry_overloaded;
use crate::sorter::{Entry, Sorter};

const SORT_BUFFER_BYTES: usize = 64 << 20;
/// The most keys that one read looks for.
const MAX_BATCH_KEYS: usize = 1024;
const MAX_BATCH_BYTES: usize = 16 << 20;

/// The net count of each row, by its key and its value.
type NetCounts = BTreeMap<(Vec<u8>, Vec<u8>), i128>;

/// The lines of a file that earlier runs have committed.
pub(crate) struct SkippedRows {
    sorter: Sorter,
    row_count: u64,
}

impl SkippedRows {
    pub fn new() -> Self {
        Self { sorter: Sorter::new(&std::env::temp_dir(), SORT_BUFFER_BYTES), row_count: 0 }
    }

    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    pub fn add_row(&mut self, Row { key, value, diff }: Row<'_>) -> Result<()> {
        self.row_count += 1;
        let (key, value, diff) = (key.to_vec(), value.to_vec(), diff.into());
        let (timestamp, inserted_at) = (Timestamp::MIN, Timestamp::MIN);
        self.sorter.push(Entry { collection_index: 0, timestamp, key, value, diff, inserted_at })
    }

    /// Fails with `Compacted` unless, at the held `timestamp`, `table` has every row that the lines
    /// insert, with at least their net count, and, if `checks_retractions`, none that they retract.
    pub async fn check_table(
        self,
        client: &Client,
        table: &Collection,
        timestamp: Timestamp,
        checks_retractions: bool,
    ) -> Result<()> {
        let mut entries = self.sorter.finish();
        loop {
            let (mut expected, mut key_count, mut byte_count) = (NetCounts::new(), 0, 0);
            while key_count < MAX_BATCH_KEYS
                && byte_count < MAX_BATCH_BYTES
                && let Some(Entry { key, value, diff, .. }) = entries.next().transpose()?
            {
                key_count += usize::from(expected.keys().next_back().is_none_or(|it| it.0 != key));
                byte_count += size_of::<Entry>() + key.len() + value.len();
                expected.insert((key, value), diff);
            }
            if expected.is_empty() {
                return Ok(());
            }
            let read =
                async || read_counts(client, table, ReadTime::At(timestamp), &expected).await;
            let actual = retry_overloaded(read).await?;
            for (((key, _), &net_count), count) in expected.iter().zip(actual) {
                let problem = match net_count > 0 {
                    true if count < net_count => "lacks a row that this import has added",
                    false if count > 0 && checks_retractions => {
                        "has a row that this import has retracted"
                    }
                    _ => continue,
                };
                let message = format!(
                    "{table} {problem}, as after a truncation or a later write, so nothing was imported. \
                     The first imported_row_count rows of the file were applied once. To apply rows again, \
                     or only those that follow, import them with a new label: imported_row_count={}, \
                     key={:?}, file_count={net_count}, table_count={count}",
                    self.row_count,
                    String::from_utf8_lossy(key)
                );
                return Err(Error::new(ErrorKind::Compacted, message).into());
            }
        }
    }
}

/// Returns whether `table` would keep a copy of a row that `rows` retract.
pub(crate) async fn has_surplus_copy(
    client: &Client,
    table: &Collection,
    rows: &Rows,
) -> jovial_client::Result<bool> {
    let mut retractions = NetCounts::new();
    for Row { key, value, diff } in rows.iter().filter(|row| row.diff < 0) {
        *retractions.entry((key.to_vec(), value.to_vec())).or_default() += i128::from(diff);
    }
    let mut retractions = retractions.into_iter();
    loop {
        let batch = NetCounts::from_iter(retractions.by_ref().take(MAX_BATCH_KEYS));
        if batch.is_empty() {
            return Ok(false);
        }
        let read = async || read_counts(client, table, ReadTime::Latest, &batch).await;
        let counts = retry_overloaded(read).await?;
        if batch.values().zip(counts).any(|(diff, count)| count + diff > 0) {
            return Ok(true);
        }
    }
}

/// Returns the count that `table` has at `time` of each of `rows`, in their order.
async fn read_counts(
    client: &Client,
    table: &Collection,
    time: ReadTime,
    rows: &NetCounts,
) -> jovial_client::Result<Vec<i128>> {
    let keys = BTreeSet::from_iter(rows.keys().map(|(key, _)| key));
    let targets = Vec::from_iter(keys.into_iter().map(|key| ReadTarget::key(table, key)));
    let indexes = rows.keys().map(|(key, value)| (&key[..], &value[..])).zip(0..);
    let (indexes, mut counts) = (BTreeMap::<_, usize>::from_iter(indexes), vec![0; rows.len()]);
    let options = QueryOptions { can_split_counts: true, ..QueryOptions::default() };
    let mut scan = client.scan_with(&targets, time, options).await?;
    while let Some(chunk) = scan.next_chunk().await? {
        for row in chunk.rows.iter() {
            if let Some(&index) = indexes.get(&(row.key, row.value)) {
                counts[index] += i128::from(row.diff);
            }
        }
    }
    Ok(counts)
}
