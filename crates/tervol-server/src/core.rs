//! The event handling of one shard: recovery, registration, timers and disk stalls.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{ControlCommand, Message, NetworkOutput, Node, NodeId, ServerId, TimelinePosition, Timestamp};
use tervol_replication::{Counters, ServerState, Timeouts};
use tervol_storage::{DiskQueue, Recovery, Store, StoreError, StoreOptions};

use crate::assignments::Assignments;
use crate::clones::CloneTasks;
use crate::conversion::ConversionPacer;
use crate::effects::Effects;
use crate::metrics::{Gauges, collect_gauges};
use crate::performance::{PerformanceMonitor, build_echo, build_echo_output};
use crate::quarantine::QuarantineGate;
use crate::registration::DiskHistory;
use crate::replicas::ReplicaSet;
use crate::scrub::Scrubber;
use crate::shared_resources::{ShardLoad, SharedResources};
use crate::tasks::TaskSet;
use crate::verification::Verifier;
use crate::{ServerError, ServerOptions, ShardContent, ShardInput, registration};

/// For replicas that wait for a shared resource or a short timer.
const WAIT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Everything that exists once the store is open.
struct RunningServer {
    set: ReplicaSet,
    assignments: Assignments,
    quarantine_gate: Option<QuarantineGate>,
    history: DiskHistory,
    scrubber: Scrubber,
    verifier: Verifier,
    clone_tasks: CloneTasks,
    conversion_pacer: ConversionPacer,
    performance: PerformanceMonitor,
    store_task: TaskSet<StoreError>,
    next_tick_time: Timestamp,
    is_heartbeat_due: bool,
    is_store_stalled: bool,
    /// As of the last heartbeat.
    is_stall_reported: bool,
}

pub struct ShardCore {
    options: ServerOptions,
    shard: usize,
    shard_count: usize,
    resources: SharedResources,
    /// From the end of recovery until the driver takes it.
    content: Option<ShardContent>,
    controller_messages: VecDeque<Message>,
    open_task: TaskSet<Result<(Store, Recovery), StoreError>>,
    running: Option<RunningServer>,
    fatal_error: Option<ServerError>,
    is_stopping: bool,
}

impl ShardCore {
    pub fn new(options: ServerOptions, shard: usize, resources: SharedResources, disk: DiskQueue) -> Self {
        // The disk ID salts every checksum of a store, so no shard accepts a frame of another one.
        let new_disk_id = tervol_protocol::DiskId(options.new_disk_id.0.wrapping_add(shard as u64));
        let mut open_task = TaskSet::new();
        let store_options = StoreOptions { wal_bytes: options.get_shard_wal_bytes(shard), ..options.store.clone() };
        open_task.spawn(Store::open(disk, store_options, new_disk_id, options.boot_id));
        Self {
            options,
            shard,
            shard_count: 0,
            resources,
            content: None,
            controller_messages: VecDeque::new(),
            open_task,
            running: None,
            fatal_error: None,
            is_stopping: false,
        }
    }

    /// Returns a value once, when the store has been opened.
    pub fn take_content(&mut self) -> Option<ShardContent> {
        self.content.take()
    }

    pub fn handle_input(&mut self, now: Timestamp, input: ShardInput) {
        let Some((running, _)) = self.get_running(now) else { return };
        match input {
            ShardInput::Start { cluster_id, shard_count, .. } => {
                if let Some(cluster_id) = cluster_id {
                    running.assignments.accept_cluster(cluster_id);
                }
                self.shard_count = shard_count;
            }
            ShardInput::ControllerDisconnected => running.set.server.record_controller_disconnect(),
            ShardInput::HeartbeatDue => running.is_heartbeat_due = true,
            ShardInput::FromController(message) => self.handle_message(now, NodeId::Controller, message),
        }
    }

    /// [`Node::poll_network_output`] sets these messages aside, because only the coordinator reaches the controller.
    pub fn poll_controller_message(&mut self) -> Option<Message> {
        self.controller_messages.pop_front()
    }

