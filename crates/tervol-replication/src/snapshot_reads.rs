//! Serves reads of snapshots, in any role. Snapshots never change, so only their existence needs a confirmation of the epoch.

use rustc_hash::FxHashMap;
use tervol_protocol::{
    GatewayId, GatewayShard, MAX_STREAM_BYTES, MAX_STREAM_REQUESTS, Operation, OperationError, OperationOutput,
    ReaderRequest, ReaderTag, ShardIndex,
};

use crate::local_state::LocalState;
use crate::primary::{get_touched_blocks, validate_operation};
use crate::snapshot_replies::{has_intact_snapshot, send_reply};
use crate::{Context, Job, JobOutput, JobTag, SnapshotQuery};

#[derive(PartialEq, Eq, Hash)]
struct ReadKey {
    gateway_id: GatewayId,
    reader_id: u64,
    sequence: u64,
}

impl ReadKey {
    fn new(gateway_id: GatewayId, tag: ReaderTag) -> Self {
        Self { gateway_id, reader_id: tag.reader_id, sequence: tag.sequence }
    }
}

/// The reads of one replica that wait for its disk.
#[derive(Default)]
pub(crate) struct SnapshotReads {
    /// The latest attempt of each read, and the shard of its reader.
    attempts: FxHashMap<ReadKey, (u64, ShardIndex)>,
    byte_count: u64,
}

/// Makes the reader ask another member.
pub(crate) fn refuse_request(context: &mut Context, gateway: GatewayShard, request: &ReaderRequest) {
    send_reply(context, gateway, request.volume_id, request.tag, None);
}

impl SnapshotReads {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn handle_request(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        gateway: GatewayShard,
        request: ReaderRequest,
        is_readable: bool,
    ) {
        let ReaderRequest { volume_id, snapshot_id, tag, operation } = request;
        let key = ReadKey::new(gateway.gateway_id, tag);
        // Otherwise retries would lengthen the queue that has caused them.
        if let Some((attempt, _)) = self.attempts.get_mut(&key) {
            *attempt = tag.attempt.max(*attempt);
            return;
        }
        let is_base_damaged =
            matches!(operation, Operation::GetChanges { base_id, .. } if local.is_snapshot_damaged(base_id));
        let is_available = (is_readable || has_intact_snapshot(local, snapshot_id))
            && !local.is_snapshot_damaged(snapshot_id)
            && !is_base_damaged
            && !local.is_uncompared()
            && local.config.readers.contains(&gateway.gateway_id)
            && local.config.find_member(local.replica_id).is_some()
            && self.attempts.len() < MAX_STREAM_REQUESTS
            && self.byte_count < MAX_STREAM_BYTES;
        let catalog = &local.log.get_applied_state().catalog;
        let Some(snapshot) = catalog.find_snapshot(snapshot_id.into()).filter(|_| is_available) else {
            return send_reply(context, gateway, volume_id, tag, None);
        };
        let (offset, length) = operation.get_range();
        // The store answers a query with a prefix of bounded cost, so its length needs no limit.
        let is_in_range = length > 0 && offset.checked_add(length).is_some_and(|end| end <= snapshot.size_bytes);
        let (query, byte_count) = match operation {
            Operation::Read { .. } if validate_operation(&operation, snapshot.size_bytes).is_ok() => {
                (SnapshotQuery::Blocks, length)
            }
            Operation::GetAllocation { .. } if is_in_range => (SnapshotQuery::Allocation, 0),
            Operation::GetChanges { base_id, .. } if is_in_range => (SnapshotQuery::Changes { base_id }, 0),
            _ => {
                return send_reply(
                    context,
                    gateway,
                    volume_id,
                    tag,
                    Some(Err(OperationError::InvalidRange { offset, length })),
                );
            }
        };
        if local.has_held_blocks(&get_touched_blocks(offset, length)) {
            return send_reply(context, gateway, volume_id, tag, Some(Err(OperationError::Unreadable)));
        }
        context.server.counters.snapshot_reads += 1;
        self.attempts.insert(key, (tag.attempt, gateway.shard_index));
        self.byte_count += byte_count;
        let job =
            Job::ReadSnapshot { snapshot_id: snapshot_id.into(), query, blocks: get_touched_blocks(offset, length) };
        context.io.start_job(JobTag::SnapshotRead { gateway_id: gateway.gateway_id, volume_id, tag, byte_count }, job);
    }

    pub fn handle_job_result(&mut self, context: &mut Context, tag: JobTag, output: JobOutput) {
        let JobTag::SnapshotRead { gateway_id, volume_id, tag, byte_count } = tag else { return };
        let (attempt, shard_index) =
            self.attempts.remove(&ReadKey::new(gateway_id, tag)).expect("each job has an attempt");
        let gateway = GatewayShard { gateway_id, shard_index };
        let tag = ReaderTag { attempt, ..tag };
        self.byte_count -= byte_count;
        let result = match output {
            JobOutput::Blocks(payload) => Some(Ok(OperationOutput::Blocks(payload))),
            JobOutput::Allocation(runs) => Some(Ok(OperationOutput::Allocation(runs))),
            JobOutput::Damaged(_) => Some(Err(OperationError::Unreadable)),
            _ => None,
        };
        send_reply(context, gateway, volume_id, tag, result);
    }
}
