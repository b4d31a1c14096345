//! The state of one group, and the effect of each command on it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use jovial_core::storage::{Checkpoint, PartialCheckpoint, SnapshotId, StorageEvent};
use jovial_types::{CollectionId, GroupId, Rows, Timestamp};
use parking_lot::Mutex;

use crate::compaction::CompactionRecord;
use crate::edits::Owner;
use crate::error::StorageError;
use crate::live_size::LiveSizes;
use crate::manifest::ManifestFile;
use crate::memtable::Memtable;
use crate::salvage::DamagedCopies;
use crate::snapshot::IncomingSnapshot;
use crate::version::{Sinces, Version};

pub(crate) type EventCallback = Arc<dyn Fn(StorageEvent) + Send + Sync>;

pub(crate) struct Group {
    pub id: GroupId,
    /// Plane threads take this lock, so it is never held during I/O.
    pub state: Mutex<GroupState>,
    /// Held while the next version is written. Taken before `state`.
    pub manifest: Mutex<ManifestFile>,
    /// Held while a chunk is written. Taken before `state`.
    pub incoming_snapshot: Mutex<Option<IncomingSnapshot>>,
    /// The bytes of `incoming_snapshot` that are on disk.
    pub incoming_bytes: Arc<AtomicU64>,
}

/// The newest checkpoint that is not durable. It covers all frozen memtables.
#[derive(Clone)]
pub(crate) struct PendingCheckpoint {
    /// Distinguishes checkpoints with the same index.
    pub sequence: u64,
    pub checkpoint: PartialCheckpoint,
    pub sinces: Arc<Sinces>,
}

/// The data of a group is `version`, then `frozen` in order, then `active`.
pub(crate) struct GroupState {
    pub active: Memtable,
    pub frozen: Vec<Arc<Memtable>>,
    /// Durable, unless `replacement_events` has entries.
    pub version: Arc<Version>,
    pub sinces: Arc<Sinces>,
    pub pending_checkpoint: Option<PendingCheckpoint>,
    /// The events to emit once `version` is durable.
    pub replacement_events: Vec<StorageEvent>,
    /// The manifest on disk is damaged or has an earlier format.
    pub needs_manifest_rewrite: bool,
    pub compactions: Vec<CompactionRecord>,
    pub received_snapshots: Vec<(SnapshotId, Version)>,
    /// Rises when the data is replaced or found corrupt. Background work and reads that began in an
    /// earlier generation have no effect on the group.
    pub generation: u64,
    /// While true, reads fail and commands other than a replacement are ignored.
    pub is_corrupt: bool,
    /// The group is corrupt, but takes commands until its next checkpoint.
    pub is_replaying: bool,
    /// They have the checkpoint of `version`.
    pub damaged_copies: DamagedCopies,
    /// True while the group is in the flush queue or being flushed.
    pub is_flush_scheduled: bool,
    pub checkpoint_count: u64,
    pub ingested_bytes: u64,
    pub live_sizes: LiveSizes,
}

impl Group {
    pub fn new(id: GroupId, segment_bytes: usize) -> Self {
        let state = GroupState {
            active: Memtable::new(segment_bytes),
            frozen: Vec::new(),
            version: Arc::default(),
            sinces: Arc::default(),
            pending_checkpoint: None,
            replacement_events: Vec::new(),
            needs_manifest_rewrite: false,
            compactions: Vec::new(),
            received_snapshots: Vec::new(),
            generation: 0,
            is_corrupt: false,
            is_replaying: false,
            damaged_copies: DamagedCopies::default(),
            is_flush_scheduled: false,
            checkpoint_count: 0,
            ingested_bytes: 0,
            live_sizes: LiveSizes::default(),
        };
        let (manifest, incoming_snapshot, incoming_bytes) = Default::default();
        Self { id, state: Mutex::new(state), manifest, incoming_snapshot, incoming_bytes }
    }
}

