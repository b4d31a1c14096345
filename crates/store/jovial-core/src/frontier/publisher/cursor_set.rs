//! A bitmask of one partition's cursors.

use smallvec::SmallVec;

/// A key of a partition's cursors. They are reused, so they stay dense.
pub type CursorIndex = usize;

const WORD_BITS: usize = u64::BITS as usize;

/// The first 64 cursors need no allocation, so a collection's watchers share its cache line.
#[derive(Clone, Debug, Default)]
pub struct CursorSet(SmallVec<[u64; 1]>);

impl CursorSet {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }

    pub fn contains(&self, index: CursorIndex) -> bool {
        self.0.get(index / WORD_BITS).is_some_and(|word| word >> (index % WORD_BITS) & 1 == 1)
    }

    pub fn insert(&mut self, index: CursorIndex) {
        self.reserve_words(index / WORD_BITS + 1);
        self.0[index / WORD_BITS] |= 1 << (index % WORD_BITS);
    }

    pub fn remove(&mut self, index: CursorIndex) {
        if let Some(word) = self.0.get_mut(index / WORD_BITS) {
            *word &= !(1 << (index % WORD_BITS));
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.reserve_words(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    /// Removes the cursors that are in `other` too, and passes each to `handle_removed`.
    pub fn remove_all(&mut self, other: &Self, mut handle_removed: impl FnMut(CursorIndex)) {
        for (word_index, (word, other)) in self.0.iter_mut().zip(&other.0).enumerate() {
            let mut removed = *word & other;
            *word &= !other;
            while removed != 0 {
                handle_removed(word_index * WORD_BITS + removed.trailing_zeros() as usize);
                removed &= removed - 1;
            }
        }
    }

    fn reserve_words(&mut self, word_count: usize) {
        if self.0.len() < word_count {
            self.0.resize(word_count, 0);
        }
    }
}
