//! The votes that a node has seen applied, on its own replicas or on others.
//!
//! Every participant's yes, or one no, fixes the outcome of a transaction. Its tables are then
//! *released*: their uppers may be announced above its proposal before the decision is logged. Reads
//! and queries for an upper still wait for the decision.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::{GroupId, Timestamp};
use rustc_hash::FxHashMap;

use crate::Monotonic;
use crate::partition::{Decision, TransactionId, Vote};

/// Forgetting a vote only delays an announcement until the decision is applied.
const RETENTION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
struct Tally {
    proposals: Vec<(GroupId, Timestamp)>,
    /// Known once a local replica has voted yes.
    participants: Vec<GroupId>,
    decision: Option<Decision>,
}

#[derive(Debug, Default)]
pub struct VoteTable {
    tallies: FxHashMap<TransactionId, Tally>,
    created_at: VecDeque<(Monotonic, TransactionId)>,
}

impl VoteTable {
    fn get_tally(&mut self, now: Monotonic, id: TransactionId) -> &mut Tally {
        self.tallies.entry(id).or_insert_with(|| {
            self.created_at.push_back((now, id));
            Tally::default()
        })
    }

    /// `participants` may be empty. Returns the decision and the known participants, if the outcome
    /// is fixed.
    pub fn record_vote(
        &mut self,
        now: Monotonic,
        (partition, id): (GroupId, TransactionId),
        vote: &Vote,
        participants: &[GroupId],
    ) -> Option<(Decision, Vec<GroupId>)> {
        let tally = self.get_tally(now, id);
        if tally.participants.is_empty() {
            tally.participants = participants.to_vec();
        }
        match *vote {
            Vote::Yes { proposal } if !tally.proposals.contains(&(partition, proposal)) => {
                tally.proposals.push((partition, proposal))
            }
            Vote::Yes { .. } => {}
            Vote::Committed(timestamp) => tally.decision = Some(Decision::Commit(timestamp)),
            Vote::No(_) => drop(tally.decision.get_or_insert(Decision::Abort)),
        }
        let has_voted =
            |participant: &GroupId| tally.proposals.iter().any(|it| it.0 == *participant);
        if !tally.participants.is_empty() && tally.participants.iter().all(has_voted) {
            let timestamp = tally.proposals.iter().map(|(_, proposal)| *proposal).max();
            tally.decision = tally.decision.or(timestamp.map(Decision::Commit));
        }
        Some((tally.decision?, tally.participants.clone()))
    }

    /// Records the decision of a coordinator, which has seen the votes.
    pub fn record_decision(&mut self, now: Monotonic, id: TransactionId, decision: Decision) {
        self.get_tally(now, id).decision = Some(decision);
    }

    pub fn is_released(&self, id: TransactionId) -> bool {
        self.tallies.get(&id).is_some_and(|tally| tally.decision.is_some())
    }

    pub fn expire(&mut self, now: Monotonic) {
        while let Some((_, id)) = self.created_at.pop_front_if(|(at, _)| now >= *at + RETENTION) {
            self.tallies.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::{Refusal, Rejection};
    use jovial_types::LeaseId;

    use super::*;

    const ID: TransactionId = TransactionId { lease: LeaseId(1), sequence: 1, digest: 0 };
    const PARTICIPANTS: [GroupId; 3] = [GroupId(2), GroupId(3), GroupId(4)];

    fn record(table: &mut VoteTable, index: usize, vote: Vote, is_local: bool) -> Option<Decision> {
        let participants = if is_local { &PARTICIPANTS[..] } else { &[] };
        let key = (PARTICIPANTS[index], ID);
        table.record_vote(Monotonic::ZERO, key, &vote, participants).map(|(decision, _)| decision)
    }

    #[test]
    fn release_only_with_the_yes_of_every_participant() {
        let (table, yes) = (&mut VoteTable::default(), |at| Vote::Yes { proposal: Timestamp(at) });
        for (index, proposal, is_local) in [(1, 9, false), (1, 9, false), (0, 5, true)] {
            assert_eq!(record(table, index, yes(proposal), is_local), None);
            assert!(!table.is_released(ID));
        }
        assert_eq!(record(table, 2, yes(7), false), Some(Decision::Commit(Timestamp(9))));
        assert!(table.is_released(ID));
    }

    #[test]
    fn release_with_one_no() {
        let no = Vote::No(Rejection::Refused(Refusal::Aborted));
        assert_eq!(record(&mut VoteTable::default(), 1, no, false), Some(Decision::Abort));
    }
}
