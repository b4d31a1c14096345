//! A golden file has steps of three byte strings: a checkpoint, an entry, and the checkpoint after
//! it. The release that introduced the version wrote them, in the tests of this module's parent.

use super::*;

fn list_steps(mut bytes: &[u8]) -> Vec<(Bytes, Bytes, Bytes)> {
    let mut steps = Vec::new();
    while !bytes.is_empty() {
        let step;
        (step, bytes) = postcard::take_from_bytes(bytes).unwrap();
        steps.push(step);
    }
    assert!(steps.len() > 100);
    steps
}

fn replay_entry(checkpoint: &[u8], entry: &Bytes) -> Bytes {
    let mut partition = Partition::decode(checkpoint);
    partition.apply_entry(&Entry::decode(entry), &mut Vec::new(), drop);
    partition.encode()
}

#[test]
fn replay_version_1_entries_to_the_migrated_checkpoints() {
    for (before, entry, after) in list_steps(include_bytes!("version_1.bin")) {
        assert_eq!((before[0], entry[0]), (1, 1));
        assert_eq!(replay_entry(&before, &entry), Partition::decode(&after).encode());
    }
}

#[test]
fn refuse_truncated_payloads_and_unknown_versions() {
    let (_, entry, state) = list_steps(include_bytes!("version_1.bin")).remove(0);
    let PayloadValidator { is_command_valid, is_state_valid } = PAYLOAD_VALIDATOR;
    for (is_valid, payload) in [(is_command_valid, entry), (is_state_valid, state)] {
        let is_valid = |payload: &Bytes| is_valid(jovial_types::GroupId(2), payload);
        assert!(is_valid(&payload));
        assert!((0..payload.len()).all(|length| !is_valid(&payload.slice(..length))));
        assert!(!is_valid(&[&[3], &payload[1..]].concat().into()));
    }
}
