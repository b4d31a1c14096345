//! Turns the frontiers of the partitions that a node leads into frames for its subscribers.
//!
//! A subscriber has a cursor into each partition's recent changes and no queue, so a congested one
//! costs nothing and gets the newest state when it drains. A commit on a subscribed table is pushed
//! at once, within a node-wide budget of frames per second. Everything else is paced.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_proto::frontier::{FrontierFrame, PartitionFrontier, PartitionSubscription};
use jovial_types::{CollectionId, GroupId, Timestamp};
use rustc_hash::FxHashMap;

use crate::{Caller, ConnectionId, Monotonic};

/// The shortest interval between frames that announce no commit.
const MIN_PACED_INTERVAL: Duration = Duration::from_millis(50);
/// The longest interval between frames, so that a subscriber can detect a dead node.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);
/// Paced frames use at most this fraction of the budget.
const PACED_BUDGET_DIVISOR: u32 = 8;
/// The changes kept per partition. A subscriber that is further behind gets a snapshot.
const MAX_RECENT_CHANGES: usize = 16_384;

/// What happened to one collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrontierChange {
    /// The partition now serves this table.
    TableAdded,
    /// The table's upper passed a commit.
    TableCommitted,
    /// The partition serves this source, with this upper.
    SourceUpper(Timestamp),
    Departed,
}

/// A change in what the node may announce.
#[derive(Clone, Debug)]
pub enum FrontierUpdate {
    /// The first one after `Resign` lists every collection of the partition.
    Advance {
        partition: GroupId,
        version: u64,
        table_upper: Timestamp,
        held_tables: Vec<(CollectionId, Timestamp)>,
        changes: Vec<(CollectionId, FrontierChange)>,
    },
    Sinces {
        partition: GroupId,
        sinces: CollectionTimes,
    },
    /// The node no longer leads `partition`.
    Resign {
        partition: GroupId,
    },
}

#[derive(Debug, Default)]
struct PublishedPartition {
    /// Changes with every update and is never reused, even across leaderships.
    revision: u64,
    version: u64,
    table_upper: Timestamp,
    held_tables: Vec<(CollectionId, Timestamp)>,
    /// The served collections. A source has its upper and the version that set it.
    collections: FxHashMap<CollectionId, Option<(Timestamp, u64)>>,
    /// Changes other than commits, with the revision of each.
    changes: RecentChanges,
    commits: RecentChanges,
    sinces: CollectionTimes,
    sinces_revision: u64,
}

#[derive(Debug, Default)]
struct RecentChanges {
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
    fn iter_after(&self, revision: u64) -> Option<impl Iterator<Item = CollectionId>> {
        let newer = self.entries.iter().rev().take_while(move |(changed, _)| *changed > revision);
        (revision >= self.complete_after).then(|| newer.map(|(_, collection)| *collection))
    }
}

/// One subscriber's position in one partition.
#[derive(Debug)]
struct PartitionCursor {
    /// Sorted. A collection leaves it when it is reported as departed.
    collections: Vec<CollectionId>,
    version: u64,
    sent_revision: u64,
    /// No commit at or below this revision is still to be announced.
    checked_revision: u64,
    is_reported_not_led: bool,
}

impl PartitionCursor {
    fn contains(&self, collection: CollectionId) -> bool {
        self.collections.binary_search(&collection).is_ok()
    }

    fn has_new_commit(&mut self, partition: &PublishedPartition) -> bool {
        let commits = partition.commits.iter_after(self.checked_revision);
        let has_commit = commits.is_none_or(|mut tables| tables.any(|table| self.contains(table)));
        if !has_commit {
            self.checked_revision = partition.revision;
        }
        has_commit
    }

