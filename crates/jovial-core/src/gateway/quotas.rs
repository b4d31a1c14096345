//! Tenants' quotas, which each leader enforces on the rows that it takes.
//!
//! A tenant over its storage quota may still retract rows, settle idempotency keys and maintain its
//! views. A retraction of an absent row is a new row, and any writer may claim to maintain a view, so
//! all of these draw on an allowance that follows what the tenant stores.
//!
//! Sessions rewrite and expire idempotency keys in large batches, which must not stop the tenant's
//! writes. Any writer may claim to do that too, so it has a rate of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::TenantEntry;
use jovial_types::{Error, GroupId, Result, TenantId};
use rustc_hash::FxHashMap;

use super::access_set::{Touch, WrittenRows};
use crate::Monotonic;
use crate::catalog::CatalogView;
use crate::partition::TransactionId;

/// A tenant may write this far ahead of its rate.
const BURST: Duration = Duration::from_secs(1);
const SPACE_RETRY_AFTER: Duration = Duration::from_secs(5);
/// The allowance is this plus twice the bytes that the tenant had on this node's leaders.
const MIN_ALLOWANCE_BYTES: u64 = 1 << 20;
/// The tables with a tenant's idempotency keys and the progress of its imports, which a retraction
/// may have to write.
const RECORD_TABLE_SUFFIXES: [&str; 2] = [KEY_TABLE_SUFFIX, "/_imports"];
const KEY_TABLE_SUFFIX: &str = "/_idempotency";
/// The maintenance of keys has this multiple of the write rate. It writes each key three more times.
const KEY_MAINTENANCE_RATE_FACTOR: u32 = 5;
/// Twice the longest interval between a session's rounds of maintenance.
const KEY_MAINTENANCE_BURST: Duration = Duration::from_secs(60);

/// The stored bytes of the tenants with a storage quota, in each partition that the node leads.
pub type TenantBytes = BTreeMap<GroupId, Vec<(TenantId, u64)>>;

pub type PartId = (TransactionId, GroupId);

#[derive(Default)]
pub struct Quotas {
    catalog_version: u64,
    /// The tenants that have a quota in `catalog_version`.
    usage: FxHashMap<TenantId, Usage>,
}

#[derive(Clone, Default)]
struct Usage {
    /// The time at which the tenant's past writes are paid for, at its write rate.
    paid_until: Monotonic,
    /// The same for the maintenance of its idempotency keys.
    maintenance_paid_until: Monotonic,
    /// The parts of one transaction that were charged since the write rate was last checked.
    recent_parts: Vec<PartId>,
    /// Set from its first use until the tenant is under its storage quota again.
    allowance_bytes: Option<u64>,
}

impl Usage {
    /// Returns whether `part` is a new part of the transaction that was charged last.
    fn is_continued_by(&self, part: PartId) -> bool {
        self.recent_parts.first().is_some_and(|(id, _)| *id == part.0)
            && !self.recent_parts.contains(&part)
    }
}

fn is_key_maintenance(table_name: &str, touches: &[Touch<'_>]) -> bool {
    matches!(touches, [Touch { rows: WrittenRows::Table(rows), .. }]
        if table_name.ends_with(KEY_TABLE_SUFFIX) && rows.iter().any(|row| row.diff < 0))
}

/// Refuses a write if `paid_until` is not before `burst_end`.
fn check_rate(tenant: &TenantEntry, paid_until: Monotonic, burst_end: Monotonic) -> Result<()> {
    let Some(limit) = tenant.quota.write_bytes_per_sec else { return Ok(()) };
    let delay = if limit == 0 { Some(BURST) } else { paid_until.checked_sub(burst_end) };
    delay.map_or(Ok(()), |delay| {
        let name = &tenant.name;
        let message =
            format!("tenant {name:?} is over its write quota: write_bytes_per_sec={limit}");
        Err(Error::overloaded(message, delay))
    })
}

impl Quotas {
    /// Returns whether any tenant has a quota.
    pub fn follow_catalog(&mut self, catalog: &CatalogView) -> bool {
        if std::mem::replace(&mut self.catalog_version, catalog.version()) != catalog.version() {
            let limited = catalog.iter_tenants().filter(|it| it.quota != Default::default());
            let carry_usage = |tenant: &TenantEntry| {
                let mut usage = self.usage.get(&tenant.id).cloned().unwrap_or_default();
                usage.allowance_bytes.take_if(|_| !tenant.is_over_storage_quota);
                (tenant.id, usage)
            };
            self.usage = limited.map(carry_usage).collect();
        }
        !self.usage.is_empty()
    }

    /// Charges the rows of one request to their tenants, or refuses it and charges nothing.
    ///
    /// Consecutive parts of one transaction pass a tenant's write rate together, as one request does.
    pub fn charge_rows(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        tenant_bytes: &TenantBytes,
        touches: &[Touch<'_>],
        part: Option<PartId>,
    ) -> Result<()> {
        let mut charged = BTreeMap::new();
        for touch in touches {
            let Some(collection) = catalog.get_collection(touch.collection) else { continue };
            let (Some(tenant), Some(previous)) =
                (catalog.get_tenant(collection.tenant), self.usage.get(&collection.tenant))
            else {
                continue;
            };
            let usage: &mut Usage = charged.entry(tenant.id).or_insert_with(|| previous.clone());
            if let Some(limit) = tenant.quota.storage_bytes.filter(|_| tenant.is_over_storage_quota)
            {
                let is_exempt =
                    RECORD_TABLE_SUFFIXES.iter().any(|it| collection.name.ends_with(it))
                        || touch.rows.can_free_space();
                let allowance_bytes = usage.allowance_bytes.unwrap_or_else(|| {
                    let own = tenant_bytes.values().flatten().filter(|(id, _)| *id == tenant.id);
                    MIN_ALLOWANCE_BYTES + 2 * own.map(|(_, byte_count)| byte_count).sum::<u64>()
                });
                usage.allowance_bytes = allowance_bytes.checked_sub(touch.row_bytes as u64);
                if !is_exempt || usage.allowance_bytes.is_none() {
                    let name = &tenant.name;
                    let message =
                        format!("tenant {name:?} is over its storage quota: storage_bytes={limit}");
                    return Err(Error::overloaded(message, SPACE_RETRY_AFTER));
                }
            }
            let cost = match tenant.quota.write_bytes_per_sec {
                Some(rate @ 1..) => Duration::from_secs_f64(touch.row_bytes as f64 / rate as f64),
                _ => Duration::ZERO,
            };
            if part.is_none() && is_key_maintenance(&collection.name, touches) {
                check_rate(tenant, usage.maintenance_paid_until, now + KEY_MAINTENANCE_BURST)?;
                usage.maintenance_paid_until =
                    now.max(usage.maintenance_paid_until) + cost / KEY_MAINTENANCE_RATE_FACTOR;
                continue;
            }
            if !part.is_some_and(|part| previous.is_continued_by(part)) {
                check_rate(tenant, previous.paid_until, now + BURST)?;
                usage.recent_parts.clear();
            }
            usage.paid_until = now.max(usage.paid_until) + cost;
        }
        charged.values_mut().for_each(|usage| usage.recent_parts.extend(part));
        self.usage.extend(charged);
        Ok(())
    }
}
