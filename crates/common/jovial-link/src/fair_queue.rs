//! Self-clocked fair queueing (Golestani): each flow is served in order, and all equally by cost.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// The virtual time at which a flow's first item finishes, and a number that orders equal times.
type Position = (u64, u64);

struct Backlog<T> {
    position: Position,
    /// With their costs. Never empty.
    items: VecDeque<(u64, T)>,
}

/// A queue of items that belong to flows. No flow starves, whatever its costs.
pub struct FairQueue<K, T> {
    backlogs: FxHashMap<K, Backlog<T>>,
    order: BTreeMap<Position, K>,
    virtual_time: u64,
    position_count: u64,
    len: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (backlogs, order) = Default::default();
        Self { backlogs, order, virtual_time: 0, position_count: 0, len: 0 }
    }
}

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
    /// Returns the number of items.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns the number of flows that have an item.
    pub fn count_flows(&self) -> usize {
        self.backlogs.len()
    }

    /// Returns whether there is no item.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the number of items of `flow`.
    pub fn count_items(&self, flow: &K) -> usize {
        self.backlogs.get(flow).map_or(0, |backlog| backlog.items.len())
    }

    /// Returns the next item of `flow`.
    pub fn get_first(&self, flow: &K) -> Option<&T> {
        self.backlogs.get(flow).map(|backlog| &backlog.items[0].1)
    }

    /// Adds `item` after the others of `flow`. A lower `cost` gives the flow more turns.
    pub fn push(&mut self, flow: K, cost: u64, item: T) {
        self.len += 1;
        match self.backlogs.entry(flow) {
            Entry::Occupied(backlog) => backlog.into_mut().items.push_back((cost, item)),
            Entry::Vacant(backlog) => {
                self.position_count += 1;
                let position = (self.virtual_time + cost.max(1), self.position_count);
                self.order.insert(position, flow);
                backlog.insert(Backlog { position, items: [(cost, item)].into() });
            }
        }
    }

    /// Removes the next item among the flows for which `is_eligible` holds. The others keep their positions.
    pub fn pop(&mut self, mut is_eligible: impl FnMut(&K) -> bool) -> Option<(K, T)> {
        let (&position, &flow) = self.order.iter().find(|(_, flow)| is_eligible(flow))?;
        self.order.remove(&position);
        self.virtual_time = self.virtual_time.max(position.0);
        let backlog = self.backlogs.get_mut(&flow).expect("a flow with a position has a backlog");
        let (_, item) = backlog.items.pop_front().expect("no backlog is empty");
        self.len -= 1;
        if let Some((cost, _)) = backlog.items.front() {
            self.position_count += 1;
            backlog.position = (self.virtual_time + cost.max(&1), self.position_count);
            self.order.insert(backlog.position, flow);
        } else {
            self.backlogs.remove(&flow);
        }
        Some((flow, item))
    }

    /// Removes and returns the items for which `should_remove` holds, flow by flow.
    pub fn extract_if(&mut self, mut should_remove: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut removed = Vec::new();
        self.order.retain(|_, flow| {
            let items = &mut self.backlogs.get_mut(flow).expect("a flow has a backlog").items;
            let Some(index) = items.iter().position(|(_, item)| should_remove(item)) else {
                return true;
            };
            for (cost, item) in items.split_off(index) {
                if should_remove(&item) {
                    removed.push(item);
                } else {
                    items.push_back((cost, item));
                }
            }
            !items.is_empty() || self.backlogs.remove(flow).is_none()
        });
        self.len -= removed.len();
        removed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pop_all(queue: &mut FairQueue<char, u32>) -> String {
        std::iter::from_fn(|| queue.pop(|_| true)).map(|(flow, _)| flow).collect()
    }

    #[test]
    fn serve_flows_in_inverse_proportion_to_cost() {
        let mut queue = FairQueue::default();
        (0..3).for_each(|item| queue.push('b', 2, item));
        (0..6).for_each(|item| queue.push('a', 1, item));
        assert_eq!(pop_all(&mut queue), "abaabaaba");
        assert!(queue.is_empty());
    }

    #[test]
    fn serve_costly_flow_beside_flows_that_keep_returning() {
        let mut queue = FairQueue::default();
        queue.push('b', 10, 0);
        let pop_after_push = |_: &u32| {
            queue.push('a', 1, 0);
            queue.pop(|_| true).unwrap().0 == 'b'
        };
        assert_eq!((1..100).find(pop_after_push), Some(10));
    }

    #[test]
    fn keep_position_of_ineligible_flow() {
        let mut queue = FairQueue::default();
        "aabbb".chars().for_each(|flow| queue.push(flow, 1, 0));
        assert_eq!(queue.pop(|flow| *flow != 'a'), Some(('b', 0)));
        assert_eq!(queue.pop(|_| false), None);
        assert_eq!(pop_all(&mut queue), "abab");
    }

    #[test]
    fn extract_items_from_any_position() {
        let mut queue = FairQueue::default();
        "aaaab".chars().zip(1..).for_each(|(flow, item)| queue.push(flow, 1, item));
        assert_eq!(queue.extract_if(|item| [2, 3, 5].contains(item)), [2, 3, 5]);
        assert_eq!((queue.len(), queue.count_items(&'b')), (2, 0));
        assert_eq!([(); 2].map(|()| queue.pop(|_| true).unwrap().1), [1, 4]);
    }
}
