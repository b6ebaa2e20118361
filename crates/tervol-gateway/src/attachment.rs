//! One attached volume and its stream to the primary.

mod flow_control;
mod saved_state;
mod takeover;

use std::ops::Range;
use std::time::Duration;

use tervol_protocol::{
    Attachment, AttachmentGeneration, ControlRequest, GuestReplyBody, GuestRequest, GuestRequestBody, Lane, Message,
    NetworkOutput, NodeId, OperationOutput, Position, StreamId, Timestamp, VolumeConfig, VolumeSummary,
};

pub(crate) use self::flow_control::ServerLoad;
pub(crate) use self::saved_state::SavedAttachment;
use self::takeover::Role;
use crate::failure_detector::FailureDetector;
use crate::fair_share::FairShare;
use crate::outputs::Outputs;
use crate::rate_limiter::RateLimiter;
use crate::request_queue::RequestQueue;
use crate::timeouts::Timeouts;
use crate::{ClientId, IoError, IoRequest};

#[derive(Clone, Copy)]
enum StreamState {
    Opening,
    Open { request_count: u64, reply_count: u64 },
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
            detector: FailureDetector::new(now, timeouts),
        };
        volume.limiter.set_limits(volume.config.limits);
        volume.switch_primary(now, outputs);
        volume
    }

    pub fn get_generation(&self) -> AttachmentGeneration {
        self.stream_id.generation
    }

    pub fn get_summary(&self) -> VolumeSummary {
        VolumeSummary { name: self.config.name.clone(), size_bytes: self.config.size_bytes }
    }

    pub fn get_deadline(&self) -> Timestamp {
        let deadline = self.limit_deadline.map_or(self.next_tick, |deadline| deadline.min(self.next_tick));
        if self.primary.is_some() && !self.detector.is_primary_suspected {
            deadline.min(self.detector.get_silence_deadline())
        } else {
            deadline
        }
    }

    pub fn get_primary(&self) -> Option<NodeId> {
        self.primary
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
        self.take_over_for_write(request, outputs);
        self.detector.record_activity();
        self.queue.part_bytes = self.fair_share.find_part_bytes();
        outputs.counters.restricted_requests += u64::from(self.queue.part_bytes.is_some());
        self.queue.push_request(client_id, tag, request, range, outputs);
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
        self.limiter.set_limits(config.limits);
        let previous = std::mem::replace(&mut self.config, config);
        if has_taken_over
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
        self.detector.record_new_primary(now);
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
        self.detector.record_activity();
        self.stream_state = StreamState::Opening;
        self.queue.requeue_in_flight(outputs);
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
                self.detector.record_liveness(now);
                self.send_operations(now, outputs);
            }
            (GuestReplyBody::Waiting, _) => self.detector.record_liveness(now),
            (GuestReplyBody::Contended, _) => self.record_contention(now),
            (GuestReplyBody::Completed { reply_sequence, sequence, result }, StreamState::Open { reply_count, .. })
                if reply_sequence > *reply_count =>
            {
                let has_gap = reply_sequence > *reply_count + 1;
                *reply_count = reply_sequence;
                self.detector.record_completion(now);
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
                self.detector.record_liveness(now);
                if has_gap {
                    outputs.counters.reply_gaps += 1;
                    self.end_stream(now, outputs);
                }
            }
            // Neither refusal counts as liveness: a primary that only refuses must be replaced.
            (GuestReplyBody::StreamClosed, _) => self.end_stream(now, outputs),
            // A standby is also fenced by its own takeover, which only a config can tell it.
            (GuestReplyBody::NotPrimary | GuestReplyBody::Fenced, _) => {
                self.detector.is_config_suspected = true;
                self.end_stream(now, outputs);
            }
            _ => outputs.counters.stale_replies += 1,
        }
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId, outputs: &mut Outputs) {
        if Some(peer) != self.primary {
            return;
        }
        self.detector.discount_pause(now, &mut self.next_tick);
        if !self.detector.take_reset_grace(now) {
            self.suspect_primary(now, outputs);
        }
        self.end_stream(now, outputs);
    }

    fn suspect_primary(&mut self, now: Timestamp, outputs: &mut Outputs) {
        if !self.detector.is_primary_suspected {
            self.detector.is_primary_suspected = true;
            self.next_tick = now;
            outputs.counters.primary_suspicions += 1;
        }
    }

    pub fn advance(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.detector.discount_pause(now, &mut self.next_tick);
        self.send_operations(now, outputs);
        if self.primary.is_some() && now >= self.detector.get_silence_deadline() {
            self.suspect_primary(now, outputs);
        }
        if now < self.next_tick {
            return;
        }
        let is_idle = self.queue.is_empty() && matches!(self.stream_state, StreamState::Open { .. });
        if !self.detector.start_tick(now, is_idle) {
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
        self.next_tick = now + delay;
        let volume_id = self.config.volume_id;
        if self.detector.is_primary_suspected {
            outputs.send_control(ControlRequest::SuspectPrimary { volume_id, epoch: self.config.epoch });
        }
        if self.role == Role::TakingOver {
            self.request_takeover(outputs);
        }
        // The controller pushes each new config, but that message may be lost.
        if self.detector.is_primary_suspected || self.detector.is_config_suspected || self.primary.is_none() {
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
