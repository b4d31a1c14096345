//! Lets a follower read ahead of its log, as its leader does.
//!
//! The leader *promises* that no entry after its last one takes a stamp at or below some timestamp,
//! which is within `CLOSING_MARGIN` of that entry's stamp. Once the follower has applied that entry,
//! it is committed, so every successor starts above the margin too. Between zones, a read of the
//! present asks for a promise while its floor is being read, and takes one round trip in all.

use std::collections::{BTreeMap, VecDeque};

use jovial_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::replica::Position;

/// A follower that is further behind its leader drops the oldest.
const MAX_PENDING_PROMISE_COUNT: usize = 256;

/// No entry after `entry` takes a stamp at or below `closed`, if `entry` is committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Promise {
    pub entry: Position,
    pub closed: Timestamp,
}

/// A follower's side.
#[derive(Debug, Default)]
pub struct Promises {
    /// Those whose entry is not applied yet, in order of arrival.
    pending: VecDeque<Promise>,
    closed: Timestamp,
    /// The highest timestamp that was requested or promised.
    requested: Timestamp,
}

impl Promises {
    pub fn add_promise(&mut self, promise: Promise) {
        if self.pending.len() == MAX_PENDING_PROMISE_COUNT {
            self.pending.pop_front();
        }
        self.requested = self.requested.max(promise.closed);
        self.pending.push_back(promise);
    }

    /// Returns a timestamp at or below which no entry after `applied` takes a stamp.
    pub fn get_closed(&mut self, applied: Position) -> Timestamp {
        while let Some(promise) = self.pending.pop_front_if(|it| it.entry <= applied) {
            // In a later term, another leader may have replaced the entry.
            if promise.entry.term == applied.term {
                self.closed = self.closed.max(promise.closed);
            }
        }
        self.closed
    }

    /// Returns whether to ask the leader to close `timestamp`. If that request is lost, the next
    /// entry closes it, or else the read goes to the leader.
    pub fn begin_request(&mut self, timestamp: Timestamp) -> bool {
        let is_new = timestamp > self.requested;
        self.requested = self.requested.max(timestamp);
        is_new
    }
}

/// A leader's side: the highest timestamp that each follower waits for, and whether it has asked
/// since its latest promise.
#[derive(Debug, Default)]
pub struct PromiseRequests(BTreeMap<NodeId, (Timestamp, bool)>);

impl PromiseRequests {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_request(&mut self, follower: NodeId, timestamp: Timestamp) {
        let request = self.0.entry(follower).or_default();
        *request = (request.0.max(timestamp), true);
    }

    pub fn iter_timestamps(&self) -> impl Iterator<Item = Timestamp> {
        self.0.values().map(|(timestamp, _)| *timestamp)
    }

    /// Calls `send_promise` for each follower that has asked anew, or whose wait `closed` ends.
    pub fn answer_requests(&mut self, closed: Timestamp, mut send_promise: impl FnMut(NodeId)) {
        self.0.retain(|follower, (timestamp, is_new)| {
            if std::mem::take(is_new) || *timestamp <= closed {
                send_promise(*follower);
            }
            *timestamp > closed
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_promise_only_after_its_entry_in_its_term() {
        let mut promises = Promises::default();
        for (term, index, closed) in [(2, 5, 30), (3, 6, 20)] {
            let (entry, closed) = (Position { term, index }, Timestamp(closed));
            promises.add_promise(Promise { entry, closed });
        }
        for (term, index, expected) in [(2, 4, 0), (3, 5, 0), (3, 6, 20)] {
            assert_eq!(promises.get_closed(Position { term, index }), Timestamp(expected));
        }
    }
}