    /// Ends all output, and logs the stop. Returns whether the process may exit. A store that is still opening
    /// logs the stop when it is open, because its new boot ID invalidates the previous stop record.
    pub fn poll_stop(&mut self) -> bool {
        let was_stopping = std::mem::replace(&mut self.is_stopping, true);
        let Some(running) = &mut self.running else { return false };
        if !was_stopping {
            running.assignments.log_stop(&mut running.set);
        }
        running.set.effects.store.request_wal_witness()
    }

    fn start_running(&mut self, store: Store, recovery: Recovery, now: Timestamp) {
        let headers = recovery.replicas.iter().map(|replica| &replica.header);
        self.content = Some(ShardContent {
            cluster_id: headers
                .clone()
                .next()
                .map(|header| header.cluster_id)
                .or(store.get_durable_controller_position().map(|stored| stored.cluster_id)),
            keys: headers.map(|header| header.volume_id.get_shard_key()).collect(),
        });
        store.share_disk_quotas(self.resources.disk_quotas.clone());
        let running = self.running.insert(RunningServer::new(&self.options, store, recovery, now));
        running.set.server.share_link_limits(&self.resources.link_limits);
        if self.is_stopping {
            running.assignments.log_stop(&mut running.set);
        }
    }

    /// Returns `None` unless the store is open.
    fn advance_running(&mut self, now: Timestamp) -> Option<Result<Timestamp, StoreError>> {
        let other_load = self.resources.sum_other_loads(self.shard, self.shard_count);
        let is_cpu_saturated = self.resources.is_cpu_saturated();
        let (running, _) = self.get_running(now)?;
        running.set.server.is_cpu_saturated = is_cpu_saturated;
        let result = running.run_due_work(now, &other_load);
        let load = running.get_load();
        self.resources.publish_load(self.shard, load);
        Some(result)
    }

    /// Returns `None` until a replica on disk or a controller has named the cluster.
    pub fn get_cluster_id(&self) -> Option<tervol_protocol::ClusterId> {
        self.running.as_ref()?.assignments.get_cluster_id()
    }

    /// Once set, the server does nothing more and the process must exit.
    pub fn get_fatal_error(&self) -> Option<&ServerError> {
        self.fatal_error.as_ref()
    }

    /// Returns how late the driver may call `advance`. A shard without any replica's files has only periodic checks.
    pub fn get_timer_slack(&self) -> Duration {
        let empty_server = self.running.as_ref().filter(|running| running.set.effects.store.is_empty());
        empty_server.map_or(Duration::ZERO, |running| running.set.server.timeouts.heartbeat_interval)
    }

    /// Returns the cores that the process may use, if it has background work that must leave a part of them to guests.
    pub(crate) fn find_cpu_quota(&self) -> Option<f64> {
        let quota_cores = self.resources.get_cpu_quota()?;
        let ReplicaSet { server, effects, .. } = &self.running.as_ref()?.set;
        (server.is_disk_paced() && (server.has_rebuild() || effects.store.has_background_step())).then_some(quota_cores)
    }

    /// Returns the latency of the last log write, if a guest now waits for another one and background work must yield to it.
    pub(crate) fn find_expected_write_latency(&self) -> Option<Duration> {
        let set = &self.running.as_ref()?.set;
        (set.server.is_disk_paced() && !set.effects.pending_writes.is_empty()).then_some(set.last_write_latency)
    }

