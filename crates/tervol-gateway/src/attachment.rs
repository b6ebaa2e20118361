//! One attached volume: its stream to the primary, and the detection of that primary's failure.

use std::ops::Range;
use std::time::Duration;

use tervol_protocol::{
    Attachment, AttachmentGeneration, ControlRequest, GuestReplyBody, GuestRequest, GuestRequestBody, Lane,
    MAX_STREAM_BYTES, MAX_TRANSFER_BYTES, Message, NetworkOutput, NodeId, OperationOutput, Position, StreamId,
    Timestamp, VolumeConfig, VolumeSummary,
};

use crate::fair_share::{FairShare, compute_cost};
use crate::gateway::Outputs;
use crate::rate_limiter::RateLimiter;
use crate::request_queue::RequestQueue;
use crate::timeouts::Timeouts;
use crate::{ClientId, IoError, IoRequest};

/// The streams to one server get equal shares of this many unanswered bytes, so that together they fit the queue of
/// their connection. Unlike a common pool, a share cannot be held by a stalled volume.
const MAX_SERVER_BYTES: u64 = 256 << 20;

/// After this many ping intervals without a request, only one in `IDLE_PING_STRIDE` has a ping, as long as the primary
/// answers. That spares its server most of the cost of an idle volume, and delays no request.
const IDLE_TICK_COUNT: u64 = 15;
const IDLE_PING_STRIDE: u64 = 20;

/// What another process needs to continue an attachment.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct SavedAttachment {
    config: VolumeConfig,
    stream_id: StreamId,
    last_saved: Position,
    lock_token: Option<u64>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ServerLoad {
    /// The attached volumes that the server leads.
    pub volume_count: u64,
    /// When it last completed an operation.
    pub last_progress: Timestamp,
}

#[derive(Clone, Copy)]
enum StreamState {
    Opening,
    Open { request_count: u64, reply_count: u64 },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Holder,
    /// The destination of a handoff, which reads while another gateway writes.
    Standby,
    /// A standby that has a write. It sends nothing until it is the holder.
    TakingOver,
}

pub(crate) struct AttachedVolume {
    pub config: VolumeConfig,
    pub client_count: usize,
    /// That of all its clients.
    pub lock_token: Option<u64>,
    timeouts: Timeouts,
    role: Role,
    queue: RequestQueue,
    limiter: RateLimiter,
    fair_share: FairShare,
    /// When the limits allow the operation that waits for them.
    limit_deadline: Option<Timestamp>,
    last_saved: Position,
    /// `None` during an election.
    primary: Option<NodeId>,
    stream_id: StreamId,
    stream_state: StreamState,
    /// When the last open stream ended or the primary changed. Retries back off from here.
    outage_start: Timestamp,
    /// When the next `Open` or `Ping` is due, along with any request to the controller.
    next_tick: Timestamp,
    /// The earliest `Open` after the end of the next open stream.
    next_reopen: Timestamp,
    /// When the primary last showed that it is alive, moved forward by this process's own pauses.
    last_heard: Timestamp,
    /// When the primary's server last completed an operation of any volume, moved forward likewise.
    last_server_progress: Timestamp,
    /// Until then, a reset may be the primary's reaction to a pause of this process.
    pause_grace_end: Timestamp,
    idle_tick_count: u64,
    is_ping_answered: bool,
    is_primary_suspected: bool,
    is_config_suspected: bool,
}

impl AttachedVolume {
    pub fn new(
        now: Timestamp,
        config: VolumeConfig,
        generation: AttachmentGeneration,
        timeouts: Timeouts,
        outputs: &mut Outputs,
    ) -> Self {
        let is_standby = config.standby.is_some_and(|standby| standby.generation == generation);
        let mut volume = Self {
            role: if is_standby { Role::Standby } else { Role::Holder },
            limiter: RateLimiter::default(),
            fair_share: FairShare::default(),
            limit_deadline: None,
            stream_id: StreamId { epoch: config.epoch, generation, sequence: 0 },
            config,
            client_count: 0,
            lock_token: None,
            timeouts,
            queue: RequestQueue::default(),
            last_saved: Position::default(),
            primary: None,
            stream_state: StreamState::Opening,
            outage_start: now,
            next_tick: now,
            next_reopen: now,
            last_heard: now,
            last_server_progress: now,
            pause_grace_end: now,
            idle_tick_count: 0,
            is_ping_answered: false,
            is_primary_suspected: false,
            is_config_suspected: false,
        };
        volume.limiter.set_limits(volume.config.limits);
        volume.switch_primary(now, outputs);
        volume
    }

