//! Arranges the nodes in cells and columns, and so decides which of them have links.
//!
//! ```text
//! cell 0:  n1 - n2 - n3      Two nodes are neighbors if they are in one cell or one column, or
//!           |    |    |      replicate a group together. Any others have an intermediate node,
//! cell 1:  n4 - n5 - n6      which is a neighbor of both.
//! ```

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::control::{COLUMN_COUNT, MIN_GRID_CELL_COUNT, Topology};
use jovial_types::NodeId;

use crate::catalog::list_cells;

#[derive(Clone, Copy, Debug)]
struct Position {
    cell: usize,
    column: usize,
}

/// A function of the topology, so nodes with the same one agree on it. It is empty in a small cluster.
#[derive(Debug, Default)]
pub struct Grid {
    cells: Vec<Vec<NodeId>>,
    positions: BTreeMap<NodeId, Position>,
    /// Both orders of every two replicas of a group.
    replication_links: BTreeSet<(NodeId, NodeId)>,
}

impl Grid {
    /// With two or three zones, a node's column is its zone, so that no path crosses zones twice.
    /// Otherwise it is the node's index in its cell, modulo 3.
    pub fn new(topology: &Topology) -> Self {
        let mut cells = list_cells(topology);
        if cells.len() < MIN_GRID_CELL_COUNT {
            return Self::default();
        }
        let zones = BTreeSet::from_iter(topology.nodes.iter().map(|entry| &entry.zone));
        let get_zone_index =
            |node| Some(zones.range::<&String, _>(..&topology.get_node(node)?.zone).count());
        let has_zone_columns = (2..=COLUMN_COUNT).contains(&zones.len());
        let mut positions = BTreeMap::new();
        for (cell, members) in cells.iter_mut().enumerate() {
            members.sort_by_cached_key(|node| (get_zone_index(*node), *node));
            for (index, node) in members.iter().enumerate() {
                let column = get_zone_index(*node).filter(|_| has_zone_columns);
                let column = column.unwrap_or(index % COLUMN_COUNT);
                positions.insert(*node, Position { cell, column });
            }
        }
        let replication_links = topology.groups.iter().flat_map(|placement| {
            let replicas = &placement.replicas;
            replicas.iter().flat_map(|first| replicas.iter().map(|second| (*first, *second)))
        });
        Self { cells, positions, replication_links: replication_links.collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    pub fn node_count(&self) -> usize {
        self.positions.len()
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.positions.keys().copied()
    }

    pub fn is_same_column(&self, first: NodeId, second: NodeId) -> bool {
        let get_column = |node| self.positions.get(&node).map(|position| position.column);
        get_column(first) == get_column(second)
    }

    /// Returns the node between `first` and `second`, or `None` if they use a direct link. Both
    /// directions have the same one, so both ends notice its failure.
    pub fn find_intermediate_node(&self, first: NodeId, second: NodeId) -> Option<NodeId> {
        let mut ends = [*self.positions.get(&first)?, *self.positions.get(&second)?];
        if ends[0].cell == ends[1].cell
            || ends[0].column == ends[1].column
            || self.replication_links.contains(&(first, second))
        {
            return None;
        }
        // Each cell has the intermediate nodes for half of the others.
        let cell_sum = ends[0].cell + ends[1].cell;
        if (ends[0].cell < ends[1].cell) == cell_sum.is_multiple_of(2) {
            ends.reverse();
        }
        let find_in_cell = |cell_end: Position, column_end: Position| {
            let members = self.cells[cell_end.cell].iter().copied();
            let mut nodes = members.filter(|node| self.positions[node].column == column_end.column);
            nodes.nth((cell_sum / 2).checked_rem(nodes.clone().count())?)
        };
        find_in_cell(ends[0], ends[1]).or_else(|| find_in_cell(ends[1], ends[0]))
    }
}
