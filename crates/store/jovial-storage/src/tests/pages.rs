//! What one page returns and loads when a read has many sources.

use jovial_core::storage::{StageId, StorageCommand};
use jovial_proto::read::{Query, ReadTarget};
use jovial_types::{CollectionId, KeyRange, LeaseId, Row, Timestamp};

use super::harness::{GROUP, TABLE, TestEngine, get_default_tuning, list_page_rows, query_table};
use super::simulated_disk::SimulatedDisk;
use crate::options::Tuning;

const SOURCE_COUNT: u64 = 2500;

fn write_row(node: &TestEngine, table_index: u64, timestamp: u64, value: &[u8]) {
    let rows = [Row { key: &timestamp.to_be_bytes(), value, diff: 1 }].into_iter().collect();
    let (collection, timestamp) = (CollectionId(table_index as u32 + 1), Timestamp(timestamp));
    node.execute(StorageCommand::Write { collection, timestamp, rows });
}

fn query_updates(table_count: u64) -> Query {
    let build_target = |id| ReadTarget { collection: CollectionId(id), ..ReadTarget::default() };
    let targets = (1..=table_count as u32).map(build_target).collect();
    Query { targets, updates_after: Some(Timestamp(0)), ..Query::default() }
}

/// Reads all `row_count` rows of `query`, and fails if they take more than a few pages.
fn assert_few_pages(node: &TestEngine, mut query: Query, row_count: u64) {
    let mut actual_count = 0;
    for _ in 0..4 {
        let read = node.engine.pin_read(GROUP, Timestamp(SOURCE_COUNT), query.clone());
        let page = read.read_page().unwrap();
        actual_count += list_page_rows(&page).count() as u64;
        query.cursor = page.next;
        if query.cursor.is_none() {
            break;
        }
    }
    assert_eq!((actual_count, query.cursor), (row_count, None));
}

#[test]
fn fill_pages_with_updates_of_many_tables() {
    for timestamp_count in [1, 2] {
        let node = TestEngine::new();
        for timestamp in 1..=timestamp_count {
            (0..SOURCE_COUNT).for_each(|index| write_row(&node, index, timestamp, b""));
        }
        assert_few_pages(&node, query_updates(SOURCE_COUNT), SOURCE_COUNT * timestamp_count);
        node.write_checkpoint(1);
        assert_few_pages(&node, query_updates(SOURCE_COUNT), SOURCE_COUNT * timestamp_count);
    }
}

#[test]
fn fill_pages_with_contents_of_many_stages() {
    let node = TestEngine::new();
    let get_stage = |stage| StageId { lease: LeaseId(1), stage };
    for index in 1..=SOURCE_COUNT {
        let rows = [Row { key: &index.to_be_bytes(), value: b"", diff: 1 }].into_iter().collect();
        node.execute(StorageCommand::Stage {
            stage: get_stage(index),
            timestamp: Timestamp::MIN,
            rows,
        });
    }
    node.write_checkpoint(1);
    for index in 1..=SOURCE_COUNT {
        let (stage, timestamp) = (get_stage(index), Some(Timestamp(index)));
        node.execute(StorageCommand::CommitStage { stage, collection: TABLE, timestamp });
    }
    assert_few_pages(&node, query_table(TABLE), SOURCE_COUNT);
}

#[test]
fn load_only_tables_that_page_of_updates_reaches() {
    const TABLE_COUNT: u64 = 40;
    let tuning = Tuning { cache_bytes: 1 << 20, ..get_default_tuning() };
    let value = vec![7; tuning.page_bytes];
    let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    (0..TABLE_COUNT).for_each(|index| write_row(&node, index, 1, &value));
    node.write_checkpoint(1);
    let initial_bytes = node.disk.lock().read_bytes;
    node.engine.pin_read(GROUP, Timestamp(1), query_updates(TABLE_COUNT)).read_page().unwrap();
    let read_bytes = node.disk.lock().read_bytes - initial_bytes;
    assert!(read_bytes < 3 * value.len() as u64, "read_bytes={read_bytes}");
}

#[test]
fn return_every_update_of_sources_that_exceed_their_memory() {
    const TABLE_COUNT: u64 = 8;
    let tuning = Tuning { page_scan_bytes: 2000, ..get_default_tuning() };
    let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    for timestamp in 1..=400 {
        let value_bytes = if timestamp % 37 == 0 { 3000 } else { 100 };
        write_row(&node, timestamp * 3 % TABLE_COUNT, timestamp, &vec![7; value_bytes]);
    }
    node.write_checkpoint(1);
    let rows = node.read(400, &query_updates(TABLE_COUNT)).unwrap();
    assert!(rows.iter().map(|row| (row.0.0, row.4)).eq((1..=400).map(|timestamp| (timestamp, 1))));
}

