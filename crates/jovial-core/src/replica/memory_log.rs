//! A group's retained entries. The write-ahead log is read only at start.

use std::collections::VecDeque;
use std::mem::size_of;

use bytes::Bytes;
use raft::eraftpb::{self, ConfState, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::archive::Archive;
use super::catch_up::CatchUpBudget;
use super::{Entry, EntryKind, Position};

/// The allocator's overhead for an entry's data, and the count of its references.
const ALLOCATION_OVERHEAD_BYTES: usize = 48;

/// Distinguishes a command, which may have no data, from the empty entry that starts a term.
const COMMAND_CONTEXT: Bytes = Bytes::from_static(b"c");

struct Slot {
    entry: Entry,
    /// The memory of this entry and of all before it, discarded ones included.
    end_offset: usize,
}

pub struct MemoryLog {
    truncated: Position,
    truncated_offset: usize,
    /// Consecutive entries from `truncated.index + 1`.
    slots: VecDeque<Slot>,
    /// Read once, by `Raft::new`.
    initial_state: RaftState,
    /// The index of the latest durable checkpoint. At least `truncated.index`.
    pub checkpoint_index: u64,
    /// Discarded entries that `raft` may still send to followers.
    pub archive: Archive,
    pub catch_up: CatchUpBudget,
}

impl MemoryLog {
    pub fn new(
        truncated: Position,
        checkpoint_index: u64,
        hard_state: HardState,
        conf_state: ConfState,
    ) -> Self {
        let initial_state = RaftState::new(hard_state, conf_state);
        Self {
            truncated,
            truncated_offset: 0,
            slots: VecDeque::new(),
            initial_state,
            checkpoint_index,
            archive: Archive::default(),
            catch_up: CatchUpBudget::default(),
        }
    }

    pub fn truncated(&self) -> Position {
        self.truncated
    }

    pub fn last(&self) -> Position {
        self.slots.back().map_or(self.truncated, |slot| slot.entry.position())
    }

    /// Returns the position of entry `index`, if it is retained or the last one discarded.
    pub fn get_position(&self, index: u64) -> Option<Position> {
        match index.checked_sub(self.truncated.index)? {
            0 => Some(self.truncated),
            count => self.slots.get(count as usize - 1).map(|slot| slot.entry.position()),
        }
    }

    /// Returns the retained entries after `index`.
    pub fn entries_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.slots.range(self.count_through(index)..).map(|slot| &slot.entry)
    }

    /// Returns the memory of the retained entries after `index`.
    pub fn get_bytes_after(&self, index: u64) -> usize {
        self.get_offset(u64::MAX) - self.get_offset(index)
    }

    /// Stores `entry`, replacing the entries from its index on.
    pub fn append(&mut self, entry: Entry) {
        self.slots.truncate(self.count_through(entry.index - 1));
        assert_eq!(entry.index, self.last().index + 1, "the log would have a gap");
        let end_offset = self.get_offset(u64::MAX) + count_memory(&entry);
        self.slots.push_back(Slot { entry, end_offset });
    }

    /// Discards the entries up to `index`, which a durable checkpoint must cover.
    pub fn truncate(&mut self, index: u64) {
        assert!(
            index <= self.checkpoint_index,
            "index={index} exceeds checkpoint_index={}",
            self.checkpoint_index
        );
        if let Some(position) = self.get_position(index) {
            self.truncated_offset = self.get_offset(index);
            self.slots.drain(..self.count_through(index));
            self.slots.shrink_to(2 * self.slots.len());
            self.truncated = position;
        }
    }

    /// Returns one or more archived entries from `index` on.
    fn read_archive(&self, index: u64) -> Result<&[Entry], StorageError> {
        if self.archive.start().is_none_or(|start| index <= start.index) {
            return Err(StorageError::Compacted);
        }
        let loaded = Some(self.archive.get_loaded(index)).filter(|loaded| !loaded.is_empty());
        loaded.ok_or(StorageError::LogTemporarilyUnavailable)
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

/// Returns those of `entries` that are below index `high`: the first, and others up to `max_bytes`.
fn select_entries<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    high: u64,
    max_bytes: u64,
) -> Vec<eraftpb::Entry> {
    let mut byte_count = 0;
    let is_included = |entry: &&Entry| {
        let is_first = byte_count == 0;
        byte_count += count_memory(entry) as u64;
        entry.index < high && (is_first || byte_count <= max_bytes)
    };
    entries.take_while(is_included).cloned().map(Entry::into_raft).collect()
}

fn count_memory(entry: &Entry) -> usize {
    size_of::<Slot>() + ALLOCATION_OVERHEAD_BYTES + entry.data.len()
}

impl raft::Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        // Only the reads for an append can be repeated later.
        let is_append = context.can_async();
        if is_append && !self.catch_up.allows(low) {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let entries = if low <= self.truncated.index {
            select_entries(self.read_archive(low)?.iter(), high, max_bytes)
        } else {
            select_entries(self.entries_after(low - 1), high, max_bytes)
        };
        if is_append {
            self.catch_up.record_append(low, entries.iter().map(|entry| entry.data.len()).sum());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.truncated.index {
            return self.archive.find_term(index).ok_or(StorageError::Compacted.into());
        }
        let position = self.get_position(index).ok_or(StorageError::Unavailable)?;
        Ok(position.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.archive.start().unwrap_or(self.truncated).index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Returns the index alone. The storage engine transfers the contents.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.checkpoint_index;
        Ok(snapshot)
    }
}

impl Entry {
    /// Returns the entry's term and index.
    pub fn position(&self) -> Position {
        Position { term: self.term, index: self.index }
    }

    /// `raft` needs the type to postpone campaigns until a membership entry is applied. It never
    /// decodes the data, because proposals bypass `MsgPropose`.
    pub(super) fn into_raft(self) -> eraftpb::Entry {
        let is_membership = self.kind == EntryKind::Membership;
        let entry_type =
            if is_membership { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        let context = if self.kind == EntryKind::Command { COMMAND_CONTEXT } else { Bytes::new() };
        eraftpb::Entry {
            entry_type,
            term: self.term,
            index: self.index,
            data: self.data,
            context,
            ..Default::default()
        }
    }

    pub(super) fn from_raft(entry: eraftpb::Entry) -> Self {
        let kind = match entry.entry_type {
            EntryType::EntryNormal if entry.context.is_empty() => EntryKind::Empty,
            EntryType::EntryNormal => EntryKind::Command,
            EntryType::EntryConfChange | EntryType::EntryConfChangeV2 => EntryKind::Membership,
        };
        Self { index: entry.index, term: entry.term, kind, data: entry.data }
    }
}
