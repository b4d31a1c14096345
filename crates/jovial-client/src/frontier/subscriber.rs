//! The task that keeps a watch subscribed.
//!
//! A watch has one subscription, on the best gateway. It moves when that node is no longer a near
//! gateway, and when a partition stops advancing there, since the node may be cut off from its leader.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jovial_proto::frontier::{FrontierRequest, ReplacedStream};
use jovial_proto::{Rejection, Response};
use jovial_types::NodeId;
use tokio::time::Instant;

use super::cache::Membership;
use super::{FrontierOptions, Shared};
use crate::Client;
use crate::backoff::{Backoff, add_jitter, is_transient};
use crate::client::Counters;
use crate::transport::{Gateway, Link, Reply, Subscription};

/// How often rejected subscriptions are repeated, and silent partitions looked for.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A partition that does not advance for this long is tried on another node. The timeout doubles
/// with each move that does not help, because the partition itself is then probably unavailable.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a node is avoided after a stall, once another one has shown progress.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(5);
/// After this many replacements without a frame, a subscription starts anew.
const MAX_REPLACED_COUNT: usize = 16;
const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(10);

pub(super) async fn run(client: Client, shared: Arc<Shared>, options: FrontierOptions) {
    let mut subscriber = Subscriber {
        client: &client,
        shared: &shared,
        options,
        current: None,
        stalls: Vec::new(),
        stall_timeout: MIN_STALL_TIMEOUT,
    };
    let subscribe = async {
        loop {
            let route_changed = client.router().wait_for_change();
            subscriber.reconcile();
            tokio::select! {
                () = route_changed => {}
                () = shared.membership_changed.notified() => {}
                () = tokio::time::sleep(add_jitter(CHECK_INTERVAL)) => {}
            }
        }
    };
    tokio::select! {
        () = subscribe => {}
        () = follow_departures(&client, &shared) => {}
    }
}

struct Subscriber<'a> {
    client: &'a Client,
    shared: &'a Arc<Shared>,
    options: FrontierOptions,
    current: Option<Stream>,
    /// The nodes on which a partition has stalled, each with the time, oldest first.
    stalls: Vec<(NodeId, Instant)>,
    stall_timeout: Duration,
}

struct Stream {
    node: NodeId,
    /// In order of partition.
    partitions: Arc<[Membership]>,
    subscription: Subscription,
    /// The subscriptions that `subscription` has replaced. Their frames are not repeated, so they are
    /// kept until its first one.
    replaced: Vec<Subscription>,
    has_frame: Arc<AtomicBool>,
    /// When the watch moved to `node`, or its set of partitions changed.
    started_at: Instant,
}

impl Stream {
    fn has_same<K: Eq>(&self, partitions: &[Membership], get_key: fn(&Membership) -> K) -> bool {
        self.partitions.iter().map(get_key).eq(partitions.iter().map(get_key))
    }
}

