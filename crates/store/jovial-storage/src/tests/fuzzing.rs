//! The fuzz targets, which give the engine files and snapshots with any contents and valid checksums.

use bytes::Bytes;
use jovial_core::storage::{StageId, StorageCommand, StorageEvent};
use jovial_proto::read::{Query, ReadTarget};
use jovial_types::{CollectionId, KeyRange, LeaseId, NodeId, Row, Rows, Timestamp};

use super::harness::{GROUP, TABLE, TestEngine, get_default_tuning, query_table};
use super::simulated_disk::SimulatedDisk;
use crate::file_store::{FileName, FileStore};
use crate::file_system::Directory;
use crate::frame::{self, HEADER_BYTES, PREFIX_BYTES, Salt};
use crate::manifest::{DecodedManifest, get_salt};
use crate::options::Tuning;
use crate::update::{Update, UpdateSpan};
use crate::{SnapshotChunk, SnapshotOffer, SnapshotProgress};

fn get_tuning() -> Tuning {
    Tuning {
        block_bytes: 16,
        index_page_entry_count: 2,
        sortable_run_bytes: 200,
        cancelled_limit_bytes: 0,
        page_bytes: 30,
        ..get_default_tuning()
    }
}

fn open_engine(disk: SimulatedDisk) -> TestEngine {
    TestEngine::open(disk, get_tuning()).unwrap()
}

/// Returns an engine whose one batch file has every kind of run, section and edit.
fn create_seed_engine() -> TestEngine {
    let node = open_engine(SimulatedDisk::new());
    let build_rows = |keys: &[u8], diff| -> Rows {
        keys.chunks(1).map(|key| Row { key, value: b"v", diff }).collect()
    };
    let stage = StageId { lease: LeaseId(1), stage: 1 };
    for (collection, timestamp, rows) in [
        (1, 5, build_rows(b"ab", 1)),
        (1, 10, build_rows(b"cdefgh", 1)),
        (1, 20, build_rows(b"cde", -1)),
        (2, 10, build_rows(b"b", 1)),
        (2, 20, build_rows(b"a", 1)),
    ] {
        let (collection, timestamp) = (CollectionId(collection), Timestamp(timestamp));
        node.execute(StorageCommand::Write { collection, timestamp, rows });
    }
    node.execute(StorageCommand::Stage {
        stage,
        timestamp: Timestamp::MIN,
        rows: build_rows(b"az", 1),
    });
    node.execute(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(5))]));
    node.write_checkpoint(1);
    node.execute(StorageCommand::CommitStage {
        stage,
        collection: TABLE,
        timestamp: Some(Timestamp(15)),
    });
    node.write_checkpoint(2);
    node
}

/// Returns `contents` with the right checksum for each frame, as far as the lengths lead.
pub(super) fn repair_checksums(contents: &[u8], get_salt: impl Fn(u64) -> Salt) -> Vec<u8> {
    let mut output = Vec::new();
    while let Some(prefix) = contents[output.len()..].first_chunk()
        && let offset = output.len()
        && let end = offset + frame::decode_frame_length(prefix) as usize
        && let Some(payload) = contents.get(offset + PREFIX_BYTES..end)
    {
        frame::append_frame(&mut output, get_salt(offset as u64), offset as u64, payload);
    }
    output.extend_from_slice(&contents[output.len()..]);
    output
}

fn repair_manifest(store: &FileStore, contents: &[u8]) -> Vec<u8> {
    let is_version1 = contents.get(HEADER_BYTES - 4) == Some(&1);
    repair_checksums(contents, |offset| match offset == 0 || is_version1 {
        true => Salt::None,
        false => get_salt(store, NodeId(1)),
    })
}

/// Reads in every way, merges the files and reads again. Each step may fail, but must end.
fn use_engine(mut node: TestEngine) {
    let read_all = |node: &TestEngine| {
        let range = KeyRange::new(&b"d"[..], &b"g"[..]);
        let mut query = query_table(CollectionId(2));
        query.targets.push(ReadTarget {
            collection: TABLE,
            range,
            shard: None,
            history_version: None,
            name_version: 0,
            is_version_implicit: false,
        });
        for query in [query_table(TABLE), query] {
            let updates = Query { updates_after: Some(Timestamp(7)), ..query.clone() };
            for timestamp in [12, u64::MAX - 1] {
                drop((node.read(timestamp, &query), node.read(timestamp, &updates)));
            }
        }
    };
    node.engine.measure_collections(GROUP);
    read_all(&node);
    node.run_background(1);
    let is_corrupt = node.engine.shared.get_group(GROUP).state.lock().is_corrupt;
    if !is_corrupt && let Some(compaction) = node.begin_compaction(|| true) {
        drop(compaction.run(&node.engine.shared, || true));
        node.run_flushes();
        read_all(&node);
    }
}

