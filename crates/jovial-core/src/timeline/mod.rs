//! The timeline: a leaderless max-register that orders everything in real time.
//!
//! Each replica keeps one timestamp in memory. An *exchange* sends a value to a majority, which
//! raises their timestamps to it and returns them. A value is *published* once a majority has it.
//! The *floor* is the highest value that an exchange returned.
//!
//! **Guarantee.** An exchange that begins after `t` was published returns a floor of at least `t`,
//! whatever the clocks do and however many replicas restart.
//!
//! Replicas accept only values below a *ceiling* that the authority has committed. A restarted
//! replica reads the ceiling linearizably, which bounds every value that it forgot, and answers
//! with that bound as an *estimate* until real values reach it. To change the replicas, the
//! authority commits that the *generation* is sealing, reads the final values of a majority, and
//! commits the next generation with their maximum.

mod client;
mod clock;
mod replica;
#[cfg(test)]
mod tests;

use jovial_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

pub use client::{FloorTicket, TimelineClient};
pub(crate) use replica::TimelineReplica;

use crate::PlaneKind;

/// The timeline's state in the authority's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineConfig {
    /// 0 until the cluster is initialized.
    pub generation: u64,
    pub replicas: Vec<NodeId>,
    /// The value of each replica at the start of the generation.
    pub initial: Timestamp,
    /// The generation serves no more exchanges.
    pub is_sealing: bool,
    /// Above every value that a replica has accepted, in any generation.
    pub ceiling: Timestamp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TimelineMessage {
    Request(ExchangeRequest),
    Reply(ExchangeReply),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExchangeRequest {
    /// The plane that gets the reply.
    pub(crate) plane: PlaneKind,
    generation: u64,
    /// Offset by a random number, so that a reply to an earlier process matches nothing.
    exchange: u64,
    /// Asks for the final value of a sealing generation.
    is_seal: bool,
    value: Timestamp,
    /// A committed ceiling, which may be newer than the replica's.
    ceiling: Timestamp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExchangeReply {
    generation: u64,
    exchange: u64,
    /// The highest value that this process accepted.
    value: Timestamp,
    /// A bound on the values that earlier processes accepted, while it is above `value`.
    estimate: Option<Timestamp>,
    ceiling: Timestamp,
    wall: Timestamp,
}
