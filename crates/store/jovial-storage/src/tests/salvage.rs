//! Repairs from copies that are all damaged.

use bytes::Bytes;
use jovial_core::storage::{StageId, StorageCommand, StorageEvent};
use jovial_proto::read::{Query, QueryOptions};
use jovial_types::{CollectionId, LeaseId, NodeId, Row, Timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::harness::{
    GROUP, TABLE, TestEngine, create_checkpoint, get_default_tuning, query_table,
};
use super::model::{Model, ResultRow};
use super::simulated_disk::SimulatedDisk;
use crate::error::Result;
use crate::file_system::Directory;
use crate::frame::PREFIX_BYTES;
use crate::options::Tuning;
use crate::salvage::salvage_group;

const STAGED_TABLE: CollectionId = CollectionId(2);
const COMMAND_COUNT: u64 = 60;

fn open_engine(disk: SimulatedDisk) -> TestEngine {
    let tuning = Tuning {
        block_bytes: 200,
        sortable_run_bytes: 0,
        cancelled_limit_bytes: 0,
        snapshot_chunk_bytes: 1000,
        flush_group_bytes: 4000,
        ..get_default_tuning()
    };
    TestEngine::open(disk, tuning).unwrap()
}

fn list_batch_files(node: &TestEngine) -> Vec<String> {
    let names = node.disk.list_files().unwrap().into_iter();
    let mut names = Vec::from_iter(names.filter(|name| name.ends_with(".batch")));
    // File names are random.
    names.sort_by_key(|name| node.disk.lock().get_contents(name).len());
    names
}

fn detect_damage(node: &TestEngine) {
    assert!(node.run_scrub().is_err() && node.take_corruption());
}

/// Returns the file name and the offset of each occurrence of `pattern`.
fn find_pattern(node: &TestEngine, pattern: &[u8]) -> Vec<(String, usize)> {
    let mut occurrences = Vec::new();
    for name in list_batch_files(node) {
        let mut disk = node.disk.lock();
        let windows = disk.get_contents(&name).windows(pattern.len()).enumerate();
        occurrences.extend(windows.filter(|it| it.1 == pattern).map(|it| (name.clone(), it.0)));
    }
    occurrences
}

/// Damages the block that has `key` of `TestEngine::write_keys`.
fn damage_key(node: &TestEngine, key: u32) {
    let pattern = [&key.to_be_bytes()[..], &[96, 7]].concat();
    for (name, offset) in find_pattern(node, &pattern) {
        node.disk.lock().get_contents(&name)[offset + pattern.len()] ^= 1;
    }
}

fn send_damaged_copy(sender: &TestEngine, receiver: &TestEngine) -> Result<()> {
    let mut source = sender.engine.open_damaged_copy(GROUP).unwrap();
    let mut sink = receiver.engine.receive_snapshot(source.offer())?;
    while let Some(chunk) = source.read_chunk()? {
        sink.write_chunk(chunk)?;
    }
    sink.finish(NodeId(1), Bytes::new())?;
    assert!(matches!(receiver.events.try_recv(), Ok(StorageEvent::DamagedCopyReceived { .. })));
    Ok(())
}

/// Merges the copies that `node` has, and installs the result. Returns whether there was one.
fn install_merged_copies(node: &TestEngine) -> bool {
    let shared = &node.engine.shared;
    let result = salvage_group(shared, &shared.get_group(GROUP), || true);
    let Ok(StorageEvent::SnapshotReceived { snapshot, .. }) = node.events.try_recv() else {
        assert!(result.is_err());
        return false;
    };
    node.execute(StorageCommand::InstallSnapshot { snapshot });
    node.run_flushes();
    node.run_scrub().unwrap();
    true
}

/// Returns a corrupt engine with the keys 0 to 99, and a checkpoint of `index`.
fn create_corrupt_engine(index: u64, damaged_keys: &[u32]) -> TestEngine {
    let node = open_engine(SimulatedDisk::new());
    node.write_keys(0..100, 10, 1);
    node.write_checkpoint(index);
    damaged_keys.iter().for_each(|key| damage_key(&node, *key));
    detect_damage(&node);
    node
}

#[test]
fn merge_three_copies_of_which_no_two_suffice() {
    let [node, first, second] =
        [[20, 50], [50, 80], [80, 20]].map(|keys| create_corrupt_engine(1, &keys));
    send_damaged_copy(&first, &node).unwrap();
    assert!(!install_merged_copies(&node));
    send_damaged_copy(&second, &node).unwrap();
    assert!(install_merged_copies(&node));
    let restarted = open_engine(node.disk.restart_process());
    assert_eq!((node.count_rows(10), restarted.count_rows(10)), (100, 100));
    assert_eq!(list_batch_files(&node).len(), 1);
}

#[test]
fn keep_the_own_files_alone_if_a_block_is_damaged_in_every_copy() {
    let nodes = [(); 3].map(|()| create_corrupt_engine(1, &[50]));
    let names = list_batch_files(&nodes[0]);
    for peer in &nodes[1..] {
        send_damaged_copy(peer, &nodes[0]).unwrap();
        assert!(!install_merged_copies(&nodes[0]));
    }
    nodes[0].delete_obsolete_files();
    assert_eq!(list_batch_files(&nodes[0]), names);
    assert!(nodes[0].read(10, &query_table(TABLE)).is_err());
}

#[test]
fn merge_a_copy_whose_file_has_lost_its_header_and_its_end() {
    let (node, peer) = (create_corrupt_engine(1, &[10]), create_corrupt_engine(1, &[90]));
    let name = list_batch_files(&peer).remove(0);
    peer.disk.lock().get_contents(&name)[10] ^= 1;
    *peer.disk.lock().get_contents(&name).last_mut().unwrap() ^= 1;
    send_damaged_copy(&peer, &node).unwrap();
    assert!(install_merged_copies(&node));
    assert_eq!(node.count_rows(10), 100);
}

#[test]
fn merge_a_copy_of_a_later_checkpoint_only_after_a_replay() {
    let (node, peer) = (create_corrupt_engine(1, &[20]), open_engine(SimulatedDisk::new()));
    peer.write_keys(0..100, 10, 1);
    peer.write_keys(15..25, 20, -1);
    peer.write_checkpoint(2);
    damage_key(&peer, 80);
    detect_damage(&peer);
    assert!(send_damaged_copy(&peer, &node).is_err());

    node.write_keys(200..201, 20, 1);
    node.execute(StorageCommand::StartReplay);
    let Ok(StorageEvent::ReplayStarted { checkpoint, .. }) = node.events.try_recv() else {
        panic!()
    };
    assert_eq!(checkpoint, Some(create_checkpoint(1)));
    node.write_keys(15..25, 20, -1);
    node.write_checkpoint(2);
    assert!(matches!(node.events.try_recv(), Ok(StorageEvent::CheckpointDurable { index: 2, .. })));
    node.write_keys(300..301, 20, 1);
    node.write_checkpoint(3);
    assert!(node.events.is_empty() && node.read(10, &query_table(TABLE)).is_err());

    send_damaged_copy(&peer, &node).unwrap();
    assert!(install_merged_copies(&node));
    assert_eq!((node.count_rows(10), node.count_rows(20)), (100, 90));
}

fn draw_command(random: &mut ChaCha8Rng, index: u64) -> StorageCommand {
    let keys = [(); 12].map(|()| [random.random_range(0..100_u8); 20]);
    let diffs = [1, 1, -1, i64::MAX];
    let create_row = |key| Row { key, value: b"value", diff: diffs[random.random_range(0..4)] };
    let rows = keys.iter().map(|key| &key[..]).map(create_row).collect();
    let (stage, timestamp) =
        (StageId { lease: LeaseId(1), stage: index / 10 }, Timestamp(index + 1));
    match index % 10 {
        3 | 5 => StorageCommand::Stage { stage, timestamp: Timestamp::MIN, rows },
        // The last stage stays uncommitted.
        8 if index + 10 < COMMAND_COUNT => StorageCommand::CommitStage {
            stage,
            collection: STAGED_TABLE,
            timestamp: Some(timestamp),
        },
        9 => StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(index / 2))]),
        _ => StorageCommand::Write { collection: TABLE, timestamp, rows },
    }
}

