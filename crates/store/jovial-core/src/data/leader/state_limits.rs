//! Bounds the state that requests leave in a partition's memory.
//!
//! The leader refuses a request before it is logged, so the limits may change between releases.

use std::time::Duration;

use jovial_proto::data::{Attempt, FIRST_BACKUP_HOLD, Mutation};
use jovial_types::limits::{
    MAX_LEASE_OUTCOMES, MAX_LEASE_STAGES, MAX_PARTITION_HOLDS, MAX_PARTITION_METADATA_BYTES,
    MAX_TENANT_HOLDS, MAX_TENANT_METADATA_BYTES,
};
use jovial_types::{CollectionId, Error, ErrorKind, Result};
use rustc_hash::FxHashMap;

use super::usage::{Limit, Usage};
use crate::catalog::CatalogView;
use crate::partition::Partition;
use crate::storage::StageId;

const STAGE_RETRY_AFTER: Duration = Duration::from_millis(500);

/// Counts for each tenant, because a session has one lease for all of them.
fn admit_stage(
    partition: &Partition,
    catalog: &CatalogView,
    stage: StageId,
    collection: CollectionId,
) -> Result<()> {
    if partition.has_stage(stage) || partition.count_stages(stage.lease) < MAX_LEASE_STAGES {
        return Ok(());
    }
    let tenant = catalog.get_collection_tenant(collection);
    let staged = partition.iter_staged_collections(stage.lease);
    let stage_count =
        staged.filter(|other| catalog.get_collection_tenant(*other) == tenant).count();
    if stage_count < MAX_LEASE_STAGES {
        return Ok(());
    }
    let message = format!(
        "the lease has too many unfinished writes of the tenant in one partition: stage_count={stage_count}, limit={MAX_LEASE_STAGES}"
    );
    Err(Error::overloaded(message, STAGE_RETRY_AFTER))
}

/// Keeps the second writer of a hidden source waiting. Its name resolves before the partition has
/// applied the publication, which marks the times above the first writer's upper as lost.
fn admit_writer(partition: &Partition, attempt: &Attempt, source: CollectionId) -> Result<()> {
    let Some(state) = partition.collections().get(&source) else { return Ok(()) };
    let is_other = |(_, lease)| {
        (lease, state.writer_sequence) != (attempt.lease_token.lease, attempt.sequence)
    };
    if state.is_hidden() && !state.is_dropped() && state.writer.is_some_and(is_other) {
        return Err(Error::new(
            ErrorKind::Unavailable,
            format!("source {source} is not published yet"),
        ));
    }
    Ok(())
}

#[derive(Debug, Default)]
pub struct StateLimits {
    holds: Usage,
    metadata: Usage,
}

impl StateLimits {
    /// Allows one more measurement of each resource.
    pub fn invalidate(&mut self, partition: &Partition) {
        self.holds.invalidate(partition);
        self.metadata.invalidate(partition);
    }

    pub fn check_attempt(partition: &Partition, attempt: &Attempt) -> Result<()> {
        let count = partition.count_outcomes(attempt);
        if count >= MAX_LEASE_OUTCOMES {
            return Err(Error::invalid(format!(
                "the limit of the lease in one partition is reached: outcome_count={count}, limit={MAX_LEASE_OUTCOMES}"
            )));
        }
        Ok(())
    }

    pub fn admit_mutation(
        &mut self,
        partition: &Partition,
        catalog: &CatalogView,
        attempt: &Attempt,
        mutation: &Mutation,
    ) -> Result<()> {
        Self::check_attempt(partition, attempt)?;
        match mutation {
            Mutation::AcquireHolds { hold, sinces, .. }
            | Mutation::AcquireSkippableHolds { hold, sinces, .. } => {
                let reserve = if *hold >= FIRST_BACKUP_HOLD { MAX_TENANT_HOLDS } else { 0 };
                let (per_tenant, per_partition) =
                    (MAX_TENANT_HOLDS + reserve, MAX_PARTITION_HOLDS + reserve);
                let limit = Limit { name: "hold_count", per_tenant, per_partition };
                let measure = || {
                    let mut counts = FxHashMap::<_, usize>::default();
                    partition
                        .iter_held_collections()
                        .for_each(|id| *counts.entry(id).or_default() += 1);
                    counts.into_iter()
                };
                let amounts = sinces.iter().map(|(id, _)| (*id, 1));
                self.holds.admit((partition, catalog), &limit, attempt, amounts, measure)
            }
            // A backup has no placement, so its metadata may come from several partitions.
            Mutation::RestoreMetadata { collection, metadata, .. } => {
                self.metadata.add_unchecked(
                    catalog,
                    attempt,
                    [(*collection, metadata.len())].into_iter(),
                );
                Ok(())
            }
            Mutation::SetMetadata { collection, metadata, .. } => {
                let current = partition.collections().get(collection);
                let growth =
                    metadata.len().saturating_sub(current.map_or(0, |it| it.metadata.len()));
                let limit = Limit {
                    name: "metadata_bytes",
                    per_tenant: MAX_TENANT_METADATA_BYTES,
                    per_partition: MAX_PARTITION_METADATA_BYTES,
                };
                let measure =
                    || partition.collections().iter().map(|(id, it)| (*id, it.metadata.len()));
                let amounts = [(*collection, growth)].into_iter();
                self.metadata.admit((partition, catalog), &limit, attempt, amounts, measure)
            }
            Mutation::Stage { collection, stage, .. }
            | Mutation::StageUpdates { collection, stage, .. } => {
                let stage = StageId { lease: attempt.lease_token.lease, stage: *stage };
                admit_stage(partition, catalog, stage, *collection)
            }
            Mutation::OpenWriters(sources) => {
                sources.iter().try_for_each(|(source, _)| admit_writer(partition, attempt, *source))
            }
            _ => Ok(()),
        }
    }
}
