//! A group's retained entries, and how far they are written, synced, committed and applied.
//!
//! All retained entries are in memory. The write-ahead log is read only at start.

use std::collections::VecDeque;
use std::mem::size_of;

use super::durable::{Entry, EntryKind, Position};
use super::membership::Membership;

/// The allocator's overhead for an entry's data, and the count of its references.
const ALLOCATION_OVERHEAD_BYTES: usize = 48;

struct Slot {
    entry: Entry,
    /// The memory of this entry and of all before it, discarded ones included.
    end_offset: usize,
}

/// A membership entry that is not applied yet.
pub struct PendingMembership {
    pub index: u64,
    pub membership: Membership,
}

/// Keeps `truncated <= applied <= commit <= last` and `truncated <= synced <= written <= last`.
///
/// An entry that a quorum has synced is committed and applied without waiting for the local sync.
#[derive(Default)]
pub struct RaftLog {
    /// The last entry that was discarded.
    truncated: Position,
    truncated_offset: usize,
    /// Consecutive entries from `truncated.index + 1`.
    slots: VecDeque<Slot>,
    commit: u64,
    applied: u64,
    /// The entries after this index are not in a log command yet.
    written: u64,
    synced: u64,
    /// The sequence of each unsynced log command, and the index that `synced` reaches with it.
    unsynced_writes: VecDeque<(u64, u64)>,
    pending_memberships: Vec<PendingMembership>,
}

/// Returns the memory that `entry` takes in a log.
pub fn count_memory(entry: &Entry) -> usize {
    size_of::<Slot>() + ALLOCATION_OVERHEAD_BYTES + entry.data.len()
}

impl RaftLog {
    /// Returns the log of the durable `entries`, which follow `truncated`.
    pub fn new(truncated: Position, entries: Vec<Entry>) -> Self {
        let mut log = Self {
            truncated,
            commit: truncated.index,
            applied: truncated.index,
            ..Self::default()
        };
        entries.into_iter().for_each(|entry| log.append(entry));
        (log.written, log.synced) = (log.last().index, log.last().index);
        log
    }

    pub fn truncated(&self) -> Position {
        self.truncated
    }

    pub fn last(&self) -> Position {
        self.slots.back().map_or(self.truncated, |slot| slot.entry.position())
    }

    pub fn commit(&self) -> Position {
        self.get_position(self.commit).expect("the committed entry is retained")
    }

    pub fn applied(&self) -> Position {
        self.get_position(self.applied).expect("the applied entry is retained")
    }

    pub fn synced_index(&self) -> u64 {
        self.synced
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.last().index
    }

    pub fn pending_memberships(&self) -> &[PendingMembership] {
        &self.pending_memberships
    }

    /// Returns the position of entry `index`, if it is retained or the last one discarded.
    pub fn get_position(&self, index: u64) -> Option<Position> {
        match index.checked_sub(self.truncated.index)? {
            0 => Some(self.truncated),
            count => self.slots.get(count as usize - 1).map(|slot| slot.entry.position()),
        }
    }

    pub fn contains(&self, position: Position) -> bool {
        self.get_position(position.index) == Some(position)
    }

    /// Returns the last entry that is at or before `bound` in both index and term, or else `truncated`.
    pub fn find_last_within(&self, bound: Position) -> Position {
        let is_within =
            |slot: &Slot| slot.entry.index <= bound.index && slot.entry.term <= bound.term;
        let last_slot = self.slots.partition_point(is_within).checked_sub(1);
        last_slot.map_or(self.truncated, |slot| self.slots[slot].entry.position())
    }

