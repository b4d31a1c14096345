//! The entries that a leader has discarded from memory while a follower still lacks them.
//!
//! The storage engine keeps them on disk and may lose them at any time, in which case the follower
//! gets a snapshot. This module keeps their terms, which `raft` needs without delay.

use std::cell::RefCell;
use std::collections::BTreeSet;

use super::group::Replica;
use super::{Entry, Position};
use crate::storage::StorageCommand;

/// The archived entries end where the log in memory starts.
#[derive(Default)]
pub struct Archive {
    /// The entry before the first archived one, and then the first archived entry of each later term.
    term_starts: Vec<Position>,
    /// The consecutive entries of the latest load.
    loaded: Vec<Entry>,
    /// The indexes that `raft` missed in `loaded` since the last poll.
    missed_indexes: RefCell<BTreeSet<u64>>,
    /// The first indexes of the loads in progress.
    loading_indexes: BTreeSet<u64>,
    /// The engine has lost the entries that some follower needs.
    is_lost: bool,
}

impl Archive {
    /// Returns the entry before the first archived one, or `None` if none is archived.
    pub fn start(&self) -> Option<Position> {
        self.term_starts.first().copied()
    }

    /// Returns the term of entry `index`, which must not be after the last archived one.
    pub fn find_term(&self, index: u64) -> Option<u64> {
        self.term_starts.iter().rfind(|start| start.index <= index).map(|start| start.term)
    }

    /// Returns the loaded entries from `index` on. If there are none, the next poll loads them.
    pub fn get_loaded(&self, index: u64) -> &[Entry] {
        let offset = self.loaded.binary_search_by_key(&index, |entry| entry.index);
        offset.map(|offset| &self.loaded[offset..]).unwrap_or_else(|_| {
            self.missed_indexes.borrow_mut().insert(index);
            &[]
        })
    }
}

impl Replica {
    fn archive_mut(&mut self) -> &mut Archive {
        &mut self.raft.mut_store().archive
    }

    /// Archives the entries up to `index`, which the log is about to discard, if a follower can use them.
    pub(super) fn archive_entries(&mut self, index: u64) {
        // A follower that needs a snapshot has a use for the later entries only once it is back.
        let is_useful = self.leadership.is_some()
            && self.replicated_index < index
            && (!self.log().archive.is_lost || self.has_follower_behind(index));
        if !is_useful {
            return self.discard_archive();
        }
        let previous = self.log().truncated();
        let entries = self.log().entries_after(previous.index);
        let entries: Vec<_> = entries.take_while(|entry| entry.index <= index).cloned().collect();
        let term_starts = &mut self.archive_mut().term_starts;
        for position in [previous].into_iter().chain(entries.iter().map(Entry::position)) {
            if term_starts.last().is_none_or(|start| start.term != position.term) {
                term_starts.push(position);
            }
        }
        self.storage_commands.push(StorageCommand::ArchiveEntries(entries));
    }

    /// Discards the archive if every member has its entries.
    pub(super) fn release_archive(&mut self) {
        if self.replicated_index >= self.log().truncated().index {
            self.discard_archive();
            self.archive_mut().is_lost = false;
        }
    }

    fn discard_archive(&mut self) {
        let archive = self.archive_mut();
        if archive.start().is_some() {
            *archive = Archive { is_lost: archive.is_lost, ..Archive::default() };
            self.storage_commands.push(StorageCommand::DiscardArchive);
        }
    }

    pub(super) fn request_archive_loads(&mut self) {
        let archive = &mut self.raft.mut_store().archive;
        for first_index in archive.missed_indexes.take() {
            if archive.loading_indexes.insert(first_index) {
                self.storage_commands.push(StorageCommand::LoadArchive { first_index });
            }
        }
    }

    pub(super) fn handle_archive_loaded(&mut self, entries: Vec<Entry>) {
        let archive = self.archive_mut();
        if entries.first().is_some_and(|first| archive.loading_indexes.remove(&first.index)) {
            archive.loaded = entries;
            self.send_to_followers();
        }
    }

    pub(super) fn handle_archive_lost(&mut self) {
        self.discard_archive();
        self.archive_mut().is_lost = true;
    }
}
