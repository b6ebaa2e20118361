//! The transfer threads of the process. They start on demand and never end.

use std::io;
use std::sync::{Arc, LazyLock, Mutex, Weak};

use tervol_protocol::Lane;
use tokio::runtime::{Builder, Handle};

use super::policy::MoveReason;
use crate::network::polling::{CORE_COUNT, CoreClaim, SPARE_CORES, SpareCores};

const MAX_FOREGROUND_THREAD_COUNT: usize = 8;
const MAX_BASE_THREAD_COUNT: usize = 4;
/// Connections share a polling thread while they took this fraction of their shards' time together. That leaves room for twice
/// their rate, and for the cache misses of data from another core.
const MAX_SHARED_BUSY_FRACTION: f64 = 0.3;
/// Replaces it while no core is spare.
const MAX_CROWDED_BUSY_FRACTION: f64 = 0.7;

static FOREGROUND_THREADS: LazyLock<Mutex<ThreadPool>> = LazyLock::new(|| {
    ThreadPool::new(Lane::Foreground, MAX_FOREGROUND_THREAD_COUNT.min(*CORE_COUNT - 1), &SPARE_CORES).into()
});
/// Separate, so that no guest request waits for a chunk.
static BASE_THREADS: LazyLock<Mutex<ThreadPool>> = LazyLock::new(|| {
    ThreadPool::new(Lane::Base, (*CORE_COUNT / 2).clamp(1, MAX_BASE_THREAD_COUNT), &SPARE_CORES).into()
});

/// A connection's part of a thread, until it is dropped.
pub(super) struct ThreadLease {
    pub runtime: Handle,
    /// Shared by the connections of a polling thread, and absent on any other.
    core_claim: Option<Arc<CoreClaim<'static>>>,
    busy_fraction: f64,
}

impl ThreadLease {
    pub fn has_core(&self) -> bool {
        self.core_claim.is_some()
    }

    #[cfg(test)]
    pub fn from_current_runtime(core_claim: Option<CoreClaim<'static>>) -> Arc<Self> {
        Arc::new(Self { runtime: Handle::current(), core_claim: core_claim.map(Arc::new), busy_fraction: 0.0 })
    }
}

struct TransferThread {
    runtime: Handle,
    leases: Vec<Weak<ThreadLease>>,
}

impl TransferThread {
    /// Returns the claim of a polling thread, if its connections took at most `max_busy_fraction`.
    fn find_shared_claim(&self, max_busy_fraction: f64) -> Option<Arc<CoreClaim<'static>>> {
        let leases: Vec<_> = self.leases.iter().filter_map(Weak::upgrade).collect();
        let has_room = leases.iter().map(|lease| lease.busy_fraction).sum::<f64>() <= max_busy_fraction;
        leases.first().filter(|_| has_room)?.core_claim.clone()
    }
}

struct ThreadPool {
    lane: Lane,
    max_count: usize,
    spare_cores: &'static SpareCores,
    threads: Vec<TransferThread>,
}

/// Returns `None` if the connection should stay on the node's thread.
pub(super) fn lease_thread(reason: MoveReason) -> Option<Arc<ThreadLease>> {
    let pool = if reason == MoveReason::BaseLane { &BASE_THREADS } else { &FOREGROUND_THREADS };
    pool.lock().expect("no holder of the lock panics").lease_thread(reason)
}

impl ThreadPool {
    fn new(lane: Lane, max_count: usize, spare_cores: &'static SpareCores) -> Self {
        Self { lane, max_count, spare_cores, threads: Vec::new() }
    }

