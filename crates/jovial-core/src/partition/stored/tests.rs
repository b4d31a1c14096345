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
