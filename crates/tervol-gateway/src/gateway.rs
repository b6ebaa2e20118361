//! The gateway's state machine: its clients, and the routing of their requests to attached volumes.

mod clients;
mod commands;
pub(crate) mod saved_state;
pub(crate) mod shards;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{
    AttachmentGeneration, BootId, ControlCommand, GatewayId, GatewayInstance, GuestReply, GuestReplyBody, Message,
    NetworkOutput, Node, NodeId, PING_INTERVAL, PeerMonitor, SnapshotListing, Timestamp, VolumeId,
};

use crate::attachment::AttachedVolume;
use crate::common_state::CommonState;
use crate::control_requests::{ControlRequests, Detach};
use crate::outputs::Outputs;
use crate::readers::ReaderSet;
use crate::timeouts::Timeouts;
use crate::{ClientId, Counters, GuestEvent, IoError, IoRequest, QueryId};

#[derive(Clone, Debug)]
pub struct GatewayOptions {
    pub name: String,
    pub boot_id: BootId,
    pub instance: GatewayInstance,
    pub failure_timeout: Duration,
    /// The least time between two batches of a volume with requests in flight.
    pub batch_interval: Duration,
}

/// The driver calls [`Node::advance`] after any batch of calls, then drains [`Node::poll_network_output`] and
/// [`GatewayCore::poll_event`]. It also bounds the requests that each client has submitted.
pub struct GatewayCore {
    gateway_id: GatewayId,
    boot_id: BootId,
    timeouts: Timeouts,
    common: Arc<CommonState>,
    /// Each attached client's volume, or the error that ended its attachment.
    clients: FxHashMap<ClientId, Result<VolumeId, IoError>>,
    volumes: BTreeMap<VolumeId, AttachedVolume>,
    readers: ReaderSet,
    servers: PeerMonitor,
    /// When the waits in `servers` are renewed next. `None` while no volume expects a message.
    renewal_time: Option<Timestamp>,
    /// Volumes with requests that were submitted since the last `advance`.
    submitted_volumes: Vec<VolumeId>,
    control_requests: ControlRequests,
    /// No timer is due earlier, so `advance` on the data path does not visit every volume.
    deadline: Timestamp,
    outputs: Outputs,
}

impl GatewayCore {
    /// Returns the only shard of a gateway.
    pub fn new(options: GatewayOptions) -> Self {
        Self::create_shards(&options, 1).remove(0)
    }

    fn with_common_state(options: &GatewayOptions, common: Arc<CommonState>) -> Self {
        let mut timeouts = Timeouts::new(options.failure_timeout);
        timeouts.batch_interval = options.batch_interval;
        Self {
            gateway_id: GatewayId::from_name(&options.name),
            boot_id: options.boot_id,
            timeouts,
            clients: FxHashMap::default(),
            volumes: BTreeMap::new(),
            readers: ReaderSet::new(timeouts, common.clone()),
            common,
            servers: PeerMonitor::new(timeouts.failure_timeout, PING_INTERVAL, PING_INTERVAL),
            renewal_time: None,
            submitted_volumes: Vec::new(),
            control_requests: ControlRequests::new(options.boot_id, options.instance, timeouts),
            deadline: Timestamp::default(),
            outputs: Outputs::default(),
        }
    }

    /// Lists all volumes. Answered by [`GuestEvent::Listed`].
    pub fn list_volumes(&mut self, now: Timestamp) -> QueryId {
        self.start_query(now, None)
    }

    /// Looks up a volume without attaching it. Answered by [`GuestEvent::Listed`] with one volume or none.
    pub fn describe_volume(&mut self, now: Timestamp, name: &str) -> QueryId {
        let Some(volume) = self.volumes.values_mut().find(|volume| volume.config.name == name) else {
            return self.start_query(now, Some(name.to_owned()));
        };
        let query_id = QueryId(self.common.allocate_id());
        volume.start_size_query(now, query_id, &mut self.outputs);
        query_id
    }

