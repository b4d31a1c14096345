//! What the publisher knows of one partition, and which cursors watch each of its collections.
//!
//! An update costs one lookup for each change, whatever the number of subscribers. A frame costs one
//! bit test for each change that any of them watches.
//!
//! Most lookups miss the CPU's cache. So the changes, which only paced frames need, are *queued* until
//! the next paced round, and their lookups then overlap.

use std::cmp::Reverse;
use std::hint::black_box;

use jovial_proto::CollectionTimes;
use jovial_proto::frontier::PartitionFrontier;
use jovial_types::{CollectionId, GroupId, Timestamp};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::change_log::{Change, ChangeLog};
use super::cursor::Cursor;
use super::cursor_set::{CursorIndex, CursorSet};
use crate::Caller;
use crate::frontier::{FrontierChange, FrontierUpdate};

/// With this many queued changes, a partition applies them before the next paced round.
const MAX_QUEUED_CHANGE_COUNT: usize = 256;

#[derive(Debug, Default)]
struct ServedCollection {
    /// A source's upper, and the version that set it, which is 0 for a table.
    upper: Timestamp,
    version: u64,
    /// The cursors that have had a frame with the collection, since its arrival and the latest snapshot.
    watchers: CursorSet,
}

#[derive(Debug, Default)]
pub struct PublishedPartition {
    /// The number of applied updates. The first is a snapshot, so a new cursor cannot read `log`.
    revision: u64,
    /// That of the latest update whose changes are not queued. A subscriber that presents it lacks none before it.
    version: u64,
    queued_uppers: Vec<(CollectionId, Timestamp)>,
    /// That of the latest update.
    queued_version: u64,
    table_upper: Timestamp,
    lagging_tables: Vec<(CollectionId, Timestamp)>,
    collections: FxHashMap<CollectionId, ServedCollection>,
    log: ChangeLog,
    /// With the revision that set them.
    sinces: Option<(u64, CollectionTimes)>,
    cursors: Slab<Cursor>,
    /// The cursors that are not urgent.
    paced_cursors: CursorSet,
}

impl PublishedPartition {
    pub fn iter_cursors(&self) -> impl Iterator<Item = &Cursor> {
        self.cursors.iter().map(|(_, cursor)| cursor)
    }

    /// Returns whether it has neither a cursor nor a snapshot.
    pub fn is_empty(&self) -> bool {
        self.cursors.is_empty() && self.revision == 0
    }

    pub fn add_cursor(&mut self, cursor: Cursor) -> CursorIndex {
        let index = self.cursors.insert(cursor);
        self.paced_cursors.insert(index);
        index
    }

    /// The cursor is not urgent for its new `subscriber`.
    pub fn reassign_cursor(&mut self, index: CursorIndex, subscriber: Caller) {
        self.cursors[index].subscriber = subscriber;
        self.paced_cursors.insert(index);
    }

    pub fn remove_cursor(&mut self, index: CursorIndex) {
        self.paced_cursors.remove(index);
        for id in self.cursors.remove(index).collections {
            if let Some(collection) = self.collections.get_mut(&id) {
                collection.watchers.remove(index);
            }
        }
    }

    pub fn forget_sinces(&mut self) {
        self.sinces = None;
    }

    /// Passes each cursor that `update` makes urgent to `handle_urgent`, with its subscriber.
    pub fn apply_update(
        &mut self,
        update: FrontierUpdate,
        mut handle_urgent: impl FnMut(Caller, CursorIndex),
    ) {
        if self.revision == 0 && !update.is_snapshot {
            return;
        }
        (self.revision, self.queued_version) = (self.revision + 1, update.version);
        (self.table_upper, self.lagging_tables) = (update.table_upper, update.lagging_tables);
        if let Some(sinces) = update.sinces {
            self.sinces = Some((self.revision, sinces));
        }
        let mut urgent = CursorSet::default();
        if update.is_snapshot {
            self.collections =
                FxHashMap::with_capacity_and_hasher(update.changes.len(), Default::default());
            self.queued_uppers.clear();
            self.log.restart();
            urgent.insert_all(&self.paced_cursors);
        }
        for (id, change) in update.changes {
            match change {
                FrontierChange::SourceUpper(upper) if !update.is_snapshot => {
                    self.queued_uppers.push((id, upper))
                }
                _ => {
                    self.apply_queued_changes();
                    self.apply_change(id, change)
                }
            }
        }
        if !(1..MAX_QUEUED_CHANGE_COUNT).contains(&self.queued_uppers.len()) {
            self.apply_queued_changes();
        }
        if !self.paced_cursors.is_empty() {
            let tables = update.committed_tables.iter().filter_map(|id| self.collections.get(id));
            tables.for_each(|table| urgent.insert_all(&table.watchers));
        }
        let handle_removed = |index| handle_urgent(self.cursors[index].subscriber, index);
        self.paced_cursors.remove_all(&urgent, handle_removed);
    }

