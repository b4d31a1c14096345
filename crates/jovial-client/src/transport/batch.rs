//! Ends a link's coalescing window early once enough requests share it.
//!
//! A busy client would otherwise send hundreds of requests in one burst. That saves no packet, since
//! they fill many, and it exceeds their tenants' shares at the node. See journal/overload.md.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::Notify;
use tokio::time::Instant;

const FULL_BATCH_LENGTH: usize = 32;

#[derive(Default)]
pub(super) struct SendBatch {
    /// The requests that have begun to wait since the last release.
    length: AtomicUsize,
    filled: Notify,
}

impl SendBatch {
    /// Waits until `send_at`, or until the batch is full.
    pub async fn wait_for_release(&self, send_at: Instant) {
        let filled = self.filled.notified();
        if self.length.fetch_add(1, Ordering::Relaxed) + 1 >= FULL_BATCH_LENGTH {
            self.length.store(0, Ordering::Relaxed);
            self.filled.notify_waiters();
        } else if tokio::time::timeout_at(send_at, filled).await.is_err() {
            self.length.store(0, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn release_only_full_batch_early() {
        let (batch, window) = (SendBatch::default(), Duration::from_millis(100));
        for length in [FULL_BATCH_LENGTH - 1, FULL_BATCH_LENGTH - 1, FULL_BATCH_LENGTH, 1] {
            let started_at = Instant::now();
            join_all((0..length).map(|_| batch.wait_for_release(started_at + window))).await;
            assert_eq!(started_at.elapsed() < window, length == FULL_BATCH_LENGTH);
        }
    }
}
