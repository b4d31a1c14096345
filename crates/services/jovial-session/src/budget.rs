//! A capacity of the session, of which one tenant's credentials can take only a share.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use jovial_client::{Error, Result};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::Caller;
use crate::limits::TENANT_SHARE_DIVISOR;

pub const RETRY_AFTER: Duration = Duration::from_millis(100);
const SLOT_RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Budget {
    /// The name of the limit, for errors.
    name: &'static str,
    limit: usize,
    share_limit: usize,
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
        Self::with_share(name, limit, limit.div_ceil(TENANT_SHARE_DIVISOR))
    }

    /// Like [`Self::new`], with `share_limit` units for each tenant.
    pub fn with_share(name: &'static str, limit: usize, share_limit: usize) -> Self {
        let total = Arc::new(Semaphore::new(limit));
        Self { name, limit, share_limit, total, tenants: Mutex::default() }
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
        let share = self.get_share(caller);
        let subject = "the tenant's share of the session";
        let tenant = share.map(|share| take(&share, subject, self.share_limit())).transpose()?;
        Ok(Permit { total: take(&self.total, "the session", self.limit)?, tenant })
    }

    /// Waits in order of arrival. A tenant's calls beyond its share wait in a queue of its own. More
    /// units than a share count as one share.
    pub async fn wait_for_units(&self, caller: &Caller, unit_count: usize) -> Permit {
        let acquire = async |semaphore: Arc<Semaphore>| {
            let permit = semaphore.acquire_many_owned(unit_count.min(self.share_limit()) as u32);
            permit.await.expect("the semaphore is never closed")
        };
        let tenant = OptionFuture::from(self.get_share(caller).map(&acquire)).await;
        Permit { total: acquire(Arc::clone(&self.total)).await, tenant }
    }

    /// Like [`Self::wait_for_units`] for one unit, and fails with `overloaded` after `timeout`.
    pub async fn wait_for_slot(&self, caller: &Caller, timeout: Duration) -> Result<Permit> {
        self.wait_with_timeout(caller, 1, timeout).await
    }

    /// Like [`Self::wait_for_units`], and fails with `overloaded` after `timeout`.
    pub async fn wait_with_timeout(
        &self,
        caller: &Caller,
        unit_count: usize,
        timeout: Duration,
    ) -> Result<Permit> {
        tokio::time::timeout(timeout, self.wait_for_units(caller, unit_count)).await.map_err(|_| {
            let (name, limit) = (self.name, self.limit);
            let message =
                format!("earlier calls are still running: {name}={limit}, timeout={timeout:?}");
            Error::overloaded(message, SLOT_RETRY_AFTER)
        })
    }

    pub fn share_limit(&self) -> usize {
        self.share_limit
    }

    fn get_share(&self, caller: &Caller) -> Option<Arc<Semaphore>> {
        let (tenant, create_share) =
            (caller.tenant()?, || Semaphore::new(self.share_limit()).into());
        Some(self.tenants.lock().entry(tenant.to_owned()).or_insert_with(create_share).clone())
    }
}

impl Permit {
    pub fn unit_count(&self) -> usize {
        self.total.num_permits()
    }

    /// Returns the units above `unit_count` to the budget.
    pub fn reduce_to(&mut self, unit_count: usize) {
        let excess_count = self.unit_count().saturating_sub(unit_count);
        if excess_count > 0 {
            drop(self.total.split(excess_count));
            drop(self.tenant.as_mut().map(|tenant| tenant.split(excess_count)));
        }
    }

    /// Adds a permit of the same budget and caller.
    pub fn merge(&mut self, other: Self) {
        self.total.merge(other.total);
        if let (Some(tenant), Some(other)) = (&mut self.tenant, other.tenant) {
            tenant.merge(other);
        }
    }
}

/// Returns its permit to the budget only some time after it is dropped.
#[derive(Debug)]
pub struct DelayedPermit {
    permit: Option<Permit>,
    delay: Duration,
}

impl DelayedPermit {
    pub fn new(permit: Option<Permit>, delay: Duration) -> Self {
        Self { permit, delay }
    }

    pub fn release_now(mut self) {
        self.permit = None;
    }
}

impl Drop for DelayedPermit {
    fn drop(&mut self) {
        if let (Some(permit), Ok(runtime)) = (self.permit.take(), Handle::try_current()) {
            let delay = self.delay;
            runtime.spawn(async move {
                tokio::time::sleep(delay).await;
                drop(permit);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_net::Principal;

    use super::*;

    #[tokio::test]
    async fn leave_slots_for_other_tenants() {
        let slots = Budget::new("max_running_view_calls", TENANT_SHARE_DIVISOR);
        let [busy, other] = ["tenant:a", "tenant:b"]
            .map(|role| Caller(Principal { role: role.parse().unwrap(), ..Principal::local() }));
        let slot = slots.wait_for_slot(&busy, Duration::ZERO).await.unwrap();
        assert!(slots.wait_for_slot(&busy, Duration::ZERO).await.is_err());
        assert!(slots.wait_for_slot(&other, Duration::ZERO).await.is_ok());
        drop(slot);
        assert!(slots.wait_for_slot(&busy, Duration::ZERO).await.is_ok());
    }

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
