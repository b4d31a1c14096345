//! A leader's linearizable queries and long polls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{ControlResponse, MAX_WAIT};
use jovial_types::{GroupId, Result};

use super::{Context, FairShare};
use crate::{Caller, Monotonic};

/// The most queries that wait at one leader, as a [`FairShare`]. Further ones get `NotReady`.
const MAX_QUERIES: usize = 65_536;
/// The most queries that one poll tries, so that a change with many watchers delays no renewal.
const MAX_TRIES_PER_POLL: usize = 64;

#[derive(Debug)]
struct Query<R> {
    caller: Caller,
    principal: Arc<str>,
    request: R,
    deadline: Monotonic,
    /// The confirmation of leadership that must precede the answer.
    confirmation: u64,
}

#[derive(Debug)]
pub(crate) struct Queries<R> {
    group: GroupId,
    requested: u64,
    confirmed: u64,
    /// Queries that have not been tried yet.
    new: Vec<Query<R>>,
    /// Long polls that had no answer at `version`.
    waiting: Vec<Query<R>>,
    /// Queries that are due to be tried.
    ready: VecDeque<Query<R>>,
    shares: FairShare,
    version: u64,
    /// At or before the earliest deadline in `waiting`.
    deadline: Monotonic,
}

impl<R> Queries<R> {
    pub fn new(group: GroupId) -> Self {
        let (new, waiting) = (Vec::new(), Vec::new());
        Self {
            group,
            requested: 0,
            confirmed: 0,
            new,
            waiting,
            ready: VecDeque::new(),
            shares: FairShare::default(),
            version: 0,
            deadline: Monotonic::MAX,
        }
    }

    /// Starts a confirmation of leadership. Once `confirmed` reaches the returned number, the state
    /// machine has every entry that was committed before this call.
    pub fn request_confirmation(&mut self, context: &mut Context) -> u64 {
        self.requested += 1;
        // A refusal is followed by `LeaderLost`, which rejects every query.
        let _ = context.host.read_index(self.group, self.requested);
        self.requested
    }

    pub fn confirm(&mut self, token: u64) {
        self.confirmed = self.confirmed.max(token);
    }

    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    pub fn add_unconfirmed(
        &mut self,
        context: &mut Context,
        (caller, principal): (Caller, Arc<str>),
        request: R,
        max_wait: Duration,
    ) {
        let confirmation = self.request_confirmation(context);
        self.add_query(context, (caller, principal), request, max_wait, confirmation);
    }

    /// Adds a query that has passed through the log, and so needs no confirmation.
    pub fn add_confirmed(
        &mut self,
        context: &mut Context,
        (caller, principal): (Caller, Arc<str>),
        request: R,
        max_wait: Duration,
    ) {
        self.add_query(context, (caller, principal), request, max_wait, 0);
    }

    fn add_query(
        &mut self,
        context: &mut Context,
        (caller, principal): (Caller, Arc<str>),
        request: R,
        max_wait: Duration,
        confirmation: u64,
    ) {
        if !self.shares.can_acquire(&principal, MAX_QUERIES) {
            return context.reject_as_not_ready(caller, "too many queries are waiting");
        }
        let deadline = context.now.monotonic + max_wait.min(MAX_WAIT);
        self.shares.acquire(&principal, 1);
        self.new.push(Query { caller, principal, request, deadline, confirmation });
    }

    /// Calls `answer` for the newly confirmed queries, and for the long polls that are due or that
    /// `version` may concern. It must answer when its second argument, `is_due`, is set. Returns
    /// the latest time for the next call.
    pub fn poll(
        &mut self,
        context: &mut Context,
        version: u64,
        mut answer: impl FnMut(&mut R, bool) -> Option<Result<ControlResponse>>,
    ) -> Monotonic {
        let now = context.now.monotonic;
        let is_changed = std::mem::replace(&mut self.version, version) != version;
        self.ready.extend(self.new.extract_if(.., |it| it.confirmation <= self.confirmed));
        if is_changed || now >= self.deadline {
            self.ready
                .extend(self.waiting.extract_if(.., |query| is_changed || now >= query.deadline));
            self.deadline =
                self.waiting.iter().map(|it| it.deadline).min().unwrap_or(Monotonic::MAX);
        }
        for mut query in self.ready.drain(..self.ready.len().min(MAX_TRIES_PER_POLL)) {
            match answer(&mut query.request, now >= query.deadline) {
                Some(result) => {
                    self.shares.release(&query.principal, 1);
                    context.reply(query.caller, result);
                }
                None => {
                    self.deadline = self.deadline.min(query.deadline);
                    self.waiting.push(query);
                }
            }
        }
        if self.ready.is_empty() { self.deadline } else { now }
    }

    pub fn reject_all(self, context: &mut Context) {
        for query in self.new.into_iter().chain(self.waiting).chain(self.ready) {
            context.reject_as_follower(query.caller, self.group);
        }
    }
}