    pub fn save_state(&self) -> SavedAttachment {
        SavedAttachment {
            config: self.config.clone(),
            stream_id: self.stream_id,
            last_saved: self.last_saved,
            lock_token: self.lock_token,
        }
    }

    pub fn restore_state(now: Timestamp, saved: SavedAttachment, timeouts: Timeouts, outputs: &mut Outputs) -> Self {
        let mut volume = Self::new(now, saved.config, saved.stream_id.generation, timeouts, outputs);
        (volume.stream_id.sequence, volume.last_saved) = (saved.stream_id.sequence + 1, saved.last_saved);
        volume.lock_token = saved.lock_token;
        volume
    }

    pub fn get_generation(&self) -> AttachmentGeneration {
        self.stream_id.generation
    }

    pub fn get_summary(&self) -> VolumeSummary {
        VolumeSummary { name: self.config.name.clone(), size_bytes: self.config.size_bytes }
    }

    pub fn is_holder(&self) -> bool {
        self.role == Role::Holder
    }

    pub fn get_deadline(&self) -> Timestamp {
        let deadline = self.limit_deadline.map_or(self.next_tick, |deadline| deadline.min(self.next_tick));
        if self.primary.is_some() && !self.is_primary_suspected {
            deadline.min(self.get_silence_deadline())
        } else {
            deadline
        }
    }

    /// Volumes share a connection, so on a slow link a ping can wait behind the data of other volumes. Their
    /// completions therefore extend the timeout, up to a limit.
    fn get_silence_deadline(&self) -> Timestamp {
        let last_progress = if self.is_config_suspected { self.last_heard } else { self.last_server_progress };
        let deadline = self.last_heard.max(last_progress) + self.timeouts.failure_timeout;
        deadline.min(self.last_heard + self.timeouts.congestion_timeout)
    }

    pub fn get_primary(&self) -> Option<NodeId> {
        self.primary
    }

    /// Applies the state that this volume shares with the others on its primary's server.
    pub fn update_server_load(&mut self, load: ServerLoad) {
        self.last_server_progress = self.last_server_progress.max(load.last_progress);
        self.queue.byte_limit = (MAX_SERVER_BYTES / load.volume_count).clamp(MAX_TRANSFER_BYTES, MAX_STREAM_BYTES);
    }

    pub fn is_unused(&self) -> bool {
        self.client_count == 0 && self.queue.is_empty()
    }

    pub fn fail_requests(self, error: IoError, outputs: &mut Outputs) {
        self.queue.fail_requests(error, outputs);
    }

    /// The caller must then call [`Self::send_operations`].
    pub fn submit_request(
        &mut self,
        client_id: ClientId,
        tag: u64,
        request: &IoRequest,
        range: Range<u64>,
        outputs: &mut Outputs,
    ) {
        if self.role == Role::Standby
            && matches!(request, IoRequest::Write { .. } | IoRequest::Trim { .. } | IoRequest::WriteZeros { .. })
        {
            self.role = Role::TakingOver;
            self.request_takeover(outputs);
        }
        self.idle_tick_count = 0;
        self.queue.part_bytes = self.fair_share.find_part_bytes();
        outputs.counters.restricted_requests += u64::from(self.queue.part_bytes.is_some());
        self.queue.push_request(client_id, tag, request, range, outputs);
    }

    fn request_takeover(&self, outputs: &mut Outputs) {
        let (volume_id, generation) = (self.config.volume_id, self.get_generation());
        outputs.send_control(ControlRequest::TakeOver { volume_id, generation });
    }

    /// `config` is newer than the current one. Returns false if it ends the attachment `own`.
    pub fn update_config(
        &mut self,
        now: Timestamp,
        own: Attachment,
        config: VolumeConfig,
        outputs: &mut Outputs,
    ) -> bool {
        let successor = config
            .takeover
            .filter(|takeover| takeover.standby_generation == own.generation)
            .map(|takeover| takeover.generation);
        let generation = successor.unwrap_or(own.generation);
        if !config.has_attachment(Attachment { generation, ..own }) {
            return false;
        }
        if successor.is_some() {
            (self.role, self.stream_id.generation) = (Role::Holder, generation);
            outputs.counters.takeovers += 1;
        }
        self.limiter.set_limits(config.limits);
        let previous = std::mem::replace(&mut self.config, config);
        if successor.is_some()
            || previous.epoch != self.config.epoch
            || previous.find_primary_location() != self.config.find_primary_location()
        {
            self.switch_primary(now, outputs);
        }
        true
    }

