//! Compares the bandwidth of a link that has stalled behind large messages with that of other links.
//!
//! A stall alone does not show that another link is better: all of them may be as slow. So the other
//! link is sent as much padding as the stalled one carries in `STALL_DELAY`, and a ping behind it.

use std::time::Duration;

use bytes::Bytes;

/// A link has *stalled* if a ping takes this long.
pub const STALL_DELAY: Duration = Duration::from_secs(1);
/// A link is faster than another if it has this many times the bandwidth.
const MIN_BANDWIDTH_RATIO: f64 = 4.0;
/// The padding is split, so that it neither counts as a large message nor makes its sender silent.
const PADDING_MESSAGE_COUNT: usize = 64;
static PADDING: [u8; 32 << 10] = [0; _];
/// The interval between two probes of a link, as a multiple of the time that the first has taken.
const PROBE_INTERVAL_FACTOR: u32 = 5;

/// The large messages that have crossed a link, in either direction, since it last answered promptly.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    pub started_at: Duration,
    pub byte_count: usize,
}

impl Backlog {
    pub fn get_bytes_per_sec(&self, now: Duration) -> f64 {
        self.byte_count as f64 / (now - self.started_at).max(STALL_DELAY).as_secs_f64()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Stall {
    pub started_at: Duration,
    /// Of the large messages that the link carries.
    pub bytes_per_sec: f64,
}

/// The latest measurement of a link's bandwidth.
#[derive(Clone, Copy, Debug)]
pub struct BandwidthProbe {
    sent_at: Duration,
    message_bytes: usize,
    /// The round trip of the ping behind the padding.
    duration: Option<Duration>,
}

impl BandwidthProbe {
    /// Returns a probe for the comparison with a link that carries `bytes_per_sec`.
    pub fn new(now: Duration, bytes_per_sec: f64) -> Self {
        let byte_count = (bytes_per_sec * STALL_DELAY.as_secs_f64()) as usize;
        let message_bytes = byte_count.div_ceil(PADDING_MESSAGE_COUNT).min(PADDING.len());
        Self { sent_at: now, message_bytes, duration: None }
    }

    pub fn list_padding(self) -> impl Iterator<Item = Bytes> {
        let padding = Bytes::from_static(&PADDING[..self.message_bytes]);
        std::iter::repeat_n(padding, PADDING_MESSAGE_COUNT)
    }

    /// Records the direct answer to the ping of `sent_at`, which is rounded down to a millisecond. A ping
    /// of the probe's own millisecond must follow the padding.
    pub fn record_pong(&mut self, now: Duration, sent_at: Duration) {
        if sent_at.as_millis() >= self.sent_at.as_millis() {
            self.duration.get_or_insert(now - self.sent_at);
        }
    }

    /// A probe from before `stall` says nothing: this link may have been the slow one then.
    pub fn has_expired(&self, now: Duration, stall: Stall) -> bool {
        self.duration.is_some_and(|duration| {
            self.sent_at < stall.started_at
                || now >= self.sent_at + STALL_DELAY.max(duration * PROBE_INTERVAL_FACTOR)
        })
    }

    pub fn is_pending(&self) -> bool {
        self.duration.is_none()
    }

    pub fn is_faster_than(&self, bytes_per_sec: f64) -> bool {
        let byte_count = (self.message_bytes * PADDING_MESSAGE_COUNT) as f64;
        self.duration
            .is_some_and(|it| it.as_secs_f64() * bytes_per_sec * MIN_BANDWIDTH_RATIO <= byte_count)
    }
}
