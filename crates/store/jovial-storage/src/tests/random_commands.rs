//! Random commands, background steps, failures and crashes, checked against the reference model.

use std::collections::{BTreeMap, VecDeque};

use jovial_core::storage::{StageId, StorageCommand, StorageEvent};
use jovial_proto::read::{Query, ReadTarget};
use jovial_types::{CollectionId, KeyRange, LeaseId, Rows, RowsBuilder, Timestamp};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::harness::query_table;
use super::harness::{GROUP, TestEngine, create_checkpoint, get_default_tuning, list_page_rows};
use super::model::{Model, ResultRow};
use super::simulated_disk::SimulatedDisk;
use crate::PinnedRead;
use crate::compaction::Compaction;
use crate::file_system::Directory;
use crate::options::Tuning;

const COLLECTION_COUNT: u32 = 3;
const MAX_TIMESTAMP: u64 = 40;

struct Simulation {
    random: ChaCha8Rng,
    tuning: Tuning,
    node: TestEngine,
    model: Model,
    /// The model at each checkpoint that a crash may leave. The lowest index is known to be durable.
    /// A `None` is a destroyed or new group.
    recoverable: BTreeMap<u64, Option<Model>>,
    last_index: u64,
    /// The indexes of the installed snapshots and destructions that are not known to be durable.
    replacements: VecDeque<u64>,
    compactions: Vec<Compaction>,
    /// Each with all rows that the model had for it when it was pinned.
    pinned_reads: Vec<(PinnedRead, Vec<ResultRow>)>,
    /// Dropped runs are deallocated after every step, on peers too.
    punches_holes: bool,
}

impl Simulation {
    fn new(seed: u64, punches_holes: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut choose_size = |sizes: &[usize]| *sizes.choose(&mut random).unwrap();
        let tuning = Tuning {
            cache_bytes: choose_size(&[1, 1 << 20]) as u64,
            segment_bytes: choose_size(&[10, 100, 100_000]),
            block_bytes: choose_size(&[1, 100, 4000]),
            index_page_entry_count: choose_size(&[1, 3, 64]),
            sortable_run_bytes: choose_size(&[0, 500, 1 << 20]) as u64,
            cancelled_limit_bytes: choose_size(&[0, 200]) as u64,
            page_bytes: choose_size(&[1, 200, 1 << 20]),
            page_scan_bytes: choose_size(&[1, 300, 20_000, 1 << 20]),
            snapshot_chunk_bytes: choose_size(&[5, 300, 1 << 20]) as u64,
            key_index_bytes: [1 << 20, 1 << 20, 2000, 0][seed as usize % 4],
            ..get_default_tuning()
        };
        Self {
            node: TestEngine::open(SimulatedDisk::new(), tuning.clone()).unwrap(),
            random,
            tuning,
            model: Model::default(),
            recoverable: BTreeMap::from([(0, None)]),
            last_index: 0,
            replacements: VecDeque::new(),
            compactions: Vec::new(),
            pinned_reads: Vec::new(),
            punches_holes,
        }
    }

    /// Returns short strings that are often equal, prefixes of each other, or tied in the index.
    fn generate_bytes(&mut self, max_length: usize) -> Vec<u8> {
        let mut bytes = vec![1; *[0, 0, 0, 0, 7, 14, 27].choose(&mut self.random).unwrap()];
        let length = self.random.random_range(0..=max_length);
        bytes.extend((0..length).map(|_| *[0, 1, 255].choose(&mut self.random).unwrap()));
        bytes
    }

    fn generate_rows(&mut self) -> Rows {
        let mut rows = RowsBuilder::default();
        for _ in 0..self.random.random_range(0..8) {
            let diff = *[1, 1, 1, -1, -1, 0, i64::MAX].choose(&mut self.random).unwrap();
            rows.push(&self.generate_bytes(2), &self.generate_bytes(1), diff);
        }
        rows.finish()
    }

    fn generate_collection(&mut self) -> CollectionId {
        CollectionId(self.random.random_range(0..COLLECTION_COUNT))
    }

    fn generate_command(&mut self) -> StorageCommand {
        let collection = self.generate_collection();
        let timestamp = Timestamp(self.random.random_range(0..=MAX_TIMESTAMP));
        let stage = StageId { lease: LeaseId(1), stage: self.random.random_range(0..2) };
        // The rows of stage 1 keep their own timestamps.
        let (own_timestamp, commit_timestamp) =
            if stage.stage == 1 { (timestamp, None) } else { (Timestamp::MIN, Some(timestamp)) };
        match self.random.random_range(0..100) {
            0..70 => StorageCommand::Write { collection, timestamp, rows: self.generate_rows() },
            70..82 => StorageCommand::Stage {
                stage,
                timestamp: own_timestamp,
                rows: self.generate_rows(),
            },
            82..87 => {
                StorageCommand::CommitStage { stage, collection, timestamp: commit_timestamp }
            }
            87..89 => StorageCommand::DropStage { stage },
            89..91 => StorageCommand::DropCollection { collection },
            _ => {
                let since = self.model.get_since(collection).0 + self.random.random_range(0..8);
                let since = Timestamp(since.min(MAX_TIMESTAMP).saturating_sub(1));
                StorageCommand::AdvanceSinces(vec![(collection, since)])
            }
        }
    }

