//! Holds each result until the snapshot is shown to have existed after its operation started.
//!
//! One replica may have missed the deletion. So the primary confirms it after a probe, or else the controller with a listing.

use std::collections::BTreeMap;

use tervol_protocol::{
    ControlRequest, Lane, Message, NetworkOutput, NodeId, OperationError, OperationOutput, ReaderRequest, ReaderTag,
    Timestamp,
};

use super::SnapshotReader;
use crate::common_state::CommonState;
use crate::outputs::Outputs;

#[derive(Default)]
pub(super) struct Confirmations {
    confirmed_sequence: u64,
    /// A request was repeated since the primary's last answer, so the controller gets each one too.
    pub is_primary_late: bool,
    pending: Option<PendingConfirmation>,
    /// By sequence. The queue counts them as in flight, which bounds them.
    held_results: BTreeMap<u64, Result<OperationOutput, OperationError>>,
}

struct PendingConfirmation {
    request_id: u64,
    /// The last operation that had started at `start_time`.
    sequence: u64,
    start_time: Timestamp,
    next_send_time: Timestamp,
}

impl SnapshotReader {
    pub(super) fn finish_once_confirmed(
        &mut self,
        now: Timestamp,
        sequence: u64,
        result: Result<OperationOutput, OperationError>,
        outputs: &mut Outputs,
    ) {
        if sequence <= self.confirmations.confirmed_sequence {
            self.queue.finish_operation(now, sequence, result, outputs);
        } else {
            self.confirmations.held_results.insert(sequence, result);
        }
    }

    pub fn find_confirmation_id(&self) -> Option<u64> {
        Some(self.confirmations.pending.as_ref()?.request_id)
    }

    pub fn finish_confirmation(&mut self, now: Timestamp, request_id: u64, outputs: &mut Outputs) {
        let Some(pending) = self.confirmations.pending.take_if(|pending| pending.request_id == request_id) else {
            return;
        };
        self.confirmations.confirmed_sequence = pending.sequence;
        for (sequence, result) in std::mem::take(&mut self.confirmations.held_results) {
            self.finish_once_confirmed(now, sequence, result, outputs);
        }
    }

    /// Must follow [`Self::send_due_reads`]. Returns when it must be called again.
    pub fn send_due_confirmation(
        &mut self,
        now: Timestamp,
        common: &CommonState,
        outputs: &mut Outputs,
    ) -> Option<Timestamp> {
        if self.confirmations.confirmed_sequence == self.last_sequence {
            return None;
        }
        let pending = self.confirmations.pending.get_or_insert_with(|| PendingConfirmation {
            request_id: common.allocate_id(),
            sequence: self.last_sequence,
            start_time: now,
            next_send_time: now,
        });
        if now < pending.next_send_time {
            return Some(pending.next_send_time);
        }
        let (config, request_id, is_repeated) = (&self.listing.config, pending.request_id, now > pending.start_time);
        // The delay doubles, so that a slow link causes few repetitions.
        let max_delay = self.timeouts.ping_interval;
        let next_send_time = now + (now - pending.start_time).clamp(max_delay / 10, max_delay);
        pending.next_send_time = next_send_time;
        let tag =
            ReaderTag { reader_id: self.client_id.0, sequence: ReaderTag::CONFIRMATION_SEQUENCE, attempt: request_id };
        // The listing may name a former primary.
        let (revision, members) = self.get_members();
        for location in members.iter().map(|member| &member.location) {
            let destination = NodeId::Server(location.server_id);
            let operation = ReaderRequest::build_confirmation_operation(is_repeated.then_some(revision));
            let message = Message::ReaderRequest(ReaderRequest {
                volume_id: config.volume_id,
                snapshot_id: self.snapshot.id,
                tag,
                operation,
            });
            outputs
                .network
                .push_back(NetworkOutput::SetAddress { node_id: destination, address: location.address.clone() });
            outputs.network.push_back(NetworkOutput::Send { destination, lane: Lane::Base, message });
        }
        self.confirmations.is_primary_late |= is_repeated;
        if self.confirmations.is_primary_late {
            outputs.send_control(ControlRequest::ListSnapshots { request_id, name: config.name.to_string() });
        }
        Some(next_send_time)
    }
}
