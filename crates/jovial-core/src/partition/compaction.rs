//! Advances sinces, and removes dropped collections that nothing holds.

use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_proto::data::Mutation;
use jovial_types::{CollectionId, CollectionKind, Timestamp};

use super::holds::{Durability, MergeCursor};
use super::{Collection, Command, Effect, Partition, Rules};
use crate::storage::StorageCommand;

/// Lists the holds that `command` may add, at or below the timestamps that they get.
fn list_new_holds(command: &Command) -> Vec<(CollectionId, Timestamp)> {
    match command {
        Command::Mutate(
            _,
            Mutation::AcquireHolds { sinces, .. } | Mutation::AcquireSkippableHolds { sinces, .. },
        ) => sinces.to_vec(),
        Command::Import(page) => {
            let sets = page.moved.iter().flat_map(|moved| &moved.holds);
            sets.flat_map(|set| set.sinces.iter().copied()).collect()
        }
        _ => Vec::new(),
    }
}

impl Partition {
    /// Returns the command that advances the sinces. `preceding` must have every command that is
    /// applied before it and is not applied yet.
    pub fn build_since_command<'a>(&self, preceding: impl Iterator<Item = &'a Command>) -> Command {
        if !self.holds.has_unlogged() {
            return Command::AdvanceSinces;
        }
        let mut lowest_holds = self.list_lowest_holds(Durability::Unlogged).into_vec();
        lowest_holds.extend(preceding.flat_map(list_new_holds));
        Command::AdvanceSincesBelow(CollectionTimes::new(lowest_holds))
    }

    pub(super) fn list_lowest_holds(&self, durability: Durability) -> CollectionTimes {
        let mut lowest: Vec<_> = self.collections.keys().map(|id| (*id, None)).collect();
        self.holds.fill_lowest(&mut lowest, durability);
        lowest.into_iter().filter_map(|(id, hold)| Some((id, hold?.1))).collect()
    }

    /// Returns the furthest that holds keep a since behind its retention window.
    pub fn get_compaction_lag(&self) -> Duration {
        // A move stops the since of both copies, whatever their holds.
        let is_moving =
            |id, state: &Collection| state.export.is_some() || self.imports.contains_key(id);
        let stationary = self.collections.iter().filter(|(id, state)| !is_moving(*id, state));
        let lags = stationary.map(|(_, state)| {
            let last_readable = match state.kind {
                CollectionKind::Source => state.source_upper.previous().min(self.closed),
                CollectionKind::Table => self.closed,
            };
            self.jumps.subtract(last_readable, state.retention).duration_since(state.since)
        });
        lags.max().unwrap_or_default()
    }

    /// Raises each since to the lowest of its holds, its retention window and its last readable time.
    pub(super) fn advance_sinces(
        &mut self,
        lowest_holds: &CollectionTimes,
        effects: &mut Vec<Effect>,
    ) {
        let mut cursor = MergeCursor::default();
        let lagging_tables = self.list_lagging_tables(|_| false);
        let (mut consolidations, mut unheld_dropped) = (Vec::new(), Vec::new());
        let mut max_retention = Duration::ZERO;
        for (id, state) in self.collections.iter_mut() {
            let lowest_hold =
                cursor.find_index(lowest_holds, *id).map(|index| lowest_holds[index].1);
            let lowest_hold = lowest_hold.into_iter().chain(state.savepoint_since).min();
            max_retention = max_retention.max(state.retention);
            if state.export.is_some() || self.imports.contains_key(id) {
                continue;
            }
            if state.is_dropped()
                && lowest_hold.is_none()
                && self.closed >= self.deletions_deferred_until
            {
                unheld_dropped.push(*id);
            }
            let upper = match state.kind {
                CollectionKind::Source => state.source_upper,
                CollectionKind::Table => {
                    lagging_tables.get(id).copied().unwrap_or(self.closed.next())
                }
            };
            let last_readable = upper.previous().min(self.closed);
            let mut retained_from = self.jumps.subtract(last_readable, state.retention);
            if self.rules >= Rules::Version2 {
                // A since that is readable tells callers where to start.
                retained_from = state.skip_gaps(retained_from.max(state.since)).min(last_readable);
            }
            let since = lowest_hold.map_or(retained_from, |held_at| held_at.min(retained_from));
            if since > state.since {
                state.since = since;
                state.gaps.retain(|(_, end)| *end > since);
                if state.has_unconsolidated_updates {
                    state.has_unconsolidated_updates = since < state.last_write;
                    consolidations.push((*id, since));
                }
            }
        }
        if !consolidations.is_empty() {
            effects.push(Effect::Storage(StorageCommand::AdvanceSinces(consolidations)));
        }
        self.jumps.forget_through(self.jumps.subtract(self.closed, max_retention));
        unheld_dropped.retain(|id| !self.has_undecided_on(*id));
        self.remove_collections(&unheld_dropped, effects);
        effects.extend(unheld_dropped.into_iter().map(Effect::Removed));
        self.fail_overdue_handovers(effects);
        effects.push(Effect::SincesAdvanced);
    }
}
