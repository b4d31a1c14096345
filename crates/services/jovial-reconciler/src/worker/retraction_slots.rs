//! Bounds the memory with which a worker's views retract their stored contents.
//!
//! A retraction copies rows from a scan into an append, so no dataflow's budget counts its buffers.

use std::collections::BTreeSet;

use tokio::sync::watch;

/// A tenant takes at most one, so its write rate alone cannot delay another tenant's retraction.
const SLOT_COUNT: usize = 2;

/// The tenants that have a slot.
#[derive(Clone, Default)]
pub(super) struct RetractionSlots(watch::Sender<BTreeSet<String>>);

/// Dropping it frees the slot.
pub(super) struct RetractionSlot {
    slots: RetractionSlots,
    tenant: String,
}

impl RetractionSlots {
    /// Waits until a slot is free and `tenant` has none.
    pub async fn acquire_slot(&self, tenant: &str) -> RetractionSlot {
        let mut changes = self.0.subscribe();
        while !self.0.send_if_modified(|it| it.len() < SLOT_COUNT && it.insert(tenant.into())) {
            changes.changed().await.expect("`self` is a sender");
        }
        RetractionSlot { slots: self.clone(), tenant: tenant.into() }
    }
}

impl Drop for RetractionSlot {
    fn drop(&mut self) {
        self.slots.0.send_if_modified(|tenants| tenants.remove(&self.tenant));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn limit_slots_for_each_tenant_and_in_total() {
        let slots = RetractionSlots::default();
        let first_slot = slots.acquire_slot("a").now_or_never().unwrap();
        assert!(slots.acquire_slot("a").now_or_never().is_none());
        let _second_slot = slots.acquire_slot("b").now_or_never().unwrap();

        let mut third_slot = Box::pin(slots.acquire_slot("c"));
        assert!((&mut third_slot).now_or_never().is_none());
        drop(first_slot);
        assert!(third_slot.now_or_never().is_some());
    }
}
