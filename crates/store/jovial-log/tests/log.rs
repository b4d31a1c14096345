//! The log against its in-memory reference, through restarts, damage and restored images.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use jovial_core::PlaneKind;
use jovial_core::replica::{
    Entry, EntryKind, GroupLog, GroupWrite, LogCommand, Position, ReplicaState, Trust,
};
use jovial_log::{Log, LogConfig, OpenedLog};
use jovial_types::{GroupId, NodeId};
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
        let marker_directory = root.path().join("markers");
        let config = LogConfig::new(root.path().join("log"), &marker_directory, 7, NodeId(1));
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
        let term = stored.entries.last().map_or(1, |entry| entry.term);
        let entries = vec![Entry { index, term, kind: EntryKind::Command, data: data.into() }];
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
            0 => {
                write.entries[0].index = self.random.random_range(truncated_index + 1..=index);
                write.entries[0].term += 1;
            }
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
        let entries = fs::read_dir(&self.config.directory).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some()).collect()
    }

    fn reboot(&self) {
        fs::remove_file(&self.config.marker_path).unwrap();
    }

    /// Returns the segment that has `text`, and the offset in it.
    fn find_text(&self, text: &str) -> Option<(PathBuf, usize)> {
        self.list_segments().into_iter().find_map(|path| {
            let bytes = fs::read(&path).ok()?;
            Some((path, bytes.windows(text.len()).position(|window| window == text.as_bytes())?))
        })
    }

    /// Flips a bit of the stored `text`.
    fn damage_text(&self, text: &str) {
        let (path, offset) = self.find_text(text).unwrap();
        edit_file(&path, |bytes| bytes[offset] ^= 1);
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

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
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

/// Asserts that `log` is recovering, and would vote for no log that lacks the last entry of `expected`.
#[track_caller]
fn assert_knows_its_loss(log: &GroupLog, expected: &GroupLog) {
    let last = expected.entries.last().map_or(expected.state.truncated, Entry::position);
    let ReplicaState { term, vote, trust, vote_floor, .. } = log.state;
    let expected_state = (expected.state.term, expected.state.vote, Trust::Unverified, last);
    assert_eq!((term, vote, trust, vote_floor), expected_state);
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
    // Without its change time, as while it is written.
    let mut marker = fs::read(&marker_path).unwrap();
    marker[24..].fill(0);
    let watermark_path = fixture.config.directory.join("watermark");
    let watermark = fs::read(&watermark_path).unwrap();
    fixture.append(&mut log, "torn record");
    drop(log);
    fs::write(watermark_path, watermark).unwrap();
    fs::write(marker_path, marker).unwrap();
    fixture.damage_text("torn record");
    for _ in 0..2 {
        let opened = fixture.open();
        assert_eq!((opened.trust, list_texts(&opened)), (Trust::Trusted, vec!["synced"]));
    }
}

/// Writes a last record, in a new segment if `is_first`, and deletes the marker as a power loss does.
/// Unless `is_acknowledged`, it also undoes the watermark. Returns the segment, its previous contents
/// and the bytes of the record up to its last nonzero one.
fn write_until_power_loss(
    fixture: &mut Fixture,
    is_first: bool,
    is_acknowledged: bool,
    text: &str,
) -> (PathBuf, Vec<u8>, Range<usize>) {
    let mut log = fixture.open().log;
    fixture.append(&mut log, "first");
    let watermark_path = fixture.config.directory.join("watermark");
    let deadline = Instant::now() + Duration::from_secs(60);
    let (watermark, path, old, record) = loop {
        assert!(Instant::now() < deadline);
        let watermark = fs::read(&watermark_path).unwrap();
        let segments = fixture.list_segments().into_iter();
        let old: BTreeMap<_, _> =
            segments.map(|it| (it.clone(), fs::read(it).unwrap_or_default())).collect();
        let text = format!("{}:{text}", fixture.expected[&GroupId(2)].entries.len());
        fixture.append(&mut log, &text);
        let path = fixture.find_text(&text).unwrap().0;
        let mut old = old.get(&path).cloned().unwrap_or_default();
        let new = fs::read(&path).unwrap();
        old.resize(new.len(), 0);
        let start = old.iter().zip(&new).position(|(old, new)| old != new).unwrap() / 8 * 8;
        let end = old.iter().zip(&new).rposition(|(old, new)| old != new).unwrap() + 1;
        if (start == 0) == is_first {
            break (watermark, path, old, start..end);
        }
    };
    drop(log);
    if !is_acknowledged {
        fs::write(watermark_path, watermark).unwrap();
    }
    fixture.reboot();
    (path, old, record)
}

/// Returns two texts of several sectors. One sector of the second has a single nonzero byte.
fn build_long_texts() -> [String; 2] {
    let dense = (0..300).map(|index| format!("{index},")).collect();
    [dense, format!("{0}\x01{0}", "\0".repeat(1100))]
}

#[test]
fn drop_any_torn_record_after_a_power_loss() {
    let [dense, sparse] = build_long_texts();
    for (is_first, text) in [(false, &dense), (true, &dense), (false, &sparse)] {
        let mut fixture = Fixture::new(0);
        let (path, old, record) = write_until_power_loss(&mut fixture, is_first, false, text);
        let image = fixture.save_image("image");
        for start in (record.start / 512 * 512..record.end).step_by(512) {
            for lost in [start..start + 512, start..old.len()] {
                fixture.restore_image(&image);
                edit_file(&path, |bytes| bytes[lost.clone()].copy_from_slice(&old[lost.clone()]));
                let trust = fixture.open().trust;
                assert_eq!(trust, Trust::Unverified, "is_first={is_first}, lost={lost:?}");
                fixture.reboot();
            }
        }
    }
}

#[test]
fn detect_any_wrong_byte_of_an_acknowledged_record_after_a_power_loss() {
    let [dense, sparse] = build_long_texts();
    let short = "acknowledged".to_owned();
    for (is_first, text) in [(false, &short), (false, &dense), (true, &dense), (false, &sparse)] {
        let mut fixture = Fixture::new(0);
        let (path, old, record) = write_until_power_loss(&mut fixture, is_first, true, text);
        let (image, new) = (fixture.save_image("image"), fs::read(&path).unwrap());
        let open_edited = |edit: &dyn Fn(&mut Vec<u8>)| {
            fixture.restore_image(&image);
            edit_file(&path, edit);
            let trust = fixture.open().trust;
            fixture.reboot();
            trust
        };
        assert_eq!(open_edited(&|_| {}), Trust::Unverified, "is_first={is_first}");
        // The record's header is within the first 72 bytes.
        let offsets = record.clone().take(72).step_by(3).chain(record.clone().step_by(199));
        for offset in offsets.chain([record.end - 1]) {
            let trust = open_edited(&|bytes| bytes[offset] ^= offset as u8 | 1);
            assert_eq!(trust, Trust::Stale, "is_first={is_first}, offset={offset}");
        }
        // Damage that looks like a torn write.
        for start in (record.start / 512 * 512..record.end).step_by(512) {
            for lost in [start..start + 512, start..old.len()] {
                if old[lost.clone()] != new[lost.clone()] {
                    let trust = open_edited(&|bytes| {
                        bytes[lost.clone()].copy_from_slice(&old[lost.clone()])
                    });
                    assert_eq!(trust, Trust::Stale, "is_first={is_first}, lost={lost:?}");
                }
            }
        }
    }
}

#[test]
fn distrust_an_end_that_no_watermark_confirms() {
    let corrupt: fn(&Path) = |path| edit_file(path, |bytes| bytes[5] ^= 1);
    let delete: fn(&Path) = |path| fs::remove_file(path).unwrap();
    for (damage_watermark, is_record_damaged, expected) in [
        (corrupt, false, Trust::Unverified),
        (corrupt, true, Trust::Stale),
        (delete, false, Trust::Stale),
    ] {
        let mut fixture = Fixture::new(0);
        write_two_segments(&mut fixture);
        damage_watermark(&fixture.config.directory.join("watermark"));
        if is_record_damaged {
            fixture.damage_text("acknowledged");
        }
        assert_eq!(fixture.open().trust, expected, "is_record_damaged={is_record_damaged}");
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
fn count_corruption_found_at_open() {
    let mut fixture = Fixture::new(0);
    assert_eq!(fixture.open().log.corruption_count(), 0);
    fixture.append(&mut fixture.open().log, "acknowledged");
    assert_eq!(fixture.open().log.corruption_count(), 0);
    fixture.damage_text("acknowledged");
    assert_eq!(fixture.open().log.corruption_count(), 1);
}

#[test]
fn corruption_in_the_middle_is_detected_without_a_marker() {
    let mut fixture = Fixture::new(0);
    let mut log = fixture.open().log;
    ["first", "second", "third"].iter().for_each(|text| fixture.append(&mut log, text));
    drop(log);
    fixture.damage_text("second");
    fs::remove_file(&fixture.config.marker_path).unwrap();
    assert_knows_its_loss(&fixture.open().groups[&GroupId(2)], &fixture.expected[&GroupId(2)]);
    let reopened = fixture.open();
    assert_eq!((reopened.trust, list_texts(&reopened)), (Trust::Trusted, vec!["first"]));
}

/// Writes a log whose newest segment alone has "acknowledged", and returns that segment.
fn write_two_segments(fixture: &mut Fixture) -> PathBuf {
    fixture.append(&mut fixture.open().log, "first");
    fixture.append(&mut fixture.open().log, "acknowledged");
    fixture.reboot();
    fixture.find_text("acknowledged").unwrap().0
}

#[test]
fn damaged_segment_start_loses_nothing() {
    let mut fixture = Fixture::new(0);
    edit_file(&write_two_segments(&mut fixture), |bytes| bytes[1] ^= 1);
    let opened = fixture.open();
    assert_eq!(opened.groups[&GroupId(2)].state.trust, Trust::Unverified);
    assert_eq!(list_texts(&opened), ["first", "acknowledged"]);
}

#[test]
fn lost_end_is_stale_without_a_marker() {
    let damages: [fn(&Fixture, &Path); 6] = [
        |fixture, _| fixture.damage_text("acknowledged"),
        |_, path| fs::remove_file(path).unwrap(),
        |_, path| edit_file(path, Vec::clear),
        |_, path| edit_file(path, |bytes| bytes[..4096].fill(0)),
        |_, path| fs::rename(path, path.with_file_name("other.segment")).unwrap(),
        |fixture, path| _ = fs::copy(fixture.find_text("first").unwrap().0, path).unwrap(),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let mut fixture = Fixture::new(0);
        let path = write_two_segments(&mut fixture);
        damage(&fixture, &path);
        let opened = fixture.open();
        assert_eq!((opened.trust, list_texts(&opened)), (Trust::Stale, vec!["first"]), "{index}");
    }
}

#[test]
fn lost_segment_leaves_the_one_that_it_released() {
    let mut fixture = Fixture::new(0);
    fixture.append(&mut fixture.open().log, "first");
    let mut write = fixture.build_append(GroupId(2), "second".into());
    write.state.truncated.index = 1;
    fixture.write(&mut fixture.open().log, write);
    fs::remove_file(fixture.find_text("second").unwrap().0).unwrap();
    let opened = fixture.open();
    assert_eq!((opened.trust, list_texts(&opened)), (Trust::Stale, vec!["first"]));
}

#[test]
fn log_of_another_node_or_cluster_is_not_read() {
    for (cluster_id, node) in [(7, NodeId(2)), (8, NodeId(1))] {
        let mut fixture = Fixture::new(0);
        write_two_segments(&mut fixture);
        let directory = fixture.config.directory.clone();
        fixture.config = LogConfig::new(directory, fixture.root.path(), cluster_id, node);
        let opened = fixture.open();
        assert_eq!((opened.trust, opened.groups), (Trust::Stale, BTreeMap::new()));
    }
}

#[test]
fn lost_record_affects_only_the_groups_that_need_it() {
    let mut fixture = Fixture::new(0);
    let mut log = fixture.open().log;
    for (group, text) in [(3, "obsolete"), (2, "first"), (2, "needed"), (3, "last"), (2, "last")] {
        let mut write = fixture.build_append(GroupId(group), text.into());
        write.state.truncated.index = u64::from((group, text) == (3, "last"));
        fixture.write(&mut log, write);
    }
    drop(log);
    fixture.damage_text("needed");
    let opened = fixture.open();
    assert_eq!(opened.groups[&GroupId(3)], fixture.expected[&GroupId(3)]);
    assert_knows_its_loss(&opened.groups[&GroupId(2)], &fixture.expected[&GroupId(2)]);
    assert_eq!(list_texts(&opened), ["first"]);
}

#[test]
fn lost_record_that_is_obsolete_costs_nothing() {
    let mut fixture = Fixture::new(0);
    let mut log = fixture.open().log;
    fixture.append(&mut log, "obsolete");
    let mut write = fixture.build_append(GroupId(2), "last".into());
    write.state.truncated.index = 1;
    fixture.write(&mut log, write);
    drop(log);
    fixture.damage_text("obsolete");
    assert_eq!(fixture.open().groups, fixture.expected);
}

#[test]
fn lost_record_that_replaced_an_entry_is_detected() {
    let mut fixture = Fixture::new(0);
    let mut log = fixture.open().log;
    fixture.append(&mut log, "replaced");
    let mut write = fixture.build_append(GroupId(2), "replacement".into());
    (write.entries[0].index, write.entries[0].term) = (1, 2);
    fixture.write(&mut log, write);
    fixture.append(&mut log, "last");
    drop(log);
    fixture.damage_text("replacement");
    let opened = fixture.open();
    assert_knows_its_loss(&opened.groups[&GroupId(2)], &fixture.expected[&GroupId(2)]);
    assert_eq!(list_texts(&opened), ["replaced"]);
}

#[test]
fn scrub_repairs_a_damaged_or_deleted_segment() {
    for is_deleted in [false, true] {
        let mut fixture = Fixture::new(0);
        fixture.config.scrub_interval = Duration::ZERO;
        let mut log = fixture.open().log;
        fixture.append(&mut log, "acknowledged");
        match is_deleted {
            true => fs::remove_file(fixture.find_text("acknowledged").unwrap().0).unwrap(),
            false => fixture.damage_text("acknowledged"),
        }
        let deadline = Instant::now() + Duration::from_secs(60);
        while fixture.find_text("acknowledged").is_none() {
            assert!(Instant::now() < deadline, "is_deleted={is_deleted}");
            fixture.append(&mut log, "tick");
        }
        assert_eq!(log.corruption_count(), 1);
        drop(log);
        assert_eq!(fixture.open().groups, fixture.expected);
    }
}

#[test]
fn random_damage_is_harmless_or_reported() {
    let mut fixture = Fixture::new(2);
    let mut log = fixture.open().log;
    (0..300).for_each(|_| fixture.write_randomly(&mut log));
    let segments = fixture.list_segments().into_iter();
    let old_contents: BTreeMap<_, _> =
        segments.map(|it| (it.clone(), fs::read(it).unwrap())).collect();
    (0..100).for_each(|_| fixture.write_randomly(&mut log));
    drop(log);
    let image = fixture.save_image("image");
    let mut intact_count = 0;
    for round in 0..140 {
        fixture.restore_image(&image);
        fixture.reboot();
        let mut segments = fixture.list_segments();
        segments.sort();
        let mut choose_segment = || &segments[fixture.random.random_range(0..segments.len())];
        let (path, other) = (choose_segment(), fs::read(choose_segment()).unwrap());
        let offset =
            fixture.random.random_range(0..if round % 2 == 0 { 64 } else { SEGMENT_BYTES });
        let block = offset / 512 * 512..offset / 512 * 512 + 512;
        let old = old_contents.get(path).filter(|old| old.len() >= SEGMENT_BYTES).unwrap_or(&other);
        edit_file(path, |bytes| match round % 7 {
            0 => bytes.truncate(offset),
            1 => bytes[offset] ^= 1 << (round % 8),
            2 => bytes[block].fill(0),
            3 => bytes[block.clone()].copy_from_slice(&other[block]),
            4 => bytes[block.clone()].copy_from_slice(&old[block]),
            5 => bytes.clone_from(old),
            _ => bytes.clone_from(&other),
        });
        let OpenedLog { groups, log, .. } = fixture.open();
        drop(log);
        for (group, log) in groups.iter().filter(|(_, log)| log.state.trust != Trust::Stale) {
            let mut expected = fixture.expected[group].clone();
            if log.state.vote_floor != Position::default() {
                assert_knows_its_loss(log, &expected);
                continue;
            }
            expected.state.trust = Trust::Unverified;
            assert_eq!(*log, expected, "round={round}, group={group}");
            intact_count += 1;
        }
        assert_eq!(fixture.open().groups, groups, "round={round}");
    }
    assert!(intact_count > 0);
}

#[test]
fn second_writer_is_refused() {
    let fixture = Fixture::new(0);
    let _opened = fixture.open();
    let error = Log::open(&fixture.config).err().unwrap().to_string();
    assert!(error.starts_with("cannot lock the write-ahead log"), "{error}");
}

#[test]
fn erase_truncated_entries_from_every_file_and_survive_a_restart_at_each_step() {
    const SECRET: &str = "a row of a dropped tenant";
    for step_limit in [0, 1, 2, 3, 5, 8, 13, usize::MAX] {
        let mut fixture = Fixture::new(1);
        let mut log = fixture.open().log;
        let secret_group = GroupId(5);
        // The last record is the longest, so later tail copies leave its end.
        for repeat_count in (1..40).chain([400]) {
            fixture.write_randomly(&mut log);
            let write = fixture.build_append(secret_group, SECRET.repeat(repeat_count).into());
            fixture.write(&mut log, write);
        }
        let mut truncation = fixture.build_append(secret_group, Vec::new());
        truncation.state.truncated = truncation.entries[0].position();
        fixture.write(&mut log, truncation);
        let directory = fixture.config.directory.clone();
        let has_secret = || {
            let files = fs::read_dir(&directory).unwrap().map(|it| fs::read(it.unwrap().path()));
            files
                .flatten()
                .any(|bytes| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()))
        };
        assert!(has_secret());

        log.begin_erasure().unwrap();
        let is_complete = (0..step_limit).any(|_| {
            fixture.write_randomly(&mut log);
            log.advance_erasure().unwrap()
        });
        assert!(!(is_complete && has_secret()), "step_limit={step_limit}");
        drop(log);
        let opened = fixture.open();
        assert_eq!((opened.trust, opened.log.corruption_count()), (Trust::Trusted, 0));
        assert_eq!(opened.groups, fixture.expected, "step_limit={step_limit}");
    }
}
