//! The sizes that are billed and count toward a quota. `TABLE` shares its group with a much larger collection, so
//! no merge removes its garbage.

use std::sync::Arc;

use jovial_core::gateway::CollectionSize;
use jovial_core::storage::{StageId, StorageCommand};
use jovial_types::{CollectionId, LeaseId, Row, Timestamp};

use super::harness::{GROUP, TABLE, TestEngine, get_default_tuning};
use super::simulated_disk::SimulatedDisk;
use crate::ScanPriority::{self, Background, Normal, Urgent};
use crate::group::Group;
use crate::live_size::LiveSizeScanner;
use crate::options::Tuning;

/// Of a row of `write_keys`.
const ROW_BYTES: u64 = 104;

/// Returns an engine with the keys `0..1000` in `TABLE`, whose scan takes several steps.
fn create_engine() -> TestEngine {
    let tuning = Tuning { page_scan_bytes: 20_000, ..get_default_tuning() };
    let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
    let rows = [Row { key: b"", value: &vec![0; 1_000_000], diff: 1 }].into_iter().collect();
    node.execute(StorageCommand::Write {
        collection: CollectionId(2),
        timestamp: Timestamp(1),
        rows,
    });
    node.write_keys(0..1000, 1, 1);
    advance_since(&node, 1);
    node
}

fn advance_since(node: &TestEngine, since: u64) {
    node.execute(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(since))]));
}

fn measure_collection(
    node: &TestEngine,
    id: CollectionId,
    priority: ScanPriority,
) -> CollectionSize {
    let (sizes, _) = node.engine.track_live_sizes(GROUP, |_| priority).unwrap();
    sizes.into_iter().find(|size| size.collection == id).unwrap()
}

fn get_live_bytes(node: &TestEngine, priority: ScanPriority) -> u64 {
    measure_collection(node, TABLE, priority).byte_count
}

fn find_step(node: &TestEngine) -> Option<(ScanPriority, Arc<Group>, CollectionId)> {
    LiveSizeScanner::plan_steps(&node.engine.shared).into_iter().find(|step| step.2 == TABLE)
}

/// Runs one step for `TABLE` if any is needed, and returns whether it did.
fn run_step(node: &TestEngine) -> bool {
    let shared = &node.engine.shared;
    let step = find_step(node);
    let run =
        |(_, group, id): (_, Arc<_>, _)| LiveSizeScanner::default().run_step(shared, &group, id);
    step.map(run).transpose().unwrap().is_some()
}

fn scan_live_bytes(node: &TestEngine, priority: ScanPriority) -> u64 {
    get_live_bytes(node, priority);
    while run_step(node) {}
    get_live_bytes(node, priority)
}

#[test]
fn count_no_garbage_in_memtables_or_files() {
    for flushed_count in 0..=2 {
        let node = create_engine();
        (flushed_count > 0).then(|| node.write_checkpoint(1));
        assert!(scan_live_bytes(&node, Normal).abs_diff(1000 * ROW_BYTES) <= 1000);
        // Retractions, duplicates, and rows that cancel at one timestamp.
        node.write_keys(0..900, 2, -1);
        node.write_keys(900..1000, 2, 1);
        node.write_keys(2000..2100, 2, 1);
        node.write_keys(2000..2100, 2, -1);
        (flushed_count > 1).then(|| node.write_checkpoint(2));
        assert!(scan_live_bytes(&node, Normal) > 2000 * ROW_BYTES, "the history must count");
        advance_since(&node, 2);
        assert_eq!(scan_live_bytes(&node, Normal), 100 * ROW_BYTES);
        assert!(node.engine.measure_collections(GROUP)[0].1 > 2000 * ROW_BYTES);
    }
}

#[test]
fn count_retractions_of_absent_rows() {
    let node = create_engine();
    node.write_keys(1000..2000, 2, -1);
    advance_since(&node, 2);
    assert!(scan_live_bytes(&node, Normal).abs_diff(2000 * ROW_BYTES) <= 2000);
}

#[test]
fn count_writes_and_stages_without_another_scan() {
    let node = create_engine();
    get_live_bytes(&node, Normal);
    assert!(run_step(&node) && run_step(&node));
    // The scan has passed this key.
    let rows = [Row { key: b"", value: &[0; 50_000], diff: 1 }].into_iter().collect();
    node.execute(StorageCommand::Write { collection: TABLE, timestamp: Timestamp(2), rows });
    assert!(scan_live_bytes(&node, Normal) > 153_000);

    let stage = StageId { lease: LeaseId(1), stage: 1 };
    for key in [b"flushed", b"pending"] {
        node.write_checkpoint(1);
        let rows = [Row { key, value: &[0; 100_000], diff: 1 }].into_iter().collect();
        node.execute(StorageCommand::Stage { stage, timestamp: Timestamp::MIN, rows });
    }
    let timestamp = Some(Timestamp(3));
    node.execute(StorageCommand::CommitStage { stage, collection: TABLE, timestamp });
    assert!(!run_step(&node));
    assert!(get_live_bytes(&node, Normal) > 353_000);
}

#[test]
fn scan_for_little_garbage_only_if_urgent_or_idle() {
    let node = create_engine();
    scan_live_bytes(&node, Normal);
    node.write_keys(0..10, 2, -1);
    node.write_keys(10..20, 3, -1);
    advance_since(&node, 2);
    assert!(!run_step(&node));
    assert!(scan_live_bytes(&node, Urgent).abs_diff(1000 * ROW_BYTES) <= 20);
    get_live_bytes(&node, Normal);
    advance_since(&node, 3);
    assert_eq!(find_step(&node).unwrap().0, Background);
    assert_eq!(scan_live_bytes(&node, Normal), 980 * ROW_BYTES);
    advance_since(&node, 4);
    get_live_bytes(&node, Urgent);
    assert!(!run_step(&node));
}

#[test]
fn count_rows_once_that_are_written_ahead_of_a_scan() {
    let node = create_engine();
    // The garbage keeps the stored size from bounding the result.
    [1, -1].into_iter().for_each(|diff| node.write_keys(5000..8000, 1, diff));
    scan_live_bytes(&node, Normal);
    node.write_keys(1000..2000, 2, 1);
    advance_since(&node, 2);
    assert!(run_step(&node));
    node.write_keys(2000..4000, 2, 1);
    assert!(scan_live_bytes(&node, Normal).abs_diff(4000 * ROW_BYTES) <= 4000);
}

#[test]
fn need_first_scan_only_for_rows_that_precede_tracking() {
    let (node, collection) = (create_engine(), CollectionId(3));
    assert!(!measure_collection(&node, TABLE, Background).is_scanned);
    assert_eq!(find_step(&node).unwrap().0, Normal);
    let rows = [Row { key: b"", value: &[0; 100], diff: 1 }].into_iter().collect();
    node.execute(StorageCommand::Write { collection, timestamp: Timestamp(2), rows });
    let size = measure_collection(&node, collection, Background);
    assert!(size.is_scanned && size.byte_count >= 100, "{size:?}");
    while run_step(&node) {}
    assert!(measure_collection(&node, TABLE, Background).is_scanned);
}

#[test]
fn discard_size_of_replaced_data() {
    let node = create_engine();
    scan_live_bytes(&node, Normal);
    let peer = TestEngine::new();
    peer.write_keys(0..5000, 1, 1);
    peer.write_checkpoint(1);
    let snapshot = peer.send_snapshot(&node, usize::MAX).unwrap().unwrap();
    node.execute(StorageCommand::InstallSnapshot { snapshot });
    assert!(get_live_bytes(&node, Normal) >= 5000 * ROW_BYTES);
}
