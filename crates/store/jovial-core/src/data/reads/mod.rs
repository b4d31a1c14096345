//! Reads and listens, on a leader or a follower.
//!
//! A replica serves a page at `t` only if its applied state has `since <= t < upper` for every target
//! and, if any target is a table, lacks a history version or stops at the present, `t` is closed and
//! published. That is exact however stale the replica is, so serving needs no quorum. A read of the
//! present also waits until its floor is closed.
//!
//! A follower passes on to the leader what it would refuse, what waits for a source's writer, and what
//! it cannot serve in time. So only a leader refuses a read.
//!
//! `journal/replica-reads.md` has the alternatives and the measurements.

mod listens;
mod promises;
mod routing;
mod serving;
mod step;
mod waiting;
mod writers;

use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::data::DataResponse;
use jovial_proto::read::{MAX_READ_WAIT, ReadPage};
use jovial_types::{CollectionId, ErrorKind, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

use self::listens::{Listens, get_listen_key};
pub use self::promises::Promise;
use self::promises::{PromiseRequests, Promises};
pub use self::routing::ReadRouting;
use self::step::{ReplicaView, Step, build_dropped_rejection};
use self::waiting::{WaitingRead, WaitingReads};
use self::writers::{WaitingWriter, WaitingWriters};
use super::outbox::{Outbox, Outgoing};
use crate::partition::Effect;
use crate::{Caller, Monotonic, Output};

/// How often a read of a table at a future time checks whether the present has reached it.
const FUTURE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A read further ahead of the present is not reported to writers, who cannot hasten it. A lesser
/// lead may be a difference between the nodes' estimates.
const MAX_REPORTED_LEAD: Duration = Duration::from_millis(100);

/// A message between a follower and its leader. Any may be lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReadMessage {
    /// Asks for a `Promise` that reaches this timestamp, or else the leader's present.
    Close(Option<Timestamp>),
    Promise(Promise),
    /// The follower has listens, whose progress needs entries.
    HasListens,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Role {
    Leader,
    Follower,
    /// It is being replaced or repaired, is recovering or behind, or has no leader.
    #[default]
    Unavailable,
}

/// The node's state while one replica serves its reads.
struct ReadContext<'a> {
    group: GroupId,
    view: ReplicaView<'a>,
    now: Monotonic,
    /// How long a follower waits for a timestamp to close before the leader takes over the read.
    follower_timeout: Duration,
    outbox: &'a mut Outbox,
    outputs: &'a mut Vec<Output>,
    /// The reads to pass on to the leader.
    redirected: &'a mut Vec<WaitingRead>,
    /// The highest timestamp up to the present that a read waits to see closed.
    required_closed: Timestamp,
}

/// The volatile state of one replica's reads.
#[derive(Debug, Default)]
pub struct Reads {
    /// At the latest poll that had work.
    role: Role,
    waiting: WaitingReads,
    listens: Listens,
    /// Writers that are checked on the next poll.
    new_writers: Vec<WaitingWriter>,
    writers: WaitingWriters,
    /// A read has arrived since the latest poll, and waits for a floor from distant replicas.
    is_present_needed: bool,
    promises: Promises,
    promise_requests: PromiseRequests,
    /// On a leader, until when a follower has listens.
    remote_listens_until: Monotonic,
    /// On a follower, when it tells the leader of its listens again.
    next_listen_notice_at: Monotonic,
}

impl Reads {
    /// Answers `caller` when a read waits for `source` to reach a timestamp above `above`.
    pub fn add_writer(
        &mut self,
        now: Monotonic,
        caller: Caller,
        source: CollectionId,
        above: Timestamp,
        max_wait: Duration,
    ) {
        let deadline = now + max_wait.min(MAX_READ_WAIT);
        self.new_writers.push(WaitingWriter { caller, source, above, deadline });
    }

    fn add_read(&mut self, now: Monotonic, read: WaitingRead) {
        if let Some(read) = self.listens.admit_read(now, read) {
            self.waiting.push_active(read);
        }
    }

    /// Returns whether a read waits for a write, on this leader or on one of its followers.
    pub fn has_listens(&self, now: Monotonic) -> bool {
        self.waiting.has_parked() || now < self.remote_listens_until
    }

    pub fn has_parked_on(&self, collection: CollectionId) -> bool {
        self.waiting.iter_parked_on(collection).next().is_some()
    }

    pub fn handle_effect(&mut self, effect: &Effect) {
        if let Effect::TableWritten { collection, .. }
        | Effect::Appended(collection)
        | Effect::PlacementChanged(collection) = effect
        {
            self.waiting.wake_reads(*collection);
        }
    }

    fn is_idle(&self) -> bool {
        !self.is_present_needed
            && self.waiting.is_empty()
            && self.new_writers.is_empty()
            && self.writers.is_empty()
            && self.promise_requests.is_empty()
    }

    fn get_deadline(&self) -> Option<Monotonic> {
        self.waiting.get_deadline().into_iter().chain(self.writers.get_deadline()).min()
    }

    /// Checks every read again in a new `role`. Returns the writers that only a leader can keep.
    fn set_role(&mut self, role: Role) -> Vec<Caller> {
        if std::mem::replace(&mut self.role, role) != role {
            self.waiting.wake_all();
        }
        if role == Role::Leader {
            return Vec::new();
        }
        self.promise_requests = PromiseRequests::default();
        let writers = std::mem::take(&mut self.writers).into_values();
        writers.chain(self.new_writers.drain(..)).map(|writer| writer.caller).collect()
    }

