//! A per-thread LIFO cache in front of mimalloc.
//!
//! mimalloc uses up a page's free list before it reuses a freed block, so most allocations miss the CPU caches. The
//! block that was freed last is still in them. See `journal/simulator-speed.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

/// The difference between two size classes, and the alignment of their blocks.
const CLASS_STEP_SIZE: usize = 16;
const CLASS_COUNT: usize = 1024;
/// Per size class. A thread that exits leaks its cached blocks.
const MAX_CACHED_SIZE: usize = 32 << 10;

/// Each free block starts with the address of the next one.
struct FreeList {
    head: Cell<*mut u8>,
    cached_size: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { head: Cell::new(std::ptr::null_mut()), cached_size: Cell::new(0) } }; CLASS_COUNT]
    };
}

#[derive(Clone, Copy)]
struct SizeClass {
    index: usize,
    block_layout: Layout,
}

impl SizeClass {
    /// Returns `None` if `layout` is not cached.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        let index = layout.size().wrapping_sub(1) / CLASS_STEP_SIZE;
        if index >= CLASS_COUNT || layout.align() > CLASS_STEP_SIZE {
            return None;
        }
        let block_layout = Layout::from_size_align((index + 1) * CLASS_STEP_SIZE, CLASS_STEP_SIZE).ok()?;
        Some(Self { index, block_layout })
    }
}

pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc with the layout of its class, which fits all layouts of that class. A block
// is either in use or in the free list of one thread.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = SizeClass::from_layout(layout) else {
            // SAFETY: the caller guarantees a non-zero size.
            return unsafe { MiMalloc.alloc(layout) };
        };
        FREE_LISTS.with(|lists| {
            let list = &lists[class.index];
            let block = list.head.get();
            if block.is_null() {
                // SAFETY: no class has size zero.
                return unsafe { MiMalloc.alloc(class.block_layout) };
            }
            // SAFETY: `dealloc` stored a pointer in `block`.
            list.head.set(unsafe { block.cast::<*mut u8>().read() });
            list.cached_size.update(|size| size - class.block_layout.size());
            block
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = SizeClass::from_layout(layout) else {
            // SAFETY: `alloc` got `block` from mimalloc with `layout`.
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        FREE_LISTS.with(|lists| {
            let list = &lists[class.index];
            if list.cached_size.get() >= MAX_CACHED_SIZE {
                // SAFETY: `alloc` got `block` from mimalloc with `block_layout`.
                return unsafe { MiMalloc.dealloc(block, class.block_layout) };
            }
            // SAFETY: `block` is unused, and has at least the size and the alignment of a pointer.
            unsafe { block.cast::<*mut u8>().write(list.head.get()) };
            list.head.set(block);
            list.cached_size.update(|size| size + class.block_layout.size());
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    /// The test binary has the same global allocator.
    #[test]
    fn keep_live_allocations_disjoint_across_threads() {
        let mut buffers: Vec<(u8, Vec<u8>)> = vec![Default::default(); 200];
        for seed in 0..4 {
            let resize_buffers = move || {
                let random = &mut StdRng::seed_from_u64(seed);
                for _ in 0..5000 {
                    let (expected, buffer) = buffers.choose_mut(random).unwrap();
                    assert!(buffer.iter().all(|byte| byte == expected), "seed={seed} length={}", buffer.len());
                    let max_length = 1 << random.random_range(1..16);
                    *expected = random.random();
                    *buffer = vec![*expected; random.random_range(0..=max_length)];
                    buffer.resize(random.random_range(0..=max_length), *expected);
                }
                buffers
            };
            buffers = std::thread::spawn(resize_buffers).join().unwrap();
        }
    }
}
