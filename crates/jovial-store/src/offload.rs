//! Tasks that run on the data thread while it has time for them, and on another thread otherwise.
//!
//! On the data thread, a client's request or a frame needs no wake-up. A task's sockets and timers
//! stay registered where it opened them, so moving it costs only a spawn.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use tokio::runtime::Handle;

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
