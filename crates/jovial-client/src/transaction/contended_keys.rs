//! The targets whose locks have lately had a queue, in constant memory.
//!
//! A commit without the lock would only conflict, and its log entry would delay the lock's owner.

use std::hash::{Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering};

use rustc_hash::FxHasher;

use crate::ReadTarget;

const SLOT_COUNT: usize = 256;

/// Each slot has the hash of the latest contended targets that select it, or 0.
pub(crate) struct ContendedKeys(Box<[AtomicU64]>);

impl Default for ContendedKeys {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl ContendedKeys {
    pub fn get_entry(&self, targets: &[ReadTarget]) -> Contention<'_> {
        let mut hasher = FxHasher::default();
        targets.iter().for_each(|target| (target.collection.id(), &target.range).hash(&mut hasher));
        let hash = hasher.finish().max(1);
        Contention { slot: &self.0[hash as usize % SLOT_COUNT], hash }
    }
}

/// What a client knows about one list of targets.
pub(crate) struct Contention<'a> {
    slot: &'a AtomicU64,
    hash: u64,
}

impl Contention<'_> {
    pub fn is_contended(&self) -> bool {
        self.slot.load(Ordering::Relaxed) == self.hash
    }

    pub fn set_contended(&self, is_contended: bool) {
        if is_contended != self.is_contended() {
            self.slot.store(if is_contended { self.hash } else { 0 }, Ordering::Relaxed);
        }
    }
}
