//! Accepts the attached gateway's requests and fences all others.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Attachment, AttachmentGeneration, GatewayShard, GuestReplyBody, GuestRequest, GuestRequestBody, Lsn,
    MAX_RANGE_BYTES, MAX_STREAM_REQUESTS, MAX_TRANSFER_BYTES, Operation, OperationError, Position, RecordBody,
    StreamId,
};

use super::reads::ReadQueue;
use super::stream::{self, Stream, StreamState};
use super::writes::{self, WriteQueue};
use crate::Context;
use crate::local_state::LocalState;
use crate::snapshot_replies::SnapshotConfirmations;

pub(super) struct Frontend {
    pub stream: Option<Stream>,
    pub reads: ReadQueue,
    pub writes: WriteQueue,
    pub snapshot_confirmations: SnapshotConfirmations,
    /// The generation as of the last sequenced record.
    pub generation: AttachmentGeneration,
    /// A stream opens once this record is saved: the epoch's start, a later attachment, or the last one of an unfinished stream.
    attachment_lsn: Lsn,
}

impl Frontend {
    pub fn new(local: &LocalState, epoch_start_lsn: Lsn) -> Self {
        Self {
            stream: None,
            reads: ReadQueue::default(),
            writes: WriteQueue::default(),
            snapshot_confirmations: SnapshotConfirmations::default(),
            generation: local.log.compute_state(epoch_start_lsn).attachment_generation,
            attachment_lsn: epoch_start_lsn,
        }
    }

    pub fn handle_request(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        gateway: GatewayShard,
        request: GuestRequest,
    ) {
        let GuestRequest { volume_id, stream_id, body } = request;
        let is_fencing = !mutation::is_enabled(Mutation::SkipAttachmentFencing);
        if stream_id.generation < self.generation && is_fencing {
            context.server.counters.fenced_guest_requests += 1;
            return stream::send_reply(context, gateway, volume_id, stream_id, GuestReplyBody::Fenced);
        }
        if let GuestRequestBody::Open { last_saved } = body
            && self
                .stream
                .as_ref()
                .is_none_or(|stream| if is_fencing { stream_id > stream.id } else { stream_id != stream.id })
        {
            return self.open_stream(local, context, gateway, stream_id, last_saved);
        }
        let Some(stream) = self.stream.as_mut().filter(|stream| stream.id == stream_id) else {
            return stream::send_reply(context, gateway, volume_id, stream_id, GuestReplyBody::StreamClosed);
        };
        let pending_count = (stream.request_count - stream.reply_count) as usize;
        let reply = match (stream.state, body) {
            (_, GuestRequestBody::Backlog { .. }) => return,
            (StreamState::Opening, _) => GuestReplyBody::Waiting,
            (StreamState::Open, GuestRequestBody::Open { .. }) => GuestReplyBody::Opened,
            (StreamState::Open, GuestRequestBody::Ping { request_count }) if request_count <= stream.request_count => {
                GuestReplyBody::Pong { reply_count: stream.reply_count }
            }
            (StreamState::Open, GuestRequestBody::Operation { sequence, .. }) if sequence <= stream.request_count => {
                return;
            }
            (StreamState::Open, GuestRequestBody::Operation { sequence, operation })
                if sequence == stream.request_count + 1 && pending_count < MAX_STREAM_REQUESTS =>
            {
                stream.request_count = sequence;
                stream.record_arrival(context.server.now, sequence, &operation);
                context.server.record_guest_traffic();
                match (validate_operation(&operation, local.config.get_target_size_bytes()), operation) {
                    (Err(error), _) => stream.complete_operation(context, sequence, Err(error)),
                    (_, Operation::Read { offset, length }) => {
                        self.reads.push(local, context, sequence, offset, length, false)
                    }
                    (_, Operation::GetAllocation { offset, length }) => {
                        self.reads.push(local, context, sequence, offset, length, true)
                    }
                    (_, Operation::GetChanges { offset, length, .. }) => stream.complete_operation(
                        context,
                        sequence,
                        Err(OperationError::InvalidRange { offset, length }),
                    ),
                    (_, Operation::Write { offset, payload }) if !payload.is_valid(local.get_lineage_id(), offset) => {
                        context.server.counters.corrupt_payloads += 1;
                        stream.complete_operation(context, sequence, Err(OperationError::ChecksumMismatch))
                    }
                    (_, Operation::Write { offset, payload }) => {
                        self.writes.push_write(local, context, sequence, offset, payload)
                    }
                    (_, Operation::Trim { offset, length }) => {
                        self.writes.push_trim(local, context, sequence, offset, length)
                    }
                }
                return;
            }
            _ => {
                stream.state = StreamState::Closed;
                GuestReplyBody::StreamClosed
            }
        };
        stream.send(context, reply);
    }

