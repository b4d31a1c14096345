//! Tells the queues that all sends of a lane share from those of single partitions, and limits the latter.
//!
//! A send that started later and was answered sooner has passed every shared queue meanwhile. So an
//! answer's delay beyond that of the send which overtook it is its own partitions'.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Flow;
use super::window::{TARGET_QUEUE_DELAY, Window};

/// Allows two sends of one tenant, and one of another.
const MIN_SIZE: usize = 4;

#[derive(Default)]
pub struct PartitionWindows {
    /// By `Flow::partitions_hash`. Has only the partitions that have lately had a queue of their own.
    windows: FxHashMap<u64, Window>,
    /// The start and the queue delay of the latest send that has been answered.
    latest_send: Option<(Instant, Duration)>,
}

impl PartitionWindows {
    pub fn get_size(&self, flow: Flow) -> usize {
        self.windows.get(&flow.partitions_hash).map_or(usize::MAX, Window::size)
    }

    /// Returns whether the window of `flow` has `required_size`, and otherwise records a wait for it.
    pub fn check_size(&mut self, flow: Flow, required_size: usize) -> bool {
        let window = self.windows.get_mut(&flow.partitions_hash);
        window.filter(|it| it.size() < required_size).map(Window::record_wait).is_none()
    }

    /// Returns the part of `queue_delay` that all sends of the lane share. `used_size` is the smallest
    /// window of its partitions in which the send would have started.
    pub fn record_answer(
        &mut self,
        now: Instant,
        flow: Flow,
        (sent_at, used_size): (Instant, usize),
        queue_delay: Duration,
    ) -> Duration {
        self.latest_send.take_if(|(latest_sent_at, _)| *latest_sent_at <= sent_at);
        let (_, latest_delay) = *self.latest_send.get_or_insert((sent_at, queue_delay));
        let shared_delay = queue_delay.min(latest_delay);
        let own_delay = queue_delay - shared_delay;
        if let Some(window) = self.windows.get_mut(&flow.partitions_hash) {
            // A send that nothing has overtaken may have waited in the same queue as those before it.
            window.record_answer(now, (sent_at, used_size), queue_delay);
            if !window.is_saturated(now) {
                self.windows.remove(&flow.partitions_hash);
            }
        } else if own_delay > TARGET_QUEUE_DELAY && used_size > MIN_SIZE {
            self.windows.retain(|_, window| window.is_saturated(now));
            let window = Window::new_saturated(now, MIN_SIZE, used_size);
            self.windows.insert(flow.partitions_hash, window);
        }
        shared_delay
    }
}
