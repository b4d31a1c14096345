//! Queries and actions for operators.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_proto::admin::{AdminRequest, AdminResponse, NodeStatus};
use jovial_proto::control::{
    AuthorityRequest, CatalogMutation, CatalogRequest, ClusterStatus, CollectionEntry,
    ControlRequest, ControlResponse, Event, LeaseDescription, MAX_LISTED_ENTRIES, NodeEntry, Quota,
    Settings, TenantDescription, Topology,
};
use jovial_proto::data::{DataRequest, DataResponse, HoldDescription};
use jovial_proto::{Refusal, Rejection, Request, Response};
use jovial_types::limits::MAX_TRANSACTION_COLLECTIONS;
use jovial_types::{
    ClusterVersion, CollectionId, Epoch, Error, ErrorKind, GroupId, LeaseId, NodeId, Result,
};

use crate::backoff::Backoff;
use crate::catalog::Selection;
use crate::collection::group_by_partition;
use crate::retry::Effect;
use crate::transport::{Call, Failure, extract_response};
use crate::{Client, Collection};

/// How long a query of every node waits for one of them.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that answers a ping gets this long for its status, to find out which part of it is stuck.
const NODE_STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// A store node and the groups that it leads.
#[derive(Clone, Debug)]
pub struct NodeSummary {
    /// The id.
    pub id: NodeId,
    /// The advertised address.
    pub address: String,
    /// Empty if the node does not answer.
    pub led_groups: Vec<GroupId>,
}

/// Returns `the authority`, `the catalog` or `partition N`.
pub fn name_group(group: GroupId) -> String {
    match group {
        GroupId::AUTHORITY => "the authority".into(),
        GroupId::CATALOG => "the catalog".into(),
        partition => format!("partition {partition}"),
    }
}

impl Client {
    /// Returns the nodes and the placement of groups, from any node's cache. Needs no quorum.
    pub async fn get_topology(&self) -> Result<Topology> {
        self.router().refresh_topology(self.timeout().min(NODE_TIMEOUT)).await?;
        Ok(Topology::clone(&self.router().get_topology()))
    }

    /// Returns whether the cluster has `version` or a later one. Asks a node unless that is known already.
    #[doc(hidden)]
    pub async fn has_cluster_version(&self, version: ClusterVersion) -> Result<bool> {
        Ok(self.router().get_topology().get_cluster_version() >= version
            || self.get_topology().await?.get_cluster_version() >= version)
    }

    /// Returns the id of the cluster that this client is bound to.
    pub fn get_cluster_id(&self) -> u64 {
        self.router().get_topology().cluster_id
    }

    /// Asks every node about itself, and gives up on a silent one after 1 s. Needs no quorum.
    pub async fn get_node_statuses(&self) -> Result<Vec<(NodeEntry, Result<NodeStatus>)>> {
        let nodes = self.get_topology().await?.nodes;
        let queries: Vec<_> = nodes.iter().map(|node| self.get_node_status(node.id)).collect();
        let statuses = futures::future::join_all(queries).await;
        Ok(nodes.into_iter().zip(statuses).collect())
    }

