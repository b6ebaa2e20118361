//! The queues through which the core talks to its driver.

use std::collections::VecDeque;

use tervol_protocol::{ControlRequest, Lane, Message, NetworkOutput, NodeId};

use crate::{ClientId, Counters, GuestEvent, IoError, IoOutput};

/// Everything that the core produces. The driver drains both queues after each `advance`.
#[derive(Default)]
pub(crate) struct Outputs {
    pub network: VecDeque<NetworkOutput>,
    pub events: VecDeque<GuestEvent>,
    pub counters: Counters,
}

impl Outputs {
    pub fn send_control(&mut self, request: ControlRequest) {
        let message = Message::ControlRequest(Box::new(request));
        self.network.push_back(NetworkOutput::Send { destination: NodeId::Controller, lane: Lane::Control, message });
    }

    pub fn complete_request(&mut self, client_id: ClientId, tag: u64, result: Result<IoOutput, IoError>) {
        self.counters.failed_requests += u64::from(result.is_err());
        self.events.push_back(GuestEvent::Completed { client_id, tag, result });
    }
}
