//! Sends the updates of a node's replicas to the mirrors that subscribe to them, its own included.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_types::{GroupId, NodeId};

use super::{FeedRequest, FrontierUpdate, Messages, MirrorMessage, UpdateBatch};
use crate::Monotonic;

/// How long a subscription lasts without a renewal.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct ServedFeed {
    request: FeedRequest,
    needs_snapshot: bool,
}

#[derive(Debug)]
struct Subscription {
    stream: u64,
    next_sequence: u64,
    renewed_at: Monotonic,
    /// In order of partition.
    feeds: Vec<ServedFeed>,
}

impl Subscription {
    fn find_feed(&self, partition: GroupId) -> Option<&ServedFeed> {
        let index = self.feeds.binary_search_by_key(&partition, |feed| feed.request.partition);
        Some(&self.feeds[index.ok()?])
    }

    fn build_batch(&mut self, updates: Vec<Arc<FrontierUpdate>>) -> MirrorMessage {
        let (stream, sequence) = (self.stream, self.next_sequence);
        self.next_sequence += 1;
        MirrorMessage::Updates(UpdateBatch { stream, sequence, updates })
    }
}

/// One update in the forms that feeds without and with sinces get.
fn share_update(mut update: FrontierUpdate) -> [Arc<FrontierUpdate>; 2] {
    let sinces = update.sinces.take();
    let with_sinces = sinces.is_some().then(|| FrontierUpdate { sinces, ..update.clone() });
    let update = Arc::new(update);
    [update.clone(), with_sinces.map_or(update, Arc::new)]
}

#[derive(Debug, Default)]
pub struct FeedServer {
    last_stream: u64,
    subscriptions: BTreeMap<NodeId, Subscription>,
    /// A feed may have started to need a snapshot since the latest `send_snapshots`.
    has_new_feed: bool,
}

impl FeedServer {
    /// `seed` must differ at every start of the process.
    pub fn new(seed: u64) -> Self {
        Self { last_stream: seed, ..Self::default() }
    }

    /// Replaces the feeds of the mirror on `node`.
    pub fn subscribe(&mut self, now: Monotonic, node: NodeId, requests: Vec<FeedRequest>) {
        if requests.is_empty() {
            return drop(self.subscriptions.remove(&node));
        }
        let subscription = self.subscriptions.entry(node).or_insert_with(|| {
            self.last_stream = self.last_stream.wrapping_add(1);
            let stream = self.last_stream;
            Subscription { stream, next_sequence: 0, renewed_at: now, feeds: Vec::new() }
        });
        let build_feed = |request: FeedRequest| {
            let known = subscription.find_feed(request.partition);
            let needs_snapshot = known.is_none_or(|it| it.needs_snapshot || it.request != request);
            self.has_new_feed |= needs_snapshot;
            ServedFeed { request, needs_snapshot }
        };
        subscription.feeds = requests.into_iter().map(build_feed).collect();
        subscription.renewed_at = now;
    }

    pub fn expire_subscriptions(&mut self, now: Monotonic) {
        self.subscriptions.retain(|_, it| now < it.renewed_at + SUBSCRIPTION_TIMEOUT);
    }

    /// Makes the feeds of a replica whose state was replaced start with a snapshot again.
    pub fn restart_feeds(&mut self, partition: GroupId) {
        let feeds = self.subscriptions.values_mut().flat_map(|it| &mut it.feeds);
        for feed in feeds.filter(|feed| feed.request.partition == partition) {
            (feed.needs_snapshot, self.has_new_feed) = (true, true);
        }
    }

    /// Returns whether a feed of `partition` includes its sinces.
    pub fn serves_sinces(&self, partition: GroupId) -> bool {
        let mut feeds = self.subscriptions.values().filter_map(|it| it.find_feed(partition));
        feeds.any(|feed| feed.request.include_sinces)
    }

    /// Sends each mirror one batch with those of `updates` that its feeds need.
    pub fn send_updates(&mut self, updates: Vec<FrontierUpdate>, messages: &mut Messages) {
        if updates.is_empty() || self.subscriptions.is_empty() {
            return;
        }
        let updates = Vec::from_iter(updates.into_iter().map(share_update));
        for (node, subscription) in &mut self.subscriptions {
            let select_form = |forms: &[Arc<FrontierUpdate>; 2]| {
                let feed = subscription.find_feed(forms[0].partition)?;
                (!feed.needs_snapshot)
                    .then(|| forms[usize::from(feed.request.include_sinces)].clone())
            };
            let selected = Vec::from_iter(updates.iter().filter_map(select_form));
            if !selected.is_empty() {
                messages.push((*node, subscription.build_batch(selected)));
            }
        }
    }

    /// Starts the new feeds. Call it after `send_updates`, with the same state of the replicas.
    /// `build_snapshot` takes a partition and whether to include its sinces, and returns `None` if
    /// this node has no replica of it.
    pub fn send_snapshots(
        &mut self,
        build_snapshot: impl Fn(GroupId, bool) -> Option<FrontierUpdate>,
        messages: &mut Messages,
    ) {
        if !std::mem::take(&mut self.has_new_feed) {
            return;
        }
        let mut snapshots = BTreeMap::new();
        for (node, subscription) in &mut self.subscriptions {
            let mut started = Vec::new();
            for feed in subscription.feeds.iter_mut().filter(|feed| feed.needs_snapshot) {
                let FeedRequest { partition, include_sinces, .. } = feed.request;
                let snapshot = snapshots
                    .entry((partition, include_sinces))
                    .or_insert_with(|| build_snapshot(partition, include_sinces).map(Arc::new));
                feed.needs_snapshot = snapshot.is_none();
                started.extend(snapshot.clone());
            }
            // A batch for each, so that none waits for the transfer of the later ones.
            for snapshot in started {
                messages.push((*node, subscription.build_batch(vec![snapshot])));
            }
        }
    }
}
