//! Delays between servers that no rebuild causes: distance, jitter, retransmissions and pauses of processes.
//!
//! Jitter and pauses are functions of the seed and the time, so every pacing rule meets the same ones.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use rustc_hash::FxBuildHasher;

use crate::{Address, Envelope};

/// The size of the packets that `loss_probability` refers to.
const PACKET_BYTES: u64 = 9000;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Interference {
    /// Added to each round trip between two servers
    #[arg(long, default_value_t = 0)]
    pub round_trip_microseconds: u64,
    /// Each direction adds a uniformly distributed delay of up to half of this
    #[arg(long, default_value_t = 0)]
    pub jitter_microseconds: u64,
    /// How long a direction keeps that delay. With 0, each message has its own, and none overtakes another
    #[arg(long, default_value_t = 0)]
    pub jitter_interval_microseconds: u64,
    /// Per packet. A loss delays its lane by one or two round trips
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub loss_per_million: u32,
    /// The share of the time in which a server's process does not run
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..100))]
    pub pause_percent: u32,
    /// The duration of one pause
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..))]
    pub pause_microseconds: u64,
}

fn create_generator(key: impl Hash) -> SmallRng {
    SmallRng::seed_from_u64(FxBuildHasher.hash_one(key))
}

impl Interference {
    /// Returns the time that `envelope` travels in addition to the latency of its link.
    pub(crate) fn compute_delay(&self, seed: u64, now: Duration, envelope: &Envelope) -> Duration {
        let (Address::Server(source), Address::Server(destination)) = (envelope.source, envelope.destination) else {
            return Duration::ZERO;
        };
        let mut microseconds = self.round_trip_microseconds / 2;
        if self.jitter_microseconds > 0 {
            let interval_index = now.as_nanos() / u128::from(1000 * self.jitter_interval_microseconds).max(1);
            let random = &mut create_generator((seed, source, destination, interval_index));
            microseconds += random.random_range(0..=self.jitter_microseconds / 2);
        }
        if self.loss_per_million > 0 {
            let random = &mut create_generator((now, seed, source, destination));
            let packet_count = envelope.estimate_size_bytes().div_ceil(PACKET_BYTES);
            if (0..packet_count).any(|_| random.random_ratio(self.loss_per_million, 1_000_000)) {
                let round_trip = self.round_trip_microseconds + self.jitter_microseconds;
                microseconds += random.random_range(round_trip..=2 * round_trip);
            }
        }
        Duration::from_micros(microseconds)
    }

    /// Returns the first time from `now` on at which the process of `address` runs.
    pub(crate) fn find_next_run_time(&self, seed: u64, now: Duration, address: Address) -> Duration {
        if self.pause_percent == 0 || !matches!(address, Address::Server(_)) {
            return now;
        }
        let is_paused = |index: &u64| create_generator((seed, address, index)).random_ratio(self.pause_percent, 100);
        let first_index = now.as_micros() as u64 / self.pause_microseconds;
        let index = (first_index..).find(|index| !is_paused(index)).expect("pause_percent is below 100");
        now.max(Duration::from_micros(index * self.pause_microseconds))
    }
}
