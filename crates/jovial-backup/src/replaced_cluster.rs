//! Records in a new cluster which cluster it replaces, and the times that one answered for in advance.
//!
//! The interval of a saved collection applies to every successor of its name, but not to its own
//! restored copy. So it is recorded under a *successor hash*, which the catalog looks up for every
//! creation except that of a restore.

use std::collections::HashMap;

use anyhow::Result;
use jovial_client::{Client, Lease, Timestamp, split_collection_name};
use jovial_proto::control::{
    AheadInterval, CatalogMutation, HashedInterval, MAX_CATALOG_BATCH, RestoreStep,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::archive::{Backup, CollectionRecord, Manifest};
use crate::restore::{ROLE, find_ahead_interval, list_closed_intervals};
use crate::restore_progress::write_replaced_cluster;

/// Identifies the backup of `init --from-backup`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReplacedCluster {
    pub cluster_id: Option<u64>,
    backup_timestamp: Timestamp,
}

/// Must match the key that the catalog's `find_predecessor` looks up.
fn compute_successor_hash(name: &str) -> u64 {
    xxh3_64(format!("{name}\0").as_bytes())
}

/// Records the cluster and the ahead intervals of `backup`. Call it once, in a cluster that was just
/// created with the result of [`crate::compute_floors`].
pub async fn record_replaced_cluster(lease: &Lease, backup: &Backup) -> Result<()> {
    let Manifest { cluster_id, timestamp, ref collections, ref ahead_intervals, .. } =
        backup.manifest;
    let leadership = lease.open_election(ROLE).campaign().await?;
    write_replaced_cluster(
        &leadership,
        ReplacedCluster { cluster_id, backup_timestamp: timestamp },
    )
    .await?;

    let names = collections.iter().map(|record| &record.name);
    let names_by_hash: HashMap<_, _> = names.map(|it| (xxh3_64(it.as_bytes()), it)).collect();
    let mut intervals = ahead_intervals.clone();
    for HashedInterval { name_hash, .. } in &mut intervals {
        if let Some(name) = names_by_hash.get(name_hash) {
            *name_hash = compute_successor_hash(name);
        }
    }
    let present = lease.client().get_timestamp().await?;
    let saved_intervals = collections.iter().filter_map(|record| {
        Some((record.name.clone(), find_ahead_interval(record, timestamp, present)?))
    });
    for (name, interval) in saved_intervals.chain(list_closed_intervals(collections, timestamp)) {
        let tenant = split_collection_name(&name)?.0.to_owned();
        intervals.push(HashedInterval {
            tenant,
            name_hash: compute_successor_hash(&name),
            interval,
        });
    }
    let batches = intervals.chunks(MAX_CATALOG_BATCH);
    let steps = batches.map(|batch| RestoreStep::RecordHashedIntervals(batch.to_vec()));
    for step in steps.chain((!intervals.is_empty()).then_some(RestoreStep::AwaitReplicas)) {
        let epoch = leadership.epoch();
        lease.client().change_catalog(CatalogMutation::Restore { epoch, step }).await?;
    }
    Ok(())
}

impl ReplacedCluster {
    /// Returns whether `backup` is the one whose intervals `init --from-backup` has recorded.
    pub fn matches_backup(self, backup: &Backup) -> bool {
        (self.cluster_id, self.backup_timestamp)
            == (backup.manifest.cluster_id, backup.manifest.timestamp)
    }

    /// Returns the recorded intervals for those `records` of `backup` that may differ from the
    /// collections that had their names at `backup_timestamp`.
    pub async fn list_inherited_intervals(
        self,
        client: &Client,
        backup: &Backup,
        records: &[&CollectionRecord],
    ) -> Result<Vec<(String, AheadInterval)>> {
        // Such a backup has each of those collections, or else its interval.
        let is_same_or_later_backup = backup.manifest.cluster_id == self.cluster_id
            && backup.manifest.timestamp >= self.backup_timestamp;
        let successors = records.iter().filter(|it| it.is_renamed || !is_same_or_later_backup);
        let names_by_hash: HashMap<_, _> =
            successors.map(|it| (compute_successor_hash(&it.name), &it.name)).collect();
        let mut inherited = Vec::new();
        for tenant in backup.manifest.tenants.keys().filter(|_| !names_by_hash.is_empty()) {
            for HashedInterval { name_hash, interval, .. } in
                client.list_ahead_intervals(Some(tenant)).await?
            {
                inherited
                    .extend(names_by_hash.get(&name_hash).map(|&name| (name.clone(), interval)));
            }
        }
        Ok(inherited)
    }
}
