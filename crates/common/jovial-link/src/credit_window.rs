//! Limits the bytes in flight on a link to what it delivers in about two round trips.
//!
//! Nothing can overtake a byte once it is in a socket, a proxy or a router. So the sender keeps its
//! backlog, and sends *markers*, whose acknowledgements return the credit for all earlier bytes.
//!
//! The window is twice the most that was acknowledged within one round trip. Acknowledgements of a narrow
//! link arrive at its rate, which keeps the window small. Those of a busy receiver arrive late but
//! together, which does not.

use std::collections::VecDeque;
use std::time::Duration;

const MIN_WINDOW_BYTES: usize = 4 << 10;
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// A longer message never bypasses the queue. Shorter ones may exceed the window by this much in all.
pub const MAX_SMALL_MESSAGE_BYTES: usize = 16 << 10;
/// A window is sent in this many chunks, each with a marker.
const CHUNKS_PER_WINDOW: usize = 4;
/// Less than this in flight holds nothing back, so a nearly idle link needs few markers.
const MIN_MARKED_BYTES: u64 = MIN_WINDOW_BYTES as u64 / 2;
/// Is added to the round trip, so that a near link has some data waiting too.
const TARGET_DELAY: Duration = Duration::from_millis(2);
/// Bounds what a link's own queue can add to the estimate of its round trip.
const MAX_BASE_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The window falls by at most half in this time plus a round trip, while the link is loaded.
const SHRINK_INTERVAL: Duration = Duration::from_millis(100);
/// The same while it is not. An unused window may no longer match the link's bandwidth.
const IDLE_SHRINK_INTERVAL: Duration = Duration::from_millis(400);
/// A marker that takes this much longer than usual shows that the link has lost its bandwidth.
const COLLAPSE_DELAY: Duration = Duration::from_millis(200);

/// The bytes sent since the start. Each kind has a window of its own, so neither starves the other.
#[derive(Clone, Copy, Debug, Default)]
struct Position {
    small_bytes: u64,
    queued_bytes: u64,
}

impl Position {
    fn total(self) -> u64 {
        self.small_bytes + self.queued_bytes
    }
}

#[derive(Clone, Copy, Debug)]
struct Marker {
    position: Position,
    sent_at: Duration,
    is_urgent: bool,
}

/// The credit of one direction of a link that delivers in order.
#[derive(Debug)]
pub struct CreditWindow {
    window_bytes: usize,
    sent: Position,
    acknowledged: Position,
    markers: VecDeque<Marker>,
    /// The time of each acknowledgement of the latest round trip, and the total before it.
    deliveries: VecDeque<(Duration, u64)>,
    /// The most that one round trip has delivered since `shrunk_at`.
    peak_bytes: usize,
    shrunk_at: Duration,
    base_round_trip: Duration,
}

impl Default for CreditWindow {
    fn default() -> Self {
        Self {
            window_bytes: MIN_WINDOW_BYTES,
            sent: Position::default(),
            acknowledged: Position::default(),
            markers: VecDeque::new(),
            deliveries: VecDeque::new(),
            peak_bytes: 0,
            shrunk_at: Duration::ZERO,
            base_round_trip: MAX_BASE_ROUND_TRIP,
        }
    }
}

impl CreditWindow {
    fn count_small_bytes_in_flight(&self) -> usize {
        (self.sent.small_bytes - self.acknowledged.small_bytes) as usize
    }

    /// Takes the credit for a message that bypasses the queue. Returns `false` if it must be queued.
    pub fn acquire_small(&mut self, byte_count: usize) -> bool {
        let has_credit = byte_count <= MAX_SMALL_MESSAGE_BYTES.min(self.window_bytes / 2)
            && self.count_small_bytes_in_flight() + byte_count
                <= self.window_bytes + MAX_SMALL_MESSAGE_BYTES;
        self.sent.small_bytes += if has_credit { byte_count as u64 } else { 0 };
        has_credit
    }

    /// Returns the most that may be taken from the queue at once, or `None` without credit.
    pub fn get_chunk_limit(&self) -> Option<usize> {
        let in_flight_bytes = (self.sent.queued_bytes - self.acknowledged.queued_bytes) as usize;
        (in_flight_bytes < self.window_bytes).then_some(self.window_bytes / CHUNKS_PER_WINDOW)
    }

    /// Takes the credit for `byte_count` bytes from the queue.
    pub fn record_chunk(&mut self, byte_count: usize) {
        self.sent.queued_bytes += byte_count as u64;
    }

