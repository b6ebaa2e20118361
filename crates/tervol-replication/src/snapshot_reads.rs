//! Serves reads of snapshots, in any role. They need no confirmation of the epoch, because snapshots never change.

use tervol_protocol::{
    GatewayId, Lane, MAX_STREAM_BYTES, MAX_STREAM_REQUESTS, Message, NodeId, Operation, OperationError,
    OperationOutput, ReaderReply, ReaderRequest, ReaderTag,
};

use crate::primary::{get_touched_blocks, validate_operation};
use crate::replica::LocalState;
use crate::{Context, Job, JobOutput, JobTag, SnapshotQuery};

/// The reads of one replica that wait for its disk.
#[derive(Default)]
pub(crate) struct SnapshotReads {
    read_count: usize,
    byte_count: u64,
}

impl SnapshotReads {
    pub fn handle_request(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        gateway_id: GatewayId,
        request: ReaderRequest,
        is_readable: bool,
    ) {
        let ReaderRequest { snapshot_id, tag, operation, .. } = request;
        let is_available = is_readable
            && local.config.readers.contains(&gateway_id)
            && local.config.find_member(local.replica_id).is_some()
            && self.read_count < MAX_STREAM_REQUESTS
            && self.byte_count < MAX_STREAM_BYTES;
        let catalog = &local.log.get_applied_state().catalog;
        let Some(snapshot) = catalog.find_snapshot(snapshot_id).filter(|_| is_available) else {
            return send_reply(context, gateway_id, tag, None);
        };
        let (offset, length) = operation.get_range();
        let (query, byte_count) = match (validate_operation(&operation, snapshot.size_bytes), operation) {
            (Ok(()), Operation::Read { .. }) => (SnapshotQuery::Blocks, length),
            (Ok(()), Operation::GetAllocation { .. }) => (SnapshotQuery::Allocation, 0),
            (Ok(()), Operation::GetChanges { base_id, .. }) => (SnapshotQuery::Changes { base_id }, 0),
            _ => {
                return send_reply(
                    context,
                    gateway_id,
                    tag,
                    Some(Err(OperationError::InvalidRange { offset, length })),
                );
            }
        };
        context.server.counters.snapshot_reads += 1;
        self.read_count += 1;
        self.byte_count += byte_count;
        let job = Job::ReadSnapshot { snapshot_id, query, blocks: get_touched_blocks(offset, length) };
        context.io.start_job(JobTag::SnapshotRead { gateway_id, tag, byte_count }, job);
    }

    pub fn handle_job_result(&mut self, context: &mut Context, tag: JobTag, output: JobOutput) {
        let JobTag::SnapshotRead { gateway_id, tag, byte_count } = tag else { return };
        self.read_count -= 1;
        self.byte_count -= byte_count;
        let result = match output {
            JobOutput::Blocks(payload) => Some(Ok(OperationOutput::Blocks(payload))),
            JobOutput::Allocation(runs) => Some(Ok(OperationOutput::Allocation(runs))),
            JobOutput::Damaged(_) => Some(Err(OperationError::Unreadable)),
            _ => None,
        };
        send_reply(context, gateway_id, tag, result);
    }
}

fn send_reply(
    context: &mut Context,
    gateway_id: GatewayId,
    tag: ReaderTag,
    result: Option<Result<OperationOutput, OperationError>>,
) {
    context.io.send_message(NodeId::Gateway(gateway_id), Lane::Base, Message::ReaderReply(ReaderReply { tag, result }));
}
