//! Serves the reads of a handoff's destination through a second frontend, which never sequences a record.

use tervol_protocol::{Attachment, GatewayId, GuestRequest, GuestRequestBody, Operation, Position};

use super::Primary;
use crate::Context;
use crate::replica::LocalState;

impl Primary {
    pub fn handle_guest_request(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        gateway_id: GatewayId,
        mut request: GuestRequest,
    ) {
        let generation = request.stream_id.generation;
        let is_standby = local.config.standby == Some(Attachment { gateway_id, generation });
        match (is_standby, &request.body) {
            (false, _) => return self.frontend.handle_request(local, context, gateway_id, request),
            (true, GuestRequestBody::OpenStandby) => {
                self.standby.generation = generation;
                request.body = GuestRequestBody::Open { last_saved: Position::default() };
            }
            (true, GuestRequestBody::Ping { .. }) => {}
            (
                true,
                GuestRequestBody::Operation {
                    operation: Operation::Read { .. } | Operation::GetAllocation { .. }, ..
                },
            ) => {
                self.standby.reads.share_next_probe(&mut self.frontend.reads);
            }
            (true, _) => {
                context.server.counters.fenced_guest_requests += 1;
                return;
            }
        }
        self.standby.handle_request(local, context, gateway_id, request);
    }
}
