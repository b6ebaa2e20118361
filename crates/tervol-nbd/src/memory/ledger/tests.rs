use rand::prelude::*;

use super::*;

const MIB: usize = 1 << 20;
const MAX_REQUEST_BYTES: usize = MAX_PAYLOAD_BYTES as usize;
/// Those of the default and the least `memory_limit`.
const CAPACITIES: [usize; 2] = [384 * MIB, 96 * MIB];

/// Opens an account that gets as many requests of `byte_count` as it can, and never releases them. Returns their count.
fn fill_account(ledger: &mut Ledger, byte_count: usize) -> usize {
    let account_key = ledger.open_account();
    std::iter::from_fn(|| ledger.try_reserve_bytes(account_key, byte_count)).count()
}

/// Returns how many requests of `healthy_bytes` a further account gets.
fn fill_beside_unavailable_volumes(volume_count: usize, unavailable_bytes: usize, healthy_bytes: usize) -> usize {
    let mut ledger = Ledger::new(CAPACITIES[0]);
    (0..volume_count).for_each(|_| _ = fill_account(&mut ledger, unavailable_bytes));
    fill_account(&mut ledger, healthy_bytes)
}

#[test]
fn admit_write_beside_largest_writes_of_six_unavailable_volumes() {
    assert!(fill_beside_unavailable_volumes(6, MAX_REQUEST_BYTES, 4 * MIB) > 0);
    assert!(fill_beside_unavailable_volumes(6, MAX_REQUEST_BYTES, MAX_REQUEST_BYTES) > 0);
    assert!(fill_beside_unavailable_volumes(6, MAX_REQUEST_BYTES, 8192) >= 128);
}

#[test]
fn admit_write_beside_writers_of_unavailable_volumes() {
    for (volume_count, byte_count) in [(1000, MAX_REQUEST_BYTES), (1000, 8 * MIB), (45, 4 * MIB), (95, MIB)] {
        assert!(fill_beside_unavailable_volumes(volume_count, byte_count, 4 * MIB) > 0, "byte_count={byte_count}");
    }
    assert!(fill_beside_unavailable_volumes(1000, 2 * MIB, MIB) > 0);
    assert!(fill_beside_unavailable_volumes(1000, MIB, MIB / 2) > 0);
    assert!(fill_beside_unavailable_volumes(1000, 4096, 8192) >= 8);
}

/// A payload that the gateway has received cannot be evicted.
#[test]
#[should_panic(expected = "the healthy volume's write waits")]
fn admit_write_beside_equal_writes_of_hundred_unavailable_volumes() {
    assert!(fill_beside_unavailable_volumes(100, 4 * MIB, 4 * MIB) > 0, "the healthy volume's write waits");
}

#[test]
fn admit_largest_write_beside_three_throttled_volumes_with_least_memory() {
    let mut ledger = Ledger::new(CAPACITIES[1]);
    (0..3).for_each(|_| _ = fill_account(&mut ledger, MIB));
    assert_eq!(fill_account(&mut ledger, MAX_REQUEST_BYTES), 1);
}

#[test]
fn give_single_volume_the_limits_of_two_connections() {
    for byte_count in [4096, MIB, MAX_REQUEST_BYTES] {
        assert!(fill_beside_unavailable_volumes(0, 0, byte_count) * byte_count >= 66 * MIB, "byte_count={byte_count}");
    }
}

/// Each of `byte_counts` is an account that always has a waiter. The oldest grant completes in each step.
/// Returns the bytes that each account has completed.
fn run_closed_loop(byte_counts: &[usize], step_count: usize) -> Vec<usize> {
    let mut ledger = Ledger::new(CAPACITIES[0]);
    let mut waiter_keys = Vec::from_iter(byte_counts.iter().map(|&byte_count| {
        let account_key = ledger.open_account();
        ledger.add_waiter(account_key, byte_count)
    }));
    let (mut grants, mut completed_bytes) = (VecDeque::new(), vec![0; byte_counts.len()]);
    for _ in 0..step_count {
        for (account_key, waiter_key) in waiter_keys.iter_mut().enumerate() {
            if let Some(grant) = ledger.waiters[*waiter_key].grant.take() {
                ledger.remove_waiter(*waiter_key);
                grants.push_back((account_key, grant));
                *waiter_key = ledger.add_waiter(account_key, byte_counts[account_key]);
            }
        }
        let (account_key, grant) = grants.pop_front().expect("no request has memory");
        completed_bytes[account_key] += grant.byte_count;
        ledger.release_grant(grant);
    }
    completed_bytes
}

#[test]
fn serve_thousand_busy_volumes_equally_and_starve_no_large_request() {
    let completed_bytes = run_closed_loop(&[[MIB; 1000].as_slice(), &[MAX_REQUEST_BYTES]].concat(), 10_000);
    assert!(completed_bytes[..1000].iter().all(|bytes| (8 * MIB..=12 * MIB).contains(bytes)), "{completed_bytes:?}");
    assert!(completed_bytes[1000] > 2 * MAX_REQUEST_BYTES, "large_bytes={}", completed_bytes[1000]);
}