    pub(crate) fn set_cpu_retry_time(&mut self, retry_time: Option<Timestamp>) {
        self.running.iter_mut().for_each(|running| running.set.server.set_cpu_retry_time(retry_time));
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

    /// The driver calls this after `advance`. `take_counts` returns the segments sent to a peer since it was last asked.
    pub fn sample_segments(&mut self, take_counts: impl FnMut(ServerId) -> Option<tervol_transport::SegmentCounts>) {
        if let Some(running) = &mut self.running {
            running.performance.sample_segments(take_counts);
        }
    }

    #[cfg(feature = "test-util")]
    pub fn inspect_replicas(&self) -> Vec<crate::ReplicaSnapshot> {
        let Some(RunningServer { set, .. }) = &self.running else { return Vec::new() };
        set.replicas.values().map(|replica| replica.get_snapshot(&set.server)).collect()
    }

    fn get_running(&mut self, now: Timestamp) -> Option<(&mut RunningServer, &ServerOptions)> {
        let running = self.running.as_mut().filter(|_| self.fatal_error.is_none())?;
        running.set.server.set_time(now);
        Some((running, &self.options))
    }
}

impl RunningServer {
    fn new(options: &ServerOptions, store: Store, recovery: Recovery, now: Timestamp) -> Self {
        let Recovery { disk_id, boot_generation, recent_boot_ids, wal_position, replicas, provisional_quarantine } =
            recovery;
        let quarantine_gate = provisional_quarantine.map(|quarantine| QuarantineGate::new(quarantine, &replicas));
        let controller_position = store.get_durable_controller_position();
        tracing::info!(%disk_id, boot_generation, wal_position, replica_count = replicas.len(), "store opened");
        let mut server = ServerState::new(options.boot_id, options.failure_timeout, options.limits);
        server.set_time(now);
        server.record_own_stall();
        let mut assignments = Assignments::new(ServerId::from_name(&options.name), replicas, controller_position);
        let stopped_boot_id = controller_position.and_then(|stored| stored.stopped_boot_id);
        assignments.previous_boot_id = recent_boot_ids.get(1).copied();
        assignments.is_log_complete = stopped_boot_id.is_some_and(|id| assignments.previous_boot_id == Some(id))
            || mutation::is_enabled(Mutation::AssumeCleanStop);
        let mut store_task = TaskSet::new();
        store_task.spawn(store.run());
        Self {
            set: ReplicaSet::new(server, Effects::new(store)),
            assignments,
            quarantine_gate,
            history: DiskHistory { disk_id, boot_generation, recent_boot_ids, wal_position },
            scrubber: Scrubber::new(options.scrub, now),
            verifier: Verifier::new(options.scrub.verification_step_count),
            clone_tasks: CloneTasks::new(),
            conversion_pacer: ConversionPacer::new(options.scrub.conversion_bytes_per_second),
            performance: PerformanceMonitor::default(),
            store_task,
            next_tick_time: now,
            is_heartbeat_due: false,
            is_store_stalled: false,
            is_stall_reported: false,
        }
    }

    fn handle_command(&mut self, options: &ServerOptions, command: ControlCommand) {
        if !self.assignments.accept_sender(&self.set, &command) {
            self.set.server.counters.foreign_cluster_commands += 1;
            return;
        }
        match command {
            ControlCommand::RegistrationRequired { boot_id, nonce, .. } if boot_id == options.boot_id => {
                registration::send_registration(&mut self.set, options, &self.history, nonce);
            }
            ControlCommand::Assignments { boot_id, position, configs, unclaimed_ids, .. }
                if boot_id == options.boot_id =>
            {
                if let Some(gate) = &self.quarantine_gate {
                    if !gate.are_replicas_expendable(position.revision, &configs, &unclaimed_ids) {
                        return;
                    }
                    self.quarantine_gate = None;
                    self.set.effects.store.confirm_quarantines();
                }
                self.assignments.apply_full_list(&mut self.set, position, configs, unclaimed_ids);
            }
            ControlCommand::StorePosition { boot_id, position, .. } if boot_id == options.boot_id => {
                self.assignments.witness_position(&self.set, position);
            }
            ControlCommand::TakeInventory { boot_id, generation, .. }
                if boot_id == options.boot_id && self.quarantine_gate.is_none() =>
            {
                self.assignments.send_inventory(&mut self.set, generation);
            }
            ControlCommand::Volume(config) => self.assignments.apply_config(&mut self.set, config),
            ControlCommand::VolumeDeleted { volume_id, revision, timeline_id, .. } => {
                self.assignments.apply_deletion(&mut self.set, volume_id, TimelinePosition { revision, timeline_id })
            }
            ControlCommand::TestLink { peer_id, byte_count } => {
                self.set.effects.outputs.push_back(build_echo(self.set.server.now, peer_id, byte_count))
            }
            ControlCommand::BypassFollower { volume_id, replica_id, must_stay } => {
                self.set.deliver(volume_id, |replica, context| {
                    replica.handle_bypass_request(context, replica_id, must_stay)
                });
            }
            ControlCommand::PrioritizeVerification { verified_counts } => {
                self.verifier.verified_counts = verified_counts
            }
            command => self.set.handle_command(command),
        }
    }

