//! A model of the storage engine. It refuses reads below a since, and never consolidates.
#![allow(clippy::mutable_key_type, reason = "the order of `Bytes` never changes")]

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use jovial_core::replica::Entry;
use jovial_core::storage::{Checkpoint, SnapshotId, StageId, StorageCommand, StorageEvent};
use jovial_proto::read::{Cursor, Query, ReadChunk, ReadPage};
use jovial_types::{CollectionId, Error, ErrorKind, GroupId, Result, Rows, RowsBuilder, Timestamp};

use crate::network::count_bytes;

const ARCHIVE_LOAD_ENTRY_COUNT: usize = 40;
/// One load in this many fails.
const ARCHIVE_LOSS_INTERVAL: u64 = 23;

/// The collection data of one replica.
#[derive(Clone, Debug, Default)]
pub struct GroupData {
    pub writes: BTreeMap<CollectionId, Rc<Vec<(Timestamp, Rows)>>>,
    sinces: BTreeMap<CollectionId, Timestamp>,
    stages: BTreeMap<StageId, Vec<(Timestamp, Rows)>>,
    pub is_corrupt: bool,
    is_replaying: bool,
}

/// A checkpoint with its data.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub checkpoint: Checkpoint,
    data: GroupData,
}

impl Snapshot {
    /// Returns it as a corrupt replica has it. The model's damage is never in the same block twice.
    pub fn with_damage(mut self) -> Self {
        self.data.is_corrupt = true;
        self
    }

    pub fn is_damaged(&self) -> bool {
        self.data.is_corrupt
    }

    /// Returns whether the two can be merged, and asserts that they then have the same updates.
    pub fn check_same_checkpoint(&self, other: &Self) -> bool {
        let get_position = |it: &Self| (it.checkpoint.index, it.checkpoint.metadata.clone());
        let is_same = get_position(self) == get_position(other);
        assert!(
            !is_same
                || (&self.data.writes, &self.data.stages)
                    == (&other.data.writes, &other.data.stages),
            "two copies of a checkpoint differ: index={}",
            self.checkpoint.index
        );
        is_same
    }
}

/// The engine's memory, which a crash loses.
#[derive(Default)]
pub struct Engine {
    pub groups: BTreeMap<GroupId, GroupData>,
    /// What each pending sync stores or deletes, and the event that follows it.
    pub unsynced: VecDeque<(GroupId, Option<Snapshot>, StorageEvent)>,
    received: BTreeMap<SnapshotId, Snapshot>,
    received_count: u64,
    archives: BTreeMap<GroupId, Vec<Entry>>,
    archive_load_count: u64,
}

impl Engine {
    pub fn open(durable: &BTreeMap<GroupId, Snapshot>) -> Self {
        let groups =
            durable.iter().map(|(group, snapshot)| (*group, snapshot.data.clone())).collect();
        Self { groups, ..Self::default() }
    }

    pub fn receive_snapshot(&mut self, snapshot: Snapshot) -> SnapshotId {
        self.received_count += 1;
        self.received.insert(SnapshotId(self.received_count), snapshot);
        SnapshotId(self.received_count)
    }

    /// Answers `StartReplay`. `durable` is the group's latest durable checkpoint.
    pub fn start_replay(&mut self, group: GroupId, durable: Option<&Snapshot>) -> StorageEvent {
        if let Some(Snapshot { data, .. }) = durable {
            self.groups
                .insert(group, GroupData { is_corrupt: true, is_replaying: true, ..data.clone() });
            self.archives.remove(&group);
        }
        StorageEvent::ReplayStarted { group, checkpoint: durable.map(|it| it.checkpoint.clone()) }
    }

    /// Returns a few archived entries, and now and then loses the archive instead.
    pub fn load_archive(&mut self, group: GroupId, first_index: u64) -> StorageEvent {
        self.archive_load_count += 1;
        if self.archive_load_count.is_multiple_of(ARCHIVE_LOSS_INTERVAL) {
            self.archives.remove(&group);
        }
        let archived = self.archives.get(&group).into_iter().flatten();
        let entries: Vec<_> = archived
            .skip_while(|entry| entry.index != first_index)
            .take(ARCHIVE_LOAD_ENTRY_COUNT)
            .cloned()
            .collect();
        if entries.is_empty() {
            StorageEvent::ArchiveLost { group }
        } else {
            StorageEvent::ArchiveLoaded { group, entries }
        }
    }