    pub(crate) fn is_volume_attached(&self, name: &str) -> bool {
        self.volumes.values().any(|volume| volume.config.name == name)
    }

    pub(crate) fn has_pending_attach(&self, name: &str) -> bool {
        self.control_requests.has_pending_attach(name)
    }

    /// For a shutdown: forgets the volumes that have clients, without detaching them or answering their requests. Those
    /// clients may reconnect after a restart and resend writes, so their volumes must not look free in between.
    pub fn abandon_clients(&mut self) {
        self.volumes.retain(|_, volume| !volume.may_have_writing_process());
        self.clients.clear();
    }

    /// For a gateway whose revocation has ended its access to all volumes, and which no config can reach any more.
    pub(crate) fn fence_all_clients(&mut self, now: Timestamp) {
        for volume_id in Vec::from_iter(self.volumes.keys().copied()) {
            self.end_attachment(now, volume_id, IoError::Fenced);
        }
        self.readers.fail_open_readers(IoError::VolumeDeleted, &mut self.outputs);
    }

    /// Answered by [`GuestEvent::Completed`] with the same `tag`. A request has no timeout: it waits through any
    /// failover. Overlapping writes and trims of a volume take effect in submission order.
    pub fn submit_request(&mut self, client_id: ClientId, tag: u64, request: IoRequest) {
        let (offset, length) = self.outputs.counters.count_request(&request);
        if self.readers.contains_client(client_id) {
            return self.readers.submit_request(client_id, tag, request, (offset, length), &mut self.outputs);
        }
        let volume = match self.clients.get(&client_id).unwrap_or(&Err(IoError::NotAttached)) {
            Ok(volume_id) => self.volumes.get_mut(volume_id).expect("a client's volume is attached"),
            Err(error) => return self.outputs.complete_request(client_id, tag, Err(*error)),
        };
        if request.is_mutation() && volume.write_access.find_claim(client_id).is_none() {
            return self.outputs.complete_request(client_id, tag, Err(IoError::ReadOnly));
        }
        let Some(end) = offset.checked_add(length).filter(|end| *end <= volume.config.size_bytes) else {
            return self.outputs.complete_request(client_id, tag, Err(IoError::InvalidRange { offset, length }));
        };
        if length > 0 {
            if self.submitted_volumes.last() != Some(&volume.config.volume_id) {
                self.submitted_volumes.push(volume.config.volume_id);
            }
            return volume.submit_request(client_id, tag, &request, offset..end, &mut self.outputs);
        }
        self.outputs.complete_request(client_id, tag, Ok(request.get_empty_output()));
    }

    pub fn poll_event(&mut self) -> Option<GuestEvent> {
        self.outputs.events.pop_front()
    }

    /// Returns `None` unless the client is attached.
    pub fn find_generation(&self, client_id: ClientId) -> Option<AttachmentGeneration> {
        Some(self.volumes[self.clients.get(&client_id)?.as_ref().ok()?].get_generation())
    }

    /// Returns the size up to which an attached client's requests are accepted.
    pub fn find_size_bytes(&self, client_id: ClientId) -> Option<u64> {
        Some(self.volumes[self.clients.get(&client_id)?.as_ref().ok()?].config.size_bytes)
    }

    pub(crate) fn find_volume_size(&mut self, client_id: ClientId) -> Option<u64> {
        self.find_client_volume(client_id).map(|volume| volume.config.size_bytes)
    }

    pub(crate) fn find_client_config(&mut self, client_id: ClientId) -> Option<&tervol_protocol::VolumeConfig> {
        self.find_client_volume(client_id).map(|volume| &volume.config)
    }

    /// Returns that of the client's volume since the last call for any of its clients.
    pub fn take_throttled_time(&mut self, client_id: ClientId) -> crate::ThrottledTime {
        self.find_client_volume(client_id).map(AttachedVolume::take_throttled_time).unwrap_or_default()
    }

