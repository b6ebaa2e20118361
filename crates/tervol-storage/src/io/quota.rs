//! Keeps bulk I/O below a disk's quotas, such as those of a control group or a cloud volume.
//!
//! Such a disk is fast until a quota is used up, and then stalls every request, so the size of a transfer protects no guest.
//! See `journal/disk-and-cpu-limits.md`.

mod estimator;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tervol_flow::Pacer;
use tervol_protocol::Timestamp;

use self::estimator::QuotaEstimator;
use crate::disk::Direction;

/// The share of a quota that all transfers together use. The remainder covers the file system's metadata and guests' bursts.
const TOTAL_SHARE: f64 = 0.92;
/// The share of a quota that bulk transfers get even if guests use all of it.
const MIN_BULK_SHARE: f64 = 0.1;
const BURST_DURATION: Duration = Duration::from_millis(10);
/// After a burst of the guests, bulk transfers keep to their minimum share for at most this long.
const MAX_DEBT_DURATION: Duration = Duration::from_millis(200);
/// A bulk transfer that has waited this long precedes all later ones. Otherwise the first to ask starts.
const PRECEDENCE_DELAY: Duration = Duration::from_millis(100);
/// A transfer that waits asks again within this time, because it may no longer be paced.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Applies while an earlier transfer may start but has not asked yet.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum QuotaUnit {
    Bytes,
    Requests,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DiskQuota {
    /// `None` if reads and writes share the quota.
    pub direction: Option<Direction>,
    pub unit: QuotaUnit,
    /// Units per second. It is positive.
    pub rate: u64,
}

impl DiskQuota {
    fn covers_direction(&self, direction: Direction) -> bool {
        self.direction.is_none_or(|own_direction| own_direction == direction)
    }
}

/// The claim of the bulk transfer that has waited longest. It expires if that transfer no longer asks.
#[derive(Clone, Copy)]
struct Precedence {
    arrival_time: Timestamp,
    expiry_time: Timestamp,
}

struct QuotaPacer {
    quota: DiskQuota,
    all_transfers: Pacer,
    bulk_transfers: Pacer,
    precedence: Option<Precedence>,
}

impl QuotaPacer {
    fn new(quota: DiskQuota) -> Self {
        Self {
            quota,
            all_transfers: Pacer::new(BURST_DURATION),
            bulk_transfers: Pacer::new(Duration::ZERO),
            precedence: None,
        }
    }

    /// Returns when a bulk transfer that has waited since `arrival_time` may start.
    fn request_start_time(&mut self, now: Timestamp, arrival_time: Timestamp) -> Timestamp {
        let ready_time = self.all_transfers.get_ready_time().min(self.bulk_transfers.get_ready_time());
        if self.precedence.is_some_and(|other| other.arrival_time < arrival_time && now < other.expiry_time) {
            return ready_time.max(now + MIN_RETRY_DELAY);
        }
        if now - arrival_time >= PRECEDENCE_DELAY {
            self.precedence = Some(Precedence { arrival_time, expiry_time: now + 2 * MAX_RETRY_DELAY });
        }
        ready_time
    }

