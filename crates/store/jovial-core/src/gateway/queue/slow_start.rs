//! Limits how fast a gateway's small writes in flight to one leader may grow.
//!
//! A grant follows the latency of writes that have ended, so it cannot stop a backlog that arrives at
//! once, as after an outage. That would queue for seconds inside the leader, and cause elections and resends.

use std::time::Duration;

use crate::Monotonic;

/// The limit that all gateways together start with, and the bounds on the share of one.
const INITIAL_TOTAL_COST: u64 = 1536;
const INITIAL_LIMITS: (u64, u64) = (128, 512);
/// The limit stays within this multiple of the cost in flight. One flow gets half of it.
const HEADROOM_FACTOR: u64 = 4;
/// A later answer shows a queue or a distant leader, so the limit then grows only at each review.
const MAX_PROMPT_LATENCY: Duration = Duration::from_millis(250);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

pub struct SlowStart {
    limit: u64,
    /// The highest cost in flight at a success since `reviewed_at`.
    peak_cost: u64,
    reviewed_at: Monotonic,
}

impl Default for SlowStart {
    fn default() -> Self {
        Self { limit: INITIAL_LIMITS.1, peak_cost: 0, reviewed_at: Monotonic::ZERO }
    }
}

impl SlowStart {
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// Records the success of a request of `cost` after `latency`. `other_cost` is still in flight.
    pub fn record_success(&mut self, cost: u64, other_cost: u64, latency: Duration) {
        self.peak_cost = self.peak_cost.max(cost + other_cost);
        if latency <= MAX_PROMPT_LATENCY {
            self.limit =
                (HEADROOM_FACTOR * (cost + other_cost)).clamp(self.limit, self.limit + cost);
        }
    }

    /// Shrinks a limit that is not in use. One that is in use doubles even without answers, so that
    /// requests which wait, as for a key, do not keep the others out.
    pub fn review_limit(&mut self, now: Monotonic, in_flight_cost: u64, gateway_count: usize) {
        if now < self.reviewed_at + REVIEW_INTERVAL {
            return;
        }
        let used_cost = std::mem::take(&mut self.peak_cost).max(in_flight_cost);
        let (min_share, max_share) = INITIAL_LIMITS;
        let min_limit =
            (INITIAL_TOTAL_COST / gateway_count.max(1) as u64).clamp(min_share, max_share);
        let limit = (HEADROOM_FACTOR * used_cost).clamp(self.limit / 2, 2 * self.limit);
        (self.limit, self.reviewed_at) = (limit.max(min_limit), now);
    }
}
