//! An engine without threads, whose background steps a test runs itself.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use jovial_core::storage::{Checkpoint, SnapshotId, StorageCommand, StorageEvent};
use jovial_proto::read::{Query, ReadPage, ReadTarget};
use jovial_types::{CollectionId, GroupId, NodeId, Row, Timestamp};

use super::model::ResultRow;
use super::simulated_disk::SimulatedDisk;
use crate::compaction::Compaction;
use crate::error::Result;
use crate::maintenance::Scheduler;
use crate::options::Tuning;
use crate::{Engine, Options};

pub const GROUP: GroupId = GroupId(2);
pub const TABLE: CollectionId = CollectionId(1);

pub fn get_default_tuning() -> Tuning {
    Tuning::from(&Options::default())
}

pub fn create_checkpoint(index: u64) -> Checkpoint {
    Checkpoint { index, metadata: "metadata".into(), state: format!("state {index}").into() }
}

pub fn query_table(collection: CollectionId) -> Query {
    Query { targets: vec![ReadTarget { collection, ..ReadTarget::default() }], ..Query::default() }
}

pub fn list_page_rows(page: &ReadPage) -> impl Iterator<Item = ResultRow> {
    page.chunks.iter().flat_map(|chunk| {
        chunk.rows.iter().map(|Row { key, value, diff }| {
            (chunk.timestamp, chunk.target_index, key.to_vec(), value.to_vec(), diff)
        })
    })
}

pub struct TestEngine {
    pub engine: Engine,
    pub disk: SimulatedDisk,
    pub events: Receiver<StorageEvent>,
    /// The checkpoint of `GROUP` that the engine found when it opened.
    pub recovered: Option<Checkpoint>,
    scheduler: Scheduler,
    now: Instant,
}

impl TestEngine {
    pub fn new() -> Self {
        Self::open(SimulatedDisk::new(), get_default_tuning()).unwrap()
    }

    pub fn open(disk: SimulatedDisk, tuning: Tuning) -> Result<Self> {
        let (sender, events) = crossbeam_channel::unbounded();
        let on_event = Arc::new(move |event| drop(sender.send(event)));
        let (engine, checkpoints) = Engine::recover(Arc::new(disk.clone()), tuning, on_event)?;
        let recovered = checkpoints.into_iter().find(|(group, _)| *group == GROUP);
        let recovered = recovered.map(|(_, checkpoint)| checkpoint);
        let scheduler = Scheduler::new(engine.shared.clone());
        Ok(Self { engine, disk, events, recovered, scheduler, now: Instant::now() })
    }

    pub fn execute(&self, command: StorageCommand) {
        self.engine.execute(GROUP, command);
    }

    /// Writes to `TABLE` one 100-byte row for each key.
    pub fn write_keys(&self, keys: impl Iterator<Item = u32>, timestamp: u64, diff: i64) {
        let keys: Vec<_> = keys.map(u32::to_be_bytes).collect();
        let rows = keys.iter().map(|key| Row { key, value: &[7; 96], diff }).collect();
        let timestamp = Timestamp(timestamp);
        self.execute(StorageCommand::Write { collection: TABLE, timestamp, rows });
    }

    /// Runs one queued flush step. Returns `None` if there is none.
    pub fn run_flush_step(&self) -> Option<Result<()>> {
        let group = self.engine.shared.flush_queue.try_recv().ok()?;
        Some(crate::flush::flush_group(&self.engine.shared, &group))
    }

    pub fn delete_obsolete_files(&self) {
        let store = &self.engine.shared.store;
        for name in store.obsolete_files.try_iter() {
            crate::background::delete_obsolete_file(store, name, || {});
        }
    }

    pub fn maintain_key_indexes(&self) {
        crate::indexing::maintain_key_indexes(&self.engine.shared, || true);
    }

    pub fn run_scrub(&self) -> Result<()> {
        let shared = &self.engine.shared;
        crate::scrub::scrub_group(shared, &shared.get_group(GROUP), || true)
    }

    /// Deallocates what a nearly full disk would.
    pub fn punch_holes(&self) {
        crate::holes::punch_dropped_ranges(&self.engine.shared.get_group(GROUP), || {});
    }

