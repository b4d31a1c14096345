//! Which workers maintain each view.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use jovial_client::{Epoch, LeaseId};

use crate::definition::DefinitionRecord;
use crate::replica::Reports;
use crate::{Assignment, Succession, ViewDefinition, ViewState};

const FAILED_RANK: u8 = 2;

pub(super) struct Request<'a> {
    pub epoch: Epoch,
    pub views: &'a [DefinitionRecord],
    /// The live workers, including those that are draining.
    pub workers: &'a BTreeSet<LeaseId>,
    pub replica_count: usize,
    pub reports: &'a Reports,
}

/// The replicas of one definition.
struct Placement<'a> {
    view: &'a ViewDefinition,
    succession: Succession,
    load: u64,
    /// The current assignments to live workers.
    previous: Vec<&'a Assignment>,
    /// The workers that are to keep it.
    targets: BTreeSet<LeaseId>,
}

/// The sum of the loads of each worker that is not draining.
type Loads = BTreeMap<LeaseId, u64>;

impl Placement<'_> {
    fn add_target(&mut self, worker: LeaseId, loads: &mut Loads) {
        self.targets.insert(worker);
        loads.entry(worker).and_modify(|total| *total += self.load);
    }

    /// Returns the least loaded worker that is not a target, and its load.
    fn find_new_target(&self, loads: &Loads) -> Option<(LeaseId, u64)> {
        let is_new = |worker: &LeaseId| self.previous.iter().all(|it| it.worker != *worker);
        let candidates = loads.iter().filter(|(worker, _)| !self.targets.contains(worker));
        let best = candidates.min_by_key(|(worker, total)| (**total, is_new(worker)));
        best.map(|(worker, total)| (*worker, *total))
    }
}

impl Request<'_> {
    /// Assigns every definition to `replica_count` workers, or to all if there are fewer. A replica
    /// stays on its worker unless that one is leaving or a move improves the balance, because a move
    /// rebuilds the view's state. One that moves also stays until its successor is current.
    pub fn assign_views(
        &self,
        current: &[Assignment],
        estimate_load: impl Fn(&ViewDefinition) -> u32,
    ) -> Vec<Assignment> {
        let workers = self.workers.difference(&self.reports.draining_workers);
        let mut loads: Loads = workers.map(|worker| (*worker, 0)).collect();
        let mut placements = self.keep_replicas(current, estimate_load, &mut loads);
        placements.sort_by_key(|placement| Reverse(placement.load));
        for placement in &mut placements {
            while placement.targets.len() < self.replica_count
                && let Some((worker, _)) = placement.find_new_target(&loads)
            {
                placement.add_target(worker, &mut loads);
            }
        }
        // A joining worker may be replacing one that has crashed, and failed views are loaded last.
        placements.sort_by_cached_key(|it| {
            it.previous.iter().map(|it| self.rank_replica(it)).min() == Some(FAILED_RANK)
        });
        while move_excess_replica(&mut placements, &mut loads) {}
        placements.iter().flat_map(|placement| self.build_assignments(placement)).collect()
    }

    /// Orders replicas by how much is lost with them: current ones first, and failed ones last.
    fn rank_replica(&self, assignment: &Assignment) -> u8 {
        match self.reports.get_replica(&assignment.view, assignment.worker).state {
            ViewState::Current => 0,
            ViewState::Hydrating => 1,
            ViewState::Failed { .. } => FAILED_RANK,
        }
    }

    fn keep_replicas<'a>(
        &'a self,
        current: &'a [Assignment],
        estimate_load: impl Fn(&ViewDefinition) -> u32,
        loads: &mut Loads,
    ) -> Vec<Placement<'a>> {
        let mut assignments = BTreeMap::<_, Vec<_>>::new();
        for assignment in current.iter().filter(|it| self.workers.contains(&it.worker)) {
            assignments.entry(assignment.view.get_id()).or_default().push(assignment);
        }
        let mut placements = Vec::new();
        for record in self.views {
            for view in record.iter_definitions() {
                let previous = assignments.remove(&view.get_id()).unwrap_or_default();
                let mut kept = previous.clone();
                kept.retain(|it| !it.is_outgoing && loads.contains_key(&it.worker));
                kept.sort_by_key(|it| (self.rank_replica(it), loads[&it.worker]));
                let mut placement = Placement {
                    view,
                    succession: record.get_succession(view),
                    load: u64::from(estimate_load(view)).max(1),
                    previous,
                    targets: BTreeSet::new(),
                };
                for assignment in kept.iter().take(self.replica_count) {
                    placement.add_target(assignment.worker, loads);
                }
                placements.push(placement);
            }
        }
        placements
    }

    fn build_assignments(&self, placement: &Placement<'_>) -> Vec<Assignment> {
        let Placement { view, succession, previous, targets, .. } = placement;
        let get_replica = |worker| self.reports.get_replica(view, worker);
        let pending_count = targets.iter().filter(|it| !get_replica(**it).is_current()).count();
        // A replica that is recorded as hydrating may have become current since.
        let is_useful = |worker| {
            let is_draining = self.reports.draining_workers.contains(&worker);
            get_replica(worker).is_current() || !(get_replica(worker).has_failed() || is_draining)
        };
        let mut outgoing = previous.clone();
        outgoing.retain(|it| !targets.contains(&it.worker) && is_useful(it.worker));
        outgoing.sort_by_key(|it| (self.rank_replica(it), !it.is_outgoing));
        let outgoing = outgoing.iter().map(|assignment| assignment.worker).take(pending_count);
        let build_assignment = |worker| Assignment {
            epoch: self.epoch,
            worker,
            view: (*view).clone(),
            succession: *succession,
            is_outgoing: !targets.contains(&worker),
        };
        targets.iter().copied().chain(outgoing).map(build_assignment).collect()
    }
}