/// Returns the contents at the since and the later updates, of each collection.
fn read_history(
    model: &Model,
    read: impl Fn(u64, &Query) -> Vec<ResultRow>,
) -> Vec<Vec<ResultRow>> {
    let read_collection = |collection| {
        let since = model.get_since(collection);
        let options = QueryOptions { includes_cancelled_rows: true, ..QueryOptions::default() };
        let updates = Query { updates_after: Some(since), options, ..query_table(collection) };
        [
            read(since.0, &query_table(collection)),
            read(100, &query_table(collection)),
            read(100, &updates),
        ]
    };
    [TABLE, STAGED_TABLE].into_iter().flat_map(read_collection).collect()
}

/// Applies `damage` to 200 sets of replicas with different files, and compares each repaired history
/// with the model. Returns the number of repairs.
fn count_exact_repairs(damage: impl Fn(&TestEngine, &mut ChaCha8Rng)) -> u32 {
    let mut repaired_count = 0;
    for seed in 0..200 {
        let (mut random, mut model) = (ChaCha8Rng::seed_from_u64(seed), Model::default());
        let nodes = [(); 3].map(|()| open_engine(SimulatedDisk::new()));
        for index in 0..COMMAND_COUNT {
            let command = draw_command(&mut random, index);
            model.execute(command.clone());
            for node in &nodes {
                node.execute(command.clone());
                if random.random_bool(0.1) || index + 1 == COMMAND_COUNT {
                    node.write_checkpoint(index);
                }
                if random.random_bool(0.03) && !list_batch_files(node).is_empty() {
                    node.compact_all().unwrap();
                }
            }
        }
        for node in &nodes {
            damage(node, &mut random);
            detect_damage(node);
        }
        let node = &nodes[0];
        nodes[1..].iter().for_each(|peer| send_damaged_copy(peer, node).unwrap());
        if install_merged_copies(node) {
            repaired_count += 1;
            let stage = StageId { lease: LeaseId(1), stage: COMMAND_COUNT / 10 - 1 };
            let (collection, timestamp) = (STAGED_TABLE, Some(Timestamp(99)));
            let commit = StorageCommand::CommitStage { stage, collection, timestamp };
            model.execute(commit.clone());
            node.execute(commit);
            let actual = read_history(&model, |at, query| node.read(at, query).unwrap());
            let expected = read_history(&model, |at, query| model.read(Timestamp(at), query));
            assert_eq!(actual, expected, "seed={seed}");
        }
    }
    repaired_count
}

