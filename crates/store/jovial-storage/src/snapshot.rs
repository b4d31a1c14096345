//! Transfers a version to another node, over a transport that the driver provides.
//!
//! 1. The sender sends a [`SnapshotOffer`], which lists the batch files.
//! 2. The receiver answers with a [`SnapshotProgress`]. Batch files are immutable, so what it kept
//!    of an interrupted transfer is valid in any later offer that lists the same file.
//! 3. The sender sends the missing [`SnapshotChunk`]s of each file, and then of the manifest.
//!
//! Both ends verify every live frame, so damage on the sender's disk is reported there. A *damaged
//! copy* is sent unverified instead, and is never installed: `salvage.rs` reads its intact blocks.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use jovial_core::storage::{DiskLevel, SnapshotId, StorageEvent};
use jovial_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveTask;
use crate::batch::BatchFile;
use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::file_store::{FileId, FileWriter};
use crate::file_system::DiskSpace;
use crate::frame::Salt;
use crate::group::Group;
use crate::holes::punch_dropped_ranges;
use crate::manifest::{DecodedManifest, encode_manifest};
use crate::policy;
use crate::salvage::keep_damaged_copy;
use crate::version::Version;

/// How long the files of an interrupted transfer are kept.
const RESUME_TIMEOUT: Duration = Duration::from_secs(600);
/// Far above the number of files at which a group refuses writes.
const MAX_OFFERED_FILE_COUNT: usize = 1024;
/// A snapshot frees space if it is smaller than the replica by one part in this many.
const MIN_SAVING_DIVISOR: u64 = 20;

/// The unit in which a damaged copy replaces unreadable bytes with zeros.
const PAGE_BYTES: usize = 4096;

/// The files of a snapshot. It is the sender's first message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotOffer {
    /// The group whose data it is.
    pub group: GroupId,
    /// As in `StorageCommand::SendSnapshot`.
    pub is_optional: bool,
    /// It answers `StorageCommand::SendDamagedCopy`.
    pub(crate) is_damaged: bool,
    /// The identifier, the salt and the size of each batch file.
    pub(crate) files: Vec<(FileId, Salt, u64)>,
}

impl SnapshotOffer {
    fn count_bytes(&self) -> u64 {
        self.files.iter().map(|(.., size)| *size).fold(0, u64::saturating_add)
    }
}

/// What the receiver already has. It is the answer to the offer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotProgress {
    /// For each offered file: the bytes received, and the end of the last complete frame in them.
    offsets: Vec<(u64, u64)>,
}

/// At most 1 MiB of one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotChunk {
    /// The index in the offer. The manifest follows the last batch file.
    pub(crate) file_index: usize,
    offset: u64,
    /// The bytes at that offset.
    pub data: Bytes,
    /// The file's dropped ranges that overlap `data`. They need not consist of frames.
    pub(crate) dropped_ranges: Vec<Range<u64>>,
}

/// The sending end of a transfer. It keeps the snapshot's files on disk.
pub struct SnapshotSource {
    shared: Arc<Shared>,
    group: Arc<Group>,
    generation: u64,
    version: Arc<Version>,
    is_damaged: bool,
    /// For each batch file: the bytes sent, and the end of the last verified frame.
    offsets: Vec<(u64, u64)>,
    /// The bytes of the manifest that were sent, and the rest. It is encoded on first use.
    manifest: Option<(u64, Bytes)>,
}

impl SnapshotSource {
    pub(crate) fn open(shared: Arc<Shared>, group: Arc<Group>, is_damaged: bool) -> Option<Self> {
        let state = group.state.lock();
        let unlisted_version =
            state.damaged_copies.unlisted_version.as_ref().filter(|_| is_damaged);
        let (generation, version) =
            (state.generation, unlisted_version.unwrap_or(&state.version).clone());
        if state.is_corrupt && !is_damaged || version.checkpoint.is_none() {
            return None;
        }
        drop(state);
        let offsets = vec![(0, 0); version.batches.len()];
        Some(Self { shared, group, generation, version, is_damaged, offsets, manifest: None })
    }

