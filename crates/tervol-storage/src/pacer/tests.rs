use std::collections::VecDeque;

use super::*;

const BULK_BYTES: usize = 64 << 10;
const GUEST_BYTES: usize = 8 << 10;
const SLICE_MILLISECONDS: u64 = 100;

/// A disk that gets one WAL write and one guest read per millisecond. A throttle holds transfers until its next slice.
#[derive(Default)]
struct Simulation {
    pacer: DiskPacer,
    millisecond: u64,
    /// In bytes per second, for each direction.
    limit: Option<f64>,
    /// Completes no transfer of these directions for the first 25 ms of every 2 s.
    stalling_directions: &'static [Direction],
    allowances: [f64; 2],
    /// The start time and the size of each transfer in flight.
    queues: [VecDeque<(Timestamp, usize)>; 2],
    counts: [TransferCounts; 2],
}

struct Outcome {
    bulk_rate: f64,
    /// Guest transfers that waited for more than 5 ms.
    delayed_count: usize,
}

impl Simulation {
    /// Runs 5 s without bulk I/O.
    fn start(limit: Option<f64>, stalling_directions: &'static [Direction]) -> Self {
        let mut simulation = Self { limit, stalling_directions, ..Self::default() };
        simulation.run_for(5, None, |_| [200, 200]);
        simulation
    }

    fn submit_transfer(&mut self, now: Timestamp, direction: Direction, byte_count: usize) {
        self.counts[direction as usize].submitted_bytes += byte_count as u64;
        self.queues[direction as usize].push_back((now, byte_count));
    }

    /// `bulk` is the direction of bulk I/O and whether it is paced. `get_latencies` receives its rate, and returns the
    /// service times of a WAL write and of a guest read in microseconds.
    fn run_for(
        &mut self,
        seconds: u64,
        bulk: Option<(Direction, bool)>,
        get_latencies: impl Fn(f64) -> [u64; 2],
    ) -> Outcome {
        let (mut bulk_bytes, mut delayed_count) = (0, 0);
        for _ in 0..seconds * 1000 {
            self.millisecond += 1;
            let now = Timestamp(Duration::from_millis(self.millisecond));
            let completions = [Direction::Write, Direction::Read].map(|direction| self.complete_transfers(direction));
            self.pacer.advance(now, self.counts);
            let bulk_rate = self.pacer.limiters.iter().map(|limiter| limiter.bulk.rate).sum();
            let [wal_latency, read_latency] = get_latencies(bulk_rate).map(Duration::from_micros);
            delayed_count += completions.iter().flatten().filter(|time| (now - **time).as_millis() > 5).count();
            // A transfer that did not wait is found complete one step after its start.
            let get_start_time = |time: Timestamp, latency| Timestamp(time.0 + Duration::from_millis(1) - latency);
            let [wal_times, read_times] = completions;
            if self.millisecond > SLICE_MILLISECONDS {
                wal_times.into_iter().for_each(|time| {
                    self.pacer.record_wal_write(GUEST_BYTES, get_start_time(time, wal_latency), now);
                });
                read_times
                    .into_iter()
                    .for_each(|time| self.pacer.record_guest_read(get_start_time(time, read_latency), now));
            }
            while let Some((direction, is_paced)) = bulk
                && self.queues[direction as usize].iter().filter(|(_, size)| *size == BULK_BYTES).count() < 32
                && self.pacer.try_start_transfer(now, direction, BULK_BYTES, is_paced).is_ok()
            {
                self.submit_transfer(now, direction, BULK_BYTES);
                bulk_bytes += BULK_BYTES;
            }
            self.submit_transfer(now, Direction::Write, GUEST_BYTES);
            self.submit_transfer(now, Direction::Read, GUEST_BYTES);
            self.pacer.advance(now, self.counts);
        }
        Outcome { bulk_rate: bulk_bytes as f64 / seconds as f64, delayed_count }
    }

    /// Returns the start times of the guest transfers among them.
    fn complete_transfers(&mut self, direction: Direction) -> Vec<Timestamp> {
        let (index, mut start_times) = (direction as usize, Vec::new());
        let slice_bytes = self.limit.map_or(f64::INFINITY, |limit| limit * SLICE_MILLISECONDS as f64 / 1e3);
        if self.millisecond % SLICE_MILLISECONDS == 1 {
            self.allowances[index] = self.allowances[index].min(slice_bytes) + slice_bytes;
        }
        let is_stalled = self.millisecond % 2000 < 25 && self.stalling_directions.contains(&direction);
        while let Some((start_time, byte_count)) =
            self.queues[index].pop_front_if(|(_, size)| !is_stalled && *size as f64 <= self.allowances[index])
        {
            self.allowances[index] -= byte_count as f64;
            self.counts[index].completed_bytes += byte_count as u64;
            start_times.extend((byte_count == GUEST_BYTES).then_some(start_time));
        }
        start_times
    }

