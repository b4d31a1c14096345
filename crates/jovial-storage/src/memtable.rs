//! The commands since the last checkpoint.
//!
//! A write appends its `Rows` buffer, undecoded, to the tail segment of its collection. Sorting is
//! left to the first reader of a segment or to the flush, so it never happens on a plane's thread.

use std::sync::{Arc, OnceLock};

use jovial_core::storage::StageId;
use jovial_types::{CollectionId, Rows, Timestamp};
use rustc_hash::FxHashMap;

use crate::edits::{Alias, Edits, Owner};
use crate::source::Source;
use crate::update::{TimeBounds, Update, UpdateSpan, View};

/// The estimated memory of a write and of an owner, apart from the row bytes.
const WRITE_OVERHEAD_BYTES: usize = 128;
const OWNER_OVERHEAD_BYTES: u64 = 384;
/// The number of small segments that are concatenated into one, to bound the seeks of a read.
const SEGMENT_FAN_IN: usize = 16;

/// A row's location in a segment, with the sum of the diffs of all rows equal to it.
#[derive(Clone, Copy)]
pub(crate) struct IndexEntry {
    write_index: u32,
    offset: u32,
    diff: i64,
}

/// Writes of one owner, in order of arrival.
#[derive(Default)]
pub(crate) struct Segment {
    writes: Vec<(Timestamp, Rows)>,
    pub bounds: TimeBounds,
    pub byte_count: usize,
    /// One index for each `View`.
    indexes: [OnceLock<Vec<IndexEntry>>; 3],
}

impl Clone for Segment {
    /// Omits the indexes, since a segment is cloned only to be changed.
    fn clone(&self) -> Self {
        Self { writes: self.writes.clone(), indexes: Default::default(), ..*self }
    }
}

impl FromIterator<(Timestamp, Rows)> for Segment {
    fn from_iter<I: IntoIterator<Item = (Timestamp, Rows)>>(writes: I) -> Self {
        let mut segment = Self::default();
        writes.into_iter().for_each(|(timestamp, rows)| segment.push(timestamp, rows));
        segment
    }
}

impl Segment {
    fn push(&mut self, timestamp: Timestamp, rows: Rows) {
        self.bounds.include(timestamp);
        self.byte_count += rows.byte_count() + WRITE_OVERHEAD_BYTES;
        self.writes.push((timestamp, rows));
        self.indexes = Default::default();
    }

    /// Returns a segment that has at least the writes in `window`. If those are few, it has no
    /// others, so that a read of the newest updates sorts only them.
    fn narrow(self: &Arc<Self>, window: TimeBounds) -> Arc<Self> {
        const MAX_WRITE_COUNT: usize = 32;
        if window.min <= self.bounds.min {
            return self.clone();
        }
        let writes = self.writes.iter().filter(|(timestamp, _)| window.contains(*timestamp));
        let writes: Vec<_> = writes.take(MAX_WRITE_COUNT + 1).collect();
        let byte_count: usize = writes.iter().map(|(_, rows)| rows.byte_count()).sum();
        if writes.len() > MAX_WRITE_COUNT || byte_count > jovial_proto::read::PAGE_BYTES {
            return self.clone();
        }
        Arc::new(writes.into_iter().cloned().collect())
    }

    /// Returns the rows in the order of `view`, consolidated. The first call sorts them.
    pub fn get_index(&self, view: View) -> &[IndexEntry] {
        let view = if self.bounds.is_single() { View::Key } else { view };
        self.indexes[view as usize].get_or_init(|| self.build_index(view))
    }

    fn build_index(&self, view: View) -> Vec<IndexEntry> {
        let mut rows: Vec<(Update<'_>, u32, u32)> = Vec::with_capacity(self.writes.len() * 2);
        for (write_index, (timestamp, write)) in self.writes.iter().enumerate() {
            let timestamp = if view == View::Net { Timestamp::MIN } else { *timestamp };
            let mut offset = 0;
            while let Some(span) = UpdateSpan::decode_row(write.as_bytes(), offset, timestamp) {
                rows.push((span.resolve(write.as_bytes()), write_index as u32, offset as u32));
                offset = span.end;
            }
        }
        let order = view.order();
        rows.sort_unstable_by(|left, right| order.compare(&left.0, &right.0));
        let mut index = Vec::with_capacity(rows.len());
        for equal_rows in rows.chunk_by(|left, right| order.compare(&left.0, &right.0).is_eq()) {
            let (_, write_index, offset) = equal_rows[0];
            let diff = equal_rows.iter().fold(0, |sum, row| row.0.diff.wrapping_add(sum));
            if diff != 0 {
                index.push(IndexEntry { write_index, offset, diff });
            }
        }
        index
    }

    /// Returns the buffer that has the row of `entry`.
    pub fn get_buffer(&self, entry: IndexEntry) -> &[u8] {
        self.writes[entry.write_index as usize].1.as_bytes()
    }

    pub fn decode_entry(&self, entry: IndexEntry) -> UpdateSpan {
        let (timestamp, rows) = &self.writes[entry.write_index as usize];
        let mut span = UpdateSpan::decode_row(rows.as_bytes(), entry.offset as usize, *timestamp)
            .expect("the row was decoded when it was indexed");
        span.diff = entry.diff;
        span
    }
}

#[derive(Default)]
struct OwnerSegments {
    /// Only the last one changes, by copy-on-write if a read has pinned it.
    segments: Vec<Arc<Segment>>,
    /// The index of the first segment that is not a concatenation.
    first_small_index: usize,
    byte_count: u64,
}

impl OwnerSegments {
    fn push(&mut self, timestamp: Timestamp, rows: Rows, segment_bytes: usize) {
        if self.segments.last().is_none_or(|tail| tail.byte_count >= segment_bytes) {
            self.concatenate_small_segments(segment_bytes * SEGMENT_FAN_IN);
            self.segments.push(Arc::default());
        }
        Arc::make_mut(self.segments.last_mut().expect("there is a tail")).push(timestamp, rows);
    }

