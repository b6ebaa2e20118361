//! Bounds the memory of the requests of all connections. A request that does not fit stays in its socket.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use tokio::sync::{OwnedRwLockReadGuard, RwLock, Semaphore};

/// Limit on the length of one read or write.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;

/// An export's limit in each tier. The lower tiers let a light export proceed while heavy ones wait for the last.
const EXPORT_TIER_BYTES: [usize; 3] = [128 << 10, 2 << 20, 2 * MAX_PAYLOAD_BYTES as usize];
const POOL_TIER_EIGHTHS: [usize; 3] = [1, 1, 6];
/// A connection's only request needs no reservation up to this size, so no other client can block it.
pub(crate) const UNRESERVED_BYTES: u32 = 16 << 10;

/// `is_idle` means that the connection has no unanswered request.
pub fn needs_reservation(byte_count: u32, is_idle: bool) -> bool {
    byte_count > if is_idle { UNRESERVED_BYTES } else { 0 }
}

pub struct MemoryPool {
    tiers: [Arc<Budget>; 3],
    /// The part of the last tier that rate-limited exports may hold. The rest fits any request of another export.
    rate_limited_share: Arc<Budget>,
    /// The same for read-only exports, whose reads keep their memory while their servers are down.
    read_only_share: Arc<Budget>,
    /// The same for all other exports, whose requests also keep their memory during an outage. Each may have one request beyond it.
    writer_share: Arc<Budget>,
    exports: Mutex<HashMap<u64, Weak<ExportMemory>>>,
    wait_count: Arc<AtomicU64>,
}

impl MemoryPool {
    pub fn new(limit_bytes: usize) -> Self {
        let tier_bytes = POOL_TIER_EIGHTHS.map(|eighths| (limit_bytes / 8 * eighths).min(Semaphore::MAX_PERMITS));
        assert!(
            tier_bytes[2] >= MAX_PAYLOAD_BYTES as usize,
            "limit_bytes={limit_bytes} does not fit the largest request"
        );
        let max_payload_bytes = MAX_PAYLOAD_BYTES as usize;
        let share_bytes = (tier_bytes[2] - max_payload_bytes).max(max_payload_bytes);
        Self {
            tiers: tier_bytes.map(Budget::new),
            rate_limited_share: Budget::new(share_bytes),
            read_only_share: Budget::new(share_bytes),
            writer_share: Budget::new((tier_bytes[2] / 3 * 2).max(EXPORT_TIER_BYTES[2])),
            exports: Mutex::default(),
            wait_count: Arc::default(),
        }
    }

    /// Returns the memory that all connections to the exports with this `key` share.
    pub fn get_export_memory(&self, key: u64) -> Arc<ExportMemory> {
        let mut exports = self.exports.lock().expect("no holder of the lock panics");
        if let Some(memory) = exports.get(&key).and_then(Weak::upgrade) {
            return memory;
        }
        let create_tier = |index: usize| Tier {
            export: Budget::new(EXPORT_TIER_BYTES[index]),
            rate_limited_share: (index == 2).then(|| self.rate_limited_share.clone()),
            read_only_share: (index == 2).then(|| self.read_only_share.clone()),
            writer_share: (index == 2)
                .then(|| WriterShare { share: self.writer_share.clone(), exemption: Budget::new(1) }),
            pool: self.tiers[index].clone(),
        };
        let memory = Arc::new(ExportMemory {
            tiers: std::array::from_fn(create_tier),
            max_iops: AtomicU64::new(u64::MAX),
            max_bytes_per_second: AtomicU64::new(u64::MAX),
            is_read_only: AtomicBool::new(false),
            waiting_writes: Arc::default(),
            wait_count: self.wait_count.clone(),
        });
        exports.retain(|_, memory| memory.strong_count() > 0);
        exports.insert(key, Arc::downgrade(&memory));
        memory
    }

    /// Returns how often a request has found no memory.
    pub fn get_wait_count(&self) -> u64 {
        self.wait_count.load(Ordering::Relaxed)
    }
}

pub struct ExportMemory {
    tiers: [Tier; 3],
    max_iops: AtomicU64,
    max_bytes_per_second: AtomicU64,
    is_read_only: AtomicBool,
    /// Each write that waits in `reserve_bytes` holds a read guard until it has its payload and starts.
    waiting_writes: Arc<RwLock<()>>,
    wait_count: Arc<AtomicU64>,
}

