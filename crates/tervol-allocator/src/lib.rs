//! A per-thread LIFO cache in front of another allocator.
//!
//! mimalloc uses up a page's free list before it reuses a freed block, so most allocations miss the CPU caches and the TLB. The
//! block that was freed last is still in them. See `journal/small-requests.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

/// The alignment of every cached block, and the least difference between two size classes.
const BLOCK_ALIGNMENT: usize = 16;
/// Fits one TLS record.
const MAX_BLOCK_BYTES: usize = 20 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;
/// The limit of each size class. All together hold at most 3 MiB per thread.
const MAX_CLASS_BYTES: usize = 64 << 10;
/// A shard allocates and frees the blocks of a volume in larger batches.
const DATA_BLOCK_BYTES: usize = 4 << 10;
const MAX_DATA_CLASS_BYTES: usize = 512 << 10;

/// Each free block starts with the address of the next one.
struct FreeList {
    head: Cell<*mut u8>,
    block_count: Cell<usize>,
}

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { head: Cell::new(std::ptr::null_mut()), block_count: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// Has no effect unless the global allocator is a [`CachingAllocator`]. A thread that exits leaks its cached blocks.
pub fn enable_thread_cache() {
    IS_ENABLED.set(true);
}

/// Frees the calling thread's cached blocks, which keep their pages from being returned to the kernel.
pub fn clear_thread_cache() {
    let was_enabled = IS_ENABLED.replace(false);
    let mut class = SizeClass::from_size(1);
    while class.index < CLASS_COUNT {
        while let Some(block) = class.pop_block() {
            // SAFETY: the global allocator has returned `block` for a layout of this class, and nothing else refers to it.
            unsafe { std::alloc::dealloc(block, class.get_layout()) };
        }
        class = SizeClass::from_size(class.block_bytes + 1);
    }
    IS_ENABLED.set(was_enabled);
}

/// From 64 bytes on there are four per power of two, as in mimalloc, so the rounding wastes no further memory.
#[derive(Clone, Copy)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    /// `size` is not zero.
    #[inline]
    const fn from_size(size: usize) -> Self {
        let step_shift = ((size - 1) | (4 * BLOCK_ALIGNMENT)).ilog2() - 2;
        let step_index = (size - 1) >> step_shift;
        let index = 4 * (step_shift - BLOCK_ALIGNMENT.ilog2()) as usize + step_index;
        Self { index, block_bytes: (step_index + 1) << step_shift }
    }

    /// Returns `None` if `layout` is not cached.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        ((1..=MAX_BLOCK_BYTES).contains(&layout.size()) && layout.align() <= BLOCK_ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        Layout::from_size_align(self.block_bytes, BLOCK_ALIGNMENT).expect("a size class is a valid layout")
    }

    #[inline]
    fn pop_block(self) -> Option<*mut u8> {
        FREE_LISTS.with(|lists| {
            let list = &lists[self.index];
            list.block_count.set(list.block_count.get().checked_sub(1)?);
            // SAFETY: the list is not empty, and `push_block` has stored a pointer in its head.
            Some(list.head.replace(unsafe { list.head.get().cast::<*mut u8>().read() }))
        })
    }

    /// Returns false if the cache is full or disabled.
    ///
    /// # Safety
    /// `block` is unused, and has the layout of this class.
    #[inline]
    unsafe fn push_block(self, block: *mut u8) -> bool {
        let limit_bytes = if self.block_bytes == DATA_BLOCK_BYTES { MAX_DATA_CLASS_BYTES } else { MAX_CLASS_BYTES };
        FREE_LISTS.with(|lists| {
            let list = &lists[self.index];
            let has_room = IS_ENABLED.get() && list.block_count.get() * self.block_bytes < limit_bytes;
            if has_room {
                // SAFETY: every class has at least the size and the alignment of a pointer.
                unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
                list.block_count.update(|count| count + 1);
            }
            has_room
        })
    }
}

pub struct CachingAllocator<Inner>(Inner);

impl<Inner> CachingAllocator<Inner> {
    /// # Safety
    /// The result must be the global allocator, because all instances would share one cache.
    pub const unsafe fn new(inner: Inner) -> Self {
        Self(inner)
    }
}

// SAFETY: every block comes from `Inner` with the layout of its class, which fits all layouts of that class. A block
// is either in use or in the free list of one thread.
unsafe impl<Inner: GlobalAlloc> GlobalAlloc for CachingAllocator<Inner> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        // SAFETY: the caller guarantees a non-zero size, and no class has size zero.
        let allocate_block = || unsafe { self.0.alloc(class.map_or(layout, SizeClass::get_layout)) };
        class.and_then(SizeClass::pop_block).unwrap_or_else(allocate_block)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::from_layout(layout);
        // SAFETY: `block` is unused, and came from `Inner` with the layout of `class`, or else with `layout`.
        unsafe {
            if !class.is_some_and(|class| class.push_block(block)) {
                self.0.dealloc(block, class.map_or(layout, SizeClass::get_layout));
            }
        }
    }

    /// `Inner` need not touch the new pages of a large block.
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { self.0.alloc_zeroed(SizeClass::from_layout(layout).map_or(layout, SizeClass::get_layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` gives a valid layout, and that `block` has `layout`.
        unsafe {
            if SizeClass::from_layout(layout).is_some_and(|class| class.index == SizeClass::from_size(new_size).index) {
                return block;
            }
            if layout.size().min(new_size) > MAX_BLOCK_BYTES {
                return self.0.realloc(block, layout, new_size);
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[global_allocator]
    // SAFETY: it is the global allocator.
    static ALLOCATOR: CachingAllocator<std::alloc::System> = unsafe { CachingAllocator::new(std::alloc::System) };

    fn count_cached_blocks(size: usize) -> usize {
        FREE_LISTS.with(|lists| lists[SizeClass::from_size(size).index].block_count.get())
    }

    #[test]
    fn give_each_size_the_smallest_class_that_fits() {
        let mut expected = SizeClass { index: 0, block_bytes: BLOCK_ALIGNMENT };
        for size in 1..=MAX_BLOCK_BYTES {
            let class = SizeClass::from_size(size);
            if size > expected.block_bytes {
                expected = SizeClass { index: expected.index + 1, ..class };
            }
            assert_eq!((class.index, class.block_bytes), (expected.index, expected.block_bytes), "size={size}");
            assert!((size..size + BLOCK_ALIGNMENT.max(size / 4)).contains(&class.block_bytes), "size={size}");
        }
    }

    #[test]
    fn cache_a_bounded_number_of_blocks_only_while_enabled() {
        let free_blocks = || drop(std::hint::black_box(vec![vec![1_u8; DATA_BLOCK_BYTES]; 1000]));
        free_blocks();
        assert_eq!(count_cached_blocks(DATA_BLOCK_BYTES), 0);
        enable_thread_cache();
        for _ in 0..2 {
            free_blocks();
            assert_eq!(count_cached_blocks(DATA_BLOCK_BYTES), MAX_DATA_CLASS_BYTES / DATA_BLOCK_BYTES);
            clear_thread_cache();
            assert_eq!(count_cached_blocks(DATA_BLOCK_BYTES), 0);
        }
    }

    #[test]
    fn keep_live_allocations_disjoint_across_threads() {
        let mut buffers: Vec<(u8, Vec<u8>)> = vec![Default::default(); 200];
        for seed in 0..4 {
            let resize_buffers = move || {
                enable_thread_cache();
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
