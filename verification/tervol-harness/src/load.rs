//! Open-loop load with every read checked. Each volume has one connection, a sender thread and a receiver thread.

use std::collections::HashMap;
use std::num::NonZero;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};
use tervol_matrix::LoadPattern;
use tervol_nbd::client::{NbdClient, ReplyReceiver, RequestSender, Socket};

use crate::process::wait_until;
use crate::report::{LoadReport, Outcome, Sample, VolumeReport};
use crate::sector::SECTOR_SIZE;
use crate::volume::{CheckedVolume, Operation, PendingRequest, Request};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// Multiplying by a prime permutes the ranks, so that hot blocks are spread over the volume.
pub(crate) fn permute_rank(rank: u64, rank_count: u64) -> u64 {
    const MULTIPLIER: u128 = (1 << 61) - 1;
    (u128::from(rank) * MULTIPLIER % u128::from(rank_count)) as u64
}

#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// Poisson arrivals over all volumes. `None` is a closed loop that keeps `max_in_flight` requests in flight.
    pub requests_per_second: Option<f64>,
    /// Varies `requests_per_second` over time.
    pub pattern: LoadPattern,
    /// Per volume. A request that waits for this limit still has its latency measured from the intended time.
    pub max_in_flight: usize,
    pub read_fraction: f64,
    /// Fraction of requests that are trims or write-zeroes. What remains after reads and these are writes.
    pub zeroing_fraction: f64,
    /// Zipf exponent over volumes, of which the first is the busiest; 0 is uniform.
    pub volume_skew: f64,
    /// Zipf exponent over offsets; 0 is uniform.
    pub block_skew: f64,
    /// (length in bytes, relative weight).
    pub request_sizes: Vec<(u32, f64)>,
    /// Offsets are multiples of this, which is a multiple of 512.
    pub alignment: u64,
    pub seed: u64,
    /// How long `stop` waits for requests in flight before it counts them as lost.
    pub drain_timeout: Duration,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            requests_per_second: Some(1000.0),
            pattern: LoadPattern::Steady,
            max_in_flight: 1024,
            read_fraction: 0.3,
            zeroing_fraction: 0.0,
            volume_skew: 0.0,
            block_skew: 0.0,
            request_sizes: vec![(4096, 1.0)],
            alignment: 4096,
            seed: 1,
            drain_timeout: Duration::from_secs(60),
        }
    }
}

impl LoadOptions {
    /// Unaligned requests from 512 bytes to 128 KiB, with trims and write-zeroes.
    pub fn create_mixed() -> Self {
        let request_sizes = vec![(512, 20.0), (1536, 10.0), (4096, 55.0), (12_800, 13.0), (128 << 10, 2.0)];
        Self { zeroing_fraction: 0.03, block_skew: 0.6, request_sizes, alignment: 512, ..Self::default() }
    }

    /// Returns each volume's fraction of the requests.
    pub fn compute_volume_shares(&self, volume_count: usize) -> Vec<f64> {
        let weights = (1..=volume_count).map(|rank| (rank as f64).powf(-self.volume_skew));
        let total_weight: f64 = weights.clone().sum();
        weights.map(|weight| weight / total_weight).collect()
    }
}

/// Running load. It reconnects after a lost connection and counts the loss.
pub struct Load {
    start_time: Instant,
    drain_timeout: Duration,
    workers: Vec<(Arc<Worker>, JoinHandle<()>)>,
}

impl Load {
    pub fn start(volumes: &[CheckedVolume], options: LoadOptions) -> Result<Self> {
        let shares = options.compute_volume_shares(volumes.len());
        Self::start_with_shares(volumes, options, &shares)
    }

