//! The gateway's state machine: its clients, and the routing of their requests to attached volumes.

mod commands;
pub(crate) mod saved_state;

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{
    AttachmentGeneration, BootId, GatewayId, GuestReply, GuestReplyBody, Message, NetworkOutput, Node, NodeId,
    SNAPSHOT_SEPARATOR, SnapshotListing, Timestamp, VolumeId,
};

use crate::attachment::{AttachedVolume, ServerLoad};
use crate::control_requests::{ControlRequests, Detach};
use crate::lock_token::split_locked_name;
use crate::outputs::Outputs;
use crate::readers::ReaderSet;
use crate::timeouts::Timeouts;
use crate::{ClientId, ControlError, Counters, GuestEvent, IoError, IoRequest, QueryId};

#[derive(Clone, Debug)]
pub struct GatewayOptions {
    pub name: String,
    pub boot_id: BootId,
    pub failure_timeout: Duration,
}

/// The driver calls [`Node::advance`] after any batch of calls, then drains [`Node::poll_network_output`] and
/// [`GatewayCore::poll_event`]. It also bounds the requests that each client has submitted.
pub struct GatewayCore {
    gateway_id: GatewayId,
    boot_id: BootId,
    timeouts: Timeouts,
    last_id: u64,
    /// Each attached client's volume, or the error that ended its attachment.
    clients: FxHashMap<ClientId, Result<VolumeId, IoError>>,
    volumes: BTreeMap<VolumeId, AttachedVolume>,
    readers: ReaderSet,
    server_loads: FxHashMap<NodeId, ServerLoad>,
    /// Volumes with requests that were submitted since the last `advance`.
    submitted_volumes: Vec<VolumeId>,
    recent_volumes: tervol_protocol::RecentVolumes,
    control_requests: ControlRequests,
    /// No timer is due earlier, so `advance` on the data path does not visit every volume.
    deadline: Timestamp,
    outputs: Outputs,
}

