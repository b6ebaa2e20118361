//! Confirms that a snapshot exists, and sends the replies to its readers.

use std::collections::VecDeque;

use tervol_protocol::{
    GatewayShard, Lane, MAX_STREAM_REQUESTS, Message, NodeId, OperationError, OperationOutput, ReaderReply,
    ReaderRequest, ReaderTag, RecordBody, SnapshotId, VolumeId,
};

use crate::Context;
use crate::local_state::LocalState;

/// A primary's confirmation requests, each with the first probe that was sent after its arrival.
#[derive(Default)]
pub(crate) struct SnapshotConfirmations(VecDeque<(u64, GatewayShard, ReaderRequest)>);

impl SnapshotConfirmations {
    /// A full queue drops its oldest request, which the gateway repeats.
    pub fn push_request(&mut self, probe_sequence: u64, gateway: GatewayShard, request: ReaderRequest) {
        if self.0.len() == MAX_STREAM_REQUESTS {
            self.0.pop_front();
        }
        self.0.push_back((probe_sequence, gateway, request));
    }

    /// The log of a confirmed primary contains every acknowledged deletion.
    pub fn send_replies(&mut self, local: &LocalState, context: &mut Context, confirmed_probe_sequence: u64) {
        while let Some((_, gateway, request)) =
            self.0.pop_front_if(|(sequence, ..)| *sequence <= confirmed_probe_sequence)
        {
            let ReaderRequest { volume_id, snapshot_id, tag, .. } = request;
            if local.config.readers.contains(&gateway.gateway_id)
                && local.log.get_applied_state().catalog.find_snapshot(snapshot_id.into()).is_some()
                && has_intact_snapshot(local, snapshot_id)
            {
                send_reply(context, gateway, volume_id, tag, None);
            }
        }
    }
}

/// After a restart, the disk may be ahead of the applied LSN. Only a snapshot's own deletion frees versions that it reads.
pub(crate) fn has_intact_snapshot(local: &LocalState, id: SnapshotId) -> bool {
    local.can_vote()
        && !local.is_snapshot_damaged(id)
        && local.log.iter_unapplied().all(|record| record.body != RecordBody::DeleteSnapshot { id: id.into() })
}

pub(crate) fn send_reply(
    context: &mut Context,
    gateway: GatewayShard,
    volume_id: VolumeId,
    tag: ReaderTag,
    result: Option<Result<OperationOutput, OperationError>>,
) {
    context.io.send_message(
        NodeId::GatewayShard(gateway),
        Lane::Base,
        Message::ReaderReply(ReaderReply { volume_id, tag, result }),
    );
}