#[test]
fn admit_oldest_and_newest_waiter_in_turn() {
    let mut ledger = Ledger::new(CAPACITIES[1]);
    let account_key = ledger.open_account();
    let mut grant = ledger.try_reserve_bytes(account_key, MAX_REQUEST_BYTES).unwrap();
    let waiter_keys = [(); 5].map(|()| ledger.add_waiter(account_key, MAX_REQUEST_BYTES));
    for index in [0, 4, 1, 3, 2] {
        assert!(ledger.is_grant_awaited(grant));
        ledger.release_grant(grant);
        grant = ledger.poll_waiter(waiter_keys[index], Waker::noop()).unwrap();
    }
    assert!(!ledger.is_grant_awaited(grant));
}

fn check_bounds(ledger: &Ledger, grants: &[Grant], min_request_bytes: usize) {
    let mut held_bytes = vec![0; ledger.accounts.len()];
    let (mut overdraft_count, mut retained_bytes) = (0, 0);
    for grant in grants.iter().chain(ledger.waiters.iter().flat_map(|(_, waiter)| &waiter.grant)) {
        match grant.source {
            Source::Account(key) => held_bytes[key] += grant.byte_count,
            Source::Overdraft => overdraft_count += 1,
            Source::Retention => retained_bytes += grant.byte_count,
        }
    }
    let excesses = Vec::from_iter(held_bytes.iter().map(|bytes| bytes.saturating_sub(ledger.minimum_bytes)));
    assert!(excesses.iter().all(|bytes| *bytes <= ledger.capacity_bytes / 4 + MAX_REQUEST_BYTES));
    let free_bytes = ledger.capacity_bytes.checked_sub(excesses.iter().sum()).expect("the capacity is exceeded");
    assert!(free_bytes >= min_request_bytes.min(MAX_REQUEST_HEADROOM_BYTES));
    assert_eq!(free_bytes, ledger.get_free_bytes());
    assert!(overdraft_count <= 1 && retained_bytes <= ledger.capacity_bytes / RETENTION_DIVISOR);
    for (key, account) in ledger.accounts.iter().filter(|(_, account)| !account.queue.is_empty()) {
        let next_key = account.queue[if account.is_newest_next { account.queue.len() - 1 } else { 0 }];
        assert!(ledger.compute_need(key, ledger.waiters[next_key].byte_count) > free_bytes, "a waiter fits");
    }
}

#[test]
fn keep_bounds_in_random_histories() {
    for seed in 0..200 {
        println!("seed={seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut ledger = Ledger::new(*CAPACITIES.choose(random).unwrap());
        let idle_key = ledger.open_account();
        let account_keys = Vec::from_iter((0..random.random_range(1..60)).map(|_| ledger.open_account()));
        let min_request_bytes: usize = 1 << random.random_range(12..=25);
        let release_weight = random.random_range(1..8);
        let (mut grants, mut waiter_keys) = (Vec::new(), Vec::new());
        for _ in 0..1000 {
            let account_key = *account_keys.choose(random).unwrap();
            let max_request_bytes = 1 << random.random_range(min_request_bytes.ilog2()..=25);
            let byte_count = random.random_range(min_request_bytes..=max_request_bytes);
            match random.random_range(0..7 + release_weight) {
                0..3 => grants.extend(ledger.try_reserve_bytes(account_key, byte_count)),
                3..5 => waiter_keys.push(ledger.add_waiter(account_key, byte_count)),
                5 => grants.extend(ledger.try_retain_bytes(byte_count.min(MIB))),
                6 if !waiter_keys.is_empty() => {
                    let waiter_key = waiter_keys.swap_remove(random.random_range(0..waiter_keys.len()));
                    grants.extend(random.random_bool(0.8).then(|| ledger.waiters[waiter_key].grant.take()).flatten());
                    ledger.remove_waiter(waiter_key);
                }
                _ if grants.is_empty() => {}
                _ => ledger.release_grant(grants.swap_remove(random.random_range(0..grants.len()))),
            }
            check_bounds(&ledger, &grants, min_request_bytes);
            for byte_count in [ledger.minimum_bytes, min_request_bytes.min(MAX_REQUEST_HEADROOM_BYTES) / 2] {
                let grant = ledger.try_reserve_bytes(idle_key, byte_count).expect("a guaranteed request waits");
                ledger.release_grant(grant);
            }
        }
        // Every waiter is admitted once all memory is released.
        while !grants.is_empty() || !waiter_keys.is_empty() {
            grants.drain(..).for_each(|grant| ledger.release_grant(grant));
            waiter_keys.retain(|&key| {
                let Some(grant) = ledger.poll_waiter(key, Waker::noop()) else { return true };
                grants.push(grant);
                ledger.remove_waiter(key);
                false
            });
            assert!(waiter_keys.is_empty() || !grants.is_empty(), "a waiter is stuck");
        }
        assert_eq!((ledger.excess_bytes, ledger.retained_bytes, ledger.is_overdrawn), (0, 0, false));
        assert!(ledger.accounts_by_need.is_empty() && ledger.blocked_accounts.is_empty());
    }
}
