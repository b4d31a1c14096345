//! Bounds the state that requests leave in a partition's memory.
//!
//! The leader refuses a request before it is logged, so the limits may change between releases. It
//! counts what it admits, and measures again only when a count reaches its limit.

use std::time::Duration;

use jovial_proto::data::{Attempt, Mutation};
use jovial_types::limits::{
    MAX_LEASE_OUTCOMES, MAX_LEASE_STAGES, MAX_PARTITION_HOLDS, MAX_PARTITION_METADATA_BYTES,
    MAX_TENANT_HOLDS, MAX_TENANT_METADATA_BYTES,
};
use jovial_types::{CollectionId, Error, ErrorKind, Result, TenantId};
use rustc_hash::FxHashMap;

use crate::catalog::CatalogView;
use crate::partition::Partition;
use crate::storage::StageId;

/// A tenant that uses less than this part of its own limit is not refused for what others use.
const GUARANTEED_SHARE_DIVISOR: usize = 64;
const STAGE_RETRY_AFTER: Duration = Duration::from_millis(500);

/// The use of one resource, which is at least the true one.
#[derive(Debug, Default)]
struct Usage {
    by_tenant: FxHashMap<Option<TenantId>, usize>,
    total: usize,
    has_measurement: bool,
    /// Whether the measurement is too recent to repeat.
    is_recent: bool,
}

struct Limit {
    name: &'static str,
    per_tenant: usize,
    per_partition: usize,
}

impl Usage {
    fn add(&mut self, catalog: &CatalogView, amounts: impl Iterator<Item = (CollectionId, usize)>) {
        for (collection, amount) in amounts {
            *self.by_tenant.entry(catalog.get_collection_tenant(collection)).or_default() += amount;
            self.total += amount;
        }
    }

    fn check(&self, requested: &Self, limit: &Limit) -> Result<()> {
        let total = self.total + requested.total;
        for (tenant, amount) in &requested.by_tenant {
            let used = self.by_tenant.get(tenant).unwrap_or(&0) + amount;
            let (scope, used, bound) = if used > limit.per_tenant {
                ("the tenant", used, limit.per_tenant)
            } else if total > limit.per_partition
                && used > limit.per_tenant / GUARANTEED_SHARE_DIVISOR
            {
                ("all tenants", total, limit.per_partition)
            } else {
                continue;
            };
            let name = limit.name;
            return Err(Error::invalid(format!(
                "the limit of {scope} in one partition is reached: {name}={used}, limit={bound}"
            )));
        }
        Ok(())
    }

    fn admit<Measured: Iterator<Item = (CollectionId, usize)>>(
        &mut self,
        catalog: &CatalogView,
        limit: &Limit,
        amounts: impl Iterator<Item = (CollectionId, usize)>,
        measure: impl FnOnce() -> Measured,
    ) -> Result<()> {
        let mut requested = Self::default();
        requested.add(catalog, amounts);
        if !self.has_measurement || !self.is_recent && self.check(&requested, limit).is_err() {
            *self = Self { has_measurement: true, is_recent: true, ..Self::default() };
            self.add(catalog, measure());
        }
        self.check(&requested, limit)?;
        self.total += requested.total;
        for (tenant, amount) in requested.by_tenant {
            *self.by_tenant.entry(tenant).or_default() += amount;
        }
        Ok(())
    }
}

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
    pub fn invalidate(&mut self) {
        (self.holds.is_recent, self.metadata.is_recent) = (false, false);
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
            Mutation::AcquireHolds { sinces, .. }
            | Mutation::AcquireSkippableHolds { sinces, .. } => {
                let (per_tenant, per_partition) = (MAX_TENANT_HOLDS, MAX_PARTITION_HOLDS);
                let limit = Limit { name: "hold_count", per_tenant, per_partition };
                let measure = || {
                    let mut counts = FxHashMap::<_, usize>::default();
                    partition
                        .iter_held_collections()
                        .for_each(|id| *counts.entry(id).or_default() += 1);
                    counts.into_iter()
                };
                self.holds.admit(catalog, &limit, sinces.iter().map(|(id, _)| (*id, 1)), measure)
            }
            // A backup has no placement, so its metadata may come from several partitions.
            Mutation::RestoreMetadata { collection, metadata, .. } => {
                self.metadata.add(catalog, [(*collection, metadata.len())].into_iter());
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
                let amounts = (growth > 0).then_some((*collection, growth)).into_iter();
                self.metadata.admit(catalog, &limit, amounts, measure)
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
