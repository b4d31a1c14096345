//! What the publisher knows of each partition.

use std::collections::{BTreeMap, VecDeque};

use jovial_proto::CollectionTimes;
use jovial_types::{CollectionId, GroupId, NodeId, Timestamp};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::FrontierChange;
use crate::data::Announcement;

/// The changes kept per partition. A subscriber that is further behind gets a snapshot.
const MAX_RECENT_CHANGES: usize = 16_384;

#[derive(Debug, Default)]
pub struct Partitions {
    pub led: BTreeMap<GroupId, PublishedPartition>,
    /// These have table uppers and commits only.
    pub followed: BTreeMap<GroupId, PublishedPartition>,
}

impl Partitions {
    pub fn apply_announcement(&mut self, revision: u64, node: NodeId, announcement: Announcement) {
        let Announcement {
            partition: id, version, table_upper, lagging_tables, announcers, ..
        } = announcement;
        if self.led.contains_key(&id) {
            return;
        }
        let partition =
            self.followed.entry(id).or_insert_with(|| PublishedPartition::new(revision));
        // A proposed decision releases tables, and may change neither of these.
        if (version, table_upper) >= (partition.version, partition.table_upper) {
            partition.set_table_uppers(revision, version, table_upper, lagging_tables);
            partition.required_version = Some(announcement.departure_version);
            (partition.node, partition.announcers) = (node, announcers);
            for table in announcement.committed_tables {
                partition.record_change(table, FrontierChange::TableCommitted);
            }
        }
    }
}

#[derive(Debug, Default)]
pub struct PublishedPartition {
    /// Changes with every update and is never reused, even across leaderships.
    pub revision: u64,
    pub first_revision: u64,
    pub version: u64,
    /// `None` on the leader.
    pub required_version: Option<u64>,
    pub table_upper: Timestamp,
    pub lagging_tables: Vec<(CollectionId, Timestamp)>,
    /// The served collections. A source has its upper and the version that set it.
    pub collections: FxHashMap<CollectionId, Option<(Timestamp, u64)>>,
    /// Changes other than commits, with the revision of each.
    pub changes: RecentChanges,
    pub commits: RecentChanges,
    pub sinces: CollectionTimes,
    pub sinces_revision: u64,
    /// This node, and the announcers of the latest commits.
    pub node: NodeId,
    pub announcers: Vec<NodeId>,
}

impl PublishedPartition {
    pub fn new(revision: u64) -> Self {
        let mut partition = Self { first_revision: revision, ..Self::default() };
        partition.changes.complete_after = revision;
        partition.commits.complete_after = revision;
        partition
    }

    pub fn set_table_uppers(
        &mut self,
        revision: u64,
        version: u64,
        table_upper: Timestamp,
        lagging_tables: Vec<(CollectionId, Timestamp)>,
    ) {
        (self.revision, self.version) = (revision, version);
        (self.table_upper, self.lagging_tables) = (table_upper, lagging_tables);
    }

    /// Records a change of the current revision.
    pub fn record_change(&mut self, collection: CollectionId, change: FrontierChange) {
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

    /// Returns whether this node pushes commits to a subscriber. Rendezvous hashing gives every
    /// replica the same answer, and gives a subscriber the same node for as many partitions as it can.
    pub fn is_announcer(&self, seed: Option<u64>) -> bool {
        let select_announcer = |seed: u64| {
            self.announcers.iter().max_by_key(|node| xxh3_64_with_seed(&node.0.to_le_bytes(), seed))
        };
        match seed.and_then(select_announcer) {
            Some(announcer) => *announcer == self.node,
            None => self.required_version.is_none(),
        }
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