    fn lease_thread(&mut self, reason: MoveReason) -> Option<Arc<ThreadLease>> {
        self.threads.iter_mut().for_each(|thread| thread.leases.retain(|lease| lease.strong_count() > 0));
        let (index, core_claim, busy_fraction) = match reason {
            MoveReason::BaseLane => {
                let find_emptiest =
                    |pool: &Self| (0..pool.threads.len()).min_by_key(|index| pool.threads[*index].leases.len());
                (self.find_unused_thread().or_else(|| find_emptiest(self))?, None, 0.0)
            }
            MoveReason::LargeRequests => (self.find_unused_thread()?, None, 0.0),
            MoveReason::Saturation { busy_fraction } => {
                let (index, claim) = self.select_polling_thread(busy_fraction)?;
                (index, Some(claim), busy_fraction)
            }
        };
        let thread = &mut self.threads[index];
        let lease = Arc::new(ThreadLease { runtime: thread.runtime.clone(), core_claim, busy_fraction });
        thread.leases.push(Arc::downgrade(&lease));
        Some(lease)
    }

    fn select_polling_thread(&mut self, busy_fraction: f64) -> Option<(usize, Arc<CoreClaim<'static>>)> {
        if self.spare_cores.is_overcommitted() {
            return None;
        }
        let find_shared_thread = |pool: &Self, limit: f64| {
            let mut threads = pool.threads.iter().enumerate();
            threads.find_map(|(index, thread)| Some((index, thread.find_shared_claim(limit - busy_fraction)?)))
        };
        find_shared_thread(self, MAX_SHARED_BUSY_FRACTION)
            .or_else(|| {
                let claim = self.spare_cores.claim_spare_core()?;
                Some((self.find_unused_thread()?, Arc::new(claim)))
            })
            .or_else(|| find_shared_thread(self, MAX_CROWDED_BUSY_FRACTION))
    }

    /// Starts one if necessary.
    fn find_unused_thread(&mut self) -> Option<usize> {
        if self.threads.len() < self.max_count && self.threads.iter().all(|thread| !thread.leases.is_empty()) {
            let name = if self.lane == Lane::Base { "tervol-base" } else { "tervol-transfer" };
            match start_thread(name, self.lane) {
                Ok(runtime) => self.threads.push(TransferThread { runtime, leases: Vec::new() }),
                Err(error) => tracing::warn!(%error, name, "cannot start a thread"),
            }
        }
        self.threads.iter().position(|thread| thread.leases.is_empty())
    }
}

fn start_thread(name: &str, lane: Lane) -> io::Result<Handle> {
    // The thread builds the runtime, because dropping one after a failed spawn would panic inside the caller's.
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    let run_thread = move || match Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => {
            let _ = sender.send(Ok(runtime.handle().clone()));
            if lane == Lane::Base {
                tervol_flow::lower_thread_priority();
            }
            runtime.block_on(std::future::pending())
        }
        Err(error) => _ = sender.send(Err(error)),
    };
    std::thread::Builder::new().name(name.to_owned()).spawn(run_thread)?;
    receiver.recv().map_err(io::Error::other)?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_leases(pool: &ThreadPool) -> Vec<usize> {
        let count_live = |thread: &TransferThread| thread.leases.iter().filter_map(Weak::upgrade).count();
        pool.threads.iter().map(count_live).collect()
    }

    #[test]
    fn share_polling_threads_within_the_spare_cores() {
        static CORES: SpareCores = SpareCores::new(3);
        let _shard = CORES.claim_core();
        let mut pool = ThreadPool::new(Lane::Foreground, 8, &CORES);
        let leases =
            [0.25, 0.1, 0.1, 0.3, 0.6].map(|busy_fraction| pool.lease_thread(MoveReason::Saturation { busy_fraction }));
        assert_eq!((count_leases(&pool), leases[4].is_none()), (vec![2, 2], true));

        let large_lease = pool.lease_thread(MoveReason::LargeRequests).unwrap();
        assert_eq!((count_leases(&pool), large_lease.has_core()), (vec![2, 2, 1], false));

        let second_shard = CORES.claim_core();
        assert!(pool.lease_thread(MoveReason::Saturation { busy_fraction: 0.05 }).is_none());
        drop((leases, second_shard));
        assert!(CORES.claim_spare_core().is_some());
    }
}
