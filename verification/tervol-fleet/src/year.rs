//! A year of failures in simulated time, on the controller's own placement, admission and election logic.
//!
//! Commands commit at once, and time advances in steps of two failure timeouts or more. After such a gap the controller
//! assumes that it was paused and counts no silence. So servers need to send a heartbeat only when it changes, and every
//! outage is announced by a connection reset.
//!
//! With `--segments`, each volume of the controller stands for one segment of a guest's volume.

mod exposure;
mod restart;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rand_distr::{Exp, LogNormal};
use rustc_hash::FxHashMap;
use tervol_api::{CreateVolumeRequest, EventKind};
use tervol_controller::{AdminRequest, ClusterState, ControllerCore, ControllerOptions};
use tervol_protocol::*;

use self::exposure::Exposure;
use self::transfers::{Capacities, Transfers};
use crate::FleetSize;
use crate::server::{
    CopyProgress, Environment, Outage, SERVERS_PER_RACK, SimulatedServer, VOLUME_BYTES, compute_server_id,
};

const YEAR: Duration = Duration::from_secs(365 * 86_400);
/// The resolution of time, and the duration from a failure until the peers act.
const STEP: Duration = Duration::from_secs(2);
/// Covers the controller's backoffs after a command.
const FOLLOW_UP_STEPS: [u32; 2] = [1, 3];
const DISK_REPLACEMENT_DURATION: Duration = Duration::from_secs(2 * 86_400);
/// The standard deviation of the logarithm of an outage's duration: one outage in ten is 4.7 times longer than the median.
const OUTAGE_SIGMA: f64 = 1.2;

#[derive(clap::Args)]
pub struct YearArguments {
    #[command(flatten)]
    size: FleetSize,
    #[arg(long, default_value = "5m")]
    replacement_delay: humantime::Duration,
    /// The simulated time. The figures are scaled to a year
    #[arg(long, default_value = "365days")]
    duration: humantime::Duration,
    /// Place and rebuild each volume as this many independent parts. The product has no such segments
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1024))]
    segments: u32,
    /// The same seed gives the same failures
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Permanent losses per server and year
    #[arg(long, default_value_t = 0.02)]
    disk_losses: f64,
    /// Unplanned outages per server and year
    #[arg(long, default_value_t = 4.0)]
    server_outages: f64,
    #[arg(long, default_value = "3m")]
    median_server_outage: humantime::Duration,
    /// Outages per rack and year
    #[arg(long, default_value_t = 0.5)]
    rack_outages: f64,
    #[arg(long, default_value = "20m")]
    median_rack_outage: humantime::Duration,
    /// Data in each volume, in GB
    #[arg(long, default_value_t = 100.0)]
    volume_data: f64,
    /// Of the rebuilds from or to one server, in MB/s
    #[arg(long, default_value_t = 25.0)]
    rebuild_rate: f64,
    /// Of the rebuilds from or to one rack, in MB/s
    #[arg(long, default_value_t = f64::INFINITY)]
    uplink_rate: f64,
    /// New data per volume, in MB/s
    #[arg(long, default_value_t = 1.0)]
    write_rate: f64,
    /// Servers per rack, a multiple of the 8 per host
    #[arg(long, default_value_t = SERVERS_PER_RACK, value_parser = clap::value_parser!(u32).range(8..))]
    rack_size: u32,
    /// Restart one rack after another, each with an absence of this length, and end the run after the last
    #[arg(long)]
    restart_absence: Option<humantime::Duration>,
    /// Of the replay of a restarted server's missed writes, in MB/s
    #[arg(long, default_value_t = 600.0)]
    replay_rate: f64,
    /// Of the verification of the first rack's servers, in MB/s
    #[arg(long, default_value_t = 1200.0)]
    verification_rate: f64,
    /// In a restart, this fraction of the volumes writes 20 to 220 MB/s instead of `write_rate`, log-uniformly
    #[arg(long, default_value_t = 0.0)]
    busy_fraction: f64,
    /// A rack that is not safe to stop after this time is restarted last. A catch-up is awaited for as long
    #[arg(long, default_value = "20m")]
    step_timeout: humantime::Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Fail {
        duration: Duration,
        is_disk_lost: bool,
    },
    Detect,
    Return {
        duration: Duration,
        is_disk_lost: bool,
    },
    /// A timer of the controller may be due.
    Timer,
}

