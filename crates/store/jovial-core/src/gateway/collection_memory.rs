//! Keeps the collections within the memory that a node has for them, and each tenant within a share.
//!
//! A replica cannot refuse committed state, so the catalog's leader refuses to create it.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{Error, Result};

use crate::catalog::CatalogView;

/// What a collection takes on a node that has its partition, the catalog and the copies of that.
const COLLECTION_BYTES: u64 = 1280;
const BYTES_PER_NAME_BYTE: u64 = 5;
const TYPICAL_NAME_BYTES: u64 = 32;
/// With its lag or its unlogged timestamp, and its part of a checkpoint.
const HOLD_BYTES: u64 = 40;
/// Only a drop or an operator ends the refusal. It is `overloaded` like that of a quota, since an
/// earlier send of the request may have passed.
const RETRY_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub struct CollectionMemory {
    limit_bytes: Option<u64>,
}

/// The memory that a change of the catalog adds, by tenant.
#[derive(Debug, Default)]
pub struct MemoryGrowth(BTreeMap<String, u64>);

/// Returns the memory of a node that has all `collection_count` collections, and `hold_count` holds.
pub fn estimate_state_bytes(collection_count: usize, hold_count: usize) -> u64 {
    estimate_bytes((collection_count, 0))
        + collection_count as u64 * BYTES_PER_NAME_BYTE * TYPICAL_NAME_BYTES
        + hold_count as u64 * HOLD_BYTES
}

fn estimate_bytes((collection_count, name_bytes): (usize, usize)) -> u64 {
    collection_count as u64 * COLLECTION_BYTES + name_bytes as u64 * BYTES_PER_NAME_BYTE
}

impl MemoryGrowth {
    /// Counts a collection that gets `name`. It is new unless it has an `old_name`.
    pub fn add_name(&mut self, name: &str, old_name: Option<&str>) {
        let old_bytes = old_name.map_or(0, |old_name| estimate_bytes((1, old_name.len())));
        let bytes = estimate_bytes((1, name.len())).saturating_sub(old_bytes);
        let tenant = name.split_once('/').map_or(name, |(tenant, _)| tenant);
        match self.0.get_mut(tenant) {
            Some(total) => *total += bytes,
            None if bytes > 0 => _ = self.0.insert(tenant.to_owned(), bytes),
            None => {}
        }
    }
}

impl CollectionMemory {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes: Some(limit_bytes) }
    }

    /// Fails if `growth` does not fit beside the collections of `view` and the `proposed` changes.
    /// With `has_shares`, it also fails if one of its tenants would use more than remains free.
    pub fn check_growth<'a>(
        &self,
        view: &CatalogView,
        growth: &MemoryGrowth,
        proposed: impl Iterator<Item = &'a MemoryGrowth>,
        has_shares: bool,
    ) -> Result<()> {
        let Some(limit_bytes) = self.limit_bytes.filter(|_| !growth.0.is_empty()) else {
            return Ok(());
        };
        let mut added =
            BTreeMap::from_iter(growth.0.iter().map(|(tenant, bytes)| (tenant, *bytes)));
        let mut required_bytes = estimate_bytes(view.get_size()) + added.values().sum::<u64>();
        for (tenant, bytes) in proposed.flat_map(|it| &it.0) {
            required_bytes += bytes;
            added.entry(tenant).and_modify(|total| *total += bytes);
        }
        let Some(free_bytes) = limit_bytes.checked_sub(required_bytes) else {
            let message = format!(
                "the collections would not fit a node's memory, so drop some or raise --memory-limit on every node: \
                 collection_count={}, required_bytes={required_bytes}, limit_bytes={limit_bytes}",
                view.get_size().0
            );
            return Err(Error::overloaded(message, RETRY_AFTER));
        };
        for (tenant, added_bytes) in added.into_iter().filter(|_| has_shares) {
            let size = view.find_tenant(tenant).map(|it| view.get_tenant_size(it.id));
            let tenant_bytes = estimate_bytes(size.unwrap_or_default()) + added_bytes;
            if tenant_bytes > free_bytes {
                let message = format!(
                    "the tenant's collections would take more of a node's memory than remains free, so drop some or \
                     raise --memory-limit on every node: tenant={tenant:?}, tenant_bytes={tenant_bytes}, \
                     free_bytes={free_bytes}"
                );
                return Err(Error::overloaded(message, RETRY_AFTER));
            }
        }
        Ok(())
    }
}
