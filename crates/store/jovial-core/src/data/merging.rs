//! Merges the deferred mutations of a gateway's clients into one request and one command for each partition.
//!
//! Each *member* keeps its attempt, and so has its own fence and its own outcome. The gateway has
//! authorized it and taken its credits before. The reply is split again, and a rejection of the merged
//! request holds for every member, so a client cannot tell whether its mutation was merged.

use std::time::Duration;

use jovial_link::MAX_SMALL_MESSAGE_BYTES;
use jovial_proto::data::{Attempt, DataRequest, DataResponse, Mutation, Outcome};
use jovial_proto::{CollectionTimes, Rejection};
use jovial_types::{Error, GroupId, NodeId};
use rustc_hash::FxHashMap;

use super::DataPlane;
use super::leader::Responder;
use super::outbox::Outgoing;
use super::requests::get_partition;
use crate::gateway::measure_encoded_bytes;
use crate::partition::{Applied, AttemptResult, Command, HoldSetId, Partition};
use crate::{Caller, ConnectionId, Monotonic, Now};

/// With its headers, a merged request is still a short message.
const MAX_MERGED_BYTES: usize = MAX_SMALL_MESSAGE_BYTES * 3 / 4;

/// How the leader answers one mutation.
#[derive(Debug)]
pub enum MemberResponder {
    Outcome,
    /// With the timestamps that the log does not get.
    Downgrade(HoldSetId, CollectionTimes),
    /// The member is not in the command.
    Failure(Box<Error>),
}

impl MemberResponder {
    /// Takes the member's result from those of its command.
    pub fn build_result(
        self,
        partition: &mut Partition,
        results: &mut impl Iterator<Item = Applied>,
    ) -> Result<Outcome, Rejection> {
        if let Self::Failure(error) = self {
            return Err(Rejection::Failed(*error));
        }
        match (self, results.next()) {
            (Self::Downgrade(set, sinces), Some(Applied::Done)) => {
                Ok(partition.downgrade_unlogged(set, &sinces))
            }
            (_, Some(Applied::Outcome(result))) => result,
            (_, applied) => {
                unreachable!("a deferrable mutation has an outcome: applied={applied:?}")
            }
        }
    }
}

/// Returns the result of each of the `member_count` mutations of a request that had `result`.
pub(super) fn split_result(
    result: Result<DataResponse, Rejection>,
    member_count: usize,
) -> Vec<AttemptResult> {
    match result {
        Ok(DataResponse::Outcomes(results)) if results.len() == member_count => results,
        // These would speak of an attempt, which only its own result may do.
        Ok(_) | Err(Rejection::Refused(_) | Rejection::Forgotten) => {
            vec![Err(Rejection::Unknown); member_count]
        }
        Err(rejection) => vec![Err(rejection); member_count],
    }
}

/// The merged requests that have no reply yet. Their callers have `ConnectionId::INTERNAL`.
#[derive(Debug, Default)]
pub struct MergedRequests {
    last_request_id: u64,
    /// By request id.
    members: FxHashMap<u64, Vec<Caller>>,
}

impl MergedRequests {
    /// Returns requests that replace `held`. Those of a partition keep their order.
    fn merge_requests(
        &mut self,
        mut held: Vec<(Caller, DataRequest)>,
    ) -> Vec<(Caller, DataRequest)> {
        held.sort_by_key(|(_, request)| get_partition(request));
        let (mut held, mut merged) = (held.into_iter().peekable(), Vec::new());
        while let Some(first) = held.next() {
            let get_merged_partition = |request: &DataRequest| match request {
                DataRequest::Mutate { partition, .. } => Some(*partition),
                _ => None,
            };
            let partition = get_merged_partition(&first.1);
            let is_mergeable =
                |request: &_| partition.is_some() && get_merged_partition(request) == partition;
            if !held.peek().is_some_and(|(_, request)| is_mergeable(request)) {
                merged.push(first);
                continue;
            }
            let mut byte_count = measure_encoded_bytes(&first.1);
            let mut fits = |(_, request): &(Caller, DataRequest)| {
                is_mergeable(request) && {
                    byte_count += measure_encoded_bytes(request);
                    byte_count <= MAX_MERGED_BYTES
                }
            };
            merged.push(match (partition, held.next_if(&mut fits)) {
                (Some(partition), Some(second)) => {
                    let others = std::iter::from_fn(|| held.next_if(&mut fits));
                    self.add_request(partition, [first, second].into_iter().chain(others))
                }
                _ => first,
            });
        }
        merged
    }

