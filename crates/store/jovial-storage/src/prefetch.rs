//! Overlaps misses of the CPU's cache, which are most of the cost of a short read or a write.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load `value` into the CPU's cache.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Like `prefetch_value`, for any address.
#[inline]
pub(crate) fn prefetch_bytes(start: *const u8, byte_count: usize) {
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[inline]
#[allow(unused_variables, reason = "other architectures ignore the hint")]
fn prefetch_line(address: *const u8) {
    // SAFETY: the instruction accepts any address, and has no effect but on the cache.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast())
    };
    // SAFETY: the same.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags))
    };
}
