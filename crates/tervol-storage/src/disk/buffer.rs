//! Page-aligned buffers, as O_DIRECT requires.

use bytes::{Buf, BytesMut};

use super::PAGE_SIZE;

/// Returns an empty buffer that stays aligned while it holds at most `capacity` bytes.
pub(crate) fn allocate_buffer(capacity: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity + PAGE_SIZE);
    let padding = buffer.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
    buffer.resize(padding, 0);
    buffer.advance(padding);
    buffer
}

pub(crate) fn allocate_zeroed_buffer(length: usize) -> BytesMut {
    let mut buffer = allocate_buffer(length);
    buffer.resize(length, 0);
    buffer
}
