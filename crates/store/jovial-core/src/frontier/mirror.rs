//! Chooses the replica that feeds each demanded partition, and passes on the updates that continue a
//! snapshot without a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jovial_types::{GroupId, NodeId, Timestamp};

use super::{
    FeedRequest, FeedServer, FrontierDemand, FrontierUpdate, Messages, MirrorMessage,
    PartitionDemand, UpdateBatch,
};
use crate::Monotonic;

/// A replica whose upper is this far behind the timeline is stuck or catching up. An idle partition's
/// upper advances every 400 ms.
const MAX_LAG: Duration = Duration::from_millis(700);
/// How often subscriptions are renewed, and working feeds compared with the other replicas.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a replica whose feed lagged is ranked below the others.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);

/// A replica that could feed a partition.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub node: NodeId,
    /// How long after a follower has applied an entry its update would arrive.
    pub delay: Duration,
}

/// What a node knows of the partitions' replicas.
pub trait ReplicaDirectory {
    /// Returns the closed timestamp of the local replica of `partition`.
    fn get_local_closed(&self, partition: GroupId) -> Option<Timestamp>;

    /// Lists the reachable replicas of `partition` on other nodes.
    fn list_candidates(&self, partition: GroupId) -> Vec<Candidate>;

    fn is_node_reachable(&self, node: NodeId) -> bool;
}

#[derive(Debug)]
struct Feed {
    node: NodeId,
    request: FeedRequest,
    opened_at: Monotonic,
    /// A snapshot has arrived, and every batch since then.
    is_continuous: bool,
    table_upper: Timestamp,
    /// Set from a gap until the next request for a snapshot, or its arrival.
    is_interrupted: bool,
    /// Batches that are reordered keep making gaps, so an interrupted feed is requested again at most
    /// once per `RENEWAL_INTERVAL`.
    next_request_at: Monotonic,
}

#[derive(Debug, Default)]
pub struct Mirror {
    /// The other end: the feeds that this node serves.
    pub server: FeedServer,
    node: NodeId,
    last_feed_id: u64,
    demand: FrontierDemand,
    /// Has only partitions of `demand`.
    feeds: BTreeMap<GroupId, Feed>,
    /// The stream and the sequence of the next batch from each node.
    expected_batches: BTreeMap<NodeId, (u64, u64)>,
    /// The nodes that have not been sent their current feeds.
    changed_nodes: BTreeSet<NodeId>,
    avoided_until: BTreeMap<(GroupId, NodeId), Monotonic>,
    next_renewal_at: Monotonic,
}

impl Mirror {
    /// `seed` must differ at every start of the process.
    pub fn new(node: NodeId, seed: u64) -> Self {
        Self { server: FeedServer::new(seed), node, last_feed_id: seed, ..Self::default() }
    }

    /// Makes the subscribers of a replica whose state was replaced get a snapshot.
    pub fn restart_subscriptions(&mut self, partition: GroupId) {
        self.server.restart_feeds(partition);
    }

    /// Closes the feeds whose demand has changed. `follow_partitions` opens the new ones.
    pub fn set_demand(&mut self, demand: FrontierDemand) {
        let is_changed = |id: &GroupId, _: &mut Feed| demand.get(id) != self.demand.get(id);
        let closed = self.feeds.extract_if(.., is_changed);
        self.changed_nodes.extend(closed.map(|(_, feed)| feed.node));
        self.demand = demand;
    }

    /// Opens, replaces and renews feeds.
    pub fn follow_partitions(
        &mut self,
        (now, published): (Monotonic, Timestamp),
        replicas: &impl ReplicaDirectory,
        messages: &mut Messages,
    ) {
        let is_renewal_due = now >= self.next_renewal_at;
        if is_renewal_due {
            self.next_renewal_at = now + RENEWAL_INTERVAL;
            self.avoided_until.retain(|_, until| now < *until);
        }
        let is_working = |feed: &Feed| {
            feed.table_upper + MAX_LAG >= published && replicas.is_node_reachable(feed.node)
        };
        let unsettled = self.demand.iter().filter(|(partition, _)| {
            is_renewal_due || !self.feeds.get(partition).is_some_and(is_working)
        });
        for (partition, demand) in Vec::from_iter(unsettled.map(|(id, demand)| (*id, *demand))) {
            self.follow_partition((now, published), (partition, demand), replicas);
        }
        for feed in self.feeds.values_mut() {
            if feed.is_interrupted && now >= feed.next_request_at {
                self.last_feed_id = self.last_feed_id.wrapping_add(1);
                (feed.request.id, feed.is_interrupted) = (self.last_feed_id, false);
                feed.next_request_at = now + RENEWAL_INTERVAL;
                self.changed_nodes.insert(feed.node);
            }
        }
        self.send_subscriptions(is_renewal_due, messages);
    }