    fn switch_primary(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.primary = self.config.find_primary_location().map(|location| {
            let node_id = NodeId::Server(location.server_id);
            outputs.network.push_back(NetworkOutput::SetAddress { node_id, address: location.address.clone() });
            node_id
        });
        self.end_stream(now, outputs);
        self.record_liveness(now);
        self.outage_start = now;
        self.next_tick = now;
    }

    /// Starts the next stream. Only the end of an open stream is followed by an immediate `Open`, so a primary that
    /// refuses every `Open` causes no busy loop.
    fn end_stream(&mut self, now: Timestamp, outputs: &mut Outputs) {
        if let StreamState::Open { .. } = self.stream_state {
            // A path that loses a request of every stream must not get all requests again in every round trip.
            self.next_tick = now.max(self.next_reopen);
            self.next_reopen = self.next_tick + self.timeouts.get_retry_delay(Duration::ZERO);
            self.outage_start = now;
        }
        self.stream_id.epoch = self.config.epoch;
        self.stream_id.sequence += 1;
        self.idle_tick_count = 0;
        self.stream_state = StreamState::Opening;
        self.queue.requeue_in_flight(outputs);
    }

    fn record_liveness(&mut self, now: Timestamp) {
        self.last_heard = now;
        self.is_ping_answered = true;
        self.is_primary_suspected = false;
        self.is_config_suspected = false;
    }

