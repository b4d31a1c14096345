//! The use of disk space and memory, and the bytes that reads and writes cost.

use jovial_core::storage::{DiskLevel, StageId, StorageCommand};
use jovial_proto::read::Query;
use jovial_types::{CollectionId, ErrorKind, KeyRange, LeaseId, Row, Timestamp};

use super::harness::{
    GROUP, TABLE, TestEngine, create_checkpoint, get_default_tuning, query_table,
};
use super::simulated_disk::SimulatedDisk;
use crate::WritePressure;
use crate::error::StorageError;
use crate::file_system::Directory;
use crate::maintenance::COMPACTION_THREAD_COUNT;
use crate::options::Tuning;

fn advance_since(node: &TestEngine, since: u64) {
    node.execute(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(since))]));
}

fn measure_read_bytes(node: &TestEngine, timestamp: u64, query: &Query) -> (usize, u64) {
    let initial_bytes = node.disk.lock().read_bytes;
    let row_count = node.read(timestamp, query).unwrap().len();
    (row_count, node.disk.lock().read_bytes - initial_bytes)
}

#[test]
fn free_the_space_of_an_idle_group_when_its_since_advances() {
    let mut node = TestEngine::new();
    node.write_keys(0..10_000, 10, 1);
    node.write_checkpoint(1);
    node.write_keys(100..10_000, 20, -1);
    node.run_background(30);
    assert!(node.disk.lock().used_bytes() > 2_000_000);
    assert_eq!(node.count_rows(10), 10_000);

    advance_since(&node, 20);
    node.run_background(5);
    assert!(node.disk.lock().used_bytes() < 12_000);
    assert_eq!(node.count_rows(20), 100);
}

#[test]
fn free_the_space_of_duplicate_rows() {
    let mut node = TestEngine::new();
    for timestamp in 1..=5 {
        node.write_keys(0..1000, timestamp, 1);
    }
    node.write_checkpoint(1);
    advance_since(&node, 5);
    node.run_background(30);
    assert!(node.disk.lock().used_bytes() < 110_000);
}

#[test]
fn free_the_space_of_a_dropped_collection_that_shares_its_file() {
    let mut node = TestEngine::new();
    let rows = [Row { key: b"key", value: b"", diff: 1 }].into_iter().collect();
    let (collection, timestamp) = (CollectionId(9), Timestamp(10));
    node.execute(StorageCommand::Write { collection, timestamp, rows });
    node.write_keys(0..10_000, 10, 1);
    node.run_background(30);
    assert!(node.engine.measure_collections(GROUP)[0].1 > 1_000_000);

    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(5);
    assert!(node.disk.lock().used_bytes() < 1000);
    assert_eq!(node.engine.measure_collections(GROUP).len(), 1);
}

#[test]
fn stop_compacting_retractions_that_cancel_nothing() {
    let mut node = TestEngine::new();
    node.write_keys(0..1000, 10, -1);
    advance_since(&node, 10);
    node.run_background(30);
    let settled = node.engine.statistics();
    node.run_background(300);
    assert_eq!(node.engine.statistics().compacted_bytes, settled.compacted_bytes);
    assert!(node.events.is_empty());
}

#[test]
fn bound_the_file_count_and_the_write_amplification() {
    let mut node = TestEngine::new();
    for index in 0..300 {
        node.write_keys(index * 100..(index + 1) * 100, u64::from(index) + 1, 1);
        advance_since(&node, u64::from(index));
        node.write_checkpoint(1);
        node.run_background(1);
        assert!(node.engine.statistics().file_count <= 20);
    }
    let statistics = node.engine.statistics();
    assert!(statistics.compacted_bytes < 3 * statistics.ingested_bytes, "{statistics:?}");
    assert_eq!(node.count_rows(300), 30_000);
}

