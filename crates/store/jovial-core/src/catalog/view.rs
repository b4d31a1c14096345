//! A copy of the catalog, and the deltas that update it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use jovial_proto::control::{CollectionEntry, TenantEntry, TenantState, Topology};
use jovial_types::{CollectionId, GroupId, TenantId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::ErasureMark;
use crate::partition::ScopedSinces;

/// The entries that changed between two versions of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogDelta {
    /// The version that the delta applies to. 0 marks a snapshot, which replaces any older view.
    pub base_version: u64,
    pub version: u64,
    /// Has only the groups that changed, and no nodes unless one of them changed.
    pub topology: Option<Topology>,
    pub tenants: Vec<TenantEntry>,
    pub collections: Vec<CollectionEntry>,
    /// Dropped collections that their partitions have deleted.
    pub removed_collections: Vec<CollectionId>,
    /// The value of [`CatalogView::recovery_version`] at `version`.
    pub recovery_version: Option<u64>,
    /// Dropped tenants that are erased.
    pub removed_tenants: Vec<TenantId>,
    /// `None` if it is unchanged, or there has been none.
    pub erasure: Option<ErasureMark>,
    /// `None` if they are unchanged, or there has been no scoped savepoint.
    pub scoped_sinces: Option<Arc<ScopedSinces>>,
}

impl CatalogDelta {
    pub fn is_snapshot(&self) -> bool {
        self.base_version == 0
    }

