//! The flow-control matrix on simulated queues: production cores with default settings, and no noise.

pub mod environment;
mod guests;
mod phase;

use std::time::Duration;

use tervol_matrix::workload::{DRAIN_DURATION, SERVER_COUNT, THIN_FACTOR};
use tervol_matrix::{
    Bottleneck, Case, FalseFailures, LoadPattern, Phases, QueueDiscipline, RebuiltReplica, RunResult, TimeLimit,
    VolumeLayout, WriteLatencies, compute_estimate_error, group_volumes,
};

use self::guests::Guests;
use self::phase::{Phase, PhasePlan, is_rebuilding, is_redundant};
use crate::{Address, CrashKind, DiskLimits, FabricConfig, Interference, Simulation, SimulationConfig, Violation};

/// The rate of NICs and disks that are not the bottleneck. It bounds the data of a burst, all of which stays in memory.
const AMPLE_BYTES_PER_SECOND: u64 = 250_000_000;
const AMPLE_OPERATIONS_PER_SECOND: u64 = 200_000;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MatrixOptions {
    /// The number of full or aged volumes. Thin volumes are four times as many
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u16).range(1..))]
    pub volumes: u16,
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    pub volume_mib: u16,
    /// Nominal requests per second over all volumes
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The measured time without a fault, and that of the floor
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub window_seconds: u16,
    /// A rebuild that takes longer is reported as unfinished
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(1..))]
    pub rebuild_timeout_seconds: u16,
    /// Do not let base lanes yield to guests
    #[arg(long)]
    pub no_pacing: bool,
    /// Do not configure the link capacity and the queue discipline
    #[arg(long)]
    pub unknown_network: bool,
    /// Give each server one core, which its messages and disk requests occupy
    #[arg(long)]
    pub cpu_costs: bool,
    /// Multiplies the capacity of the bottleneck
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    pub capacity_percent: u16,
    #[command(flatten)]
    pub interference: Interference,
}

struct MatrixRun {
    case: Case,
    options: MatrixOptions,
    seed: u64,
    capacity: f64,
}

/// A server failure and the phases before the rebuild.
struct Incident {
    simulation: Simulation,
    guests: Guests,
    failed_server: usize,
    replacement_time: Duration,
    /// By volume, just before the failure.
    initial_members: Vec<Vec<usize>>,
    no_fault: Phase,
    floor: Phase,
}

/// Whether the simulator has the resources that `case` depends on. It has no processor time.
pub fn is_simulated(case: Case) -> bool {
    case.bottleneck != Bottleneck::Cpu && (case.bottleneck, case.load) != (Bottleneck::None, LoadPattern::Heavy)
}

pub fn run_case(case: Case, options: MatrixOptions, seed: u64) -> Result<RunResult, Violation> {
    let capacity = case.bottleneck.get_default_capacity() * f64::from(options.capacity_percent) / 100.0;
    let mut run = MatrixRun { case, options, seed, capacity };
    if case.load == LoadPattern::Heavy {
        let Incident { no_fault, floor, .. } = run.start_incident()?;
        // The rebuild restores the traffic of the lost replicas.
        let restored_rates =
            floor.usage_rates.iter().map(|rate| rate * SERVER_COUNT as f64 / (SERVER_COUNT - 1) as f64);
        run.capacity = restored_rates.chain(no_fault.usage_rates).fold(0.0, f64::max) / LoadPattern::HEAVY_UTILIZATION;
    }
    run.finish_incident(run.start_incident()?)
}

fn find_busiest_primary(simulation: &Simulation) -> usize {
    simulation.find_primary(0).expect("a healthy volume has a primary")
}

impl MatrixRun {
    fn create_plan(&self, failed_server: Option<usize>) -> PhasePlan {
        PhasePlan {
            bottleneck: self.case.bottleneck,
            pattern: if failed_server.is_some() { self.case.load } else { self.case.load.without_burst() },
            requests_per_second: self.options.rate.into(),
            max_duration: Duration::from_secs(self.options.window_seconds.into()),
            failed_server,
        }
    }

