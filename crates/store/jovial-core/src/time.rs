use std::time::Duration;

use jovial_types::Timestamp;

/// A reading of the monotonic clock, as the time since an arbitrary origin in this process.
pub type Monotonic = Duration;

/// Returns the highest multiple of `interval` at or below `time`.
pub(crate) fn round_down(time: Duration, interval: Duration) -> Duration {
    time - Duration::from_nanos((time.as_nanos() % interval.as_nanos()) as u64)
}

/// The clocks of one node. They affect liveness only, never safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub monotonic: Monotonic,
    /// The wall clock, which may jump either way.
    pub wall: Timestamp,
}
