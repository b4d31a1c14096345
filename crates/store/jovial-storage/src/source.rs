//! The immutable pieces of a collection that reads and merges combine.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use jovial_types::{KeyRange, Timestamp};

use crate::batch::{BatchFile, BlockReplacements, RangeLocation, SectionReader};
use crate::cursor::Cursor;
use crate::error::Result;
use crate::file_store::CacheKey;
use crate::frame::FrameHandle;
use crate::segment::{Index, Segment};
use crate::update::{Order, TimeBounds, Update, View};

#[derive(Clone)]
enum Storage {
    Segment(Arc<Segment>),
    Run { batch: Arc<BatchFile>, run_index: usize, replacements: BlockReplacements },
}

/// A memtable segment or a run of a batch file.
#[derive(Clone)]
pub(crate) struct Source {
    storage: Storage,
    /// The commit timestamp, if the rows are stored under a stage without their own.
    timestamp: Option<Timestamp>,
}

enum ExtentInput<'a> {
    Entries(&'a Segment, &'a Index),
    Blocks(SectionReader),
}

/// Consecutive updates of a source, in key order.
pub(crate) struct Extent<'a> {
    pub byte_count: u64,
    /// The indexes of its entries or blocks.
    positions: Range<usize>,
    input: ExtentInput<'a>,
}

impl Extent<'_> {
    /// Returns the key at about `fraction` of an extent that is not empty.
    pub fn find_key(&mut self, fraction: f64) -> Result<Vec<u8>> {
        let distance = fraction * self.positions.len() as f64;
        let position = (self.positions.start + distance as usize).min(self.positions.end - 1);
        match &mut self.input {
            ExtentInput::Entries(segment, index) => Ok(segment
                .decode_entry(index.entries[position])
                .resolve(segment.buffer())
                .key
                .to_vec()),
            ExtentInput::Blocks(reader) => reader.read_key(position, distance.fract()),
        }
    }
}

impl Source {
    pub fn from_segment(segment: Arc<Segment>, timestamp: Option<Timestamp>) -> Self {
        Self { storage: Storage::Segment(segment), timestamp }
    }

    pub fn from_run(batch: Arc<BatchFile>, run_index: usize, timestamp: Option<Timestamp>) -> Self {
        Self { storage: Storage::Run { batch, run_index, replacements: None }, timestamp }
    }

    /// Returns a reader of a run's stored blocks in key order, and the bounds of their timestamps.
    pub fn open_key_section(&self) -> Option<(SectionReader, TimeBounds)> {
        let Storage::Run { batch, run_index, .. } = &self.storage else { return None };
        let run = &batch.runs[*run_index];
        Some((SectionReader::new(batch.file.clone(), run.by_key), run.bounds))
    }

    /// Makes the cursors of this source read `payload` instead of a block of `open_key_section`.
    pub fn replace_block(&mut self, handle: FrameHandle, payload: Bytes) {
        if let Storage::Run { replacements, .. } = &mut self.storage {
            Arc::make_mut(replacements.get_or_insert_default()).insert(handle.offset, payload);
        }
    }

    pub fn bounds(&self) -> TimeBounds {
        match (self.timestamp, &self.storage) {
            (Some(timestamp), _) => TimeBounds { min: timestamp, max: timestamp },
            (None, Storage::Segment(segment)) => segment.bounds,
            (None, Storage::Run { batch, run_index, .. }) => batch.runs[*run_index].bounds,
        }
    }

    /// Returns about the size of its updates, in one order.
    pub fn row_bytes(&self) -> u64 {
        match &self.storage {
            Storage::Segment(segment) => segment.row_bytes() as u64,
            Storage::Run { batch, run_index, .. } => batch.runs[*run_index].by_key.byte_count,
        }
    }

    /// Returns about the size of its updates at `timestamp`, without reading them. A run that is
    /// sorted in memory counts as empty.
    pub fn estimate_timestamp_bytes(&self, timestamp: Timestamp) -> Result<u64> {
        match &self.storage {
            _ if !self.bounds().contains(timestamp) => Ok(0),
            _ if self.bounds().is_single() => Ok(self.row_bytes()),
            Storage::Segment(segment) => {
                let writes = segment.list_writes().filter(|write| write.0 == timestamp);
                Ok(writes.map(|(_, rows)| rows.len() as u64).sum())
            }
            Storage::Run { batch, run_index, .. } => {
                let Some(section) = &batch.runs[*run_index].by_time else { return Ok(0) };
                SectionReader::new(batch.file.clone(), **section)
                    .estimate_timestamp_bytes(timestamp)
            }
        }
    }

