//! The catalog's replicated state and its log entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use jovial_proto::control::{
    Bootstrap, CatalogMutation, ClusterSecret, CollectionChanges, ControlResponse, EventKind,
    IdempotencyToken, TenantEntry, Topology,
};
use jovial_types::{CollectionId, GroupId, NodeId, Result, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{CatalogDelta, CatalogView, create_initial_topology};
use crate::control::{EventLog, RECOVERY_SKIP, is_forced_term};

/// The number of mutations whose retries are recognized.
const MAX_OUTCOMES: usize = 32_768;
/// The most entries in the deltas that are kept for followers and watches.
const MAX_HISTORY_ENTRIES: usize = 65_536;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Command {
    /// The leader's wall clock, for the event log.
    pub timestamp: Timestamp,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Action {
    Initialize(Bootstrap),
    /// Follows a forced quorum.
    Recover,
    Mutate {
        token: IdempotencyToken,
        principal: Arc<str>,
        mutation: CatalogMutation,
    },
    Maintain(Maintenance),
}

/// What the leader concluded from the nodes' reports.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Maintenance {
    /// Applies only if its `version` is still the current one. Each message is an event.
    pub topology: Option<(Topology, Vec<String>)>,
    pub removed_collections: Vec<CollectionId>,
    pub finished_moves: Vec<(CollectionId, u32)>,
    pub started_moves: Vec<(CollectionId, GroupId)>,
    /// The new value of each tenant's `is_over_storage_quota`.
    pub storage_quota_flags: Vec<(TenantId, bool)>,
}

/// The effect of one command, which becomes one version.
#[derive(Debug, Default)]
pub(super) struct Change {
    pub delta: CatalogDelta,
    pub events: Vec<(EventKind, String)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CatalogState {
    /// The term of the latest entry.
    term: u64,
    pub(super) view: CatalogView,
    pub(super) secret: ClusterSecret,
    /// Groups below it may get tenants while they are new, because no others exist yet.
    pub(super) initial_group_count: u32,
    pub(super) last_node: NodeId,
    pub(super) last_tenant: TenantId,
    pub(super) last_collection: CollectionId,
    /// For each recent mutation, the ids of the collections that it created, or its error.
    outcomes: BTreeMap<IdempotencyToken, Result<Range<u32>>>,
    outcome_order: VecDeque<IdempotencyToken>,
    pub(super) events: EventLog,
    /// Consecutive deltas up to the current version.
    #[serde(skip)]
    history: VecDeque<Arc<CatalogDelta>>,
    #[serde(skip)]
    history_entry_count: usize,
}

impl CatalogState {
    pub fn view(&self) -> &CatalogView {
        &self.view
    }

    pub fn apply_entry(&mut self, term: u64, data: &[u8]) -> Result<ControlResponse> {
        self.term = term;
        self.apply_command(postcard::from_bytes(data).expect("a catalog entry decodes"))
    }

    pub(super) fn is_initialized(&self) -> bool {
        self.view.version() > 0
    }

    /// Returns whether the leader of `term` may serve from this state.
    pub(super) fn is_serving(&self, term: u64) -> bool {
        self.is_initialized() && !is_forced_term(self.term, term)
    }

    pub(super) fn apply_command(&mut self, command: Command) -> Result<ControlResponse> {
        let Command { timestamp, action } = command;
        let change = match action {
            Action::Initialize(bootstrap) => self.initialize(&bootstrap),
            Action::Recover => self.recover(),
            Action::Maintain(maintenance) => self.plan_maintenance(maintenance),
            Action::Mutate { token, principal, mutation } => {
                if !self.outcomes.contains_key(&token) {
                    let outcome = self.apply_mutation(timestamp, &principal, &mutation);
                    self.record_outcome(token, outcome);
                }
                return self.create_response(&mutation, self.outcomes[&token].clone()?);
            }
        };
        self.commit_change(timestamp, None, change);
        Ok(ControlResponse::Done)
    }

    fn initialize(&mut self, bootstrap: &Bootstrap) -> Change {
        let mut change = Change::default();
        if !self.is_initialized() {
            let topology = create_initial_topology(bootstrap);
            self.secret = bootstrap.secret;
            self.initial_group_count = topology.groups.len() as u32;
            change.delta.topology = Some(topology);
            let message = format!("initialized the cluster with {} nodes", bootstrap.nodes.len());
            change.events.push((EventKind::Cluster, message));
        }
        change
    }

    /// Skips the versions and the ids that lost entries may have used.
    fn recover(&mut self) -> Change {
        let version = self.view.version() + RECOVERY_SKIP;
        self.view = CatalogDelta { version, ..self.view.create_snapshot() }.into();
        (self.history, self.history_entry_count) = Default::default();
        for last_id in [&mut self.last_node.0, &mut self.last_tenant.0, &mut self.last_collection.0]
        {
            *last_id = last_id.saturating_add(RECOVERY_SKIP as u32);
        }
        let event = (EventKind::Cluster, "resumed the catalog after a forced quorum".to_owned());
        let delta =
            CatalogDelta { topology: Some(self.view.topology().clone()), ..Default::default() };
        Change { delta, events: vec![event] }
    }

    /// Returns the ids of the collections that it created.
    fn apply_mutation(
        &mut self,
        timestamp: Timestamp,
        principal: &str,
        mutation: &CatalogMutation,
    ) -> Result<Range<u32>> {
        let change = match mutation {
            CatalogMutation::CreateCollections { collections, allow_existing } => {
                self.plan_creation(collections, *allow_existing)
            }
            CatalogMutation::DropCollections(collections) => self.plan_drop(collections),
            CatalogMutation::SetRetention { collections, retention } => {
                self.plan_retention(collections, *retention)
            }
            CatalogMutation::MoveCollections { collections, partition } => {
                self.plan_move(collections, *partition)
            }
            CatalogMutation::SetQuota { tenant, quota } => Ok(self.plan_quota(tenant, *quota)),
            CatalogMutation::RegisterNode(node) => self.plan_registration(node),
            CatalogMutation::DrainNode { node, is_draining } => {
                self.plan_drain(*node, *is_draining)
            }
            CatalogMutation::RemoveNode { node } => self.plan_removal(*node),
        }?;
        let first_created = self.last_collection.0 + 1;
        self.commit_change(timestamp, Some(principal), change);
        Ok(first_created..self.last_collection.0 + 1)
    }

    fn record_outcome(&mut self, token: IdempotencyToken, outcome: Result<Range<u32>>) {
        if self.outcome_order.len() == MAX_OUTCOMES {
            self.outcomes.remove(&self.outcome_order.pop_front().expect("the queue is full"));
        }
        self.outcome_order.push_back(token);
        self.outcomes.insert(token, outcome);
    }

    /// Describes the current state of what a successful `mutation` changed.
    fn create_response(
        &self,
        mutation: &CatalogMutation,
        created: Range<u32>,
    ) -> Result<ControlResponse> {
        Ok(match mutation {
            CatalogMutation::CreateCollections { collections, .. } => {
                let created = created.filter_map(|id| self.view.get_collection(CollectionId(id)));
                let created: BTreeMap<&str, _> =
                    created.map(|entry| (&*entry.name, entry)).collect();
                let entries = collections.iter().map(|new| {
                    let entry = created.get(&*new.name).copied();
                    entry.or_else(|| self.view.find_collection(&new.name)).cloned()
                });
                ControlResponse::Collections {
                    version: self.view.version(),
                    collections: entries.collect(),
                }
            }
            CatalogMutation::DropCollections(collections)
            | CatalogMutation::SetRetention { collections, .. }
            | CatalogMutation::MoveCollections { collections, .. } => self.resolve_ids(collections),
            CatalogMutation::RegisterNode(node) => self.describe_registration(node)?,
            CatalogMutation::SetQuota { .. }
            | CatalogMutation::DrainNode { .. }
            | CatalogMutation::RemoveNode { .. } => ControlResponse::Done,
        })
    }

    pub(super) fn resolve_ids(&self, collections: &[CollectionId]) -> ControlResponse {
        let entries = collections.iter().map(|&id| self.view.get_collection(id).cloned());
        ControlResponse::Collections {
            version: self.view.version(),
            collections: entries.collect(),
        }
    }

    fn plan_maintenance(&self, maintenance: Maintenance) -> Change {
        let mut change = Change::default();
        if let Some((topology, messages)) = maintenance.topology
            && topology.version == self.view.topology().version
        {
            change.delta.topology = Some(topology);
            change.events.extend(messages.into_iter().map(|it| (EventKind::Placement, it)));
        }
        self.finish_moves(&maintenance.finished_moves, &mut change);
        self.start_moves(&maintenance.started_moves, &mut change);
        let is_dropped =
            |&id: &CollectionId| self.view.get_collection(id).is_some_and(|it| it.is_dropped);
        change.delta.removed_collections =
            maintenance.removed_collections.into_iter().filter(is_dropped).collect();
        for (tenant, is_over_storage_quota) in maintenance.storage_quota_flags {
            let Some(entry) = self.view.get_tenant(tenant) else { continue };
            let relation = if is_over_storage_quota { "over" } else { "within" };
            let message = format!("tenant {:?} is {relation} its storage quota", entry.name);
            change.events.push((EventKind::Quota, message));
            change.delta.tenants.push(TenantEntry { is_over_storage_quota, ..entry.clone() });
        }
        change
    }

    fn commit_change(&mut self, timestamp: Timestamp, principal: Option<&str>, change: Change) {
        let Change { mut delta, events } = change;
        if delta.count_entries() == 0 {
            return;
        }
        (delta.base_version, delta.version) = (self.view.version(), self.view.version() + 1);
        if let Some(topology) = &mut delta.topology {
            topology.version = delta.version;
            self.view.retain_topology_changes(topology);
            self.last_node = topology.nodes.iter().map(|it| it.id).fold(self.last_node, Ord::max);
        }
        self.last_tenant = delta.tenants.iter().map(|it| it.id).fold(self.last_tenant, Ord::max);
        self.last_collection =
            delta.collections.iter().map(|it| it.id).fold(self.last_collection, Ord::max);
        assert!(self.view.apply_delta(&delta), "delta does not apply: version={}", delta.version);
        for (kind, message) in events {
            self.events.record_event(timestamp, kind, principal, message);
        }
        self.history_entry_count += delta.count_entries();
        self.history.push_back(Arc::new(delta));
        while self.history_entry_count > MAX_HISTORY_ENTRIES && self.history.len() > 1 {
            self.history_entry_count -= self.history.pop_front().map_or(0, |it| it.count_entries());
        }
    }

    /// Returns the deltas after `version`, if they are all known.
    pub(super) fn iter_deltas(
        &self,
        version: u64,
    ) -> Option<impl Iterator<Item = &Arc<CatalogDelta>>> {
        let missing_count = usize::try_from(self.view.version().checked_sub(version)?).ok()?;
        Some(self.history.range(self.history.len().checked_sub(missing_count)?..))
    }

    pub(super) fn get_collection_changes(
        &self,
        tenant: Option<&str>,
        version: u64,
    ) -> CollectionChanges {
        let mut changes = CollectionChanges { version: self.view.version(), ..Default::default() };
        let tenant = tenant.map(|name| self.view.find_tenant(name).map(|entry| entry.id));
        match self.iter_deltas(version) {
            Some(deltas) => {
                let entries = deltas.flat_map(|delta| &delta.collections);
                let selected =
                    entries.filter(|entry| tenant.is_none_or(|id| id == Some(entry.tenant)));
                changes.collections = selected.cloned().collect();
            }
            None => changes.is_reset = true,
        }
        changes
    }
}
