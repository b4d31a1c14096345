//! Drops tenants, and follows the erasure of their rows.
//!
//! 1. A dropped tenant is `Dropping` until the partitions have deleted its collections, which holds delay.
//! 2. An [`ErasureMark`] then starts for all such tenants together, which become `Erasing`. It names
//!    no collection, so a node that was down needs only the latest one.
//! 3. When every live node has reported it, the tenants are removed. The other nodes are recorded
//!    until they report it too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    CollectionEntry, EventKind, Quota, TenantDescription, TenantDetails, TenantEntry, TenantState,
    Traffic,
};
use jovial_types::{ClusterVersion, Error, ErrorKind, NodeId, Result, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::health::ClusterHealth;
use super::state::{Action, Change};
use super::{CatalogState, CatalogView};
use crate::Monotonic;
use crate::gateway::SYSTEM_TENANT;

/// An erasure does not wait for a node that has been silent for this long.
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// How long the live nodes must all report an erasure. One withdraws its report if the last snapshot
/// of another node has brought it the rows again.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(1);
const MAX_LISTED_COLLECTIONS: usize = 1024;
const MAX_ERASED_TENANTS: usize = 4096;

/// The evidence of an erasure. That the catalog lacks an id is none: it may be wrong, or lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ErasedTenant {
    id: TenantId,
    name: Arc<str>,
    /// A time of the timeline, about one report before the tenant's removal.
    erased_at: Timestamp,
}

/// A demand that every node remove all deleted rows from its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureMark {
    /// The catalog version that made the demand, or 0 before the first.
    pub version: u64,
    /// The partitions had deleted the tenants' collections by then.
    pub timestamp: Timestamp,
}

/// The leader's part.
#[derive(Debug, Default)]
pub(super) struct ErasurePlanner {
    /// Since when every live node has reported the current erasure.
    reported_since: Option<Monotonic>,
}

impl ErasurePlanner {
    pub fn plan_action(
        &mut self,
        now: Monotonic,
        state: &CatalogState,
        health: &ClusterHealth,
    ) -> Option<Action> {
        let (view, reported_since) = (&state.view, self.reported_since.take());
        let (erasing_nodes, silent_nodes) = list_pending_nodes(now, view, health);
        let is_pending =
            |node: &NodeId| erasing_nodes.contains(node) || silent_nodes.contains(node);
        let finished =
            Vec::from_iter(state.unerased_nodes.iter().copied().filter(|it| !is_pending(it)));
        if view.iter_dropped_tenants().any(|tenant| tenant.state == TenantState::Erasing) {
            self.reported_since = erasing_nodes.is_empty().then(|| reported_since.unwrap_or(now));
            let is_confirmed =
                self.reported_since.is_some_and(|it| now >= it + CONFIRMATION_PERIOD);
            is_confirmed.then(|| {
                match view.topology().get_cluster_version() >= ClusterVersion::V7 {
                    true => Action::FinishErasureAt(health.published, silent_nodes),
                    false => Action::FinishErasure { unerased_nodes: silent_nodes },
                }
            })
        } else if !finished.is_empty() {
            Some(Action::ClearUnerasedNodes(finished))
        } else {
            let is_due = view.iter_dropped_tenants().any(|it| view.count_tenant(it.id) == 0);
            (is_due && health.is_complete(now)).then_some(Action::BeginErasure(health.published))
        }
    }
}

/// Lists the live nodes, and the silent ones, that have not reported the current erasure.
fn list_pending_nodes(
    now: Monotonic,
    view: &CatalogView,
    health: &ClusterHealth,
) -> (Vec<NodeId>, Vec<NodeId>) {
    let has_reported = |node: &NodeId| {
        health.nodes.get(node).map_or(0, |it| it.erased_version) >= view.erasure().version
    };
    let pending = view.topology().nodes.iter().map(|it| it.id).filter(|it| !has_reported(it));
    pending.partition(|node| health.get_silence(now, *node) < MAX_SILENCE)
}

fn format_nodes(nodes: &[NodeId]) -> String {
    format!("{:?}", Vec::from_iter(nodes.iter().map(|node| node.0)))
}

impl CatalogState {
    pub(super) fn describe_tenant(
        &self,
        now: Monotonic,
        health: &ClusterHealth,
        name: &str,
    ) -> TenantDetails {
        let (view, entry) = (&self.view, self.view.find_tenant(name));
        let dropped = view.iter_tenant_dropped(Some(name)).take(MAX_LISTED_COLLECTIONS);
        let mut erasing_nodes = list_pending_nodes(now, view, health).0;
        erasing_nodes.retain(|_| entry.is_some_and(|it| it.state == TenantState::Erasing));
        TenantDetails {
            description: self.describe_tenants(now, health, entry.into_iter()).pop(),
            dropped_collections: dropped.map(|entry| entry.id).collect(),
            erasing_nodes,
            unerased_nodes: self.unerased_nodes.clone(),
            erasures: self.list_erasures(name),
        }
    }

