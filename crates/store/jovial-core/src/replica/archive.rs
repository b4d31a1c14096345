//! The entries that a leader has discarded from memory while a follower still lacks them.
//!
//! The storage engine keeps them on disk and may lose them at any time, in which case the follower
//! gets a snapshot. Their terms stay in memory, so that a probe needs no load.

use std::collections::BTreeSet;

use super::durable::{Entry, Position};
use crate::storage::StorageCommand;

/// The archived entries end where the log in memory starts.
#[derive(Default)]
pub struct Archive {
    /// The entry before the first archived one, and then the first archived entry of each later term.
    term_starts: Vec<Position>,
    /// The consecutive entries of the latest load.
    loaded: Vec<Entry>,
    /// The first indexes of the loads in progress.
    loading_indexes: BTreeSet<u64>,
    /// The engine has lost the entries that some follower needs.
    pub is_lost: bool,
}

impl Archive {
    /// Returns the position of entry `index`, which must not be after the last archived one.
    pub fn find_position(&self, index: u64) -> Option<Position> {
        let start = self.term_starts.iter().rfind(|start| start.index <= index)?;
        Some(Position { term: start.term, index })
    }

    /// Returns the last entry of `term` or an earlier one, if an entry of a later term is archived.
    pub fn find_end_of_term(&self, term: u64) -> Option<u64> {
        let start = self.term_starts.iter().find(|start| start.term > term)?;
        Some(start.index.saturating_sub(1))
    }

    /// Returns the loaded entries from `index` on. If there are none, it has them loaded.
    pub fn read_entries(&mut self, index: u64, commands: &mut Vec<StorageCommand>) -> &[Entry] {
        let Ok(offset) = self.loaded.binary_search_by_key(&index, |entry| entry.index) else {
            if self.loading_indexes.insert(index) {
                commands.push(StorageCommand::LoadArchive { first_index: index });
            }
            return &[];
        };
        &self.loaded[offset..]
    }

    pub fn handle_loaded(&mut self, entries: Vec<Entry>) {
        if entries.first().is_some_and(|first| self.loading_indexes.remove(&first.index)) {
            self.loaded = entries;
        }
    }

    /// Adds the `entries` that follow `previous`.
    pub fn store_entries(
        &mut self,
        previous: Position,
        entries: Vec<Entry>,
        is_required: bool,
        commands: &mut Vec<StorageCommand>,
    ) {
        for position in [previous].into_iter().chain(entries.iter().map(Entry::position)) {
            if self.term_starts.last().is_none_or(|start| start.term != position.term) {
                self.term_starts.push(position);
            }
        }
        commands.push(StorageCommand::ArchiveEntries { entries, is_required });
    }

    pub fn discard_entries(&mut self, commands: &mut Vec<StorageCommand>) {
        if !self.term_starts.is_empty() {
            *self = Self { is_lost: self.is_lost, ..Self::default() };
            commands.push(StorageCommand::DiscardArchive);
        }
    }
}
