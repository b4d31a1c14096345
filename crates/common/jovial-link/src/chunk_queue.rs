//! Interleaves the channels of one connection in chunks, by weighted fair queueing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A byte of a background item counts as this many.
const BACKGROUND_COST_FACTOR: u64 = 8;
/// A channel that was idle waits as if it had sent its first item, or at most this much of it.
const MAX_FIRST_CHARGE_BYTES: usize = 1 << 10;

/// An item that can be sent in parts.
pub trait Divisible {
    /// Returns the size of what remains.
    fn byte_count(&self) -> usize;

    /// Removes and returns the first `byte_count` bytes, which are fewer than remain.
    fn split_chunk(&mut self, byte_count: usize) -> Self;

    /// Returns whether it gets a smaller share, because no request waits for it.
    fn is_background(&self) -> bool {
        false
    }
}

/// Each channel delivers in order. The busy ones get equal shares of the bytes, so none starves.
#[derive(Debug)]
pub struct ChunkQueue<K, T> {
    /// None is empty.
    channels: BTreeMap<K, VecDeque<T>>,
    /// Each channel, by the virtual time of its next chunk.
    schedule: BTreeSet<(u64, K)>,
    virtual_time: u64,
}

impl<K, T> Default for ChunkQueue<K, T> {
    fn default() -> Self {
        Self { channels: BTreeMap::new(), schedule: BTreeSet::new(), virtual_time: 0 }
    }
}

fn compute_cost(item: &impl Divisible, byte_count: usize) -> u64 {
    byte_count as u64 * if item.is_background() { BACKGROUND_COST_FACTOR } else { 1 }
}

impl<K: Copy + Ord, T: Divisible> ChunkQueue<K, T> {
    /// Returns whether no channel has an item.
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    /// Returns whether `channel` has an item.
    pub fn contains(&self, channel: K) -> bool {
        self.channels.contains_key(&channel)
    }

    /// Adds `item` to the end of `channel`.
    pub fn push(&mut self, channel: K, item: T) {
        let items = self.channels.entry(channel).or_default();
        if items.is_empty() {
            let cost = compute_cost(&item, item.byte_count().min(MAX_FIRST_CHARGE_BYTES));
            self.schedule.insert((self.virtual_time + cost, channel));
        }
        items.push_back(item);
    }

    /// Returns the last item of `channel`, for a caller that extends it.
    pub fn get_last_mut(&mut self, channel: K) -> Option<&mut T> {
        self.channels.get_mut(&channel)?.back_mut()
    }

    /// Removes the first item of the channel that is due, or its first `max_bytes` if it has more.
    pub fn pop_chunk(&mut self, max_bytes: usize) -> Option<(K, T)> {
        let (time, channel) = self.schedule.pop_first()?;
        self.virtual_time = time;
        let items = self.channels.get_mut(&channel).expect("a scheduled channel has items");
        let chunk = match items.pop_front_if(|item| item.byte_count() <= max_bytes) {
            Some(item) => item,
            None => items[0].split_chunk(max_bytes),
        };
        if items.is_empty() {
            self.channels.remove(&channel);
        } else {
            self.schedule.insert((time + compute_cost(&chunk, chunk.byte_count()), channel));
        }
        Some((channel, chunk))
    }

    /// Iterates over the channels, each with its first item.
    pub fn iter_first_items(&self) -> impl Iterator<Item = (K, &T)> {
        self.channels.iter().map(|(channel, items)| (*channel, &items[0]))
    }

    /// Keeps only the items that `should_keep` selects.
    pub fn retain(&mut self, mut should_keep: impl FnMut(K, &T) -> bool) {
        self.channels.retain(|channel, items| {
            items.retain(|item| should_keep(*channel, item));
            !items.is_empty()
        });
        self.schedule.retain(|(_, channel)| self.channels.contains_key(channel));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const CHUNK_BYTES: usize = 1000;

    /// The offsets of its bytes, and whether it is a background item.
    impl Divisible for (Range<usize>, bool) {
        fn byte_count(&self) -> usize {
            self.0.len()
        }

        fn split_chunk(&mut self, byte_count: usize) -> Self {
            self.0.start += byte_count;
            (self.0.start - byte_count..self.0.start, self.1)
        }

        fn is_background(&self) -> bool {
            self.1
        }
    }

    #[test]
    fn share_bytes_by_weight_and_keep_each_channel_in_order() {
        let (mut queue, mut offsets) = (ChunkQueue::default(), [0; 3]);
        queue.push(0, (0..1_000_000, false));
        (0..10_000).for_each(|index| queue.push(1, (100 * index..100 * (index + 1), false)));
        queue.push(2, (0..1_000_000, true));
        while offsets[0] < 800_000 {
            let (channel, (range, _)) = queue.pop_chunk(CHUNK_BYTES).unwrap();
            assert_eq!(range.start, offsets[channel]);
            offsets[channel] = range.end;
        }
        assert_eq!(offsets.map(|offset| (offset + 5000) / 10_000), [80, 80, 10]);
    }

    #[test]
    fn serve_short_item_at_once_without_starving_a_long_one() {
        let (mut queue, mut long_count) = (ChunkQueue::default(), 0);
        queue.push(0, (0..1_000_000, false));
        for _ in 0..100 {
            queue.push(1, (0..100, false));
            if queue.pop_chunk(CHUNK_BYTES).unwrap().0 == 0 {
                long_count += 1;
                assert_eq!(queue.pop_chunk(CHUNK_BYTES).unwrap().0, 1);
            }
        }
        assert!((9..=11).contains(&long_count), "long_count={long_count}");
        queue.retain(|_, _| false);
        assert!(queue.is_empty() && queue.pop_chunk(CHUNK_BYTES).is_none());
    }
}
