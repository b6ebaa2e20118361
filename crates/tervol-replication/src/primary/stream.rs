//! The numbering of one gateway stream's requests and replies.

use rustc_hash::FxHashMap;
use tervol_protocol::{
    GatewayId, GuestReply, GuestReplyBody, Lane, LatencyKind, Message, NodeId, Operation, OperationError,
    OperationOutput, StreamId, Timestamp, VolumeId,
};

use crate::Context;

pub(crate) fn send_reply(
    context: &mut Context,
    gateway_id: GatewayId,
    volume_id: VolumeId,
    stream_id: StreamId,
    body: GuestReplyBody,
) {
    let reply = Message::GuestReply(GuestReply { volume_id, stream_id, body });
    context.io.send_message(NodeId::Gateway(gateway_id), Lane::Foreground, reply);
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
    gateway_id: GatewayId,
    volume_id: VolumeId,
    /// When the gateway was last told of contention, and `request_count` at that time.
    contention_notice: (Option<Timestamp>, u64),
    /// Of the unanswered reads and writes, by request sequence.
    arrival_times: FxHashMap<u64, (LatencyKind, Timestamp)>,
}

impl Stream {
    pub fn new(volume_id: VolumeId, gateway_id: GatewayId, id: StreamId) -> Self {
        Self {
            id,
            arrival_times: FxHashMap::default(),
            contention_notice: (None, 0),
            state: StreamState::Opening,
            request_count: 0,
            reply_count: 0,
            gateway_id,
            volume_id,
        }
    }

    pub fn send(&self, context: &mut Context, body: GuestReplyBody) {
        send_reply(context, self.gateway_id, self.volume_id, self.id, body);
    }

    /// Sends `Contended` at most ten times per timeout, and only to a stream with new requests.
    pub fn report_contention(&mut self, context: &mut Context, has_backup_neighbor: bool) {
        let (server, (notice_time, request_count)) = (&*context.server, self.contention_notice);
        if self.request_count > request_count
            && notice_time.is_none_or(|time| server.now - time >= server.failure_timeout / 10)
            && (has_backup_neighbor || server.has_neighbor(self.volume_id))
        {
            self.contention_notice = (Some(server.now), self.request_count);
            self.send(context, GuestReplyBody::Contended);
        }
    }

    pub fn record_arrival(&mut self, now: Timestamp, sequence: u64, operation: &Operation) {
        let kind = match operation {
            Operation::Read { .. } => LatencyKind::Read,
            Operation::Write { .. } => LatencyKind::Write,
            _ => return,
        };
        self.arrival_times.insert(sequence, (kind, now));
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
            context.server.primary_load.record_latency(latency);
        }
        self.reply_count += 1;
        self.send(context, GuestReplyBody::Completed { reply_sequence: self.reply_count, sequence, result });
    }
}
