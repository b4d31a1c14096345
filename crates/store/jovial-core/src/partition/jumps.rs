//! Intervals of the timeline that do not count toward retention.
//!
//! A running partition closes a timestamp several times a second. So a longer step of its closed
//! timestamp is a jump of the clocks or an outage, in which nobody could use the retained history.

use std::time::Duration;

use jovial_types::Timestamp;
use serde::{Deserialize, Serialize};

/// Above twice the interval at which an idle leader closes timestamps.
const MIN_JUMP: Duration = Duration::from_secs(1);
/// Beyond this many, the nearest two are merged, which retains history for longer.
const MAX_JUMP_COUNT: usize = 32;

fn is_jump(start: Timestamp, end: Timestamp) -> bool {
    start > Timestamp::MIN && end.duration_since(start) > MIN_JUMP
}

/// Disjoint intervals `start..end`, in increasing order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineJumps(Vec<(Timestamp, Timestamp)>);

impl TimelineJumps {
    /// Records that the closed timestamp rises from `start` to `end`.
    pub fn record_step(&mut self, start: Timestamp, end: Timestamp) {
        if is_jump(start, end) {
            self.insert(start, end);
        }
    }

    /// Returns whether that step is a jump for which there is no space.
    pub fn would_merge(&self, start: Timestamp, end: Timestamp) -> bool {
        self.0.len() == MAX_JUMP_COUNT && is_jump(start, end)
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(start, end)| self.insert(*start, *end));
    }

    fn insert(&mut self, mut start: Timestamp, mut end: Timestamp) {
        self.0.retain(|&(other_start, other_end)| {
            let is_disjoint = other_end < start || end < other_start;
            if !is_disjoint {
                (start, end) = (start.min(other_start), end.max(other_end));
            }
            is_disjoint
        });
        self.0.insert(self.0.partition_point(|(other, _)| *other < start), (start, end));
        if self.0.len() > MAX_JUMP_COUNT {
            let get_distance = |index: &usize| self.0[*index].0.duration_since(self.0[index - 1].1);
            let index = (1..self.0.len()).min_by_key(get_distance).expect("there are two jumps");
            self.0[index - 1].1 = self.0.remove(index).1;
        }
    }

    /// Forgets the step from a stamp that preceded the first published timestamp. It would keep all the
    /// history of each source whose upper is before the cluster's start.
    pub fn forget_start(&mut self) {
        self.0.retain(|(start, end)| !(*start..*end).contains(&Timestamp::TIMELINE_START));
    }

    pub fn forget_through(&mut self, timestamp: Timestamp) {
        self.0.retain(|(_, end)| *end > timestamp);
    }

    /// Returns the time that lies `duration` before `timestamp`, without counting the jumps.
    pub fn subtract(&self, mut timestamp: Timestamp, mut duration: Duration) -> Timestamp {
        for &(start, end) in self.0.iter().rev() {
            let elapsed = timestamp.duration_since(end);
            if elapsed >= duration {
                break;
            }
            (timestamp, duration) = (timestamp.min(start), duration - elapsed);
        }
        timestamp - duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(secs: u64) -> Timestamp {
        Timestamp(secs * 1_000_000)
    }

    #[test]
    fn skip_jumps_and_count_the_time_between_them() {
        let mut jumps = TimelineJumps::default();
        for (start, end) in [(0, 100), (100, 101), (110, 200), (203, 300)] {
            jumps.record_step(at(start), at(end));
        }
        let subtract = |from, secs| jumps.subtract(at(from), Duration::from_secs(secs));
        assert_eq!(subtract(302, 0), at(302));
        assert_eq!(subtract(302, 2), at(300));
        assert_eq!(subtract(302, 3), at(202));
        assert_eq!(subtract(302, 20), at(95));
        assert_eq!(subtract(150, 5), at(105));
    }

    #[test]
    fn retain_at_least_as_much_when_jumps_are_merged() {
        let mut jumps = TimelineJumps::default();
        (1..=100).for_each(|index| jumps.record_step(at(index * 10), at(index * 10 + 9)));
        assert_eq!(jumps.0.len(), MAX_JUMP_COUNT);
        assert!(jumps.subtract(at(1010), Duration::from_secs(50)) <= at(519));
    }
}
