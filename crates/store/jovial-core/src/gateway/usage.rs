//! Attributes the sizes and the traffic of collections to their tenants.

use std::collections::BTreeMap;

use jovial_proto::control::Traffic;
use jovial_types::{CollectionId, GroupId, TenantId};
use rustc_hash::FxHashMap;

use super::RequestFilter;
use crate::control::MeasuredSize;

/// The data thread waits for the index's lock when the catalog changes, so it is held for this many lookups.
const LOOKUP_BATCH_SIZE: usize = 1024;

/// The size of a collection's copy in one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CollectionSize {
    pub collection: CollectionId,
    pub byte_count: u64,
    /// If not, `byte_count` may include any amount of garbage.
    pub is_scanned: bool,
}

impl RequestFilter {
    pub fn get_catalog_version(&self) -> u64 {
        self.tenants.read().version()
    }

    /// Returns whether the tenant of `collection` is over its storage quota, if it has one.
    pub fn is_over_storage_quota(&self, collection: CollectionId) -> Option<bool> {
        let tenants = self.tenants.read();
        let owner = tenants.get_owner(collection)?;
        owner.quota.storage_bytes.map(|_| owner.is_over_storage_quota)
    }

    pub fn has_quotas(&self) -> bool {
        self.tenants.read().has_quotas()
    }

    /// Sums the `sizes` of a replica of `partition`, in order of tenant. It omits the collections that
    /// the catalog assigns to another partition, of which this one has a move's import or former copy.
    pub fn sum_sizes(&self, partition: GroupId, sizes: &[CollectionSize]) -> Vec<MeasuredSize> {
        let mut sums = BTreeMap::new();
        for batch in sizes.chunks(LOOKUP_BATCH_SIZE) {
            let tenants = self.tenants.read();
            for size in batch {
                let entry = tenants.get_collection(size.collection);
                let Some(entry) = entry.filter(|it| it.partition == partition) else { continue };
                let empty = MeasuredSize::new(entry.tenant, 0);
                let sum = sums.entry(entry.tenant).or_insert(empty);
                sum.byte_count += size.byte_count;
                sum.is_scanned &= size.is_scanned;
            }
        }
        sums.into_values().collect()
    }

    /// Sums `traffic` by tenant, also that of recently removed collections. It keeps that of the
    /// collections which are newer than this node's catalog for a later call.
    pub fn sum_traffic(
        &self,
        mut traffic: Vec<(CollectionId, Traffic)>,
    ) -> Vec<(TenantId, Traffic)> {
        let (mut sums, mut deferred) =
            (FxHashMap::<_, Traffic>::default(), self.deferred_traffic.lock());
        traffic.extend(deferred.drain());
        for batch in traffic.chunks(LOOKUP_BATCH_SIZE) {
            let tenants = self.tenants.read();
            for &(collection, added) in batch {
                if let Some(tenant) = tenants.find_billed_tenant(collection) {
                    *sums.entry(tenant).or_default() += added;
                } else if !tenants.is_removed(collection) {
                    *deferred.entry(collection).or_default() += added;
                }
            }
        }
        sums.into_iter().collect()
    }

    /// Forgets the tenants of the collections that were removed before the previous call.
    pub fn expire_removed_collections(&self) {
        let expired = self.tenants.write().take_expired_removals();
        drop(expired);
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::control::CollectionEntry;

    use super::*;
    use crate::catalog::CatalogDelta;

    const TENANT: TenantId = TenantId(7);

    fn create_entry(id: u32, partition: u32) -> CollectionEntry {
        let empty = postcard::from_bytes(&[0; 256]).unwrap();
        CollectionEntry {
            id: CollectionId(id),
            tenant: TENANT,
            partition: GroupId(partition),
            ..empty
        }
    }

    fn create_delta(base_version: u64, collections: &[u32], removed: &[u32]) -> CatalogDelta {
        CatalogDelta {
            base_version,
            version: base_version + 1,
            collections: collections.iter().map(|id| create_entry(*id, 2)).collect(),
            removed_collections: removed.iter().copied().map(CollectionId).collect(),
            ..CatalogDelta::default()
        }
    }

    /// Returns the written bytes that are billed after a write of 1 byte to each of `ids`.
    fn bill_writes(filter: &RequestFilter, ids: &[u32]) -> u64 {
        let traffic = Traffic { written_bytes: 1, read_bytes: 0 };
        let sums = filter.sum_traffic(ids.iter().map(|id| (CollectionId(*id), traffic)).collect());
        sums.iter().filter(|it| it.0 == TENANT).map(|it| it.1.written_bytes).sum()
    }

    #[test]
    fn count_only_the_copy_that_the_catalog_names() {
        let filter = RequestFilter::new(0);
        let moving = CollectionEntry { moving_to: Some(GroupId(3)), ..create_entry(1, 2) };
        let collections = vec![moving, create_entry(2, 3)];
        filter.apply_catalog_delta(&CatalogDelta { collections, ..create_delta(0, &[], &[]) });
        let sizes = [(1, 10, false), (2, 200, true)].map(|(id, byte_count, is_scanned)| {
            CollectionSize { collection: CollectionId(id), byte_count, is_scanned }
        });
        for (partition, byte_count, is_scanned) in [(2, 10, false), (3, 200, true)] {
            let expected = MeasuredSize { is_scanned, ..MeasuredSize::new(TENANT, byte_count) };
            assert_eq!(filter.sum_sizes(GroupId(partition), &sizes), [expected]);
        }
    }

    #[test]
    fn bill_traffic_of_removed_and_of_unknown_collections() {
        let filter = RequestFilter::new(0);
        filter.apply_catalog_delta(&create_delta(0, &[1, 2], &[]));
        filter.apply_catalog_delta(&create_delta(1, &[], &[1]));
        assert_eq!(bill_writes(&filter, &[1, 2, 3]), 2);
        // A snapshot removes collection 2, and brings collection 3.
        filter.apply_catalog_delta(&create_delta(0, &[3], &[]));
        assert_eq!(bill_writes(&filter, &[]), 1);
        for expected_bytes in [2, 2, 0] {
            assert_eq!(bill_writes(&filter, &[1, 2]), expected_bytes);
            filter.expire_removed_collections();
        }
        assert!(filter.deferred_traffic.lock().is_empty());
    }
}
