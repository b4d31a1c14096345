//! The ticks at which a node with many active clients takes their requests.
//!
//! When round trips between nodes are long, packets are the scarce resource, so requests wait for a
//! tick and share a round. Ticks are multiples of the interval on the wall clock, so that the nodes'
//! rounds coincide and share messages and syncs; skewed clocks lose only that saving.

use std::time::Duration;

use parking_lot::Mutex;

/// The interval is this times a power of two, so that a slower node's ticks are among a faster one's.
const BASE_INTERVAL: Duration = Duration::from_micros(1500);
const MAX_INTERVAL_MULTIPLIER: u32 = 32;

/// Shared by all client threads.
pub struct Pace {
    min_interval: Duration,
    round_trip: Mutex<Duration>,
}

impl Pace {
    pub fn new(min_interval: Duration) -> Self {
        Self { min_interval, round_trip: Mutex::default() }
    }

    /// Returns the latest round trip between nodes.
    pub fn get_round_trip(&self) -> Duration {
        *self.round_trip.lock()
    }

    pub fn adapt_to_round_trip(&self, round_trip: Duration) {
        *self.round_trip.lock() = round_trip;
    }

    /// Returns up to a round trip, of which a commit takes two anyway, or zero for no ticks.
    pub fn get_interval(&self) -> Duration {
        let ratio = self.get_round_trip().div_duration_f64(BASE_INTERVAL) as u32;
        let exponent = ratio.min(MAX_INTERVAL_MULTIPLIER).checked_ilog2();
        self.min_interval.max(BASE_INTERVAL * exponent.map_or(0, |exponent| 1 << exponent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_round_trip_between_limits() {
        let get_interval_micros = |min_interval_micros, round_trip_micros| {
            let pace = Pace::new(Duration::from_micros(min_interval_micros));
            pace.adapt_to_round_trip(Duration::from_micros(round_trip_micros));
            pace.get_interval().as_micros()
        };
        assert_eq!(get_interval_micros(0, 1_400), 0);
        assert_eq!(get_interval_micros(2_000, 1_600), 2_000);
        assert_eq!(get_interval_micros(0, 7_000), 6_000);
        assert_eq!(get_interval_micros(0, 900_000), 48_000);
    }
}
