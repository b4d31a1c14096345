//! A leader's linearizable queries and long polls.

use std::time::Duration;

use jovial_proto::control::{ControlResponse, MAX_WAIT};
use jovial_types::{GroupId, Result};

use super::Context;
use crate::{Caller, Monotonic};

/// The most queries that wait at one leader. Further ones are answered with `NotReady`.
const MAX_QUERIES: usize = 65_536;

#[derive(Debug)]
struct Query<R> {
    caller: Caller,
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
        caller: Caller,
        request: R,
        max_wait: Duration,
    ) {
        let confirmation = self.request_confirmation(context);
        self.add_query(context, caller, request, max_wait, confirmation);
    }

    /// Adds a query that has passed through the log, and so needs no confirmation.
    pub fn add_confirmed(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request: R,
        max_wait: Duration,
    ) {
        self.add_query(context, caller, request, max_wait, 0);
    }

    fn add_query(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request: R,
        max_wait: Duration,
        confirmation: u64,
    ) {
        if self.new.len() + self.waiting.len() >= MAX_QUERIES {
            return context.reject_as_not_ready(caller, "too many queries are waiting");
        }
        let deadline = context.now.monotonic + max_wait.min(MAX_WAIT);
        self.new.push(Query { caller, request, deadline, confirmation });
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
        let mut tried: Vec<_> =
            self.new.extract_if(.., |it| it.confirmation <= self.confirmed).collect();
        if is_changed || now >= self.deadline {
            tried.extend(self.waiting.extract_if(.., |query| is_changed || now >= query.deadline));
            self.deadline =
                self.waiting.iter().map(|it| it.deadline).min().unwrap_or(Monotonic::MAX);
        }
        for mut query in tried {
            match answer(&mut query.request, now >= query.deadline) {
                Some(result) => context.reply(query.caller, result),
                None => {
                    self.deadline = self.deadline.min(query.deadline);
                    self.waiting.push(query);
                }
            }
        }
        self.deadline
    }

    pub fn reject_all(self, context: &mut Context) {
        for query in self.new.into_iter().chain(self.waiting) {
            context.reject_as_follower(query.caller, self.group);
        }
    }
}
