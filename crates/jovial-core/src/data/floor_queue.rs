//! Requests that wait for a floor read, which must begin after they arrive.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_proto::data::DataRequest;

use crate::timeline::{FloorTicket, TimelineClient};
use crate::{Caller, Monotonic};

/// How long a deferrable request waits to share the floor read and the log write of another.
const MAX_DEFERRAL: Duration = Duration::from_millis(5);
/// How long a request waits for a timeline that this node cannot reach.
const FLOOR_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct QueuedRequest {
    pub caller: Caller,
    pub request: DataRequest,
    pub arrived_at: Monotonic,
}

#[derive(Debug, Default)]
pub struct FloorQueue {
    /// Requests for which no floor read is requested yet, and when to request one.
    unticketed: Vec<QueuedRequest>,
    request_at: Option<Monotonic>,
    ticketed: VecDeque<(FloorTicket, QueuedRequest)>,
}

impl FloorQueue {
    pub fn push(&mut self, request: QueuedRequest, is_deferrable: bool) {
        let request_at =
            request.arrived_at + if is_deferrable { MAX_DEFERRAL } else { Duration::ZERO };
        self.request_at =
            Some(self.request_at.map_or(request_at, |earlier| earlier.min(request_at)));
        self.unticketed.push(request);
    }

    pub fn request_floor(&mut self, now: Monotonic, timeline: &mut TimelineClient) {
        if self.request_at.take_if(|request_at| now >= *request_at).is_some() {
            let ticket = timeline.request_floor();
            self.ticketed.extend(self.unticketed.drain(..).map(|request| (ticket, request)));
        }
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.request_at
    }

    pub fn pop_ready(&mut self, completed: FloorTicket) -> Option<QueuedRequest> {
        self.ticketed.pop_front_if(|(ticket, _)| *ticket <= completed).map(|(_, request)| request)
    }

    pub fn pop_expired(&mut self, now: Monotonic) -> Option<Caller> {
        let expired =
            self.ticketed.pop_front_if(|(_, request)| now >= request.arrived_at + FLOOR_TIMEOUT);
        expired.map(|(_, request)| request.caller)
    }
}
