//! The calls that wait for the credits of one lane.
//!
//! Each flow is served oldest first, which meets every deadline that can be met. But a backlog that cannot drain
//! in time would keep all later calls near their deadlines too. So while any call is *overdue*, those that have
//! waited for `MAX_PROMPT_WAIT` are *deferred*: they get only the credits that no newer call needs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use jovial_link::FairQueue;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Flow;

/// New calls fail at this length of their flow's queue. They also fail while their flow has more of this length
/// than the lane leaves free, if its calls wait for `MAX_PROMPT_WAIT` outside an outage.
const MAX_LENGTH: usize = 8192;
/// The latter also holds for this many bytes, at the size of the new call. Its process needs memory for other tenants' calls.
const MAX_BYTES: usize = 4 << 20;
/// A call with fewer of its flow ahead of it is never refused.
const MIN_REFUSING_LENGTH: usize = 8;
const MAX_PROMPT_WAIT: Duration = Duration::from_secs(1);

pub struct Waiter {
    pub id: u64,
    pub flow: Flow,
    /// From the start of its call to the deadline.
    pub call: Range<Instant>,
    pub wake: oneshot::Sender<()>,
}

impl Waiter {
    fn get_cost(&self) -> u64 {
        if self.flow.is_resend { 1 } else { 4 * self.flow.class.get_cost_factor() }
    }

    fn get_start_order(&self) -> (Instant, u64) {
        (self.call.start, self.id)
    }

    /// Returns whether half of its timeout has passed.
    fn is_overdue(&self, now: Instant) -> bool {
        now - self.call.start >= self.call.end - now
    }
}

/// Serves the newest call of all flows first, so that the oldest expire.
#[derive(Default)]
struct DeferredCalls {
    /// Oldest first, and never empty.
    by_flow: FxHashMap<Flow, Vec<Waiter>>,
    /// Each flow, by the start of its newest call.
    flows: BTreeMap<(Instant, u64), Flow>,
    len: usize,
}

impl DeferredCalls {
    fn list_waiters(&self, flow: Flow) -> &[Waiter] {
        self.by_flow.get(&flow).map_or(&[], Vec::as_slice)
    }

    fn pop(&mut self, is_eligible: impl FnMut(&Flow) -> bool) -> Option<Waiter> {
        let flow = self.flows.values().rev().copied().find(is_eligible)?;
        let waiters = self.by_flow.get_mut(&flow)?;
        let waiter = waiters.pop()?;
        self.flows.remove(&waiter.get_start_order());
        match waiters.last() {
            Some(next) => _ = self.flows.insert(next.get_start_order(), flow),
            None => _ = self.by_flow.remove(&flow),
        }
        self.len -= 1;
        Some(waiter)
    }

    /// Adds `waiters`, and removes the cancelled ones.
    fn update_waiters(&mut self, waiters: Vec<Waiter>) {
        waiters.into_iter().for_each(|it| self.by_flow.entry(it.flow).or_default().push(it));
        (self.flows, self.len) = Default::default();
        self.by_flow.retain(|flow, waiters| {
            waiters.retain(|waiter| !waiter.wake.is_closed());
            waiters.sort_by_key(Waiter::get_start_order);
            self.flows.extend(waiters.last().map(|newest| (newest.get_start_order(), *flow)));
            self.len += waiters.len();
            !waiters.is_empty()
        });
    }
}

#[derive(Default)]
pub struct WaitQueue {
    current: FairQueue<Flow, Waiter>,
    deferred: DeferredCalls,
}

impl WaitQueue {
    pub fn len(&self) -> usize {
        self.current.len() + self.deferred.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the number of flows that `pop` may visit.
    pub fn count_flows(&self) -> usize {
        self.current.count_flows() + self.deferred.flows.len()
    }

    /// Returns whether a new call of `flow` must wait behind another.
    pub fn has_current_call(&self, flow: Flow) -> bool {
        self.current.count_items(&flow) > 0
    }

    /// If there is no room for a new call of `flow`, returns how long its calls wait.
    pub fn check_room(
        &self,
        now: Instant,
        (flow, request_bytes): (Flow, usize),
        is_outage: bool,
    ) -> Result<(), Duration> {
        let deferred = self.deferred.list_waiters(flow);
        let length = self.current.count_items(&flow) + deferred.len();
        let first = deferred.first().or(self.current.get_first(&flow));
        let wait = first.map_or(Duration::ZERO, |waiter| now - waiter.call.start);
        let used_length = length + self.len();
        let is_long = used_length >= MAX_LENGTH || used_length * request_bytes >= MAX_BYTES;
        let is_excess =
            is_long && length >= MIN_REFUSING_LENGTH && wait >= MAX_PROMPT_WAIT && !is_outage;
        if is_excess || length >= MAX_LENGTH { Err(wait) } else { Ok(()) }
    }

    pub fn push(&mut self, waiter: Waiter) {
        self.current.push(waiter.flow, waiter.get_cost(), waiter);
    }

    /// Removes the next waiter among the flows for which `is_eligible` holds.
    pub fn pop(&mut self, mut is_eligible: impl FnMut(&Flow) -> bool) -> Option<Waiter> {
        let next = self.current.pop(&mut is_eligible).map(|(_, waiter)| waiter);
        next.or_else(|| self.deferred.pop(is_eligible))
    }

    /// Removes cancelled waiters, and defers a backlog that has an overdue one.
    pub fn review_waiters(&mut self, now: Instant) {
        let mut has_overdue_call =
            self.deferred.by_flow.values().flatten().any(|waiter| waiter.is_overdue(now));
        self.current.extract_if(|waiter| {
            has_overdue_call |= waiter.is_overdue(now);
            waiter.wake.is_closed()
        });
        let is_late = |waiter: &Waiter| {
            has_overdue_call
                && waiter.flow.may_be_deferred
                && (now >= waiter.call.start + MAX_PROMPT_WAIT || waiter.is_overdue(now))
        };
        self.deferred.update_waiters(self.current.extract_if(is_late));
    }
}
