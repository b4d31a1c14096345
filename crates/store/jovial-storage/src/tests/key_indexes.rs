//! What short reads load, and the memory and the rebuilding of key indexes.

use jovial_core::storage::StorageCommand;
use jovial_proto::read::Query;
use jovial_types::{CollectionId, KeyRange, Row, Timestamp};

use super::harness::{GROUP, TABLE, TestEngine, get_default_tuning, query_table};
use super::simulated_disk::SimulatedDisk;
use crate::batch::KeyIndex;
use crate::options::Tuning;

fn query_range(start: u32, end: u32) -> Query {
    let mut query = query_table(TABLE);
    query.targets[0].range =
        KeyRange::new(start.to_be_bytes().to_vec(), end.to_be_bytes().to_vec());
    query
}

/// Returns the rows of a range after each multiple of 1,000, and the bytes that were read from the disk.
fn measure_ranges(node: &TestEngine, start: u32, end: u32) -> (usize, u64) {
    let initial_bytes = node.disk.lock().read_bytes;
    let count_rows = |key| node.read(1, &query_range(key + start, key + end)).unwrap().len();
    let row_count = (0..200_000).step_by(1000).map(count_rows).sum();
    (row_count, node.disk.lock().read_bytes - initial_bytes)
}

fn list_index_sizes(node: &TestEngine) -> Vec<u64> {
    let version = node.engine.shared.get_group(GROUP).state.lock().version.clone();
    let indexes = version.batches.iter().map(|batch| batch.file.file.key_index.read());
    indexes.map(|index| index.as_ref().map_or(0, KeyIndex::memory_bytes)).collect()
}

fn get_uncached_tuning() -> Tuning {
    Tuning { cache_bytes: 1, ..get_default_tuning() }
}

#[test]
fn load_only_the_blocks_that_have_the_range_from_any_number_of_files() {
    let node = TestEngine::open(SimulatedDisk::new(), get_uncached_tuning()).unwrap();
    for offset in 0..100 {
        node.write_keys((0..200).map(|index| 1000 * index + 10 * offset), 1, 1);
        node.write_checkpoint(1);
    }
    assert_eq!(measure_ranges(&node, 501, 509), (0, 0));
    let (row_count, read_bytes) = measure_ranges(&node, 495, 505);
    assert_eq!(row_count, 200);
    assert!(read_bytes < 200 * 9000, "read_bytes={read_bytes}");
    node.disk.lock().has_page_cache = true;
    let page = node.engine.pin_read(GROUP, Timestamp(1), query_range(495, 505)).find_cached_page();
    assert_eq!(page.map(|page| page.chunks.len()), Some(1));
    assert!(
        (1..99_000)
            .step_by(97)
            .all(|key| node.read(1, &query_range(key, key + 30)).unwrap().len() == 3)
    );
}

#[test]
fn index_a_file_again_after_a_restart_once_it_is_read() {
    let node = TestEngine::open(SimulatedDisk::new(), get_uncached_tuning()).unwrap();
    let (collection, timestamp) = (CollectionId(0), Timestamp(1));
    let rows = [Row { key: b"key", value: &[1; 20_000], diff: 1 }].into_iter().collect();
    node.execute(StorageCommand::Write { collection, timestamp, rows });
    node.write_keys((0..10_000).map(|index| 20 * index), 1, 1);
    node.write_checkpoint(1);
    node.execute(StorageCommand::DropCollection { collection });
    node.write_checkpoint(2);
    node.punch_holes();

    let node = TestEngine::open(node.disk.restart_process(), get_uncached_tuning()).unwrap();
    node.maintain_key_indexes();
    assert_eq!(node.engine.get_key_index_bytes(), 0);
    assert!(measure_ranges(&node, 1, 19).1 > 200 * 8000);
    node.maintain_key_indexes();
    assert_eq!(measure_ranges(&node, 1, 19), (0, 0));
    assert_eq!(measure_ranges(&node, 10, 50).0, 400);
    assert!(!node.take_corruption());
}

#[test]
fn keep_the_indexes_of_the_smallest_files_within_the_budget() {
    let tuning = Tuning { key_index_bytes: 40_000, ..get_uncached_tuning() };
    let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    for row_count in [20_000, 2000, 2000, 2000, 2000, 2000, 2000, 100, 100] {
        node.write_keys((0..row_count).map(|index| 10 * index), 1, 1);
        node.write_checkpoint(1);
    }
    for _ in 0..3 {
        node.maintain_key_indexes();
        let sizes = list_index_sizes(&node);
        assert!((30_000..=40_000).contains(&sizes.iter().sum::<u64>()), "sizes={sizes:?}");
        assert!(sizes[7] > 400 && sizes[8] > 400, "sizes={sizes:?}");
        assert_eq!(measure_ranges(&node, 0, 10).0, 200);
    }
}

#[test]
fn keep_the_budget_while_a_large_file_is_indexed() {
    let tuning = Tuning { key_index_bytes: 400_000, ..get_uncached_tuning() };
    let node = TestEngine::open(SimulatedDisk::new(), tuning.clone()).unwrap();
    node.write_keys((0..20_000).map(|index| 10 * index), 1, 1);
    node.write_checkpoint(1);
    let node = TestEngine::open(node.disk.restart_process(), tuning).unwrap();
    (0..2).for_each(|_| _ = measure_ranges(&node, 1, 9));
    let pause_count = std::cell::Cell::new(0);
    crate::indexing::maintain_key_indexes(&node.engine.shared, || {
        let sizes = list_index_sizes(&node);
        assert!(sizes.iter().sum::<u64>() <= 400_000, "sizes={sizes:?}");
        for _ in 0..3 {
            node.write_keys(0..20_000, 1, 1);
            node.write_checkpoint(1);
        }
        pause_count.set(pause_count.get() + 1);
        true
    });
    assert!(pause_count.get() >= 3, "pause_count={pause_count:?}");
}

#[test]
fn read_a_short_range_of_a_large_memtable_inline_without_sorting_it() {
    let node = TestEngine::new();
    let pin_read = |key| node.engine.pin_read(GROUP, Timestamp(1), query_range(key, key + 2));
    (0..400).for_each(|index| node.write_keys(10 * index..10 * (index + 1), 1, 1));
    assert_eq!(pin_read(0).find_cached_page(), None);
    pin_read(0).read_page().unwrap();
    for key in 4000..4100 {
        node.write_keys(key..key + 1, 1, 1);
        let page = pin_read(key - 1).find_cached_page().expect("only the new row has no code");
        assert_eq!(page.chunks[0].rows.iter().count(), 2);
    }
}
