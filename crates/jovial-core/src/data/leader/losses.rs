//! Logs the steps of the check that `partition/losses.rs` describes.

use jovial_proto::admin::LossUpdate;
use jovial_types::GroupId;

use crate::data::{DataPlane, PartitionReplica};
use crate::partition::Command;

impl DataPlane {
    /// Answers `AdminRequest::UpdateLosses`. Call `poll` afterwards.
    pub fn update_losses(&mut self, update: &LossUpdate) -> Vec<(GroupId, bool)> {
        // The fence or the placements of the current catalog must precede `Resume` in the log.
        // Those of an older view would let the partition serve its outdated copies.
        let awaits_catalog = matches!(update, LossUpdate::Resume { catalog_version, .. }
            if !self.link.has_delivered_catalog(*catalog_version));
        let update_partition = |(id, replica): (&GroupId, &mut PartitionReplica)| {
            let (leader, state) = (replica.leader.as_mut()?, &replica.state);
            if state.needs_loss_update(update) {
                if !awaits_catalog {
                    leader.proposals.submit_after_floor(Command::UpdateLosses(update.clone()));
                }
                return None;
            }
            Some((*id, state.is_suspended(leader.term)))
        };
        self.partitions.iter_mut().filter_map(update_partition).collect()
    }

    /// Iterates over the tables that wait for `LossUpdate::Accept` in the partitions that this node leads.
    pub fn iter_partial_table_names(&self) -> impl Iterator<Item = &str> {
        let led = self.partitions.values().filter(|replica| replica.leader.is_some());
        led.flat_map(|replica| replica.state.iter_partial_table_names())
    }
}