    /// Must precede the computation of the deadline, because it may schedule an echo.
    fn record_sent_messages(&mut self) {
        for output in &self.set.effects.outputs {
            if let NetworkOutput::Send { message, .. } = output {
                self.set.server.record_sent_message(message);
                self.performance.record_sent_message(self.set.server.now, message);
            }
        }
    }

    fn get_load(&self) -> ShardLoad {
        ShardLoad {
            is_disk_stalled: self.is_store_stalled,
            occupied_shard_count: u64::from(!self.set.replicas.is_empty()),
            base_lane_bytes: self.set.server.counters.count_base_lane_bytes(),
            replication: self.set.server.get_load(),
            store: self.set.effects.store.get_load(),
        }
    }

    /// `other_load` is that of the other shards.
    fn run_due_work(&mut self, now: Timestamp, other_load: &ShardLoad) -> Result<Timestamp, StoreError> {
        self.set.server.set_other_load(other_load.replication);
        self.set.effects.store.set_other_load(other_load.store);
        let Timeouts { disk_stall, tick_interval, .. } = self.set.server.timeouts;
        self.set.effects.store.set_time(now);
        self.set.effects.store.set_pacing(self.set.server.is_disk_paced());
        self.set.effects.store.set_tolerated_delay(self.set.server.get_tolerated_disk_delay());
        self.store_task.poll_output().map_or(Ok(()), Err)?;
        let status = self.set.effects.store.get_status();
        self.set.server.set_disk_full(status.is_disk_full, status.is_wal_exhausted);
        self.set.server.set_backlog_space(status.has_backlog_file_space, status.can_double_backlog_files);
        // Reclaimable space does not count, because the checkpoint that frees it needs free space.
        let is_reserve_low = status.free_bytes < status.reserved_bytes / 2;
        self.set.server.set_low_reserve(is_reserve_low.then_some(status.free_bytes));
        // A server that waits for evictions must look failed to its peers, and get no new replica.
        self.is_store_stalled = status.stall_duration > disk_stall || self.quarantine_gate.is_some();
        let is_disk_stalled = self.is_store_stalled || other_load.is_disk_stalled;
        if now >= self.next_tick_time {
            self.next_tick_time = now + tick_interval;
            self.set.schedule_tick();
        }
        // The controller would take the silence of an unreported stall for a cut path.
        if self.is_heartbeat_due || is_disk_stalled != self.is_stall_reported {
            self.is_stall_reported = is_disk_stalled;
            self.is_heartbeat_due = false;
            let performance = self.performance.take_report(&self.set);
            registration::send_heartbeat(
                &mut self.set,
                &self.assignments,
                &self.clone_tasks,
                &self.verifier,
                is_disk_stalled,
                performance,
            );
        }
        self.set.deliver_completions();
        self.assignments.acknowledge_durable_position(&mut self.set);
        self.assignments.install_waiting_clones(&mut self.set);
        let is_clone_task_runnable = self.clone_tasks.poll_tasks(&mut self.set);
        let is_verifier_runnable = self.verifier.poll_steps(&mut self.set);
        let scrub_time = self.scrubber.poll_reads(&mut self.set, other_load);
        let conversion_time = self.conversion_pacer.poll_conversions(&mut self.set, other_load);
        let mut bulk_time = None;
        if is_disk_stalled {
            // Peers and gateways must see silence, and this server must not suspect them while it cannot work.
            self.set.server.record_own_stall();
            let is_for_peer = |output: &NetworkOutput| matches!(output, NetworkOutput::Send { destination, .. } if *destination != NodeId::Controller);
            self.set.effects.outputs.retain(|output| !is_for_peer(output));
        } else {
            self.set.schedule_waiting();
            self.set.advance_scheduled();
            // Starts the new jobs. Those served from memory finish at once.
            self.set.deliver_completions();
            self.set.advance_scheduled();
            bulk_time = self.set.server.send_bulk_messages(|output| self.set.effects.outputs.push_back(output));
            self.set.monitor_peers();
            self.performance.send_due_echoes(&mut self.set);
        }
        self.record_sent_messages();
        self.set.effects.store.start_due_work(now);
        self.store_task.poll_output().map_or(Ok(()), Err)?;
        let is_runnable = self.store_task.is_runnable()
            || is_clone_task_runnable
            || is_verifier_runnable
            || self.set.effects.jobs.is_runnable()
            || self.set.has_scheduled() && !is_disk_stalled;
        let wait_time = self.set.has_waiting().then_some(now + WAIT_POLL_INTERVAL);
        let deadlines = [
            is_runnable.then_some(now),
            wait_time,
            bulk_time,
            scrub_time,
            conversion_time,
            self.performance.get_deadline().filter(|_| !is_disk_stalled),
            self.set.server.peers.get_deadline(),
            self.set.effects.store.get_deadline(),
        ];
        Ok(deadlines.into_iter().flatten().fold(self.next_tick_time, Timestamp::min))
    }
}

impl Node for ShardCore {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message) {
        let Some((running, options)) = self.get_running(now) else { return };
        running.set.server.record_received_message(source, &message);
        running.performance.record_received_message(now, &message);
        running.set.server.peers.record_receipt(now, source);
        match (source, message) {
            (NodeId::Controller, Message::ControlCommand(command)) => match *command {
                ControlCommand::NameInUse { boot_id, is_same_disk, address, host } if boot_id == options.boot_id => {
                    let name = options.name.clone();
                    self.fatal_error = Some(match is_same_disk {
                        true => ServerError::CopiedDirectory { name, address, host },
                        false => ServerError::NameInUse { name, address, host },
                    });
                }
                ControlCommand::PlacementRefused { boot_id, reason } if boot_id == options.boot_id => {
                    self.fatal_error = Some(ServerError::PlacementRefused { reason });
                }
                command => running.handle_command(options, command),
            },
            (NodeId::Server(_), Message::Echo { send_time, padding }) => running.set.effects.outputs.push_back(
                build_echo_output(source, Message::EchoReply { send_time, padding_bytes: padding.data.len() as u64 }),
            ),
            (NodeId::Server(peer), Message::EchoReply { send_time, padding_bytes }) => {
                if padding_bytes == 0 {
                    running.set.server.record_round_trip(now - Timestamp(send_time));
                }
                running.performance.record_round_trip(peer, now - Timestamp(send_time), padding_bytes)
            }
            (source, message) => running.set.handle_message(source, message),
        }
    }

