//! Chooses the replica that each partition's frontiers come from, and streams updates between nodes.
//!
//! A *feed* is a snapshot and then numbered updates. Its receiver renews it periodically, and opens
//! another after a gap, or when its upper stops advancing.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use super::FrontierUpdate;
use crate::Monotonic;

/// A replica whose upper is this far behind the timeline is stuck or catching up. An idle partition's
/// upper advances every 400 ms.
const MAX_LAG: Duration = Duration::from_millis(700);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const FEED_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a replica whose feed lagged is ranked below the others.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MirrorMessage {
    /// Opens or renews `feed`.
    Subscribe { partition: GroupId, feed: u64 },
    /// `stream` is the sender's number for one run of `sequence` from 0, which starts with a snapshot.
    Update { feed: u64, stream: u64, sequence: u64, update: Box<FrontierUpdate> },
}

impl MirrorMessage {
    pub fn is_deferrable(&self) -> bool {
        matches!(self, Self::Update { update, .. } if !update.is_urgent())
    }
}

/// A replica that could feed a partition.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub node: NodeId,
    /// How long after a follower has applied an entry its update would arrive.
    pub delay: Duration,
}

#[derive(Debug)]
struct Feed {
    node: NodeId,
    id: u64,
    stream: u64,
    /// 0 until the snapshot has arrived.
    next_sequence: u64,
    opened_at: Monotonic,
    renewed_at: Monotonic,
    table_upper: Timestamp,
}

#[derive(Debug)]
struct Subscription {
    feed: u64,
    stream: u64,
    next_sequence: u64,
    renewed_at: Monotonic,
}

#[derive(Debug)]
pub struct Mirror {
    node: NodeId,
    last_id: u64,
    feeds: BTreeMap<GroupId, Feed>,
    avoided_until: BTreeMap<(GroupId, NodeId), Monotonic>,
    /// The feeds that this node's replicas serve, its own included.
    subscriptions: BTreeMap<(GroupId, NodeId), Subscription>,
}

pub type Messages = Vec<(NodeId, MirrorMessage)>;

impl Mirror {
    /// `seed` must differ at every start of the process.
    pub fn new(node: NodeId, seed: u64) -> Self {
        let (feeds, avoided_until, subscriptions) = Default::default();
        Self { node, last_id: seed, feeds, avoided_until, subscriptions }
    }

    /// Opens, renews or replaces the feed of `partition`. `local_closed` is the closed timestamp of the
    /// local replica, and `candidates` are the reachable others.
    pub fn follow_partition(
        &mut self,
        (now, published): (Monotonic, Timestamp),
        partition: GroupId,
        local_closed: Option<Timestamp>,
        candidates: &[Candidate],
        messages: &mut Messages,
    ) {
        let is_lagging = |upper: Timestamp| upper + MAX_LAG < published;
        if let Some(feed) = self.feeds.get(&partition)
            && feed.node != self.node
            && now >= feed.opened_at + MAX_LAG
            && is_lagging(feed.table_upper)
        {
            self.avoided_until.insert((partition, feed.node), now + AVOIDANCE_PERIOD);
            self.feeds.remove(&partition);
        }
        let current = self.feeds.get(&partition).map(|feed| feed.node);
        let get_rank = |candidate: &&Candidate| {
            let avoided_until = self.avoided_until.get(&(partition, candidate.node));
            // A change costs a snapshot, so it must gain more than the measurements vary.
            let delay = match Some(candidate.node) == current {
                true => (candidate.delay * 3 / 4).saturating_sub(Duration::from_millis(1)),
                false => candidate.delay,
            };
            (avoided_until.filter(|until| now < **until), delay, candidate.node)
        };
        let remote = candidates.iter().min_by_key(get_rank).map(|candidate| candidate.node);
        let local = local_closed.filter(|closed| remote.is_none() || !is_lagging(*closed));
        let Some(node) = local.map(|_| self.node).or(remote) else { return };
        match self.feeds.get_mut(&partition).filter(|feed| feed.node == node) {
            Some(feed) if now < feed.renewed_at + RENEWAL_INTERVAL => {}
            Some(feed) => {
                feed.renewed_at = now;
                messages.push((node, MirrorMessage::Subscribe { partition, feed: feed.id }));
            }
            None => self.open_feed(now, partition, node, messages),
        }
    }

