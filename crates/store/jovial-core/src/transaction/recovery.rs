//! Notices transactions whose coordinator has gone silent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_types::Timestamp;

use super::{Coordinator, CoordinatorAction};
use crate::Monotonic;
use crate::partition::{Partition, TransactionId};

/// How long a participant waits to be told that a commit is settled before it asks.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Dates votes and commits by samples of the closed timestamp against the monotonic clock, so a
/// timeline that jumps or stands still does not affect the timeouts.
#[derive(Debug)]
pub struct RecoveryTimer {
    samples: VecDeque<(Monotonic, Timestamp)>,
    /// What an earlier leader left undecided has waited through the election already.
    inherited_closed: Timestamp,
    /// When the coordinator of each transaction last said that it waits for a large part.
    postponements: BTreeMap<TransactionId, Monotonic>,
}

impl RecoveryTimer {
    pub fn new(now: Monotonic, partition: &Partition) -> Self {
        Self {
            samples: [(now, partition.closed())].into(),
            inherited_closed: partition.closed(),
            postponements: BTreeMap::new(),
        }
    }

    /// Restarts the recovery timeout of transaction `id`.
    pub fn postpone_recovery(&mut self, now: Monotonic, id: TransactionId) {
        self.postponements.insert(id, now);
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
        coordinator: &mut Coordinator,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        self.samples.push_back((now, partition.closed()));
        let recovery_timeout = coordinator.get_recovery_timeout(now);
        let max_age = SETTLE_TIMEOUT.max(recovery_timeout);
        while self.samples.get(1).is_some_and(|(sampled_at, _)| *sampled_at + max_age <= now) {
            self.inherited_closed = self.samples.pop_front().expect("there are two samples").1;
        }
        let overdue_through = self.find_closed_before(now, recovery_timeout);
        self.postponements.retain(|_, postponed_at| now < *postponed_at + recovery_timeout);
        for undecided in
            partition.undecided().values().filter(|undecided| undecided.proposal <= overdue_through)
        {
            if !self.postponements.contains_key(&undecided.transaction.id()) {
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
