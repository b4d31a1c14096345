//! The write-ahead log that all Raft groups of a node share, and its sync marker.
//!
//! # Guarantees
//!
//! - [`Log::write`] stores its commands atomically, as one record. It also syncs the watermark's file: at
//!   the same time with a copy of a small record, and after a large one with its sequence. So damage
//!   to the segment of a write that succeeded is repaired or detected, and never passes for a torn write.
//! - [`Log::open`] returns the result of every write that succeeded, or reports that it cannot be
//!   sure: it then marks each replica as recovering, durably, before it returns.
//! - Corrupt, misplaced and outdated bytes are never returned, nor taken for the end of the log.
//! - A lost record affects only the groups that still needed it, if later records can show which.
//!
//! The log is a chain of segments. The oldest is reused once its entries are truncated. If the log
//! is mostly garbage, each write also copies some of the oldest live entries forward, so that an
//! idle group cannot keep segments in use. The log is read at start, and by a scrubber, after
//! which a damaged segment is relocated in the same way. So is every segment in an erasure.
#![warn(missing_docs)]

mod digest;
mod error;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod marker;
mod pool;
mod record;
mod recovery;
mod replay;
mod scrubber;
mod segment;
mod tail_copy;
mod version1;
mod watermark;

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use jovial_core::replica::{GroupLog, GroupWrite, LogCommand, Trust};
use jovial_types::{GroupId, NodeId};

use crate::error::IoContext;
pub use crate::error::LogError;
use crate::marker::{Marker, SyncPoint};
use crate::pool::{SegmentFile, SegmentPool, delete_damaged_file, sync_directory};
use crate::record::{ALIGNMENT_BYTES, FileKey, Header, Operation, RecordBuilder};
use crate::recovery::recover_log;
use crate::scrubber::{DEFAULT_SCRUB_INTERVAL, Scrubber};
use crate::segment::Segment;
pub use crate::tail_copy::SyncMode;
use crate::tail_copy::{CopyWriter, MAX_COPY_BYTES, SECTOR_BYTES};
use crate::watermark::{CopyLocation, Watermark};

/// The default directory of [`LogConfig::marker_path`].
pub const DEFAULT_MARKER_DIRECTORY: &str = "/dev/shm";
/// The size of the segments of [`Log::open`].
const SEGMENT_BYTES: usize = 8 << 20;
/// Entries are relocated when the segments in use exceed twice the live entries by this many.
const SLACK_SEGMENT_COUNT: usize = 4;
/// A write relocates as much as it appends, and at least this much.
const MIN_RELOCATION_BYTES: usize = 32 << 10;
/// A write relocates at least this much while a segment is damaged.
const MIN_REPAIR_BYTES: usize = 1 << 20;
/// A rewrite skips this many sequences, so that records that could not be read are obsolete if they
/// become readable again.
const REWRITE_SEQUENCE_GAP: u64 = 1 << 32;
const PAGE_BYTES: usize = 4096;

/// Where a log is stored.
#[derive(Clone, Debug)]
pub struct LogConfig {
    /// A directory for the log alone. It is created if it is missing.
    pub directory: PathBuf,
    /// A file on a memory file system, outside the data directory. Its name must depend on the
    /// node alone: a marker per copy of the log would still vouch for a copy that was superseded.
    pub marker_path: PathBuf,
    /// The pause between the scrubber's passes.
    pub scrub_interval: Duration,
    cluster_id: u64,
    node: NodeId,
}

impl LogConfig {
    /// Checksums cover `cluster_id` and `node`, so the files of another node are never read.
    pub fn new(directory: PathBuf, marker_directory: &Path, cluster_id: u64, node: NodeId) -> Self {
        let marker_path = marker_directory.join(format!("jovial-{cluster_id}-{node}.marker"));
        Self { directory, marker_path, scrub_interval: DEFAULT_SCRUB_INTERVAL, cluster_id, node }
    }

    fn get_file_key(&self, path: &Path) -> FileKey {
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        FileKey::new(self.cluster_id, self.node.0.into(), name)
    }
}

/// What [`Log::open`] found.
pub struct OpenedLog {
    /// The log, ready for writing.
    pub log: Log,
    /// For `RestoredState::new`.
    pub groups: BTreeMap<GroupId, GroupLog>,
    /// The verdict on the disk. It is already durable in `groups`, where a group may have a worse one.
    pub trust: Trust,
}

/// The write-ahead log of one node.
pub struct Log {
    /// The contents, for relocation. The entries share their data with the replica hosts.
    groups: BTreeMap<GroupId, GroupLog>,
    digests: BTreeMap<GroupId, u64>,
    synced: SyncPoint,
    marker: Marker,
    watermark: Watermark,
    /// The header of the last synced record.
    last_header: Header,
    /// `None` during the first record, and if the disk had no space for copies at the start.
    copy_writer: Option<CopyWriter>,
    sync_mode: SyncMode,
    scrubber: Scrubber,
    /// The full segments that are still needed, the oldest first.
    sealed: VecDeque<Segment>,
    current: Segment,
    segment_bytes: usize,
    /// The number of sealed segments above which entries are relocated.
    sealed_limit: usize,
    record: RecordBuilder,
    has_failed: bool,
    corruption_count: u64,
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
        let mut recovered = recover_log(config)?;

