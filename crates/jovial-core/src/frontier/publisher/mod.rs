//! Turns the frontiers that a node mirrors into frames for its subscribers.
//!
//! A subscriber has a cursor into each partition's recent changes and no queue, so a congested one
//! costs nothing and gets the newest state when it drains. A commit on a subscribed table is pushed
//! at once, within a node-wide budget of frames per second. Everything else is paced.

mod partition;
mod subscriber;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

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
/// A frame that takes no packet and no system call of its own costs this fraction of one that does.
const RELAYED_COST_DIVISOR: u32 = 4;
/// Paced frames use at most this fraction of the budget.
const PACED_BUDGET_DIVISOR: u32 = 8;

/// The frontier publisher of one node.
#[derive(Debug)]
pub struct Publisher {
    /// The share of the budget that one frame uses.
    frame_cost: Duration,
    revision: u64,
    partitions: Partitions,
    subscribers: BTreeMap<Caller, Subscriber>,
    /// The number of `subscribers` that are not relayed.
    direct_subscriber_count: usize,
    has_urgent_change: bool,
    round_count: usize,
    budget_available_at: Monotonic,
    next_paced_round_at: Monotonic,
}

impl Publisher {
    /// Returns a publisher that sends at most `max_frames_per_sec` over all subscribers.
    pub fn new(max_frames_per_sec: u32) -> Self {
        Self {
            frame_cost: Duration::from_secs(1) / max_frames_per_sec.max(1),
            revision: 0,
            partitions: Partitions::default(),
            subscribers: BTreeMap::new(),
            direct_subscriber_count: 0,
            has_urgent_change: false,
            round_count: 0,
            budget_available_at: Monotonic::ZERO,
            next_paced_round_at: Monotonic::ZERO,
        }
    }

    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    /// Returns the number of subscribers whose frames each take a packet.
    pub fn direct_subscriber_count(&self) -> usize {
        self.direct_subscriber_count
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

    /// Starts a stream of frames for `caller`. With `is_relayed`, they use less of the budget.
    pub fn subscribe(
        &mut self,
        caller: Caller,
        is_relayed: bool,
        partitions: Vec<PartitionSubscription>,
        include_sinces: bool,
    ) {
        let cursors = partitions.into_iter().map(
            |PartitionSubscription { partition, version, collections }| {
                (
                    partition,
                    PartitionCursor::new(self.share_collections(partition, collections), version),
                )
            },
        );
        let subscriber = Subscriber::new(cursors.collect(), include_sinces, is_relayed);
        self.unsubscribe(caller);
        self.subscribers.insert(caller, subscriber);
        self.direct_subscriber_count += usize::from(!is_relayed);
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
        if let Some(subscriber) = self.subscribers.remove(&caller) {
            self.direct_subscriber_count -= usize::from(!subscriber.is_relayed);
        }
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

    /// Returns the time before which `poll` adds no frame, whatever changes.
    pub fn get_next_round_time(&self) -> Monotonic {
        self.budget_available_at
    }

    /// Adds the frames that are due to `frames`. Each must be delivered, or its connection closed.
    /// Returns the latest time for the next call.
    pub fn poll(&mut self, now: Monotonic, frames: &mut Vec<(Caller, FrontierFrame)>) -> Monotonic {
        let is_paced_round = now >= self.next_paced_round_at;
        if now >= self.budget_available_at && (self.has_urgent_change || is_paced_round) {
            let costs = [self.frame_cost, self.frame_cost / RELAYED_COST_DIVISOR];
            let relayed_count = self.subscribers.len() - self.direct_subscriber_count;
            let round_cost =
                costs[0] * self.direct_subscriber_count as u32 + costs[1] * relayed_count as u32;
            let interval =
                (round_cost * PACED_BUDGET_DIVISOR).clamp(MIN_PACED_INTERVAL, KEEPALIVE_INTERVAL);
            // Paced frames go out in rounds, so that they cost one wake-up and not one each.
            let paced_interval = if is_paced_round { interval / 2 } else { Duration::MAX };
            self.budget_available_at = now;
            let start = frames.len();
            for (caller, subscriber) in &mut self.subscribers {
                if !subscriber.is_congested
                    && subscriber.is_due(now, paced_interval, &self.partitions)
                {
                    frames.push((*caller, subscriber.build_frame(now, &self.partitions)));
                    self.budget_available_at += costs[usize::from(subscriber.is_relayed)];
                }
            }
            // Sending takes a while, so subscribers take turns to be last.
            self.round_count += 1;
            let offset = self.round_count.checked_rem(frames.len() - start).unwrap_or(0);
            frames[start..].rotate_left(offset);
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

fn get_caller_range(connection: ConnectionId) -> RangeInclusive<Caller> {
    Caller::new(connection, 0)..=Caller::new(connection, u64::MAX)
}

#[cfg(test)]
mod tests;
