//! The cluster, requests and volume contents of all cases.

use std::time::Duration;

pub const SERVER_COUNT: usize = 6;
/// Between the floor phase and the warmup of the rebuild phase, for requests in flight to finish.
pub const DRAIN_DURATION: Duration = Duration::from_secs(2);
pub const READ_FRACTION: f64 = 0.3;
/// Zipf exponents.
pub const VOLUME_SKEW: f64 = 0.8;
pub const BLOCK_SKEW: f64 = 0.9;
/// (length in bytes, relative weight).
pub const REQUEST_SIZES: [(u32, f64); 3] = [(4 << 10, 90.0), (16 << 10, 8.0), (64 << 10, 2.0)];
/// The number of volumes that a fill or a burst writes at once.
pub const BULK_VOLUME_COUNT: usize = 4;
/// A thin volume has one in this many extents of 1 MiB. There are this many times more volumes.
pub const THIN_FACTOR: usize = 4;
/// One in this many blocks of a thin volume is written alone.
pub const SCATTERED_BLOCK_INTERVAL: u64 = 100;
pub const SNAPSHOT_COUNT: usize = 4;
/// One in this many blocks of an aged volume is overwritten after each snapshot.
pub const AGED_BLOCK_INTERVAL: u64 = 20;
