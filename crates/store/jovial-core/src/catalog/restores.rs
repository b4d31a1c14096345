//! The catalog's part of a restore: its fence, and the names that it reserves.

use std::collections::BTreeSet;

use jovial_proto::control::{EventKind, Quota, RestoreStep};
use jovial_types::{CollectionId, Epoch, Error, ErrorKind, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::CatalogState;
use super::collections::Creation;
use super::state::Change;
use crate::control::StoredVersion;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Restores {
    /// The highest of any step.
    epoch: Epoch,
    /// Has every hidden collection that a restore created.
    collections: BTreeSet<CollectionId>,
    /// From stored version 3: the cluster of a restored backup may have used any name until then.
    pub earlier_cluster_end: Option<Timestamp>,
}

impl Restores {
    pub fn has_created(&self, hidden: CollectionId) -> bool {
        self.collections.contains(&hidden)
    }
}

impl CatalogState {
    /// Updates `self.restores`, and returns the change of the view.
    pub(super) fn apply_restore_step(
        &mut self,
        version: StoredVersion,
        epoch: Epoch,
        step: &RestoreStep,
    ) -> Result<Change> {
        let Restores { epoch: current_epoch, collections, earlier_cluster_end } =
            &mut self.restores;
        if epoch < *current_epoch {
            let message =
                format!("another restore has begun: epoch={epoch}, current_epoch={current_epoch}");
            return Err(Error::new(ErrorKind::Fenced, message));
        }
        *current_epoch = epoch;
        match step {
            RestoreStep::Begin => {
                let get_entry = |id: &CollectionId| self.view.get_collection(*id);
                collections.retain(|id| get_entry(id).is_some_and(|entry| entry.is_hidden));
                Ok(Change::default())
            }
            RestoreStep::RecordEarlierCluster(end) => {
                *earlier_cluster_end = Some(*end).max(*earlier_cluster_end);
                Ok(Change::default())
            }
            RestoreStep::RecordAheadIntervals(intervals) => {
                for (name, interval) in intervals {
                    self.ahead_intervals.record_interval(name, *interval);
                }
                Ok(Change::default())
            }
            RestoreStep::RecordHashedIntervals(intervals) => {
                for hashed in intervals {
                    self.ahead_intervals.record_hashed_interval(hashed.clone());
                }
                Ok(Change::default())
            }
            RestoreStep::AwaitReplicas => Ok(Change::default()),
            RestoreStep::MarkSuccessors(collections) => Ok(self.plan_successors(collections)),
            RestoreStep::Create(collections) => {
                let change = self.plan_creation(version, collections, Creation::Restored)?;
                self.restores.collections.extend(change.delta.collections.iter().map(|it| it.id));
                Ok(change)
            }
            RestoreStep::Publish { collections, quotas } => {
                quotas.iter().try_for_each(|(tenant, _)| self.check_tenant_active(tenant))?;
                self.check_tenant_ids(quotas.len())?;
                let mut change = self.plan_publication(collections)?;
                change.events.retain(|_| !collections.is_empty());
                self.add_quotas(quotas, &mut change);
                for collection in collections {
                    self.restores.collections.remove(collection);
                }
                if self.restores.earlier_cluster_end.is_some() {
                    let ids = collections.iter().copied().chain(self.first_restored_collection);
                    self.first_restored_collection = ids.min();
                }
                Ok(change)
            }
        }
    }

    fn add_quotas(&self, quotas: &[(String, Quota)], change: &mut Change) {
        let (mut sizes, mut seen) = (self.get_partition_sizes(), BTreeSet::new());
        for (tenant, quota) in quotas.iter().filter(|(tenant, _)| seen.insert(tenant)) {
            if self.view.find_tenant(tenant).is_none_or(|entry| entry.quota == Quota::default()) {
                let mut entry = self.place_tenant(tenant, 0, &mut sizes, change);
                entry.quota = *quota;
                change.delta.tenants.pop_if(|placed| placed.id == entry.id);
                change.delta.tenants.push(entry);
                change
                    .events
                    .push((EventKind::Quota, format!("restored the quota of tenant {tenant:?}")));
            }
        }
    }
}