#[test]
fn give_a_full_merge_priority_and_speed_under_heavy_updates() {
    let mut node = TestEngine::new();
    let mut timestamp = 0;
    let mut write_files = |node: &TestEngine, diffs: &[i64]| {
        for diff in diffs {
            timestamp += 1;
            node.write_keys(0..1000, timestamp, *diff);
            advance_since(node, timestamp);
            node.write_checkpoint(timestamp);
        }
    };
    write_files(&node, &[1; 8]);
    let tiered = node.plan_compactions().pop().expect("eight files make a tiered merge");
    assert_eq!(tiered.extra_bytes_per_sec, 0);

    write_files(&node, &[-1, 1].repeat(12));
    assert!(node.plan_compactions().is_empty(), "a second tiered merge would delay the full one");
    tiered.run(&node.engine.shared, || true).unwrap();
    node.run_flushes();
    let full = node.plan_compactions().pop().expect("the full merge is due");
    let ingested_bytes = node.engine.statistics().ingested_bytes;
    assert!(full.extra_bytes_per_sec > ingested_bytes, "{}", full.extra_bytes_per_sec);
    full.run(&node.engine.shared, || true).unwrap();
    node.run_flushes();
    assert_eq!(node.engine.statistics().file_count, 1);
}

/// Each second replaces a quarter of the rows, and each merge takes 10 s.
#[test]
fn level_off_disk_use_under_heavy_updates() {
    let (mut node, mut merges) = (TestEngine::new(), std::collections::VecDeque::new());
    let get_keys = |second: u32| 250 * second..250 * (second + 1);
    let mut peak_bytes = [0; 4];
    for second in 0..400 {
        let timestamp = u64::from(second) + 1;
        node.write_keys(get_keys(second), timestamp, 1);
        if let Some(earlier) = second.checked_sub(4) {
            node.write_keys(get_keys(earlier), timestamp, -1);
        }
        advance_since(&node, timestamp.saturating_sub(2));
        node.write_checkpoint(timestamp);
        merges.extend(node.plan_compactions().into_iter().map(|it| (second + 10, it)));
        while let Some((_, merge)) = merges.pop_front_if(|(ends_at, _)| *ends_at <= second) {
            merge.run(&node.engine.shared, || true).unwrap();
        }
        let peak = &mut peak_bytes[second as usize / 100];
        *peak = node.disk.lock().used_bytes().max(*peak);
        node.run_flushes();
    }
    assert_eq!(node.count_rows(400), 1000);
    let bytes_per_sec = node.engine.statistics().flushed_bytes / 400;
    assert!(
        peak_bytes.iter().all(|it| *it < 35 * bytes_per_sec),
        "peak_bytes={peak_bytes:?}, bytes_per_sec={bytes_per_sec}"
    );
}

#[test]
fn commit_flushed_staged_rows_without_rewriting_them() {
    let node = TestEngine::new();
    let stage = StageId { lease: LeaseId(1), stage: 1 };
    let rows = [Row { key: b"key", value: &[0; 10_000], diff: 1 }].into_iter().collect();
    node.execute(StorageCommand::Stage { stage, timestamp: Timestamp::MIN, rows });
    node.write_checkpoint(1);
    let flushed_bytes = node.engine.statistics().flushed_bytes;
    node.execute(StorageCommand::CommitStage {
        stage,
        collection: TABLE,
        timestamp: Some(Timestamp(7)),
    });
    node.write_checkpoint(2);
    assert_eq!(node.engine.statistics().flushed_bytes, flushed_bytes);
    assert_eq!((node.count_rows(6), node.count_rows(7)), (0, 1));
}

#[test]
fn refuse_writes_before_the_disk_is_full_and_resume_after_a_drop() {
    let mut node = TestEngine::new();
    node.disk.lock().capacity_bytes = 8 << 20;
    let mut write_count = 0;
    while node.engine.write_pressure().is_none() {
        node.write_keys(write_count * 1000..(write_count + 1) * 1000, 10, 1);
        node.write_checkpoint(1);
        node.run_background(1);
        write_count += 1;
    }
    assert_eq!(node.engine.write_pressure(), Some(WritePressure::DiskNearlyFull));
    assert!(write_count > 25, "write_count={write_count}");
    assert_eq!(node.count_rows(10), write_count as usize * 1000);
    node.compact_all().expect("there is room to rewrite the group");

    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(3);
    assert_eq!(node.engine.write_pressure(), None);
}

#[test]
fn keep_the_data_and_retry_when_a_flush_finds_the_disk_full() {
    let tuning = Tuning { memtable_limit_bytes: 100_000, ..get_default_tuning() };
    let mut node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    node.disk.lock().capacity_bytes = 1000;
    node.write_keys(0..2000, 10, 1);
    node.write_checkpoint(1);
    assert!(node.events.is_empty());
    node.run_background(3);
    assert_eq!(node.count_rows(10), 2000);
    assert!(node.engine.write_pressure().is_some());

    node.disk.lock().capacity_bytes = 1 << 30;
    node.run_background(3);
    assert_eq!(node.engine.write_pressure(), None);
    let node = TestEngine::open(node.disk.restart_process(), get_default_tuning()).unwrap();
    assert_eq!(node.count_rows(10), 2000);
}

