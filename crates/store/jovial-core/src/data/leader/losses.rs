//! Logs the steps of the check that `partition/losses.rs` describes.

use jovial_proto::admin::{LossUpdate, LostInterval, PartitionLosses, RefusalSummary};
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

    /// Answers `AdminRequest::ListLosses`.
    pub fn list_losses(&self, intervals: &[LostInterval]) -> Vec<PartitionLosses> {
        let describe = |(&partition, replica): (&GroupId, &PartitionReplica)| {
            let (term, state) = (replica.leader.as_ref()?.term, &replica.state);
            Some(PartitionLosses {
                partition,
                intervals: state.list_lost_intervals(partition, term)?,
                refused: state.list_refused_collections(partition, intervals)?,
            })
        };
        self.partitions.iter().filter_map(describe).collect()
    }

    /// Summarizes each replica that has refused collections, with at most `name_limit` names.
    pub fn summarize_refusals(&self, name_limit: usize) -> Vec<RefusalSummary> {
        let summarize = |(&partition, replica): (&GroupId, &PartitionReplica)| {
            let mut refused = replica.state.iter_refused_names(partition);
            let names = Vec::from_iter(refused.by_ref().take(name_limit).map(String::from));
            let count = names.len() + refused.count();
            (count > 0).then_some(RefusalSummary { partition, count, names })
        };
        self.partitions.iter().filter_map(summarize).collect()
    }
}
