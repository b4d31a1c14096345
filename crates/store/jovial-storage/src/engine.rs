//! The public handle, and the state that it shares with the background threads.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::ThreadId;
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use jovial_core::gateway::CollectionSize;
use jovial_core::storage::{Checkpoint, DiskLevel, SnapshotId, StorageCommand, StorageEvent};
use jovial_proto::read::Query;
use jovial_types::{CollectionId, GroupId, Timestamp};
use parking_lot::{MutexGuard, RwLock};

use crate::archive::{ArchiveQueue, ArchiveTask};
use crate::background::BackgroundThreads;
use crate::edits::Owner;
use crate::erasure::Erasure;
use crate::error::{Result, StorageError};
use crate::file_store::FileStore;
use crate::file_system::{Directory, LocalDirectory};
use crate::group::{EventCallback, Group, GroupState};
use crate::live_size::ScanPriority;
use crate::options::{Options, Tuning};
use crate::read::PinnedRead;
use crate::snapshot::{SnapshotOffer, SnapshotSink, SnapshotSource};
use crate::version::Version;

/// Why admission control must refuse new rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WritePressure {
    /// Flushes or compaction are too far behind the writes.
    FlushBacklog,
    /// The free disk space is below what compaction and the write-ahead log need.
    DiskNearlyFull,
}

/// Gauges, and counters since the engine was opened.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub memtable_bytes: u64,
    pub cache_bytes: u64,
    /// The batch files in use, and their size.
    pub file_count: u64,
    pub disk_bytes: u64,
    pub free_disk_bytes: u64,
    /// The size that all replicas, and a second copy of the largest, may reach before rows are refused.
    pub replica_capacity_bytes: u64,
    /// The row bytes of all commands. Write amplification is the next two counters over this one.
    pub ingested_bytes: u64,
    pub flushed_bytes: u64,
    pub compacted_bytes: u64,
    pub corruption_count: u64,
}

#[derive(Default)]
pub(crate) struct Metrics {
    pub disk_level: RwLock<DiskLevel>,
    /// The space that the next flushes and a full merge need, beyond what running merges have taken.
    pub working_bytes: AtomicU64,
    pub replica_capacity_bytes: AtomicU64,
    pub has_backlog: AtomicBool,
    /// See [`Engine::set_memtable_scale`]. 0 counts as 1.
    pub memtable_scale: AtomicU64,
    pub free_disk_bytes: AtomicU64,
    /// The input that each running compaction may consume.
    pub compaction_bytes_per_sec: AtomicU64,
    /// The memory that writes have added to memtables, or copied because a read had pinned it.
    pub memtable_input_bytes: AtomicU64,
    pub key_index_bytes: AtomicU64,
    pub flushed_bytes: AtomicU64,
    pub compacted_bytes: AtomicU64,
    pub corruption_count: AtomicU64,
    pub snapshot_count: AtomicU64,
}

impl Metrics {
    pub fn get_memtable_scale(&self) -> u64 {
        self.memtable_scale.load(Relaxed).max(1)
    }

    pub fn is_disk_nearly_full(&self) -> bool {
        *self.disk_level.read() != DiskLevel::Normal
    }
}

pub(crate) struct Shared {
    pub store: Arc<FileStore>,
    pub metrics: Metrics,
    pub on_event: EventCallback,
    pub archive_queue: ArchiveQueue,
    /// Has each group at most once.
    pub flush_queue: Receiver<Arc<Group>>,
    flush_sender: Sender<Arc<Group>>,
    groups: RwLock<BTreeMap<GroupId, Arc<Group>>>,
}

impl Shared {
    pub fn get_group(&self, id: GroupId) -> Arc<Group> {
        if let Some(group) = self.groups.read().get(&id) {
            return group.clone();
        }
        let create_group = || Arc::new(Group::new(id, self.store.tuning.segment_bytes));
        self.groups.write().entry(id).or_insert_with(create_group).clone()
    }

    pub fn list_groups(&self) -> Vec<Arc<Group>> {
        self.groups.read().values().cloned().collect()
    }

    /// Queues `group`, whose locked state is `state`, if it has anything to make durable.
    pub fn schedule_flush(&self, group: &Arc<Group>, state: &mut GroupState) {
        if state.needs_flush() && !state.is_flush_scheduled {
            state.is_flush_scheduled = true;
            self.flush_sender.send(group.clone()).expect("the engine owns the receiver");
        }
    }