    /// Returns the part of `view`, which is in key order, that has the keys of `range`.
    pub fn locate_range(&self, view: View, range: &KeyRange) -> Result<Extent<'_>> {
        Ok(match &self.storage {
            Storage::Segment(segment) => {
                let index = segment.get_index(view);
                let seek = |key| segment.seek(index, &Update { key, ..Update::default() });
                let end = range.end.as_deref().map_or(index.entries.len(), seek);
                let positions = seek(&range.start)..end;
                let byte_count =
                    self.row_bytes() * positions.len() as u64 / index.entries.len().max(1) as u64;
                Extent { byte_count, positions, input: ExtentInput::Entries(segment, index) }
            }
            Storage::Run { batch, run_index, .. } => {
                let run = &batch.runs[*run_index];
                let section = run.get_section(view).unwrap_or(&run.by_key);
                let mut reader = SectionReader::new(batch.file.clone(), *section);
                let positions = reader.locate_blocks(range)?;
                let byte_count = reader.estimate_bytes(positions.len());
                Extent { byte_count, positions, input: ExtentInput::Blocks(reader) }
            }
        })
    }

    /// Returns the bytes that a cursor on `view` must sort before its first update.
    pub fn count_unindexed_bytes(&self, view: View) -> usize {
        match &self.storage {
            Storage::Segment(segment) if !segment.has_index(view) => segment.row_bytes(),
            _ => 0,
        }
    }

    /// Returns the size of a source in memory, and `None` for one on disk.
    pub fn memory_bytes(&self) -> Option<usize> {
        match &self.storage {
            Storage::Segment(segment) => Some(segment.row_bytes()),
            Storage::Run { .. } => None,
        }
    }

    /// Returns the bytes that `narrow_to_keys` passes over.
    pub fn count_filtered_bytes(&self) -> usize {
        match &self.storage {
            Storage::Segment(segment) => segment.count_filtered_bytes(),
            Storage::Run { .. } => 0,
        }
    }

    /// Returns a source with at least the rows whose keys are in `range` and satisfy `is_selected`,
    /// or `None` if there is no such row.
    pub fn narrow_to_keys(
        &self,
        range: Range<&[u8]>,
        is_selected: impl Fn(&[u8]) -> bool,
        order: Order,
    ) -> Option<Cow<'_, Self>> {
        let Storage::Segment(segment) = &self.storage else { return Some(Cow::Borrowed(self)) };
        match segment.select_keys(range, is_selected, order) {
            None => Some(Cow::Borrowed(self)),
            Some(selected) if selected.row_bytes() == 0 => None,
            Some(selected) => Some(Cow::Owned(Self::from_segment(selected.into(), self.timestamp))),
        }
    }

    /// Returns a cursor on the first update of `view` that is not below `start`, if there is one.
    pub fn open_cursor(&self, view: View, start: Option<Update<'_>>) -> Result<Option<Cursor>> {
        self.open_cursor_until(view, start, None, false)
    }

    /// Like `open_cursor`, but may return `None` if that update's key is not below `end_key`, which
    /// needs a `view` in key order. With `is_cache_only`, the cursor fails instead of reading the disk.
    pub fn open_cursor_until(
        &self,
        view: View,
        start: Option<Update<'_>>,
        end_key: Option<&[u8]>,
        is_cache_only: bool,
    ) -> Result<Option<Cursor>> {
        let bounds = self.bounds();
        // The stored timestamps may differ from `bounds`, so a seek in key order ignores them.
        let ignore_time = |start| Update { timestamp: Timestamp::MIN, ..start };
        let skips_rows = |start: &Update<'_>| start.key.len() + start.value.len() > 0;
        let (view, start) = match (view, start) {
            (View::Time, Some(start)) if start.timestamp > bounds.max => return Ok(None),
            (View::Time, _) => {
                let start = start.filter(|start| start.timestamp >= bounds.min);
                if bounds.is_single() { (View::Key, start.map(ignore_time)) } else { (view, start) }
            }
            _ => (view, start.filter(skips_rows).map(ignore_time)),
        };
        let cursor = match &self.storage {
            Storage::Segment(segment) => Cursor::open_segment(segment.clone(), view, start),
            Storage::Run { batch, run_index, replacements } => {
                open_run(batch, *run_index, replacements, (view, start, end_key), is_cache_only)?
            }
        };
        Ok(cursor.map(|cursor| cursor.with_timestamp(self.timestamp)))
    }
}

fn open_run(
    batch: &BatchFile,
    run_index: usize,
    replacements: &BlockReplacements,
    (view, start, end_key): (View, Option<Update<'_>>, Option<&[u8]>),
    is_cache_only: bool,
) -> Result<Option<Cursor>> {
    let run = &batch.runs[run_index];
    let create_reader = |section| SectionReader::new(batch.file.clone(), section);
    let Some(section) = run.get_section(view) else {
        let key = CacheKey::RunInTimeOrder(run.by_key.root.offset);
        let sorted = batch.file.get_or_load(key, || create_reader(run.by_key).sort_by_time())?;
        let mut reader = create_reader(run.by_key);
        let block = reader.seek_sorted(sorted, start.as_ref())?;
        reader.skip_to_end();
        return Cursor::open_blocks(block, reader, run.bounds, Order::Time, start);
    };
    let has_net_section = view == View::Net && run.net.is_some();
    // A later page may start among many blocks of one key, which the key index cannot tell apart.
    let Update { key, value, .. } = start.unwrap_or_default();
    let location = end_key
        .filter(|_| value.is_empty())
        .and_then(|end_key| batch.locate_range(run_index, key, end_key));
    if let Some(RangeLocation::Absent) = location {
        return Ok(None);
    }
    let mut reader = create_reader(*section);
    reader.replacements.clone_from(replacements);
    reader.is_cache_only = is_cache_only;
    match (location, &start) {
        (Some(RangeLocation::From(block_index, handle)), _) if !has_net_section => {
            reader.seek_to_block(block_index, handle)
        }
        (_, Some(start)) => reader.seek(view.order(), start)?,
        (_, None) => {}
    }
    if view != View::Time && end_key.is_none() {
        reader.cached_block_count = 0;
    }
    let bounds = if view == View::Net { TimeBounds::ALL } else { run.bounds };
    Cursor::open_blocks(Bytes::new(), reader, bounds, view.order(), start)
}
