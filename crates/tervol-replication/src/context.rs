//! What a server lends to a replica for one call.

use tervol_protocol::{ControlRequest, Lane, Message, NodeId};

use crate::{ReplicaIo, ServerState};

pub struct Context<'a> {
    pub server: &'a mut ServerState,
    pub io: &'a mut dyn ReplicaIo,
}

impl Context<'_> {
    pub(crate) fn send_to_controller(&mut self, request: ControlRequest) {
        self.io.send_message(NodeId::Controller, Lane::Control, Message::ControlRequest(Box::new(request)));
    }
}
