//! The replicas of a server: routes inputs to them and advances those that have work.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tervol_protocol::{
    ClusterVersion, ControlCommand, Fenced, Message, NetworkOutput, NodeId, RepairMessage, ServerId, VolumeId,
};
use tervol_replication::{Context, JobOutput, JobTag, Replica, ServerState};

use crate::effects::{Effects, ReplicaEffects, ReplicaKey, WriteOwner};
use crate::telemetry::TelemetryCollector;
use crate::ticks::TickSchedule;

pub(crate) struct ReplicaSet {
    pub server: ServerState,
    pub effects: Effects,
    pub telemetry: TelemetryCollector,
    pub replicas: FxHashMap<VolumeId, Replica>,
    /// The first block of each damaged range that a job has found since the scrubber last took them.
    pub damaged_blocks: Vec<(VolumeId, u64)>,
    /// Set for the verifier when a replica is inserted, or gets a config.
    pub has_new_config: bool,
    /// Of the log write that became durable last.
    pub last_write_latency: std::time::Duration,
    /// Replicas with an input since their last `advance`.
    scheduled: BTreeSet<VolumeId>,
    /// Replicas that wait for a shared resource or a short timer.
    waiting: BTreeSet<VolumeId>,
    ticks: TickSchedule,
    /// The peers that have sent no message since their last disconnect.
    disconnected_peers: BTreeSet<NodeId>,
}

impl ReplicaSet {
    pub fn new(server: ServerState, effects: Effects) -> Self {
        Self {
            server,
            effects,
            telemetry: TelemetryCollector::default(),
            replicas: FxHashMap::default(),
            damaged_blocks: Vec::new(),
            has_new_config: false,
            last_write_latency: Default::default(),
            scheduled: BTreeSet::new(),
            waiting: BTreeSet::new(),
            ticks: TickSchedule::default(),
            disconnected_peers: BTreeSet::new(),
        }
    }

    pub fn insert_replica(&mut self, key: ReplicaKey, create_replica: impl FnOnce(&mut Context) -> Replica) {
        let mut io = ReplicaEffects { effects: &mut self.effects, key, now: self.server.now };
        let replica = create_replica(&mut Context { server: &mut self.server, io: &mut io });
        self.replicas.insert(key.volume_id, replica);
        self.scheduled.insert(key.volume_id);
    }

    fn call_replica<Value>(
        &mut self,
        volume_id: VolumeId,
        action: impl FnOnce(&mut Replica, &mut Context) -> Value,
    ) -> Option<Value> {
        let replica = self.replicas.get_mut(&volume_id)?;
        let key = ReplicaKey { volume_id, replica_id: replica.get_id() };
        let mut io = ReplicaEffects { effects: &mut self.effects, key, now: self.server.now };
        Some(action(replica, &mut Context { server: &mut self.server, io: &mut io }))
    }

    /// Gives an input to the volume's replica, if there is one, and schedules it.
    pub fn deliver(&mut self, volume_id: VolumeId, action: impl FnOnce(&mut Replica, &mut Context)) {
        if self.call_replica(volume_id, action).is_some() {
            self.scheduled.insert(volume_id);
        }
    }

    /// Like `deliver`, unless the replica has been replaced.
    pub fn deliver_to_key(&mut self, key: ReplicaKey, action: impl FnOnce(&mut Replica, &mut Context)) {
        self.deliver(key.volume_id, |replica, context| {
            if replica.get_id() == key.replica_id {
                action(replica, context);
            }
        });
    }

    /// Like `deliver`, and reports the session if the replica refuses the message as stale.
    fn deliver_fenced<Body>(
        &mut self,
        sender: ServerId,
        message: Fenced<Body>,
        handle_message: impl FnOnce(&mut Replica, &mut Context, ServerId, Fenced<Body>),
    ) {
        let volume_id = message.volume_id;
        let session = message.session;
        let stale_count = self.server.counters.count_stale_messages();
        self.deliver(volume_id, |replica, context| handle_message(replica, context, sender, message));
        if self.server.counters.count_stale_messages() != stale_count {
            self.telemetry.record_refusal(&self.server, &self.replicas[&volume_id], sender, session);
        }
    }

    pub fn handle_message(&mut self, source: NodeId, message: Message) {
        if !self.disconnected_peers.is_empty() {
            self.disconnected_peers.remove(&source);
        }
        if !message.is_well_formed() {
            self.server.counters.malformed_messages += 1;
            return;
        }
        match (source, message) {
            (_, Message::Ping) => self.effects.outputs.push_back(NetworkOutput::build_pong(source)),
            (NodeId::GatewayShard(gateway), Message::GuestRequest(request)) => {
                self.deliver(request.volume_id, |replica, context| {
                    replica.handle_guest_request(context, gateway, request)
                });
            }
            (NodeId::GatewayShard(gateway), Message::ReaderRequest(request)) => {
                self.deliver(request.volume_id, |replica, context| {
                    replica.handle_reader_request(context, gateway, request)
                });
            }
            (NodeId::Server(server_id), Message::Primary(message)) => {
                self.deliver_fenced(server_id, message, Replica::handle_primary_message);
            }
            (NodeId::Server(server_id), Message::Follower(message)) => {
                self.deliver_fenced(server_id, message, Replica::handle_follower_message);
            }
            (NodeId::Server(server_id), Message::Repair(message)) => {
                let (RepairMessage::Request { volume_id, .. } | RepairMessage::Reply { volume_id, .. }) = message;
                self.deliver(volume_id, |replica, context| replica.handle_repair_message(context, server_id, message));
            }
            _ => {}
        }
    }