    /// Returns the snapshots of the volume, as last heard, if the client has opened one of them.
    pub fn find_snapshot_listing(&self, client_id: ClientId) -> Option<&SnapshotListing> {
        Some(&self.readers.find_reader(client_id)?.listing)
    }

    pub(crate) fn find_snapshot(&self, client_id: ClientId) -> Option<&tervol_protocol::SnapshotSummary> {
        Some(&self.readers.find_reader(client_id)?.snapshot)
    }

    /// Returns a key that the writers of one volume share. Its read-only clients share a second, and its snapshots' a third.
    pub fn find_export_key(&self, client_id: ClientId, is_read_only: bool) -> Option<u64> {
        match self.clients.get(&client_id) {
            Some(result) => result.ok().map(|volume_id| volume_id.0 ^ u64::from(is_read_only) << 63),
            None => self.find_snapshot_listing(client_id).map(|listing| !listing.config.volume_id.0),
        }
    }

    /// Adds the clients, and the activity of each attached volume since the last call.
    pub fn extend_report(&mut self, report: &mut tervol_protocol::GatewayReport) {
        report.client_count += (self.clients.len() + self.readers.count_clients()) as u64;
        report.volumes.extend(self.volumes.iter_mut().map(|(volume_id, volume)| (*volume_id, volume.take_activity())));
    }

    pub fn get_counters(&self) -> Counters {
        self.outputs.counters
    }

    /// Returns whether the controller may still record an attachment of this process.
    pub fn has_attachments(&self) -> bool {
        !self.volumes.is_empty() || self.control_requests.has_attachment_changes()
    }

    fn start_query(&mut self, now: Timestamp, name: Option<String>) -> QueryId {
        let query_id = QueryId(self.common.allocate_id());
        self.control_requests.start_query(now, query_id, name, &mut self.outputs);
        self.deadline = now;
        query_id
    }

    fn handle_reply(&mut self, now: Timestamp, source: NodeId, reply: GuestReply) {
        let volume_count = self.volumes.len();
        if let GuestReplyBody::Redirect(config) = &reply.body {
            self.readers.handle_redirect(source, config);
        }
        let volume = self.volumes.get_mut(&reply.volume_id);
        let Some(volume) = volume.filter(|volume| volume.get_generation() == reply.stream_id.generation) else {
            self.outputs.counters.stale_replies += 1;
            return;
        };
        if let GuestReplyBody::Redirect(config) = reply.body {
            let is_replica =
                volume.config.iter_locations().any(|location| NodeId::Server(location.server_id) == source);
            if is_replica && config.volume_id == reply.volume_id {
                self.handle_command(now, ControlCommand::Volume(*config));
            }
            return;
        }
        // Generations never decrease, so `Fenced` is final on whichever stream it arrives. A standby that has taken over gets a
        // `Redirect` instead.
        if matches!(reply.body, GuestReplyBody::Fenced) {
            return self.end_attachment(now, reply.volume_id, IoError::Fenced);
        }
        volume.handle_reply(now, source, reply.stream_id, reply.body, &mut self.outputs);
        self.deadline = self.deadline.min(if volume.is_unused() { now } else { volume.get_deadline(volume_count) });
    }

    /// Fails all current and future requests of the volume's clients. Those that wait for their admission request a new attachment.
    fn end_attachment(&mut self, now: Timestamp, volume_id: VolumeId, error: IoError) {
        let Some(mut volume) = self.volumes.remove(&volume_id) else { return };
        for mut client in volume.drain_waiting_clients() {
            self.clients.remove(&client.client_id);
            // It must not undo the fence that has just ended the attachment.
            client.request.is_forced = false;
            self.join_attachment(now, self.common.allocate_id(), client);
        }
        let name = volume.config.name.to_string();
        for query in volume.drain_size_queries() {
            self.control_requests.start_query(
                query.start_time,
                query.query_id,
                Some(name.to_string()),
                &mut self.outputs,
            );
            self.deadline = Timestamp::default();
        }
        tracing::warn!(volume = volume.config.name.as_str(), client_count = volume.client_count, %error, "attachment ended");
        self.outputs.counters.fenced_attachments += u64::from(error == IoError::Fenced);
        volume.fail_requests(error, &mut self.outputs);
        for state in self.clients.values_mut().filter(|state| **state == Ok(volume_id)) {
            *state = Err(error);
        }
    }

