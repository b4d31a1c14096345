//! The changes of one partition's watched collections that some cursor has not read.

use std::collections::VecDeque;

use jovial_types::{CollectionId, Timestamp};

use super::cursor_set::CursorSet;

/// The changes kept. A cursor that is further behind gets a snapshot.
const MAX_CHANGE_COUNT: u64 = 16_384;
/// The log is trimmed once in this many changes.
const TRIM_PERIOD: u64 = 32;

#[derive(Debug)]
pub struct Change {
    pub collection: CollectionId,
    /// The new upper of a source, or `None` for a departure.
    pub source_upper: Option<Timestamp>,
    pub watchers: CursorSet,
}

#[derive(Debug, Default)]
pub struct ChangeLog {
    changes: VecDeque<Change>,
    /// The position of the first of `changes`.
    start: u64,
    next_trim_position: u64,
}

impl ChangeLog {
    /// Returns the position of the next change.
    pub fn end(&self) -> u64 {
        self.start + self.changes.len() as u64
    }

    /// `get_lowest_position` returns that of the cursors. It is called once in many pushes.
    pub fn push(&mut self, change: Change, get_lowest_position: impl FnOnce() -> u64) {
        if self.end() >= self.next_trim_position {
            let oldest_kept = self.end().saturating_sub(MAX_CHANGE_COUNT);
            let start = get_lowest_position().max(oldest_kept).max(self.start);
            self.changes.drain(..(start - self.start) as usize);
            self.start = start;
            self.next_trim_position = self.end() + TRIM_PERIOD;
        }
        self.changes.push_back(change);
    }

    /// Makes every earlier position unreadable.
    pub fn restart(&mut self) {
        *self = Self { start: self.end() + 1, ..Self::default() };
    }

    /// Returns the changes from `position` on, or `None` if some were removed.
    pub fn iter_from(&self, position: u64) -> Option<impl Iterator<Item = &Change>> {
        Some(self.changes.range(position.checked_sub(self.start)? as usize..))
    }
}