impl GroupState {
    /// Returns the bytes that it has added or copied.
    pub fn write(&mut self, owner: Owner, timestamp: Timestamp, rows: &Rows) -> u64 {
        self.ingested_bytes += rows.byte_count() as u64;
        if let Owner::Collection(collection) = owner {
            self.live_sizes.record_write(collection, timestamp, rows.byte_count() as u64);
        }
        self.active.write(owner, timestamp, rows.as_bytes())
    }

    pub fn advance_sinces(&mut self, advanced: &[(CollectionId, Timestamp)]) {
        let sinces = &mut Arc::make_mut(&mut self.sinces).0;
        for &(collection, since) in advanced {
            let current = sinces.entry(collection).or_default();
            *current = since.max(*current);
        }
    }

    pub fn drop_collection(&mut self, collection: CollectionId) {
        Arc::make_mut(&mut self.sinces).0.remove(&collection);
        self.live_sizes.remove_collection(collection);
        self.active.drop_owner(Owner::Collection(collection));
    }

    pub fn freeze(&mut self, checkpoint: PartialCheckpoint) {
        if !self.active.is_empty() {
            self.frozen.push(Arc::new(self.active.take()));
        }
        self.checkpoint_count += 1;
        self.is_replaying = false;
        let (sequence, sinces) = (self.checkpoint_count, self.sinces.clone());
        self.pending_checkpoint = Some(PendingCheckpoint { sequence, checkpoint, sinces });
    }

    pub fn take_snapshot(&mut self, snapshot: SnapshotId) -> Option<Version> {
        let index = self.received_snapshots.iter().position(|(id, _)| *id == snapshot)?;
        Some(self.received_snapshots.swap_remove(index).1)
    }

    /// Discards all data in favor of `version`.
    pub fn replace_version(&mut self, version: Version) {
        self.start_generation();
        self.is_corrupt = false;
        self.sinces = version.sinces.clone();
        self.version = Arc::new(version);
    }

    /// Deletes the data of `group` to make room for a snapshot. Until that is installed, the group is corrupt.
    pub fn discard_data(&mut self, group: GroupId) {
        self.replace_version(Version::default());
        self.is_corrupt = true;
        self.replacement_events.push(StorageEvent::Corrupt { group });
    }

    /// Executes `StorageCommand::StartReplay`, and returns the checkpoint to continue.
    pub fn start_replay(&mut self) -> Option<Checkpoint> {
        let checkpoint = self.version.checkpoint.clone().filter(|_| self.is_corrupt)?;
        self.start_generation();
        (self.sinces, self.is_replaying) = (self.version.sinces.clone(), true);
        Some(checkpoint)
    }

    fn start_generation(&mut self) {
        self.generation += 1;
        (self.is_replaying, self.damaged_copies) = (false, DamagedCopies::default());
        self.active.take();
        self.frozen.clear();
        self.live_sizes = LiveSizes::default();
        self.pending_checkpoint = None;
        self.needs_manifest_rewrite = false;
        self.compactions.clear();
    }

    /// Marks the group as corrupt if `error` shows that the data of `generation`, which is still
    /// the present one, is damaged. Returns whether it did.
    pub fn detect_corruption(&mut self, generation: u64, error: &StorageError) -> bool {
        let is_detected =
            matches!(error, StorageError::Corrupt { .. }) && generation == self.generation;
        if is_detected {
            let mut later_edits = std::mem::take(&mut self.damaged_copies.later_edits);
            self.list_memtables().for_each(|memtable| later_edits.extend(&memtable.edits));
            self.start_generation();
            self.damaged_copies.later_edits = later_edits;
            self.is_corrupt = true;
        }
        is_detected
    }

    /// Returns the memtables in order of increasing age.
    pub fn list_memtables(&self) -> impl Iterator<Item = &Memtable> {
        std::iter::once(&self.active).chain(self.frozen.iter().rev().map(Arc::as_ref))
    }

    pub fn memtable_bytes(&self) -> u64 {
        self.list_memtables().map(|memtable| memtable.byte_count).sum()
    }

    pub fn needs_flush(&self) -> bool {
        self.pending_checkpoint.is_some()
            || self.needs_manifest_rewrite
            || !self.replacement_events.is_empty()
            || self.compactions.iter().any(CompactionRecord::is_finished)
    }
}
