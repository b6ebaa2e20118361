//! Presents the core's volumes as NBD exports.

use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use tervol_nbd::{
    Backend, Bitmap, Command, CommandError, CommandOutput, CommandResult, ErrorCode, Export, ExportError, ExportMemory,
};
use tervol_protocol::{
    AttachError, ExportMode, ExportName, ExportNameError, LatencyKind, ProcessId, SnapshotId, VolumeSummary,
};
use tokio::net::UnixStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::driver::{Mailbox, OpenStep, SharedCore};
use super::earlier_tokens::EarlierTokens;
use super::export_filter::ExportFilter;
use super::ledger_file::LedgerFile;
use super::processes::{identify_peer, select_exited_processes};
use super::shards::Shards;
use super::usage::{VolumeMeter, get_unix_milliseconds};
use crate::{
    ClientEntry, ClientHistory, ClientId, ClientPeer, ControlError, ExportRequest, IoError, IoOutput, IoRequest,
    OpenedExport, TlsConnection,
};

/// How long a client waits for the answer to another client's attach with another lock token.
const LOCK_CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

pub(super) struct VolumeBackend {
    pub shards: Arc<Shards>,
    pub ledger_file: Arc<LedgerFile>,
    /// `None` without a TLS listener.
    pub earlier_tokens: Option<Arc<EarlierTokens>>,
    is_user_isolated: bool,
    peer: ClientPeer,
    /// The processes between a forked worker and its `parent_id`.
    intermediate_ids: Vec<ProcessId>,
    filter: Option<ExportFilter>,
    /// Set only for a connection over TLS. It outlives the export, so that the connection's result can decide whether it is lost.
    tls_client: OnceLock<Arc<ClientGuard>>,
}

impl VolumeBackend {
    pub fn new(
        shards: Arc<Shards>,
        ledger_file: Arc<LedgerFile>,
        earlier_tokens: Option<Arc<EarlierTokens>>,
        is_user_isolated: bool,
    ) -> Self {
        Self {
            shards,
            ledger_file,
            earlier_tokens,
            is_user_isolated,
            peer: ClientPeer::Unidentified,
            intermediate_ids: Vec::new(),
            filter: None,
            tls_client: OnceLock::new(),
        }
    }

    fn bind_connection(&self, peer: ClientPeer, filter: Option<ExportFilter>) -> Self {
        let unbound_backend = Self::new(
            self.shards.clone(),
            self.ledger_file.clone(),
            self.earlier_tokens.clone(),
            self.is_user_isolated,
        );
        Self { peer, filter, ..unbound_backend }
    }

    /// Returns the backend for one connection over TLS.
    pub fn bind_tls_peer(&self, connection: TlsConnection, filter: ExportFilter) -> Self {
        self.bind_connection(ClientPeer::Tls(connection), Some(filter))
    }

    fn is_over_tls(&self) -> bool {
        matches!(self.peer, ClientPeer::Tls(_))
    }

    /// The gateway has ended the connection over TLS.
    pub fn mark_connection_lost(&self) {
        if let Some(client) = self.tls_client.get() {
            client.mark_connection_lost();
        }
    }

    /// Releases the client of a closed connection over TLS, and waits until its mutations have finished.
    pub async fn finish_tls_client(self, is_revoked: impl Fn() -> bool) {
        let Some(client) = self.tls_client.into_inner() else { return };
        let (shared, client_id) = (client.shared.clone(), client.client_id);
        drop(client);
        shared.finish_mutations(client_id, is_revoked).await;
    }

    /// Fails unless the client may use the export.
    fn parse_name(&self, text: &str) -> Result<ExportName, ExportError> {
        let name: ExportName =
            text.parse().map_err(|error: ExportNameError| ExportError::Refused { reason: error.to_string() })?;
        self.filter.as_ref().map_or(Ok(()), |filter| filter.check_volume(&name.volume))?;
        // A client over TLS has no identity that would tell its reconnection from a new client.
        if self.is_over_tls() && !name.is_pinned() {
            let reason = format!(
                "export {text:?} lacks the IDs that TLS requires: use the URI of `tervol volume attach`, `volume uri` or `snapshot uri` with --tls"
            );
            return Err(ExportError::Refused { reason });
        }
        Ok(name)
    }

