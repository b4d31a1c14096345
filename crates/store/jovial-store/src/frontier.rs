//! Runs the frontier publisher.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jovial_core::data::DataPlane;
use jovial_core::frontier::{FrontierUpdate, Publisher};
use jovial_core::{Caller, ConnectionId, Monotonic};
use jovial_net::FrameSender;
use jovial_proto::frontier::FrontierRequest;
use jovial_proto::{Rejection, Response, ResponseFrame};
use jovial_types::CollectionId;
use rustc_hash::FxHashMap;

use crate::client_limits::ClientLimits;
use crate::counters::Counters;
use crate::member::Member;

/// The thread that runs nothing but the publisher.
pub const THREAD_NAME: &str = "frontier";
/// A connection gets no frames while more than this is queued for it.
const MAX_QUEUED_BYTES: usize = 64 << 10;
/// A round of frames to this many takes about a millisecond.
const MAX_INLINE_SUBSCRIBERS: usize = 48;
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub enum FrontierEvent {
    Update(FrontierUpdate),
    Request {
        caller: Caller,
        sender: FrameSender,
        request: FrontierRequest,
        masked_collections: BTreeSet<CollectionId>,
    },
    ConnectionClosed(ConnectionId),
}

pub struct FrontierDriver {
    publisher: Publisher,
    counters: Arc<Counters>,
    limits: Arc<ClientLimits>,
    senders: FxHashMap<ConnectionId, FrameSender>,
    congested: Vec<ConnectionId>,
    /// After a round of frames, the earliest time for the next.
    next_round_at: Option<Monotonic>,
}

impl FrontierDriver {
    pub fn new(counters: Arc<Counters>, limits: Arc<ClientLimits>) -> Self {
        let (publisher, senders, congested) = Default::default();
        Self { publisher, counters, limits, senders, congested, next_round_at: None }
    }

    /// Runs until the process exits. Keeps `has_many_subscribers` set while a round would delay commits.
    pub async fn run(mut self, member: Arc<Member>, has_many_subscribers: Arc<AtomicBool>) {
        loop {
            let deadline = member.clock.to_instant(self.send_due_frames(&member));
            let is_above_limit = self.publisher.subscriber_count() > MAX_INLINE_SUBSCRIBERS;
            has_many_subscribers.store(is_above_limit, Ordering::Relaxed);
            if let Some(next_round_at) = self.next_round_at.take()
                && std::thread::current().name() == Some(THREAD_NAME)
            {
                // The runtime's timers round up to 1 ms, and each update would cost the data thread a wake-up.
                std::thread::sleep(next_round_at.saturating_sub(member.clock.read_monotonic()));
                tokio::task::yield_now().await;
                continue;
            }
            let arrival = poll_fn(|context| member.frontier_events.poll_nonempty(context));
            let _ = tokio::time::timeout_at(deadline.into(), arrival).await;
        }
    }

    /// Handles the queued events first. Returns the latest time for the next call.
    fn send_due_frames(&mut self, member: &Member) -> Monotonic {
        let (mut events, mut frames) = (Vec::new(), Vec::new());
        member.frontier_events.take_all(&mut events);
        for event in &events {
            if let FrontierEvent::Update(update) = event {
                self.publisher.prefetch_update(update);
            }
        }
        events.into_iter().for_each(|event| self.handle_event(event));
        self.resume_drained_connections();
        let now = member.clock.read_monotonic();
        let min_round_interval =
            member.batching.get_policy().get_frame_interval(self.publisher.subscriber_count());
        let deadline = self.publisher.poll(now, min_round_interval, &mut frames);
        if let Some(demand) = self.publisher.take_demand() {
            member.planes.update(|plane: &mut DataPlane| plane.set_frontier_demand(demand));
        }
        self.next_round_at = (!frames.is_empty()).then_some(now + min_round_interval);
        for (caller, frame) in frames {
            self.send_frame(caller, Ok(Response::Frontier(frame)));
        }
        if self.congested.is_empty() {
            deadline
        } else {
            deadline.min(now + CONGESTION_POLL_INTERVAL)
        }
    }

    fn handle_event(&mut self, event: FrontierEvent) {
        match event {
            FrontierEvent::Update(update) => self.publisher.apply_update(update),
            FrontierEvent::Request { caller, sender, request, masked_collections } => {
                self.senders.insert(caller.connection, sender);
                let result = self.publisher.handle_request(caller, request, &masked_collections);
                if self.congested.contains(&caller.connection) {
                    self.publisher.set_congested(caller.connection, true);
                }
                if let Err(rejection) = result {
                    self.send_frame(caller, Err(rejection));
                }
            }
            FrontierEvent::ConnectionClosed(connection) => {
                self.senders.remove(&connection);
                self.congested.retain(|other| *other != connection);
                self.publisher.close_connection(connection);
            }
        }
    }

    fn resume_drained_connections(&mut self) {
        let is_drained = |connection: &mut ConnectionId| {
            self.senders[connection].queued_bytes() <= MAX_QUEUED_BYTES
        };
        for connection in self.congested.extract_if(.., is_drained) {
            self.publisher.set_congested(connection, false);
        }
    }

    fn send_frame(&mut self, caller: Caller, result: Result<Response, Rejection>) {
        let sender = &self.senders[&caller.connection];
        let frame = ResponseFrame::new(caller.request_id, result);
        let Some(frame_bytes) = self.limits.responses.enqueue_frame(sender, &frame) else { return };
        self.counters.frontier_messages.fetch_add(1, Ordering::Relaxed);
        self.counters.frontier_bytes.fetch_add(frame_bytes as u64, Ordering::Relaxed);
        if sender.flush() > MAX_QUEUED_BYTES && !self.congested.contains(&caller.connection) {
            self.congested.push(caller.connection);
            self.publisher.set_congested(caller.connection, true);
        }
    }
}