    /// Loads the entries of `collections` into the CPU's cache.
    pub fn prefetch_collections(&self, collections: impl Iterator<Item = CollectionId>) {
        for id in collections {
            black_box(self.collections.get(&id).map(|it| (it.version, it.watchers.contains(0))));
        }
    }

    pub fn apply_queued_changes(&mut self) {
        self.version = self.queued_version;
        if self.queued_uppers.is_empty() {
            return;
        }
        let mut uppers = std::mem::take(&mut self.queued_uppers);
        self.prefetch_collections(uppers.iter().map(|(source, _)| *source));
        for (source, upper) in uppers.drain(..) {
            self.apply_change(source, FrontierChange::SourceUpper(upper));
        }
        (self.revision, self.queued_uppers) = (self.revision + 1, uppers);
    }

    fn apply_change(&mut self, collection: CollectionId, change: FrontierChange) {
        let (source_upper, watchers) = match change {
            FrontierChange::TableAdded => {
                self.collections.entry(collection).or_default();
                return;
            }
            FrontierChange::SourceUpper(upper) => {
                let source = self.collections.entry(collection).or_default();
                (source.upper, source.version) = (upper, self.version);
                (Some(upper), source.watchers.clone())
            }
            FrontierChange::Departed => {
                (None, self.collections.remove(&collection).unwrap_or_default().watchers)
            }
        };
        if !watchers.is_empty() {
            let positions = self.cursors.iter().map(|(_, cursor)| cursor.log_position);
            let get_lowest_position = || positions.min().unwrap_or_default();
            self.log.push(Change { collection, source_upper, watchers }, get_lowest_position);
        }
    }

    /// Returns whether `take_frontier` has anything for the cursor.
    pub fn has_news(&self, index: CursorIndex) -> bool {
        let cursor = &self.cursors[index];
        cursor.sent_revision < self.revision && (self.sinces.is_some() || !cursor.include_sinces)
    }

    /// Returns the cursor's part of a frame, and makes it no longer urgent.
    pub fn take_frontier(
        &mut self,
        partition: GroupId,
        index: CursorIndex,
    ) -> Option<PartitionFrontier> {
        self.paced_cursors.insert(index);
        if !self.has_news(index) {
            return None;
        }
        let (source_uppers, departed) = self.take_changes(index);
        let cursor = &mut self.cursors[index];
        let is_watched = |(id, _): &&(CollectionId, Timestamp)| {
            self.collections.get(id).is_some_and(|table| table.watchers.contains(index))
        };
        let sinces = match &self.sinces {
            Some((revision, sinces))
                if cursor.include_sinces && *revision > cursor.sent_revision =>
            {
                select_times(sinces, &cursor.collections)
            }
            _ => CollectionTimes::default(),
        };
        (cursor.version, cursor.sent_revision) = (cursor.version.max(self.version), self.revision);
        Some(PartitionFrontier {
            partition,
            version: self.version,
            table_upper: self.table_upper,
            lagging_tables: self.lagging_tables.iter().filter(is_watched).copied().collect(),
            source_uppers,
            departed,
            sinces,
        })
    }

    /// Returns the source uppers and the departures that the cursor's subscriber lacks.
    fn take_changes(&mut self, index: CursorIndex) -> (CollectionTimes, Vec<CollectionId>) {
        let cursor = &mut self.cursors[index];
        let (mut source_uppers, mut departed) = (Vec::new(), std::mem::take(&mut cursor.masked));
        let position = std::mem::replace(&mut cursor.log_position, self.log.end());
        if let Some(changes) = self.log.iter_from(position) {
            for change in changes.filter(|change| change.watchers.contains(index)) {
                match change.source_upper {
                    Some(upper) => source_uppers.push((change.collection, upper)),
                    None => departed.push(change.collection),
                }
            }
            source_uppers.sort_unstable_by_key(|(source, upper)| (*source, Reverse(*upper)));
            source_uppers.dedup_by_key(|(source, _)| *source);
        } else {
            for id in &cursor.collections {
                let Some(collection) = self.collections.get_mut(id) else {
                    departed.push(*id);
                    continue;
                };
                collection.watchers.insert(index);
                if collection.version > cursor.version {
                    source_uppers.push((*id, collection.upper));
                }
            }
        }
        if !departed.is_empty() {
            departed.sort_unstable();
            departed.dedup();
            cursor.collections.retain(|id| departed.binary_search(id).is_err());
        }
        (CollectionTimes::new(source_uppers), departed)
    }
}

fn select_times(times: &CollectionTimes, collections: &[CollectionId]) -> CollectionTimes {
    let find_time = |id| Some(times[times.binary_search_by_key(id, |(other, _)| *other).ok()?]);
    collections.iter().filter_map(find_time).collect()
}
