//! Tells the backlog of a failover, a restart or a slow disk from a load that is too high.

use std::time::Duration;

use tokio::time::Instant;

/// A partition is stalled once calls have been in flight for this long without any success.
const MIN_STALL_DURATION: Duration = Duration::from_millis(200);
/// After this long it may be stalled.
const MIN_SUSPECT_DURATION: Duration = Duration::from_millis(50);
/// A store at 80% of its capacity needs this multiple of a stall's duration to clear the backlog.
const RECOVERY_FACTOR: u32 = 4;
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct StallDetector {
    in_flight_count: usize,
    /// The latest success, or the send that ended an idle period. `None` with no call in flight.
    silent_since: Option<Instant>,
    recovering_until: Option<Instant>,
}

impl StallDetector {
    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub fn record_send(&mut self, now: Instant) {
        self.in_flight_count += 1;
        self.silent_since.get_or_insert(now);
    }

    pub fn record_completion(&mut self, now: Instant, has_succeeded: bool) {
        self.extend_recovery(now);
        self.in_flight_count -= 1;
        if has_succeeded || self.in_flight_count == 0 {
            self.silent_since = (self.in_flight_count > 0).then_some(now);
        }
    }

    /// Returns whether the partition may be stalled, or still have the backlog of a stall.
    pub fn is_recovering(&mut self, now: Instant) -> bool {
        self.extend_recovery(now);
        Some(now) < self.recovering_until || self.get_silence(now) >= MIN_SUSPECT_DURATION
    }

    fn get_silence(&self, now: Instant) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn extend_recovery(&mut self, now: Instant) {
        let silence = self.get_silence(now);
        if silence >= MIN_STALL_DURATION {
            let duration = (silence * RECOVERY_FACTOR).min(MAX_RECOVERY_DURATION);
            self.recovering_until = self.recovering_until.max(Some(now + duration));
        }
    }
}
