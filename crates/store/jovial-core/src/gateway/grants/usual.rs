//! The usual latencies and rates of a leader, which tell whether some work is the cause of slow writes.
//!
//! On a shared machine, latency varies severalfold for reasons that no limit removes. So work counts as
//! a cause only while it runs faster than it did when nobody was delayed.

use std::time::Duration;

/// Work may add this much to the slowest tenth of the other tenants' writes, or double their usual latency.
const MAX_INTERFERENCE_DELAY: Duration = Duration::from_millis(8);
/// The time constant of a usual rate, and of a usual latency.
const AVERAGING_PERIOD: Duration = Duration::from_secs(4);
/// The weight of an interval in which the work was at its least, so that it need not stay there for long.
const MEASUREMENT_WEIGHT: f64 = 0.25;
/// Work is elevated above this multiple of its usual rate. The rest lets a backlog drain.
const RATE_FACTOR: f64 = 1.5;
/// It may save this much time at that rate, which covers the arrivals of a stall.
const MAX_CREDIT_DURATION: Duration = Duration::from_millis(500);
/// A gateway also counts the time on its link, so it may have used up a limit of this many times the demand.
const MAX_HIDDEN_DEMAND_FACTOR: u64 = 4;

fn get_weight(duration: Duration, period: Duration) -> f64 {
    duration.div_duration_f64(period + duration)
}

/// Returns whether `limit` certainly holds nothing back.
pub fn is_limit_unused(limit: u64, demand: u64) -> bool {
    limit > MAX_HIDDEN_DEMAND_FACTOR * demand
}

/// The rate at which some work has run without a limit, and without delaying anybody.
#[derive(Default)]
pub struct UsualRate {
    cost_per_sec: f64,
    /// A token bucket that fills at `RATE_FACTOR` times `cost_per_sec`.
    credit: f64,
}

impl UsualRate {
    /// Charges the `cost` of an interval, and returns whether the work is elevated.
    pub fn charge_interval(&mut self, cost: u64, duration: Duration) -> bool {
        let rate = RATE_FACTOR * self.cost_per_sec;
        let credit = self.credit + rate * duration.as_secs_f64() - cost as f64;
        self.credit = credit.clamp(0.0, rate * MAX_CREDIT_DURATION.as_secs_f64());
        credit < 0.0
    }

    /// Lowers the rate for an interval in which the work may have held up other work.
    pub fn decay_rate(&mut self, duration: Duration) {
        self.cost_per_sec *= 1.0 - get_weight(duration, AVERAGING_PERIOD / 2);
    }

    /// Moves the rate toward that of an interval in which `cost` was harmless.
    pub fn record_interval(&mut self, cost: u64, duration: Duration) {
        let rate = cost as f64 / duration.as_secs_f64();
        self.cost_per_sec += get_weight(duration, AVERAGING_PERIOD) * (rate - self.cost_per_sec);
    }
}

/// A mean latency without some work. Unlike a minimum, it does not fall as the latency varies more.
#[derive(Default)]
pub struct UsualLatency(Duration);

impl UsualLatency {
    pub fn mean(&self) -> Duration {
        self.0
    }

    fn add_sample(&mut self, latency: Duration, weight: f64) {
        self.0 = self.0.mul_f64(1.0 - weight) + latency.mul_f64(weight);
    }

    /// Records the `latency` of an interval in which the work was at its least.
    pub fn record_measurement(&mut self, latency: Duration) {
        self.add_sample(latency, MEASUREMENT_WEIGHT);
    }

    /// Records one that includes the work. A passing load may have raised the mean above it.
    pub fn record_upper_bound(&mut self, latency: Duration, duration: Duration) {
        self.add_sample(latency.min(self.0), get_weight(duration, 2 * AVERAGING_PERIOD));
    }
}

/// What some work did in an interval.
#[derive(Clone, Copy)]
pub struct Activity {
    pub duration: Duration,
    pub cost: u64,
    /// There is enough of it to delay anybody.
    pub is_present: bool,
    /// Its limit is at or near its least.
    pub is_least: bool,
    /// As in `is_limit_unused`.
    pub is_unlimited: bool,
}

#[derive(Default)]
pub struct Interference {
    usual_rate: UsualRate,
    /// The mean 90th percentile of the other tenants' writes while the work could not be its cause.
    usual_latency: UsualLatency,
}

impl Interference {
    /// Returns `tail` divided by its target, or 0 if the work is not its cause. `base` is the least `tail`.
    pub fn measure_excess(
        &mut self,
        tail: Option<Duration>,
        base: Duration,
        work: Activity,
    ) -> f64 {
        let is_suspect =
            self.usual_rate.charge_interval(work.cost, work.duration) && work.is_present;
        let usual = self.usual_latency.mean();
        let target = (base.max(usual) + MAX_INTERFERENCE_DELAY).max(2 * usual);
        let excess = tail.filter(|_| is_suspect).unwrap_or_default().div_duration_f64(target);
        let is_harmless = work.is_unlimited && excess <= 1.0;
        if is_harmless {
            self.usual_rate.record_interval(work.cost, work.duration);
        }
        let Some(tail) = tail else { return excess };
        // One stall must not distort the mean.
        let (latency, sample) = (&mut self.usual_latency, tail.min(2 * target));
        if work.is_present && work.is_least {
            latency.record_measurement(sample);
        } else if !is_suspect || is_harmless {
            latency.add_sample(sample, get_weight(work.duration, AVERAGING_PERIOD));
        } else {
            latency.record_upper_bound(sample, work.duration);
        }
        excess
    }
}
