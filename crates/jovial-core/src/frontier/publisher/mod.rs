//! Turns the frontiers that a node mirrors into frames for its subscribers.
//!
//! A subscriber has a cursor into each partition's recent changes and no queue, so a congested one
//! costs nothing and gets the newest state when it drains. A commit on a subscribed table is pushed
//! as soon as the [`LinkScheduler`] allows, and the frame is built only then. Everything else is paced.

mod partition;
mod subscriber;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use jovial_link::{LinkScheduler, WriteBudget, WriteClass};
use jovial_proto::frontier::{FrontierFrame, PartitionSubscription};
use jovial_types::{CollectionId, GroupId};

use self::partition::{Partitions, PublishedPartition};
use self::subscriber::{PartitionCursor, Subscriber};
use super::FrontierUpdate;
use crate::{Caller, ConnectionId, Monotonic};

/// The shortest interval between frames that announce no commit.
const MIN_PACED_INTERVAL: Duration = Duration::from_millis(50);
/// The longest interval between frames, so that a subscriber can detect a dead node.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);
/// Paced frames use at most this fraction of the budget.
const PACED_BUDGET_DIVISOR: u32 = 8;

/// The frontier publisher of one node.
#[derive(Debug)]
pub struct Publisher {
    scheduler: LinkScheduler<Caller>,
    revision: u64,
    partitions: Partitions,
    subscribers: BTreeMap<Caller, Subscriber>,
    has_urgent_change: bool,
    round_count: usize,
    next_paced_round_at: Monotonic,
}

impl Publisher {
    /// Returns a publisher whose frames each take one write of `budget`.
    pub fn new(budget: WriteBudget) -> Self {
        Self {
            scheduler: LinkScheduler::new(budget),
            revision: 0,
            partitions: Partitions::default(),
            subscribers: BTreeMap::new(),
            has_urgent_change: false,
            round_count: 0,
            next_paced_round_at: Monotonic::ZERO,
        }
    }

    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    pub fn apply_update(&mut self, update: FrontierUpdate) {
        self.revision += 1;
        self.has_urgent_change |= update.is_urgent();
        if update.is_snapshot {
            self.partitions.insert(update.partition, PublishedPartition::new(self.revision));
        }
        if let Some(partition) = self.partitions.get_mut(&update.partition) {
            partition.apply_update(self.revision, update);
        }
    }

    /// Starts a stream of frames for `caller`. It reports each of `masked_collections` as departed,
    /// even if a partition serves it.
    pub fn subscribe(
        &mut self,
        caller: Caller,
        partitions: Vec<PartitionSubscription>,
        include_sinces: bool,
        masked_collections: &BTreeSet<CollectionId>,
    ) {
        let cursors = partitions.into_iter().map(
            |PartitionSubscription { partition, version, collections }| {
                let (masked, collections) =
                    collections.into_iter().partition(|id| masked_collections.contains(id));
                let collections = self.share_collections(partition, collections);
                (partition, PartitionCursor::new(collections, masked, version))
            },
        );
        let subscriber = Subscriber::new(cursors.collect(), include_sinces);
        self.subscribers.insert(caller, subscriber);
        self.has_urgent_change = true;
    }

    /// Sorts `collections`. Subscribers with equal lists share one, which then stays in the CPU's cache.
    fn share_collections(
        &self,
        partition: GroupId,
        mut collections: Vec<CollectionId>,
    ) -> Arc<[CollectionId]> {
        collections.sort_unstable();
        collections.dedup();
        let mut lists = self
            .subscribers
            .values()
            .filter_map(|subscriber| subscriber.get_collections(partition));
        lists.find(|list| ***list == *collections).cloned().unwrap_or_else(|| collections.into())
    }

    /// Ends the stream that `subscribe` started for `caller`.
    pub fn unsubscribe(&mut self, caller: Caller) {
        self.subscribers.remove(&caller);
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        while let Some((&caller, _)) = self.subscribers.range(get_caller_range(connection)).next() {
            self.unsubscribe(caller);
        }
    }

    /// Stops or resumes frames to a connection whose send buffer is full.
    pub fn set_congested(&mut self, connection: ConnectionId, is_congested: bool) {
        for (_, subscriber) in self.subscribers.range_mut(get_caller_range(connection)) {
            subscriber.is_congested = is_congested;
        }
        self.has_urgent_change |= !is_congested;
    }

    /// Returns whether every subscriber awaits a write, so that no update makes a frame due sooner.
    pub fn is_saturated(&self) -> bool {
        self.scheduler.pending_count() >= self.subscribers.len().max(1)
    }

    /// Adds the frames that are due to `frames`. Each must be delivered, or its connection closed.
    /// Returns the latest time for the next call.
    pub fn poll(&mut self, now: Monotonic, frames: &mut Vec<(Caller, FrontierFrame)>) -> Monotonic {
        let is_paced_round = now >= self.next_paced_round_at;
        if std::mem::take(&mut self.has_urgent_change) || is_paced_round {
            self.schedule_frames(now, is_paced_round);
        }
        let start = frames.len();
        while let Some(caller) = self.scheduler.pop_due(now) {
            if let Some(subscriber) =
                self.subscribers.get_mut(&caller).filter(|it| !it.is_congested)
            {
                frames.push((caller, subscriber.build_frame(now, &self.partitions)));
            }
        }
        // Sending takes a while, so subscribers take turns to be last.
        self.round_count += usize::from(frames.len() > start);
        let offset = self.round_count.checked_rem(frames.len() - start).unwrap_or(0);
        frames[start..].rotate_left(offset);
        self.scheduler.get_deadline().unwrap_or(Monotonic::MAX).min(self.next_paced_round_at)
    }

    /// Paced frames go out in rounds, so that they cost one wake-up and not one each.
    fn schedule_frames(&mut self, now: Monotonic, is_paced_round: bool) {
        let mut paced_interval = Duration::MAX;
        if is_paced_round {
            let round_cost = self.scheduler.budget().write_cost() * self.subscribers.len() as u32;
            let interval =
                (round_cost * PACED_BUDGET_DIVISOR).clamp(MIN_PACED_INTERVAL, KEEPALIVE_INTERVAL);
            (paced_interval, self.next_paced_round_at) = (interval / 2, now + interval);
        }
        for (caller, subscriber) in &mut self.subscribers {
            if !subscriber.is_congested
                && !self.scheduler.is_pending(*caller)
                && subscriber.is_due(now, paced_interval, &self.partitions)
            {
                self.scheduler.schedule_write(now, *caller, WriteClass::Client);
            }
        }
    }
}

fn get_caller_range(connection: ConnectionId) -> RangeInclusive<Caller> {
    Caller::new(connection, 0)..=Caller::new(connection, u64::MAX)
}

#[cfg(test)]
mod tests;