struct Model<'a> {
    arguments: &'a YearArguments,
    now: Timestamp,
    core: ControllerCore,
    servers: BTreeMap<ServerId, SimulatedServer>,
    last_reports: BTreeMap<ServerId, Vec<VolumeReport>>,
    environment: Environment,
    events: BTreeSet<(Timestamp, Event, ServerId)>,
    dirty_servers: BTreeSet<ServerId>,
    dirty_volumes: BTreeSet<VolumeId>,
    /// The guest's volume that each segment belongs to.
    volume_indexes: FxHashMap<VolumeId, u32>,
    transfers: Transfers,
    degraded: Exposure,
    below_quorum: Exposure,
    unavailable: Exposure,
}

pub fn run_model(arguments: &YearArguments) -> Result<()> {
    let YearArguments { rebuild_rate, uplink_rate, replay_rate, verification_rate, .. } = *arguments;
    ensure!(
        [rebuild_rate, uplink_rate, replay_rate, verification_rate].iter().all(|rate| *rate > 0.0),
        "rebuild_rate={rebuild_rate}, uplink_rate={uplink_rate}, replay_rate={replay_rate} and \
         verification_rate={verification_rate} must be positive"
    );
    let mut model = Model::new(arguments);
    model.schedule_failures()?;
    for server_id in model.servers.keys().copied().collect::<Vec<_>>() {
        model.send_heartbeat(server_id);
    }
    model.settle_cluster();
    for index in 0..arguments.size.volumes * arguments.segments {
        let request = CreateVolumeRequest {
            name: format!("volume-{index}"),
            size_bytes: (VOLUME_BYTES / u64::from(arguments.segments)).next_multiple_of(REGION_BYTES),
            idempotency_token: None,
            import_token: None,
            pool: Default::default(),
        };
        model.core.submit_admin_request(model.now, AdminRequest::CreateVolume(request))?;
        model.settle_cluster();
        model.core.poll_admin_reply().expect("commands commit at once").1?;
    }
    let volume_ids = model.core.get_state().get_volumes().keys();
    model.volume_indexes =
        volume_ids.zip(0..).map(|(volume_id, index)| (*volume_id, index / arguments.segments)).collect();
    let end_time = Timestamp(*arguments.duration);
    let rack_count = arguments.size.servers.div_ceil(arguments.rack_size);
    let mut restart = arguments.restart_absence.map(|absence| restart::RollingRestart::new(rack_count, *absence));
    while model.now < end_time {
        model.settle_cluster();
        if let Some(restart) = &mut restart
            && restart.advance_restart(&mut model)?
        {
            restart.print_figures(&mut model);
            return Ok(());
        }
        model.account_volumes();
        let next_times = [model.events.first().map(|(time, ..)| *time), model.transfers.share_capacities()];
        let next_time = next_times.into_iter().flatten().fold(end_time, Timestamp::min);
        model.now = Timestamp(STEP * next_time.0.div_duration_f64(STEP).ceil() as u32).max(model.now + STEP);
        model.advance_copies();
        while let Some(&(time, event, server_id)) = model.events.first()
            && time <= model.now
        {
            model.events.pop_first();
            model.handle_event(event, server_id);
        }
    }
    ensure!(restart.is_none(), "the restart has not ended within duration={}", arguments.duration);
    model.print_figures();
    Ok(())
}

