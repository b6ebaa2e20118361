//! Rebuilds without any setting, on hardware that a seed draws.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_matrix::workload::READ_FRACTION;
use tervol_matrix::{ResourceKind, VolumeLayout, compute_quantile};
use tervol_protocol::REGION_BYTES;

use super::guests::{Guests, REQUEST_TIMEOUT};
use super::phase::{is_rebuilding, is_redundant};
use crate::config::choose;
use crate::{CrashKind, DiskLimits, FabricConfig, Interference, Simulation, SimulationConfig, Violation};

/// The largest accepted quotient of a time and its limit, for a whole rebuild and for its copy alone.
const MAX_TIME_RATIO: f64 = 3.0;

/// A replica is copied in this time at the hardware's rate, unless `max_volume_bytes` is less.
const TRANSFER_SECONDS: f64 = 1.0;
/// The limit includes the sequential steps of a session: its start, its first and last digests, the barrier and the promotion.
const SESSION_ROUND_TRIP_COUNT: u32 = 12;
const SESSION_DURATION: Duration = Duration::from_millis(100);
/// The copy is timed until this share has arrived, which omits a sender that starts late.
const COPY_SHARE: f64 = 0.9;
/// Its limit includes these. A new path needs ten round trips to double its window up to the maximum.
const COPY_ROUND_TRIP_COUNT: u32 = 5;
/// Guests send this many requests per byte of the slower of link and disk, which uses about 15% of it for one volume.
const REQUESTS_PER_BYTE: f64 = 1.5e-5;
const MAX_REQUESTS_PER_SECOND: f64 = 3000.0;
const BASELINE_DURATION: Duration = Duration::from_secs(2);
const IDLE_STEP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub struct Environment {
    pub seed: u64,
    pub link_bytes_per_second: u64,
    pub disk_bytes_per_second: u64,
    pub interference: Interference,
    pub has_guests: bool,
    /// Six servers with twelve volumes, instead of four with one.
    pub is_storm: bool,
    pub max_volume_bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct EnvironmentResult {
    pub environment: Environment,
    /// A rebuild is abandoned after ten times its limit.
    pub rebuild_seconds: f64,
    pub limit_seconds: f64,
    /// From the arrival of the first chunk until that of `COPY_SHARE` of the data.
    pub copy_seconds: f64,
    pub copy_limit_seconds: f64,
    /// Of all writes: without a fault, and during the rebuild. NaN without guests.
    pub p99_ms: [f64; 2],
}

fn sample_log_uniform(random: &mut SmallRng, range: RangeInclusive<f64>) -> u64 {
    random.random_range(range.start().ln()..=range.end().ln()).exp() as u64
}

impl Environment {
    pub fn generate(seed: u64, max_volume_bytes: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let round_trip_microseconds = sample_log_uniform(random, 50.0..=20e3);
        let jitter_microseconds = sample_log_uniform(random, 500.0..=(2 * round_trip_microseconds).max(4000) as f64);
        Self {
            seed,
            link_bytes_per_second: sample_log_uniform(random, 25e6..=3e9),
            disk_bytes_per_second: sample_log_uniform(random, 100e6..=5e9),
            interference: Interference {
                round_trip_microseconds,
                jitter_microseconds: choose(random, &[0, 1, 1]) * jitter_microseconds,
                jitter_interval_microseconds: choose(random, &[0, 1000, 10_000]),
                loss_per_million: choose(random, &[0, 0, 100, 2000]),
                pause_percent: choose(random, &[0, 0, 5, 30]),
                pause_microseconds: sample_log_uniform(random, 500.0..=20e3),
            },
            has_guests: !seed.is_multiple_of(4),
            is_storm: seed.is_multiple_of(3),
            max_volume_bytes,
        }
    }

    fn get_hardware_rate(&self) -> f64 {
        self.link_bytes_per_second.min(self.disk_bytes_per_second) as f64
    }

    fn create_config(&self) -> SimulationConfig {
        let (server_count, volume_count, size_divisor) = if self.is_storm { (6, 12, 4) } else { (4, 1, 1) };
        let volume_bytes = self.max_volume_bytes.min((self.get_hardware_rate() * TRANSFER_SECONDS) as u64);
        SimulationConfig {
            server_count,
            gateway_count: 1,
            volume_count,
            volume_bytes: (volume_bytes / size_divisor).next_multiple_of(REGION_BYTES),
            replacement_delay: Duration::from_secs(1),
            server_shards: vec![tervol_protocol::ShardOptions { count: 1, ..Default::default() }],
            store: Default::default(),
            // With a backlog, some replacements start one heartbeat after the others, which is no time of their rebuilds.
            replication_limits: tervol_server::ReplicationLimits { max_backlog_bytes: 0, ..Default::default() },
            network_latency: Duration::from_micros(10),
            disk_latency: Duration::from_micros(100),
            fabric: Some(FabricConfig {
                servers_per_nic: 1,
                nic_bytes_per_second: self.link_bytes_per_second,
                uplink_bytes_per_second: None,
                is_prioritized: false,
                packet_bytes: 9000,
            }),
            disk_limits: Some(DiskLimits {
                bytes_per_second: self.disk_bytes_per_second,
                operations_per_second: super::AMPLE_OPERATIONS_PER_SECOND,
            }),
            interference: self.interference,
            audit_probability: 0.0,
            ..SimulationConfig::new(self.seed)
        }
    }

    /// Sends the guests' requests until `is_over`. Returns the duration and the writes.
    fn run_guests(
        &self,
        simulation: &mut Simulation,
        guests: &mut Guests,
        mut is_over: impl FnMut(&Simulation, Duration) -> bool,
    ) -> Result<(Duration, Vec<crate::OperationId>), Violation> {
        let random = &mut SmallRng::seed_from_u64(self.seed);
        let rate = (self.get_hardware_rate() * REQUESTS_PER_BYTE).min(MAX_REQUESTS_PER_SECOND);
        let (start_time, mut writes) = (simulation.get_time(), Vec::new());
        while !is_over(simulation, simulation.get_time() - start_time) {
            let extent = guests.sample_extent(random);
            match self.has_guests.then(|| random.random_bool(READ_FRACTION)) {
                Some(true) => _ = guests.submit_read(simulation, &extent),
                Some(false) => writes.push(guests.submit_write(simulation, &extent)),
                None => {}
            }
            let interval = Duration::from_secs_f64(random.sample::<f64, _>(rand_distr::Exp1) / rate);
            simulation.run_for(if self.has_guests { interval } else { IDLE_STEP })?;
        }
        Ok((simulation.get_time() - start_time, writes))
    }

    /// Returns the limits of the rebuild and of its copy. `guest_rates` are the bytes per second that guests cause in a
    /// survivor's ingress and in its disk.
    fn compute_limits(&self, target_bytes: u64, guest_rates: [f64; 2]) -> [Duration; 2] {
        let Interference { round_trip_microseconds, jitter_microseconds, pause_percent, pause_microseconds, .. } =
            self.interference;
        let link_rate = self.link_bytes_per_second as f64 - guest_rates[0];
        // In a storm, a target reads back what it has received while it reads as much for other targets.
        let disk_rate = (self.disk_bytes_per_second as f64 - guest_rates[1]) / if self.is_storm { 2.0 } else { 1.0 };
        let round_trip = Duration::from_micros(round_trip_microseconds + jitter_microseconds / 2);
        let session_duration = (SESSION_DURATION + SESSION_ROUND_TRIP_COUNT * round_trip) * 100 / (100 - pause_percent);
        let transfer_duration = Duration::from_secs_f64(target_bytes as f64 / link_rate.min(disk_rate));
        // A round trip meets the pauses of two servers, and of each it waits for half.
        let pause_duration = Duration::from_micros(pause_microseconds) * 2 * pause_percent / (100 - pause_percent);
        let copy_duration =
            COPY_ROUND_TRIP_COUNT * (round_trip + pause_duration) + transfer_duration.mul_f64(COPY_SHARE);
        [session_duration + transfer_duration, copy_duration]
    }

    /// Kills a backup of the busiest volume.
    pub fn measure_rebuild(self) -> Result<EnvironmentResult, Violation> {
        let simulation = &mut Simulation::start(self.create_config())?;
        let SimulationConfig { server_count, volume_count, volume_bytes, .. } = *simulation.get_config();
        let guests = &mut Guests::create(simulation, VolumeLayout::Full)?;
        simulation.wait_until_healthy(REQUEST_TIMEOUT)?;
        self.run_guests(simulation, guests, |_, elapsed| elapsed >= BASELINE_DURATION / 2)?;
        let read_counters = |simulation: &Simulation| {
            [ResourceKind::Ingress, ResourceKind::WrittenBytes]
                .map(|kind| (0..server_count).map(|server| simulation.get_usage(kind, server)).sum::<u64>())
        };
        let start_counters = read_counters(simulation);
        let (duration, baseline_writes) =
            self.run_guests(simulation, guests, |_, elapsed| elapsed >= BASELINE_DURATION)?;
        let end_counters = read_counters(simulation);
        let guest_rates = [0, 1].map(|index| {
            (end_counters[index] - start_counters[index]) as f64 / duration.as_secs_f64() / (server_count - 1) as f64
        });

        let old_members: Vec<_> = (0..volume_count).map(|volume| simulation.list_members(volume)).collect();
        let backup = old_members[0].iter().find(|server| simulation.find_primary(0) != Some(**server));
        let failed_server = *backup.expect("a healthy volume has a backup");
        simulation.crash_server(failed_server, CrashKind::Process);
        let has_started =
            |simulation: &Simulation, elapsed| is_rebuilding(simulation, failed_server) || elapsed >= REQUEST_TIMEOUT;
        self.run_guests(simulation, guests, has_started)?;
        let compute_limits = |simulation: &Simulation| {
            let count_replicas = |server: usize| {
                let has_replica = |volume| {
                    simulation.list_members(volume).contains(&server)
                        || simulation.list_learners(volume).contains(&server)
                };
                (0..volume_count)
                    .filter(|volume| has_replica(*volume) && !old_members[*volume].contains(&server))
                    .count()
            };
            let replica_count = (0..server_count).map(count_replicas).fold(1, usize::max);
            self.compute_limits(replica_count as u64 * volume_bytes, guest_rates)
        };
        let timeout = 10 * compute_limits(simulation)[0];
        let count_received_bytes = |simulation: &Simulation| -> u64 {
            let survivors = (0..server_count).filter(|server| *server != failed_server);
            survivors.map(|server| simulation.get_server_counters(server).base_lane_bytes_received).sum()
        };
        let (start_bytes, mut samples) = (count_received_bytes(simulation), Vec::new());
        let is_over = |simulation: &Simulation, elapsed| {
            samples.push((elapsed, count_received_bytes(simulation) - start_bytes));
            is_redundant(simulation, failed_server) || elapsed >= timeout
        };
        let (duration, rebuild_writes) = self.run_guests(simulation, guests, is_over)?;
        let [limit_seconds, copy_limit_seconds] = compute_limits(simulation).map(|limit| limit.as_secs_f64());
        let total_bytes = samples.last().map_or(0, |(_, byte_count)| *byte_count);
        let find_time =
            |min_bytes| samples.iter().find(|(_, byte_count)| *byte_count >= min_bytes).map(|(time, _)| *time);
        let copy_times = find_time(1).zip(find_time((COPY_SHARE * total_bytes as f64) as u64));
        let copy_seconds = copy_times.map_or(duration, |(start_time, end_time)| end_time - start_time).as_secs_f64();

        for operation in baseline_writes.iter().chain(&rebuild_writes) {
            simulation.wait_for_success(REQUEST_TIMEOUT, *operation)?;
        }
        let p99_ms = [baseline_writes, rebuild_writes].map(|writes| {
            let latencies = writes.into_iter().filter_map(|operation| simulation.find_latency(operation));
            compute_quantile(latencies.map(|latency| 1e3 * latency.as_secs_f64()), 0.99)
        });
        Ok(EnvironmentResult {
            environment: self,
            rebuild_seconds: duration.as_secs_f64(),
            limit_seconds,
            copy_seconds,
            copy_limit_seconds,
            p99_ms,
        })
    }
}

impl EnvironmentResult {
    pub const TABLE_HEADER: &str = "\
| Seed | Volumes | Link, MB/s | Disk, MB/s | Round trip, ms | Jitter, ms | Loss per million | Paused, % | Pause, ms | Limit, s | Time ratio | p99 before, ms | p99 during, ms | Copy's limit, s | Copy's time ratio |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|";

    fn get_time_ratio(&self) -> f64 {
        self.rebuild_seconds / self.limit_seconds
    }

    fn get_copy_ratio(&self) -> f64 {
        self.copy_seconds / self.copy_limit_seconds
    }

    pub fn is_too_slow(&self) -> bool {
        self.get_time_ratio().max(self.get_copy_ratio()) > MAX_TIME_RATIO
    }
}

impl fmt::Display for EnvironmentResult {
    /// Writes a row below [`Self::TABLE_HEADER`].
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Environment { seed, interference, is_storm, .. } = self.environment;
        write!(
            formatter,
            "| {seed:4} | {:2} | {:4} | {:4} | {:5.2} | {:5.2} | {:4} | {:2} | {:4.1} | {:5.2} | {:5.2} | {:6.2} | {:6.2} | {:5.3} | {:5.2} |",
            if is_storm { 12 } else { 1 },
            self.environment.link_bytes_per_second / 1_000_000,
            self.environment.disk_bytes_per_second / 1_000_000,
            interference.round_trip_microseconds as f64 / 1e3,
            interference.jitter_microseconds as f64 / 1e3,
            interference.loss_per_million,
            interference.pause_percent,
            interference.pause_microseconds as f64 / 1e3,
            self.limit_seconds,
            self.get_time_ratio(),
            self.p99_ms[0],
            self.p99_ms[1],
            self.copy_limit_seconds,
            self.get_copy_ratio(),
        )
    }
}
