//! Tells whether the process can still allocate, whatever the budget has counted.
//!
//! The free blocks between remaining rows count as available in the budget, but store no larger row.

use std::sync::Mutex;

/// The most that the process keeps free for its other allocations.
const MAX_MARGIN_BYTES: usize = 128 << 20;
/// A free block of this size stores the largest row.
const PROBE_BLOCK_BYTES: usize = 1 << 20;
const PROBE_BLOCK_COUNT: usize = 8;
/// The memory that `/proc/self/status` reports under each resource limit of `/proc/self/limits`.
const RESOURCE_LIMITS: [(&str, &str); 2] =
    [("Max data size", "VmData:"), ("Max address space", "VmSize:")];

/// The limits of the process, each with the field of its status that it applies to.
pub struct MemoryHeadroom {
    resource_limits: Vec<(&'static str, usize)>,
    resident_limit_bytes: usize,
    /// Two probes at once would each see the other's blocks.
    probe_lock: Mutex<()>,
}

fn read_number(path: &str, prefix: &str) -> Option<usize> {
    let text = std::fs::read_to_string(path).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix(prefix))?;
    line.split_whitespace().next()?.parse().ok()
}

fn read_status_bytes(field: &str) -> usize {
    read_number("/proc/self/status", field).unwrap_or(0) << 10
}

fn has_margin(field: &str, limit_bytes: usize) -> bool {
    read_status_bytes(field) + MAX_MARGIN_BYTES.min(limit_bytes / 8) <= limit_bytes
}

/// Returns whether the allocator serves large blocks without an increase of `field`.
fn has_free_blocks(field: &str) -> bool {
    let (initial_bytes, mut blocks) = (read_status_bytes(field), Vec::new());
    (0..PROBE_BLOCK_COUNT).all(|_| {
        let mut block = Vec::<u8>::new();
        let is_allocated = block.try_reserve_exact(PROBE_BLOCK_BYTES).is_ok();
        blocks.push(std::hint::black_box(block));
        is_allocated && read_status_bytes(field) < initial_bytes + PROBE_BLOCK_BYTES
    })
}

/// Returns the whole pages within the allocator's free blocks to the system.
fn release_free_pages() {
    // SAFETY: the call takes no pointer, and locks each arena.
    #[cfg(target_env = "gnu")]
    unsafe {
        nix::libc::malloc_trim(0)
    };
}

impl MemoryHeadroom {
    /// Reads the limits of this process.
    pub fn read_limits() -> Self {
        let read_limit = |(name, field)| Some((field, read_number("/proc/self/limits", name)?));
        Self {
            resource_limits: RESOURCE_LIMITS.into_iter().filter_map(read_limit).collect(),
            resident_limit_bytes: crate::read_available_memory_bytes(),
            probe_lock: Mutex::default(),
        }
    }

    /// Returns `false` if further large allocations would soon exceed a limit.
    pub fn has_room(&self) -> bool {
        let has_resident_room = || has_margin("RssAnon:", self.resident_limit_bytes);
        let has_mapped_room = |&(field, limit_bytes): &(&str, usize)| {
            has_margin(field, limit_bytes) || {
                let _guard = self.probe_lock.lock();
                has_free_blocks(field)
            }
        };
        if !has_resident_room() {
            release_free_pages();
            if !has_resident_room() {
                return false;
            }
        }
        self.resource_limits.iter().all(has_mapped_room)
    }
}
