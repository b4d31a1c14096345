//! The storage engine for collection data and checkpoints.
#![allow(unused_variables)]

use std::path::{Path, PathBuf};

use bytes::Bytes;
use jovial_core::storage::{Checkpoint, StorageCommand, StorageEvent};
use jovial_proto::read::{Query, ReadPage};
use jovial_types::{CollectionId, GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

/// A failure to use the engine's files.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system refused an operation.
    #[error("{}: {source}", path.display())]
    Io { path: PathBuf, source: std::io::Error },
}

/// The engine's resource limits.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Options {
    /// The memory for memtables and caches, together.
    pub memory_limit_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { memory_limit_bytes: 256 << 20 }
    }
}

/// Why admission control must refuse new rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WritePressure {
    /// The memtables are at their limit, because flushes are slower than writes.
    FlushBacklog,
    /// The free disk space is below the reserve.
    DiskNearlyFull,
}

/// Gauges, and counters since the engine was opened.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub memtable_bytes: u64,
    pub cache_bytes: u64,
    pub file_count: u64,
    pub disk_bytes: u64,
    pub free_disk_bytes: u64,
    pub ingested_bytes: u64,
    pub flushed_bytes: u64,
    pub compacted_bytes: u64,
    pub corruption_count: u64,
}

/// Share it between threads in an `Arc`. Dropping it stops its threads and persists nothing.
pub struct Engine;

impl Engine {
    /// Opens or creates `directory`, and returns the latest durable checkpoint of each group.
    /// A damaged group has no checkpoint, and `on_event` gets `Corrupt` for it before this returns.
    /// `on_event` is called on any thread, and must neither block nor call the engine.
    pub fn open(
        directory: &Path,
        options: Options,
        on_event: impl Fn(StorageEvent) + Send + Sync + 'static,
    ) -> Result<(Self, Vec<(GroupId, Checkpoint)>), StorageError> {
        todo!()
    }

    /// Never waits for the disk. The driver handles `SendSnapshot` itself, with `open_snapshot`.
    pub fn execute(&self, group: GroupId, command: StorageCommand) {
        todo!()
    }

    /// Fixes the data of a read as the preceding commands left it. Never waits for the disk.
    pub fn pin_read(&self, group: GroupId, timestamp: Timestamp, query: Query) -> PinnedRead {
        todo!()
    }

    /// Returns the latest durable checkpoint with its data, or `None` if there is none. No I/O.
    pub fn open_snapshot(&self, group: GroupId) -> Option<SnapshotSource> {
        todo!()
    }

    /// Starts or resumes a transfer, and fails any earlier sink of the same group. Blocks on I/O.
    pub fn receive_snapshot(&self, offer: SnapshotOffer) -> Result<SnapshotSink, StorageError> {
        todo!()
    }

    /// Reads two atomics, so it can be called for every request.
    pub fn write_pressure(&self) -> Option<WritePressure> {
        todo!()
    }

    pub fn statistics(&self) -> Statistics {
        todo!()
    }

    /// Returns the stored bytes of each collection of `group`, in memory and on disk.
    pub fn measure_collections(&self, group: GroupId) -> Vec<(CollectionId, u64)> {
        todo!()
    }
}

/// A read whose data no later command changes.
pub struct PinnedRead;

impl PinnedRead {
    /// Returns whether `read_page` needs no disk access and only microseconds, so it can run inline.
    pub fn is_cheap(&self) -> bool {
        todo!()
    }

    /// Blocks on I/O unless `is_cheap`.
    pub fn read_page(self) -> jovial_types::Result<ReadPage> {
        todo!()
    }
}

/// The files of a snapshot. The sender's first message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotOffer {
    pub group: GroupId,
}

/// What the receiver already has. Its answer to the offer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotProgress {}

/// At most 1 MiB of one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub data: Bytes,
}

/// The sending end of a transfer.
pub struct SnapshotSource;

impl SnapshotSource {
    pub fn offer(&self) -> SnapshotOffer {
        todo!()
    }

    /// Skips what the receiver has.
    pub fn resume_from(&mut self, progress: SnapshotProgress) {
        todo!()
    }

    /// Returns the next chunk, or `None` after the last. Blocks on I/O.
    pub fn read_chunk(&mut self) -> Result<Option<SnapshotChunk>, StorageError> {
        todo!()
    }
}

/// The receiving end of a transfer. What it wrote is kept for the next sink of the group.
pub struct SnapshotSink;

impl SnapshotSink {
    pub fn progress(&self) -> SnapshotProgress {
        todo!()
    }

    /// Blocks on I/O.
    pub fn write_chunk(&mut self, chunk: SnapshotChunk) -> Result<(), StorageError> {
        todo!()
    }

    /// Verifies and syncs the files, then emits `SnapshotReceived`. Blocks on I/O.
    pub fn finish(self, from: NodeId, header: Bytes) -> Result<(), StorageError> {
        todo!()
    }
}
