//! Finds the tables that may have one part of a transaction whose other part a forced recovery lost.
//!
//! Each table remembers its latest commit with each other partition, and each partition the intervals
//! that it has lost. A vote is logged at or below its commit timestamp, so a partition has its part of
//! every commit below such an interval.

use jovial_proto::admin::{LostInterval, SharedCommit};
use jovial_types::{CollectionKind, GroupId, Timestamp};

use super::undecided::iter_written;
use super::{Collection, Partition, Rules, Transaction};

impl Collection {
    pub(super) fn record_shared_commit(
        &mut self,
        rules: Rules,
        other: GroupId,
        timestamp: Timestamp,
    ) {
        if rules >= Rules::Version3 && self.kind == CollectionKind::Table {
            let latest = self.shared_commits.entry(other).or_default();
            *latest = timestamp.max(*latest);
        }
    }
}

impl Partition {
    pub(super) fn record_shared_commit(&mut self, transaction: &Transaction, timestamp: Timestamp) {
        for table in iter_written(&transaction.part) {
            let Some(state) = self.collections.get_mut(&table) else { continue };
            let participants = transaction.participants.iter();
            for other in participants.filter(|it| **it != transaction.part.partition) {
                state.record_shared_commit(self.rules, *other, timestamp);
            }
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

    /// Lists the intervals that this `partition` has lost. Returns `None` until the leader of `term`
    /// has applied its first entry, which may add one.
    pub fn list_lost_intervals(&self, partition: GroupId, term: u64) -> Option<Vec<LostInterval>> {
        let intervals = self.lost_intervals.iter();
        (!self.has_unmarked_loss(term)).then(|| {
            intervals.map(|&(start, end)| LostInterval { partition, start, end }).collect()
        })
    }

    /// Lists the latest commits of the live tables with each partition of `intervals`, from its
    /// interval's start on. Returns `None` while an undecided transaction may commit in an interval.
    pub fn list_shared_commits(&self, intervals: &[LostInterval]) -> Option<Vec<SharedCommit>> {
        let mut commits = Vec::new();
        for &interval in intervals {
            if self.undecided().values().any(|it| {
                it.proposal < interval.end
                    && it.transaction.participants.contains(&interval.partition)
            }) {
                return None;
            }
            let live = self.collections.iter().filter(|(_, state)| !state.is_dropped());
            commits.extend(live.filter_map(|(_, state)| {
                let timestamp = *state.shared_commits.get(&interval.partition)?;
                (timestamp >= interval.start).then(|| SharedCommit {
                    table: state.name.to_string(),
                    timestamp,
                    interval,
                })
            }));
        }
        Some(commits)
    }
}