    pub fn handle_command(&mut self, command: ControlCommand) {
        match command {
            ControlCommand::HeartbeatReply { settings, cluster_version } => {
                if cluster_version >= Some(ClusterVersion::V8) {
                    self.effects.store.enable_split_pages();
                }
                self.server.handle_heartbeat_reply(settings, cluster_version)
            }
            ControlCommand::PrepareHandover { volume_id, epoch, target } => {
                self.deliver(volume_id, |replica, context| replica.handle_handover_request(context, epoch, target));
            }
            ControlCommand::Inspect { volume_id, inspection_id } => {
                self.deliver(volume_id, |replica, context| replica.handle_inspection_request(context, inspection_id));
            }
            ControlCommand::Verify { volume_id, verify_id } => {
                self.deliver(volume_id, |replica, context| replica.handle_verify_request(context, verify_id));
            }
            _ => {}
        }
    }

    pub fn handle_disconnect(&mut self, peer: NodeId) {
        if self.disconnected_peers.insert(peer) {
            for volume_id in Vec::from_iter(self.replicas.keys().copied()) {
                self.deliver(volume_id, |replica, context| replica.handle_disconnect(context, peer));
            }
            return;
        }
        // Each failed dial repeats the event. It is news only for a link that has started since, and the next tick runs that.
        for volume_id in Vec::from_iter(self.ticks.iter_active().chain(self.scheduled.iter().copied())) {
            self.call_replica(volume_id, |replica, context| replica.handle_disconnect(context, peer));
        }
    }

    pub fn is_new_damage(&self, volume_id: VolumeId, blocks: &std::ops::Range<u64>) -> bool {
        self.replicas.get(&volume_id).is_some_and(|replica| replica.is_new_damage(blocks))
    }

    /// Delivers finished log writes and storage jobs.
    pub fn deliver_completions(&mut self) {
        while let Some(ticket) = self.effects.store.poll_durable_ticket() {
            // No replica waits for its creation or deletion.
            let Some((owner, start_time)) = self.effects.pending_writes.remove(&ticket) else { continue };
            let latency = self.server.now - start_time;
            self.last_write_latency = latency;
            self.server.counters.wal_latency.record_latency(latency);
            self.effects.replica_delays.entry(owner.get_volume_id()).or_default().disk_write.record_delay(latency);
            if let WriteOwner::RunningReplica(key) = owner {
                self.deliver_to_key(key, |replica, _| replica.handle_write_completion());
            }
        }
        while let Some(result) = self.effects.jobs.poll_output() {
            let Some((key, tag, output)) = result else { continue };
            if let JobOutput::Damaged(blocks) = &output {
                if self.is_new_damage(key.volume_id, blocks) {
                    tracing::warn!(volume_id = %key.volume_id, ?blocks, "blocks fail their checksums");
                }
                self.damaged_blocks.push((key.volume_id, blocks.start));
            }
            match (&tag, &output) {
                (JobTag::GuestRead { start_time, .. }, _) => {
                    let delays = self.effects.replica_delays.entry(key.volume_id).or_default();
                    delays.disk_read.record_delay(self.server.now - *start_time);
                }
                (&JobTag::SnapshotRead { byte_count, .. }, _) => {
                    let delays = self.effects.replica_delays.entry(key.volume_id).or_default();
                    delays
                        .snapshot_reads
                        .get_or_insert_default()
                        .add_reads(tervol_protocol::ReadTotal { read_count: 1, byte_count });
                }
                (JobTag::RepairWrite { .. }, JobOutput::Done) => self.telemetry.record_repair(key.volume_id),
                _ => {}
            }
            self.deliver_to_key(key, |replica, context| replica.handle_job_result(context, tag, output));
        }
    }

    /// Followers answer their primaries, so this server waits for every peer to which a primary is about to send.
    pub fn monitor_peers(&mut self) {
        for output in &self.effects.outputs {
            if let NetworkOutput::Send { destination, message: Message::Primary(_), .. } = output {
                self.server.peers.expect_reply(self.server.now, *destination);
            }
        }
        let has_changed = self.server.peers.send_due_pings(self.server.now, &mut self.effects.outputs);
        if has_changed {
            self.scheduled.extend(self.ticks.iter_active());
        }
    }

    pub fn schedule_tick(&mut self) {
        self.server.set_replica_count(self.replicas.len());
        self.scheduled.extend(self.ticks.start_tick(&self.server, &self.replicas));
    }

    pub fn schedule_waiting(&mut self) {
        self.scheduled.append(&mut self.waiting);
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn has_scheduled(&self) -> bool {
        !self.scheduled.is_empty()
    }

    pub fn advance_scheduled(&mut self) {
        while let Some(volume_id) = self.scheduled.pop_first() {
            self.ticks.record_run(volume_id);
            if self.call_replica(volume_id, Replica::run_due_work) == Some(true) {
                self.waiting.insert(volume_id);
            }
        }
    }
}
