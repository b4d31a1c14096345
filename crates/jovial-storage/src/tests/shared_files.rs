//! Drops on a full disk, of a table whose files also have rows of another.

use jovial_core::storage::{DiskLevel, StorageCommand};
use jovial_types::{CollectionId, Row, Timestamp};

use super::harness::{TABLE, TestEngine, get_default_tuning, query_table};
use crate::ballast::replenish_ballast;
use crate::file_system::Directory;

const KEPT_TABLE: CollectionId = CollectionId(2);
/// Of 100 bytes each, so they exceed the ballast.
const KEPT_ROW_COUNT: u32 = 18_000;

/// Writes both tables to each of `file_count` files, leaves `free_bytes`, and drops `TABLE`.
fn drop_shared_table(file_count: u32, free_bytes: u64) -> TestEngine {
    let (mut node, row_count) = (TestEngine::new(), KEPT_ROW_COUNT / file_count);
    for index in 0..file_count {
        let (start, end) = (index * row_count, (index + 1) * row_count);
        let keys = Vec::from_iter((start..end).map(u32::to_be_bytes));
        let rows = keys.iter().map(|key| Row { key, value: &[8; 96], diff: 1 }).collect();
        let (collection, timestamp) = (KEPT_TABLE, Timestamp(10));
        node.execute(StorageCommand::Write { collection, timestamp, rows });
        node.write_keys(4 * start..4 * end, 10, 1);
        node.write_checkpoint(1);
    }
    replenish_ballast(&node.engine.shared).unwrap();
    let used_bytes = node.disk.lock().used_bytes();
    node.disk.lock().capacity_bytes = used_bytes + free_bytes;
    node.run_background(1);
    assert_eq!(node.disk.measure_space().unwrap().free_bytes, free_bytes);
    assert_eq!(node.engine.get_disk_level(), DiskLevel::Full);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(15);
    node
}

fn assert_space_freed(node: &TestEngine) {
    let restarted = TestEngine::open(node.disk.restart_process(), get_default_tuning()).unwrap();
    let rows = restarted.read(10, &query_table(KEPT_TABLE)).unwrap();
    assert_eq!(rows.len(), KEPT_ROW_COUNT as usize);
    let disk_bytes = node.engine.statistics().disk_bytes;
    assert!(disk_bytes < 2_000_000, "the dropped rows are still on disk: disk_bytes={disk_bytes}");
    assert_eq!(node.engine.get_disk_level(), DiskLevel::Normal);
}

#[test]
fn rewrite_one_file_at_a_time_if_a_full_merge_does_not_fit() {
    for free_bytes in [0, 700_000] {
        assert_space_freed(&drop_shared_table(6, free_bytes));
    }
}

/// An open bug: see `journal/bugs/drop-frees-no-shared-file.md`.
#[test]
#[should_panic(expected = "the dropped rows are still on disk")]
fn free_a_file_whose_live_rows_exceed_the_free_space() {
    assert_space_freed(&drop_shared_table(1, 0));
}
