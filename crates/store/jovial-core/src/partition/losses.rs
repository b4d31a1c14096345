//! Refuses each collection that a forced recovery cannot vouch for, until the operator accepts it.
//!
//! A survivor cannot know what the lost disks had, nor whether its own last entries were committed.
//! So a recovery vouches for nothing that it rebuilds, and nothing that depends on that:
//!
//! 1. A forced partition is *suspended*: it refuses its clients, and neither imports nor exports.
//! 2. The operator's command records its lost interval in every partition. Each refuses its tables with
//!    a shared commit in that interval, and what `losses/unfinished.rs` lists. Until then the forced
//!    partition reveals no vote against a transaction, since it may have lost one in favour.
//! 3. The forced partition resumes, and refuses all its collections. It has the catalog's placements
//!    by then, so those include the ones whose creation it had lost.
//! 4. If the catalog was rebuilt too, the partition serves once it has applied that one.
//!
//! A refused collection answers no read, description or condition, and cannot move. It takes blind
//! writes, and can be dropped.
//!
//! Each table remembers its latest commit with each other partition, and each partition the intervals
//! that it has lost. A vote is logged at or below its commit timestamp, so a partition has its part of
//! every commit below such an interval. A table's last commit under release 0.4.0 or earlier counts as
//! shared with every partition.

mod departures;
mod unfinished;
mod version_3;

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::Refusal;
use jovial_proto::admin::{LossUpdate, LostInterval, RefusedCollection};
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
    /// For each partition, when this one last deleted the copy of a table that had moved there.
    departures: BTreeMap<GroupId, Timestamp>,
}

impl Collection {
    /// Starts the history that follows a loss until `end`.
    pub(super) fn raise_version_floor(&mut self, rules: Rules, end: Timestamp) {
        if rules >= Rules::Version6 {
            self.shared_loss_end = Some(self.get_shared_loss_end());
        }
        self.version_floor = self.version_floor.max(end.0);
    }

    /// Before version 6, an accepted loss did not record whether it was of a shared commit.
    fn get_shared_loss_end(&self) -> Timestamp {
        self.shared_loss_end.or(get_accepted_loss_end(self)).unwrap_or_default()
    }

    fn has_shared_commit(&self, interval: &LostInterval) -> bool {
        let timestamp = self.shared_commits.get(&interval.partition).copied();
        let unrecorded = match interval.is_of_moved_table() {
            true => Some(self.created_at),
            false => Some(self.get_last_legacy_write()).filter(|it| *it > Timestamp::MIN),
        };
        let unrecorded = unrecorded.filter(|_| self.kind == CollectionKind::Table);
        timestamp.or(unrecorded).is_some_and(|it| (interval.start..interval.end).contains(&it))
    }

    fn is_marked_in(&self, interval: &LostInterval) -> bool {
        self.outdated_at.is_some_and(|it| (interval.start..interval.end).contains(&it))
    }
}

impl LossCheck {
    fn find_interval(&self, partition: GroupId, timestamp: Timestamp) -> Option<LostInterval> {
        let mut intervals = self.recorded.iter().copied();
        intervals.find(|it| it.partition == partition && (it.start..it.end).contains(&timestamp))
    }

