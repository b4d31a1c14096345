//! The clocks that the state machines are given.

use std::time::{Instant, SystemTime};

use jovial_core::{Monotonic, Now};
use jovial_types::Timestamp;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn read_monotonic(self) -> Monotonic {
        self.origin.elapsed()
    }

    pub fn read(self) -> Now {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: self.read_monotonic(), wall: Timestamp::MIN + since_epoch }
    }

    pub fn to_instant(self, time: Monotonic) -> Instant {
        self.origin + time
    }
}
