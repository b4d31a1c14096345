//! Truncated, corrupt and foreign files.

use std::path::Path;

use jovial_check::check_files;
use jovial_check::history::*;
use proptest::prelude::*;

use crate::builder::{build_commit, build_row, build_slices};

fn record_sample(path: &Path) -> Recorder {
    let recorder = Recorder::create(path, Header::new("s1")).unwrap();
    let row = build_row(1, "a");
    let read = Call::Read { collections: vec![1], timestamp: None };
    let slices = build_slices(1, KeyRange::ALL, &[row]);
    let sinces = CollectionTimes(vec![(1, 90), (0, u64::MAX)]);
    for (call, reply) in [
        (build_commit(1, &[(1, row)]), Reply::Committed { timestamp: 100 }),
        (read, Reply::Read { timestamp: 100, slices }),
        (Call::AcquireHolds { lease: 1, hold: 1 }, Reply::Held(sinces.clone())),
        (Call::DowngradeHolds { lease: 1, hold: 1, sinces }, Reply::Done),
    ] {
        recorder.record_reply(recorder.record_call(call).unwrap(), reply).unwrap();
    }
    recorder
}

fn check_modified_sample(modify: impl FnOnce(&mut Vec<u8>)) -> Result<u64, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("s1.history");
    drop(record_sample(&path));
    let mut bytes = std::fs::read(&path).unwrap();
    modify(&mut bytes);
    std::fs::write(&path, bytes).unwrap();
    check_files(&[path]).map(|report| report.violation_count).map_err(|error| error.to_string())
}

#[test]
fn write_mutations_before_record_call_returns() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("s1.history");
    let _unflushed = record_sample(&path);
    let events = Reader::open(&path).unwrap().map(|record| record.unwrap().event);
    assert_eq!(events.filter(|event| matches!(event, Event::Call(..))).count(), 4);
}

#[test]
fn accept_file_truncated_at_any_length() {
    for length in 0..200 {
        assert_eq!(check_modified_sample(|bytes| bytes.truncate(length)), Ok(0), "length={length}");
    }
}

#[test]
fn refuse_unknown_version_and_foreign_file() {
    let error = check_modified_sample(|bytes| bytes[MAGIC.len()] = 9).unwrap_err();
    assert!(error.contains("version=9"), "{error}");
    let error = check_modified_sample(|bytes| *bytes = b"name = 1".to_vec()).unwrap_err();
    assert!(error.contains("not a history file"), "{error}");
}

#[test]
fn refuse_directory_without_histories() {
    let directory = tempfile::tempdir().unwrap();
    let error = check_files(&[directory.path().to_owned()]).unwrap_err();
    assert!(error.to_string().contains("no .history file"), "{error}");
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn check_corrupt_file_without_panic(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let result = check_modified_sample(|bytes| {
            changes.iter().for_each(|(index, byte)| *index.get_mut(bytes) = *byte);
        });
        prop_assert!(result.err().is_none_or(|error| error.contains("s1.history")));
    }
}
