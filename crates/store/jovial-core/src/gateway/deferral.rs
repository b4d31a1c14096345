//! Decides which empty appends and downgrades wait in order to share a commit's packets and sync.
//!
//! A gateway holds such a request until it has an urgent one for the same leader, and the leader
//! until the partition's next entry, unless its followers are distant. Those that a gateway has held together are merged by partition.
//! Only a gateway with many active clients defers anything. A client that it has only just answered
//! may be waiting for each answer in turn, and is never deferred.
//!
//! Each wait follows the interval between its node's rounds, so a node with CPU time to spare adds none.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_proto::data::DataRequest;
use jovial_types::NodeId;
use rustc_hash::FxHashSet;

use crate::{Caller, ConnectionId, Monotonic};

/// The longest wait at the gateway, and again at the leader.
const MAX_DEFERRAL: Duration = Duration::from_millis(25);
/// Below that limit, a wait lasts for this many rounds.
const ROUNDS_PER_DEFERRAL: u32 = 6;
/// A gateway is busy if it has answered this many clients within twice `MAX_DEFERRAL`.
const BUSY_CLIENT_COUNT: usize = 8;

#[derive(Default)]
pub struct Deferral {
    /// The connections that were answered last, each once, the latest at the back.
    answered: VecDeque<(ConnectionId, Monotonic)>,
    /// By leader, with the deadline of the first.
    held: BTreeMap<NodeId, (Monotonic, Vec<(Caller, DataRequest)>)>,
    /// The requests that a gateway has deferred and that have not joined a leader's queue yet.
    pub deferred_callers: FxHashSet<Caller>,
    /// Whether it defers the mutations of every client, even while it has few.
    pub is_forced: bool,
    /// That of the node's batch policy.
    pub round_interval: Duration,
}

impl Deferral {
    /// Returns the longest wait of a deferred request on this node.
    pub fn get_delay(&self) -> Duration {
        match self.is_forced {
            true => MAX_DEFERRAL,
            false => (self.round_interval * ROUNDS_PER_DEFERRAL).min(MAX_DEFERRAL),
        }
    }

    pub fn record_reply(&mut self, now: Monotonic, caller: Caller) {
        self.deferred_callers.remove(&caller);
        if caller.gateway.is_none() && caller.connection != ConnectionId::INTERNAL {
            self.answered.retain(|(connection, _)| *connection != caller.connection);
            self.answered.push_back((caller.connection, now));
            if self.answered.len() > BUSY_CLIENT_COUNT {
                self.answered.pop_front();
            }
        }
    }

    pub fn should_defer(&self, now: Monotonic, caller: Caller, request: &DataRequest) -> bool {
        let is_busy = || {
            self.answered.len() == BUSY_CLIENT_COUNT
                && now < self.answered[0].1 + 2 * MAX_DEFERRAL
                && self.answered.iter().all(|(connection, _)| *connection != caller.connection)
        };
        request.is_deferrable() && (self.is_forced || is_busy())
    }

    pub fn hold_request(
        &mut self,
        now: Monotonic,
        leader: NodeId,
        caller: Caller,
        request: DataRequest,
    ) {
        let deadline = now + self.get_delay();
        self.held.entry(leader).or_insert((deadline, Vec::new())).1.push((caller, request));
    }

    pub fn take_held(&mut self, leader: NodeId) -> Vec<(Caller, DataRequest)> {
        self.held.remove(&leader).unwrap_or_default().1
    }

    /// Returns the earliest deadline, and the leader whose requests have it.
    pub fn get_deadline(&self) -> Option<(Monotonic, NodeId)> {
        self.held.iter().map(|(leader, (deadline, _))| (*deadline, *leader)).min()
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::LeaseToken;
    use jovial_proto::data::{Append, Attempt, Mutation};
    use jovial_types::{GroupId, LeaseId, Timestamp};

    use super::*;

    #[test]
    fn hold_request_for_a_time_that_follows_the_round_interval() {
        for (round_millis, expected_millis) in [(0, 0), (1, 6), (4, 24), (50, 25)] {
            let round_interval = Duration::from_millis(round_millis);
            let mut deferral = Deferral { round_interval, ..Deferral::default() };
            let (caller, leader) = (Caller::new(ConnectionId(1), 1), NodeId(2));
            deferral.hold_request(Monotonic::ZERO, leader, caller, DataRequest::GetTimestamp);
            let expected = (Monotonic::from_millis(expected_millis), leader);
            assert_eq!(deferral.get_deadline(), Some(expected));
        }
    }

    #[test]
    fn defer_only_on_busy_gateway_and_never_a_caller_that_was_just_answered() {
        let lease_token =
            LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
        let attempt = Attempt { lease_token, sequence: 1, watermark: 0 };
        let mutation = Mutation::Append(Append::default());
        let append = DataRequest::Mutate { partition: GroupId(2), attempt, mutation };
        let create_caller = |connection| Caller::new(ConnectionId(connection), 1);
        let (mut deferral, now) = (Deferral::default(), Monotonic::ZERO);
        (0..100).for_each(|index| deferral.record_reply(now, create_caller(1 + index % 7)));
        assert!(!deferral.should_defer(now, create_caller(20), &append));
        deferral.record_reply(now, create_caller(8));
        assert!(deferral.should_defer(now, create_caller(20), &append));
        assert!(!deferral.should_defer(now, create_caller(20), &DataRequest::GetTimestamp));
        assert!(!deferral.should_defer(now, create_caller(8), &append));
        assert!(!deferral.should_defer(now + 2 * MAX_DEFERRAL, create_caller(20), &append));
    }
}
