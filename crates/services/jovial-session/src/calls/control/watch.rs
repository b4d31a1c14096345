//! `WatchMembership`, `WatchCatalog` and `WatchFrontiers`.

use std::sync::Arc;
use std::time::Duration;

use jovial_api as api;
use jovial_client::{
    Client, Collection, Error, ErrorKind, FrontierOptions, FrontierWatch, Member, MemberFilter,
    MembershipFilter, Result,
};

use crate::access::Caller;
use crate::budget::{Budget, Permit};
use crate::calls::catalog::to_api_kind;
use crate::calls::stream::ResponseSender;
use crate::calls::{ResponseStream, check_entry_count};
use crate::limits::{MAX_CHANGED_COLLECTIONS, TARGET_OVERHEAD_BYTES};
use crate::session::{Session, run_under_lease};

const DEFAULT_FRONTIER_INTERVAL_MS: u32 = 50;
const MAX_FRONTIER_INTERVAL_MS: u32 = 10_000;
const DROP_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const COLLECTIONS_PER_DROP_CHECK: usize = 1000;
/// The memory of what is watched: in the library's state, in the last state and in a message.
pub(super) const WATCHED_ENTRY_BYTES: usize = 3 * TARGET_OVERHEAD_BYTES;

/// The memory of a watch whose size is known only from its results.
struct WatchMemory {
    budget: Arc<Budget>,
    permit: Option<Permit>,
}

impl WatchMemory {
    fn set_entry_count(&mut self, caller: &Caller, entry_count: usize) -> Result<()> {
        self.permit = None;
        self.permit = Some(self.budget.take_units(caller, entry_count * WATCHED_ENTRY_BYTES)?);
        Ok(())
    }
}

impl Session {
    pub async fn watch_membership(
        &self,
        caller: &Caller,
        request: api::WatchMembershipRequest,
    ) -> Result<ResponseStream<api::WatchMembershipResponse>> {
        caller.authorize_cluster(request.cluster.as_deref())?;
        let has_members = caller.tenant().is_none() || request.cluster.is_some();
        let mut watch = self.client.watch_filtered_membership(MembershipFilter {
            members: has_members.then_some(MemberFilter { kind: None, cluster: request.cluster }),
            role_prefix: Some(caller.get_tenant_prefix().unwrap_or_default()),
        });
        let (permit, lease) = (self.streams.take_units(caller, 1)?, self.get_lease().await?);
        let mut memory = WatchMemory { budget: self.read_state.clone(), permit: None };
        Ok(self.spawn_stream(caller, permit, async move |sender| {
            loop {
                let membership = run_under_lease(&lease, watch.next_membership()).await?;
                let entry_count = membership.members.len() + membership.leaders.len();
                memory.set_entry_count(&sender.caller, entry_count)?;
                let leaders = membership.leaders.into_iter().map(|leader| api::Leader {
                    role: leader.role,
                    epoch: leader.epoch.0,
                    member: Some(to_api_member(leader.member)),
                    standby_count: leader.standby_count,
                });
                let members = membership.members.into_iter().map(to_api_member).collect();
                let leaders = leaders.collect();
                sender.send_message(api::WatchMembershipResponse { members, leaders }).await?;
            }
        }))
    }

    pub async fn watch_catalog(
        &self,
        caller: &Caller,
        request: api::WatchCatalogRequest,
    ) -> Result<ResponseStream<api::WatchCatalogResponse>> {
        let mut watch = self.client.watch_catalog(caller.authorize_listing(&request.tenant)?);
        let (permit, lease) = (self.streams.take_units(caller, 1)?, self.get_lease().await?);
        let mut memory = WatchMemory { budget: self.read_state.clone(), permit: None };
        // The first change is a listing.
        let _slot = self.listing_slots.wait_for_slot(caller, self.client.timeout()).await?;
        let mut change = run_under_lease(&lease, watch.next_change()).await?;
        let mut entry_count = change.created.len();
        memory.set_entry_count(caller, entry_count)?;
        Ok(self.spawn_stream(caller, permit, async move |sender| {
            let is_visible =
                |it: &Collection| sender.caller.authorize_collection(it.name()).is_ok();
            let mut is_first = true;
            loop {
                let created = change.created.into_iter().filter(is_visible);
                let created = Vec::from_iter(created.map(|collection| api::CreatedCollection {
                    name: collection.name().to_owned(),
                    kind: to_api_kind(collection.kind()),
                    collection_id: collection.id().0,
                }));
                let dropped = change.dropped.into_iter().filter(is_visible);
                let dropped =
                    Vec::from_iter(dropped.map(|collection| collection.name().to_owned()));
                if std::mem::take(&mut is_first) || created.len() + dropped.len() > 0 {
                    sender.send_message(api::WatchCatalogResponse { created, dropped }).await?;
                }
                change = run_under_lease(&lease, watch.next_change()).await?;
                entry_count =
                    (entry_count + change.created.len()).saturating_sub(change.dropped.len());
                memory.set_entry_count(&sender.caller, entry_count)?;
            }
        }))
    }

