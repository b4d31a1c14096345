//! What a partition remembers of the dropped collections that it has deleted, for a catalog that
//! has lost their entries.

use std::collections::VecDeque;

use jovial_proto::control::AheadInterval;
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

impl Collection {
    /// Returns the times above its drop that a source may have answered for by name. A gap above its
    /// upper stands for appends that a forced recovery has lost.
    pub fn get_ahead_interval(&self) -> Option<AheadInterval> {
        let start = self.dropped_at?.next();
        let end = self.gaps.iter().map(|(_, end)| *end).fold(self.source_upper, Ord::max);
        (start < end && !self.is_hidden()).then_some(AheadInterval { start, end })
    }
}

impl Partition {
    /// Iterates over the sources, also deleted ones, that were ahead of their drop.
    pub fn iter_ahead_intervals(&self) -> impl Iterator<Item = (CollectionId, AheadInterval)> {
        let stored =
            self.collections.iter().filter_map(|(id, it)| Some((*id, it.get_ahead_interval()?)));
        stored.chain(self.deleted_ahead_intervals.iter().map(|(id, interval)| (*id, *interval)))
    }

    /// Lists the deleted collections that it remembers.
    pub fn list_deleted(&self) -> Vec<CollectionId> {
        let DeletedCollections { moved, highest } = &self.deleted_collections;
        moved.iter().copied().chain(*highest).collect()
    }
}