    fn charge_transfer(&mut self, now: Timestamp, transfer: Transfer, is_bulk: bool) {
        let cost =
            if self.quota.unit == QuotaUnit::Bytes { transfer.byte_count } else { transfer.request_count } as u64;
        self.all_transfers.limit_ready_time(now + MAX_DEBT_DURATION);
        self.all_transfers.charge_cost(now, cost, TOTAL_SHARE * self.quota.rate as f64);
        if is_bulk {
            self.precedence = None;
            self.bulk_transfers.limit_ready_time(now);
            self.bulk_transfers.charge_cost(now, cost, MIN_BULK_SHARE * self.quota.rate as f64);
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub direction: Direction,
    pub byte_count: usize,
    pub request_count: usize,
}

#[derive(Default)]
struct QuotaState {
    known_pacers: Vec<QuotaPacer>,
    /// By `Direction`. They get no latencies if a known quota limits the bytes of their direction.
    estimators: [QuotaEstimator; 2],
}

impl QuotaState {
    fn iter_pacers(&mut self, now: Timestamp, direction: Direction) -> impl Iterator<Item = &mut QuotaPacer> {
        let known_pacers = self.known_pacers.iter_mut().filter(move |pacer| pacer.quota.covers_direction(direction));
        known_pacers.chain(self.estimators[direction as usize].find_pacer(now))
    }

    fn charge_transfer(&mut self, now: Timestamp, transfer: Transfer, is_bulk: bool) {
        self.estimators[transfer.direction as usize].record_bytes(transfer.byte_count);
        self.iter_pacers(now, transfer.direction).for_each(|pacer| pacer.charge_transfer(now, transfer, is_bulk));
    }
}

/// The quotas of one disk. All its stores share them.
#[derive(Clone, Default)]
pub struct DiskQuotas(Arc<Mutex<QuotaState>>);

impl DiskQuotas {
    fn lock_state(&self) -> MutexGuard<'_, QuotaState> {
        self.0.lock().expect("no thread panics while it updates a quota")
    }

    /// Replaces the earlier ones and the estimates.
    pub fn set_known_quotas(&self, quotas: &[DiskQuota]) {
        let known_pacers = quotas.iter().copied().map(QuotaPacer::new).collect();
        *self.lock_state() = QuotaState { known_pacers, ..QuotaState::default() };
    }

    /// Counts a transfer that does not wait.
    pub(super) fn record_transfer(&self, now: Timestamp, transfer: Transfer) {
        self.lock_state().charge_transfer(now, transfer, false);
    }

    /// Counts `transfer`, which first asked at `arrival_time`, if it may start. Otherwise returns when to ask again.
    pub(super) fn request_bulk_transfer(
        &self,
        now: Timestamp,
        arrival_time: Timestamp,
        transfer: Transfer,
    ) -> Result<(), Timestamp> {
        let mut state = self.lock_state();
        let start_time =
            state.iter_pacers(now, transfer.direction).map(|pacer| pacer.request_start_time(now, arrival_time)).max();
        if let Some(start_time) = start_time.filter(|start_time| *start_time > now) {
            return Err(start_time.min(now + MAX_RETRY_DELAY));
        }
        state.charge_transfer(now, transfer, true);
        Ok(())
    }

    /// The transfer has completed `now`.
    pub(super) fn record_bulk_latency(&self, now: Timestamp, direction: Direction, latency: Duration) {
        let mut state = self.lock_state();
        let is_known =
            |QuotaPacer { quota, .. }: &QuotaPacer| quota.unit == QuotaUnit::Bytes && quota.covers_direction(direction);
        if !state.known_pacers.iter().any(is_known) {
            state.estimators[direction as usize].record_bulk_latency(now, latency);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER_BYTES: usize = 250_000;
    const BULK_READ: Transfer = Transfer { direction: Direction::Read, byte_count: TRANSFER_BYTES, request_count: 1 };
    const SERVICE_TIME: Duration = Duration::from_micros(250);
    const PERIOD_MS: u64 = 100;

    /// Returns the MB/s of a minute of transfers, and the share of the time in stalls. `is_stalled` receives the bytes and the
    /// milliseconds of the current period, and a stall lasts until the next one.
    fn run_transfers(known_quotas: &[DiskQuota], is_stalled: impl Fn(usize, u64) -> bool) -> (f64, f64) {
        let quotas = DiskQuotas::default();
        quotas.set_known_quotas(known_quotas);
        let mut now = Timestamp::default();
        let mut period_bytes = [0; 602];
        let mut stall_duration = Duration::ZERO;
        while now.0.as_secs() < 60 {
            while let Err(retry_time) = quotas.request_bulk_transfer(now, now, BULK_READ) {
                now = retry_time;
            }
            let start_time = now;
            let milliseconds = start_time.0.as_millis() as u64;
            let mut period = milliseconds / PERIOD_MS;
            now = start_time;
            if is_stalled(period_bytes[period as usize], milliseconds % PERIOD_MS) {
                period += 1;
                now = Timestamp(Duration::from_millis(period * PERIOD_MS));
                stall_duration += now - start_time;
            }
            period_bytes[period as usize] += TRANSFER_BYTES;
            now = now + SERVICE_TIME;
            quotas.record_bulk_latency(now, Direction::Read, now - start_time);
        }
        (period_bytes.iter().sum::<usize>() as f64 / 60e6, stall_duration.div_duration_f64(now.0))
    }

    #[test]
    fn stay_below_a_quota() {
        for quota_mb in [30, 200, 800] {
            let (rate_mb, stall_share) = run_transfers(&[], |period_bytes, _| period_bytes >= quota_mb * 100_000);
            assert!(rate_mb > 0.8 * quota_mb as f64, "quota_mb={quota_mb} rate_mb={rate_mb}");
            assert!(stall_share < 0.015, "quota_mb={quota_mb} stall_share={stall_share}");
        }
    }

    #[test]
    fn never_stall_on_a_known_quota() {
        for quota_mb in [30, 200, 800] {
            let quota = DiskQuota {
                direction: Some(Direction::Read),
                unit: QuotaUnit::Bytes,
                rate: quota_mb as u64 * 1_000_000,
            };
            let (rate_mb, stall_share) = run_transfers(&[quota], |period_bytes, _| period_bytes >= quota_mb * 100_000);
            assert!(rate_mb > 0.9 * quota_mb as f64, "quota_mb={quota_mb} rate_mb={rate_mb}");
            assert_eq!(stall_share, 0.0, "quota_mb={quota_mb}");
        }
    }

    #[test]
    fn give_bulk_reads_what_guest_writes_leave_or_the_minimum_share() {
        for (direction, write_interval_ms, expected_rate) in
            [(None, 5, 260), (None, 1, 50), (Some(Direction::Read), 1, 460), (Some(Direction::Write), 1, 1000)]
        {
            let quotas = DiskQuotas::default();
            quotas.set_known_quotas(&[DiskQuota { direction, unit: QuotaUnit::Requests, rate: 500 }]);
            let is_read_started = |milliseconds: &u64| {
                let now = Timestamp(Duration::from_millis(*milliseconds));
                if milliseconds.is_multiple_of(write_interval_ms) {
                    quotas.record_transfer(now, Transfer { direction: Direction::Write, ..BULK_READ });
                }
                quotas.request_bulk_transfer(now, now, BULK_READ).is_ok()
            };
            let rate = (0..10_000).filter(is_read_started).count() / 10;
            assert!(rate.abs_diff(expected_rate) <= 2, "rate={rate} expected_rate={expected_rate}");
        }
    }

    #[test]
    fn alternate_between_bulk_transfers_although_one_always_asks_first() {
        let quotas = DiskQuotas::default();
        quotas.set_known_quotas(&[DiskQuota { direction: None, unit: QuotaUnit::Bytes, rate: 4_000_000 }]);
        let mut arrival_times = [Timestamp::default(); 2];
        for now in (0..10_000).map(|milliseconds| Timestamp(Duration::from_millis(milliseconds))) {
            for arrival_time in &mut arrival_times {
                let wait_duration = now - *arrival_time;
                assert!(wait_duration < Duration::from_millis(300), "wait_duration={wait_duration:?}");
                if quotas.request_bulk_transfer(now, *arrival_time, BULK_READ).is_ok() {
                    *arrival_time = now;
                }
            }
        }
    }

    #[test]
    fn stop_pacing_one_second_after_isolated_stalls() {
        let (quotas, mut now) = (DiskQuotas::default(), Timestamp::default());
        let stall_duration = Duration::from_millis(150);
        for latency in [SERVICE_TIME, stall_duration, stall_duration, stall_duration] {
            quotas.record_transfer(now, BULK_READ);
            now = now + latency;
            quotas.record_bulk_latency(now, Direction::Read, latency);
        }
        let is_paced = |now| (0..10).any(|_| quotas.request_bulk_transfer(now, now, BULK_READ).is_err());
        assert!(is_paced(now));
        assert!(!is_paced(now + Duration::from_secs(1)));
    }

    #[test]
    fn keep_the_rate_on_a_machine_that_pauses() {
        let (rate_mb, _) = run_transfers(&[], |_, milliseconds| milliseconds >= 80);
        assert!(rate_mb > 780.0, "rate_mb={rate_mb}");
    }
}