    fn open_feed(
        &mut self,
        now: Monotonic,
        partition: GroupId,
        node: NodeId,
        messages: &mut Messages,
    ) {
        self.last_id = self.last_id.wrapping_add(1);
        let (id, table_upper) = (self.last_id, Timestamp::MIN);
        let feed = Feed {
            node,
            id,
            stream: 0,
            next_sequence: 0,
            opened_at: now,
            renewed_at: now,
            table_upper,
        };
        self.feeds.insert(partition, feed);
        messages.push((node, MirrorMessage::Subscribe { partition, feed: id }));
    }

    /// Returns the update for the publisher, if `message` has one.
    pub fn handle_message(
        &mut self,
        now: Monotonic,
        from: NodeId,
        message: MirrorMessage,
        messages: &mut Messages,
    ) -> Option<FrontierUpdate> {
        match message {
            MirrorMessage::Subscribe { partition, feed } => {
                let known = self.subscriptions.get(&(partition, from)).filter(|it| it.feed == feed);
                let (stream, next_sequence) =
                    known.map_or((0, 0), |it| (it.stream, it.next_sequence));
                let subscription = Subscription { feed, stream, next_sequence, renewed_at: now };
                self.subscriptions.insert((partition, from), subscription);
                None
            }
            MirrorMessage::Update { feed: id, stream, sequence, update } => {
                let feed = self.feeds.get_mut(&update.partition).filter(|feed| feed.id == id)?;
                if sequence > 0 && (stream, sequence) != (feed.stream, feed.next_sequence) {
                    self.open_feed(now, update.partition, from, messages);
                    return None;
                }
                (feed.stream, feed.next_sequence, feed.table_upper) =
                    (stream, sequence + 1, update.table_upper);
                Some(*update)
            }
        }
    }

    /// Makes the subscribers of a replica whose state was replaced get a snapshot.
    pub fn restart_subscriptions(&mut self, partition: GroupId) {
        for (_, subscription) in self.subscriptions.range_mut(get_range(partition)) {
            subscription.next_sequence = 0;
        }
    }

    /// Sends `update` of a local replica to its subscribers, and a snapshot to the new ones.
    pub fn send_update(
        &mut self,
        partition: GroupId,
        update: Option<FrontierUpdate>,
        build_snapshot: impl Fn() -> FrontierUpdate,
        messages: &mut Messages,
    ) {
        for ((_, node), subscription) in self.subscriptions.range_mut(get_range(partition)) {
            if subscription.next_sequence == 0 {
                self.last_id = self.last_id.wrapping_add(1);
                subscription.stream = self.last_id;
            }
            let Subscription { feed, stream, next_sequence: sequence, .. } = *subscription;
            if let Some(update) =
                if sequence == 0 { Some(build_snapshot()) } else { update.clone() }
            {
                subscription.next_sequence += 1;
                messages.push((
                    *node,
                    MirrorMessage::Update { feed, stream, sequence, update: Box::new(update) },
                ));
            }
        }
    }

    pub fn expire_subscriptions(&mut self, now: Monotonic) {
        self.subscriptions.retain(|_, subscription| now < subscription.renewed_at + FEED_TIMEOUT);
        self.avoided_until.retain(|_, until| now < *until);
    }
}

fn get_range(partition: GroupId) -> std::ops::RangeInclusive<(GroupId, NodeId)> {
    (partition, NodeId(0))..=(partition, NodeId(u32::MAX))
}
