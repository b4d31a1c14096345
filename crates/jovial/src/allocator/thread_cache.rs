//! Reuses a thread's most recently freed blocks, which are still in the CPU's cache.
//!
//! mimalloc hands out all other free blocks of a page before one that was just freed, and reads each
//! to find the next. In a node that handles thousands of short-lived messages between long-lived
//! log entries, most allocations then miss the cache. See journal/cpu-costs.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering};

use libmimalloc_sys::{mi_free, mi_malloc, mi_zalloc};
use mimalloc::MiMalloc;

/// The alignment of `mi_malloc`, and the distance between the smallest classes.
const ALIGNMENT_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = 64 << 10;
const CLASS_COUNT: usize = get_size_class(MAX_BLOCK_BYTES).0 + 1;
/// A thread keeps this many blocks of a class, but only as many as `MAX_CLASS_BYTES` holds.
/// That is at most 2.2 MiB for all classes.
const MAX_BLOCK_COUNT: usize = 255;
const MAX_CLASS_BYTES: usize = 64 << 10;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache(Cell::new(null_mut())) };
}

/// Returns the index and the block size of the class of `size`. Like mimalloc, it has four for each doubling.
const fn get_size_class(size: usize) -> (usize, usize) {
    let last_unit = size.saturating_sub(1) / ALIGNMENT_BYTES;
    let shift = (last_unit | 4).ilog2() as usize - 2;
    let step = last_unit >> shift;
    (4 * shift + step, ((step + 1) << shift) * ALIGNMENT_BYTES)
}

fn find_size_class(layout: Layout) -> Option<(usize, usize)> {
    (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= ALIGNMENT_BYTES)
        .then(|| get_size_class(layout.size()))
}

/// A stack of free blocks for each class. All zeros is a valid value.
struct FreeBlocks {
    counts: [u8; CLASS_COUNT],
    stacks: [[*mut u8; MAX_BLOCK_COUNT]; CLASS_COUNT],
}

/// Null until the thread frees a block while `IS_ENABLED`.
struct ThreadCache(Cell<*mut FreeBlocks>);

impl ThreadCache {
    #[inline]
    fn pop_block(&self, class: usize) -> Option<*mut u8> {
        // SAFETY: only this thread has the pointer, and no method calls another while it has a reference.
        let blocks = unsafe { self.0.get().as_mut() }?;
        blocks.counts[class] = blocks.counts[class].checked_sub(1)?;
        Some(blocks.stacks[class][usize::from(blocks.counts[class])])
    }

    /// Returns whether it has taken `block`.
    #[inline]
    fn push_block(&self, (class, block_bytes): (usize, usize), block: *mut u8) -> bool {
        if self.0.get().is_null() && IS_ENABLED.load(Ordering::Relaxed) {
            // SAFETY: it takes no pointer.
            self.0.set(unsafe { mi_zalloc(size_of::<FreeBlocks>()) }.cast());
        }
        // SAFETY: as in `pop_block`.
        let Some(blocks) = (unsafe { self.0.get().as_mut() }) else { return false };
        let count = usize::from(blocks.counts[class]);
        let has_room = count < MAX_BLOCK_COUNT && count * block_bytes < MAX_CLASS_BYTES;
        if has_room {
            blocks.stacks[class][count] = block;
            blocks.counts[class] += 1;
        }
        has_room
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        let blocks = (0..CLASS_COUNT).flat_map(|class| {
            let cache = &*self;
            std::iter::from_fn(move || cache.pop_block(class))
        });
        for block in blocks.chain([self.0.get().cast()]) {
            // SAFETY: mimalloc has made each, and nothing else refers to it. The last may be null.
            unsafe { mi_free(block.cast()) };
        }
    }
}

/// Makes every thread cache the blocks that it frees from now on.
pub fn enable_thread_caches() {
    IS_ENABLED.store(true, Ordering::Relaxed);
}

/// Reallocates `block` by copying it. Its contract is that of [`GlobalAlloc::realloc`].
pub unsafe fn move_block(
    allocator: &impl GlobalAlloc,
    block: *mut u8,
    layout: Layout,
    new_size: usize,
) -> *mut u8 {
    // SAFETY: the caller guarantees that `new_size` makes a valid layout, and that `block` has `layout`.
    unsafe {
        let new_block =
            allocator.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
        if !new_block.is_null() {
            new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
            allocator.dealloc(block, layout);
        }
        new_block
    }
}

