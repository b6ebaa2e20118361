//! Bounds the memory of the requests of all connections. Each export has one account in the [`Ledger`] for each [`Direction`].

mod ledger;

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Poll, Waker};

use bytes::Bytes;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};

use self::ledger::{Grant, Ledger};

/// Limit on the length of one read or write.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;
/// A connection's only request needs no reservation up to this size, so no other client of its export can block it.
pub(crate) const UNRESERVED_BYTES: u32 = 16 << 10;

/// `is_idle` means that the connection has no unanswered request.
pub fn needs_reservation(byte_count: u32, is_idle: bool) -> bool {
    byte_count > if is_idle { UNRESERVED_BYTES } else { 0 }
}

/// Reads and writes have separate accounts, so a backlog of one does not delay the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Reads and status queries, whose memory is that of their replies.
    Read,
    /// Mutations.
    Write,
}

struct SharedLedger {
    ledger: Mutex<Ledger>,
    wait_count: AtomicU64,
}

impl SharedLedger {
    fn update_ledger<T>(&self, update: impl FnOnce(&mut Ledger) -> T) -> T {
        let mut ledger = self.ledger.lock().expect("no holder of the lock panics");
        let result = update(&mut ledger);
        let wakers = std::mem::take(&mut ledger.wakers);
        drop(ledger);
        wakers.into_iter().for_each(Waker::wake);
        result
    }
}

pub struct MemoryPool {
    shared: Arc<SharedLedger>,
    exports: Mutex<HashMap<u64, Weak<ExportMemory>>>,
}

impl MemoryPool {
    pub fn new(capacity_bytes: usize) -> Self {
        let shared = SharedLedger { ledger: Mutex::new(Ledger::new(capacity_bytes)), wait_count: AtomicU64::new(0) };
        Self { shared: Arc::new(shared), exports: Mutex::default() }
    }

    /// Returns the memory that all connections to the exports with this `key` share.
    pub fn get_export_memory(&self, key: u64) -> Arc<ExportMemory> {
        let mut exports = self.exports.lock().expect("no holder of the lock panics");
        if let Some(memory) = exports.get(&key).and_then(Weak::upgrade) {
            return memory;
        }
        let memory = Arc::new(ExportMemory {
            shared: self.shared.clone(),
            account_keys: self.shared.update_ledger(|ledger| [ledger.open_account(), ledger.open_account()]),
            waiting_writes: Arc::default(),
        });
        exports.retain(|_, memory| memory.strong_count() > 0);
        exports.insert(key, Arc::downgrade(&memory));
        memory
    }

    /// Returns how often a request has found no memory.
    pub fn get_wait_count(&self) -> u64 {
        self.shared.wait_count.load(Ordering::Relaxed)
    }
}

pub struct ExportMemory {
    shared: Arc<SharedLedger>,
    /// Indexed by [`Direction`].
    account_keys: [usize; 2],
    /// Each write that waits in `reserve_bytes` holds a read guard until it has its payload and starts.
    waiting_writes: Arc<RwLock<()>>,
}

impl Drop for ExportMemory {
    fn drop(&mut self) {
        self.shared.update_ledger(|ledger| self.account_keys.into_iter().for_each(|key| ledger.close_account(key)));
    }
}

impl ExportMemory {
    /// Returns how often a request of any export has found no memory.
    pub(crate) fn get_wait_count(&self) -> u64 {
        self.shared.wait_count.load(Ordering::Relaxed)
    }

    fn build_reservation(self: &Arc<Self>, grant: Grant) -> Reservation {
        Reservation { memory: self.clone(), grant, waiting_write_guard: None }
    }

    pub fn try_reserve_bytes(self: &Arc<Self>, direction: Direction, byte_count: u32) -> Option<Reservation> {
        let account_key = self.account_keys[direction as usize];
        let grant = self.shared.update_ledger(|ledger| ledger.try_reserve_bytes(account_key, byte_count as usize));
        if grant.is_none() {
            self.shared.wait_count.fetch_add(1, Ordering::Relaxed);
        }
        grant.map(|grant| self.build_reservation(grant))
    }

    /// For a write that an earlier process has admitted. Its payload exists even if this process has less memory.
    pub(crate) fn force_write_reservation(self: &Arc<Self>, byte_count: u32) -> Reservation {
        let account_key = self.account_keys[Direction::Write as usize];
        let grant = self.shared.update_ledger(|ledger| ledger.force_reservation(account_key, byte_count as usize));
        self.build_reservation(grant)
    }

    /// Reserves memory that a stopped client may keep for any time.
    pub(crate) fn try_retain_bytes(self: &Arc<Self>, byte_count: usize) -> Option<Reservation> {
        let grant = self.shared.update_ledger(|ledger| ledger.try_retain_bytes(byte_count))?;
        Some(self.build_reservation(grant))
    }

    /// If `delays_new_connections` is set, [`Self::wait_for_earlier_writes`] waits for this request.
    pub async fn reserve_bytes(
        self: Arc<Self>,
        direction: Direction,
        byte_count: u32,
        delays_new_connections: bool,
    ) -> Reservation {
        let guard = if delays_new_connections { Some(self.waiting_writes.clone().read_owned().await) } else { None };
        let account_key = self.account_keys[direction as usize];
        let waiter_key = self.shared.update_ledger(|ledger| ledger.add_waiter(account_key, byte_count as usize));
        scopeguard::defer! { self.shared.update_ledger(|ledger| ledger.remove_waiter(waiter_key)); }
        let grant = poll_fn(|context| {
            let grant = self.shared.update_ledger(|ledger| ledger.poll_waiter(waiter_key, context.waker()));
            grant.map_or(Poll::Pending, Poll::Ready)
        });
        let mut reservation = self.build_reservation(grant.await);
        reservation.waiting_write_guard = guard;
        reservation
    }

    /// A new connection waits for this, so that a waiting write of a dead client cannot overwrite its successor's data.
    pub async fn wait_for_earlier_writes(&self) {
        drop(self.waiting_writes.write().await);
    }
}

/// Dropping it returns the memory.
pub struct Reservation {
    memory: Arc<ExportMemory>,
    grant: Grant,
    waiting_write_guard: Option<OwnedRwLockReadGuard<()>>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.shared.update_ledger(|ledger| ledger.release_grant(self.grant));
    }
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

    pub(crate) fn is_retention(&self) -> bool {
        self.grant.is_retention()
    }

    /// Returns whether a request waits for this memory, or a new connection for this write.
    pub fn has_waiters(&self) -> bool {
        // The lock is fair, so it refuses a reader while a writer waits.
        let is_lock_awaited = |guard| OwnedRwLockReadGuard::rwlock(guard).try_read().is_err();
        self.memory.shared.update_ledger(|ledger| ledger.is_grant_awaited(self.grant))
            || self.waiting_write_guard.as_ref().is_some_and(is_lock_awaited)
    }
}
