//! The timeline: a leaderless max-register that orders everything in real time.
//!
//! Each replica keeps one timestamp in memory, and raises it to any value that it hears. Every node
//! is an *origin*, which numbers its requests in batches. A replica's *report* has its value and the
//! batch numbers that it has heard.
//!
//! - A value is *published* once a majority has reported it.
//! - A batch is *witnessed* once a majority has reported its number. The *floor* is the highest
//!   value in their reports. Any node can collect them, so a request that its gateway forwards
//!   finds its floor at the leader, with no round trip of its own.
//!
//! **Guarantee.** A batch that closes after `t` was published has a floor of at least `t`, whatever
//! the clocks do and however many replicas restart.
//!
//! Replicas accept only values below a *ceiling* that the authority has committed. A restarted
//! replica reads the ceiling linearizably, which bounds every value that it forgot, and answers
//! with that bound as an *estimate* until real values reach it. Unless its machine has rebooted, its
//! [`ValueBound`] gives a much closer one. To change the replicas, the authority commits that the
//! *generation* is sealing, reads the final values of a majority, and commits the next generation with
//! their maximum.
//!
//! **Lead.** Every jump first waits until the clocks have reached its target, or for as long as the jump
//! can be. So with correct clocks the timeline is never ahead of them, and a cluster that replaces this
//! one starts above it without knowing of it.

mod client;
mod clock;
mod replica;
#[cfg(test)]
mod tests;
mod view;

use jovial_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

pub use client::{FloorTicket, TimelineClient};
pub use replica::ValueBound;

use self::client::{HubRequest, HubSummary};
use crate::PlaneKind;

/// The timeline's state in the authority's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineConfig {
    /// 0 until the cluster is initialized.
    pub generation: u64,
    pub replicas: Vec<NodeId>,
    /// The value of each replica at the start of the generation.
    pub initial: Timestamp,
    /// The generation accepts no more values.
    pub is_sealing: bool,
    /// Above every value that a replica has accepted, in any generation.
    pub ceiling: Timestamp,
}

/// Names a batch of an origin. It is sent only when no further request can join the batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    node: NodeId,
    /// Drawn at random for each process and plane, so that no report covers a later one's batches.
    incarnation: u64,
    number: u64,
}

impl Batch {
    fn covers(&self, other: &Self) -> bool {
        (self.node, self.incarnation) == (other.node, other.incarnation)
            && self.number >= other.number
    }
}

/// The state of the sender, which joins the other messages to a node if there are any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimelineMessage {
    plane: PlaneKind,
    generation: u64,
    /// The sender's latest batch.
    batch: Batch,
    /// The value to accept.
    value: Timestamp,
    /// A committed ceiling, which may be newer than the receiver's.
    ceiling: Timestamp,
    request: Option<ReportRequest>,
    report: Option<Report>,
    hub_request: Option<Box<HubRequest>>,
    hub_summary: Option<Box<HubSummary>>,
    /// No request waits for the message, so it causes no write of its own.
    #[serde(skip)]
    is_deferrable: bool,
}

impl TimelineMessage {
    pub fn is_deferrable(&self) -> bool {
        self.is_deferrable
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ReportRequest {
    /// The nodes that need a report, which may include the sender.
    recipients: Vec<NodeId>,
    /// The batches of the sender's members, which the report must cover too.
    relayed_batches: Vec<Batch>,
    /// A stamp will soon follow the report.
    precedes_stamp: bool,
    /// Asks for the final value of a sealing generation.
    is_seal: bool,
}

/// One replica's state at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Report {
    generation: u64,
    /// The highest value that this process accepted.
    value: Timestamp,
    /// A bound on the values that earlier processes accepted, while it is above `value`.
    estimate: Option<Timestamp>,
    wall: Timestamp,
    /// Those of the batches that it has heard which concern the receiver.
    batches: Vec<Batch>,
}
