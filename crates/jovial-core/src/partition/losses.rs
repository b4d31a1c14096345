//! Refuses the tables that may have one part of a transaction whose other part a forced recovery lost.
//!
//! Each table remembers its latest commit with each other partition, and each partition the intervals
//! that it has lost. A vote is logged at or below its commit timestamp, so a partition has its part of
//! every commit below such an interval. A table's last commit under an earlier release counts as shared
//! with every partition.
//!
//! 1. A forced partition is *suspended*: it refuses its clients, and neither imports nor exports.
//!    The tables that its unconfirmed entries wrote are treated like those of step 2.
//! 2. The operator's command records its interval in every partition. A table with a shared commit in
//!    it is *partial*: it cannot be read from the interval's end on, or moved, until it is accepted.
//! 3. The forced partition resumes, with a gap over all the times at which the others served those tables.
//!    Its own tables may have been written in other partitions meanwhile. They are partial too, unless
//!    no partition has removed a moved table with so late a write.
//! 4. It serves once it has also applied the catalog, which may know of more copies that are outdated.

use std::collections::BTreeSet;

use jovial_proto::Refusal;
use jovial_proto::admin::{LossUpdate, LostInterval, SharedCommit};
use jovial_types::{CollectionId, CollectionKind, Error, ErrorKind, GroupId, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::undecided::iter_written;
use super::{Collection, Effect, Partition, Rules, Transaction, refuse};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct LossCheck {
    /// The end of this partition's earliest lost interval that the others may not have recorded.
    suspended_at: Option<Timestamp>,
    /// It has applied no placements since its loss, or since a catalog that was rebuilt with it fenced it.
    awaits_catalog: bool,
    /// The lost intervals of all partitions.
    recorded: BTreeSet<LostInterval>,
    /// See `PartitionLosses::last_moved_write`.
    last_moved_write: Timestamp,
}

impl Collection {
    fn find_shared_commit(&self, interval: &LostInterval) -> Option<Timestamp> {
        let timestamp = self.shared_commits.get(&interval.partition).copied();
        let legacy = Some(self.get_last_legacy_write())
            .filter(|it| self.kind == CollectionKind::Table && *it > Timestamp::MIN);
        let mut candidates = timestamp.or(legacy).into_iter().chain(self.outdated_at);
        candidates.find(|it| (interval.start..interval.end).contains(it))
    }
}

impl LossCheck {
    fn find_interval(&self, partition: GroupId, timestamp: Timestamp) -> Option<LostInterval> {
        let mut intervals = self.recorded.iter().copied();
        intervals.find(|it| it.partition == partition && (it.start..it.end).contains(&timestamp))
    }

    /// Iterates over the intervals that make `state` partial.
    fn iter_intervals(&self, state: &Collection) -> impl Iterator<Item = LostInterval> {
        self.recorded
            .iter()
            .copied()
            .filter(|interval| state.find_shared_commit(interval).is_some())
    }

    /// Keeps a commit in a lost interval instead of any other, and otherwise the latest.
    fn record_shared_commit(&self, state: &mut Collection, other: GroupId, timestamp: Timestamp) {
        if state.kind == CollectionKind::Table {
            let legacy = state.get_last_legacy_write();
            let kept = state.shared_commits.entry(other).or_insert(legacy);
            let get_rank = |it: &Timestamp| (self.find_interval(other, *it).is_some(), *it);
            *kept = std::cmp::max_by_key(*kept, timestamp, get_rank);
        }
    }
}

impl Partition {
    pub(super) fn record_shared_commit(&mut self, transaction: &Transaction, timestamp: Timestamp) {
        for table in iter_written(&transaction.part).filter(|_| self.rules >= Rules::Version3) {
            let Some(state) = self.collections.get_mut(&table) else { continue };
            let participants = transaction.participants.iter();
            for other in participants.filter(|it| **it != transaction.part.partition) {
                self.loss_check.record_shared_commit(state, *other, timestamp);
            }
        }
    }

    /// A commit of the imported `state` up to `timestamp` may have written the other tables of `origin` too.
    pub(super) fn record_origin(
        &self,
        state: &mut Collection,
        origin: GroupId,
        timestamp: Timestamp,
    ) {
        if self.rules >= Rules::Version3 {
            self.loss_check.record_shared_commit(state, origin, timestamp);
        }
    }

    /// Records a forced recovery at `end`. An undecided transaction counts as lost, since the other
    /// participants may have committed and forgotten it.
    pub(super) fn record_lost_interval(&mut self, end: Timestamp) {
        if self.rules >= Rules::Version3 {
            let proposals = self.undecided().values().map(|it| it.proposal);
            let start = proposals.fold(self.confirmed.next(), Ord::min);
            self.lost_intervals.push((start, end));
        }
    }

    pub(super) fn begin_checked_term(&mut self, term: u64, effects: &mut Vec<Effect>) {
        let is_forced = self.has_unmarked_loss(term);
        self.begin_term(term, effects);
        if is_forced {
            self.loss_check.suspended_at = self.loss_check.suspended_at.or(self.lost_until);
            self.loss_check.awaits_catalog = true;
        }
    }

    /// The placements that a suspended partition has applied may be from an outdated view of the catalog.
    pub(super) fn record_catalog_fence(&mut self) {
        self.loss_check.awaits_catalog |= self.loss_check.suspended_at.is_some();
    }

    /// The first placements of a term, or after a fence, cover every collection.
    pub(super) fn record_applied_catalog(&mut self, effects: &mut Vec<Effect>) {
        if std::mem::take(&mut self.loss_check.awaits_catalog) {
            effects.extend(self.collections.keys().copied().map(Effect::PlacementChanged));
        }
    }

    #[inline]
    pub(super) fn check_suspension(&self) -> Result<(), Refusal> {
        let reason = self.get_suspension_reason();
        reason.map_or(Ok(()), |reason| Err(refuse(ErrorKind::Unavailable, reason.to_owned())))
    }

    #[inline]
    pub fn get_suspension_reason(&self) -> Option<&'static str> {
        if self.loss_check.suspended_at.is_some() {
            return Some(
                "the partition was rebuilt, and waits for the end of `jovial recover quorum --accept-risk`: repeat that command if it has ended",
            );
        }
        // No placements are logged for a partition without collections.
        (self.loss_check.awaits_catalog && !self.collections.is_empty())
            .then_some("the partition was rebuilt, and waits for the catalog")
    }

    /// Returns whether the leader of `term` must refuse its clients.
    pub fn is_suspended(&self, term: u64) -> bool {
        self.loss_check.suspended_at.is_some() || self.has_unmarked_loss(term)
    }

    /// Returns `unavailable` if the table `id` may show a part of a transaction at `timestamp`.
    pub fn check_atomicity(&self, id: CollectionId, timestamp: Timestamp) -> Result<()> {
        if self.loss_check.recorded.is_empty() {
            return Ok(());
        }
        let intervals = self.collections.get(&id).map(|it| self.loss_check.iter_intervals(it));
        let Some(LostInterval { partition, start, end }) =
            intervals.into_iter().flatten().find(|it| it.end <= timestamp)
        else {
            return Ok(());
        };
        let message = format!(
            "collection {id} may have a partial transaction, or one that had failed, after a recovery of partition {partition}, and is refused until `jovial recover accept`: gap_start={start}, gap_end={end}"
        );
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Returns why `id` must stay here. Its destination may not know of the loss.
    pub fn find_export_obstacle(&self, id: CollectionId) -> Option<&'static str> {
        if self.get_suspension_reason().is_some() {
            return Some("its origin waits for the end of `jovial recover quorum`");
        }
        let is_partial = self.check_atomicity(id, Timestamp::MAX).is_err();
        is_partial
            .then_some("it may have a partial transaction, and waits for `jovial recover accept`")
    }

    fn iter_partial_tables(
        &self,
    ) -> impl Iterator<Item = (CollectionId, &Collection, LostInterval)> {
        self.collections.iter().flat_map(|(id, state)| {
            self.loss_check.iter_intervals(state).map(move |interval| (*id, state, interval))
        })
    }

    /// Returns whether the destination of the frozen `id` may have lost its import.
    fn may_undo_export(&self, id: CollectionId, state: &Collection) -> bool {
        let mut intervals = self.loss_check.recorded.iter();
        state.export.is_some_and(|export| {
            intervals
                .any(|it| it.partition == export.destination && it.end > self.get_freeze_time(id))
        })
    }

    /// Iterates over the names of the tables that wait for `LossUpdate::Accept`, and that this
    /// partition serves or may serve again.
    pub fn iter_partial_table_names(&self) -> impl Iterator<Item = &str> {
        let candidates = (!self.loss_check.recorded.is_empty()).then(|| self.collections.iter());
        candidates.into_iter().flatten().filter_map(|(id, state)| {
            self.loss_check.iter_intervals(state).next()?;
            let may_serve = !self.is_frozen(*id) || self.may_undo_export(*id, state);
            (!state.is_dropped() && may_serve).then_some(&*state.name)
        })
    }

    /// Returns whether `update` would change this partition.
    pub fn needs_loss_update(&self, update: &LossUpdate) -> bool {
        match update {
            LossUpdate::None => false,
            LossUpdate::Record(intervals) => {
                intervals.iter().any(|it| !self.loss_check.recorded.contains(it))
            }
            // An interval's end is a stamp of its partition, so a late update misses a later loss.
            LossUpdate::Resume { intervals, .. } => {
                let latest = self.lost_intervals.last().copied();
                self.loss_check.suspended_at.is_some()
                    && intervals.iter().any(|it| Some((it.start, it.end)) == latest)
            }
            LossUpdate::Accept(names) => self
                .iter_partial_tables()
                .any(|(_, state, _)| names.iter().any(|name| *name == *state.name)),
        }
    }

    /// Its entry is stamped above a floor whose read began after the operator sent `update`.
    pub(super) fn update_losses(&mut self, update: &LossUpdate, effects: &mut Vec<Effect>) {
        if !self.needs_loss_update(update) {
            return;
        }
        match update {
            LossUpdate::None => {}
            LossUpdate::Record(intervals) => self.record_intervals(intervals, effects),
            LossUpdate::Resume { last_moved_write, .. } => {
                self.mark_unverified_copies(*last_moved_write);
                self.resume_after_loss(effects);
            }
            LossUpdate::Accept(names) => self.accept_partial_tables(names),
        }
    }

    /// An unfinished import may have pages of the lost history, and its origin may not know of the move.
    fn record_intervals(&mut self, intervals: &[LostInterval], effects: &mut Vec<Effect>) {
        let added = intervals.iter().filter(|it| self.loss_check.recorded.insert(**it));
        let origins = BTreeSet::from_iter(added.map(|it| it.partition));
        let imports = self.iter_unfinished_imports().filter(|(_, it)| origins.contains(&it.origin));
        for (id, move_id) in Vec::from_iter(imports.map(|(id, it)| (*id, it.move_id))) {
            self.fail_move(id, move_id, "its origin had a forced recovery", effects);
        }
    }

    /// Makes the table `id` partial if a forced recovery has brought back a copy from before the move
    /// `arrival`. It lacks its commits elsewhere, whose other parts do not name this partition.
    pub(super) fn mark_outdated_copy(&mut self, id: CollectionId, arrival: Option<u32>) {
        if let Some(&(start, _)) = self.lost_intervals.last()
            && let Some(state) = self.collections.get_mut(&id)
            && state.kind == CollectionKind::Table
            // Stored version 1 has neither a name nor a `move_count`.
            && !state.name.is_empty()
            && Some(state.move_count) < arrival
        {
            state.outdated_at = Some(start);
        }
    }

    /// Call before the copy of `id` is removed. Afterwards, nothing else here shows that it had commits.
    pub(super) fn record_moved_write(&mut self, id: CollectionId) {
        if self.rules >= Rules::Version3
            && let Some(state) = self.collections.get(&id)
            && state.kind == CollectionKind::Table
            && !state.is_dropped()
            && !self.imports.contains_key(&id)
        {
            self.loss_check.last_moved_write = self.get_last_moved_write().max(state.last_write);
        }
    }

    pub fn get_last_moved_write(&self) -> Timestamp {
        self.loss_check.last_moved_write
    }

    /// Makes each table of this suspended partition partial that another partition may have served at
    /// or below `last_moved_write`. It relies on no record of moves, since the catalog can lose those too.
    fn mark_unverified_copies(&mut self, last_moved_write: Timestamp) {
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

    /// Returns the latest commit that the leaving `state` may share with the tables that stay. If this
    /// partition still has it after losing an interval, both parts shared that loss.
    pub(super) fn get_last_local_commit(&self, state: &Collection) -> Timestamp {
        self.lost_intervals.iter().rfold(state.last_write, |timestamp, &(start, end)| {
            if (start..end).contains(&timestamp) { start.previous() } else { timestamp }
        })
    }

    fn resume_after_loss(&mut self, effects: &mut Vec<Effect>) {
        let Some(start) = self.loss_check.suspended_at.take() else { return };
        let end = self.take_stamp();
        self.lost_until = Some(end);
        for (_, state) in self.collections.iter_mut() {
            match state.gaps.iter_mut().rfind(|(_, gap_end)| *gap_end == start) {
                _ if state.kind != CollectionKind::Table => {}
                Some((_, gap_end)) => *gap_end = end,
                None => state.add_gap(start, end),
            }
        }
        effects.extend(self.collections.keys().copied().map(Effect::PlacementChanged));
        effects.push(Effect::ReportChanged);
    }

    /// The commits since the loss were not recorded, so each table counts as having had one now.
    fn accept_partial_tables(&mut self, names: &[String]) {
        let named = self
            .iter_partial_tables()
            .filter(|(_, state, _)| names.iter().any(|name| *name == *state.name));
        let ends = self.loss_check.recorded.iter().map(|interval| interval.end);
        let timestamp = ends.fold(self.closed, Ord::max);
        for (id, interval) in Vec::from_iter(named.map(|(id, _, interval)| (id, interval))) {
            let state = self.collections.get_mut(&id).expect("a partial table exists");
            state.shared_commits.insert(interval.partition, timestamp);
            state.outdated_at = None;
        }
    }

    /// Lists the intervals that this `partition` has lost. Returns `None` until the leader of `term`
    /// has applied its first entry, which may add one.
    pub fn list_lost_intervals(&self, partition: GroupId, term: u64) -> Option<Vec<LostInterval>> {
        let intervals = self.lost_intervals.iter();
        (!self.has_unmarked_loss(term)).then(|| {
            intervals.map(|&(start, end)| LostInterval { partition, start, end }).collect()
        })
    }

    /// Lists the commits in `intervals` that the live tables of this `partition` share with those
    /// partitions. Returns `None` while an undecided transaction may commit in an interval.
    pub fn list_shared_commits(
        &self,
        partition: GroupId,
        intervals: &[LostInterval],
    ) -> Option<Vec<SharedCommit>> {
        let mut commits = Vec::new();
        for &interval in intervals {
            if self.undecided().values().any(|it| {
                it.proposal < interval.end
                    && it.transaction.participants.contains(&interval.partition)
            }) {
                return None;
            }
            let is_own = interval.partition == partition;
            let live = self.collections.iter().filter(|(_, state)| !state.is_dropped());
            commits.extend(live.filter_map(|(_, state)| {
                let timestamp = state.find_shared_commit(&interval)?;
                // `outdated_at` may be in the intervals of other partitions too, which lost no part of the table.
                (is_own || state.outdated_at != Some(timestamp)).then(|| SharedCommit {
                    table: state.name.to_string(),
                    timestamp,
                    interval,
                })
            }));
        }
        Some(commits)
    }
}