    fn generate_read(&mut self) -> (u64, Query) {
        let mut query = Query::default();
        for _ in 0..*[1, 2, 3, 12].choose(&mut self.random).unwrap() {
            let range = match self.random.random_range(0..4) {
                0 => KeyRange::new(self.generate_bytes(2), self.generate_bytes(2)),
                1 => KeyRange::single(self.generate_bytes(2)),
                _ => KeyRange::all(),
            };
            let shards = [(0, 2), (1, 2), (2, 3)];
            let shard = shards.get(self.random.random_range(0..9)).copied();
            query.targets.push(ReadTarget {
                collection: self.generate_collection(),
                range,
                shard,
                history_version: None,
                name_version: 0,
                is_version_implicit: false,
            });
        }
        let sinces = query.targets.iter().map(|target| self.model.get_since(target.collection).0);
        let readable_times = sinces.max().unwrap()..=MAX_TIMESTAMP;
        if self.random.random() {
            query.updates_after = Some(Timestamp(self.random.random_range(readable_times.clone())));
            query.options.includes_cancelled_rows = self.random.random_ratio(1, 4);
        }
        let is_latest = self.random.random_ratio(1, 3);
        (if is_latest { MAX_TIMESTAMP } else { self.random.random_range(readable_times) }, query)
    }

    fn check_read(&self, timestamp: u64, query: &Query) {
        let expected = self.model.read(Timestamp(timestamp), query);
        assert_eq!(self.node.read(timestamp, query).unwrap(), expected, "{timestamp} {query:?}");
    }

    fn check_all_collections(&self) {
        for collection in (0..COLLECTION_COUNT).map(CollectionId) {
            let (since, query) = (self.model.get_since(collection), query_table(collection));
            self.check_read(since.0, &query);
            self.check_read(MAX_TIMESTAMP, &query);
            let mut query = Query { updates_after: Some(since), ..query };
            self.check_read(MAX_TIMESTAMP, &query);
            query.options.includes_cancelled_rows = true;
            self.check_read(MAX_TIMESTAMP, &query);
        }
    }

    fn pin_read(&mut self) {
        let (timestamp, query) = self.generate_read();
        let expected = self.model.read(Timestamp(timestamp), &query);
        let read = self.node.engine.pin_read(GROUP, Timestamp(timestamp), query);
        self.pinned_reads.push((read, expected));
    }

    fn finish_pinned_reads(&mut self) {
        for (read, expected) in self.pinned_reads.drain(..) {
            let (is_cheap, read_bytes) = (read.is_cheap(), self.node.disk.lock().read_bytes);
            self.node.disk.lock().has_page_cache ^= true;
            let cached_page = read.find_cached_page();
            assert_eq!(read_bytes, self.node.disk.lock().read_bytes);
            let page = read.allow_split_counts().read_page().unwrap();
            assert!(cached_page.is_none_or(|cached_page| cached_page == page));
            let rows: Vec<_> = list_page_rows(&page).collect();
            assert!(if page.next.is_some() {
                expected.starts_with(&rows)
            } else {
                expected == rows
            });
            assert!(!is_cheap || read_bytes == self.node.disk.lock().read_bytes);
        }
    }

    fn record_state(&mut self, model: Option<Model>) -> u64 {
        self.last_index += 1;
        self.recoverable.insert(self.last_index, model);
        self.last_index
    }

    fn request_checkpoint(&mut self) {
        let index = self.record_state(Some(self.model.clone()));
        self.node.execute(StorageCommand::Checkpoint(create_checkpoint(index)));
    }

    fn run_flush_step(&mut self) {
        let shared = &self.node.engine.shared;
        let group = shared.get_group(GROUP);
        shared.schedule_flush(&group, &mut group.state.lock());
        let result = self.node.run_flush_step();
        let has_fault = self.node.disk.lock().operations_until_failure == Some(0);
        assert!(has_fault || !matches!(result, Some(Err(_))), "{result:?}");
        for event in self.node.events.try_iter() {
            let durable_index = match event {
                StorageEvent::CheckpointDurable { index, .. } => index,
                StorageEvent::SnapshotInstalled { .. } | StorageEvent::GroupDestroyed { .. } => {
                    self.replacements.pop_front().unwrap()
                }
                other => panic!("unexpected event: {other:?}"),
            };
            self.recoverable = self.recoverable.split_off(&durable_index);
        }
    }

