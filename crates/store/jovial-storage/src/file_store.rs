//! The lifetime of batch files, and the caches of their descriptors and blocks.
//!
//! A batch file is deleted when no manifest on disk may list it and no reader uses it.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, ThreadId};
use std::time::Instant;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use jovial_types::GroupId;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::batch::KeyIndex;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenFile};
use crate::frame::{self, FrameHandle, PREFIX_BYTES, Salt};
use crate::options::Tuning;

const MAX_OPEN_FILE_COUNT: usize = 384;
/// Few shards, so that each has room for a whole run that was sorted in memory.
const CACHE_SHARD_COUNT: usize = 4;
/// The write-back unit. A sync of the write-ahead log queues behind at most one for each writer.
const WRITE_BACK_BYTES: usize = 512 << 10;
/// The most that one system call reads for a verification.
const VERIFIED_CHUNK_BYTES: u64 = 64 << 10;
/// A frame above this size is compared with the size of its file before memory is allocated for it.
const MAX_UNCHECKED_FRAME_BYTES: u32 = 64 << 10;

/// Random, so that it also identifies a file's contents to the receiver of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FileId(pub u64);

/// The name of a file in the engine's directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileName {
    Manifest(GroupId),
    TemporaryManifest(GroupId),
    Batch(GroupId, FileId),
}

impl FileName {
    pub fn parse(name: &str) -> Option<Self> {
        let (group, suffix) = name.strip_prefix("group-")?.split_once('.')?;
        let group = GroupId(group.parse().ok()?);
        let parsed = match suffix {
            "manifest" => Self::Manifest(group),
            "manifest.tmp" => Self::TemporaryManifest(group),
            _ => {
                let id = u64::from_str_radix(suffix.strip_suffix(".batch")?, 16).ok()?;
                Self::Batch(group, FileId(id))
            }
        };
        (parsed.to_string() == name).then_some(parsed)
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Manifest(group) => write!(formatter, "group-{group}.manifest"),
            Self::TemporaryManifest(group) => write!(formatter, "group-{group}.manifest.tmp"),
            Self::Batch(group, id) => write!(formatter, "group-{group}.{:016x}.batch", id.0),
        }
    }
}

/// Identifies cached bytes within a file, by an offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum CacheKey {
    Frame(u64),
    RunInTimeOrder(u64),
}

#[derive(Clone)]
struct ByteWeighter;

impl<K> quick_cache::Weighter<K, Bytes> for ByteWeighter {
    fn weight(&self, _key: &K, bytes: &Bytes) -> u64 {
        bytes.len() as u64 + 160
    }
}

pub(crate) struct FileStore {
    pub directory: Arc<dyn Directory>,
    pub tuning: Tuning,
    /// The files to delete. It has at most one entry for each file on disk.
    pub obsolete_files: Receiver<FileName>,
    obsolete_sender: Sender<FileName>,
    /// The obsolete files whose deletion has failed, until `retry_deletions`.
    pub failed_deletions: Mutex<Vec<FileName>>,
    /// The threads that wait for a read of a file, and since when.
    pub active_reads: Mutex<Vec<(ThreadId, Instant)>>,
    descriptors: Cache<FileId, Arc<dyn OpenFile>>,
    blocks: Cache<(FileId, CacheKey), Bytes, ByteWeighter>,
}

impl FileStore {
    pub fn new(directory: Arc<dyn Directory>, tuning: Tuning) -> Arc<Self> {
        let options = quick_cache::OptionsBuilder::new()
            .shards(CACHE_SHARD_COUNT)
            .weight_capacity(tuning.cache_bytes)
            .estimated_items_capacity((tuning.cache_bytes >> 12) as usize)
            .build()
            .expect("the capacities are set");
        let blocks = Cache::with_options(options, ByteWeighter, <_>::default(), <_>::default());
        let descriptors = Cache::new(MAX_OPEN_FILE_COUNT);
        let (obsolete_sender, obsolete_files) = crossbeam_channel::unbounded();
        Arc::new(Self {
            directory,
            tuning,
            obsolete_files,
            obsolete_sender,
            failed_deletions: Mutex::default(),
            active_reads: Mutex::default(),
            descriptors,
            blocks,
        })
    }

