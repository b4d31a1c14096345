//! Tenants' storage quotas.
//!
//! A tenant over its storage quota may still retract rows, also in a named stream, settle idempotency
//! keys and maintain its views. A retraction of an absent row is a new row, and any writer may claim to maintain a view, so
//! these draw on allowances that follow what the tenant stores. Views have their own, since they can
//! add any amount. A view that waited for it would keep its inputs from being compacted, so it fails.
//! Each measurement corrects the allowance for retractions, by what they and other writes have stored.
//! Retractions in open stages always count toward it, whichever leader has admitted them.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::TenantEntry;
use jovial_types::{Error, GroupId, Result, TenantId};
use rustc_hash::FxHashMap;

use super::access_set::{Touch, WrittenRows};
use crate::catalog::{CatalogView, strip_tenant};
use crate::partition::{KEY_TABLE_SUFFIX, StageSize};

const SPACE_RETRY_AFTER: Duration = Duration::from_secs(5);
/// Each allowance is this plus twice the bytes that the tenant had on this node's leaders.
const MIN_ALLOWANCE_BYTES: u64 = 1 << 20;
/// What storage may add to each write, and to the size of its rows. Growth within these bounds is
/// attributed to retractions, so that those of absent rows cannot raise their own allowance.
const WRITE_OVERHEAD_BYTES: u64 = 32;
const ROW_OVERHEAD_FACTOR: u64 = 2;
/// The tables with a tenant's idempotency keys and the progress of its imports, which a retraction
/// may have to write.
pub(crate) const RECORD_TABLE_SUFFIXES: [&str; 2] = [KEY_TABLE_SUFFIX, "/_imports"];

/// The stored bytes of the tenants with a storage quota, in each partition that the node leads.
pub type TenantBytes = BTreeMap<GroupId, Vec<(TenantId, u64)>>;

#[derive(Default)]
pub struct StorageQuotas {
    catalog_version: u64,
    /// Whether a tenant is over its quota in `catalog_version`.
    has_excess: bool,
    /// From their first use until the tenant is under its quota again.
    allowances: FxHashMap<TenantId, Allowances>,
    /// The sums over each tenant's open stages, at the latest measurement.
    stage_sizes: FxHashMap<TenantId, StageSize>,
}

/// The allowances that remain after a write.
pub struct RemainingAllowances(BTreeMap<TenantId, Allowances>);

/// What a tenant over its storage quota may still write.
#[derive(Clone, Copy)]
struct Allowances {
    /// The most that the tenant has had on this node's leaders, apart from its retractions.
    base_bytes: u64,
    /// The space that retractions, and the records that they may have to write, have taken.
    retracted_bytes: u64,
    /// The part of that which was admitted since the latest measurement.
    unmeasured_bytes: u64,
    /// What remains for the other output of views.
    view_bytes: u64,
}

fn sum_tenant_bytes(tenant: TenantId, tenant_bytes: &TenantBytes) -> u64 {
    tenant_bytes.values().flatten().filter(|(id, _)| *id == tenant).map(|(_, count)| count).sum()
}

fn compute_allowance(base_bytes: u64) -> u64 {
    base_bytes.saturating_mul(2).saturating_add(MIN_ALLOWANCE_BYTES)
}

impl Allowances {
    /// For a transaction, which writes no view.
    const UNLIMITED: Self =
        Self { base_bytes: u64::MAX, retracted_bytes: 0, unmeasured_bytes: 0, view_bytes: 0 };

    fn new(base_bytes: u64) -> Self {
        Self { base_bytes, view_bytes: compute_allowance(base_bytes), ..Self::UNLIMITED }
    }

    /// Returns what remains after `touch` of the collection `name`, or `None` if it is not allowed.
    fn subtract_rows(mut self, name: &str, touch: &Touch<'_>, staged: StageSize) -> Option<Self> {
        let byte_count = touch.row_bytes as u64 + WRITE_OVERHEAD_BYTES;
        if touch.rows.is_retraction()
            || matches!(touch.rows, WrittenRows::StreamState)
            || RECORD_TABLE_SUFFIXES.contains(&strip_tenant(name))
        {
            self.retracted_bytes += byte_count;
            self.unmeasured_bytes += byte_count;
            let used_bytes =
                self.retracted_bytes.max(staged.retraction_bytes + self.unmeasured_bytes);
            (used_bytes <= compute_allowance(self.base_bytes)).then_some(self)
        } else if touch.rows.is_derived() {
            self.view_bytes = self.view_bytes.checked_sub(byte_count)?;
            // The view may have to retract these rows before they are measured.
            self.base_bytes += byte_count;
            Some(self)
        } else {
            None
        }
    }

