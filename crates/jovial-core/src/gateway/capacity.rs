//! Sets the limits on work in flight from the measured throughput and latency, so that they follow
//! the machine and the network instead of capping them.

use std::time::Duration;

use crate::Monotonic;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// The total limit is the work that completes in this time. By Little's law it bounds the latency.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(150);
/// A request is in flight at its leader for up to this many round trips of the network.
const ROUND_TRIPS_PER_REQUEST: u32 = 2;
/// On a fast network, the least extra share of a dominant key is the least total limit divided by this.
const EXTRA_SHARE_DIVISOR: u64 = 32;
/// A dominant key may add this much to the others' mean latency, or half of it if that is more.
const MIN_ADDED_LATENCY: Duration = Duration::from_millis(2);
/// A dominant key at its least extra share does not explain a mean latency above this.
const MAX_LATENCY_OF_LEAST_SHARE: Duration = Duration::from_millis(15);
/// However long its requests wait, a dominant key may start its least extra share once in this
/// multiple of the lowest latency, or in `MIN_SHARE_PERIOD` if that is longer.
const SHARE_PERIOD_PER_LATENCY: u32 = 3;
const MIN_SHARE_PERIOD: Duration = Duration::from_millis(10);
/// The lowest latency rises by this part in each interval, so that it follows a lasting change.
const LOWEST_LATENCY_DRIFT_DIVISOR: u32 = 512;

/// What happened since the last update.
#[derive(Default)]
struct Interval {
    completed_cost: u64,
    /// Of the requests of keys that were not dominant.
    latency_sum: Duration,
    latency_count: u32,
    has_refused_dominant_key: bool,
}

pub struct Capacity {
    min_limit: u64,
    /// The part of a request's latency that no load causes. The limits grow with it, so that they
    /// allow the same rates on every network.
    network_delay: Duration,
    limit: u64,
    extra_share: u64,
    /// The mean latency while no dominant key slowed the others.
    base_latency: Option<Duration>,
    /// The lowest mean latency of an interval, which shows the speed of the machines.
    lowest_latency: Option<Duration>,
    /// When the work that dominant keys have started would end at the guaranteed rate.
    dominant_work_ends_at: Monotonic,
    interval: Interval,
    updated_at: Monotonic,
}

impl Capacity {
    pub fn new(min_limit: u64, now: Monotonic) -> Self {
        Self {
            min_limit,
            network_delay: Duration::ZERO,
            limit: min_limit,
            extra_share: min_limit.div_ceil(EXTRA_SHARE_DIVISOR),
            base_latency: None,
            lowest_latency: None,
            dominant_work_ends_at: now,
            interval: Interval::default(),
            updated_at: now,
        }
    }

    /// The cost that all keys together may have in flight.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// The cost that one key may have in flight beyond that of all others.
    pub fn extra_share(&self) -> u64 {
        self.extra_share
    }

    /// The most that one request costs.
    pub fn max_cost(&self) -> u64 {
        self.min_limit.div_ceil(EXTRA_SHARE_DIVISOR)
    }

    fn min_extra_share(&self) -> u64 {
        let factor = 1.0 + self.network_delay.div_duration_f64(MIN_SHARE_PERIOD);
        (self.max_cost() as f64 * factor) as u64
    }

    /// Returns the time in which the total limit completes. One key gets a third of that limit.
    fn get_max_latency(&self) -> Duration {
        MAX_QUEUEING_DELAY + 3 * self.network_delay
    }

    fn get_min_limit(&self) -> u64 {
        (self.min_limit as f64 * self.get_max_latency().div_duration_f64(MAX_QUEUEING_DELAY)) as u64
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.network_delay = round_trip * ROUND_TRIPS_PER_REQUEST;
        self.extra_share = self.extra_share.max(self.min_extra_share());
        self.limit = self.limit.max(self.get_min_limit());
    }

    /// `latency` is `None` for a request of a dominant key, or one that may wait for other reasons.
    pub fn record_completion(&mut self, cost: u64, latency: Option<Duration>) {
        self.interval.completed_cost += cost;
        self.interval.latency_sum += latency.unwrap_or_default();
        self.interval.latency_count += u32::from(latency.is_some());
    }

    fn get_share_period(&self) -> Duration {
        MIN_SHARE_PERIOD.max(self.lowest_latency.unwrap_or_default() * SHARE_PERIOD_PER_LATENCY)
    }

