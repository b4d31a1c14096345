//! What a partition remembers of the dropped collections that it has deleted, for a catalog that
//! has lost their entries.

use std::collections::VecDeque;

use jovial_types::CollectionId;
use serde::{Deserialize, Serialize};

use super::{Collection, Partition};

const MAX_MOVED_COUNT: usize = 16_384;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct DeletedCollections {
    /// The latest that had moved. An earlier owner that has lost entries may still have a copy.
    moved: VecDeque<CollectionId>,
    /// The highest id, which must not be issued again.
    highest: Option<CollectionId>,
}

impl DeletedCollections {
    pub fn record_deletion(&mut self, id: CollectionId, state: &Collection) {
        self.highest = self.highest.max(Some(id));
        if state.move_count > 0 {
            if self.moved.len() >= MAX_MOVED_COUNT {
                self.moved.pop_front();
            }
            self.moved.push_back(id);
        }
    }
}

impl Partition {
    /// Lists the deleted collections that it remembers.
    pub fn list_deleted(&self) -> Vec<CollectionId> {
        let DeletedCollections { moved, highest } = &self.deleted_collections;
        moved.iter().copied().chain(*highest).collect()
    }
}
