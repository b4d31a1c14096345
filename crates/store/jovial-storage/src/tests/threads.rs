//! Commands and reads that race with background work.

use std::path::Path;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use crossbeam_channel::Receiver;
use jovial_core::storage::{Checkpoint, StorageCommand, StorageEvent};
use jovial_types::{GroupId, Row, Timestamp};

use super::harness::{
    GROUP, TABLE, TestEngine, create_checkpoint, get_default_tuning, list_page_rows, query_table,
};
use crate::{Engine, Options, PinnedRead};

const WINDOW_ROW_COUNT: u64 = 50;

fn open_engine(directory: &Path) -> (Engine, Vec<(GroupId, Checkpoint)>, Receiver<StorageEvent>) {
    let (sender, events) = crossbeam_channel::unbounded();
    let on_event = move |event| drop(sender.send(event));
    let (engine, checkpoints) = Engine::open(directory, Options::default(), on_event).unwrap();
    (engine, checkpoints, events)
}

/// Inserts the key `timestamp`, and retracts the one that is `WINDOW_ROW_COUNT` lower.
fn slide_window(engine: &Engine, timestamp: u64) {
    let inserted = Some((timestamp.to_be_bytes(), 1));
    let retracted = timestamp.checked_sub(WINDOW_ROW_COUNT).map(|key| (key.to_be_bytes(), -1));
    let rows = inserted.iter().chain(&retracted);
    let rows = rows.map(|(key, diff)| Row { key, value: &[7; 500], diff: *diff }).collect();
    let timestamp = Timestamp(timestamp);
    engine.execute(GROUP, StorageCommand::Write { collection: TABLE, timestamp, rows });
    engine.execute(GROUP, StorageCommand::AdvanceSinces(vec![(TABLE, timestamp.previous())]));
}

fn check_window(read: PinnedRead) {
    let page = read.read_page().unwrap();
    let keys = (page.timestamp.0 + 1).saturating_sub(WINDOW_ROW_COUNT)..=page.timestamp.0;
    let expected: Vec<_> = keys.map(|key| (key.to_be_bytes().to_vec(), 1)).collect();
    let actual: Vec<_> = list_page_rows(&page).map(|(_, _, key, _, diff)| (key, diff)).collect();
    assert_eq!(actual, expected);
}

fn wait_for_checkpoint(events: &Receiver<StorageEvent>, expected_index: u64) {
    loop {
        match events.recv_timeout(Duration::from_secs(120)).unwrap() {
            StorageEvent::CheckpointDurable { index, .. } if index == expected_index => return,
            event => assert!(!matches!(event, StorageEvent::Corrupt { .. })),
        }
    }
}

#[test]
fn serve_exact_reads_during_flushes_compaction_and_destruction() {
    let directory = tempfile::tempdir().unwrap();
    let (engine, _, events) = open_engine(directory.path());
    let (read_sender, reads) = crossbeam_channel::bounded(16);
    let reader = std::thread::spawn(move || reads.into_iter().for_each(check_window));
    let (mut index, mut round_count) = (0, 0);
    while round_count < 3 || engine.statistics().compacted_bytes == 0 {
        round_count += 1;
        // The destruction races with the flush of the previous round's last checkpoint.
        engine.execute(GROUP, StorageCommand::DestroyGroup);
        for timestamp in 0..=2000 {
            slide_window(&engine, timestamp);
            let read = engine.pin_read(GROUP, Timestamp(timestamp), query_table(TABLE));
            read_sender.send(read).unwrap();
            if timestamp % 40 == 0 {
                index += 1;
                engine.execute(GROUP, StorageCommand::Checkpoint(create_checkpoint(index)));
            }
            if timestamp % 80 == 40 {
                wait_for_checkpoint(&events, index);
            }
        }
    }
    wait_for_checkpoint(&events, index);
    drop(read_sender);
    reader.join().unwrap();
    drop(engine);

    let (engine, checkpoints, _) = open_engine(directory.path());
    assert_eq!(checkpoints, [(GROUP, create_checkpoint(index))]);
    check_window(engine.pin_read(GROUP, Timestamp(2000), query_table(TABLE)));
}

/// Flushes 10 rows, and calls `interfere` in the middle of that. Returns the row count afterwards,
/// and after a restart.
fn count_rows_after_race(interfere: impl FnOnce(&TestEngine)) -> (usize, usize) {
    let (node, barrier) = (TestEngine::new(), Arc::new(Barrier::new(2)));
    node.write_keys(0..10, 1, 1);
    node.disk.lock().sync_barrier = Some(barrier.clone());
    std::thread::scope(|scope| {
        scope.spawn(|| node.write_checkpoint(1));
        barrier.wait();
        interfere(&node);
        barrier.wait();
    });
    let restarted = TestEngine::open(node.disk.restart_process(), get_default_tuning()).unwrap();
    (node.count_rows(1), restarted.count_rows(1))
}

#[test]
fn keep_a_checkpoint_that_arrives_during_a_flush() {
    let row_counts = count_rows_after_race(|node| {
        node.write_keys(10..13, 1, 1);
        node.execute(StorageCommand::Checkpoint(create_checkpoint(1)));
        node.write_keys(13..14, 1, 1);
    });
    assert_eq!(row_counts, (14, 13));
}

#[test]
fn complete_a_partial_checkpoint_in_the_flush() {
    use jovial_core::storage::{PartialCheckpoint, StateCompletion};
    let node = TestEngine::new();
    let completion = StateCompletion::new(0, |state| [state, b"holds"].concat().into());
    let partial =
        PartialCheckpoint { checkpoint: create_checkpoint(1), completion: Some(completion) };
    node.execute(StorageCommand::PartialCheckpoint(Box::new(partial)));
    node.run_flushes();
    let restarted = TestEngine::open(node.disk.restart_process(), get_default_tuning()).unwrap();
    assert!(restarted.recovered.unwrap().state.ends_with(b"holds"));
}

#[test]
fn discard_a_flush_whose_group_is_replaced_meanwhile() {
    let row_counts = count_rows_after_race(|node| {
        node.execute(StorageCommand::DestroyGroup);
        node.write_keys(20..23, 1, 1);
        node.execute(StorageCommand::Checkpoint(create_checkpoint(2)));
    });
    assert_eq!(row_counts, (3, 3));
}