    /// `shares` has each volume's fraction of `requests_per_second`, and replaces `volume_skew`.
    pub fn start_with_shares(volumes: &[CheckedVolume], options: LoadOptions, shares: &[f64]) -> Result<Self> {
        let mut sizes = options.request_sizes.iter().map(|(length, _)| u64::from(*length));
        let is_valid = |size: u64| {
            size > 0
                && size.is_multiple_of(SECTOR_SIZE as u64)
                && volumes.iter().all(|volume| size <= volume.size_bytes)
        };
        ensure!(
            is_valid(options.alignment) && sizes.len() > 0 && sizes.all(is_valid),
            "alignment and request_sizes must be positive multiples of 512 that fit in each volume: {options:?}"
        );
        ensure!(options.requests_per_second.is_none_or(|rate| rate > 0.0), "requests_per_second must be positive");
        let clients = volumes.iter().map(|volume| NbdClient::connect(&volume.uri)).collect::<Result<Vec<_>, _>>()?;
        let mut load = Self { start_time: Instant::now(), drain_timeout: options.drain_timeout, workers: Vec::new() };
        for (index, (volume, client)) in volumes.iter().zip(clients).enumerate() {
            let schedule = Schedule {
                random: SmallRng::seed_from_u64(options.seed ^ ((index as u64) << 32)),
                ranks: Zipf::new((volume.size_bytes / options.alignment) as f64, options.block_skew)?,
                requests_per_second: options.requests_per_second.map(|rate| rate * shares[index]),
                options: options.clone(),
                size_bytes: volume.size_bytes,
                next_time: Duration::ZERO,
            };
            let report = VolumeReport { name: volume.name.clone(), ..VolumeReport::default() };
            let worker = Arc::new(Worker {
                volume: volume.clone(),
                start_time: load.start_time,
                state: Mutex::new(WorkerState { report, ..WorkerState::default() }),
                sender_wakeup: Condvar::new(),
            });
            load.workers.push((worker.clone(), thread::spawn(move || worker.run_connections(client, schedule))));
        }
        Ok(load)
    }

    /// The origin of all times in the report.
    pub fn get_start_time(&self) -> Instant {
        self.start_time
    }

    /// Returns, per volume, the number of requests that have succeeded so far.
    pub fn get_success_counts(&self) -> Vec<u64> {
        self.workers.iter().map(|(worker, _)| worker.state.lock().unwrap().success_count).collect()
    }

    /// Waits until every volume has completed `request_count` more requests.
    pub fn wait_for_progress(&self, request_count: u64, timeout: Duration) -> Result<()> {
        let initial_counts = self.get_success_counts();
        wait_until(timeout, || {
            let counts = self.get_success_counts();
            let has_progressed = counts.iter().zip(&initial_counts).all(|(now, before)| *now >= before + request_count);
            ensure!(has_progressed, "success counts went from {initial_counts:?} to {counts:?}");
            Ok(())
        })
    }

    /// Removes and returns the samples so far, so that a long run does not hold them all.
    pub fn take_report(&self) -> LoadReport {
        let volumes = self.workers.iter().map(|(worker, _)| {
            let empty_report = VolumeReport { name: worker.volume.name.clone(), ..VolumeReport::default() };
            std::mem::replace(&mut worker.state.lock().unwrap().report, empty_report)
        });
        LoadReport { volumes: volumes.collect(), duration: self.start_time.elapsed() }
    }

    /// Stops sending, waits for the requests in flight and returns the samples that were not taken.
    pub fn stop(mut self) -> LoadReport {
        self.stop_workers(self.drain_timeout)
    }

    fn stop_workers(&mut self, drain_timeout: Duration) -> LoadReport {
        let duration = self.start_time.elapsed();
        for (worker, _) in &self.workers {
            worker.state.lock().unwrap().stop_time = Some(duration);
            worker.sender_wakeup.notify_one();
        }
        let deadline = Instant::now() + drain_timeout;
        let volumes = self.workers.drain(..).map(|(worker, thread)| {
            while !thread.is_finished() {
                if Instant::now() >= deadline {
                    worker.state.lock().unwrap().socket.iter().for_each(Socket::close);
                }
                thread::sleep(Duration::from_millis(5));
            }
            thread.join().expect("load thread panicked");
            std::mem::take(&mut worker.state.lock().unwrap().report)
        });
        LoadReport { duration, volumes: volumes.collect() }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop_workers(Duration::ZERO);
    }
}

/// One volume's sequence of requests and their intended times, which depend only on the seed.
struct Schedule {
    options: LoadOptions,
    requests_per_second: Option<f64>,
    size_bytes: u64,
    random: SmallRng,
    ranks: Zipf<f64>,
    next_time: Duration,
}

impl Schedule {
    fn draw_request(&mut self) -> Request {
        if let Some(rate) = self.requests_per_second {
            let rate = rate * self.options.pattern.get_rate_factor(self.next_time);
            self.next_time += Duration::from_secs_f64(self.random.sample::<f64, _>(Exp1) / rate);
        }
        let options = &self.options;
        let operation = match self.random.random::<f64>() - options.read_fraction {
            ..0.0 => Operation::Read,
            fraction if fraction < options.zeroing_fraction / 2.0 => Operation::Trim,
            fraction if fraction < options.zeroing_fraction => Operation::WriteZeroes,
            _ => Operation::Write,
        };
        let (length, _) =
            *options.request_sizes.choose_weighted(&mut self.random, |size| size.1).expect("valid weights");
        let index = permute_rank(self.random.sample(self.ranks) as u64, self.size_bytes / options.alignment);
        let last_index = (self.size_bytes - u64::from(length)) / options.alignment;
        Request { operation, offset: index.min(last_index) * options.alignment, length }
    }
}