    fn concatenate_small_segments(&mut self, min_bytes: usize) {
        let small_segments = &self.segments[self.first_small_index..];
        if small_segments.iter().map(|segment| segment.byte_count).sum::<usize>() >= min_bytes {
            let small_segments = self.segments.drain(self.first_small_index..);
            let writes = small_segments.flat_map(|segment| Arc::unwrap_or_clone(segment).writes);
            let segment = Arc::new(writes.collect());
            self.segments.push(segment);
            self.first_small_index = self.segments.len();
        }
    }
}

pub(crate) struct Memtable {
    owners: FxHashMap<Owner, OwnerSegments>,
    /// The effect on older memtables and on batch files. `owners` is edited in place.
    pub edits: Edits,
    pub byte_count: u64,
    segment_bytes: usize,
}

impl Memtable {
    pub fn new(segment_bytes: usize) -> Self {
        Self { owners: FxHashMap::default(), edits: Edits::default(), byte_count: 0, segment_bytes }
    }

    /// Returns the contents, and leaves the memtable empty.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.segment_bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.owners.is_empty() && self.edits.is_empty()
    }

    pub fn write(&mut self, owner: Owner, timestamp: Timestamp, rows: Rows) {
        if rows.is_empty() {
            return;
        }
        let segments = self.owners.entry(owner).or_default();
        let added_bytes = (rows.byte_count() + WRITE_OVERHEAD_BYTES) as u64
            + if segments.segments.is_empty() { OWNER_OVERHEAD_BYTES } else { 0 };
        segments.byte_count += added_bytes;
        self.byte_count += added_bytes;
        segments.push(timestamp, rows, self.segment_bytes);
    }

    fn remove_owner(&mut self, owner: Owner) -> Vec<Arc<Segment>> {
        let removed = self.owners.remove(&owner).unwrap_or_default();
        self.byte_count -= removed.byte_count;
        removed.segments
    }

    pub fn drop_owner(&mut self, owner: Owner) {
        self.remove_owner(owner);
        self.edits.drop_owner(owner);
    }

    pub fn commit_stage(&mut self, stage: StageId, collection: CollectionId, timestamp: Timestamp) {
        for segment in self.remove_owner(Owner::Stage(stage)) {
            for (_, rows) in Arc::unwrap_or_clone(segment).writes {
                self.write(Owner::Collection(collection), timestamp, rows);
            }
        }
        self.edits.commit_stage(stage, collection, timestamp);
    }

    /// Returns each owner with the memory that it uses.
    pub fn list_owners(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.owners.iter().map(|(owner, segments)| (*owner, segments.byte_count))
    }
}

/// Adds to `sources` the segments of `owner` that overlap `window`, from `memtables` in order of
/// increasing age. Returns where the rest of its data is in whatever is older than all of them.
pub(crate) fn collect_segments<'a>(
    memtables: impl Iterator<Item = &'a Memtable>,
    owner: Owner,
    window: TimeBounds,
    sources: &mut Vec<Source>,
) -> Vec<Alias> {
    let mut aliases = vec![Alias::from(owner)];
    for memtable in memtables {
        for alias in &aliases {
            let Some(owned) = memtable.owners.get(&alias.owner) else { continue };
            for segment in &owned.segments {
                match alias.timestamp {
                    None if window.overlaps(segment.bounds) => {
                        sources.push(Source::from_segment(segment.narrow(window), None));
                    }
                    Some(timestamp) if window.contains(timestamp) => {
                        sources.push(Source::from_segment(segment.clone(), alias.timestamp));
                    }
                    _ => {}
                }
            }
        }
        if !memtable.edits.is_empty() {
            aliases = aliases.iter().flat_map(|alias| memtable.edits.translate(*alias)).collect();
        }
    }
    aliases
}
