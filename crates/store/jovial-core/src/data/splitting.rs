//! Splits a `DowngradeEach` into one *part* for each leader, and there into one command for each partition.
//!
//! An owner's holds span most partitions, and a request costs far more than the command that it carries.
//! So the gateway authorizes and answers one request, and each leader admits and answers one. A part takes
//! credits, is deferred and fails like any request of the same client.

use std::collections::BTreeMap;

use jovial_proto::Rejection;
use jovial_proto::data::{Attempt, DataRequest, DataResponse, Mutation};
use jovial_types::{GroupId, NodeId};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::DataPlane;
use super::merging::split_result;
use super::outbox::Outgoing;
use crate::partition::AttemptResult;
use crate::{Caller, ConnectionId, Monotonic, Now};

/// The request ids of parts are above those that a driver assigns.
const FIRST_PART_ID: u64 = 1 << 63;

/// The positions of a part's mutations in the request that was split.
type Indexes = SmallVec<[usize; 4]>;

#[derive(Debug)]
struct SplitRequest {
    caller: Caller,
    /// `Unknown` for each mutation whose part has no reply yet.
    results: Vec<AttemptResult>,
    pending_count: usize,
}

/// The requests that wait for the replies to their parts.
#[derive(Debug, Default)]
pub struct SplitRequests {
    id_count: u64,
    requests: FxHashMap<u64, SplitRequest>,
    /// By request id, with the key in `requests`.
    parts: FxHashMap<u64, (u64, Indexes)>,
}

impl SplitRequests {
    fn allocate_id(&mut self) -> u64 {
        self.id_count += 1;
        FIRST_PART_ID + self.id_count
    }

    /// Returns the key for `add_part`, which must be called for all `mutation_count` mutations.
    fn add_request(&mut self, caller: Caller, mutation_count: usize) -> u64 {
        let (key, results) = (self.allocate_id(), vec![Err(Rejection::Unknown); mutation_count]);
        self.requests.insert(key, SplitRequest { caller, results, pending_count: mutation_count });
        key
    }

    fn add_part(&mut self, key: u64, connection: ConnectionId, indexes: Indexes) -> Caller {
        let request_id = self.allocate_id();
        self.parts.insert(request_id, (key, indexes));
        Caller::new(connection, request_id)
    }

    pub fn is_part(caller: Caller) -> bool {
        caller.gateway.is_none() && caller.request_id >= FIRST_PART_ID
    }

    /// Records the reply to the part of `caller`. After the last one, returns the reply to their request.
    pub fn join_reply(
        &mut self,
        caller: Caller,
        result: Result<DataResponse, Rejection>,
    ) -> Option<Outgoing> {
        let (key, indexes) = self.parts.remove(&caller.request_id)?;
        let request = self.requests.get_mut(&key).expect("a request outlives its parts");
        match (&indexes[..], result) {
            ([index], Ok(DataResponse::Outcome(outcome))) => request.results[*index] = Ok(outcome),
            ([index], Err(rejection)) => request.results[*index] = Err(rejection),
            (_, result) => {
                for (index, result) in indexes.iter().zip(split_result(result, indexes.len())) {
                    request.results[*index] = result;
                }
            }
        }
        request.pending_count -= indexes.len();
        if request.pending_count > 0 {
            return None;
        }
        let SplitRequest { caller, results, .. } = self.requests.remove(&key)?;
        Some(Outgoing::Reply(caller, Ok(DataResponse::Outcomes(results))))
    }
}

impl DataPlane {
    /// Submits a client's request, which has at least one mutation, as one part for each leader.
    pub(super) fn split_by_leader(
        &mut self,
        now: Now,
        (caller, deadline): (Caller, Monotonic),
        attempt: Attempt,
        mutations: Vec<(GroupId, Mutation)>,
    ) {
        let key = self.splits.add_request(caller, mutations.len());
        let mut parts = BTreeMap::<Option<NodeId>, (Indexes, Vec<_>)>::new();
        for (index, (partition, mutation)) in mutations.into_iter().enumerate() {
            let (indexes, mutations) = parts.entry(self.find_leader_node(partition)).or_default();
            indexes.push(index);
            mutations.push((partition, mutation));
        }
        for (leader, (indexes, mut mutations)) in parts {
            let (part, group) =
                (self.splits.add_part(key, caller.connection, indexes), mutations[0].0);
            let request = match mutations.len() {
                1 => {
                    let (partition, mutation) = mutations.remove(0);
                    DataRequest::Mutate { partition, attempt, mutation }
                }
                _ => DataRequest::DowngradeEach { attempt, mutations },
            };
            let result = match leader {
                Some(_) => self.submit_request(now, (part, deadline), request),
                // The client then sends each mutation alone, and so waits for each election apart.
                None => Err(Rejection::NotLeader { group, leader: None }),
            };
            result.unwrap_or_else(|rejection| self.outbox.reject(part, rejection));
        }
    }

    /// Proposes each mutation of a part that has its floor. One that is not led here fails alone.
    pub(super) fn split_by_partition(
        &mut self,
        now: Monotonic,
        caller: Caller,
        attempt: Attempt,
        mutations: Vec<(GroupId, Mutation)>,
    ) {
        let key = self.splits.add_request(caller, mutations.len());
        let is_deferred = self.deferral.deferred_callers.remove(&caller);
        for (index, (partition, mutation)) in mutations.into_iter().enumerate() {
            let part = self.splits.add_part(key, ConnectionId::INTERNAL, smallvec![index]);
            self.deferral.deferred_callers.extend(is_deferred.then_some(part));
            self.check_capacity(partition, &attempt, Some(&mutation))
                .map_err(Rejection::Failed)
                .and_then(|()| self.submit_mutation(now, (part, partition), (attempt, mutation)))
                .unwrap_or_else(|rejection| self.outbox.reject(part, rejection));
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::data::Outcome;

    use super::*;

    #[test]
    fn answer_once_after_all_parts_with_each_result_at_its_index() {
        let (mut splits, caller) = (SplitRequests::default(), Caller::new(ConnectionId(7), 1));
        let key = splits.add_request(caller, 6);
        let [first, second, third, fourth] = [&[0, 4][..], &[1], &[2, 5], &[3]]
            .map(|indexes| splits.add_part(key, caller.connection, indexes.into()));
        assert!(SplitRequests::is_part(first) && !SplitRequests::is_part(caller));
        let (done, undeclared) = (Ok(Outcome::Done), Ok(Outcome::Undeclared));
        let not_leader = Rejection::NotLeader { group: GroupId(2), leader: None };
        for (part, result) in [
            (third, Err(not_leader.clone())),
            (first, Ok(DataResponse::Outcomes(vec![undeclared.clone(), done.clone()]))),
            (first, Err(Rejection::Unknown)),
            (fourth, Err(Rejection::Forgotten)),
        ] {
            assert!(splits.join_reply(part, result).is_none());
        }
        let reply = splits.join_reply(second, Ok(DataResponse::Outcome(Outcome::Done)));
        let Some(Outgoing::Reply(answered, Ok(DataResponse::Outcomes(results)))) = reply else {
            panic!("unexpected reply: {reply:?}");
        };
        let (not_leader, forgotten) = (Err(not_leader), Err(Rejection::Forgotten));
        let expected = [undeclared, done.clone(), not_leader.clone(), forgotten, done, not_leader];
        assert_eq!((answered, &results[..]), (caller, &expected[..]));
        assert!(splits.requests.is_empty() && splits.parts.is_empty());
    }
}
