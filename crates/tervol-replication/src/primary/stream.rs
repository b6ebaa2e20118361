//! The numbering of one gateway stream's requests and replies.

use rustc_hash::FxHashMap;
use tervol_protocol::{
    GatewayShard, GuestReply, GuestReplyBody, Lane, LatencyKind, Lsn, Message, NodeId, Operation, OperationError,
    OperationOutput, ShardIndex, StreamId, Timestamp, VolumeConfig, VolumeId,
};

use crate::Context;

pub(crate) fn send_reply(
    context: &mut Context,
    gateway: GatewayShard,
    volume_id: VolumeId,
    stream_id: StreamId,
    body: GuestReplyBody,
) {
    let reply = Message::GuestReply(GuestReply { volume_id, stream_id, body });
    context.io.send_message(NodeId::GatewayShard(gateway), Lane::Foreground, reply);
}

/// Answers a confirmation that has reached a backup. A gateway that cannot reach the controllers has no other way to find a new member.
pub(crate) fn redirect_reader(
    context: &mut Context,
    config: &VolumeConfig,
    gateway: GatewayShard,
    request: &tervol_protocol::ReaderRequest,
) {
    if request.find_known_revision().is_some_and(|revision| revision < config.revision)
        && config.readers.contains(&gateway.gateway_id)
    {
        // No attachment has this generation.
        let stream_id = StreamId { epoch: config.epoch, generation: Default::default(), sequence: 0 };
        let body = GuestReplyBody::Redirect(Box::new(config.clone()));
        let reply = Message::GuestReply(GuestReply { volume_id: config.volume_id, stream_id, body });
        // A reader has no foreground connection.
        context.io.send_message(NodeId::GatewayShard(gateway), Lane::Base, reply);
    }
}

/// A gateway that cannot reach the controllers has no other way to find the new primary.
pub(crate) fn redirect_gateways(context: &mut Context, config: &VolumeConfig) {
    for attachment in config.iter_attachments() {
        let stream_id = StreamId { epoch: config.epoch, generation: attachment.generation, sequence: 0 };
        let body = GuestReplyBody::Redirect(Box::new(config.clone()));
        // The config names no shard. A message to one without a connection is dropped.
        for shard_index in ShardIndex::iter_all() {
            let gateway = GatewayShard { gateway_id: attachment.gateway_id, shard_index };
            send_reply(context, gateway, config.volume_id, stream_id, body.clone());
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StreamState {
    /// The attachment is not yet saved.
    Opening,
    Open,
    /// A request was lost.
    Closed,
}

pub(super) struct Stream {
    pub id: StreamId,
    pub state: StreamState,
    pub request_count: u64,
    pub reply_count: u64,
    /// Every reply carries it.
    pub saved_lsn: Lsn,
    pub gateway: GatewayShard,
    volume_id: VolumeId,
    /// The kind and the arrival time of each unanswered read and write, by request sequence.
    arrival_times: FxHashMap<u64, (LatencyKind, Timestamp)>,
}

impl Stream {
    pub fn new(volume_id: VolumeId, gateway: GatewayShard, id: StreamId) -> Self {
        Self {
            id,
            arrival_times: FxHashMap::default(),
            state: StreamState::Opening,
            request_count: 0,
            reply_count: 0,
            saved_lsn: Lsn(0),
            gateway,
            volume_id,
        }
    }

    pub fn send(&self, context: &mut Context, body: GuestReplyBody) {
        send_reply(context, self.gateway, self.volume_id, self.id, body);
    }

    pub fn discard_replies(&self, context: &mut Context) {
        context.io.discard_messages(NodeId::GatewayShard(self.gateway));
    }

    pub fn find_oldest_arrival(&self) -> Option<Timestamp> {
        self.arrival_times.values().map(|(_, time)| *time).min()
    }

    pub fn has_unanswered_requests(&self) -> bool {
        !self.arrival_times.is_empty()
    }

    pub fn record_arrival(&mut self, now: Timestamp, sequence: u64, operation: &Operation) {
        let kind = match operation {
            Operation::Read { .. } => LatencyKind::Read,
            Operation::Write { .. } => LatencyKind::Write,
            _ => return,
        };
        self.arrival_times.insert(sequence, (kind, now));
    }

    pub fn record_admission(&self, context: &mut Context, sequence: u64) {
        if let Some((_, arrival_time)) = self.arrival_times.get(&sequence) {
            context.io.record_queueing_delay(context.server.now - *arrival_time);
        }
    }

    pub fn complete_operation(
        &mut self,
        context: &mut Context,
        sequence: u64,
        result: Result<OperationOutput, OperationError>,
    ) {
        if let Some((kind, arrival_time)) = self.arrival_times.remove(&sequence) {
            let latency = context.server.now - arrival_time;
            context.server.counters.guest_latency.record_latency(kind, latency);
        }
        self.reply_count += 1;
        let (reply_sequence, saved_lsn) = (self.reply_count, self.saved_lsn);
        self.send(context, GuestReplyBody::Completed { reply_sequence, sequence, saved_lsn, result });
    }
}
