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

use super::Router;
use super::tunnel::TunnelHint;
use crate::backoff::Backoff;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(30);
/// A round waits this long for a replica, or for a quarter of the time spent so far.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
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

async fn probe_replicas(router: &Arc<Router>, group: GroupId, timeout: Duration) {
    let request = &build_probe(group);
    let mut replicas = router.list_replicas(group);
    if replicas.is_empty() {
        router.schedule_refresh();
    }
    replicas.retain(|(_, link)| link.ensure_ready() || !link.has_failed());
    let mut probes: FuturesUnordered<_> = replicas
        .iter()
        .map(|(node, link)| async move {
            (*node, link.address(), link.exchange_once(request, timeout).await)
        })
        .collect();
    while let Some((node, address, reply)) = probes.next().await {
        match reply {
            Ok(Ok(_)) => return router.set_leader(group, node),
            Ok(Err(Rejection::NotLeader { leader: Some(leader), .. })) => {
                match router.get_link(leader) {
                    None => router.schedule_refresh(),
                    Some(link) if link.has_failed() => {
                        link.suggest_tunnel(TunnelHint {
                            leader,
                            follower_address: address.into(),
                        });
                    }
                    Some(_) => router.set_leader(group, leader),
                }
            }
            // The probe was refused before it reached the group. The waiting request learns more.
            Ok(Err(Rejection::Failed(error)))
                if error.kind != ErrorKind::Unavailable
                    && router.get_leader(group).is_none_or(|(_, link)| link.has_failed()) =>
            {
                router.set_leader(group, node);
            }
            _ => {}
        }
    }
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
        }),
    }
}
