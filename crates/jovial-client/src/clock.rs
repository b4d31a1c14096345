//! An estimate of the present on the timeline.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use jovial_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A sample that took longer to arrive may be too old to correct the estimate downward.
const MAX_SAMPLE_ROUND_TRIP: Duration = Duration::from_millis(100);

/// Extrapolates the store's latest sample with the monotonic clock.
#[derive(Default)]
pub(crate) struct TimelineClock(Mutex<State>);

#[derive(Default)]
struct State {
    sample: Option<(Timestamp, Instant)>,
    highest_estimate: Timestamp,
}

impl TimelineClock {
    /// Records that the timeline was at `present` at some instant since `sent_at`.
    pub fn record_sample(&self, present: Timestamp, sent_at: Instant) {
        let mut state = self.0.lock();
        let is_ahead = state.sample.is_none_or(|(base, at)| present > base + at.elapsed());
        if is_ahead || sent_at.elapsed() <= MAX_SAMPLE_ROUND_TRIP {
            state.sample = Some((present, Instant::now()));
        }
    }

    /// Returns whether the estimate follows the store instead of the system clock.
    pub fn has_sample(&self) -> bool {
        self.0.lock().sample.is_some()
    }

    #[expect(clippy::disallowed_methods, reason = "the documented estimate before the first lease")]
    pub fn estimate_present(&self) -> Timestamp {
        let mut state = self.0.lock();
        let Some((base, sampled_at)) = state.sample else {
            return Timestamp::MIN
                + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        };
        state.highest_estimate = state.highest_estimate.max(base + sampled_at.elapsed());
        state.highest_estimate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_store_instead_of_system_clock() {
        let clock = TimelineClock::default();
        let system_time = clock.estimate_present();
        let present = system_time - Duration::from_secs(3600);
        clock.record_sample(present, Instant::now());
        assert!((present..system_time).contains(&clock.estimate_present()));
    }

    #[test]
    fn keep_estimate_after_lower_sample() {
        let clock = TimelineClock::default();
        clock.record_sample(Timestamp(900_000_000), Instant::now());
        let estimate = clock.estimate_present();
        clock.record_sample(Timestamp(1), Instant::now());
        assert!(clock.estimate_present() >= estimate);
    }
}
