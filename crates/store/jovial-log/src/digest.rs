//! Digests of a group's log, which tell whether a lost record mattered to that group.

use jovial_core::replica::{GroupLog, ReplicaState};
use jovial_types::GroupId;

/// A hash that is part of the stored format. Each step is the finalizer of SplitMix64.
pub fn hash_words(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0_u64, |hash, word| {
        let hash = (hash ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ (hash >> 31)
    })
}

/// Hashes the state, and the last position of each term among the entries. In Raft, a position
/// identifies an entry's contents, and terms never fall, so this visits few entries.
pub fn compute_digest(group: GroupId, log: &GroupLog) -> u64 {
    let ReplicaState { term, vote, commit, truncated, trust, vote_floor, is_removed } = log.state;
    let state = [
        group.0.into(),
        term,
        vote.map_or(u64::MAX, |node| node.0.into()),
        // Replay lowers it in the same way.
        commit.min(truncated.index + log.entries.len() as u64),
        truncated.term,
        truncated.index,
        trust as u64,
        vote_floor.term,
        vote_floor.index,
        is_removed.into(),
    ];
    let mut remaining = &log.entries[..];
    let last_positions = std::iter::from_fn(|| {
        let term = remaining.first()?.term;
        let count = match remaining.last()?.term == term {
            true => remaining.len(),
            false => remaining.partition_point(|entry| entry.term <= term).max(1),
        };
        let last_index = remaining[count - 1].index;
        remaining = &remaining[count..];
        Some([term, last_index])
    });
    hash_words(state.into_iter().chain(last_positions.flatten()))
}
