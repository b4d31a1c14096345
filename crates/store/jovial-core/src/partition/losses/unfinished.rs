//! Refuses the collections that were in a change with another partition when that one lost history.
//!
//! The lost entries may have finished a move, a transaction or a swap that is unfinished here, and
//! whose result clients have seen. The rebuilt groups may now cancel it.

use jovial_proto::admin::LostInterval;
use jovial_types::CollectionId;

use crate::partition::undecided::iter_written;
use crate::partition::{Partition, Rules};

impl Partition {
    /// The catalog falls back to a frozen copy if the recovery has lost every later one.
    pub(super) fn mark_frozen_copies(&mut self, interval: &LostInterval) {
        for id in &self.frozen {
            let state = self.collections.get_mut(id).expect("a frozen collection exists");
            state.outdated_at.get_or_insert(interval.start);
        }
    }

    /// A commit is acknowledged before its decision is logged, so each yes vote that precedes the end
    /// of `interval` counts as a commit in it.
    pub(super) fn mark_undecided_transactions(&mut self, interval: &LostInterval) {
        for undecided in self.undecided.transactions().values().filter(|it| {
            it.proposal < interval.end && it.transaction.participants.contains(&interval.partition)
        }) {
            let timestamp = undecided.proposal.max(interval.start);
            for table in iter_written(&undecided.transaction.part) {
                let Some(state) = self.collections.get_mut(&table) else { continue };
                self.loss_check.record_shared_commit(state, interval.partition, timestamp);
            }
        }
    }

    /// Another collection may have answered for the present name throughout `interval`.
    pub(super) fn mark_pending_renames(&mut self, interval: &LostInterval) {
        for (_, state) in self.collections.iter_mut() {
            if state.naming.as_ref().is_some_and(|it| it.pending_name.is_some()) {
                state.add_gap(interval.start, interval.end);
                state.raise_version_floor(self.rules, interval.end);
                state.is_first_history = false;
                state.outdated_at.get_or_insert(interval.start);
            }
        }
    }

    /// Refuses `id` if `name` is the one that the catalog gives it because a recovery has left its
    /// own to a second collection. Call it before the name is assigned.
    pub(in crate::partition) fn mark_displaced(&mut self, id: CollectionId, name: &str) {
        let intervals = self.loss_check.recorded.iter();
        if self.rules >= Rules::Version6
            && let Some(latest) = intervals.max_by_key(|it| (it.end, it.start))
            && let Some(state) = self.collections.get_mut(&id).filter(|it| *it.name != *name)
            && name.ends_with(&format!("/recovered-{id}"))
        {
            state.outdated_at.get_or_insert(latest.start);
        }
    }
}
