//! The part of the catalog that authorization and the measurement of usage need.

use std::sync::Arc;

use jovial_proto::control::TenantEntry;
use jovial_types::{ClusterVersion, CollectionId, CollectionKind, GroupId, TenantId};
use rustc_hash::FxHashMap;

use crate::catalog::CatalogDelta;

pub struct IndexedCollection {
    pub tenant: TenantId,
    pub partition: GroupId,
    pub kind: CollectionKind,
    /// `TENANT/NAME`.
    pub name: Arc<str>,
    pub cluster: Option<Arc<str>>,
}

#[derive(Default)]
pub struct TenantIndex {
    version: u64,
    /// `None` until a delta has a topology.
    cluster_version: Option<ClusterVersion>,
    collections: FxHashMap<CollectionId, IndexedCollection>,
    tenants: FxHashMap<TenantId, TenantEntry>,
    highest_collection: Option<CollectionId>,
    /// The tenants of the collections that were removed since the latest expiry, and in the period before.
    removals: [FxHashMap<CollectionId, TenantId>; 2],
    has_quotas: bool,
    is_recovering: bool,
}

impl TenantIndex {
    /// `delta` must be a snapshot, or follow the previous one.
    pub fn apply_delta(&mut self, delta: &CatalogDelta) {
        (self.version, self.is_recovering) = (delta.version, delta.recovery_version.is_some());
        let cluster_version = delta.topology.as_ref().map(|it| it.get_cluster_version());
        self.cluster_version = self.cluster_version.max(cluster_version);
        let mut previous = FxHashMap::default();
        if delta.is_snapshot() {
            previous = std::mem::take(&mut self.collections);
            self.tenants.clear();
            // A recovered catalog may issue ids below the highest that its lost entries had.
            self.highest_collection = None;
        }
        for entry in &delta.tenants {
            self.has_quotas |= entry.quota != Default::default();
            self.tenants.insert(entry.id, entry.clone());
        }
        for tenant in &delta.removed_tenants {
            self.tenants.remove(tenant);
        }
        for entry in &delta.collections {
            let (tenant, kind, name) = (entry.tenant, entry.kind, entry.name.clone());
            let (partition, cluster) = (entry.partition, entry.cluster.clone());
            let indexed = IndexedCollection { tenant, partition, kind, name, cluster };
            self.collections.insert(entry.id, indexed);
            self.highest_collection = self.highest_collection.max(Some(entry.id));
        }
        previous.retain(|collection, _| !self.collections.contains_key(collection));
        for collection in &delta.removed_collections {
            previous.extend(self.collections.remove_entry(collection));
            self.highest_collection = self.highest_collection.max(Some(*collection));
        }
        self.removals[0].extend(previous.into_iter().map(|(id, entry)| (id, entry.tenant)));
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        self.cluster_version.unwrap_or(ClusterVersion::LATEST)
    }

    /// Returns the tenant of `collection`, even if that was removed recently.
    pub fn find_billed_tenant(&self, collection: CollectionId) -> Option<TenantId> {
        let find_removed = || self.removals.iter().find_map(|it| it.get(&collection)).copied();
        self.get_collection(collection).map(|entry| entry.tenant).or_else(find_removed)
    }

    pub fn take_expired_removals(&mut self) -> FxHashMap<CollectionId, TenantId> {
        self.removals.swap(0, 1);
        std::mem::take(&mut self.removals[0])
    }

    pub fn get_collection(&self, collection: CollectionId) -> Option<&IndexedCollection> {
        self.collections.get(&collection)
    }

    /// Returns whether the entries may disagree with the partitions, after a forced recovery.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Returns whether `collection` is absent and is not newer than this index. A partition may
    /// still serve it, because a forced recovery can lose a drop.
    pub fn is_removed(&self, collection: CollectionId) -> bool {
        Some(collection) <= self.highest_collection && !self.collections.contains_key(&collection)
    }

    pub fn get_owner(&self, collection: CollectionId) -> Option<&TenantEntry> {
        self.tenants.get(&self.get_collection(collection)?.tenant)
    }

    /// Returns `false` only if no tenant has a quota.
    pub fn has_quotas(&self) -> bool {
        self.has_quotas
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn take_highest_id_from_removal_in_snapshot() {
        let mut index = TenantIndex::default();
        let removed_collections = vec![CollectionId(2)];
        index.apply_delta(&CatalogDelta { version: 5, removed_collections, ..Default::default() });
        assert_eq!([1, 2, 3].map(|id| index.is_removed(CollectionId(id))), [true, true, false]);
    }

    #[test]
    fn lower_highest_id_to_that_of_later_snapshot() {
        let mut index = TenantIndex::default();
        for (version, highest_id) in [(5, 9), (50, 2)] {
            let removed_collections = vec![CollectionId(highest_id)];
            index.apply_delta(&CatalogDelta { version, removed_collections, ..Default::default() });
        }
        assert_eq!([2, 3].map(|id| index.is_removed(CollectionId(id))), [true, false]);
    }
}