    /// Returns the number of entries, as a measure of the delta's size.
    pub fn count_entries(&self) -> usize {
        let topology_count =
            self.topology.as_ref().map_or(0, |it| 1 + it.nodes.len() + it.groups.len());
        topology_count
            + self.tenants.len()
            + self.collections.len()
            + self.removed_collections.len()
            + self.removed_tenants.len()
            + self.scoped_sinces.as_ref().map_or(0, |it| 1 + it.0.len())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct TenantSize {
    entry_count: usize,
    /// The entries that are neither dropped nor hidden.
    name_count: usize,
    /// Of all entries.
    name_bytes: usize,
}

/// The catalog at one version. Version 0 is the empty view of a node that has not heard from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "CatalogDelta")]
pub struct CatalogView {
    version: u64,
    recovery_version: Option<u64>,
    topology: Topology,
    tenants: BTreeMap<TenantId, TenantEntry>,
    tenant_ids: BTreeMap<Arc<str>, TenantId>,
    /// The tenants that are not `Active`.
    dropped_tenants: BTreeSet<TenantId>,
    erasure: Option<ErasureMark>,
    scoped_sinces: Option<Arc<ScopedSinces>>,
    collections: BTreeMap<CollectionId, CollectionEntry>,
    /// For each of `collections`. Every request needs one, and a search of that tree misses the cache several times.
    collection_tenants: FxHashMap<CollectionId, TenantId>,
    /// The collections that are neither dropped nor hidden.
    collection_ids: BTreeMap<Arc<str>, CollectionId>,
    /// The hidden collections that are not dropped.
    hidden_ids: BTreeMap<Arc<str>, CollectionId>,
    dropped_ids: BTreeSet<(Arc<str>, CollectionId)>,
    /// Only the tenants that have an entry.
    tenant_sizes: BTreeMap<TenantId, TenantSize>,
    /// Of all `collections`.
    name_bytes: usize,
    /// The number of entries of each tenant in each `partition` that has any.
    tenant_partitions: BTreeMap<(TenantId, GroupId), u32>,
    /// Each collection under its `partition` and its `moving_to`.
    partition_collections: BTreeMap<GroupId, BTreeSet<CollectionId>>,
    moving_collections: BTreeSet<CollectionId>,
    /// The collections that have a `former_owner`.
    kept_copies: BTreeSet<CollectionId>,
    /// The collections that have a pending name, with that name.
    renaming: BTreeSet<(Arc<str>, CollectionId)>,
}

fn iter_partitions(entry: &CollectionEntry) -> impl Iterator<Item = GroupId> {
    [Some(entry.partition), entry.moving_to].into_iter().flatten()
}

impl Serialize for CatalogView {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.create_snapshot().serialize(serializer)
    }
}

impl From<CatalogDelta> for CatalogView {
    fn from(snapshot: CatalogDelta) -> Self {
        let mut view = Self::default();
        view.apply_delta(&snapshot);
        view
    }
}

impl CatalogView {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns the version at which the catalog resumed after it lost entries, until it has learned
    /// from the partitions what they have. Until then its collections are not to be followed.
    pub fn recovery_version(&self) -> Option<u64> {
        self.recovery_version
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn get_tenant(&self, tenant: TenantId) -> Option<&TenantEntry> {
        self.tenants.get(&tenant)
    }

    pub fn find_tenant(&self, name: &str) -> Option<&TenantEntry> {
        self.tenants.get(self.tenant_ids.get(name)?)
    }

    /// Iterates in order of name.
    pub fn iter_tenants(&self) -> impl ExactSizeIterator<Item = &TenantEntry> {
        self.tenant_ids.values().map(|tenant| &self.tenants[tenant])
    }

    /// Iterates in order of name over the tenants above `after`.
    pub(super) fn iter_tenants_after(&self, after: &str) -> impl Iterator<Item = &TenantEntry> {
        let ids = self.tenant_ids.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        ids.map(|(_, id)| &self.tenants[id])
    }

    pub fn iter_dropped_tenants(&self) -> impl Iterator<Item = &TenantEntry> {
        self.dropped_tenants.iter().map(|tenant| &self.tenants[tenant])
    }

    /// Returns the latest erasure that the catalog has demanded.
    pub fn erasure(&self) -> ErasureMark {
        self.erasure.unwrap_or_default()
    }

    /// Returns `None` before the first scoped savepoint.
    pub fn scoped_sinces(&self) -> Option<&Arc<ScopedSinces>> {
        self.scoped_sinces.as_ref()
    }

    /// Also returns a dropped collection, until it is removed.
    pub fn get_collection(&self, collection: CollectionId) -> Option<&CollectionEntry> {
        self.collections.get(&collection)
    }

    /// Returns the tenant of what [`Self::get_collection`] returns.
    pub fn get_collection_tenant(&self, collection: CollectionId) -> Option<TenantId> {
        self.collection_tenants.get(&collection).copied()
    }

    /// Returns the collection named `TENANT/NAME`. A dropped or hidden one has no name.
    pub fn find_collection(&self, name: &str) -> Option<&CollectionEntry> {
        self.collections.get(self.collection_ids.get(name)?)
    }

    pub(super) fn find_hidden_collection(&self, name: &str) -> Option<&CollectionEntry> {
        self.collections.get(self.hidden_ids.get(name)?)
    }

    /// Iterates in order of name over the hidden collections above `after`.
    pub(super) fn iter_hidden(&self, after: &str) -> impl Iterator<Item = &CollectionEntry> {
        let names = self.hidden_ids.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        names.map(|(_, collection)| &self.collections[collection])
    }

    /// Iterates over the dropped collections that were named `name`, until they are removed.
    pub(super) fn iter_dropped(&self, name: Arc<str>) -> impl Iterator<Item = &CollectionEntry> {
        let range = (name.clone(), CollectionId(0))..=(name, CollectionId(u32::MAX));
        self.dropped_ids.range(range).map(|(_, collection)| &self.collections[collection])
    }

    /// Returns the last of [`Self::iter_dropped`] whose id is less than `below`.
    pub(super) fn find_dropped_collection(
        &self,
        name: &str,
        below: CollectionId,
    ) -> Option<&CollectionEntry> {
        let name = Arc::<str>::from(name);
        let range = (name.clone(), CollectionId(0))..(name, below);
        self.dropped_ids.range(range).next_back().map(|(_, id)| &self.collections[id])
    }

    /// Iterates over the dropped collections of `tenant`, or of all, until they are removed.
    pub(super) fn iter_tenant_dropped(
        &self,
        tenant: Option<&str>,
    ) -> impl Iterator<Item = &CollectionEntry> {
        let prefix = tenant.map_or(String::new(), |tenant| format!("{tenant}/"));
        let dropped = self.dropped_ids.range((Arc::from(&*prefix), CollectionId(0))..);
        let dropped = dropped.take_while(move |(name, _)| name.starts_with(&prefix));
        dropped.map(|(_, collection)| &self.collections[collection])
    }

    /// Returns the number of entries of `tenant`, with the dropped and hidden ones.
    pub(super) fn count_tenant(&self, tenant: TenantId) -> usize {
        self.tenant_sizes.get(&tenant).map_or(0, |size| size.entry_count)
    }

    /// Returns the number of collections of `tenant` that are neither dropped nor hidden.
    pub(super) fn count_tenant_names(&self, tenant: TenantId) -> usize {
        self.tenant_sizes.get(&tenant).map_or(0, |size| size.name_count)
    }

    /// Returns the number of entries, and the bytes of their names.
    pub(crate) fn get_size(&self) -> (usize, usize) {
        (self.collections.len(), self.name_bytes)
    }

    /// Like [`Self::get_size`] for the entries of `tenant`.
    pub(crate) fn get_tenant_size(&self, tenant: TenantId) -> (usize, usize) {
        self.tenant_sizes.get(&tenant).map_or((0, 0), |size| (size.entry_count, size.name_bytes))
    }

    /// Iterates over the partitions that serve a collection of `tenant`, even a dropped one.
    pub(super) fn iter_tenant_partitions(&self, tenant: TenantId) -> impl Iterator<Item = GroupId> {
        let range = (tenant, GroupId(0))..=(tenant, GroupId(u32::MAX));
        self.tenant_partitions.range(range).map(|((_, partition), _)| *partition)
    }

    /// Returns the highest id that has an entry, or 0.
    pub fn get_highest_collection(&self) -> CollectionId {
        self.collections.keys().next_back().copied().unwrap_or_default()
    }

    /// Iterates in order of id, with the dropped collections.
    pub fn iter_collections(&self) -> impl ExactSizeIterator<Item = &CollectionEntry> {
        self.collections.values()
    }

    /// Iterates in order of name over the collections, of `tenant` or of all, above `after`.
    pub fn iter_names(
        &self,
        tenant: Option<&str>,
        after: Option<&str>,
    ) -> impl Iterator<Item = &CollectionEntry> + use<'_> {
        let prefix = tenant.map(|tenant| format!("{tenant}/")).unwrap_or_default();
        // No name equals a prefix, so the bound can always be exclusive.
        let start = Bound::Excluded(after.unwrap_or_default().max(&prefix));
        let names = self.collection_ids.range::<str, _>((start, Bound::Unbounded));
        names
            .take_while(move |(name, _)| name.starts_with(&prefix))
            .map(|(_, collection)| &self.collections[collection])
    }

