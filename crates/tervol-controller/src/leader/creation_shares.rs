//! No server gets over twice its share of any run of new volumes, rounded up, unless a placement rule requires it.
//!
//! New volumes are usually the busiest, so they must not all go to the emptiest servers. This is the generic cell rate
//! algorithm, with the number of created volumes as its clock. Shares follow the servers' capacities.

use rustc_hash::FxHashMap;
use tervol_protocol::{REPLICA_COUNT, ServerId};

const MAX_SHARE_FACTOR: f64 = 2.0;
/// Lengthens the gap between a server's volumes by up to this fraction, so that servers which were added together do not stay in phase.
const MAX_JITTER: f64 = 0.5;

#[derive(Default)]
pub(super) struct CreationShares {
    created_count: u64,
    /// The `created_count` from which each server is within its share again, once rounded down.
    eligible_counts: FxHashMap<ServerId, f64>,
}

impl CreationShares {
    /// Returns how many volumes must be created elsewhere before the server is within its share.
    pub fn compute_excess(&self, server_id: ServerId) -> u64 {
        self.eligible_counts.get(&server_id).map_or(0, |count| (*count as u64).saturating_sub(self.created_count))
    }

    /// `shares` has each server of a new volume, with its fraction of the usable capacity.
    pub fn record_creation(&mut self, shares: impl IntoIterator<Item = (ServerId, f64)>) {
        for (server_id, share) in shares {
            let min_interval = 1.0 / (MAX_SHARE_FACTOR * share * REPLICA_COUNT as f64);
            let fraction = super::placement::mix_bits(server_id.0 ^ self.created_count) as f64 / u64::MAX as f64;
            let jitter = (min_interval - 1.0).max(0.0) * MAX_JITTER * fraction;
            let eligible_count = self.eligible_counts.entry(server_id).or_default();
            // A server that the rules force to take more has no debt beyond one interval.
            let start_count = eligible_count.clamp(self.created_count as f64, (self.created_count + 1) as f64);
            *eligible_count = start_count + min_interval + jitter;
        }
        self.created_count += 1;
    }
}
