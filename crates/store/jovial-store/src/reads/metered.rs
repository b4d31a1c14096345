//! Counts the bytes that reads return, which the data plane never sees.

use std::sync::Arc;

use jovial_proto::read::ReadPage;
use jovial_storage::PinnedRead;
use jovial_types::{CollectionId, GroupId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub type ReadBytes = FxHashMap<(GroupId, CollectionId), ReadCounts>;

#[derive(Default)]
pub struct ReadCounts {
    pub total_bytes: u64,
    /// Without the pages of moves.
    pub client_bytes: u64,
}

pub struct MeteredRead {
    pub(super) read: PinnedRead,
    pub(super) counter: PageCounter,
}

pub(super) struct PageCounter {
    pub group: GroupId,
    pub is_move: bool,
    /// One for each target of the query.
    pub collections: Vec<CollectionId>,
    pub read_bytes: Arc<Mutex<ReadBytes>>,
}

impl MeteredRead {
    pub fn is_cheap(&self) -> bool {
        self.read.is_cheap()
    }

    pub fn find_cached_page(&self) -> Option<ReadPage> {
        self.read.find_cached_page().inspect(|page| self.counter.record_page(page))
    }

    pub fn read_page(self) -> Result<ReadPage> {
        self.read.read_page().inspect(|page| self.counter.record_page(page))
    }
}

impl PageCounter {
    fn record_page(&self, page: &ReadPage) {
        let mut read_bytes = self.read_bytes.lock();
        for chunk in &page.chunks {
            let key = (self.group, self.collections[chunk.target_index as usize]);
            let (counts, byte_count) =
                (read_bytes.entry(key).or_default(), chunk.rows.byte_count());
            counts.total_bytes += byte_count as u64;
            counts.client_bytes += if self.is_move { 0 } else { byte_count as u64 };
        }
    }
}