#[test]
fn rebuild_the_exact_history_or_nothing_if_all_damage_is_in_one_key_range() {
    let repaired_count = count_exact_repairs(|node, random| {
        let occurrences = Vec::from_iter((48..52).flat_map(|key| find_pattern(node, &[key; 20])));
        let (name, offset) = &occurrences[random.random_range(0..occurrences.len())];
        node.disk.lock().get_contents(name)[*offset] ^= 1;
    });
    assert!(repaired_count >= 180, "repaired_count={repaired_count}");
}

#[test]
fn rebuild_the_exact_history_from_replicas_with_different_files() {
    let repaired_count = count_exact_repairs(|node, random| {
        let names = list_batch_files(node);
        let mut disk = node.disk.lock();
        let contents = disk.get_contents(&names[random.random_range(0..names.len())]);
        let offset = random.random_range(0..contents.len());
        contents[offset] ^= 1;
    });
    // In the others, the three damaged blocks share a key range.
    assert!(repaired_count >= 180, "repaired_count={repaired_count}");
}

#[test]
fn ask_for_a_replay_once_the_damaged_collection_is_dropped() {
    let node = create_corrupt_engine(1, &[50]);
    let run_salvage =
        || salvage_group(&node.engine.shared, &node.engine.shared.get_group(GROUP), || true);
    assert!(!install_merged_copies(&node));
    node.execute(StorageCommand::DropCollection { collection: STAGED_TABLE });
    assert!(run_salvage().is_ok() && node.events.is_empty());
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    run_salvage().unwrap();
    assert!(matches!(node.events.try_recv(), Ok(StorageEvent::ReplayDue { .. })));

    node.execute(StorageCommand::StartReplay);
    node.execute(StorageCommand::DropCollection { collection: TABLE });
    node.write_keys(0..3, 20, 1);
    node.write_checkpoint(2);
    node.take_corruption();
    assert!(install_merged_copies(&node));
    assert_eq!(node.count_rows(20), 3);
}

