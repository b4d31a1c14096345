//! Decides when a connection between nodes sends a keepalive, and when it is silent or dead.
//!
//! A node that has sent a message expects bytes within three intervals. The other answers with a keepalive
//! only if it has sent nothing since. An idle connection has few, so that a node may have hundreds.

use std::time::Duration;

/// The interval between the calls of [`Keepalive::tick`]. Counting intervals instead of time keeps a
/// pause of this process from counting against the peer.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);
/// A connection is silent after this many intervals in which an expected byte has not arrived.
const SILENT_INTERVAL_COUNT: u32 = 3;
/// An idle connection sends a keepalive once in this many intervals.
const IDLE_INTERVAL_COUNT: u32 = 8;
/// A connection is dead after this many intervals without a byte.
const DEAD_INTERVAL_COUNT: u32 = 25;

/// The state of one end of a connection.
#[derive(Debug, Default)]
pub struct Keepalive {
    /// The ticks since the latest received byte.
    input_age: u32,
    /// The ticks since the first message that was sent after that byte.
    unanswered_age: u32,
    /// The ticks since the latest sent frame.
    output_age: u32,
    /// The number of sent frames at the latest tick.
    frame_count: u32,
    /// The same at the latest input, plus the later keepalives.
    answered_count: u32,
    /// The same at the latest received message.
    count_at_message: Option<u32>,
}

impl Keepalive {
    /// Records received bytes. `has_message` is false if they are only keepalives. `frame_count` is the
    /// number of frames that this end has sent, and may wrap.
    pub fn record_input(&mut self, frame_count: u32, has_message: bool) {
        (self.input_age, self.unanswered_age, self.answered_count) = (0, 0, frame_count);
        if has_message {
            self.count_at_message = Some(frame_count);
        }
    }

    /// Returns whether the caller must send a keepalive.
    pub fn tick(&mut self, frame_count: u32) -> bool {
        self.input_age += 1;
        self.unanswered_age += u32::from(frame_count != self.answered_count);
        self.output_age = if frame_count == self.frame_count { self.output_age + 1 } else { 0 };
        self.frame_count = frame_count;
        let should_send = self.count_at_message.take() == Some(frame_count)
            || self.output_age >= IDLE_INTERVAL_COUNT;
        if should_send {
            (self.output_age, self.frame_count) = (0, frame_count.wrapping_add(1));
            self.answered_count = self.answered_count.wrapping_add(1);
        }
        should_send
    }

    /// Returns whether expected bytes are overdue.
    pub fn is_silent(&self) -> bool {
        self.unanswered_age > SILENT_INTERVAL_COUNT
            || self.input_age >= IDLE_INTERVAL_COUNT + SILENT_INTERVAL_COUNT
    }

    /// Returns whether the connection should be closed.
    pub fn is_dead(&self) -> bool {
        self.input_age > DEAD_INTERVAL_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs two ends for 80 intervals. End `index` sends a message early in those that are multiples of
    /// `periods[index]`. Returns the number of keepalives from each.
    fn count_keepalives(periods: [u32; 2]) -> [u32; 2] {
        let mut ends = [(); 2].map(|()| Keepalive::default());
        let (mut frame_counts, mut keepalive_counts) = ([0; 2], [0; 2]);
        for interval in 1..=80_u32 {
            for (index, is_tick) in [(0, false), (1, false), (1, true), (0, true)] {
                let should_send = match is_tick {
                    true => ends[index].tick(frame_counts[index]),
                    false => interval.is_multiple_of(periods[index]),
                };
                if should_send {
                    frame_counts[index] += 1;
                    keepalive_counts[index] += u32::from(is_tick);
                    ends[1 - index].record_input(frame_counts[1 - index], !is_tick);
                }
                assert!(!ends[index].is_silent(), "periods={periods:?}, interval={interval}");
            }
        }
        keepalive_counts
    }

    #[test]
    fn send_keepalives_only_in_place_of_an_answer_or_after_a_long_idle_time() {
        assert_eq!(count_keepalives([1, 100]), [0, 80]);
        assert_eq!(count_keepalives([100, 100]), [10, 10]);
        (0..400).for_each(|it| _ = count_keepalives([1 + it / 20, 1 + it % 20]));
    }

    #[test]
    fn find_silence_sooner_after_a_message() {
        for (mut frame_count, expected_count) in [(1, 4), (0, 11)] {
            let mut end = Keepalive::default();
            let tick_count = (1..).find(|_| {
                frame_count += u32::from(end.tick(frame_count));
                end.is_silent()
            });
            assert_eq!(tick_count, Some(expected_count));
        }
    }
}