    fn add_request(
        &mut self,
        partition: GroupId,
        members: impl Iterator<Item = (Caller, DataRequest)>,
    ) -> (Caller, DataRequest) {
        let split_member = |(caller, request)| match request {
            DataRequest::Mutate { attempt, mutation, .. } => (caller, (attempt, mutation)),
            request => unreachable!("only a mutation is deferred: request={request:?}"),
        };
        let (callers, mutations) = members.map(split_member).unzip();
        self.last_request_id += 1;
        self.members.insert(self.last_request_id, callers);
        let caller = Caller::new(ConnectionId::INTERNAL, self.last_request_id);
        (caller, DataRequest::MutateEach { partition, mutations })
    }

    /// Returns the reply to each member of the merged request of `caller`.
    pub fn split_reply(
        &mut self,
        caller: Caller,
        result: Result<DataResponse, Rejection>,
    ) -> impl Iterator<Item = Outgoing> + use<> {
        let callers = self.members.remove(&caller.request_id).unwrap_or_default();
        let results = split_result(result, callers.len()).into_iter();
        let results = results.map(|result| result.map(DataResponse::Outcome));
        callers.into_iter().zip(results).map(|(caller, result)| Outgoing::Reply(caller, result))
    }
}

impl DataPlane {
    /// For the simulator, whose few clients would otherwise never be merged. See `journal/advances.md`.
    pub fn set_forced_deferral(&mut self, is_forced: bool) {
        self.deferral.is_forced = is_forced;
    }

    /// Sets the interval between the driver's rounds, from which the wait of a deferred request follows.
    pub fn set_round_interval(&mut self, round_interval: Duration) {
        self.deferral.round_interval = round_interval;
    }

    pub(super) fn send_held_requests(&mut self, now: Now, leader: NodeId) {
        for (caller, request) in self.merged.merge_requests(self.deferral.take_held(leader)) {
            self.deferral.deferred_callers.insert(caller);
            if let Err(rejection) = self.send_request(now, caller, leader, request) {
                self.outbox.reject(caller, rejection);
            }
        }
    }

    /// Returns what the log gets of `mutation`, which is nothing if it stays with the leader.
    fn split_mutation(
        &self,
        partition: GroupId,
        attempt: &Attempt,
        mutation: Mutation,
    ) -> (Option<Mutation>, MemberResponder) {
        let replica = self.partitions.get(&partition);
        match mutation {
            Mutation::DowngradeHoldsUnlogged { hold, sinces }
                if replica.is_some_and(|it| it.state.is_below_source_uppers(&sinces)) =>
            {
                (None, MemberResponder::Downgrade((attempt.lease_token.lease, hold), sinces))
            }
            mutation => (Some(mutation), MemberResponder::Outcome),
        }
    }

    /// Returns whether a read waits for a source that `mutation` advances.
    fn is_awaited(&self, partition: GroupId, mutation: &Mutation) -> bool {
        let Some(replica) = self.partitions.get(&partition) else { return false };
        let has_reader = |source| replica.reads.has_parked_on(source);
        match mutation {
            Mutation::Append(append) => has_reader(append.collection),
            Mutation::AdvanceSources(advances) => advances.iter().any(|it| has_reader(it.source)),
            _ => false,
        }
    }

    /// Proposes a `Mutate` that has its floor.
    pub(super) fn submit_mutation(
        &mut self,
        now: Monotonic,
        (caller, partition): (Caller, GroupId),
        (attempt, mutation): (Attempt, Mutation),
    ) -> Result<(), Rejection> {
        let is_awaited = self.is_awaited(partition, &mutation);
        let (logged, responder) = self.split_mutation(partition, &attempt, mutation);
        let command =
            logged.map_or(Command::AdmitDowngrade(attempt), |it| Command::Mutate(attempt, it));
        let responder = match responder {
            MemberResponder::Downgrade(set, sinces) => Responder::Downgrade(caller, set, sinces),
            _ => Responder::Outcome(caller),
        };
        self.submit_or_defer(now, (caller, partition), is_awaited, (command, responder))
    }

    /// Proposes a `MutateEach` that has its floor. A member that is over a limit fails alone.
    pub(super) fn submit_mutations(
        &mut self,
        now: Monotonic,
        (caller, partition): (Caller, GroupId),
        mutations: Vec<(Attempt, Mutation)>,
    ) -> Result<(), Rejection> {
        let is_awaited = mutations.iter().any(|(_, it)| self.is_awaited(partition, it));
        let mut members = Vec::with_capacity(mutations.len());
        let mut submit_member = |(attempt, mutation)| {
            if let Err(error) = self.check_capacity(partition, &attempt, Some(&mutation)) {
                return MemberResponder::Failure(Box::new(error));
            }
            let (logged, responder) = self.split_mutation(partition, &attempt, mutation);
            members.push((attempt, logged));
            responder
        };
        let responders = mutations.into_iter().map(&mut submit_member).collect();
        let proposal = (Command::MutateEach(members), Responder::Each(caller, responders));
        self.submit_or_defer(now, (caller, partition), is_awaited, proposal)
    }

