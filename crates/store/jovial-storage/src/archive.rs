//! Log entries for lagging followers, in files that no manifest lists and a restart deletes.
//!
//! Replaying a log that is much larger than the group's data would take longer than a snapshot, so
//! such an archive is dropped. So is one that the disk has no room or no bandwidth for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crossbeam_channel::{Receiver, Sender};
use jovial_core::replica::Entry;
use jovial_core::storage::{DiskLevel, StorageEvent};
use jovial_types::GroupId;

use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::file_store::StoredFile;
use crate::frame::FrameHandle;
use crate::policy;

/// An archive that is not required may be this many times the size of its group's files, plus one memtable limit.
const MAX_SIZE_RATIO: u64 = 2;

pub(crate) enum ArchiveTask {
    /// As in `StorageCommand::ArchiveEntries`.
    Store {
        entries: Vec<Entry>,
        is_required: bool,
    },
    /// Stands for a `Store` that found the queue full.
    Overflow,
    /// The disk is nearly full, so the group's archive is dropped if it has one.
    FreeSpace,
    /// An erasure waits for the files of the group's archive, which is dropped if it has one.
    Erase,
    Load {
        first_index: u64,
    },
    Discard,
}

fn count_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| (size_of::<Entry>() + entry.data.len()) as u64).sum()
}

/// The tasks for the archive's thread.
pub(crate) struct ArchiveQueue {
    pub tasks: Receiver<(GroupId, ArchiveTask)>,
    sender: Sender<(GroupId, ArchiveTask)>,
    queued_bytes: AtomicU64,
    limit_bytes: u64,
}

impl ArchiveQueue {
    pub fn new(limit_bytes: u64) -> Self {
        let (sender, tasks) = crossbeam_channel::unbounded();
        Self { tasks, sender, queued_bytes: AtomicU64::new(0), limit_bytes }
    }

    pub fn push(&self, group: GroupId, mut task: ArchiveTask) {
        if let ArchiveTask::Store { entries, .. } = &task {
            if self.queued_bytes.load(Relaxed) < self.limit_bytes {
                self.queued_bytes.fetch_add(count_bytes(entries), Relaxed);
            } else {
                task = ArchiveTask::Overflow;
            }
        }
        self.sender.send((group, task)).expect("the queue owns the receiver");
    }
}

#[derive(Default)]
struct GroupArchive {
    /// Frames of consecutive entries, by the index of their first entry, each with the `byte_count` before it.
    frames: BTreeMap<u64, (Arc<StoredFile>, FrameHandle, u64)>,
    byte_count: u64,
    /// That of the latest `ArchiveTask::Store`.
    is_required: bool,
}

/// The archives of all groups.
#[derive(Default)]
pub(crate) struct Archives(BTreeMap<GroupId, GroupArchive>);

impl Archives {
    pub fn run_task(&mut self, shared: &Shared, group: GroupId, task: ArchiveTask) {
        let result = match task {
            ArchiveTask::Store { entries, is_required } => {
                let archive = self.0.entry(group).or_default();
                let result = archive.store(shared, group, &entries, is_required);
                shared.archive_queue.queued_bytes.fetch_sub(count_bytes(&entries), Relaxed);
                result
            }
            ArchiveTask::Overflow => Err(StorageError::Aborted("the disk is too slow".into())),
            ArchiveTask::FreeSpace | ArchiveTask::Erase if !self.0.contains_key(&group) => return,
            ArchiveTask::Erase => Err(StorageError::Aborted("a tenant is being erased".into())),
            ArchiveTask::FreeSpace => Err(StorageError::Aborted("the disk is nearly full".into())),
            ArchiveTask::Load { first_index } => (self.0.entry(group).or_default())
                .load(shared, group, first_index)
                .map(|entries| (shared.on_event)(StorageEvent::ArchiveLoaded { group, entries })),
            ArchiveTask::Discard => return drop(self.0.remove(&group)),
        };
        if let Err(error) = result {
            tracing::info!(%group, %error, "dropped the log entries that were kept for a follower");
            self.0.remove(&group);
            (shared.on_event)(StorageEvent::ArchiveLost { group });
        }
    }
}

impl GroupArchive {
    /// Fails if a follower that lacks `archive_bytes` of entries should get a snapshot instead.
    fn check_size(&self, shared: &Shared, group: GroupId, archive_bytes: u64) -> Result<()> {
        let data_bytes = shared.get_group(group).state.lock().version.disk_bytes();
        let limit_bytes = MAX_SIZE_RATIO * data_bytes + shared.store.tuning.memtable_limit_bytes;
        if !self.is_required && archive_bytes > limit_bytes {
            return Err(StorageError::Aborted(format!(
                "a snapshot is smaller: archive_bytes={archive_bytes}, data_bytes={data_bytes}"
            )));
        }
        Ok(())
    }

    fn store(
        &mut self,
        shared: &Shared,
        group: GroupId,
        mut entries: &[Entry],
        is_required: bool,
    ) -> Result<()> {
        let tuning = &shared.store.tuning;
        self.is_required = is_required;
        self.check_size(shared, group, self.byte_count + count_bytes(entries))?;
        // An archive must not be the reason for refusing writes.
        let space = policy::measure_space(&shared.store)?;
        let required_bytes = shared.metrics.working_bytes.load(Relaxed)
            + tuning.memtable_limit_bytes
            + count_bytes(entries);
        if policy::compute_disk_level(space, required_bytes) != DiskLevel::Normal {
            let message = format!("the disk is filling up: free_bytes={}", space.free_bytes);
            return Err(StorageError::Aborted(message));
        }
        let mut writer = shared.store.create_file(group)?;
        while let Some(first) = entries.first() {
            let mut frame_bytes = 0;
            let is_within_frame = |entry: &&Entry| {
                let has_room = frame_bytes < tuning.snapshot_chunk_bytes;
                frame_bytes += count_bytes(std::slice::from_ref(entry));
                has_room
            };
            let (frame, rest) =
                entries.split_at(entries.iter().take_while(is_within_frame).count());
            let payload = postcard::to_stdvec(frame).expect("entries are serializable");
            let handle = writer.append_frame(&payload)?;
            self.frames.insert(first.index, (writer.file.clone(), handle, self.byte_count));
            self.byte_count += count_bytes(frame);
            entries = rest;
        }
        writer.flush()
    }

    /// Returns the entries from `first_index` to the end of its frame.
    fn load(&self, shared: &Shared, group: GroupId, first_index: u64) -> Result<Vec<Entry>> {
        let mut entries = Vec::<Entry>::new();
        if let Some((_, (file, handle, offset))) = self.frames.range(..=first_index).next_back() {
            // A drop may have shrunk the group since the entries were stored.
            self.check_size(shared, group, self.byte_count - offset)?;
            entries = postcard::from_bytes(&file.read_frame(*handle)?)
                .map_err(|error| file.describe_corruption(error.to_string()))?;
        }
        entries.retain(|entry| entry.index >= first_index);
        if entries.is_empty() {
            return Err(StorageError::Aborted(format!("no such entry: index={first_index}")));
        }
        Ok(entries)
    }
}
