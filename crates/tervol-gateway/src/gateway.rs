//! The gateway's state machine: clients, attachments and requests to the controller.

pub(crate) mod saved_state;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{
    AttachError, Attachment, AttachmentGeneration, BootId, ControlCommand, ControlRequest, GatewayId, GuestReply,
    GuestReplyBody, Lane, Message, NetworkOutput, Node, NodeId, Revision, SNAPSHOT_SEPARATOR, SnapshotListing,
    Timestamp, VolumeConfig, VolumeId,
};

use crate::attachment::{AttachedVolume, ServerLoad};
use crate::lock_token::split_locked_name;
use crate::readers::ReaderSet;
use crate::timeouts::Timeouts;
use crate::{ClientId, ControlError, Counters, GuestEvent, IoError, IoOutput, IoRequest, QueryId};

/// Limit on unanswered listings, and separately on unanswered attaches.
const MAX_PENDING_CONTROL_REQUESTS: usize = 1024;

#[derive(Clone, Debug)]
pub struct GatewayOptions {
    pub name: String,
    pub boot_id: BootId,
    pub failure_timeout: Duration,
}

/// Everything that the core produces. The driver drains both queues after each `advance`.
#[derive(Default)]
pub(crate) struct Outputs {
    pub network: VecDeque<NetworkOutput>,
    pub events: VecDeque<GuestEvent>,
    pub counters: Counters,
}

impl Outputs {
    pub fn send_control(&mut self, request: ControlRequest) {
        let message = Message::ControlRequest(Box::new(request));
        self.network.push_back(NetworkOutput::Send {
            destination: NodeId::Controller,
            lane: Lane::Foreground,
            message,
        });
    }

    pub fn complete_request(&mut self, client_id: ClientId, tag: u64, result: Result<IoOutput, IoError>) {
        self.counters.failed_requests += u64::from(result.is_err());
        self.events.push_back(GuestEvent::Completed { client_id, tag, result });
    }
}

struct PendingQuery {
    name: Option<String>,
    next_send: Timestamp,
    deadline: Timestamp,
}

struct WaitingClient {
    client_id: ClientId,
    is_forced: bool,
    deadline: Timestamp,
}

/// Outlives its clients: the controller may have granted the attachment, which must then be detached.
struct PendingAttach {
    name: String,
    lock_token: Option<u64>,
    clients: Vec<WaitingClient>,
    next_send: Timestamp,
}

struct PendingDetach {
    generation: AttachmentGeneration,
    /// A revision at which the attachment existed.
    revision: Revision,
    next_send: Timestamp,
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
    queries: BTreeMap<QueryId, PendingQuery>,
    /// By request ID.
    attaches: BTreeMap<u64, PendingAttach>,
    detaches: BTreeMap<VolumeId, PendingDetach>,
    /// No timer is due earlier, so `advance` on the data path does not visit every volume.
    deadline: Timestamp,
    outputs: Outputs,
}

