//! The clock that all processes of a run share, and a timer with microsecond resolution.

use std::io;
use std::time::{Duration, Instant};

use jovial_check::history::{Header, get_monotonic_micros};
use serde::{Deserialize, Serialize};

/// A time on the shared clock, or a difference of two, in microseconds.
pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;

pub fn convert_to_micros(secs: f64) -> Micros {
    (secs * SECOND as f64) as Micros
}

pub fn convert_to_secs(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}

/// `CLOCK_MONOTONIC` plus an offset, which is 0 on one machine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    pub offset_micros: i64,
    /// A bound on the error of `offset_micros`.
    pub error_micros: Micros,
}

impl Clock {
    pub fn now(self) -> Micros {
        get_monotonic_micros().saturating_add_signed(self.offset_micros)
    }

    fn convert_to_instant(self, time: Micros) -> Instant {
        let remaining = Duration::from_micros(time.saturating_sub(self.now()));
        Instant::now() + remaining
    }

    /// Waits until `time`, and up to a millisecond more.
    pub async fn sleep_until(self, time: Micros) {
        tokio::time::sleep_until(self.convert_to_instant(time).into()).await;
    }

    /// Returns the header of the history of `process`.
    pub fn build_header(self, process: &str) -> Header {
        Header {
            clock_offset_micros: self.offset_micros,
            clock_error_micros: self.error_micros,
            ..Header::new(process)
        }
    }
}

/// Schedules sends. Tokio's own timer would add up to a millisecond to every latency.
pub struct PreciseTimer {
    clock: Clock,
    delay: tokio_timerfd::Delay,
}

impl PreciseTimer {
    pub fn new(clock: Clock) -> io::Result<Self> {
        Ok(Self { clock, delay: tokio_timerfd::Delay::new(Instant::now())? })
    }

    pub async fn sleep_until(&mut self, time: Micros) -> io::Result<()> {
        if time <= self.clock.now() {
            // A generator that is behind its schedule must still let its operations run.
            tokio::task::coop::consume_budget().await;
            return Ok(());
        }
        self.delay.reset(self.clock.convert_to_instant(time));
        (&mut self.delay).await
    }
}
