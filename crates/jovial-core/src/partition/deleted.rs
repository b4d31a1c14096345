//! What a partition remembers of the dropped collections that it has deleted, for a catalog that
//! has lost their entries.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jovial_proto::control::AheadInterval;
use jovial_types::{CollectionId, CollectionKind, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Collection, Partition};
use crate::catalog::get_tenant;
use crate::control::{AheadRecord, AheadRecordKind};

const MAX_MOVED_COUNT: usize = 16_384;
const MAX_AHEAD_RECORD_COUNT: usize = 4096;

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

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct AheadRecords {
    latest: VecDeque<AheadRecord>,
    /// By the name of the tenant, a record that covers those evicted from `latest`.
    merged: BTreeMap<String, AheadRecord>,
}

impl AheadRecords {
    pub fn record_interval(&mut self, id: CollectionId, name: Arc<str>, interval: AheadInterval) {
        self.latest.push_back(AheadRecord { id, name, interval, kind: AheadRecordKind::Dropped });
        if self.latest.len() > MAX_AHEAD_RECORD_COUNT
            && let Some(evicted) = self.latest.pop_front()
        {
            let merged = self.merged.entry(get_tenant(&evicted.name).into());
            let merged = merged.or_insert(AheadRecord { kind: AheadRecordKind::Merged, ..evicted });
            merged.id = merged.id.max(evicted.id);
            merged.interval = merged.interval.merge(evicted.interval);
        }
    }
}

impl Collection {
    /// Returns the times above its drop that a source may have answered for by name. A gap above its
    /// upper stands for appends that a forced recovery has lost.
    pub fn get_ahead_interval(&self) -> Option<AheadInterval> {
        self.get_interval_from(self.dropped_at?.next())
    }

    fn get_interval_from(&self, start: Timestamp) -> Option<AheadInterval> {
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

    /// Lists the intervals that a recovering catalog may lack, including those that have passed.
    pub fn list_ahead_records(&self) -> Vec<AheadRecord> {
        let sources = self.collections.iter().filter(|(_, it)| it.kind == CollectionKind::Source);
        let stored = sources.filter_map(|(id, state)| {
            let (interval, kind) = if state.is_dropped() {
                (state.get_ahead_interval()?, AheadRecordKind::Dropped)
            } else {
                let (start, _) = self.lost_intervals.iter().find(|it| it.1 > state.created_at)?;
                (state.get_interval_from(*start)?, AheadRecordKind::Recovered)
            };
            Some(AheadRecord { id: *id, name: state.name.clone(), interval, kind })
        });
        let AheadRecords { latest, merged } = &self.ahead_records;
        stored.chain(latest.iter().chain(merged.values()).cloned()).collect()
    }

    /// Lists the deleted collections that it remembers.
    pub fn list_deleted(&self) -> Vec<CollectionId> {
        let DeletedCollections { moved, highest } = &self.deleted_collections;
        moved.iter().copied().chain(*highest).collect()
    }
}
