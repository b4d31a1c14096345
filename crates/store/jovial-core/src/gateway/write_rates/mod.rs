//! Tenants' write rates.
//!
//! A leader debits rows when it applies them, so an attempt counts once however often it is sent, and
//! not at all if it is aborted. It tells all other nodes, which add the debit to their own account of the
//! tenant. So no node reserves a share of the rate, and what several admit before they hear of each
//! other delays the next writes. A node also counts the writes that it has admitted and not answered.
//! A write that is admitted ahead of refused ones lets smaller ones follow, so they do not starve.
//!
//! Sessions rewrite and expire idempotency keys in large batches, which must not stop the tenant's
//! writes. Any writer may claim to do that, so it has a rate of its own on each node.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{Error, NodeId, Result, TenantId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::access_set::{Touch, WrittenRows};
use crate::catalog::{CatalogView, strip_tenant};
use crate::partition::KEY_TABLE_SUFFIX;
use crate::{Caller, Monotonic};

/// A tenant may write this far ahead of its rate.
const BURST: Duration = Duration::from_secs(1);
/// How long a node collects debits before it sends them. When a tenant may write again, every node
/// thus has this long to admit a write, and the busiest one cannot starve the others.
const CHARGE_DELAY: Duration = Duration::from_millis(100);
/// A transaction is answered before its decision is applied. Its coordinator expects the debits this soon.
const DECISION_DELAY: Duration = Duration::from_millis(300);
/// The longest retry-after that a client takes for a passing overload, and not for a quota.
const PENDING_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The maintenance of keys has this multiple of the write rate. It writes a key up to three more times.
const KEY_MAINTENANCE_RATE_FACTOR: f64 = 5.0;
/// Twice the longest interval between a session's rounds of maintenance.
const KEY_MAINTENANCE_BURST: Duration = Duration::from_secs(60);

/// What the sender has applied of one tenant's rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteCharge {
    tenant: TenantId,
    /// Since the sender opened its account of the tenant, so that a repeated charge adds nothing.
    total_bytes: u64,
    /// The part of that which can have been unpaid at the first debit since the previous message.
    unpaid_bytes: u64,
    /// The time since that debit.
    age: Duration,
}

/// The bytes that a write rate has not paid for.
#[derive(Clone, Copy, Default)]
struct Debt {
    bytes: f64,
    /// Those from before a reduction of the rate, which does not lengthen their time. They are paid first.
    earlier_bytes: f64,
    earlier_rate: f64,
}

impl Debt {
    fn get_secs(&self, rate: f64) -> f64 {
        self.earlier_bytes / self.earlier_rate.max(rate) + self.bytes / rate
    }

    fn pay_bytes(&mut self, secs: f64, rate: f64) {
        let earlier_rate = self.earlier_rate.max(rate);
        let remaining_secs = (secs - self.earlier_bytes / earlier_rate).max(0.0);
        self.earlier_bytes = (self.earlier_bytes - secs * earlier_rate).max(0.0);
        self.bytes = (self.bytes - remaining_secs * rate).max(0.0);
    }

