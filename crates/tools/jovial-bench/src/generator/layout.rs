//! Which tenant, worker and controllers each collection belongs to.
//!
//! Collections are numbered from 0: the tables by tenant, the sources by tenant, the large table
//! if there is one, and the table of each controller. Tenant 0 is the largest.

use std::ops::Range;

use rand::seq::SliceRandom;

use super::{compute_zipf_weight, create_rng};
use crate::workload::Workload;

const SAMPLED_COLLECTION_COUNT: u32 = 200;

/// The collections of a workload.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The first table of each tenant, and then the number of tables.
    table_offsets: Vec<u32>,
    /// The first source of each tenant, and then the number of tables and sources.
    source_offsets: Vec<u32>,
    has_large_table: bool,
    controller_count: u32,
}

/// Divides `start..start + total` among `count` tenants: `minimum` each, and the rest by `skew`.
fn compute_offsets(start: u32, total: u32, count: u32, minimum: u32, skew: f64) -> Vec<u32> {
    let total_weight: f64 = (0..count).map(|rank| compute_zipf_weight(rank, skew)).sum();
    let skewed_total = f64::from(total - minimum * count);
    let mut cumulative_weight = 0.0;
    let ends = (0..count).map(|rank| {
        cumulative_weight += compute_zipf_weight(rank, skew);
        let skewed_count = (skewed_total * cumulative_weight / total_weight).round() as u32;
        start + minimum * (rank + 1) + skewed_count
    });
    std::iter::once(start).chain(ends).collect()
}

/// Returns the name of the compute cluster of `controller`.
pub fn format_cluster_name(prefix: &str, controller: u32) -> String {
    format!("{prefix}c{}", controller + 1)
}

impl Layout {
    /// Computes the layout of a validated `workload`.
    pub fn new(workload: &Workload) -> Self {
        let collections = &workload.collections;
        let (tenants, skew) = (collections.tenants, collections.tenant_size_skew);
        let tables = collections.tables;
        Self {
            table_offsets: compute_offsets(0, tables, tenants, 2, skew),
            source_offsets: compute_offsets(tables, collections.sources, tenants, 0, skew),
            has_large_table: workload.large_table.rows > 0,
            controller_count: workload.topology.controllers,
        }
    }

    pub fn tenant_count(&self) -> u32 {
        self.table_offsets.len() as u32 - 1
    }

    /// Returns the tables that transactions write.
    pub fn tables(&self) -> Range<u32> {
        0..self.source_offsets[0]
    }

    pub fn sources(&self) -> Range<u32> {
        self.source_offsets[0]..self.source_offsets[self.tenant_count() as usize]
    }

    pub fn large_table(&self) -> Option<u32> {
        self.has_large_table.then(|| self.sources().end)
    }

    /// Returns the tables that the controllers write under their epochs, one each.
    pub fn controller_tables(&self) -> Range<u32> {
        let start = self.sources().end + u32::from(self.has_large_table);
        start..start + self.controller_count
    }

    pub fn collections(&self) -> Range<u32> {
        0..self.controller_tables().end
    }

    pub fn get_tenant_tables(&self, tenant: u32) -> Range<u32> {
        self.table_offsets[tenant as usize]..self.table_offsets[tenant as usize + 1]
    }

    /// Returns the tables and sources of `tenant`, without the large table.
    pub fn list_tenant_collections(&self, tenant: u32) -> impl Iterator<Item = u32> + use<> {
        let sources =
            self.source_offsets[tenant as usize]..self.source_offsets[tenant as usize + 1];
        self.get_tenant_tables(tenant).chain(sources)
    }

    pub fn find_tenant(&self, collection: u32) -> u32 {
        if self.large_table() == Some(collection) {
            return 0;
        }
        let is_table = self.tables().contains(&collection);
        let offsets = if is_table { &self.table_offsets } else { &self.source_offsets };
        offsets.partition_point(|offset| *offset <= collection) as u32 - 1
    }

    /// Returns `TENANT/NAME`. The name of its tenant or compute cluster starts with `prefix`.
    pub fn format_name(&self, prefix: &str, collection: u32) -> String {
        // This is the one table that a controller's credential may write.
        if let Some(controller) = collection.checked_sub(self.controller_tables().start) {
            return format!("system/assignments.{}", format_cluster_name(prefix, controller));
        }
        let kind = if self.sources().contains(&collection) { "source" } else { "table" };
        format!("{prefix}tenant{}/{kind}{collection}", self.find_tenant(collection))
    }

