//! The simulated cluster and its event loop. Each submodule adds the methods for one kind of node or check.

/// Prints a line of the trace. The arguments are not evaluated in an untraced run.
macro_rules! trace {
    ($simulation:expr, $($arguments:tt)*) => {
        if $simulation.config.is_traced {
            println!("{:11.6} {}", $simulation.now.as_secs_f64(), format_args!($($arguments)*));
        }
    };
}

mod checks;
mod checksums;
mod controllers;
mod divergence;
mod gateways;
mod guests;
mod healing;
mod last_copies;
mod messages;
mod pins;
mod promotions;
mod queues;
mod recovery;
mod servers;
mod slowdowns;
mod snapshot_reads;
mod snapshots;
mod verification;
mod workload;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use rustc_hash::FxHasher;
use tervol_api::CreateVolumeRequest;
use tervol_controller::{AdminRequest, Command};
use tervol_protocol::{GatewayId, Message, NetworkOutput, Node, NodeId, ServerId, ShardIndex, Timestamp};

use self::checks::Checker;
use self::controllers::ControllerGroup;

use self::gateways::Gateway;
use self::guests::Guest;
pub use self::guests::GuestKind;
use self::messages::{MessagePredicate, Rule};
pub use self::messages::{RuleAction, RuleId};
pub use self::servers::CrashKind;
use self::servers::Server;
pub use self::slowdowns::Slowdown;
pub use self::snapshot_reads::SnapshotQuery;
use self::workload::Workload;
use crate::history::History;
use crate::network::Network;
use crate::network::fabric::PortId;
use crate::scheduler::Scheduler;
use crate::{Address, Envelope, SimulationConfig, Statistics, Violation};

/// Far above what the workload causes.
const MAX_EVENTS_PER_SECOND: u64 = 500_000;

enum Event {
    Arrival { send_time: Duration, envelope: Box<Envelope> },
    Disconnect { destination: Address, peer: Address },
    Transmission(PortId),
    Wake(Address),
    DiskCompletion { server: usize, shard: usize, boot_count: u64, request_id: u64 },
    Restart { server: usize, boot_count: u64 },
    Commit(Vec<Command>),
    LeaderElected { term: u64 },
    WorkloadStep { volume: usize },
}

#[derive(Clone)]
enum Input {
    /// With the `gateway_shard` of its envelope, which the controller does not see.
    Message(Address, (Option<ShardIndex>, Message)),
    PartialMessage(Address),
    Disconnect(Address),
}

/// What servers, gateways and the controllers have in common.
#[derive(Default)]
struct Process {
    /// The process's clock is the simulated time plus `clock_offset`, minus `start_time`.
    start_time: Duration,
    clock_offset: Duration,
    is_paused: bool,
    is_throttled: bool,
    /// The host is up but the process is not, so connections are refused.
    is_refusing: bool,
    wake_time: Option<Duration>,
    /// When the CPU time of the last iteration and of the queued inputs has passed.
    idle_time: Duration,
    inputs: VecDeque<Input>,
    /// When each peer last had a connection to this process refused.
    refusal_times: BTreeMap<Address, Duration>,
}

/// A cluster whose time passes only in the methods that return a `Result`. Those fail at the first violation.
pub struct Simulation {
    config: SimulationConfig,
    random: SmallRng,
    now: Duration,
    scheduler: Scheduler<Event>,
    network: Network,
    rules: Vec<Rule>,
    /// The predicate of `wait_for_message`, and the first message that matched it.
    watch: Option<(MessagePredicate, Option<Envelope>)>,
    node_ids: BTreeMap<Address, NodeId>,
    processes: BTreeMap<Address, Process>,
    servers: Vec<Server>,
    gateways: Vec<Gateway>,
    guests: Vec<Guest>,
    controllers: ControllerGroup,
    workload: Workload,
    history: History,
    checker: Checker,
    statistics: Statistics,
    fingerprint: FxHasher,
    /// The current simulated second and the number of its events.
    event_rate: (u64, u64),
    violation: Option<Violation>,
}

pub(crate) fn get_volume_name(volume: usize) -> String {
    format!("volume-{volume}")
}

pub(crate) fn parse_volume_name(name: &str) -> Option<usize> {
    name.strip_prefix("volume-")?.parse().ok()
}

