//! Cuts the rows of a read or a listen into messages of about `PAGE_BYTES`.

use std::mem;

use bytes::Bytes;
use jovial_api as api;
use jovial_client::{ReadChunk, ReadTarget, Rows};

use super::history::HistoryVersions;
use crate::limits::PAGE_BYTES;

/// An upper bound on the tags, lengths and integers of one encoded row or batch.
const OVERHEAD_BYTES: usize = 40;

/// The rows of one message.
pub struct Page {
    batches: Vec<api::RowBatch>,
    as_batches: bool,
    pub byte_count: usize,
}

impl Page {
    pub fn into_read_response(
        self,
        timestamp: u64,
        reservation: u64,
        updates_after: Option<u64>,
        history_versions: HistoryVersions,
    ) -> api::ReadResponse {
        let (batches, rows) = self.split(|api::Update { collection, key, value, diff, .. }| {
            api::Row { collection, key, value, count: diff }
        });
        api::ReadResponse {
            timestamp,
            rows,
            reservation,
            batches,
            updates_after,
            history_versions,
            history_version: None,
        }
    }

    pub fn into_listen_response(
        self,
        upper: Option<u64>,
        history_version: Option<u64>,
    ) -> api::ListenResponse {
        let (batches, updates) = self.split(|update| update);
        api::ListenResponse { updates, upper, batches, history_version }
    }

    /// Returns the rows in the form that the caller asked for, and nothing in the other.
    fn split<T>(self, convert: impl Fn(api::Update) -> T) -> (Vec<api::RowBatch>, Vec<T>) {
        if self.as_batches {
            return (self.batches, Vec::new());
        }
        let mut rows = Vec::with_capacity(self.batches.iter().map(|batch| batch.keys.len()).sum());
        for api::RowBatch { collection, timestamp, keys, values, diffs, .. } in self.batches {
            rows.extend(keys.into_iter().zip(values).zip(diffs).map(|((key, value), diff)| {
                convert(api::Update { collection: collection.clone(), key, value, timestamp, diff })
            }));
        }
        (Vec::new(), rows)
    }
}

pub struct PageBuilder {
    targets: Vec<ReadTarget>,
    as_batches: bool,
    batches: Vec<api::RowBatch>,
    byte_count: usize,
}

/// Lets keys and values share the buffer of their chunk.
struct SharedRows(Rows);

impl AsRef<[u8]> for SharedRows {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl PageBuilder {
    pub fn new(targets: Vec<ReadTarget>, as_batches: bool) -> Self {
        Self { targets, as_batches, batches: Vec::new(), byte_count: 0 }
    }

    /// Returns an upper bound on the bytes that `chunk` adds to the pages.
    pub fn count_chunk_bytes(&self, chunk: &ReadChunk) -> usize {
        let name = self.targets[chunk.target_index as usize].collection.name();
        chunk.rows.byte_count() + (chunk.rows.iter().count() + 1) * (OVERHEAD_BYTES + name.len())
    }

    /// Adds the rows of `chunk`, and returns the pages that they fill.
    pub fn add_chunk(&mut self, chunk: &ReadChunk) -> Vec<Page> {
        let buffer = Bytes::from_owner(SharedRows(chunk.rows.clone()));
        let (mut rows, mut pages) = (chunk.rows.iter().peekable(), Vec::new());
        while rows.peek().is_some() {
            let collection = self.targets[chunk.target_index as usize].collection.name().to_owned();
            let row_overhead = OVERHEAD_BYTES + if self.as_batches { 0 } else { collection.len() };
            self.byte_count += OVERHEAD_BYTES + collection.len();
            let (timestamp, target_index) = (chunk.timestamp.0, chunk.target_index);
            let mut batch =
                api::RowBatch { collection, timestamp, target_index, ..Default::default() };
            for row in rows.by_ref() {
                batch.keys.push(buffer.slice_ref(row.key));
                batch.values.push(buffer.slice_ref(row.value));
                batch.diffs.push(row.diff);
                self.byte_count += row_overhead + row.key.len() + row.value.len();
                if self.byte_count >= PAGE_BYTES {
                    break;
                }
            }
            self.batches.push(batch);
            if self.byte_count >= PAGE_BYTES {
                pages.push(self.take_page());
            }
        }
        pages
    }

    /// Returns the rows that no page has had.
    pub fn take_page(&mut self) -> Page {
        let (batches, byte_count) = (mem::take(&mut self.batches), mem::take(&mut self.byte_count));
        Page { batches, as_batches: self.as_batches, byte_count }
    }
}