    /// Iterates in order of id over the collections that `partition` owns or is receiving, with
    /// the dropped ones.
    pub fn iter_partition(&self, partition: GroupId) -> impl Iterator<Item = &CollectionEntry> {
        let collections = self.partition_collections.get(&partition).into_iter().flatten();
        collections.map(|collection| &self.collections[collection])
    }

    /// Returns the length of `iter_partition`.
    pub fn count_partition(&self, partition: GroupId) -> usize {
        self.partition_collections.get(&partition).map_or(0, BTreeSet::len)
    }

    /// Iterates in order of id over the collections that have a `moving_to`.
    pub fn iter_moving(&self) -> impl ExactSizeIterator<Item = &CollectionEntry> {
        self.moving_collections.iter().map(|collection| &self.collections[collection])
    }

    /// Iterates in order of id over the collections that have a `former_owner`.
    pub fn iter_kept_copies(&self) -> impl Iterator<Item = &CollectionEntry> {
        self.kept_copies.iter().map(|collection| &self.collections[collection])
    }

    /// Iterates over the collections that have a pending name.
    pub fn iter_renaming(&self) -> impl Iterator<Item = &CollectionEntry> {
        self.renaming.iter().map(|(_, collection)| &self.collections[collection])
    }

    /// Returns the collection whose pending name is `name`.
    pub(super) fn find_renaming(&self, name: &str) -> Option<&CollectionEntry> {
        self.renaming.first()?;
        let (found, id) = self.renaming.range((Arc::from(name), CollectionId(0))..).next()?;
        self.collections.get(id).filter(|_| **found == *name)
    }

