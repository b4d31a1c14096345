//! The fuzz target, which opens a segment with any contents and valid checksums.

use std::path::Path;

use jovial_core::PlaneKind;
use jovial_core::replica::{Entry, EntryKind, GroupLog, GroupWrite, LogCommand, ReplicaState};
use jovial_types::{GroupId, NodeId};

use crate::record::{ALIGNMENT_BYTES, FileKey, HEADER_BYTES, MAX_COUNTER};
use crate::{Log, LogConfig, LogError, OpenedLog, version1};

const SEGMENT_BYTES: usize = 4096;

fn create_empty_log(directory: &Path) -> LogConfig {
    let _ = std::fs::remove_dir_all(directory);
    std::fs::create_dir_all(directory.join("log")).unwrap();
    LogConfig::new(directory.join("log"), directory, 1, NodeId(1))
}

/// Makes the checksums of each record right, as far as the lengths lead.
fn repair_checksums(contents: &mut [u8], key: FileKey) -> Option<()> {
    let mut offset = 0;
    loop {
        let record = contents.get_mut(offset..)?;
        let is_version1 = *record.get(4)? == 1;
        let header_bytes = if is_version1 { version1::HEADER_BYTES } else { HEADER_BYTES };
        let payload_bytes = usize::from_le_bytes(*record.get(8..)?.first_chunk()?);
        let record = record.get_mut(..payload_bytes.checked_add(header_bytes)?)?;
        let checksum = if is_version1 {
            crc32fast::hash(&record[4..])
        } else {
            let (header, payload) = record.split_at_mut(HEADER_BYTES);
            header[HEADER_BYTES - 4..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
            key.compute_checksum(offset, &header[4..])
        };
        record[..4].copy_from_slice(&checksum.to_le_bytes());
        offset += record.len().next_multiple_of(ALIGNMENT_BYTES);
    }
}

fn append_entry(opened: &mut OpenedLog, group: GroupId, data_bytes: usize) {
    let GroupLog { state, entries } = opened.groups.entry(group).or_default();
    let index = state.truncated.index + entries.len() as u64 + 1;
    let entry =
        Entry { index, term: 1, kind: EntryKind::Command, data: vec![7; data_bytes].into() };
    let state = ReplicaState { commit: index, ..*state };
    let write = GroupWrite { group, is_reset: false, entries: vec![entry], state };
    opened.groups.entry(group).or_default().apply_write(&write);
    let command = LogCommand { plane: PlaneKind::Data, sequence: 0, writes: vec![write] };
    opened.log.write(&[command]).unwrap();
}

/// Returns a valid input. Replaces `directory`.
pub fn build_seed_input(directory: &Path) -> Vec<u8> {
    let config = create_empty_log(directory);
    let mut opened = Log::open_with_segment_size(&config, SEGMENT_BYTES).unwrap();
    (0..5).for_each(|index| append_entry(&mut opened, GroupId(index % 2), 3));
    let segment = &opened.log.current;
    std::fs::read(&segment.file.path).unwrap()[..segment.end_offset].to_vec()
}

/// Opens `input` as a segment, and checks that the log then works. Replaces `directory`.
pub fn check_segment(directory: &Path, input: &[u8]) {
    let config = create_empty_log(directory);
    let (path, mut contents) = (config.directory.join("input.segment"), input.to_vec());
    repair_checksums(&mut contents, config.get_file_key(&path));
    std::fs::write(path, contents).unwrap();
    let mut opened = match Log::open_with_segment_size(&config, SEGMENT_BYTES) {
        Err(LogError::UnknownVersion { .. }) => return,
        result => result.unwrap(),
    };
    append_entry(&mut opened, GroupId(1), SEGMENT_BYTES);
    append_entry(&mut opened, GroupId(0), 1);
    let OpenedLog { log, groups, .. } = opened;
    let last_indexes = groups.values().filter_map(|log| Some(log.entries.last()?.index));
    let is_in_range = last_indexes.chain([log.synced.sequence]).all(|it| it <= MAX_COUNTER);
    drop(log);
    let reopened = Log::open_with_segment_size(&config, SEGMENT_BYTES).unwrap();
    assert!(!is_in_range || reopened.groups == groups, "{:?} != {groups:?}", reopened.groups);
}

#[test]
fn open_a_segment_with_any_one_byte_changed() {
    let root = tempfile::tempdir_in(crate::DEFAULT_MARKER_DIRECTORY).unwrap();
    let seed = build_seed_input(root.path());
    for (offset, byte) in (0..seed.len()).flat_map(|offset| [(offset, 0), (offset, 0xff)]) {
        let mut input = seed.clone();
        input[offset] = byte;
        check_segment(root.path(), &input);
    }
}

#[test]
fn refuse_an_unknown_version() {
    let root = tempfile::tempdir().unwrap();
    let mut contents = build_seed_input(root.path());
    let config = create_empty_log(root.path());
    let path = config.directory.join("future.segment");
    contents[4] = 9;
    repair_checksums(&mut contents, config.get_file_key(&path));
    std::fs::write(path, contents).unwrap();
    assert!(matches!(Log::open(&config), Err(LogError::UnknownVersion { version: 9, .. })));
}

#[test]
fn read_past_a_damaged_segment_start_of_version_1() {
    let root = tempfile::tempdir().unwrap();
    let config = create_empty_log(root.path());
    let state = ReplicaState { trust: jovial_core::replica::Trust::Trusted, ..<_>::default() };
    let write = GroupWrite { group: GroupId(2), is_reset: false, entries: Vec::new(), state };
    let write = crate::record::Operation::Write(std::borrow::Cow::Owned(write));
    let payload = postcard::to_stdvec(&(crate::record::Operation::Identity(5), write)).unwrap();
    for (name, sequences) in [("older.segment", 1..2), ("newer.segment", 2..4)] {
        let mut contents = Vec::new();
        for sequence in sequences {
            let fields = [1 << 32, payload.len() as u64, 9, sequence, 1];
            contents.extend(fields.into_iter().flat_map(u64::to_le_bytes).chain(payload.clone()));
            contents.resize(contents.len().next_multiple_of(ALIGNMENT_BYTES), 0);
        }
        let path = config.directory.join(name);
        repair_checksums(&mut contents, config.get_file_key(&path));
        contents[1] ^= u8::from(name == "newer.segment");
        std::fs::write(path, contents).unwrap();
    }
    let groups = Log::open(&config).unwrap().groups;
    assert_eq!(groups[&GroupId(2)].state.trust, jovial_core::replica::Trust::Stale);
}
