//! Bounds how long a request may have waited in its socket, because the process did not run.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// A longer interval between two ticks is a stall.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
/// The time after a stall in which the session reads the requests that arrived during it.
const BACKLOG_DURATION: Duration = Duration::from_secs(2);

pub struct StallDetector(Mutex<State>);

struct State {
    last_tick: Instant,
    /// From the start of each recent stall until its backlog is read, which later stalls postpone.
    stalls: VecDeque<Range<Instant>>,
}

impl StallDetector {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State { last_tick: now, stalls: VecDeque::new() }))
    }

    pub async fn run_ticks(&self) -> Infallible {
        loop {
            self.get_earliest_arrival(Instant::now());
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Records that the process runs at `now`, and returns when a request that it reads then may have arrived.
    pub fn get_earliest_arrival(&self, now: Instant) -> Instant {
        let State { last_tick, stalls } = &mut *self.0.lock();
        if now > *last_tick + MIN_STALL_DURATION {
            stalls.iter_mut().for_each(|it| it.end += now - *last_tick);
            stalls.push_back(*last_tick..now + BACKLOG_DURATION);
        }
        *last_tick = now.max(*last_tick);
        stalls.retain(|it| now <= it.end);
        stalls.front().map_or(now, |it| it.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_from_the_start_of_a_stall_until_its_backlog_is_read() {
        let start = Instant::now();
        let (detector, add_secs) =
            (StallDetector::new(start), |it| start + Duration::from_secs(it));
        for (now, expected) in [(1, 1), (9, 1), (10, 1), (20, 1), (21, 1), (22, 10), (23, 23)] {
            assert_eq!(
                detector.get_earliest_arrival(add_secs(now)),
                add_secs(expected),
                "now={now}"
            );
        }
    }

    #[test]
    fn forget_a_stall_although_others_follow_it() {
        let mut now = Instant::now();
        let detector = StallDetector::new(now);
        for step_millis in [1200, 750, 750].repeat(20) {
            now += Duration::from_millis(step_millis);
            assert!(now - detector.get_earliest_arrival(now) < Duration::from_secs(5));
        }
    }
}