    /// Is called before `rate` is replaced with a lower one.
    fn keep_rate(&mut self, rate: f64) {
        let (bytes, secs) = (self.earlier_bytes + self.bytes, self.get_secs(rate));
        if bytes > 0.0 {
            *self = Self { bytes: 0.0, earlier_bytes: bytes, earlier_rate: bytes / secs };
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Writes,
    KeyMaintenance,
}

#[derive(Default)]
struct Account {
    /// The latest write rate above 0.
    rate: f64,
    paid_at: Monotonic,
    /// While `Purpose::Writes` has no debt, since when the rate has been unused.
    unused_since: Monotonic,
    /// Indexed by `Purpose`, like `pending_bytes`. Maintenance counts a fifth of its bytes.
    debts: [Debt; 2],
    /// Of the writes that this node has admitted and not answered.
    pending_bytes: [f64; 2],
    /// The bytes of the transactions that this node has just acknowledged, and until when they count.
    acknowledged: (f64, Monotonic),
    /// Whether this node has refused a write since it last admitted one within the rate.
    has_refused_write: bool,
    /// The bytes that small writes may still add while the tenant is over its rate.
    small_write_bytes: f64,
    /// All that this node has debited to `Purpose::Writes`.
    total_bytes: u64,
    /// The latest `WriteCharge::total_bytes` of each other node, and when that sent it.
    peers: BTreeMap<NodeId, (u64, Monotonic)>,
}

impl Account {
    fn pay_debts(&mut self, now: Monotonic) {
        let secs = now.saturating_sub(self.paid_at).as_secs_f64();
        let debt_secs = self.debts[Purpose::Writes as usize].get_secs(self.rate);
        if debt_secs > 0.0 {
            self.unused_since = self.paid_at + Duration::from_secs_f64(debt_secs.min(secs));
        }
        self.debts.iter_mut().for_each(|debt| debt.pay_bytes(secs, self.rate));
        self.paid_at = self.paid_at.max(now);
    }

    /// Returns how long a write of `purpose` must wait, or `None` if it is within the burst.
    fn get_delay(&self, now: Monotonic, purpose: Purpose) -> Option<Duration> {
        let (burst, acknowledged_bytes) = match purpose {
            Purpose::Writes if now < self.acknowledged.1 => (BURST, self.acknowledged.0),
            Purpose::Writes => (BURST, 0.0),
            Purpose::KeyMaintenance => (KEY_MAINTENANCE_BURST, 0.0),
        };
        // The debt includes the acknowledged bytes once their decisions are applied.
        let debt_secs =
            self.debts[purpose as usize].get_secs(self.rate).max(acknowledged_bytes / self.rate);
        let secs = debt_secs + self.pending_bytes[purpose as usize] / self.rate;
        Duration::try_from_secs_f64(secs.max(0.0)).unwrap_or(Duration::MAX).checked_sub(burst)
    }

    /// Half of the budget always remains for smaller writes.
    fn is_small_write(&self, purpose: Purpose, bytes: f64) -> bool {
        purpose == Purpose::Writes && bytes <= self.small_write_bytes / 2.0
    }
}

/// The bytes of one request, by the account that they count in.
type Amounts = BTreeMap<(TenantId, Purpose), f64>;

#[derive(Default)]
pub struct WriteRates {
    catalog_version: u64,
    /// Of the tenants that have a write rate in `catalog_version`.
    accounts: FxHashMap<TenantId, Account>,
    /// With whether this node only coordinates the request.
    pending: FxHashMap<Caller, (Amounts, bool)>,
    /// The tenants whose debits the other nodes have not been sent, with the time of the first and `WriteCharge::unpaid_bytes`.
    unsent: BTreeMap<TenantId, (Monotonic, u64)>,
    send_at: Option<Monotonic>,
}

impl WriteRates {
    /// Returns whether any tenant has a write rate.
    pub fn follow_catalog(&mut self, now: Monotonic, catalog: &CatalogView) -> bool {
        if std::mem::replace(&mut self.catalog_version, catalog.version()) != catalog.version() {
            let mut previous = std::mem::take(&mut self.accounts);
            for tenant in catalog.iter_tenants() {
                let Some(limit) = tenant.quota.write_bytes_per_sec else { continue };
                let open_account = || Account { rate: 1.0, paid_at: now, ..Account::default() };
                let mut account = previous.remove(&tenant.id).unwrap_or_else(open_account);
                account.pay_debts(now);
                let rate = if limit == 0 { account.rate } else { limit as f64 };
                if rate < account.rate {
                    account.debts.iter_mut().for_each(|debt| debt.keep_rate(account.rate));
                    account.small_write_bytes = account.small_write_bytes.min(rate);
                }
                self.accounts.insert(tenant.id, Account { rate, ..account });
            }
            for (amounts, _) in self.pending.values_mut() {
                amounts.retain(|(tenant, _), _| self.accounts.contains_key(tenant));
            }
        }
        !self.accounts.is_empty()
    }

    /// Returns the account that `touch` counts in and its bytes there, if its tenant has a write rate.
    fn classify_rows(
        &self,
        catalog: &CatalogView,
        touch: &Touch<'_>,
    ) -> Option<((TenantId, Purpose), f64)> {
        let entry = catalog.get_collection(touch.collection)?;
        self.accounts.get(&entry.tenant)?;
        let is_maintenance = matches!(touch.rows, WrittenRows::Table(rows)
            if strip_tenant(&entry.name) == KEY_TABLE_SUFFIX && rows.iter().any(|row| row.diff < 0));
        let bytes = touch.row_bytes as f64;
        Some(match is_maintenance {
            true => ((entry.tenant, Purpose::KeyMaintenance), bytes / KEY_MAINTENANCE_RATE_FACTOR),
            false => ((entry.tenant, Purpose::Writes), bytes),
        })
    }

    /// Counts the rows of one request until `release_rows`, or refuses it. A coordinator admits all
    /// parts of a transaction together.
    pub fn admit_rows(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        (caller, is_coordinator): (Caller, bool),
        touches: &[Touch<'_>],
    ) -> Result<()> {
        let mut amounts = Amounts::new();
        for (key, bytes) in touches.iter().filter_map(|touch| self.classify_rows(catalog, touch)) {
            *amounts.entry(key).or_default() += bytes;
        }
        for (&(id, purpose), &bytes) in &amounts {
            let account = self.accounts.get_mut(&id).expect("an amount has an account");
            let tenant = catalog.get_tenant(id).expect("an account has a tenant");
            let limit = tenant.quota.write_bytes_per_sec.unwrap_or(0);
            account.pay_debts(now);
            let delay =
                account.get_delay(now, purpose).filter(|_| !account.is_small_write(purpose, bytes));
            if let Some(delay) = if limit == 0 { Some(BURST) } else { delay } {
                account.has_refused_write |= purpose == Purpose::Writes;
                let name = &tenant.name;
                let message =
                    format!("tenant {name:?} is over its write quota: write_bytes_per_sec={limit}");
                // A pending write may have no effect, like the resend of a refused attempt, so it adds at most `BURST`.
                // If it is the only cause, the refusal is one that clients repeat by themselves.
                let pending_secs = account.pending_bytes[purpose as usize] / account.rate;
                let pending = Duration::try_from_secs_f64(pending_secs).unwrap_or_default();
                let max_delay = match delay.checked_sub(pending) {
                    Some(debt_delay) => debt_delay.saturating_add(BURST),
                    None => PENDING_RETRY_DELAY,
                };
                return Err(Error::overloaded(message, delay.min(max_delay)));
            }
        }
        // A request id can be reused.
        self.release_rows(now, caller, false);
        for (&(id, purpose), &bytes) in &amounts {
            let account = self.accounts.get_mut(&id).expect("an amount has an account");
            if account.get_delay(now, purpose).is_some() {
                account.small_write_bytes -= bytes;
            } else if purpose == Purpose::Writes && std::mem::take(&mut account.has_refused_write) {
                let burst_bytes = account.rate * BURST.as_secs_f64();
                account.small_write_bytes = account.small_write_bytes.max(bytes.min(burst_bytes));
            }
            account.pending_bytes[purpose as usize] += bytes;
        }
        if !amounts.is_empty() {
            self.pending.insert(caller, (amounts, is_coordinator));
        }
        Ok(())
    }

    /// Stops counting the request of `caller`, which is answered.
    pub fn release_rows(&mut self, now: Monotonic, caller: Caller, has_succeeded: bool) {
        let Some((amounts, is_coordinator)) = self.pending.remove(&caller) else { return };
        for ((tenant, purpose), bytes) in amounts {
            let account = self.accounts.get_mut(&tenant).expect("an amount has an account");
            account.pending_bytes[purpose as usize] -= bytes;
            if has_succeeded && is_coordinator && purpose == Purpose::Writes {
                // One that is close behind another has only its own delay, so the sum cannot grow for ever.
                let (earlier_bytes, until) = account.acknowledged;
                account.acknowledged = match until.checked_sub(now) {
                    Some(remaining) if remaining > DECISION_DELAY / 2 => {
                        (earlier_bytes + bytes, until)
                    }
                    _ => (bytes, now + DECISION_DELAY),
                };
            }
        }
    }

    /// Debits rows that this node has applied as their leader.
    pub fn debit_rows(&mut self, now: Monotonic, catalog: &CatalogView, touch: &Touch<'_>) {
        let Some(((tenant, purpose), bytes)) = self.classify_rows(catalog, touch) else { return };
        let account = self.accounts.get_mut(&tenant).expect("an amount has an account");
        account.pay_debts(now);
        let debt = &mut account.debts[purpose as usize];
        if purpose == Purpose::Writes {
            account.total_bytes += bytes as u64;
            let earlier_bytes = (debt.bytes + debt.earlier_bytes) as u64;
            self.unsent.entry(tenant).or_insert((now, earlier_bytes)).1 += bytes as u64;
            let uses_whole_burst =
                earlier_bytes == 0 && bytes >= account.rate * BURST.as_secs_f64();
            let send_at = if uses_whole_burst { now } else { now + CHARGE_DELAY };
            self.send_at = Some(self.send_at.map_or(send_at, |it| it.min(send_at)));
        }
        debt.bytes += bytes;
    }

    /// Returns when `take_charges` has a result.
    pub fn get_send_time(&self) -> Option<Monotonic> {
        self.send_at
    }

    /// Returns the charges for all other nodes, if they are due.
    pub fn take_charges(&mut self, now: Monotonic) -> Option<Vec<WriteCharge>> {
        self.send_at.take_if(|send_at| *send_at <= now)?;
        let build_charge = |(tenant, (first_at, unpaid_bytes))| {
            Some(WriteCharge {
                tenant,
                total_bytes: self.accounts.get(&tenant)?.total_bytes,
                unpaid_bytes,
                age: now.saturating_sub(first_at),
            })
        };
        Some(std::mem::take(&mut self.unsent).into_iter().filter_map(build_charge).collect())
    }

    /// Adds the `charges` that the node `from` sent `delay` ago.
    pub fn add_charges(
        &mut self,
        now: Monotonic,
        delay: Duration,
        from: NodeId,
        charges: &[WriteCharge],
    ) {
        let sent_at = now.saturating_sub(delay);
        for charge in charges {
            let Some(account) = self.accounts.get_mut(&charge.tenant) else { continue };
            let new_bytes = match account.peers.get(&from) {
                Some((known_bytes, _)) if charge.total_bytes > *known_bytes => {
                    charge.total_bytes - known_bytes
                }
                // A later one with a lower total comes from a new process or a new account.
                Some((known_bytes, known_at))
                    if charge.total_bytes == *known_bytes || sent_at < *known_at + CHARGE_DELAY =>
                {
                    continue;
                }
                _ => charge.total_bytes,
            };
            account.peers.insert(from, (charge.total_bytes, sent_at));
            account.pay_debts(now);
            // The rate has paid for a part of the charge if it was unused since the first debit.
            let start = sent_at.saturating_sub(charge.age).max(account.unused_since).min(now);
            let bytes = charge.unpaid_bytes.min(new_bytes) as f64;
            let paid_bytes = bytes.min(account.rate * (now - start).as_secs_f64());
            account.unused_since = start + Duration::from_secs_f64(paid_bytes / account.rate);
            account.debts[Purpose::Writes as usize].bytes += bytes - paid_bytes;
        }
    }
}

#[cfg(test)]
mod tests;