    fn handle_partial_message(&mut self, now: Timestamp, source: NodeId) {
        if let Some((running, _)) = self.get_running(now) {
            running.set.server.peers.record_receipt(now, source);
        }
    }

    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        if let Some((running, _)) = self.get_running(now).filter(|_| matches!(peer, NodeId::Server(_))) {
            running.set.handle_disconnect(peer);
        }
    }

    fn advance(&mut self, now: Timestamp) -> Timestamp {
        match self.open_task.poll_output() {
            Some(Ok((store, recovery))) => self.start_running(store, recovery, now),
            Some(Err(error)) => self.fatal_error = Some(ServerError::Open(error)),
            None if self.open_task.is_runnable() => return now,
            None => {}
        }
        match self.advance_running(now) {
            Some(Ok(deadline)) => return deadline,
            Some(Err(error)) => self.fatal_error = Some(ServerError::Disk(error)),
            None => {}
        }
        now + self.options.failure_timeout
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        let RunningServer { set, .. } = self.running.as_mut().filter(|_| self.fatal_error.is_none())?;
        if self.is_stopping {
            set.effects.outputs.clear();
        }
        loop {
            let output = set.effects.outputs.pop_front()?;
            match output {
                NetworkOutput::Send { destination: NodeId::Controller, message, .. } => {
                    self.controller_messages.push_back(message)
                }
                output => return Some(output),
            }
        }
    }
}
