//! The task that keeps a watch subscribed.
//!
//! It subscribes to a partition on every replica, so a new leader's first frame needs no request, and
//! no failure has to be detected first. The leader sends the state, and any replica may push commits.

use std::collections::BTreeMap;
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
use crate::transport::{Link, Reply, Subscription};

/// How often rejected subscriptions are repeated, and silent partitions looked for.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A partition that is silent for this long may have replicas that the client does not know.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
const REPLICA_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(10);

/// The partitions of one subscription, sorted, each with its generation.
type Generations = Vec<(GroupId, u64)>;

pub(super) async fn run(client: Client, shared: Arc<Shared>, options: FrontierOptions) {
    let mut subscriber = Subscriber {
        client: &client,
        shared: &shared,
        options,
        subscriptions: BTreeMap::new(),
        probe_demands: Vec::new(),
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
    subscriptions: BTreeMap<NodeId, (Generations, Subscription)>,
    /// For the silent partitions whose leader may need a tunnel, which a probe finds out.
    probe_demands: Vec<Arc<()>>,
}

impl Subscriber<'_> {
    fn reconcile(&mut self) {
        let router = self.client.router();
        router.schedule_refresh_after(REPLICA_REFRESH_INTERVAL);
        let partitions = self.shared.cache.lock().list_partitions();
        let mut desired = BTreeMap::<NodeId, (Arc<Link>, Generations)>::new();
        self.probe_demands.clear();
        for (group, generation, received_at) in partitions {
            if received_at.is_none_or(|received_at| {
                Instant::from_std(received_at).elapsed() > SILENCE_TIMEOUT
            }) {
                router.schedule_refresh();
                if router.list_replicas(group).iter().any(|(_, link)| link.has_failed()) {
                    self.probe_demands.push(router.demand_probes(group));
                }
            }
            for (node, link) in router.list_replicas(group) {
                desired.entry(node).or_insert((link, Vec::new())).1.push((group, generation));
            }
        }
        self.subscriptions.retain(|node, (generations, subscription)| {
            subscription.is_open()
                && desired.get(node).is_some_and(|(_, desired)| desired == generations)
        });
        for (node, (link, generations)) in desired {
            if !self.subscriptions.contains_key(&node)
                && link.ensure_ready()
                && let Some(subscription) = self.subscribe(&link, generations.clone())
            {
                self.subscriptions.insert(node, (generations, subscription));
            }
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
