//! The CPU time of a node's threads. A thread works in batches, like the store's driver: it spends the
//! cost of all that has arrived, runs its plane, and then spends the cost of the outputs.
//!
//! The costs approximate a profile of the release build with TLS. `Scenario::cpu_cost_factor` multiplies
//! them, so that a few hundred commits a second can saturate a node.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_core::storage::StorageCommand;
use jovial_core::{ConnectionId, Input, Output};
use jovial_types::NodeId;
use serde::Serialize;

use crate::connection::InboundRequest;
use crate::network::count_bytes;

/// The wake-up and the plane's poll.
const BATCH_COST: Duration = Duration::from_micros(10);
/// Each is paid once for a connection in a batch.
const SOCKET_READ_COST: Duration = Duration::from_micros(8);
const SOCKET_WRITE_COST: Duration = Duration::from_micros(16);
/// Encoding a message, or decoding and handling it.
const MESSAGE_COST: Duration = Duration::from_micros(2);
/// Decoding, authorizing, admitting and routing a client's request.
const REQUEST_COST: Duration = Duration::from_micros(10);
/// Encoding, checksumming, encrypting and copying.
const BYTE_COST: Duration = Duration::from_nanos(2);
/// Logging an entry, and applying it later.
const ENTRY_COST: Duration = Duration::from_micros(10);
/// Adding one collection's rows to the storage engine, and their later flush.
const STORAGE_WRITE_COST: Duration = Duration::from_micros(3);
const PAGE_COST: Duration = Duration::from_micros(30);
/// The kernel's work for a write and a sync of the log.
pub const LOG_SYNC_COST: Duration = Duration::from_micros(100);
/// Building a frontier frame, and writing it.
pub const FRAME_COST: Duration = Duration::from_micros(25);

/// What waits for a thread.
pub enum Arrival {
    Input(Input),
    Request(InboundRequest),
    ConnectionClosed(ConnectionId),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Socket {
    Peer(NodeId),
    Client(ConnectionId),
}

/// The cost of one unit of work, and the socket that it uses.
type Charge = (Duration, Option<Socket>);

fn compute_message_cost(message: &impl Serialize) -> Duration {
    MESSAGE_COST + BYTE_COST * count_bytes(message) as u32
}

fn compute_arrival_charge(arrival: &Arrival) -> Charge {
    match arrival {
        Arrival::Input(Input::Peer { from, message }) => {
            (compute_message_cost(message), Some(Socket::Peer(*from)))
        }
        Arrival::Request(request) => (
            REQUEST_COST + BYTE_COST * request.frame_bytes as u32,
            Some(Socket::Client(request.requester.connection)),
        ),
        _ => (Duration::ZERO, None),
    }
}

fn compute_output_charge(output: &Output) -> Charge {
    match output {
        Output::Send { to, message, .. } => {
            (compute_message_cost(message), Some(Socket::Peer(*to)))
        }
        Output::Reply { caller, result } => {
            (compute_message_cost(result), Some(Socket::Client(caller.connection)))
        }
        Output::Read { .. } => (PAGE_COST, None),
        Output::Log(command) => {
            let entries = command.writes.iter().flat_map(|write| &write.entries);
            (entries.map(|entry| ENTRY_COST + BYTE_COST * entry.data.len() as u32).sum(), None)
        }
        Output::StorageBatch { commands, .. } => {
            let compute_cost = |command: &StorageCommand| match command {
                StorageCommand::Write { rows, .. } => {
                    STORAGE_WRITE_COST + BYTE_COST * count_bytes(rows) as u32
                }
                _ => Duration::ZERO,
            };
            (commands.iter().map(compute_cost).sum(), None)
        }
        _ => (Duration::ZERO, None),
    }
}

fn sum_charges(charges: impl Iterator<Item = Charge>, socket_cost: Duration) -> Duration {
    let (mut total, mut sockets) = (Duration::ZERO, BTreeSet::new());
    for (cost, socket) in charges {
        total += cost;
        sockets.extend(socket);
    }
    total + socket_cost * sockets.len() as u32
}

/// The thread of one plane. With a `cost_factor` of 0, nothing waits for it.
pub struct Thread {
    cost_factor: u32,
    busy_until: Duration,
    arrivals: Vec<Arrival>,
    /// The arrivals whose cost is being spent.
    batch: Option<Vec<Arrival>>,
}

impl Thread {
    pub fn new(cost_factor: u32) -> Self {
        Self { cost_factor, busy_until: Duration::ZERO, arrivals: Vec::new(), batch: None }
    }

    pub fn has_cost(&self) -> bool {
        self.cost_factor > 0
    }

    pub fn has_arrivals(&self) -> bool {
        !self.arrivals.is_empty()
    }

    pub fn push_arrival(&mut self, arrival: Arrival) {
        self.arrivals.push(arrival);
    }

    /// Returns the next batch once its cost is spent, or else the time to wait before the next call.
    pub fn take_batch(&mut self, now: Duration) -> Result<Vec<Arrival>, Duration> {
        if self.has_cost() && self.batch.is_none() && now >= self.busy_until {
            let batch = std::mem::take(&mut self.arrivals);
            let cost = sum_charges(batch.iter().map(compute_arrival_charge), SOCKET_READ_COST);
            self.spend_time(now, BATCH_COST + cost);
            self.batch = Some(batch);
        }
        if now < self.busy_until {
            return Err(self.busy_until - now);
        }
        Ok(self.batch.take().unwrap_or_default())
    }

    pub fn charge_outputs(&mut self, now: Duration, outputs: &[Output]) {
        if self.has_cost() {
            let charges = outputs.iter().map(compute_output_charge);
            self.spend_time(now, sum_charges(charges, SOCKET_WRITE_COST));
        }
    }

    /// Charges a response that the plane did not output, such as a refusal by the request filter.
    pub fn charge_response(&mut self, now: Duration) {
        self.spend_time(now, MESSAGE_COST + SOCKET_WRITE_COST);
    }

    pub fn spend_time(&mut self, now: Duration, cost: Duration) {
        self.busy_until = self.busy_until.max(now) + cost * self.cost_factor;
    }
}