/// mimalloc, behind the calling thread's cache.
pub struct CachedMiMalloc;

// SAFETY: a block whose layout has a class has the whole size of that class, whether or not caches are
// enabled. So it can serve any other layout of the class. mimalloc lets any thread free it.
unsafe impl GlobalAlloc for CachedMiMalloc {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, block_bytes)) = find_size_class(layout) else {
            // SAFETY: the caller's contract is the same.
            return unsafe { MiMalloc.alloc(layout) };
        };
        let cached = CACHE.try_with(|cache| cache.pop_block(class)).ok().flatten();
        // SAFETY: it takes no pointer.
        cached.unwrap_or_else(|| unsafe { mi_malloc(block_bytes) }.cast())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is the same.
        unsafe {
            match find_size_class(layout) {
                Some((_, block_bytes)) => mi_zalloc(block_bytes).cast(),
                None => MiMalloc.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` makes a valid layout, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_size_class(layout), find_size_class(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => move_block(self, block, layout, new_size),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let push = |class| CACHE.try_with(|cache| cache.push_block(class, block)) == Ok(true);
        if !find_size_class(layout).is_some_and(push) {
            // SAFETY: mimalloc has made `block`.
            unsafe { mi_free(block.cast()) };
        }
    }
}

#[cfg(test)]
mod tests {
    use libmimalloc_sys::mi_usable_size;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn round_each_size_up_to_the_next_of_consecutive_classes() {
        let mut expected = (0, ALIGNMENT_BYTES);
        for size in 1..=MAX_BLOCK_BYTES {
            let (class, block_bytes) = get_size_class(size);
            if size > expected.1 {
                assert!((size..size + size / 4 + ALIGNMENT_BYTES).contains(&block_bytes), "{size}");
                expected = (expected.0 + 1, block_bytes);
            }
            assert_eq!((class, block_bytes), expected, "size={size}");
        }
        assert_eq!(expected, (CLASS_COUNT - 1, MAX_BLOCK_BYTES));
    }

    #[test]
    fn reuse_the_latest_freed_block_of_a_class() {
        enable_thread_caches();
        let [small, large] = [3000, 3072].map(|size| Layout::from_size_align(size, 8).unwrap());
        // SAFETY: each block is freed once, with its layout.
        unsafe {
            let blocks = [(); 2].map(|()| CachedMiMalloc.alloc(small));
            blocks.iter().for_each(|block| CachedMiMalloc.dealloc(*block, small));
            let reused = [(); 2].map(|()| CachedMiMalloc.alloc(large));
            assert_eq!(reused, [blocks[1], blocks[0]]);
            reused.iter().for_each(|block| CachedMiMalloc.dealloc(*block, large));
        }
    }

    #[test]
    fn keep_contents_size_and_alignment_through_random_calls() {
        enable_thread_caches();
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut slots = [None::<(*mut u8, Layout, u8)>; 600];
        for step in 0..30_000 {
            let max_size = 1 << random.random_range(0..18);
            let (size, slot) = (random.random_range(1..=max_size), &mut slots[step * 7 % 600]);
            // SAFETY: each block is used within its layout, and freed once.
            unsafe {
                let has_bytes = |block, size, byte| {
                    std::slice::from_raw_parts::<u8>(block, size).iter().all(|it| *it == byte)
                };
                let alignment = slot.map_or(1 << random.random_range(0..7), |it| it.1.align());
                let layout = Layout::from_size_align(size, alignment).unwrap();
                let block = match (slot.take(), random.random_bool(0.5)) {
                    (None, false) => CachedMiMalloc.alloc(layout),
                    (None, true) => {
                        let block = CachedMiMalloc.alloc_zeroed(layout);
                        assert!(has_bytes(block, size, 0));
                        block
                    }
                    (Some((block, old_layout, byte)), false) => {
                        assert!(has_bytes(block, old_layout.size(), byte));
                        CachedMiMalloc.dealloc(block, old_layout);
                        continue;
                    }
                    (Some((block, old_layout, byte)), true) => {
                        let block = CachedMiMalloc.realloc(block, old_layout, size);
                        assert!(has_bytes(block, size.min(old_layout.size()), byte));
                        block
                    }
                };
                assert!(block.addr() % alignment == 0 && mi_usable_size(block.cast()) >= size);
                block.write_bytes(step as u8, size);
                *slot = Some((block, layout, step as u8));
            }
        }
    }
}