impl Simulation {
    /// Starts all nodes, creates the volumes, which are numbered from zero, and waits until they are healthy.
    pub fn start(config: SimulationConfig) -> Result<Self, Violation> {
        let mut random = SmallRng::seed_from_u64(config.seed);
        let mut node_ids = BTreeMap::from([(Address::Controller, NodeId::Controller)]);
        for address in (0..config.server_count).map(Address::Server) {
            node_ids.insert(address, NodeId::Server(ServerId::from_name(&address.to_string())));
        }
        for address in (0..config.gateway_count).map(Address::Gateway) {
            node_ids.insert(address, NodeId::Gateway(GatewayId::from_name(&address.to_string())));
        }
        let mut simulation = Self {
            now: Duration::ZERO,
            scheduler: Scheduler::new(),
            network: Network::new(&config),
            rules: Vec::new(),
            watch: None,
            processes: node_ids.keys().map(|address| (*address, Process::default())).collect(),
            node_ids,
            servers: (0..config.server_count)
                .map(|server| Server::new(config.get_shard_options(server).count))
                .collect(),
            gateways: (0..config.gateway_count).map(|_| Gateway::default()).collect(),
            guests: Vec::new(),
            controllers: ControllerGroup::default(),
            workload: Workload::new(&config, &mut random),
            history: History::default(),
            checker: Checker::default(),
            statistics: Statistics::default(),
            fingerprint: FxHasher::default(),
            event_rate: (0, 0),
            violation: None,
            random,
            config,
        };
        simulation.create_volumes()?;
        Ok(simulation)
    }

    fn create_volumes(&mut self) -> Result<(), Violation> {
        let timeout = self.config.failure_timeout * 20;
        self.commit_initial_commands();
        self.restore_controller_quorum();
        (0..self.config.server_count).for_each(|server| self.start_server(server));
        (0..self.config.gateway_count).for_each(|gateway| self.start_gateway(gateway));
        self.wait_until(timeout, "all servers register", |simulation| {
            (0..simulation.servers.len()).all(|server| simulation.is_registered(server))
        })?;
        self.submit_admin_request(AdminRequest::SetRebuildLimits(self.config.rebuild_limits));
        for name in (0..self.config.volume_count).map(get_volume_name) {
            let request = CreateVolumeRequest {
                name,
                size_bytes: self.config.volume_bytes,
                idempotency_token: None,
                import_token: None,
                pool: Default::default(),
            };
            self.submit_admin_request(AdminRequest::CreateVolume(request));
        }
        self.wait_until(timeout, "all volumes are created", |simulation| {
            simulation.get_cluster_state().get_volumes().len() == simulation.config.volume_count
        })?;
        self.wait_until_healthy(timeout)
    }

