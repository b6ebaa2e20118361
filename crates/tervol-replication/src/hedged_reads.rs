//! A backup's side of a hedged read. It only supplies data: the primary confirms the epoch and answers the guest.
//!
//! A request that cannot be served at once is dropped, because the primary's own read is still running.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BLOCK_BYTES, FollowerMessage, HedgedRead, MAX_TRANSFER_BYTES};

use crate::local_state::LocalState;
use crate::upstream::Upstream;
use crate::{Context, Job, JobOutput, JobTag};

const MAX_REQUEST_COUNT: usize = 256;
const MAX_PENDING_BYTES: u64 = 2 * MAX_TRANSFER_BYTES;

#[derive(Default)]
pub(crate) struct HedgedReads {
    requests: Vec<HedgedRead>,
    /// The bytes that the running jobs read.
    pending_bytes: u64,
}

impl HedgedReads {
    /// `request` must be of the current session, so that the log is a prefix of the sender's.
    pub fn push_request(&mut self, local: &mut LocalState, request: HedgedRead) {
        if self.requests.len() < MAX_REQUEST_COUNT {
            if !mutation::is_enabled(Mutation::SkipHedgeCatchUp) {
                local.log.commit_through(request.commit_lsn);
            }
            self.requests.push(request);
        }
    }

    /// Is called after the committed records have been applied.
    pub fn start_reads(&mut self, local: &LocalState, context: &mut Context) {
        let applied_lsn = local.log.get_applied_lsn();
        for request in self.requests.drain(..) {
            let byte_count = (request.blocks.end - request.blocks.start) * BLOCK_BYTES;
            let is_current = applied_lsn >= request.commit_lsn || mutation::is_enabled(Mutation::SkipHedgeCatchUp);
            if !is_current || !local.is_readable() || self.pending_bytes >= MAX_PENDING_BYTES {
                continue;
            }
            self.pending_bytes += byte_count;
            let tag = JobTag::HedgedRead {
                epoch: local.header.sealed_epoch,
                read_id: request.read_id,
                applied_lsn,
                byte_count,
                start_time: context.server.now,
            };
            context.io.start_job(tag, Job::ReadBlocks(request.blocks));
        }
    }

    pub fn handle_job_result(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        primary: Upstream,
        tag: JobTag,
        output: JobOutput,
    ) {
        let JobTag::HedgedRead { epoch, read_id, applied_lsn, byte_count, .. } = tag else { return };
        if epoch != primary.session.epoch {
            return;
        }
        // A rebuild session starts with a new count.
        self.pending_bytes = self.pending_bytes.saturating_sub(byte_count);
        if let JobOutput::Blocks(payload) = output {
            primary.send(local, context, FollowerMessage::HedgedBlocks { read_id, applied_lsn, payload });
        }
    }
}
