//! A bitmask of one partition's cursors.

/// A key of a partition's cursors. They are reused, so they stay dense.
pub type CursorIndex = usize;

const WORD_BITS: usize = u64::BITS as usize;

/// The first 64 cursors need no allocation, so a collection's watchers share its cache line.
#[derive(Clone, Debug, Default)]
pub struct CursorSet {
    first_word: u64,
    #[allow(clippy::box_collection, reason = "the set takes 16 bytes instead of 32")]
    later_words: Option<Box<Vec<u64>>>,
}

impl CursorSet {
    pub fn is_empty(&self) -> bool {
        self.first_word == 0 && self.get_later_words().iter().all(|word| *word == 0)
    }

    pub fn contains(&self, index: CursorIndex) -> bool {
        let word = match (index / WORD_BITS).checked_sub(1) {
            None => self.first_word,
            Some(later_index) => self.get_later_words().get(later_index).copied().unwrap_or(0),
        };
        word >> (index % WORD_BITS) & 1 == 1
    }

    pub fn insert(&mut self, index: CursorIndex) {
        *self.get_or_add_word(index / WORD_BITS) |= 1 << (index % WORD_BITS);
    }

    pub fn remove(&mut self, index: CursorIndex) {
        if self.contains(index) {
            *self.get_or_add_word(index / WORD_BITS) &= !(1 << (index % WORD_BITS));
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.first_word |= other.first_word;
        for (word_index, word) in (1..).zip(other.get_later_words()) {
            *self.get_or_add_word(word_index) |= word;
        }
    }

    /// Removes the cursors that are in `other` too, and passes each to `handle_removed`.
    pub fn remove_all(&mut self, other: &Self, mut handle_removed: impl FnMut(CursorIndex)) {
        for (word_index, other) in
            [&other.first_word].into_iter().chain(other.get_later_words()).enumerate()
        {
            let word = self.get_or_add_word(word_index);
            let mut removed = *word & other;
            *word &= !other;
            while removed != 0 {
                handle_removed(word_index * WORD_BITS + removed.trailing_zeros() as usize);
                removed &= removed - 1;
            }
        }
    }

    fn get_later_words(&self) -> &[u64] {
        self.later_words.as_deref().map_or(&[], Vec::as_slice)
    }

    fn get_or_add_word(&mut self, word_index: usize) -> &mut u64 {
        let Some(later_index) = word_index.checked_sub(1) else { return &mut self.first_word };
        let words = self.later_words.get_or_insert_default();
        words.resize(words.len().max(word_index), 0);
        &mut words[later_index]
    }
}