    /// Adds to the base what retractions cannot have stored, and returns to their allowance what
    /// takes no space: the rows of failed attempts, and those that were compacted.
    fn apply_measurement(&mut self, stored_bytes: u64, staged_bytes: u64) {
        let other_bytes = stored_bytes.saturating_sub(ROW_OVERHEAD_FACTOR * self.retracted_bytes);
        self.base_bytes = self.base_bytes.max(other_bytes);
        let growth_bytes = (stored_bytes + staged_bytes).saturating_sub(self.base_bytes);
        let unmeasured_bytes = std::mem::take(&mut self.unmeasured_bytes);
        self.retracted_bytes = self.retracted_bytes.min(growth_bytes + unmeasured_bytes);
    }
}

fn build_storage_error(tenant: &TenantEntry, limit: u64, is_derived: bool) -> Error {
    let message =
        format!("tenant {:?} is over its storage quota: storage_bytes={limit}", tenant.name);
    if is_derived {
        Error::invalid(format!("the allowance for views is used up, and {message}"))
    } else {
        Error::overloaded(message, SPACE_RETRY_AFTER)
    }
}

impl StorageQuotas {
    /// Returns whether any tenant is over its quota.
    pub fn follow_catalog(&mut self, catalog: &CatalogView) -> bool {
        if std::mem::replace(&mut self.catalog_version, catalog.version()) != catalog.version() {
            let is_over = |tenant: &TenantEntry| tenant.is_over_storage_quota;
            self.has_excess = catalog.iter_tenants().any(is_over);
            self.allowances.retain(|tenant, _| catalog.get_tenant(*tenant).is_some_and(is_over));
        }
        self.has_excess
    }

    /// Corrects the allowances after a measurement. `stage_sizes` has the size of each open stage.
    pub fn apply_measurement(
        &mut self,
        tenant_bytes: &TenantBytes,
        stage_sizes: impl Iterator<Item = (TenantId, StageSize)>,
    ) {
        self.stage_sizes.clear();
        for (tenant, size) in stage_sizes {
            let sum = self.stage_sizes.entry(tenant).or_default();
            sum.byte_count += size.byte_count;
            sum.retraction_bytes += size.retraction_bytes;
        }
        for (tenant, allowances) in &mut self.allowances {
            let staged_sum = self.stage_sizes.get(tenant).map_or(0, |sum| sum.byte_count);
            allowances.apply_measurement(sum_tenant_bytes(*tenant, tenant_bytes), staged_sum);
        }
    }

    /// Refuses the rows of one request, or returns what `use_allowances` needs. A coordinator has no
    /// allowances to use, since the leaders of the parts keep them.
    pub fn check_rows(
        &self,
        catalog: &CatalogView,
        tenant_bytes: &TenantBytes,
        touches: &[Touch<'_>],
        is_coordinator: bool,
    ) -> Result<RemainingAllowances> {
        let mut remaining = BTreeMap::new();
        for touch in touches {
            let Some(collection) = catalog.get_collection(touch.collection) else { continue };
            let tenant =
                catalog.get_tenant(collection.tenant).filter(|it| it.is_over_storage_quota);
            let Some((tenant, limit)) = tenant.and_then(|it| Some((it, it.quota.storage_bytes?)))
            else {
                continue;
            };
            let allowances = match remaining.get(&tenant.id).or(self.allowances.get(&tenant.id)) {
                _ if is_coordinator => Allowances::UNLIMITED,
                Some(allowances) => *allowances,
                None => Allowances::new(sum_tenant_bytes(tenant.id, tenant_bytes)),
            };
            let staged = self.stage_sizes.get(&tenant.id).copied().unwrap_or_default();
            let allowances = allowances
                .subtract_rows(&collection.name, touch, staged)
                .ok_or_else(|| build_storage_error(tenant, limit, touch.rows.is_derived()))?;
            remaining.extend((!is_coordinator).then_some((tenant.id, allowances)));
        }
        Ok(RemainingAllowances(remaining))
    }

    pub fn use_allowances(&mut self, remaining: RemainingAllowances) {
        self.allowances.extend(remaining.0);
    }
}
