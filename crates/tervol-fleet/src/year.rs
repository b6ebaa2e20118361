//! A year of failures in simulated time, on the controller's own placement, admission and election logic.
//!
//! Commands commit at once, and time advances in steps of two failure timeouts or more. After such a gap the controller
//! assumes that it was paused and counts no silence. So servers need to send a heartbeat only when it changes, and every
//! outage is announced by a connection reset.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rand_distr::{Exp, LogNormal};
use tervol_controller::api::{CreateVolumeRequest, EventKind};
use tervol_controller::{AdminRequest, ClusterState, ControllerCore, ControllerOptions};
use tervol_protocol::*;

use crate::FleetSize;
use crate::server::{Environment, Outage, SERVERS_PER_RACK, SimulatedServer, VOLUME_BYTES, compute_server_id};

const YEAR: Duration = Duration::from_secs(365 * 86_400);
/// The resolution of time, and the duration from a failure until the peers act.
const STEP: Duration = Duration::from_secs(2);
/// Covers the controller's backoffs after a command.
const FOLLOW_UP_STEPS: [u32; 2] = [1, 3];
const DISK_REPLACEMENT_DURATION: Duration = Duration::from_secs(2 * 86_400);
const MIN_CATCH_UP_DURATION: Duration = Duration::from_secs(2);
/// Of the logarithm of an outage's duration: one outage in ten is 4.7 times longer than the median.
const OUTAGE_SIGMA: f64 = 1.2;

#[derive(clap::Args)]
pub struct YearArguments {
    #[command(flatten)]
    size: FleetSize,
    #[arg(long, default_value = "5m")]
    replacement_delay: humantime::Duration,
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
    /// Of one rebuild, in MB/s
    #[arg(long, default_value_t = 25.0)]
    rebuild_rate: f64,
    /// New data per volume, in MB/s
    #[arg(long, default_value_t = 1.0)]
    write_rate: f64,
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
    Wake,
    /// A timer of the controller may be due.
    Timer,
}

/// Which of the measured conditions a volume is in.
#[derive(Clone, Copy, Default)]
struct Conditions {
    is_degraded: bool,
    is_below_quorum: bool,
    is_unavailable: bool,
    is_rebuilding: bool,
}

/// Sums over all volumes, in seconds.
#[derive(Default)]
struct Totals {
    degraded: f64,
    below_quorum: f64,
    unavailable: f64,
    rebuilding: f64,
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
    conditions: BTreeMap<VolumeId, (Timestamp, Conditions)>,
    totals: Totals,
}

pub fn run_model(arguments: &YearArguments) -> Result<()> {
    let mut model = Model::new(arguments);
    model.schedule_failures()?;
    for server_id in model.servers.keys().copied().collect::<Vec<_>>() {
        model.send_heartbeat(server_id);
    }
    model.settle_cluster();
    for index in 0..arguments.size.volumes {
        let request =
            CreateVolumeRequest { name: format!("volume-{index}"), size_bytes: VOLUME_BYTES, idempotency_token: None };
        model.core.submit_admin_request(model.now, AdminRequest::CreateVolume(request))?;
        model.settle_cluster();
        model.core.poll_admin_reply().expect("commands commit at once").1?;
    }
    while model.now.0 < YEAR {
        model.settle_cluster();
        let next_time = model.events.first().map_or(YEAR, |(time, ..)| time.0.min(YEAR));
        model.now = Timestamp(STEP * next_time.div_duration_f64(STEP).ceil() as u32).max(model.now + STEP);
        while let Some(&(time, event, server_id)) = model.events.first()
            && time <= model.now
        {
            model.events.pop_first();
            model.handle_event(event, server_id);
        }
    }
    model.print_figures();
    Ok(())
}

impl<'a> Model<'a> {
    fn new(arguments: &'a YearArguments) -> Self {
        let options =
            ControllerOptions { failure_timeout: STEP / 2, replacement_delay: arguments.replacement_delay.into() };
        let mut core = ControllerCore::new(options, ClusterState::default());
        core.start_leading(Timestamp::default(), 1);
        let rebuild_duration = Duration::from_secs_f64(arguments.volume_data * 1000.0 / arguments.rebuild_rate);
        Self {
            arguments,
            now: Timestamp::default(),
            core,
            servers: (0..arguments.size.servers)
                .map(|index| (compute_server_id(index), SimulatedServer::new(index)))
                .collect(),
            last_reports: BTreeMap::new(),
            environment: Environment {
                rebuild_duration,
                min_catch_up_duration: MIN_CATCH_UP_DURATION,
                ..Environment::default()
            },
            events: BTreeSet::new(),
            dirty_servers: BTreeSet::new(),
            dirty_volumes: BTreeSet::new(),
            conditions: BTreeMap::new(),
            totals: Totals::default(),
        }
    }

