//! The server's event handling: recovery, registration, timers and disk stalls.

use std::time::Duration;

use tervol_protocol::{ControlCommand, Message, NetworkOutput, Node, NodeId, ServerId, Timestamp};
use tervol_replication::{Counters, ReplicaSnapshot, ServerState};
use tervol_storage::{DiskQueue, Recovery, Store, StoreError};

use crate::ServerOptions;
use crate::assignments::Assignments;
use crate::effects::Effects;
use crate::registration::{self, DiskHistory};
use crate::replicas::ReplicaSet;
use crate::scrub::Scrubber;
use crate::tasks::TaskSet;
use crate::telemetry::{Gauges, collect_gauges};

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("cannot open the data directory: {0}")]
    Open(StoreError),
    #[error("the disk failed: {0}")]
    Disk(StoreError),
    #[error(
        "name={name} has replicas on another disk, at address={address} on host={host}: issue credentials with a new \
         name. If that server is gone, run `tervol server remove {name}` or wait for the replacement delay"
    )]
    NameInUse { name: String, address: String, host: String },
}

/// Everything that exists once the store is open.
struct RunningServer {
    set: ReplicaSet,
    assignments: Assignments,
    history: DiskHistory,
    scrubber: Scrubber,
    store_task: TaskSet<StoreError>,
    next_tick_time: Timestamp,
    next_heartbeat_time: Timestamp,
}

pub struct ServerCore {
    options: ServerOptions,
    open_task: TaskSet<Result<(Store, Recovery), StoreError>>,
    running: Option<RunningServer>,
    fatal_error: Option<ServerError>,
}

impl ServerCore {
    pub fn new(options: ServerOptions, disk: DiskQueue) -> Self {
        let mut open_task = TaskSet::new();
        open_task.spawn(Store::open(disk, options.store.clone(), options.new_disk_id, options.boot_id));
        Self { options, open_task, running: None, fatal_error: None }
    }

    /// Once set, the server does nothing more and the process must exit.
    pub fn get_fatal_error(&self) -> Option<&ServerError> {
        self.fatal_error.as_ref()
    }

    pub fn get_counters(&self) -> Counters {
        self.running.as_ref().map(|running| running.set.server.counters).unwrap_or_default()
    }

    pub fn get_gauges(&self) -> Gauges {
        self.running.as_ref().map(|running| collect_gauges(&running.set)).unwrap_or_default()
    }

    pub fn get_store(&self) -> Option<&Store> {
        self.running.as_ref().map(|running| &running.set.effects.store)
    }

    /// The log that all replicas hold in memory.
    pub fn get_retained_bytes(&self) -> u64 {
        self.running.as_ref().map_or(0, |running| running.set.server.get_retained_bytes())
    }

    pub fn inspect_replicas(&self) -> Vec<ReplicaSnapshot> {
        let Some(RunningServer { set, .. }) = &self.running else { return Vec::new() };
        set.replicas.values().map(|replica| replica.get_snapshot(&set.server)).collect()
    }

    fn get_running(&mut self, now: Timestamp) -> Option<(&mut RunningServer, &ServerOptions)> {
        let running = self.running.as_mut().filter(|_| self.fatal_error.is_none())?;
        let server = &mut running.set.server;
        // A gap this long between events means that the process was paused.
        if now - server.now > server.failure_timeout / 2 {
            server.responsive_since = now;
        }
        server.now = now;
        Some((running, &self.options))
    }
}

impl RunningServer {
    fn new(options: &ServerOptions, store: Store, recovery: Recovery, now: Timestamp) -> Self {
        let Recovery { disk_id, boot_generation, recent_boot_ids, wal_position, replicas } = recovery;
        tracing::info!(%disk_id, boot_generation, wal_position, replica_count = replicas.len(), "store opened");
        let mut server = ServerState::new(options.boot_id, options.failure_timeout, options.limits);
        (server.now, server.responsive_since) = (now, now);
        let mut store_task = TaskSet::new();
        store_task.spawn(store.run());
        Self {
            set: ReplicaSet::new(server, Effects::new(store)),
            assignments: Assignments::new(ServerId::from_name(&options.name), replicas),
            history: DiskHistory { disk_id, boot_generation, recent_boot_ids, wal_position },
            scrubber: Scrubber::new(options.scrub, now),
            store_task,
            next_tick_time: now,
            next_heartbeat_time: now,
        }
    }

