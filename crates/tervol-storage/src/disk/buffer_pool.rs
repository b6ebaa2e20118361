//! Transfer buffers in huge pages.
//!
//! A device takes one descriptor per physically contiguous segment. A heap buffer of 1 MiB has up to 256 segments, which
//! is the whole queue of a virtio disk, so such transfers run one at a time. See `journal/read-path.md`.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut, Range};
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::{Bytes, BytesMut};
use memmap2::{Advice, MmapMut, MmapRaw};

use super::{PAGE_SIZE, allocate_zeroed_buffer};

/// The size of a transparent huge page with 4 KiB base pages.
const CHUNK_BYTES: usize = 2 << 20;
/// Chunks are mapped on demand and never unmapped.
const MAX_CHUNK_COUNT: usize = 16;

thread_local! {
    static POOL: RefCell<BufferPool> = RefCell::default();
}

/// Yields mappings whose chunk is resident, once [`start_prefaulting`] has succeeded.
static SPARE_MAPPINGS: OnceLock<Option<Mutex<Receiver<MmapMut>>>> = OnceLock::new();

/// Starts a thread that keeps two chunks ready for the pools of all threads. The first access to a huge page takes up to 10 ms
/// in a virtual machine, or if the kernel must compact memory. Pools grow when a rebuild starts, and guests would wait for that.
pub fn start_prefaulting() {
    SPARE_MAPPINGS.get_or_init(|| {
        let (sender, receiver) = sync_channel(1);
        let send_mappings = move || std::iter::from_fn(map_resident_chunk).try_for_each(|mapping| sender.send(mapping));
        std::thread::Builder::new().name("tervol-prefault".into()).spawn(send_mappings).ok().map(|_| receiver.into())
    });
}

/// The mapping has twice the size of a chunk, so that it contains an aligned one. The remainder is never touched.
fn map_resident_chunk() -> Option<MmapMut> {
    let mut mapping = MmapMut::map_anon(2 * CHUNK_BYTES).ok()?;
    // Without huge pages the chunk is only slower.
    let _ = mapping.advise(Advice::HugePage);
    let range = locate_chunk(mapping.as_ptr());
    mapping[range].chunks_mut(PAGE_SIZE).for_each(|page| page[0] = 0);
    Some(mapping)
}

fn locate_chunk(mapping_address: *const u8) -> Range<usize> {
    let start = mapping_address.addr().wrapping_neg() % CHUNK_BYTES;
    start..start + CHUNK_BYTES
}

/// Cuts buffers from one chunk after the other. A chunk is reused once all of its buffers are dropped.
#[derive(Default)]
struct BufferPool {
    mappings: Vec<Arc<MmapRaw>>,
    current_index: usize,
    /// The part of the current mapping that is not yet handed out.
    free_range: Range<usize>,
}

impl BufferPool {
    fn allocate_slice(&mut self, length: usize) -> Option<Storage> {
        let padded_length =
            Some(length.next_multiple_of(PAGE_SIZE)).filter(|bytes| (1..=CHUNK_BYTES).contains(bytes))?;
        if self.free_range.len() < padded_length {
            // `get_mut` also orders the last accesses of the other threads before the reuse.
            let unused_index = self.mappings.iter_mut().position(|mapping| Arc::get_mut(mapping).is_some());
            self.current_index = unused_index.or_else(|| self.map_chunk())?;
            self.free_range = locate_chunk(self.mappings[self.current_index].as_ptr());
        }
        let start = self.free_range.start;
        self.free_range.start += padded_length;
        Some(Storage::Chunk { mapping: self.mappings[self.current_index].clone(), range: start..start + length })
    }

    /// Returns the index of the new mapping.
    fn map_chunk(&mut self) -> Option<usize> {
        if self.mappings.len() == MAX_CHUNK_COUNT {
            return None;
        }
        let mapping = match SPARE_MAPPINGS.get() {
            Some(Some(receiver)) if !self.mappings.is_empty() => receiver.try_lock().ok()?.try_recv().ok()?,
            _ => map_resident_chunk()?,
        };
        self.mappings.push(Arc::new(mapping.into()));
        Some(self.mappings.len() - 1)
    }
}

enum Storage {
    Chunk { mapping: Arc<MmapRaw>, range: Range<usize> },
    Heap(BytesMut),
}

/// A page-aligned buffer for one transfer. It keeps its whole chunk from being reused, so it must not be cached.
pub(crate) struct PooledBuffer(Storage);

impl PooledBuffer {
    /// The content is that of an earlier transfer, so the caller must overwrite all of it. Uses the heap while the
    /// calling thread's pool is exhausted, or its next chunk is not resident yet.
    pub fn allocate(length: usize) -> Self {
        Self::take_from_pool(length).unwrap_or_else(|| Self::allocate_on_heap(length))
    }

    pub fn take_from_pool(length: usize) -> Option<Self> {
        POOL.with_borrow_mut(|pool| pool.allocate_slice(length)).map(Self)
    }

    /// Touches all of the buffer, which may take a page fault per page.
    pub fn allocate_on_heap(length: usize) -> Self {
        Self(Storage::Heap(allocate_zeroed_buffer(length)))
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for PooledBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            // SAFETY: `range` lies in the mapping, which is initialized, and no other live buffer overlaps it.
            Storage::Chunk { mapping, range } => unsafe {
                std::slice::from_raw_parts(mapping.as_ptr().add(range.start), range.len())
            },
            Storage::Heap(buffer) => buffer,
        }
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            // SAFETY: as in `deref`.
            Storage::Chunk { mapping, range } => unsafe {
                std::slice::from_raw_parts_mut(mapping.as_mut_ptr().add(range.start), range.len())
            },
            Storage::Heap(buffer) => buffer,
        }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn count_chunks() -> usize {
        POOL.with_borrow(|pool| pool.mappings.len())
    }

    #[test]
    fn keep_live_buffers_aligned_and_disjoint() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut live_buffers = Vec::new();
        let mut heap_count = 0;
        for step in 0..2000_u32 {
            let max_length = 1 << random.random_range(9..23);
            let mut buffer = PooledBuffer::allocate(random.random_range(0..max_length));
            assert!(buffer.as_ptr().addr().is_multiple_of(PAGE_SIZE), "step={step}");
            heap_count += usize::from(matches!(buffer.0, Storage::Heap(_)) && buffer.len() <= CHUNK_BYTES);
            buffer.fill(step as u8);
            live_buffers.push((step as u8, buffer.freeze()));
            if live_buffers.len() > 100 {
                let (expected, data) = live_buffers.swap_remove(random.random_range(0..live_buffers.len()));
                assert!(data.iter().all(|byte| *byte == expected), "step={step}");
            }
        }
        assert_eq!(count_chunks(), MAX_CHUNK_COUNT);
        assert!(heap_count > 0, "the pool was never exhausted");
    }

    #[test]
    fn reuse_a_chunk_whose_buffers_are_dropped() {
        (0..100).for_each(|_| drop(PooledBuffer::allocate(1 << 20).freeze()));
        assert_eq!(count_chunks(), 1);
    }
}
