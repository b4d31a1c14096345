//! After an erasure, no file has the bytes of a dropped row.

use jovial_core::storage::StorageCommand;
use jovial_types::{CollectionId, GroupId, Row, Timestamp};

use super::harness::{TABLE, TestEngine, create_checkpoint, get_default_tuning};
use crate::Erasure;
use crate::file_system::Directory;

const ERASED_TABLE: CollectionId = CollectionId(9);
const SECRET: &[u8] = b"a value of the dropped table";

/// Writes three files, in which the dropped rows are too few to cause a merge.
fn create_replica() -> TestEngine {
    let node = TestEngine::new();
    for index in 0..3 {
        let rows = [Row { key: &[index as u8], value: SECRET, diff: 1 }].into_iter().collect();
        let (collection, timestamp) = (ERASED_TABLE, Timestamp(10));
        node.execute(StorageCommand::Write { collection, timestamp, rows });
        node.write_keys(index * 1000..(index + 1) * 1000, 10, 1);
        node.write_checkpoint(1);
    }
    node
}

fn drop_table(node: &TestEngine) {
    node.execute(StorageCommand::DropCollection { collection: ERASED_TABLE });
    node.write_checkpoint(2);
}

fn has_secret(node: &TestEngine) -> bool {
    node.disk.list_files().unwrap().iter().any(|name| {
        node.disk.lock().get_contents(name).windows(SECRET.len()).any(|bytes| bytes == SECRET)
    })
}

fn run_erasure(node: &mut TestEngine, erasure: &mut Erasure) -> bool {
    (0..10).any(|_| {
        node.run_background(1);
        erasure.check_completion().unwrap()
    })
}

#[test]
fn rewrite_the_files_with_dropped_runs_also_after_a_restart() {
    let mut node = create_replica();
    drop_table(&node);
    node.run_background(20);
    assert!(has_secret(&node));
    let mut node = TestEngine::open(node.disk.restart_process(), get_default_tuning()).unwrap();
    let mut erasure = node.engine.begin_erasure();
    assert!(run_erasure(&mut node, &mut erasure));
    assert!(!has_secret(&node));
    assert_eq!(node.count_rows(10), 3000);
}

#[test]
fn wait_for_a_compaction_and_a_reader_from_before_the_drop() {
    let mut node = create_replica();
    let snapshot = node.engine.open_snapshot(super::harness::GROUP);
    let compaction = node.begin_compaction(|| true).unwrap();
    drop_table(&node);
    let mut erasure = node.engine.begin_erasure();
    assert!(!run_erasure(&mut node, &mut erasure));
    compaction.run(&node.engine.shared, || true).unwrap();
    assert!(!run_erasure(&mut node, &mut erasure));
    drop(snapshot);
    assert!(run_erasure(&mut node, &mut erasure));
    assert!(!has_secret(&node));
}

#[test]
fn rewrite_one_file_at_a_time_on_a_full_disk() {
    let mut node = create_replica();
    drop_table(&node);
    let used_bytes = node.disk.lock().used_bytes();
    node.disk.lock().capacity_bytes = used_bytes + used_bytes * 2 / 3;
    let mut erasure = node.engine.begin_erasure();
    assert!(run_erasure(&mut node, &mut erasure));
    assert!(!has_secret(&node));
}

#[test]
fn omit_dropped_runs_from_a_snapshot_and_discard_an_interrupted_one() {
    let (sender, mut receiver) = (create_replica(), TestEngine::new());
    assert_eq!(sender.send_snapshot(&receiver, 1).unwrap(), None);
    assert!(has_secret(&receiver));
    let mut erasure = receiver.engine.begin_erasure();
    assert!(run_erasure(&mut receiver, &mut erasure));
    assert!(!has_secret(&receiver));

    drop_table(&sender);
    let snapshot = sender.send_snapshot(&receiver, usize::MAX).unwrap().unwrap();
    receiver.execute(StorageCommand::InstallSnapshot { snapshot });
    receiver.run_flushes();
    assert!(has_secret(&sender) && !has_secret(&receiver));
    assert_eq!(receiver.count_rows(10), 3000);
}

#[test]
fn finish_erasure_after_a_failed_deletion() {
    let mut node = create_replica();
    drop_table(&node);
    let mut erasure = node.engine.begin_erasure();
    assert!(!erasure.check_completion().unwrap());
    for compaction in node.plan_compactions() {
        compaction.run(&node.engine.shared, || true).unwrap();
    }
    while node.run_flush_step().is_some() {}
    node.disk.lock().operations_until_failure = Some(0);
    node.delete_obsolete_files();
    assert_eq!(node.engine.shared.store.failed_deletions.lock().len(), 3);
    node.disk.lock().operations_until_failure = None;
    assert!(run_erasure(&mut node, &mut erasure));
    assert!(!has_secret(&node));
}

/// Keeps a backlog of merges in three other groups, of which one ends in each second. Returns whether
/// `is_done` holds within 30 s.
fn run_beside_backlog(node: &mut TestEngine, mut is_done: impl FnMut() -> bool) -> bool {
    let mut running = std::collections::VecDeque::new();
    (0..30u32).any(|second| {
        for (group, index) in (3..6).flat_map(|id| (0..8).map(move |index| (GroupId(id), index))) {
            let key = (second * 8 + index).to_be_bytes();
            let rows = [Row { key: &key, value: &[7; 96], diff: 1 }].into_iter().collect();
            let (collection, timestamp) = (TABLE, Timestamp(10));
            node.engine.execute(group, StorageCommand::Write { collection, timestamp, rows });
            node.engine.execute(group, StorageCommand::Checkpoint(create_checkpoint(1)));
            node.run_flushes();
        }
        running.extend(node.plan_compactions());
        running.pop_front().unwrap().run(&node.engine.shared, || true).unwrap();
        node.run_flushes();
        is_done()
    })
}

#[test]
fn finish_erasure_beside_a_backlog_of_merges() {
    let mut node = create_replica();
    drop_table(&node);
    let mut erasure = node.engine.begin_erasure();
    assert!(run_beside_backlog(&mut node, || erasure.check_completion().unwrap()));
    assert!(!has_secret(&node));
}

#[test]
fn merge_idle_group_with_garbage_beside_a_backlog_of_merges() {
    let mut node = create_replica();
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.write_checkpoint(2);
    let group = node.engine.shared.get_group(super::harness::GROUP);
    assert!(run_beside_backlog(&mut node, || group.state.lock().version.batches.len() == 1));
}