    /// Returns `failed_deletions` to `obsolete_files`.
    pub fn retry_deletions(&self) {
        for name in self.failed_deletions.lock().drain(..) {
            self.obsolete_sender.send(name).expect("the store owns the receiver");
        }
    }

    pub fn cache_bytes(&self) -> u64 {
        self.blocks.weight()
    }

    pub fn get_path(&self, name: FileName) -> PathBuf {
        self.directory.path().join(name.to_string())
    }

    pub fn convert_error(&self, name: FileName, cause: io::Error) -> StorageError {
        StorageError::Io { path: self.get_path(name), cause }
    }

    /// Like `convert_error`, but treats missing and unreadable bytes as corruption.
    pub fn convert_read_error(&self, name: FileName, cause: io::Error) -> StorageError {
        let is_data_lost =
            matches!(cause.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN))
                || matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
        if is_data_lost {
            StorageError::Corrupt { path: self.get_path(name), reason: cause.to_string() }
        } else {
            self.convert_error(name, cause)
        }
    }

    /// Returns the handle of an existing batch file, which is retained.
    pub fn attach_file(
        self: &Arc<Self>,
        group: GroupId,
        id: FileId,
        salt: Salt,
    ) -> Arc<StoredFile> {
        Arc::new(StoredFile {
            store: self.clone(),
            group,
            id,
            salt,
            is_retained: AtomicBool::new(true),
            has_failed_read: AtomicBool::new(false),
            punched_bytes: AtomicU64::new(0),
            needs_erasure: AtomicBool::new(false),
            key_index: RwLock::default(),
            unindexed_seek_count: AtomicU64::new(0),
        })
    }

    /// Creates an empty batch file, which is not retained.
    pub fn create_file(self: &Arc<Self>, group: GroupId) -> Result<FileWriter> {
        self.create_salted_file(group, Salt::Random(rand::random()))
    }

    /// Like `create_file`, for a copy of a file whose checksums have `salt`.
    pub fn create_salted_file(self: &Arc<Self>, group: GroupId, salt: Salt) -> Result<FileWriter> {
        let file = self.attach_file(group, FileId(rand::random()), salt);
        file.set_retained(false);
        let descriptor = self.directory.create_file(&file.name().to_string());
        let descriptor = descriptor.map_err(|error| self.convert_error(file.name(), error))?;
        Ok(FileWriter { file, descriptor, buffer: Vec::new(), written_bytes: 0 })
    }
}

/// A batch file on disk. Dropping it deletes the file, unless it is retained.
pub(crate) struct StoredFile {
    pub store: Arc<FileStore>,
    pub id: FileId,
    pub salt: Salt,
    group: GroupId,
    /// True while a manifest on disk may list the file.
    is_retained: AtomicBool,
    /// The operating system has refused a read, which may succeed later.
    pub has_failed_read: AtomicBool,
    /// The size of the dropped ranges that this process has deallocated.
    pub punched_bytes: AtomicU64,
    /// An erasure waits for a rewrite without the dropped runs.
    pub needs_erasure: AtomicBool,
    /// See [`crate::indexing`].
    pub key_index: RwLock<Option<KeyIndex>>,
    /// The searches for a key range that found no `key_index`.
    pub unindexed_seek_count: AtomicU64,
}

impl StoredFile {
    pub fn name(&self) -> FileName {
        FileName::Batch(self.group, self.id)
    }

    pub fn set_retained(&self, is_retained: bool) {
        self.is_retained.store(is_retained, Ordering::Relaxed);
    }

    pub fn describe_corruption(&self, reason: String) -> StorageError {
        StorageError::Corrupt { path: self.store.get_path(self.name()), reason }
    }

