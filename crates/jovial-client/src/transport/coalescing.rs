//! Sends deferrable mutations together while a node is slow.
//!
//! A small node is limited by packets, not by mutations, and most packets are empty appends that
//! advance an upper. Once they take longer than `TARGET_LATENCY`, each waits for the end of a window
//! that grows with the excess, so that they share a packet and the node recovers.
//! journal/small-machines.md has the measurements.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

const TARGET_LATENCY: Duration = Duration::from_millis(10);
const WINDOW_PER_EXCESS: u32 = 16;
const MAX_WINDOW: Duration = Duration::from_millis(256);

pub(crate) struct Coalescer {
    origin: Instant,
    /// A moving average of the time from the send of a deferrable mutation to its reply.
    latency_micros: AtomicU64,
}

impl Coalescer {
    pub fn new() -> Self {
        Self { origin: Instant::now(), latency_micros: AtomicU64::new(0) }
    }

    fn get_latency(&self) -> Duration {
        Duration::from_micros(self.latency_micros.load(Ordering::Relaxed))
    }

    pub fn record_latency(&self, sample: Duration) {
        // One failover is not load, so a sample counts for a bounded amount.
        let latency = self.get_latency();
        let average = (latency * 7 + sample.min(latency * 2 + TARGET_LATENCY)) / 8;
        self.latency_micros.store(average.as_micros() as u64, Ordering::Relaxed);
    }

    /// Returns when to send a deferrable mutation, or `None` to send it now.
    pub fn find_window_end(&self, now: Instant) -> Option<Instant> {
        let window =
            (self.get_latency().saturating_sub(TARGET_LATENCY) * WINDOW_PER_EXCESS).min(MAX_WINDOW);
        // A power of two keeps the boundaries in place while the average moves.
        let window_ms = 1 << window.as_millis().checked_ilog2()?;
        let elapsed_ms = (now - self.origin).as_millis() as u64;
        Some(self.origin + Duration::from_millis((elapsed_ms + 1).next_multiple_of(window_ms)))
    }
}
