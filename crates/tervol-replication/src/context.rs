//! What a server lends to a replica for one call.

use tervol_protocol::{ControlRequest, Lane, Message, NodeId, Record};

use crate::{ReplicaIo, ServerState};

pub struct Context<'a> {
    pub server: &'a mut ServerState,
    pub io: &'a mut dyn ReplicaIo,
}

impl Context<'_> {
    /// Returns whether this replica refuses writes.
    pub(crate) fn is_replica_full(&self) -> bool {
        self.server.is_disk_full || self.io.is_blocked_by_damage()
    }

    pub(crate) fn count_reserve_use(&mut self, record: &Record) {
        if self.server.is_disk_full && self.io.may_overwrite_take_space() {
            self.server.reserve.count_record(record);
        }
    }

    /// Returns whether a partial trim may take a block of this server's reserve, and none is left for that.
    pub(crate) fn is_trim_reserve_exhausted(&self) -> bool {
        self.server.reserve.is_exhausted() && self.io.may_overwrite_take_space()
    }

    pub(crate) fn send_to_controller(&mut self, request: ControlRequest) {
        self.io.send_message(NodeId::Controller, Lane::Control, Message::ControlRequest(Box::new(request)));
    }
}
