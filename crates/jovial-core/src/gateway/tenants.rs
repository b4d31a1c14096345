//! The part of the catalog that authorization and quotas need.

use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::TenantEntry;
use jovial_types::{CollectionId, CollectionKind, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Monotonic;
use crate::catalog::CatalogDelta;

pub struct IndexedCollection {
    pub tenant: TenantId,
    pub kind: CollectionKind,
    /// `TENANT/NAME`.
    pub name: Arc<str>,
}

pub struct IndexedTenant {
    pub entry: TenantEntry,
    /// The time at which the tenant's past writes are paid for, at its write rate.
    paid_until: Mutex<Monotonic>,
}

#[derive(Default)]
pub struct TenantIndex {
    collections: FxHashMap<CollectionId, IndexedCollection>,
    tenants: FxHashMap<TenantId, IndexedTenant>,
    highest_collection: Option<CollectionId>,
    has_quotas: bool,
}

impl TenantIndex {
    /// `delta` must be a snapshot, or follow the previous one.
    pub fn apply_delta(&mut self, delta: &CatalogDelta) {
        if delta.is_snapshot() {
            self.collections.clear();
        }
        for entry in &delta.tenants {
            self.has_quotas |= entry.quota != Default::default();
            let tenant = IndexedTenant { entry: entry.clone(), paid_until: Mutex::default() };
            self.tenants.insert(entry.id, tenant);
        }
        for entry in &delta.collections {
            let (tenant, kind, name) = (entry.tenant, entry.kind, entry.name.clone());
            self.collections.insert(entry.id, IndexedCollection { tenant, kind, name });
            self.highest_collection = self.highest_collection.max(Some(entry.id));
        }
        for collection in &delta.removed_collections {
            self.collections.remove(collection);
        }
    }

    pub fn get_collection(&self, collection: CollectionId) -> Option<&IndexedCollection> {
        self.collections.get(&collection)
    }

    /// Returns whether a collection that is absent was removed, as opposed to not known yet.
    pub fn is_removed(&self, collection: CollectionId) -> bool {
        Some(collection) <= self.highest_collection
    }

    pub fn get_owner(&self, collection: CollectionId) -> Option<&IndexedTenant> {
        self.tenants.get(&self.get_collection(collection)?.tenant)
    }

    /// Returns `false` only if no tenant has a quota.
    pub fn has_quotas(&self) -> bool {
        self.has_quotas
    }
}

impl IndexedTenant {
    /// A tenant may write this far ahead of its rate.
    const BURST: Duration = Duration::from_secs(1);

    /// Returns how long the tenant must wait before it may write, if it must.
    pub fn get_write_delay(&self, now: Monotonic) -> Option<Duration> {
        if self.entry.quota.write_bytes_per_sec? == 0 {
            return Some(Self::BURST);
        }
        self.paid_until.lock().checked_sub(now + Self::BURST)
    }

    pub fn charge_write(&self, now: Monotonic, byte_count: usize) {
        if let Some(bytes_per_sec @ 1..) = self.entry.quota.write_bytes_per_sec {
            let mut paid_until = self.paid_until.lock();
            *paid_until = now.max(*paid_until)
                + Duration::from_secs_f64(byte_count as f64 / bytes_per_sec as f64);
        }
    }
}
