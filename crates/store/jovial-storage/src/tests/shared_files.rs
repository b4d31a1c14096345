//! Drops on a full disk, of a table whose files also have rows of another.

use bytes::Bytes;
use jovial_core::storage::{DiskLevel, StorageCommand};
use jovial_types::{CollectionId, ErrorKind, NodeId, Row, Timestamp};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::harness::{GROUP, TABLE, TestEngine, get_default_tuning, query_table};
use super::simulated_disk::SimulatedDisk;
use crate::ballast::replenish_ballast;
use crate::file_system::Directory;
use crate::options::Tuning;

const KEPT_TABLE: CollectionId = CollectionId(2);
/// Of 100 bytes each, so they exceed the ballast.
const KEPT_ROW_COUNT: u32 = 18_000;

/// Writes both tables to each of `file_count` files, and leaves `free_bytes`.
fn create_full_replica(file_count: u32, free_bytes: u64) -> TestEngine {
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
    node
}

fn drop_table(node: &mut TestEngine) {
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(15);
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
        let mut node = create_full_replica(6, free_bytes);
        node.disk.lock().is_punch_unsupported = true;
        drop_table(&mut node);
        assert_space_freed(&node);
    }
}

#[test]
fn free_a_file_whose_live_rows_exceed_the_free_space() {
    let mut node = create_full_replica(1, 0);
    drop_table(&mut node);
    assert_space_freed(&node);
}

#[test]
fn free_a_shared_file_after_a_power_failure_at_each_operation() {
    let full_disk = create_full_replica(1, 0).disk;
    for operation_count in 0.. {
        let mut node = TestEngine::open(full_disk.restart_process(), get_default_tuning()).unwrap();
        node.disk.lock().operations_until_failure = Some(operation_count);
        drop_table(&mut node);
        let disk = node.disk.lose_power(&mut ChaCha8Rng::seed_from_u64(operation_count.into()));
        let mut restarted = TestEngine::open(disk, get_default_tuning()).unwrap();
        restarted.run_scrub().unwrap();
        match restarted.read(10, &query_table(TABLE)) {
            Ok(rows) => assert!([0, 4 * KEPT_ROW_COUNT as usize].contains(&rows.len())),
            Err(error) => assert_eq!(error.kind, ErrorKind::Compacted),
        }
        drop_table(&mut restarted);
        assert_space_freed(&restarted);
        if node.disk.lock().operations_until_failure != Some(0) {
            break;
        }
    }
}

#[test]
fn keep_dropped_runs_for_an_earlier_read_or_snapshot() {
    let mut node = create_full_replica(1, 0);
    let read = node.engine.pin_read(GROUP, Timestamp(10), query_table(TABLE));
    let mut source = node.engine.open_snapshot(GROUP).unwrap();
    drop_table(&mut node);
    while source.read_chunk().unwrap().is_some() {}
    drop(source);
    node.run_background(3);
    read.read_page().unwrap();

    let later_read = node.engine.pin_read(GROUP, Timestamp(10), query_table(KEPT_TABLE));
    node.run_background(3);
    assert!(node.engine.statistics().disk_bytes < 2_000_000);
    later_read.read_page().unwrap();
}

/// Returns a replica with one file, in which `TABLE` is dropped and still allocated.
fn create_replica_with_dropped_runs() -> TestEngine {
    let node = create_full_replica(1, 0);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.write_checkpoint(2);
    node.run_flushes();
    node
}

fn find_batch_file(node: &TestEngine) -> String {
    node.disk.list_files().unwrap().into_iter().find(|name| name.ends_with(".batch")).unwrap()
}

#[test]
fn verify_the_live_runs_of_a_file_with_holes() {
    let (node, receiver) = (create_replica_with_dropped_runs(), TestEngine::new());
    assert!(node.send_snapshot(&receiver, 2).unwrap().is_none());
    node.punch_holes();
    assert!(node.disk.lock().used_bytes() < 2_000_000);
    let snapshot = node.send_snapshot(&receiver, usize::MAX).unwrap().unwrap();
    receiver.execute(StorageCommand::InstallSnapshot { snapshot });
    for replica in [&node, &receiver] {
        replica.run_scrub().unwrap();
        let rows = replica.read(10, &query_table(KEPT_TABLE)).unwrap();
        assert_eq!(rows.len(), KEPT_ROW_COUNT as usize);
    }

    let version = node.engine.shared.get_group(GROUP).state.lock().version.clone();
    let (name, offset) = (find_batch_file(&node), version.batches[0].file.dropped_ranges[0].end);
    node.disk.lock().get_contents(&name)[offset as usize] ^= 1;
    assert!(node.run_scrub().is_err() && node.take_corruption());
}

#[test]
fn refuse_a_snapshot_whose_unverified_ranges_are_live() {
    let (sender, receiver) = (create_replica_with_dropped_runs(), TestEngine::new());
    let version = sender.engine.shared.get_group(GROUP).state.lock().version.clone();
    let mut source = sender.engine.open_snapshot(GROUP).unwrap();
    let mut sink = receiver.engine.receive_snapshot(source.offer()).unwrap();
    while let Some(mut chunk) = source.read_chunk().unwrap() {
        for range in &mut chunk.dropped_ranges {
            range.end = version.batches[0].file.location().directory.offset;
        }
        sink.write_chunk(chunk).unwrap();
    }
    let error = sink.finish(NodeId(1), Bytes::new()).unwrap_err();
    assert!(error.to_string().contains("unverified live bytes"), "{error}");
}

#[test]
fn punch_no_hole_in_a_misplaced_file() {
    let (node, other) = (create_replica_with_dropped_runs(), create_full_replica(1, 0));
    let (name, other_name) = (find_batch_file(&node), find_batch_file(&other));
    let contents = other.disk.lock().get_contents(&other_name).clone();
    node.disk.lock().get_contents(&name).clone_from(&contents);
    node.punch_holes();
    assert!(*node.disk.lock().get_contents(&name) == contents);
}

#[test]
fn resume_a_snapshot_at_each_chunk_after_several_holes_were_punched() {
    let tuning = Tuning { block_bytes: 300, snapshot_chunk_bytes: 170, ..get_default_tuning() };
    let open_engine = || TestEngine::open(SimulatedDisk::new(), tuning.clone()).unwrap();
    for chunk_limit in 0.. {
        let (sender, receiver) = (open_engine(), open_engine());
        // The odd collections are kept, and are smaller than a chunk.
        for id in 0..12 {
            let keys = Vec::from_iter((0..if id % 2 == 0 { id } else { 1 }).map(u32::to_be_bytes));
            let rows = keys.iter().map(|key| Row { key, value: &[8; 50], diff: 1 }).collect();
            let (collection, timestamp) = (CollectionId(id), Timestamp(10));
            sender.execute(StorageCommand::Write { collection, timestamp, rows });
        }
        sender.write_checkpoint(1);
        if sender.send_snapshot(&receiver, chunk_limit).unwrap().is_some() {
            break;
        }
        for collection in (0..12).step_by(2).map(CollectionId) {
            sender.execute(StorageCommand::DropCollection { collection });
        }
        sender.write_checkpoint(2);
        sender.punch_holes();
        let snapshot = sender.send_snapshot(&receiver, usize::MAX).unwrap().unwrap();
        receiver.execute(StorageCommand::InstallSnapshot { snapshot });
        for collection in (1..12).step_by(2).map(CollectionId) {
            assert_eq!(receiver.read(10, &query_table(collection)).unwrap().len(), 1);
        }
    }
}
