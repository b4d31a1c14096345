//! The write-ahead log that all Raft groups of a node share, and its sync marker.
//!
//! # Guarantees
//!
//! - [`Log::write`] stores its commands atomically, with one write and one `fdatasync`.
//! - [`Log::open`] returns the result of every write that succeeded, or reports that it cannot be
//!   sure: it then marks each replica as recovering, durably, before it returns.
//! - Corrupt bytes are never returned.
//!
//! The log is a chain of segments. The oldest is reused once its entries are truncated. If the log
//! is mostly garbage, each write also copies some of the oldest live entries forward, so that an
//! idle group cannot keep segments in use. The log is read only at start.
#![warn(missing_docs)]

mod error;
mod marker;
mod pool;
mod record;
mod recovery;
mod segment;

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use jovial_core::replica::{GroupLog, GroupWrite, LogCommand, Trust};
use jovial_types::GroupId;

use crate::error::IoContext;
pub use crate::error::LogError;
use crate::marker::{Marker, SyncPoint};
use crate::pool::{SegmentFile, SegmentPool, sync_directory};
use crate::record::{ALIGNMENT_BYTES, Header, Operation, RecordBuilder};
use crate::recovery::recover_log;
use crate::segment::Segment;

/// The default directory of [`LogConfig::marker_path`].
pub const DEFAULT_MARKER_DIRECTORY: &str = "/dev/shm";
/// The size of the segments of [`Log::open`].
const SEGMENT_BYTES: usize = 8 << 20;
/// Entries are relocated when the segments in use exceed twice the live entries by this many.
const SLACK_SEGMENT_COUNT: usize = 4;
/// A write relocates as much as it appends, and at least this much.
const MIN_RELOCATION_BYTES: usize = 32 << 10;
const PAGE_BYTES: usize = 4096;

/// Where a log is stored.
#[derive(Clone, Debug)]
pub struct LogConfig {
    /// A directory for the log alone. It is created if it is missing.
    pub directory: PathBuf,
    /// A file on a memory file system, outside the data directory. Its name must depend on the
    /// node alone: a marker per copy of the log would still vouch for a copy that was superseded.
    pub marker_path: PathBuf,
}

/// What [`Log::open`] found.
pub struct OpenedLog {
    /// The log, ready for writing.
    pub log: Log,
    /// For `RestoredState::new`.
    pub groups: BTreeMap<GroupId, GroupLog>,
    /// The verdict on the disk. It is already durable in `groups`.
    pub trust: Trust,
}

/// The write-ahead log of one node.
pub struct Log {
    /// The contents, for relocation. The entries share their data with the replica hosts.
    groups: BTreeMap<GroupId, GroupLog>,
    synced: SyncPoint,
    marker: Marker,
    /// The full segments that are still needed, the oldest first.
    sealed: VecDeque<Segment>,
    current: Segment,
    salt: u64,
    offset: usize,
    segment_bytes: usize,
    /// The number of sealed segments above which entries are relocated.
    sealed_limit: usize,
    record: RecordBuilder,
    has_failed: bool,
    pool: SegmentPool,
    _lock: File,
}

impl Log {
    /// Opens or creates the log.
    pub fn open(config: &LogConfig) -> Result<OpenedLog, LogError> {
        Self::open_with_segment_size(config, SEGMENT_BYTES)
    }

    /// Opens or creates the log, with `segment_bytes` as the size of new segment files.
    pub fn open_with_segment_size(
        config: &LogConfig,
        segment_bytes: usize,
    ) -> Result<OpenedLog, LogError> {
        let directory = &config.directory;
        std::fs::create_dir_all(directory).with_path("create", directory)?;
        sync_directory(&directory.join(".."))?;
        let lock = File::open(directory).with_path("open", directory)?;
        lock.try_lock().with_path("lock the write-ahead log", directory)?;
        let marker = Marker::open(&config.marker_path)?;
        let mut recovered = recover_log(directory)?;

        let sequence = recovered.last_sequence;
        let found = recovered.identity.map(|identity| SyncPoint { identity, sequence });
        let trust = if recovered.is_corrupt { Trust::Stale } else { marker.assess_log(found) };
        for log in recovered.groups.values_mut() {
            log.state.trust = log.state.trust.max(trust);
        }
        // A new identity keeps another image of this log from passing for its continuation.
        let identity =
            recovered.identity.filter(|_| trust == Trust::Trusted).unwrap_or_else(rand::random);
        let mut pool = SegmentPool::new(directory, segment_bytes, recovered.free_files);
        let mut log = Log {
            groups: recovered.groups,
            synced: SyncPoint { identity, sequence },
            marker,
            sealed: recovered.live_segments,
            // A new segment, so that nothing is ever appended after a torn record.
            current: Segment::new(pool.take_or_create_file()?, sequence + 1),
            salt: 0,
            offset: 0,
            segment_bytes,
            sealed_limit: 0,
            record: RecordBuilder::default(),
            has_failed: false,
            pool,
            _lock: lock,
        };
        log.record.start();
        log.start_segment();
        let mut released = Vec::new();
        if recovered.is_corrupt {
            released.extend(log.sealed.drain(..).map(|segment| segment.file));
            for (group, group_log) in &log.groups {
                log.record.push(&Operation::Relocate(*group, group_log.entries.as_slice().into()));
                log.current.add_entries(*group, &group_log.entries);
            }
        }
        log.sync_record(released)?;
        Ok(OpenedLog { groups: log.groups.clone(), log, trust })
    }