    fn find_process(&self) -> Option<ProcessId> {
        if let ClientPeer::Process(process) = self.peer { Some(process.id) } else { None }
    }

    /// Returns the client's process, and then the ancestors of a forked worker, nearest first.
    fn iter_processes(&self) -> impl Iterator<Item = ProcessId> {
        let parent_id = if let ClientPeer::Process(process) = self.peer { process.parent_id } else { None };
        self.find_process().into_iter().chain(self.intermediate_ids.iter().copied()).chain(parent_id)
    }

    fn collect_history(&self, name: &ExportName) -> ClientHistory {
        if name.is_snapshot() {
            return ClientHistory::default();
        }
        let processes = Vec::from_iter(self.iter_processes());
        let lost_connections = self.ledger_file.lock_ledger().list_lost_connections(name, self.peer, &processes);
        ClientHistory {
            lost_connections,
            has_other_token_client: (name.find_token().zip(self.earlier_tokens.as_ref()))
                .is_some_and(|(token, earlier_tokens)| earlier_tokens.has_other_client(token, self.peer)),
        }
    }

    /// Returns the volume that has the name of `name`, without attaching it. Fails if the client must not reach that volume.
    async fn query_own_volume(&self, name: &ExportName) -> Result<Option<VolumeSummary>, ControlError> {
        let volume = self.query_volumes(Some(&name.volume)).await?.pop();
        let Some(ids) = volume.as_ref().and_then(|volume| volume.ids) else { return Ok(volume) };
        if name.ids.is_some_and(|stated_ids| !stated_ids.has_same_volume(ids)) {
            Err(ControlError::OtherIds { name: name.clone() })
        } else if self.collect_history(name).is_volume_replaced(ids) {
            Err(ControlError::from_replacement(name, ids, self.peer))
        } else {
            Ok(volume)
        }
    }

    fn requires_snapshot_ids(export: &VolumeExport) -> bool {
        export.shared.lock_state().core.find_snapshot(export.client_id).is_some_and(|snapshot| snapshot.requires_ids)
    }

