//! A lower bound on how long ago a timestamp was current, which no step of a clock can raise.
//!
//! The difference of two timestamps is no such bound, since the timeline follows the store's clocks
//! when they jump ahead. So the age of a *checkpoint* is counted in ticks of a session's timer. A
//! tick counts only as far as the timeline advanced with it, which covers a jump of that timer, and
//! one spare tick covers a jump of both. Time without a running session does not count.

use std::time::Duration;

use jovial_client::Timestamp;
use serde::{Deserialize, Serialize};

const CHECKPOINTS_PER_RETENTION: u32 = 10;
const MIN_TICKS_PER_RETENTION: u32 = 20;
/// A session that ends loses at most this much of the count.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(30);

pub fn get_tick_interval(retention: Duration) -> Duration {
    (retention / MIN_TICKS_PER_RETENTION).min(MAX_TICK_INTERVAL)
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Checkpoint {
    timestamp: Timestamp,
    /// At least this long has passed since the timeline was at `timestamp`.
    age: Duration,
}

/// Checkpoints, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AgeIndex {
    checkpoints: Vec<Checkpoint>,
}

impl AgeIndex {
    /// Records a tick at `timestamp`, one tick interval or more after the tick at `previous`.
    /// Returns the highest timestamp that is known to be older than `retention`.
    pub fn record_tick(
        &mut self,
        previous: Option<Timestamp>,
        timestamp: Timestamp,
        retention: Duration,
    ) -> Option<Timestamp> {
        let interval = get_tick_interval(retention);
        let elapsed = timestamp.duration_since(previous.unwrap_or(timestamp)).min(interval);
        let checkpoints = &mut self.checkpoints;
        checkpoints.iter_mut().for_each(|checkpoint| checkpoint.age += elapsed);
        if checkpoints.last().is_none_or(|last| last.age >= retention / CHECKPOINTS_PER_RETENTION) {
            checkpoints.push(Checkpoint { timestamp, age: Duration::ZERO });
        }
        let cutoff = self.get_cutoff(retention)?;
        self.checkpoints.retain(|checkpoint| checkpoint.timestamp >= cutoff);
        Some(cutoff)
    }

    /// Returns the highest timestamp that is known to be older than `retention`.
    pub fn get_cutoff(&self, retention: Duration) -> Option<Timestamp> {
        let min_age = retention.saturating_add(get_tick_interval(retention));
        self.checkpoints.iter().rfind(|checkpoint| checkpoint.age >= min_age).map(|it| it.timestamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETENTION: Duration = Duration::from_secs(60);
    const START: Timestamp = Timestamp(1 << 50);

    /// Returns the number of ticks until `START` expires. `get_step` gives the timeline's advance
    /// for each tick, and whether the session restarted before it.
    fn count_ticks_until_expiry(get_step: impl Fn(u32) -> (Duration, bool)) -> u32 {
        let (mut index, mut timestamp) = (AgeIndex::default(), START);
        index.record_tick(None, timestamp, RETENTION);
        let has_expired = |tick_count: &u32| {
            let (step, has_restarted) = get_step(*tick_count);
            let previous = (!has_restarted).then_some(timestamp);
            timestamp = timestamp + step;
            index = serde_json::from_slice(&serde_json::to_vec(&index).unwrap()).unwrap();
            index.record_tick(previous, timestamp, RETENTION) == Some(START)
        };
        (1..10_000).find(has_expired).unwrap()
    }

    #[test]
    fn ignore_jumps_of_timeline_and_of_timer() {
        let interval = get_tick_interval(RETENTION);
        assert_eq!(count_ticks_until_expiry(|_| (interval, false)), 21);
        assert_eq!(count_ticks_until_expiry(|_| (100 * RETENTION, false)), 21);
        assert_eq!(count_ticks_until_expiry(|_| (interval / 100, false)), 2100);
    }

    #[test]
    fn continue_count_after_restarts() {
        let get_step = |tick_count| (100 * RETENTION, tick_count % 2 == 0);
        assert_eq!(count_ticks_until_expiry(get_step), 41);
    }
}
