//! Flow control between gateways and leaders: requests wait for credits here, and grants are exchanged.

use std::time::Duration;

use jovial_proto::data::{DataRequest, DataResponse, Outcome};
use jovial_proto::{Rejection, WorkClass};
use jovial_types::Error;

use super::outbox::Outgoing;
use super::requests::get_partition;
use super::{DataMessage, DataPlane};
use crate::gateway::{Ticket, get_charge, get_part_cost, measure_encoded_bytes};
use crate::{Caller, Monotonic, Now, Output};

const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A data thread that is this busy explains a saturated leader.
const SATURATED_BUSY_PERCENT: u8 = 80;
/// One that is busy for such a share of the time has hardly any queue. At 0, its load has yet to be measured.
const SPARE_CPU_BUSY_PERCENTS: std::ops::Range<u8> = 1..60;

impl DataPlane {
    /// Routes a request of one of this node's clients, as soon as it has a leader and credits.
    pub(super) fn submit_request(
        &mut self,
        now: Now,
        (caller, deadline): (Caller, Monotonic),
        request: DataRequest,
    ) -> Result<(), Rejection> {
        if now.monotonic >= deadline {
            return Err(Rejection::create_expired());
        }
        if let Some(partition) = self.find_awaited_partition((now.monotonic, deadline), &request) {
            self.router
                .held_requests
                .entry(partition)
                .or_default()
                .push((caller, deadline, request));
            return Ok(());
        }
        let request = match self.build_ticket(now, caller, &request, deadline) {
            Some(ticket) => self.queue.submit_request(now.monotonic, (caller, request), ticket),
            None => Some(request),
        };
        request.map_or(Ok(()), |request| self.route_request(now, caller, request))
    }

    /// Returns `None` if `request` is free, or has no leader to take credits from.
    fn build_ticket(
        &self,
        now: Now,
        caller: Caller,
        request: &DataRequest,
        deadline: Monotonic,
    ) -> Option<Ticket> {
        let (partition, request_bytes) = (get_partition(request)?, measure_encoded_bytes(request));
        let charge = get_charge(self.link.catalog(), caller.connection.0, request, request_bytes)?;
        let mut ticket = Ticket::new(charge.flow, deadline);
        match request {
            DataRequest::Commit { parts, .. } if parts.len() > 1 => {
                for part in parts {
                    ticket.add_cost(self.find_leader_node(part.partition)?, get_part_cost(part));
                }
            }
            _ => ticket
                .add_cost(self.find_serving_node(now, (caller, partition), request)?, charge.cost),
        }
        Some(ticket)
    }

    /// Routes the waiting requests that now have a leader and credits.
    pub(super) fn start_queued_requests(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.release_held_requests(now);
        while let Some((caller, request)) = self.queue.pop_request(now.monotonic) {
            outputs.push(Output::Started { caller });
            if let Err(rejection) = self.route_request(now, caller, request) {
                self.outbox.reject(caller, rejection);
            }
        }
    }

    pub(super) fn refuse_expired_requests(&mut self, now: Monotonic) {
        self.queue.review_limits(now, self.link.topology().nodes.len());
        for (caller, leader) in self.queue.take_expired(now) {
            let message = format!("node {leader} has had no capacity for half of the timeout");
            self.outbox.reject(caller, Rejection::Failed(Error::overloaded(message, RETRY_AFTER)));
        }
    }

    /// Names the resource that limits this node's leaders, if requests have lately had to wait for them.
    pub fn find_saturated_resource(&self, now: Monotonic) -> Option<&'static str> {
        let grants = &self.admission.grants;
        if grants.is_backlog_lasting(now) {
            return Some("disk, which stores rows more slowly than they arrive");
        }
        let is_busy = self.link.usage().busy_percent >= SATURATED_BUSY_PERCENT;
        let resource =
            if is_busy { "CPU" } else { "replication (its disk, its links or its followers)" };
        grants.is_saturated(now).then_some(resource)
    }

    /// Tells the gateways of a change in their credits.
    pub(super) fn send_grants(&mut self, now: Monotonic) {
        let grants = &mut self.admission.grants;
        grants.has_backlog = self.replicas.is_near_backlog();
        grants.is_log_nearly_full = self.replicas.is_log_nearly_full();
        grants.has_spare_cpu = SPARE_CPU_BUSY_PERCENTS.contains(&self.link.usage().busy_percent);
        grants.sync_latency = self.replicas.get_sync_latency();
        for gateway in grants.update_grant(now, self.link.timeline().get_min_round_trip()) {
            self.outbox.send(Outgoing::Message(gateway, DataMessage::Grant(grants.grant())));
        }
    }

    /// Returns what `caller` had of this node, as its gateway and as its leader.
    pub(super) fn release_credits(
        &mut self,
        now: Monotonic,
        caller: Caller,
        result: &Result<DataResponse, Rejection>,
    ) {
        self.admission.release_request(now, caller, matches!(result, Ok(DataResponse::Outcome(_))));
        let Some(ticket) = self.queue.release_request(caller).filter(|_| result.is_ok()) else {
            return;
        };
        self.queue.record_success(now, &ticket);
        if let (WorkClass::Write, Ok(DataResponse::Outcome(Outcome::Committed(_)))) =
            (ticket.flow.class, result)
        {
            let latency = now.saturating_sub(ticket.started_at);
            self.admission.grants.record_forwarded_write(ticket.flow.key, latency);
        }
    }

    /// Hands each read its permit, and returns its credits: the driver schedules the reading of pages.
    pub(super) fn release_reads(&mut self, now: Monotonic, outputs: &mut [Output]) {
        for output in outputs {
            if let Output::Read { caller, permit: permit @ None, .. } = output {
                *permit = self.admission.release_request(now, *caller, false);
                self.queue.release_request(*caller);
            }
        }
    }
}