/// Returns replicas in which each file has every third key, and `damage` was applied to another file.
fn create_overlapping_damage(damage: impl Fn(&TestEngine, u32)) -> [TestEngine; 3] {
    let nodes = [48, 49, 50].map(|damaged_key| {
        let node = open_engine(SimulatedDisk::new());
        for first_key in 0..3 {
            node.write_keys((first_key..100).step_by(3), 10, 1);
            node.write_checkpoint(u64::from(first_key) + 1);
        }
        assert_eq!(list_batch_files(&node).len(), 3);
        damage(&node, damaged_key);
        detect_damage(&node);
        node
    });
    nodes[1..].iter().for_each(|peer| send_damaged_copy(peer, &nodes[0]).unwrap());
    nodes
}

fn assert_repaired(node: &TestEngine) {
    assert!(install_merged_copies(node), "no repair, although each row is intact on two replicas");
    assert_eq!(node.count_rows(10), 100);
}

#[test]
fn merge_copies_whose_damaged_blocks_overlap_but_share_no_row() {
    assert_repaired(&create_overlapping_damage(damage_key)[0]);
}

/// Writes every third key from `first_key`: at two timestamps, or through a stage if `is_staged`.
fn list_interleaved_commands(first_key: u32, is_staged: bool) -> [StorageCommand; 2] {
    let keys = Vec::from_iter((first_key..100).step_by(3).map(u32::to_be_bytes));
    let create_rows = |diff| keys.iter().map(|key| Row { key, value: &[7; 96], diff }).collect();
    let (collection, stage) = (TABLE, StageId { lease: LeaseId(1), stage: first_key.into() });
    if is_staged {
        return [
            StorageCommand::Stage { stage, timestamp: Timestamp::MIN, rows: create_rows(-1) },
            StorageCommand::CommitStage { stage, collection, timestamp: Some(Timestamp(10)) },
        ];
    }
    [(Timestamp(10), 3), (Timestamp(20), -1)].map(|(timestamp, diff)| StorageCommand::Write {
        collection,
        timestamp,
        rows: create_rows(diff),
    })
}

#[test]
fn reconstruct_overlapping_blocks_of_history_and_of_stages_at_any_since() {
    for (is_staged, since) in [(false, 0), (false, 15), (false, 25), (true, 0), (true, 15)] {
        let commands = (0..3).flat_map(|first_key| list_interleaved_commands(first_key, is_staged));
        let mut commands = Vec::from_iter(commands);
        commands.push(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(since))]));
        let nodes = [48, 49, 50].map(|damaged_key| {
            let node = open_engine(SimulatedDisk::new());
            for (index, command) in (0..).zip(&commands) {
                node.execute(command.clone());
                if (index % 2 == 0) == is_staged {
                    node.write_checkpoint(index);
                }
            }
            node.write_checkpoint(10);
            damage_key(&node, damaged_key);
            detect_damage(&node);
            node
        });
        nodes[1..].iter().for_each(|peer| send_damaged_copy(peer, &nodes[0]).unwrap());
        assert!(install_merged_copies(&nodes[0]), "is_staged={is_staged}, since={since}");
        let mut model = Model::default();
        commands.into_iter().for_each(|command| model.execute(command));
        let actual = read_history(&model, |at, query| nodes[0].read(at, query).unwrap());
        assert_eq!(actual, read_history(&model, |at, query| model.read(Timestamp(at), query)));
    }
}

/// Zeros the length and the checksum of the block whose first row has `key`.
fn erase_checksum(node: &TestEngine, key: u32) {
    let pattern = [&key.to_be_bytes()[..], &[96, 7]].concat();
    for (name, offset) in find_pattern(node, &pattern) {
        // The timestamp and the length of the key precede the key.
        node.disk.lock().get_contents(&name)[offset - 2 - PREFIX_BYTES..offset - 2].fill(0);
    }
}

/// An open bug: see `journal/bugs/overlapping-damage-is-not-repaired.md`.
#[test]
#[should_panic(expected = "no repair, although each row is intact on two replicas")]
fn merge_copies_whose_overlapping_blocks_have_all_lost_their_checksums() {
    let nodes = create_overlapping_damage(|node, key| {
        erase_checksum(node, key);
        damage_key(node, key);
    });
    assert_repaired(&nodes[0]);
}

