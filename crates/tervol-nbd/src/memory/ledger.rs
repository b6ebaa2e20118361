//! Decides which request gets memory, without I/O or locks.
//!
//! Each account may always hold `minimum_bytes`. What it holds beyond that is its *excess*, and comes from `capacity_bytes`.
//! A request for excess is admitted if it leaves [`Ledger::compute_headroom`] free, which grows with the account's excess. So:
//!
//! - An account's excess is at most a quarter of the capacity plus one request.
//! - Accounts that never release their memory leave room for every request of half the size of theirs, up to 8 MiB.
//!
//! The rule needs no knowledge of why an account keeps its memory. `journal/memory-shares.md` has the alternatives.

use std::collections::{BTreeSet, VecDeque};
use std::task::Waker;

use slab::Slab;

use super::MAX_PAYLOAD_BYTES;

/// The minimums of this many accounts, two for each of 1,024 exports, add up to a third of the capacity.
const MINIMUM_DIVISOR: usize = 3 * 2048;
/// A request leaves its own size free, up to this limit.
const MAX_REQUEST_HEADROOM_BYTES: usize = MAX_PAYLOAD_BYTES as usize / 2;
/// While less than half of the capacity is free, an account's excess is limited to the free bytes divided by this.
const SCARCITY_DIVISOR: usize = 64;
/// The segments of stopped clients may take the capacity divided by this, in addition to the capacity.
const RETENTION_DIVISOR: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    Account(usize),
    /// One request beyond the capacity. It keeps a stream of smaller requests from starving a large one.
    Overdraft,
    /// The partly sent segment of a stopped client. No request waits for this memory.
    Retention,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Grant {
    source: Source,
    byte_count: usize,
}

impl Grant {
    pub fn is_retention(self) -> bool {
        self.source == Source::Retention
    }
}

#[derive(Default)]
struct Account {
    held_bytes: usize,
    /// Keys of [`Ledger::waiters`], oldest first.
    queue: VecDeque<usize>,
    /// The oldest and the newest waiter take turns. So none starves, and a backlog of stopped clients does not delay a later client.
    is_newest_next: bool,
    /// Its entries in [`Ledger::accounts_by_need`] and [`Ledger::blocked_accounts`].
    need_entry: Option<(usize, u64, usize)>,
    blocked_entry: Option<(u64, usize)>,
}

struct Waiter {
    account_key: usize,
    byte_count: usize,
    /// [`Ledger::granted_bytes`] at its arrival.
    arrival_position: u64,
    waker: Option<Waker>,
    grant: Option<Grant>,
}

#[derive(Default)]
pub(super) struct Ledger {
    capacity_bytes: usize,
    minimum_bytes: usize,
    /// The sum of all accounts' excess.
    excess_bytes: usize,
    /// The sum of all excess that was ever granted.
    granted_bytes: u64,
    retained_bytes: usize,
    is_overdrawn: bool,
    accounts: Slab<Account>,
    waiters: Slab<Waiter>,
    /// For each account with waiters: the free bytes that its next one needs, the arrival of its oldest one, and its key.
    accounts_by_need: BTreeSet<(usize, u64, usize)>,
    /// Those without excess, which only other accounts can unblock, by the arrival of their oldest waiter.
    blocked_accounts: BTreeSet<(u64, usize)>,
    /// Those of the waiters that have been granted their memory. The caller wakes them.
    pub wakers: Vec<Waker>,
}

impl Ledger {
    pub fn new(capacity_bytes: usize) -> Self {
        assert!(
            capacity_bytes >= MAX_PAYLOAD_BYTES as usize + MAX_REQUEST_HEADROOM_BYTES,
            "capacity_bytes={capacity_bytes} does not fit the largest request"
        );
        Self { capacity_bytes, minimum_bytes: capacity_bytes / MINIMUM_DIVISOR, ..Self::default() }
    }

    pub fn open_account(&mut self) -> usize {
        self.accounts.insert(Account::default())
    }

    /// The account must have no grant and no waiter.
    pub fn close_account(&mut self, account_key: usize) {
        self.accounts.remove(account_key);
    }

    fn get_free_bytes(&self) -> usize {
        self.capacity_bytes.saturating_sub(self.excess_bytes)
    }

    fn get_excess_bytes(&self, account_key: usize) -> usize {
        self.accounts[account_key].held_bytes.saturating_sub(self.minimum_bytes)
    }

    /// Returns what must stay free after an account with `excess_bytes` has received `byte_count` more.
    fn compute_headroom(&self, excess_bytes: usize, byte_count: usize) -> usize {
        let account_headroom = (SCARCITY_DIVISOR * excess_bytes).min(self.capacity_bytes / 2 + excess_bytes);
        account_headroom + byte_count.min(MAX_REQUEST_HEADROOM_BYTES)
    }

    /// Returns the free bytes that the request needs, which are zero within the account's minimum.
    fn compute_need(&self, account_key: usize, byte_count: usize) -> usize {
        if self.accounts[account_key].held_bytes + byte_count <= self.minimum_bytes {
            return 0;
        }
        byte_count + self.compute_headroom(self.get_excess_bytes(account_key), byte_count)
    }

    /// Overtakes the account's waiters only within its minimum.
    pub fn try_reserve_bytes(&mut self, account_key: usize, byte_count: usize) -> Option<Grant> {
        let need_bytes = self.compute_need(account_key, byte_count);
        let is_admitted =
            need_bytes == 0 || need_bytes <= self.get_free_bytes() && self.accounts[account_key].queue.is_empty();
        is_admitted.then(|| self.force_reservation(account_key, byte_count))
    }

