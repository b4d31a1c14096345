//! The window and the queue of one tenant's calls to one partition.

use std::sync::Arc;
use std::time::Duration;

use jovial_types::Error;
use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

/// A window grows by one call after this many successes, which bounds the share of refusals.
const SUCCESSES_PER_WINDOW_INCREMENT: usize = 8;
/// One call may exceed the window this long after the previous send, so that calls that wait in the
/// store, such as for an upper, do not block the flow.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A queue that has existed for less than this is a burst, and sheds nothing.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);
/// Nor does a queue that empties within this time at its present rate. Under a mild excess, calls
/// are served sooner by waiting in order than by failing and being retried.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(1);
/// A queue is long at this many calls plus twice the window.
const MIN_LONG_QUEUE_LENGTH: usize = 4;
/// New calls fail at this length even during a stall.
const MAX_QUEUE_LENGTH: usize = 8192;
/// A failed call's retry-after is half of the time that the queue has existed, up to this. Callers'
/// retries thus thin out until the queue empties, instead of taking the CPU that its calls need.
const MAX_SHEDDING_RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Queue {
    /// Held by the call that has waited longest. The lock is granted in order of arrival.
    pub head: Mutex<()>,
    pub window_opened: Notify,
}

/// The state of a flow that the store has refused.
struct Limit {
    window: usize,
    success_count: usize,
    /// When the next call may be sent although the window is full.
    probe_at: Instant,
    waiting_count: usize,
    /// When `waiting_count` last rose from 0.
    queued_since: Instant,
    /// The calls that have succeeded since then.
    served_count: u32,
    /// Calls have failed since then, so a stall is not the cause of the queue.
    is_shedding: bool,
    queue: Arc<Queue>,
    refusal: Error,
}

impl Limit {
    fn enqueue_call(&mut self, now: Instant) -> Arc<Queue> {
        if self.waiting_count == 0 {
            (self.queued_since, self.served_count, self.is_shedding) = (now, 0, false);
        }
        self.waiting_count += 1;
        self.queue.clone()
    }

    fn is_burst(&self, now: Instant) -> bool {
        let elapsed = now - self.queued_since;
        elapsed < MAX_BURST_DURATION
            || elapsed * (self.waiting_count as u32) < MAX_DRAIN_DURATION * self.served_count
    }
}

#[derive(Default)]
pub struct Flow {
    in_flight_count: usize,
    /// The calls in flight that wait for their timestamp.
    pub not_ready_count: usize,
    limit: Option<Box<Limit>>,
}

impl Flow {
    pub fn count_ready_calls(&self) -> usize {
        self.in_flight_count - self.not_ready_count
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight_count == 0
            && self.limit.as_ref().is_none_or(|limit| limit.waiting_count == 0)
    }

    /// Returns the store's latest refusal if the queue is too long for a new call.
    pub fn check_capacity(&mut self, now: Instant, is_recovering: bool) -> Result<(), Error> {
        let Some(limit) = &mut self.limit else { return Ok(()) };
        let is_long = limit.waiting_count >= MIN_LONG_QUEUE_LENGTH + 2 * limit.window;
        let is_transient = is_recovering || limit.is_burst(now);
        if is_long
            && (limit.is_shedding || !is_transient || limit.waiting_count >= MAX_QUEUE_LENGTH)
        {
            limit.is_shedding |= !is_transient;
            let delay = ((now - limit.queued_since) / 2).min(MAX_SHEDDING_RETRY_AFTER);
            let retry_after = limit.refusal.retry_after.max(Some(delay));
            return Err(Error { retry_after, ..limit.refusal.clone() });
        }
        Ok(())
    }

    /// Counts a new call as in flight, or as waiting in the returned queue.
    pub fn add_call(&mut self, now: Instant) -> Option<Arc<Queue>> {
        if let Some(limit) = &mut self.limit
            && (limit.waiting_count > 0 || self.in_flight_count >= limit.window)
        {
            return Some(limit.enqueue_call(now));
        }
        self.in_flight_count += 1;
        None
    }

    /// Counts a waiting call as in flight, or returns the latest time at which to try again.
    pub fn start_waiting_call(&mut self, now: Instant) -> Result<(), Instant> {
        let in_flight_count = self.in_flight_count;
        let limit = self.get_limit();
        if in_flight_count >= limit.window && now < limit.probe_at {
            return Err(limit.probe_at);
        }
        limit.probe_at = now + PROBE_INTERVAL;
        limit.waiting_count -= 1;
        self.in_flight_count += 1;
        Ok(())
    }

    pub fn cancel_waiting_call(&mut self) {
        self.get_limit().waiting_count -= 1;
    }

    pub fn finish_call(&mut self, has_succeeded: bool) {
        self.in_flight_count -= 1;
        let Some(limit) = &mut self.limit else { return };
        if has_succeeded {
            limit.served_count = limit.served_count.saturating_add(1);
            limit.success_count += 1;
            let increment = limit.success_count / SUCCESSES_PER_WINDOW_INCREMENT;
            limit.success_count %= SUCCESSES_PER_WINDOW_INCREMENT;
            limit.window = (limit.window + increment).max(1);
        }
        limit.queue.window_opened.notify_one();
    }

    /// Counts a call in flight as waiting again, and narrows the window to the other calls in flight.
    pub fn requeue_call(&mut self, now: Instant, refusal: &Error) -> Arc<Queue> {
        self.in_flight_count -= 1;
        let limit = self.limit.get_or_insert_with(|| {
            Box::new(Limit {
                window: usize::MAX,
                success_count: 0,
                probe_at: now + PROBE_INTERVAL,
                waiting_count: 0,
                queued_since: now,
                served_count: 0,
                is_shedding: false,
                queue: Arc::default(),
                refusal: refusal.clone(),
            })
        });
        limit.window = limit.window.min(self.in_flight_count);
        limit.refusal.clone_from(refusal);
        if limit.window == 0 {
            limit.probe_at = now + refusal.get_retry_delay().unwrap_or(PROBE_INTERVAL);
            limit.queue.window_opened.notify_one();
        }
        limit.enqueue_call(now)
    }

    /// Returns the store's latest refusal. The flow must have a waiting call.
    pub fn get_refusal(&mut self) -> Error {
        self.get_limit().refusal.clone()
    }

    fn get_limit(&mut self) -> &mut Limit {
        self.limit.as_mut().expect("a flow with a waiting call has a limit")
    }
}
