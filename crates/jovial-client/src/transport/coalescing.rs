//! Sends a link's requests together while its node is slow.
//!
//! A small node is limited by packets, not by requests. If each request and each retry had its own,
//! a backlog would add to the load that caused it. So on a slow link a request waits for the end of
//! a window that grows with the latency, and shares a packet with the others in that window.
//! journal/small-machines.md has the measurements.

use std::time::Duration;

use jovial_proto::Request;
use jovial_proto::data::DataRequest;
use tokio::time::Instant;

/// Requests that only move a frontier wait once the latency passes this, for a multiple of the excess.
const DEFERRABLE_THRESHOLD: Duration = Duration::from_millis(10);
const DEFERRABLE_WINDOW_PER_EXCESS: u32 = 16;
/// Other requests wait once the latency passes this, for the excess.
const URGENT_THRESHOLD: Duration = Duration::from_millis(40);
const MAX_WINDOW: Duration = Duration::from_millis(256);

/// An older measurement no longer says that the node is slow.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Coalescer {
    /// A relay bounds the node's packets already, so an urgent request would wait for nothing.
    is_relayed: bool,
    /// Follows the quicker replies, so that calls that wait for something else do not count.
    latency: Duration,
    sampled_at: Option<Instant>,
}

impl Coalescer {
    pub fn new(is_relayed: bool) -> Self {
        Self { is_relayed, ..Self::default() }
    }

    /// Records the time from the send of a request, other than a long poll, to its reply.
    pub fn record_latency(&mut self, sample: Duration) {
        self.sampled_at = Some(Instant::now());
        self.latency = if sample < self.latency {
            (self.latency * 3 + sample) / 4
        } else {
            // One failover is not load, so a sample counts for a bounded amount.
            (self.latency * 7 + sample.min(self.latency * 2 + DEFERRABLE_THRESHOLD)) / 8
        };
    }

    /// Returns how long `request` may wait for others.
    pub fn get_window(&self, request: &Request) -> Duration {
        let window = match request {
            Request::Data(DataRequest::Mutate { mutation, .. }) if mutation.is_deferrable() => {
                self.latency.saturating_sub(DEFERRABLE_THRESHOLD) * DEFERRABLE_WINDOW_PER_EXCESS
            }
            _ if self.is_relayed => Duration::ZERO,
            _ => self.latency.saturating_sub(URGENT_THRESHOLD),
        };
        let is_current = |sampled_at: Instant| sampled_at.elapsed() < MAX_SAMPLE_AGE;
        if window.is_zero() || self.sampled_at.is_some_and(is_current) {
            window.min(MAX_WINDOW)
        } else {
            Duration::ZERO
        }
    }
}

/// Returns whether the node answers `request` as soon as it can, so that its latency shows the load.
pub(crate) fn is_answered_promptly(request: &Request) -> bool {
    matches!(
        request,
        Request::Data(
            DataRequest::Commit { .. }
                | DataRequest::Mutate { .. }
                | DataRequest::Describe { .. }
                | DataRequest::GetTimestamp
        )
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: Request = Request::Data(DataRequest::GetTimestamp);

    #[test]
    fn never_delay_urgent_request_to_relay() {
        let mut coalescer = Coalescer::new(true);
        (0..50).for_each(|_| coalescer.record_latency(Duration::from_secs(1)));
        assert_eq!(coalescer.get_window(&REQUEST), Duration::ZERO);
    }

    #[test]
    fn open_window_only_while_most_replies_are_slow() {
        let mut coalescer = Coalescer::default();
        for latency_ms in [2, 900, 2, 900, 900, 2] {
            coalescer.record_latency(Duration::from_millis(latency_ms));
            assert_eq!(coalescer.get_window(&REQUEST), Duration::ZERO);
        }
        (0..50).for_each(|_| coalescer.record_latency(Duration::from_secs(1)));
        assert_eq!(coalescer.get_window(&REQUEST), MAX_WINDOW);
        (0..15).for_each(|_| coalescer.record_latency(Duration::from_millis(2)));
        assert_eq!(coalescer.get_window(&REQUEST), Duration::ZERO);
    }
}
