//! Notices transactions whose coordinator has gone silent.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::Timestamp;

use super::{Coordinator, CoordinatorAction};
use crate::Monotonic;
use crate::partition::Partition;
use crate::routing::is_large_message;

/// How long a participant waits to be told that a commit is settled before it asks.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The recovery timeout of a large transaction while links are busy. Its other parts are probably on
/// their way, and after an abort all would be sent again.
const BUSY_RECOVERY_TIMEOUT: Duration = Duration::from_secs(4);

/// Dates votes and commits by samples of the closed timestamp against the monotonic clock, so a
/// timeline that jumps or stands still does not affect the timeouts.
#[derive(Debug)]
pub struct RecoveryTimer {
    samples: VecDeque<(Monotonic, Timestamp)>,
    /// What an earlier leader left undecided has waited through the election already.
    inherited_closed: Timestamp,
}

impl RecoveryTimer {
    pub fn new(now: Monotonic, partition: &Partition) -> Self {
        Self { samples: [(now, partition.closed())].into(), inherited_closed: partition.closed() }
    }

    /// Returns a timestamp that was closed at least `age` ago.
    fn find_closed_before(&self, now: Monotonic, age: Duration) -> Timestamp {
        let sample = self.samples.iter().rev().find(|(sampled_at, _)| *sampled_at + age <= now);
        sample.map_or(self.inherited_closed, |(_, closed)| *closed)
    }

    /// Starts a coordinator for each overdue transaction that has none on this node.
    pub fn start_overdue(
        &mut self,
        now: Monotonic,
        partition: &Partition,
        is_link_busy: bool,
        coordinator: &mut Coordinator,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        self.samples.push_back((now, partition.closed()));
        let recovery_timeout = coordinator.get_recovery_timeout(now);
        let max_age = SETTLE_TIMEOUT.max(recovery_timeout).max(BUSY_RECOVERY_TIMEOUT);
        while self.samples.get(1).is_some_and(|(sampled_at, _)| *sampled_at + max_age <= now) {
            self.inherited_closed = self.samples.pop_front().expect("there are two samples").1;
        }
        let overdue_through = self.find_closed_before(now, recovery_timeout);
        let busy_overdue_through = self.find_closed_before(now, BUSY_RECOVERY_TIMEOUT);
        for undecided in
            partition.undecided().values().filter(|undecided| undecided.proposal <= overdue_through)
        {
            let is_in_transit = is_link_busy
                && undecided.proposal > busy_overdue_through
                && is_large_message(&undecided.transaction);
            if !is_in_transit {
                coordinator.start_recovery(now, &undecided.transaction, actions);
            }
        }
        let overdue_through = self.find_closed_before(now, SETTLE_TIMEOUT);
        for (id, unsettled) in partition
            .unsettled()
            .iter()
            .filter(|(_, unsettled)| unsettled.timestamp <= overdue_through)
        {
            coordinator.start_settlement(
                now,
                *id,
                unsettled.timestamp,
                &unsettled.participants,
                actions,
            );
        }
    }
}