/// Returns a valid input of [`check_files`].
pub fn build_files_input() -> Vec<u8> {
    let disk = create_seed_engine().disk;
    let read_file = |suffix| {
        let name = disk.list_files().unwrap().into_iter().find(|name| name.ends_with(suffix));
        disk.lock().get_contents(&name.unwrap()).clone()
    };
    let manifest = read_file(".manifest");
    [vec![u8::try_from(manifest.len()).unwrap()], manifest, read_file(".batch")].concat()
}

/// Opens a manifest and its batch files. `input` has the manifest's length as one byte, the
/// manifest, and the contents of every batch file.
pub fn check_files(input: &[u8]) {
    let Some((length, files)) = input.split_first() else { return };
    let Some((manifest, batch)) = files.split_at_checked(usize::from(*length)) else { return };
    let disk = SimulatedDisk::new();
    let write_file = |name: FileName, contents: &[u8]| {
        disk.create_file(&name.to_string()).unwrap().write_at(contents, 0).unwrap();
    };
    let store = FileStore::new(std::sync::Arc::new(disk.clone()), get_tuning());
    let manifest = repair_manifest(&store, manifest);
    write_file(FileName::Manifest(GROUP), &manifest);
    let Ok(decoded) = DecodedManifest::decode(&store, GROUP, NodeId(1), &manifest) else { return };
    let version = decoded.load_version(&store, |id, salt| {
        write_file(FileName::Batch(GROUP, id), &repair_checksums(batch, |_| salt));
        Some(store.attach_file(GROUP, id, salt))
    });
    if version.is_ok() {
        use_engine(open_engine(disk));
    }
}

/// Checks that the engine decodes `input` as [`Rows`] does, if that accepts it.
pub fn check_rows(input: &[u8]) {
    let rows: Rows = postcard::from_bytes(&postcard::to_stdvec(input).unwrap()).unwrap();
    let (mut decoded, mut offset) = (Vec::new(), 0);
    while let Some(span) = UpdateSpan::decode_row(input, offset, Timestamp::MIN) {
        let Update { key, value, diff, .. } = span.resolve(input);
        decoded.push(Row { key, value, diff });
        offset = span.end;
    }
    assert!(decoded.starts_with(&rows.iter().collect::<Vec<_>>()));
    assert!(rows.validate().is_err() || (offset == input.len() && rows.iter().eq(decoded)));
}

type Transfer = (SnapshotOffer, SnapshotProgress, Vec<SnapshotChunk>);

/// Returns a valid input of [`check_snapshot`].
pub fn build_snapshot_input() -> Vec<u8> {
    let (sender, receiver) = (create_seed_engine(), open_engine(SimulatedDisk::new()));
    let mut source = sender.engine.open_snapshot(GROUP).unwrap();
    let progress = receiver.engine.receive_snapshot(source.offer()).unwrap().progress();
    let offer = source.offer();
    let chunks = std::iter::from_fn(|| source.read_chunk().unwrap()).collect();
    postcard::to_stdvec::<Transfer>(&(offer, progress, chunks)).unwrap()
}

/// Gives each end of a transfer the messages in `input`.
pub fn check_snapshot(input: &[u8]) {
    let Ok((offer, progress, chunks)) = postcard::from_bytes::<Transfer>(input) else { return };
    let sender = create_seed_engine();
    let mut source = sender.engine.open_snapshot(GROUP).unwrap();
    source.resume_from(progress);
    while source.read_chunk().expect("a peer made intact data appear corrupt").is_some() {}

    let receiver = open_engine(SimulatedDisk::new());
    let Ok(mut sink) = receiver.engine.receive_snapshot(offer.clone()) else { return };
    for mut chunk in chunks {
        chunk.data = Bytes::from(match offer.files.get(chunk.file_index) {
            Some((_, salt, _)) => repair_checksums(&chunk.data, |_| *salt),
            None => repair_manifest(&receiver.engine.shared.store, &chunk.data),
        });
        drop(sink.write_chunk(chunk));
    }
    drop(sink.finish(NodeId(1), Bytes::new()));
    if let Ok(StorageEvent::SnapshotReceived { group, snapshot, .. }) = receiver.events.try_recv() {
        receiver.engine.execute(group, StorageCommand::InstallSnapshot { snapshot });
        receiver.run_flushes();
        use_engine(receiver);
    }
}

#[test]
fn accept_or_refuse_each_input_with_any_one_byte_changed() {
    let rows = Rows::from_iter([Row { key: b"key", value: b"value", diff: i64::MIN }; 2]);
    let checks = [
        (build_files_input(), check_files as fn(&[u8])),
        (build_snapshot_input(), check_snapshot),
        (rows.as_bytes().to_vec(), check_rows),
    ];
    for (seed, check_input) in checks {
        for offset in 0..seed.len() {
            for byte in [0, 0x7f, 0xff] {
                let mut input = seed.clone();
                input[offset] = byte;
                check_input(&input);
            }
        }
    }
}