    fn handle_command(&mut self, options: &ServerOptions, command: ControlCommand) {
        if command.find_cluster_id().is_some_and(|cluster_id| !self.assignments.accept_cluster(cluster_id)) {
            self.set.server.counters.foreign_cluster_commands += 1;
            return;
        }
        match command {
            ControlCommand::RegistrationRequired { boot_id, nonce, .. } if boot_id == options.boot_id => {
                registration::send_registration(&mut self.set, options, &self.history, nonce);
            }
            ControlCommand::Assignments { boot_id, revision, configs, .. } if boot_id == options.boot_id => {
                self.assignments.apply_full_list(&mut self.set, revision, configs);
            }
            ControlCommand::Volume(config) => self.assignments.apply_config(&mut self.set, config),
            ControlCommand::VolumeDeleted { volume_id, revision, .. } => {
                self.assignments.apply_deletion(&mut self.set, volume_id, revision)
            }
            command => self.set.handle_command(command),
        }
    }

    fn advance(&mut self, now: Timestamp) -> Result<Timestamp, StoreError> {
        let timeout = self.set.server.failure_timeout;
        self.set.effects.store.set_time(now);
        self.set
            .effects
            .store
            .set_pacing(self.set.server.settings.is_pacing_enabled && self.set.server.has_guest_traffic());
        self.store_task.poll_output().map_or(Ok(()), Err)?;
        let status = self.set.effects.store.get_status();
        (self.set.server.is_disk_full, self.set.server.wal_backlog_bytes) = (status.is_disk_full, status.backlog_bytes);
        self.set.server.is_disk_read_throttled = status.is_read_throttled;
        let is_disk_stalled = status.stall_duration > timeout / 2;
        if now >= self.next_tick_time {
            self.next_tick_time = now + timeout / 20;
            self.set.schedule_tick();
        }
        if now >= self.next_heartbeat_time {
            let has_assignments = self.assignments.is_received();
            self.next_heartbeat_time = now + if has_assignments { timeout / 2 } else { timeout / 10 };
            registration::send_heartbeat(&mut self.set, has_assignments, is_disk_stalled);
        }
        self.set.deliver_completions();
        self.assignments.install_waiting_clones(&mut self.set);
        let scrub_time = self.scrubber.advance(&mut self.set);
        if is_disk_stalled {
            // Peers and gateways must see silence, and this server must not suspect them while it cannot work.
            self.set.server.responsive_since = now;
            let is_for_peer = |output: &NetworkOutput| matches!(output, NetworkOutput::Send { destination, .. } if *destination != NodeId::Controller);
            self.set.effects.outputs.retain(|output| !is_for_peer(output));
        } else {
            self.set.schedule_waiting();
            self.set.advance_scheduled();
            // Starts the new jobs. Those served from memory finish at once.
            self.set.deliver_completions();
            self.set.advance_scheduled();
        }
        self.set.effects.store.advance(now);
        self.store_task.poll_output().map_or(Ok(()), Err)?;
        let is_runnable = self.store_task.is_runnable()
            || self.set.effects.jobs.is_runnable()
            || self.set.has_scheduled() && !is_disk_stalled;
        let wait_time = self.set.has_waiting().then_some(now + (timeout / 1000).max(Duration::from_millis(1)));
        let deadlines = [is_runnable.then_some(now), wait_time, scrub_time, self.set.effects.store.get_deadline()];
        Ok(deadlines.into_iter().flatten().fold(self.next_tick_time, Timestamp::min))
    }
}

impl Node for ServerCore {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message) {
        let Some((running, options)) = self.get_running(now) else { return };
        running.set.server.record_received_message(&message);
        match (source, message) {
            (NodeId::Controller, Message::ControlCommand(command)) => match *command {
                ControlCommand::NameInUse { boot_id, address, host } if boot_id == options.boot_id => {
                    self.fatal_error = Some(ServerError::NameInUse { name: options.name.clone(), address, host });
                }
                command => running.handle_command(options, command),
            },
            (source, message) => running.set.handle_message(source, message),
        }
    }

    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        if let Some((running, _)) = self.get_running(now).filter(|_| matches!(peer, NodeId::Server(_))) {
            running.set.handle_disconnect(peer);
        }
    }

    fn advance(&mut self, now: Timestamp) -> Timestamp {
        match self.open_task.poll_output() {
            Some(Ok((store, recovery))) => self.running = Some(RunningServer::new(&self.options, store, recovery, now)),
            Some(Err(error)) => self.fatal_error = Some(ServerError::Open(error)),
            None if self.open_task.is_runnable() => return now,
            None => {}
        }
        match self.get_running(now).map(|(running, _)| running.advance(now)) {
            Some(Ok(deadline)) => return deadline,
            Some(Err(error)) => self.fatal_error = Some(ServerError::Disk(error)),
            None => {}
        }
        now + self.options.failure_timeout
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        let set = &mut self.running.as_mut().filter(|_| self.fatal_error.is_none())?.set;
        let output = set.effects.outputs.pop_front()?;
        if let NetworkOutput::Send { message, .. } = &output {
            set.server.record_sent_message(message);
        }
        Some(output)
    }
}