    fn build_frontier(
        &mut self,
        id: GroupId,
        partition: &PublishedPartition,
        include_sinces: bool,
    ) -> PartitionFrontier {
        let changed = match partition.changes.iter_after(self.sent_revision) {
            Some(changed) => changed.filter(|collection| self.contains(*collection)).collect(),
            None => self.collections.clone(),
        };
        let (mut source_uppers, mut departed) = (Vec::new(), Vec::new());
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
            self.collections.retain(|collection| departed.binary_search(collection).is_err());
        }
        let select = |times: &[(CollectionId, Timestamp)]| -> Vec<_> {
            times.iter().copied().filter(|(collection, _)| self.contains(*collection)).collect()
        };
        let has_new_sinces = include_sinces && partition.sinces_revision > self.sent_revision;
        let frontier = PartitionFrontier {
            partition: id,
            version: partition.version,
            table_upper: partition.table_upper,
            held_tables: select(&partition.held_tables),
            source_uppers: CollectionTimes::new(source_uppers),
            departed,
            sinces: CollectionTimes::new(if has_new_sinces {
                select(&partition.sinces)
            } else {
                Vec::new()
            }),
        };
        self.version = self.version.max(partition.version);
        (self.sent_revision, self.checked_revision) = (partition.revision, partition.revision);
        self.is_reported_not_led = false;
        frontier
    }
}

#[derive(Debug)]
struct Subscriber {
    cursors: BTreeMap<GroupId, PartitionCursor>,
    include_sinces: bool,
    is_congested: bool,
    /// `None` until the first frame, and after a change of leadership.
    last_frame_at: Option<Monotonic>,
}

impl Subscriber {
    fn is_due(
        &mut self,
        now: Monotonic,
        paced_interval: Duration,
        partitions: &BTreeMap<GroupId, PublishedPartition>,
    ) -> bool {
        let silence =
            self.last_frame_at.map_or(Duration::MAX, |sent_at| now.saturating_sub(sent_at));
        silence >= KEEPALIVE_INTERVAL
            || partitions.iter().any(|(id, partition)| {
                self.cursors.get_mut(id).is_some_and(|cursor| {
                    cursor.sent_revision < partition.revision
                        && (silence >= paced_interval || cursor.has_new_commit(partition))
                })
            })
    }

    fn build_frame(&mut self, partitions: &BTreeMap<GroupId, PublishedPartition>) -> FrontierFrame {
        let mut frame = FrontierFrame::default();
        for (id, partition) in partitions {
            if let Some(cursor) = self.cursors.get_mut(id)
                && cursor.sent_revision < partition.revision
            {
                frame.partitions.push(cursor.build_frontier(*id, partition, self.include_sinces));
            }
        }
        if self.last_frame_at.is_none() {
            for (id, cursor) in &mut self.cursors {
                if !partitions.contains_key(id)
                    && !std::mem::replace(&mut cursor.is_reported_not_led, true)
                {
                    frame.not_led.push(*id);
                }
            }
        }
        frame
    }
}

/// The frontier publisher of one node.
#[derive(Debug)]
pub struct Publisher {
    /// The share of the budget that one frame uses.
    frame_cost: Duration,
    revision: u64,
    partitions: BTreeMap<GroupId, PublishedPartition>,
    subscribers: BTreeMap<Caller, Subscriber>,
    has_urgent_change: bool,
    budget_available_at: Monotonic,
    next_paced_round_at: Monotonic,
}

impl Publisher {
    /// Returns a publisher that sends at most `max_frames_per_sec` over all subscribers.
    pub fn new(max_frames_per_sec: u32) -> Self {
        Self {
            frame_cost: Duration::from_secs(1) / max_frames_per_sec.max(1),
            revision: 0,
            partitions: BTreeMap::new(),
            subscribers: BTreeMap::new(),
            has_urgent_change: false,
            budget_available_at: Monotonic::ZERO,
            next_paced_round_at: Monotonic::ZERO,
        }
    }

    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    pub fn apply_update(&mut self, update: FrontierUpdate) {
        self.revision += 1;
        let revision = self.revision;
        match update {
            FrontierUpdate::Advance { partition, version, table_upper, held_tables, changes } => {
                let partition = self.partitions.entry(partition).or_insert_with(|| {
                    let mut partition = PublishedPartition::default();
                    partition.changes.complete_after = revision;
                    partition.commits.complete_after = revision;
                    partition
                });
                self.has_urgent_change |= partition.revision == 0;
                (partition.revision, partition.version) = (revision, version);
                (partition.table_upper, partition.held_tables) = (table_upper, held_tables);
                for (collection, change) in changes {
                    match change {
                        FrontierChange::TableCommitted => {
                            partition.commits.push(revision, collection);
                            self.has_urgent_change = true;
                            continue;
                        }
                        FrontierChange::TableAdded => {
                            partition.collections.insert(collection, None)
                        }
                        FrontierChange::SourceUpper(upper) => {
                            partition.collections.insert(collection, Some((upper, version)))
                        }
                        FrontierChange::Departed => partition.collections.remove(&collection),
                    };
                    partition.changes.push(revision, collection);
                }
            }
            FrontierUpdate::Sinces { partition, sinces } => {
                if let Some(partition) = self.partitions.get_mut(&partition) {
                    (partition.revision, partition.sinces_revision) = (revision, revision);
                    partition.sinces = sinces;
                }
            }
            FrontierUpdate::Resign { partition } => {
                self.partitions.remove(&partition);
                self.has_urgent_change = true;
                for subscriber in self.subscribers.values_mut() {
                    subscriber.last_frame_at = None;
                }
            }
        }
    }

