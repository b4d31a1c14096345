//! Requests that wait for a floor read, which must begin after they arrive.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_proto::data::DataRequest;

use crate::timeline::FloorTicket;
use crate::{Caller, Monotonic};

/// How long a request waits for a timeline that this node cannot reach.
const FLOOR_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct QueuedRequest {
    pub caller: Caller,
    pub request: DataRequest,
    pub ticket: FloorTicket,
    pub arrived_at: Monotonic,
}

/// In order of ticket and of arrival.
#[derive(Debug, Default)]
pub struct FloorQueue(VecDeque<QueuedRequest>);

impl FloorQueue {
    pub fn push(&mut self, request: QueuedRequest) {
        self.0.push_back(request);
    }

    pub fn pop_ready(&mut self, completed: FloorTicket) -> Option<QueuedRequest> {
        self.0.pop_front_if(|request| request.ticket <= completed)
    }

    pub fn pop_expired(&mut self, now: Monotonic) -> Option<Caller> {
        let expired = self.0.pop_front_if(|request| now >= request.arrived_at + FLOOR_TIMEOUT);
        expired.map(|request| request.caller)
    }
}