    /// Offers `version` to the corrupt `group`, whose locked state is `state`, as a snapshot from this node.
    pub fn offer_own_snapshot(
        &self,
        group: GroupId,
        mut state: MutexGuard<'_, GroupState>,
        version: Version,
    ) {
        let checkpoint = version.checkpoint.clone().expect("the version has a checkpoint");
        let snapshot = SnapshotId(self.metrics.snapshot_count.fetch_add(1, Relaxed));
        state.received_snapshots.push((snapshot, version));
        drop(state);
        let (from, header) = (self.store.tuning.node, Bytes::new());
        (self.on_event)(StorageEvent::SnapshotReceived {
            group,
            from,
            header,
            snapshot,
            checkpoint,
        });
    }

    /// Emits `Corrupt` if `error` shows that the data that `group` had in `generation` is damaged.
    pub fn report_corruption(&self, group: &Group, generation: u64, error: &StorageError) {
        if group.state.lock().detect_corruption(generation, error) {
            tracing::error!(group = group.id.0, %error, "the replica must be rebuilt from its peers");
            self.metrics.corruption_count.fetch_add(1, Relaxed);
            (self.on_event)(StorageEvent::Corrupt { group: group.id });
        }
    }
}

/// The storage engine of one node. Dropping it stops its threads and makes nothing more durable.
pub struct Engine {
    pub(crate) shared: Arc<Shared>,
    threads: Option<BackgroundThreads>,
}

impl Engine {
    /// Opens or creates `directory`, and returns the latest durable checkpoint of each group.
    ///
    /// A damaged group has no checkpoint, and `on_event` gets `Corrupt` for it before this returns.
    /// `on_event` is called on any thread, and must neither block nor call the engine.
    pub fn open(
        directory: &Path,
        options: Options,
        on_event: impl Fn(StorageEvent) + Send + Sync + 'static,
    ) -> Result<(Self, Vec<(GroupId, Checkpoint)>)> {
        let convert_error = |cause| StorageError::Io { path: directory.to_owned(), cause };
        let local_directory = Arc::new(LocalDirectory::open(directory).map_err(convert_error)?);
        let (mut engine, checkpoints) =
            Self::recover(local_directory, Tuning::from(&options), Arc::new(on_event))?;
        engine.start_threads().map_err(convert_error)?;
        Ok((engine, checkpoints))
    }

    /// Opens the engine without background threads.
    pub(crate) fn recover(
        directory: Arc<dyn Directory>,
        tuning: Tuning,
        on_event: EventCallback,
    ) -> Result<(Self, Vec<(GroupId, Checkpoint)>)> {
        let (flush_sender, flush_queue) = crossbeam_channel::unbounded();
        let archive_queue = ArchiveQueue::new(tuning.memtable_limit_bytes / 2);
        let store = FileStore::new(directory, tuning);
        let (metrics, groups) = Default::default();
        let shared =
            Shared { store, metrics, on_event, archive_queue, flush_queue, flush_sender, groups };
        let checkpoints = crate::recovery::recover_groups(&shared)?;
        Ok((Self { shared: Arc::new(shared), threads: None }, checkpoints))
    }

    pub(crate) fn start_threads(&mut self) -> std::io::Result<()> {
        self.threads = Some(BackgroundThreads::start(&self.shared)?);
        Ok(())
    }