    /// Fills `buffer` with unverified bytes.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.access_file(|descriptor| descriptor.read_at(buffer, offset))
    }

    /// Makes the next reads of `range` come from the disk. Fails if the file has been deleted.
    pub fn evict_from_page_cache(&self, range: Range<u64>) -> Result<()> {
        let descriptor = self.store.directory.open_file(&self.name().to_string());
        descriptor
            .and_then(|descriptor| descriptor.evict_from_page_cache(range))
            .map_err(|error| self.record_read_error(error))
    }

    fn record_read_error(&self, error: io::Error) -> StorageError {
        self.has_failed_read.store(true, Ordering::Relaxed);
        self.store.convert_read_error(self.name(), error)
    }

    fn access_file<T>(&self, access: impl FnOnce(&dyn OpenFile) -> io::Result<T>) -> Result<T> {
        let open_file = || self.store.directory.open_file(&self.name().to_string());
        let key = (thread::current().id(), Instant::now());
        self.store.active_reads.lock().push(key);
        let descriptor = self.store.descriptors.get_or_insert_with(&self.id, open_file);
        let result = descriptor.and_then(|descriptor| access(&*descriptor));
        self.store.active_reads.lock().retain(|other| *other != key);
        result.map_err(|error| self.record_read_error(error))
    }

    /// Returns the verified payload of a frame, bypassing the cache.
    pub fn read_frame(&self, handle: FrameHandle) -> Result<Bytes> {
        let FrameHandle { offset, length } = handle;
        let is_unusual = length > MAX_UNCHECKED_FRAME_BYTES || handle.end() > i64::MAX as u64;
        if is_unusual && handle.end() > self.access_file(|descriptor| descriptor.get_size())? {
            let reason = format!("frame exceeds the file: offset={offset}, length={length}");
            return Err(self.describe_corruption(reason));
        }
        let mut buffer = vec![0; length as usize];
        self.read_at(&mut buffer, offset)?;
        if frame::decode_frame(&buffer, self.salt, offset).is_none() {
            let reason = format!("checksum mismatch: offset={offset}, length={length}");
            return Err(self.describe_corruption(reason));
        }
        Ok(Bytes::from(buffer).slice(PREFIX_BYTES..))
    }

    pub fn read_cached_frame(&self, handle: FrameHandle) -> Result<Bytes> {
        self.get_or_load(CacheKey::Frame(handle.offset), || self.read_frame(handle))
    }

    /// Returns a frame that is intact in the block cache or the page cache, and keeps it in the first
    /// if `should_keep`. It never waits for the disk, or for another thread's read.
    pub fn find_cached_frame(&self, handle: FrameHandle, should_keep: bool) -> Option<Bytes> {
        let FrameHandle { offset, length } = handle;
        let key = (self.id, CacheKey::Frame(offset));
        if let Some(payload) = self.store.blocks.get(&key) {
            return Some(payload);
        }
        let descriptor = self.store.descriptors.get(&self.id)?;
        let mut buffer = (length <= MAX_UNCHECKED_FRAME_BYTES).then(|| vec![0; length as usize])?;
        if !descriptor.read_cached_at(&mut buffer, offset) {
            return None;
        }
        frame::decode_frame(&buffer, self.salt, offset)?;
        let payload = Bytes::from(buffer).slice(PREFIX_BYTES..);
        if should_keep {
            self.store.blocks.insert(key, payload.clone());
        }
        Some(payload)
    }

    pub fn get_or_load(
        &self,
        key: CacheKey,
        load: impl FnOnce() -> Result<Bytes>,
    ) -> Result<Bytes> {
        self.store.blocks.get_or_insert_with(&(self.id, key), load)
    }

    /// Verifies at least the first of the frames that start in `range`, in a complete file of `size`.
    /// Returns the end of the last that it has verified.
    pub fn verify_frames(&self, range: Range<u64>, size: u64) -> Result<u64> {
        let mut buffer = vec![0; (range.end - range.start).min(VERIFIED_CHUNK_BYTES) as usize];
        self.read_at(&mut buffer, range.start)?;
        let (mut rest, mut offset) = (&buffer[..], range.start);
        while let Some(prefix) = rest.first_chunk()
            && let Some(frame) = rest.get(..frame::decode_frame_length(prefix) as usize)
            && frame::decode_frame(frame, self.salt, offset).is_some()
        {
            (rest, offset) = (&rest[frame.len()..], offset + frame.len() as u64);
        }
        if rest.is_empty() {
            return Ok(offset);
        }
        Ok(self.verify_frame(offset, size, size)?.expect("the file is complete"))
    }

    /// Verifies the frame at `offset`, in a file whose final size is `size`, and returns its end.
    /// Returns `None` if the frame is not complete within the first `available_bytes`.
    pub fn verify_frame(
        &self,
        offset: u64,
        available_bytes: u64,
        size: u64,
    ) -> Result<Option<u64>> {
        let mut end = offset + PREFIX_BYTES as u64;
        if end <= available_bytes {
            let mut prefix = [0; PREFIX_BYTES];
            self.read_at(&mut prefix, offset)?;
            end = offset + frame::decode_frame_length(&prefix);
        }
        let Some(length) = u32::try_from(end - offset).ok().filter(|_| end <= size) else {
            let reason = format!("frame exceeds the file: offset={offset}, end={end}, size={size}");
            return Err(self.describe_corruption(reason));
        };
        if end > available_bytes {
            return Ok(None);
        }
        self.read_frame(FrameHandle { offset, length })?;
        Ok(Some(end))
    }
}

