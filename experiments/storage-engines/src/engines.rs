//! The two engines behind one interface.

use std::path::Path;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use jovial_core::storage::{Checkpoint, StorageCommand, StorageEvent};
use jovial_proto::read::{Query, ReadTarget};
use jovial_types::{CollectionId, GroupId, KeyRange, Rows, Timestamp};

const GROUP_COUNT: u32 = 12;

pub trait Store: Send + Sync {
    fn write(&self, writes: Vec<(CollectionId, Rows)>, timestamp: Timestamp);
    fn advance_sinces(&self, table_count: u32, since: Timestamp);
    /// Returns false while writes must wait.
    fn poll(&self) -> bool;
    /// Returns the number of rows read, or `None` if the engine has no such read.
    fn read(&self, target: ReadTarget, after: Option<Timestamp>) -> Option<usize>;
    fn persist(&self);
    fn describe(&self) -> String;
}

pub fn open_store(is_lsm: bool, directory: &Path, memory_bytes: u64) -> Arc<dyn Store> {
    if is_lsm {
        let database = fjall::Database::builder(directory)
            .cache_size(memory_bytes / 8)
            .manual_journal_persist(true)
            .journal_compression(fjall::CompressionType::None)
            .open()
            .unwrap();
        let create_options = || {
            fjall::KeyspaceCreateOptions::default()
                .max_memtable_size(memory_bytes / 4)
                .manual_journal_persist(true)
                .filter_policy(fjall::config::FilterPolicy::disabled())
                .data_block_compression_policy(fjall::config::CompressionPolicy::disabled())
        };
        let keyspace = database.keyspace("updates", create_options).unwrap();
        return Arc::new(LsmStore { database, keyspace });
    }
    let (sender, events) = crossbeam_channel::unbounded();
    let mut options = jovial_storage::Options::default();
    options.memory_limit_bytes = memory_bytes;
    let on_event = move |event| drop(sender.send(event));
    let (engine, _) = jovial_storage::Engine::open(directory, options, on_event).unwrap();
    Arc::new(BatchStore { engine, events })
}

struct BatchStore {
    engine: jovial_storage::Engine,
    events: Receiver<StorageEvent>,
}

fn get_group(collection: CollectionId) -> GroupId {
    GroupId(2 + collection.0 % GROUP_COUNT)
}

impl Store for BatchStore {
    fn write(&self, writes: Vec<(CollectionId, Rows)>, timestamp: Timestamp) {
        for (collection, rows) in writes {
            let command = StorageCommand::Write { collection, timestamp, rows };
            self.engine.execute(get_group(collection), command);
        }
    }

    fn advance_sinces(&self, table_count: u32, since: Timestamp) {
        for first in 0..GROUP_COUNT.min(table_count) {
            let tables = (first..table_count).step_by(GROUP_COUNT as usize);
            let sinces = tables.map(|table| (CollectionId(table), since)).collect();
            self.engine
                .execute(get_group(CollectionId(first)), StorageCommand::AdvanceSinces(sinces));
        }
    }

    fn poll(&self) -> bool {
        for event in self.events.try_iter() {
            if let StorageEvent::CheckpointDue { group } = event {
                self.engine.execute(group, StorageCommand::Checkpoint(Checkpoint::default()));
            }
        }
        self.engine.write_pressure().is_none()
    }

    fn read(&self, target: ReadTarget, updates_after: Option<Timestamp>) -> Option<usize> {
        let group = get_group(target.collection);
        let mut query = Query { targets: vec![target], updates_after, cursor: None };
        let mut row_count = 0;
        loop {
            let read = self.engine.pin_read(group, Timestamp::MAX, query.clone());
            let page = read.read_page().ok()?;
            row_count += page.chunks.iter().map(|chunk| chunk.rows.iter().count()).sum::<usize>();
            query.cursor = page.next;
            if query.cursor.is_none() {
                return Some(row_count);
            }
        }
    }

    fn persist(&self) {
        for group in (0..GROUP_COUNT).map(CollectionId).map(get_group) {
            self.engine.execute(group, StorageCommand::Checkpoint(Checkpoint::default()));
        }
        while self.engine.statistics().memtable_bytes > 0 {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    }

    fn describe(&self) -> String {
        let statistics = self.engine.statistics();
        format!("disk_mb={} files={}", statistics.disk_bytes / 1_000_000, statistics.file_count)
    }
}

/// One entry for each update: the key is (collection, key, value, timestamp), with fixed-size row
/// keys, and the value is the diff. It never consolidates and has no index by time, which both
/// favor its write cost.
struct LsmStore {
    database: fjall::Database,
    keyspace: fjall::Keyspace,
}

impl Store for LsmStore {
    fn write(&self, writes: Vec<(CollectionId, Rows)>, timestamp: Timestamp) {
        let mut batch = self.database.batch().durability(None);
        let mut sequence = 0_u16;
        for (collection, rows) in &writes {
            for row in rows.iter() {
                sequence += 1;
                let (collection, timestamp) =
                    (collection.0.to_be_bytes(), timestamp.0.to_be_bytes());
                let key =
                    [&collection[..], row.key, row.value, &timestamp, &sequence.to_be_bytes()];
                batch.insert(&self.keyspace, key.concat(), [row.diff as u8]);
            }
        }
        batch.commit().unwrap();
    }

    fn advance_sinces(&self, _table_count: u32, _since: Timestamp) {}

    fn poll(&self) -> bool {
        true
    }

    fn read(&self, target: ReadTarget, after: Option<Timestamp>) -> Option<usize> {
        if after.is_some() {
            return None;
        }
        let KeyRange { start, end } = target.range;
        let prefix = target.collection.0.to_be_bytes();
        let end = [&prefix, end.as_deref().unwrap_or(&[255; 32])].concat();
        let (mut row, mut sum, mut row_count) = (Vec::new(), 0, 0);
        for entry in self.keyspace.range([&prefix, &start[..]].concat()..end) {
            let (key, diff) = entry.into_inner().unwrap();
            if row != key[..key.len() - 10] {
                row_count += usize::from(sum != 0);
                key[..key.len() - 10].clone_into(&mut row);
                sum = 0;
            }
            sum += i64::from(diff[0] as i8);
        }
        Some(row_count + usize::from(sum != 0))
    }

    fn persist(&self) {
        self.database.persist(fjall::PersistMode::SyncAll).unwrap();
    }

    fn describe(&self) -> String {
        let disk_bytes = self.database.disk_space().unwrap();
        format!("disk_mb={} files={}", disk_bytes / 1_000_000, self.keyspace.table_count())
    }
}