    /// Returns the message for [`crate::Engine::receive_snapshot`].
    pub fn offer(&self) -> SnapshotOffer {
        let files = self.version.batches.iter().map(|batch| &batch.file);
        let files = files.map(|batch| (batch.file.id, batch.file.salt, batch.size()));
        let (group, is_damaged) = (self.group.id, self.is_damaged);
        SnapshotOffer { group, is_optional: false, is_damaged, files: files.collect() }
    }

    /// Skips what the receiver has. Call it before the first `read_chunk`.
    pub fn resume_from(&mut self, progress: SnapshotProgress) {
        self.offsets.iter_mut().zip(progress.offsets).for_each(|(own, received)| *own = received);
    }

    /// Returns the next chunk, or `None` after the last. Blocks on I/O.
    pub fn read_chunk(&mut self) -> Result<Option<SnapshotChunk>> {
        self.check_remaining_size()?;
        let chunk = self.read_batch_chunk().inspect_err(|error| {
            self.shared.report_corruption(&self.group, self.generation, error);
        })?;
        Ok(chunk.or_else(|| self.read_manifest_chunk()))
    }

    /// Fails if a new snapshot would have less than half of the unsent bytes, as after a drop. The
    /// dropped rows could fill the receiver's disk. Each restart halves the size, so one transfer ends.
    fn check_remaining_size(&self) -> Result<()> {
        let files = self.version.batches.iter().zip(&self.offsets);
        let remaining_bytes: u64 =
            files.map(|(batch, offsets)| batch.file.size().saturating_sub(offsets.0)).sum();
        let state = self.group.state.lock();
        let current_bytes: u64 = state.version.batches.iter().map(|batch| batch.file.size()).sum();
        let can_restart = state.generation == self.generation && !state.is_corrupt;
        let limit_bytes = 2 * current_bytes + self.shared.store.tuning.snapshot_chunk_bytes;
        if can_restart && remaining_bytes > limit_bytes {
            return Err(StorageError::Aborted(format!(
                "a newer snapshot is smaller: remaining_bytes={remaining_bytes}, current_bytes={current_bytes}"
            )));
        }
        Ok(())
    }

    fn read_batch_chunk(&mut self) -> Result<Option<SnapshotChunk>> {
        let mut files = self.version.batches.iter().zip(&mut self.offsets).enumerate();
        let Some((file_index, (batch, (sent_bytes, verified_bytes)))) =
            files.find(|(_, (batch, offsets))| offsets.0 < batch.file.size())
        else {
            return Ok(None);
        };
        let (file, size, offset) = (&batch.file.file, batch.file.size(), *sent_bytes);
        let end = size.min(offset + self.shared.store.tuning.snapshot_chunk_bytes);
        let mut data = vec![0; (end - offset) as usize];
        if self.is_damaged {
            read_damaged_bytes(&batch.file, &mut data, offset)?;
        } else {
            *verified_bytes = batch.file.verify_through(*verified_bytes, end).or_else(|_| {
                // The receiver gave the offset, which may not be that of a frame.
                batch.file.verify_through(0, end)
            })?;
            file.read_at(&mut data, offset)?;
        }
        *sent_bytes = end;
        let dropped_ranges = batch.file.find_dropped_ranges(offset..end).to_vec();
        // The receiver may already have erased those rows.
        for range in &dropped_ranges {
            let [start, end] = [range.start, range.end].map(|it| it.clamp(offset, end) - offset);
            data[start as usize..end as usize].fill(0);
        }
        Ok(Some(SnapshotChunk { file_index, offset, data: data.into(), dropped_ranges }))
    }

    fn read_manifest_chunk(&mut self) -> Option<SnapshotChunk> {
        let (sent_bytes, remaining) = self.manifest.get_or_insert_with(|| {
            let manifest = encode_manifest(&self.shared.store, self.group.id, &self.version);
            (0, manifest.expect("the version has a checkpoint").into())
        });
        let chunk_bytes = self.shared.store.tuning.snapshot_chunk_bytes as usize;
        let (offset, data) = (*sent_bytes, remaining.split_to(chunk_bytes.min(remaining.len())));
        *sent_bytes += data.len() as u64;
        let (file_index, dropped_ranges) = (self.offsets.len(), Vec::new());
        (!data.is_empty()).then_some(SnapshotChunk { file_index, offset, data, dropped_ranges })
    }
}