        let sequence = recovered.last_sequence;
        let found = recovered.identity.map(|identity| SyncPoint { identity, sequence });
        let trust = match marker.assess_log(found) {
            _ if recovered.is_truncated => Trust::Stale,
            Trust::Unverified if recovered.has_unreadable_bytes || recovered.is_end_unknown => {
                Trust::Stale
            }
            trust => trust,
        };
        for log in recovered.groups.values_mut() {
            log.state.trust = log.state.trust.max(trust);
        }
        // A new identity keeps another image of this log from passing for its continuation.
        let identity =
            recovered.identity.filter(|_| trust == Trust::Trusted).unwrap_or_else(rand::random);
        let sequence = sequence + if recovered.needs_rewrite { REWRITE_SEQUENCE_GAP } else { 0 };
        let (damaged_files, free_files): (Vec<_>, _) =
            recovered.free_files.into_iter().partition(|file| file.is_damaged);
        let mut pool = SegmentPool::new(config, segment_bytes, free_files);
        let watermark = Watermark::open(config)?;
        let scrubber = Scrubber::start(config.scrub_interval);
        let mut log = Log {
            groups: recovered.groups,
            digests: BTreeMap::new(),
            synced: SyncPoint { identity, sequence },
            marker,
            watermark,
            last_header: Header::default(),
            copy_writer: None,
            sync_mode: SyncMode::TwoThreads,
            scrubber: scrubber.with_path("start the scrubber of", directory)?,
            sealed: recovered.live_segments,
            // A new segment, so that nothing is ever appended after a torn record.
            current: Segment::new(pool.take_or_create_file()?, sequence + 1),
            segment_bytes,
            sealed_limit: 0,
            record: RecordBuilder::default(),
            has_failed: false,
            corruption_count: recovered.is_corrupt.into(),
            pool,
            _lock: lock,
        };
        log.record.start();
        let mut released = damaged_files;
        if recovered.needs_rewrite {
            released.extend(log.sealed.drain(..).map(|segment| segment.file));
        }
        log.start_segment();
        for (group, group_log) in log.groups.iter().filter(|_| recovered.needs_rewrite) {
            log.record.push(&Operation::Relocate(*group, group_log.entries.as_slice().into()));
            log.current.add_entries(*group, &group_log.entries);
        }
        log.sync_record(released)?;
        log.copy_writer = CopyWriter::start(&log.watermark)
            .inspect_err(|error| tracing::warn!(%error, "the log syncs its two files in sequence"))
            .ok();
        recovered.lost_paths.iter().for_each(|path| delete_damaged_file(path));
        Ok(OpenedLog { groups: log.groups.clone(), log, trust })
    }

    /// Returns a random number that is drawn again at each start without [`Trust::Trusted`].
    pub fn identity(&self) -> u64 {
        self.synced.identity
    }

    /// Sets the mode of later writes, which is [`SyncMode::TwoThreads`] at first.
    pub fn set_sync_mode(&mut self, mode: SyncMode) {
        self.sync_mode = mode;
    }

    /// Writes `commands` as one record, then updates the sync marker and the watermark. After an
    /// error, every call fails.
    pub fn write(&mut self, commands: &[LogCommand]) -> Result<(), LogError> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(LogError::Closed);
        }
        self.advance_scrub();
        self.record.start();
        // The margin lets most records end inside the allocated space. Without a spare file, the segment grows.
        let is_full = self.current.end_offset >= self.segment_bytes - self.segment_bytes / 32;
        let next_file = match is_full || self.current.file.is_damaged {
            true => self.pool.take_file(),
            false if self.current.file.needs_erasure => self.pool.take_erased_file(),
            false => None,
        };
        if let Some(file) = next_file {
            let full =
                std::mem::replace(&mut self.current, Segment::new(file, self.synced.sequence + 1));
            self.sealed.push_back(full);
            self.start_segment();
        }
        for write in commands.iter().flat_map(|command| &command.writes) {
            let log = self.groups.entry(write.group).or_default();
            log.apply_write(write);
            self.digests.insert(write.group, self.record.push_write(write, log));
            self.current.add_entries(write.group, &write.entries);
        }
        self.sync_record(Vec::new())?;
        self.has_failed = false;
        Ok(())
    }

    /// Starts to remove from the disk the bytes of all entries that are truncated or replaced by now.
    /// After an error, every write fails.
    pub fn begin_erasure(&mut self) -> Result<(), LogError> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(LogError::Closed);
        }
        let segments = self.sealed.iter_mut().chain([&mut self.current]);
        segments.for_each(|segment| segment.file.needs_erasure = true);
        self.pool.begin_erasure();
        // A short tail copy leaves the later sectors of a longer one.
        self.watermark.write(self.last_header)?;
        let Watermark { file, path, .. } = &self.watermark;
        match &mut self.copy_writer {
            Some(writer) => *writer = CopyWriter::start(&self.watermark)?,
            None => file.set_len(SECTOR_BYTES as u64).with_path("truncate", path)?,
        }
        self.has_failed = false;
        Ok(())
    }

    /// Returns whether the erasure is complete. It needs calls of [`Log::write`], which may have no
    /// commands, to relocate the live entries.
    pub fn advance_erasure(&mut self) -> Result<bool, LogError> {
        let mut segments = self.sealed.iter().chain([&self.current]);
        let is_complete =
            self.pool.advance_erasure()? && !segments.any(|segment| segment.file.needs_erasure);
        if is_complete && let Some(directory) = self.watermark.path.parent() {
            sync_directory(directory)?;
        }
        Ok(is_complete)
    }

    /// Returns how often opening and scrubbing have found damage.
    pub fn corruption_count(&self) -> u64 {
        self.corruption_count
    }

    /// Marks a segment that the scrubber found damaged, and gives the scrubber its next one.
    fn advance_scrub(&mut self) {
        if let Some(first_sequence) = self.scrubber.take_damaged_segment()
            && let Some(segment) = (self.sealed.iter_mut().chain([&mut self.current]))
                .find(|segment| segment.sequences.start == first_sequence)
        {
            let path = segment.file.path.display();
            tracing::error!(%path, "a log segment is corrupt, and will be rewritten from memory");
            self.corruption_count += u64::from(!segment.file.is_damaged);
            segment.file.is_damaged = true;
        }
        let sealed = self.sealed.iter().map(|segment| segment.to_scrub_target(true));
        let current = std::iter::once_with(|| self.current.to_scrub_target(false));
        self.scrubber.schedule(self.synced.sequence, sealed.chain(current));
    }

    /// Begins the first record of `current`. It repeats all state, so that only entries keep older segments in use.
    fn start_segment(&mut self) {
        for (&group, log) in &self.groups {
            let write =
                GroupWrite { group, is_reset: false, entries: Vec::new(), state: log.state };
            self.digests.insert(group, self.record.push_write(&write, log));
        }
        let live_bytes: usize =
            self.sealed.iter().map(|segment| segment.estimate_live_bytes(&self.groups)).sum();
        self.sealed_limit = 2 * live_bytes / self.segment_bytes + SLACK_SEGMENT_COUNT;
    }

    /// Adds relocated entries to the record, and moves the files that it makes unnecessary to `released`.
    fn release_segments(&mut self, released: &mut Vec<SegmentFile>) {
        let must_relocate = self.sealed.len() > self.sealed_limit
            || self.pool.is_short_of_space()
            || self.sealed.iter().any(|segment| segment.file.needs_erasure);
        let mut budget_bytes = if self.sealed.iter().any(|segment| segment.file.is_damaged) {
            self.record.len().max(MIN_REPAIR_BYTES)
        } else if must_relocate {
            self.record.len().max(MIN_RELOCATION_BYTES)
        } else {
            0
        };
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
        let header = Header {
            sequence: self.synced.sequence + 1,
            first_live_sequence: self.sealed.front().unwrap_or(&self.current).sequences.start,
            identity: self.synced.identity,
            digest: self.digests.values().copied().fold(0, u64::wrapping_add),
        };
        let (SegmentFile { file, path, key, .. }, offset) =
            (&self.current.file, self.current.end_offset);
        let record_bytes = self.record.len();
        let end_offset = (offset + record_bytes).next_multiple_of(ALIGNMENT_BYTES);
        // Writing up to the end of the page spares the kernel from reading the page first.
        let padded_bytes = end_offset.next_multiple_of(PAGE_BYTES) - offset;
        let bytes = self.record.finish(header, *key, offset, padded_bytes);
        // Restoring a record beyond the allocated space could fail on a full disk.
        let fits = record_bytes <= MAX_COPY_BYTES && end_offset <= self.segment_bytes;
        let mut copy_writer = self.copy_writer.as_mut().filter(|_| fits);
        if let Some(writer) = &mut copy_writer {
            let location =
                CopyLocation { key: *key, offset: offset as u32, byte_count: record_bytes as u32 };
            writer.begin_write(self.last_header, location, &bytes[..record_bytes], self.sync_mode);
        }
        let written = file.write_all_at(bytes, offset as u64).with_path("write", path);
        let synced = written.and_then(|()| file.sync_data().with_path("sync", path));
        // Also after a failure, so that no write outlasts the directory's lock.
        let copied = copy_writer.map(CopyWriter::finish_write).transpose();
        synced?;
        let has_copy = copied.with_path("sync", &self.watermark.path)?.is_some();
        (self.synced.sequence, self.last_header) = (header.sequence, header);
        (self.current.sequences.end, self.current.end_offset) = (header.sequence + 1, end_offset);
        self.marker.write(self.synced)?;
        match has_copy {
            true => self.watermark.write_unsynced(header)?,
            false => self.watermark.write(header)?,
        }
        released.into_iter().for_each(|file| self.pool.release_file(file));
        self.pool.replenish();
        Ok(())
    }
}
