//! The task that keeps a watch subscribed.
//!
//! A watch has one subscription, on the best gateway. It moves when that node is no longer a near
//! gateway, and when a partition stops advancing there, since the node may be cut off from its leader.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use jovial_proto::frontier::FrontierRequest;
use jovial_proto::{Rejection, Response};
use jovial_types::{GroupId, NodeId};
use tokio::time::Instant;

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
const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(10);

/// The partitions of one subscription, sorted, each with its generation.
type Generations = Vec<(GroupId, u64)>;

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
    generations: Generations,
    subscription: Subscription,
    /// When the watch moved to `node`, or its set of partitions changed.
    started_at: Instant,
}

impl Subscriber<'_> {
    fn reconcile(&mut self) {
        let (partitions, now) = (self.shared.cache.lock().list_partitions(), Instant::now());
        let generations: Generations =
            partitions.iter().map(|(group, generation, _)| (*group, *generation)).collect();
        let Some(advanced_at) = partitions.iter().map(|(.., advanced_at)| *advanced_at).min()
        else {
            self.current = None;
            return;
        };
        self.client.router().refresh_old_hints();
        if let Some(stream) = &mut self.current
            && !stream.generations.iter().map(|it| it.0).eq(generations.iter().map(|it| it.0))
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
        self.current = previous
            .filter(|stream| stream.subscription.is_open() && stream.generations == generations)
            .or_else(|| {
                let subscription = self.subscribe(link, generations.clone())?;
                Some(Stream { node: *node, generations, subscription, started_at })
            });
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

    fn subscribe(&self, link: &Link, generations: Generations) -> Option<Subscription> {
        let partitions = {
            let cache = self.shared.cache.lock();
            let partitions = generations
                .iter()
                .map(|(group, generation)| cache.build_subscription(*group, *generation));
            partitions.collect::<Option<_>>()?
        };
        let request =
            FrontierRequest::Subscribe { partitions, include_sinces: self.options.include_sinces };
        let (shared, counters) = (self.shared.clone(), self.client.shared.counters.clone());
        link.subscribe(request, move |reply, frame_bytes| {
            count_frame(&counters, frame_bytes);
            handle_reply(&shared, &generations, reply);
        })
    }
}

fn count_frame(counters: &Counters, frame_bytes: usize) {
    counters.frontier_frames.fetch_add(1, Ordering::Relaxed);
    counters.frontier_bytes.fetch_add(frame_bytes as u64, Ordering::Relaxed);
}

fn handle_reply(shared: &Shared, generations: &Generations, reply: Reply) {
    match reply {
        Ok(Response::Frontier(frame)) if !frame.partitions.is_empty() => {
            let (mut cache, now) = (shared.cache.lock(), Instant::now().into_std());
            for frontier in &frame.partitions {
                if let Ok(index) =
                    generations.binary_search_by_key(&frontier.partition, |(group, _)| *group)
                {
                    cache.apply_frontier(frontier, generations[index].1, now);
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
