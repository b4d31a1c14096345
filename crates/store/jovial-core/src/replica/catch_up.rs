//! Paces the old entries that a leader sends to lagging followers.
//!
//! At full speed, the follower's syncs and flushes and the leader's sends delay every commit. So a
//! follower gets one and a half times the group's new entries, and a share of a fixed rate. There
//! is no limit while the group has no quorum without it. `journal/peak.md` has the measurements.

/// What the lagging followers of all groups that a node leads share in a tick: 20 MiB/s.
const SHARED_BYTES_PER_TICK: usize = 1 << 20;

#[derive(Default)]
pub struct CatchUpBudget {
    /// The entries up to this index are paced.
    paced_index: u64,
    follower_count: usize,
    /// Negative after an append that overdrew it.
    remaining_bytes: isize,
}

impl CatchUpBudget {
    /// Paces the entries up to `paced_index` for one tick. `follower_count` followers lack it, of
    /// `total_count` that lag in all groups that the node leads.
    pub fn renew(&mut self, paced_index: u64, follower_count: usize, total_count: usize) {
        let share_bytes = follower_count * SHARED_BYTES_PER_TICK / total_count;
        let remaining_bytes = self.remaining_bytes.min(0) + share_bytes as isize;
        *self = Self { paced_index, follower_count, remaining_bytes };
    }

    /// Returns whether an append may start at entry `index`.
    pub fn allows(&self, index: u64) -> bool {
        index > self.paced_index || self.remaining_bytes > 0
    }

    pub fn record_append(&mut self, first_index: u64, byte_count: usize) {
        if first_index <= self.paced_index {
            self.remaining_bytes -= byte_count as isize;
        }
    }

    pub fn record_new_entry(&mut self, byte_count: usize) {
        self.remaining_bytes += (byte_count * self.follower_count * 3 / 2) as isize;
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
