//! The catalog: names, placement and the nodes of the cluster.
//!
//! It holds desired state only. Data planes follow it by versioned deltas, bring their partitions
//! in line with it, and report what they have. The catalog's leader compares those reports with the
//! desired state and runs the balancer, whose decisions are log entries of its own term: a deposed
//! leader's plans are never applied. Nothing here is on the commit path.

mod balancer;
mod cells;
mod collections;
mod cut_links;
mod followers;
mod health;
mod leader;
mod moves;
mod nodes;
mod placement;
mod recovery;
#[cfg(test)]
mod recovery_tests;
mod renames;
mod reports;
mod restores;
mod savepoint_table;
mod savepoints;
mod sizes;
mod state;
mod tenants;
#[cfg(test)]
mod tests;
mod tombstones;
mod usage;
mod v1;
mod v3;
mod view;

pub(crate) use balancer::MIN_HOT_COST;
pub(crate) use cells::list_cells;
pub use health::DEFAULT_REBUILD_DELAY;
pub(crate) use leader::CatalogLeader;
pub use placement::create_initial_topology;
pub(crate) use state::CatalogState;
pub use tenants::ErasureMark;
pub use view::{CatalogDelta, CatalogView};

/// Returns a collection's `name` from its first slash on. The rest may have further slashes.
pub(crate) fn strip_tenant(name: &str) -> &str {
    name.find('/').map_or("", |index| &name[index..])
}
