//! The rules by which release 0.5.0 chose the tables to refuse. They apply only to its log entries.

use std::collections::BTreeSet;

use jovial_types::{CollectionId, CollectionKind, Timestamp};

use crate::partition::undecided::iter_written;
use crate::partition::{Partition, Rules};

impl Partition {
    /// Marks each table that has a write or a yes vote above `confirmed`. Its transaction may
    /// have been acknowledged, so it is kept, but a later leader may have refused it instead.
    pub(in crate::partition) fn mark_unconfirmed_writes(&mut self) {
        let votes = self.undecided().values().filter(|it| it.proposal > self.confirmed);
        let voted = BTreeSet::from_iter(votes.flat_map(|it| iter_written(&it.transaction.part)));
        for (id, state) in self.collections.iter_mut() {
            // The writes of an import were committed by its origin.
            let is_written = state.last_write > self.confirmed && !self.imports.contains_key(id);
            if state.kind == CollectionKind::Table && (is_written || voted.contains(id)) {
                state.outdated_at.get_or_insert(self.confirmed.next());
            }
        }
    }

    /// Marks the table `id` if a forced recovery has brought back a copy from before the move
    /// `arrival`. It lacks its commits elsewhere, whose other parts do not name this partition.
    pub(in crate::partition) fn mark_outdated_copy(
        &mut self,
        id: CollectionId,
        arrival: Option<u32>,
    ) {
        if self.rules < Rules::Version4
            && let Some(&(start, _)) = self.lost_intervals.last()
            && let Some(state) = self.collections.get_mut(&id)
            && state.kind == CollectionKind::Table
            // Stored version 1 has neither a name nor a `move_count`.
            && !state.name.is_empty()
            && Some(state.move_count) < arrival
        {
            state.outdated_at = Some(start);
        }
    }

    /// Marks each table of this suspended partition that another partition may have served at
    /// or below `last_moved_write`. It relies on no record of moves, since the catalog can lose those too.
    pub(super) fn mark_unverified_copies(&mut self, last_moved_write: Timestamp) {
        let mut intervals = self.lost_intervals.iter();
        let Some(&(start, _)) = intervals.find(|it| Some(it.1) >= self.loss_check.suspended_at)
        else {
            return;
        };
        let freeze_times = self.list_freeze_times();
        for (id, state) in self.collections.iter_mut() {
            let is_unverified = start <= last_moved_write
                || freeze_times.get(id).is_some_and(|it| *it < last_moved_write);
            if is_unverified && state.kind == CollectionKind::Table {
                state.outdated_at.get_or_insert(start);
            }
        }
    }
}
