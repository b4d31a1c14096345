//! The search for a group's leader. One task per group serves every waiting request, so that an
//! election costs a few small probes instead of a retry of each request.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jovial_proto::control::{AuthorityRequest, CatalogRequest, ControlRequest, MembershipFilter};
use jovial_proto::data::DataRequest;
use jovial_proto::{Rejection, Request};
use jovial_types::{ErrorKind, GroupId};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::router::Route;
use super::tunnel::TunnelHint;
use super::{Reply, Router};
use crate::backoff::Backoff;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(30);
/// Once a replica has answered, a round lasts this long, or a quarter of the time spent so far.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// If even the quickest replica is slow, the cause is load, to which probes must not add. So rounds
/// are this multiple of its latency apart, up to `MAX_PROBE_INTERVAL`. See journal/overload.md.
const INTERVAL_PER_LATENCY: u32 = 4;
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A search that takes longer suggests that the group has other replicas now.
const REFRESH_DELAY: Duration = Duration::from_millis(500);

pub(super) async fn probe_while_demanded(router: Arc<Router>, group: GroupId) {
    let backoff = Backoff::new(MIN_PROBE_INTERVAL);
    while router.confirm_probe_demand(group) {
        if backoff.elapsed() > REFRESH_DELAY {
            router.schedule_refresh();
        }
        let timeout = (backoff.elapsed() / 4).clamp(MIN_PROBE_TIMEOUT, MAX_PROBE_TIMEOUT);
        tokio::join!(probe_replicas(&router, group, timeout), backoff.wait());
    }
}

/// Runs one round, and waits until the replicas' latency allows the next.
async fn probe_replicas(router: &Arc<Router>, group: GroupId, timeout: Duration) {
    let (request, started_at) = (&build_probe(group), Instant::now());
    let mut replicas = router.list_replicas(group);
    if replicas.is_empty() {
        router.schedule_refresh();
    }
    replicas.retain(|(_, link)| link.ensure_ready() || !link.has_failed());
    let mut probes: FuturesUnordered<_> = replicas
        .iter()
        .map(|replica| async move {
            let reply = replica.1.exchange_once(request, MAX_PROBE_TIMEOUT).await.ok()?;
            Some(handle_reply(router, group, replica, reply))
        })
        .collect();
    let mut verdicts = probes.by_ref().filter_map(std::future::ready);
    let is_leader = verdicts.next().await;
    let interval = (started_at.elapsed() * INTERVAL_PER_LATENCY).min(MAX_PROBE_INTERVAL);
    if is_leader == Some(false) {
        let _ = timeout_at(started_at + timeout, verdicts.by_ref().any(std::future::ready)).await;
    }
    // A slow leader's answer still counts during the pause.
    let _ = timeout_at(started_at + interval, verdicts.count()).await;
    sleep_until(started_at + interval).await;
}

/// Updates the route of `group`. Returns whether the replica that sent `reply` leads it.
fn handle_reply(router: &Arc<Router>, group: GroupId, (node, link): &Route, reply: Reply) -> bool {
    match &reply {
        Ok(_) => router.set_leader(group, *node),
        &Err(Rejection::NotLeader { leader: Some(leader), .. }) => match router.get_link(leader) {
            None => router.schedule_refresh(),
            Some(leader_link) if leader_link.has_failed() => {
                let follower_address = link.address().into();
                leader_link.suggest_tunnel(TunnelHint { leader, follower_address });
            }
            Some(_) => router.set_leader(group, leader),
        },
        // The probe was refused before it reached the group. The waiting request learns more.
        Err(Rejection::Failed(error))
            if error.kind != ErrorKind::Unavailable
                && router.get_leader(group).is_none_or(|(_, link)| link.has_failed()) =>
        {
            router.set_leader(group, *node);
        }
        _ => {}
    }
    reply.is_ok()
}

/// Returns a query with an empty answer that only the leader of `group` serves.
fn build_probe(group: GroupId) -> Request {
    match group {
        GroupId::AUTHORITY => {
            Request::Control(ControlRequest::Authority(AuthorityRequest::WatchMembership {
                filter: MembershipFilter::default(),
                version: 0,
                max_wait: Duration::ZERO,
            }))
        }
        GroupId::CATALOG => {
            Request::Control(ControlRequest::Catalog(CatalogRequest::ResolveIds(Vec::new())))
        }
        partition => Request::Data(DataRequest::Describe {
            partition,
            collections: Vec::new(),
            catalog_version: 0,
            metadata_at: jovial_types::Timestamp::MAX,
        }),
    }
}