    /// Writes `commands` with one sync, then updates the sync marker. After an error, every call fails.
    pub fn write(&mut self, commands: &[LogCommand]) -> Result<(), LogError> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(LogError::Closed);
        }
        self.record.start();
        // The margin lets most records end inside the allocated space. Without a spare file, the segment grows.
        if self.offset >= self.segment_bytes - self.segment_bytes / 32
            && let Some(file) = self.pool.take_file()
        {
            let full =
                std::mem::replace(&mut self.current, Segment::new(file, self.synced.sequence + 1));
            self.sealed.push_back(full);
            self.start_segment();
        }
        for write in commands.iter().flat_map(|command| &command.writes) {
            self.record.push(&Operation::Write(Cow::Borrowed(write)));
            self.groups.entry(write.group).or_default().apply_write(write);
            self.current.add_entries(write.group, &write.entries);
        }
        self.sync_record(Vec::new())?;
        self.has_failed = false;
        Ok(())
    }

    /// Begins the first record of `current`. It repeats all state, so that only entries keep older segments in use.
    fn start_segment(&mut self) {
        (self.salt, self.offset) = (rand::random::<u64>() | 1, 0);
        self.record.push(&Operation::Identity(self.synced.identity));
        for (&group, log) in &self.groups {
            let write =
                GroupWrite { group, is_reset: false, entries: Vec::new(), state: log.state };
            self.record.push(&Operation::Write(Cow::Owned(write)));
        }
        let live_bytes: usize =
            self.sealed.iter().map(|segment| segment.estimate_live_bytes(&self.groups)).sum();
        self.sealed_limit = 2 * live_bytes / self.segment_bytes + SLACK_SEGMENT_COUNT;
    }

    /// Adds relocated entries to the record, and moves the files that it makes unnecessary to `released`.
    fn release_segments(&mut self, released: &mut Vec<SegmentFile>) {
        let must_relocate = self.sealed.len() > self.sealed_limit || self.pool.is_short_of_space();
        let mut budget_bytes =
            if must_relocate { self.record.len().max(MIN_RELOCATION_BYTES) } else { 0 };
        while let Some(segment) = self.sealed.pop_front_if(|oldest| {
            oldest.relocate_entries(
                &self.groups,
                &mut budget_bytes,
                &mut self.record,
                &mut self.current,
            )
        }) {
            released.push(segment.file);
        }
    }

    fn sync_record(&mut self, mut released: Vec<SegmentFile>) -> Result<(), LogError> {
        self.release_segments(&mut released);
        let first_live_sequence = self.sealed.front().unwrap_or(&self.current).first_sequence;
        let header =
            Header { salt: self.salt, sequence: self.synced.sequence + 1, first_live_sequence };
        let end_offset = (self.offset + self.record.len()).next_multiple_of(ALIGNMENT_BYTES);
        // Writing up to the end of the page spares the kernel from reading the page first.
        let bytes =
            self.record.finish(header, end_offset.next_multiple_of(PAGE_BYTES) - self.offset);
        let SegmentFile { file, path } = &self.current.file;
        file.write_all_at(bytes, self.offset as u64).with_path("write", path)?;
        file.sync_data().with_path("sync", path)?;
        (self.offset, self.synced.sequence) = (end_offset, header.sequence);
        self.marker.write(self.synced)?;
        released.into_iter().for_each(|file| self.pool.release_file(file));
        self.pool.replenish();
        Ok(())
    }
}