    /// Handles every reply but a holder's `Fenced`.
    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        source: NodeId,
        stream_id: StreamId,
        body: GuestReplyBody,
        outputs: &mut Outputs,
    ) {
        if stream_id != self.stream_id || Some(source) != self.primary {
            outputs.counters.stale_replies += 1;
            return;
        }
        match (body, &mut self.stream_state) {
            (GuestReplyBody::Opened, StreamState::Opening) => {
                outputs.counters.opened_streams += 1;
                self.stream_state = StreamState::Open { request_count: 0, reply_count: 0 };
                self.next_tick = now + self.timeouts.ping_interval;
                self.record_liveness(now);
                self.send_operations(now, outputs);
            }
            (GuestReplyBody::Waiting, _) => self.record_liveness(now),
            (GuestReplyBody::Contended, _) => self.record_contention(now),
            (GuestReplyBody::Completed { reply_sequence, sequence, result }, StreamState::Open { reply_count, .. })
                if reply_sequence > *reply_count =>
            {
                let has_gap = reply_sequence > *reply_count + 1;
                *reply_count = reply_sequence;
                self.record_liveness(now);
                if let Ok(OperationOutput::Saved(position)) = result {
                    self.last_saved = self.last_saved.max(position);
                }
                // The reply after a gap is still a valid answer.
                self.queue.finish_operation(sequence, result, outputs);
                if has_gap {
                    outputs.counters.reply_gaps += 1;
                    self.end_stream(now, outputs);
                }
                self.send_operations(now, outputs);
            }
            (GuestReplyBody::Pong { reply_count: sent_count }, StreamState::Open { reply_count, .. }) => {
                let has_gap = sent_count > *reply_count;
                self.record_liveness(now);
                if has_gap {
                    outputs.counters.reply_gaps += 1;
                    self.end_stream(now, outputs);
                }
            }
            // Neither refusal counts as liveness: a primary that only refuses must be replaced.
            (GuestReplyBody::StreamClosed, _) => self.end_stream(now, outputs),
            // A standby is also fenced by its own takeover, which only a config can tell it.
            (GuestReplyBody::NotPrimary | GuestReplyBody::Fenced, _) => {
                self.is_config_suspected = true;
                self.end_stream(now, outputs);
            }
            _ => outputs.counters.stale_replies += 1,
        }
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId, outputs: &mut Outputs) {
        if Some(peer) != self.primary {
            return;
        }
        self.discount_pause(now);
        // If the primary is dead, the reconnection is refused, and that is reported.
        let is_caused_by_pause = now < std::mem::take(&mut self.pause_grace_end);
        if !is_caused_by_pause {
            self.suspect_primary(now, outputs);
        }
        self.end_stream(now, outputs);
    }

    fn suspect_primary(&mut self, now: Timestamp, outputs: &mut Outputs) {
        if !self.is_primary_suspected {
            self.is_primary_suspected = true;
            self.next_tick = now;
            outputs.counters.primary_suspicions += 1;
        }
    }

    /// A tick that is far overdue shows that this process did not run, so it could not have heard the primary.
    fn discount_pause(&mut self, now: Timestamp) {
        let delay = now - self.next_tick;
        if delay > self.timeouts.ping_interval / 2 {
            self.last_heard = now.min(self.last_heard + delay);
            self.last_server_progress = now.min(self.last_server_progress + delay);
            self.pause_grace_end = now + self.timeouts.ping_interval;
            self.next_tick = now;
        }
    }

    pub fn advance(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.discount_pause(now);
        self.send_operations(now, outputs);
        if self.primary.is_some() && now >= self.get_silence_deadline() {
            self.suspect_primary(now, outputs);
        }
        if now < self.next_tick {
            return;
        }
        let is_idle = self.queue.is_empty() && matches!(self.stream_state, StreamState::Open { .. });
        self.idle_tick_count = if is_idle { self.idle_tick_count + 1 } else { 0 };
        if self.idle_tick_count > IDLE_TICK_COUNT
            && !self.idle_tick_count.is_multiple_of(IDLE_PING_STRIDE)
            && self.is_ping_answered
        {
            (self.last_heard, self.next_tick) = (now, now + self.timeouts.ping_interval);
            return;
        }
        self.is_ping_answered = false;
        let (body, delay) = match self.stream_state {
            StreamState::Opening => (
                if self.is_holder() {
                    GuestRequestBody::Open { last_saved: self.last_saved }
                } else {
                    GuestRequestBody::OpenStandby
                },
                self.timeouts.get_retry_delay(now - self.outage_start),
            ),
            StreamState::Open { request_count, .. } => {
                (GuestRequestBody::Ping { request_count }, self.timeouts.ping_interval)
            }
        };
        self.send_request(body, outputs);
        self.next_tick = now + delay;
        let volume_id = self.config.volume_id;
        if self.is_primary_suspected {
            outputs.send_control(ControlRequest::SuspectPrimary { volume_id, epoch: self.config.epoch });
        }
        if self.role == Role::TakingOver {
            self.request_takeover(outputs);
        }
        // The controller pushes each new config, but that message may be lost.
        if self.is_primary_suspected || self.is_config_suspected || self.primary.is_none() {
            outputs.send_control(ControlRequest::GetVolume { volume_id });
        }
    }

    /// Another volume uses this gateway or one of the volume's servers.
    pub fn record_contention(&mut self, now: Timestamp) {
        if !self.config.limits.is_sharing_disabled {
            self.fair_share.record_contention(now + self.timeouts.failure_timeout / 2);
        }
    }

    pub fn send_operations(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.fair_share.record_load(now, self.queue.get_load());
        self.start_operations(now, outputs);
        self.fair_share.record_load(now, self.queue.get_load());
    }

    fn start_operations(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.limit_deadline = None;
        while let StreamState::Open { request_count, .. } = &mut self.stream_state
            && self.role != Role::TakingOver
            && let Some((charged_count, charged_bytes)) = self.queue.find_next_cost()
        {
            let in_flight = self.queue.get_load().in_flight;
            if in_flight > 0
                && self.fair_share.find_window().is_some_and(|window| in_flight + compute_cost(charged_bytes) > window)
            {
                return;
            }
            if self.limiter.get_ready_time() > now {
                self.limit_deadline = Some(self.limiter.get_ready_time());
                return;
            }
            let Some(operation) = self.queue.start_operation(*request_count + 1) else { return };
            self.limiter.charge_operation(now, charged_count, charged_bytes);
            *request_count += 1;
            let body = GuestRequestBody::Operation { sequence: *request_count, operation };
            self.send_request(body, outputs);
        }
    }

    fn send_request(&self, body: GuestRequestBody, outputs: &mut Outputs) {
        if let Some(destination) = self.primary {
            let request = GuestRequest { volume_id: self.config.volume_id, stream_id: self.stream_id, body };
            let message = Message::GuestRequest(request);
            outputs.network.push_back(NetworkOutput::Send { destination, lane: Lane::Foreground, message });
        }
    }
}
