//! The allocator, and how a store node keeps page faults off its latency-critical threads.
//!
//! On a virtual machine whose host backs memory lazily, the first touch of a huge page stops a thread
//! for milliseconds. That was three quarters of the data thread's stalls while its heap grew. See
//! journal/isolation.md.

use std::ffi::c_long;
use std::io;
use std::ops::Range;
use std::time::Duration;

use jovial_client::{Result, Rows, Timestamp};
use jovial_cluster::read_memory_field;
use jovial_services::{Dataflow, OperatorWorkload, ViewDefinition, Workload};
use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// Requests are allocated on one thread and freed on another, which is slow with glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Huge pages raise the resident memory by a third or more, which a lower limit cannot spare.
const MIN_HUGE_PAGE_LIMIT_BYTES: u64 = 768 << 20;
/// Under such a limit, freed memory is returned after 1 ms for each of these.
const LIMIT_BYTES_PER_PURGE_DELAY_MS: u64 = 16 << 20;
/// The free memory that is kept resident ahead of the heap's growth.
const HEADROOM_BYTES: usize = 64 << 20;
const PREFAULT_INTERVAL: Duration = Duration::from_millis(50);
/// A smaller node has had no real load, and gets no headroom.
const MIN_PREFAULTED_RESIDENT_BYTES: u64 = 96 << 20;
const MIN_PAGE_BYTES: usize = 4096;
/// Fewer bytes of rows need no block above the small size classes, whose pages have 64 KiB.
const MIN_PAGE_RELEASE_ROW_BYTES: usize = 4 << 10;

/// Configures the process for a store node that may use `limit_bytes` of memory.
pub fn configure_for_store(limit_bytes: u64) -> io::Result<()> {
    if limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES {
        if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
            tracing::warn!(%error, "cannot disable huge pages, so the node may exceed its memory limit");
        }
        set_purge_delay_ms((limit_bytes / LIMIT_BYTES_PER_PURGE_DELAY_MS) as c_long);
        return Ok(());
    }
    set_purge_delay_ms(-1);
    let prefaulted_range = MIN_PREFAULTED_RESIDENT_BYTES..limit_bytes / 4 * 3;
    let keep_headroom = move || {
        let mut touched_range = 0..0;
        while let Some(resident_bytes) = read_memory_field(std::process::id(), "VmRSS:") {
            if prefaulted_range.contains(&resident_bytes) {
                touched_range = prefault_headroom(touched_range);
            }
            std::thread::sleep(PREFAULT_INTERVAL);
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(keep_headroom).map(drop)
}

/// Configures the process for a worker, which has a thread for each view.
///
/// Starting a thread calls glibc's allocator, which reserves 64 MiB of address space for each.
/// `ulimit -v` counts those.
pub fn configure_for_worker() {
    // SAFETY: it stores one integer, under the allocator's lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        nix::libc::mallopt(nix::libc::M_ARENA_MAX, 1)
    };
}

/// [`OperatorWorkload`], with dataflows whose threads keep no pages of the allocator.
///
/// A thread owns a page of up to 4 MiB for each size class that it has used, even after the blocks
/// are freed. That is about 10 MiB for each view, which the memory budget does not count.
pub struct PageReleasingWorkload;

impl Workload for PageReleasingWorkload {
    fn validate_plan(&self, plan: &str, input_count: usize) -> Result<()> {
        OperatorWorkload.validate_plan(plan, input_count)
    }

    fn build_dataflow(&self, view: &ViewDefinition) -> Result<Box<dyn Dataflow>> {
        Ok(Box::new(PageReleasingDataflow(OperatorWorkload.build_dataflow(view)?)))
    }

    fn estimate_load(&self, view: &ViewDefinition) -> u32 {
        OperatorWorkload.estimate_load(view)
    }

    fn get_stack_bytes(&self) -> Option<usize> {
        OperatorWorkload.get_stack_bytes()
    }
}

struct PageReleasingDataflow(Box<dyn Dataflow>);

impl Dataflow for PageReleasingDataflow {
    fn insert_rows(&mut self, input_index: usize, timestamp: Timestamp, rows: &Rows) {
        self.0.insert_rows(input_index, timestamp, rows);
        release_thread_pages(rows.byte_count());
    }

    fn advance_to(&mut self, upper: Timestamp) -> Vec<(Timestamp, Rows)> {
        let updates = self.0.advance_to(upper);
        release_thread_pages(updates.iter().map(|(_, rows)| rows.byte_count()).sum());
        updates
    }

    fn check_output(&self) -> Result<()> {
        self.0.check_output()
    }
}

/// After the calling thread has processed `row_bytes`, lets other threads reuse and free its pages.
fn release_thread_pages(row_bytes: usize) {
    if row_bytes >= MIN_PAGE_RELEASE_ROW_BYTES {
        // SAFETY: live blocks stay valid, as at a thread's exit, and no pointer to the thread's heap
        // is kept. The next allocation creates a new heap.
        unsafe { libmimalloc_sys::mi_thread_done() };
    }
}

/// Sets how long freed memory stays resident. -1 is forever. The environment overrides it.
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
