//! A pacer and a lane's window against a model of one link: a FIFO queue with a fixed rate.

use tervol_protocol::ChunkReceipt;

use super::*;
use crate::rebuild::window::NetworkWindow;

const STEP: Duration = Duration::from_micros(20);
const PATH_DELAY: Duration = Duration::from_micros(200);
const GUEST_MESSAGE_BYTES: u64 = 4096;

struct Outcome {
    bulk_rate: f64,
    guest_p90_delay: Duration,
    /// The standing queues that the lane reported.
    congestion_count: u32,
}

/// Runs for 40 s and measures the last 20 s. `get_link_rate` receives the time in seconds.
fn run_link(guest_rate: f64, get_link_rate: impl Fn(f64) -> f64) -> Outcome {
    run_noisy_link(guest_rate, None, get_link_rate)
}

/// With `wakeup_period`, the receiver runs only that often, as on a saturated CPU.
fn run_noisy_link(guest_rate: f64, wakeup_period: Option<Duration>, get_link_rate: impl Fn(f64) -> f64) -> Outcome {
    let get_wakeup_time = |time: Timestamp| {
        wakeup_period.map_or(time, |period| Timestamp(period.mul_f64(time.0.div_duration_f64(period).ceil())))
    };
    let mut congestion_count = 0;
    let (mut now, mut link_free_time, mut next_guest_time) = <(Timestamp, Timestamp, Timestamp)>::default();
    let (mut pacer, mut window) = (NetworkPacer::default(), NetworkWindow::new(now));
    let mut in_flight = VecDeque::<(Timestamp, Timestamp, u64)>::new();
    let (mut bulk_bytes, mut guest_delays, mut random_state) = (0, Vec::new(), 1_u64);
    while now.0 < Duration::from_secs(40) {
        now = now + STEP;
        let is_measured = now.0 > Duration::from_secs(20);
        let mut transmit = |byte_count: u64| {
            let seconds = (byte_count + MESSAGE_OVERHEAD_BYTES) as f64 / get_link_rate(now.0.as_secs_f64());
            link_free_time = link_free_time.max(now) + Duration::from_secs_f64(seconds);
            link_free_time
        };
        while next_guest_time <= now {
            random_state = random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let gap_factor = 2.0 * (random_state >> 40) as f64 / f64::from(1 << 24);
            next_guest_time =
                next_guest_time + Duration::from_secs_f64(gap_factor * GUEST_MESSAGE_BYTES as f64 / guest_rate);
            pacer.egress.record_transfer(now, GUEST_MESSAGE_BYTES, false);
            let delay = transmit(GUEST_MESSAGE_BYTES) - now;
            guest_delays.extend(is_measured.then_some(delay));
        }
        while let Some((send_time, arrival_time, byte_count)) =
            in_flight.pop_front_if(|chunk| chunk.1 + PATH_DELAY <= now)
        {
            let arrival_microseconds = arrival_time.0.as_micros() as u64;
            let receipt = ChunkReceipt {
                sequence: 0,
                arrival_microseconds,
                hold_microseconds: 0,
                link_capacity: None,
                has_guest_traffic: true,
            };
            if let Some(congestion) = window.handle_receipt(now, &pacer, send_time, byte_count, receipt) {
                pacer.handle_sender_congestion(now, congestion, true);
                congestion_count += u32::from(is_measured);
            }
            bulk_bytes += byte_count * u64::from(is_measured);
        }
        let chunk_bytes = window.get_chunk_bytes(true);
        while in_flight.iter().map(|chunk| chunk.2).sum::<u64>() + chunk_bytes <= window.get_window_bytes(true)
            && pacer.egress.poll_turn(now, VolumeId(1), true)
        {
            pacer.egress.record_turn(now, chunk_bytes);
            pacer.egress.record_transfer(now, chunk_bytes, true);
            in_flight.push_back((now, get_wakeup_time(transmit(chunk_bytes)), chunk_bytes));
        }
    }
    guest_delays.sort_unstable();
    Outcome {
        bulk_rate: bulk_bytes as f64 / 20.0,
        guest_p90_delay: guest_delays[guest_delays.len() * 9 / 10],
        congestion_count,
    }
}

