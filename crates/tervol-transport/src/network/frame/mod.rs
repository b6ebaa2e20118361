//! The plaintext of a connection. A frame is one postcard message of the connection's version, and integers are little-endian.
//!
//! - A whole frame: its length as a `u32`, then its bytes.
//! - A fragment: its length plus `FRAGMENT_FLAG` as a `u32`, the frame's length as a `u32`, a `u16` padding, a `u8` channel,
//!   then its bytes. The fragments of one channel are in order, and anything else may lie between them. If the frame is stored
//!   that padding after a page boundary, its first payload starts on one.

mod buffer;
mod decoder;
mod encoder;
#[cfg(test)]
pub(super) mod tests;

pub use self::decoder::{FrameDecoder, FrameError};
pub(super) use self::encoder::{Frame, FramePart};

pub const MAX_FRAME_BYTES: usize = 16 << 20;
/// One TLS record, and 1.3 ms at 100 Mbit/s.
pub(super) const FRAGMENT_BYTES: usize = 16 << 10;

const FRAGMENT_FLAG: u32 = 1 << 31;
const WHOLE_HEADER_BYTES: usize = 4;
const FRAGMENT_HEADER_BYTES: usize = 11;
