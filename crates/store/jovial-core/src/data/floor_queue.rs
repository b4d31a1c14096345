//! Requests that wait for a floor, which must be read after they were issued.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_proto::data::DataRequest;
use jovial_types::{NodeId, Timestamp};

use crate::partition::Transaction;
use crate::timeline::{Batch, FloorTicket, TimelineClient};
use crate::{Caller, Monotonic};

/// How long a request waits for a timeline that this node cannot reach.
const FLOOR_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would cost each request an allocation")]
pub enum Waiter {
    Request(Caller, DataRequest),
    /// With the node that asks for the vote.
    Prepare(NodeId, Box<Transaction>),
}

#[derive(Debug)]
struct Queued {
    waiter: Waiter,
    /// The batch of the gateway that forwarded it.
    batch: Option<Batch>,
    ticket: FloorTicket,
    local_floor: Timestamp,
    arrived_at: Monotonic,
}

#[derive(Debug, Default)]
pub struct FloorQueue {
    /// By origin, in order of arrival.
    queues: BTreeMap<NodeId, VecDeque<Queued>>,
    /// This node has asked for reports that cover every request with a ticket up to this.
    requested: FloorTicket,
}

impl FloorQueue {
    /// With a `batch`, `origin` has asked for the reports already.
    pub fn push(
        &mut self,
        now: Monotonic,
        timeline: &mut TimelineClient,
        (origin, batch): (NodeId, Option<Batch>),
        waiter: Waiter,
    ) {
        let ticket = match batch {
            Some(batch) => timeline.await_batch(batch),
            None => timeline.request_floor(),
        };
        let local_floor = timeline.get_local_floor();
        let queued = Queued { waiter, batch, ticket, local_floor, arrived_at: now };
        self.queues.entry(origin).or_default().push_back(queued);
    }

    /// Returns a request that is witnessed, with its floor.
    pub fn pop_ready(&mut self, timeline: &TimelineClient) -> Option<(Waiter, Timestamp)> {
        let is_ready =
            |queued: &mut Queued| timeline.is_witnessed(queued.batch.as_ref(), queued.ticket);
        let ready = self.queues.values_mut().find_map(|queue| queue.pop_front_if(is_ready))?;
        Some((ready.waiter, timeline.get_lowest_floor(ready.ticket, ready.local_floor)))
    }

    /// Asks for reports itself once those that a gateway asked for are overdue. Returns the latest
    /// time for the next call.
    pub fn hedge_reports(
        &mut self,
        now: Monotonic,
        timeline: &mut TimelineClient,
    ) -> Option<Monotonic> {
        let unrequested = self.queues.values().filter_map(|queue| {
            let index = queue.partition_point(|queued| queued.ticket <= self.requested);
            queue.get(index).filter(|queued| queued.batch.is_some())
        });
        let overdue_at =
            unrequested.map(|queued| queued.arrived_at).min()? + timeline.get_hedge_timeout();
        if now >= overdue_at {
            self.requested = timeline.request_floor();
        }
        Some(overdue_at)
    }

    pub fn pop_expired(&mut self, now: Monotonic) -> Option<Waiter> {
        let is_overdue = |queued: &mut Queued| now >= queued.arrived_at + FLOOR_TIMEOUT;
        Some(self.queues.values_mut().find_map(|queue| queue.pop_front_if(is_overdue))?.waiter)
    }
}