struct Worker {
    volume: CheckedVolume,
    start_time: Instant,
    state: Mutex<WorkerState>,
    sender_wakeup: Condvar,
}

#[derive(Default)]
struct WorkerState {
    /// By cookie: the request and its intended time.
    in_flight: HashMap<u64, (Request, Duration, PendingRequest)>,
    /// `None` while disconnected.
    socket: Option<Socket>,
    is_sender_waiting_for_reply: bool,
    stop_time: Option<Duration>,
    success_count: u64,
    report: VolumeReport,
}

impl Worker {
    fn run_connections(&self, first_client: NbdClient, mut schedule: Schedule) {
        // The default slack of 50 µs would count as latency. Failure only costs that precision.
        let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
        let mut client = Some(first_client);
        let stop_time = loop {
            match client {
                Some(client) => self.run_connection(client, &mut schedule),
                None => thread::sleep(RECONNECT_INTERVAL),
            }
            if let Some(stop_time) = self.state.lock().unwrap().stop_time {
                break stop_time;
            }
            client = NbdClient::connect(&self.volume.uri).ok();
        };
        // Omitting the backlog would hide the slowest requests.
        while schedule.requests_per_second.is_some() && schedule.next_time < stop_time {
            let intended_time = schedule.next_time;
            let sample = Sample::new(schedule.draw_request(), intended_time, stop_time, Outcome::Unsent);
            self.state.lock().unwrap().report.samples.push(sample);
        }
    }

    fn run_connection(&self, client: NbdClient, schedule: &mut Schedule) {
        let socket = client.get_socket();
        self.state.lock().unwrap().socket = Some(socket.clone());
        let (sender, receiver) = client.split();
        let is_drained = thread::scope(|scope| {
            scope.spawn(|| self.receive_replies(receiver));
            let is_drained = self.send_requests(sender, schedule);
            socket.close();
            is_drained
        });
        let mut state = self.state.lock().unwrap();
        state.report.disconnect_count += u64::from(!is_drained);
        for (request, intended_time, pending) in std::mem::take(&mut state.in_flight).into_values() {
            self.volume.abandon_request(pending);
            state.report.samples.push(Sample::new(request, intended_time, self.start_time.elapsed(), Outcome::Lost));
        }
    }

    /// Returns true after a stop with all requests answered, and false after a lost connection.
    fn send_requests(&self, mut sender: RequestSender, schedule: &mut Schedule) -> bool {
        let mut payload = Vec::new();
        let mut cookie = 0;
        loop {
            let mut state = self.state.lock().unwrap();
            let is_stopping = state.stop_time.is_some();
            if state.socket.is_none() || (is_stopping && state.in_flight.is_empty()) {
                return state.socket.is_some();
            }
            if is_stopping || state.in_flight.len() >= schedule.options.max_in_flight {
                state.is_sender_waiting_for_reply = true;
                drop(self.sender_wakeup.wait(state));
                continue;
            }
            let now = self.start_time.elapsed();
            if now < schedule.next_time {
                drop(self.sender_wakeup.wait_timeout(state, schedule.next_time - now));
                continue;
            }
            drop(state);

            let intended_time = if schedule.requests_per_second.is_some() { schedule.next_time } else { now };
            let request = schedule.draw_request();
            let pending = self.volume.begin_request(request, &mut payload);
            cookie += 1;
            self.state.lock().unwrap().in_flight.insert(cookie, (request, intended_time, pending));
            if sender.send_request(cookie, request.to_command(&payload)).is_err() {
                return false;
            }
        }
    }

    fn receive_replies(&self, mut receiver: ReplyReceiver) {
        while let Ok(reply) = receiver.receive_reply() {
            let now = self.start_time.elapsed();
            let mut state = self.state.lock().unwrap();
            let (request, intended_time, pending) = state.in_flight.remove(&reply.cookie).expect("cookie is in flight");
            let outcome = if reply.error_code == 0 {
                state.success_count += 1;
                state.report.violations.extend(self.volume.finish_request(pending, &reply.data));
                Outcome::Succeeded
            } else {
                self.volume.abandon_request(pending);
                Outcome::Failed { error_code: reply.error_code }
            };
            state.report.samples.push(Sample::new(request, intended_time, now, outcome));
            if state.is_sender_waiting_for_reply {
                state.is_sender_waiting_for_reply = false;
                self.sender_wakeup.notify_one();
            }
        }
        self.state.lock().unwrap().socket.take().iter().for_each(Socket::close);
        self.sender_wakeup.notify_one();
    }
}
