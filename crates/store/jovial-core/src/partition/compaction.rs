//! Advances sinces, and removes dropped collections that nothing holds.
//!
//! The leader chooses the collections, and logs the lowest hold on each. So no replica visits a
//! collection that is not listed, and only the leader reads the holds.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_proto::data::Mutation;
use jovial_types::{CollectionId, CollectionKind, Timestamp};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::holds::{Durability, MergeCursor};
use super::{Collection, Command, Effect, Partition, Rules};
use crate::storage::StorageCommand;

/// The collections whose sinces a command advances.
#[derive(Debug, Serialize, Deserialize)]
pub struct SinceBatch {
    /// With the leader's finding of the lowest hold on each.
    held: CollectionTimes,
    /// Sorted.
    unheld: Vec<CollectionId>,
    /// It is the last batch of a round, which does the partition's other periodic work too.
    ends_round: bool,
}

/// What is derived from the collections, so that nothing has to search them all. Applying an entry
/// never depends on `active`, which may differ between replicas.
#[derive(Debug, Default)]
pub(super) struct CollectionIndex {
    /// The collections for which a higher since may free space, and those that lag the most.
    pub active: FxHashSet<CollectionId>,
    pub dropped: BTreeSet<CollectionId>,
    /// At least the collections whose change log has entries.
    pub logged: FxHashSet<CollectionId>,
}

impl CollectionIndex {
    pub fn add_collection(&mut self, id: CollectionId, state: &Collection) {
        self.active.extend(state.has_garbage().then_some(id));
        self.dropped.extend(state.is_dropped().then_some(id));
        self.logged.extend((state.change_log.byte_count() > 0).then_some(id));
    }

    pub fn remove_collection(&mut self, id: CollectionId) {
        self.active.remove(&id);
        self.dropped.remove(&id);
    }
}

impl Collection {
    /// Returns whether a rise of the since may let rows be consolidated, or gaps be forgotten.
    /// A source that is never appended to keeps its first gap for good.
    pub(super) fn has_garbage(&self) -> bool {
        self.has_unconsolidated_updates || self.gaps.len() > 1
    }
}

/// Lists the holds that `command` may add, at or below the timestamps that they get. Nothing else keeps
/// a since below them, so the matches have no wildcard.
fn list_new_holds(command: &Command) -> Vec<(CollectionId, Timestamp)> {
    match command {
        Command::Mutate(_, mutation) => list_acquired_holds(mutation),
        Command::MutateEach(members) => members
            .iter()
            .flat_map(|(_, mutation)| mutation)
            .flat_map(list_acquired_holds)
            .collect(),
        Command::Import(page) => {
            let sets = page.moved.iter().flat_map(|moved| &moved.holds);
            sets.flat_map(|set| set.sinces.iter().copied()).collect()
        }
        Command::Transaction(_)
        | Command::ForceVote { .. }
        | Command::Decide { .. }
        | Command::Settle(_)
        | Command::ReleaseLeases { .. }
        | Command::AdvanceSinces
        | Command::ApplyCatalog { .. }
        | Command::Freeze { .. }
        | Command::Barrier
        | Command::AdmitDowngrade(_)
        | Command::AdvanceSincesBelow(_)
        | Command::BeginTerm { .. }
        | Command::FenceCatalog { .. }
        | Command::FailMove { .. }
        | Command::RefuseVote { .. }
        | Command::BeginCheckedTerm { .. }
        | Command::UpdateLosses(_)
        | Command::SetScopedSinces(_)
        | Command::SealWrites { .. }
        | Command::AdvanceListedSinces(_) => Vec::new(),
    }
}

fn list_acquired_holds(mutation: &Mutation) -> Vec<(CollectionId, Timestamp)> {
    match mutation {
        Mutation::AcquireHolds { sinces, .. } | Mutation::AcquireSkippableHolds { sinces, .. } => {
            sinces.to_vec()
        }
        Mutation::OpenWriters(_)
        | Mutation::Append(_)
        | Mutation::DowngradeHolds { .. }
        | Mutation::ReleaseHolds { .. }
        | Mutation::SetMetadata { .. }
        | Mutation::Stage { .. }
        | Mutation::DropStage { .. }
        | Mutation::DowngradeHoldsUnlogged { .. }
        | Mutation::RestoreMetadata { .. }
        | Mutation::RestoreLoss { .. }
        | Mutation::DeferDeletions { .. }
        | Mutation::StageUpdates { .. }
        | Mutation::CancelAttempt { .. }
        | Mutation::DeclareLags { .. }
        | Mutation::AdvanceHolds { .. }
        | Mutation::ShareWriter { .. }
        | Mutation::AdvanceSources(_) => Vec::new(),
    }
}

