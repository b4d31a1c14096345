//! A golden file has steps of three byte strings: a checkpoint, an entry, and the checkpoint after
//! it. The tests of this module's parent recorded them when the version was frozen.

use super::*;
use crate::control::parse_golden_steps;

fn replay_entry(checkpoint: &[u8], entry: &Bytes) -> Bytes {
    let mut partition = Partition::decode(checkpoint);
    partition.apply_entry(&Entry::decode(entry), &mut Vec::new(), drop);
    partition.encode()
}

#[test]
fn replay_version_1_entries_to_the_migrated_checkpoints() {
    for (before, entry, after) in parse_golden_steps(include_bytes!("version_1.bin")) {
        assert_eq!((before[0], entry[0]), (1, 1));
        assert_eq!(replay_entry(&before, &entry), Partition::decode(&after).encode());
    }
}

#[test]
fn replay_version_2_entries_to_the_migrated_checkpoints() {
    for (before, entry, after) in parse_golden_steps(include_bytes!("version_2.bin")) {
        assert_eq!((before[0], Entry::decode(&entry).rules), (2, Rules::Version2));
        assert_eq!(replay_entry(&before, &entry), Partition::decode(&after).encode());
    }
}

fn replay_golden_file(file: &[u8], rules: Rules) {
    for (before, entry, after) in parse_golden_steps(file) {
        assert_eq!((before[0], Entry::decode(&entry).rules), (rules as u8, rules));
        let (actual, expected) = (replay_entry(&before, &entry), Partition::decode(&after));
        assert!(
            actual == expected.encode(),
            "entry={:?}\nactual={:?}\nexpected={expected:?}",
            Entry::decode(&entry),
            Partition::decode(&actual)
        );
    }
}

#[test]
fn replay_version_3_entries_to_the_migrated_checkpoints() {
    replay_golden_file(include_bytes!("version_3.bin"), Rules::Version3);
}

#[test]
fn replay_version_4_entries_to_the_migrated_checkpoints() {
    replay_golden_file(include_bytes!("version_4.bin"), Rules::Version4);
}

#[test]
fn replay_version_5_entries_to_the_migrated_checkpoints() {
    replay_golden_file(include_bytes!("version_5.bin"), Rules::Version5);
}

#[test]
fn refuse_truncated_payloads_and_unknown_versions() {
    let PayloadValidator { is_command_valid, is_state_valid, .. } = PAYLOAD_VALIDATOR;
    let files: [&[u8]; 3] = [
        include_bytes!("version_1.bin"),
        include_bytes!("version_2.bin"),
        include_bytes!("version_3.bin"),
    ];
    for (_, entry, state) in files.map(|file| parse_golden_steps(file).remove(0)) {
        let current = (Entry::decode(&entry).encode(), Partition::decode(&state).encode());
        for (is_valid, payload) in [
            (is_command_valid, entry),
            (is_state_valid, state),
            (is_command_valid, current.0),
            (is_state_valid, current.1),
        ] {
            let is_valid = |payload: &Bytes| is_valid(jovial_types::GroupId(2), payload);
            assert!(is_valid(&payload));
            assert!((0..payload.len()).all(|length| !is_valid(&payload.slice(..length))));
            assert!(!is_valid(&[&payload[..], &[0]].concat().into()));
            assert!(!is_valid(&[&[CURRENT_VERSION + 1], &payload[1..]].concat().into()));
        }
    }
}

#[test]
fn match_the_stored_schema() {
    let tracer = jovial_types::schema::Tracer::default()
        .add_root::<Entry>("Entry")
        .add_root::<Partition>("State")
        .add_root::<version_1::Entry>("EntryV1")
        .add_root::<version_1::Partition>("StateV1");
    FORMAT.check_schema(&tracer.finish(), "schemas/partition");
}

#[test]
fn give_holds_of_version_2_the_default_gap_protection() {
    let steps = parse_golden_steps(include_bytes!("version_2.bin"));
    let list_holds = |(state, ..): &(Bytes, _, _)| Partition::decode(state).list_holds(&[], None);
    let sets = Vec::from_iter(steps.iter().flat_map(list_holds).flat_map(|page| page.sets));
    assert!(!sets.is_empty() && sets.iter().all(|set| set.gap_protection == <_>::default()));
}