    /// Returns whether enough is unacknowledged to be worth a marker.
    pub fn has_bytes_in_flight(&self) -> bool {
        self.sent.total() - self.acknowledged.total() >= MIN_MARKED_BYTES
    }

    /// Returns whether more than short messages is in flight, and some of it since before `time`.
    pub fn is_blocked_since(&self, time: Duration) -> bool {
        self.sent.queued_bytes - self.acknowledged.queued_bytes > MAX_SMALL_MESSAGE_BYTES as u64
            && self.markers.front().is_some_and(|marker| marker.sent_at < time)
    }

    /// Returns a marker to send now and to acknowledge at once, if the credit would otherwise run out.
    pub fn take_urgent_marker(&mut self, now: Duration) -> Option<u64> {
        let marked = self.markers.back().map_or(self.acknowledged, |marker| marker.position);
        let chunk_bytes = (self.window_bytes / CHUNKS_PER_WINDOW) as u64;
        let is_credit_low = self.sent.queued_bytes > marked.queued_bytes
            || 2 * self.count_small_bytes_in_flight() > self.window_bytes + MAX_SMALL_MESSAGE_BYTES;
        let is_due = is_credit_low && self.sent.total() - marked.total() >= chunk_bytes;
        is_due.then(|| self.add_marker(now, true))
    }

    /// Returns a marker that may wait for other messages, if [`Self::has_bytes_in_flight`]. Call it
    /// periodically: it also replaces a lost marker or acknowledgement.
    pub fn take_periodic_marker(&mut self, now: Duration) -> Option<u64> {
        self.has_bytes_in_flight().then(|| self.add_marker(now, false))
    }

    /// Returns a marker for all bytes so far.
    pub fn add_marker(&mut self, now: Duration, is_urgent: bool) -> u64 {
        if self.markers.back().is_none_or(|marker| marker.position.total() < self.sent.total()) {
            self.markers.push_back(Marker { position: self.sent, sent_at: now, is_urgent });
        }
        self.sent.total()
    }

    /// Returns the credit for all bytes before `marker`. Returns `false` for one that is not outstanding.
    pub fn record_acknowledgement(&mut self, now: Duration, marker: u64) -> bool {
        let Some(index) = self.markers.iter().position(|it| it.position.total() == marker) else {
            return false;
        };
        let Marker { position, sent_at, is_urgent } = self.markers[index];
        self.markers.drain(..=index);
        // At the smallest window, the delay is the link's own.
        let is_minimal = self.window_bytes == MIN_WINDOW_BYTES;
        let max_round_trip = if is_minimal { MAX_BASE_ROUND_TRIP } else { self.base_round_trip };
        self.base_round_trip = now.saturating_sub(sent_at).min(max_round_trip);

        let interval = self.base_round_trip + TARGET_DELAY;
        while self.deliveries.pop_front_if(|(time, _)| *time + interval < now).is_some() {}
        self.deliveries.push_back((now, self.acknowledged.total()));
        self.acknowledged = position;
        let delivered_bytes = (marker - self.deliveries[0].1) as usize;
        self.peak_bytes = self.peak_bytes.max(delivered_bytes);
        self.window_bytes = self.window_bytes.max(2 * delivered_bytes);
        let shrink_interval = if is_urgent { SHRINK_INTERVAL } else { IDLE_SHRINK_INTERVAL };
        if now >= sent_at + interval + COLLAPSE_DELAY {
            (self.window_bytes, self.peak_bytes) = (2 * delivered_bytes, delivered_bytes);
        } else if now >= self.shrunk_at + shrink_interval + interval {
            let peak_bytes = std::mem::replace(&mut self.peak_bytes, delivered_bytes);
            self.window_bytes = (self.window_bytes / 2).max(2 * peak_bytes);
            self.shrunk_at = now;
        }
        self.window_bytes = self.window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        true
    }

