//! Power losses and damage around a last record that has a copy. The disk has only what was synced.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use jovial_core::PlaneKind;
use jovial_core::replica::{Entry, EntryKind, GroupWrite, LogCommand, ReplicaState, Trust};
use jovial_types::{GroupId, NodeId};
use tempfile::TempDir;

use super::*;
use crate::{Log, PAGE_BYTES};

const SEGMENT_BYTES: usize = 64 << 10;
const GROUP: GroupId = GroupId(2);

/// The contents of each file.
type Image = BTreeMap<PathBuf, Vec<u8>>;
type Damage<'a> = &'a dyn Fn(&mut Vec<u8>);

struct Fixture {
    _root: TempDir,
    config: LogConfig,
    log: Option<Log>,
    entry_count: usize,
}

/// The disk before and after the syncs of one record.
struct Step {
    old: Image,
    new: Image,
    segment: PathBuf,
    record: Range<usize>,
    entry_count: usize,
}

impl Fixture {
    fn new() -> Self {
        let root = TempDir::new().unwrap();
        let config = LogConfig::new(root.path().join("log"), root.path(), 7, NodeId(1));
        let log = Log::open_with_segment_size(&config, SEGMENT_BYTES).unwrap().log;
        Self { _root: root, config, log: Some(log), entry_count: 0 }
    }

    fn get_watermark_path(&self) -> PathBuf {
        self.config.directory.join("watermark")
    }

