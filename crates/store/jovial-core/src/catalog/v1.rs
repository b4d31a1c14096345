//! Stored version 1 of the catalog, which is only decoded and migrated. A type that is not copied
//! here has not changed since, which `golden/catalog.v1` checks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    self as current, Bootstrap, CatalogMutation, ClusterSecret, NodeAddress, Quota, TenantEntry,
    Topology,
};
use jovial_types::{CollectionId, CollectionKind, GroupId, NodeId, Result, TenantId, Timestamp};
use serde::Deserialize;

use super::state::{self, Maintenance};
use super::{CatalogDelta, CatalogState, CatalogView};
use crate::control::EventLog;

#[derive(Deserialize)]
pub(super) struct Command {
    timestamp: Timestamp,
    action: Action,
}

#[derive(Deserialize)]
enum Action {
    Initialize(Bootstrap),
    Recover,
    Mutate { token: u128, principal: Arc<str>, mutation: Mutation },
    Maintain(Maintenance),
}

#[derive(Deserialize)]
enum Mutation {
    CreateCollections(Vec<(String, CollectionKind, Duration)>, bool),
    DropCollections(Vec<CollectionId>),
    SetRetention(Vec<CollectionId>, Duration),
    MoveCollections(Vec<CollectionId>, GroupId),
    SetQuota(String, Option<u64>, Option<u64>),
    RegisterNode(NodeAddress),
    DrainNode(NodeId, bool),
    RemoveNode(NodeId),
}

#[derive(Deserialize)]
struct CollectionEntry {
    id: CollectionId,
    tenant: TenantId,
    name: Arc<str>,
    kind: CollectionKind,
    retention: Duration,
    partition: GroupId,
    moving_to: Option<GroupId>,
    move_count: u32,
    is_dropped: bool,
}

#[derive(Deserialize)]
pub(crate) struct State {
    term: u64,
    base_version: u64,
    version: u64,
    topology: Option<Topology>,
    tenants: Vec<TenantEntry>,
    collections: Vec<CollectionEntry>,
    removed_collections: Vec<CollectionId>,
    secret: ClusterSecret,
    initial_group_count: u32,
    last_node: NodeId,
    last_tenant: TenantId,
    last_collection: CollectionId,
    outcomes: BTreeMap<u128, Result<Range<u32>>>,
    outcome_order: VecDeque<u128>,
    events: EventLog,
}

impl From<Command> for state::Command {
    fn from(Command { timestamp, action }: Command) -> Self {
        let action = match action {
            Action::Initialize(bootstrap) => state::Action::Initialize(bootstrap),
            Action::Recover => state::Action::Recover,
            Action::Mutate { token, principal, mutation } => state::Action::Mutate {
                token,
                principal,
                mutation: mutation.into(),
                name_versions: Default::default(),
            },
            Action::Maintain(maintenance) => state::Action::Maintain(maintenance),
        };
        Self { timestamp, action }
    }
}

impl From<Mutation> for CatalogMutation {
    fn from(mutation: Mutation) -> Self {
        match mutation {
            Mutation::CreateCollections(collections, allow_existing) => {
                let migrate =
                    |(name, kind, retention)| current::NewCollection { name, kind, retention };
                let collections = collections.into_iter().map(migrate).collect();
                Self::CreateCollections { collections, allow_existing }
            }
            Mutation::DropCollections(collections) => Self::DropCollections(collections),
            Mutation::SetRetention(collections, retention) => {
                Self::SetRetention { collections, retention }
            }
            Mutation::MoveCollections(collections, partition) => {
                Self::MoveCollections { collections, partition }
            }
            Mutation::SetQuota(tenant, storage_bytes, write_bytes_per_sec) => {
                Self::SetQuota { tenant, quota: Quota { storage_bytes, write_bytes_per_sec } }
            }
            Mutation::RegisterNode(node) => Self::RegisterNode(node),
            Mutation::DrainNode(node, is_draining) => Self::DrainNode { node, is_draining },
            Mutation::RemoveNode(node) => Self::RemoveNode { node },
        }
    }
}

impl From<CollectionEntry> for current::CollectionEntry {
    fn from(entry: CollectionEntry) -> Self {
        Self {
            id: entry.id,
            tenant: entry.tenant,
            name: entry.name,
            kind: entry.kind,
            retention: entry.retention,
            partition: entry.partition,
            moving_to: entry.moving_to,
            move_count: entry.move_count,
            is_dropped: entry.is_dropped,
            arrival: entry.move_count.checked_sub(1),
            former_owner: None,
            predecessor: current::Predecessor::Recent,
            is_hidden: false,
            savepoint_since: None,
            naming: None,
            cluster: None,
        }
    }
}

/// Replicas checkpoint at different indexes, so this must equal a replay of version 1's entries.
impl From<State> for CatalogState {
    fn from(state: State) -> Self {
        let snapshot = CatalogDelta {
            base_version: state.base_version,
            version: state.version,
            topology: state.topology,
            tenants: state.tenants,
            collections: state.collections.into_iter().map(Into::into).collect(),
            removed_collections: state.removed_collections,
            ..CatalogDelta::default()
        };
        let view = CatalogView::from(snapshot);
        Self {
            term: state.term,
            version_1_moves: view.iter_moving().map(|entry| entry.id).collect(),
            view,
            secret: state.secret,
            initial_group_count: state.initial_group_count,
            last_node: state.last_node,
            last_tenant: state.last_tenant,
            last_collection: state.last_collection,
            outcomes: state.outcomes,
            outcome_order: state.outcome_order,
            events: state.events,
            ..Self::default()
        }
    }
}