    fn run_paced(&mut self, seconds: u64, direction: Direction) -> Outcome {
        self.run_for(seconds, Some((direction, true)), |_| [200, 200])
    }

    /// Writes without pacing, and then lets the guests' backlog drain.
    fn saturate_writes(&mut self) {
        self.run_for(4, Some((Direction::Write, false)), |_| [200, 200]);
        self.run_for(2, None, |_| [200, 200]);
    }
}

/// Returns the mean bulk rate of the second 20 s.
fn measure_bulk_rate(direction: Direction, get_latencies: impl Fn(f64) -> [u64; 2]) -> f64 {
    let mut simulation = Simulation::start(None, &[]);
    simulation.run_for(20, Some((direction, true)), &get_latencies);
    simulation.run_for(20, Some((direction, true)), &get_latencies).bulk_rate
}

#[test]
fn settle_below_the_rate_that_delays_the_wal() {
    for direction in [Direction::Read, Direction::Write] {
        let rate = measure_bulk_rate(direction, |rate| [if rate > 200e6 { 2000 } else { 200 }, 200]);
        assert!((100e6..200e6).contains(&rate), "rate={rate}");
    }
}

#[test]
fn settle_below_the_rate_that_delays_guest_reads() {
    let rate = measure_bulk_rate(Direction::Read, |rate| [200, if rate > 200e6 { 2000 } else { 200 }]);
    assert!((100e6..200e6).contains(&rate), "rate={rate}");
}

#[test]
fn keep_the_rate_despite_stalls_that_bulk_transfers_do_not_cause() {
    for directions in [&[Direction::Write][..], &[Direction::Read, Direction::Write]] {
        let mut simulation = Simulation::start(None, directions);
        simulation.run_paced(20, Direction::Write);
        let rate = simulation.run_paced(20, Direction::Write).bulk_rate;
        assert!(rate > 100e6, "rate={rate}");
    }
}

#[test]
fn use_the_whole_disk_if_the_wal_is_not_delayed() {
    let rate = measure_bulk_rate(Direction::Write, |_| [200, 200]);
    assert!(rate > 2e9, "rate={rate}");
}

#[test]
fn keep_the_minimum_rate_if_any_bulk_transfer_delays_the_wal() {
    let rate = measure_bulk_rate(Direction::Write, |rate| [200 + rate as u64 / 1000, 200]);
    assert!(rate >= 0.99 * MIN_RATE, "rate={rate}");
}

#[test]
fn stay_below_a_limit_that_an_earlier_saturation_showed() {
    for limit in [30e6, 80e6, 500e6] {
        let mut simulation = Simulation::start(Some(limit), &[]);
        simulation.saturate_writes();
        let Outcome { bulk_rate, delayed_count } = simulation.run_paced(40, Direction::Write);
        assert!(delayed_count == 0 && bulk_rate > 0.85 * (limit - 8.2e6), "limit={limit} bulk_rate={bulk_rate}");
    }
}

#[test]
fn delay_few_guest_transfers_in_the_search_for_an_unknown_limit() {
    for (limit, direction) in [(30e6, Direction::Write), (80e6, Direction::Write), (80e6, Direction::Read)] {
        let Outcome { bulk_rate, delayed_count } = Simulation::start(Some(limit), &[]).run_paced(120, direction);
        assert!(
            delayed_count < 600 && bulk_rate > 0.85 * (limit - 8.2e6),
            "limit={limit} bulk_rate={bulk_rate} delayed_count={delayed_count}"
        );
    }
}

#[test]
fn follow_a_limit_that_changes() {
    for new_limit in [40e6, 400e6] {
        let mut simulation = Simulation::start(Some(80e6), &[]);
        simulation.saturate_writes();
        simulation.limit = Some(new_limit);
        simulation.run_paced(90, Direction::Write);
        let Outcome { bulk_rate, delayed_count } = simulation.run_paced(60, Direction::Write);
        assert!(
            delayed_count < 300 && bulk_rate > 0.8 * (new_limit - 8.2e6),
            "new_limit={new_limit} bulk_rate={bulk_rate} delayed_count={delayed_count}"
        );
    }
}
