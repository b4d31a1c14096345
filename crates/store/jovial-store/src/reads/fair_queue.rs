//! A bounded queue between threads that serves its keys in turn, and finishes started work first.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;

/// A key starts no new work while a continuation has waited this long, so that a backlog of new work
/// does not make the started work expire.
const MAX_CONTINUATION_DELAY: Duration = Duration::from_secs(1);

pub trait QueuedItem {
    fn queued_at(&self) -> Instant;

    /// Returns whether it continues the work of an earlier item.
    fn is_continuation(&self) -> bool;

    /// Returns whether it is only to be refused, which takes no turn.
    fn is_expired(&self) -> bool;
}

pub struct FairQueue<K, T> {
    capacity: usize,
    state: Mutex<State<K, T>>,
    item_added: Condvar,
}

struct State<K, T> {
    /// No backlog is empty.
    backlogs: FxHashMap<K, Backlog<T>>,
    /// The keys of `backlogs`, in the order in which they are served.
    rotation: VecDeque<K>,
    item_count: usize,
}

/// The items of one key: new work, and continuations.
struct Backlog<T>([VecDeque<T>; 2]);

impl<T: QueuedItem> Backlog<T> {
    fn count_items(&self) -> usize {
        self.0.iter().map(VecDeque::len).sum()
    }

    fn pop_expired(&mut self) -> Option<T> {
        self.0.iter_mut().find_map(|queue| queue.pop_front_if(|item| item.is_expired()))
    }

    fn pop_next(&mut self) -> Option<T> {
        let [new, continuations] = &mut self.0;
        let is_due = |item: &mut T| {
            item.queued_at().elapsed() >= MAX_CONTINUATION_DELAY
                || new.front().is_none_or(|other| item.queued_at() <= other.queued_at())
        };
        continuations.pop_front_if(is_due).or_else(|| new.pop_front())
    }
}

impl<K: Copy + Eq + Hash, T: QueuedItem> FairQueue<K, T> {
    pub fn new(capacity: usize) -> Self {
        let state =
            State { backlogs: FxHashMap::default(), rotation: VecDeque::new(), item_count: 0 };
        Self { capacity, state: Mutex::new(state), item_added: Condvar::new() }
    }

    /// Returns `item` if `key` already has as many items of its kind as there is free capacity, so
    /// that one key cannot fill the queue, nor its new work exclude its continuations.
    pub fn try_push(&self, key: K, item: T) -> Result<(), T> {
        let mut guard = self.state.lock();
        let State { backlogs, rotation, item_count } = &mut *guard;
        let index = usize::from(item.is_continuation());
        if backlogs.get(&key).map_or(0, |it| it.0[index].len()) >= self.capacity - *item_count {
            return Err(item);
        }
        let backlog = backlogs.entry(key).or_insert_with(|| {
            rotation.push_back(key);
            Backlog(Default::default())
        });
        backlog.0[index].push_back(item);
        *item_count += 1;
        drop(guard);
        self.item_added.notify_one();
        Ok(())
    }

    pub fn take_all(&self) -> Vec<T> {
        let mut state = self.state.lock();
        state.item_count = 0;
        state.rotation.clear();
        state.backlogs.drain().flat_map(|(_, backlog)| backlog.0).flatten().collect()
    }

    /// Blocks until there is an item. Returns one that has expired as an error.
    pub fn pop(&self) -> Result<T, T> {
        let mut guard = self.state.lock();
        self.item_added.wait_while(&mut guard, |state| state.item_count == 0);
        let State { backlogs, rotation, item_count } = &mut *guard;
        let key = rotation.pop_front().expect("an item has a key");
        let backlog = backlogs.get_mut(&key).expect("a key has a backlog");
        let result = backlog.pop_expired().map(Err).or_else(|| backlog.pop_next().map(Ok));
        match (backlog.count_items(), &result) {
            (0, _) => drop(backlogs.remove(&key)),
            (_, Some(Err(_))) => rotation.push_front(key),
            _ => rotation.push_back(key),
        }
        *item_count -= 1;
        result.expect("no backlog is empty")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug)]
    struct Item {
        id: u32,
        queued_at: Instant,
        is_continuation: bool,
        is_expired: bool,
    }

    impl QueuedItem for Item {
        fn queued_at(&self) -> Instant {
            self.queued_at
        }

        fn is_continuation(&self) -> bool {
            self.is_continuation
        }

        fn is_expired(&self) -> bool {
            self.is_expired
        }
    }

    fn create_item(id: u32) -> Item {
        Item { id, queued_at: Instant::now(), is_continuation: false, is_expired: false }
    }

    fn pop_id(queue: &FairQueue<char, Item>) -> Result<u32, u32> {
        queue.pop().map(|item| item.id).map_err(|item| item.id)
    }

    #[test]
    fn serve_keys_in_turn_and_leave_capacity_for_others() {
        let queue = FairQueue::new(6);
        let push = |key, id| queue.try_push(key, create_item(id)).map_err(|item| item.id);
        assert_eq!([1, 2, 3, 4].map(|id| push('a', id)), [Ok(()), Ok(()), Ok(()), Err(4)]);
        assert_eq!([5, 6, 7].map(|id| push('b', id)), [Ok(()), Ok(()), Err(7)]);
        assert_eq!([(); 5].map(|()| pop_id(&queue)), [1, 5, 2, 6, 3].map(Ok));
    }

    #[test]
    fn return_expired_items_without_a_turn() {
        let queue = FairQueue::new(16);
        for (key, id) in [('a', 1), ('a', 2), ('a', 3), ('b', 4)] {
            queue.try_push(key, Item { is_expired: id < 3, ..create_item(id) }).unwrap();
        }
        assert_eq!([(); 4].map(|()| pop_id(&queue)), [Err(1), Err(2), Ok(3), Ok(4)]);
    }

    #[test]
    fn serve_a_delayed_continuation_before_older_new_work() {
        let (queue, now) = (FairQueue::new(6), Instant::now());
        let (earlier, later) = (now - MAX_CONTINUATION_DELAY, now + Duration::from_hours(1));
        for id in 1..=3 {
            let queued_at = earlier - MAX_CONTINUATION_DELAY;
            queue.try_push('a', Item { queued_at, ..create_item(id) }).unwrap();
        }
        assert!(queue.try_push('a', create_item(0)).is_err());
        for (id, queued_at) in [(4, earlier), (5, later)] {
            queue
                .try_push('a', Item { queued_at, is_continuation: true, ..create_item(id) })
                .unwrap();
        }
        assert_eq!([(); 5].map(|()| pop_id(&queue)), [4, 1, 2, 3, 5].map(Ok));
    }
}
