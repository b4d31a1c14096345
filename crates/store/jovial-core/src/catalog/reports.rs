//! What the catalog's leader concludes from the partitions' reports on their collections.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::CollectionEntry;
use jovial_types::{CollectionId, GroupId};

use super::health::ClusterHealth;
use super::recovery::Reconciliation;
use super::renames::AppliedRenames;
use super::state::{Action, Maintenance};
use super::{CatalogState, CatalogView};
use crate::Monotonic;
use crate::control::CollectionReport;

/// A move is abandoned when its origin or its destination has not reported for this long, or when
/// it has waited this long for the release of a former owner.
const MOVE_PARTITION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct CollectionReports {
    /// The highest catalog version that a node or a partition has seen.
    seen_version: u64,
    /// Each partition's latest `CollectionReport::dropped`.
    dropped: BTreeMap<GroupId, Vec<CollectionId>>,
    removed: BTreeSet<CollectionId>,
    /// Each with the partition that has lost it.
    lost: BTreeSet<(CollectionId, GroupId)>,
    replicated: BTreeSet<(CollectionId, u32)>,
    imported: BTreeSet<(CollectionId, u32)>,
    renamed: AppliedRenames,
    failed_moves: BTreeMap<CollectionId, (u32, String)>,
    /// Each partition's latest report that has `copies`.
    recovery_reports: BTreeMap<GroupId, CollectionReport>,
    silent_since: BTreeMap<GroupId, Monotonic>,
    /// When each move, by its id, began to wait for the release of a former owner.
    waiting_since: BTreeMap<(CollectionId, u32), Monotonic>,
}

impl CollectionReports {
    pub fn record_version(&mut self, version: u64) {
        self.seen_version = self.seen_version.max(version);
    }

    pub fn record_report(
        &mut self,
        state: &CatalogState,
        group: GroupId,
        report: CollectionReport,
    ) {
        let view = &state.view;
        self.record_version(report.catalog_version);
        // No version above the fence is applied, unless lost entries had used it too.
        if view.recovery_version().is_some_and(|version| report.catalog_version > version) {
            self.record_version(view.version() + 1);
        }
        if self.is_recovering(view) {
            self.recovery_reports.extend(report.copies.is_some().then_some((group, report)));
            return;
        }
        self.dropped.insert(group, report.dropped);
        self.renamed.extend(report.renamed.into_iter().filter(|(id, (version, _))| {
            let entry = view.get_collection(*id);
            entry.is_some_and(|it| (it.partition, it.get_name_version()) == (group, *version))
        }));
        for entry in report.removed.iter().filter_map(|id| view.get_collection(*id)) {
            // A partition that a collection has left cannot speak for it.
            if entry.is_dropped && (entry.partition == group || entry.moving_to == Some(group)) {
                self.removed.insert(entry.id);
            } else if entry.partition == group && entry.arrival.is_some() {
                self.lost.insert((entry.id, group));
            }
        }
        self.replicated.extend(report.replicated.into_iter().filter(|(id, _)| {
            view.get_collection(*id)
                .is_some_and(|it| it.partition == group && it.former_owner.is_some())
        }));
        let find_destination = |id, move_id| {
            view.get_collection(id).filter(|entry| entry.move_count == move_id)?.moving_to
        };
        let imported = report.imported.into_iter();
        self.imported.extend(imported.filter(|(id, it)| find_destination(*id, *it) == Some(group)));
        // The destination of a move of stored version 1 may serve already, unless it reports a failure.
        self.failed_moves.extend(report.failed_moves.into_iter().filter(|(id, (move_id, _))| {
            find_destination(*id, *move_id)
                .is_some_and(|it| it == group || !state.version_1_moves.contains(id))
        }));
    }

    /// Returns whether a frozen collection waits for the catalog.
    pub fn has_ended_moves(&self) -> bool {
        !self.imported.is_empty() || !self.failed_moves.is_empty()
    }

    /// Returns whether a rename waits only for the catalog.
    pub fn has_ended_renames(&self, view: &CatalogView) -> bool {
        !self.select_ended_renames(view).is_empty()
    }

    fn select_ended_renames(&self, view: &CatalogView) -> AppliedRenames {
        // A leader of release 0.6.0 began a rename before the drop of the name's previous owner was
        // applied, and a forced recovery can drop one half of a swap. That owner must accept no write.
        let is_free =
            |name: &Arc<str>| view.iter_dropped(name.clone()).all(|it| self.is_drop_applied(it));
        let ended = view.iter_ended_renames(&self.renamed).map(|(entry, _)| entry);
        let ready = ended.filter(|entry| entry.get_pending_name().is_some_and(is_free));
        ready.map(|entry| (entry.id, self.renamed[&entry.id])).collect()
    }

