//! Accounts for the memory of dataflows, so that one that does not fit fails alone.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use jovial_types::{Error, Result};

/// An account takes from the shared budget in multiples of this.
const RESERVATION_UNIT_BYTES: usize = 4 << 10;

/// Returns the memory of an entry in a half-full B-tree node, with buffers of `payload_bytes`.
pub(crate) fn estimate_entry_bytes(payload_bytes: usize) -> usize {
    224 + payload_bytes + payload_bytes / 4
}

/// The memory that several dataflows share.
pub struct MemoryBudget {
    limit_bytes: usize,
    free_bytes: AtomicUsize,
}

impl MemoryBudget {
    /// Creates a budget of `limit_bytes`, for the dataflows' state, pending input and latest output.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, free_bytes: limit_bytes.into() }
    }
}

/// One dataflow's share of a budget. Dropping it returns the share.
///
/// It grows only if as much as it has stays free, or 1/16 of the budget. Before the first output
/// it needs twice that. So a large dataflow fails before a small one, and a new one before a running one.
pub(crate) struct MemoryAccount {
    budget: Arc<MemoryBudget>,
    used_bytes: Cell<usize>,
    /// At least `used_bytes`.
    reserved_bytes: Cell<usize>,
    pub is_running: bool,
}

impl MemoryAccount {
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        Self { budget, used_bytes: 0.into(), reserved_bytes: 0.into(), is_running: false }
    }

    /// Fails with `invalid` if the budget cannot spare `byte_count`.
    pub fn acquire_bytes(&self, byte_count: usize) -> Result<()> {
        let used_bytes = self.used_bytes.get() + byte_count;
        if used_bytes > self.reserved_bytes.get() {
            let reserved_bytes = used_bytes.next_multiple_of(RESERVATION_UNIT_BYTES);
            let added_bytes = reserved_bytes - self.reserved_bytes.get();
            let limit_bytes = self.budget.limit_bytes;
            let headroom = used_bytes.min(limit_bytes / 16) * if self.is_running { 1 } else { 2 };
            let reserve = |free: usize| free.checked_sub(added_bytes).filter(|it| *it >= headroom);
            self.budget.free_bytes.fetch_update(Relaxed, Relaxed, reserve).map_err(
                |free_bytes| {
                    Error::invalid(format!(
                        "the view does not fit in its worker's memory: view_bytes={used_bytes}, \
                     free_bytes={free_bytes}, budget_bytes={limit_bytes}"
                    ))
                },
            )?;
            self.reserved_bytes.set(reserved_bytes);
        }
        self.used_bytes.set(used_bytes);
        Ok(())
    }

    /// The bytes stay reserved until [`Self::shrink_reservation`].
    pub fn release_bytes(&self, byte_count: usize) {
        self.used_bytes.set(self.used_bytes.get() - byte_count);
    }

    pub fn shrink_reservation(&self) {
        let kept_bytes = self.used_bytes.get().next_multiple_of(RESERVATION_UNIT_BYTES);
        let returned_bytes = self.reserved_bytes.replace(kept_bytes) - kept_bytes;
        self.budget.free_bytes.fetch_add(returned_bytes, Relaxed);
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.budget.free_bytes.fetch_add(self.reserved_bytes.get(), Relaxed);
    }
}
