//! A leader's count of one resource of its partition, which is at least the true one.
//!
//! It adds what it admits. Only at a limit does it measure the applied state again, and it then adds
//! the attempts that have no outcome yet. Replaced or refused amounts thus count only until then.

use std::time::Duration;

use jovial_proto::data::Attempt;
use jovial_types::{CollectionId, Error, LeaseId, Result, TenantId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::catalog::CatalogView;
use crate::partition::Partition;

/// A tenant that uses less than this part of its own limit is not refused for what others use.
const GUARANTEED_SHARE_DIVISOR: usize = 64;
/// Each admitted attempt pays for this many steps of a measurement before the next periodic one.
const STEPS_PER_ATTEMPT: usize = 1024;
const RETRY_AFTER: Duration = Duration::from_millis(250);

pub struct Limit {
    pub name: &'static str,
    pub per_tenant: usize,
    pub per_partition: usize,
}

#[derive(Clone, Debug, Default)]
struct Amounts {
    by_tenant: FxHashMap<Option<TenantId>, usize>,
    total: usize,
}

impl Amounts {
    fn sum(catalog: &CatalogView, amounts: impl Iterator<Item = (CollectionId, usize)>) -> Self {
        let mut sum = Self::default();
        for (collection, amount) in amounts {
            *sum.by_tenant.entry(catalog.get_collection_tenant(collection)).or_default() += amount;
            sum.total += amount;
        }
        sum
    }

    fn add(&mut self, other: &Self) {
        self.total += other.total;
        for (tenant, amount) in &other.by_tenant {
            *self.by_tenant.entry(*tenant).or_default() += amount;
        }
    }

    fn check(&self, requested: &Self, limit: &Limit) -> Result<()> {
        let total = self.total + requested.total;
        for (tenant, amount) in requested.by_tenant.iter().filter(|(_, amount)| **amount > 0) {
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
}

#[derive(Debug)]
struct PendingAttempt {
    amounts: Amounts,
    /// That of its latest lease token, above which it cannot be applied.
    expiry: Timestamp,
}

#[derive(Debug, Default)]
pub struct Usage {
    /// The applied state at the latest measurement.
    measured: Option<Amounts>,
    /// `measured`, and the attempts that were pending then or have been admitted since.
    estimate: Amounts,
    /// Includes the admitted attempts that have no outcome, by lease and sequence number.
    pending: FxHashMap<(LeaseId, u64), PendingAttempt>,
    /// The tenants with an attempt in `estimate` that adds nothing, and so may have freed some.
    shrinking_tenants: FxHashSet<Option<TenantId>>,
    /// The steps of the latest measurement that are not paid for. At 0, it may be repeated.
    unpaid_step_count: usize,
}

impl Usage {
    /// Allows one more measurement.
    pub fn invalidate(&mut self, partition: &Partition) {
        self.unpaid_step_count = 0;
        self.remove_finished(partition);
    }

    fn remove_finished(&mut self, partition: &Partition) {
        self.pending.retain(|&(lease, sequence), attempt| {
            attempt.expiry > partition.closed() && !partition.has_outcome(lease, sequence)
        });
    }

    /// Counts `amounts` for `attempt`, whatever the limit.
    pub fn add_unchecked(
        &mut self,
        catalog: &CatalogView,
        attempt: &Attempt,
        amounts: impl Iterator<Item = (CollectionId, usize)>,
    ) {
        self.add_attempt(attempt, Amounts::sum(catalog, amounts));
    }

    fn add_attempt(&mut self, attempt: &Attempt, amounts: Amounts) {
        self.estimate.add(&amounts);
        self.shrinking_tenants.extend(iter_shrinking_tenants(&amounts));
        self.unpaid_step_count = self.unpaid_step_count.saturating_sub(STEPS_PER_ATTEMPT);
        let pending = PendingAttempt { amounts, expiry: attempt.lease_token.expiry };
        self.pending.insert((attempt.lease_token.lease, attempt.sequence), pending);
    }

    /// Fails with `invalid` if `amounts` do not fit beside the applied state, which `measure` returns.
    /// Fails with `overloaded` if that depends on attempts whose effects it has not measured.
    pub fn admit<Measured: Iterator<Item = (CollectionId, usize)>>(
        &mut self,
        (partition, catalog): (&Partition, &CatalogView),
        limit: &Limit,
        attempt: &Attempt,
        amounts: impl Iterator<Item = (CollectionId, usize)>,
        measure: impl FnOnce() -> Measured,
    ) -> Result<()> {
        // A resend adds nothing, and a refusal would contradict the first send's outcome.
        let (lease, expiry) = (attempt.lease_token.lease, attempt.lease_token.expiry);
        let requested = Amounts::sum(catalog, amounts);
        if let Some(pending) = self.pending.get_mut(&(lease, attempt.sequence))
            && requested.total <= pending.amounts.total
        {
            pending.expiry = pending.expiry.max(expiry);
            return Ok(());
        } else if partition.has_outcome(lease, attempt.sequence) {
            return Ok(());
        }
        if self.measured.is_none()
            || self.unpaid_step_count == 0 && self.estimate.check(&requested, limit).is_err()
        {
            self.replace_measurement(partition, Amounts::sum(catalog, measure()));
        }
        let Err(excess) = self.estimate.check(&requested, limit) else {
            self.add_attempt(attempt, requested);
            return Ok(());
        };
        if !requested.by_tenant.keys().any(|tenant| self.shrinking_tenants.contains(tenant)) {
            self.measured.as_ref().map_or(Ok(()), |it| it.check(&requested, limit))?;
        }
        Err(Error::overloaded(format!("with the latest changes, {}", excess.message), RETRY_AFTER))
    }

    fn replace_measurement(&mut self, partition: &Partition, measured: Amounts) {
        self.remove_finished(partition);
        self.unpaid_step_count = 1 + partition.collections().len() + partition.hold_count();
        (self.estimate, self.shrinking_tenants) = (measured.clone(), FxHashSet::default());
        self.measured = Some(measured);
        for PendingAttempt { amounts, .. } in self.pending.values() {
            self.estimate.add(amounts);
            self.shrinking_tenants.extend(iter_shrinking_tenants(amounts));
        }
    }
}

fn iter_shrinking_tenants(amounts: &Amounts) -> impl Iterator<Item = Option<TenantId>> {
    amounts.by_tenant.iter().filter(|(_, amount)| **amount == 0).map(|(tenant, _)| *tenant)
}
