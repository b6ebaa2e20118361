//! One phase of a matrix case. Every phase has the same sequence of requests.

use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_matrix::workload::READ_FRACTION;
use tervol_matrix::{Bottleneck, Estimate, LoadPattern};
use tervol_protocol::REPLICA_COUNT;

use super::guests::{Guests, REQUEST_TIMEOUT};
use crate::{Simulation, Violation};

const ESTIMATE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct PhasePlan {
    pub bottleneck: Bottleneck,
    pub pattern: LoadPattern,
    pub requests_per_second: f64,
    /// After the warmup. A phase also ends when a rebuild has restored full redundancy.
    pub max_duration: Duration,
    pub failed_server: Option<usize>,
}

/// Vectors are by volume unless stated otherwise.
#[derive(Default)]
pub struct Phase {
    pub write_latencies: Vec<Vec<Duration>>,
    pub write_rates: Vec<f64>,
    pub stored_bytes: Vec<u64>,
    /// By resource kind, and then by group of servers.
    pub usage_rates: Vec<f64>,
    pub rebuild_seconds: f64,
    pub estimates: Vec<Estimate>,
}

/// The state at the end of the warmup.
struct WindowStart {
    time: Duration,
    counters: Vec<u64>,
}

pub fn iter_degraded_volumes(simulation: &Simulation) -> impl Iterator<Item = &str> {
    let configs = simulation.get_cluster_state().get_volumes().values().map(|record| &record.config);
    configs.filter(|config| config.members.len() < REPLICA_COUNT).map(|config| config.name.as_str())
}

/// Whether every volume has its full set of members, none of them on `failed_server`.
pub fn is_redundant(simulation: &Simulation, failed_server: usize) -> bool {
    iter_degraded_volumes(simulation).next().is_none()
        && (0..simulation.get_config().volume_count)
            .all(|volume| !simulation.list_members(volume).contains(&failed_server))
}

pub fn is_rebuilding(simulation: &Simulation, failed_server: usize) -> bool {
    let records = simulation.get_cluster_state().get_volumes().values();
    records
        .flat_map(|record| &record.config.learners)
        .any(|learner| simulation.find_server(&learner.location) != failed_server)
}

impl PhasePlan {
    fn read_counters(&self, simulation: &Simulation) -> Vec<u64> {
        let server_count = simulation.get_config().server_count;
        let servers = (0..server_count).step_by(self.bottleneck.count_sharing_servers(server_count));
        let kinds = self.bottleneck.list_resource_kinds().iter();
        kinds.flat_map(|kind| servers.clone().map(|server| simulation.get_usage(*kind, server))).collect()
    }

    pub fn run_phase(&self, simulation: &mut Simulation, guests: &mut Guests) -> Result<Phase, Violation> {
        let mut random = SmallRng::seed_from_u64(simulation.get_config().seed);
        let start_time = simulation.get_time();
        let mut phase = Phase::default();
        let mut window_start = None;
        let mut rebuild_start_time = None;
        let mut writes = Vec::new();
        loop {
            let now = simulation.get_time();
            let is_warmup = now < start_time + LoadPattern::WARMUP;
            if is_warmup && self.pattern == LoadPattern::Burst {
                guests.continue_burst(simulation);
            }
            if window_start.is_none() && !is_warmup && !guests.is_burst_pending(simulation) {
                window_start = Some(WindowStart { time: now, counters: self.read_counters(simulation) });
                phase.stored_bytes = guests.list_stored_bytes();
            }
            if rebuild_start_time.is_none()
                && self.failed_server.is_some_and(|server| is_rebuilding(simulation, server))
            {
                rebuild_start_time = Some(now);
            }
            phase.observe_cluster(simulation, rebuild_start_time);
            let is_over = now >= start_time + LoadPattern::WARMUP + self.max_duration
                || self.failed_server.is_some_and(|server| is_redundant(simulation, server));
            if is_over && window_start.is_some() {
                break;
            }
            let extent = guests.sample_extent(&mut random);
            if random.random_bool(READ_FRACTION) {
                guests.submit_read(simulation, &extent);
            } else {
                let operation = guests.submit_write(simulation, &extent);
                writes.extend(window_start.is_some().then_some((operation, extent)));
            }
            let rate = self.requests_per_second * self.pattern.get_rate_factor(now - start_time);
            simulation.run_for(Duration::from_secs_f64(random.sample::<f64, _>(rand_distr::Exp1) / rate))?;
        }

        let window_start = window_start.expect("the loop ends after the warmup");
        let seconds = (simulation.get_time() - window_start.time).as_secs_f64();
        let counters = self.read_counters(simulation).into_iter().zip(window_start.counters);
        phase.usage_rates = counters.map(|(end, start)| (end - start) as f64 / seconds).collect();
        phase.write_latencies.resize(phase.stored_bytes.len(), Vec::new());
        phase.write_rates.resize(phase.stored_bytes.len(), 0.0);
        for (operation, extent) in writes {
            simulation.wait_for_success(REQUEST_TIMEOUT, operation)?;
            phase.write_latencies[extent.volume].extend(simulation.find_latency(operation));
            phase.write_rates[extent.volume] += extent.get_length() as f64 / seconds;
        }
        Ok(phase)
    }
}

impl Phase {
    fn observe_cluster(&mut self, simulation: &Simulation, rebuild_start_time: Option<Duration>) {
        let Some(elapsed) = rebuild_start_time.map(|time| simulation.get_time() - time) else { return };
        self.rebuild_seconds = elapsed.as_secs_f64();
        if elapsed >= ESTIMATE_INTERVAL * self.estimates.len() as u32 {
            self.estimates.push(Estimate {
                elapsed_seconds: self.rebuild_seconds,
                remaining_seconds: simulation.estimate_repair_seconds(),
                degraded_volume_count: iter_degraded_volumes(simulation).count(),
            });
        }
    }
}
