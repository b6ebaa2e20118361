//! The entry point of every guest request: routes it to the frontend of the attachment's holder or of its standby.

use tervol_protocol::{Attachment, GatewayShard, GuestRequest, GuestRequestBody, Operation, Position, ReaderRequest};

use super::Primary;
use super::size_queries::SizeQuery;
use crate::Context;
use crate::local_state::LocalState;

impl Primary {
    pub fn handle_guest_request(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        gateway: GatewayShard,
        request: GuestRequest,
    ) {
        if let GuestRequestBody::GetSize { query_id } = request.body {
            let probe_sequence = self.frontend.reads.request_probe();
            return self.size_queries.push_query(SizeQuery {
                gateway,
                stream_id: request.stream_id,
                query_id,
                probe_sequence,
            });
        }
        let attachment = Attachment { gateway_id: gateway.gateway_id, generation: request.stream_id.generation };
        if local.config.standby == Some(attachment) {
            return self.handle_standby_request(local, context, gateway, request);
        }
        let is_current = self.frontend.stream.as_ref().is_some_and(|stream| stream.id == request.stream_id);
        if is_current && let GuestRequestBody::Backlog { is_at_limit } = request.body {
            self.throttle_monitor.record_backlog(context.server, is_at_limit);
        }
        self.frontend.handle_request(local, context, gateway, request);
    }

    pub fn confirm_snapshot(&mut self, gateway: GatewayShard, request: ReaderRequest) {
        let probe_sequence = self.frontend.reads.request_probe();
        self.frontend.snapshot_confirmations.push_request(probe_sequence, gateway, request);
    }

    /// The standby is a handoff's destination. It may only read, so its frontend never sequences a record.
    fn handle_standby_request(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        gateway: GatewayShard,
        mut request: GuestRequest,
    ) {
        match &request.body {
            GuestRequestBody::OpenStandby => {
                self.standby.generation = request.stream_id.generation;
                request.body = GuestRequestBody::Open { last_saved: Position::default() };
            }
            GuestRequestBody::Ping { .. } | GuestRequestBody::Backlog { .. } => {}
            GuestRequestBody::Operation {
                operation: Operation::Read { .. } | Operation::GetAllocation { .. }, ..
            } => {
                self.standby.reads.share_next_probe(&mut self.frontend.reads);
            }
            _ => {
                context.server.counters.fenced_guest_requests += 1;
                return;
            }
        }
        self.standby.handle_request(local, context, gateway, request);
    }
}