    pub(super) fn describe_tenants<'a>(
        &self,
        now: Monotonic,
        health: &ClusterHealth,
        entries: impl Iterator<Item = &'a TenantEntry>,
    ) -> Vec<TenantDescription> {
        let describe = |entry: &TenantEntry| TenantDescription {
            entry: entry.clone(),
            collection_count: self.view.count_tenant_names(entry.id) as u64,
            stored_bytes: health.sizes.get_live_bytes(now, &self.view, entry.id),
            traffic: self.traffic.tenants.get(&entry.id).copied().unwrap_or_default(),
        };
        entries.map(describe).collect()
    }

    /// Fails with `conflict` if `tenant` is dropped and not removed yet.
    pub(super) fn check_tenant_active(&self, tenant: &str) -> Result<()> {
        if self.view.find_tenant(tenant).is_some_and(|it| it.state != TenantState::Active) {
            let message = format!(
                "the tenant is dropped, and its name is free once it is erased: tenant={tenant:?}"
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        Ok(())
    }

    pub(super) fn drop_tenant(&mut self, id: TenantId) -> Result<Change> {
        let mut change = Change::default();
        let Some(tenant) = self.view.get_tenant(id).filter(|it| it.state == TenantState::Active)
        else {
            return Ok(change);
        };
        let (name, prefix) = (&*tenant.name, format!("{}/", tenant.name));
        if name == SYSTEM_TENANT {
            let message =
                format!("tenant {name:?} has the services' tables, and cannot be dropped");
            return Err(Error::invalid(message));
        }
        let hidden = self.view.iter_hidden(&prefix).take_while(|it| it.name.starts_with(&prefix));
        let named = self.view.iter_names(Some(name), None);
        for entry in named.chain(hidden).chain(self.view.iter_tenant_dropped(Some(name))) {
            let mut entry = CollectionEntry { savepoint_since: None, ..entry.clone() };
            self.mark_dropped(&mut entry);
            change.delta.collections.push(entry);
        }
        let ids = BTreeSet::from_iter(change.delta.collections.iter().map(|entry| entry.id));
        self.savepoints.remove_collections(&prefix, &ids);
        change.delta.tenants.push(TenantEntry {
            state: TenantState::Dropping,
            quota: Quota::default(),
            is_over_storage_quota: false,
            ..tenant.clone()
        });
        let message = format!("dropped tenant {name:?}: collection_count={}", ids.len());
        change.events.push((EventKind::Tenant, message));
        Ok(change)
    }

    pub(super) fn plan_erasure(&self, timestamp: Timestamp) -> Change {
        let emptied =
            self.view.iter_dropped_tenants().filter(|it| self.view.count_tenant(it.id) == 0);
        let mark_erasing =
            |it: &TenantEntry| TenantEntry { state: TenantState::Erasing, ..it.clone() };
        let mut change = Change::default();
        change.delta.tenants = emptied.map(mark_erasing).collect();
        change.delta.erasure = Some(ErasureMark { version: self.view.version() + 1, timestamp });
        change
    }

    fn list_erasures(&self, name: &str) -> Option<Vec<(TenantId, Timestamp)>> {
        let erased = self.erased_tenants.iter().filter(|it| *it.name == *name);
        (self.view.topology().get_cluster_version() >= ClusterVersion::V7)
            .then(|| erased.map(|it| (it.id, it.erased_at)).collect())
    }

    /// Records the tenants that `finish_erasure` is about to remove.
    pub(super) fn record_erased_tenants(&mut self, erased_at: Timestamp) {
        let erasing =
            self.view.iter_dropped_tenants().filter(|it| it.state == TenantState::Erasing);
        let erased = erasing.map(|it| ErasedTenant { id: it.id, name: it.name.clone(), erased_at });
        self.erased_tenants.extend(erased);
        self.erased_tenants.drain(..self.erased_tenants.len().saturating_sub(MAX_ERASED_TENANTS));
    }

    pub(super) fn finish_erasure(&mut self, unerased_nodes: Vec<NodeId>) -> Change {
        self.erase_used_names();
        let mut change = Change::default();
        for tenant in self.view.iter_dropped_tenants().filter(|it| it.state == TenantState::Erasing)
        {
            let mut message = format!("erased tenant {:?}", tenant.name);
            if !unerased_nodes.is_empty() {
                message +=
                    &format!(", except on the silent nodes {}", format_nodes(&unerased_nodes));
            }
            let Traffic { written_bytes, read_bytes } =
                self.traffic.tenants.remove(&tenant.id).unwrap_or_default();
            message += &format!(": written_bytes={written_bytes}, read_bytes={read_bytes}");
            change.events.push((EventKind::Tenant, message));
            change.delta.removed_tenants.push(tenant.id);
        }
        self.unerased_nodes = unerased_nodes;
        change
    }

    pub(super) fn clear_unerased_nodes(&mut self, nodes: &[NodeId]) -> Change {
        let mut change = Change::default();
        for node in self.unerased_nodes.extract_if(.., |node| nodes.contains(node)) {
            let message = match self.view.topology().get_node(node) {
                Some(_) => format!("node {node} has erased the rows of the dropped tenants"),
                None => format!(
                    "the directory of the removed node {node} may have rows of dropped tenants"
                ),
            };
            change.events.push((EventKind::Tenant, message));
        }
        change
    }

    /// Sets back each dropped tenant that gets a collection in the reconciliation `change`. A live
    /// one proves that lost entries had removed the tenant and created it again.
    pub(super) fn revive_tenants(&self, change: &mut Change) {
        for tenant in self.view.iter_dropped_tenants() {
            let entries = change.delta.collections.iter().filter(|entry| entry.tenant == tenant.id);
            let state = match entries.map(|entry| entry.is_dropped).min() {
                None => continue,
                Some(true) => TenantState::Dropping,
                Some(false) => TenantState::Active,
            };
            change.delta.tenants.push(TenantEntry { state, ..tenant.clone() });
        }
    }
}