impl Partition {
    /// Returns the command that advances the sinces of `collections`, which is sorted. `preceding`
    /// must have every command that is applied before it and is not applied yet.
    pub fn build_since_command<'a>(
        &self,
        collections: &[CollectionId],
        ends_round: bool,
        preceding: impl Iterator<Item = &'a Command>,
    ) -> Command {
        let mut lowest_holds = self.list_lowest_holds(collections, Durability::Unlogged).into_vec();
        lowest_holds.extend(preceding.flat_map(list_new_holds));
        lowest_holds.retain(|(id, _)| collections.binary_search(id).is_ok());
        let (held, mut cursor) = (CollectionTimes::new(lowest_holds), MergeCursor::default());
        let unheld = collections.iter().filter(|id| cursor.find_index(&held, **id).is_none());
        let unheld = unheld.copied().collect();
        Command::AdvanceListedSinces(SinceBatch { held, unheld, ends_round })
    }

    fn list_lowest_holds(
        &self,
        collections: &[CollectionId],
        durability: Durability,
    ) -> CollectionTimes {
        let mut lowest: Vec<_> = collections.iter().map(|id| (*id, None)).collect();
        self.holds.fill_lowest(&mut lowest, durability);
        lowest.into_iter().filter_map(|(id, hold)| Some((id, hold?.1))).collect()
    }

    pub fn hold_set_count(&self) -> usize {
        self.holds.set_count()
    }

    /// Iterates, in no order, over the collections whose since every round should advance.
    pub fn iter_active(&self) -> impl Iterator<Item = CollectionId> {
        self.index.active.iter().chain(&self.index.dropped).copied()
    }

    pub fn is_active(&self, collection: CollectionId) -> bool {
        self.index.active.contains(&collection) || self.index.dropped.contains(&collection)
    }

    /// Iterates over the dropped collections, in order.
    pub fn iter_dropped(&self) -> impl Iterator<Item = (CollectionId, &Collection)> {
        self.index.dropped.iter().map(|id| (*id, &self.collections[id]))
    }

    pub(super) fn rebuild_index(&mut self) {
        self.index = CollectionIndex::default();
        self.collections.iter().for_each(|(id, state)| self.index.add_collection(*id, state));
    }

    /// Returns the furthest that holds keep the since of an active collection behind its retention window.
    pub fn get_compaction_lag(&self) -> Duration {
        // A move stops the since of both copies, whatever their holds.
        let is_moving =
            |id, state: &Collection| state.export.is_some() || self.imports.contains_key(&id);
        let active = self.iter_active().map(|id| (id, &self.collections[&id]));
        let lags = active.filter(|(id, state)| !is_moving(*id, state)).map(|(_, state)| {
            let last_readable = match state.kind {
                CollectionKind::Source => state.source_upper.previous().min(self.closed),
                CollectionKind::Table => self.closed,
            };
            self.jumps.subtract(last_readable, state.retention).duration_since(state.since)
        });
        lags.max().unwrap_or_default()
    }

    /// Applies the commands of releases before 0.6.0. Without `lowest_holds`, the logged holds count.
    pub(super) fn advance_all_sinces(
        &mut self,
        lowest_holds: Option<&CollectionTimes>,
        effects: &mut Vec<Effect>,
    ) {
        let collections = Vec::from_iter(self.collections.keys().copied());
        let held = lowest_holds
            .cloned()
            .unwrap_or_else(|| self.list_lowest_holds(&collections, Durability::Logged));
        let mut cursor = MergeCursor::default();
        let find_hold = |id| (id, cursor.find_index(&held, id).map(|index| held[index].1));
        let removed = self.advance_sinces(collections.into_iter().map(find_hold), effects);
        self.forget_old_jumps();
        self.remove_unheld(removed, effects);
        self.end_round(effects);
    }

    pub(super) fn advance_listed_sinces(&mut self, batch: &SinceBatch, effects: &mut Vec<Effect>) {
        let held = batch.held.iter().map(|(id, since)| (*id, Some(*since)));
        let collections = held.chain(batch.unheld.iter().map(|id| (*id, None)));
        let removed = self.advance_sinces(collections, effects);
        self.remove_unheld(removed, effects);
        if batch.ends_round {
            self.end_round(effects);
        }
    }

    /// Forgets the jumps that are in no retention window.
    pub(super) fn forget_old_jumps(&mut self) {
        let retentions = self.collections.values().map(|state| state.retention);
        let oldest = self.jumps.subtract(self.closed, retentions.max().unwrap_or_default());
        self.jumps.forget_through(oldest);
    }

    fn remove_unheld(&mut self, mut collections: Vec<CollectionId>, effects: &mut Vec<Effect>) {
        collections.retain(|id| !self.has_undecided_on(*id));
        self.remove_collections(&collections, effects);
        effects.extend(collections.into_iter().map(Effect::Removed));
    }

    fn end_round(&mut self, effects: &mut Vec<Effect>) {
        if self.rules >= Rules::Version6 {
            self.jumps.forget_start();
        }
        self.fail_overdue_handovers(effects);
        self.truncate_change_logs();
        effects.push(Effect::SincesAdvanced);
    }

    /// Raises each since to the lowest of its lowest hold, its retention window and its last readable
    /// time. Returns the dropped collections that nothing holds.
    fn advance_sinces(
        &mut self,
        lowest_holds: impl Iterator<Item = (CollectionId, Option<Timestamp>)>,
        effects: &mut Vec<Effect>,
    ) -> Vec<CollectionId> {
        let lagging_tables = self.list_lagging_tables(|_| false);
        let (mut consolidations, mut unheld_dropped) = (Vec::new(), Vec::new());
        let mut longest_lag = (Duration::ZERO, None);
        for (id, lowest_hold) in lowest_holds {
            let Some(state) = self.collections.get_mut(&id) else { continue };
            let savepoint_since = self.scoped_sinces.find_savepoint_since(state);
            let lowest_hold = lowest_hold.into_iter().chain(savepoint_since).min();
            if state.export.is_some() || self.imports.contains_key(&id) {
                continue;
            }
            if state.is_dropped()
                && lowest_hold.is_none()
                && self.closed >= self.deletions_deferred_until
            {
                unheld_dropped.push(id);
            }
            let upper = match state.kind {
                CollectionKind::Source => state.source_upper,
                CollectionKind::Table => {
                    lagging_tables.get(&id).copied().unwrap_or(self.closed.next())
                }
            };
            let last_readable = upper.previous().min(self.closed);
            let mut retained_from = self.jumps.subtract(last_readable, state.retention);
            if self.rules >= Rules::Version2 {
                // A since that is readable tells callers where to start.
                retained_from = state.skip_gaps(retained_from.max(state.since)).min(last_readable);
            }
            let since = lowest_hold.map_or(retained_from, |held_at| held_at.min(retained_from));
            // Only an append can raise this since further, and it makes the source active again.
            let is_at_upper = upper <= self.closed
                && state.kind == CollectionKind::Source
                && since == retained_from;
            if since > state.since {
                state.since = since;
                state.gaps.retain(|(_, end)| *end > since);
                if state.has_unconsolidated_updates {
                    state.has_unconsolidated_updates = since < state.last_write;
                    consolidations.push((id, since));
                }
            }
            match state.has_garbage() && !is_at_upper {
                true => self.index.active.insert(id),
                false => self.index.active.remove(&id),
            };
            let lag = retained_from.duration_since(state.since);
            if lag > longest_lag.0 {
                longest_lag = (lag, Some(id));
            }
        }
        self.index.active.extend(longest_lag.1);
        if !consolidations.is_empty() {
            effects.push(Effect::Storage(StorageCommand::AdvanceSinces(consolidations)));
        }
        unheld_dropped
    }
}
