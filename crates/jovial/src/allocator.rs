//! The allocator, and how a store node keeps page faults off its latency-critical threads.
//!
//! On a virtual machine whose host backs memory lazily, the first touch of a huge page stops a thread
//! for milliseconds. That was three quarters of the data thread's stalls while its heap grew. See
//! journal/isolation.md.

mod thread_cache;

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jovial_store::{MemoryUsage, get_memory_usage};
use libmimalloc_sys::{mi_collect, mi_is_in_heap_region, mi_option_set_default, mi_option_t};

use self::thread_cache::{CachedMiMalloc, enable_thread_caches, move_block};

#[global_allocator]
static ALLOCATOR: ProcessAllocator = ProcessAllocator;

/// Initialized by the first allocation, which precedes the parsing of arguments. It allocates nothing.
/// Another command that has an argument `worker` only loses speed.
static IS_WORKER: LazyLock<bool> = LazyLock::new(|| {
    let mut buffer = [0; 16 << 10];
    let result = File::open("/proc/self/cmdline").and_then(|mut file| file.read(&mut buffer));
    buffer[..result.unwrap_or(0)].split(|byte| *byte == 0).any(|argument| argument == b"worker")
});

/// Set once, in a store node with a limit below `MIN_HUGE_PAGE_LIMIT_BYTES`.
static HAS_LOW_LIMIT: AtomicBool = AtomicBool::new(false);
/// From this size, mimalloc's pages have 512 KiB or more.
const MIN_LARGE_BLOCK_BYTES: usize = 8 << 10;

/// `mi_option_purge_delay` of `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Huge pages raise the resident memory by a third or more, which a lower limit cannot spare.
const MIN_HUGE_PAGE_LIMIT_BYTES: u64 = 768 << 20;
/// Under such a limit, freed memory is returned after 1 ms for each of these.
const LIMIT_BYTES_PER_PURGE_DELAY_MS: u64 = 16 << 20;
/// Otherwise it is returned after this long, or when the node nears its limit.
const HUGE_PAGE_PURGE_DELAY_MS: c_long = 3_600_000;
/// The free memory that is kept resident ahead of the heap's growth.
const HEADROOM_BYTES: usize = 64 << 20;
const PREFAULT_INTERVAL: Duration = Duration::from_millis(50);
/// A smaller node has had no real load, and gets no headroom.
const MIN_PREFAULTED_RESIDENT_BYTES: u64 = 96 << 20;
const MIN_PAGE_BYTES: usize = 4096;
/// The system's allocator unmaps a block of this size when it is freed. By default, glibc raises that to 32 MiB.
#[cfg(target_env = "gnu")]
const MMAP_THRESHOLD_BYTES: i32 = 128 << 10;

/// The system's allocator in a worker and for the large blocks of a node with a low limit, and otherwise mimalloc.
///
/// Requests are allocated on one thread and freed on another, which is slow with glibc's allocator.
/// But mimalloc takes a page of up to 4 MiB for each thread and size class, which is over 100 MiB in a
/// busy node, and a worker has a thread for each view. No memory budget can predict that.
struct ProcessAllocator;

/// Returns whether the system's allocator makes new blocks of `size`.
fn is_system_size(size: usize) -> bool {
    *IS_WORKER || size >= MIN_LARGE_BLOCK_BYTES && HAS_LOW_LIMIT.load(Ordering::Relaxed)
}

/// Returns whether the system's allocator has made `block`, which may precede `HAS_LOW_LIMIT`.
fn is_system_block(block: *mut u8, size: usize) -> bool {
    // SAFETY: it accepts any address.
    is_system_size(size) && (*IS_WORKER || !unsafe { mi_is_in_heap_region(block.cast()) })
}

macro_rules! call_allocator {
    ($is_system:expr, $method:ident($($argument:ident),+)) => {
        // SAFETY: the caller's contract is that of both allocators.
        unsafe {
            if $is_system { System.$method($($argument),+) } else { CachedMiMalloc.$method($($argument),+) }
        }
    };
}

// SAFETY: a size that is the system's stays so, and `is_system_block` thus finds the allocator of every block.
unsafe impl GlobalAlloc for ProcessAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        call_allocator!(is_system_size(layout.size()), alloc(layout))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        call_allocator!(is_system_size(layout.size()), alloc_zeroed(layout))
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let is_system = is_system_block(block, layout.size());
        if is_system == is_system_size(new_size) {
            return call_allocator!(is_system, realloc(block, layout, new_size));
        }
        // SAFETY: the caller's contract is the same.
        unsafe { move_block(self, block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        call_allocator!(is_system_block(block, layout.size()), dealloc(block, layout));
    }
}

/// Configures the process for a store node that may use at least `limit_bytes` of memory.
pub fn configure_for_store(limit_bytes: u64) -> io::Result<()> {
    if limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES {
        if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
            tracing::warn!(%error, "cannot disable huge pages, so the node may exceed its memory limit");
        }
        set_purge_delay_ms((limit_bytes / LIMIT_BYTES_PER_PURGE_DELAY_MS) as c_long);
        share_system_arena();
        HAS_LOW_LIMIT.store(true, Ordering::Relaxed);
        return Ok(());
    }
    set_purge_delay_ms(HUGE_PAGE_PURGE_DELAY_MS);
    enable_thread_caches();
    let keep_headroom = || {
        // Without an idle core, the headroom only takes CPU time from requests.
        // SAFETY: the call takes no pointer. On Linux it affects no other thread.
        unsafe { nix::libc::nice(19) };
        let mut touched_range = 0..0;
        loop {
            std::thread::sleep(PREFAULT_INTERVAL);
            let Some(MemoryUsage { resident_bytes, limit_bytes }) = get_memory_usage() else {
                continue;
            };
            if (MIN_PREFAULTED_RESIDENT_BYTES..limit_bytes / 8 * 5).contains(&resident_bytes) {
                touched_range = prefault_headroom(touched_range);
            } else if resident_bytes > limit_bytes / 4 * 3 {
                // SAFETY: any thread may call it. It returns the free memory of all threads' arenas.
                unsafe { mi_collect(true) };
                touched_range = 0..0;
            }
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(keep_headroom).map(drop)
}

/// Configures the process for a worker, which has a thread for each view.
pub fn configure_for_worker() {
    share_system_arena();
}

/// All threads share one arena, so that each can reuse what another has freed. A further arena would
/// also reserve 64 MiB of address space, which `ulimit -v` counts.
fn share_system_arena() {
    // SAFETY: each call stores one integer, under the allocator's lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        nix::libc::mallopt(nix::libc::M_ARENA_MAX, 1);
        nix::libc::mallopt(nix::libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
    };
}

/// Sets how long freed memory stays resident. The environment overrides it.
fn set_purge_delay_ms(delay_ms: c_long) {
    // SAFETY: it stores one integer, and no other thread has started.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, delay_ms) };
}

/// The allocator hands out its lowest free addresses, so this touches what the heap grows into next.
/// Skips the addresses in `touched_range`, which stay resident, and returns those of the headroom.
fn prefault_headroom(touched_range: Range<usize>) -> Range<usize> {
    let mut block = Vec::<u8>::with_capacity(HEADROOM_BYTES);
    for byte in block.spare_capacity_mut().iter_mut().step_by(MIN_PAGE_BYTES) {
        if !touched_range.contains(&byte.as_ptr().addr()) {
            byte.write(0);
        }
    }
    let start = std::hint::black_box(&block).as_ptr().addr();
    start..start + HEADROOM_BYTES
}
