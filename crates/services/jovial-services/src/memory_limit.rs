//! Finds how much memory the dataflows of this process may use.

use jovial_cluster::{MemoryHeadroom, read_available_memory_bytes};
use jovial_dataflow::MemoryBudget;

/// For the allocator's metadata, the runtime's threads and the client's buffers.
const RESERVED_BYTES: usize = 128 << 20;

/// Returns three quarters of the process's memory limit, after `RESERVED_BYTES` or, if that is less,
/// three quarters of the limit are set aside.
fn read_budget_bytes() -> usize {
    let limit_bytes = read_available_memory_bytes();
    limit_bytes.saturating_sub(RESERVED_BYTES).max(limit_bytes / 4) / 4 * 3
}

pub(crate) fn create_budget() -> MemoryBudget {
    let headroom = MemoryHeadroom::read_limits();
    MemoryBudget::new(read_budget_bytes()).with_heap_check(move || headroom.has_room())
}

/// Returns a quarter of what the budget leaves of a large limit.
pub(crate) fn read_input_buffer_bytes() -> usize {
    read_available_memory_bytes() / 16
}
