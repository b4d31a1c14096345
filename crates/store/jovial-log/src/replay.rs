//! Rebuilds the groups from records, some of which may be missing.

use std::collections::BTreeMap;

use jovial_core::replica::{Entry, GroupLog, GroupWrite, Position, ReplicaState, Trust};
use jovial_types::GroupId;

use crate::digest::compute_digest;
use crate::record::{Header, Operation, Record};
use crate::segment::Segment;

/// A group during replay. It has gaps until the entries that were relocated have been read.
#[derive(Clone, Default)]
struct PartialLog {
    state: ReplicaState,
    entries: BTreeMap<u64, Entry>,
    /// What the group's last write that was replayed gives as its digest.
    digest: Option<u64>,
    /// What that write gives as its last entry.
    last: Option<Position>,
}

impl PartialLog {
    fn apply_write(&mut self, write: GroupWrite) {
        let replaced_from = if write.is_reset {
            0
        } else {
            write.entries.first().map_or(u64::MAX, |entry| entry.index)
        };
        while self
            .entries
            .last_entry()
            .filter(|slot| *slot.key() >= replaced_from)
            .map(|slot| slot.remove())
            .is_some()
        {}
        self.insert_entries(write.entries);
        if write.state.truncated != self.state.truncated {
            self.entries = self.entries.split_off(&(write.state.truncated.index + 1));
        }
        (self.state, self.last) = (write.state, None);
    }

    fn insert_entries(&mut self, entries: Vec<Entry>) {
        self.entries.extend(entries.into_iter().map(|entry| (entry.index, entry)));
    }

    /// Returns the log up to its first gap.
    fn into_group_log(self) -> GroupLog {
        let first_index = self.state.truncated.index + 1;
        let numbered = self.entries.into_values().zip(first_index..);
        let entries: Vec<Entry> =
            numbered.map_while(|(entry, index)| (entry.index == index).then_some(entry)).collect();
        let commit = self.state.commit.min(self.state.truncated.index + entries.len() as u64);
        GroupLog { state: ReplicaState { commit, ..self.state }, entries }
    }
}

pub struct Replay {
    groups: BTreeMap<GroupId, PartialLog>,
    /// The groups as they were before the first missing record.
    before_gap: Option<BTreeMap<GroupId, PartialLog>>,
    next_sequence: u64,
    /// The identity that records of version 1 have in their payload.
    pub identity: Option<u64>,
}

impl Replay {
    pub fn new(first_sequence: u64) -> Self {
        let groups = BTreeMap::new();
        Self { groups, before_gap: None, next_sequence: first_sequence, identity: None }
    }

    /// Applies `record`, which is in `segment`, unless it is obsolete or malformed.
    pub fn apply_record(&mut self, segment: &mut Segment, record: &Record<'_>) {
        let sequence = record.header.sequence;
        if sequence < self.next_sequence {
            return;
        }
        let Some(operations) = record.decode_operations() else { return };
        self.skip_to(sequence);
        self.next_sequence += 1;
        (segment.sequences.end, segment.end_offset) = (self.next_sequence, record.end);
        for operation in operations {
            match operation {
                Operation::Identity(identity) => self.identity = Some(identity),
                Operation::Write(write) => {
                    segment.add_entries(write.group, &write.entries);
                    self.groups.entry(write.group).or_default().apply_write(write.into_owned());
                }
                Operation::Relocate(group, entries) => {
                    segment.add_entries(group, &entries);
                    self.groups.entry(group).or_default().insert_entries(entries.into_owned());
                }
                Operation::Digest(group, digest) => {
                    self.groups.entry(group).or_default().digest = Some(digest);
                }
                Operation::LastEntry(group, last) => {
                    self.groups.entry(group).or_default().last = Some(last);
                }
            }
        }
    }

    fn skip_to(&mut self, sequence: u64) {
        if sequence != self.next_sequence {
            tracing::error!(
                sequences = ?(self.next_sequence..sequence),
                "records of the write-ahead log are corrupt or missing"
            );
            self.before_gap.get_or_insert_with(|| self.groups.clone());
            self.next_sequence = sequence;
        }
    }

    /// Returns the groups as of the record `last`, and whether any record was missing.
    ///
    /// A group that may have lost something has its entries of an earlier moment. It is `Stale`,
    /// unless its term, its vote and the position of its last entry are known.
    pub fn finish(mut self, last: Header) -> (BTreeMap<GroupId, GroupLog>, bool) {
        self.skip_to(last.sequence + 1);
        let digests = self.groups.values().map(|log| log.digest.unwrap_or(0));
        let has_every_last_write = digests.fold(0, u64::wrapping_add) == last.digest;
        let mut is_damaged = self.before_gap.is_some();
        let mut groups = BTreeMap::new();
        for (group, partial) in self.groups {
            let (latest, last_entry) =
                (partial.state, partial.last.filter(|_| has_every_last_write));
            let (digest, mut log) = (partial.digest, partial.into_group_log());
            // Records of version 1 have no digests.
            let is_consistent = digest
                .map_or(self.before_gap.is_none(), |digest| digest == compute_digest(group, &log));
            if let Some(earlier) = self.before_gap.as_mut().filter(|_| !is_consistent) {
                log = earlier.remove(&group).unwrap_or_default().into_group_log();
            }
            if !(is_consistent && has_every_last_write) {
                tracing::error!(%group, "the replica's log is corrupt, and will be recovered from peers");
                is_damaged = true;
                log.state = match last_entry {
                    Some(last_entry)
                        if self.before_gap.is_some()
                            && !latest.is_removed
                            && latest.term >= log.state.term =>
                    {
                        ReplicaState {
                            commit: log.state.commit,
                            truncated: log.state.truncated,
                            trust: latest.trust.max(Trust::Unverified),
                            vote_floor: latest.vote_floor.max(last_entry),
                            ..latest
                        }
                    }
                    _ => ReplicaState { trust: Trust::Stale, ..log.state },
                };
            }
            groups.insert(group, log);
        }
        (groups, is_damaged)
    }
}
