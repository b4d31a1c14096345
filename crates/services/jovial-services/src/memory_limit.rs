//! Finds how much memory the dataflows of this process may use.

use jovial_cluster::read_available_memory_bytes;

/// For the allocator's metadata, the runtime's threads and the client's buffers.
const RESERVED_BYTES: usize = 128 << 20;

/// Returns three quarters of the process's memory limit, after `RESERVED_BYTES` or, if that is less,
/// three quarters of the limit are set aside.
pub(crate) fn read_budget_bytes() -> usize {
    let limit_bytes = read_available_memory_bytes();
    limit_bytes.saturating_sub(RESERVED_BYTES).max(limit_bytes / 4) / 4 * 3
}
