//! Work that runs on the data thread while it has time for it, and on another thread otherwise.
//!
//! On the data thread, a client's request or a frame needs no wake-up. A task's sockets and timers
//! stay registered where it opened them, so moving it costs only a spawn.

pub mod job_pool;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use tokio::runtime::Handle;

use crate::mailbox::Mailbox;

/// Passes batches of work to a thread of their own. While it is idle, the sender may do a batch itself
/// without changing their order.
pub struct BatchQueue<T> {
    batches: Mailbox<T>,
    unfinished_count: Arc<AtomicUsize>,
}

impl<T: Send + 'static> BatchQueue<T> {
    /// Starts the thread, which runs until the process exits. `drain_batches` empties its argument, and
    /// returns the time after which it must be called even without a batch.
    pub fn start(
        name: &str,
        mut drain_batches: impl FnMut(&mut Vec<T>) -> Duration + Send + 'static,
    ) -> io::Result<Self> {
        let queue = Self { batches: Mailbox::default(), unfinished_count: Arc::default() };
        let (submitted, unfinished_count) = (queue.batches.clone(), queue.unfinished_count.clone());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let (mut batches, mut timeout) = (Vec::new(), None);
            loop {
                submitted.block_until_nonempty(timeout);
                submitted.take_all(&mut batches);
                let batch_count = batches.len();
                timeout = Some(drain_batches(&mut batches));
                unfinished_count.fetch_sub(batch_count, Ordering::Release);
            }
        })?;
        Ok(queue)
    }

    /// Returns whether the thread has finished every batch.
    pub fn is_idle(&self) -> bool {
        self.unfinished_count.load(Ordering::Acquire) == 0
    }

    pub fn push(&self, batch: T) {
        self.unfinished_count.fetch_add(1, Ordering::Relaxed);
        self.batches.push(batch);
    }
}

/// Leaves `items` empty, with the capacity for as many.
pub fn take_items<T>(items: &mut Vec<T>) -> Vec<T> {
    std::mem::replace(items, Vec::with_capacity(items.len()))
}

/// Runs `task` on the current runtime, and on `helper` whenever it wakes while `should_offload`.
pub async fn run_offloadable(
    task: impl Future<Output = ()> + Send + 'static,
    helper: Handle,
    should_offload: impl Fn() -> bool + Clone + Send + Sync + 'static,
) {
    let mut unfinished = Some(Box::pin(task));
    while let Some(task) = unfinished {
        let Some(task) = poll_until(task, &should_offload).await else { return };
        let should_offload = should_offload.clone();
        let offloaded = helper.spawn(poll_until(task, move || !should_offload()));
        unfinished = offloaded.await.expect("a panic aborts the process");
    }
}

/// Returns `task` if it has not ended by the time that it wakes while `should_stop`.
async fn poll_until<F: Future<Output = ()>>(
    mut task: Pin<Box<F>>,
    should_stop: impl Fn() -> bool,
) -> Option<Pin<Box<F>>> {
    let is_stopped = poll_fn(|context| match should_stop() {
        true => Poll::Ready(true),
        false => task.as_mut().poll(context).map(|()| false),
    });
    is_stopped.await.then_some(task)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use tokio::sync::mpsc;

    use super::*;

    #[test]
    fn count_a_batch_as_unfinished_until_the_thread_has_drained_it() {
        let (permit_sender, permits) = std::sync::mpsc::channel();
        let (item_sender, items) = std::sync::mpsc::channel();
        let queue = BatchQueue::start("helper", move |batches: &mut Vec<u8>| {
            for batch in batches.drain(..) {
                permits.recv().unwrap();
                item_sender.send(batch).unwrap();
            }
            Duration::MAX
        })
        .unwrap();
        assert!(queue.is_idle());
        (0..3).for_each(|batch| queue.push(batch));
        for expected in 0..3 {
            assert!(!queue.is_idle());
            permit_sender.send(()).unwrap();
            assert_eq!(items.recv(), Ok(expected));
        }
        while !queue.is_idle() {
            std::thread::yield_now();
        }
    }

    #[test]
    fn call_the_thread_without_a_batch_after_its_timeout() {
        let (sender, batch_counts) = std::sync::mpsc::channel();
        let queue = BatchQueue::start("helper", move |batches: &mut Vec<()>| {
            let batch_count = batches.drain(..).count();
            let _ = sender.send(batch_count);
            if batch_count > 0 { Duration::from_millis(1) } else { Duration::MAX }
        })
        .unwrap();
        queue.push(());
        assert_eq!(batch_counts.iter().skip_while(|count| *count == 0).nth(1), Some(0));
    }

    #[tokio::test]
    async fn move_a_waiting_task_to_the_helper_and_back() {
        let helper = jovial_net::start_runtime("helper").unwrap();
        let should_offload = Arc::new(AtomicBool::new(false));
        let (request_sender, mut requests) = mpsc::unbounded_channel();
        let (response_sender, mut responses) = mpsc::unbounded_channel();
        let task = async move {
            while let Some(()) = requests.recv().await {
                response_sender.send(std::thread::current().name() == Some("helper")).unwrap();
            }
        };
        let flag = should_offload.clone();
        let send_requests = async move {
            for expected in [false, true, true, false, true] {
                flag.store(expected, Ordering::Relaxed);
                // A poll that began before the change may still answer on the other thread.
                loop {
                    request_sender.send(()).unwrap();
                    if responses.recv().await == Some(expected) {
                        break;
                    }
                }
            }
        };
        let run = run_offloadable(task, helper, move || should_offload.load(Ordering::Relaxed));
        tokio::join!(run, send_requests);
    }
}
