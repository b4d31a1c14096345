//! The keys of a batch file, in memory and in about four bytes each.
//!
//! A short read meets a run in every file, and most have no key in its range. The index shows that
//! without a block or a page of the stored index, and otherwise gives the first block to read.
//!
//! Each run has a *summary* of its section in key order, with one record for each block:
//!
//! | Bytes | Field of a summary, little-endian |
//! |---|---|
//! | Any | The records |
//! | 8 for each block | The end of its record, and the code of its first key against the first of all |
//! | 4 | The number of blocks |
//!
//! | Bytes | Field of a record |
//! |---|---|
//! | 12 | The offset and the length of the block |
//! | 4 | The length of its first key |
//! | That length | The first key |
//! | 4 for each | The distinct codes of its keys, whose reference is the first key |

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::frame::FrameHandle;
use crate::key_code::compute_key_code;
use crate::prefetch::prefetch_value;
use crate::update::UpdateSpan;

/// The bytes at each end of a summary that every search probably needs.
const PREFETCHED_BYTES: usize = 256;
const ENTRY_BYTES: usize = 8;

/// Where a key range starts in a section.
#[derive(Debug)]
pub(crate) enum RangeLocation {
    /// No row before the block with this index and handle is in the range.
    From(usize, FrameHandle),
    Absent,
}

/// The summary of a section whose blocks are being written or read.
#[derive(Default)]
pub(crate) struct SummaryBuilder {
    records: Vec<u8>,
    entries: Vec<u8>,
    /// It lacks a block, which was malformed or exceeded `max_bytes`.
    pub is_incomplete: bool,
}

impl SummaryBuilder {
    /// Adds the section's next block, unless the summary already has `max_bytes`.
    pub fn add_block(&mut self, handle: FrameHandle, block: &[u8], max_bytes: usize) {
        if self.is_incomplete || self.records.len() >= max_bytes {
            *self = Self { is_incomplete: true, ..Self::default() };
            return;
        }
        self.is_incomplete = self.append_record(handle, block).is_none();
    }

    fn append_record(&mut self, handle: FrameHandle, block: &[u8]) -> Option<()> {
        let first_key = UpdateSpan::decode_update(block, 0)?.resolve(block).key;
        self.records.put_u64_le(handle.offset);
        self.records.put_u32_le(handle.length);
        self.records.put_u32_le(first_key.len() as u32);
        self.records.put_slice(first_key);
        let (mut offset, mut previous_code) = (0, None);
        while offset < block.len() {
            let span = UpdateSpan::decode_update(block, offset)?;
            let code = compute_key_code(span.resolve(block).key, first_key);
            if previous_code.replace(code) != Some(code) {
                self.records.extend_from_slice(&code.to_le_bytes());
            }
            offset = span.end;
        }
        self.entries.put_u32_le(self.records.len().try_into().ok()?);
        self.entries
            .put_u32_le(compute_key_code(first_key, Record::decode(&self.records).first_key));
        Some(())
    }

    fn clear(&mut self) {
        self.entries.clear();
        self.records.clear();
        self.is_incomplete = false;
    }
}

pub(crate) struct KeyIndex {
    /// The start of each run's summary, and the end of the last. An empty one is missing.
    offsets: Vec<u32>,
    summaries: Vec<u8>,
    /// A summary that would exceed it is omitted.
    max_bytes: usize,
}

impl KeyIndex {
    pub fn new(max_bytes: usize) -> Self {
        Self { offsets: vec![0], summaries: Vec::new(), max_bytes: max_bytes.min(1 << 30) }
    }

    /// Adds the summary of the file's next run, and clears `summary`.
    pub fn add_run(&mut self, summary: &mut SummaryBuilder) {
        let SummaryBuilder { records, entries, is_incomplete } = summary;
        let byte_count = records.len() + entries.len() + size_of::<u32>();
        if !*is_incomplete && !records.is_empty() && byte_count <= self.get_spare_bytes() {
            self.summaries.put_slice(records);
            self.summaries.put_slice(entries);
            self.summaries.put_u32_le((entries.len() / ENTRY_BYTES) as u32);
        }
        self.offsets.push(self.summaries.len() as u32);
        summary.clear();
    }

    pub fn get_spare_bytes(&self) -> usize {
        self.max_bytes.saturating_sub(self.summaries.len())
    }

    /// Frees the spare capacity, after the last run.
    pub fn finish(mut self) -> Self {
        self.offsets.shrink_to_fit();
        self.summaries.shrink_to_fit();
        self
    }

    pub fn memory_bytes(&self) -> u64 {
        (size_of_val(&self.offsets[..]) + self.summaries.len()) as u64
    }

    fn get_summary(&self, run_index: usize) -> &[u8] {
        &self.summaries[self.offsets[run_index] as usize..self.offsets[run_index + 1] as usize]
    }