    /// A byte from a server ends the wait for it, although requests may remain unanswered.
    fn renew_waits(&mut self, now: Timestamp) {
        self.renewal_time = None;
        for server in self.volumes.values().filter_map(AttachedVolume::find_awaited_server) {
            self.servers.expect_reply(now, server);
            self.renewal_time = Some(now + PING_INTERVAL);
        }
    }

    fn advance_volumes(&mut self, now: Timestamp) {
        let volume_count = self.volumes.len();
        self.volumes.retain(|&volume_id, volume| {
            let ended = volume.admit_clients(now, &mut self.outputs);
            for &client_id in ended.refused_ids.iter().chain(&ended.superseded_ids) {
                volume.release_client(client_id);
                self.clients.remove(&client_id);
            }
            self.clients.extend(ended.superseded_ids.into_iter().map(|client_id| (client_id, Err(IoError::Fenced))));
            if volume.is_unused() {
                let generation = volume.get_generation();
                let (name, revision) = (volume.config.name.to_string(), volume.config.revision);
                self.control_requests.start_detach(now, Detach { volume_id, name, generation, revision });
                return false;
            }
            volume.send_due_requests(now, &self.servers, volume_count, &mut self.outputs);
            self.deadline = self.deadline.min(volume.get_deadline(volume_count));
            true
        });
    }
}

impl Node for GatewayCore {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message) {
        self.servers.record_receipt(now, source);
        match (source, message) {
            (NodeId::Server(_), Message::GuestReply(reply)) => self.handle_reply(now, source, reply),
            (NodeId::Server(_), Message::ReaderReply(reply)) => {
                self.readers.handle_reply(now, reply, &mut self.outputs)
            }
            (NodeId::Controller, Message::ControlCommand(command)) => self.handle_command(now, *command),
            (NodeId::Controller, Message::Ping) => self.outputs.network.push_back(NetworkOutput::build_pong(source)),
            _ => {}
        }
    }

    fn handle_partial_message(&mut self, now: Timestamp, source: NodeId) {
        self.servers.record_receipt(now, source);
    }

    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        self.readers.handle_disconnect(now, peer, &mut self.outputs);
        for volume in self.volumes.values_mut() {
            volume.is_config_stale |= peer == NodeId::Controller;
            volume.handle_disconnect(now, peer, &mut self.outputs);
        }
        self.deadline = now;
    }

    fn advance(&mut self, now: Timestamp) -> Timestamp {
        let has_server_changed = self.servers.send_due_pings(now, &mut self.outputs.network);
        if now >= self.deadline || has_server_changed {
            self.deadline = now + self.timeouts.failure_timeout;
            self.advance_volumes(now);
            if let Some(deadline) = self.control_requests.send_due_requests(now, &mut self.outputs) {
                self.deadline = self.deadline.min(deadline);
            }
        }
        let volume_count = self.volumes.len();
        for volume_id in self.submitted_volumes.drain(..) {
            if let Some(volume) = self.volumes.get_mut(&volume_id) {
                volume.send_operations(now, &mut self.outputs);
                self.deadline = self.deadline.min(volume.get_deadline(volume_count));
            }
        }
        if self.renewal_time.map_or(!self.outputs.network.is_empty(), |time| now >= time) {
            self.renew_waits(now);
        }
        let deadlines =
            [self.readers.send_due_requests(now, &mut self.outputs), self.renewal_time, self.servers.get_deadline()];
        deadlines.into_iter().flatten().fold(self.deadline, Timestamp::min)
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        self.outputs.network.pop_front()
    }
}
