//! A queue for calls whose memory and load on the store grow with the catalog, not with the request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_client::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::Caller;
use crate::limits::TENANT_SHARE_DIVISOR;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Lets a fixed number of calls run, in order of arrival. A tenant's calls beyond its share wait in
/// a queue of its own.
pub struct Slots {
    /// What the calls are, for errors.
    name: &'static str,
    semaphore: Arc<Semaphore>,
    tenant_slot_count: usize,
    /// Has an entry for each tenant that has made a call.
    tenants: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// Dropping it lets the next call run.
pub struct Slot {
    _total: OwnedSemaphorePermit,
    _tenant: Option<OwnedSemaphorePermit>,
}

impl Slots {
    pub fn new(name: &'static str, slot_count: usize) -> Self {
        let (semaphore, tenants) = (Arc::new(Semaphore::new(slot_count)), Mutex::default());
        Self {
            name,
            semaphore,
            tenant_slot_count: slot_count.div_ceil(TENANT_SHARE_DIVISOR),
            tenants,
        }
    }

    /// Fails with `overloaded` after `timeout`.
    pub async fn wait_for_slot(&self, caller: &Caller, timeout: Duration) -> Result<Slot> {
        let share = caller.tenant().map(|tenant| {
            let create_share = || Semaphore::new(self.tenant_slot_count).into();
            self.tenants.lock().entry(tenant.to_owned()).or_insert_with(create_share).clone()
        });
        let acquire = async {
            let _tenant = match share {
                Some(share) => Some(share.acquire_owned().await.ok()?),
                None => None,
            };
            Some(Slot { _total: Arc::clone(&self.semaphore).acquire_owned().await.ok()?, _tenant })
        };
        tokio::time::timeout(timeout, acquire).await.ok().flatten().ok_or_else(|| {
            let message = format!("earlier {} are still running: timeout={timeout:?}", self.name);
            Error::overloaded(message, RETRY_AFTER)
        })
    }
}

#[cfg(test)]
mod tests {
    use jovial_net::Principal;

    use super::*;

    #[tokio::test]
    async fn leave_slots_for_other_tenants() {
        let slots = Slots::new("calls on views", TENANT_SHARE_DIVISOR);
        let [busy, other] = ["tenant:a", "tenant:b"]
            .map(|role| Caller(Principal { role: role.parse().unwrap(), ..Principal::local() }));
        let slot = slots.wait_for_slot(&busy, Duration::ZERO).await.unwrap();
        assert!(slots.wait_for_slot(&busy, Duration::ZERO).await.is_err());
        assert!(slots.wait_for_slot(&other, Duration::ZERO).await.is_ok());
        drop(slot);
        assert!(slots.wait_for_slot(&busy, Duration::ZERO).await.is_ok());
    }
}
