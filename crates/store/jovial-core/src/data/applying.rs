//! Acts on the results of a partition's committed entries, on a leader or a follower.
//!
//! A follower of three voters knows of a commit one message before its leader does. So any replica
//! answers the gateways that watch it, passes on votes, and announces frontiers.

use jovial_proto::Rejection;
use jovial_proto::data::DataResponse;
use jovial_types::{GroupId, NodeId, Timestamp};

use super::leader::Leader;
use super::load::LoadMeter;
use super::outbox::Outgoing;
use super::reads::Reads;
use super::{DataMessage, DataPlane};
use crate::Monotonic;
use crate::frontier::Announcer;
use crate::partition::{Applied, Command, Decision, Effect, Partition, TransactionId, Vote};
use crate::storage::StorageCommand;

pub struct PartitionReplica {
    pub state: Partition,
    pub applied_index: u64,
    /// The term of that entry, or 0 if it is that of a checkpoint.
    pub applied_term: u64,
    /// No erasure has covered what the replica has applied since then. `None` while it is empty.
    pub unerased_since: Option<Timestamp>,
    pub announcer: Announcer,
    pub reads: Reads,
    pub load: LoadMeter,
    pub leader: Option<Leader>,
}

impl PartitionReplica {
    pub fn new(state: Partition, applied_index: u64) -> Self {
        let (announcer, reads, load) = Default::default();
        let unerased_since = Some(state.closed()).filter(|closed| *closed > Timestamp::MIN);
        let (applied_term, leader) = (0, None);
        Self { state, applied_index, applied_term, unerased_since, announcer, reads, load, leader }
    }

    /// Returns the highest published timestamp at or below which no further command takes a stamp.
    pub fn get_revealed_closed(&self, published: Timestamp) -> Timestamp {
        match &self.leader {
            Some(leader) => leader.proposals.get_revealed_closed(&self.state, published),
            None => self.state.closed().min(published),
        }
    }

    /// Returns the command for the storage engine, if `effect` is one.
    pub fn handle_effect(&mut self, effect: Effect) -> Option<StorageCommand> {
        self.reads.handle_effect(&effect);
        match effect {
            Effect::Storage(command) => {
                if let Some(leader) = &mut self.leader {
                    if let StorageCommand::Write { collection, rows, .. } = &command {
                        leader.record_write(&self.state, *collection, rows.byte_count());
                    }
                    self.load.record_written_rows(&self.state, &command);
                }
                return Some(command);
            }
            Effect::TableWritten { collection, timestamp, .. } => {
                self.announcer.record_commit(collection, timestamp)
            }
            Effect::Appended(source) => self.announcer.record_append(&self.state, source),
            Effect::PlacementChanged(collection) => {
                self.announcer.record_placement(&self.state, collection)
            }
            Effect::SincesAdvanced => self.announcer.record_sinces(),
            Effect::Removed(_) | Effect::Arrived(_) | Effect::ReportChanged | Effect::Decided => {}
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_effect(&self.state, effect);
        }
        None
    }
}

/// Returns the attempt that `command` gives a result, and its participants.
pub fn get_attempt(command: &Command) -> Option<(TransactionId, &[GroupId])> {
    Some(match command {
        Command::Transaction(transaction) => (transaction.id(), &transaction.participants[..]),
        Command::Mutate(attempt, _) => (attempt.into(), &[][..]),
        Command::ForceVote { id, .. } | Command::RefuseVote { id, .. } => (*id, &[][..]),
        Command::MutateEach(members) => {
            (TransactionId::from_members(members.iter().map(|(attempt, _)| attempt))?, &[][..])
        }
        _ => return None,
    })
}

impl DataPlane {
    /// Tells those who are not the leader's caller. `Forgotten` speaks of one send, and is not for them.
    pub(super) fn pass_on_result(
        &mut self,
        now: Monotonic,
        (partition, closed): (GroupId, Timestamp),
        (id, participants): (TransactionId, &[GroupId]),
        applied: &Applied,
    ) {
        match applied {
            Applied::Outcome(Err(Rejection::Forgotten))
            | Applied::Vote(Vote::No(Rejection::Forgotten)) => {}
            Applied::Outcome(result) => {
                let build_result = || Some(result.clone().map(DataResponse::Outcome));
                self.answer_watcher(now, (partition, closed), id, build_result)
            }
            Applied::Each(results) => {
                let get_outcome = |applied: &Applied| match applied {
                    Applied::Outcome(Err(Rejection::Forgotten)) => None,
                    Applied::Outcome(result) => Some(result.clone()),
                    _ => None,
                };
                self.answer_watcher(now, (partition, closed), id, || {
                    let outcomes: Option<_> = results.iter().map(get_outcome).collect();
                    outcomes.map(|outcomes| Ok(DataResponse::Outcomes(outcomes)))
                })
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
            Applied::Blocked | Applied::Done => {}
        }
    }

    /// Replies to the gateway that watches `id`. If `build_result` returns `None`, only the leader replies.
    fn answer_watcher(
        &mut self,
        now: Monotonic,
        (partition, closed): (GroupId, Timestamp),
        id: TransactionId,
        build_result: impl FnOnce() -> Option<Result<DataResponse, Rejection>>,
    ) {
        if let Some((gateway, request_id)) = self.watches.remove(&(partition, id))
            && let Some(result) = build_result()
        {
            let reply = Outgoing::Message(gateway, DataMessage::Reply { request_id, result });
            self.outbox.send_when_published(now, closed, reply);
        }
    }

    /// Returns whether replicas learn an outcome from the votes, and not only from the decision. Between
    /// near nodes that is worth no packet, but on a grid the votes share those of the frontiers.
    fn shares_votes(&self) -> bool {
        self.link.timeline().is_distant() || !self.routes.grid().is_empty()
    }

    /// Lists the replicas of the other participants that have none of `partition`, and get its votes from this node.
    fn list_vote_recipients(&self, partition: GroupId, participants: &[GroupId]) -> Vec<NodeId> {
        if !self.shares_votes() {
            return Vec::new();
        }
        let is_distant = self.link.timeline().is_distant();
        let own = self.get_target_replicas(partition);
        let others = participants.iter().flat_map(|other| self.get_target_replicas(*other));
        let is_recipient = |node: &NodeId| {
            *node != self.node
                && !own.contains(node)
                && (is_distant || self.routes.is_neighbor(*node))
        };
        others.copied().filter(is_recipient).collect()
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
        let shares_votes = self.shares_votes();
        if let Some(replica) = self.partitions.get_mut(&partition) {
            let commit = match decision {
                Decision::Commit(timestamp) => Some(timestamp),
                Decision::Abort => None,
            };
            replica.announcer.record_release(&replica.state, id, commit);
            // The followers announce the commit once they have applied a stamp at or above it.
            if let Some((leader, timestamp)) = replica.leader.as_mut().zip(commit)
                && shares_votes
            {
                leader.proposals.require_stamp(timestamp);
            }
        }
    }
}
