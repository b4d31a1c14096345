//! Chooses the replica that feeds each demanded partition, and passes on the updates that continue a
//! snapshot without a gap.
//!
//! A feed that works is replaced only once its *successor* has delivered a snapshot that is as current.
//! So a replica that is still copying the partition never interrupts the updates.

use std::collections::btree_map::Entry;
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
/// How far the snapshot of a successor may be behind the feed that it replaces.
const MAX_SUCCESSOR_LAG: Duration = Duration::from_millis(50);
/// The wait for that snapshot, and how long its replica is ranked below the others if it fails.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(1);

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

    /// Returns whether the topology places no replica of `partition` on this node.
    fn is_local_leaving(&self, partition: GroupId) -> bool;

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
    /// Set from a gap until the next request for a snapshot, or its arrival. For a successor, set if
    /// its snapshot was behind.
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
    /// Has only partitions of `feeds`, each from another node than there.
    successors: BTreeMap<GroupId, Feed>,
    /// That of the latest comparison of all feeds with the other replicas.
    topology_version: u64,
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
        for feeds in [&mut self.feeds, &mut self.successors] {
            self.changed_nodes.extend(feeds.extract_if(.., is_changed).map(|(_, feed)| feed.node));
        }
        self.demand = demand;
    }

    /// Has the next `follow_partitions` compare all feeds with the other replicas, if `version` is new.
    pub fn follow_topology(&mut self, version: u64) {
        if std::mem::replace(&mut self.topology_version, version) != version {
            self.next_renewal_at = Monotonic::ZERO;
        }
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
        let unsettled = self.demand.iter().filter_map(|(id, demand)| {
            let is_working = self.feeds.get(id).is_some_and(is_working);
            (is_renewal_due || !is_working || self.successors.contains_key(id))
                .then_some((*id, *demand, is_working))
        });
        for (partition, demand, is_working) in Vec::from_iter(unsettled) {
            self.follow_partition((now, published), (partition, demand), is_working, replicas);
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
        is_working: bool,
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
        if let Some(successor) = self.successors.remove(&partition) {
            if successor.is_interrupted || now >= successor.opened_at + SUCCESSOR_TIMEOUT {
                self.avoided_until.insert((partition, successor.node), now + SUCCESSOR_TIMEOUT);
            } else if is_working {
                self.successors.insert(partition, successor);
                return;
            }
            self.changed_nodes.insert(successor.node);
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
        let is_local_usable = |closed: &Timestamp| {
            !is_lagging(*closed)
                && !replicas.is_local_leaving(partition)
                && !self.avoided_until.contains_key(&(partition, self.node))
        };
        let local = replicas.get_local_closed(partition);
        let local = local.filter(|closed| remote.is_none() || is_local_usable(closed));
        let best = local.map(|_| self.node).or(remote.map(|candidate| candidate.node));
        if let Some(node) = best.filter(|_| best != current) {
            let feed = self.open_feed(now, (partition, demand.include_sinces), node);
            if is_working {
                self.successors.insert(partition, feed);
            } else {
                self.changed_nodes.extend(current);
                self.feeds.insert(partition, feed);
            }
        }
    }

    fn open_feed(
        &mut self,
        now: Monotonic,
        (partition, include_sinces): (GroupId, bool),
        node: NodeId,
    ) -> Feed {
        self.last_feed_id = self.last_feed_id.wrapping_add(1);
        self.changed_nodes.insert(node);
        Feed {
            node,
            request: FeedRequest { partition, id: self.last_feed_id, include_sinces },
            opened_at: now,
            is_continuous: false,
            table_upper: Timestamp::MIN,
            is_interrupted: false,
            next_request_at: now,
        }
    }

    /// Replaces the feed of the partition of `snapshot` if `from` is its successor, and is current.
    fn review_successor(&mut self, from: NodeId, snapshot: &FrontierUpdate) {
        let partition = snapshot.partition;
        let (Entry::Occupied(mut successor), Some(feed)) =
            (self.successors.entry(partition), self.feeds.get_mut(&partition))
        else {
            return;
        };
        if successor.get().node != from {
            return;
        }
        if snapshot.table_upper + MAX_SUCCESSOR_LAG >= feed.table_upper {
            self.changed_nodes.insert(std::mem::replace(feed, successor.remove()).node);
        } else {
            successor.get_mut().is_interrupted = true;
        }
    }

    /// Sends their feeds to `changed_nodes`, and if `is_renewal_due` to the other nodes that have any.
    fn send_subscriptions(&mut self, is_renewal_due: bool, messages: &mut Messages) {
        if self.changed_nodes.is_empty() && !is_renewal_due {
            return;
        }
        let changed_nodes = std::mem::take(&mut self.changed_nodes);
        let mut requests = BTreeMap::from_iter(changed_nodes.iter().map(|it| (*it, Vec::new())));
        for feed in self.feeds.values().chain(self.successors.values()) {
            requests.entry(feed.node).or_default().push(feed.request);
        }
        if is_renewal_due {
            self.expected_batches.retain(|node, _| requests.contains_key(node));
        }
        for (node, mut feeds) in requests {
            feeds.sort_unstable_by_key(|feed| feed.partition);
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
            if update.is_snapshot {
                self.review_successor(from, &update);
            }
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