    pub fn create_snapshot(&self) -> CatalogDelta {
        CatalogDelta {
            base_version: 0,
            version: self.version,
            topology: Some(self.topology.clone()),
            tenants: self.tenants.values().cloned().collect(),
            collections: self.collections.values().cloned().collect(),
            removed_collections: Vec::new(),
            recovery_version: self.recovery_version,
            removed_tenants: Vec::new(),
            erasure: self.erasure,
            scoped_sinces: self.scoped_sinces.clone(),
        }
    }

    /// Applies `delta` if it follows this version or is a newer snapshot. Returns whether it did.
    pub fn apply_delta(&mut self, delta: &CatalogDelta) -> bool {
        if delta.is_snapshot() && delta.version > self.version {
            *self = Self::default();
        } else if delta.base_version != self.version || delta.version <= self.version {
            return false;
        }
        (self.version, self.recovery_version) = (delta.version, delta.recovery_version);
        if let Some(topology) = &delta.topology {
            self.update_topology(topology);
        }
        for tenant in &delta.tenants {
            self.tenant_ids.insert(tenant.name.clone(), tenant.id);
            self.tenants.insert(tenant.id, tenant.clone());
            match tenant.state {
                TenantState::Active => self.dropped_tenants.remove(&tenant.id),
                _ => self.dropped_tenants.insert(tenant.id),
            };
        }
        for tenant in delta.removed_tenants.iter().filter_map(|id| self.tenants.remove(id)) {
            self.tenant_ids.remove(&tenant.name);
            self.dropped_tenants.remove(&tenant.id);
        }
        self.erasure = delta.erasure.or(self.erasure);
        self.scoped_sinces = delta.scoped_sinces.clone().or(self.scoped_sinces.take());
        if delta.is_snapshot() {
            self.load_collections(&delta.collections);
            return true;
        }
        // After a recovery, a name may pass from one entry to another in any order.
        delta.collections.iter().for_each(|entry| self.remove_collection(entry.id));
        for entry in &delta.collections {
            self.remove_collection(entry.id);
            self.insert_collection(entry.clone());
        }
        for &collection in &delta.removed_collections {
            self.remove_collection(collection);
        }
        true
    }

    /// Removes from `topology` what this view already has, for a delta.
    pub(super) fn retain_topology_changes(&self, topology: &mut Topology) {
        topology.groups.retain(|it| self.topology.get_group(it.group) != Some(it));
        if topology.nodes == self.topology.nodes {
            topology.nodes.clear();
        }
    }

    fn update_topology(&mut self, changes: &Topology) {
        (self.topology.cluster_id, self.topology.version) = (changes.cluster_id, changes.version);
        self.topology.finalized_version =
            self.topology.finalized_version.max(changes.finalized_version);
        self.topology.settings.clone_from(&changes.settings);
        if !changes.nodes.is_empty() {
            self.topology.nodes = changes.nodes.clone();
        }
        for placement in &changes.groups {
            match self.topology.groups.get_mut(placement.group.0 as usize) {
                Some(existing) => *existing = placement.clone(),
                None => self.topology.groups.push(placement.clone()),
            }
        }
    }

