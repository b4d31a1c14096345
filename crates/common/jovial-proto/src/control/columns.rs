//! What clients know of the grid, on which two nodes have a link if they share a cell or a column.

use std::collections::BTreeSet;

use jovial_types::NodeId;

use super::Topology;

/// Also the number of nodes in a cell.
pub const COLUMN_COUNT: usize = 3;
/// A smaller cluster has no grid. It has so few links that a second hop costs more than it saves.
pub const MIN_GRID_CELL_COUNT: usize = 4;

impl Topology {
    /// Returns the column of each of `nodes`, or `None` if there is no grid or the node has no partition.
    ///
    /// With two or three zones, a column is a zone. Otherwise the result can be wrong for a cell that
    /// has more than three nodes or whose replicas are moving.
    pub fn estimate_columns(&self) -> Vec<Option<usize>> {
        let mut columns = vec![None; self.nodes.len()];
        if self.nodes.len() < MIN_GRID_CELL_COUNT * COLUMN_COUNT {
            return columns;
        }
        let zones = Vec::from_iter(BTreeSet::from_iter(self.nodes.iter().map(|it| &it.zone)));
        let has_zone_columns = (2..=COLUMN_COUNT).contains(&zones.len());
        let locate_node = |node: &NodeId| {
            let index = self.find_node_index(*node)?;
            Some((zones.binary_search(&&self.nodes[index].zone).ok()?, index))
        };
        for placement in self.partitions() {
            let mut members: Vec<_> = placement.replicas.iter().filter_map(locate_node).collect();
            members.sort_unstable();
            for (rank, (zone, index)) in members.into_iter().enumerate() {
                columns[index].get_or_insert(if has_zone_columns {
                    zone
                } else {
                    rank % COLUMN_COUNT
                });
            }
        }
        columns
    }
}
