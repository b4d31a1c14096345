//! Corruption, unknown formats and snapshot transfers.

use jovial_core::storage::{StorageCommand, StorageEvent};
use jovial_proto::read::Query;
use jovial_types::{ErrorKind, NodeId, Timestamp};

use super::fuzzing::repair_checksums;
use super::harness::{
    GROUP, TABLE, TestEngine, create_checkpoint, get_default_tuning, query_table,
};
use super::simulated_disk::SimulatedDisk;
use crate::file_system::Directory;
use crate::frame::{HEADER_BYTES, Salt};
use crate::options::Tuning;
use crate::scrub::{recheck_unreadable_files, scrub_group};
use crate::{Engine, Options, StorageError};

fn get_small_tuning() -> Tuning {
    Tuning {
        block_bytes: 200,
        sortable_run_bytes: 0,
        cancelled_limit_bytes: 0,
        snapshot_chunk_bytes: 100,
        ..get_default_tuning()
    }
}

/// Returns an engine whose one batch file has every kind of section.
fn create_populated_engine() -> TestEngine {
    let node = TestEngine::open(SimulatedDisk::new(), get_small_tuning()).unwrap();
    node.write_keys(0..5, 10, 1);
    node.write_keys(0..2, 20, -1);
    node.write_checkpoint(1);
    node
}

fn find_file(disk: &SimulatedDisk, suffix: &str) -> String {
    disk.list_files().unwrap().into_iter().find(|name| name.ends_with(suffix)).unwrap()
}

/// Returns an engine with a damaged data block, which it has not detected.
fn create_damaged_engine() -> TestEngine {
    let node = create_populated_engine();
    let name = find_file(&node.disk, ".batch");
    node.disk.lock().get_contents(&name)[50] ^= 1;
    node
}

#[test]
fn detect_a_flipped_bit_anywhere_and_never_serve_it() {
    let intact = create_populated_engine();
    let updates = Query { updates_after: Some(Timestamp(0)), ..query_table(TABLE) };
    let reads = [(10, query_table(TABLE)), (20, query_table(TABLE)), (20, updates)];
    for name in intact.disk.list_files().unwrap() {
        let size = intact.disk.lock().get_contents(&name).len();
        for offset in 0..size {
            let disk = intact.disk.restart_process();
            disk.lock().get_contents(&name)[offset] ^= 1 << (offset % 8);
            let node = TestEngine::open(disk, get_small_tuning()).unwrap();
            for (timestamp, query) in &reads {
                match node.read(*timestamp, query) {
                    Ok(rows) => assert_eq!(rows, intact.read(*timestamp, query).unwrap()),
                    Err(error) => assert_eq!(error.kind, ErrorKind::Unavailable),
                }
            }
            let shared = &node.engine.shared;
            let _ = scrub_group(shared, &shared.get_group(GROUP), || true);
            assert!(node.take_corruption(), "undetected: name={name}, offset={offset}");
        }
    }
}

#[test]
fn report_a_missing_or_truncated_file_at_open_and_keep_the_rest() {
    let damages: [fn(&SimulatedDisk); 3] = [
        |disk| disk.remove_file(&find_file(disk, ".batch")).unwrap(),
        |disk| disk.open_file(&find_file(disk, ".batch")).unwrap().truncate(100).unwrap(),
        |disk| disk.open_file(&find_file(disk, ".manifest")).unwrap().truncate(0).unwrap(),
    ];
    for damage in damages {
        let disk = create_populated_engine().disk.restart_process();
        damage(&disk);
        let names = disk.list_files().unwrap();
        let node = TestEngine::open(disk, get_small_tuning()).unwrap();
        assert!(node.take_corruption());
        assert_eq!(node.recovered, None);

        node.write_checkpoint(2);
        assert!(node.events.is_empty(), "a checkpoint without the group's data became durable");
        assert_eq!(node.disk.list_files().unwrap(), names);

        node.execute(StorageCommand::DestroyGroup);
        node.run_flushes();
        assert!(matches!(node.events.try_recv(), Ok(StorageEvent::GroupDestroyed { .. })));
        assert_eq!(node.disk.list_files().unwrap(), Vec::<String>::new());
    }
}

