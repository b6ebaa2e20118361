//! Tracks whether a controller leader is known to be responsive.

use tervol_protocol::{ControlCommand, Lane, Message, NodeId, Timestamp};

use super::ServerState;
use crate::ReplicaIo;

#[derive(Default)]
pub(crate) struct ControllerProbe {
    /// When the last message that satisfies [`implies_acceptance`] arrived. `None` once that connection has ended.
    pub receive_time: Option<Timestamp>,
    next_ping_time: Timestamp,
}

/// Returns whether a leader sends `message` only to the servers whose proposals it handles.
pub(super) fn implies_acceptance(message: &Message) -> bool {
    match message {
        Message::ControlCommand(command) => matches!(**command, ControlCommand::Volume(_)),
        message => matches!(message, Message::Pong),
    }
}

impl ServerState {
    /// Returns whether a connected leader has sent a message after `time`, and otherwise probes it.
    pub(crate) fn probe_controller_since(&mut self, time: Timestamp, io: &mut dyn ReplicaIo) -> bool {
        let is_confirmed = self.controller_probe.receive_time > Some(time);
        if !is_confirmed {
            self.probe_controller(io);
        }
        is_confirmed
    }

    /// Returns whether a connected leader has sent such a message within `Timeouts::heartbeat`. Pings it before that ends.
    pub(crate) fn probe_controller(&mut self, io: &mut dyn ReplicaIo) -> bool {
        let (now, timeouts) = (self.now, self.timeouts);
        let probe = &mut self.controller_probe;
        let silence = probe.receive_time.map(|time| now - time);
        if silence.is_none_or(|silence| silence >= timeouts.heartbeat_interval) && now >= probe.next_ping_time {
            probe.next_ping_time = now + timeouts.heartbeat_interval;
            io.send_message(NodeId::Controller, Lane::Control, Message::Ping);
        }
        silence.is_some_and(|silence| silence < timeouts.heartbeat)
    }
}
