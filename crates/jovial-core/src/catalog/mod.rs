//! The catalog: names, placement and the nodes of the cluster.

mod placement;
mod view;

pub use placement::create_initial_topology;
pub use view::{CatalogDelta, CatalogView};
