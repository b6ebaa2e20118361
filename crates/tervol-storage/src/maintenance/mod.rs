//! Keeps the block maps within their memory, and their stored form intact.

mod map_limits;
mod scrub;

pub(crate) use self::map_limits::MapLimiter;
pub(crate) use self::scrub::MetadataScrubber;
