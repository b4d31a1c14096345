//! Detects a queue that no node refuses, as in sockets or on a starved thread, and bounds it.
//!
//! Slow successes show it, and so do commits that get no answer in their whole timeout. A stall that
//! ends before any call times out never looks like congestion.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::Error;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A success is slow if it took this fraction of its timeout, and at least `MIN_SLOW_LATENCY`.
const SLOW_LATENCY_DIVISOR: u32 = 10;
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(500);
/// A partition is congested once every success for this long has been slow, and no quicker than the
/// first of them. The backlog of a stall has falling latencies.
const DETECTION_DURATION: Duration = Duration::from_millis(500);
/// It then gets as many calls in flight as succeeded in this fraction of the timeout, which by
/// Little's law is about their latency. The congestion ends when no success was slow for as long.
const TARGET_LATENCY_DIVISOR: u32 = 4;
/// A failover can outlast a shorter timeout.
const MIN_UNANSWERED_DURATION: Duration = Duration::from_secs(5);
pub const RETRY_AFTER: Duration = Duration::from_secs(1);
pub const MIN_IN_FLIGHT_COUNT: usize = 16;

pub fn is_slow(latency: Duration, timeout: Duration) -> bool {
    latency >= MIN_SLOW_LATENCY.max(timeout / SLOW_LATENCY_DIVISOR)
}

#[derive(Default)]
pub struct CongestionDetector {
    /// The first success of the present series of slow ones, and its latency.
    slow_since: Option<(Instant, Duration)>,
    /// The successes of the latest `target_latency`, while `slow_since` is set or there is congestion.
    successes: VecDeque<Instant>,
    congested_until: Option<Instant>,
    /// Follows from the timeout of the latest slow success.
    target_latency: Duration,
    /// The latest success that was not slow.
    fast_success_at: Option<Instant>,
    /// The ends of the congestion that timeouts have shown, by `FlowKey::participants_hash`. That of
    /// `None` applies to all calls.
    unresponsive_until: FxHashMap<Option<u64>, Instant>,
}

impl CongestionDetector {
    pub fn record_success(&mut self, now: Instant, latency: Duration, timeout: Duration) {
        self.forget_old_successes(now);
        let is_slow = is_slow(latency, timeout);
        let is_congested = self.is_congested(now, None);
        if is_slow {
            self.target_latency = (timeout / TARGET_LATENCY_DIVISOR).max(2 * MIN_SLOW_LATENCY);
        } else {
            self.fast_success_at = Some(now);
            self.unresponsive_until.clear();
        }
        let series = self.slow_since.filter(|it| latency >= it.1 && !self.successes.is_empty());
        let series = series.unwrap_or((now, latency));
        self.slow_since = is_slow.then_some(series);
        if is_slow && (is_congested || now >= series.0 + DETECTION_DURATION) {
            self.congested_until = Some(now + self.target_latency);
        }
        if is_slow || is_congested {
            self.successes.push_back(now);
        } else {
            self.successes.clear();
        }
    }

    /// Records that a call has timed out after `latency` with an unknown outcome.
    pub fn record_timeout(
        &mut self,
        now: Instant,
        latency: Duration,
        participants_hash: Option<u64>,
    ) {
        if latency >= MIN_UNANSWERED_DURATION
            && self.fast_success_at < Some(now - MIN_UNANSWERED_DURATION)
        {
            self.unresponsive_until.retain(|_, until| now < *until);
            // Until the calls that are admitted next have timed out too.
            self.unresponsive_until.insert(participants_hash, now + 2 * latency);
        }
    }

    fn is_congested(&self, now: Instant, participants_hash: Option<u64>) -> bool {
        let is_unresponsive = |hash| Some(&now) < self.unresponsive_until.get(&hash);
        Some(now) < self.congested_until
            || is_unresponsive(None)
            || is_unresponsive(participants_hash)
    }

    /// Fails with `Overloaded` if one more call than `in_flight_count` would only lengthen the queue.
    pub fn check_capacity(
        &mut self,
        now: Instant,
        in_flight_count: usize,
        participants_hash: Option<u64>,
    ) -> Result<(), Error> {
        self.forget_old_successes(now);
        let limit = self.successes.len().max(MIN_IN_FLIGHT_COUNT);
        if !self.is_congested(now, participants_hash) || in_flight_count < limit {
            return Ok(());
        }
        let message = format!(
            "the partition's calls are too slow for their timeout: \
             in_flight_count={in_flight_count}, limit={limit}"
        );
        Err(Error::overloaded(message, RETRY_AFTER))
    }

    fn forget_old_successes(&mut self, now: Instant) {
        while self.successes.pop_front_if(|at| *at + self.target_latency <= now).is_some() {}
    }
}