/// Fills `data` with the bytes of `batch` at `offset`, and with zeros where those are lost. The header
/// and the directory come from memory, since no block can be found without them.
fn read_damaged_bytes(batch: &BatchFile, data: &mut [u8], offset: u64) -> Result<()> {
    for (page, page_offset) in data.chunks_mut(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES)) {
        match batch.file.read_at(page, page_offset) {
            Err(StorageError::Corrupt { .. }) => page.fill(0),
            result => result?,
        }
    }
    for (frame_offset, frame) in batch.encode_metadata_frames() {
        let target = data.iter_mut().skip(frame_offset.saturating_sub(offset) as usize);
        let source = frame.iter().skip(offset.saturating_sub(frame_offset) as usize);
        target.zip(source).for_each(|(target, source)| *target = *source);
    }
    Ok(())
}

/// A batch file that is being received. It has a new identifier on this node.
struct IncomingFile {
    sender_id: FileId,
    size: u64,
    writer: FileWriter,
    verified_bytes: u64,
    /// The unverified ranges below `verified_bytes`. The manifest must confirm that they are dropped.
    skipped_ranges: Vec<Range<u64>>,
}

impl IncomingFile {
    /// Returns its entry in an offer.
    fn describe(&self) -> (FileId, Salt, u64) {
        (self.sender_id, self.writer.file.salt, self.size)
    }

    fn append(&mut self, chunk: &SnapshotChunk, is_damaged: bool) -> Result<()> {
        self.writer.append_bytes(&chunk.data)?;
        let mut dropped_ranges = chunk.dropped_ranges.iter().peekable();
        // The first one may have been skipped with an earlier chunk.
        dropped_ranges.next_if(|range| range.end <= self.verified_bytes);
        while !is_damaged && self.verified_bytes < self.writer.size() {
            if let Some(range) = dropped_ranges.next_if(|it| it.contains(&self.verified_bytes)) {
                self.skipped_ranges.push(self.verified_bytes..range.end);
                self.verified_bytes = range.end;
                continue;
            }
            let file = &self.writer.file;
            match file.verify_frame(self.verified_bytes, self.writer.size(), self.size)? {
                Some(end) => self.verified_bytes = end,
                None => break,
            }
        }
        Ok(())
    }
}

/// Fails if `version` has live bytes in the `skipped_ranges` of the file `id`.
fn check_skipped_ranges(
    version: &Version,
    id: FileId,
    skipped_ranges: &[Range<u64>],
) -> Result<()> {
    for batch in version.batches.iter().filter(|batch| batch.file.file.id == id) {
        for range in skipped_ranges {
            let dropped = batch.file.find_dropped_ranges(range.clone()).first();
            if dropped.is_none_or(|it| it.start > range.start || it.end < range.end) {
                let message = format!("snapshot has unverified live bytes: range={range:?}");
                return Err(StorageError::Aborted(message));
            }
        }
    }
    Ok(())
}

/// The state of a group's transfer, which outlives its sink so that the next sink can resume it.
pub(crate) struct IncomingSnapshot {
    id: SnapshotId,
    is_damaged: bool,
    files: Vec<IncomingFile>,
    manifest: Vec<u8>,
    last_activity: Instant,
    /// The group's `incoming_bytes`.
    received_bytes: Arc<AtomicU64>,
}

impl Drop for IncomingSnapshot {
    fn drop(&mut self) {
        self.received_bytes.store(0, Relaxed);
    }
}

impl IncomingSnapshot {
    /// Updates `received_bytes`, and returns the bytes of batch files that are still to come.
    fn measure_remaining_bytes(&self) -> u64 {
        let received_bytes = self.files.iter().map(|file| file.writer.size()).sum();
        self.received_bytes.store(received_bytes, Relaxed);
        let total_bytes = self.files.iter().map(|file| file.size).fold(0, u64::saturating_add);
        total_bytes.saturating_sub(received_bytes)
    }

