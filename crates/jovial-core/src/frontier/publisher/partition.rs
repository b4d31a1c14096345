//! What the publisher knows of each partition.

use std::collections::{BTreeMap, VecDeque};

use jovial_proto::CollectionTimes;
use jovial_types::{CollectionId, GroupId, Timestamp};
use rustc_hash::FxHashMap;

use crate::frontier::{FrontierChange, FrontierUpdate};

/// The changes kept per partition. A subscriber that is further behind gets a snapshot.
const MAX_RECENT_CHANGES: usize = 16_384;

pub type Partitions = BTreeMap<GroupId, PublishedPartition>;

#[derive(Debug, Default)]
pub struct PublishedPartition {
    /// Changes with every update and is never reused, even across snapshots.
    pub revision: u64,
    pub first_revision: u64,
    pub version: u64,
    pub table_upper: Timestamp,
    pub lagging_tables: Vec<(CollectionId, Timestamp)>,
    /// The served collections. A source has its upper and the version that set it.
    pub collections: FxHashMap<CollectionId, Option<(Timestamp, u64)>>,
    /// Changes other than commits, with the revision of each.
    pub changes: RecentChanges,
    pub commits: RecentChanges,
    pub sinces: CollectionTimes,
    pub sinces_revision: u64,
}

impl PublishedPartition {
    pub fn new(revision: u64) -> Self {
        let mut partition = Self { first_revision: revision, ..Self::default() };
        partition.changes.complete_after = revision;
        partition.commits.complete_after = revision;
        partition
    }

    pub fn apply_update(&mut self, revision: u64, update: FrontierUpdate) {
        (self.revision, self.version) = (revision, update.version);
        (self.table_upper, self.lagging_tables) = (update.table_upper, update.lagging_tables);
        if let Some(sinces) = update.sinces {
            (self.sinces, self.sinces_revision) = (sinces, revision);
        }
        for (collection, change) in update.changes {
            self.record_change(collection, change);
        }
    }

    /// Records a change of the current revision.
    fn record_change(&mut self, collection: CollectionId, change: FrontierChange) {
        match change {
            FrontierChange::TableCommitted => return self.commits.push(self.revision, collection),
            FrontierChange::TableAdded => self.collections.insert(collection, None),
            FrontierChange::SourceUpper(upper) => {
                self.collections.insert(collection, Some((upper, self.version)))
            }
            FrontierChange::Departed => self.collections.remove(&collection),
        };
        self.changes.push(self.revision, collection);
    }
}

#[derive(Debug, Default)]
pub struct RecentChanges {
    entries: VecDeque<(u64, CollectionId)>,
    /// Every change above this revision is in `entries`.
    complete_after: u64,
}

impl RecentChanges {
    fn push(&mut self, revision: u64, collection: CollectionId) {
        if self.entries.len() == MAX_RECENT_CHANGES
            && let Some((evicted, _)) = self.entries.pop_front()
        {
            self.complete_after = evicted;
        }
        self.entries.push_back((revision, collection));
    }

    /// Returns the changes above `revision`, or `None` if some were evicted.
    pub fn iter_after(&self, revision: u64) -> Option<impl Iterator<Item = CollectionId>> {
        let newer = self.entries.iter().rev().take_while(move |(changed, _)| *changed > revision);
        (revision >= self.complete_after).then(|| newer.map(|(_, collection)| *collection))
    }
}