#[test]
fn merge_copies_if_one_overlapping_block_has_kept_its_checksum() {
    let nodes = create_overlapping_damage(|node, key| match key {
        50 => damage_key(node, key),
        _ => erase_checksum(node, key),
    });
    assert_repaired(&nodes[0]);
}

/// Returns a corrupt engine with the keys 0 to 99, which has the copy of a peer that has missed those of
/// `late_keys`. The engine has merged its files if `is_merged`.
fn create_engine_with_earlier_copy(
    late_keys: std::ops::Range<u32>,
    damaged_keys: &[u32],
    is_merged: bool,
) -> TestEngine {
    let [node, lagging] = [(); 2].map(|()| {
        let node = open_engine(SimulatedDisk::new());
        node.write_keys(0..late_keys.start, 10, 1);
        node.write_keys(late_keys.end..100, 12, 1);
        node.write_checkpoint(1);
        node
    });
    node.write_keys(late_keys, 20, 1);
    node.execute(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(15))]));
    node.write_checkpoint(2);
    if is_merged {
        node.compact_all().unwrap();
        node.delete_obsolete_files();
    }
    damaged_keys.iter().for_each(|key| damage_key(&node, *key));
    detect_damage(&node);
    assert!(!install_merged_copies(&node));
    send_damaged_copy(&lagging, &node).unwrap();
    node
}

#[test]
fn reconstruct_a_block_from_an_earlier_checkpoint() {
    for is_merged in [false, true] {
        let node = create_engine_with_earlier_copy(70..90, &[50], is_merged);
        assert!(install_merged_copies(&node), "is_merged={is_merged}");
        assert_eq!((node.count_rows(15), node.count_rows(20)), (80, 100));
    }
}

#[test]
fn reconstruct_adjacent_blocks_from_an_earlier_checkpoint() {
    for is_merged in [false, true] {
        let node = create_engine_with_earlier_copy(70..90, &Vec::from_iter(30..55), is_merged);
        assert!(install_merged_copies(&node), "is_merged={is_merged}");
        assert_eq!((node.count_rows(15), node.count_rows(20)), (80, 100));
    }
}

#[test]
fn refuse_an_earlier_checkpoint_for_a_block_with_a_later_update() {
    for is_merged in [false, true] {
        let node = create_engine_with_earlier_copy(50..51, &[50], is_merged);
        assert!(!install_merged_copies(&node), "is_merged={is_merged}");
    }
}

#[test]
fn reconstruct_a_block_from_the_files_of_a_damaged_manifest() {
    let (node, peer) = (create_corrupt_engine(1, &[50]), open_engine(SimulatedDisk::new()));
    for (index, keys) in [(1, 0..60), (2, 60..120)] {
        peer.write_keys(keys, 10, 1);
        peer.write_checkpoint(index);
    }
    let disk = peer.disk.restart_process();
    disk.lock().get_contents(&format!("group-{GROUP}.manifest")).fill(0);
    let peer = open_engine(disk);
    assert!(peer.take_corruption() && peer.engine.open_snapshot(GROUP).is_none());
    send_damaged_copy(&peer, &node).unwrap();
    assert!(install_merged_copies(&node));
    assert_eq!(node.count_rows(10), 100);
    peer.delete_obsolete_files();
    assert_eq!(list_batch_files(&peer).len(), 2);
}

/// An open bug: without a manifest, only files that have exactly the block's rows are of use.
#[test]
#[should_panic(expected = "no repair, although the peer's files have every current row")]
fn repair_a_block_beside_a_damaged_manifest_whose_files_have_later_sums() {
    let (node, peer) = (create_corrupt_engine(1, &[50]), open_engine(SimulatedDisk::new()));
    peer.write_keys(0..100, 10, 1);
    peer.write_checkpoint(1);
    peer.write_keys(50..51, 20, 1);
    peer.execute(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(20))]));
    peer.write_checkpoint(2);
    peer.compact_all().unwrap();
    peer.delete_obsolete_files();
    let disk = peer.disk.restart_process();
    disk.lock().get_contents(&format!("group-{GROUP}.manifest")).fill(0);
    let peer = open_engine(disk);
    assert!(peer.take_corruption());
    send_damaged_copy(&peer, &node).unwrap();
    let is_repaired = install_merged_copies(&node);
    assert!(is_repaired, "no repair, although the peer's files have every current row");
}
