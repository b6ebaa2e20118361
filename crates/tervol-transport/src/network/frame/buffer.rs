//! The buffers in which fragmented frames are reassembled. A payload keeps its frame's buffer.
//!
//! The largest frames get a slot in huge pages, with their payload on a page boundary, so that the store can write it without a
//! copy and as one segment. See `journal/transfer-threads.md`.

use std::ops::Range;
use std::sync::{LazyLock, Mutex, MutexGuard};

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use tervol_protocol::MAX_TRANSFER_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const POOL_BYTES: usize = 20 << 20;
/// The largest payload, with its checksums and the padding.
const SLOT_BYTES: usize = MAX_TRANSFER_BYTES as usize + (16 << 10);

/// A stack, so that only as many slots become resident as are in use at once.
static FREE_SLOTS: LazyLock<Mutex<Vec<&'static mut [u8]>>> = LazyLock::new(|| {
    let Ok(mapping) = MmapMut::map_anon(POOL_BYTES + HUGE_PAGE_BYTES) else { return Mutex::default() };
    // Without huge pages the slots are only slower.
    let _ = mapping.advise(Advice::HugePage);
    let start = mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
    Mutex::new(Box::leak(Box::new(mapping))[start..][..POOL_BYTES].chunks_exact_mut(SLOT_BYTES).collect())
});

fn lock_free_slots() -> MutexGuard<'static, Vec<&'static mut [u8]>> {
    FREE_SLOTS.lock().expect("no holder of the lock panics")
}

pub(super) struct Slot {
    memory: &'static mut [u8],
    /// The remainder has the data of earlier frames.
    filled_range: Range<usize>,
}

impl AsRef<[u8]> for Slot {
    fn as_ref(&self) -> &[u8] {
        &self.memory[self.filled_range.clone()]
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        lock_free_slots().push(std::mem::take(&mut self.memory));
    }
}

pub(super) enum FrameBuffer {
    Pooled(Slot),
    Heap(Vec<u8>),
}

impl FrameBuffer {
    /// In a slot, the frame starts `padding_bytes` after a page boundary. Uses the heap while no slot is free.
    pub fn allocate(frame_bytes: usize, padding_bytes: usize) -> Self {
        if (SLOT_BYTES / 3..=SLOT_BYTES).contains(&(padding_bytes + frame_bytes))
            && let Some(memory) = lock_free_slots().pop()
        {
            return Self::Pooled(Slot { memory, filled_range: padding_bytes..padding_bytes });
        }
        Self::Heap(Vec::with_capacity(frame_bytes))
    }

    /// All calls together add at most `frame_bytes`.
    pub fn append_bytes(&mut self, data: &[u8]) {
        match self {
            Self::Pooled(Slot { memory, filled_range }) => {
                memory[filled_range.end..][..data.len()].copy_from_slice(data);
                filled_range.end += data.len();
            }
            Self::Heap(bytes) => bytes.extend_from_slice(data),
        }
    }

    pub fn freeze(self) -> Bytes {
        match self {
            Self::Pooled(slot) => Bytes::from_owner(slot),
            Self::Heap(bytes) => bytes.into(),
        }
    }
}