    /// Returns whether the catalog has lost entries, and has yet to learn them from the partitions.
    /// A leader has every version that was committed, so a higher one proves a loss too.
    pub fn is_recovering(&self, view: &CatalogView) -> bool {
        view.recovery_version().is_some() || self.seen_version > view.version()
    }

    /// Lists the partitions that a recovering catalog waits for.
    pub fn list_unreported(&self, view: &CatalogView) -> Vec<u32> {
        let is_unreported = |group: &GroupId| {
            let report = self.recovery_reports.get(group);
            report.is_none_or(|it| Some(it.catalog_version) != view.recovery_version())
        };
        let groups = view.topology().partitions().iter().map(|placement| placement.group);
        groups.filter(is_unreported).map(|group| group.0).collect()
    }

    /// Returns whether the partition of the dropped `entry` refuses writes to it.
    pub fn is_drop_applied(&self, entry: &CollectionEntry) -> bool {
        self.removed.contains(&entry.id)
            || self
                .dropped
                .get(&entry.partition)
                .is_some_and(|it| it.binary_search(&entry.id).is_ok())
    }

    /// Lists the partitions that have not reported the drop of a dropped one of `entries`.
    pub fn list_partitions_with_pending_drops<'a>(
        &self,
        entries: impl Iterator<Item = &'a CollectionEntry>,
    ) -> Vec<GroupId> {
        let pending = entries.filter(|entry| entry.is_dropped && !self.is_drop_applied(entry));
        Vec::from_iter(BTreeSet::from_iter(pending.map(|entry| entry.partition)))
    }

    /// Adds the finished work to `maintenance`, and returns the actions that must follow it.
    pub fn take_actions(
        &mut self,
        now: Monotonic,
        state: &CatalogState,
        health: &ClusterHealth,
        maintenance: &mut Maintenance,
    ) -> Vec<Action> {
        let view = &state.view;
        if self.is_recovering(view) {
            let recovery_reports = take(&mut self.recovery_reports);
            *self = Self { seen_version: self.seen_version, recovery_reports, ..Self::default() };
            return Vec::from_iter(self.plan_recovery(state));
        }
        self.fail_waiting_moves(now, view);
        self.fail_unreachable_moves(now, state, health);
        maintenance.removed_collections = Vec::from_iter(take(&mut self.removed));
        maintenance.finished_moves = Vec::from_iter(take(&mut self.imported));
        // The origin of a failed move may have lost what its destination has.
        maintenance.finished_moves.retain(|(id, _)| !self.failed_moves.contains_key(id));
        let lost = take(&mut self.lost).into_iter();
        let lost = lost
            .filter_map(|(id, group)| view.get_collection(id).filter(|it| it.partition == group));
        let (kept, lost): (Vec<_>, Vec<_>) = lost.partition(|entry| entry.former_owner.is_some());
        let kept = Vec::from_iter(kept.iter().filter_map(|entry| Some((entry.id, entry.arrival?))));
        let lost = Vec::from_iter(lost.iter().map(|entry| entry.id));
        let (moves, replicated) = (take(&mut self.failed_moves), take(&mut self.replicated));
        let renamed = self.select_ended_renames(view);
        let is_pending = |id| view.get_collection(id).and_then(CollectionEntry::get_pending_name);
        self.renamed.retain(|id, _| is_pending(*id).is_some());
        let actions = [
            (!renamed.is_empty()).then_some(Action::FinishRenames(renamed)),
            (!moves.is_empty()).then_some(Action::AbandonMoves(moves)),
            (!kept.is_empty()).then_some(Action::ReturnToFormerOwners(kept)),
            (!lost.is_empty()).then_some(Action::DropLost(lost)),
            (!replicated.is_empty())
                .then(|| Action::ReleaseFormerOwners(Vec::from_iter(replicated))),
        ];
        actions.into_iter().flatten().collect()
    }

    fn plan_recovery(&mut self, state: &CatalogState) -> Option<Action> {
        let view = &state.view;
        if self.seen_version > view.version() {
            return Some(Action::RecoverAbove(self.seen_version));
        }
        let version = view.recovery_version().filter(|_| self.list_unreported(view).is_empty())?;
        let reports = take(&mut self.recovery_reports);
        Some(Action::Reconcile(Reconciliation::new(state, version, &reports)))
    }

    fn fail_waiting_moves(&mut self, now: Monotonic, view: &CatalogView) {
        let previous = take(&mut self.waiting_since);
        for entry in view.iter_moving().filter(|it| it.former_owner.is_some()) {
            let key = (entry.id, entry.move_count);
            let waiting_since = previous.get(&key).copied().unwrap_or(now);
            self.waiting_since.insert(key, waiting_since);
            if now >= waiting_since + MOVE_PARTITION_TIMEOUT {
                let reason = format!(
                    "its previous move has not reached every voter of partition {} within {MOVE_PARTITION_TIMEOUT:?}",
                    entry.partition
                );
                self.failed_moves.insert(entry.id, (entry.move_count, reason));
            }
        }
    }

    fn fail_unreachable_moves(
        &mut self,
        now: Monotonic,
        state: &CatalogState,
        health: &ClusterHealth,
    ) {
        let previous = take(&mut self.silent_since);
        for entry in state.view.iter_moving().filter(|it| !state.version_1_moves.contains(&it.id)) {
            let groups = entry.moving_to.into_iter().chain([entry.partition]);
            for group in groups.filter(|group| health.get_current(now, *group).is_none()) {
                let silent_since = previous.get(&group).copied().unwrap_or(now);
                self.silent_since.insert(group, silent_since);
                if now >= silent_since + MOVE_PARTITION_TIMEOUT {
                    let reason = format!(
                        "partition {group} has had no leader for {MOVE_PARTITION_TIMEOUT:?}"
                    );
                    self.failed_moves.insert(entry.id, (entry.move_count, reason));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::control::CatalogMutation;
    use jovial_types::{CollectionId, Timestamp};

    use super::*;
    use crate::catalog::tests::TestCatalog;
    use crate::control::{CollectionCopy, CopyState};

    fn finish_moves(catalog: &mut TestCatalog, id: CollectionId, destinations: &[GroupId]) {
        for (move_id, &partition) in (0..).zip(destinations) {
            let (collections, moves) = (vec![id], vec![(id, move_id)]);
            catalog.mutate(CatalogMutation::MoveCollections { collections, partition }).unwrap();
            let finished = Maintenance { finished_moves: moves.clone(), ..Default::default() };
            catalog.apply(Action::Maintain(finished)).unwrap();
            catalog.apply(Action::ReleaseFormerOwners(moves)).unwrap();
        }
    }

    #[test]
    fn keep_the_arrival_of_a_table_whose_only_copy_was_frozen_by_an_earlier_move() {
        let mut catalog = TestCatalog::with_zones(&[""]);
        let entry = catalog.create(&["t/a"]).unwrap().remove(0);
        let get_arrival =
            |it: &TestCatalog| it.state.view.get_collection(entry.id).unwrap().arrival;
        finish_moves(&mut catalog, entry.id, &[GroupId(3), entry.partition]);
        assert_eq!(get_arrival(&catalog), Some(1));
        catalog.apply(Action::Recover).unwrap();
        let report = CollectionReport {
            copies: Some(vec![CollectionCopy { state: CopyState::Exported, ..(&entry).into() }]),
            freeze_times: [(entry.id, Timestamp(100))].into(),
            lost_until: Some(Timestamp(200)),
            ..Default::default()
        };
        let (version, reports) =
            (catalog.state.view.recovery_version().unwrap(), [(entry.partition, report)].into());
        catalog
            .apply(Action::Reconcile(Reconciliation::new(&catalog.state, version, &reports)))
            .unwrap();
        // A partition refuses its copy only if `arrival` is above the copy's `move_count`.
        assert_eq!(get_arrival(&catalog), Some(1), "the catalog forgot the move back");
    }

    #[test]
    fn keep_the_arrival_of_a_table_whose_copies_are_both_from_an_earlier_move() {
        let mut catalog = TestCatalog::with_zones(&[""]);
        let entry = catalog.create(&["t/a"]).unwrap().remove(0);
        finish_moves(&mut catalog, entry.id, &[3, 4, 5].map(GroupId));
        catalog.apply(Action::Recover).unwrap();
        let build_report = |state, move_count| CollectionReport {
            copies: Some(vec![CollectionCopy { state, move_count, ..(&entry).into() }]),
            lost_until: Some(Timestamp(200)),
            ..Default::default()
        };
        let reports = [
            (entry.partition, build_report(CopyState::Exported, 0)),
            (GroupId(3), build_report(CopyState::Served, 1)),
        ];
        let version = catalog.state.view.recovery_version().unwrap();
        let reconciliation = Reconciliation::new(&catalog.state, version, &reports.into());
        catalog.apply(Action::Reconcile(reconciliation)).unwrap();
        let entry = catalog.state.view.get_collection(entry.id).unwrap();
        assert_eq!(
            (entry.partition, entry.arrival, entry.former_owner),
            (GroupId(3), Some(2), None)
        );
    }
}
