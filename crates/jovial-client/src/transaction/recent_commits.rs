//! The timestamp of this client's latest commit to each table, in constant memory.

use std::sync::atomic::{AtomicU64, Ordering};

use jovial_types::{CollectionId, Timestamp};

const SLOT_COUNT: usize = 1024;

/// Tables whose ids collide share a slot, so a timestamp is an upper bound.
pub(crate) struct RecentCommits(Box<[AtomicU64]>);

impl Default for RecentCommits {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl RecentCommits {
    pub fn record_commit(&self, table: CollectionId, timestamp: Timestamp) {
        self.get_slot(table).fetch_max(timestamp.0, Ordering::Relaxed);
    }

    pub fn get_last_commit(&self, table: CollectionId) -> Timestamp {
        Timestamp(self.get_slot(table).load(Ordering::Relaxed))
    }

    fn get_slot(&self, table: CollectionId) -> &AtomicU64 {
        &self.0[table.0 as usize % SLOT_COUNT]
    }
}
