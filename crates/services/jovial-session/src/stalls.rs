//! Bounds how long a request may have waited in its socket, because the process did not run.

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
    /// The latest stall, with those whose backlog it has interrupted.
    stall: Option<Range<Instant>>,
}

impl StallDetector {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State { last_tick: now, stall: None }))
    }

    pub async fn run_ticks(&self) -> Infallible {
        loop {
            self.get_earliest_arrival(Instant::now());
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Records that the process runs at `now`, and returns when a request that it reads then may have arrived.
    pub fn get_earliest_arrival(&self, now: Instant) -> Instant {
        let State { last_tick, stall } = &mut *self.0.lock();
        if now > *last_tick + MIN_STALL_DURATION {
            *stall = Some(stall.as_ref().map_or(*last_tick, |it| it.start)..now);
        }
        *last_tick = now.max(*last_tick);
        stall.take_if(|it| now > it.end + BACKLOG_DURATION);
        stall.as_ref().map_or(now, |it| it.start)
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
        for (now, expected) in [(1, 1), (9, 1), (10, 1), (20, 1), (21, 1), (22, 1), (23, 23)] {
            assert_eq!(
                detector.get_earliest_arrival(add_secs(now)),
                add_secs(expected),
                "now={now}"
            );
        }
    }
}
