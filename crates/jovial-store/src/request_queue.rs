//! Holds clients' requests until the next tick of the request interval.
//!
//! The ticks are on the wall clock, so the gateways start their requests together, and the hops that
//! follow carry all of them at once.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use jovial_net::get_time_to_next_tick;
use tokio_timerfd::Delay;

use crate::mailbox::Mailbox;

pub struct RequestQueue<T> {
    mailbox: Mailbox<T>,
    batch: Vec<T>,
    /// Ends at the first tick after the latest batch. The runtime's own timers are up to 1 ms late.
    next_tick: Delay,
}

impl<T> RequestQueue<T> {
    /// Registers with the current runtime.
    pub fn new(mailbox: Mailbox<T>) -> io::Result<Self> {
        Ok(Self { mailbox, batch: Vec::new(), next_tick: Delay::new(Instant::now())? })
    }

    /// Appends the queued requests to `requests`, if a tick of `interval` has passed since it last did.
    pub fn take_due(&mut self, interval: Duration, requests: &mut Vec<T>) {
        let now = Instant::now();
        if now >= self.next_tick.deadline() {
            self.mailbox.take_all(&mut self.batch);
            if !self.batch.is_empty() {
                self.next_tick.reset(now + get_time_to_next_tick(interval));
            }
            requests.append(&mut self.batch);
        }
    }

    /// Is ready when [`Self::take_due`] has a request.
    pub fn poll_due(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if Instant::now() < self.next_tick.deadline() {
            ready!(Pin::new(&mut self.next_tick).poll(context)).expect("a timer can be read");
        }
        self.mailbox.poll_nonempty(context)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn take_the_first_request_at_once_and_later_ones_at_a_tick() {
        let (mailbox, mut taken) = (Mailbox::default(), Vec::new());
        let mut queue = RequestQueue::new(mailbox.clone()).unwrap();
        let century = Duration::from_secs(100 * 365 * 86_400);
        for (request, interval) in [(1, Duration::from_millis(2)), (2, century)] {
            mailbox.push(request);
            while taken.last() != Some(&request) {
                poll_fn(|context| queue.poll_due(context)).await;
                queue.take_due(interval, &mut taken);
            }
        }
        mailbox.push(3);
        queue.take_due(century, &mut taken);
        assert_eq!(taken, [1, 2]);
    }
}