    fn open_stream(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        gateway: GatewayShard,
        id: StreamId,
        last_saved: Position,
    ) {
        if last_saved.epoch < id.epoch && local.log.lacks_position(last_saved) {
            // This replica was elected without a saved write, so its disk or that of an earlier primary was rolled back.
            context.server.counters.rollbacks_detected += 1;
            return local.mark_suspect(context);
        }
        self.raise_generation(local, context, id.generation);
        // A reloaded gateway does not resend the writes of a closed connection, and no read may overtake them.
        if self.stream.as_ref().is_some_and(|stream| stream.request_count > stream.reply_count) {
            self.attachment_lsn = local.log.get_last_lsn();
        }
        // No request of an earlier stream gets an LSN from here on.
        self.reads.clear();
        self.writes.clear();
        self.stream.iter().for_each(|stream| stream.discard_replies(context));
        self.stream = Some(Stream::new(local.header.volume_id, gateway, id));
    }

    fn raise_generation(&mut self, local: &mut LocalState, context: &mut Context, generation: AttachmentGeneration) {
        if generation > self.generation {
            self.generation = generation;
            self.attachment_lsn =
                local.log.sequence_record(context, local.header.sealed_epoch, RecordBody::Attach { generation });
        }
    }

    /// Gives no further LSN to a request of a generation below `generation`.
    pub fn fence_gateways(&mut self, local: &mut LocalState, context: &mut Context, generation: AttachmentGeneration) {
        self.raise_generation(local, context, generation);
        self.fence_stream_if(context, |stream| stream.id.generation < generation);
    }

    /// Gives no further LSN to a request of an attachment that the config has ended.
    pub fn fence_ended_attachment(&mut self, local: &LocalState, context: &mut Context) {
        // A rollback follows the end of the attachment, so this rule would hide the removal of its fence.
        let is_skipped =
            [Mutation::SkipAttachmentFencing, Mutation::SkipRollbackFencing].into_iter().any(mutation::is_enabled);
        if self.writes.has_unsequenced_changes() && !is_skipped {
            self.fence_stream_if(context, |stream| {
                let attachment = Attachment { gateway_id: stream.gateway.gateway_id, generation: stream.id.generation };
                !local.config.has_attachment(attachment)
            });
        }
    }

    fn fence_stream_if(&mut self, context: &mut Context, is_fenced: impl FnOnce(&mut Stream) -> bool) {
        if let Some(stream) = self.stream.take_if(is_fenced) {
            stream.send(context, GuestReplyBody::Fenced);
            self.reads.clear();
            self.writes.clear();
        }
    }

    /// Answers everything that `saved_lsn` and `confirmed_probe_sequence` allow.
    pub fn send_replies(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        saved_lsn: Lsn,
        confirmed_probe_sequence: u64,
    ) {
        self.snapshot_confirmations.send_replies(local, context, confirmed_probe_sequence);
        let Some(stream) = &mut self.stream else { return };
        // Two backups can save a rollback before it is applied here, and a partial write needs its content.
        let is_rolling_back =
            || local.log.iter_unapplied().any(|record| matches!(record.body, RecordBody::Rollback { .. }));
        if stream.state == StreamState::Opening
            && saved_lsn >= self.attachment_lsn
            && !is_rolling_back()
            && !local.is_uncompared()
        {
            stream.state = StreamState::Open;
            stream.send(context, GuestReplyBody::Opened);
        }
        stream.saved_lsn = saved_lsn;
        self.writes.send_replies(context, stream, saved_lsn);
        self.reads.start_and_answer_reads(local, context, stream, saved_lsn, confirmed_probe_sequence);
    }
}

pub(crate) fn validate_operation(operation: &Operation, size_bytes: u64) -> Result<(), OperationError> {
    let (offset, length) = operation.get_range();
    let is_transfer = matches!(operation, Operation::Read { .. } | Operation::Write { .. });
    let max_length = if is_transfer { MAX_TRANSFER_BYTES } else { MAX_RANGE_BYTES };
    let is_in_range =
        (1..=max_length).contains(&length) && offset.checked_add(length).is_some_and(|end| end <= size_bytes);
    match operation {
        _ if !is_in_range => Err(OperationError::InvalidRange { offset, length }),
        Operation::Trim { .. }
            if !writes::is_aligned(offset, length) && writes::get_touched_blocks(offset, length).count() > 1 =>
        {
            Err(OperationError::InvalidRange { offset, length })
        }
        _ => Ok(()),
    }
}