impl GatewayCore {
    pub fn new(options: GatewayOptions) -> Self {
        Self {
            gateway_id: GatewayId::from_name(&options.name),
            boot_id: options.boot_id,
            timeouts: Timeouts::new(options.failure_timeout),
            // `VolumeList` carries no boot ID, so the request IDs of different boots must differ.
            last_id: (options.boot_id.0 << 33) >> 1,
            clients: FxHashMap::default(),
            volumes: BTreeMap::new(),
            readers: ReaderSet::new(Timeouts::new(options.failure_timeout)),
            server_loads: FxHashMap::default(),
            submitted_volumes: Vec::new(),
            recent_volumes: Default::default(),
            queries: BTreeMap::new(),
            attaches: BTreeMap::new(),
            detaches: BTreeMap::new(),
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
        let client = WaitingClient { client_id, is_forced, deadline: now + self.timeouts.control_timeout };
        if let Err(error) = self.check_lock(name, lock_token) {
            self.outputs.events.push_back(GuestEvent::Attached { client_id, result: Err(error) });
        } else if let Some(volume) = self.volumes.values_mut().find(|volume| volume.config.name == name) {
            volume.client_count += 1;
            volume.lock_token = lock_token;
            self.clients.insert(client_id, Ok(volume.config.volume_id));
            self.outputs.events.push_back(GuestEvent::Attached { client_id, result: Ok(volume.get_summary()) });
        } else if let Some(attach) = self.attaches.values_mut().find(|attach| attach.name == name) {
            attach.lock_token = lock_token;
            attach.clients.push(client);
        } else if self.attaches.len() < MAX_PENDING_CONTROL_REQUESTS {
            let attach = PendingAttach { name: name.to_owned(), lock_token, clients: vec![client], next_send: now };
            self.attaches.insert(client_id.0, attach);
            self.deadline = now;
        } else {
            let result = Err(ControlError::TooManyRequests { pending_limit: MAX_PENDING_CONTROL_REQUESTS });
            self.outputs.events.push_back(GuestEvent::Attached { client_id, result });
        }
        client_id
    }

    fn check_lock(&self, name: &str, token: Option<u64>) -> Result<(), ControlError> {
        let volumes = self.volumes.values().filter(|volume| volume.config.name == name && !volume.is_unused());
        let attaches = self.attaches.values().filter(|attach| attach.name == name && !attach.clients.is_empty());
        let mut tokens = volumes.map(|volume| volume.lock_token).chain(attaches.map(|attach| attach.lock_token));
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
                for attach in self.attaches.values_mut() {
                    attach.clients.retain(|client| client.client_id != client_id);
                }
            }
        }
    }

    /// Answered by [`GuestEvent::Completed`] with the same `tag`. A request has no timeout: it waits through any
    /// failover. Overlapping writes and trims of a volume take effect in submission order.
    pub fn submit_request(&mut self, client_id: ClientId, tag: u64, request: IoRequest) {
        let (offset, length) = self.count_request(&request);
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
        !(self.volumes.is_empty() && self.attaches.is_empty() && self.detaches.is_empty())
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns the request's offset and length.
    fn count_request(&mut self, request: &IoRequest) -> (u64, u64) {
        let counters = &mut self.outputs.counters;
        let (request_count, byte_count, offset, length) = match *request {
            IoRequest::Read { offset, length } => {
                (&mut counters.read_requests, Some(&mut counters.read_bytes), offset, length)
            }
            IoRequest::Write { offset, ref data } => {
                (&mut counters.write_requests, Some(&mut counters.write_bytes), offset, data.len() as u64)
            }
            IoRequest::WriteZeros { offset, length } => {
                (&mut counters.write_requests, Some(&mut counters.write_bytes), offset, length)
            }
            IoRequest::Trim { offset, length } => (&mut counters.trim_requests, None, offset, length),
            IoRequest::GetAllocation { offset, length } | IoRequest::GetChanges { offset, length, .. } => {
                (&mut counters.allocation_requests, None, offset, length)
            }
            IoRequest::Flush => (&mut counters.flush_requests, None, 0, 0),
        };
        *request_count += 1;
        if let Some(byte_count) = byte_count {
            *byte_count = byte_count.saturating_add(length);
        }
        (offset, length)
    }

    fn start_query(&mut self, now: Timestamp, name: Option<String>) -> QueryId {
        let query_id = QueryId(self.allocate_id());
        if self.queries.len() < MAX_PENDING_CONTROL_REQUESTS {
            let deadline = now + self.timeouts.control_timeout;
            self.queries.insert(query_id, PendingQuery { name, next_send: now, deadline });
            self.deadline = now;
        } else {
            let result = Err(ControlError::TooManyRequests { pending_limit: MAX_PENDING_CONTROL_REQUESTS });
            self.outputs.events.push_back(GuestEvent::Listed { query_id, result });
        }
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

    fn handle_command(&mut self, now: Timestamp, command: ControlCommand) {
        self.deadline = now;
        // Another cluster uses the same volume IDs for other volumes.
        let own_cluster_id = self.volumes.values().next().map(|volume| volume.config.cluster_id);
        let cluster_id = match &command {
            ControlCommand::AttachResult { result: Ok(config), .. } => Some(config.cluster_id),
            command => command.find_cluster_id(),
        };
        if own_cluster_id.zip(cluster_id).is_some_and(|(own, other)| own != other) {
            return;
        }
        match command {
            ControlCommand::Volume(config) => self.handle_config(now, config),
            ControlCommand::VolumeDeleted { volume_id, .. } => {
                self.detaches.remove(&volume_id);
                self.end_attachment(volume_id, IoError::VolumeDeleted);
            }
            // A deposed leader may not know the grant yet, but its revision then precedes the attachment.
            ControlCommand::NotGranted { volume_id, revision, .. } => {
                if self.detaches.get(&volume_id).is_some_and(|detach| revision > detach.revision) {
                    self.detaches.remove(&volume_id);
                }
                if self.volumes.get(&volume_id).is_some_and(|volume| revision > volume.config.revision) {
                    self.end_attachment(volume_id, IoError::Fenced);
                }
            }
            ControlCommand::SnapshotList { request_id, revision, listing, .. } => {
                self.readers.handle_listing(ClientId(request_id), revision, listing, &mut self.outputs);
            }
            ControlCommand::VolumeList { request_id, volumes } => {
                let query_id = QueryId(request_id);
                if self.queries.remove(&query_id).is_some() {
                    self.outputs.events.push_back(GuestEvent::Listed { query_id, result: Ok(volumes) });
                }
            }
            ControlCommand::AttachResult { boot_id, request_id, result } if boot_id == self.boot_id => {
                if let Some(attach) = self.attaches.remove(&request_id) {
                    self.finish_attach(now, attach, result);
                }
            }
            _ => {}
        }
    }

    fn handle_config(&mut self, now: Timestamp, config: VolumeConfig) {
        let gateway_id = self.gateway_id;

        if let Some(detach) = self.detaches.get(&config.volume_id)
            && config.revision > detach.revision
            && !config.has_attachment(Attachment { gateway_id, generation: detach.generation })
        {
            self.detaches.remove(&config.volume_id);
        }
        if let Some(volume) = self.volumes.get_mut(&config.volume_id)
            && config.revision > volume.config.revision
        {
            let (volume_id, own) = (config.volume_id, Attachment { gateway_id, generation: volume.get_generation() });
            if !volume.update_config(now, own, config, &mut self.outputs) {
                self.end_attachment(volume_id, IoError::Fenced);
            }
        }
    }

    fn finish_attach(&mut self, now: Timestamp, attach: PendingAttach, result: Result<VolumeConfig, AttachError>) {
        let result = result.and_then(|config| {
            match config.iter_attachments().find(|attachment| attachment.gateway_id == self.gateway_id) {
                Some(attachment) => Ok((config, attachment.generation)),
                _ => Err(AttachError::AttachedElsewhere { name: attach.name }),
            }
        });
        let result = result.map_err(ControlError::from).map(|(config, generation)| {
            let volume_id = config.volume_id;
            self.end_attachment(volume_id, IoError::Fenced);
            self.detaches.remove(&volume_id);
            self.outputs.counters.attachments += 1;
            let mut volume = AttachedVolume::new(now, config, generation, self.timeouts, &mut self.outputs);
            volume.client_count = attach.clients.len();
            volume.lock_token = attach.lock_token;
            self.clients.extend(attach.clients.iter().map(|client| (client.client_id, Ok(volume_id))));
            let summary = volume.get_summary();
            self.volumes.insert(volume_id, volume);
            summary
        });
        for client in attach.clients {
            self.outputs.events.push_back(GuestEvent::Attached { client_id: client.client_id, result: result.clone() });
        }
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
                self.detaches.insert(volume_id, PendingDetach { generation, revision, next_send: now });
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

    /// Sends or repeats the requests to the controller that are due, and expires clients that waited too long.
    fn advance_control_requests(&mut self, now: Timestamp) {
        let mut schedule_send = |next_send: &mut Timestamp| {
            let is_due = now >= *next_send;
            if is_due {
                *next_send = now + self.timeouts.ping_interval;
            }
            self.deadline = self.deadline.min(*next_send);
            is_due
        };
        let timeout_error = ControlError::ControllerUnavailable { timeout: self.timeouts.control_timeout };
        for (query_id, _) in self.queries.extract_if(.., |_, query| now >= query.deadline) {
            self.outputs.events.push_back(GuestEvent::Listed { query_id, result: Err(timeout_error.clone()) });
        }
        for (query_id, query) in &mut self.queries {
            if schedule_send(&mut query.next_send) {
                self.outputs
                    .send_control(ControlRequest::ListVolumes { request_id: query_id.0, name: query.name.clone() });
            }
        }
        for (&volume_id, detach) in &mut self.detaches {
            if schedule_send(&mut detach.next_send) {
                self.outputs.send_control(ControlRequest::Detach { volume_id, generation: detach.generation });
            }
        }
        for (&request_id, attach) in &mut self.attaches {
            for WaitingClient { client_id, .. } in attach.clients.extract_if(.., |client| now >= client.deadline) {
                self.outputs.events.push_back(GuestEvent::Attached { client_id, result: Err(timeout_error.clone()) });
            }
            if schedule_send(&mut attach.next_send) {
                // A client that has left must not fence another gateway.
                let is_forced = attach.clients.iter().any(|client| client.is_forced);
                let (boot_id, name) = (self.boot_id, attach.name.clone());
                self.outputs.send_control(ControlRequest::Attach { boot_id, request_id, name, is_forced });
            }
        }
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
            self.advance_control_requests(now);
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
