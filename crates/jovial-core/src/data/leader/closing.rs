//! Closes timestamps, and announces decisions, ahead of the log.
//!
//! **Closing.** A leader stamps each entry above everything that is published. So a published
//! timestamp is closed as soon as the entries in flight below it are applied, if no successor stamps
//! below it either. To ensure that without a quorum or a clock, a leader closes at most
//! [`CLOSING_MARGIN`] above the logged closed timestamp, and its successor starts above that margin.
//!
//! **Decisions.** The votes fix a transaction's outcome, so its tables' uppers are announced once
//! its decision is proposed. Reads still wait until it is applied. A successor may find the
//! transaction undecided, and must not report the lower upper: see [`InheritedVotes`].
//!
//! `journal/commit-protocol.md` has the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_types::{CollectionId, Timestamp};

use crate::Monotonic;
use crate::partition::{Command, Decision, Entry, Partition, TransactionId};

/// A larger margin saves more entries on quiet partitions, and delays a planned change of leader by
/// as much. It is part of the protocol: a successor's must be at least its predecessors'.
pub const CLOSING_MARGIN: Duration = Duration::from_millis(20);

/// Returns the highest published timestamp at or below which no further command takes a stamp.
/// `oldest_in_flight` is the leader's first entry that is not applied.
pub fn get_revealed_closed(
    partition: &Partition,
    oldest_in_flight: Option<&Entry>,
    published: Timestamp,
) -> Timestamp {
    let below_in_flight = oldest_in_flight.map_or(Timestamp::MAX, |entry| entry.stamp.previous());
    below_in_flight.clamp(partition.closed(), partition.closed() + CLOSING_MARGIN).min(published)
}

/// Keeps a new leader's stamps above what its predecessors may have closed.
#[derive(Debug)]
pub struct StartBarrier {
    first_stamp: Timestamp,
    opens_at: Option<Monotonic>,
}

impl StartBarrier {
    pub fn new(closed: Timestamp) -> Self {
        Self { first_stamp: (closed + CLOSING_MARGIN).next(), opens_at: None }
    }

    pub fn first_stamp(&self) -> Timestamp {
        self.first_stamp
    }

    /// Returns when the leader may propose, unless it may now. If it did not wait for the present to
    /// reach `first_stamp`, every change of leader would push the timeline ahead of the clocks.
    pub fn get_opening_time(&mut self, now: Monotonic, present: Timestamp) -> Option<Monotonic> {
        let delay = self.first_stamp.duration_since(present).min(CLOSING_MARGIN);
        Some(*self.opens_at.get_or_insert(now + delay)).filter(|opens_at| now < *opens_at)
    }
}

/// The decisions that are in flight, on transactions that are undecided in the applied state.
#[derive(Debug, Default)]
pub struct ProposedDecisions {
    decisions: BTreeSet<TransactionId>,
    /// The tables and timestamps of the commits that `take_commits` has not returned.
    new_commits: Vec<(CollectionId, Timestamp)>,
}

fn iter_decisions(entry: &Entry) -> impl Iterator<Item = (TransactionId, Decision)> {
    entry.commands.iter().filter_map(|command| match command {
        Command::Decide { id, decision } => Some((*id, *decision)),
        _ => None,
    })
}

impl ProposedDecisions {
    pub fn record_proposed(&mut self, partition: &Partition, entry: &Entry) {
        for (id, decision) in iter_decisions(entry) {
            if partition.undecided().contains_key(&id)
                && self.decisions.insert(id)
                && let Decision::Commit(timestamp) = decision
            {
                let tables = partition.iter_undecided_tables(id);
                self.new_commits.extend(tables.map(|table| (table, timestamp)));
            }
        }
    }

    pub fn record_committed(&mut self, entry: &Entry) {
        for (id, _) in iter_decisions(entry) {
            self.decisions.remove(&id);
        }
    }

    pub fn contains(&self, id: TransactionId) -> bool {
        self.decisions.contains(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.decisions.is_empty()
    }

    pub fn take_commits(&mut self) -> Vec<(CollectionId, Timestamp)> {
        std::mem::take(&mut self.new_commits)
    }
}

/// The transactions that were undecided when the leadership began. A predecessor may have announced
/// an upper above their proposals.
#[derive(Debug)]
pub struct InheritedVotes(Vec<TransactionId>);

impl InheritedVotes {
    pub fn new(partition: &Partition) -> Self {
        Self(partition.undecided().keys().copied().collect())
    }

    /// Refuses if the upper of one of `collections` may be below one that was announced.
    pub fn check_uppers(
        &mut self,
        partition: &Partition,
        collections: &[CollectionId],
    ) -> Result<(), Rejection> {
        self.0.retain(|id| partition.undecided().contains_key(id));
        for id in &self.0 {
            let mut tables = partition.iter_undecided_tables(*id);
            if let Some(table) = tables.find(|table| collections.contains(table)) {
                let participants = &partition.undecided()[id].transaction.participants;
                let participants: Vec<_> = participants.iter().map(|group| group.0).collect();
                let reason = format!(
                    "a new leader is recovering the outcome of a transaction on table {table}: lease={}, participants={participants:?}",
                    id.lease
                );
                return Err(Rejection::NotReady { reason });
            }
        }
        Ok(())
    }
}