    /// Starts a stream of frames for `caller`.
    pub fn subscribe(
        &mut self,
        caller: Caller,
        partitions: Vec<PartitionSubscription>,
        include_sinces: bool,
    ) {
        let cursors = partitions.into_iter().map(
            |PartitionSubscription { partition, version, mut collections }| {
                collections.sort_unstable();
                collections.dedup();
                let cursor = PartitionCursor {
                    collections,
                    version,
                    sent_revision: 0,
                    checked_revision: 0,
                    is_reported_not_led: false,
                };
                (partition, cursor)
            },
        );
        let subscriber = Subscriber {
            cursors: cursors.collect(),
            include_sinces,
            is_congested: false,
            last_frame_at: None,
        };
        self.subscribers.insert(caller, subscriber);
        self.has_urgent_change = true;
    }

    /// Ends the stream that `subscribe` started for `caller`.
    pub fn unsubscribe(&mut self, caller: Caller) {
        self.subscribers.remove(&caller);
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        self.subscribers.retain(|caller, _| caller.connection != connection);
    }

    /// Stops or resumes frames to a connection whose send buffer is full.
    pub fn set_congested(&mut self, connection: ConnectionId, is_congested: bool) {
        let callers =
            Caller { connection, request_id: 0 }..=Caller { connection, request_id: u64::MAX };
        for (_, subscriber) in self.subscribers.range_mut(callers) {
            subscriber.is_congested = is_congested;
        }
        self.has_urgent_change |= !is_congested;
    }

    /// Adds the frames that are due to `frames`. Each must be delivered, or its connection closed.
    /// Returns the latest time for the next call.
    pub fn poll(&mut self, now: Monotonic, frames: &mut Vec<(Caller, FrontierFrame)>) -> Monotonic {
        let is_paced_round = now >= self.next_paced_round_at;
        if now >= self.budget_available_at && (self.has_urgent_change || is_paced_round) {
            let subscriber_count = u32::try_from(self.subscribers.len()).unwrap_or(u32::MAX);
            let interval = (self.frame_cost * subscriber_count * PACED_BUDGET_DIVISOR)
                .clamp(MIN_PACED_INTERVAL, KEEPALIVE_INTERVAL);
            // Paced frames go out in rounds, so that they cost one wake-up and not one each.
            let paced_interval = if is_paced_round { interval / 2 } else { Duration::MAX };
            self.budget_available_at = now;
            for (caller, subscriber) in &mut self.subscribers {
                if !subscriber.is_congested
                    && subscriber.is_due(now, paced_interval, &self.partitions)
                {
                    frames.push((*caller, subscriber.build_frame(&self.partitions)));
                    subscriber.last_frame_at = Some(now);
                    self.budget_available_at += self.frame_cost;
                }
            }
            self.has_urgent_change = false;
            if is_paced_round {
                self.next_paced_round_at = now + interval;
            }
        }
        if self.has_urgent_change {
            self.budget_available_at
        } else {
            self.next_paced_round_at.max(self.budget_available_at)
        }
    }
}

#[cfg(test)]
mod tests;