    /// Iterates over the intervals because of which `state` is refused.
    fn iter_intervals(&self, state: &Collection) -> impl Iterator<Item = LostInterval> {
        let intervals = self.recorded.iter().copied();
        intervals.filter(|it| state.is_marked_in(it) || state.has_shared_commit(it))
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

/// Only a forced recovery raises a version floor after the creation, and a move keeps it.
fn get_accepted_loss_end(state: &Collection) -> Option<Timestamp> {
    Some(Timestamp(state.version_floor)).filter(|floor| *floor > state.created_at)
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

    /// Returns `unavailable` if the collection `id` waits for `LossUpdate::Accept`.
    #[inline]
    pub fn check_acceptance(&self, id: CollectionId) -> Result<()> {
        if self.loss_check.recorded.is_empty() {
            return Ok(());
        }
        let Some(state) = self.collections.get(&id) else { return Ok(()) };
        let Some(LostInterval { partition, .. }) = self.loss_check.iter_intervals(state).next()
        else {
            return Ok(());
        };
        let message = format!(
            "collection {id} may have lost writes, or gained ones that had failed, in a forced recovery, and is refused until `jovial recover accept`: lost_partition={partition}"
        );
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Returns the end of the latest forced recovery that may have affected `state`, or `MIN`.
    pub(super) fn get_loss_end(&self, state: &Collection) -> Timestamp {
        let ends = self.loss_check.iter_intervals(state).map(|interval| interval.end);
        ends.chain(get_accepted_loss_end(state)).max().unwrap_or_default()
    }

    /// Like `check_acceptance`, for a command whose outcome reveals the state of `id`.
    pub(super) fn check_condition_target(&self, id: CollectionId) -> Result<(), Refusal> {
        match self.check_acceptance(id) {
            Err(error) if self.rules >= Rules::Version4 => Err(refuse(error.kind, error.message)),
            _ => Ok(()),
        }
    }

    /// Like `check_acceptance`, for descriptions. That of a dropped collection shows a client that
    /// its name must be resolved again.
    pub fn check_descriptions(&self, collections: &[CollectionId]) -> Result<()> {
        let mut live = collections.iter().filter(|id| self.get_live(**id).is_ok());
        live.try_for_each(|id| self.check_acceptance(*id))
    }

    /// Returns why `id` must stay here. Its destination may not know of the loss.
    pub fn find_export_obstacle(&self, id: CollectionId) -> Option<&'static str> {
        if self.get_suspension_reason().is_some() {
            return Some("its origin waits for the end of `jovial recover quorum`");
        }
        self.check_acceptance(id).is_err().then_some("it waits for `jovial recover accept`")
    }

    fn iter_refused(&self) -> impl Iterator<Item = (CollectionId, &Collection)> {
        let candidates = (!self.loss_check.recorded.is_empty()).then(|| self.collections.iter());
        let candidates = candidates.into_iter().flatten().map(|(id, state)| (*id, state));
        candidates.filter(|(_, state)| self.loss_check.iter_intervals(state).next().is_some())
    }

    /// Returns whether `state` is an exported copy whose destination has lost nothing since.
    fn has_intact_successor(&self, id: CollectionId, state: &Collection) -> bool {
        let mut intervals = self.loss_check.recorded.iter();
        state.export.filter(|_| self.is_frozen(id)).is_some_and(|export| {
            // A rebuilt partition may have frozen the copy long after the move.
            let since = self.get_freeze_time(id).min(state.outdated_at.unwrap_or(Timestamp::MAX));
            !intervals.any(|it| it.partition == export.destination && it.end > since)
        })
    }

    /// Iterates over those of `intervals` that the operator is told of for `state`. The successor of
    /// an exported copy has its shared commits, but not its mark.
    fn iter_reported_intervals(
        &self,
        partition: GroupId,
        (id, state): (CollectionId, &Collection),
        intervals: impl Iterator<Item = LostInterval> + Clone,
    ) -> impl Iterator<Item = LostInterval> {
        // The mark is one timestamp, which may be in the intervals of several partitions.
        let marked = intervals.clone().filter(|it| state.is_marked_in(it));
        let marked = marked
            .max_by_key(|it| (it.partition == partition, Some(it.start) == state.outdated_at));
        let marked = marked.filter(|_| !self.has_intact_successor(id, state));
        intervals.filter(move |it| {
            !state.is_dropped() && (Some(*it) == marked || state.has_shared_commit(it))
        })
    }

    /// Iterates over the names of the collections of this `partition` that wait for `LossUpdate::Accept`.
    pub fn iter_refused_names(&self, partition: GroupId) -> impl Iterator<Item = &str> {
        self.iter_refused().filter_map(move |(id, state)| {
            let intervals = self.loss_check.recorded.iter().copied();
            self.iter_reported_intervals(partition, (id, state), intervals).next()?;
            Some(&*state.name)
        })
    }

    fn list_refused_ids(&self, names: &[String]) -> Vec<CollectionId> {
        let names = BTreeSet::from_iter(names.iter().map(String::as_str));
        self.iter_refused().filter(|(_, it)| names.contains(&*it.name)).map(|(id, _)| id).collect()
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
            LossUpdate::Accept(names) => !self.list_refused_ids(names).is_empty(),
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
            LossUpdate::Resume { last_moved_write, .. } if self.rules < Rules::Version4 => {
                self.mark_unverified_copies(*last_moved_write);
                self.resume_after_loss(effects);
            }
            LossUpdate::Resume { intervals, .. } => {
                self.record_intervals(intervals, effects);
                let &(start, _) = self.lost_intervals.last().expect("the partition is suspended");
                for (_, state) in self.collections.iter_mut() {
                    state.outdated_at = Some(start);
                }
                self.resume_after_loss(effects);
            }
            LossUpdate::Accept(names) => self.accept_collections(names),
        }
    }

    fn record_intervals(&mut self, intervals: &[LostInterval], effects: &mut Vec<Effect>) {
        let added =
            Vec::from_iter(intervals.iter().filter(|it| self.loss_check.recorded.insert(**it)));
        if self.rules >= Rules::Version4
            && let Some(interval) = added.last()
        {
            self.mark_frozen_copies(interval);
        }
        for interval in added.iter().filter(|it| !it.is_of_moved_table()) {
            if self.rules >= Rules::Version6 {
                self.mark_undecided_transactions(interval);
                self.mark_pending_renames(interval);
                self.record_lost_departures(interval);
            }
        }
        // An unfinished import may have pages of the lost history, and its origin may not know of the move.
        let origins = BTreeSet::from_iter(added.iter().map(|it| it.partition));
        let imports = self.iter_unfinished_imports().filter(|(_, it)| origins.contains(&it.origin));
        for (id, move_id) in Vec::from_iter(imports.map(|(id, it)| (*id, it.move_id))) {
            self.fail_move(id, move_id, "its origin had a forced recovery", effects);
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

    /// The shared commits since the loss were not recorded, so each table counts as having had one now.
    fn accept_collections(&mut self, names: &[String]) {
        let ends = self.loss_check.recorded.iter().map(|interval| interval.end);
        let timestamp = ends.fold(self.closed, Ord::max);
        for id in self.list_refused_ids(names) {
            let loss_end = self.get_loss_end(&self.collections[&id]);
            let state = self.collections.get_mut(&id).expect("a refused collection exists");
            let earlier_shared_end = state.get_shared_loss_end();
            // From here on, only the floor shows the loss. A lost creation was repeated after its end.
            // Any other source has the floor from the recovery, and keeps its history version.
            let is_floor_missing = Timestamp(state.version_floor) <= state.created_at;
            if self.rules >= Rules::Version4
                && (state.kind == CollectionKind::Table || is_floor_missing)
                && !state.is_hidden()
            {
                state.version_floor = loss_end.max(state.created_at.next()).0;
            }
            if self.rules >= Rules::Version6 {
                let intervals = self.loss_check.iter_intervals(state);
                let ends = intervals.filter(|it| state.has_shared_commit(it)).map(|it| it.end);
                state.shared_loss_end = Some(ends.fold(earlier_shared_end, Ord::max));
            }
            let intervals = self.loss_check.iter_intervals(state);
            let shared =
                intervals.filter(|it| self.rules < Rules::Version4 || state.has_shared_commit(it));
            for interval in Vec::from_iter(shared) {
                state.shared_commits.insert(interval.partition, timestamp);
            }
            state.outdated_at = None;
        }
    }

    /// Lists the intervals that this `partition` has lost, and those of lost tables that it knows.
    /// Returns `None` until the leader of `term` has applied its first entry, which may add one.
    pub fn list_lost_intervals(&self, partition: GroupId, term: u64) -> Option<Vec<LostInterval>> {
        let own = self.lost_intervals.iter();
        let own = own.map(|&(start, end)| LostInterval { partition, start, end });
        let of_moved_tables = self.loss_check.recorded.iter().filter(|it| it.is_of_moved_table());
        (!self.has_unmarked_loss(term)).then(|| own.chain(of_moved_tables.copied()).collect())
    }

    /// Lists the live collections of this `partition` that `intervals` make refused. Returns `None`
    /// while an undecided transaction may commit in an interval.
    pub fn list_refused_collections(
        &self,
        partition: GroupId,
        intervals: &[LostInterval],
    ) -> Option<Vec<RefusedCollection>> {
        let is_undecided = |interval: &LostInterval| {
            self.undecided().values().any(|it| {
                it.proposal < interval.end
                    && it.transaction.participants.contains(&interval.partition)
            })
        };
        if intervals.iter().any(is_undecided) {
            return None;
        }
        let refused = self.collections.iter().flat_map(|(id, state)| {
            self.iter_reported_intervals(partition, (*id, state), intervals.iter().copied())
                .map(|interval| RefusedCollection { name: state.name.to_string(), interval })
        });
        Some(refused.collect())
    }
}
