//! The tenants' sizes, which the catalog's leader sums from the partitions' measurements.
//!
//! A sum has each of the tenant's collections once, or is incomplete. A node measures a collection
//! only in the partition that its catalog names, so a measurement of a catalog version before a
//! move's end is outdated for that tenant, at the origin and at the destination.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::CollectionEntry;
use jovial_types::{CollectionId, GroupId, TenantId};

use super::{CatalogState, CatalogView};
use crate::Monotonic;
use crate::control::{MeasuredSize, PartitionSizes};

/// A sum is incomplete this long after the arrival of its oldest measurement.
const MAX_MEASUREMENT_AGE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
struct SizeSum {
    /// Over the partitions whose measurement is not outdated, however old it is.
    byte_count: u64,
    staged_bytes: u64,
    is_scanned: bool,
    /// `None` if a partition's measurement is missing or outdated.
    expires_at: Option<Monotonic>,
}

impl SizeSum {
    fn is_complete(&self, now: Monotonic) -> bool {
        self.expires_at.is_some_and(|expires_at| now < expires_at)
    }
}

#[derive(Debug, Default)]
pub(super) struct SizeTracker {
    /// Each with the time of its arrival.
    measurements: BTreeMap<GroupId, (Monotonic, PartitionSizes)>,
    /// The catalog version that the following fields have. It is 0 in a new leader.
    version: u64,
    /// The moves that ended at or below this version are unknown.
    min_version: u64,
    is_recovering: bool,
    /// The latest version that has moved one of the tenant's collections from or to the partition.
    move_versions: BTreeMap<(TenantId, GroupId), u64>,
    /// The partition of each collection that a later version may give another one.
    owners: BTreeMap<CollectionId, GroupId>,
    /// The latest complete sum of each tenant with a move, for the time until its next one.
    saved_sums: BTreeMap<TenantId, SizeSum>,
}

fn can_change_owner(entry: &CollectionEntry) -> bool {
    entry.moving_to.is_some() || entry.former_owner.is_some()
}

impl SizeTracker {
    pub fn record_measurement(&mut self, now: Monotonic, sizes: PartitionSizes) {
        self.measurements.insert(sizes.partition, (now, sizes));
    }

    /// Must follow each change of the catalog, before the next sum.
    pub fn follow_catalog(&mut self, state: &CatalogState) {
        let view = &state.view;
        let version = std::mem::replace(&mut self.version, view.version());
        let deltas = state.iter_deltas(version).filter(|_| version > 0).map(Vec::from_iter);
        // A recovery assigns collections to the partitions that have them, without a move.
        let was_recovering =
            std::mem::replace(&mut self.is_recovering, view.recovery_version().is_some());
        let Some(deltas) = deltas.filter(|deltas| {
            !was_recovering && deltas.iter().all(|it| it.recovery_version.is_none())
        }) else {
            self.min_version = view.version();
            let entries = view.iter_collections().filter(|it| can_change_owner(it));
            self.owners = entries.map(|entry| (entry.id, entry.partition)).collect();
            return;
        };
        for delta in deltas {
            for entry in &delta.collections {
                if let Some(owner) = self.owners.remove(&entry.id)
                    && owner != entry.partition
                {
                    let keys = [owner, entry.partition].map(|partition| (entry.tenant, partition));
                    self.move_versions.extend(keys.map(|key| (key, delta.version)));
                }
                self.owners.extend(can_change_owner(entry).then_some((entry.id, entry.partition)));
            }
            delta.removed_collections.iter().for_each(|id| _ = self.owners.remove(id));
            if !delta.removed_tenants.is_empty() {
                self.move_versions.retain(|(tenant, _), _| view.get_tenant(*tenant).is_some());
            }
        }
    }

    /// Must precede each proposal that can end a move.
    pub fn save_sums(&mut self, now: Monotonic, view: &CatalogView) {
        self.saved_sums.retain(|_, sum| sum.is_complete(now));
        for tenant in BTreeSet::from_iter(view.iter_moving().map(|entry| entry.tenant)) {
            let sum = self.sum_measurements(view, tenant);
            self.saved_sums.extend(sum.is_complete(now).then_some((tenant, sum)));
        }
    }

    fn sum_measurements(&self, view: &CatalogView, tenant: TenantId) -> SizeSum {
        let mut sum = SizeSum {
            byte_count: 0,
            staged_bytes: 0,
            is_scanned: true,
            expires_at: Some(Monotonic::MAX),
        };
        for partition in view.iter_tenant_partitions(tenant) {
            let move_version = self.move_versions.get(&(tenant, partition)).copied();
            let min_version = self.min_version.max(move_version.unwrap_or(0));
            let measurement = self.measurements.get(&partition);
            let measurement = measurement.filter(|(_, it)| it.catalog_version >= min_version);
            let expires_at = measurement.map(|(heard_at, _)| *heard_at + MAX_MEASUREMENT_AGE);
            sum.expires_at = sum.expires_at.min(expires_at);
            if let Some(size) = measurement.and_then(|(_, sizes)| sizes.get_tenant(tenant)) {
                sum.byte_count = sum.byte_count.saturating_add(size.byte_count);
                sum.staged_bytes = sum.staged_bytes.saturating_add(size.staged_bytes);
                sum.is_scanned &= size.is_scanned;
            }
        }
        sum
    }

    /// Returns the live size of `tenant`, or `None` if it is unknown.
    pub fn get_live_bytes(
        &self,
        now: Monotonic,
        view: &CatalogView,
        tenant: TenantId,
    ) -> Option<u64> {
        let mut sums =
            [Some(self.sum_measurements(view, tenant)), self.saved_sums.get(&tenant).copied()]
                .into_iter()
                .flatten();
        let sum = sums.find(|sum| sum.is_complete(now) && sum.is_scanned)?;
        (view.recovery_version().is_none()).then_some(sum.byte_count)
    }

    /// Returns the tenants whose `is_over_storage_quota` is wrong. Only a complete sum clears it.
    /// Garbage counts until a scan has found it, since the scan of a large collection takes minutes.
    pub fn list_quota_flags(&self, now: Monotonic, view: &CatalogView) -> Vec<(TenantId, bool)> {
        let flags = view.iter_tenants().filter_map(|tenant| {
            let limit = tenant.quota.storage_bytes?;
            let sum = self.sum_measurements(view, tenant.id);
            let is_over = sum.byte_count.saturating_add(sum.staged_bytes) > limit;
            let is_known = is_over || (sum.is_complete(now) && view.recovery_version().is_none());
            (is_known && is_over != tenant.is_over_storage_quota).then_some((tenant.id, is_over))
        });
        flags.collect()
    }

    /// Records a report of cluster version 6, which has no catalog version. Its `quota_bytes` omit the
    /// tenants without a storage quota, and `all_bytes` come only every few seconds.
    pub fn record_version_6_sizes(
        &mut self,
        now: Monotonic,
        partition: GroupId,
        quota_bytes: &[(TenantId, u64)],
        all_bytes: &[(TenantId, u64)],
    ) {
        let sizes = BTreeMap::from_iter(all_bytes.iter().chain(quota_bytes).copied());
        let convert = |(tenant, byte_count)| MeasuredSize::new(tenant, byte_count);
        let tenants = sizes.into_iter().map(convert).collect();
        let sizes = PartitionSizes { partition, catalog_version: self.version, tenants };
        self.record_measurement(now, sizes);
    }
}

#[cfg(test)]
mod tests;