    /// Runs flush steps until none is left or one fails, and then deletes obsolete files.
    pub fn run_flushes(&self) {
        while let Some(Ok(())) = self.run_flush_step() {}
        self.delete_obsolete_files();
    }

    pub fn write_checkpoint(&self, index: u64) {
        self.execute(StorageCommand::Checkpoint(create_checkpoint(index)));
        self.run_flushes();
    }

    /// Begins a compaction of the files that `is_selected` accepts and no other compaction has.
    pub fn begin_compaction(&self, mut is_selected: impl FnMut() -> bool) -> Option<Compaction> {
        let group = self.engine.shared.get_group(GROUP);
        let mut state = group.state.lock();
        let ids = state.version.batches.iter().map(|batch| batch.file.file.id);
        let is_busy = |id| state.compactions.iter().any(|record| record.input_ids.contains(&id));
        let ids: Vec<_> = ids.filter(|id| !is_busy(*id) && is_selected()).collect();
        (!ids.is_empty()).then(|| Compaction::begin(&group, &mut state, ids, 0))
    }

    pub fn compact_all(&self) -> Result<()> {
        let result = self.begin_compaction(|| true).unwrap().run(&self.engine.shared, || true);
        self.run_flushes();
        result
    }

    /// Lets a second pass, and returns the compactions that the scheduler then begins.
    pub fn plan_compactions(&mut self) -> Vec<Compaction> {
        self.now += Duration::from_secs(1);
        self.scheduler.tick(self.now)
    }

    /// Does what the background threads and the driver would do in `seconds`.
    pub fn run_background(&mut self, seconds: u32) {
        for _ in 0..seconds {
            for compaction in self.plan_compactions() {
                // A compaction may be abandoned for lack of space.
                let _ = compaction.run(&self.engine.shared, || true);
            }
            for event in self.events.try_iter().collect::<Vec<_>>() {
                if let StorageEvent::CheckpointDue { group } = event {
                    self.engine.execute(group, StorageCommand::Checkpoint(create_checkpoint(1)));
                }
            }
            self.run_flushes();
            self.maintain_key_indexes();
            self.engine.shared.store.retry_deletions();
            crate::holes::reclaim_dropped_space(&self.engine.shared, || {});
        }
    }

    /// Reads all pages, with a count beyond 64 bits as several rows.
    pub fn read(&self, timestamp: u64, query: &Query) -> jovial_types::Result<Vec<ResultRow>> {
        let (mut query, mut rows) = (query.clone(), Vec::new());
        loop {
            let read = self.engine.pin_read(GROUP, Timestamp(timestamp), query.clone());
            let page = read.allow_split_counts().read_page()?;
            rows.extend(list_page_rows(&page));
            if page.next.is_none() {
                return Ok(rows);
            }
            assert!(page.next > query.cursor, "the cursor did not advance: {:?}", page.next);
            query.cursor = page.next;
        }
    }

    pub fn count_rows(&self, timestamp: u64) -> usize {
        self.read(timestamp, &query_table(TABLE)).unwrap().len()
    }

    /// Returns whether a `Corrupt` event is among the pending ones, and discards them.
    pub fn take_corruption(&self) -> bool {
        self.events.try_iter().filter(|event| matches!(event, StorageEvent::Corrupt { .. })).count()
            > 0
    }

    /// Sends at most `chunk_limit` chunks of a snapshot. Returns its identifier if that was all.
    pub fn send_snapshot(&self, receiver: &Self, chunk_limit: usize) -> Result<Option<SnapshotId>> {
        let mut source = self.engine.open_snapshot(GROUP).expect("the sender has a checkpoint");
        let mut sink = receiver.engine.receive_snapshot(source.offer())?;
        source.resume_from(sink.progress());
        for _ in 0..chunk_limit {
            let Some(chunk) = source.read_chunk()? else {
                sink.finish(NodeId(1), Bytes::new())?;
                return Ok(receiver.events.try_iter().find_map(|event| match event {
                    StorageEvent::SnapshotReceived { snapshot, .. } => Some(snapshot),
                    _ => None,
                }));
            };
            sink.write_chunk(chunk)?;
        }
        Ok(None)
    }
}
