//! A segment in use, and the entries that keep it in use.

use std::collections::BTreeMap;
use std::ops::Range;

use jovial_core::replica::{Entry, GroupLog};
use jovial_types::GroupId;

use crate::pool::SegmentFile;
use crate::record::{Operation, RecordBuilder};
use crate::scrubber::ScrubTarget;

/// The encoded size of an entry without its data, roughly.
const ENTRY_OVERHEAD_BYTES: usize = 10;

/// Consecutive entries of one group that were written to one segment.
#[derive(Clone, Copy)]
struct Extent {
    first_index: u64,
    bytes: usize,
}

pub struct Segment {
    pub file: SegmentFile,
    /// The records that were synced to it, and the offset after them.
    pub sequences: Range<u64>,
    pub end_offset: usize,
    /// By group and last index. Entries that were replaced later remain, which only delays reuse.
    extents: BTreeMap<(GroupId, u64), Extent>,
}

fn get_entry_bytes(entry: &Entry) -> usize {
    ENTRY_OVERHEAD_BYTES + entry.data.len()
}

/// Returns the entries of `log` from `first_index` to `last_index`.
fn get_live_entries(log: &GroupLog, first_index: u64, last_index: u64) -> &[Entry] {
    let count_through = |index: u64| {
        (index.saturating_sub(log.state.truncated.index) as usize).min(log.entries.len())
    };
    &log.entries[count_through(first_index - 1)..count_through(last_index)]
}

impl Segment {
    pub fn new(file: SegmentFile, first_sequence: u64) -> Self {
        let sequences = first_sequence..first_sequence;
        Self { file, sequences, end_offset: 0, extents: BTreeMap::new() }
    }

    pub fn to_scrub_target(&self, is_sealed: bool) -> ScrubTarget {
        let (path, sequences) = (self.file.path.clone(), self.sequences.clone());
        ScrubTarget { path, key: self.file.key, sequences, byte_count: self.end_offset, is_sealed }
    }

    /// Records that the segment holds `entries`.
    pub fn add_entries(&mut self, group: GroupId, entries: &[Entry]) {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        let mut extent =
            Extent { first_index: first.index, bytes: entries.iter().map(get_entry_bytes).sum() };
        for adjacent_index in [first.index - 1, last.index] {
            if let Some(adjacent) = self.extents.remove(&(group, adjacent_index)) {
                extent.first_index = extent.first_index.min(adjacent.first_index);
                extent.bytes += adjacent.bytes;
            }
        }
        self.extents.insert((group, last.index), extent);
    }

    /// Estimates the size of the entries that are still in `groups`.
    pub fn estimate_live_bytes(&self, groups: &BTreeMap<GroupId, GroupLog>) -> usize {
        let estimate = |(&(group, last_index), extent): (&(GroupId, u64), &Extent)| {
            let live_count =
                get_live_entries(&groups[&group], extent.first_index, last_index).len();
            extent.bytes * live_count / (last_index + 1 - extent.first_index) as usize
        };
        self.extents.iter().map(estimate).sum()
    }

    /// Copies about `budget_bytes` of the live entries to `record`, a record of `destination`.
    /// Returns whether the segment is no longer needed once that record is synced.
    pub fn relocate_entries(
        &mut self,
        groups: &BTreeMap<GroupId, GroupLog>,
        budget_bytes: &mut usize,
        record: &mut RecordBuilder,
        destination: &mut Segment,
    ) -> bool {
        while let Some(mut slot) = self.extents.first_entry() {
            let (group, last_index) = *slot.key();
            let live = get_live_entries(&groups[&group], slot.get().first_index, last_index);
            let fits = |entry: &&Entry| {
                let has_budget = *budget_bytes > 0;
                *budget_bytes = budget_bytes.saturating_sub(get_entry_bytes(entry));
                has_budget
            };
            let (relocated, remaining) = live.split_at(live.iter().take_while(fits).count());
            if !relocated.is_empty() {
                record.push(&Operation::Relocate(group, relocated.into()));
                destination.add_entries(group, relocated);
            }
            let Some(next) = remaining.first() else {
                slot.remove();
                continue;
            };
            let extent = slot.get_mut();
            let average_bytes = extent.bytes / (last_index + 1 - extent.first_index) as usize;
            *extent = Extent {
                first_index: next.index,
                bytes: average_bytes * (last_index + 1 - next.index) as usize,
            };
            return false;
        }
        true
    }
}
