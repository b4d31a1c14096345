//! Delays between retries.

use std::time::Duration;

use jovial_types::{Error, ErrorKind, Result};
use tokio::time::Instant;

use crate::random;

const MAX_DELAY: Duration = Duration::from_millis(400);

/// A jittered delay of about an eighth of the time spent so far. Retries thin out exponentially,
/// and an outage is prolonged by at most that fraction.
pub(crate) struct Backoff {
    started_at: Instant,
    min_delay: Duration,
}

impl Default for Backoff {
    fn default() -> Self {
        Self::new(Duration::from_millis(4))
    }
}

impl Backoff {
    pub fn new(min_delay: Duration) -> Self {
        Self { started_at: Instant::now(), min_delay }
    }

    pub fn elapsed(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn get_delay(&self) -> Duration {
        (self.elapsed() / 8).min(MAX_DELAY).max(self.min_delay)
    }

    pub fn draw_delay(&self) -> Duration {
        add_jitter(self.get_delay())
    }

    pub async fn wait(&self) {
        tokio::time::sleep_until(self.get_retry_time(Duration::ZERO)).await;
    }

    /// Returns an instant that the other retries of this process share, and so its packets.
    pub fn get_retry_time(&self, min_delay: Duration) -> Instant {
        let (now, delay) = (Instant::now(), self.get_delay());
        align_instant(now + min_delay.max(delay / 2), min_delay.max(delay))
    }

    /// Waits, or fails with `Unavailable` and `cause` if the delay would pass `deadline`.
    pub async fn wait_within(&self, deadline: Instant, cause: &str) -> Result<()> {
        let retry_at = Instant::now() + self.draw_delay();
        if retry_at >= deadline {
            return Err(Error::new(ErrorKind::Unavailable, format!("timed out: {cause}")));
        }
        tokio::time::sleep_until(retry_at).await;
        Ok(())
    }
}

/// Delays `instant` by less than `window`, to a multiple of a power of two milliseconds. The origin
/// is random for each process, so a process's requests coincide and different processes' do not.
pub(crate) fn align_instant(instant: Instant, window: Duration) -> Instant {
    let Some(exponent) = window.as_millis().checked_ilog2() else { return instant };
    let (origin, phase_ms) = random::get_timer_origin();
    let elapsed_ms = instant.saturating_duration_since(origin).as_millis() as u64;
    origin
        + Duration::from_millis(
            (elapsed_ms + phase_ms + 1).next_multiple_of(1 << exponent) - phase_ms,
        )
}

/// Scales `delay` by a random factor between 0.75 and 1.25.
pub(crate) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(0.75 + random::draw::<f64>() / 2.0)
}

/// Returns whether the same call may succeed later.
pub(crate) fn is_transient(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::Indeterminate)
}

/// Repeats an idempotent `call` until it succeeds or fails permanently.
pub(crate) async fn retry_transient<T, F>(mut call: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let backoff = Backoff::default();
    loop {
        match call().await {
            Err(error) if is_transient(&error) => tracing::debug!(%error, "retrying"),
            result => return result,
        }
        backoff.wait().await;
    }
}
