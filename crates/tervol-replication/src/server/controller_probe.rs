//! Tracks whether a controller leader is known to be unreachable.

use tervol_protocol::{Lane, Message, NodeId, Timestamp};

use super::ServerState;
use crate::ReplicaIo;

#[derive(Default)]
pub(crate) struct ControllerProbe {
    /// The connection to the leader has ended, and no leader has sent a message since.
    pub is_disconnected: bool,
    next_ping_time: Timestamp,
}

impl ServerState {
    /// Returns false while no leader is connected, and then pings one at most once per heartbeat interval.
    pub(crate) fn probe_controller(&mut self, io: &mut dyn ReplicaIo) -> bool {
        let (now, interval) = (self.now, self.timeouts.heartbeat_interval);
        let probe = &mut self.controller_probe;
        if probe.is_disconnected && now >= probe.next_ping_time {
            probe.next_ping_time = now + interval;
            io.send_message(NodeId::Controller, Lane::Control, Message::Ping);
        }
        !probe.is_disconnected
    }
}
