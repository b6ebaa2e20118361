//! One attached volume and its stream to the primary.

mod admission;
mod flow_control;
mod saved_state;
mod size_queries;
mod takeover;
mod token_access;
mod write_access;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Attachment, AttachmentGeneration, AttachmentToken, ControlRequest, GuestReplyBody, GuestRequest, GuestRequestBody,
    Lane, Lsn, Message, NetworkOutput, NodeId, OperationOutput, PeerMonitor, Position, StreamId, Timestamp,
    VolumeConfig, VolumeSummary, WriterUpdate,
};

use self::admission::ProbeState;
use self::flow_control::FlowControl;
pub(crate) use self::saved_state::SavedAttachment;
use self::size_queries::SizeQuery;
use self::takeover::Role;
pub(crate) use self::write_access::{WriteAccess, WriteClaim};
use crate::control_requests::WaitingClient;
use crate::failure_detector::FailureDetector;
use crate::outputs::Outputs;
use crate::request_queue::RequestQueue;
use crate::timeouts::Timeouts;
use crate::{ClientId, IoError, IoRequest, QueryId};

#[derive(Clone, Copy)]
enum StreamState {
    Opening,
    Open { request_count: u64, reply_count: u64 },
}

pub(crate) struct AttachedVolume {
    pub config: VolumeConfig,
    /// A newer config may be lost, as after a failed connection to the controller.
    pub is_config_stale: bool,
    /// The next `GetVolume` does not wait for a tick.
    is_config_request_due: bool,
    pub client_count: usize,
    /// That of all its clients.
    pub lock_token: Option<u64>,
    pub write_access: WriteAccess,
    /// An unused token that a controller recovery has restored, and that this gateway has seen replaced.
    replaced_token: Option<AttachmentToken>,
    /// They count in `client_count`. At most one for each connection in its handshake.
    waiting_clients: Vec<(WaitingClient, ProbeState)>,
    timeouts: Timeouts,
    role: Role,
    queue: RequestQueue,
    flow: FlowControl,
    /// At most one for each connection in its handshake.
    size_queries: VecDeque<SizeQuery>,
    /// No answer to a client depends on a later record. A read can return a write whose own reply was lost.
    last_saved: Position,
    /// `last_saved` is from a reply to the holder, so it follows the writes of all earlier attachments. A standby's need not.
    has_reply_as_holder: bool,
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
    detector: FailureDetector,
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
            flow: FlowControl::new(),
            stream_id: StreamId { epoch: config.epoch, generation, sequence: 0 },
            write_access: WriteAccess::new(config.get_writer_record(is_standby)),
            config,
            is_config_stale: false,
            is_config_request_due: false,
            size_queries: VecDeque::new(),
            client_count: 0,
            lock_token: None,
            replaced_token: None,
            waiting_clients: Vec::new(),
            timeouts,
            queue: RequestQueue::default(),
            last_saved: Position::default(),
            has_reply_as_holder: false,
            primary: None,
            stream_state: StreamState::Opening,
            outage_start: now,
            next_tick: now,
            next_reopen: now,
            detector: FailureDetector::new(now, timeouts),
        };
        volume.switch_primary(now, outputs);
        volume
    }

    pub fn get_generation(&self) -> AttachmentGeneration {
        self.stream_id.generation
    }

    pub fn get_summary(&self) -> VolumeSummary {
        VolumeSummary::from(&self.config)
    }

    /// The core visits all its `volume_count` attachments at each deadline, so many of them share their ticks.
    pub fn get_deadline(&self, volume_count: usize) -> Timestamp {
        let tick_time = self.detector.find_next_report_time().map_or(self.next_tick, |time| time.min(self.next_tick));
        let tick_time = self.timeouts.round_tick_time(tick_time, volume_count);
        self.flow.get_deadline().map_or(tick_time, |deadline| deadline.min(tick_time))
    }

    /// Returns the primary's server while this volume expects a message from it.
    pub fn find_awaited_server(&self) -> Option<NodeId> {
        let has_requests = matches!(self.stream_state, StreamState::Open { .. }) && !self.queue.is_empty();
        self.primary.filter(|_| has_requests || !self.detector.is_ping_answered())
    }

    fn has_connections(&self) -> bool {
        self.client_count > 0 || self.write_access.token_access.has_superseded_clients()
    }

    pub fn has_clients_or_requests(&self) -> bool {
        self.has_connections() || !self.queue.is_empty()
    }

    pub fn has_mutations(&self, client_id: ClientId) -> bool {
        self.queue.has_mutations(client_id)
    }

    pub fn drop_unsent_mutations(&mut self, now: Timestamp, client_id: ClientId, outputs: &mut Outputs) {
        // Until then, the primary may execute what the previous stream has sent.
        if matches!(self.stream_state, StreamState::Open { .. }) && self.has_mutations(client_id) {
            self.queue.set_arrival_times(now);
            self.queue.drop_ready_mutations(now, client_id, outputs);
        }
    }

    /// Returns false if no process can use or resend a write of this attachment.
    pub fn may_have_writing_process(&self) -> bool {
        self.has_connections() || !self.write_access.get_disconnected_processes().is_empty()
    }

    pub fn is_unused(&self) -> bool {
        let record = self.config.get_writer_record(!self.is_holder());
        // The token's client can then reconnect while the controllers are down. A detach would also void an uncommitted claim.
        let is_kept_for_token =
            self.is_config_stale && record.is_token_required() || self.write_access.has_uncommitted_claim(record);
        !self.may_have_writing_process() && self.queue.is_empty() && self.size_queries.is_empty() && !is_kept_for_token
    }

    pub fn release_client(&mut self, client_id: ClientId) {
        self.client_count -= 1;
        self.waiting_clients.retain(|(client, _)| client.client_id != client_id);
        self.write_access.remove_client(client_id);
        self.queue.release_client(client_id);
        // A detach cannot be withdrawn, and silent controllers look like running ones. So it waits for their answer.
        if self.client_count == 0 && self.config.get_writer_record(!self.is_holder()).is_token_required() {
            (self.is_config_stale, self.is_config_request_due) = (true, true);
        }
    }

    pub fn take_activity(&mut self) -> tervol_protocol::GuestActivity {
        self.queue.take_activity()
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
        self.take_over_for_write(request, outputs);
        self.detector.record_activity();
        outputs.counters.restricted_requests += u64::from(self.flow.is_window_full());
        self.queue.push_request(client_id, tag, request, range, self.config.lineage_id, outputs);
    }

    /// `config` is newer than the current one. Returns false if it ends the attachment `own`.
    pub fn update_config(
        &mut self,
        now: Timestamp,
        own: Attachment,
        config: VolumeConfig,
        outputs: &mut Outputs,
    ) -> bool {
        let has_taken_over = self.finish_takeover(own, &config, outputs);
        if !has_taken_over && !config.has_attachment(own) {
            return false;
        }
        // A controller recovery has restored a token that this gateway has seen replaced.
        if let Some((restored, known)) = config.writer.token.zip(self.config.writer.token)
            && restored.is_unconfirmed
            && restored.token.revision < known.token.revision
        {
            // The writer of either token has no right. A writer under the plain name has never lost its own.
            if restored.is_required || known.is_required {
                return false;
            }
            self.replaced_token = Some(restored.token);
        }
        let previous = std::mem::replace(&mut self.config, config);
        // The primary may have reported the size of a later config.
        self.config.size_bytes = self.config.size_bytes.max(previous.size_bytes);
        if has_taken_over
            || previous.epoch != self.config.epoch
            || previous.find_primary_location() != self.config.find_primary_location()
        {
            self.switch_primary(now, outputs);
        }
        // A detach may follow before the next tick.
        self.confirm_token(outputs);
        true
    }

    /// Tells recovered controllers that this gateway has never released the attachment that they have restored.
    fn confirm_token(&self, outputs: &mut Outputs) {
        let is_replaced = self.replaced_token.is_some_and(|token| self.config.writer.has_token(token));
        // The restored token may lack its binding, and must not outlast this attachment without it.
        let lacks_claim = self.write_access.has_uncommitted_claim(&self.config.writer);
        if self.is_holder() && self.config.writer.is_token_unconfirmed() && !is_replaced && !lacks_claim {
            let (volume_id, generation) = (self.config.volume_id, self.get_generation());
            let update = WriterUpdate { confirms_token: true, ..WriterUpdate::default() };
            outputs.send_control(ControlRequest::UpdateWriter { volume_id, generation, update });
        }
    }

    fn switch_primary(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.end_stream(now, outputs);
        self.primary = self.config.find_primary_location().map(|location| {
            let node_id = NodeId::Server(location.server_id);
            outputs.network.push_back(NetworkOutput::SetAddress { node_id, address: location.address.clone() });
            node_id
        });
        self.detector.record_liveness(now);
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
            let volume_id = self.config.volume_id;
            outputs.network.extend(self.primary.map(|destination| NetworkOutput::Discard { destination, volume_id }));
        }
        self.stream_id.epoch = self.config.epoch;
        self.stream_id.sequence += 1;
        self.detector.record_activity();
        self.stream_state = StreamState::Opening;
        self.queue.requeue_in_flight(outputs);
    }

    /// Handles every reply but `Fenced` and `Redirect`.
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
                self.detector.record_liveness(now);
                self.send_operations(now, outputs);
            }
            (GuestReplyBody::Size { query_id, size_bytes }, _) => {
                self.handle_size(QueryId(query_id), size_bytes, outputs)
            }
            (GuestReplyBody::Waiting, _) => self.detector.record_liveness(now),
            (
                GuestReplyBody::Completed { reply_sequence, sequence, saved_lsn, result },
                StreamState::Open { reply_count, .. },
            ) if reply_sequence > *reply_count => {
                let has_gap = reply_sequence > *reply_count + 1;
                *reply_count = reply_sequence;
                self.detector.record_completion(now);
                let is_ignored = mutation::is_enabled(Mutation::IgnorePositionOfRead)
                    && matches!(result, Ok(OperationOutput::Blocks(_)));
                if saved_lsn > Lsn(0) && !is_ignored {
                    self.last_saved = self.last_saved.max(Position { epoch: stream_id.epoch, lsn: saved_lsn });
                    self.has_reply_as_holder = self.is_holder();
                }
                // The reply after a gap is still a valid answer.
                self.finish_operation(now, sequence, result, outputs);
                if has_gap {
                    outputs.counters.reply_gaps += 1;
                    self.end_stream(now, outputs);
                }
                self.send_operations(now, outputs);
            }
            (GuestReplyBody::Pong { reply_count: sent_count }, StreamState::Open { reply_count, .. }) => {
                let has_gap = sent_count > *reply_count;
                self.detector.record_liveness(now);
                if has_gap {
                    outputs.counters.reply_gaps += 1;
                    self.end_stream(now, outputs);
                }
            }
            // No refusal counts as liveness: a primary that only refuses must be replaced.
            (GuestReplyBody::StreamClosed, StreamState::Open { .. }) => self.end_stream(now, outputs),
            (GuestReplyBody::StreamClosed | GuestReplyBody::NotPrimary, _) => {
                self.detector.record_refusal(now);
                self.end_stream(now, outputs);
            }
            _ => outputs.counters.stale_replies += 1,
        }
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId, outputs: &mut Outputs) {
        if Some(peer) == self.primary {
            self.detector.discount_pause(now, &mut self.next_tick);
            self.detector.record_reset();
            self.end_stream(now, outputs);
        }
    }

    fn report_primary(&mut self, now: Timestamp, servers: &PeerMonitor, outputs: &mut Outputs) {
        let Some(primary) = self.primary else { return };
        let is_first_report = self.detector.find_next_report_time().is_none();
        let report = self.detector.poll_report(now, servers.get_state(primary), !self.queue.is_empty());
        let Some(is_provisional) = report else { return };
        outputs.counters.primary_suspicions += u64::from(is_first_report);
        let volume_id = self.config.volume_id;
        let epoch = self.config.epoch;
        outputs.send_control(ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional });
    }

    pub fn send_due_requests(
        &mut self,
        now: Timestamp,
        servers: &PeerMonitor,
        volume_count: usize,
        outputs: &mut Outputs,
    ) {
        self.detector.discount_pause(now, &mut self.next_tick);
        if now >= self.next_tick {
            self.exclude_blocked_reads(now);
        }
        self.send_operations(now, outputs);
        self.report_primary(now, servers, outputs);
        if std::mem::take(&mut self.is_config_request_due) || self.is_config_stale && now >= self.next_tick {
            outputs.send_control(ControlRequest::GetVolume { volume_id: self.config.volume_id });
        }
        if now < self.next_tick {
            return;
        }
        self.send_size_query(now, outputs);
        self.confirm_token(outputs);
        let is_idle = self.queue.is_empty() && matches!(self.stream_state, StreamState::Open { .. });
        let is_tick_needed = self.detector.start_tick(now, is_idle, volume_count);
        if !is_tick_needed {
            self.next_tick = now + self.timeouts.ping_interval;
            return;
        }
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
        if !matches!(body, GuestRequestBody::Ping { .. }) || self.detector.is_ping_needed(now) {
            self.send_request(body, outputs);
        }
        self.report_backlog(now, outputs);
        self.next_tick = now + delay;
        let volume_id = self.config.volume_id;
        if self.role == Role::TakingOver {
            self.request_takeover(outputs);
        }
        if self.primary.is_none() && now > self.outage_start && self.has_reply_as_holder {
            let StreamId { epoch, generation, .. } = self.stream_id;
            outputs.send_control(ControlRequest::SavedPosition {
                volume_id,
                epoch,
                generation,
                position: self.last_saved,
            });
        }
        // The controller pushes each new config, but that message may be lost. It also answers a stale suspicion with one.
        if self.detector.is_config_suspected() || self.primary.is_none() {
            outputs.send_control(ControlRequest::GetVolume { volume_id });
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