#[test]
fn request_a_checkpoint_when_the_memtables_are_full() {
    let tuning = Tuning { flush_total_bytes: 100_000, ..get_default_tuning() };
    let mut node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    for index in 0..20 {
        node.write_keys(index * 300..(index + 1) * 300, 10, 1);
        node.run_background(1);
        assert!(node.engine.statistics().memtable_bytes < 100_000);
    }
}

#[test]
fn read_a_hot_key_at_the_latest_time_without_scanning_its_history() {
    let node = TestEngine::new();
    for timestamp in 1..=10_001 {
        node.write_keys(0..1, timestamp, if timestamp % 2 == 1 { 1 } else { -1 });
    }
    node.write_keys(1..50_000, 1, 1);
    node.write_checkpoint(1);
    let mut query = query_table(TABLE);
    query.targets[0].range = KeyRange::single(vec![0; 4]);
    let (row_count, read_bytes) = measure_read_bytes(&node, 10_001, &query);
    assert!(row_count == 1 && read_bytes < 40_000, "{row_count} rows, {read_bytes} bytes");
}

#[test]
fn page_through_a_large_run_in_linear_time() {
    let tuning = Tuning { cache_bytes: 1 << 20, ..get_default_tuning() };
    let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    for timestamp in 0..100 {
        node.write_keys(
            (0..1000).map(|index| index * 100 + timestamp),
            u64::from(timestamp) + 1,
            1,
        );
    }
    node.write_checkpoint(1);
    for updates_after in [None, Some(Timestamp(0))] {
        let query = Query { updates_after, ..query_table(TABLE) };
        let (row_count, read_bytes) = measure_read_bytes(&node, 100, &query);
        assert!(row_count == 100_000 && read_bytes < 12_000_000, "{row_count}, {read_bytes}");
    }
}

#[test]
fn read_the_newest_updates_from_the_memtable_alone() {
    let node = TestEngine::new();
    node.write_keys(0..1000, 1, 1);
    node.write_checkpoint(1);
    for timestamp in 2..3000 {
        node.write_keys(0..2, timestamp, 1);
        let query = Query { updates_after: Some(Timestamp(timestamp - 1)), ..query_table(TABLE) };
        assert!(node.engine.pin_read(GROUP, Timestamp(timestamp), query).is_cheap());
    }
}

#[test]
fn free_a_dropped_collection_while_small_writes_continue() {
    let mut node = TestEngine::new();
    node.write_keys(0..10_000, 10, 1);
    node.write_checkpoint(1);
    let initial_bytes = node.disk.lock().used_bytes();
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    for timestamp in 20..25 {
        node.write_keys(0..1, timestamp, 1);
        node.run_background(1);
    }
    let used_bytes = node.disk.lock().used_bytes();
    assert!(used_bytes < initial_bytes / 100, "used_bytes={used_bytes}");
}

/// Returns an engine with `row_count` flushed rows of 100 bytes.
fn create_replica(row_count: u32) -> TestEngine {
    let node = TestEngine::new();
    node.write_keys(0..row_count, 10, 1);
    node.write_checkpoint(1);
    node
}

/// Leaves `free_bytes` on the disk of `node`.
fn shrink_disk(node: &mut TestEngine, free_bytes: u64) {
    let space = node.disk.measure_space().unwrap();
    node.disk.lock().capacity_bytes = space.capacity_bytes - space.free_bytes + free_bytes;
    node.run_background(1);
}

fn offer_snapshot(sender: &TestEngine, receiver: &TestEngine, is_optional: bool) -> bool {
    let mut offer = sender.engine.open_snapshot(GROUP).unwrap().offer();
    offer.is_optional = is_optional;
    receiver.engine.receive_snapshot(offer).is_ok()
}

