//! Immutable batch files: a header, the sections of each run, and a directory of the runs.
//!
//! An owner has up to two runs in a file. Its *base* run has the sum of the updates at or below its
//! since, at `Timestamp::MIN`. Its *history* run has the later updates.

mod section;

use std::ops::Range;
use std::sync::Arc;

use jovial_types::{GroupId, Timestamp};
use serde::{Deserialize, Serialize};

pub(crate) use self::section::{Section, SectionReader, SectionWriter};
use crate::edits::Owner;
use crate::error::Result;
use crate::file_store::{FileId, FileStore, FileWriter, StoredFile};
use crate::frame::{self, FrameHandle, Magic};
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

    pub fn byte_count(&self) -> u64 {
        let sections = self.by_time.as_deref().into_iter().chain(self.net.as_deref());
        self.by_key.byte_count + sections.map(|section| section.byte_count).sum::<u64>()
    }
}

/// Returns whether `runs` are in order, and could be the directory of a file of `file_bytes`.
fn is_valid_directory(runs: &[Run], file_bytes: u64) -> bool {
    let is_valid_run = |run: &Run| {
        let mut sections =
            [Some(&run.by_key), run.by_time.as_deref(), run.net.as_deref()].into_iter().flatten();
        sections.all(|section| section.is_valid(file_bytes))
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

pub(crate) struct BatchFile {
    pub file: Arc<StoredFile>,
    /// Sorted by owner.
    pub runs: Box<[Run]>,
    pub max_timestamp: Timestamp,
    directory: FrameHandle,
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
        Arc::new(Self { file, runs: runs.into(), max_timestamp, directory })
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
        let start = self.runs.partition_point(|run| run.owner < owner);
        start..start + self.runs[start..].iter().take_while(|run| run.owner == owner).count()
    }
}

/// Dropping it before `finish` deletes the file.
pub(crate) struct BatchWriter {
    pub output: FileWriter,
    runs: Vec<Run>,
}

impl BatchWriter {
    pub fn create(store: &Arc<FileStore>, group: GroupId) -> Result<Self> {
        let mut output = store.create_file(group)?;
        output.append_frame(&frame::encode_header(&MAGIC))?;
        Ok(Self { output, runs: Vec::new() })
    }

    /// Adds to the directory a run whose sections were written to `output`.
    pub fn add_run(&mut self, run: Run) {
        let previous = self.runs.last().map(|previous| previous.owner);
        assert!(previous <= Some(run.owner), "unsorted runs: {previous:?}, {:?}", run.owner);
        self.runs.push(run);
    }

    /// Syncs and returns the file, or deletes it if it has no runs.
    pub fn finish(mut self) -> Result<Option<Arc<BatchFile>>> {
        if self.runs.is_empty() {
            return Ok(None);
        }
        let directory = postcard::to_stdvec(&self.runs).expect("runs are serializable");
        let directory = self.output.append_frame(&directory)?;
        Ok(Some(BatchFile::new(self.output.finish()?, self.runs, directory)))
    }
}
