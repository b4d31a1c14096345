//! Immutable batch files: a header, the sections of each run, and a directory of the runs.
//!
//! An owner has up to two runs in a file. Its *base* run has the sum of the updates at or below its
//! since, at `Timestamp::MIN`. Its *history* run has the later updates.

mod key_index;
mod section;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use jovial_types::{CollectionId, GroupId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::key_index::{KeyIndex, RangeLocation, SummaryBuilder};
pub(crate) use self::section::{
    BlockReplacements, DamagedBlock, Section, SectionReader, SectionWriter,
};
use crate::edits::Owner;
use crate::error::Result;
use crate::file_store::{FileId, FileStore, FileWriter, StoredFile};
use crate::frame::{self, FrameHandle, Magic};
use crate::prefetch::prefetch_value;
use crate::update::{TimeBounds, View};

const MAGIC: Magic = *b"JVLBATCH";

/// Updates of one owner, with a section for each view that is worth its space.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub owner: Owner,
    pub bounds: TimeBounds,
    /// The size of the updates with a negative diff, which probably cancel others.
    pub retraction_bytes: u64,
    pub by_key: Section,
    /// Present if the run has several timestamps and is too large to sort in memory.
    pub by_time: Option<Box<Section>>,
    /// Present if many of the run's updates cancel each other.
    pub net: Option<Box<Section>>,
}

impl Run {
    /// Returns the section that has `view`, if any does.
    pub fn get_section(&self, view: View) -> Option<&Section> {
        match view {
            View::Net => self.net.as_deref().or(Some(&self.by_key)),
            View::Time if !self.bounds.is_single() => self.by_time.as_deref(),
            View::Key | View::Time => Some(&self.by_key),
        }
    }

    fn list_sections(&self) -> impl Iterator<Item = &Section> {
        [Some(&self.by_key), self.by_time.as_deref(), self.net.as_deref()].into_iter().flatten()
    }

    pub fn byte_count(&self) -> u64 {
        let sections = self.by_time.as_deref().into_iter().chain(self.net.as_deref());
        self.by_key.byte_count + sections.map(|section| section.byte_count).sum::<u64>()
    }
}

/// Returns whether `runs` are in order, and could be the directory of a file of `file_bytes`.
fn is_valid_directory(runs: &[Run], file_bytes: u64) -> bool {
    let is_valid_run = |run: &Run| {
        run.list_sections().all(|section| section.is_valid(file_bytes))
            && run.bounds.min <= run.bounds.max
            && run.retraction_bytes <= run.by_key.byte_count
    };
    runs.is_sorted_by_key(|run| run.owner)
        && runs.iter().all(is_valid_run)
        && runs.iter().map(Run::byte_count).fold(0, u64::saturating_add) <= file_bytes
}

/// What a manifest records to open a batch file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BatchLocation {
    pub id: FileId,
    /// The file's last frame.
    pub directory: FrameHandle,
}

/// A drop makes a new instance for the same file, and earlier readers keep theirs.
#[derive(Clone)]
pub(crate) struct BatchFile {
    pub file: Arc<StoredFile>,
    /// Sorted by owner.
    pub runs: Arc<[Run]>,
    /// The indexes of each collection's runs. A binary search would miss the CPU's cache ten times.
    collection_runs: Arc<FxHashMap<CollectionId, Range<u32>>>,
    pub max_timestamp: Timestamp,
    /// The bytes of dropped runs, sorted and disjoint. They may be holes, so nothing verifies them.
    pub dropped_ranges: Vec<Range<u64>>,
    directory: FrameHandle,
    /// Has one reference for each instance.
    instance_counter: Arc<()>,
}

impl BatchFile {
    /// Reads the header and the directory.
    pub fn open(file: Arc<StoredFile>, directory: FrameHandle) -> Result<Arc<Self>> {
        let path = file.store.get_path(file.name());
        frame::check_header(&file.read_frame(FrameHandle::HEADER)?, &MAGIC, &path)?;
        let runs: Vec<Run> = postcard::from_bytes(&file.read_frame(directory)?)
            .map_err(|error| file.describe_corruption(format!("malformed directory: {error}")))?;
        if !is_valid_directory(&runs, directory.offset) {
            return Err(file.describe_corruption("inconsistent directory".into()));
        }
        Ok(Self::new(file, runs, directory))
    }

    fn new(file: Arc<StoredFile>, runs: Vec<Run>, directory: FrameHandle) -> Arc<Self> {
        let max_timestamp = runs.iter().map(|run| run.bounds.max).max().unwrap_or_default();
        let mut collection_runs = FxHashMap::default();
        for (index, run) in (0..).zip(&runs) {
            if let Owner::Collection(collection) = run.owner {
                collection_runs.entry(collection).or_insert(index..index).end += 1;
            }
        }
        Arc::new(Self {
            file,
            runs: runs.into(),
            collection_runs: collection_runs.into(),
            max_timestamp,
            dropped_ranges: Vec::new(),
            directory,
            instance_counter: Arc::default(),
        })
    }

    /// Returns the file with the runs of `owners` dropped, which must include all that were before.
    pub fn drop_owners(self: &Arc<Self>, owners: &BTreeSet<Owner>) -> Arc<Self> {
        let ranges = if owners.is_empty() { None } else { self.locate_owners(owners) };
        let Some(dropped_ranges) = ranges.filter(|ranges| *ranges != self.dropped_ranges) else {
            return self.clone();
        };
        Arc::new(Self { dropped_ranges, ..Self::clone(self) })
    }