#[test]
fn offer_the_own_checkpoint_once_its_files_are_readable_again() {
    let node = create_populated_engine();
    let (shared, group) = (&node.engine.shared, node.engine.shared.get_group(GROUP));
    node.disk.lock().is_unreadable = true;
    assert!(node.read(10, &query_table(TABLE)).is_err() && node.take_corruption());
    assert!(recheck_unreadable_files(shared, &group, || true).is_err() && node.events.is_empty());

    node.disk.lock().is_unreadable = false;
    recheck_unreadable_files(shared, &group, || true).unwrap();
    let Ok(StorageEvent::SnapshotReceived { snapshot, .. }) = node.events.try_recv() else {
        panic!("no snapshot was offered")
    };
    node.execute(StorageCommand::InstallSnapshot { snapshot });
    node.run_flushes();
    let restarted = TestEngine::open(node.disk.restart_process(), get_small_tuning()).unwrap();
    assert_eq!((node.count_rows(10), restarted.count_rows(10)), (5, 5));
}

#[test]
fn report_corruption_found_by_compaction() {
    let node = create_damaged_engine();
    assert!(matches!(node.compact_all(), Err(StorageError::Corrupt { .. })));
    assert!(node.take_corruption());
}

#[test]
fn report_corruption_at_the_sender_of_a_snapshot() {
    let (sender, receiver) = (create_damaged_engine(), TestEngine::new());
    assert!(sender.send_snapshot(&receiver, usize::MAX).is_err());
    assert!(sender.take_corruption());
    assert!(sender.engine.open_snapshot(GROUP).is_none());
    assert!(receiver.events.is_empty());
}

#[test]
fn repair_corruption_with_a_snapshot() {
    let (peer, node) = (create_populated_engine(), create_damaged_engine());
    assert_eq!(node.read(10, &query_table(TABLE)).unwrap_err().kind, ErrorKind::Unavailable);
    assert!(node.take_corruption());

    let snapshot = peer.send_snapshot(&node, usize::MAX).unwrap().unwrap();
    node.execute(StorageCommand::InstallSnapshot { snapshot });
    node.run_flushes();
    assert!(matches!(node.events.try_recv(), Ok(StorageEvent::SnapshotInstalled { .. })));
    assert_eq!(node.disk.list_files().unwrap().len(), 2);

    let node = TestEngine::open(node.disk.restart_process(), get_small_tuning()).unwrap();
    assert_eq!(node.recovered, Some(create_checkpoint(1)));
    assert_eq!((node.count_rows(10), node.count_rows(20)), (5, 3));
}

#[test]
fn resume_a_snapshot_whose_attempts_are_all_too_short() {
    let (sender, receiver) = (create_populated_engine(), TestEngine::new());
    let attempt_count =
        (1..100).find(|_| sender.send_snapshot(&receiver, 4).unwrap().is_some()).unwrap();
    assert!(attempt_count > 3, "attempt_count={attempt_count}");
}

#[test]
fn reject_a_chunk_that_was_damaged_in_transit() {
    let (sender, receiver) = (create_populated_engine(), TestEngine::new());
    let mut source = sender.engine.open_snapshot(GROUP).unwrap();
    let mut sink = receiver.engine.receive_snapshot(source.offer()).unwrap();
    let mut chunk = source.read_chunk().unwrap().unwrap();
    chunk.data = vec![0; chunk.data.len()].into();
    assert!(matches!(sink.write_chunk(chunk), Err(StorageError::Corrupt { .. })));
    assert!(!receiver.take_corruption());
    assert!(sender.send_snapshot(&receiver, usize::MAX).unwrap().is_some());
}

#[test]
fn delete_discarded_and_abandoned_snapshots() {
    let (sender, mut receiver) = (create_populated_engine(), TestEngine::new());
    let snapshot = sender.send_snapshot(&receiver, usize::MAX).unwrap().unwrap();
    receiver.execute(StorageCommand::DiscardSnapshot { snapshot });
    assert_eq!(sender.send_snapshot(&receiver, 2).unwrap(), None);
    receiver.run_background(1000);
    assert_eq!(receiver.disk.list_files().unwrap(), Vec::<String>::new());
}

#[test]
fn refuse_an_unknown_format_version() {
    let disk = create_populated_engine().disk.restart_process();
    let mut header = Vec::new();
    crate::frame::append_frame(&mut header, Salt::None, 0, b"JVLMANIF\x09\0\0\0");
    let name = find_file(&disk, ".manifest");
    disk.lock().get_contents(&name)[..header.len()].copy_from_slice(&header);
    let error = TestEngine::open(disk, get_small_tuning()).err().unwrap();
    assert!(error.to_string().contains("format_version=9"), "{error}");
}

