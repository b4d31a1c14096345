//! Which worker maintains each view.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use jovial_client::{Epoch, LeaseId};

use crate::{Assignment, ViewDefinition};

pub(super) struct Request<'a> {
    pub epoch: Epoch,
    pub views: &'a [ViewDefinition],
    pub workers: &'a [LeaseId],
    pub current: &'a [Assignment],
}

#[derive(Default)]
struct WorkerLoad<'a> {
    total: u64,
    views: Vec<(u64, &'a ViewDefinition)>,
}

impl<'a> WorkerLoad<'a> {
    fn add_view(&mut self, (load, view): (u64, &'a ViewDefinition)) {
        self.total += load;
        self.views.push((load, view));
    }
}

impl Request<'_> {
    /// Assigns every view of the cluster, if there is a worker. A view stays on its worker unless
    /// that one is gone or a move improves the balance, because a move rebuilds the view's state.
    pub fn assign_views(&self, estimate_load: impl Fn(&ViewDefinition) -> u32) -> Vec<Assignment> {
        let current_workers: BTreeMap<_, _> =
            self.current.iter().map(|current| (current.view.output.id, current.worker)).collect();
        let mut loads: BTreeMap<_, _> =
            self.workers.iter().map(|worker| (*worker, WorkerLoad::default())).collect();
        let mut unassigned = Vec::new();
        for view in self.views {
            let entry = (u64::from(estimate_load(view)).max(1), view);
            match current_workers.get(&view.output.id).and_then(|worker| loads.get_mut(worker)) {
                Some(load) => load.add_view(entry),
                None => unassigned.push(entry),
            }
        }
        unassigned.sort_by_key(|(load, _)| Reverse(*load));
        while let Some(entry) = (!unassigned.is_empty())
            .then(|| unassigned.remove(0))
            .or_else(|| take_excess_view(&mut loads))
        {
            let Some(least) = loads.values_mut().min_by_key(|load| load.total) else { break };
            least.add_view(entry);
        }

        let entries = loads.iter().flat_map(|(worker, load)| {
            load.views.iter().map(|(_, view)| Assignment {
                epoch: self.epoch,
                worker: *worker,
                view: (*view).clone(),
            })
        });
        entries.collect()
    }
}

/// Removes a view whose move to the least loaded worker narrows the difference between the two
/// workers. Each such move lowers the sum of the squared loads, so repeated moves terminate.
fn take_excess_view<'a>(
    loads: &mut BTreeMap<LeaseId, WorkerLoad<'a>>,
) -> Option<(u64, &'a ViewDefinition)> {
    let least_total = loads.values().map(|load| load.total).min()?;
    let candidates = loads.values_mut().filter_map(|load| {
        let index = load.views.iter().position(|view| least_total + view.0 < load.total)?;
        Some((load, index))
    });
    let (load, index) = candidates.max_by_key(|(load, _)| load.total)?;
    load.total -= load.views[index].0;
    Some(load.views.swap_remove(index))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::definition::tests::create_definition;

    fn assign(
        views: &[ViewDefinition],
        workers: impl IntoIterator<Item = u64>,
        current: &[Assignment],
        estimate_load: impl Fn(&ViewDefinition) -> u32,
    ) -> Vec<Assignment> {
        let workers: Vec<_> = workers.into_iter().map(LeaseId).collect();
        let request = Request { epoch: Epoch(1), views, workers: &workers, current };
        let mut assignments = request.assign_views(estimate_load);
        assignments.sort_by_key(|assignment| assignment.view.output.id);
        assignments
    }

    fn count_moves(before: &[Assignment], after: &[Assignment]) -> usize {
        before.iter().zip(after).filter(|(before, after)| before.worker != after.worker).count()
    }

    #[test]
    fn move_only_necessary_views() {
        let views: Vec<_> = (1..=12).map(|id| create_definition(id, &[0])).collect();
        let initial = assign(&views, [1, 2, 3], &[], |_| 1);
        assert_eq!(count_moves(&initial, &assign(&views, [1, 2], &initial, |_| 1)), 4);
        assert_eq!(count_moves(&initial, &assign(&views, [1, 2, 3, 4], &initial, |_| 1)), 3);
        assert_eq!(assign(&views, [], &initial, |_| 1), []);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn reach_stable_balance(
            loads in prop::collection::vec(1..9u32, 0..30),
            worker_sets in prop::collection::vec(prop::collection::btree_set(0..8u64, 1..6), 1..5),
        ) {
            let views: Vec<_> = (0..loads.len() as u32).map(|id| create_definition(id, &[99])).collect();
            let get_load = |view: &ViewDefinition| loads[view.output.id.0 as usize];
            let mut current = Vec::new();
            for workers in worker_sets {
                current = assign(&views, workers.clone(), &current, get_load);
                prop_assert_eq!(current.len(), views.len());
                prop_assert_eq!(&assign(&views, workers.clone(), &current, get_load), &current);
                let mut totals: BTreeMap<_, u32> = workers.iter().map(|id| (*id, 0)).collect();
                for assignment in &current {
                    *totals.get_mut(&assignment.worker.0).unwrap() += get_load(&assignment.view);
                }
                prop_assert!(totals.values().max().unwrap() - totals.values().min().unwrap() <= 8);
            }
        }
    }
}