    async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        let (_, response) = tokio::try_join!(
            self.call_node(node, AdminRequest::Ping, self.timeout().min(NODE_TIMEOUT)),
            self.call_node(
                node,
                AdminRequest::GetNodeStatus,
                self.timeout().min(NODE_STATUS_TIMEOUT)
            ),
        )?;
        extract_response!(response, AdminResponse::NodeStatus(status) => *status)
    }

    /// Sends `request` to `node`, once.
    pub async fn call_node(
        &self,
        node: NodeId,
        request: AdminRequest,
        timeout: Duration,
    ) -> Result<AdminResponse> {
        let link = self.router().get_link(node);
        let link = link.ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("node {node} does not exist"))
        })?;
        match link.exchange_once(&Request::Admin(request), timeout).await? {
            Ok(response) => extract_response!(response, Response::Admin(response) => response),
            Err(Rejection::Failed(error)) => Err(error),
            Err(Rejection::NotReady { reason }) => Err(Error::new(ErrorKind::Unavailable, reason)),
            Err(other) => {
                Err(Error::new(ErrorKind::Unavailable, format!("node {node} answered {other:?}")))
            }
        }
    }

    /// Returns the nodes, and the groups that each says it leads.
    pub async fn list_nodes(&self) -> Result<Vec<NodeSummary>> {
        let summarize =
            |(NodeEntry { id, address, .. }, status): (NodeEntry, Result<NodeStatus>)| {
                NodeSummary {
                    id,
                    address,
                    led_groups: status.map(|status| status.led_groups).unwrap_or_default(),
                }
            };
        Ok(self.get_node_statuses().await?.into_iter().map(summarize).collect())
    }

    /// Returns the health of nodes and groups, as last reported to the catalog's leader.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        let response =
            self.query_catalog(CatalogRequest::GetClusterStatus, self.get_deadline()).await?;
        extract_response!(response, ControlResponse::ClusterStatus(status) => status)
    }

    /// Returns the hold sets on `collections`, or on every collection if it is empty. A set that
    /// spans partitions appears once for each.
    pub async fn list_holds(&self, collections: &[Collection]) -> Result<Vec<HoldDescription>> {
        let (deadline, backoff) = (self.get_deadline(), Backoff::default());
        loop {
            match self.list_holds_once(collections).await {
                // The catalog learns of a move or a deletion after the partition.
                Err(Failure::Refused(Refusal::Moved { .. })) => {
                    backoff.wait_within(deadline, "a collection is being moved or deleted").await?;
                }
                result => return Ok(result?),
            }
        }
    }

    async fn list_holds_once(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<HoldDescription>, Failure> {
        let mut batches = Vec::<(GroupId, Vec<CollectionId>)>::new();
        if collections.is_empty() {
            let topology = self.get_topology().await?;
            batches.extend(
                topology.partitions().iter().map(|partition| (partition.group, Vec::new())),
            );
        } else {
            let ids: Vec<_> = collections
                .iter()
                .map(Collection::id)
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect();
            let entries =
                self.fetch_entries(&ids, self.get_deadline()).await?.into_iter().flatten();
            for (partition, entries) in group_by_partition(entries, |entry| entry.partition) {
                for batch in entries.chunks(MAX_TRANSACTION_COLLECTIONS) {
                    batches.push((partition, batch.iter().map(|entry| entry.id).collect()));
                }
            }
        }
        let list_pages = async |(partition, collections): (GroupId, Vec<CollectionId>)| {
            let (mut sets, mut after) = (Vec::new(), None);
            loop {
                let call = Call::new(partition, Effect::Query, self.get_deadline());
                let request =
                    DataRequest::ListHolds { partition, collections: collections.clone(), after };
                let response = self.call_data(call, request).await?;
                let page = extract_response!(response, DataResponse::Holds(page) => page)?;
                sets.extend(page.sets);
                after = page.next;
                if after.is_none() {
                    return Result::<_, Failure>::Ok(sets);
                }
            }
        };
        Ok(futures::future::try_join_all(batches.into_iter().map(list_pages)).await?.concat())
    }

    /// Like [`Self::resolve_collection`], but if `name` does not exist, returns the latest dropped
    /// collection of that name that is still held. With a `history_version`, only the dropped
    /// collection that has that version qualifies.
    pub async fn resolve_held_collection(
        &self,
        name: &str,
        history_version: Option<u64>,
    ) -> Result<Collection> {
        let not_found = match self.resolve_collection(name).await {
            Err(error) if error.kind == ErrorKind::NotFound => error,
            result => return result,
        };
        let held = self.find_dropped_collections([name].into(), |_, state| {
            let has_version = history_version.map(|it| it == state.history_version);
            let is_selected = state.get_held_since().is_some() && has_version != Some(false);
            Selection { rank: is_selected.then_some(()), is_final: has_version == Some(true) }
        });
        held.await?.remove(name).ok_or(not_found)
    }

    /// Returns those of `leases` whose holds are not released yet, or all such leases if it is empty.
    pub async fn list_leases(&self, leases: &[LeaseId]) -> Result<Vec<LeaseDescription>> {
        let fetch_page = async |leases: &[LeaseId], after| {
            let request = AuthorityRequest::ListLeases { leases: leases.to_vec(), after };
            let request = ControlRequest::Authority(request);
            let response = self.call_control(Effect::Query, request, self.get_deadline()).await?;
            extract_response!(response, ControlResponse::Leases(leases) => leases)
        };
        let mut descriptions = Vec::new();
        for batch in leases.chunks(MAX_LISTED_ENTRIES) {
            descriptions.extend(fetch_page(batch, LeaseId(0)).await?);
        }
        let mut has_more = leases.is_empty();
        while has_more {
            let page =
                fetch_page(&[], descriptions.last().map_or(LeaseId(0), |it| it.lease)).await?;
            has_more = page.len() == MAX_LISTED_ENTRIES;
            descriptions.extend(page);
        }
        Ok(descriptions)
    }

    /// Returns whether the authority has ended `lease`, or has never granted it. Needs the right to list leases.
    #[doc(hidden)]
    pub async fn has_lease_ended(&self, lease: LeaseId) -> Result<bool> {
        let descriptions = self.list_leases(&[lease]).await?;
        Ok(descriptions.iter().all(|it| it.state == jovial_proto::control::LeaseState::Ended))
    }

    /// Ends `lease` at its current expiry, and then releases its holds.
    pub async fn revoke_lease(&self, lease: LeaseId) -> Result<()> {
        let request = ControlRequest::Authority(AuthorityRequest::RevokeLease { lease });
        self.call_control(Effect::Idempotent, request, self.get_deadline()).await.map(drop)
    }

    /// Makes every later election, of any role, give an epoch above `floor`.
    pub async fn raise_epoch_floor(&self, floor: Epoch) -> Result<()> {
        let request = ControlRequest::Authority(AuthorityRequest::RaiseEpochFloor { floor });
        self.call_control(Effect::Idempotent, request, self.get_deadline()).await.map(drop)
    }

    /// Returns the latest `limit` events of the authority and the catalog, oldest first.
    pub async fn list_events(&self, limit: u32) -> Result<Vec<Event>> {
        let list = async |request| {
            let response = self.call_control(Effect::Query, request, self.get_deadline()).await?;
            extract_response!(response, ControlResponse::Events(events) => events)
        };
        let (mut events, catalog_events) = tokio::try_join!(
            list(ControlRequest::Authority(AuthorityRequest::ListEvents { after: 0, limit })),
            list(ControlRequest::Catalog(CatalogRequest::ListEvents { after: 0, limit })),
        )?;
        events.extend(catalog_events);
        events.sort_by_key(|event| event.timestamp);
        Ok(events.split_off(events.len().saturating_sub(limit as usize)))
    }

    /// Returns the tenants, with their quotas and sizes, in order of name.
    pub async fn list_tenants(&self) -> Result<Vec<TenantDescription>> {
        let mut tenants = Vec::<TenantDescription>::new();
        loop {
            let after = tenants.last().map(|it| it.entry.name.to_string()).unwrap_or_default();
            let request = CatalogRequest::ListTenants { after };
            let response = self.query_catalog(request, self.get_deadline()).await?;
            let page = extract_response!(response, ControlResponse::Tenants(page) => page)?;
            let is_last = page.len() < MAX_LISTED_ENTRIES;
            tenants.extend(page);
            if is_last {
                return Ok(tenants);
            }
        }
    }

    /// Replaces the quota of `tenant`, which is created if it is missing.
    pub async fn set_quota(&self, tenant: &str, quota: Quota) -> Result<()> {
        self.change_catalog(CatalogMutation::SetQuota { tenant: tenant.into(), quota })
            .await
            .map(drop)
    }

    /// Returns the cluster's settings that differ from their defaults.
    pub async fn get_settings(&self) -> Result<Settings> {
        let response = self.query_catalog(CatalogRequest::GetSettings, self.get_deadline()).await?;
        extract_response!(response, ControlResponse::Settings(it) => it)
    }

    /// Changes the [`Setting`](crate::Setting) `key`, or with `None` restores its default. Needs an
    /// operator. Each node adopts it as soon as it hears from the catalog.
    pub async fn change_setting(&self, key: &str, value: Option<&str>) -> Result<()> {
        let (key, value) = (key.into(), value.map(Into::into));
        self.change_catalog(CatalogMutation::ChangeSetting { key, value }).await.map(drop)
    }

    /// Returns the current entry of each of `ids`, with its placement, or `None` if it is removed.
    pub async fn get_catalog_entries(
        &self,
        ids: &[CollectionId],
    ) -> Result<Vec<Option<CollectionEntry>>> {
        self.fetch_entries(ids, self.get_deadline()).await
    }

    /// Applies `mutation` to the catalog exactly once, such as to move a collection or drain a node.
    pub async fn change_catalog(&self, mutation: CatalogMutation) -> Result<ControlResponse> {
        self.mutate_catalog(mutation, &[], self.get_deadline()).await
    }
}
