//! Paces the old entries that a leader sends to lagging followers.
//!
//! At full speed, the follower's syncs and flushes and the leader's sends delay every commit. So a
//! follower gets one and a half times the group's new entries, and a share of a fixed rate. There
//! is no limit while the group has no quorum without it. `journal/peak.md` has the measurements.

use std::cell::Cell;

use super::group::Replica;
use super::node_state::NodeState;

/// What the lagging followers of all groups that a node leads share in a tick: 20 MiB/s.
const SHARED_BYTES_PER_TICK: usize = 1 << 20;

#[derive(Default)]
pub struct CatchUpBudget {
    /// The entries up to this index are paced.
    paced_index: u64,
    follower_count: usize,
    /// Negative after an append that overdrew it.
    remaining_bytes: Cell<isize>,
}

impl CatchUpBudget {
    /// Returns whether an append may start at entry `index`.
    pub fn allows(&self, index: u64) -> bool {
        index > self.paced_index || self.remaining_bytes.get() > 0
    }

    pub fn record_append(&self, first_index: u64, byte_count: usize) {
        if first_index <= self.paced_index {
            self.remaining_bytes.update(|remaining| remaining - byte_count as isize);
        }
    }

    pub fn record_new_entry(&mut self, byte_count: usize) {
        *self.remaining_bytes.get_mut() += (byte_count * self.follower_count * 3 / 2) as isize;
    }
}

impl Replica {
    /// Renews the budget, and sends what it allows. A follower lags if it lacks entry `recent_commit`.
    pub(super) fn tick_catch_up(&mut self, recent_commit: u64, node_state: &mut NodeState) {
        let lagging = self.list_followers_behind(recent_commit);
        let (mut follower_count, was_paced) = (0, self.log().catch_up.follower_count > 0);
        for node in lagging {
            follower_count += 1;
            node_state.record_lag(node, self.membership.voters.contains(&node));
        }
        let is_paced = follower_count > 0
            && self.has_member_quorum(|node, _| {
                self.is_caught_up(node) && node_state.is_reachable(node)
            });
        let budget = &mut self.raft.mut_store().catch_up;
        if is_paced {
            let share_bytes = follower_count * SHARED_BYTES_PER_TICK / node_state.lagging_count();
            budget.remaining_bytes.update(|remaining| remaining.min(0) + share_bytes as isize);
            (budget.paced_index, budget.follower_count) = (recent_commit, follower_count);
        } else {
            *budget = CatchUpBudget::default();
        }
        if is_paced || was_paced {
            self.send_to_followers();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pace_old_entries_by_new_ones() {
        let mut budget = CatchUpBudget { paced_index: 10, follower_count: 1, ..Default::default() };
        assert!(!budget.allows(10) && budget.allows(11));
        budget.record_new_entry(1000);
        budget.record_append(11, 5000);
        budget.record_append(1, 1499);
        assert!(budget.allows(2));
        budget.record_append(2, 1);
        assert!(!budget.allows(3));
    }
}