    fn write_chunk(&mut self, chunk: &SnapshotChunk) -> Result<()> {
        let SnapshotChunk { file_index, offset, ref data, .. } = *chunk;
        self.last_activity = Instant::now();
        let is_manifest = file_index == self.files.len();
        match self.files.get_mut(file_index) {
            Some(file) if offset == file.writer.size() => file.append(chunk, self.is_damaged),
            None if is_manifest && offset == self.manifest.len() as u64 => {
                self.manifest.extend_from_slice(data);
                Ok(())
            }
            _ => Err(StorageError::Aborted(format!(
                "snapshot chunk is out of order: file_index={file_index}, offset={offset}"
            ))),
        }
    }
}

/// Fails unless the disk should take `offer`, of which `missing_bytes` are still to come. If it has
/// room only in the place of the group's data, deletes that, so that a later offer succeeds.
fn make_room(
    shared: &Shared,
    group: &Arc<Group>,
    offer: &SnapshotOffer,
    missing_bytes: u64,
) -> Result<()> {
    let space = policy::measure_space(&shared.store)?;
    let is_full = *shared.metrics.disk_level.read() == DiskLevel::Full;
    let mut state = group.state.lock();
    let (offered_bytes, replica_bytes) = (offer.count_bytes(), state.version.disk_bytes());
    // A leader offers each checkpoint to a full follower, which waits for one that frees space.
    let frees_space = offered_bytes <= replica_bytes - replica_bytes / MIN_SAVING_DIVISOR;
    let is_useful = !(offer.is_optional && is_full) || frees_space || state.is_corrupt;
    if is_useful && missing_bytes <= policy::compute_bulk_write_bytes(space) {
        return Ok(());
    }
    let emptied = DiskSpace { free_bytes: space.free_bytes + replica_bytes, ..space };
    if is_useful && offer.is_optional && missing_bytes <= policy::compute_bulk_write_bytes(emptied)
    {
        tracing::warn!(group = %group.id, replica_bytes, offered_bytes, "deleting an outdated replica's data to make room for its snapshot");
        shared.archive_queue.push(group.id, ArchiveTask::Discard);
        state.discard_data(group.id);
        shared.schedule_flush(group, &mut state);
    }
    Err(StorageError::Aborted(format!(
        "the disk has no room for a snapshot: snapshot_bytes={offered_bytes}, free_bytes={}",
        space.free_bytes
    )))
}

/// Deletes the files of a transfer that was not resumed within `RESUME_TIMEOUT`.
pub(crate) fn expire_incoming_snapshot(group: &Group, now: Instant) {
    if let Some(mut incoming) = group.incoming_snapshot.try_lock() {
        incoming.take_if(|incoming| now >= incoming.last_activity + RESUME_TIMEOUT);
    }
}

/// The receiving end of a transfer. If it is dropped, the group's next sink resumes the transfer.
pub struct SnapshotSink {
    shared: Arc<Shared>,
    group: Arc<Group>,
    id: SnapshotId,
    progress: SnapshotProgress,
}