    pub async fn watch_frontiers(
        &self,
        caller: &Caller,
        request: api::WatchFrontiersRequest,
    ) -> Result<ResponseStream<api::WatchFrontiersResponse>> {
        let api::WatchFrontiersRequest { collections: names, interval_ms } = request;
        check_entry_count("collections", names.len(), MAX_CHANGED_COLLECTIONS)?;
        let interval_ms = interval_ms.unwrap_or(DEFAULT_FRONTIER_INTERVAL_MS);
        if interval_ms > MAX_FRONTIER_INTERVAL_MS {
            return Err(Error::invalid(format!(
                "interval_ms is too large: interval_ms={interval_ms}, limit={MAX_FRONTIER_INTERVAL_MS}"
            )));
        }
        let memory = self.read_state.take_units(caller, WATCHED_ENTRY_BYTES * names.len())?;
        let (permit, lease) = (self.streams.take_units(caller, 1)?, self.get_lease().await?);
        let collections = self.resolve_current_collections(caller, &names).await?;
        let options = FrontierOptions { include_sinces: true };
        let watch = self.client.watch_frontiers(&collections, options);
        let descriptions = self.client.describe_collections(&collections).await?;
        let first = api::WatchFrontiersResponse {
            indexes: (0..).take(descriptions.len()).collect(),
            sinces: descriptions.iter().map(|it| it.since.0).collect(),
            uppers: descriptions.iter().map(|it| it.upper.0).collect(),
            history_versions: descriptions.iter().map(|it| it.history_version).collect(),
        };
        let interval = Duration::from_millis(interval_ms.into());
        Ok(self.spawn_stream(caller, permit, async move |sender| {
            let _memory = memory;
            let forward = forward_frontiers(&watch, &collections, first, interval, &sender);
            tokio::select! {
                result = run_under_lease(&lease, forward) => result,
                error = wait_for_drop(lease.client(), &collections) => Err(error),
            }
        }))
    }
}

/// Sends `message`, which has every frontier, and then those that rise.
async fn forward_frontiers(
    watch: &FrontierWatch,
    collections: &[Collection],
    mut message: api::WatchFrontiersResponse,
    interval: Duration,
    sender: &ResponseSender<api::WatchFrontiersResponse>,
) -> Result<()> {
    let mut frontiers = Vec::from_iter(message.sinces.iter().copied().zip(message.uppers.clone()));
    loop {
        if !message.indexes.is_empty() {
            sender.send_message(std::mem::take(&mut message)).await?;
            tokio::time::sleep(interval).await;
        }
        watch.next_change().await?;
        for ((index, collection), (since, upper)) in (0..).zip(collections).zip(&mut frontiers) {
            let (new_since, new_upper) =
                (watch.get_since(collection).0, watch.get_upper(collection).0);
            if new_since > *since || new_upper > *upper {
                (*since, *upper) = (new_since.max(*since), new_upper.max(*upper));
                message.indexes.push(index);
                message.sinces.push(*since);
                message.uppers.push(*upper);
            }
        }
    }
}

/// Like [`Client::wait_for_drop`], at a cost per second that does not grow with `collections`.
async fn wait_for_drop(client: &Client, collections: &[Collection]) -> Error {
    loop {
        for chunk in collections.chunks(COLLECTIONS_PER_DROP_CHECK) {
            tokio::time::sleep(DROP_CHECK_INTERVAL).await;
            let descriptions = match client.describe_collections(chunk).await {
                Err(error) if error.kind == ErrorKind::NotFound => return error,
                result => result.unwrap_or_default(),
            };
            if let Some((collection, _)) =
                chunk.iter().zip(descriptions).find(|(_, it)| it.is_dropped)
            {
                return Error::new(
                    ErrorKind::NotFound,
                    format!("collection {collection} was dropped"),
                );
            }
        }
    }
}

fn to_api_member(member: Member) -> api::Member {
    api::Member {
        lease_id: member.lease.0,
        kind: format!("{:?}", member.kind).to_lowercase(),
        name: member.name,
        cluster: member.cluster,
        address: member.address,
        is_leaving: member.is_leaving,
    }
}
