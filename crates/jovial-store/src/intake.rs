//! Passes a client thread's requests to the data plane, in paced batches when many clients are active.
//!
//! A replication round costs a dozen thread wake-ups across the cluster and a sync on each replica,
//! whatever it carries. So under load the client thread sleeps between ticks, instead of waking for
//! each request. Ticks are multiples of the interval on the wall clock, so that the nodes' rounds
//! coincide and share messages and syncs; skewed clocks lose only that saving.
//!
//! When round trips between nodes grow, packets are the scarce resource, so the interval grows too.
//!
//! A few clients, who may each be waiting for one request at a time, are never paced. Neither are
//! batches that are already large. See `journal/driver.md`.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant, SystemTime};

use jovial_core::ConnectionId;
use parking_lot::Mutex;

use crate::mailbox::Mailbox;
use crate::plane::Event;

const ACTIVITY_WINDOW: Duration = Duration::from_millis(100);
const MIN_PACED_CLIENT_COUNT: u32 = 12;
const MAX_PACED_BATCH_LENGTH: usize = 256;
const MAX_INTERVAL_MULTIPLIER: u32 = 16;

/// The interval between ticks, which all client threads share.
pub struct Pace {
    min_interval: Duration,
    /// A power of two, so that a slower node's ticks are among a faster one's.
    multiplier: AtomicU32,
    round_trip: Mutex<Duration>,
}

impl Pace {
    pub fn new(min_interval: Duration) -> Self {
        Self { min_interval, multiplier: AtomicU32::new(1), round_trip: Mutex::default() }
    }

    /// Returns the latest round trip between nodes.
    pub fn get_round_trip(&self) -> Duration {
        *self.round_trip.lock()
    }

    /// Stretches the interval up to `round_trip`, of which a commit takes two anyway.
    pub fn adapt_to_round_trip(&self, round_trip: Duration) {
        *self.round_trip.lock() = round_trip;
        let ratio = round_trip.div_duration_f64(self.min_interval) as u32;
        self.multiplier
            .store(1 << ratio.clamp(1, MAX_INTERVAL_MULTIPLIER).ilog2(), Ordering::Relaxed);
    }
}

/// Estimates how many connections have sent requests lately.
struct Activity {
    window_end: Instant,
    /// One bit per connection id modulo 128.
    connections: u128,
    previous_count: u32,
}

impl Activity {
    /// Returns the number of connections that were active in the previous window.
    fn record_batch(
        &mut self,
        now: Instant,
        connections: impl Iterator<Item = ConnectionId>,
    ) -> u32 {
        if now >= self.window_end {
            let is_adjacent = now < self.window_end + ACTIVITY_WINDOW;
            self.previous_count = if is_adjacent { self.connections.count_ones() } else { 0 };
            (self.window_end, self.connections) = (now + ACTIVITY_WINDOW, 0);
        }
        connections.for_each(|connection| self.connections |= 1 << (connection.0 % 128));
        self.previous_count
    }
}

/// Runs on a client thread, after the connections that were ready, and blocks that thread to pace it.
pub async fn forward_requests(intake: Mailbox<Event>, data_plane: Mailbox<Event>, pace: Arc<Pace>) {
    let mut activity = Activity { window_end: Instant::now(), connections: 0, previous_count: 0 };
    let mut batch = Vec::new();
    loop {
        poll_fn(|context| intake.poll_nonempty(context)).await;
        intake.take_all(&mut batch);
        let connections = batch.iter().filter_map(|event| match event {
            Event::DataRequest(responder, _) => Some(responder.client.requester.connection),
            _ => None,
        });
        let client_count = activity.record_batch(Instant::now(), connections);
        let multiplier = pace.multiplier.load(Ordering::Relaxed);
        let is_paced = client_count >= MIN_PACED_CLIENT_COUNT
            && batch.len() < MAX_PACED_BATCH_LENGTH * multiplier as usize;
        data_plane.extend(batch.drain(..));
        if is_paced {
            std::thread::sleep(get_time_to_next_tick(pace.min_interval * multiplier));
        }
    }
}

fn get_time_to_next_tick(interval: Duration) -> Duration {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let phase = since_epoch.as_nanos().checked_rem(interval.as_nanos()).unwrap_or(0);
    interval - Duration::from_nanos_u128(phase)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_clients_of_previous_window_only() {
        let start = Instant::now();
        let mut activity = Activity { window_end: start, connections: 0, previous_count: 0 };
        let mut record = |window: u32, ids: &[u64]| {
            activity.record_batch(
                start + window * ACTIVITY_WINDOW,
                ids.iter().copied().map(ConnectionId),
            )
        };
        assert_eq!(record(0, &[1, 2, 2, 3]), 0);
        assert_eq!(record(1, &[1, 1, 1]), 3);
        assert_eq!(record(2, &[1, 2]), 1);
        assert_eq!(record(9, &[1]), 0);
    }
}
