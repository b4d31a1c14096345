//! A token bucket whose rate may change at any time.

use crate::Monotonic;
use crate::gateway::grants::RATE_PERIOD;

/// A request may start while the debt is below the cost of one `RATE_PERIOD`, however much it costs.
#[derive(Default)]
pub struct Pacer {
    debt: f64,
    updated_at: Monotonic,
}

impl Pacer {
    /// Repays the debt until `now`. `rate` is the cost in a `RATE_PERIOD`.
    pub fn advance_time(&mut self, now: Monotonic, rate: u64) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.debt = (self.debt - rate as f64 * elapsed.div_duration_f64(RATE_PERIOD)).max(0.0);
    }

    pub fn add_cost(&mut self, cost: u64) {
        self.debt += cost as f64;
    }

    /// Returns when to try again, unless a request may start. Several start then, which saves wake-ups.
    pub fn get_resume_time(&self, rate: u64) -> Option<Monotonic> {
        let period_count = self.debt / rate.max(1) as f64 - 1.0;
        (period_count >= 0.0).then(|| self.updated_at + RATE_PERIOD.mul_f64(period_count + 0.05))
    }
}
