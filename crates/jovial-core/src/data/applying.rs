//! Applies a partition's committed entries, on a leader or a follower, and acts on their results.
//!
//! A follower of three voters knows of a commit one message before its leader does. So any replica
//! answers the gateways that watch it, passes on votes, and announces frontiers.

use bytes::Bytes;
use jovial_proto::Rejection;
use jovial_proto::data::DataResponse;
use jovial_types::{GroupId, NodeId, Timestamp};

use super::leader::Leader;
use super::load::LoadMeter;
use super::outbox::Outgoing;
use super::reads::Reads;
use super::{DataMessage, DataPlane, create_context};
use crate::frontier::Announcer;
use crate::partition::{Applied, Command, Decision, Effect, Entry, Partition, TransactionId, Vote};
use crate::replica::Position;
use crate::storage::StorageCommand;
use crate::{Monotonic, Now, Output};

pub struct PartitionReplica {
    pub state: Partition,
    pub applied_index: u64,
    /// The term of that entry, or 0 if it is that of a checkpoint.
    pub applied_term: u64,
    pub announcer: Announcer,
    pub reads: Reads,
    pub load: LoadMeter,
    pub leader: Option<Leader>,
}

impl PartitionReplica {
    pub fn new(state: Partition, applied_index: u64) -> Self {
        let (announcer, reads, load) = Default::default();
        Self { state, applied_index, applied_term: 0, announcer, reads, load, leader: None }
    }

    /// Returns the highest published timestamp at or below which no further command takes a stamp.
    pub fn get_revealed_closed(&self, published: Timestamp) -> Timestamp {
        match &self.leader {
            Some(leader) => leader.proposals.get_revealed_closed(&self.state, published),
            None => self.state.closed().min(published),
        }
    }

    fn handle_effect(&mut self, group: GroupId, effect: Effect, outputs: &mut Vec<Output>) {
        self.reads.handle_effect(&effect);
        match effect {
            Effect::Storage(command) => {
                if let (Some(leader), StorageCommand::Write { collection, rows, .. }) =
                    (&mut self.leader, &command)
                {
                    leader.record_write(&self.state, *collection, rows.byte_count());
                }
                return outputs.push(Output::Storage { group, command });
            }
            Effect::TableWritten { collection, timestamp, .. } => {
                self.announcer.record_commit(collection, timestamp)
            }
            Effect::Appended(source) => self.announcer.record_append(&self.state, source),
            Effect::PlacementChanged(collection) => {
                self.announcer.record_placement(&self.state, collection)
            }
            Effect::SincesAdvanced => self.announcer.record_sinces(),
            Effect::Removed(_) | Effect::Arrived | Effect::ReportChanged | Effect::Decided => {}
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_effect(&self.state, effect);
        }
    }
}

impl DataPlane {
    pub(super) fn apply_entry(
        &mut self,
        now: Now,
        (group, Position { term, index }): (GroupId, Position),
        data: &Bytes,
        outputs: &mut Vec<Output>,
    ) {
        let replica = self.partitions.get_mut(&group).expect("a replica is restored first");
        (replica.applied_index, replica.applied_term) = (index, term);
        let (entry, responders) = match &mut replica.leader {
            Some(leader) => leader.proposals.take_committed(index),
            None => (Entry::decode(data), Vec::new()),
        };
        let (mut effects, mut results) = (Vec::new(), Vec::with_capacity(entry.commands.len()));
        replica.state.apply_entry(&entry, &mut effects, |applied| results.push(applied));
        jovial_proto::hops::trace_index("applied", group, index);
        let closed = replica.state.closed();
        for (command, applied) in entry.commands.iter().zip(&results) {
            self.pass_on_result(now.monotonic, (group, closed), command, applied);
        }
        if effects.iter().any(|effect| matches!(effect, Effect::SincesAdvanced)) {
            self.request_watched_sinces(group);
        }
        let replica = self.partitions.get_mut(&group).expect("the replica was found above");
        if let Some(leader) = &mut replica.leader {
            entry.commands.iter().for_each(|command| replica.load.record_command(command));
            let (state, applied) =
                ((self.link.catalog(), &replica.state), entry.commands.iter().zip(&results));
            self.admission.debit_entry(now.monotonic, state, applied, &effects);
            let mut context = create_context(now, &self.link, &mut self.outbox, outputs);
            leader.proposals.answer_entry(
                &mut context,
                group,
                &mut replica.state,
                entry,
                responders,
                results,
            );
        }
        effects.into_iter().for_each(|effect| replica.handle_effect(group, effect, outputs));
        if let Some(leader) = &mut replica.leader {
            leader.proposals.answer_grants(now.monotonic, &replica.state, &mut self.outbox);
        }
    }