impl GatewayCore {
    pub fn new(options: GatewayOptions) -> Self {
        let timeouts = Timeouts::new(options.failure_timeout);
        Self {
            gateway_id: GatewayId::from_name(&options.name),
            boot_id: options.boot_id,
            timeouts,
            // `VolumeList` carries no boot ID, so the request IDs of different boots must differ.
            last_id: (options.boot_id.0 << 33) >> 1,
            clients: FxHashMap::default(),
            volumes: BTreeMap::new(),
            readers: ReaderSet::new(timeouts),
            server_loads: FxHashMap::default(),
            submitted_volumes: Vec::new(),
            recent_volumes: Default::default(),
            control_requests: ControlRequests::new(options.boot_id, timeouts),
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
        let Some(volume) = self.volumes.values().find(|volume| volume.config.name == name) else {
            return self.start_query(now, Some(name.to_owned()));
        };
        let result = Ok(vec![volume.get_summary()]);
        let query_id = QueryId(self.allocate_id());
        self.outputs.events.push_back(GuestEvent::Listed { query_id, result });
        query_id
    }

    /// Joins this gateway's attachment of `name`, or requests one. `is_forced` fences another gateway that holds the
    /// volume. A `name` of the form `VOLUME@SNAPSHOT` opens that snapshot for reading, without an attachment. One of
    /// the form `VOLUME+TOKEN` excludes all clients without that token, and never fences. Answered by
    /// [`GuestEvent::Attached`].
    pub fn attach_volume(&mut self, now: Timestamp, name: &str, is_forced: bool) -> ClientId {
        let client_id = ClientId(self.allocate_id());
        if let Some(names) = name.split_once(SNAPSHOT_SEPARATOR) {
            self.readers.open_snapshot(now, client_id, names, &mut self.outputs);
            return client_id;
        }
        let (name, lock_token) = split_locked_name(name);
        let is_forced = is_forced && lock_token.is_none();
        if let Err(error) = self.check_lock(name, lock_token) {
            self.outputs.events.push_back(GuestEvent::Attached { client_id, result: Err(error) });
        } else if let Some(volume) = self.volumes.values_mut().find(|volume| volume.config.name == name) {
            volume.client_count += 1;
            volume.lock_token = lock_token;
            self.clients.insert(client_id, Ok(volume.config.volume_id));
            self.outputs.events.push_back(GuestEvent::Attached { client_id, result: Ok(volume.get_summary()) });
        } else {
            self.control_requests.start_attach(now, client_id, name, lock_token, is_forced, &mut self.outputs);
            self.deadline = now;
        }
        client_id
    }

    fn check_lock(&self, name: &str, token: Option<u64>) -> Result<(), ControlError> {
        let volumes = self.volumes.values().filter(|volume| volume.config.name == name && !volume.is_unused());
        let pending_token = self.control_requests.find_pending_lock(name);
        let mut tokens = volumes.map(|volume| volume.lock_token).chain(pending_token);
        match tokens.find(|other| *other != token) {
            None => Ok(()),
            Some(None) => Err(ControlError::InUse { name: name.to_owned() }),
            Some(Some(_)) => Err(ControlError::Locked { name: name.to_owned() }),
        }
    }

    /// Ends a client, attached or still waiting. Its requests continue. The volume is detached once it has neither
    /// clients nor requests.
    pub fn release_client(&mut self, client_id: ClientId) {
        match self.clients.remove(&client_id) {
            Some(Ok(volume_id)) => {
                self.volumes.get_mut(&volume_id).expect("a client's volume is attached").client_count -= 1;
                self.deadline = Timestamp::default();
            }
            Some(Err(_)) => {}
            None => {
                self.readers.release_client(client_id, &mut self.outputs);
                self.control_requests.release_client(client_id);
            }
        }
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

    /// Returns the snapshots of the volume, as last heard, if the client has opened one of them.
    pub fn find_snapshot_listing(&self, client_id: ClientId) -> Option<&SnapshotListing> {
        self.readers.find_listing(client_id)
    }

    pub fn get_counters(&self) -> Counters {
        self.outputs.counters
    }

    /// Returns whether the controller may still record an attachment of this process.
    pub fn has_attachments(&self) -> bool {
        !self.volumes.is_empty() || self.control_requests.has_attachment_changes()
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn start_query(&mut self, now: Timestamp, name: Option<String>) -> QueryId {
        let query_id = QueryId(self.allocate_id());
        self.control_requests.start_query(now, query_id, name, &mut self.outputs);
        self.deadline = now;
        query_id
    }

    fn handle_reply(&mut self, now: Timestamp, source: NodeId, reply: GuestReply) {
        if let (GuestReplyBody::Completed { .. }, Some(load)) = (&reply.body, self.server_loads.get_mut(&source)) {
            load.last_progress = now;
        }
        let volume = self.volumes.get_mut(&reply.volume_id);
        let Some(volume) = volume.filter(|volume| volume.get_generation() == reply.stream_id.generation) else {
            self.outputs.counters.stale_replies += 1;
            return;
        };
        // Generations never decrease, so `Fenced` is final on whichever stream it arrives.
        if matches!(reply.body, GuestReplyBody::Fenced) && volume.is_holder() {
            return self.end_attachment(reply.volume_id, IoError::Fenced);
        }
        volume.handle_reply(now, source, reply.stream_id, reply.body, &mut self.outputs);
        self.deadline = self.deadline.min(if volume.is_unused() { now } else { volume.get_deadline() });
    }

    /// Fails all current and future requests of the volume's clients.
    fn end_attachment(&mut self, volume_id: VolumeId, error: IoError) {
        let Some(volume) = self.volumes.remove(&volume_id) else { return };
        tracing::warn!(volume = volume.config.name, client_count = volume.client_count, %error, "attachment ended");
        self.outputs.counters.fenced_attachments += u64::from(error == IoError::Fenced);
        volume.fail_requests(error, &mut self.outputs);
        for state in self.clients.values_mut().filter(|state| **state == Ok(volume_id)) {
            *state = Err(error);
        }
    }

    fn advance_volumes(&mut self, now: Timestamp) {
        self.server_loads.retain(|_, load| std::mem::take(&mut load.volume_count) > 0);
        for primary in self.volumes.values().filter_map(AttachedVolume::get_primary) {
            self.server_loads.entry(primary).or_default().volume_count += 1;
        }
        self.volumes.retain(|&volume_id, volume| {
            if volume.is_unused() {
                let (generation, revision) = (volume.get_generation(), volume.config.revision);
                self.control_requests.start_detach(now, Detach { volume_id, generation, revision });
                return false;
            }
            if let Some(primary) = volume.get_primary() {
                volume.update_server_load(self.server_loads[&primary]);
            }
            volume.advance(now, &mut self.outputs);
            self.deadline = self.deadline.min(volume.get_deadline());
            true
        });
    }
}

impl Node for GatewayCore {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message) {
        match (source, message) {
            (NodeId::Server(_), Message::GuestReply(reply)) => self.handle_reply(now, source, reply),
            (NodeId::Server(_), Message::ReaderReply(reply)) => {
                self.readers.handle_reply(now, reply, &mut self.outputs)
            }
            (NodeId::Controller, Message::ControlCommand(command)) => self.handle_command(now, *command),
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        self.readers.handle_disconnect(now, peer, &mut self.outputs);
        for volume in self.volumes.values_mut() {
            volume.handle_disconnect(now, peer, &mut self.outputs);
        }
        self.deadline = now;
    }

    fn advance(&mut self, now: Timestamp) -> Timestamp {
        if now >= self.deadline {
            self.deadline = now + self.timeouts.failure_timeout;
            self.advance_volumes(now);
            if let Some(deadline) = self.control_requests.advance(now, &mut self.outputs) {
                self.deadline = self.deadline.min(deadline);
            }
        }
        for volume_id in self.submitted_volumes.drain(..) {
            if let Some(volume) = self.volumes.get_mut(&volume_id) {
                self.recent_volumes.record_traffic(now, volume_id);
                if self.recent_volumes.has_neighbor(now, volume_id, self.timeouts.failure_timeout) {
                    volume.record_contention(now);
                }
                volume.send_operations(now, &mut self.outputs);
                self.deadline = self.deadline.min(volume.get_deadline());
            }
        }
        self.readers.advance(now, &mut self.outputs).map_or(self.deadline, |deadline| deadline.min(self.deadline))
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        self.outputs.network.pop_front()
    }
}
