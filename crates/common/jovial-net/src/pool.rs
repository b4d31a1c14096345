//! A limited resource of a server, such as connections, of which no principal can take all.

use std::sync::Arc;
use std::time::Duration;

use jovial_types::{Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{Principal, Role};

/// Shares `capacity` units among principals. All credentials of one tenant count together.
///
/// | Role | May hold |
/// |---|---|
/// | Tenant | As much as stays free, and all tenants together three quarters of the capacity |
/// | Session, controller, worker, relay | Seven times as much as stays free |
/// | Operator, store, plaintext | Everything |
#[derive(Clone)]
pub struct FairPool(Arc<Mutex<State>>);

struct State {
    capacity: usize,
    free: usize,
    held_by_tenants: usize,
    held: FxHashMap<Principal, usize>,
}

/// Returns its units to the pool when it is dropped.
pub struct PoolShare {
    pool: FairPool,
    holder: Principal,
    amount: usize,
}

impl FairPool {
    pub fn new(capacity: usize) -> Self {
        let held = FxHashMap::default();
        Self(Arc::new(Mutex::new(State { capacity, free: capacity, held_by_tenants: 0, held })))
    }

    pub fn capacity(&self) -> usize {
        self.0.lock().capacity
    }

    /// Like [`Self::try_acquire`], but fails with `Overloaded`. `unit` names what the pool counts.
    pub fn acquire(&self, principal: &Principal, amount: usize, unit: &str) -> Result<PoolShare> {
        self.try_acquire(principal, amount).ok_or_else(|| {
            let limit = self.capacity();
            let message = format!("too many {unit}: {principal} has its share of limit={limit}");
            Error::overloaded(message, Duration::from_secs(1))
        })
    }

    /// Returns `None` if `amount` would take `principal` above its share.
    pub fn try_acquire(&self, principal: &Principal, amount: usize) -> Option<PoolShare> {
        let is_tenant = principal.role.get_tenant().is_some();
        let name = if is_tenant { Arc::default() } else { principal.name.clone() };
        let holder = Principal { name, role: principal.role.clone() };
        let mut state = self.0.lock();
        let free = state.free.checked_sub(amount)?;
        let held = state.held.get(&holder).unwrap_or(&0) + amount;
        let held_by_tenants = state.held_by_tenants + if is_tenant { amount } else { 0 };
        let is_within_share = match holder.role {
            Role::Local | Role::Operator | Role::Store => true,
            _ if is_tenant => {
                held <= free && held_by_tenants <= state.capacity - state.capacity / 4
            }
            _ => held.div_ceil(7) <= free,
        };
        if !is_within_share {
            return None;
        }
        (state.free, state.held_by_tenants) = (free, held_by_tenants);
        state.held.insert(holder.clone(), held);
        Some(PoolShare { pool: self.clone(), holder, amount })
    }
}

impl PoolShare {
    pub fn amount(&self) -> usize {
        self.amount
    }
}

impl Drop for PoolShare {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        state.free += self.amount;
        if self.holder.role.get_tenant().is_some() {
            state.held_by_tenants -= self.amount;
        }
        match state.held.get_mut(&self.holder) {
            Some(held) if *held > self.amount => *held -= self.amount,
            _ => drop(state.held.remove(&self.holder)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_all(pool: &FairPool, name: &str, role: &str) -> Vec<PoolShare> {
        let principal = Principal { name: name.into(), role: role.parse().unwrap() };
        std::iter::from_fn(|| pool.try_acquire(&principal, 1)).collect()
    }

    #[test]
    fn leave_capacity_to_other_principals() {
        let pool = FairPool::new(64);
        let first = acquire_all(&pool, "a", "tenant:acme");
        assert_eq!(first.len(), 32);
        assert_eq!(acquire_all(&pool, "b", "tenant:acme").len(), 0);
        let second = acquire_all(&pool, "a", "tenant:rival");
        assert_eq!(second.len(), 16);
        assert_eq!(acquire_all(&pool, "a", "tenant:third").len(), 0);
        let workers = acquire_all(&pool, "a", "worker");
        assert_eq!(workers.len(), 14);
        assert_eq!(acquire_all(&pool, "a", "operator").len(), 2);
        drop((first, second, workers));
        assert!(pool.0.lock().held.is_empty());
        assert_eq!(acquire_all(&pool, "b", "tenant:acme").len(), 32);
    }
}