    /// Tells those who are not the leader's caller. `Forgotten` speaks of one send, and is not for them.
    fn pass_on_result(
        &mut self,
        now: Monotonic,
        (partition, closed): (GroupId, Timestamp),
        command: &Command,
        applied: &Applied,
    ) {
        let (id, participants) = match command {
            Command::Transaction(transaction) => (transaction.id(), &transaction.participants[..]),
            Command::Mutate(attempt, _) => (attempt.into(), &[][..]),
            Command::ForceVote { id, .. } | Command::RefuseVote { id, .. } => (*id, &[][..]),
            _ => return,
        };
        match applied {
            Applied::Outcome(Err(Rejection::Forgotten))
            | Applied::Vote(Vote::No(Rejection::Forgotten)) => {}
            Applied::Outcome(result) => {
                if let Some((gateway, request_id)) = self.watches.remove(&(partition, id)) {
                    let result = result.clone().map(DataResponse::Outcome);
                    let reply =
                        Outgoing::Message(gateway, DataMessage::Reply { request_id, result });
                    self.outbox.send_when_published(now, closed, reply);
                }
            }
            Applied::Vote(vote) => {
                self.record_vote(now, (partition, id), vote, participants);
                let mut recipients = self.list_vote_recipients(partition, participants);
                recipients
                    .extend(self.watches.remove(&(partition, id)).map(|(gateway, _)| gateway));
                recipients.sort_unstable();
                recipients.dedup();
                for node in recipients {
                    let message = DataMessage::Vote { partition, id, vote: vote.clone() };
                    self.outbox.send_when_published(now, closed, Outgoing::Message(node, message));
                }
            }
            Applied::Blocked | Applied::Done | Applied::Each(_) => {}
        }
    }

    /// Lists the replicas of the other participants that have none of `partition`. Where packets cost
    /// more than a round trip, they learn the outcome from the decision instead.
    fn list_vote_recipients(&self, partition: GroupId, participants: &[GroupId]) -> Vec<NodeId> {
        if !self.link.timeline().is_distant() {
            return Vec::new();
        }
        let own = self.get_target_replicas(partition);
        let others = participants.iter().flat_map(|other| self.get_target_replicas(*other));
        others.copied().filter(|node| *node != self.node && !own.contains(node)).collect()
    }

    pub(super) fn record_vote(
        &mut self,
        now: Monotonic,
        key @ (_, id): (GroupId, TransactionId),
        vote: &Vote,
        participants: &[GroupId],
    ) {
        if let Some((decision, participants)) = self.votes.record_vote(now, key, vote, participants)
        {
            participants
                .into_iter()
                .for_each(|partition| self.release_tables(partition, id, decision));
        }
    }

    pub(super) fn release_tables(
        &mut self,
        partition: GroupId,
        id: TransactionId,
        decision: Decision,
    ) {
        if let Some(replica) = self.partitions.get_mut(&partition) {
            let commit = match decision {
                Decision::Commit(timestamp) => Some(timestamp),
                Decision::Abort => None,
            };
            replica.announcer.record_release(&replica.state, id, commit);
            // The followers announce the commit once they have applied a stamp at or above it.
            if let Some((leader, timestamp)) = replica.leader.as_mut().zip(commit)
                && self.link.timeline().is_distant()
            {
                leader.proposals.require_stamp(timestamp);
            }
        }
    }
}