    fn follow_partition(
        &mut self,
        (now, published): (Monotonic, Timestamp),
        (partition, demand): (GroupId, PartitionDemand),
        replicas: &impl ReplicaDirectory,
    ) {
        let is_lagging = |upper: Timestamp| upper + MAX_LAG < published;
        if let Some(feed) = self.feeds.get(&partition)
            && feed.node != self.node
            && now >= feed.opened_at + MAX_LAG
            && is_lagging(feed.table_upper)
        {
            self.avoided_until.insert((partition, feed.node), now + AVOIDANCE_PERIOD);
            self.changed_nodes.insert(feed.node);
            self.feeds.remove(&partition);
        }
        let current = self.feeds.get(&partition).map(|feed| feed.node);
        let get_rank = |candidate: &Candidate| {
            let avoided_until = self.avoided_until.get(&(partition, candidate.node));
            // A change costs a snapshot, so it must gain more than the measurements vary.
            let delay = match Some(candidate.node) == current {
                true => (candidate.delay * 3 / 4).saturating_sub(Duration::from_millis(1)),
                false => candidate.delay,
            };
            (avoided_until.copied(), delay, candidate.node)
        };
        let remote = replicas.list_candidates(partition).into_iter().min_by_key(get_rank);
        let local_closed = replicas.get_local_closed(partition);
        let local = local_closed.filter(|closed| remote.is_none() || !is_lagging(*closed));
        let best = local.map(|_| self.node).or(remote.map(|candidate| candidate.node));
        if let Some(node) = best.filter(|_| best != current) {
            self.changed_nodes.extend(current);
            self.open_feed(now, (partition, demand.include_sinces), node);
        }
    }

    fn open_feed(
        &mut self,
        now: Monotonic,
        (partition, include_sinces): (GroupId, bool),
        node: NodeId,
    ) {
        self.last_feed_id = self.last_feed_id.wrapping_add(1);
        let request = FeedRequest { partition, id: self.last_feed_id, include_sinces };
        let feed = Feed {
            node,
            request,
            opened_at: now,
            is_continuous: false,
            table_upper: Timestamp::MIN,
            is_interrupted: false,
            next_request_at: now,
        };
        self.feeds.insert(partition, feed);
        self.changed_nodes.insert(node);
    }

    /// Sends their feeds to `changed_nodes`, and if `is_renewal_due` to the other nodes that have any.
    fn send_subscriptions(&mut self, is_renewal_due: bool, messages: &mut Messages) {
        if self.changed_nodes.is_empty() && !is_renewal_due {
            return;
        }
        let changed_nodes = std::mem::take(&mut self.changed_nodes);
        let mut requests = BTreeMap::from_iter(changed_nodes.iter().map(|it| (*it, Vec::new())));
        for feed in self.feeds.values() {
            requests.entry(feed.node).or_default().push(feed.request);
        }
        if is_renewal_due {
            self.expected_batches.retain(|node, _| requests.contains_key(node));
        }
        for (node, feeds) in requests {
            let is_renewal = !changed_nodes.contains(&node);
            if is_renewal_due || !is_renewal {
                messages.push((node, MirrorMessage::Subscribe { feeds, is_renewal }));
            }
        }
    }

    /// Passes the updates of `batch` that the publisher may apply to `handle_update`.
    pub fn handle_batch(
        &mut self,
        from: NodeId,
        batch: UpdateBatch,
        mut handle_update: impl FnMut(FrontierUpdate),
    ) {
        let UpdateBatch { stream, sequence, updates } = batch;
        let expected = self.expected_batches.insert(from, (stream, sequence.wrapping_add(1)));
        // A new stream sends a snapshot of each feed by itself.
        if expected != Some((stream, sequence)) && sequence > 0 {
            for feed in self.feeds.values_mut().filter(|feed| feed.node == from) {
                (feed.is_continuous, feed.is_interrupted) = (false, true);
            }
        }
        for update in updates {
            if let Some(feed) = self.feeds.get_mut(&update.partition)
                && feed.node == from
                && (feed.is_continuous || update.is_snapshot)
            {
                (feed.is_continuous, feed.is_interrupted) = (true, false);
                feed.table_upper = update.table_upper;
                handle_update(Arc::unwrap_or_clone(update));
            }
        }
    }
}