    async fn open_client(&self, name: &ExportName) -> Result<VolumeExport, ControlError> {
        let deadline = Instant::now() + LOCK_CONFLICT_TIMEOUT;
        let volume = &name.volume;
        let is_attached = || self.shards.select_shard(volume, Arc::clone).lock_state().core.is_volume_attached(volume);
        loop {
            match self.try_open_client(name).await {
                // The controllers may yet refuse the other client.
                Err(ControlError::InUse { .. } | ControlError::Locked { .. })
                    if Instant::now() < deadline && !is_attached() =>
                {
                    sleep(LOCK_RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }

    async fn try_open_client(&self, name: &ExportName) -> Result<VolumeExport, ControlError> {
        let (sender, mut receiver) = mpsc::channel(OpenStep::MAX_COUNT);
        // Any shard can read a snapshot.
        let volume_name = if name.is_snapshot() { "" } else { &name.volume };
        let shard = self.shards.select_shard(volume_name, Arc::clone);
        let was_attached = shard.lock_state().core.is_volume_attached(volume_name);
        if was_attached {
            // The query updates the attachment's size.
            self.query_volumes(Some(volume_name)).await?;
        } else if !name.is_snapshot()
            && name.mode != ExportMode::Token
            && (name.ids.is_some() || !self.collect_history(name).lost_connections.is_empty())
        {
            // The attachment of a client that is then refused would keep the volume from other gateways.
            self.query_own_volume(name).await?;
        }
        shard.wait_for_socket_events().await;
        let history = self.collect_history(name);
        let mut may_have_old_size = false;
        // Created before the wait, so that its drop releases the client if the wait fails or is cancelled.
        let mut export = self.shards.select_shard(volume_name, |shard| {
            let client_id = shard.update_state(|state| {
                // The answer to an earlier client's attach may precede a resize.
                may_have_old_size = state.core.has_pending_attach(volume_name)
                    || !was_attached && state.core.is_volume_attached(volume_name);
                let request = ExportRequest { name: name.clone(), peer: self.peer, is_forced: false };
                let client_id = state.core.reopen_export(shard.get_time(), request, history);
                state.mailboxes.insert(client_id, Mailbox { open_sender: Some(sender), ..Mailbox::default() });
                client_id
            });
            VolumeExport::new(self, shard, client_id)
        });
        OpenedExport { size_bytes: export.size_bytes, is_read_only: export.is_read_only } = loop {
            match receiver.recv().await.expect("the mailbox holds the sender") {
                OpenStep::Probe(processes) => {
                    let exited_processes = select_exited_processes(processes).await;
                    export.shared.update_state(|state| state.core.finish_probe(export.client_id, &exited_processes));
                }
                OpenStep::Finish(result) => break result?,
            }
        };
        if may_have_old_size {
            self.query_volumes(Some(volume_name)).await?;
            let size_bytes = export.shared.lock_state().core.find_size_bytes(export.client_id);
            export.size_bytes = size_bytes.unwrap_or(export.size_bytes);
        }
        Ok(export)
    }

    async fn admit_client(&self, name: &ExportName) -> Result<VolumeExport, ExportError> {
        let export = self.open_client(name).await.map_err(convert_control_error)?;
        if self.is_over_tls() {
            self.tls_client.get_or_init(|| export.guard.clone());
        }
        if let Some(token) = name.find_token() {
            export.shared.lock_state().wake_fenced_clients();
            let issued = export.shared.lock_state().core.find_issued_token(export.client_id);
            if let (Some(earlier_tokens), ClientPeer::Tls(connection)) = (&self.earlier_tokens, self.peer)
                && issued.is_some_and(|issued| issued.binding.is_none())
            {
                let client_id = export.client_id;
                let is_multi_writer = export
                    .shared
                    .lock_state()
                    .core
                    .find_client_config(client_id)
                    .is_some_and(|config| config.is_multi_writer);
                let result =
                    earlier_tokens.record_client(client_id, connection, &name.volume, token, is_multi_writer).await;
                result.map_err(|error| {
                    convert_control_error(ControlError::StateNotSaved { reason: error.to_string() })
                })?;
            }
        } else if !self.is_over_tls() {
            self.record_local_client(&export, name).await?;
        }
        Ok(export)
    }

    /// Fails if the client may be reconnecting to an earlier export of `name`.
    async fn record_local_client(&self, export: &VolumeExport, name: &ExportName) -> Result<(), ExportError> {
        let entry = self.describe_client(export, name)?;
        let is_replaced = self.ledger_file.lock_ledger().is_export_replaced(&entry);
        if is_replaced || !entry.has_stated_ids && Self::requires_snapshot_ids(export) {
            return Err(convert_control_error(ControlError::from_replacement(name, entry.ids, self.peer)));
        }
        if export.is_read_only {
            self.ledger_file.record_reader(export.client_id, entry).await.map_err(convert_control_error)?;
        } else if self.find_process().is_some() && ClientHistory::is_enforced_for(name) {
            self.ledger_file.record_writer(export.client_id, entry).await;
        }
        Ok(())
    }

    fn describe_client(&self, export: &VolumeExport, name: &ExportName) -> Result<ClientEntry, ExportError> {
        ClientEntry::describe_client(
            &export.shared.lock_state().core,
            export.client_id,
            name,
            self.peer,
            &self.intermediate_ids,
        )
        .ok_or_else(|| ExportError::Refused { reason: format!("export \"{name}\" was just deleted or detached") })
    }

    pub async fn query_volumes(&self, name: Option<&str>) -> Result<Vec<VolumeSummary>, ControlError> {
        let (sender, receiver) = oneshot::channel();
        let shard = self.shards.select_shard(name.unwrap_or_default(), Arc::clone);
        shard.update_state(|state| {
            let now = shard.get_time();
            let query_id = match name {
                Some(name) => state.core.describe_volume(now, name),
                None => state.core.list_volumes(now),
            };
            state.query_senders.insert(query_id, sender);
        });
        receiver.await.expect("`shard` holds the sender")
    }
}

impl Backend for VolumeBackend {
    type Export = VolumeExport;

    async fn bind_peer(self: Arc<Self>, stream: &UnixStream) -> std::io::Result<Arc<Self>> {
        let credentials = stream.peer_cred()?;
        let build_backend = move || {
            let (peer, intermediate_ids) = identify_peer(credentials.pid()).inspect_err(
                |error| tracing::warn!(pid = credentials.pid(), %error, "cannot identify a client's process"),
            )?;
            let filter = if self.is_user_isolated { ExportFilter::build_for_user(credentials.uid()) } else { None };
            Ok(Arc::new(Self { intermediate_ids, ..self.bind_connection(peer, filter) }))
        };
        tokio::task::spawn_blocking(build_backend).await?
    }

    async fn list_exports(&self) -> Result<Vec<String>, ExportError> {
        self.filter.as_ref().map_or(Ok(()), ExportFilter::check_listing)?;
        let volumes = self.query_volumes(None).await.map_err(convert_control_error)?;
        let format_name = |volume: VolumeSummary| match volume.ids.filter(|_| self.is_over_tls()) {
            Some(ids) => ExportName::new(&volume.name, ExportMode::ReadOnly).with_ids(ids).to_string(),
            None => volume.name,
        };
        Ok(volumes.into_iter().map(format_name).filter(|name| self.parse_name(name).is_ok()).collect())
    }

    fn is_read_only(&self, name: &str) -> bool {
        self.parse_name(name)
            .is_ok_and(|name| name.is_read_only() || self.is_over_tls() && name.mode != ExportMode::Token)
    }

    /// A snapshot has a bitmap for each snapshot of its volume, in which the changes between the two are dirty. Over TLS, its name
    /// has the ID of that base, so a client that reconnects cannot reach a later one.
    async fn list_bitmaps(&self, name: &str) -> Result<Vec<Bitmap>, ExportError> {
        let name = self.parse_name(name)?;
        if !name.is_snapshot() {
            return Ok(Vec::new());
        }
        let export = self.open_client(&name).await.map_err(convert_control_error)?;
        let entry = self.describe_client(&export, &name)?;
        let last_base_id = self.ledger_file.lock_ledger().find_last_base_id(&entry);
        let state = export.shared.lock_state();
        let snapshots =
            state.core.find_snapshot_listing(export.client_id).into_iter().flat_map(|listing| &listing.snapshots);
        let build_bitmap = |snapshot: &tervol_protocol::SnapshotSummary| {
            // No snapshot has the ID 0, so the queries fail as they would have on the client's lost connection.
            let is_later_base = last_base_id.is_some_and(|last_id| snapshot.id > last_id);
            let name =
                if self.is_over_tls() { format!("{}:{}", snapshot.name, snapshot.id) } else { snapshot.name.clone() };
            Bitmap { name, id: if is_later_base { 0 } else { snapshot.id.0 } }
        };
        Ok(snapshots.map(build_bitmap).collect())
    }

    async fn describe_export(&self, text: &str) -> Result<u64, ExportError> {
        let name = self.parse_name(text)?;
        if name.is_snapshot() {
            return Ok(self.open_client(&name).await.map_err(convert_control_error)?.size_bytes);
        }
        let volume = self.query_own_volume(&name).await.map_err(convert_control_error)?;
        volume.map(|volume| volume.size_bytes).ok_or_else(|| ExportError::Unknown { name: text.to_owned() })
    }

    async fn open_export(&self, text: &str) -> Result<VolumeExport, ExportError> {
        let name = self.parse_name(text)?;
        let result = self.admit_client(&name).await;
        // A client that reconnects by itself may not show the reason.
        if let (Err(error), ClientPeer::Tls(_), ExportMode::Token) = (&result, self.peer, &name.mode) {
            tracing::warn!(volume = name.volume, %error, "refused a token over TLS");
        }
        result.map(|export| export.start_metering(&self.shards))
    }
}

/// Releases a client when it is dropped.
struct ClientGuard {
    shared: Arc<SharedCore>,
    ledger_file: Arc<LedgerFile>,
    earlier_tokens: Option<Arc<EarlierTokens>>,
    client_id: ClientId,
}

impl ClientGuard {
    fn mark_connection_lost(&self) {
        self.shared.lock_state().core.mark_connection_lost(self.client_id);
        self.ledger_file.lock_ledger().mark_connection_lost(self.client_id);
        self.earlier_tokens.iter().for_each(|tokens| tokens.mark_connection_lost(self.client_id));
    }
}

pub(super) struct VolumeExport {
    guard: Arc<ClientGuard>,
    shared: Arc<SharedCore>,
    pub client_id: ClientId,
    pub size_bytes: u64,
    is_read_only: bool,
    meter: Option<Arc<VolumeMeter>>,
}

impl VolumeExport {
    /// Returns an empty, read-only export.
    fn new(backend: &VolumeBackend, shared: &Arc<SharedCore>, client_id: ClientId) -> Self {
        let (ledger_file, earlier_tokens) = (backend.ledger_file.clone(), backend.earlier_tokens.clone());
        let guard = Arc::new(ClientGuard { shared: shared.clone(), ledger_file, earlier_tokens, client_id });
        Self { guard, shared: shared.clone(), client_id, size_bytes: 0, is_read_only: true, meter: None }
    }

    /// `client_id` is one that the core has restored.
    pub fn restore(
        backend: &VolumeBackend,
        shared: &Arc<SharedCore>,
        client_id: ClientId,
        size_bytes: u64,
        is_read_only: bool,
    ) -> Self {
        shared.update_state(|state| state.mailboxes.insert(client_id, Mailbox::default()));
        Self { size_bytes, is_read_only, ..Self::new(backend, shared, client_id) }.start_metering(&backend.shards)
    }

    /// Has no effect on the export of a snapshot.
    fn start_metering(self, shards: &Shards) -> Self {
        let Some(ledger) = &shards.ledger else { return self };
        let name = self.shared.lock_state().core.find_client_config(self.client_id).map(|config| config.name.clone());
        let meter = name.map(|name| ledger.open_meter(get_unix_milliseconds(), &name));
        self.shared.lock_state().mailboxes.entry(self.client_id).and_modify(|mailbox| mailbox.meter = meter.clone());
        Self { meter, ..self }
    }

    pub fn find_reader_entry(&self) -> Option<ClientEntry> {
        self.guard.ledger_file.lock_ledger().find_entry(self.client_id).cloned()
    }
}

impl Export for VolumeExport {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes.max(self.shared.lock_state().core.find_volume_size(self.client_id).unwrap_or(0))
    }

    fn get_runtime(&self) -> tokio::runtime::Handle {
        self.shared.runtime.clone()
    }

    fn get_memory(&self) -> Arc<ExportMemory> {
        let key = self.shared.lock_state().core.find_export_key(self.client_id, self.is_read_only);
        self.shared.memory_pool.get_export_memory(key.unwrap_or_default())
    }

    fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    fn allows_multi_conn(&self) -> bool {
        let issued = self.shared.lock_state().core.find_issued_token(self.client_id);
        !issued.and_then(|issued| issued.binding).is_some_and(|binding| binding.is_single_connection)
    }

    fn is_immutable(&self) -> bool {
        self.shared.lock_state().core.find_snapshot_listing(self.client_id).is_some()
    }

    fn has_other_clients(&self) -> bool {
        self.shared.lock_state().core.has_other_clients(self.client_id)
    }

    fn is_superseded(&self) -> bool {
        self.shared.lock_state().core.is_client_fenced(self.client_id)
    }

    fn mark_client_unreachable(&self) {
        self.guard.mark_connection_lost();
    }

    fn submit_command(&mut self, tag: usize, command: Command) {
        let request = match command {
            Command::Read { offset, length } => IoRequest::Read { offset, length: length.into() },
            Command::Write { offset, data } => IoRequest::Write { offset, data },
            Command::Trim { offset, length } => IoRequest::Trim { offset, length: length.into() },
            Command::WriteZeros { offset, length } => IoRequest::WriteZeros { offset, length: length.into() },
            Command::GetAllocation { offset, length } => IoRequest::GetAllocation { offset, length },
            Command::GetChanges { offset, length, bitmap_id } => {
                IoRequest::GetChanges { offset, length, base_id: SnapshotId(bitmap_id) }
            }
            Command::Flush => IoRequest::Flush,
        };
        let latency_kind = match request {
            IoRequest::Read { .. } => Some(LatencyKind::Read),
            IoRequest::Write { .. } => Some(LatencyKind::Write),
            _ => None,
        };
        self.shared.update_state(|state| {
            if state.is_stopping {
                return;
            }
            if let Some((kind, mailbox)) = latency_kind.zip(state.mailboxes.get_mut(&self.client_id)) {
                mailbox.arrival_times.insert(tag as u64, (kind, self.shared.get_time()));
            }
            state.core.submit_request(self.client_id, tag as u64, request)
        });
    }

    fn poll_completion(&mut self, context: &mut Context<'_>) -> Poll<(usize, CommandResult)> {
        let mut state = self.shared.lock_state();
        let mailbox = state.mailboxes.get_mut(&self.client_id).expect("the mailbox lives as long as the export");
        let Some((tag, result)) = mailbox.completions.pop_front() else {
            mailbox.waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready((tag as usize, result.map(convert_output).map_err(convert_io_error)))
    }

    fn count_request(&self, kind: tervol_nbd::RequestKind, length: u32, is_successful: bool) {
        if let Some(meter) = &self.meter {
            meter.count_request(kind, length, is_successful);
        }
    }
}

impl Drop for ClientGuard {
    fn drop(&mut self) {
        self.shared.update_state(|state| {
            if let Some(meter) = state.mailboxes.remove(&self.client_id).and_then(|mailbox| mailbox.meter) {
                meter.update_from_core(&mut state.core, self.client_id);
            }
            state.core.release_client(self.client_id);
            // The clients of a gateway that stops may reconnect to its next process.
            if !state.is_stopping {
                self.ledger_file.remove_client(self.client_id);
                if let Some(tokens) = self.earlier_tokens.clone().filter(|tokens| tokens.remove_client(self.client_id))
                {
                    self.shared.runtime.spawn_blocking(move || tokens.save_entries());
                }
            }
        });
    }
}

fn convert_output(output: IoOutput) -> CommandOutput {
    match output {
        IoOutput::Done => CommandOutput::Done,
        IoOutput::Data(segments) => CommandOutput::Data(segments),
        IoOutput::Allocation(extents) => {
            let extents =
                extents.iter().map(|extent| tervol_nbd::Extent { length: extent.length, has_data: extent.has_data });
            CommandOutput::Allocation(extents.collect())
        }
    }
}

pub(super) fn convert_io_error(error: IoError) -> CommandError {
    let code = match error {
        IoError::InvalidRange { .. } => ErrorCode::Invalid,
        IoError::NoSpace => ErrorCode::NoSpace,
        IoError::ReadOnly => ErrorCode::NotPermitted,
        // Not ESHUTDOWN, which asks the client to disconnect: it could reconnect and resend fenced writes.
        IoError::Fenced | IoError::VolumeDeleted | IoError::SnapshotDeleted | IoError::NotAttached => ErrorCode::Io,
        IoError::Unreadable | IoError::CorruptTransfer { .. } => ErrorCode::Io,
    };
    CommandError { code, message: error.to_string() }
}

fn convert_control_error(error: ControlError) -> ExportError {
    match error {
        ControlError::Refused(AttachError::UnknownVolume { name }) | ControlError::UnknownSnapshot { name } => {
            ExportError::Unknown { name }
        }
        ControlError::Refused(_)
        | ControlError::Locked { .. }
        | ControlError::ExportReplaced { .. }
        | ControlError::InUse { .. }
        | ControlError::OtherIds { .. }
        | ControlError::ConnectionSuperseded { .. }
        | ControlError::TokenBound { .. }
        | ControlError::TokenSpent { .. }
        | ControlError::WriterSuperseded { .. }
        | ControlError::OtherWriter { .. } => ExportError::Refused { reason: error.to_string() },
        error => ExportError::Unavailable { reason: error.to_string() },
    }
}