    fn read_image(&self) -> Image {
        let paths = fs::read_dir(&self.config.directory).unwrap().map(|it| it.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// `Step::old` has the unsynced watermark of the previous record, and `Step::new` lacks its own.
    fn append_entry(&mut self, byte_count: usize) -> Step {
        let old = self.read_image();
        self.entry_count += 1;
        let (index, data) = (self.entry_count as u64, vec![self.entry_count as u8 | 1; byte_count]);
        let entries = vec![Entry { index, term: 1, kind: EntryKind::Command, data: data.into() }];
        let state = ReplicaState { trust: Trust::Trusted, ..ReplicaState::default() };
        let writes = vec![GroupWrite { group: GROUP, is_reset: false, entries, state }];
        let log = self.log.as_mut().unwrap();
        log.set_sync_mode([SyncMode::TwoThreads, SyncMode::OneThread][self.entry_count % 2]);
        let (previous_path, offset) = (log.current.file.path.clone(), log.current.end_offset);
        log.write(&[LogCommand { plane: PlaneKind::Data, sequence: 0, writes }]).unwrap();
        let segment = log.current.file.path.clone();
        let record = offset * usize::from(segment == previous_path)..log.current.end_offset;
        let copy = log.copy_writer.as_ref().unwrap().buffer.clone();
        let mut new = self.read_image();
        if record.len() <= MAX_COPY_BYTES && record.end <= SEGMENT_BYTES {
            new.get_mut(&self.get_watermark_path()).unwrap()[..copy.len()].copy_from_slice(&copy);
        }
        let mut old = old;
        old.entry(segment.clone()).or_default().resize(new[&segment].len(), 0);
        Step { old, new, segment, record, entry_count: self.entry_count }
    }

    /// Returns steps of one sector and of several pages, and the first record of a segment.
    fn build_steps(&mut self) -> Vec<Step> {
        self.append_entry(10);
        let mut steps = vec![self.append_entry(10), self.append_entry(9000)];
        steps.extend(
            std::iter::repeat_with(|| self.append_entry(1200)).find(|it| it.record.start == 0),
        );
        steps
    }

    /// Reboots with `image`, twice. Returns the verdict and the number of entries.
    fn reboot(&mut self, image: &Image) -> (Trust, usize) {
        self.log = None;
        fs::remove_dir_all(&self.config.directory).unwrap();
        fs::create_dir(&self.config.directory).unwrap();
        image.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        let [first, second] = [(); 2].map(|()| {
            fs::remove_file(&self.config.marker_path).unwrap();
            let opened = Log::open_with_segment_size(&self.config, SEGMENT_BYTES).unwrap();
            (opened.trust, opened.groups.get(&GROUP).map_or(0, |log| log.entries.len()))
        });
        assert_eq!(first.1, second.1, "a second start has other entries");
        first
    }
}

fn edit_image(image: &Image, path: &PathBuf, edit: impl FnOnce(&mut Vec<u8>)) -> Image {
    let mut image = image.clone();
    edit(image.get_mut(path).unwrap());
    image
}

impl Step {
    /// Returns `image` with the previous contents of `range` in the file `path`.
    fn revert(&self, image: &Image, path: &PathBuf, range: Range<usize>) -> Image {
        edit_image(image, path, |it| it[range.clone()].copy_from_slice(&self.old[path][range]))
    }

    fn revert_record(&self) -> Image {
        self.revert(&self.new, &self.segment, self.record.start..SEGMENT_BYTES)
    }

    /// Lists the first two and the last sector of the copy, with that of the watermark.
    fn list_copy_sectors(&self) -> Vec<Range<usize>> {
        let last = (self.record.len() - 8).div_ceil(SECTOR_DATA_BYTES);
        [0, 1, last].map(|index| index * SECTOR_BYTES..(index + 1) * SECTOR_BYTES).into()
    }
}

#[test]
fn restore_acknowledged_record_after_any_damage_to_its_segment() {
    let mut fixture = Fixture::new();
    for step in fixture.build_steps() {
        let Range { start, end } = step.record;
        let edit = |edit: &dyn Fn(&mut Vec<u8>)| edit_image(&step.new, &step.segment, edit);
        let images = [
            step.new.clone(),
            step.revert_record(),
            edit(&|bytes| bytes[start + 9] ^= 1),
            edit(&|bytes| bytes[end - 9] ^= 1),
            edit(&|bytes| bytes[start..end].fill(0)),
            edit(&|bytes| bytes[start..SEGMENT_BYTES - PAGE_BYTES].fill(0)),
            edit(&|bytes| bytes[start..].fill(0)),
            edit(&|bytes| bytes[start..].fill(0xa5)),
            edit(&|bytes| bytes.truncate(start)),
        ];
        for (index, image) in images.iter().enumerate() {
            let expected = (Trust::Unverified, step.entry_count);
            assert_eq!(fixture.reboot(image), expected, "record={:?}, index={index}", step.record);
        }
    }
}

#[test]
fn detect_loss_of_segment_or_of_more_than_the_last_record() {
    let mut fixture = Fixture::new();
    let steps = fixture.build_steps();
    for step in &steps {
        let mut image = step.new.clone();
        image.remove(&step.segment);
        assert_eq!(fixture.reboot(&image).0, Trust::Stale, "record={:?}", step.record);
    }
    let image = steps[0].revert(&steps[1].new, &steps[0].segment, 0..SEGMENT_BYTES);
    assert_eq!(fixture.reboot(&image), (Trust::Stale, 1));
}

#[test]
fn stay_unverified_after_any_tear_of_record_and_copy() {
    let (mut fixture, mut dropped_count) = (Fixture::new(), 0);
    let watermark = fixture.get_watermark_path();
    for step in fixture.build_steps() {
        let last_sector = (step.record.end - 9) / SECTOR_BYTES * SECTOR_BYTES;
        for lost_record in [0..0, 0..SEGMENT_BYTES, last_sector..SEGMENT_BYTES] {
            let torn = step.revert(&step.new, &step.segment, lost_record.clone());
            for lost_copy in step.list_copy_sectors().into_iter().chain([0..0, 0..32 << 10]) {
                let is_dropped = !lost_record.is_empty() && !lost_copy.is_empty();
                dropped_count += usize::from(is_dropped);
                assert_eq!(
                    fixture.reboot(&step.revert(&torn, &watermark, lost_copy.clone())),
                    (Trust::Unverified, step.entry_count - usize::from(is_dropped)),
                    "lost_record={lost_record:?}, lost_copy={lost_copy:?}"
                );
            }
        }
    }
    assert_eq!(dropped_count, 24);
}

/// An open bug: the disk then has the same bytes as in `detect_damage_to_record_and_copy`. See
/// `journal/write-ahead-log.md`.
#[test]
#[should_panic(expected = "an unacknowledged record made the node stale")]
fn stay_unverified_after_tear_with_garbage_in_record_and_copy() {
    let mut fixture = Fixture::new();
    let (watermark, step) = (fixture.get_watermark_path(), &fixture.build_steps()[1]);
    let torn = edit_image(&step.new, &step.segment, |it| it[step.record.clone()].fill(0xa5));
    let torn = edit_image(&torn, &watermark, |it| it[SECTOR_BYTES..2 * SECTOR_BYTES].fill(0xa5));
    let (trust, entry_count) = fixture.reboot(&torn);
    assert_eq!(entry_count, step.entry_count - 1);
    assert_eq!(trust, Trust::Unverified, "an unacknowledged record made the node stale");
}

#[test]
fn detect_damage_to_record_and_copy() {
    let mut fixture = Fixture::new();
    let watermark = fixture.get_watermark_path();
    for step in fixture.build_steps() {
        let flipped = edit_image(&step.new, &step.segment, |it| it[step.record.end - 9] ^= 1);
        let [header, first, last] = step.list_copy_sectors().try_into().unwrap();
        let damages: [(Image, Damage<'_>); 7] = [
            (step.revert_record(), &|bytes| bytes[first.start + 20] ^= 1),
            (step.revert_record(), &|bytes| bytes[last.clone()].fill(0)),
            (step.revert_record(), &|bytes| bytes[header.end..].fill(0)),
            (step.revert_record(), &|bytes| bytes.truncate(header.end)),
            (flipped.clone(), &|bytes| bytes[25] ^= 1),
            (flipped.clone(), &|bytes| bytes.truncate(20)),
            (flipped, &|bytes| bytes.fill(0)),
        ];
        for (index, (image, damage)) in damages.into_iter().enumerate() {
            let trust = fixture.reboot(&edit_image(&image, &watermark, damage)).0;
            assert_eq!(trust, Trust::Stale, "record={:?}, index={index}", step.record);
            let expected = (Trust::Unverified, step.entry_count);
            assert_eq!(fixture.reboot(&edit_image(&step.new, &watermark, damage)), expected);
        }
    }
}

#[test]
fn detect_damaged_record_whose_copy_the_next_one_has_partly_replaced() {
    let mut fixture = Fixture::new();
    let (watermark, steps) = (fixture.get_watermark_path(), fixture.build_steps());
    let next = &steps[1].new[&watermark][SECTOR_BYTES..];
    let image = edit_image(&steps[0].revert_record(), &watermark, |bytes| {
        bytes[SECTOR_BYTES..].copy_from_slice(next)
    });
    assert_eq!(fixture.reboot(&image).0, Trust::Stale);
}

#[test]
fn ignore_outdated_copy() {
    let mut fixture = Fixture::new();
    let (watermark, steps) = (fixture.get_watermark_path(), fixture.build_steps());
    let image =
        edit_image(&steps[2].new, &watermark, |it| it.clone_from(&steps[0].new[&watermark]));
    assert_eq!(fixture.reboot(&image), (Trust::Unverified, steps[2].entry_count));
}

#[test]
fn name_large_record_in_the_watermark() {
    let mut fixture = Fixture::new();
    fixture.append_entry(10);
    let step = fixture.append_entry(MAX_COPY_BYTES);
    assert_eq!(fixture.reboot(&step.revert_record()), (Trust::Stale, 1));
}

#[test]
fn fail_a_write_whose_copy_is_not_synced() {
    // This device accepts every write, and refuses every sync.
    let file = File::options().write(true).open("/dev/null").unwrap();
    assert!(write_durably(&file, &[0], 0).is_err());
    let mut fixture = Fixture::new();
    let (sender, results) = sync_channel(1);
    sender.send((Vec::new(), Err(io::Error::other("injected")))).unwrap();
    let log = fixture.log.as_mut().unwrap();
    log.copy_writer.as_mut().unwrap().results = results;
    assert!(matches!(log.write(&[]), Err(LogError::Io { action: "sync", .. })));
}

#[test]
fn fail_a_write_whose_copy_the_calling_thread_cannot_sync() {
    let mut fixture = Fixture::new();
    let log = fixture.log.as_mut().unwrap();
    // This device accepts every write, and refuses every sync.
    log.copy_writer.as_mut().unwrap().file = File::options().write(true).open("/dev/null").unwrap();
    log.write(&[]).unwrap();
    log.set_sync_mode(SyncMode::OneThread);
    let result = log.write(&[]);
    assert!(matches!(result, Err(LogError::Io { action: "sync", .. })), "{result:?}");
}
