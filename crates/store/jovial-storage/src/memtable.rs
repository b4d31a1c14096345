//! The commands since the last checkpoint.
//!
//! A write appends its rows, still encoded, to the tail segment of its collection. Sorting is left to
//! the first reader of a segment or to the flush, so it never delays a command.

use std::sync::Arc;

use jovial_core::storage::StageId;
use jovial_types::{CollectionId, Timestamp};
use rustc_hash::FxHashMap;

use crate::edits::{Alias, Edits, Owner};
use crate::prefetch::prefetch_value;
use crate::segment::Segment;
use crate::source::Source;
use crate::update::TimeBounds;

/// The number of small segments that are concatenated into one, to bound the seeks of a read.
const SEGMENT_FAN_IN: usize = 16;

#[derive(Default)]
struct OwnerSegments {
    /// Changes by copy-on-write, if a read has pinned it.
    tail: Arc<Segment>,
    sealed: Vec<Arc<Segment>>,
    /// The index of the first sealed segment that is not a concatenation.
    first_small_index: usize,
    /// The memory of all segments.
    byte_count: u64,
}

impl OwnerSegments {
    /// Returns the bytes that it has added or copied.
    fn push(&mut self, timestamp: Timestamp, rows: &[u8], segment_bytes: usize) -> u64 {
        if self.tail.row_bytes() + rows.len() > segment_bytes && self.tail.row_bytes() > 0 {
            let capacity = segment_bytes.max(rows.len());
            let tail = std::mem::replace(&mut self.tail, Segment::with_capacity(capacity).into());
            self.sealed.push(tail);
            self.concatenate_small_segments(segment_bytes);
            self.count_bytes();
        }
        let other_bytes = self.byte_count.saturating_sub(self.tail.memory_bytes());
        let copied_bytes =
            if Arc::strong_count(&self.tail) > 1 { self.tail.memory_bytes() } else { 0 };
        Arc::make_mut(&mut self.tail).push(timestamp, rows);
        self.byte_count = other_bytes + self.tail.memory_bytes();
        copied_bytes + rows.len() as u64
    }

    fn concatenate_small_segments(&mut self, segment_bytes: usize) {
        let small_segments = &self.sealed[self.first_small_index..];
        let row_bytes = small_segments.iter().map(|segment| segment.row_bytes()).sum();
        if row_bytes < segment_bytes * SEGMENT_FAN_IN {
            return;
        }
        // Large writes are not worth a second copy.
        if row_bytes < segment_bytes * SEGMENT_FAN_IN * 2 {
            let mut concatenation = Segment::with_capacity(row_bytes);
            for segment in self.sealed.drain(self.first_small_index..) {
                segment.list_writes().for_each(|(time, rows)| concatenation.push(time, rows));
            }
            self.sealed.push(Arc::new(concatenation));
        }
        self.first_small_index = self.sealed.len();
    }

    fn count_bytes(&mut self) {
        self.byte_count = self.list_segments().map(|segment| segment.memory_bytes()).sum();
    }

    fn list_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.sealed.iter().chain([&self.tail])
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

    /// Returns the bytes that it has added or copied.
    pub fn write(&mut self, owner: Owner, timestamp: Timestamp, rows: &[u8]) -> u64 {
        if rows.is_empty() {
            return 0;
        }
        let segments = self.owners.entry(owner).or_default();
        self.byte_count -= segments.byte_count;
        let input_bytes = segments.push(timestamp, rows, self.segment_bytes);
        self.byte_count += segments.byte_count;
        input_bytes
    }

    /// Starts to load what writes of these sizes to these owners need. A write by itself waits for
    /// four misses of the CPU's cache in sequence, and each pass here overlaps one of them.
    pub fn prefetch_writes(&self, writes: impl Iterator<Item = (Owner, usize)> + Clone) {
        let tails = writes.filter_map(|(owner, size)| Some((&self.owners.get(&owner)?.tail, size)));
        tails.clone().for_each(|(tail, _)| prefetch_value::<Segment>(tail));
        tails.for_each(|(tail, row_bytes)| tail.prefetch_end(row_bytes));
    }

    fn remove_owner(&mut self, owner: Owner) -> Option<OwnerSegments> {
        self.owners.remove(&owner).inspect(|removed| self.byte_count -= removed.byte_count)
    }

    pub fn drop_owner(&mut self, owner: Owner) {
        self.remove_owner(owner);
        self.edits.drop_owner(owner);
    }

    pub fn commit_stage(
        &mut self,
        stage: StageId,
        collection: CollectionId,
        timestamp: Option<Timestamp>,
    ) {
        if let Some(staged) = self.remove_owner(Owner::Stage(stage)) {
            let segments = self.owners.entry(Owner::Collection(collection)).or_default();
            for mut segment in staged.sealed.into_iter().chain([staged.tail]) {
                if let Some(timestamp) = timestamp {
                    Arc::make_mut(&mut segment).set_timestamp(timestamp);
                }
                segments.sealed.push(segment);
            }
            self.byte_count -= segments.byte_count;
            segments.concatenate_small_segments(self.segment_bytes);
            segments.count_bytes();
            self.byte_count += segments.byte_count;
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
            for segment in owned.list_segments() {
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