    /// Returns the retained entries after `index`.
    pub fn entries_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.slots.range(self.count_through(index)..).map(|slot| &slot.entry)
    }

    /// Returns the memory of the retained entries after `index`.
    pub fn get_bytes_after(&self, index: u64) -> usize {
        self.get_offset(u64::MAX) - self.get_offset(index)
    }

    /// Stores `entry`, replacing the entries from its index on.
    pub fn append(&mut self, entry: Entry) {
        let (index, last_index) = (entry.index, self.last().index);
        assert!(
            (self.commit + 1..=last_index + 1).contains(&index),
            "invalid append: index={index}, commit={}, last_index={last_index}",
            self.commit
        );
        if index <= last_index {
            self.discard_after(index - 1);
        }
        if entry.kind == EntryKind::Membership {
            let membership = Membership::from_entry(&entry);
            self.pending_memberships.push(PendingMembership { index, membership });
        }
        let end_offset = self.get_offset(u64::MAX) + count_memory(&entry);
        self.slots.push_back(Slot { entry, end_offset });
    }

    fn discard_after(&mut self, index: u64) {
        self.slots.truncate(self.count_through(index));
        self.pending_memberships.retain(|pending| pending.index <= index);
        let unsynced = self.unsynced_writes.iter_mut().map(|(_, last_index)| last_index);
        for bound in unsynced.chain([&mut self.written, &mut self.synced]) {
            *bound = index.min(*bound);
        }
    }

    /// Takes the `entries` that follow `previous` in a leader's log, which is committed up to `leader_commit`.
    ///
    /// Returns the index up to which both logs are known to match, or else the last entry that may match.
    pub fn accept_entries(
        &mut self,
        previous: Position,
        entries: Vec<Entry>,
        leader_commit: u64,
    ) -> Result<u64, Position> {
        if previous.index < self.commit {
            return Ok(self.commit);
        }
        if !self.contains(previous) {
            return Err(self.find_last_within(previous));
        }
        let matched = previous.index + entries.len() as u64;
        for entry in entries {
            if !self.contains(entry.position()) {
                self.append(entry);
            }
        }
        self.commit_through(leader_commit.min(matched));
        Ok(matched)
    }

    /// Returns whether a log with the ascending `positions` lacks an entry that this one has committed.
    pub fn contradicts(&self, positions: impl Iterator<Item = Position>) -> bool {
        let last_committed = positions.take_while(|position| position.index <= self.commit).last();
        last_committed.is_some_and(|position| match self.get_position(position.index) {
            Some(stored) => stored != position,
            None => position.term > self.truncated.term,
        })
    }

    pub fn commit_through(&mut self, index: u64) {
        assert!(
            index <= self.last().index,
            "commit past the log: index={index}, last={:?}",
            self.last()
        );
        self.commit = self.commit.max(index);
    }

    /// Commits the entry at `position`, which another replica has committed, if this log has it.
    pub fn commit_if_present(&mut self, position: Position) {
        if self.contains(position) {
            self.commit_through(position.index);
        }
    }

    /// Returns the next committed entry, which counts as applied from now on.
    pub fn take_committed(&mut self) -> Option<Entry> {
        let entry =
            self.entries_after(self.applied).next().filter(|it| it.index <= self.commit)?.clone();
        self.applied = entry.index;
        self.pending_memberships.retain(|pending| pending.index > entry.index);
        Some(entry)
    }

    /// Makes the durable checkpoint at `position` the applied state. Returns whether that discarded
    /// all entries, because they do not continue it.
    ///
    /// Entries after a matching one may have been acknowledged, so they are kept.
    pub fn align_with_checkpoint(&mut self, position: Position) -> bool {
        if !self.contains(position) {
            *self = Self::new(position, Vec::new());
            return true;
        }
        self.commit_through(position.index);
        self.applied = position.index;
        let entries =
            self.entries_after(position.index).filter(|it| it.kind == EntryKind::Membership);
        self.pending_memberships = entries
            .map(|entry| PendingMembership {
                index: entry.index,
                membership: Membership::from_entry(entry),
            })
            .collect();
        false
    }

    /// Returns the entries that the log command `sequence` must store.
    pub fn take_unwritten(&mut self, sequence: u64) -> Vec<Entry> {
        let entries: Vec<Entry> = self.entries_after(self.written).cloned().collect();
        if let Some(last) = entries.last() {
            self.written = last.index;
            self.unsynced_writes.push_back((sequence, last.index));
        }
        entries
    }

    pub fn record_sync(&mut self, synced_sequence: u64) {
        while let Some((_, index)) =
            self.unsynced_writes.pop_front_if(|write| write.0 <= synced_sequence)
        {
            self.synced = self.synced.max(index);
        }
    }

    /// Discards the entries up to `index`, which must be synced and in a durable checkpoint.
    pub fn truncate(&mut self, index: u64) {
        let Self { applied, synced, .. } = *self;
        assert!(
            index <= applied.min(synced),
            "invalid truncation: index={index}, applied={applied}, synced={synced}"
        );
        if let Some(position) = self.get_position(index) {
            self.truncated_offset = self.get_offset(index);
            self.slots.drain(..self.count_through(index));
            self.slots.shrink_to(2 * self.slots.len());
            self.truncated = position;
        }
    }

    fn count_through(&self, index: u64) -> usize {
        index.saturating_sub(self.truncated.index).min(self.slots.len() as u64) as usize
    }

    fn get_offset(&self, index: u64) -> usize {
        self.count_through(index)
            .checked_sub(1)
            .map_or(self.truncated_offset, |slot| self.slots[slot].end_offset)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// Returns consecutive entries of `terms`, from `first_index`.
    fn create_entries(first_index: u64, terms: &[u64]) -> Vec<Entry> {
        let create_entry =
            |(index, &term)| Entry { index, term, kind: EntryKind::Empty, data: Bytes::new() };
        (first_index..).zip(terms).map(create_entry).collect()
    }

    #[test]
    fn replace_only_conflicting_entries() {
        let mut log = RaftLog::new(Position::default(), create_entries(1, &[1, 1, 2, 2]));
        let previous = Position { term: 1, index: 1 };
        assert_eq!(log.accept_entries(previous, create_entries(2, &[1]), 9), Ok(2));
        assert_eq!((log.last().index, log.commit().index, log.synced_index()), (4, 2, 4));
        let previous = Position { term: 1, index: 2 };
        assert_eq!(log.accept_entries(previous, create_entries(3, &[3]), 2), Ok(3));
        assert_eq!((log.last(), log.synced_index()), (Position { term: 3, index: 3 }, 2));
    }

    #[test]
    fn skip_whole_terms_in_rejection() {
        let mut log = RaftLog::new(Position::default(), create_entries(1, &[1, 1, 4, 4]));
        let mut reject = |term, index| log.accept_entries(Position { term, index }, Vec::new(), 0);
        assert_eq!(reject(3, 4), Err(Position { term: 1, index: 2 }));
        assert_eq!(reject(5, 9), Err(Position { term: 4, index: 4 }));
    }

    #[test]
    fn ignore_sync_of_replaced_entries() {
        let mut log = RaftLog::default();
        for (sequence, first_index, terms) in
            [(1, 1, &[1, 1, 1][..]), (2, 2, &[2]), (3, 2, &[1, 1])]
        {
            create_entries(first_index, terms).into_iter().for_each(|entry| log.append(entry));
            assert_eq!(log.take_unwritten(sequence).len(), terms.len());
        }
        log.record_sync(2);
        assert_eq!(log.synced_index(), 1);
        log.record_sync(3);
        assert_eq!(log.synced_index(), 3);
    }
}
