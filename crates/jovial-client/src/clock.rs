//! An estimate of the present on the timeline.

use std::time::{SystemTime, UNIX_EPOCH};

use jovial_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Extrapolates the store's latest sample with the monotonic clock.
#[derive(Default)]
pub(crate) struct TimelineClock(Mutex<State>);

#[derive(Default)]
struct State {
    sample: Option<(Timestamp, Instant)>,
    highest_estimate: Timestamp,
}

impl TimelineClock {
    /// Records that the timeline was at `present` at some instant since `sent_at`. It can have advanced
    /// by at most the round trip, so an estimate outside that interval moves to its nearer end.
    pub fn record_sample(&self, present: Timestamp, sent_at: Instant) {
        let mut state = self.0.lock();
        let estimate = state.sample.map_or(present, |(base, at)| base + at.elapsed());
        state.sample = Some((estimate.clamp(present, present + sent_at.elapsed()), Instant::now()));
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
    use std::time::Duration;

    use super::*;

    #[test]
    fn follow_store_instead_of_system_clock() {
        let clock = TimelineClock::default();
        let system_time = clock.estimate_present();
        let present = system_time - Duration::from_secs(3600);
        clock.record_sample(present, Instant::now());
        assert!((present..system_time).contains(&clock.estimate_present()));
    }

    #[tokio::test(start_paused = true)]
    async fn follow_slow_timeline_through_long_round_trips() {
        let (clock, round_trip) = (TimelineClock::default(), Duration::from_millis(200));
        let mut present = Timestamp(900_000_000);
        for _ in 0..100 {
            let sent_at = Instant::now();
            tokio::time::advance(round_trip).await;
            present = present + round_trip * 9 / 10;
            clock.record_sample(present, sent_at);
            assert!((present..=present + round_trip).contains(&clock.estimate_present()));
        }
    }

    /// A known issue: a timeline that is ahead of its clocks stands still in an outage.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the estimate is ahead")]
    async fn follow_timeline_that_stood_still_in_an_outage() {
        let (clock, present) = (TimelineClock::default(), Timestamp(900_000_000));
        clock.record_sample(present, Instant::now());
        tokio::time::advance(Duration::from_secs(20)).await;
        clock.estimate_present();
        clock.record_sample(present, Instant::now());
        let limit = present + Duration::from_secs(5);
        assert!(clock.estimate_present() <= limit, "the estimate is ahead");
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