fn check_spare_capacity_use(guest_rate: f64, final_link_rate: f64, outcome: Outcome) {
    let Outcome { bulk_rate, guest_p90_delay, .. } = outcome;
    let description = format!("link_rate={final_link_rate} bulk_rate={bulk_rate} guest_p90_delay={guest_p90_delay:?}");
    assert!(bulk_rate > 0.7 * (final_link_rate - guest_rate), "{description}");
    assert!(guest_p90_delay < Duration::from_millis(2), "{description}");
}

#[test]
fn use_the_spare_capacity_without_a_standing_queue() {
    for link_rate in [25e6, 125e6, 1250e6] {
        check_spare_capacity_use(12e6, link_rate, run_link(12e6, |_| link_rate));
    }
}

#[test]
fn follow_a_change_of_capacity() {
    for (initial_rate, final_rate) in [(100e6, 25e6), (25e6, 100e6)] {
        let outcome = run_link(12e6, |seconds| if seconds < 8.0 { initial_rate } else { final_rate });
        check_spare_capacity_use(12e6, final_rate, outcome);
    }
}

#[test]
fn probe_a_constant_link_rarely() {
    for link_rate in [25e6, 125e6] {
        let congestion_count = run_link(12e6, |_| link_rate).congestion_count;
        assert!(congestion_count <= 2, "link_rate={link_rate} congestion_count={congestion_count}");
    }
}

#[test]
fn use_the_link_despite_a_receiver_that_wakes_late() {
    let bulk_rate = run_noisy_link(4e6, Some(Duration::from_millis(25)), |_| 50e6).bulk_rate;
    assert!(bulk_rate > 10e6, "bulk_rate={bulk_rate}");
}

#[test]
fn keep_a_minimum_share_of_a_link_that_guests_fill() {
    let bulk_rate = run_link(24e6, |_| 25e6).bulk_rate;
    assert!(bulk_rate > 0.3e6, "bulk_rate={bulk_rate}");
}

#[test]
fn serve_waiting_lanes_in_turn() {
    let (mut pacer, mut chunk_counts) = (LinkPacer::default(), [0_u32; 3]);
    for millisecond in 0..2000 {
        let now = Timestamp(Duration::from_millis(millisecond));
        for (index, chunk_count) in chunk_counts.iter_mut().enumerate() {
            while pacer.poll_turn(now, VolumeId(index as u64), true) {
                pacer.record_turn(now, 1 << 20);
                pacer.record_transfer(now, 1 << 20, true);
                *chunk_count += 1;
            }
        }
    }
    assert!(
        chunk_counts.iter().all(|count| *count > 0 && count.abs_diff(chunk_counts[0]) <= *count / 20),
        "{chunk_counts:?}"
    );
}

#[test]
fn keep_the_rate_despite_repeated_delay_that_it_does_not_cause() {
    let (mut pacer, mut now) = (NetworkPacer::default(), Timestamp::default());
    let mut first_rate = None;
    for step in 1..=200_000 {
        now = now + Duration::from_micros(100);
        while pacer.egress.poll_turn(now, VolumeId(1), true) {
            pacer.egress.record_turn(now, 8192);
            pacer.egress.record_transfer(now, 8192, true);
        }
        if step % 7000 == 0 {
            let congestion = Congestion { duration: Duration::from_millis(30), delivered_fraction: 1.0 };
            pacer.handle_sender_congestion(now, congestion, true);
            let rate = pacer.egress.estimator.drain_rate;
            assert!(rate >= 0.9 * *first_rate.get_or_insert(rate), "step={step} rate={rate} first_rate={first_rate:?}");
        }
    }
}