    pub fn prefetch_offsets(&self, run_indexes: Range<usize>) {
        prefetch_value(&self.offsets[run_indexes.start..=run_indexes.end]);
    }

    pub fn prefetch_summary(&self, run_index: usize) {
        let summary = self.get_summary(run_index);
        let (head, rest) = summary.split_at(summary.len().min(PREFETCHED_BYTES));
        prefetch_value(head);
        prefetch_value(&rest[rest.len().saturating_sub(PREFETCHED_BYTES)..]);
    }

    /// Locates `start..end` in the run at `run_index`. Returns `None` if it has no summary.
    pub fn locate_range(
        &self,
        run_index: usize,
        start: &[u8],
        end: &[u8],
    ) -> Option<RangeLocation> {
        let (body, block_count) = self.get_summary(run_index).split_last_chunk()?;
        let block_count = u32::from_le_bytes(*block_count) as usize;
        let (records, entries) = body.split_at(body.len() - block_count * ENTRY_BYTES);
        let entries: &[[u8; ENTRY_BYTES]] = entries.as_chunks().0;
        let get_end = |index: usize| u64::from_le_bytes(entries[index]) as u32 as usize;
        let get_code = |entry: &[u8; ENTRY_BYTES]| (u64::from_le_bytes(*entry) >> 32) as u32;
        let get_record = |index: usize| {
            Record::decode(&records[index.checked_sub(1).map_or(0, get_end)..get_end(index)])
        };
        // `low` becomes the number of blocks whose first key is below `start`.
        let start_code = compute_key_code(start, Record::decode(records).first_key);
        let mut low = entries.partition_point(|entry| get_code(entry) < start_code);
        let mut high = low + entries[low..].partition_point(|entry| get_code(entry) == start_code);
        while low < high {
            let middle = low + (high - low) / 2;
            if get_record(middle).first_key < start {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if let Some(index) = low.checked_sub(1) {
            let Record { handle, first_key, codes } = get_record(index);
            let [start, end] = [start, end].map(|key| compute_key_code(key, first_key));
            let mut codes = codes.iter().map(|code| u32::from_le_bytes(*code));
            match codes.find(|code| *code >= start) {
                Some(code) if code <= end => return Some(RangeLocation::From(index, handle)),
                Some(_) => return Some(RangeLocation::Absent),
                None => {}
            }
        }
        let next = (low < block_count).then(|| get_record(low)).filter(|it| it.first_key < end);
        Some(next.map_or(RangeLocation::Absent, |record| RangeLocation::From(low, record.handle)))
    }
}

struct Record<'a> {
    handle: FrameHandle,
    first_key: &'a [u8],
    codes: &'a [[u8; 4]],
}

impl<'a> Record<'a> {
    #[inline]
    fn decode(mut record: &'a [u8]) -> Self {
        let handle = FrameHandle { offset: record.get_u64_le(), length: record.get_u32_le() };
        let key_bytes = record.get_u32_le() as usize;
        let (first_key, codes) = record.split_at(key_bytes);
        Self { handle, first_key, codes: codes.as_chunks().0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::update::Update;

    fn build_index(max_bytes: usize, blocks: &[&[&str]]) -> KeyIndex {
        let (mut index, mut summary) = (KeyIndex::new(max_bytes), SummaryBuilder::default());
        for (offset, keys) in (0..).zip(blocks) {
            let mut block = Vec::new();
            let updates =
                keys.iter().map(|key| Update { key: key.as_bytes(), ..Update::default() });
            updates.for_each(|update| update.encode(&mut block));
            summary.add_block(FrameHandle { offset, length: 0 }, &block, max_bytes);
        }
        index.add_run(&mut summary);
        index.finish()
    }

    #[test]
    fn skip_only_blocks_outside_the_range() {
        let blocks =
            [&["row/b", "row/d"][..], &["row/d", "row/d"], &["row/f1234a", "row/h"], &["row/k"]];
        let index = build_index(1000, &blocks);
        for (start, end, expected) in [
            ("a", "row/b", None),
            ("a", "z", Some(0)),
            ("row/c", "row/cc", None),
            ("row/d", "row/e", Some(0)),
            ("row/e", "row/f", None),
            ("row/e", "row/g", Some(2)),
            ("row/f1234b", "row/f1234c", None),
            ("row/h", "s", Some(2)),
            ("row/i", "s", Some(3)),
            ("row/l", "s", None),
        ] {
            let block_index = match index.locate_range(0, start.as_bytes(), end.as_bytes()) {
                Some(RangeLocation::From(index, handle)) if handle.offset == index as u64 => {
                    Some(index)
                }
                Some(RangeLocation::Absent) => None,
                other => panic!("unexpected location: {other:?}"),
            };
            assert_eq!(block_index, expected, "start={start}, end={end}");
        }
        assert!(build_index(40, &blocks).locate_range(0, b"a", b"z").is_none());
    }
}
