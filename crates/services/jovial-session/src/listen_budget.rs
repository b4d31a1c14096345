//! The memory of the listens that are sending large batches.
//!
//! A listen that is not read keeps its memory for 20 s, and four tenants' shares are the whole budget. So
//! a quarter is only for tenants that have no other listen with memory.

use jovial_client::Result;

use crate::access::Caller;
use crate::budget::{Budget, Permit};
use crate::limits::{MAX_LISTEN_BYTES, MAX_STREAMS, TENANT_SHARE_DIVISOR};

pub struct ListenBudget {
    pages: Budget,
    /// Has one unit for each tenant.
    first_listens: Budget,
    /// The part of `pages` that tenants' further listens can take.
    further_pages: Budget,
}

pub struct ListenPermit {
    pages: Permit,
    _admission: Permit,
}

impl Default for ListenBudget {
    fn default() -> Self {
        let (name, share_bytes) = ("max_listen_bytes", MAX_LISTEN_BYTES / TENANT_SHARE_DIVISOR);
        Self {
            pages: Budget::new(name, MAX_LISTEN_BYTES),
            first_listens: Budget::with_share("max_streams", MAX_STREAMS, 1),
            further_pages: Budget::with_share(name, MAX_LISTEN_BYTES - share_bytes, share_bytes),
        }
    }
}

impl ListenBudget {
    pub async fn wait_for_bytes(&self, caller: &Caller, byte_count: usize) -> ListenPermit {
        let _admission = tokio::select! {
            biased;
            permit = self.first_listens.wait_for_units(caller, 1) => permit,
            permit = self.further_pages.wait_for_units(caller, byte_count) => permit,
        };
        ListenPermit { pages: self.pages.wait_for_units(caller, byte_count).await, _admission }
    }

    /// Raises `permit` to `byte_count`. Fails with `overloaded`, since a wait with memory could deadlock.
    pub fn extend_permit(
        &self,
        caller: &Caller,
        permit: &mut ListenPermit,
        byte_count: usize,
    ) -> Result<()> {
        let missing_bytes = byte_count.saturating_sub(permit.pages.unit_count());
        self.pages.take_units(caller, missing_bytes).map(|more| permit.pages.merge(more))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use jovial_net::Principal;
    use tokio::task::coop::unconstrained;

    use super::*;

    #[tokio::test]
    async fn serve_tenant_while_unread_listens_of_eight_others_have_their_shares() {
        let budget = ListenBudget::default();
        let try_acquire = |tenant: usize| {
            let role = format!("tenant:t{tenant}").parse().unwrap();
            let caller = Caller(Principal { role, ..Principal::local() });
            unconstrained(budget.wait_for_bytes(&caller, 2 << 20)).now_or_never()
        };
        let permits = (0..8).flat_map(|tenant| std::iter::from_fn(move || try_acquire(tenant)));
        let permits = Vec::from_iter(permits);
        assert!(permits.len() > 48);
        assert!(try_acquire(8).is_some());
    }
}
