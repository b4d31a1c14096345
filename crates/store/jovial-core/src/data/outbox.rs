//! Holds back each answer until the timestamp that it reveals is published.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::data::DataResponse;
use jovial_types::{GroupId, NodeId, Timestamp};

use super::{DataMessage, PartitionRequest, PartitionResponse};
use crate::{Caller, Monotonic};

/// How long an answer waits for a timeline that this node cannot reach.
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum Outgoing {
    Reply(Caller, Result<DataResponse, Rejection>),
    Message(NodeId, DataMessage),
    /// For the presumed leader of a partition.
    Request(GroupId, PartitionRequest),
}

impl Outgoing {
    pub fn respond(to: NodeId, partition: GroupId, response: PartitionResponse) -> Self {
        Self::Message(to, DataMessage::Response { partition, response })
    }
}

#[derive(Debug, Default)]
pub struct Outbox {
    ready: Vec<Outgoing>,
    /// By the timestamp to publish and the order of arrival, with the time of arrival.
    waiting: BTreeMap<Timestamp, Vec<(Outgoing, Monotonic)>>,
    /// The published timestamp at the previous [`Self::take_ready`].
    traced_timestamp: Timestamp,
}

impl Outbox {
    pub fn send(&mut self, outgoing: Outgoing) {
        self.ready.push(outgoing);
    }

    pub fn reject(&mut self, caller: Caller, rejection: Rejection) {
        self.send(Outgoing::Reply(caller, Err(rejection)));
    }

    pub fn send_when_published(
        &mut self,
        now: Monotonic,
        timestamp: Timestamp,
        outgoing: Outgoing,
    ) {
        self.waiting.entry(timestamp).or_default().push((outgoing, now));
    }

    /// Adds the answers of `other` after its own.
    pub fn append(&mut self, mut other: Self) {
        self.ready.append(&mut other.ready);
        for (timestamp, mut answers) in other.waiting {
            match self.waiting.entry(timestamp) {
                Entry::Vacant(entry) => _ = entry.insert(answers),
                Entry::Occupied(mut entry) => entry.get_mut().append(&mut answers),
            }
        }
    }

    /// Returns the highest timestamp that an answer waits for.
    pub fn get_awaited_timestamp(&self) -> Option<Timestamp> {
        self.waiting.last_key_value().map(|(timestamp, _)| *timestamp)
    }

    pub fn take_ready(&mut self, published: Timestamp) -> Vec<Outgoing> {
        if std::mem::replace(&mut self.traced_timestamp, published) < published {
            jovial_proto::hops::trace_timestamp(jovial_proto::hops::PUBLISHED, None, published);
        }
        for (_, answers) in self.waiting.extract_if(..=published, |_, _| true) {
            self.ready.extend(answers.into_iter().map(|(outgoing, _)| outgoing));
        }
        std::mem::take(&mut self.ready)
    }

    /// Tells clients whose answers waited too long to ask again. Other nodes ask again by themselves.
    pub fn expire_waiting(&mut self, now: Monotonic) {
        let expired =
            self.waiting.extract_if(.., |_, answers| now >= answers[0].1 + PUBLISH_TIMEOUT);
        for (outgoing, _) in expired.flat_map(|(_, answers)| answers) {
            if let Outgoing::Reply(caller, _) = outgoing {
                self.ready.push(Outgoing::Reply(caller, Err(Rejection::Unknown)));
            }
        }
    }
}