    /// Returns whether `collection` is among the few whose sinces are compared with their holds.
    pub fn is_sampled(&self, collection: u32) -> bool {
        let count = self.sources().end;
        collection < count && collection.is_multiple_of(count.div_ceil(SAMPLED_COLLECTION_COUNT))
    }

    /// Returns the evenly spaced tables that have a listener. The first is the busiest.
    pub fn list_listened_tables(&self, workload: &Workload) -> impl Iterator<Item = u32> + use<> {
        let table_count = u64::from(self.tables().end);
        let count = u64::from(workload.listens.tables).min(table_count);
        (0..count).map(move |index| (index * table_count / count) as u32)
    }

    /// Returns the sources that `worker` writes.
    pub fn list_worker_sources(&self, worker: u32, worker_count: u32) -> Vec<u32> {
        self.sources().skip(worker as usize).step_by(worker_count as usize).collect()
    }

    /// Returns the tenants that `controller` holds, in increasing order.
    ///
    /// The tenants form a shuffled ring, and the controllers hold evenly spaced arcs of it, so
    /// every tenant is held once the fractions add up to 1.
    pub fn list_held_tenants(&self, workload: &Workload, controller: u32) -> Vec<u32> {
        let mut ring: Vec<u32> = (0..self.tenant_count()).collect();
        ring.shuffle(&mut create_rng(workload.seed, "held_tenants", 0));
        let fraction = workload.holds.collection_fraction;
        let total = f64::from(self.sources().end);
        let arc_start = f64::from(controller) / f64::from(workload.topology.controllers);
        let mut offset = 0.0;
        let get_distance = |tenant: u32| {
            let size = self.list_tenant_collections(tenant).count() as f64;
            offset += size;
            (((offset - size / 2.0) / total - arc_start).rem_euclid(1.0), tenant)
        };
        let distances: Vec<(f64, u32)> = ring.into_iter().map(get_distance).collect();
        let nearest = distances.iter().map(|(distance, _)| *distance).fold(1.0, f64::min);
        let is_held = |distance: f64| fraction > 0.0 && distance <= fraction.max(nearest);
        let mut tenants: Vec<u32> =
            distances.into_iter().filter(|entry| is_held(entry.0)).map(|entry| entry.1).collect();
        tenants.sort_unstable();
        tenants
    }

    /// Returns the collections that `controller` holds, in increasing order.
    pub fn list_held_collections(&self, workload: &Workload, controller: u32) -> Vec<u32> {
        let tenants = self.list_held_tenants(workload, controller).into_iter();
        let mut collections: Vec<u32> =
            tenants.flat_map(|tenant| self.list_tenant_collections(tenant)).collect();
        collections.sort_unstable();
        collections
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn assign_every_collection_to_one_tenant() {
        let layout = Layout::new(&Workload::default());
        assert_eq!((layout.tables(), layout.sources()), (0..9000, 9000..15000));
        let mut collection_count = 0;
        for tenant in 0..600 {
            assert!(layout.get_tenant_tables(tenant).len() >= 2);
            for collection in layout.list_tenant_collections(tenant) {
                assert_eq!(layout.find_tenant(collection), tenant);
                collection_count += 1;
            }
        }
        assert_eq!(collection_count, 15000);
        assert!(layout.get_tenant_tables(0).len() > 50 * layout.get_tenant_tables(599).len());
    }

    #[test]
    fn hold_requested_fraction_and_cover_every_collection() {
        let mut workload = Workload::default();
        let layout = Layout::new(&workload);
        assert_eq!(layout.list_held_collections(&workload, 7).len(), 15000);
        workload.holds.collection_fraction = 0.1;
        let holds: Vec<u32> =
            (0..40).flat_map(|index| layout.list_held_collections(&workload, index)).collect();
        assert!(holds.len().abs_diff(60000) < 1500, "hold_count={}", holds.len());
        assert_eq!(BTreeSet::from_iter(holds).len(), 15000);
        workload.holds.collection_fraction = 0.0;
        assert!(layout.list_held_collections(&workload, 0).is_empty());
    }
}