    fn submit_or_defer(
        &mut self,
        now: Monotonic,
        (caller, partition): (Caller, GroupId),
        is_awaited: bool,
        (command, responder): (Command, Responder),
    ) -> Result<(), Rejection> {
        // Between zones a writer's next append already waits for round trips behind its advance.
        let is_deferred =
            self.deferral.deferred_callers.remove(&caller) && !self.link.timeline().is_distant();
        let deadline = now + self.deferral.get_delay();
        let proposals = &mut self.get_leader(partition)?.proposals;
        if is_deferred && !is_awaited {
            proposals.submit_deferred(deadline, command, responder);
        } else {
            proposals.submit_command(command, responder);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::LeaseToken;
    use jovial_types::{CollectionId, LeaseId, Timestamp};

    use super::*;

    /// Each of `requests` is a partition and a number of collections. Its index is its connection and lease.
    fn build_held(requests: &[(u32, u32)]) -> Vec<(Caller, DataRequest)> {
        let build_request = |(&(partition, collection_count), index): (&(u32, u32), u64)| {
            let lease_token =
                LeaseToken { lease: LeaseId(index), expiry: Timestamp::MAX, signature: [0; 16] };
            let request = DataRequest::Mutate {
                partition: GroupId(partition),
                attempt: Attempt { lease_token, sequence: 1, watermark: 0 },
                mutation: Mutation::ReleaseHolds {
                    hold: 1,
                    collections: (0..collection_count).map(CollectionId).collect(),
                },
            };
            (Caller::new(ConnectionId(index), 1), request)
        };
        requests.iter().zip(1..).map(build_request).collect()
    }

    fn list_leases(request: &DataRequest) -> Vec<u64> {
        match request {
            DataRequest::MutateEach { mutations, .. } => {
                mutations.iter().map(|(attempt, _)| attempt.lease_token.lease.0).collect()
            }
            DataRequest::Mutate { attempt, .. } => vec![attempt.lease_token.lease.0],
            request => panic!("unexpected request: {request:?}"),
        }
    }

    #[test]
    fn merge_by_partition_in_order_up_to_size_limit() {
        let held = build_held(&[(3, 1), (2, 1), (3, 1), (4, 1), (3, 8000), (2, 1), (3, 1), (3, 1)]);
        let merged = MergedRequests::default().merge_requests(held);
        let leases = Vec::from_iter(merged.iter().map(|(_, request)| list_leases(request)));
        assert_eq!(leases, [&[2, 6][..], &[1, 3], &[5], &[7, 8], &[4]]);
        let connections = merged.iter().map(|(caller, _)| caller.connection.0);
        assert_eq!(Vec::from_iter(connections), [0, 0, 5, 0, 4]);
    }

    #[test]
    fn give_each_member_its_own_result_or_the_common_rejection() {
        let (done, forgotten, unknown) =
            (Ok(Outcome::Done), Err(Rejection::Forgotten), Err(Rejection::Unknown));
        let not_leader = Rejection::NotLeader { group: GroupId(2), leader: None };
        for (result, expected) in [
            (
                Ok(DataResponse::Outcomes(vec![forgotten.clone(), done.clone()])),
                [forgotten, done.clone()],
            ),
            (Err(not_leader.clone()), [Err(not_leader.clone()), Err(not_leader)]),
            (Ok(DataResponse::Outcomes(vec![done])), [unknown.clone(), unknown.clone()]),
            (Err(Rejection::Forgotten), [unknown.clone(), unknown]),
        ] {
            let mut requests = MergedRequests::default();
            let (caller, _) = requests.merge_requests(build_held(&[(2, 1), (2, 1)])).remove(0);
            let replies = requests.split_reply(caller, result).map(|reply| match reply {
                Outgoing::Reply(caller, Ok(DataResponse::Outcome(outcome))) => {
                    (caller.connection.0, Ok(outcome))
                }
                Outgoing::Reply(caller, Err(rejection)) => (caller.connection.0, Err(rejection)),
                other => panic!("unexpected reply: {other:?}"),
            });
            assert_eq!(Vec::from_iter(replies), Vec::from_iter((1..).zip(expected)));
        }
    }
}