    /// Returns the byte ranges of `owners`, with adjacent ones joined. Returns `None` unless the
    /// directory proves that each owner's frames exactly fill the range after the previous owner's.
    fn locate_owners(&self, owners: &BTreeSet<Owner>) -> Option<Vec<Range<u64>>> {
        let (mut ranges, mut start) = (Vec::<Range<u64>>::new(), FrameHandle::HEADER.end());
        for runs in self.runs.chunk_by(|left, right| left.owner == right.owner) {
            let end = start + runs.iter().map(Run::byte_count).sum::<u64>();
            let sections = runs.iter().flat_map(Run::list_sections);
            if sections.map(Section::compute_end_offset).max() != Some(end) {
                return None;
            }
            if owners.contains(&runs[0].owner) {
                let previous = ranges.pop_if(|previous| previous.end == start);
                ranges.push(previous.map_or(start, |previous| previous.start)..end);
            }
            start = end;
        }
        (start == self.directory.offset).then_some(ranges)
    }

    /// Returns whether every reader of the file has these `dropped_ranges`.
    pub fn is_only_instance(&self) -> bool {
        Arc::strong_count(&self.instance_counter) == 1
    }

    pub fn count_dropped_bytes(&self) -> u64 {
        self.dropped_ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns the dropped ranges that overlap `range`.
    pub fn find_dropped_ranges(&self, range: Range<u64>) -> &[Range<u64>] {
        let ranges = &self.dropped_ranges;
        let later = &ranges[ranges.partition_point(|dropped| dropped.end <= range.start)..];
        &later[..later.partition_point(|dropped| dropped.start < range.end)]
    }

    /// Verifies the frames from `offset`, and skips the dropped ranges, until one of either ends at
    /// or after `target`. Returns that end.
    pub fn verify_through(&self, mut offset: u64, target: u64) -> Result<u64> {
        let size = self.size();
        let target = target.min(size);
        while offset < target {
            offset = match self.find_dropped_ranges(offset..target).first() {
                Some(dropped) if dropped.start <= offset => dropped.end,
                dropped => {
                    self.file.verify_frames(offset..dropped.map_or(target, |it| it.start), size)?
                }
            };
        }
        Ok(offset)
    }

    /// Returns the offset and the bytes of the header and of the directory, encoded from memory.
    pub fn encode_metadata_frames(&self) -> [(u64, Vec<u8>); 2] {
        let directory = postcard::to_stdvec(&self.runs).expect("runs are serializable");
        [(0, frame::encode_header(&MAGIC)), (self.directory.offset, directory)].map(
            |(offset, payload)| {
                let mut bytes = Vec::new();
                frame::append_frame(&mut bytes, self.file.salt, offset, &payload);
                (offset, bytes)
            },
        )
    }

    pub fn location(&self) -> BatchLocation {
        BatchLocation { id: self.file.id, directory: self.directory }
    }

    pub fn size(&self) -> u64 {
        self.directory.end()
    }

    /// Returns the indexes of the runs of `owner`.
    pub fn find_runs(&self, owner: Owner) -> Range<usize> {
        if let Owner::Collection(collection) = owner {
            let range = self.collection_runs.get(&collection);
            return range.map_or(0..0, |range| range.start as usize..range.end as usize);
        }
        let start = self.runs.partition_point(|run| run.owner < owner);
        start..start + self.runs[start..].iter().take_while(|run| run.owner == owner).count()
    }

    /// Starts to load the runs at `run_indexes`, and what `prefetch_summaries` needs.
    pub fn prefetch_runs(&self, run_indexes: Range<usize>) {
        prefetch_value(&self.runs[run_indexes.clone()]);
        self.file.key_index.read().iter().for_each(|it| it.prefetch_offsets(run_indexes.clone()));
    }

    /// Starts to load what `locate_range` needs.
    pub fn prefetch_summaries(&self, run_indexes: Range<usize>) {
        if let Some(index) = &*self.file.key_index.read() {
            run_indexes.for_each(|run_index| index.prefetch_summary(run_index));
        }
    }

    /// Locates `start..end` in `by_key` of the run at `run_index`, if the key index has that run.
    pub fn locate_range(
        &self,
        run_index: usize,
        start: &[u8],
        end: &[u8],
    ) -> Option<RangeLocation> {
        let index = self.file.key_index.read();
        if index.is_none() {
            self.file.unindexed_seek_count.fetch_add(1, Relaxed);
        }
        index.as_ref()?.locate_range(run_index, start, end)
    }
}

/// Dropping it before `finish` deletes the file.
pub(crate) struct BatchWriter {
    pub output: FileWriter,
    runs: Vec<Run>,
    key_index: KeyIndex,
}

impl BatchWriter {
    pub fn create(store: &Arc<FileStore>, group: GroupId) -> Result<Self> {
        let mut output = store.create_file(group)?;
        output.append_frame(&frame::encode_header(&MAGIC))?;
        let key_index = KeyIndex::new(store.tuning.get_file_index_bytes());
        Ok(Self { output, runs: Vec::new(), key_index })
    }

    /// Adds to the directory a run whose sections were written to `output`, and clears its `summary`.
    pub fn add_run(&mut self, run: Run, summary: &mut SummaryBuilder) {
        let previous = self.runs.last().map(|previous| previous.owner);
        assert!(previous <= Some(run.owner), "unsorted runs: {previous:?}, {:?}", run.owner);
        self.runs.push(run);
        self.key_index.add_run(summary);
    }

    /// Syncs and returns the file, or deletes it if it has no runs.
    pub fn finish(mut self) -> Result<Option<Arc<BatchFile>>> {
        if self.runs.is_empty() {
            return Ok(None);
        }
        let directory = postcard::to_stdvec(&self.runs).expect("runs are serializable");
        let directory = self.output.append_frame(&directory)?;
        let file = self.output.finish()?;
        *file.key_index.write() = Some(self.key_index.finish());
        Ok(Some(BatchFile::new(file, self.runs, directory)))
    }
}