impl<'a> Model<'a> {
    fn new(arguments: &'a YearArguments) -> Self {
        let options =
            ControllerOptions { failure_timeout: STEP / 2, replacement_delay: arguments.replacement_delay.into() };
        let mut core = ControllerCore::new(options, ClusterState::default());
        core.start_leading(Timestamp::default(), 1);
        let capacities =
            Capacities { server_rate: arguments.rebuild_rate * 1e6, uplink_rate: arguments.uplink_rate * 1e6 };
        let replica_bytes = arguments.volume_data * 1e9 / f64::from(arguments.segments);
        Self {
            arguments,
            now: Timestamp::default(),
            core,
            servers: (0..arguments.size.servers)
                .map(|index| (compute_server_id(index), SimulatedServer::new(index, arguments.rack_size)))
                .collect(),
            last_reports: BTreeMap::new(),
            environment: Environment {
                outages: BTreeMap::new(),
                kept_servers: BTreeSet::new(),
                copy_progress: CopyProgress::Listed(BTreeMap::new()),
                are_restarts_unconfirmed: false,
            },
            events: BTreeSet::new(),
            dirty_servers: BTreeSet::new(),
            dirty_volumes: BTreeSet::new(),
            volume_indexes: FxHashMap::default(),
            transfers: Transfers::new(capacities, replica_bytes, arguments.size.servers, arguments.rack_size),
            degraded: Exposure::default(),
            below_quorum: Exposure::default(),
            unavailable: Exposure::default(),
        }
    }