    pub fn force_reservation(&mut self, account_key: usize, byte_count: usize) -> Grant {
        let previous_excess_bytes = self.get_excess_bytes(account_key);
        self.accounts[account_key].held_bytes += byte_count;
        let added_bytes = self.get_excess_bytes(account_key) - previous_excess_bytes;
        self.excess_bytes += added_bytes;
        self.granted_bytes += added_bytes as u64;
        self.reindex_account(account_key);
        Grant { source: Source::Account(account_key), byte_count }
    }

    pub fn try_retain_bytes(&mut self, byte_count: usize) -> Option<Grant> {
        if self.retained_bytes + byte_count > self.capacity_bytes / RETENTION_DIVISOR {
            return None;
        }
        self.retained_bytes += byte_count;
        Some(Grant { source: Source::Retention, byte_count })
    }

    pub fn release_grant(&mut self, grant: Grant) {
        match grant.source {
            Source::Account(account_key) => {
                self.excess_bytes -= self.get_excess_bytes(account_key);
                self.accounts[account_key].held_bytes -= grant.byte_count;
                self.excess_bytes += self.get_excess_bytes(account_key);
                self.reindex_account(account_key);
            }
            Source::Overdraft => self.is_overdrawn = false,
            Source::Retention => self.retained_bytes -= grant.byte_count,
        }
        self.admit_waiters();
    }

    /// Returns whether the release of `grant` helps a waiter of its account, or one that has no excess.
    pub fn is_grant_awaited(&self, grant: Grant) -> bool {
        let has_blocked_accounts = !self.blocked_accounts.is_empty();
        match grant.source {
            Source::Account(key) => {
                !self.accounts[key].queue.is_empty() || has_blocked_accounts && self.get_excess_bytes(key) > 0
            }
            Source::Overdraft => has_blocked_accounts,
            Source::Retention => false,
        }
    }

    /// Returns the waiter's key, for [`Self::poll_waiter`] and one call of [`Self::remove_waiter`].
    pub fn add_waiter(&mut self, account_key: usize, byte_count: usize) -> usize {
        let waiter = Waiter { account_key, byte_count, arrival_position: self.granted_bytes, waker: None, grant: None };
        let waiter_key = self.waiters.insert(waiter);
        self.accounts[account_key].queue.push_back(waiter_key);
        self.reindex_account(account_key);
        self.admit_waiters();
        waiter_key
    }

    pub fn poll_waiter(&mut self, waiter_key: usize, waker: &Waker) -> Option<Grant> {
        let waiter = &mut self.waiters[waiter_key];
        waiter.waker = Some(waker.clone());
        waiter.grant.take()
    }

    /// Releases a grant that [`Self::poll_waiter`] has not returned.
    pub fn remove_waiter(&mut self, waiter_key: usize) {
        let Waiter { account_key, grant, .. } = self.waiters.remove(waiter_key);
        self.accounts[account_key].queue.retain(|key| *key != waiter_key);
        self.reindex_account(account_key);
        match grant {
            Some(grant) => self.release_grant(grant),
            None => self.admit_waiters(),
        }
    }

    /// Must follow each change of the account's `held_bytes` or `queue`.
    fn reindex_account(&mut self, account_key: usize) {
        let account = &mut self.accounts[account_key];
        if let Some(entry) = account.need_entry.take() {
            self.accounts_by_need.remove(&entry);
        }
        if let Some(entry) = account.blocked_entry.take() {
            self.blocked_accounts.remove(&entry);
        }
        let Some((&oldest_key, &newest_key)) = account.queue.front().zip(account.queue.back()) else { return };
        let byte_count = self.waiters[if account.is_newest_next { newest_key } else { oldest_key }].byte_count;
        let arrival_position = self.waiters[oldest_key].arrival_position;
        let need_entry = (self.compute_need(account_key, byte_count), arrival_position, account_key);
        let blocked_entry = (self.get_excess_bytes(account_key) == 0).then_some((arrival_position, account_key));
        self.accounts_by_need.insert(need_entry);
        self.blocked_accounts.extend(blocked_entry);
        let account = &mut self.accounts[account_key];
        (account.need_entry, account.blocked_entry) = (Some(need_entry), blocked_entry);
    }

    /// Admits the least need first, so memory goes to the accounts that have the least.
    fn admit_waiters(&mut self) {
        while let Some(&(need_bytes, _, account_key)) = self.accounts_by_need.first()
            && need_bytes <= self.get_free_bytes()
        {
            self.admit_next_waiter(account_key, |ledger, byte_count| ledger.force_reservation(account_key, byte_count));
        }
        if let Some(&(arrival_position, account_key)) = self.blocked_accounts.first()
            && !self.is_overdrawn
            && self.granted_bytes - arrival_position >= self.capacity_bytes as u64
        {
            self.is_overdrawn = true;
            self.admit_next_waiter(account_key, |_, byte_count| Grant { source: Source::Overdraft, byte_count });
            // The account's next waiter may need less.
            self.admit_waiters();
        }
    }

    fn admit_next_waiter(&mut self, account_key: usize, create_grant: impl FnOnce(&mut Self, usize) -> Grant) {
        let account = &mut self.accounts[account_key];
        let waiter_key = if account.is_newest_next { account.queue.pop_back() } else { account.queue.pop_front() };
        let waiter_key = waiter_key.expect("an indexed account has a waiter");
        account.is_newest_next = !account.is_newest_next;
        let grant = create_grant(self, self.waiters[waiter_key].byte_count);
        let waiter = &mut self.waiters[waiter_key];
        waiter.grant = Some(grant);
        self.wakers.extend(waiter.waker.take());
        self.reindex_account(account_key);
    }
}

#[cfg(test)]
mod tests;
