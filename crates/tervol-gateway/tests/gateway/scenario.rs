//! Drives a gateway in simulated time, with explicit control of message delivery.

use std::time::Duration;

use tervol_gateway::*;
use tervol_protocol::*;

use crate::mock_cluster::MockCluster;

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

pub type Envelope = (NodeId, Message);

pub struct Scenario {
    pub gateway: GatewayCore,
    pub cluster: MockCluster,
    pub now: Timestamp,
    /// Messages to these nodes are lost.
    pub unreachable_nodes: Vec<NodeId>,
    /// Every message that the gateway has sent.
    pub sent_messages: Vec<(Timestamp, Message)>,
    deadline: Timestamp,
}

pub fn build_process(pid: i32) -> ProcessId {
    ProcessId { kernel_boot_id: None, namespace_inode: 1, pid, start_ticks: Some(1), pidfd_inode: None }
}

pub fn build_write(offset: u64, length: u64, byte: u8) -> IoRequest {
    IoRequest::Write { offset, data: vec![byte; length as usize].into() }
}

pub fn get_operations(envelopes: &[Envelope]) -> Vec<&Operation> {
    let operations = envelopes.iter().filter_map(|(_, message)| match message {
        Message::GuestRequest(GuestRequest { body: GuestRequestBody::Operation { operation, .. }, .. }) => {
            Some(operation)
        }
        _ => None,
    });
    operations.collect()
}

pub fn get_range(operation: &Operation) -> std::ops::Range<u64> {
    match *operation {
        Operation::Write { offset, ref payload } => offset..offset + payload.data.len() as u64,
        Operation::Read { offset, length }
        | Operation::Trim { offset, length }
        | Operation::GetAllocation { offset, length }
        | Operation::GetChanges { offset, length, .. } => offset..offset + length,
    }
}

impl Scenario {
    pub fn new() -> Self {
        Self::with_batch_interval(Duration::ZERO)
    }

    pub fn with_batch_interval(batch_interval: Duration) -> Self {
        let options = GatewayOptions {
            name: "gateway".to_owned(),
            boot_id: BootId(7),
            instance: Default::default(),
            failure_timeout: FAILURE_TIMEOUT,
            batch_interval,
        };
        let (now, unreachable_nodes, sent_messages) = Default::default();
        let (gateway, cluster) = (GatewayCore::new(options), MockCluster::new("server:1"));
        Self { gateway, cluster, now, unreachable_nodes, sent_messages, deadline: now }
    }

    pub fn create_attached() -> (Self, ClientId) {
        let mut scenario = Self::new();
        let client_id = scenario.attach_volume("db", false).unwrap();
        scenario.sent_messages.clear();
        (scenario, client_id)
    }

    pub fn open_export(&mut self, name: &str, is_forced: bool) -> ClientId {
        let peer = ClientPeer::Process(ClientProcess { id: build_process(1), parent_id: None });
        self.gateway.open_export(self.now, ExportRequest { name: name.parse().unwrap(), peer, is_forced })
    }

    pub fn attach_volume(&mut self, name: &str, is_forced: bool) -> Result<ClientId, ControlError> {
        self.open_export(name, is_forced);
        match self.wait_for_event() {
            GuestEvent::Attached { client_id, result } => result.map(|_| client_id),
            event => panic!("unexpected event={event:?}"),
        }
    }

    /// Attaches another volume with the same primary. The cluster does not know it, so its requests are never answered.
    pub fn attach_neighbor(&mut self, index: u64) {
        let config =
            VolumeConfig { volume_id: VolumeId(index), name: index.to_string().into(), ..self.cluster.config.clone() };
        let ClientId(request_id) = self.open_export(&config.name, false);
        self.deliver_command(ControlCommand::AttachResult { boot_id: BootId(7), request_id, result: Ok(config) });
        assert!(matches!(self.wait_for_event(), GuestEvent::Attached { result: Ok(_), .. }));
    }

    pub fn execute_request(&mut self, client_id: ClientId, request: IoRequest) -> Result<IoOutput, IoError> {
        self.gateway.submit_request(client_id, 0, request);
        self.wait_for_completion()
    }

    pub fn wait_for_completion(&mut self) -> Result<IoOutput, IoError> {
        match self.wait_for_event() {
            GuestEvent::Completed { result, .. } => result,
            event => panic!("unexpected event={event:?}"),
        }
    }

    pub fn wait_for_event(&mut self) -> GuestEvent {
        let end = self.now + FAILURE_TIMEOUT * 60;
        loop {
            self.exchange_messages();
            if let Some(event) = self.gateway.poll_event() {
                return event;
            }
            assert!(self.now < end, "no event within 60 failure timeouts");
            self.now = self.deadline;
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.exchange_messages();
        while self.now < end {
            self.now = self.deadline.min(end);
            self.exchange_messages();
        }
    }

    /// Advances the gateway and returns its messages without delivering them.
    pub fn take_requests(&mut self) -> Vec<Envelope> {
        self.deadline = self.gateway.advance(self.now);
        assert!(self.deadline > self.now, "the driver would spin");
        let mut requests = Vec::new();
        while let Some(output) = self.gateway.poll_network_output() {
            if let NetworkOutput::Send { destination, message, .. } = output {
                self.sent_messages.push((self.now, message.clone()));
                requests.push((destination, message));
            }
        }
        requests
    }

    /// Delivers `requests` to the cluster and returns its replies without delivering them.
    pub fn deliver_requests(&mut self, mut requests: Vec<Envelope>) -> Vec<Envelope> {
        requests.retain(|(node_id, _)| !self.unreachable_nodes.contains(node_id));
        let answer_request = |(node_id, message)| Some((node_id, self.cluster.handle_message(node_id, message)?));
        requests.into_iter().filter_map(answer_request).collect()
    }

    pub fn take_replies(&mut self) -> Vec<Envelope> {
        let requests = self.take_requests();
        self.deliver_requests(requests)
    }

    pub fn deliver_replies(&mut self, replies: Vec<Envelope>) {
        for (source, message) in replies {
            self.gateway.handle_message(self.now, source, message);
        }
    }

    pub fn deliver_command(&mut self, command: ControlCommand) {
        self.deliver_replies(vec![(NodeId::Controller, Message::ControlCommand(command.into()))]);
    }

    pub fn exchange_messages(&mut self) {
        loop {
            let replies = self.take_replies();
            if replies.is_empty() {
                return;
            }
            self.deliver_replies(replies);
        }
    }

    pub fn get_suspicion_times(&self) -> Vec<Timestamp> {
        self.list_suspicions().into_iter().map(|(time, _)| time).collect()
    }

    /// Returns the time and `is_provisional` of each `SuspectPrimary`.
    pub fn list_suspicions(&self) -> Vec<(Timestamp, bool)> {
        let find_suspicion = |(time, message): &(Timestamp, Message)| match message {
            Message::ControlRequest(request)
                if let ControlRequest::SuspectPrimary { is_provisional, .. } = **request =>
            {
                Some((*time, is_provisional))
            }
            _ => None,
        };
        self.sent_messages.iter().filter_map(find_suspicion).collect()
    }
}
