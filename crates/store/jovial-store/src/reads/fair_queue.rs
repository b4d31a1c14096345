//! A bounded queue between threads that serves its keys in turn.

use std::collections::VecDeque;
use std::hash::Hash;

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;

pub struct FairQueue<K, T> {
    capacity: usize,
    state: Mutex<State<K, T>>,
    item_added: Condvar,
}

struct State<K, T> {
    /// No queue is empty.
    queues: FxHashMap<K, VecDeque<T>>,
    /// The keys of `queues`, in the order in which they are served.
    rotation: VecDeque<K>,
    item_count: usize,
}

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
    pub fn new(capacity: usize) -> Self {
        let state =
            State { queues: FxHashMap::default(), rotation: VecDeque::new(), item_count: 0 };
        Self { capacity, state: Mutex::new(state), item_added: Condvar::new() }
    }

    /// Returns `item` if `key` already has as many items as there is free capacity, so that one
    /// key cannot fill the queue.
    pub fn try_push(&self, key: K, item: T) -> Result<(), T> {
        let mut state = self.state.lock();
        let key_item_count = state.queues.get(&key).map_or(0, VecDeque::len);
        if key_item_count >= self.capacity - state.item_count {
            return Err(item);
        }
        if key_item_count == 0 {
            state.rotation.push_back(key);
        }
        state.queues.entry(key).or_default().push_back(item);
        state.item_count += 1;
        drop(state);
        self.item_added.notify_one();
        Ok(())
    }

    pub fn take_all(&self) -> Vec<T> {
        let mut state = self.state.lock();
        state.item_count = 0;
        state.rotation.clear();
        state.queues.drain().flat_map(|(_, queue)| queue).collect()
    }

    /// Blocks until there is an item.
    pub fn pop(&self) -> T {
        let mut guard = self.state.lock();
        self.item_added.wait_while(&mut guard, |state| state.item_count == 0);
        let State { queues, rotation, item_count } = &mut *guard;
        let key = rotation.pop_front().expect("an item has a key");
        let queue = queues.get_mut(&key).expect("a key has a queue");
        let item = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            queues.remove(&key);
        } else {
            rotation.push_back(key);
        }
        *item_count -= 1;
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serve_keys_in_turn_and_leave_capacity_for_others() {
        let queue = FairQueue::new(6);
        let results = [1, 2, 3, 4].map(|item| queue.try_push('a', item));
        assert_eq!(results, [Ok(()), Ok(()), Ok(()), Err(4)]);
        assert_eq!([5, 6, 7].map(|item| queue.try_push('b', item)), [Ok(()), Ok(()), Err(7)]);
        assert_eq!([(); 5].map(|()| queue.pop()), [1, 5, 2, 6, 3]);
    }
}