    fn get_rebuild_timeout(&self) -> Duration {
        Duration::from_secs(self.options.rebuild_timeout_seconds.into())
    }

    fn create_config(&self) -> SimulationConfig {
        let Self { case, options, .. } = *self;
        let find_capacity =
            |bottlenecks: &[Bottleneck]| bottlenecks.contains(&case.bottleneck).then_some(self.capacity as u64);
        let mut config = SimulationConfig {
            server_count: SERVER_COUNT,
            gateway_count: 1,
            volume_count: usize::from(options.volumes)
                * if case.layout == VolumeLayout::Thin { THIN_FACTOR } else { 1 },
            volume_bytes: case.scale_volume_bytes(u64::from(options.volume_mib) << 20),
            replacement_delay: 2 * LoadPattern::WARMUP + self.create_plan(None).max_duration + DRAIN_DURATION,
            server_shards: vec![tervol_protocol::ShardOptions { count: 2, ..Default::default() }],
            store: Default::default(),
            replication_limits: Default::default(),
            scrub: Default::default(),
            network_latency: Duration::from_micros(50),
            disk_latency: Duration::from_micros(100),
            fabric: Some(FabricConfig {
                servers_per_nic: if case.bottleneck == Bottleneck::Nic {
                    case.bottleneck.count_sharing_servers(SERVER_COUNT)
                } else {
                    1
                },
                nic_bytes_per_second: find_capacity(&[Bottleneck::Link, Bottleneck::Nic])
                    .unwrap_or(AMPLE_BYTES_PER_SECOND),
                uplink_bytes_per_second: find_capacity(&[Bottleneck::Uplink]),
                is_prioritized: case.queue == QueueDiscipline::Priority,
                packet_bytes: case.mtu.into(),
            }),
            disk_limits: Some(DiskLimits {
                bytes_per_second: find_capacity(&[Bottleneck::Disk]).unwrap_or(AMPLE_BYTES_PER_SECOND),
                operations_per_second: find_capacity(&[Bottleneck::Iops]).unwrap_or(AMPLE_OPERATIONS_PER_SECOND),
            }),
            interference: options.interference,
            has_cpu_costs: options.cpu_costs,
            audit_probability: 0.0,
            ..SimulationConfig::new(self.seed)
        };
        config.rebuild_limits.is_pacing_enabled = !options.no_pacing;
        if let Some(fabric) = config.fabric.as_ref().filter(|_| !options.unknown_network) {
            let uplink_share = fabric.uplink_bytes_per_second.map(|rate| rate / (SERVER_COUNT as u64 - 1));
            let nic_share = fabric.nic_bytes_per_second / fabric.servers_per_nic as u64;
            config.rebuild_limits.link_bytes_per_second = uplink_share.or(Some(nic_share));
            config.rebuild_limits.has_priority_queues = fabric.is_prioritized;
        }
        config
    }

    fn start_cluster(&self) -> Result<(Simulation, Guests), Violation> {
        let mut simulation = Simulation::start(self.create_config())?;
        let guests = Guests::create(&mut simulation, self.case.layout)?;
        simulation.wait_until_healthy(self.get_rebuild_timeout())?;
        Ok((simulation, guests))
    }

    fn start_incident(&self) -> Result<Incident, Violation> {
        let (mut simulation, mut guests) = self.start_cluster()?;
        let no_fault = self.create_plan(None).run_phase(&mut simulation, &mut guests)?;
        simulation.wait_until_healthy(self.get_rebuild_timeout())?;
        let initial_members =
            (0..simulation.get_config().volume_count).map(|volume| simulation.list_members(volume)).collect();
        let failed_server = find_busiest_primary(&simulation);
        simulation.crash_server(failed_server, CrashKind::Process);
        let replacement_time = simulation.get_time() + simulation.get_config().replacement_delay;
        let floor = self.create_plan(Some(failed_server)).run_phase(&mut simulation, &mut guests)?;
        Ok(Incident { simulation, guests, failed_server, replacement_time, initial_members, no_fault, floor })
    }

