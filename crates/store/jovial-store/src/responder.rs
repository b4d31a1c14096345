//! The way back to a client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use jovial_core::gateway::{Permit, Requester};
use jovial_link::WriteClass;
use jovial_net::FrameSender;
use jovial_proto::data::{DataRequest, DataResponse, Outcome};
use jovial_proto::{Rejection, Response, ResponseFrame, hops};
use jovial_types::{CollectionId, ErrorKind, LeaseId};

use crate::client_limits::ClientLimits;
use crate::counters::Counters;

/// While more than this is queued for a client, its requests are not read and its reads not run.
pub const MAX_QUEUED_RESPONSE_BYTES: usize = 4 << 20;

/// The part of a client connection that other threads use.
pub struct ClientHandle {
    pub requester: Requester,
    pub sender: FrameSender,
    pub counters: Arc<Counters>,
    pub limits: Arc<ClientLimits>,
    /// The number of its `Responder`s.
    pub pending_request_count: AtomicUsize,
    /// The number of those that answer a deferrable mutation.
    pub deferrable_request_count: AtomicUsize,
}

impl ClientHandle {
    /// Queues a response until the next `sender.flush()`. Drops it if the connection is closed.
    pub fn enqueue_response(&self, frame: &ResponseFrame) {
        let counter = match &frame.result {
            Ok(Response::Data(DataResponse::Outcome(Outcome::Committed(_)))) => {
                Some(&self.counters.commits)
            }
            Ok(Response::Data(DataResponse::Page(_))) => Some(&self.counters.reads),
            Err(Rejection::Failed(error)) => match error.kind {
                ErrorKind::Overloaded => Some(&self.counters.overloaded_requests),
                ErrorKind::Denied => Some(&self.counters.denied_requests),
                _ => None,
            },
            _ => None,
        };
        counter.map(|counter| counter.fetch_add(1, Ordering::Relaxed));
        let responses = &self.limits.responses;
        if responses.enqueue_frame(&self.sender, frame).is_none() && !self.sender.is_closed() {
            let message = "the client's release cannot read the response, so upgrade it";
            let error = jovial_types::Error::new(ErrorKind::Indeterminate, message);
            responses.enqueue_frame(
                &self.sender,
                &ResponseFrame::new(frame.id, Err(Rejection::Failed(error))),
            );
        }
    }
}

/// Returns whether the latency of `request` is recorded.
pub fn is_timed(request: &DataRequest) -> bool {
    match request {
        DataRequest::Read(read) => read.query.updates_after.is_none(),
        _ => matches!(request, DataRequest::Commit { .. }),
    }
}

/// An admitted request that awaits its response.
pub struct Responder {
    pub client: Arc<ClientHandle>,
    pub is_timed: bool,
    pub decoded_at: Instant,
    /// `decoded_at` plus the time that the request has waited for load.
    pub started_at: Instant,
    /// The lease and the sequence number of a commit, for its trace.
    pub commit_attempt: Option<(LeaseId, u64)>,
    is_deferrable: bool,
    /// The collection whose activity the request is part of.
    collection: Option<CollectionId>,
    adds_rows: bool,
    request_id: u64,
    _permit: Option<Permit>,
}

impl Responder {
    pub fn new(client: Arc<ClientHandle>, request_id: u64, permit: Option<Permit>) -> Self {
        client.pending_request_count.fetch_add(1, Ordering::Relaxed);
        let now = Instant::now();
        Self {
            client,
            is_timed: false,
            commit_attempt: None,
            is_deferrable: false,
            collection: None,
            adds_rows: false,
            decoded_at: now,
            started_at: now,
            request_id,
            _permit: permit,
        }
    }

    pub fn set_collection(&mut self, collection: Option<CollectionId>, request: &DataRequest) {
        self.collection = collection;
        self.adds_rows =
            matches!(request, DataRequest::Mutate { mutation, .. } if mutation.adds_rows());
    }

    /// Marks the request as an empty append or a downgrade.
    pub fn set_deferrable(&mut self) {
        self.is_deferrable = true;
        self.client.deferrable_request_count.fetch_add(1, Ordering::Relaxed);
    }

    /// A client sends its deferrable requests to all partitions together, so their responses wait
    /// for the last one, but only briefly: an append may be waiting for the advance of its source.
    pub fn get_write_class(&self) -> WriteClass {
        match self.is_deferrable && self.client.deferrable_request_count.load(Ordering::Relaxed) > 1
        {
            true => WriteClass::Gathered,
            false => WriteClass::Batched,
        }
    }

    /// Queues the response. The caller flushes the returned client's sender.
    pub fn respond(self, result: Result<Response, Rejection>) -> Arc<ClientHandle> {
        let now = Instant::now();
        if let (true, Ok(response)) = (self.is_timed, &result) {
            self.record_latency(now, response);
        }
        if let Some((lease, sequence)) = self.commit_attempt {
            hops::trace_attempt(hops::REPLIED, lease, sequence);
        }
        let activity = &self.client.counters.activity;
        match (&result, self.collection) {
            (Ok(_), Some(collection)) if self.is_timed || self.adds_rows => {
                let (latency, queue_time) =
                    (now - self.decoded_at, self.started_at - self.decoded_at);
                activity.record_success(collection, latency, queue_time)
            }
            (Ok(_), _) => {}
            (Err(rejection), collection) => activity.record_rejection(collection, rejection),
        }
        let frame = ResponseFrame::new(self.request_id, result);
        self.client.enqueue_response(&frame.with_service_time(now - self.started_at));
        self.client.clone()
    }

    fn record_latency(&self, now: Instant, response: &Response) {
        let counters = &self.client.counters;
        if matches!(response, Response::Data(DataResponse::Page(_))) {
            return counters.read_latency.record(now - self.decoded_at);
        }
        counters.commit_latency.record(now - self.decoded_at);
        counters.commit_queue_latency.record(self.started_at - self.decoded_at);
        counters.commit_replication_latency.record(now - self.started_at);
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.client.pending_request_count.fetch_sub(1, Ordering::Relaxed);
        self.client
            .deferrable_request_count
            .fetch_sub(self.is_deferrable.into(), Ordering::Relaxed);
    }
}