/// Returns the row count of the updates of `targets`, and the bytes that were read from the disk.
fn measure_update_read(node: &TestEngine, targets: Vec<ReadTarget>) -> (usize, u64) {
    let query = Query { targets, ..query_updates(0) };
    let initial_bytes = node.disk.lock().read_bytes;
    let rows = node.read(SOURCE_COUNT, &query).unwrap();
    assert!(rows.is_sorted());
    (rows.len(), node.disk.lock().read_bytes - initial_bytes)
}

#[test]
fn read_history_once_for_many_keys_ranges_and_shards() {
    const ROW_COUNT: u32 = 60_000;
    const TARGET_COUNT: u32 = 100;
    let encode_key = |key: u32| key.to_be_bytes().to_vec();
    let whole_table = ReadTarget { collection: TABLE, ..ReadTarget::default() };
    let build_targets = |build_range: &dyn Fn(u32) -> KeyRange| {
        let ranges = (0..TARGET_COUNT).rev().map(|index| build_range(index * 600));
        Vec::from_iter(ranges.map(|range| ReadTarget { range, ..whole_table.clone() }))
    };
    let keys = build_targets(&|key| KeyRange::single(encode_key(key)));
    let ranges = build_targets(&|key| KeyRange::new(encode_key(key), encode_key(key + 600)));
    let shards = (0..TARGET_COUNT).map(|index| Some((index, TARGET_COUNT)));
    let shards = Vec::from_iter(shards.map(|shard| ReadTarget { shard, ..whole_table.clone() }));
    for timestamp_count in [600, 15] {
        let node = TestEngine::new();
        for timestamp in 1..=timestamp_count {
            let keys = (timestamp - 1..ROW_COUNT).step_by(timestamp_count as usize);
            node.write_keys(keys, timestamp.into(), 1);
        }
        node.write_checkpoint(1);
        let (_, table_bytes) = measure_update_read(&node, vec![whole_table.clone()]);
        for (targets, expected) in
            [(&keys, TARGET_COUNT), (&ranges, ROW_COUNT), (&shards, ROW_COUNT)]
        {
            let (row_count, read_bytes) = measure_update_read(&node, targets.clone());
            assert_eq!(row_count, expected as usize);
            assert!(
                read_bytes < 4 * table_bytes,
                "read_bytes={read_bytes}, table_bytes={table_bytes}, target={:?}",
                targets[0]
            );
        }
    }
}

#[test]
fn seek_to_each_key_within_large_timestamps() {
    let node = TestEngine::new();
    (1..=2).for_each(|timestamp| node.write_keys(0..100_000, timestamp, 1));
    node.write_checkpoint(1);
    let ranges = [90_000_u32, 5, 40_000].map(|key| KeyRange::single(key.to_be_bytes().to_vec()));
    let targets = ranges.map(|range| ReadTarget {
        collection: TABLE,
        range,
        shard: None,
        history_version: None,
        name_version: 0,
        is_version_implicit: false,
    });
    let (row_count, read_bytes) = measure_update_read(&node, targets.into());
    assert_eq!(row_count, 6);
    assert!(read_bytes < 1 << 20, "read_bytes={read_bytes}");
}

#[test]
fn scan_large_timestamps_once_for_each_shard() {
    for timestamp_count in [1, 2] {
        let node = TestEngine::new();
        (1..=timestamp_count).for_each(|timestamp| node.write_keys(0..100_000, timestamp, 1));
        node.write_checkpoint(1);
        let whole_table = ReadTarget { collection: TABLE, ..ReadTarget::default() };
        let shards =
            (0..4).map(|index| ReadTarget { shard: Some((index, 4)), ..whole_table.clone() });
        let (row_count, read_bytes) = measure_update_read(&node, shards.collect());
        let (expected_count, table_bytes) = measure_update_read(&node, vec![whole_table]);
        assert_eq!(row_count, expected_count);
        assert!(read_bytes < 5 * table_bytes, "read_bytes={read_bytes}, table_bytes={table_bytes}");
    }
}

#[test]
fn read_short_range_from_memory_once_its_blocks_are_cached() {
    let node = TestEngine::new();
    node.write_keys(0..5000, 1, 1);
    node.write_checkpoint(1);
    node.write_keys(1000..1010, 2, -1);
    let pin_read = |start: u32, end: u32| {
        let mut query = query_table(TABLE);
        query.targets[0].range =
            KeyRange::new(start.to_be_bytes().to_vec(), end.to_be_bytes().to_vec());
        node.engine.pin_read(GROUP, Timestamp(2), query)
    };
    for (start, end, is_cached) in [(1000, 1040, true), (3000, 3070, true), (2000, 2900, false)] {
        assert_eq!(pin_read(start, end).find_cached_page(), None);
        let page = pin_read(start, end).read_page().unwrap();
        assert_eq!(pin_read(start, end).find_cached_page(), is_cached.then_some(page));
    }
    assert_eq!(pin_read(4000, 4040).find_cached_page(), None);
    node.disk.lock().has_page_cache = true;
    let page = pin_read(4000, 4040).find_cached_page();
    assert_eq!(page, Some(pin_read(4000, 4040).read_page().unwrap()));
}
