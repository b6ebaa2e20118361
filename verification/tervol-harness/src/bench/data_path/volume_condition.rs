//! Gives a small test volume the block map or the layout of a large or old one.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;

use super::closed_loop::{AccessPattern, Client};
use crate::{CheckedVolume, LocalCluster};

const BLOCK_BYTES: u32 = 4096;
/// The metadata of a volume takes 1% of its size in the cache, and the cache holds 1% of that.
const UNCACHED_DIVISOR: u64 = 100 * 100;
const AGING_STEP_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(super) enum VolumeCondition {
    /// The metadata is 100 times the servers' cache, as on 640 GiB with the default settings
    Uncached,
    /// After a snapshot, half as many random 4 KiB writes as there are blocks
    Aged,
}

impl VolumeCondition {
    /// `total_bytes` is the size of all volumes.
    pub fn build_server_settings(self, total_bytes: u64) -> toml::Table {
        let cache_bytes = total_bytes / UNCACHED_DIVISOR;
        // The defaults have the same ratio.
        let sizes = [("metadata_cache_size", cache_bytes), ("metadata_delta_size", 2 * cache_bytes)];
        let sizes = sizes.into_iter().filter(|_| self == Self::Uncached);
        sizes.map(|(key, size_bytes)| (key.to_owned(), format!("{size_bytes}B").into())).collect()
    }

    /// `volume` must be filled.
    pub fn prepare_volume(self, cluster: &LocalCluster, volume: &CheckedVolume) -> Result<()> {
        if self != Self::Aged {
            return Ok(());
        }
        cluster.run_tervol(&["snapshot", "create", &format!("{}@aged", volume.name)])?;
        let pattern = AccessPattern::Random { exponent: 0.0 };
        let client = Client { volume, read_fraction: 0.0, length: BLOCK_BYTES, pattern, depth: 64 };
        let mut write_count = 0;
        while write_count < volume.size_bytes / u64::from(BLOCK_BYTES) / 2 {
            let start_time = Instant::now();
            let latencies = client.run_requests(&(start_time..start_time + AGING_STEP_DURATION))?;
            write_count += (latencies.len() + client.depth) as u64;
        }
        Ok(())
    }
}