    /// Executes any command that the node does not answer. Passes each new update to `observe_write`.
    pub fn execute(
        &mut self,
        group: GroupId,
        command: StorageCommand,
        mut observe_write: impl FnMut(CollectionId, Timestamp, &Rows),
    ) {
        let data = self.groups.entry(group).or_default();
        let mut write_rows = |data: &mut GroupData, collection, timestamp, rows| {
            observe_write(collection, timestamp, &rows);
            Rc::make_mut(data.writes.entry(collection).or_default()).push((timestamp, rows));
        };
        match command {
            StorageCommand::Write { collection, timestamp, rows } => {
                write_rows(data, collection, timestamp, rows)
            }
            StorageCommand::Stage { stage, timestamp, rows } => {
                data.stages.entry(stage).or_default().push((timestamp, rows))
            }
            StorageCommand::CommitStage { stage, collection, timestamp } => {
                for (own_timestamp, rows) in data.stages.remove(&stage).unwrap_or_default() {
                    write_rows(data, collection, timestamp.unwrap_or(own_timestamp), rows);
                }
            }
            StorageCommand::DropStage { stage } => drop(data.stages.remove(&stage)),
            StorageCommand::AdvanceSinces(sinces) => {
                for (collection, since) in sinces {
                    let current = data.sinces.entry(collection).or_default();
                    *current = since.max(*current);
                }
            }
            StorageCommand::DropCollection { collection } => {
                data.writes.remove(&collection);
                data.sinces.remove(&collection);
            }
            StorageCommand::PartialCheckpoint(_) => {
                unreachable!("no simulated partition has that many holds")
            }
            StorageCommand::Checkpoint(_) if data.is_corrupt && !data.is_replaying => {}
            StorageCommand::Checkpoint(checkpoint) => {
                let event = StorageEvent::CheckpointDurable { group, index: checkpoint.index };
                data.is_replaying = false;
                self.unsynced.push_back((
                    group,
                    Some(Snapshot {
                        checkpoint,
                        data: GroupData { is_corrupt: false, ..data.clone() },
                    }),
                    event,
                ));
            }
            StorageCommand::InstallSnapshot { snapshot } => {
                let installed =
                    self.received.remove(&snapshot).expect("a snapshot is answered once");
                *data = installed.data.clone();
                self.archives.remove(&group);
                self.unsynced.push_back((
                    group,
                    Some(installed),
                    StorageEvent::SnapshotInstalled { group, snapshot },
                ));
            }
            StorageCommand::DiscardSnapshot { snapshot } => {
                self.received.remove(&snapshot).expect("a snapshot is answered once");
            }
            StorageCommand::DestroyGroup => {
                self.groups.remove(&group);
                self.archives.remove(&group);
                self.unsynced.push_back((group, None, StorageEvent::GroupDestroyed { group }));
            }
            StorageCommand::ArchiveEntries { entries, .. } => {
                self.archives.entry(group).or_default().extend(entries)
            }
            StorageCommand::DiscardArchive => drop(self.archives.remove(&group)),
            StorageCommand::SendSnapshot { .. }
            | StorageCommand::SendDamagedCopy { .. }
            | StorageCommand::StartReplay
            | StorageCommand::LoadArchive { .. } => {
                unreachable!("the node answers this command")
            }
        }
    }

    /// Returns the size of each collection's updates.
    pub fn measure_collections(&self, group: GroupId) -> Vec<(CollectionId, u64)> {
        let collections = self.groups.get(&group).into_iter().flat_map(|data| &data.writes);
        collections.map(|(id, writes)| (*id, count_bytes(writes) as u64)).collect()
    }

    pub fn read_page(
        &self,
        group: GroupId,
        timestamp: Timestamp,
        query: &Query,
        mut row_limit: usize,
    ) -> Result<ReadPage> {
        let empty = GroupData::default();
        let sums = self.groups.get(&group).unwrap_or(&empty).sum_updates(timestamp, query)?;
        let keeps_zeros = query.updates_after.is_some() && query.options.includes_cancelled_rows;
        let is_selected = |(position, diff): &(Cursor, i64)| {
            (*diff != 0 || keeps_zeros) && Some(position) > query.cursor.as_ref()
        };
        let mut rows = Vec::from_iter(sums.into_iter().filter(is_selected));
        if let split_count @ 1.. = query.options.split_count as usize {
            rows.dedup_by(|left, right| left.0.key == right.0.key);
            let step = rows.len().div_ceil(split_count).max(1);
            (rows, row_limit) = (rows.into_iter().step_by(step).skip(1).collect(), usize::MAX);
        }
        let mut rows = rows.into_iter().peekable();
        let mut page = ReadPage::new(timestamp, query);
        for (position, diff) in rows.by_ref().take(row_limit) {
            let mut builder = RowsBuilder::default();
            builder.push(&position.key, &position.value, diff);
            let Cursor { target_index, timestamp, .. } = position;
            page.chunks.push(ReadChunk { target_index, timestamp, rows: builder.finish() });
            page.next = Some(position);
        }
        page.next = page.next.filter(|_| rows.peek().is_some());
        Ok(page)
    }
}

impl GroupData {
    fn sum_updates(&self, timestamp: Timestamp, query: &Query) -> Result<BTreeMap<Cursor, i64>> {
        if self.is_corrupt {
            return Err(Error::new(ErrorKind::Unavailable, "the replica is corrupt"));
        }
        let mut sums = BTreeMap::new();
        for (target_index, target) in (0..).zip(&query.targets) {
            let since = self.sinces.get(&target.collection).copied().unwrap_or_default();
            if query.updates_after.unwrap_or(timestamp) < since {
                return Err(Error::new(
                    ErrorKind::Compacted,
                    format!("the data is compacted: since={since}"),
                ));
            }
            let writes =
                self.writes.get(&target.collection).into_iter().flat_map(|writes| writes.iter());
            for (written_at, rows) in
                writes.filter(|write| write.0 <= timestamp && Some(write.0) > query.updates_after)
            {
                let timestamp = query.updates_after.map_or(timestamp, |_| *written_at);
                for row in rows.iter().filter(|row| target.range.contains(row.key)) {
                    let (key, value) = (row.key.to_vec().into(), row.value.to_vec().into());
                    *sums.entry(Cursor { timestamp, target_index, key, value }).or_default() +=
                        row.diff;
                }
            }
        }
        Ok(sums)
    }
}
