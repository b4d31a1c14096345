//! Tenants' quotas.
//!
//! A write is charged to the write rate once, by its leader or its coordinator. If the answer shows
//! that it had no effect, that node refunds the charge. Otherwise it tells all others, which add the
//! charge to their own account of the tenant. So no node reserves a share of the rate, and what
//! several nodes admit before they hear of each other delays the next writes.
//! A write that is admitted ahead of refused ones lets smaller ones follow, so they do not starve.
//! The charge of a large write names its attempt, so each node counts all its sends as one.
//!
//! A tenant over its storage quota may still retract rows, also in a named stream, settle idempotency
//! keys and maintain its views. A retraction of an absent row is a new row, and any writer may claim to maintain a view, so
//! these draw on allowances that follow what the tenant stores. Views have their own, since they can
//! add any amount. A view that waited for it would keep its inputs from being compacted, so it fails.
//! Each measurement corrects the allowance for retractions, by what they and other writes have stored.
//!
//! Sessions rewrite and expire idempotency keys in large batches, which must not stop the tenant's
//! writes. Any writer may claim to do that too, so it has a rate of its own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_proto::control::TenantEntry;
use jovial_proto::data::DataRequest;
use jovial_types::{Error, GroupId, NodeId, Result, TenantId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::access_set::{Touch, WrittenRows};
use crate::catalog::{CatalogView, strip_tenant};
use crate::partition::{KEY_TABLE_SUFFIX, TransactionId};
use crate::{Caller, Monotonic};

/// A tenant may write this far ahead of its rate.
const BURST: Duration = Duration::from_secs(1);
/// How long a node collects charges before it sends them. When a tenant may write again, every node
/// thus has this long to admit a write, and the busiest one cannot starve the others.
const CHARGE_DELAY: Duration = Duration::from_millis(100);
/// A charge of at least this cost names its attempt. The resend of a smaller write is charged again.
const MIN_NAMED_COST: Duration = Duration::from_millis(100);
/// How many named attempts a node remembers for each tenant, which is over 100 s of its rate.
const MAX_SETTLED_ATTEMPTS: usize = 1024;
const SPACE_RETRY_AFTER: Duration = Duration::from_secs(5);
/// Each allowance is this plus twice the bytes that the tenant had on this node's leaders.
const MIN_ALLOWANCE_BYTES: u64 = 1 << 20;
/// What storage may add to each write, and to the size of its rows. Growth within these bounds is
/// attributed to retractions, so that those of absent rows cannot raise their own allowance.
const WRITE_OVERHEAD_BYTES: u64 = 32;
const ROW_OVERHEAD_FACTOR: u64 = 2;
/// The tables with a tenant's idempotency keys and the progress of its imports, which a retraction
/// may have to write.
const RECORD_TABLE_SUFFIXES: [&str; 2] = [KEY_TABLE_SUFFIX, "/_imports"];
/// The maintenance of keys has this multiple of the write rate. It writes a key up to three more times.
const KEY_MAINTENANCE_RATE_FACTOR: u32 = 5;
/// Twice the longest interval between a session's rounds of maintenance.
const KEY_MAINTENANCE_BURST: Duration = Duration::from_secs(60);

/// The stored bytes of the tenants with a storage quota, in each partition that the node leads.
pub type TenantBytes = BTreeMap<GroupId, Vec<(TenantId, u64)>>;

/// The first parts of a debt, which a reduction has left at higher rates: their ends and rates.
type DebtSegments = Vec<(Monotonic, u64)>;

/// What a node does with the rows that it admits.
#[derive(Clone, Copy)]
pub enum WriteRole<'a> {
    /// It leads the only partition of the request.
    Leader(Caller, &'a DataRequest),
    /// It charges the write rate for all parts of a transaction, which thus pass it together.
    Coordinator(Caller, &'a DataRequest),
    /// It leads one of those parts.
    Participant,
}

/// What the sender has admitted of one tenant since its previous message: one attempt, or all small writes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteCharge {
    tenant: TenantId,
    attempt: Option<TransactionId>,
    /// The time that the rows take at the write rate.
    cost: Duration,
    /// The time since the first of them.
    age: Duration,
    /// The time until all writes that the sender knows of are paid for.
    debt: Duration,
    /// The sender's `Usage::write_rate`.
    write_rate: u64,
}

/// What an unanswered request has added to one tenant's `Usage`. Those with the same `attempt` have
/// added it once.
#[derive(Clone, Copy)]
struct PendingCharge {
    tenant: TenantId,
    attempt: Option<TransactionId>,
    admitted_at: Monotonic,
    cost: Duration,
    maintenance_cost: Duration,
    /// The rate of both costs: the highest since `admitted_at`.
    write_rate: u64,
    has_used_whole_burst: bool,
}

impl PendingCharge {
    fn is_for_attempt(&self, tenant: TenantId, attempt: TransactionId) -> bool {
        (self.tenant, self.attempt) == (tenant, Some(attempt))
    }
}

#[derive(Default)]
pub struct Quotas {
    catalog_version: u64,
    /// The tenants that have a quota in `catalog_version`.
    usage: FxHashMap<TenantId, Usage>,
    pending_charges: FxHashMap<Caller, Vec<PendingCharge>>,
    /// The latest attempts whose charges can no longer be refunded.
    settled_attempts: FxHashMap<TenantId, VecDeque<TransactionId>>,
    /// The charges that the other nodes have not been sent: the time of the first, their cost and its rate.
    unsent_charges: BTreeMap<(TenantId, Option<TransactionId>), (Monotonic, Duration, u64)>,
    send_at: Option<Monotonic>,
    /// Like `Usage::paid_until`, for the charges of one other node alone.
    peer_paid_until: BTreeMap<(TenantId, NodeId), (Monotonic, DebtSegments)>,
    /// The old and new write rates that have yet to be applied to their tenants' debts.
    rate_changes: Vec<(TenantId, u64, u64)>,
}

#[derive(Clone, Default)]
struct Usage {
    /// The latest write rate above 0, or `u64::MAX` while there is none.
    write_rate: u64,
    /// The time at which the tenant's past writes on all nodes are paid for, at its write rate.
    paid_until: Monotonic,
    /// The same for the maintenance of its idempotency keys.
    maintenance_paid_until: Monotonic,
    debt_segments: DebtSegments,
    maintenance_segments: DebtSegments,
    /// Whether this node has refused a write since it last admitted one within the rate.
    has_refused_write: bool,
    /// The cost that small writes may still add while the tenant is over its rate.
    small_write_budget: Duration,
    /// Set from their first use until the tenant is under its storage quota again.
    allowances: Option<Allowances>,
}

impl Usage {
    /// Admits a request of `cost` and adds it to `paid_until`, or returns the rate's refusal.
    fn admit_write(&mut self, now: Monotonic, tenant: &TenantEntry, cost: Duration) -> Result<()> {
        match check_rate(tenant, self.paid_until, now + BURST) {
            Ok(()) if std::mem::take(&mut self.has_refused_write) => {
                self.small_write_budget = self.small_write_budget.max(cost.min(BURST));
            }
            Ok(()) => {}
            // Half of the budget always remains for smaller writes.
            Err(_) if !cost.is_zero() && cost <= self.small_write_budget / 2 => {
                self.small_write_budget -= cost;
            }
            Err(error) => return Err(error),
        }
        self.paid_until = now.max(self.paid_until) + cost;
        Ok(())
    }
}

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
    fn subtract_rows(mut self, name: &str, touch: &Touch<'_>) -> Option<Self> {
        let byte_count = touch.row_bytes as u64 + WRITE_OVERHEAD_BYTES;
        if touch.rows.is_retraction()
            || matches!(touch.rows, WrittenRows::StreamState)
            || RECORD_TABLE_SUFFIXES.contains(&strip_tenant(name))
        {
            self.retracted_bytes += byte_count;
            self.unmeasured_bytes += byte_count;
            (self.retracted_bytes <= compute_allowance(self.base_bytes)).then_some(self)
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

fn is_key_maintenance(table_name: &str, touches: &[Touch<'_>]) -> bool {
    matches!(touches, [Touch { rows: WrittenRows::Table(rows), .. }]
        if strip_tenant(table_name) == KEY_TABLE_SUFFIX && rows.iter().any(|row| row.diff < 0))
}

/// Returns an id that only the sends of one attempt share. At most one of them takes effect.
fn compute_attempt_id(request: &DataRequest) -> Option<TransactionId> {
    match request {
        DataRequest::Commit { attempt, parts } => Some(TransactionId::from_commit(attempt, parts)),
        DataRequest::Mutate { partition, attempt, mutation } => {
            let hasher = postcard::to_io(&(partition, mutation), Xxh3Default::new()).ok()?;
            Some(TransactionId { digest: hasher.digest(), ..attempt.into() })
        }
        _ => None,
    }
}

/// Converts a debt in time at `old_rate` to one at `new_rate`. A lower rate does not lengthen it.
fn compute_debt_factor(old_rate: u64, new_rate: u64) -> f64 {
    if new_rate > old_rate { old_rate as f64 / new_rate as f64 } else { 1.0 }
}

/// Converts a `cost` at `rate` to one at `new_rate`, if that is higher.
fn convert_cost(cost: &mut Duration, rate: &mut u64, new_rate: u64) {
    (*cost, *rate) = (cost.mul_f64(compute_debt_factor(*rate, new_rate)), new_rate.max(*rate));
}

/// Shortens each part of the debt up to `paid_until` whose rate is below `new_rate`.
fn convert_debt(
    paid_until: &mut Monotonic,
    segments: &mut DebtSegments,
    now: Monotonic,
    (old_rate, new_rate): (u64, u64),
) {
    let (old_end, mut start) = (std::mem::replace(paid_until, now), now);
    for (end, rate) in std::mem::take(segments).into_iter().chain([(old_end, old_rate)]) {
        let end = end.min(old_end).max(start);
        let duration = (end - start).mul_f64(compute_debt_factor(rate, new_rate));
        (start, *paid_until) = (end, *paid_until + duration);
        if rate > new_rate && !duration.is_zero() {
            segments.push((*paid_until, rate));
        }
    }
    *paid_until = old_end.min(*paid_until);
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
                usage.allowances.take_if(|_| !tenant.is_over_storage_quota);
                let rate = tenant.quota.write_bytes_per_sec.unwrap_or(u64::MAX);
                if rate > 0 && rate != usage.write_rate {
                    let old_rate = std::mem::replace(&mut usage.write_rate, rate);
                    self.rate_changes.push((tenant.id, old_rate, rate));
                }
                (tenant.id, usage)
            };
            self.usage = limited.map(carry_usage).collect();
            self.peer_paid_until.retain(|(tenant, _), _| self.usage.contains_key(tenant));
            self.settled_attempts.retain(|tenant, _| self.usage.contains_key(tenant));
            for charges in self.pending_charges.values_mut() {
                charges.retain(|charge| self.usage.contains_key(&charge.tenant));
            }
        }
        !self.usage.is_empty()
    }

    /// Shortens the debts at `now` by the raises that `follow_catalog` has found.
    pub fn apply_debt_factors(&mut self, now: Monotonic) {
        for (tenant, old_rate, new_rate) in std::mem::take(&mut self.rate_changes) {
            let Some(usage) = self.usage.get_mut(&tenant) else { continue };
            let peers =
                self.peer_paid_until.range_mut((tenant, NodeId(0))..=(tenant, NodeId(u32::MAX)));
            let peers = peers.map(|(_, (paid_until, segments))| (paid_until, segments));
            for (paid_until, segments) in peers.chain([
                (&mut usage.paid_until, &mut usage.debt_segments),
                (&mut usage.maintenance_paid_until, &mut usage.maintenance_segments),
            ]) {
                convert_debt(paid_until, segments, now, (old_rate, new_rate));
            }
            let unsent = self.unsent_charges.iter_mut().filter(|(it, _)| it.0 == tenant);
            unsent.for_each(|(_, (_, cost, rate))| convert_cost(cost, rate, new_rate));
            for charge in
                self.pending_charges.values_mut().flatten().filter(|it| it.tenant == tenant)
            {
                let factor = compute_debt_factor(charge.write_rate, new_rate);
                charge.maintenance_cost = charge.maintenance_cost.mul_f64(factor);
                convert_cost(&mut charge.cost, &mut charge.write_rate, new_rate);
            }
        }
    }

    /// Corrects the allowances after a measurement. `staged_bytes` has the size of each open stage.
    pub fn apply_measurement(
        &mut self,
        tenant_bytes: &TenantBytes,
        staged_bytes: impl Iterator<Item = (TenantId, u64)>,
    ) {
        let mut staged_sums = FxHashMap::<TenantId, u64>::default();
        staged_bytes.for_each(|(tenant, count)| *staged_sums.entry(tenant).or_default() += count);
        for (tenant, usage) in &mut self.usage {
            if let Some(allowances) = &mut usage.allowances {
                let staged_sum = staged_sums.get(tenant).copied().unwrap_or(0);
                allowances.apply_measurement(sum_tenant_bytes(*tenant, tenant_bytes), staged_sum);
            }
        }
    }

    /// Charges the rows of one request to their tenants, or refuses it and charges nothing.
    /// `settle_charges` must follow for the caller in `role`.
    pub fn charge_rows(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        tenant_bytes: &TenantBytes,
        touches: &[Touch<'_>],
        role: WriteRole<'_>,
    ) -> Result<()> {
        self.apply_debt_factors(now);
        let (mut charged, mut costs) = (BTreeMap::new(), BTreeMap::new());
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
                let allowances = match role {
                    // The leaders of the parts keep the accounts.
                    WriteRole::Coordinator(..) => Allowances::UNLIMITED,
                    _ => usage.allowances.unwrap_or_else(|| {
                        Allowances::new(sum_tenant_bytes(tenant.id, tenant_bytes))
                    }),
                };
                let remaining = allowances.subtract_rows(&collection.name, touch);
                if remaining.is_none() {
                    return Err(build_storage_error(tenant, limit, touch.rows.is_derived()));
                } else if !matches!(role, WriteRole::Coordinator(..)) {
                    usage.allowances = remaining;
                }
            }
            if matches!(role, WriteRole::Participant) {
                continue;
            }
            let cost = match tenant.quota.write_bytes_per_sec {
                Some(rate @ 1..) => Duration::from_secs_f64(touch.row_bytes as f64 / rate as f64),
                _ => Duration::ZERO,
            };
            if matches!(role, WriteRole::Leader(..))
                && is_key_maintenance(&collection.name, touches)
            {
                check_rate(tenant, usage.maintenance_paid_until, now + KEY_MAINTENANCE_BURST)?;
                usage.maintenance_paid_until =
                    now.max(usage.maintenance_paid_until) + cost / KEY_MAINTENANCE_RATE_FACTOR;
                continue;
            }
            costs.entry(tenant.id).or_insert((tenant, Duration::ZERO)).1 += cost;
        }
        let (mut attempt, mut attempts, mut shared_charges) = (None, BTreeMap::new(), Vec::new());
        for (id, (tenant, cost)) in costs {
            if let WriteRole::Leader(caller, request) | WriteRole::Coordinator(caller, request) =
                role
                && cost >= MIN_NAMED_COST
                && let Some(attempt) = *attempt.get_or_insert_with(|| compute_attempt_id(request))
            {
                if self.settled_attempts.get(&id).is_some_and(|it| it.contains(&attempt)) {
                    continue;
                }
                if let Some(charge) = self.find_pending_charge(id, attempt) {
                    shared_charges.push((caller, charge));
                    continue;
                }
                attempts.insert(id, attempt);
            }
            let usage = charged.get_mut(&id).expect("a tenant with a cost has been charged");
            usage.admit_write(now, tenant, cost).inspect_err(|_| {
                self.usage.entry(id).and_modify(|usage| usage.has_refused_write = true);
            })?;
        }
        for (caller, charge) in shared_charges {
            self.pending_charges.entry(caller).or_default().push(charge);
        }
        for (tenant, usage) in charged {
            let previous = self.usage.insert(tenant, usage.clone()).unwrap_or_default();
            let cost = usage.paid_until.saturating_sub(previous.paid_until.max(now));
            let maintenance_cost = usage
                .maintenance_paid_until
                .saturating_sub(previous.maintenance_paid_until.max(now));
            if let WriteRole::Leader(caller, _) | WriteRole::Coordinator(caller, _) = role
                && !(cost + maintenance_cost).is_zero()
            {
                self.pending_charges.entry(caller).or_default().push(PendingCharge {
                    tenant,
                    attempt: attempts.get(&tenant).copied(),
                    admitted_at: now,
                    cost,
                    maintenance_cost,
                    write_rate: usage.write_rate,
                    has_used_whole_burst: previous.paid_until <= now && cost >= BURST,
                });
            }
        }
        Ok(())
    }

    fn find_pending_charge(
        &self,
        tenant: TenantId,
        attempt: TransactionId,
    ) -> Option<PendingCharge> {
        self.pending_charges
            .values()
            .flatten()
            .find(|it| it.is_for_attempt(tenant, attempt))
            .copied()
    }

    /// Makes the charge of `attempt` final. Returns whether this node had counted it already.
    fn settle_attempt(&mut self, tenant: TenantId, attempt: TransactionId) -> bool {
        let settled = self.settled_attempts.entry(tenant).or_default();
        if settled.contains(&attempt) {
            return true;
        }
        settled.truncate(MAX_SETTLED_ATTEMPTS - 1);
        settled.push_front(attempt);
        let is_pending = self.find_pending_charge(tenant, attempt).is_some();
        for charges in self.pending_charges.values_mut() {
            charges.retain(|charge| !charge.is_for_attempt(tenant, attempt));
        }
        is_pending
    }

    /// Queues the charges of `caller` for the other nodes if its request `may_have_effect`, and
    /// otherwise refunds them.
    pub fn settle_charges(&mut self, now: Monotonic, caller: Caller, may_have_effect: bool) {
        self.apply_debt_factors(now);
        for charge in self.pending_charges.remove(&caller).into_iter().flatten() {
            let PendingCharge { tenant, attempt, admitted_at, cost, .. } = charge;
            if let Some(attempt) = attempt {
                if may_have_effect {
                    self.settle_attempt(tenant, attempt);
                } else if self.find_pending_charge(tenant, attempt).is_some() {
                    // Another send of the attempt may still take effect.
                    continue;
                }
            }
            let Some(usage) = self.usage.get_mut(&tenant) else { continue };
            if !may_have_effect {
                // The time in flight may have paid for this charge, and must not pay for another too.
                let elapsed = now.saturating_sub(admitted_at);
                for (paid_until, cost) in [
                    (&mut usage.paid_until, cost),
                    (&mut usage.maintenance_paid_until, charge.maintenance_cost),
                ] {
                    *paid_until = paid_until.saturating_sub(cost.saturating_sub(elapsed));
                }
            } else if !cost.is_zero() {
                let unsent = self.unsent_charges.entry((tenant, attempt)).or_insert((
                    now,
                    Duration::ZERO,
                    0,
                ));
                *unsent =
                    (unsent.0.min(admitted_at), unsent.1 + cost, unsent.2.max(charge.write_rate));
                let send_at = if charge.has_used_whole_burst { now } else { now + CHARGE_DELAY };
                self.send_at = Some(self.send_at.map_or(send_at, |it| it.min(send_at)));
            }
        }
    }

    /// Returns when `take_charges` has a result.
    pub fn get_send_time(&self) -> Option<Monotonic> {
        self.send_at
    }

    /// Returns the charges for all other nodes, if they are due.
    pub fn take_charges(&mut self, now: Monotonic) -> Option<Vec<WriteCharge>> {
        self.send_at.take_if(|send_at| *send_at <= now)?;
        self.apply_debt_factors(now);
        let build_charge = |((tenant, attempt), (first_at, cost, _))| {
            let Usage { paid_until, write_rate, .. } = *self.usage.get(&tenant)?;
            let debt = paid_until.saturating_sub(now);
            let age = now.saturating_sub(first_at);
            Some(WriteCharge { tenant, attempt, cost, age, debt, write_rate })
        };
        let unsent = std::mem::take(&mut self.unsent_charges);
        let mut charges: Vec<_> = unsent.into_iter().filter_map(build_charge).collect();
        charges.sort_by_key(|charge| std::cmp::Reverse(charge.age));
        Some(charges)
    }

    /// Adds the `charges` that the node `from` sent at `sent_at`.
    pub fn add_charges(&mut self, sent_at: Monotonic, from: NodeId, charges: &[WriteCharge]) {
        self.apply_debt_factors(sent_at);
        for charge in charges {
            if charge.attempt.is_some_and(|attempt| self.settle_attempt(charge.tenant, attempt)) {
                continue;
            }
            let Some(usage) = self.usage.get_mut(&charge.tenant) else { continue };
            let first_at = sent_at.saturating_sub(charge.age);
            let (peer_paid_until, _) =
                self.peer_paid_until.entry((charge.tenant, from)).or_default();
            // The sender's debt includes all its charges, so delayed or repeated ones cannot add up to more.
            let start = first_at.max(*peer_paid_until);
            let factor = compute_debt_factor(charge.write_rate, usage.write_rate);
            let [cost, debt] = [charge.cost, charge.debt].map(|it| it.mul_f64(factor));
            let cost = cost.min((sent_at + debt).saturating_sub(start));
            *peer_paid_until = start + cost;
            usage.paid_until = first_at.max(usage.paid_until) + cost;
        }
    }
}
