//! Tracks whether a controller leader is known to be unreachable.

use tervol_protocol::{Lane, Message, NodeId, Timestamp};

use crate::Context;

#[derive(Default)]
pub(crate) struct ControllerProbe {
    /// The connection to the leader has ended, and no leader has sent a message since.
    pub is_disconnected: bool,
    next_ping_time: Timestamp,
}

/// Returns false while no leader is connected, and then pings one at most once per heartbeat interval.
pub(crate) fn probe_controller(context: &mut Context) -> bool {
    let (now, interval) = (context.server.now, context.server.timeouts.heartbeat_interval);
    let probe = &mut context.server.controller_probe;
    if probe.is_disconnected && now >= probe.next_ping_time {
        probe.next_ping_time = now + interval;
        context.io.send_message(NodeId::Controller, Lane::Control, Message::Ping);
    }
    !probe.is_disconnected
}