#[test]
fn merge_away_a_dropped_table_below_half_of_the_reserve() {
    let mut node = TestEngine::new();
    node.disk.lock().is_punch_unsupported = true;
    let (collection, timestamp) = (CollectionId(2), Timestamp(10));
    let rows = (0..100).map(|_| Row { key: b"key", value: b"value", diff: 1 }).collect();
    node.execute(StorageCommand::Write { collection, timestamp, rows });
    node.write_keys(0..50_000, 10, 1);
    node.write_checkpoint(1);
    shrink_disk(&mut node, 100_000);
    assert_eq!(node.engine.get_disk_level(), DiskLevel::Full);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(4);
    assert_eq!(node.engine.get_disk_level(), DiskLevel::Normal);
}

#[test]
fn receive_a_small_snapshot_below_half_of_the_reserve() {
    let (sender, mut receiver) = (create_replica(100), create_replica(50_000));
    shrink_disk(&mut receiver, 100_000);
    assert!(sender.send_snapshot(&receiver, usize::MAX).unwrap().is_some());
}

#[test]
fn delete_an_outdated_replica_only_for_an_optional_snapshot_that_then_fits() {
    let (sender, mut receiver) = (create_replica(20_000), create_replica(50_000));
    shrink_disk(&mut receiver, 100_000);
    assert!(!offer_snapshot(&sender, &receiver, false));
    assert!(!offer_snapshot(&create_replica(60_000), &receiver, true));
    receiver.run_flushes();
    assert_eq!(receiver.count_rows(10), 50_000);

    assert!(!offer_snapshot(&sender, &receiver, true));
    receiver.run_flushes();
    assert!(receiver.take_corruption());
    assert!(receiver.read(10, &query_table(TABLE)).is_err());
    assert!(offer_snapshot(&sender, &receiver, true));
    let snapshot = sender.send_snapshot(&receiver, usize::MAX).unwrap().unwrap();
    receiver.execute(StorageCommand::InstallSnapshot { snapshot });
    assert_eq!(receiver.count_rows(10), 20_000);
}

#[test]
fn refuse_an_optional_snapshot_that_frees_nothing_on_a_full_disk() {
    let (sender, mut receiver) = (create_replica(10_000), create_replica(10_000));
    let replica_bytes = receiver.engine.statistics().disk_bytes;
    shrink_disk(&mut receiver, replica_bytes + replica_bytes / 10);
    assert_eq!(receiver.engine.get_disk_level(), DiskLevel::Full);
    assert!(!offer_snapshot(&sender, &receiver, true));
    receiver.run_flushes();
    assert_eq!(receiver.count_rows(10), 10_000);
}

#[test]
fn free_the_space_of_a_dropped_table_without_a_free_byte() {
    let mut node = create_replica(50_000);
    crate::ballast::replenish_ballast(&node.engine.shared).unwrap();
    shrink_disk(&mut node, 0);
    node.write_checkpoint(2);
    assert_eq!(node.disk.measure_space().unwrap().free_bytes, 0);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(4);
    assert_eq!(node.engine.get_disk_level(), DiskLevel::Normal);
}

/// Returns a replica with a ballast file, and with unflushed rows of `collection` that exceed it.
fn create_replica_with_unflushed_rows(collection: CollectionId) -> TestEngine {
    let node = create_replica(50_000);
    let keys = Vec::from_iter((0..20_000).map(|index| format!("{index:0100}")));
    let rows = keys.iter().map(|key| Row { key: key.as_bytes(), value: b"", diff: 1 }).collect();
    node.execute(StorageCommand::Write { collection, timestamp: Timestamp(20), rows });
    crate::ballast::replenish_ballast(&node.engine.shared).unwrap();
    node
}

#[test]
fn free_the_space_of_a_dropped_table_whose_flush_has_failed() {
    let mut node = create_replica_with_unflushed_rows(TABLE);
    shrink_disk(&mut node, 0);
    node.write_checkpoint(2);
    assert_eq!(node.disk.measure_space().unwrap().free_bytes, 0);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(4);
    assert_eq!(node.engine.statistics().disk_bytes, 0);
    assert_eq!(node.engine.get_disk_level(), DiskLevel::Normal);
}

#[test]
fn free_the_space_of_a_dropped_table_beside_unflushed_rows_of_another() {
    let other = CollectionId(2);
    let mut node = create_replica_with_unflushed_rows(other);
    let initial_bytes = node.engine.statistics().disk_bytes;
    shrink_disk(&mut node, 0);
    node.write_checkpoint(2);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(4);
    assert!(node.engine.statistics().disk_bytes < initial_bytes, "the drop freed nothing");
    assert_eq!(node.read(20, &query_table(other)).unwrap().len(), 20_000);
}

