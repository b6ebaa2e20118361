//! Counts the threads of the process that need a whole core, so that one volume takes no core from another.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

pub(in crate::network) static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
/// The other half is for light shards, rebuilds and the kernel.
pub(in crate::network) static SPARE_CORES: LazyLock<SpareCores> = LazyLock::new(|| SpareCores::new(*CORE_COUNT / 2));

pub(in crate::network) struct SpareCores {
    core_count: usize,
    claim_count: AtomicUsize,
}

/// Dropping it releases the core.
pub(in crate::network) struct CoreClaim<'a>(&'a SpareCores);

impl SpareCores {
    pub const fn new(core_count: usize) -> Self {
        Self { core_count, claim_count: AtomicUsize::new(0) }
    }

    /// For a saturated shard, which uses a core whether or not one is spare.
    pub fn claim_core(&self) -> CoreClaim<'_> {
        self.claim_count.fetch_add(1, Ordering::Relaxed);
        CoreClaim(self)
    }

    pub fn claim_spare_core(&self) -> Option<CoreClaim<'_>> {
        let add_claim = |claim_count| (claim_count < self.core_count).then_some(claim_count + 1);
        self.claim_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_claim).ok().map(|_| CoreClaim(self))
    }

    /// While this holds, no thread polls, and the connections of saturated shards return to them.
    pub fn is_overcommitted(&self) -> bool {
        self.claim_count.load(Ordering::Relaxed) > self.core_count
    }
}

impl Drop for CoreClaim<'_> {
    fn drop(&mut self) {
        self.0.claim_count.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn let_a_saturated_shard_displace_a_transfer_thread() {
        let cores = SpareCores::new(2);
        let (_first_shard, transfer_thread) = (cores.claim_core(), cores.claim_spare_core().unwrap());
        assert!(cores.claim_spare_core().is_none() && !cores.is_overcommitted());
        let _second_shard = cores.claim_core();
        assert!(cores.is_overcommitted());
        drop(transfer_thread);
        assert!(cores.claim_spare_core().is_none() && !cores.is_overcommitted());
    }
}