#[test]
fn detect_the_frames_of_another_file_at_the_same_offset() {
    // The two files have the same rows and layout, so only their salts tell them apart.
    let other_disk = create_populated_engine().disk;
    let other_name = find_file(&other_disk, ".batch");
    let other = other_disk.lock().get_contents(&other_name).clone();
    let node = create_populated_engine();
    let name = find_file(&node.disk, ".batch");
    *node.disk.lock().get_contents(&name) = other;
    let restarted = TestEngine::open(node.disk.restart_process(), get_small_tuning()).unwrap();
    assert!(restarted.take_corruption());
    assert!(node.send_snapshot(&TestEngine::new(), usize::MAX).is_err());
    assert!(node.take_corruption());
}

#[test]
fn detect_the_manifest_of_another_node_or_cluster() {
    let disk = create_populated_engine().disk;
    let tuning = get_small_tuning();
    let others = [Tuning { cluster_id: 9, ..tuning.clone() }, Tuning { node: NodeId(9), ..tuning }];
    for tuning in others {
        let node = TestEngine::open(disk.restart_process(), tuning.clone()).unwrap();
        assert!(node.take_corruption() && node.recovered.is_none());
        // The sender claims to be node 1 of the receiver's cluster.
        let sender = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
        sender.write_checkpoint(1);
        assert!(sender.send_snapshot(&TestEngine::new(), usize::MAX).is_err());
    }
}

#[test]
fn rewrite_a_damaged_missing_or_superseded_manifest() {
    let damages: [fn(&SimulatedDisk, &str, Vec<u8>); 3] = [
        |disk, name, _| disk.lock().get_contents(name)[30] ^= 1,
        |disk, name, _| disk.remove_file(name).unwrap(),
        |disk, name, old_contents| *disk.lock().get_contents(name) = old_contents,
    ];
    for damage in damages {
        let mut node = create_populated_engine();
        let name = find_file(&node.disk, ".manifest");
        let old_contents = node.disk.lock().get_contents(&name).clone();
        node.write_checkpoint(2);
        damage(&node.disk, &name, old_contents);
        let shared = &node.engine.shared;
        scrub_group(shared, &shared.get_group(GROUP), || true).unwrap();
        assert_eq!(node.engine.statistics().corruption_count, 1);
        node.run_background(1);
        let node = TestEngine::open(node.disk.restart_process(), get_small_tuning()).unwrap();
        assert_eq!((node.count_rows(10), node.recovered), (5, Some(create_checkpoint(2))));
    }
}

#[test]
fn rewrite_files_of_version_1() {
    let disk = create_populated_engine().disk.restart_process();
    for name in disk.list_files().unwrap() {
        let mut state = disk.lock();
        let contents = state.get_contents(&name);
        // A manifest of version 1 ends before the salts, which are then ignored.
        contents[HEADER_BYTES - 4] = 1;
        *contents = repair_checksums(contents, |_| Salt::None);
    }
    let mut node = TestEngine::open(disk, get_small_tuning()).unwrap();
    assert_eq!((node.count_rows(10), node.count_rows(20)), (5, 3));
    assert!(node.send_snapshot(&TestEngine::new(), usize::MAX).unwrap().is_some());
    node.run_background(2);
    for name in node.disk.list_files().unwrap() {
        assert_eq!(node.disk.lock().get_contents(&name)[HEADER_BYTES - 4], 2, "{name}");
    }
    let node = TestEngine::open(node.disk.restart_process(), get_small_tuning()).unwrap();
    assert_eq!((node.count_rows(10), node.count_rows(20)), (5, 3));
}

#[test]
fn refuse_a_read_below_the_since() {
    let node = create_populated_engine();
    node.execute(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(15))]));
    assert_eq!(node.read(14, &query_table(TABLE)).unwrap_err().kind, ErrorKind::Compacted);
    assert_eq!(node.count_rows(15), 5);
}

#[test]
fn refuse_a_directory_that_is_in_use() {
    let directory = tempfile::tempdir().unwrap();
    let open_engine = || Engine::open(directory.path(), Options::default(), |_| {});
    let _first = open_engine().unwrap();
    assert!(open_engine().err().unwrap().to_string().contains("another process"));
}