impl SnapshotSink {
    pub(crate) fn open(shared: Arc<Shared>, offer: SnapshotOffer) -> Result<Self> {
        if offer.files.len() > MAX_OFFERED_FILE_COUNT {
            return Err(StorageError::Aborted(format!(
                "a snapshot has too many files: file_count={}, limit={MAX_OFFERED_FILE_COUNT}",
                offer.files.len()
            )));
        }
        let group = shared.get_group(offer.group);
        // After a restart, `make_room` would take the holes for space that it can free.
        punch_dropped_ranges(&group, || {});
        let mut incoming = group.incoming_snapshot.lock();
        let is_damaged = offer.is_damaged;
        let previous = incoming.take().filter(|it| it.is_damaged == is_damaged);
        let mut kept_files = previous.map_or_else(Vec::new, |mut it| take(&mut it.files));
        kept_files.retain(|file| offer.files.contains(&file.describe()));
        let kept_bytes = kept_files.iter().map(|file| file.writer.size()).sum();
        make_room(&shared, &group, &offer, offer.count_bytes().saturating_sub(kept_bytes))?;
        let mut files = Vec::new();
        for (sender_id, salt, size) in offer.files {
            let is_same = |file: &IncomingFile| file.describe() == (sender_id, salt, size);
            files.push(match kept_files.iter().position(is_same) {
                Some(index) => kept_files.swap_remove(index),
                None => {
                    let writer = shared.store.create_salted_file(group.id, salt)?;
                    let (verified_bytes, skipped_ranges) = Default::default();
                    IncomingFile { sender_id, size, writer, verified_bytes, skipped_ranges }
                }
            });
        }
        let offsets = files.iter().map(|file| (file.writer.size(), file.verified_bytes)).collect();
        let id = SnapshotId(shared.metrics.snapshot_count.fetch_add(1, Relaxed));
        let (last_activity, received_bytes) = (Instant::now(), group.incoming_bytes.clone());
        *incoming = Some(IncomingSnapshot {
            id,
            is_damaged,
            files,
            manifest: Vec::new(),
            last_activity,
            received_bytes,
        });
        drop(incoming);
        Ok(Self { shared, group, id, progress: SnapshotProgress { offsets } })
    }

    /// Returns the message for [`SnapshotSource::resume_from`].
    pub fn progress(&self) -> SnapshotProgress {
        self.progress.clone()
    }

    fn take_state(&self, incoming: &mut Option<IncomingSnapshot>) -> Result<IncomingSnapshot> {
        incoming.take_if(|incoming| incoming.id == self.id).ok_or_else(|| {
            let group = self.group.id;
            StorageError::Aborted(format!("the snapshot transfer is over: group={group}"))
        })
    }

    /// Stores and verifies a chunk. Blocks on I/O. An error discards the whole transfer.
    pub fn write_chunk(&mut self, chunk: SnapshotChunk) -> Result<()> {
        let mut slot = self.group.incoming_snapshot.lock();
        let mut incoming = self.take_state(&mut slot)?;
        policy::check_space_for_bulk_write(&self.shared.store, incoming.measure_remaining_bytes())?;
        incoming.write_chunk(&chunk)?;
        *slot = Some(incoming);
        Ok(())
    }

    /// Syncs the files, and emits `SnapshotReceived` or `DamagedCopyReceived`. Blocks on I/O.
    pub fn finish(self, from: NodeId, header: Bytes) -> Result<()> {
        let mut incoming = self.take_state(&mut self.group.incoming_snapshot.lock())?;
        let (group, snapshot) = (self.group.id, self.id);
        let mut files = Vec::new();
        for file in take(&mut incoming.files) {
            let IncomingFile { sender_id, size, writer, verified_bytes, skipped_ranges } = file;
            let received_bytes = if incoming.is_damaged { writer.size() } else { verified_bytes };
            if received_bytes != size {
                return Err(StorageError::Aborted(format!(
                    "snapshot file is incomplete: received_bytes={received_bytes}, size={size}"
                )));
            }
            files.push((sender_id, writer.finish()?, skipped_ranges));
        }
        let find_file = |id, salt| {
            let (_, file, _) = files.iter().find(|file| (file.0, file.1.salt) == (id, salt))?;
            Some(file.clone())
        };
        let store = &self.shared.store;
        let manifest = DecodedManifest::decode(store, group, from, &incoming.manifest)?;
        let version = manifest.load_version(store, find_file)?;
        for (_, file, skipped_ranges) in &files {
            check_skipped_ranges(&version, file.id, skipped_ranges)?;
        }
        let checkpoint = version.checkpoint.clone().expect("a manifest has a checkpoint");
        if incoming.is_damaged {
            let index = keep_damaged_copy(&mut self.group.state.lock(), version)?;
            (self.shared.on_event)(StorageEvent::DamagedCopyReceived { group, from, index });
            return Ok(());
        }
        self.group.state.lock().received_snapshots.push((snapshot, version));
        let event = StorageEvent::SnapshotReceived { group, from, header, snapshot, checkpoint };
        (self.shared.on_event)(event);
        Ok(())
    }
}