    /// Executes `command` without waiting for the disk.
    ///
    /// The engine has no transport, so `SendSnapshot` always fails here. The driver handles it
    /// instead, with [`Engine::open_snapshot`].
    pub fn execute(&self, group_id: GroupId, command: StorageCommand) {
        let group = self.shared.get_group(group_id);
        let mut state = group.state.lock();
        let queue_archive_task = |task| self.shared.archive_queue.push(group_id, task);
        let record_input = |byte_count| {
            _ = self.shared.metrics.memtable_input_bytes.fetch_add(byte_count, Relaxed)
        };
        match command {
            StorageCommand::ArchiveEntries { entries, is_required } => {
                queue_archive_task(ArchiveTask::Store { entries, is_required })
            }
            StorageCommand::LoadArchive { first_index } => {
                queue_archive_task(ArchiveTask::Load { first_index })
            }
            StorageCommand::DiscardArchive => queue_archive_task(ArchiveTask::Discard),
            StorageCommand::SendSnapshot { to, .. } | StorageCommand::SendDamagedCopy { to } => {
                let event = StorageEvent::SnapshotSent { group: group_id, to, is_delivered: false };
                (self.shared.on_event)(event);
            }
            StorageCommand::InstallSnapshot { snapshot } => {
                let version = state.take_snapshot(snapshot).unwrap_or_else(|| {
                    panic!("unknown snapshot: group={group_id}, snapshot={}", snapshot.0)
                });
                queue_archive_task(ArchiveTask::Discard);
                state.replace_version(version);
                let event = StorageEvent::SnapshotInstalled { group: group_id, snapshot };
                state.replacement_events.push(event);
                self.shared.schedule_flush(&group, &mut state);
            }
            StorageCommand::DiscardSnapshot { snapshot } => drop(state.take_snapshot(snapshot)),
            StorageCommand::DestroyGroup => {
                queue_archive_task(ArchiveTask::Discard);
                state.replace_version(Version::default());
                state.replacement_events.push(StorageEvent::GroupDestroyed { group: group_id });
                self.shared.schedule_flush(&group, &mut state);
            }
            StorageCommand::StartReplay => {
                let checkpoint = state.start_replay();
                if checkpoint.is_some() {
                    queue_archive_task(ArchiveTask::Discard);
                }
                (self.shared.on_event)(StorageEvent::ReplayStarted { group: group_id, checkpoint });
            }
            command if state.is_corrupt && !state.is_replaying => {
                state.damaged_copies.record_ignored_command(&command)
            }
            StorageCommand::Write { collection, timestamp, rows } => {
                record_input(state.write(Owner::Collection(collection), timestamp, &rows));
            }
            StorageCommand::Stage { stage, timestamp, rows } => {
                record_input(state.write(Owner::Stage(stage), timestamp, &rows));
            }
            StorageCommand::CommitStage { stage, collection, timestamp } => {
                state.record_stage_commit(stage, collection);
                state.active.commit_stage(stage, collection, timestamp);
            }
            StorageCommand::DropStage { stage } => state.active.drop_owner(Owner::Stage(stage)),
            StorageCommand::AdvanceSinces(sinces) => state.advance_sinces(&sinces),
            StorageCommand::DropCollection { collection } => state.drop_collection(collection),
            StorageCommand::Checkpoint(checkpoint) => {
                state.freeze(checkpoint.into());
                self.shared.schedule_flush(&group, &mut state);
            }
            StorageCommand::PartialCheckpoint(checkpoint) => {
                state.freeze(*checkpoint);
                self.shared.schedule_flush(&group, &mut state);
            }
        }
    }