    fn run_compaction(&mut self) {
        if !self.compactions.is_empty() {
            let index = self.random.random_range(0..self.compactions.len());
            let result = self.compactions.remove(index).run(&self.node.engine.shared, || true);
            let has_fault = self.node.disk.lock().operations_until_failure == Some(0);
            assert!(has_fault || result.is_ok(), "{result:?}");
        }
    }

    fn crash(&mut self) {
        self.finish_pinned_reads();
        self.compactions.clear();
        self.replacements.clear();
        let disk = if self.random.random() {
            self.node.disk.lose_power(&mut self.random)
        } else {
            self.node.disk.restart_process()
        };
        self.node = TestEngine::open(disk, self.tuning.clone()).unwrap();
        assert!(!self.node.take_corruption());
        let (index, model) = match &self.node.recovered {
            Some(checkpoint) => {
                assert_eq!(*checkpoint, create_checkpoint(checkpoint.index));
                let model = self.recoverable.remove(&checkpoint.index);
                (checkpoint.index, model.expect("a durable checkpoint was lost"))
            }
            None => {
                assert!(self.recoverable.values().any(Option::is_none), "the group was lost");
                (0, None)
            }
        };
        self.model = model.clone().unwrap_or_default();
        self.recoverable = BTreeMap::from([(index, model)]);
        self.check_all_collections();
    }

    /// Replaces the group with the snapshot of a peer that has other data, in several attempts.
    fn install_snapshot(&mut self) {
        self.node.disk.lock().operations_until_failure = None;
        let peer = TestEngine::open(SimulatedDisk::new(), self.tuning.clone()).unwrap();
        self.model = Model::default();
        let snapshot = loop {
            for _ in 0..10 {
                let command = self.generate_command();
                self.model.execute(command.clone());
                peer.execute(command);
            }
            peer.write_checkpoint(self.record_state(Some(self.model.clone())));
            self.punch_holes(&peer);
            let chunk_limit = 1 << self.random.random_range(0..14);
            if let Some(snapshot) = peer.send_snapshot(&self.node, chunk_limit).unwrap() {
                break snapshot;
            }
        };
        self.node.execute(StorageCommand::InstallSnapshot { snapshot });
        self.replacements.push_back(self.last_index);
    }

    fn punch_holes(&self, node: &TestEngine) {
        if !self.punches_holes {
            return;
        }
        node.punch_holes();
        for batch in &node.engine.shared.get_group(GROUP).state.lock().version.batches {
            let total_bytes: u64 = batch.file.runs.iter().map(|run| run.byte_count()).sum();
            let live_bytes: u64 = batch.list_live_runs().map(|(.., run)| run.byte_count()).sum();
            assert_eq!(batch.file.count_dropped_bytes(), total_bytes - live_bytes);
        }
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..400) {
            0..220 => {
                let command = self.generate_command();
                self.model.execute(command.clone());
                self.node.execute(command);
            }
            220..260 => {
                let (timestamp, query) = self.generate_read();
                self.check_read(timestamp, &query);
            }
            260..275 => self.pin_read(),
            275..280 => self.finish_pinned_reads(),
            280..305 => self.request_checkpoint(),
            305..340 => self.run_flush_step(),
            340..355 => {
                let compaction = self.node.begin_compaction(|| self.random.random_ratio(3, 4));
                self.compactions.extend(compaction);
            }
            355..370 => self.run_compaction(),
            370..380 => {
                self.node.delete_obsolete_files();
                self.node.maintain_key_indexes();
            }
            380..385 => {
                let operation_count = self.random.random_range(0..12);
                self.node.disk.lock().operations_until_failure = Some(operation_count);
                self.run_flush_step();
            }
            385..393 => self.node.disk.lock().operations_until_failure = None,
            393..398 => self.crash(),
            398 => self.install_snapshot(),
            _ => {
                self.node.execute(StorageCommand::DestroyGroup);
                self.model = Model::default();
                self.record_state(None);
                self.replacements.push_back(self.last_index);
            }
        }
    }

    /// Checks that after a restart the directory has only the manifest and the files that it lists.
    fn check_no_file_leaks(&mut self) {
        self.crash();
        self.request_checkpoint();
        self.node.run_flushes();
        let file_count = self.node.disk.list_files().unwrap().len() as u64;
        assert_eq!(file_count, self.node.engine.statistics().file_count + 1);
    }
}

/// `JOVIAL_STORAGE_SEEDS` sets the number of seeds.
fn run_simulations(punches_holes: bool) {
    let seed_count =
        std::env::var("JOVIAL_STORAGE_SEEDS").map_or(200, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed={seed}");
        let mut simulation = Simulation::new(seed, punches_holes);
        for _ in 0..1000 {
            simulation.run_step();
            simulation.punch_holes(&simulation.node);
        }
        simulation.check_all_collections();
        simulation.check_no_file_leaks();
    }
}

#[test]
fn match_reference_model() {
    run_simulations(false);
}

#[test]
fn match_reference_model_with_holes() {
    run_simulations(true);
}