    /// Each kind of failure is a Poisson process.
    fn schedule_failures(&mut self) -> Result<()> {
        let (arguments, mut random) = (self.arguments, SmallRng::seed_from_u64(self.arguments.seed));
        let kinds = [
            (arguments.disk_losses, 1, None),
            (arguments.server_outages, 1, Some(arguments.median_server_outage)),
            (arguments.rack_outages, SERVERS_PER_RACK, Some(arguments.median_rack_outage)),
        ];
        for (yearly_rate, group_size, median) in kinds {
            let group_count = arguments.size.servers / group_size;
            let gaps = Exp::new(yearly_rate * f64::from(group_count))?;
            let mut year_fraction = gaps.sample(&mut random);
            while year_fraction < 1.0 {
                let duration = match median {
                    Some(median) => median.mul_f64(LogNormal::new(0.0, OUTAGE_SIGMA)?.sample(&mut random)),
                    None => DISK_REPLACEMENT_DURATION,
                };
                let first_index = random.random_range(0..group_count) * group_size;
                let (time, event) =
                    (Timestamp(YEAR.mul_f64(year_fraction)), Event::Fail { duration, is_disk_lost: median.is_none() });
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
                let copy_duration = duration.mul_f64(self.arguments.write_rate / self.arguments.rebuild_rate);
                let catch_up_duration = MIN_CATCH_UP_DURATION + copy_duration.min(self.environment.rebuild_duration);
                self.environment.catch_up_durations.insert(server_id, catch_up_duration);
                self.environment.outages.remove(&server_id);
                self.servers.get_mut(&server_id).expect("the server exists").restart_process(is_disk_lost);
                self.send_heartbeat(server_id);
            }
            Event::Wake => return self.dirty_servers.extend([server_id]),
        }
        let state = self.core.get_state();
        for volume_id in &state.get_servers()[&server_id].load.volumes {
            self.dirty_volumes.insert(*volume_id);
            for location in state.get_volumes()[volume_id].config.iter_locations() {
                self.servers.get_mut(&location.server_id).expect("the server exists").watch_volume(*volume_id);
                self.dirty_servers.insert(location.server_id);
            }
        }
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
            if !commands.is_empty() {
                self.events.extend(FOLLOW_UP_STEPS.map(|count| (self.now + STEP * count, Event::Timer, ServerId(0))));
            }
            if !(self.deliver_commands() | self.run_servers()) && commands.is_empty() {
                return self.account_volumes();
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
            let (server, mut requests) = (self.servers.get_mut(&server_id).expect("the server exists"), Vec::new());
            let wake_at = server.collect_requests(self.now, &self.environment, &mut requests);
            self.events.extend(wake_at.map(|time| (time, Event::Wake, server_id)));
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
            let is_up = |location: &ReplicaLocation| !self.environment.outages.contains_key(&location.server_id);
            let in_sync_count =
                config.members.iter().filter(|member| member.has_vote && is_up(&member.location)).count();
            let conditions = Conditions {
                is_degraded: in_sync_count < REPLICA_COUNT,
                is_below_quorum: in_sync_count < 2,
                is_unavailable: in_sync_count < 2 || !config.find_primary_location().is_some_and(is_up),
                is_rebuilding: config.learners.iter().any(|learner| learner.session_id.is_some()),
            };
            let (since, previous) = self.conditions.insert(volume_id, (self.now, conditions)).unwrap_or_default();
            let get_seconds = |is_true| if is_true { (self.now - since).as_secs_f64() } else { 0.0 };
            self.totals.degraded += get_seconds(previous.is_degraded);
            self.totals.below_quorum += get_seconds(previous.is_below_quorum);
            self.totals.unavailable += get_seconds(previous.is_unavailable);
            self.totals.rebuilding += get_seconds(previous.is_rebuilding);
        }
    }

    fn print_figures(&mut self) {
        self.dirty_volumes.extend(self.conditions.keys());
        self.account_volumes();
        let (totals, volume_count) = (&self.totals, f64::from(self.arguments.size.volumes));
        let placed_count =
            self.core.get_state().get_event_counts().get(&EventKind::LearnerPlaced).copied().unwrap_or(0);

        println!("degraded_minutes_per_volume: {:.1}", totals.degraded / 60.0 / volume_count);
        println!("below_quorum_seconds_per_volume: {:.2}", totals.below_quorum / volume_count);
        println!("write_unavailable_seconds_per_volume: {:.2}", totals.unavailable / volume_count);
        println!("placed_replicas: {placed_count}");
        println!("copied_petabytes: {:.2}", totals.rebuilding * self.arguments.rebuild_rate / 1e9);
        let degraded = self.conditions.values().filter(|(_, conditions)| conditions.is_degraded);
        println!("degraded_volumes_at_end: {}", degraded.count());
    }
}