impl Drop for StoredFile {
    fn drop(&mut self) {
        self.store.descriptors.remove(&self.id);
        if !*self.is_retained.get_mut() {
            self.store.obsolete_sender.send(self.name()).expect("the store owns the receiver");
        }
    }
}

/// Appends to a new file, and has the kernel write it back piece by piece. Otherwise the final sync
/// would queue the whole file ahead of the write-ahead log's next sync.
pub(crate) struct FileWriter {
    pub file: Arc<StoredFile>,
    descriptor: Arc<dyn OpenFile>,
    buffer: Vec<u8>,
    written_bytes: u64,
}

impl FileWriter {
    pub fn size(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    pub fn append_frame(&mut self, payload: &[u8]) -> Result<FrameHandle> {
        let offset = self.size();
        let handle = frame::append_frame(&mut self.buffer, self.file.salt, offset, payload);
        if self.buffer.len() >= WRITE_BACK_BYTES {
            // A partial page is kept, because the disk would write it twice.
            self.write_buffer(self.buffer.len() - (self.size() % 4096) as usize)?;
        }
        Ok(handle)
    }

    /// Appends `data`, which is readable when this returns.
    pub fn append_bytes(&mut self, data: &[u8]) -> Result<()> {
        self.buffer.extend_from_slice(data);
        self.flush()
    }

    /// Makes all that was appended readable.
    pub fn flush(&mut self) -> Result<()> {
        self.write_buffer(self.buffer.len())
    }

    fn write_buffer(&mut self, byte_count: usize) -> Result<()> {
        let end = self.written_bytes + byte_count as u64;
        let result = self.descriptor.write_at(&self.buffer[..byte_count], self.written_bytes);
        self.check_result(result.and_then(|()| self.descriptor.write_back(end)))?;
        self.buffer.drain(..byte_count);
        self.written_bytes = end;
        Ok(())
    }

    /// Makes the contents durable, but not the directory entry.
    pub fn finish(self) -> Result<Arc<StoredFile>> {
        let result = self.descriptor.write_at(&self.buffer, self.written_bytes);
        self.check_result(result.and_then(|()| self.descriptor.sync()))?;
        Ok(self.file)
    }

    fn check_result(&self, result: io::Result<()>) -> Result<()> {
        result.map_err(|error| self.file.store.convert_error(self.file.name(), error))
    }
}
