//! Chooses requests: mixed sizes, a heavy skew, and frequent returns to recently written ranges.

use std::collections::VecDeque;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::content::MIB_SECTOR_COUNT;
use crate::history::Kind;

/// Small enough that a lost write is read before it is overwritten.
const RECENT_WRITE_CAPACITY: usize = 64;
const MAX_BATCH_LENGTH: usize = 3;
const KIND_WEIGHTS: [(Kind, u32); 4] = [(Kind::Read, 45), (Kind::Write, 50), (Kind::Trim, 4), (Kind::WriteZeroes, 1)];

#[derive(Clone, Copy)]
pub struct Extent {
    pub first_sector: u64,
    pub sector_count: u32,
}

pub struct Workload {
    large_request_percent: u32,
    recent_writes: VecDeque<Extent>,
    /// Where the sequential stream continues.
    stream_sector: u64,
}

impl Workload {
    pub fn new(large_request_percent: u32) -> Self {
        Self { large_request_percent, recent_writes: VecDeque::new(), stream_sector: 0 }
    }

    /// Returns requests to pipeline on one connection.
    pub fn choose_batch(
        &mut self,
        rng: &mut impl Rng,
        is_read_only: bool,
        volume_sector_count: u64,
    ) -> Vec<(Kind, Extent)> {
        if !is_read_only && rng.random_range(0..100) < self.large_request_percent {
            return (0..MAX_BATCH_LENGTH)
                .map(|_| (Kind::Write, self.extend_stream(rng, volume_sector_count)))
                .collect();
        }
        let batch_length = rng.random_range(1..=MAX_BATCH_LENGTH);
        let choose_request = |_| match is_read_only {
            true => self.choose_extent(rng, Kind::Read, volume_sector_count),
            false => self.choose_request(rng, volume_sector_count),
        };
        (0..batch_length).map(choose_request).collect()
    }

    /// Returns the next 128 KiB to 1 MiB of a sequential stream, whose writes bypass the WAL at any block offset.
    fn extend_stream(&mut self, rng: &mut impl Rng, volume_sector_count: u64) -> Extent {
        let sector_count = (8 * rng.random_range(32..=256)).min(volume_sector_count);
        if self.stream_sector + sector_count > volume_sector_count || rng.random_ratio(1, 20) {
            self.stream_sector = rng.random_range(0..=volume_sector_count - sector_count) / 8 * 8;
        }
        let extent = Extent { first_sector: self.stream_sector, sector_count: sector_count as u32 };
        self.stream_sector += sector_count;
        self.remember_write(extent);
        extent
    }

    fn remember_write(&mut self, extent: Extent) {
        if self.recent_writes.len() == RECENT_WRITE_CAPACITY {
            self.recent_writes.pop_front();
        }
        self.recent_writes.push_back(extent);
    }

    fn choose_request(&mut self, rng: &mut impl Rng, volume_sector_count: u64) -> (Kind, Extent) {
        let kind = KIND_WEIGHTS.choose_weighted(rng, |(_, weight)| *weight).expect("the weights are positive").0;
        self.choose_extent(rng, kind, volume_sector_count)
    }

    fn choose_extent(&mut self, rng: &mut impl Rng, kind: Kind, volume_sector_count: u64) -> (Kind, Extent) {
        let is_large = rng.random_range(0..100) < self.large_request_percent;
        let sector_count = if is_large { rng.random_range(1..=2) * MIB_SECTOR_COUNT } else { choose_sector_count(rng) };
        let sector_count = sector_count.min(volume_sector_count);
        let recent_write = self.recent_writes.get(rng.random_range(0..RECENT_WRITE_CAPACITY)).copied();
        // A connection keeps its size, so after a resize another one may have written past its end.
        let recent_write =
            recent_write.filter(|extent| extent.first_sector + u64::from(extent.sector_count) <= volume_sector_count);
        let first_sector = match (rng.random_range(0..100), self.recent_writes.back()) {
            (0..50, _) if let (Kind::Read, Some(extent)) = (kind, recent_write) => return (kind, extent),
            // Overlaps the latest write, which is probably in flight, or shares its 4 KiB block.
            (50..65, Some(latest)) => latest.first_sector + rng.random_range(0..8),
            (65..75, _) => rng.random_range(0..64),
            _ => {
                let sector = (rng.random::<f64>().powi(3) * volume_sector_count as f64) as u64;
                if sector_count.is_multiple_of(8) { sector - sector % 8 } else { sector }
            }
        };
        let first_sector = first_sector.min(volume_sector_count - sector_count);
        let first_sector = if is_large { first_sector - first_sector % MIB_SECTOR_COUNT } else { first_sector };
        let extent = Extent { first_sector, sector_count: sector_count as u32 };
        if kind != Kind::Read {
            self.remember_write(extent);
        }
        (kind, extent)
    }
}

/// Returns 512 bytes to 3 MiB. The gateway splits requests above 1 MiB.
fn choose_sector_count(rng: &mut impl Rng) -> u64 {
    match rng.random_range(0..1000) {
        0..250 => 1,
        250..400 => rng.random_range(2..24),
        400..900 => 8,
        900..997 => rng.random_range(16..256),
        _ => rng.random_range(1024..=6144),
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn stay_within_the_size_of_each_connection() {
        let mut workload = Workload::new(10);
        let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
        for volume_sector_count in [8000, 16_000].repeat(1000) {
            for (_, extent) in workload.choose_batch(&mut rng, false, volume_sector_count) {
                assert!(extent.first_sector + u64::from(extent.sector_count) <= volume_sector_count);
            }
        }
    }
}
