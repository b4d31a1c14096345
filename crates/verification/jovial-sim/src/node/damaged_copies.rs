//! Finds the damage that no peer can repair, because disk faults have left no second copy.

use std::collections::BTreeSet;

use jovial_core::replica::Position;
use jovial_types::{GroupId, NodeId};

use super::{Disk, Node};
use crate::world::World;

/// A damaged checkpoint with the updates of an entry that no log and no other checkpoint has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SoleDamagedCopy {
    group: GroupId,
    node: NodeId,
    /// The last entry that the replica has truncated.
    truncated: Position,
}

/// The disk of `node` before and after a wipe or a rollback.
pub struct DiskLoss {
    pub node: NodeId,
    pub before: Disk,
    pub after: Disk,
}

impl Disk {
    /// Returns whether the log or the checkpoint, even a damaged one, has the committed entry at `position`.
    fn has_entry(&self, group: GroupId, position: Position) -> bool {
        let mut entries = self.logs.get(&group).into_iter().flat_map(|log| &log.entries);
        entries.any(|entry| entry.position() == position)
            || self.snapshots.get(&group).is_some_and(|it| it.checkpoint.index >= position.index)
    }
}

impl Node {
    /// Returns the last entry that the replica of `group` has truncated, if its data is damaged.
    fn find_damaged_entry(&self, group: GroupId) -> Option<Position> {
        let process = self.process.as_ref()?;
        process.engine.groups.get(&group).filter(|data| data.is_corrupt)?;
        let commands = process.syncing_commands.iter().chain(&process.queued_commands);
        let truncated = match commands.flat_map(|it| &it.writes).rfind(|it| it.group == group) {
            Some(write) => write.state.truncated,
            None => self.disk.logs.get(&group)?.state.truncated,
        };
        (truncated.index > 0).then_some(truncated)
    }
}

impl World {
    pub fn list_sole_damaged_copies(&self) -> BTreeSet<SoleDamagedCopy> {
        let mut copies = BTreeSet::new();
        for node in self.nodes.values() {
            for &group in node.disk.snapshots.keys() {
                let mut peers = self.nodes.values().filter(|it| it.id != node.id && !it.is_retired);
                if let Some(truncated) = node.find_damaged_entry(group)
                    && !peers.any(|peer| peer.disk.has_entry(group, truncated))
                {
                    copies.insert(SoleDamagedCopy { group, node: node.id, truncated });
                }
            }
        }
        copies
    }

    /// Returns whether a wipe or a rollback has removed the entry `truncated` from a peer of `node`.
    fn has_peer_lost_entry(
        &self,
        SoleDamagedCopy { group, node, truncated }: SoleDamagedCopy,
    ) -> bool {
        self.disk_losses.iter().any(|loss| {
            loss.node != node
                && loss.before.has_entry(group, truncated)
                && !loss.after.has_entry(group, truncated)
        })
    }

    /// Records the copies that a disk fault has added to `previous_copies`, if a peer has lost the
    /// entry with its disk. Any other sole copy results from a step of the product, and fails the run.
    pub fn record_sole_damaged_copies(&mut self, previous_copies: &BTreeSet<SoleDamagedCopy>) {
        let mut copies = self.list_sole_damaged_copies();
        copies.retain(|copy| self.has_peer_lost_entry(*copy));
        self.sole_damaged_copies.extend(copies.difference(previous_copies));
    }

    /// Makes each recorded copy readable again if it is still the only one, as after a transient read error.
    pub fn restore_sole_damaged_copies(&mut self) {
        for copy in &self.list_sole_damaged_copies() & &self.sole_damaged_copies {
            tracing::info!(time = ?self.environment.now, ?copy, "restoring a sole damaged copy");
            let (node, environment) = self.get_node(copy.node);
            environment.invariants.record_coverage("restored sole damaged copies");
            let snapshot = node.disk.snapshots[&copy.group].clone();
            node.receive_snapshot(environment, copy.node, copy.group, snapshot);
        }
    }
}
