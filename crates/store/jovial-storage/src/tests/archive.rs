//! The log entries that are kept for lagging followers.

use std::ops::Range;

use jovial_core::replica::{Entry, EntryKind};
use jovial_core::storage::{StorageCommand, StorageEvent};

use super::harness::{TABLE, TestEngine, get_default_tuning};
use super::simulated_disk::SimulatedDisk;
use crate::archive::Archives;
use crate::file_system::Directory;
use crate::options::Tuning;

fn create_entries(indexes: Range<u64>) -> Vec<Entry> {
    let create_entry = |index| Entry {
        index,
        term: 1,
        kind: EntryKind::Command,
        data: vec![index as u8; 1000].into(),
    };
    indexes.map(create_entry).collect()
}

fn build_archive_command(indexes: Range<u64>) -> StorageCommand {
    StorageCommand::ArchiveEntries { entries: create_entries(indexes), is_required: false }
}

struct Fixture {
    node: TestEngine,
    archives: Archives,
}

impl Fixture {
    fn new() -> Self {
        let tuning = Tuning {
            snapshot_chunk_bytes: 4000,
            memtable_limit_bytes: 100_000,
            ..get_default_tuning()
        };
        let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
        Self { node, archives: Archives::default() }
    }

    /// Executes `command` with all that is queued, and returns the last event.
    fn run(&mut self, command: StorageCommand) -> Option<StorageEvent> {
        self.node.execute(command);
        let shared = &self.node.engine.shared;
        for (group, task) in shared.archive_queue.tasks.try_iter() {
            self.archives.run_task(shared, group, task);
        }
        self.node.delete_obsolete_files();
        self.node.events.try_iter().last()
    }

    fn load(&mut self, first_index: u64) -> Option<Vec<Entry>> {
        match self.run(StorageCommand::LoadArchive { first_index }) {
            Some(StorageEvent::ArchiveLoaded { entries, .. }) => Some(entries),
            Some(StorageEvent::ArchiveLost { .. }) => None,
            other => panic!("a load was not answered: event={other:?}"),
        }
    }

    fn count_files(&self) -> usize {
        self.node.disk.list_files().unwrap().len()
    }
}

#[test]
fn load_entries_from_any_index_until_discarded() {
    let mut fixture = Fixture::new();
    for indexes in [10..25, 25..40] {
        assert!(fixture.run(build_archive_command(indexes)).is_none());
    }
    let mut loaded = Vec::new();
    while loaded.len() < 27 {
        loaded.extend(fixture.load(13 + loaded.len() as u64).unwrap());
    }
    assert_eq!(loaded, create_entries(13..40));
    fixture.run(StorageCommand::DiscardArchive);
    assert_eq!(fixture.count_files(), 0);
    assert_eq!(fixture.load(13), None);
}

#[test]
fn drop_archive_that_outgrows_a_snapshot() {
    let mut fixture = Fixture::new();
    fixture.run(build_archive_command(1..60));
    let event = fixture.run(build_archive_command(60..120));
    assert!(matches!(event, Some(StorageEvent::ArchiveLost { .. })), "{event:?}");
    assert_eq!(fixture.count_files(), 0);
}

#[test]
fn drop_archive_that_exceeds_a_snapshot_after_a_drop() {
    let mut fixture = Fixture::new();
    fixture.node.write_keys(0..2000, 10, 1);
    fixture.node.write_checkpoint(1);
    for indexes in [1..60, 60..120, 120..180] {
        fixture.run(build_archive_command(indexes));
    }
    assert!(fixture.load(1).is_some());
    fixture.node.execute(StorageCommand::DropCollection { collection: TABLE });
    fixture.node.write_checkpoint(2);
    assert!(fixture.load(150).is_some(), "the remaining entries are within the limit");
    assert!(fixture.load(10).is_none());
}

#[test]
fn keep_required_archive_that_outgrows_a_snapshot() {
    let mut fixture = Fixture::new();
    for indexes in [1..60, 60..120, 120..180] {
        let entries = create_entries(indexes);
        assert!(
            fixture.run(StorageCommand::ArchiveEntries { entries, is_required: true }).is_none()
        );
    }
    assert_eq!(fixture.load(1).unwrap()[0].index, 1);
}

#[test]
fn drop_archive_when_its_queue_is_full() {
    let mut fixture = Fixture::new();
    fixture.node.execute(build_archive_command(1..60));
    let event = fixture.run(build_archive_command(60..61));
    assert!(matches!(event, Some(StorageEvent::ArchiveLost { .. })), "{event:?}");
}

#[test]
fn delete_archive_at_restart() {
    let mut fixture = Fixture::new();
    fixture.run(build_archive_command(1..10));
    assert_eq!(fixture.count_files(), 1);
    let restarted = TestEngine::open(fixture.node.disk.clone(), get_default_tuning()).unwrap();
    restarted.delete_obsolete_files();
    assert_eq!(fixture.count_files(), 0);
}

#[test]
fn keep_archive_until_the_disk_is_nearly_full() {
    let mut fixture = Fixture::new();
    fixture.node.write_keys(0..20_000, 10, 1);
    fixture.node.write_checkpoint(1);
    let data_bytes = fixture.node.engine.statistics().disk_bytes;
    fixture.node.disk.lock().capacity_bytes = 3 * data_bytes;
    fixture.node.run_background(1);
    assert!(fixture.run(build_archive_command(1..10)).is_none());

    fixture.node.disk.lock().capacity_bytes = 2 * data_bytes;
    fixture.node.run_background(1);
    assert_eq!(fixture.load(1), None);
}

#[test]
fn drop_archive_that_an_erasure_waits_for() {
    let mut fixture = Fixture::new();
    assert!(fixture.run(build_archive_command(1..10)).is_none());
    let mut erasure = fixture.node.engine.begin_erasure();
    assert!(!erasure.check_completion().unwrap());
    assert!(fixture.load(1).is_none());
    assert!(erasure.check_completion().unwrap());
}
