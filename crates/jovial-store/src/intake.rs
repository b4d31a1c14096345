//! Passes a client thread's requests to the data plane, in batches when many clients are active.
//!
//! A replication round costs a dozen thread wake-ups across the cluster and a sync on each replica,
//! whatever it carries. So requests that only move a frontier wait for a write, and share its round.
//! With a batch interval, the client thread also sleeps between ticks of the wall clock, instead of
//! waking for each request, so that the nodes' rounds coincide.
//!
//! A few clients, who may each be waiting for one request at a time, never wait. Neither do batches
//! that are already large. See `journal/driver.md`.

use std::future::poll_fn;
use std::time::{Duration, Instant};

use jovial_core::ConnectionId;
use jovial_net::get_time_to_next_tick;
use jovial_proto::data::DataRequest;

use crate::mailbox::Mailbox;
use crate::plane::Event;

const ACTIVITY_WINDOW: Duration = Duration::from_millis(100);
const MIN_PACED_CLIENT_COUNT: u32 = 12;
/// A batch is large with this many requests for each `LARGE_BATCH_INTERVAL` between ticks.
const LARGE_BATCH_LENGTH: usize = 256;
const LARGE_BATCH_INTERVAL: Duration = Duration::from_millis(3);
/// The longest that a deferrable request waits for a write.
const MAX_DEFERRAL: Duration = Duration::from_millis(5);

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

fn is_deferrable(event: &Event) -> bool {
    matches!(event, Event::DataRequest(_, DataRequest::Mutate { mutation, .. }) if mutation.is_deferrable())
}

fn is_read(event: &Event) -> bool {
    matches!(event, Event::DataRequest(_, DataRequest::Read(_)))
}

/// Runs on a client thread, after the connections that were ready. Blocks that thread between ticks,
/// unless `interval` is zero.
pub async fn forward_requests(
    intake: Mailbox<Event>,
    data_plane: Mailbox<Event>,
    interval: Duration,
) {
    let mut activity = Activity { window_end: Instant::now(), connections: 0, previous_count: 0 };
    let (mut batch, mut deferred, mut deferred_until) = (Vec::new(), Vec::new(), Instant::now());
    let large_length =
        LARGE_BATCH_LENGTH * (interval.div_duration_f64(LARGE_BATCH_INTERVAL) as usize).max(1);
    loop {
        let arrival = poll_fn(|context| intake.poll_nonempty(context));
        if deferred.is_empty() {
            arrival.await;
            deferred_until = Instant::now() + MAX_DEFERRAL;
        } else {
            let _ = tokio::time::timeout_at(deferred_until.into(), arrival).await;
        }
        intake.take_all(&mut batch);
        let connections = batch.iter().filter_map(|event| match event {
            Event::DataRequest(responder, _) => Some(responder.client.requester.connection),
            _ => None,
        });
        let now = Instant::now();
        let is_paced = activity.record_batch(now, connections) >= MIN_PACED_CLIENT_COUNT
            && batch.len() + deferred.len() < large_length;
        deferred.extend(batch.extract_if(.., |event| is_deferrable(event)));
        if !is_paced || now + interval >= deferred_until || !batch.iter().all(is_read) {
            batch.append(&mut deferred);
        }
        data_plane.extend(batch.drain(..));
        if is_paced && !interval.is_zero() {
            std::thread::sleep(get_time_to_next_tick(interval));
        }
    }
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
