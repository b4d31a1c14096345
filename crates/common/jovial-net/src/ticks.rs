//! Ticks on the wall clock, at which the work of many links and machines coincides.

use std::time::{Duration, SystemTime};

/// Returns the time until the wall clock is a multiple of `interval`. It is at most `interval`, so a
/// skewed or stepped clock loses only the coincidence.
pub fn get_time_to_next_tick(interval: Duration) -> Duration {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let phase = since_epoch.as_nanos().checked_rem(interval.as_nanos()).unwrap_or(0);
    interval - Duration::from_nanos_u128(phase)
}