impl Subscriber<'_> {
    fn reconcile(&mut self) {
        let (partitions, advanced_at) = self.shared.cache.lock().list_partitions();
        let now = Instant::now();
        if partitions.is_empty() {
            self.current = None;
            return;
        }
        self.client.router().refresh_old_hints();
        if let Some(stream) = &mut self.current
            && !stream.has_same(&partitions, |it| it.partition)
        {
            stream.started_at = now;
        }
        let gateways = self.client.router().list_gateways();
        self.detect_stall(now, advanced_at.map(Instant::from_std), &gateways);
        let current_node = self.current.as_ref().map(|stream| stream.node);
        let get_cost = |gateway: &&Gateway| {
            let stall_index = self.stalls.iter().position(|(node, _)| *node == gateway.node);
            (stall_index, gateway.tier, Some(gateway.node) != current_node)
        };
        // A suspect node may resume, so its subscription stays until there is another gateway.
        let Some(Gateway { node, link, .. }) = gateways.iter().min_by_key(get_cost) else { return };
        let previous = self.current.take().filter(|stream| stream.node == *node);
        let started_at = previous.as_ref().map_or(now, |stream| stream.started_at);
        let mut previous = previous.filter(|stream| stream.subscription.is_open());
        if let Some(stream) = previous.as_mut().filter(|it| it.has_frame.load(Ordering::Relaxed)) {
            stream.replaced.clear();
        }
        self.current = match previous {
            Some(stream) if stream.has_same(&partitions, |it| (it.partition, it.generation)) => {
                Some(stream)
            }
            previous => {
                let previous = previous.filter(|it| it.replaced.len() < MAX_REPLACED_COUNT);
                self.subscribe((*node, link, started_at), partitions.into(), previous)
            }
        };
    }

    /// `advanced_at` is the time since which one of the partitions has not advanced.
    fn detect_stall(&mut self, now: Instant, advanced_at: Option<Instant>, gateways: &[Gateway]) {
        let Some(stream) = &mut self.current else { return };
        if advanced_at > Some(stream.started_at)
            && advanced_at > now.checked_sub(MIN_STALL_TIMEOUT / 2)
        {
            self.stall_timeout = MIN_STALL_TIMEOUT;
            self.stalls.retain(|(_, stalled_at)| now < *stalled_at + AVOIDANCE_PERIOD);
        } else if now
            >= stream.started_at.max(advanced_at.unwrap_or(stream.started_at)) + self.stall_timeout
        {
            self.stall_timeout = (self.stall_timeout * 2).min(MAX_STALL_TIMEOUT);
            self.stalls.retain(|(node, _)| *node != stream.node);
            self.stalls.push((stream.node, now));
            stream.started_at = now;
            gateways.iter().for_each(|gateway| gateway.link.check_service());
        }
    }

    /// Lists the collections of only those `partitions` that `previous` does not have as they are.
    fn subscribe(
        &self,
        (node, link, started_at): (NodeId, &Link, Instant),
        partitions: Arc<[Membership]>,
        previous: Option<Stream>,
    ) -> Option<Stream> {
        let previous_partitions = previous.as_ref().map_or(&[][..], |stream| &stream.partitions);
        let (retained, changed): (Vec<&Membership>, Vec<_>) =
            partitions.iter().partition(|it| previous_partitions.binary_search(it).is_ok());
        let cache = self.shared.cache.lock();
        let changed =
            changed.iter().map(|it| cache.build_subscription(it.partition, it.generation));
        // The watch has changed again, and has asked for another call.
        let Some(changed) = changed.collect() else { return previous };
        drop(cache);
        let include_sinces = self.options.include_sinces;
        let request = match &previous {
            None => FrontierRequest::Subscribe { partitions: changed, include_sinces },
            Some(stream) => {
                let retained_partitions = retained.iter().map(|it| it.partition).collect();
                let replaced =
                    ReplacedStream { subscription: stream.subscription.id(), retained_partitions };
                FrontierRequest::Resubscribe { partitions: changed, include_sinces, replaced }
            }
        };
        let (shared, counters) = (self.shared.clone(), self.client.shared.counters.clone());
        let has_frame = Arc::<AtomicBool>::default();
        let (handled_partitions, handled_frame) = (partitions.clone(), has_frame.clone());
        let subscription = link.subscribe(request, move |reply, frame_bytes| {
            count_frame(&counters, frame_bytes);
            // An accepted subscription ends the refusal of an earlier one.
            if !handled_frame.swap(true, Ordering::Relaxed) && reply.is_ok() {
                *shared.error.lock() = None;
            }
            handle_reply(&shared, &handled_partitions, reply);
        })?;
        let replaced =
            previous.into_iter().flat_map(|it| it.replaced.into_iter().chain([it.subscription]));
        let replaced = replaced.collect();
        Some(Stream { node, partitions, subscription, replaced, has_frame, started_at })
    }
}

fn count_frame(counters: &Counters, frame_bytes: usize) {
    counters.frontier_frames.fetch_add(1, Ordering::Relaxed);
    counters.frontier_bytes.fetch_add(frame_bytes as u64, Ordering::Relaxed);
}

fn handle_reply(shared: &Shared, partitions: &[Membership], reply: Reply) {
    match reply {
        Ok(Response::Frontier(frame)) if !frame.partitions.is_empty() => {
            let (mut cache, now) = (shared.cache.lock(), Instant::now().into_std());
            for frontier in &frame.partitions {
                if let Ok(index) =
                    partitions.binary_search_by_key(&frontier.partition, |it| it.partition)
                {
                    cache.apply_frontier(frontier, partitions[index].generation, now);
                }
                if !frontier.departed.is_empty() {
                    shared.departure.notify_one();
                }
            }
        }
        Err(Rejection::Failed(error)) if !is_transient(&error) => {
            *shared.error.lock() = Some(error)
        }
        _ => return,
    }
    shared.updated.notify_waiters();
}

/// Looks up the collections that their partitions no longer serve.
async fn follow_departures(client: &Client, shared: &Shared) {
    loop {
        shared.departure.notified().await;
        let backoff = Backoff::new(MIN_LOOKUP_DELAY);
        loop {
            let departed = shared.cache.lock().list_departed();
            if departed.is_empty() {
                break;
            }
            let tried: Vec<_> =
                departed.iter().map(|(collection, group)| (collection, *group)).collect();
            if let Ok(exists) = client.relocate_collections(&tried, client.get_deadline()).await {
                // A collection that is still placed where it departed from is being moved or
                // created. Subscribing again costs much more than a lookup, so that is done rarely.
                let is_overdue = backoff.elapsed() > CHECK_INTERVAL;
                let mut cache = shared.cache.lock();
                for ((collection, group), exists) in tried.into_iter().zip(exists) {
                    if is_overdue || !exists || collection.partition() != group {
                        cache.resolve_departure(collection.id(), exists);
                        shared.membership_changed.notify_one();
                    }
                }
                shared.updated.notify_waiters();
            }
            backoff.wait().await;
        }
    }
}