    /// Makes the `execute` of each of `commands` faster, if that follows soon.
    pub fn prefetch_commands<'a>(
        &self,
        group: GroupId,
        commands: impl Iterator<Item = &'a StorageCommand> + Clone,
    ) {
        let writes = commands.filter_map(|command| match command {
            StorageCommand::Write { collection, rows, .. } => {
                Some((Owner::Collection(*collection), rows.byte_count()))
            }
            _ => None,
        });
        if writes.clone().nth(1).is_some() {
            self.shared.get_group(group).state.lock().active.prefetch_writes(writes);
        }
    }

    /// Fixes the data of a read as the preceding commands left it, without waiting for the disk.
    pub fn pin_read(&self, group: GroupId, timestamp: Timestamp, query: Query) -> PinnedRead {
        PinnedRead::new(self.shared.clone(), self.shared.get_group(group), timestamp, query)
    }

    /// Returns the latest durable checkpoint with its data, without waiting for the disk.
    /// Returns `None` if there is none or the group is corrupt.
    pub fn open_snapshot(&self, group: GroupId) -> Option<SnapshotSource> {
        SnapshotSource::open(self.shared.clone(), self.shared.get_group(group), false)
    }

    /// Like [`Engine::open_snapshot`], for `SendDamagedCopy`. Returns `None` unless the group is corrupt.
    pub fn open_damaged_copy(&self, group: GroupId) -> Option<SnapshotSource> {
        SnapshotSource::open(self.shared.clone(), self.shared.get_group(group), true)
    }

    /// Starts or resumes a transfer, and fails any earlier sink of the same group. Blocks on I/O.
    pub fn receive_snapshot(&self, offer: SnapshotOffer) -> Result<SnapshotSink> {
        SnapshotSink::open(self.shared.clone(), offer)
    }

    /// Starts to remove from the disk the rows whose drops are durable. Log archives are kept, and
    /// delay its completion until they are discarded.
    pub fn begin_erasure(&self) -> Erasure {
        Erasure::begin(self.shared.clone())
    }

    /// Returns why new rows must be refused, if they must. Cheap enough to call for every request.
    pub fn write_pressure(&self) -> Option<WritePressure> {
        let metrics = &self.shared.metrics;
        if metrics.is_disk_nearly_full() {
            Some(WritePressure::DiskNearlyFull)
        } else {
            metrics.has_backlog.load(Relaxed).then_some(WritePressure::FlushBacklog)
        }
    }

    /// Returns the threads that have been waiting for one read of a file for at least `duration`.
    pub fn list_blocked_threads(&self, duration: Duration) -> Vec<ThreadId> {
        let reads = self.shared.store.active_reads.lock();
        reads
            .iter()
            .filter(|(_, started_at)| started_at.elapsed() >= duration)
            .map(|it| it.0)
            .collect()
    }

    /// Returns the latest measurement.
    pub fn get_disk_level(&self) -> DiskLevel {
        *self.shared.metrics.disk_level.read()
    }

    /// Returns the totals over all groups.
    pub fn statistics(&self) -> Statistics {
        let metrics = &self.shared.metrics;
        let mut statistics = Statistics {
            cache_bytes: self.shared.store.cache_bytes(),
            free_disk_bytes: metrics.free_disk_bytes.load(Relaxed),
            replica_capacity_bytes: metrics.replica_capacity_bytes.load(Relaxed),
            flushed_bytes: metrics.flushed_bytes.load(Relaxed),
            compacted_bytes: metrics.compacted_bytes.load(Relaxed),
            corruption_count: metrics.corruption_count.load(Relaxed),
            ..Statistics::default()
        };
        for group in self.shared.list_groups() {
            let state = group.state.lock();
            statistics.memtable_bytes += state.memtable_bytes();
            statistics.file_count += state.version.batches.len() as u64;
            statistics.disk_bytes += state.version.disk_bytes();
            statistics.ingested_bytes += state.ingested_bytes;
        }
        statistics
    }

    /// Returns the memory of the key indexes at the latest measurement.
    pub fn get_key_index_bytes(&self) -> u64 {
        self.shared.metrics.key_index_bytes.load(Relaxed)
    }

    /// Lets the memtables take `scale` times their share of [`Options::memory_limit_bytes`].
    pub fn set_memtable_scale(&self, scale: u64) {
        self.shared.metrics.memtable_scale.store(scale, Relaxed);
    }

    /// Returns the size without garbage of each collection of `group`, in order of collection, and
    /// their stored bytes together. Background scans find the garbage, and what they have not found
    /// yet counts. Returns `None` if the group is corrupt, or its data was replaced during the call.
    pub fn track_live_sizes(
        &self,
        group: GroupId,
        get_priority: impl Fn(CollectionId) -> ScanPriority,
    ) -> Option<(Vec<CollectionSize>, u64)> {
        let measured = self.shared.get_group(group);
        let generation = measured.state.lock().generation;
        let sizes = self.measure_collections(group).into_iter();
        let tracked = Vec::from_iter(sizes.map(|(id, size)| (id, size, get_priority(id))));
        let stored_bytes = tracked.iter().map(|(_, size, _)| size).sum();
        let mut state = measured.state.lock();
        let is_valid = state.generation == generation && !state.is_corrupt;
        is_valid.then(|| (state.live_sizes.track_collections(&tracked), stored_bytes))
    }

    /// Returns the stored bytes of each collection of `group`, in memory and on disk and with its
    /// garbage, in order of collection. Staged rows count from their commit.
    pub fn measure_collections(&self, group: GroupId) -> Vec<(CollectionId, u64)> {
        let group = self.shared.get_group(group);
        let state = group.state.lock();
        let memtables: Vec<(_, Vec<_>)> = state
            .list_memtables()
            .map(|it| (it.edits.clone(), it.list_owners().collect()))
            .collect();
        let version = state.version.clone();
        drop(state);
        let runs = version.batches.iter().flat_map(|batch| batch.list_live_runs());
        let mut sizes = BTreeMap::<Owner, u64>::new();
        runs.for_each(|(owner, _, run)| *sizes.entry(owner).or_default() += run.byte_count());
        for (edits, owners) in memtables.into_iter().rev() {
            let committed = edits.list_commits().filter_map(|(collection, stage, _)| {
                Some((Owner::Collection(collection), *sizes.get(&Owner::Stage(stage))?))
            });
            let added: Vec<_> = committed.chain(owners).collect();
            if !edits.is_empty() {
                sizes.retain(|owner, _| !edits.is_cleared(*owner));
            }
            added.into_iter().for_each(|(owner, count)| *sizes.entry(owner).or_default() += count);
        }
        let select_collection = |(owner, byte_count)| match owner {
            Owner::Collection(collection) => Some((collection, byte_count)),
            Owner::Stage(_) => None,
        };
        sizes.into_iter().filter_map(select_collection).collect()
    }
}