    fn get_dominant_work_end(&self, now: Monotonic, cost: u64) -> Monotonic {
        let share_count = cost as f64 / self.min_extra_share() as f64;
        self.dominant_work_ends_at.max(now) + self.get_share_period().mul_f64(share_count)
    }

    /// Returns whether dominant keys can start `cost` more within their guaranteed rate.
    pub fn is_within_guaranteed_rate(&self, now: Monotonic, cost: u64) -> bool {
        self.get_dominant_work_end(now, cost) < now + self.get_share_period()
    }

    pub fn record_dominant_admission(&mut self, now: Monotonic, cost: u64) {
        self.dominant_work_ends_at =
            self.get_dominant_work_end(now, cost).min(now + 2 * self.get_share_period());
    }

    pub fn record_dominant_refusal(&mut self) {
        self.interval.has_refused_dominant_key = true;
    }

    pub fn update_limits(&mut self, now: Monotonic) {
        let elapsed = now.saturating_sub(self.updated_at);
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = now;
        let interval = std::mem::take(&mut self.interval);
        let measured =
            interval.completed_cost as f64 * self.get_max_latency().div_duration_f64(elapsed);
        self.limit = (measured as u64).max(self.limit - self.limit / 8).max(self.get_min_limit());
        let latency = interval.latency_sum.checked_div(interval.latency_count);
        let drifted = self.lowest_latency.map(|it| it + it / LOWEST_LATENCY_DRIFT_DIVISOR);
        self.lowest_latency =
            latency.map(|it| it.min(drifted.unwrap_or(it))).or(self.lowest_latency);
        self.update_extra_share(&interval, latency);
    }

    fn update_extra_share(&mut self, interval: &Interval, latency: Option<Duration>) {
        let share = self.extra_share;
        let share = match (interval.has_refused_dominant_key, latency, self.base_latency) {
            // The node is slow for another reason, and the least share would starve the key.
            (true, Some(latency), base)
                if share <= self.min_extra_share()
                    && latency > MAX_LATENCY_OF_LEAST_SHARE + self.network_delay
                    && base.is_none_or(|base| latency > base + base / 2) =>
            {
                self.base_latency = Some(base.map_or(latency, |base| (base * 3 + latency) / 4));
                share
            }
            (true, Some(latency), Some(base))
                if latency > base + MIN_ADDED_LATENCY.max(base / 2) =>
            {
                share - share / 4
            }
            (true, Some(_), Some(_)) => share + share.div_ceil(8),
            (true, _, _) => share,
            (false, latency, base) => {
                let average = latency.zip(base).map(|(latency, base)| (base * 15 + latency) / 16);
                self.base_latency = average.or(latency).or(base);
                share - share / 16
            }
        };
        self.extra_share = share.min(self.limit).max(self.min_extra_share());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_intervals(capacity: &mut Capacity, cost: u64, latency_ms: u64, is_refusing: bool) {
        for _ in 0..40 {
            capacity.record_completion(cost, Some(Duration::from_millis(latency_ms)));
            capacity.interval.has_refused_dominant_key = is_refusing;
            capacity.update_limits(capacity.updated_at + UPDATE_INTERVAL);
        }
    }

    #[test]
    fn follow_throughput_above_minimum() {
        let mut capacity = Capacity::new(3200, Monotonic::ZERO);
        run_intervals(&mut capacity, 40_000, 5, false);
        assert!(capacity.limit().abs_diff(60_000) <= 1, "limit={}", capacity.limit());
        run_intervals(&mut capacity, 100, 5, false);
        assert_eq!(capacity.limit(), 3200);
    }

    #[test]
    fn widen_dominant_share_only_while_others_are_not_slowed() {
        let mut capacity = Capacity::new(3200, Monotonic::ZERO);
        run_intervals(&mut capacity, 100, 8, false);
        assert_eq!(capacity.extra_share(), 100);
        run_intervals(&mut capacity, 100, 11, true);
        assert_eq!(capacity.extra_share(), 3200);
        run_intervals(&mut capacity, 100, 13, true);
        assert_eq!(capacity.extra_share(), 100);
    }

    #[test]
    fn widen_dominant_share_again_if_least_share_does_not_help_others() {
        let mut capacity = Capacity::new(3200, Monotonic::ZERO);
        run_intervals(&mut capacity, 100, 5, false);
        run_intervals(&mut capacity, 100, 40, true);
        assert_eq!(capacity.extra_share(), 3200);
    }
}
