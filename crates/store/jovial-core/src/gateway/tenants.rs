//! The part of the catalog that authorization and the measurement of storage quotas need.

use std::sync::Arc;

use jovial_proto::control::TenantEntry;
use jovial_types::{CollectionId, CollectionKind, TenantId};
use rustc_hash::FxHashMap;

use crate::catalog::CatalogDelta;

pub struct IndexedCollection {
    pub tenant: TenantId,
    pub kind: CollectionKind,
    /// `TENANT/NAME`.
    pub name: Arc<str>,
    pub cluster: Option<Arc<str>>,
}

#[derive(Default)]
pub struct TenantIndex {
    collections: FxHashMap<CollectionId, IndexedCollection>,
    tenants: FxHashMap<TenantId, TenantEntry>,
    highest_collection: Option<CollectionId>,
    has_quotas: bool,
    is_recovering: bool,
}

impl TenantIndex {
    /// `delta` must be a snapshot, or follow the previous one.
    pub fn apply_delta(&mut self, delta: &CatalogDelta) {
        self.is_recovering = delta.recovery_version.is_some();
        if delta.is_snapshot() {
            self.collections.clear();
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
            let cluster = entry.cluster.clone();
            self.collections.insert(entry.id, IndexedCollection { tenant, kind, name, cluster });
            self.highest_collection = self.highest_collection.max(Some(entry.id));
        }
        for collection in &delta.removed_collections {
            self.collections.remove(collection);
            self.highest_collection = self.highest_collection.max(Some(*collection));
        }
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
