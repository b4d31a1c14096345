//! A queue with many senders and one receiver, which takes everything at once.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;
use std::time::Duration;

use parking_lot::Mutex;

/// Wakes the receiver at most once per batch. It has no capacity of its own: requests are bounded
/// by admission control, and all other items by the work that the receiver started.
pub struct Mailbox<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    items: Vec<T>,
    waker: Option<Waker>,
}

impl<T> Mailbox<T> {
    pub fn push(&self, item: T) {
        self.extend([item]);
    }

    pub fn extend(&self, items: impl IntoIterator<Item = T>) {
        let mut state = self.0.lock();
        state.items.extend(items);
        let waker = if state.items.is_empty() { None } else { state.waker.take() };
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    /// Ends the receiver's current wait, if there is one, without an item.
    pub fn wake_receiver(&self) {
        let waker = self.0.lock().waker.take();
        waker.into_iter().for_each(Waker::wake);
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().items.is_empty()
    }

    /// Moves all items to `batch`, which must be empty.
    pub fn take_all(&self, batch: &mut Vec<T>) {
        debug_assert!(batch.is_empty());
        let mut state = self.0.lock();
        std::mem::swap(&mut state.items, batch);
        state.waker = None;
    }

    /// Is ready when there is an item.
    pub fn poll_nonempty(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.0.lock();
        if state.items.is_empty() {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Parks the thread until there is an item or `timeout` has passed. It may return earlier.
    pub fn block_until_nonempty(&self, timeout: Option<Duration>) {
        thread_local! {
            static WAKER: Waker = Arc::new(ThreadWaker(std::thread::current())).into();
        }
        if WAKER.with(|waker| self.poll_nonempty(&mut Context::from_waker(waker))).is_pending() {
            timeout.map_or_else(std::thread::park, std::thread::park_timeout);
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { items: Vec::new(), waker: None })))
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
