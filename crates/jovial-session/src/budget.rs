//! A capacity of the session, of which one tenant's credentials can take only a share.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_client::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::Caller;
use crate::limits::TENANT_SHARE_DIVISOR;

const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Budget {
    /// The name of the limit, for errors.
    name: &'static str,
    limit: usize,
    total: Arc<Semaphore>,
    /// Has an entry for each tenant that has presented a credential.
    tenants: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// Dropping it returns the units to the budget.
#[derive(Debug)]
pub struct Permit {
    total: OwnedSemaphorePermit,
    tenant: Option<OwnedSemaphorePermit>,
}

impl Budget {
    pub fn new(name: &'static str, limit: usize) -> Self {
        Self { name, limit, total: Arc::new(Semaphore::new(limit)), tenants: Mutex::default() }
    }

    /// Fails with `overloaded` instead of waiting.
    pub fn take_units(&self, caller: &Caller, unit_count: usize) -> Result<Permit> {
        let take = |semaphore: &Arc<Semaphore>, subject: &str, limit: usize| {
            let unit_count = u32::try_from(unit_count).unwrap_or(u32::MAX);
            Arc::clone(semaphore).try_acquire_many_owned(unit_count).map_err(|_| {
                let message = format!("{subject} is at capacity: {}={limit}", self.name);
                Error::overloaded(message, RETRY_AFTER)
            })
        };
        let mut tenant_permit = None;
        if let Some(tenant) = caller.tenant() {
            let limit = self.limit / TENANT_SHARE_DIVISOR;
            let mut tenants = self.tenants.lock();
            let share =
                tenants.entry(tenant.to_owned()).or_insert_with(|| Semaphore::new(limit).into());
            tenant_permit = Some(take(share, "the tenant's share of the session", limit)?);
        }
        Ok(Permit { total: take(&self.total, "the session", self.limit)?, tenant: tenant_permit })
    }
}

impl Permit {
    pub fn unit_count(&self) -> usize {
        self.total.num_permits()
    }

    /// Adds a permit of the same budget and caller.
    pub fn merge(&mut self, other: Self) {
        self.total.merge(other.total);
        if let (Some(tenant), Some(other)) = (&mut self.tenant, other.tenant) {
            tenant.merge(other);
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_net::Principal;

    use super::*;

    #[test]
    fn leave_capacity_for_other_tenants() {
        let budget = Budget::new("max_streams", 2 * TENANT_SHARE_DIVISOR);
        let [first, second, operator] = ["tenant:a", "tenant:b", "operator"]
            .map(|role| Caller(Principal { name: "test".into(), role: role.parse().unwrap() }));
        let mut permit = budget.take_units(&first, 1).unwrap();
        permit.merge(budget.take_units(&first, 1).unwrap());
        assert!(budget.take_units(&first, 1).unwrap_err().message.contains("max_streams=2"));
        assert!(budget.take_units(&second, 2).is_ok());
        assert!(budget.take_units(&operator, 2 * TENANT_SHARE_DIVISOR - 1).is_err());
        drop(permit);
        assert!(budget.take_units(&first, 2).is_ok());
        assert!(budget.take_units(&operator, 2 * TENANT_SHARE_DIVISOR).is_ok());
    }
}
