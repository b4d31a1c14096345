//! The number of requests that one lane of a client may have in flight.
//!
//! Each response says how long its node worked on the request. The rest of the latency, beyond the
//! network's round trip, was spent in queues: the gateway's, the sockets' or this process's own. The
//! window keeps that part near `TARGET_QUEUE_DELAY`, so it grows with the bandwidth times the delay.

use std::time::Duration;

use tokio::time::Instant;

/// The least size of a lane's window.
pub const MIN_SIZE: usize = 12;
/// A window that has not been needed returns to this size.
pub const DEFAULT_SIZE: usize = 256;
/// The same for bulk writes, which a node must keep in memory while they wait.
pub const DEFAULT_BULK_SIZE: usize = 24;
/// Below the unanswered requests that a node accepts on one connection.
const MAX_SIZE: usize = 49_152;
/// Above the delay that the batching of socket writes adds on a busy node.
pub const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Each client may have this many more requests in queues, which makes clients' shares converge.
const EXTRA_QUEUED_COUNT: f64 = 2.0;
/// A window that met a queue this recently is as large as the store allows.
const SATURATION_DURATION: Duration = Duration::from_secs(3);

/// Lasts until a request that was sent in it is answered.
struct Round {
    started_at: Instant,
    answer_count: u32,
    latency_sum: Duration,
    delay_sum: Duration,
    min_delay: Duration,
    /// The smallest window in which all of its answered requests would have started.
    used_size: usize,
    is_limited: bool,
}

impl Round {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            answer_count: 0,
            latency_sum: Duration::ZERO,
            delay_sum: Duration::ZERO,
            min_delay: Duration::MAX,
            used_size: 0,
            is_limited: false,
        }
    }
}

pub struct Window {
    size: usize,
    min_size: usize,
    default_size: usize,
    round: Round,
    /// The lowest queue delays of the latest two rounds.
    min_delays: [Duration; 2],
    /// The mean of the latest round.
    latency: Duration,
    queue_seen_at: Option<Instant>,
}

impl Window {
    pub fn new(now: Instant, min_size: usize, default_size: usize) -> Self {
        Self {
            size: default_size,
            min_size,
            default_size,
            round: Round::new(now),
            min_delays: [Duration::ZERO; 2],
            latency: Duration::ZERO,
            queue_seen_at: None,
        }
    }

    /// Returns a window of `size` that has just met a queue.
    pub fn new_saturated(now: Instant, min_size: usize, size: usize) -> Self {
        Self { size, queue_seen_at: Some(now), ..Self::new(now, min_size, min_size) }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn latency(&self) -> Duration {
        self.latency
    }

    /// Returns `false` while the window can still grow to what the calls need.
    pub fn is_saturated(&self, now: Instant) -> bool {
        self.size == MAX_SIZE || self.queue_seen_at.is_some_and(|at| now < at + SATURATION_DURATION)
    }

    /// Records that a request waits for the window.
    pub fn record_wait(&mut self) {
        self.round.is_limited = true;
    }

    /// Returns the queue delay that every answer of two recent rounds had. A pause of the process affects only one.
    pub fn get_lasting_delay(&self, now: Instant) -> Duration {
        let delay = self.min_delays[0].min(self.min_delays[1]);
        if now < self.round.started_at + 2 * delay { delay } else { Duration::ZERO }
    }

    /// `used_size` is the smallest window in which the send would have started.
    pub fn record_answer(
        &mut self,
        now: Instant,
        (sent_at, used_size): (Instant, usize),
        queue_delay: Duration,
    ) {
        self.round.used_size = self.round.used_size.max(used_size);
        self.round.answer_count += 1;
        self.round.latency_sum += now - sent_at;
        self.round.delay_sum += queue_delay;
        self.round.min_delay = self.round.min_delay.min(queue_delay);
        if sent_at < self.round.started_at {
            return;
        }
        let round = std::mem::replace(&mut self.round, Round::new(now));
        self.min_delays = [self.min_delays[1], round.min_delay];
        self.latency = round.latency_sum / round.answer_count;
        let duration = (now - round.started_at).max(round.delay_sum / round.answer_count);
        let allowed_delay =
            TARGET_QUEUE_DELAY * round.answer_count + duration.mul_f64(EXTRA_QUEUED_COUNT);
        let has_queue = 8 * round.delay_sum >= allowed_delay;
        if has_queue {
            self.queue_seen_at = Some(now);
        }
        // By Little's law, this many times the requests in flight would have the allowed delay.
        let factor = (round.latency_sum - round.delay_sum + allowed_delay)
            .div_duration_f64(round.latency_sum);
        let size = if round.delay_sum > allowed_delay {
            // It follows the window of the sends, so answers from before a reduction do not repeat it.
            self.size.min((round.used_size as f64 * factor.max(0.25)) as usize)
        } else if round.is_limited || self.size < self.default_size {
            let growth = if has_queue { (factor - 1.0).min(1.0) / 2.0 } else { 1.0 };
            // A round can be far shorter than the requests that fill the window.
            let tested_size = self.size.min(3 * round.answer_count as usize);
            self.size + 1 + (tested_size as f64 * growth) as usize
        } else {
            (self.size - 1).max(self.default_size).max(round.used_size.min(self.size))
        };
        self.size = size.clamp(self.min_size, MAX_SIZE);
    }
}
