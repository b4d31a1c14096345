//! Decides when a silent peer is suspected, from the delays that were observed on its link.

use std::time::Duration;

/// The time in which the remembered longest delay decays to 1/e.
const DECAY_PERIOD: Duration = Duration::from_secs(8);
/// The timeout is its maximum until delays have been observed for this long.
const WARM_UP_PERIOD: Duration = Duration::from_secs(1);

/// Suspects a peer after twice the longest recent delay.
///
/// A delay counts as at most the timeout in effect. So an outage only doubles the timeout, and so
/// does each false suspicion, until there are no more.
///
/// ```
/// # use std::time::Duration;
/// # use jovial_link::FailureDetector;
/// let millis = Duration::from_millis;
/// let mut detector = FailureDetector::new(millis(100), millis(500), millis(0));
/// (1..=100).for_each(|count| detector.record_arrival(millis(20 * count)));
/// assert!(!detector.is_suspected(millis(2099)));
/// assert!(detector.is_suspected(millis(2100)));
/// ```
#[derive(Clone, Debug)]
pub struct FailureDetector {
    min_timeout: Duration,
    max_timeout: Duration,
    /// The timeout divided by `peak_delay`.
    factor: u32,
    /// The longest delay, decayed until `updated_at`.
    peak_delay: Duration,
    updated_at: Duration,
    /// The time of the first observation.
    observed_since: Option<Duration>,
    silent_since: Duration,
}

impl FailureDetector {
    /// Starts to wait for a peer at `now`. `min_timeout` must not exceed `max_timeout`.
    pub fn new(min_timeout: Duration, max_timeout: Duration, now: Duration) -> Self {
        Self {
            min_timeout,
            max_timeout,
            factor: 2,
            peak_delay: Duration::ZERO,
            updated_at: now,
            observed_since: None,
            silent_since: now,
        }
    }

    /// Suspects the peer after `factor` times the longest recent delay, instead of twice that.
    pub fn with_factor(self, factor: u32) -> Self {
        Self { factor, ..self }
    }

    /// Records that the peer was heard at `now`. For a peer that sends heartbeats.
    pub fn record_arrival(&mut self, now: Duration) {
        let silence = now.saturating_sub(self.silent_since);
        // The wait for the first message includes the peer's start.
        self.record_delay(now, self.observed_since.map_or(Duration::ZERO, |_| silence));
        self.restart_silence(now);
    }

    /// Records that an answer came at `now`, after `delay`. For a peer that speaks only when asked.
    pub fn record_delay(&mut self, now: Duration, delay: Duration) {
        let delay = delay.min(self.get_timeout());
        let elapsed = now.saturating_sub(self.updated_at);
        let decayed =
            self.peak_delay.mul_f64(DECAY_PERIOD.div_duration_f64(DECAY_PERIOD + elapsed));
        (self.peak_delay, self.updated_at) = (decayed.max(delay), now);
        self.observed_since.get_or_insert(now);
    }

    /// Counts the silence from `now`, because the peer had no reason to send before.
    pub fn restart_silence(&mut self, now: Duration) {
        self.silent_since = now;
    }

    /// Returns the delay after which the peer is suspected.
    pub fn get_timeout(&self) -> Duration {
        match self.observed_since {
            Some(since) if self.updated_at >= since + WARM_UP_PERIOD => {
                (self.factor * self.peak_delay).clamp(self.min_timeout, self.max_timeout)
            }
            _ => self.max_timeout,
        }
    }

    /// Returns the time from which the peer is suspected, unless it is heard before.
    pub fn get_deadline(&self) -> Duration {
        self.silent_since + self.get_timeout()
    }

    /// Returns whether the peer has been silent for its timeout.
    pub fn is_suspected(&self, now: Duration) -> bool {
        now >= self.get_deadline()
    }
}

/// A clock that stands still while its owner is paused or starved.
///
/// A detector that runs on it suspects nobody for a silence that only its owner caused.
#[derive(Clone, Debug)]
pub struct RunningClock {
    max_step: Duration,
    read_at: Duration,
    /// The sum of all stalls.
    lag: Duration,
}

impl RunningClock {
    /// Starts at `now`. Its owner must normally call `advance` at least once in each `max_step`.
    pub fn new(max_step: Duration, now: Duration) -> Self {
        Self { max_step, read_at: now, lag: Duration::ZERO }
    }

    /// Moves by the time since the previous call, but by `max_step` at most. Returns the running time.
    pub fn advance(&mut self, now: Duration) -> Duration {
        self.lag += now.saturating_sub(self.read_at + self.max_step);
        self.read_at = self.read_at.max(now);
        self.running_time()
    }

    /// Returns the result of the latest `advance`.
    pub fn running_time(&self) -> Duration {
        self.read_at - self.lag
    }

    /// Returns the time at which this clock shows `running_time`, if there is no further stall.
    pub fn to_real_time(&self, running_time: Duration) -> Duration {
        running_time.saturating_add(self.lag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Records `count` silences of `silence_millis`, and returns how many were suspected.
    fn run_silences(detector: &mut FailureDetector, count: usize, silence_millis: u64) -> usize {
        let run_silence = |_: &usize| {
            let now = detector.silent_since + millis(silence_millis);
            let is_suspected = detector.is_suspected(now);
            detector.record_arrival(now);
            is_suspected
        };
        (0..count).filter(run_silence).count()
    }

    fn create_warm_detector() -> FailureDetector {
        let mut detector = FailureDetector::new(millis(100), millis(500), Duration::ZERO);
        run_silences(&mut detector, 50, 20);
        assert_eq!(detector.get_timeout(), millis(500));
        run_silences(&mut detector, 1, 20);
        assert_eq!(detector.get_timeout(), millis(100));
        detector
    }

    #[test]
    fn stop_suspecting_slow_link() {
        let mut detector = create_warm_detector();
        assert_eq!(run_silences(&mut detector, 100, 240), 2);
        assert_eq!(detector.get_timeout(), millis(480));
    }

    #[test]
    fn double_timeout_after_outage_and_then_forget_it() {
        let mut detector = create_warm_detector();
        assert_eq!(run_silences(&mut detector, 1, 60_000), 1);
        assert_eq!(detector.get_timeout(), millis(200));
        run_silences(&mut detector, 300, 20);
        assert_eq!(detector.get_timeout(), millis(100));
    }

    #[test]
    fn skip_own_stall() {
        let mut clock = RunningClock::new(millis(30), millis(1000));
        assert_eq!(clock.advance(millis(1020)), millis(1020));
        assert_eq!(clock.advance(millis(5000)), millis(1050));
        assert_eq!(clock.to_real_time(millis(1060)), millis(5010));
    }
}