    fn get_name_index(&mut self, entry: &CollectionEntry) -> &mut BTreeMap<Arc<str>, CollectionId> {
        if entry.is_hidden { &mut self.hidden_ids } else { &mut self.collection_ids }
    }

    /// Fills an empty view. Building the large indexes at once is much faster than inserting.
    fn load_collections(&mut self, entries: &[CollectionEntry]) {
        let (mut names, mut partitions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for entry in entries {
            if entry.is_dropped || entry.is_hidden {
                self.insert_name(entry);
            } else {
                names.push((entry.name.clone(), entry.id));
            }
            for partition in iter_partitions(entry) {
                partitions.entry(partition).or_default().push(entry.id);
            }
            self.count_entry(entry);
        }
        self.collection_ids = names.into_iter().collect();
        self.partition_collections =
            partitions.into_iter().map(|(group, ids)| (group, ids.into_iter().collect())).collect();
        self.collections = entries.iter().map(|entry| (entry.id, entry.clone())).collect();
    }

    fn insert_name(&mut self, entry: &CollectionEntry) {
        if entry.is_dropped {
            self.dropped_ids.insert((entry.name.clone(), entry.id));
        } else {
            self.get_name_index(entry).insert(entry.name.clone(), entry.id);
        }
    }

    /// Adds `entry` to the counts and to the small indexes.
    fn count_entry(&mut self, entry: &CollectionEntry) {
        self.collection_tenants.insert(entry.id, entry.tenant);
        let size = self.tenant_sizes.entry(entry.tenant).or_default();
        size.entry_count += 1;
        size.name_bytes += entry.name.len();
        self.name_bytes += entry.name.len();
        size.name_count += usize::from(!entry.is_dropped && !entry.is_hidden);
        *self.tenant_partitions.entry((entry.tenant, entry.partition)).or_default() += 1;
        self.moving_collections.extend(entry.moving_to.map(|_| entry.id));
        self.kept_copies.extend(entry.former_owner.map(|_| entry.id));
        self.renaming.extend(entry.get_pending_name().map(|name| (name.clone(), entry.id)));
    }

    fn insert_collection(&mut self, entry: CollectionEntry) {
        self.insert_name(&entry);
        for partition in iter_partitions(&entry) {
            self.partition_collections.entry(partition).or_default().insert(entry.id);
        }
        self.count_entry(&entry);
        self.collections.insert(entry.id, entry);
    }

    fn remove_collection(&mut self, collection: CollectionId) {
        let Some(entry) = self.collections.remove(&collection) else { return };
        self.collection_tenants.remove(&collection);
        self.moving_collections.remove(&collection);
        self.kept_copies.remove(&collection);
        if let Some(name) = entry.get_pending_name() {
            self.renaming.remove(&(name.clone(), collection));
        }
        if entry.is_dropped {
            self.dropped_ids.remove(&(entry.name.clone(), collection));
        } else {
            self.get_name_index(&entry).remove(&entry.name);
        }
        let size = self.tenant_sizes.get_mut(&entry.tenant).expect("the entry was counted");
        size.entry_count -= 1;
        size.name_bytes -= entry.name.len();
        self.name_bytes -= entry.name.len();
        size.name_count -= usize::from(!entry.is_dropped && !entry.is_hidden);
        if size.entry_count == 0 {
            self.tenant_sizes.remove(&entry.tenant);
        }
        let key = (entry.tenant, entry.partition);
        let entry_count = self.tenant_partitions.get_mut(&key).expect("the entry was counted");
        *entry_count -= 1;
        if *entry_count == 0 {
            self.tenant_partitions.remove(&key);
        }
        for partition in iter_partitions(&entry) {
            let collections = self.partition_collections.entry(partition).or_default();
            collections.remove(&collection);
            if collections.is_empty() {
                self.partition_collections.remove(&partition);
            }
        }
    }
}