    /// Answers, redirects or queues each read that is due. `applied_index` is that of the view.
    fn serve_reads(&mut self, context: &mut ReadContext<'_>, applied_index: u64) {
        self.waiting.wake_due(context.now, (applied_index, context.view.revealed_closed));
        while let Some(read) = self.waiting.pop_active() {
            let key = get_listen_key(&read);
            let Ending::Ended(end) = self.serve_read(context, read) else { continue };
            if let Some(next) = key.and_then(|key| self.listens.finish_poll(context.now, key, end))
            {
                self.waiting.push_active(next);
            }
        }
        self.serve_writers(context);
    }

    fn serve_read(&mut self, context: &mut ReadContext<'_>, read: WaitingRead) -> Ending {
        let is_expired = context.now >= read.deadline;
        let step = context.view.choose_step(&read.request, read.floor, is_expired);
        let redirect_at = match self.role {
            Role::Leader => Monotonic::MAX,
            Role::Follower => get_redirect_time(context, &read, step.as_ref().ok()),
            Role::Unavailable => Monotonic::ZERO,
        };
        if context.now >= redirect_at {
            context.redirected.push(read);
            return Ending::Ended(None);
        }
        let (caller, ReadContext { group, view, now, outbox, .. }) = (read.caller, &mut *context);
        match step {
            Ok(Step::Serve(timestamp)) => {
                let (group, query) = (*group, read.request.query);
                context.outputs.push(Output::Read {
                    caller,
                    group,
                    timestamp,
                    query,
                    permit: None,
                });
                return Ending::Ended(Some(timestamp));
            }
            Ok(Step::ReportProgress(timestamp)) => {
                let page = ReadPage::new(timestamp, &read.request.query);
                outbox.send(Outgoing::Reply(caller, Ok(DataResponse::Page(page))));
                return Ending::Ended(Some(timestamp));
            }
            // The error reveals a drop, which every later floor must be above.
            Err(Rejection::Failed(error)) if error.kind == ErrorKind::NotFound => {
                let reply = Outgoing::Reply(caller, Err(Rejection::Failed(error)));
                outbox.send_when_published(*now, view.partition.closed(), reply);
            }
            Err(rejection) => outbox.reject(caller, rejection),
            Ok(_) if is_expired => outbox.reject(caller, view.describe_delay(&read.request.query)),
            Ok(Step::AwaitWrite | Step::AwaitAppend) => {
                self.waiting.park_read(read);
                return Ending::Waiting;
            }
            Ok(Step::AwaitSource(timestamp)) => {
                self.await_sources(context, read, timestamp);
                return Ending::Waiting;
            }
            Ok(Step::AwaitClosed(timestamp)) => {
                let mut check_at = read.deadline.min(redirect_at);
                match timestamp.duration_since(view.current_timestamp) {
                    Duration::ZERO => {
                        context.required_closed = context.required_closed.max(timestamp)
                    }
                    lead => check_at = check_at.min(*now + lead.min(FUTURE_CHECK_INTERVAL)),
                }
                self.waiting.await_progress(read, check_at);
                return Ending::Waiting;
            }
        }
        Ending::Ended(None)
    }

    fn await_sources(
        &mut self,
        context: &mut ReadContext<'_>,
        mut read: WaitingRead,
        timestamp: Timestamp,
    ) {
        let is_near = timestamp <= context.view.current_timestamp + MAX_REPORTED_LEAD;
        read.awaited = is_near.then_some(timestamp);
        for target in read.request.query.targets.iter().filter(|_| is_near) {
            let state = context.view.partition.get_served(target.collection);
            if state.is_ok_and(|state| state.source_upper <= timestamp) {
                self.writers.report_reader(context.outbox, target.collection, timestamp);
            }
        }
        self.waiting.park_read(read);
    }

    fn serve_writers(&mut self, context: &mut ReadContext<'_>) {
        for writer in std::mem::take(&mut self.new_writers) {
            let source = writer.source;
            let awaited = self.waiting.iter_parked_on(source).filter_map(|read| read.awaited).max();
            let awaited = awaited.filter(|it| *it > writer.above);
            match (context.view.partition.get_served(source), awaited) {
                (Err(refusal), _) => {
                    context.outbox.reject(writer.caller, Rejection::Refused(refusal))
                }
                (Ok(state), _) if state.is_dropped() => {
                    context.outbox.reject(writer.caller, build_dropped_rejection(source))
                }
                (Ok(_), Some(timestamp)) => writer.answer(context.outbox, timestamp),
                (Ok(_), None) => self.writers.insert(writer),
            }
        }
        self.writers.answer_expired(context.outbox, context.now);
    }
}

/// What a poll has done with a read.
enum Ending {
    Waiting,
    /// With the timestamp of its page, if this replica serves one.
    Ended(Option<Timestamp>),
}

/// Returns when a follower passes `read` on to its leader. `step` is `None` for a refusal.
fn get_redirect_time(
    context: &ReadContext<'_>,
    read: &WaitingRead,
    step: Option<&Step>,
) -> Monotonic {
    let request = &read.request;
    if request.max_staleness.is_none() || context.view.has_hidden_target(&request.query) {
        return Monotonic::ZERO;
    }
    match step {
        None | Some(Step::AwaitAppend | Step::AwaitSource(_)) => Monotonic::ZERO,
        Some(Step::Serve(_) | Step::ReportProgress(_)) => Monotonic::MAX,
        Some(Step::AwaitClosed(_)) if !request.is_long_poll() => {
            read.deadline.min(read.arrived_at + context.follower_timeout)
        }
        Some(Step::AwaitClosed(_) | Step::AwaitWrite) => read.deadline,
    }
}
