//! The log against its in-memory reference, through restarts, damage and restored images.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use jovial_core::PlaneKind;
use jovial_core::replica::{
    Entry, EntryKind, GroupLog, GroupWrite, LogCommand, Position, ReplicaState, Trust,
};
use jovial_log::{Log, LogConfig, LogError, OpenedLog};
use jovial_types::GroupId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const SEGMENT_BYTES: usize = 16 << 10;

struct Fixture {
    root: TempDir,
    config: LogConfig,
    expected: BTreeMap<GroupId, GroupLog>,
    random: ChaCha8Rng,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let root = TempDir::new().unwrap();
        let config = LogConfig {
            directory: root.path().join("log"),
            marker_path: root.path().join("markers/node.marker"),
        };
        Self { root, config, expected: BTreeMap::new(), random: ChaCha8Rng::seed_from_u64(seed) }
    }

    fn open(&self) -> OpenedLog {
        Log::open_with_segment_size(&self.config, SEGMENT_BYTES).unwrap()
    }

    fn write(&mut self, log: &mut Log, write: GroupWrite) {
        self.expected.entry(write.group).or_default().apply_write(&write);
        log.write(&[LogCommand { plane: PlaneKind::Data, sequence: 0, writes: vec![write] }])
            .unwrap();
    }

    /// Returns a write that appends one entry with `data`.
    fn build_append(&self, group: GroupId, data: Vec<u8>) -> GroupWrite {
        let stored = self.expected.get(&group).cloned().unwrap_or_default();
        let index = stored.state.truncated.index + stored.entries.len() as u64 + 1;
        let entries = vec![Entry { index, term: 1, kind: EntryKind::Command, data: data.into() }];
        GroupWrite {
            group,
            is_reset: false,
            entries,
            state: ReplicaState { trust: Trust::Trusted, ..stored.state },
        }
    }

    fn append(&mut self, log: &mut Log, text: &str) {
        self.write(log, self.build_append(GroupId(2), text.into()));
    }

    /// Appends, overwrites, truncates or resets. Group 0 is rarely written and never truncated.
    fn write_randomly(&mut self, log: &mut Log) {
        let group = GroupId(if self.random.random_ratio(1, 50) {
            0
        } else {
            self.random.random_range(1..4)
        });
        let data = vec![self.random.random(); self.random.random_range(0..900)];
        let mut write = self.build_append(group, data);
        let (truncated_index, index) = (write.state.truncated.index, write.entries[0].index);
        match self.random.random_range(0..40) {
            _ if group == GroupId(0) => {}
            0 => write.entries[0].index = self.random.random_range(truncated_index + 1..=index),
            1..=3 => {
                write.state.truncated =
                    Position { term: 1, index: self.random.random_range(truncated_index..=index) }
            }
            4 => {
                write.is_reset = true;
                write.state.truncated.index = self.random.random_range(0..index + 10);
                write.entries.clear();
            }
            _ => {}
        }
        self.write(log, write);
    }

    fn list_segments(&self) -> Vec<PathBuf> {
        fs::read_dir(&self.config.directory).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Flips a bit of the stored `text`.
    fn damage_text(&self, text: &str) {
        for path in self.list_segments() {
            let mut bytes = fs::read(&path).unwrap();
            if let Some(offset) =
                bytes.windows(text.len()).position(|window| window == text.as_bytes())
            {
                bytes[offset] ^= 1;
                return fs::write(path, bytes).unwrap();
            }
        }
        panic!("text={text} is not in the log");
    }

    fn save_image(&self, name: &str) -> PathBuf {
        let image = self.root.path().join(name);
        copy_directory(&self.config.directory, &image);
        image
    }

    fn restore_image(&self, image: &Path) {
        fs::remove_dir_all(&self.config.directory).unwrap();
        copy_directory(image, &self.config.directory);
    }
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn list_texts(opened: &OpenedLog) -> Vec<&str> {
    opened.groups[&GroupId(2)]
        .entries
        .iter()
        .map(|entry| str::from_utf8(&entry.data).unwrap())
        .collect()
}

#[test]
fn matches_the_reference_across_restarts_in_bounded_space() {
    let mut fixture = Fixture::new(1);
    for _ in 0..20 {
        let mut opened = fixture.open();
        assert_eq!(opened.groups, fixture.expected);
        (0..200).for_each(|_| fixture.write_randomly(&mut opened.log));
    }
    assert_eq!(fixture.open().trust, Trust::Trusted);
    let segment_count = fixture.list_segments().len();
    assert!(segment_count <= 30, "segment_count={segment_count}, for about 120 segments of writes");
}

#[test]
fn reboot_marks_replicas_durably() {
    let mut fixture = Fixture::new(0);
    fixture.append(&mut fixture.open().log, "first");
    fs::remove_file(&fixture.config.marker_path).unwrap();
    assert_eq!(fixture.open().trust, Trust::Unverified);
    let reopened = fixture.open();
    assert_eq!(
        (reopened.trust, reopened.groups[&GroupId(2)].state.trust),
        (Trust::Trusted, Trust::Unverified)
    );
}

#[test]
fn restored_images_are_stale() {
    let mut fixture = Fixture::new(0);
    fixture.append(&mut fixture.open().log, "first");
    let old_image = fixture.save_image("old");
    (0..5).for_each(|_| fixture.append(&mut fixture.open().log, "later"));
    let new_image = fixture.save_image("new");
    fixture.restore_image(&old_image);
    assert_eq!(fixture.open().groups[&GroupId(2)].state.trust, Trust::Stale);
    // This image is ahead of the marker's sequence, but lacks what was written since the first restore.
    fixture.restore_image(&new_image);
    assert_eq!(fixture.open().trust, Trust::Stale);
}

#[test]
fn torn_tail_is_dropped_and_the_disk_stays_trusted() {
    let mut fixture = Fixture::new(0);
    let mut log = fixture.open().log;
    fixture.append(&mut log, "synced");
    let marker_path = fixture.config.marker_path.clone();
    let marker = fs::read(&marker_path).unwrap();
    fixture.append(&mut log, "torn record");
    drop(log);
    fs::write(marker_path, marker).unwrap();
    fixture.damage_text("torn record");
    for _ in 0..2 {
        let opened = fixture.open();
        assert_eq!((opened.trust, list_texts(&opened)), (Trust::Trusted, vec!["synced"]));
    }
}

#[test]
fn damaged_synced_tail_is_stale() {
    let mut fixture = Fixture::new(0);
    fixture.append(&mut fixture.open().log, "acknowledged");
    fixture.damage_text("acknowledged");
    assert_eq!(fixture.open().trust, Trust::Stale);
}

#[test]
fn corruption_in_the_middle_is_stale_without_a_marker() {
    let mut fixture = Fixture::new(0);
    let mut log = fixture.open().log;
    ["first", "second", "third"].iter().for_each(|text| fixture.append(&mut log, text));
    drop(log);
    fixture.damage_text("second");
    fs::remove_file(&fixture.config.marker_path).unwrap();
    assert_eq!(fixture.open().trust, Trust::Stale);
    let reopened = fixture.open();
    assert_eq!((reopened.trust, list_texts(&reopened)), (Trust::Trusted, vec!["first"]));
}

#[test]
fn random_damage_is_harmless_or_reported() {
    let mut fixture = Fixture::new(2);
    let mut log = fixture.open().log;
    (0..400).for_each(|_| fixture.write_randomly(&mut log));
    drop(log);
    let image = fixture.save_image("image");
    let marker_path = fixture.config.marker_path.clone();
    let marker = fs::read(&marker_path).unwrap();
    for round in 0..60 {
        fixture.restore_image(&image);
        fs::write(&marker_path, &marker).unwrap();
        let mut segments = fixture.list_segments();
        segments.sort();
        let path = &segments[round % segments.len()];
        let mut bytes = fs::read(path).unwrap();
        let offset = fixture.random.random_range(0..if round % 2 == 0 { 64 } else { bytes.len() });
        match round % 5 {
            0 => bytes.truncate(offset),
            _ => bytes[offset] ^= 1 << (round % 8),
        }
        fs::write(path, bytes).unwrap();
        let OpenedLog { groups, trust, log } = fixture.open();
        drop(log);
        match trust {
            Trust::Trusted => assert_eq!(groups, fixture.expected, "round={round}"),
            _ => {
                assert!(groups.values().all(|log| log.state.trust == Trust::Stale), "round={round}")
            }
        }
        assert_eq!(fixture.open().groups, groups, "round={round}");
    }
}

#[test]
fn unknown_version_is_refused() {
    let fixture = Fixture::new(0);
    drop(fixture.open());
    let mut record = [0; 40];
    record[4] = 9;
    let checksum = crc32fast::hash(&record[4..]);
    record[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(fixture.config.directory.join("future.segment"), record).unwrap();
    assert!(matches!(Log::open(&fixture.config), Err(LogError::UnknownVersion { version: 9, .. })));
}

#[test]
fn second_writer_is_refused() {
    let fixture = Fixture::new(0);
    let _opened = fixture.open();
    let error = Log::open(&fixture.config).err().unwrap().to_string();
    assert!(error.starts_with("cannot lock the write-ahead log"), "{error}");
}