    pub fn get_config(&self) -> &SimulationConfig {
        &self.config
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// A hash of the times and kinds of all events so far.
    pub fn get_fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    pub fn list_addresses(&self) -> Vec<Address> {
        self.node_ids.keys().copied().collect()
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Evaluates `predicate` after every event, and returns whether it became true within `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut predicate: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now + timeout;
        loop {
            self.violation.clone().map_or(Ok(()), Err)?;
            if predicate(self) {
                return Ok(true);
            }
            let Some((time, event)) = self.scheduler.pop_event(deadline) else {
                self.now = deadline;
                return Ok(false);
            };
            self.now = time;
            self.handle_event(event);
            self.check_in_sync_reports();
        }
    }

    /// Like [`Self::run_until`], but a timeout is a violation that names `condition`.
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        condition: &str,
        predicate: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        match self.run_until(timeout, predicate)? {
            true => Ok(()),
            false => Err(Violation::Timeout { condition: condition.to_owned(), timeout, state: self.describe_state() }),
        }
    }

    /// Freezes a process. Its messages wait for it, and its disk requests complete.
    pub fn pause_node(&mut self, address: Address) {
        trace!(self, "FAULT pause {address}");
        self.get_process(address).is_paused = true;
    }

    pub fn resume_node(&mut self, address: Address) {
        if self.get_process(address).is_paused {
            self.get_process(address).is_paused = false;
            trace!(self, "FAULT resume {address}");
            self.schedule_wake(address, self.now);
        }
    }

    /// Moves the monotonic clock of a process forward.
    pub fn advance_clock(&mut self, address: Address, duration: Duration) {
        trace!(self, "FAULT clock of {address} jumps by {duration:?}");
        self.get_process(address).clock_offset += duration;
        self.schedule_wake(address, self.now);
    }

    pub(crate) fn count_state(&mut self, name: &str) {
        self.statistics.add_count(name, 1);
    }

    fn report_violation(&mut self, violation: Violation) {
        trace!(self, "VIOLATION {violation}");
        self.violation.get_or_insert(violation);
    }

    fn get_process(&mut self, address: Address) -> &mut Process {
        self.processes.get_mut(&address).expect("the address belongs to a node")
    }

    fn get_local_time(&self, address: Address) -> Timestamp {
        let process = &self.processes[&address];
        Timestamp(self.now + process.clock_offset - process.start_time)
    }

    fn find_address(&self, node_id: NodeId) -> Address {
        let node_id =
            if let NodeId::GatewayShard(shard) = node_id { NodeId::Gateway(shard.gateway_id) } else { node_id };
        *self.node_ids.iter().find(|(_, id)| **id == node_id).expect("the ID belongs to a node").0
    }

    fn start_process(&mut self, address: Address) {
        trace!(self, "FAULT start {address}");
        *self.get_process(address) = Process { start_time: self.now, ..Process::default() };
        self.schedule_wake(address, self.now);
    }

    /// Messages that the process has sent may be lost with it. Without power, it resets no connection.
    fn stop_process(&mut self, address: Address, kind: CrashKind) {
        trace!(self, "FAULT crash {address} {kind:?}");
        *self.get_process(address) = Process { is_refusing: kind == CrashKind::Process, ..Process::default() };
        for peer in self.list_addresses().into_iter().filter(|peer| *peer != address) {
            if self.random.random_bool(0.3) {
                self.network.discard_in_flight(self.now, address, peer);
            }
            if kind == CrashKind::Process {
                self.schedule_disconnect(peer, address);
            }
        }
    }

    fn schedule_wake(&mut self, address: Address, time: Duration) {
        let process = self.get_process(address);
        let time = time.max(process.idle_time);
        if process.wake_time.is_none_or(|wake_time| time < wake_time) {
            process.wake_time = Some(time);
            self.scheduler.schedule_event(time, Event::Wake(address));
        }
    }

    /// Wakes a process that has new input. Inputs that arrive in the meantime join the batch.
    fn schedule_batch(&mut self, address: Address) {
        let delay = Duration::from_nanos(self.random.random_range(0..=self.config.batch_delay.as_nanos() as u64));
        self.schedule_wake(address, self.now + delay);
    }

    fn handle_event(&mut self, event: Event) {
        (self.now, std::mem::discriminant(&event)).hash(&mut self.fingerprint);
        let second = self.now.as_secs();
        // Packets are limited by their links, so they are no sign of a busy loop.
        let event_count = u64::from(!matches!(event, Event::Transmission(_)));
        self.event_rate = (second, event_count + if self.event_rate.0 == second { self.event_rate.1 } else { 0 });
        if self.event_rate.1 > MAX_EVENTS_PER_SECOND {
            return self.report_violation(Violation::BusyLoop { event_count: self.event_rate.1 });
        }
        match event {
            Event::Arrival { send_time, envelope } => self.handle_arrival(send_time, *envelope),
            Event::Disconnect { destination, peer } => self.handle_disconnect(destination, peer),
            Event::Transmission(port_id) => self.finish_transmission(port_id),
            Event::Wake(address) => self.handle_wake(address),
            Event::DiskCompletion { server, shard, boot_count, request_id } => {
                self.complete_disk_request(server, shard, boot_count, request_id)
            }
            Event::Restart { server, boot_count } => self.restart_exited_server(server, boot_count),
            Event::Commit(commands) => self.commit_commands(commands),
            Event::LeaderElected { term } => self.start_leader(term),
            Event::WorkloadStep { volume } => self.step_workload(volume),
        }
    }

    fn handle_wake(&mut self, address: Address) {
        let now = self.now;
        let mut run_time = match address {
            Address::Server(server) => self.config.interference.find_next_run_time(self.config.seed, now, server),
            Address::Gateway(_) | Address::Controller => now,
        };
        let process = self.get_process(address);
        let wake_time = process.wake_time.take_if(|time| *time == now);
        if wake_time.is_none() || process.is_paused {
            return;
        }
        if process.is_throttled {
            run_time = slowdowns::find_next_run_time(run_time);
        }
        if run_time > now {
            return self.schedule_wake(address, run_time);
        }
        let inputs = std::mem::take(&mut process.inputs);
        let local_time = self.get_local_time(address);
        let deadline = match address {
            Address::Server(server) => self.advance_server(server, local_time, inputs),
            Address::Gateway(gateway) => self.advance_gateway(gateway, local_time, inputs),
            Address::Controller => self.advance_controllers(local_time, inputs),
        };
        if let Some(deadline) = deadline {
            self.schedule_wake(address, now + (deadline - local_time).max(Duration::from_micros(5)));
        }
    }
}

fn deliver_input(node: &mut impl Node, now: Timestamp, node_ids: &BTreeMap<Address, NodeId>, input: Input) {
    match input {
        Input::Message(source, (shard_index, message)) => {
            let source = node_ids[&source];
            node.handle_message(now, shard_index.map_or(source, |index| source.with_gateway_shard(index)), message)
        }
        Input::PartialMessage(source) => node.handle_partial_message(now, node_ids[&source]),
        Input::Disconnect(peer) => node.handle_disconnect(now, node_ids[&peer]),
    }
}

/// Passes `inputs` to `node` and advances it. Returns its deadline and what it sends.
fn advance_node(
    node: &mut impl Node,
    now: Timestamp,
    node_ids: &BTreeMap<Address, NodeId>,
    inputs: impl IntoIterator<Item = Input>,
) -> (Timestamp, Vec<NetworkOutput>) {
    inputs.into_iter().for_each(|input| deliver_input(node, now, node_ids, input));
    let deadline = node.advance(now);
    (deadline, std::iter::from_fn(|| node.poll_network_output()).collect())
}
