//! Closes timestamps ahead of the log.
//!
//! A leader stamps each entry above everything that is published. So a published
//! timestamp is closed as soon as the entries in flight below it are applied, if no successor stamps
//! below it either. To ensure that without a quorum or a clock, a leader closes at most
//! [`CLOSING_MARGIN`] above the logged closed timestamp, and its successor starts above that margin.
//!
//! `journal/commit-protocol.md` has the measurements.

use std::time::Duration;

use jovial_types::Timestamp;

use super::IDLE_TICK_INTERVAL;
use crate::Monotonic;
use crate::partition::{Entry, Partition};

/// A larger margin saves more entries on quiet partitions, and delays a planned change of leader by
/// as much. It is part of the protocol: a successor's must be at least its predecessors'.
pub const CLOSING_MARGIN: Duration = Duration::from_millis(20);

/// Returns when a leader whose latest entry is from `proposed_at` proposes an empty one.
///
/// That is when the timeline's clock reaches a multiple of `IDLE_TICK_INTERVAL`, so all idle partitions
/// share their messages, their timeline reports and each node's sync. A multiple that closely follows
/// `proposed_at` is delayed by half an interval, so that a busy partition gets no such entry.
pub fn get_idle_tick_time(
    proposed_at: Monotonic,
    (now, current_timestamp): (Monotonic, Timestamp),
) -> Monotonic {
    let interval_micros = IDLE_TICK_INTERVAL.as_micros() as u64;
    let age_micros = now.saturating_sub(proposed_at).as_micros() as u64;
    let phase_micros = current_timestamp.0.saturating_sub(age_micros) % interval_micros;
    let delay = Duration::from_micros(interval_micros - phase_micros);
    proposed_at + delay + IDLE_TICK_INTERVAL / 2 * u32::from(delay < IDLE_TICK_INTERVAL / 4)
}

/// Returns the highest published timestamp at or below which no further command takes a stamp.
/// `oldest_in_flight` is the leader's first entry that is not applied.
pub fn get_revealed_closed(
    partition: &Partition,
    oldest_in_flight: Option<&Entry>,
    published: Timestamp,
) -> Timestamp {
    let below_in_flight = oldest_in_flight.map_or(Timestamp::MAX, |entry| entry.stamp.previous());
    below_in_flight.clamp(partition.closed(), partition.closed() + CLOSING_MARGIN).min(published)
}

/// Keeps a new leader's stamps above what its predecessors may have closed.
#[derive(Debug)]
pub struct StartBarrier {
    first_stamp: Timestamp,
    opens_at: Option<Monotonic>,
}

impl StartBarrier {
    pub fn new(closed: Timestamp) -> Self {
        Self { first_stamp: (closed + CLOSING_MARGIN).next(), opens_at: None }
    }

    pub fn first_stamp(&self) -> Timestamp {
        self.first_stamp
    }

    /// Returns when the leader may propose, unless it may now. If it did not wait for the clock to
    /// reach `first_stamp`, every change of leader would push the timeline ahead of the clocks.
    pub fn get_opening_time(
        &mut self,
        now: Monotonic,
        current_timestamp: Timestamp,
    ) -> Option<Monotonic> {
        let delay = self.first_stamp.duration_since(current_timestamp).min(CLOSING_MARGIN);
        Some(*self.opens_at.get_or_insert(now + delay)).filter(|opens_at| now < *opens_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn align_idle_ticks_to_the_timeline_within_two_entries() {
        let clock_offset = Timestamp(1_000_123_000);
        let get_tick_time = |now| get_idle_tick_time(now, (now, clock_offset + now));
        for proposed_at in (0..400).map(Duration::from_millis) {
            let first = get_tick_time(proposed_at);
            let gap = first - proposed_at;
            assert!((IDLE_TICK_INTERVAL / 4..=IDLE_TICK_INTERVAL).contains(&gap), "gap={gap:?}");
            assert_eq!((clock_offset + get_tick_time(first)).0 % 400_000, 0);
        }
    }
}
