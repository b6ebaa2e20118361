//! Attributes the dead space beyond a limit to the replicas that have caused it.
//!
//! The excess of a replica is the growth of its dead space, as far as its files have grown too, since the total was within the
//! limit. Thus neither a large deletion nor a writer that adds only referenced data has any.

use std::collections::BTreeMap;

use tervol_protocol::ReplicaId;

/// One measurement of a replica.
#[derive(Clone, Copy)]
pub(super) struct SpaceSample {
    pub allocated_bytes: u64,
    pub dead_bytes: u64,
}

struct ReplicaExcess {
    min_allocated_bytes: u64,
    excess_bytes: u64,
}

#[derive(Default)]
pub(super) struct ExcessTracker {
    replicas: BTreeMap<ReplicaId, ReplicaExcess>,
    total_bytes: u64,
    max_replica_bytes: u64,
}

impl ExcessTracker {
    pub fn record_change(&mut self, replica_id: ReplicaId, old: SpaceSample, new: SpaceSample) {
        // The files that a start finds are no growth.
        if old.allocated_bytes == 0 || new.allocated_bytes == 0 {
            self.replicas.remove(&replica_id);
            return;
        }
        let first_excess = ReplicaExcess { min_allocated_bytes: old.allocated_bytes, excess_bytes: 0 };
        let replica = self.replicas.entry(replica_id).or_insert(first_excess);
        replica.min_allocated_bytes = replica.min_allocated_bytes.min(new.allocated_bytes);
        replica.excess_bytes = (replica.excess_bytes + new.dead_bytes)
            .saturating_sub(old.dead_bytes)
            .min(new.allocated_bytes - replica.min_allocated_bytes);
    }

    /// `overflow_bytes` is the dead space of all replicas beyond the limit.
    pub fn finish_measurement(&mut self, overflow_bytes: u64) {
        if overflow_bytes == 0 {
            self.replicas.clear();
        }
        self.replicas.values_mut().for_each(|replica| replica.excess_bytes = replica.excess_bytes.min(overflow_bytes));
        let sizes = self.replicas.values().map(|replica| replica.excess_bytes);
        self.total_bytes = sizes.clone().sum::<u64>().min(overflow_bytes);
        self.max_replica_bytes = sizes.max().unwrap_or(0);
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns whether the replica has over a quarter of the largest excess.
    pub fn is_cause(&self, replica_id: ReplicaId) -> bool {
        self.replicas.get(&replica_id).is_some_and(|replica| replica.excess_bytes > self.max_replica_bytes / 4)
    }
}