    /// Returns all credit, because the connection has ended with whatever it had in flight.
    pub fn forget_bytes_in_flight(&mut self) {
        self.acknowledged = self.sent;
        self.markers.clear();
        self.deliveries.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(250);

    /// Keeps a link saturated for 10 s. Its receiver acknowledges once in each `batch_interval`.
    /// Returns the share of `bytes_per_sec` that the last 5 s have used, and their longest queue.
    fn saturate_link(
        bytes_per_sec: u32,
        round_trip: Duration,
        batch_interval: Duration,
    ) -> (f64, Duration) {
        let (mut window, mut markers) = (CreditWindow::default(), VecDeque::new());
        let [mut idle_at, mut batch_at, mut max_queue] = [Duration::ZERO; 3];
        let mut sent_bytes = 0;
        for now in (0..40_000).map(|index| STEP * index) {
            if now >= batch_at {
                batch_at = now + batch_interval;
                while let Some((_, marker)) = markers.pop_front_if(|(time, _)| *time <= now) {
                    assert!(window.record_acknowledgement(now, marker));
                }
            }
            while let Some(byte_count) = window.get_chunk_limit() {
                window.record_chunk(byte_count);
                idle_at = idle_at.max(now) + Duration::from_secs(byte_count as u64) / bytes_per_sec;
                markers.extend(window.take_urgent_marker(now).map(|it| (idle_at + round_trip, it)));
                if now.as_secs() >= 5 {
                    (sent_bytes, max_queue) =
                        (sent_bytes + byte_count, max_queue.max(idle_at - now));
                }
            }
        }
        (sent_bytes as f64 / 5.0 / f64::from(bytes_per_sec), max_queue)
    }

    #[test]
    fn fill_any_link_with_a_short_queue() {
        for (bytes_per_sec, round_trip_millis, batch_millis, max_queue_millis) in [
            (50_000, 1, 0, 250),
            (2_000_000, 1, 0, 15),
            (2_000_000, 22, 0, 50),
            (100_000_000, 0, 0, 10),
            (100_000_000, 22, 0, 50),
            (100_000_000, 1, 20, 90),
            (10_000_000, 200, 0, 250),
        ] {
            let [round_trip, batch_interval] =
                [round_trip_millis, batch_millis].map(Duration::from_millis);
            let (share, max_queue) = saturate_link(bytes_per_sec, round_trip, batch_interval);
            assert!(
                share > 0.9 && max_queue.as_millis() <= max_queue_millis,
                "bytes_per_sec={bytes_per_sec}, round_trip={round_trip:?}, \
                 batch_interval={batch_interval:?}: share={share:.2}, max_queue={max_queue:?}"
            );
        }
    }

    #[test]
    fn send_steady_small_messages_with_few_urgent_markers() {
        for round_trip in [1, 22].map(Duration::from_millis) {
            let (mut window, mut markers) = (CreditWindow::default(), VecDeque::new());
            let mut urgent_count = 0;
            for index in 0..12_000 {
                let now = STEP * index;
                while let Some((_, marker)) = markers.pop_front_if(|(time, _)| *time <= now) {
                    window.record_acknowledgement(now, marker);
                }
                let is_warm = now.as_secs() >= 1;
                assert!(window.acquire_small(1000) || !is_warm, "round_trip={round_trip:?}");
                let urgent = window.take_urgent_marker(now);
                urgent_count += u32::from(urgent.is_some() && is_warm);
                let periodic = (index % 400 == 0).then(|| window.take_periodic_marker(now));
                markers.extend(urgent.or(periodic.flatten()).map(|it| (now + round_trip, it)));
            }
            assert!(urgent_count < 100, "round_trip={round_trip:?}, urgent_count={urgent_count}");
        }
    }

    #[test]
    fn shrink_at_once_after_a_late_acknowledgement() {
        let mut window = CreditWindow::default();
        for (byte_count, millis, expected_bytes) in [(400_000, 1, 200_000), (8000, 1000, 4000)] {
            window.record_chunk(byte_count);
            let marker = window.add_marker(Duration::ZERO, false);
            window.record_acknowledgement(Duration::from_millis(millis), marker);
            assert_eq!(window.get_chunk_limit(), Some(expected_bytes));
        }
    }

    #[test]
    fn regain_credit_after_a_lost_marker() {
        let (mut window, now) = (CreditWindow::default(), Duration::ZERO);
        window.record_chunk(MIN_WINDOW_BYTES);
        window.take_urgent_marker(now).unwrap();
        assert!(!window.record_acknowledgement(now, u64::MAX));
        assert_eq!(window.get_chunk_limit(), None);
        assert!(window.acquire_small(100));
        let marker = window.take_periodic_marker(now).unwrap();
        assert!(window.record_acknowledgement(now, marker));
        assert!(window.get_chunk_limit().is_some() && !window.has_bytes_in_flight());
    }
}
