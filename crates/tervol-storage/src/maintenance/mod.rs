//! Keeps the block maps within their memory, and their stored form intact.

mod conversion;
mod frame_recovery;
mod map_limits;
mod scrub;

pub(crate) use self::conversion::ChecksumConverter;
pub(crate) use self::frame_recovery::FrameRecoverer;
pub(crate) use self::map_limits::MapLimiter;
pub(crate) use self::scrub::MetadataScrubber;