    /// Each kind of failure is a Poisson process.
    fn schedule_failures(&mut self) -> Result<()> {
        let arguments = self.arguments;
        let mut random = SmallRng::seed_from_u64(self.arguments.seed);
        let kinds = [
            (arguments.disk_losses, 1, None),
            (arguments.server_outages, 1, Some(arguments.median_server_outage)),
            (arguments.rack_outages, arguments.rack_size, Some(arguments.median_rack_outage)),
        ];
        for (yearly_rate, group_size, median) in kinds {
            let group_count = arguments.size.servers / group_size;
            let gaps = Exp::new(yearly_rate * f64::from(group_count))?;
            let mut year_fraction = gaps.sample(&mut random);
            while year_fraction < arguments.duration.div_duration_f64(YEAR) {
                let duration = match median {
                    Some(median) => median.mul_f64(LogNormal::new(0.0, OUTAGE_SIGMA)?.sample(&mut random)),
                    None => DISK_REPLACEMENT_DURATION,
                };
                let first_index = random.random_range(0..group_count) * group_size;
                let time = Timestamp(YEAR.mul_f64(year_fraction));
                let event = Event::Fail { duration, is_disk_lost: median.is_none() };
                self.events.extend(
                    (first_index..first_index + group_size).map(|index| (time, event, compute_server_id(index))),
                );
                year_fraction += gaps.sample(&mut random);
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event, server_id: ServerId) {
        match event {
            Event::Fail { .. } if self.environment.outages.contains_key(&server_id) => return,
            Event::Fail { duration, is_disk_lost } => {
                let time = self.now + STEP;
                self.environment.outages.insert(server_id, Outage { suspect_at: time, evict_at: time });
                self.core.handle_disconnect(self.now, NodeId::Server(server_id));
                self.events.insert((time, Event::Detect, server_id));
                self.events.insert((self.now + *self.arguments.replacement_delay, Event::Timer, server_id));
                self.events.insert((time + duration, Event::Return { duration, is_disk_lost }, server_id));
            }
            Event::Timer => return,
            Event::Detect => {}
            Event::Return { duration, is_disk_lost } => {
                let write_rate = self.arguments.write_rate * 1e6 / f64::from(self.arguments.segments);
                let missed_bytes = if is_disk_lost { f64::INFINITY } else { duration.as_secs_f64() * write_rate };
                let state = self.core.get_state();
                for volume_id in &state.get_servers()[&server_id].load.volumes {
                    self.transfers.record_return(&state.get_volumes()[volume_id].config, server_id, missed_bytes);
                }
                self.environment.outages.remove(&server_id);
                self.servers.get_mut(&server_id).expect("the server exists").restart_process(is_disk_lost);
                self.send_heartbeat(server_id);
            }
        }
        self.notify_peers(server_id);
    }

    /// Runs the replicas of all volumes of `server_id`.
    fn notify_peers(&mut self, server_id: ServerId) {
        let state = self.core.get_state();
        for volume_id in &state.get_servers()[&server_id].load.volumes {
            self.dirty_volumes.insert(*volume_id);
            for location in state.get_volumes()[volume_id].config.iter_locations() {
                self.servers.get_mut(&location.server_id).expect("the server exists").watch_volume(*volume_id);
                self.dirty_servers.insert(location.server_id);
            }
        }
    }

    fn advance_copies(&mut self) {
        let complete_learners = self.transfers.advance_copies(self.now);
        let volumes = self.core.get_state().get_volumes();
        self.dirty_servers.extend(
            complete_learners.keys().filter_map(|id| Some(volumes[id].config.find_primary_location()?.server_id)),
        );
        self.environment.copy_progress = CopyProgress::Listed(complete_learners);
    }

    fn send_requests(&mut self, server_id: ServerId, requests: impl IntoIterator<Item = ControlRequest>) {
        for request in requests {
            self.core.handle_message(self.now, NodeId::Server(server_id), Message::ControlRequest(Box::new(request)));
        }
    }

    fn send_heartbeat(&mut self, server_id: ServerId) {
        let heartbeat = self.servers[&server_id].build_heartbeat(self.now, &self.environment);
        self.last_reports.insert(server_id, heartbeat.volumes.clone());
        self.send_requests(server_id, [ControlRequest::Heartbeat(heartbeat)]);
    }

    /// Exchanges messages until none is left.
    fn settle_cluster(&mut self) {
        loop {
            self.core.advance(self.now);
            let commands = self.core.take_commands();
            commands.iter().for_each(|command| self.core.apply(self.now, command));
            // A timer after a periodic command would only cause the next one.
            if commands.iter().any(|command| !matches!(command, tervol_controller::Command::RecordOutages(_))) {
                self.events.extend(FOLLOW_UP_STEPS.map(|count| (self.now + STEP * count, Event::Timer, ServerId(0))));
            }
            if !(self.deliver_commands() | self.run_servers()) && commands.is_empty() {
                return;
            }
        }
    }

    /// Returns whether there was any.
    fn deliver_commands(&mut self) -> bool {
        let mut is_busy = false;
        while let Some(output) = self.core.poll_network_output() {
            let NetworkOutput::Send {
                destination: NodeId::Server(server_id),
                message: Message::ControlCommand(command),
                ..
            } = output
            else {
                continue;
            };
            is_busy = true;
            if let ControlCommand::Volume(config) = &*command {
                self.dirty_volumes.insert(config.volume_id);
            }
            if !self.environment.outages.contains_key(&server_id) {
                let mut requests = Vec::new();
                if self.servers.get_mut(&server_id).expect("the server exists").handle_command(*command, &mut requests)
                {
                    self.dirty_servers.insert(server_id);
                }
                self.send_requests(server_id, requests);
            }
        }
        is_busy
    }

    /// Returns whether any server had an input.
    fn run_servers(&mut self) -> bool {
        let mut server_ids = std::mem::take(&mut self.dirty_servers);
        server_ids.retain(|server_id| !self.environment.outages.contains_key(server_id));
        for &server_id in &server_ids {
            let server = self.servers.get_mut(&server_id).expect("the server exists");
            let mut requests = Vec::new();
            server.collect_requests(self.now, &self.environment, &mut requests);
            if server.build_heartbeat(self.now, &self.environment).volumes != self.last_reports[&server_id] {
                self.send_heartbeat(server_id);
            }
            self.send_requests(server_id, requests);
        }
        !server_ids.is_empty()
    }

    fn account_volumes(&mut self) {
        for volume_id in std::mem::take(&mut self.dirty_volumes) {
            let config = &self.core.get_state().get_volumes()[&volume_id].config;
            let is_running = |server_id| !self.environment.outages.contains_key(&server_id);
            self.transfers.follow_config(config, is_running);
            let is_counted = |server_id| is_running(server_id) && !self.environment.kept_servers.contains(&server_id);
            let in_sync_count =
                config.members.iter().filter(|member| member.has_vote && is_counted(member.location.server_id)).count();
            let has_primary = config.find_primary_location().is_some_and(|location| is_running(location.server_id));
            for (exposure, is_exposed) in [
                (&mut self.degraded, in_sync_count < REPLICA_COUNT),
                (&mut self.below_quorum, in_sync_count < 2),
                (&mut self.unavailable, in_sync_count < 2 || !has_primary),
            ] {
                exposure.record_segment(self.now, self.volume_indexes[&volume_id], volume_id, is_exposed);
            }
        }
    }

    /// Losses are too rare to occur in a run. This is their expected number to first order: one of two remaining disks
    /// is lost, and then the other before a copy from it has finished.
    fn estimate_loss_count(&self, degraded_segment_seconds: f64) -> f64 {
        let losses_per_second = self.arguments.disk_losses / YEAR.as_secs_f64();
        let last_replica_seconds = STEP.as_secs_f64() + self.transfers.get_mean_rebuild_seconds();
        (2.0 * losses_per_second * degraded_segment_seconds) * (losses_per_second * last_replica_seconds)
    }

    fn print_figures(&mut self) {
        let degraded = self.degraded.update_totals(self.now);
        let below_quorum = self.below_quorum.update_totals(self.now);
        let unavailable = self.unavailable.update_totals(self.now);
        let years = self.arguments.duration.div_duration_f64(YEAR);
        let volume_years = f64::from(self.arguments.size.volumes) * years;
        let count_events =
            |kind| self.core.get_state().get_event_counts().get(&kind).map_or(0.0, |count| *count as f64);

        println!("degraded_minutes_per_volume: {:.1}", degraded.volume_seconds / 60.0 / volume_years);
        let segment_years = volume_years * f64::from(self.arguments.segments);
        println!("degraded_minutes_per_block: {:.1}", degraded.segment_seconds / 60.0 / segment_years);
        println!("below_quorum_seconds_per_volume: {:.2}", below_quorum.volume_seconds / volume_years);
        println!(
            "loss_probability_per_volume: {:.2e}",
            self.estimate_loss_count(degraded.segment_seconds) / volume_years
        );
        println!("write_unavailable_seconds_per_volume: {:.2}", unavailable.volume_seconds / volume_years);
        println!("stalls_per_volume: {:.2}", unavailable.entry_count as f64 / volume_years);
        println!("below_quorum_incidents: {:.0}", below_quorum.incident_count as f64 / years);
        println!("volumes_in_largest_incident: {}", below_quorum.max_volume_count);
        let iter_loads = || self.core.get_state().get_servers().values().map(|server| &server.load);
        println!("max_replicas_per_server: {}", iter_loads().map(|load| load.volumes.len()).max().unwrap_or(0));
        println!("min_replicas_per_server: {}", iter_loads().map(|load| load.volumes.len()).min().unwrap_or(0));
        println!("max_primaries_per_server: {}", iter_loads().map(|load| load.primary_count).max().unwrap_or(0));
        println!("placed_replicas: {:.0}", count_events(EventKind::LearnerPlaced) / years);
        println!("moved_replicas: {:.0}", count_events(EventKind::Retirement) / years);
        println!("mean_rebuild_seconds: {:.0}", self.transfers.get_mean_rebuild_seconds());
        println!("copied_petabytes: {:.2}", self.transfers.get_copied_bytes() / 1e15 / years);
        println!("degraded_volumes_at_end: {}", degraded.volume_count);
    }
}