/// Dropping it returns the memory.
pub struct Reservation {
    permits: [Option<Permit>; 4],
    waiting_write_guard: Option<OwnedRwLockReadGuard<()>>,
}

struct ReservedData {
    data: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Reservation {
    /// The data of a write keeps its reservation, because the write may outlive the connection.
    pub fn attach_to_data(reservation: Option<Self>, data: Bytes) -> Bytes {
        match reservation {
            Some(reservation) => Bytes::from_owner(ReservedData { data, _reservation: reservation }),
            None => data,
        }
    }

    /// If the write had to wait for this reservation, new connections wait until the result is dropped.
    pub(crate) fn take_waiting_write_guard(&mut self) -> Option<OwnedRwLockReadGuard<()>> {
        self.waiting_write_guard.take()
    }

    /// Returns whether a request waits for this memory, or a new connection for this write.
    pub fn has_waiters(&self) -> bool {
        // The lock is fair, so it refuses a reader while a writer waits.
        let is_lock_awaited = |guard| OwnedRwLockReadGuard::rwlock(guard).try_read().is_err();
        self.permits.iter().flatten().any(|permit| permit.budget.waiter_count.load(Ordering::Relaxed) > 0)
            || self.waiting_write_guard.as_ref().is_some_and(is_lock_awaited)
    }
}

impl ExportMemory {
    /// The requests of a rate-limited export can hold their memory for minutes, so they must not fill the pool.
    pub fn set_rate_limits(&self, max_iops: Option<u64>, max_bytes_per_second: Option<u64>) {
        self.max_iops.store(max_iops.unwrap_or(u64::MAX), Ordering::Relaxed);
        self.max_bytes_per_second.store(max_bytes_per_second.unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    pub fn set_read_only(&self, is_read_only: bool) {
        self.is_read_only.store(is_read_only, Ordering::Relaxed);
    }

    fn select_shares(&self, byte_count: u32) -> Shares {
        Shares {
            is_rate_limited: self.is_rate_limited(byte_count),
            is_read_only: self.is_read_only.load(Ordering::Relaxed),
        }
    }

    /// Returns how often a request of any export has found no memory.
    pub(crate) fn get_wait_count(&self) -> u64 {
        self.wait_count.load(Ordering::Relaxed)
    }

    /// Returns whether the limits need over a second for `byte_count` and the export's other requests in the last tier.
    /// It assumes that those have the same size. Smaller ones count by their number.
    fn is_rate_limited(&self, byte_count: u32) -> bool {
        // Each permit holds one reference to its budget.
        let request_count: usize = self.tiers.iter().map(|tier| Arc::strong_count(&tier.export) - 1).sum();
        if request_count as u64 >= self.max_iops.load(Ordering::Relaxed) {
            return true;
        }
        let held_bytes = EXPORT_TIER_BYTES[2] - self.tiers[2].export.semaphore.available_permits();
        let iops_bytes = self.max_iops.load(Ordering::Relaxed).saturating_mul(byte_count.into());
        held_bytes as u64 + u64::from(byte_count) > iops_bytes.min(self.max_bytes_per_second.load(Ordering::Relaxed))
    }

    /// Never overtakes a request that waits for the same tier.
    pub fn try_reserve_bytes(&self, byte_count: u32) -> Option<Reservation> {
        let shares = self.select_shares(byte_count);
        let reservation = self.tiers.iter().find_map(|tier| tier.try_reserve_bytes(byte_count, shares));
        if reservation.is_none() {
            self.wait_count.fetch_add(1, Ordering::Relaxed);
        }
        reservation
    }

    pub async fn reserve_bytes(self: Arc<Self>, byte_count: u32, is_write: bool) -> Reservation {
        let waiting_write_guard = if is_write { Some(self.waiting_writes.clone().read_owned().await) } else { None };
        let shares = self.select_shares(byte_count);
        let fits_tier = |index: usize| byte_count as usize <= EXPORT_TIER_BYTES[index];
        let reservation = tokio::select! {
            biased;
            reservation = self.tiers[0].reserve_bytes(byte_count, shares), if fits_tier(0) => reservation,
            reservation = self.tiers[1].reserve_bytes(byte_count, shares), if fits_tier(1) => reservation,
            reservation = self.tiers[2].reserve_bytes(byte_count, shares) => reservation,
        };
        Reservation { waiting_write_guard, ..reservation }
    }

    /// A new connection waits for this, so that a waiting write of a dead client cannot overwrite its successor's data.
    pub async fn wait_for_earlier_writes(&self) {
        drop(self.waiting_writes.write().await);
    }
}

/// The shares toward which a request counts.
#[derive(Clone, Copy)]
struct Shares {
    is_rate_limited: bool,
    is_read_only: bool,
}

struct Tier {
    export: Arc<Budget>,
    rate_limited_share: Option<Arc<Budget>>,
    read_only_share: Option<Arc<Budget>>,
    writer_share: Option<WriterShare>,
    pool: Arc<Budget>,
}

struct WriterShare {
    share: Arc<Budget>,
    /// Has one permit, for the export's request that does not count toward `share`.
    exemption: Arc<Budget>,
}

enum Limit<'a> {
    Budget(&'a Arc<Budget>),
    WriterShare(&'a WriterShare),
}

impl Limit<'_> {
    fn try_acquire_bytes(&self, byte_count: u32) -> Option<Permit> {
        match self {
            Self::Budget(budget) => budget.try_acquire_bytes(byte_count),
            Self::WriterShare(WriterShare { share, exemption }) => {
                share.try_acquire_bytes(byte_count).or_else(|| exemption.try_acquire_bytes(1))
            }
        }
    }

    async fn acquire_bytes(&self, byte_count: u32) -> Permit {
        match self {
            Self::Budget(budget) => budget.acquire_bytes(byte_count).await,
            Self::WriterShare(WriterShare { share, exemption }) => tokio::select! {
                biased;
                permit = share.acquire_bytes(byte_count) => permit,
                permit = exemption.acquire_bytes(1) => permit,
            },
        }
    }
}

impl Tier {
    /// In the order of acquisition.
    fn iter_budgets(&self, shares: Shares) -> impl Iterator<Item = Limit<'_>> {
        let rate_limited_share = self.rate_limited_share.as_ref().filter(|_| shares.is_rate_limited);
        let read_only_share = self.read_only_share.as_ref().filter(|_| shares.is_read_only);
        let writer_share = self.writer_share.as_ref().filter(|_| !shares.is_rate_limited && !shares.is_read_only);
        let budgets = std::iter::once(&self.export).chain(rate_limited_share).chain(read_only_share);
        budgets.map(Limit::Budget).chain(writer_share.map(Limit::WriterShare)).chain([Limit::Budget(&self.pool)])
    }

    fn try_reserve_bytes(&self, byte_count: u32, shares: Shares) -> Option<Reservation> {
        let mut permits = [const { None }; 4];
        for (permit, budget) in permits.iter_mut().zip(self.iter_budgets(shares)) {
            *permit = Some(budget.try_acquire_bytes(byte_count)?);
        }
        Some(Reservation { permits, waiting_write_guard: None })
    }

    async fn reserve_bytes(&self, byte_count: u32, shares: Shares) -> Reservation {
        let mut permits = [const { None }; 4];
        for (permit, budget) in permits.iter_mut().zip(self.iter_budgets(shares)) {
            *permit = Some(budget.acquire_bytes(byte_count).await);
        }
        Reservation { permits, waiting_write_guard: None }
    }
}

/// A semaphore of bytes that counts its waiters.
struct Budget {
    semaphore: Semaphore,
    waiter_count: AtomicUsize,
}

struct Permit {
    budget: Arc<Budget>,
    byte_count: u32,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.budget.semaphore.add_permits(self.byte_count as usize);
    }
}

impl Budget {
    fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { semaphore: Semaphore::new(limit_bytes), waiter_count: AtomicUsize::new(0) })
    }

    fn try_acquire_bytes(self: &Arc<Self>, byte_count: u32) -> Option<Permit> {
        self.semaphore.try_acquire_many(byte_count).ok()?.forget();
        Some(Permit { budget: self.clone(), byte_count })
    }

    async fn acquire_bytes(self: &Arc<Self>, byte_count: u32) -> Permit {
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        scopeguard::defer! { self.waiter_count.fetch_sub(1, Ordering::Relaxed); }
        self.semaphore.acquire_many(byte_count).await.expect("the semaphore is never closed").forget();
        Permit { budget: self.clone(), byte_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admit_request_within_its_limits_while_throttled_exports_fill_their_share() {
        let pool = MemoryPool::new(96 << 20);
        let reserve_requests = |key, max_iops, max_bytes_per_second| {
            let memory = pool.get_export_memory(key);
            memory.set_rate_limits(max_iops, max_bytes_per_second);
            std::iter::from_fn(|| memory.try_reserve_bytes(4 << 20)).collect::<Vec<_>>()
        };
        let throttled_reservations = reserve_requests(0, None, Some(100_000));
        assert_eq!(throttled_reservations.len(), 10);
        assert_eq!(reserve_requests(1, None, Some(100_000)).len(), 0);
        assert_eq!(reserve_requests(2, None, Some(10_000_000)).len(), 2);
        assert_eq!(reserve_requests(3, Some(3), None).len(), 3);
        assert_eq!(reserve_requests(4, Some(1_000_000), None).len(), 8);
    }

    #[test]
    fn admit_largest_write_beside_large_requests_behind_throttled_small_ones() {
        let pool = MemoryPool::new(96 << 20);
        let _reservations = [0, 1, 2].map(|key| {
            let memory = pool.get_export_memory(key);
            memory.set_rate_limits(Some(50), None);
            let byte_counts = [[4096; 900].as_slice(), &[1 << 20; 30]].concat();
            Vec::from_iter(byte_counts.into_iter().map_while(|byte_count| memory.try_reserve_bytes(byte_count)))
        });
        assert!(pool.get_export_memory(3).try_reserve_bytes(MAX_PAYLOAD_BYTES).is_some());
    }

    /// Each of `export_count` exports, whose servers are down, gets as many requests of `byte_count` as it can.
    fn fill_pool(export_count: u64, byte_count: u32, is_read_only: bool) -> (MemoryPool, Vec<Reservation>) {
        let pool = MemoryPool::new(384 << 20);
        let reservations = Vec::from_iter((0..export_count).flat_map(|key| {
            let memory = pool.get_export_memory(key);
            memory.set_read_only(is_read_only);
            std::iter::from_fn(move || memory.try_reserve_bytes(byte_count))
        }));
        (pool, reservations)
    }

    fn check_write_beside_unavailable_exports(export_count: u64, byte_count: u32, is_read_only: bool) {
        let (pool, _reservations) = fill_pool(export_count, byte_count, is_read_only);
        let reservation = pool.get_export_memory(export_count).try_reserve_bytes(4 << 20);
        assert!(reservation.is_some(), "the healthy export's write waits");
    }

    #[test]
    fn admit_write_beside_reads_of_unavailable_snapshots() {
        check_write_beside_unavailable_exports(5, MAX_PAYLOAD_BYTES, true);
    }

    #[test]
    fn admit_write_beside_writers_of_unavailable_volumes() {
        for (export_count, byte_count) in [(5, MAX_PAYLOAD_BYTES), (26, 4 << 20), (90, 1 << 20)] {
            check_write_beside_unavailable_exports(export_count, byte_count, false);
        }
    }

    #[test]
    #[should_panic(expected = "the healthy export's write waits")]
    fn admit_write_beside_largest_writes_of_six_unavailable_volumes() {
        check_write_beside_unavailable_exports(6, MAX_PAYLOAD_BYTES, false);
    }

    #[test]
    fn admit_waiting_write_after_previous_one_of_its_export_while_share_is_full() {
        let (pool, _reservations) = fill_pool(4, 4 << 20, false);
        let memory = pool.get_export_memory(4);
        let first_reservation = memory.try_reserve_bytes(4 << 20).unwrap();
        let mut second_reservation = std::pin::pin!(memory.reserve_bytes(4 << 20, true));
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(second_reservation.as_mut().poll(&mut context).is_pending() && first_reservation.has_waiters());
        drop(first_reservation);
        assert!(second_reservation.poll(&mut context).is_ready());
    }

    #[test]
    fn keep_memory_for_a_light_export_while_heavy_ones_fill_the_pool() {
        let pool = MemoryPool::new(128 << 20);
        let reserve = |key, byte_count| pool.get_export_memory(key).try_reserve_bytes(byte_count);
        let mut reservations: Vec<_> = (0..10).filter_map(|key| reserve(key, MAX_PAYLOAD_BYTES)).collect();
        assert_eq!(reservations.len(), 3);
        assert!(reserve(10, 1 << 20).is_some());
        let small_reservations: Vec<_> = (0..10).filter_map(|key| reserve(key, 2 << 20)).collect();
        assert_eq!(small_reservations.len(), 8);
        assert!(reserve(10, 4096).is_some());
        reservations.pop();
        assert!(reserve(10, MAX_PAYLOAD_BYTES).is_some());
    }
}
