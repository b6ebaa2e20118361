//! The rate controller against a model of a FIFO link.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tervol_flow::{RateController, RateLimit, Saturation};
use tervol_protocol::Timestamp;

const STEP_SECONDS: f64 = 1e-4;
const BASE_DELAY_SECONDS: f64 = 0.0005;
/// The queue that a base lane's window allows.
const WINDOW_SECONDS: f64 = 0.0023;

struct LinkModel {
    controller: RateController<1>,
    random: StdRng,
    now: Timestamp,
    bytes_per_second: f64,
    queued_bytes: f64,
    /// The greatest delay that has no cause in the link.
    noise_seconds: f64,
}

/// Shares of the link's capacity and of the time.
#[derive(Debug)]
struct Shares {
    bulk: f64,
    queued: f64,
}

impl LinkModel {
    fn new(bytes_per_second: f64, noise_seconds: f64) -> Self {
        let controller = RateController::new(
            std::array::from_fn(|_| RateLimit::new(1e6, Duration::from_millis(1))),
            Saturation::STANDING_QUEUE,
        );
        let random = StdRng::seed_from_u64(1);
        Self { controller, random, now: Timestamp::default(), bytes_per_second, queued_bytes: 0.0, noise_seconds }
    }

    fn run_load(&mut self, seconds: f64, guest_share: f64, has_bulk: bool) -> Shares {
        let step_bytes = self.bytes_per_second * STEP_SECONDS;
        let mut shares = Shares { bulk: 0.0, queued: 0.0 };
        for _ in 0..(seconds / STEP_SECONDS) as u64 {
            self.now = self.now + Duration::from_secs_f64(STEP_SECONDS);
            self.queued_bytes = (self.queued_bytes - step_bytes).max(0.0);
            let queue_seconds = self.queued_bytes / self.bytes_per_second;
            let limit = &mut self.controller.limits[0];
            if queue_seconds < 0.05 {
                self.queued_bytes += guest_share * step_bytes;
                limit.record_other_transfer(self.now, (guest_share * step_bytes) as u64);
            }
            while has_bulk
                && self.queued_bytes < WINDOW_SECONDS * self.bytes_per_second
                && limit.request_start(self.now) <= self.now
            {
                self.queued_bytes += step_bytes;
                limit.record_bulk_transfer(self.now, step_bytes as u64);
                shares.bulk += STEP_SECONDS / seconds;
            }
            if queue_seconds > 2.0 * BASE_DELAY_SECONDS {
                shares.queued += STEP_SECONDS / seconds;
            }
            let delay = BASE_DELAY_SECONDS + queue_seconds + self.noise_seconds * self.random.random::<f64>();
            self.controller.record_delay(Duration::from_secs_f64(delay));
            self.controller.update_limits(self.now);
        }
        shares
    }
}

#[test]
fn use_most_spare_capacity_without_a_standing_queue() {
    for bytes_per_second in [25e6, 125e6, 1250e6] {
        for guest_share in [0.05, 0.4, 0.8] {
            let mut link = LinkModel::new(bytes_per_second, 0.0);
            link.run_load(2.0, guest_share, false);
            let shares = link.run_load(30.0, guest_share, true);
            assert!(
                shares.bulk > 0.75 * (1.0 - guest_share) && shares.queued < 0.15,
                "bytes_per_second={bytes_per_second} guest_share={guest_share} {shares:?}"
            );
        }
    }
}

#[test]
fn tolerate_no_queue_after_a_long_burst() {
    let mut link = LinkModel::new(40e6, 0.0);
    link.run_load(30.0, 3.0, false);
    link.run_load(0.3, 3.0, true);
    let shares = link.run_load(20.0, 0.3, true);
    assert!(shares.bulk > 0.5 && shares.queued < 0.15, "{shares:?}");
}

#[test]
fn keep_the_minimum_share_under_overload() {
    let shares = LinkModel::new(125e6, 0.0).run_load(20.0, 0.88, true);
    assert!(shares.bulk > 0.09, "{shares:?}");
}

#[test]
fn recover_when_delay_rises_for_another_reason() {
    let mut link = LinkModel::new(125e6, 0.0);
    link.run_load(10.0, 0.2, true);
    link.noise_seconds = 0.02;
    link.run_load(10.0, 0.2, true);
    let shares = link.run_load(10.0, 0.2, true);
    assert!(shares.bulk > 0.8 / 1.5, "{shares:?}");
}