/// Moves a replica from the most loaded worker that has one whose move narrows the difference to
/// another worker. Each such move lowers the sum of the squared loads, so repeated moves terminate.
///
/// A definition that is being replaced is about to end, so it does not move.
fn move_excess_replica(placements: &mut [Placement<'_>], loads: &mut Loads) -> bool {
    let mut workers = Vec::from_iter(loads.iter().map(|(worker, total)| (*worker, *total)));
    workers.sort_by_key(|(_, total)| Reverse(*total));
    let least_total = workers.last().map_or(0, |(_, total)| *total);
    for (origin, origin_total) in workers {
        for placement in placements.iter_mut() {
            if least_total + placement.load < origin_total
                && placement.succession != Succession::Predecessor
                && placement.targets.contains(&origin)
                && let Some((destination, total)) = placement.find_new_target(loads)
                && total + placement.load < origin_total
            {
                placement.targets.remove(&origin);
                loads.insert(origin, origin_total - placement.load);
                placement.add_target(destination, loads);
                return true;
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use jovial_client::CollectionId;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::definition::tests::create_definition;
    use crate::replica::{Replica, Report};

    #[derive(Default)]
    struct Cluster {
        views: Vec<DefinitionRecord>,
        loads: Vec<u32>,
        replica_count: usize,
        reports: Vec<Report>,
        assignments: Vec<Assignment>,
    }

    impl Cluster {
        fn new(loads: Vec<u32>, replica_count: usize) -> Self {
            let views = (0..loads.len() as u32).map(|id| create_definition(id, &[99]));
            let views = views.map(DefinitionRecord::new).collect();
            Self { views, loads, replica_count, ..Self::default() }
        }

        /// Returns the number of new replicas.
        fn assign_views(&mut self, workers: impl IntoIterator<Item = u64>) -> usize {
            let request = Request {
                epoch: Epoch(1),
                views: &self.views,
                workers: &workers.into_iter().map(LeaseId).collect(),
                replica_count: self.replica_count,
                reports: &Reports::from_iter(self.reports.clone()),
            };
            let get_load = |view: &ViewDefinition| self.loads[view.output.id.0 as usize];
            let assignments = request.assign_views(&self.assignments, get_load);
            let previous = std::mem::replace(&mut self.assignments, assignments);
            let get_key = |it: &Assignment| (it.view.output.id, it.worker);
            let previous: BTreeSet<_> = previous.iter().map(get_key).collect();
            self.assignments.iter().filter(|it| !previous.contains(&get_key(it))).count()
        }

        fn report_state(&mut self, worker: u64, state: ViewState) {
            let (worker, view) = (LeaseId(worker), CollectionId(0));
            let replica = Replica { state, ..Replica::default() };
            self.reports.push(Report::Replica { worker, view, revision: 0, replica });
        }

        /// Returns the worker and `is_outgoing` of each replica.
        fn list_replicas(&self) -> Vec<(u64, bool)> {
            self.assignments.iter().map(|it| (it.worker.0, it.is_outgoing)).collect()
        }
    }

    #[test]
    fn move_only_necessary_views() {
        for (workers, expected_count) in [(&[1, 2][..], 4), (&[1, 2, 3, 4], 3), (&[], 0)] {
            let mut cluster = Cluster::new(vec![1; 12], 1);
            assert_eq!(cluster.assign_views([1, 2, 3]), 12);
            assert_eq!(cluster.assign_views(workers.iter().copied()), expected_count);
            assert_eq!(cluster.assignments.is_empty(), workers.is_empty());
        }
    }

    #[test]
    fn keep_draining_replica_until_its_successor_is_current() {
        let mut cluster = Cluster::new(vec![1], 1);
        cluster.assign_views([1]);
        cluster.report_state(1, ViewState::Current);
        cluster.reports.push(Report::Draining { worker: LeaseId(1) });
        for state in [ViewState::Hydrating, ViewState::Failed { error: "overflow".into() }] {
            cluster.report_state(2, state);
            cluster.assign_views([1, 2]);
            assert_eq!(cluster.list_replicas(), [(2, false), (1, true)]);
        }
        cluster.report_state(2, ViewState::Current);
        cluster.assign_views([1, 2]);
        assert_eq!(cluster.list_replicas(), [(2, false)]);
    }

    #[test]
    fn keep_current_replica_when_the_count_is_lowered() {
        let mut cluster = Cluster::new(vec![1], 2);
        cluster.assign_views([1, 2]);
        cluster.report_state(2, ViewState::Current);
        cluster.replica_count = 1;
        cluster.assign_views([1, 2]);
        assert_eq!(cluster.list_replicas(), [(2, false)]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn reach_stable_balance(
            loads in prop::collection::vec(1..9u32, 0..30),
            steps in prop::collection::vec((prop::collection::btree_set(0..8u64, 1..6), 1..4usize), 1..5),
        ) {
            let mut cluster = Cluster::new(loads.clone(), 1);
            for (workers, replica_count) in steps {
                cluster.replica_count = replica_count;
                cluster.assign_views(workers.clone());
                let assignments = cluster.assignments.clone();
                let targets = Vec::from_iter(assignments.iter().filter(|it| !it.is_outgoing));
                prop_assert_eq!(targets.len(), loads.len() * replica_count.min(workers.len()));
                cluster.assign_views(workers.clone());
                prop_assert_eq!(&cluster.assignments, &assignments);
                let mut totals: BTreeMap<_, u32> = workers.iter().map(|id| (*id, 0)).collect();
                for assignment in targets {
                    *totals.get_mut(&assignment.worker.0).unwrap() += loads[assignment.view.output.id.0 as usize];
                }
                prop_assert!(totals.values().max().unwrap() - totals.values().min().unwrap() <= 8);
            }
        }
    }
}
