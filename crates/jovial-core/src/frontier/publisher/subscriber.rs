//! What one subscriber has been sent, and its next frame.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_proto::frontier::{FrontierFrame, PartitionFrontier};
use jovial_types::{CollectionId, GroupId, Timestamp};

use super::KEEPALIVE_INTERVAL;
use super::partition::{Partitions, PublishedPartition};
use crate::Monotonic;

/// One subscriber's position in one partition.
#[derive(Debug)]
pub struct PartitionCursor {
    /// Sorted. A collection leaves it when it is reported as departed.
    collections: Arc<[CollectionId]>,
    /// The first frontier reports these as departed.
    masked: Vec<CollectionId>,
    version: u64,
    sent_revision: u64,
    /// No commit at or below this revision is still to be announced.
    checked_revision: u64,
}

impl PartitionCursor {
    pub fn new(collections: Arc<[CollectionId]>, masked: Vec<CollectionId>, version: u64) -> Self {
        Self { collections, masked, version, sent_revision: 0, checked_revision: 0 }
    }

    fn contains(&self, collection: CollectionId) -> bool {
        self.collections.binary_search(&collection).is_ok()
    }

    fn select_times(&self, times: &[(CollectionId, Timestamp)]) -> Vec<(CollectionId, Timestamp)> {
        times.iter().copied().filter(|(collection, _)| self.contains(*collection)).collect()
    }

    /// Returns whether this node has a commit to push.
    fn has_new_commit(&mut self, partition: &PublishedPartition) -> bool {
        if self.checked_revision >= partition.revision {
            return false;
        }
        let commits = partition.commits.iter_after(self.checked_revision);
        let has_commit = commits.is_none_or(|mut tables| tables.any(|table| self.contains(table)));
        if !has_commit {
            self.checked_revision = partition.revision;
        }
        has_commit
    }

    fn take_frontier(
        &mut self,
        id: GroupId,
        partition: &PublishedPartition,
        include_sinces: bool,
    ) -> PartitionFrontier {
        let changed = match partition.changes.iter_after(self.sent_revision) {
            Some(changed) => changed.filter(|collection| self.contains(*collection)).collect(),
            None => self.collections.to_vec(),
        };
        let (mut source_uppers, mut departed) = (Vec::new(), std::mem::take(&mut self.masked));
        for collection in changed {
            match partition.collections.get(&collection) {
                Some(Some((upper, version))) if *version > self.version => {
                    source_uppers.push((collection, *upper))
                }
                Some(_) => {}
                None => departed.push(collection),
            }
        }
        if !departed.is_empty() {
            departed.sort_unstable();
            departed.dedup();
            let is_served = |collection: &CollectionId| departed.binary_search(collection).is_err();
            self.collections = self.collections.iter().copied().filter(is_served).collect();
        }
        let has_new_sinces = include_sinces && partition.sinces_revision > self.sent_revision;
        let sinces = if has_new_sinces { self.select_times(&partition.sinces) } else { Vec::new() };
        self.version = self.version.max(partition.version);
        (self.sent_revision, self.checked_revision) = (partition.revision, partition.revision);
        PartitionFrontier {
            partition: id,
            version: partition.version,
            table_upper: partition.table_upper,
            lagging_tables: self.select_times(&partition.lagging_tables),
            source_uppers: CollectionTimes::new(source_uppers),
            departed,
            sinces: CollectionTimes::new(sinces),
        }
    }
}

#[derive(Debug)]
pub struct Subscriber {
    cursors: BTreeMap<GroupId, PartitionCursor>,
    include_sinces: bool,
    pub is_congested: bool,
    /// `None` until the first frame.
    last_frame_at: Option<Monotonic>,
}

impl Subscriber {
    pub fn new(cursors: BTreeMap<GroupId, PartitionCursor>, include_sinces: bool) -> Self {
        Self { cursors, include_sinces, is_congested: false, last_frame_at: None }
    }

    pub fn get_collections(&self, partition: GroupId) -> Option<&Arc<[CollectionId]>> {
        self.cursors.get(&partition).map(|cursor| &cursor.collections)
    }

    pub fn is_due(
        &mut self,
        now: Monotonic,
        paced_interval: Duration,
        partitions: &Partitions,
    ) -> bool {
        let silence =
            self.last_frame_at.map_or(Duration::MAX, |sent_at| now.saturating_sub(sent_at));
        silence >= KEEPALIVE_INTERVAL
            || partitions.iter().any(|(id, partition)| {
                self.cursors.get_mut(id).is_some_and(|cursor| {
                    let has_new_snapshot = cursor.sent_revision < partition.first_revision;
                    cursor.sent_revision < partition.revision
                        && (has_new_snapshot
                            || silence >= paced_interval
                            || cursor.has_new_commit(partition))
                })
            })
    }

    pub fn build_frame(&mut self, now: Monotonic, partitions: &Partitions) -> FrontierFrame {
        let mut frame = FrontierFrame::default();
        for (id, partition) in partitions {
            if let Some(cursor) = self.cursors.get_mut(id)
                && cursor.sent_revision < partition.revision
            {
                frame.partitions.push(cursor.take_frontier(*id, partition, self.include_sinces));
            }
        }
        self.last_frame_at = Some(now);
        frame
    }
}