    fn finish_incident(&self, incident: Incident) -> Result<RunResult, Violation> {
        let Incident { mut simulation, mut guests, failed_server, replacement_time, initial_members, no_fault, floor } =
            incident;
        simulation.run_for((replacement_time - LoadPattern::WARMUP).saturating_sub(simulation.get_time()))?;
        let plan = PhasePlan { max_duration: self.get_rebuild_timeout(), ..self.create_plan(Some(failed_server)) };
        let rebuild = plan.run_phase(&mut simulation, &mut guests)?;
        simulation.check_history()?;

        let get_name = |server| Address::Server(server).to_string();
        let mut replicas = Vec::new();
        for (volume, members) in initial_members.iter().enumerate() {
            let servers = simulation.list_members(volume).into_iter().chain(simulation.list_learners(volume));
            replicas.extend(servers.filter(|server| !members.contains(server)).map(|server| RebuiltReplica {
                server: get_name(server),
                size_bytes: rebuild.stored_bytes[volume] as f64,
                write_bytes_per_second: rebuild.write_rates[volume],
            }));
        }
        let is_redundant = is_redundant(&simulation, failed_server);
        let events = simulation.get_cluster_state().get_events().iter();
        let false_failures = FalseFailures::from_events(events, &get_name(failed_server));
        drop(simulation);
        let servers: Vec<_> = (0..SERVER_COUNT).map(get_name).collect();
        let rates = floor.usage_rates.iter().copied().zip(rebuild.usage_rates.iter().copied());
        let resources = self.case.bottleneck.describe_usage(&servers, &get_name(failed_server), self.capacity, rates);
        let is_affected = |volume: usize| initial_members[volume].contains(&failed_server);
        let phases = Phases { no_fault, floor, rebuild };
        let volumes = (0..initial_members.len()).map(|volume| WriteLatencies {
            name: crate::cluster::get_volume_name(volume),
            is_affected: is_affected(volume),
            latencies: phases.map_phases(|phase| phase.write_latencies[volume].clone()),
        });
        let groups = group_volumes(volumes.collect());
        let Phase { rebuild_seconds, estimates, .. } = phases.rebuild;
        Ok(RunResult {
            case: self.case.to_string(),
            is_redundant,
            rebuild_seconds,
            rebuilt_bytes: replicas.iter().map(|replica| replica.size_bytes as u64).sum(),
            limit: TimeLimit::for_case(self.case, resources, replicas, || self.measure_idle_seconds())?,
            estimate_error: if is_redundant { compute_estimate_error(&estimates, rebuild_seconds) } else { f64::NAN },
            false_failures,
            stolen_fraction: Phases::default(),
            groups,
            estimates,
        })
    }

    /// Repeats the rebuild in a new simulation, without guests or pacing.
    fn measure_idle_seconds(&self) -> Result<f64, Violation> {
        let run = Self { options: MatrixOptions { no_pacing: true, ..self.options }, ..*self };
        let (mut simulation, _) = run.start_cluster()?;
        let failed_server = find_busiest_primary(&simulation);
        simulation.crash_server(failed_server, CrashKind::Process);
        let timeout = simulation.get_config().replacement_delay + self.get_rebuild_timeout();
        simulation.wait_until(timeout, "a rebuild starts", |simulation| is_rebuilding(simulation, failed_server))?;
        let start_time = simulation.get_time();
        simulation.wait_until(timeout, "full redundancy", |simulation| is_redundant(simulation, failed_server))?;
        Ok((simulation.get_time() - start_time).as_secs_f64())
    }
}
