//! Gateway processes and the guest requests that they serve.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tervol_gateway::{
    ClientEntry, ClientHistory, ClientId, ClientLedger, ClientPeer, ClientProcess, ExportRequest, GatewayCore,
    GatewayOptions, GuestEvent, IoError, IoOutput, IoRequest,
};
use tervol_protocol::{
    AttachmentGeneration, BootId, ControlRequest, ExportMode, ExportName, GATEWAY_REPORT_INTERVAL, GatewayReport, Lane,
    Message, NetworkOutput, NodeId, ShardIndex, Timestamp,
};

use super::guests::{build_default_process, find_guest_process};
use super::{Input, Simulation, advance_node, deliver_input, get_volume_name};
use crate::content::{find_cell, generate_content, get_cell_bytes};
use crate::history::OperationKind;
use crate::{Address, Client, CrashKind, OperationId, Violation, WriteId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClientState {
    Attaching,
    Attached,
    /// Refused, read-only, fenced, released, or lost with its gateway.
    Closed,
}

#[derive(Default)]
pub(super) struct Gateway {
    /// Empty unless the process is running.
    pub shards: Vec<GatewayCore>,
    boot_id: BootId,
    report_time: Option<Timestamp>,
    clients: BTreeMap<ClientId, ClientState>,
    /// The clients that have closed their connection before a fence has.
    released_ids: BTreeSet<ClientId>,
    pending_operations: BTreeSet<OperationId>,
    generations: BTreeMap<ClientId, AttachmentGeneration>,
    /// It outlasts the process, as its file does.
    ledger: ClientLedger,
    /// The names that the processes of guests are opening.
    process_requests: BTreeMap<ClientId, ExportRequest>,
    pub readers: super::snapshot_reads::Readers,
}

impl Gateway {
    /// Enters an answered client into the ledger, if it is a guest's process and has not been released.
    fn record_process(&mut self, shard_index: usize, client_id: ClientId) {
        let Some(ExportRequest { name, peer, .. }) = self.process_requests.remove(&client_id) else { return };
        if let Some(entry) = ClientEntry::describe_client(&self.shards[shard_index], client_id, &name, peer, &[]) {
            self.ledger.record_writer(client_id, entry);
        }
    }
}

impl Simulation {
    /// Does nothing if the gateway is running.
    pub fn start_gateway(&mut self, gateway: usize) {
        if self.gateways[gateway].shards.is_empty() {
            let name = Address::Gateway(gateway).to_string();
            let boot_id = BootId(self.random.random());
            let options = GatewayOptions {
                name,
                boot_id,
                instance: Default::default(),
                failure_timeout: self.config.failure_timeout,
                batch_interval: Default::default(),
            };
            let shards = GatewayCore::create_shards(&options, self.config.gateway_shard_count);
            let ledger =
                ClientLedger::new(Some(gateway as u64), self.gateways[gateway].ledger.list_entries(), Vec::new());
            self.gateways[gateway] = Gateway { shards, boot_id, ledger, ..Gateway::default() };
            self.start_process(Address::Gateway(gateway));
        }
    }

    /// Its pending operations fail with [`IoError::NotAttached`].
    pub fn crash_gateway(&mut self, gateway: usize, kind: CrashKind) {
        if !self.is_running(Address::Gateway(gateway)) {
            return;
        }
        for core in std::mem::take(&mut self.gateways[gateway].shards) {
            self.statistics.add_counters("gateway", &core.get_counters());
        }
        self.gateways[gateway].clients.clear();
        self.gateways[gateway].readers.clear();
        for operation in self.gateways[gateway].pending_operations.clone() {
            self.count_state("operations_lost_with_gateway");
            self.complete_operation(operation, Err(IoError::NotAttached));
        }
        self.stop_process(Address::Gateway(gateway), kind);
    }

    /// Starts to attach a volume. The gateway must be running.
    pub fn request_attachment(&mut self, gateway: usize, volume: usize, is_forced: bool) -> Client {
        self.request_export(gateway, volume, ExportMode::Plain, is_forced)
    }

    pub fn request_export(&mut self, gateway: usize, volume: usize, mode: ExportMode, is_forced: bool) -> Client {
        let process =
            ClientProcess { id: build_default_process(gateway, self.gateways[gateway].boot_id), parent_id: None };
        let name = ExportName::new(&get_volume_name(volume), mode);
        self.open_export(gateway, volume, ExportRequest { name, peer: ClientPeer::Process(process), is_forced })
    }

    pub(super) fn open_export(&mut self, gateway: usize, volume: usize, request: ExportRequest) -> Client {
        trace!(
            self,
            "GUEST gateway-{gateway} opens {} for {} is_forced={}", request.name, request.peer, request.is_forced
        );
        let now = self.get_local_time(Address::Gateway(gateway));
        self.schedule_batch(Address::Gateway(gateway));
        let state = &mut self.gateways[gateway];
        let shard_index = tervol_gateway::select_shard(&state.shards, &get_volume_name(volume));
        let mut history = ClientHistory::default();
        let guest_process = find_guest_process(request.peer);
        if let Some(process) = guest_process {
            history.lost_connections = state.ledger.list_lost_connections(&request.name, request.peer, &[process]);
        }
        let id = state.shards[shard_index].reopen_export(now, request.clone(), history);
        state.process_requests.extend(guest_process.map(|_| (id, request)));
        state.clients.insert(id, ClientState::Attaching);
        Client { gateway, volume, shard_index, boot_id: state.boot_id, id, guest_id: None, tls_sequence: None }
    }

    /// Waits until the controller has granted the attachment.
    pub fn attach_volume(&mut self, gateway: usize, volume: usize, is_forced: bool) -> Result<Client, Violation> {
        let client = self.request_attachment(gateway, volume, is_forced);
        self.wait_until(self.config.failure_timeout * 20, "the volume is attached", |simulation| {
            simulation.is_attached(client)
        })?;
        Ok(client)
    }

    pub fn is_attaching(&self, client: Client) -> bool {
        self.get_client_state(client) == ClientState::Attaching
    }

    pub fn is_attached(&self, client: Client) -> bool {
        self.get_client_state(client) == ClientState::Attached
    }

    pub(super) fn get_client_state(&self, client: Client) -> ClientState {
        let gateway = &self.gateways[client.gateway];
        let state = gateway.clients.get(&client.id).filter(|_| gateway.boot_id == client.boot_id);
        state.copied().unwrap_or(ClientState::Closed)
    }

    pub fn release_client(&mut self, client: Client) {
        let gateway = &mut self.gateways[client.gateway];
        if let Some(core) = gateway.shards.get_mut(client.shard_index).filter(|_| gateway.boot_id == client.boot_id) {
            gateway.released_ids.extend(gateway.clients.remove(&client.id).map(|_| client.id));
            core.release_client(client.id);
            gateway.ledger.remove_client(client.id);
            gateway.process_requests.remove(&client.id);
            self.schedule_batch(Address::Gateway(client.gateway));
        }
    }

    /// Writes content that identifies the returned operation. In all requests, `bytes` must be aligned to 512.
    pub fn submit_write(&mut self, client: Client, bytes: Range<u64>) -> OperationId {
        self.submit_operation(client, OperationKind::Write, find_cell(bytes.start)..find_cell(bytes.end))
    }

    pub fn submit_read(&mut self, client: Client, bytes: Range<u64>) -> OperationId {
        self.submit_operation(client, OperationKind::Read, find_cell(bytes.start)..find_cell(bytes.end))
    }

    pub fn submit_trim(&mut self, client: Client, bytes: Range<u64>) -> OperationId {
        self.submit_operation(client, OperationKind::Trim, find_cell(bytes.start)..find_cell(bytes.end))
    }

    /// Returns `None` while the operation is pending.
    pub fn get_result(&self, operation: OperationId) -> Option<Result<(), IoError>> {
        self.history.get_operation(operation).response.map(|response| response.result)
    }

    /// Returns `None` while the operation is pending.
    pub fn find_latency(&self, operation: OperationId) -> Option<Duration> {
        let operation = self.history.get_operation(operation);
        Some(operation.response?.time - operation.invocation_time)
    }

    /// The writes that a completed read returned, in the order of their offsets and without consecutive repetitions.
    pub fn get_read_values(&self, operation: OperationId) -> Vec<WriteId> {
        self.history.get_operation(operation).observations.iter().map(|(_, value)| *value).collect()
    }

    /// Waits until the operation completes. Any error is a violation.
    pub fn wait_for_success(&mut self, timeout: Duration, operation: OperationId) -> Result<(), Violation> {
        self.wait_until(timeout, &format!("{operation} completes"), |simulation| {
            simulation.get_result(operation).is_some()
        })?;
        self.get_result(operation)
            .transpose()
            .map(drop)
            .map_err(|error| Violation::UnexpectedError { operation, error })
    }

    /// Submits a write and waits for its success.
    pub fn write_bytes(&mut self, client: Client, bytes: Range<u64>) -> Result<WriteId, Violation> {
        let operation = self.submit_write(client, bytes);
        self.wait_for_success(self.config.failure_timeout * 60, operation).map(|()| operation.get_write_id())
    }

    /// Submits a read and waits for its success.
    pub fn read_bytes(&mut self, client: Client, bytes: Range<u64>) -> Result<Vec<WriteId>, Violation> {
        let operation = self.submit_read(client, bytes);
        self.wait_for_success(self.config.failure_timeout * 60, operation).map(|()| self.get_read_values(operation))
    }

    pub(super) fn count_pending_operations(&self, client: Client) -> usize {
        let operations = self.gateways[client.gateway].pending_operations.iter();
        operations.filter(|operation| self.history.get_operation(**operation).client == client).count()
    }

    pub(super) fn has_pending_operations(&self) -> bool {
        self.gateways.iter().any(|gateway| !gateway.pending_operations.is_empty())
    }

    pub(super) fn find_size_bytes(&self, client: Client) -> Option<u64> {
        self.gateways[client.gateway].shards.get(client.shard_index)?.find_size_bytes(client.id)
    }

    pub(super) fn submit_operation(&mut self, client: Client, kind: OperationKind, cells: Range<u64>) -> OperationId {
        let operation =
            self.history.record_invocation(self.now, (client, self.get_generation(client)), kind, cells.clone());
        let bytes = get_cell_bytes(&cells);
        let offset = bytes.start;
        let length = bytes.end - bytes.start;
        trace!(
            self,
            "GUEST {operation} gateway-{} volume={} {kind:?} offset={offset} length={length}",
            client.gateway,
            client.volume
        );
        let request = match kind {
            OperationKind::Read => IoRequest::Read { offset, length },
            OperationKind::Write => {
                IoRequest::Write { offset, data: generate_content(operation.get_write_id(), cells) }
            }
            OperationKind::Trim => IoRequest::Trim { offset, length },
            OperationKind::WriteZeros => IoRequest::WriteZeros { offset, length },
            OperationKind::GetAllocation => IoRequest::GetAllocation { offset, length },
        };
        let gateway = &mut self.gateways[client.gateway];
        let core = gateway.shards.get_mut(client.shard_index).filter(|_| gateway.boot_id == client.boot_id);
        core.expect("the client's gateway process is running").submit_request(client.id, operation.0, request);
        gateway.pending_operations.insert(operation);
        self.schedule_batch(Address::Gateway(client.gateway));
        operation
    }

    fn complete_operation(&mut self, operation: OperationId, result: Result<IoOutput, IoError>) {
        let client = self.history.get_operation(operation).client;
        self.gateways[client.gateway].pending_operations.remove(&operation);
        let error = result.as_ref().err().copied();
        if let Err(violation) = self.history.record_response(self.now, operation, result) {
            self.report_violation(violation);
        }
        trace!(self, "GUEST {operation} completes: error={error:?} values={:?}", self.get_read_values(operation));
    }

    fn get_generation(&self, client: Client) -> AttachmentGeneration {
        self.gateways[client.gateway].generations.get(&client.id).copied().unwrap_or_default()
    }

    /// A guest may see an error only if a fault that the documentation names for it was injected.
    fn check_guest_error(&mut self, operation: OperationId, error: IoError) {
        let crate::history::GuestOperation { client, kind, .. } = *self.history.get_operation(operation);
        let (is_allowed, name) = match error {
            IoError::Fenced => {
                let generation = self.get_generation(client);
                let generation = self.history.standbys.get(&generation).copied().flatten().unwrap_or(generation);
                let config = self.find_volume_config(client.volume);
                let is_current = config
                    .is_some_and(|config| config.iter_attachments().any(|holder| holder.generation == generation));
                self.gateways[client.gateway].clients.remove(&client.id);
                (!is_current || self.has_later_tls_connection(client), "fenced_operations")
            }
            IoError::VolumeDeleted => {
                (self.find_volume_config(client.volume).is_none(), "operations_on_deleted_volumes")
            }
            IoError::NoSpace => {
                let is_write = matches!(kind, OperationKind::Write | OperationKind::WriteZeros);
                (is_write && self.checker.is_no_space_allowed, "no_space_errors")
            }
            IoError::NotAttached => {
                let is_mutation =
                    matches!(kind, OperationKind::Write | OperationKind::WriteZeros | OperationKind::Trim);
                let is_released = self.gateways[client.gateway].released_ids.contains(&client.id);
                (is_released && !is_mutation, "dropped_reads_of_released_clients")
            }
            _ => (false, ""),
        };
        match is_allowed {
            true => self.count_state(name),
            false => self.report_violation(Violation::UnexpectedError { operation, error }),
        }
    }

    pub(super) fn advance_gateway(
        &mut self,
        gateway: usize,
        now: Timestamp,
        inputs: VecDeque<Input>,
    ) -> Option<Timestamp> {
        let shard_indexes = ShardIndex::iter_all().take(self.gateways[gateway].shards.len());
        shard_indexes.map(|shard_index| self.advance_gateway_shard(gateway, shard_index, now, &inputs)).min()
    }

    /// Does the work of the runtime's reporter.
    fn poll_gateway_report(&mut self, gateway: usize, now: Timestamp) -> Option<NetworkOutput> {
        let state = &mut self.gateways[gateway];
        let duration = now - *state.report_time.get_or_insert(now);
        (duration >= GATEWAY_REPORT_INTERVAL).then(|| {
            state.report_time = Some(now);
            let name = Address::Gateway(gateway).to_string();
            let mut report = GatewayReport { name, boot_id: state.boot_id, duration, ..GatewayReport::default() };
            state.shards.iter_mut().for_each(|core| core.extend_report(&mut report));
            let message = Message::ControlRequest(Box::new(ControlRequest::GatewayReport(report)));
            NetworkOutput::Send { destination: NodeId::Controller, lane: Lane::Control, message }
        })
    }

    fn advance_gateway_shard(
        &mut self,
        gateway: usize,
        shard_index: ShardIndex,
        now: Timestamp,
        inputs: &VecDeque<Input>,
    ) -> Timestamp {
        let is_for_other_shard = |input: &Input| matches!(input, Input::Message(Address::Server(_), (index, _)) if *index != Some(shard_index));
        let index = shard_index.get_index();
        for input in inputs.iter().filter(|input| !is_for_other_shard(input)) {
            let core = &mut self.gateways[gateway].shards[index];
            let stale_reply_count = core.get_counters().stale_replies;
            deliver_input(core, now, &self.node_ids, input.clone());
            if let Input::Message(_, (_, Message::GuestReply(reply))) = input
                && core.get_counters().stale_replies == stale_reply_count
            {
                self.observe_accepted_reply(reply);
            }
        }
        let (deadline, mut outputs) = advance_node(&mut self.gateways[gateway].shards[index], now, &self.node_ids, []);
        outputs.extend(self.poll_gateway_report(gateway, now));
        while let Some(event) = self.gateways[gateway].shards[index].poll_event() {
            match event {
                GuestEvent::Attached { client_id, result }
                    if self.gateways[gateway].readers.contains_key(&client_id) =>
                {
                    self.handle_reader_opened(gateway, client_id, result.map(|summary| summary.size_bytes));
                }
                GuestEvent::Completed { client_id, tag, result }
                    if self.gateways[gateway].readers.contains_key(&client_id) =>
                {
                    self.handle_reader_result(gateway, client_id, tag, result);
                }
                GuestEvent::Attached { client_id, result } => {
                    trace!(self, "GUEST gateway-{gateway} attach result: {result:?}");
                    let may_write = result.is_ok_and(|export| !export.is_read_only);
                    let state = if may_write { ClientState::Attached } else { ClientState::Closed };
                    if !may_write {
                        self.gateways[gateway].shards[index].release_client(client_id);
                        self.schedule_batch(Address::Gateway(gateway));
                    }
                    self.gateways[gateway].record_process(index, client_id);
                    let generation = self.gateways[gateway].shards[index].find_generation(client_id);
                    self.gateways[gateway].generations.extend(generation.map(|generation| (client_id, generation)));
                    self.gateways[gateway].clients.entry(client_id).and_modify(|client| *client = state);
                }
                GuestEvent::Completed { tag, result, .. } => {
                    if let Err(error) = result {
                        self.check_guest_error(OperationId(tag), error);
                    }
                    self.complete_operation(OperationId(tag), result);
                }
                GuestEvent::ProbeRequested { client_id, mut processes } => {
                    processes.retain(|process| self.has_process_exited(*process, self.gateways[gateway].boot_id));
                    self.gateways[gateway].shards[index].finish_probe(client_id, &processes);
                    self.schedule_batch(Address::Gateway(gateway));
                }
                GuestEvent::Listed { .. } => {}
            }
        }
        self.send_shard_outputs(Address::Gateway(gateway), shard_index, outputs);
        deadline
    }
}