#[test]
fn refuse_a_table_whose_files_were_deleted_before_the_checkpoint_of_its_drop() {
    let mut node = create_replica_with_unflushed_rows(CollectionId(2));
    shrink_disk(&mut node, 100_000);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.execute(StorageCommand::Checkpoint(create_checkpoint(2)));
    node.run_flush_step().unwrap().unwrap();
    node.delete_obsolete_files();

    let node = TestEngine::open(node.disk.clone(), get_default_tuning()).unwrap();
    assert_eq!(node.recovered.as_ref().unwrap().index, 1);
    node.write_keys(0..10, 20, 1);
    node.write_checkpoint(2);
    assert_eq!(node.read(20, &query_table(TABLE)).unwrap_err().kind, ErrorKind::Compacted);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.write_keys(0..10, 30, 1);
    assert_eq!(node.count_rows(30), 10);
}

#[test]
fn measure_flushed_and_frozen_rows_of_a_stage_from_its_commit() {
    let node = TestEngine::new();
    let stage = StageId { lease: LeaseId(1), stage: 1 };
    let stage_row = || {
        let rows = [Row { key: b"key", value: &[0; 100_000], diff: 1 }].into_iter().collect();
        node.execute(StorageCommand::Stage { stage, timestamp: Timestamp::MIN, rows });
    };
    let count_measured_rows = || {
        let sizes = node.engine.measure_collections(GROUP);
        Vec::from_iter(sizes.into_iter().map(|(id, byte_count)| (id, byte_count / 100_000)))
    };
    stage_row();
    node.write_checkpoint(1);
    stage_row();
    node.execute(StorageCommand::Checkpoint(create_checkpoint(2)));
    assert_eq!(count_measured_rows(), []);

    let timestamp = Some(Timestamp(7));
    node.execute(StorageCommand::CommitStage { stage, collection: TABLE, timestamp });
    assert_eq!(count_measured_rows(), [(TABLE, 2)]);
    node.execute(StorageCommand::Checkpoint(create_checkpoint(3)));
    assert_eq!(count_measured_rows(), [(TABLE, 2)]);
    node.run_flushes();
    assert_eq!(count_measured_rows(), [(TABLE, 2)]);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    assert_eq!(count_measured_rows(), []);
}

#[test]
fn checkpoint_a_large_drop_while_every_compaction_thread_is_busy() {
    let mut node = TestEngine::new();
    let _compactions = Vec::from_iter((0..COMPACTION_THREAD_COUNT).map(|_| {
        node.write_keys(0..1000, 10, 1);
        node.write_checkpoint(1);
        node.begin_compaction(|| true).unwrap()
    }));
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.run_background(1);
    assert_eq!(node.engine.open_snapshot(GROUP).unwrap().offer().files, []);
}

#[test]
fn abort_a_snapshot_transfer_whose_rows_were_dropped() {
    let node = create_replica(50_000);
    let mut source = node.engine.open_snapshot(GROUP).unwrap();
    source.read_chunk().unwrap();
    node.compact_all().unwrap();
    source.read_chunk().expect("the merged files are as large as their inputs");
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.write_checkpoint(2);
    assert!(matches!(source.read_chunk(), Err(StorageError::Aborted(_))));
    assert!(!node.take_corruption());
}

#[test]
fn finish_a_snapshot_transfer_whose_sender_has_lost_its_replica() {
    let node = create_replica(50_000);
    let mut source = node.engine.open_snapshot(GROUP).unwrap();
    node.execute(StorageCommand::DestroyGroup);
    node.run_flushes();
    while source.read_chunk().unwrap().is_some() {}
}

#[test]
fn report_a_pinned_read_as_outdated_once_the_memtables_have_taken_their_limit() {
    let tuning = Tuning { memtable_limit_bytes: 100_000, ..get_default_tuning() };
    let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    node.write_keys(0..2000, 10, 1);
    let read = node.engine.pin_read(GROUP, Timestamp(10), Query::default());
    let initial_bytes = node.engine.statistics().ingested_bytes;
    while node.engine.statistics().ingested_bytes - initial_bytes <= 100_000 {
        assert!(!read.is_outdated());
        node.write_keys(0..300, 11, 1);
        node.write_checkpoint(1);
    }
    assert!(read.is_outdated());
}
