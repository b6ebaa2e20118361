//! Presents the core's volumes as NBD exports.

use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use tervol_nbd::{
    Backend, Bitmap, Command, CommandError, CommandOutput, CommandResult, ErrorCode, Export, ExportError, ExportMemory,
};
use tervol_protocol::{AttachError, LatencyKind, NbdPeer, SNAPSHOT_SEPARATOR, SnapshotId, VolumeSummary};
use tokio::net::UnixStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::driver::{Mailbox, SharedCore};
use super::export_filter::ExportFilter;
use super::reader_file::{ReaderFile, ReadingClient};
use super::release::remove_exited_writers;
use super::shards::Shards;
use super::socket_peer::{build_user_filter, identify_process};
use super::tls_writers::TlsWriters;
use super::writer_file::{WriterFile, wait_until};
use crate::attachment::ClientPeer;
use crate::gateway::pinned_name::strip_pin;
use crate::lock_token::{FORCE_SUFFIX, READ_ONLY_SUFFIX, format_locked_name, split_locked_name};
use crate::{ClientId, ControlError, IoError, IoOutput, IoRequest};

/// How long a client waits for the answer to another client's attach with another lock token.
const LOCK_CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

pub(super) struct VolumeBackend {
    pub shards: Arc<Shards>,
    writer_file: Arc<WriterFile>,
    pub reader_file: Arc<ReaderFile>,
    pub tls_writers: Arc<TlsWriters>,
    is_attach_forced: bool,
    is_user_isolated: bool,
    peer: NbdPeer,
    /// The connecting process, if `peer` has forked it.
    worker: Option<NbdPeer>,
    /// Added to the name of every volume that the client opens.
    lock_token: Option<u64>,
    filter: Option<ExportFilter>,
    /// Set only for a connection over TLS. It outlives the export, so that the connection's result can decide whether it is released.
    tls_client: OnceLock<Arc<ClientGuard>>,
}

impl VolumeBackend {
    pub fn new(
        shards: Arc<Shards>,
        writer_file: Arc<WriterFile>,
        reader_file: Arc<ReaderFile>,
        is_attach_forced: bool,
        is_user_isolated: bool,
    ) -> Self {
        Self {
            shards,
            writer_file,
            reader_file,
            tls_writers: Arc::default(),
            is_attach_forced,
            is_user_isolated,
            peer: NbdPeer::Unknown,
            worker: None,
            lock_token: None,
            filter: None,
            tls_client: OnceLock::new(),
        }
    }

    /// Returns the backend for one connection over TLS.
    pub fn bind_tls_peer(&self, peer: NbdPeer, lock_token: u64, filter: ExportFilter) -> Self {
        Self {
            shards: self.shards.clone(),
            writer_file: self.writer_file.clone(),
            reader_file: self.reader_file.clone(),
            tls_writers: self.tls_writers.clone(),
            peer,
            lock_token: Some(lock_token),
            filter: Some(filter),
            tls_client: OnceLock::new(),
            ..*self
        }
    }

    pub fn mark_peer_unreachable(&self) {
        if let Some(client) = self.tls_client.get() {
            client.mark_unreachable();
        }
    }

    fn check_export(&self, name: &str) -> Result<(), ExportError> {
        self.filter.as_ref().map_or(Ok(()), |filter| filter.check_export(name))
    }

    fn build_locked_name(&self, name: &str) -> String {
        let volume_name = name.strip_suffix(READ_ONLY_SUFFIX).or(name.strip_suffix(FORCE_SUFFIX)).unwrap_or(name);
        self.lock_token.map_or(volume_name.into(), |token| format_locked_name(volume_name, token))
    }

    /// Returns a read-only export.
    async fn attach_client(&self, name: &str, is_forced: bool) -> Result<VolumeExport, ControlError> {
        let deadline = Instant::now() + LOCK_CONFLICT_TIMEOUT;
        let is_attached = || {
            self.shards.select_shard(name, Arc::clone).lock_state().core.is_volume_attached(split_locked_name(name).0)
        };
        loop {
            match self.try_attach_client(name, is_forced).await {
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

    async fn try_attach_client(&self, name: &str, is_forced: bool) -> Result<VolumeExport, ControlError> {
        let (sender, receiver) = oneshot::channel();
        let shard = self.shards.select_shard(name, Arc::clone);
        let (volume_name, _) = split_locked_name(name);
        let was_attached = shard.lock_state().core.is_volume_attached(volume_name);
        if was_attached {
            // The query updates the attachment's size.
            self.query_volumes(Some(volume_name)).await?;
        }
        shard.wait_for_socket_events().await;
        let mut may_have_old_size = false;
        // Created before the wait, so that its drop releases the client if the wait fails or is cancelled.
        let mut export = self.shards.select_shard(name, |shard| {
            let client_id = shard.update_state(|state| {
                // The answer to an earlier client's attach may precede a resize.
                may_have_old_size = state.core.has_pending_attach(volume_name)
                    || !was_attached && state.core.is_volume_attached(volume_name);
                let client_id = state.core.attach_volume(shard.get_time(), name, is_forced);
                state.mailboxes.insert(client_id, Mailbox { attach_sender: Some(sender), ..Mailbox::default() });
                client_id
            });
            VolumeExport::new(self, shard, client_id)
        });
        let result = receiver.await.expect("the mailbox holds the sender");
        export.size_bytes = result?.size_bytes;
        if may_have_old_size {
            self.query_volumes(Some(volume_name)).await?;
            let size_bytes = export.shared.lock_state().core.find_size_bytes(export.client_id);
            export.size_bytes = size_bytes.unwrap_or(export.size_bytes);
        }
        Ok(export)
    }

    /// Has no effect on the cluster.
    async fn open_snapshot(&self, pinned_name: &str) -> Result<VolumeExport, ExportError> {
        let name = strip_pin(pinned_name);
        self.check_export(name)?;
        if !is_snapshot_name(name) {
            return Err(ExportError::Unknown { name: pinned_name.to_owned() });
        }
        self.attach_client(name, false).await.map_err(convert_control_error)?.check_pin(pinned_name)
    }

    fn describe_client(&self, export: &VolumeExport, export_name: &str) -> Result<ReadingClient, ExportError> {
        let peer = self.worker.unwrap_or(self.peer);
        ReadingClient::describe_client(
            &export.shared.lock_state().core,
            export.client_id,
            export_name,
            peer,
            self.lock_token,
        )
        .ok_or_else(|| ExportError::Refused { reason: format!("export {export_name:?} was just deleted or detached") })
    }

    fn retain_tls_client(&self, export: &VolumeExport) {
        if matches!(self.peer, NbdPeer::Host(_)) {
            self.tls_client.get_or_init(|| export.guard.clone());
        }
    }

    async fn query_volumes(&self, name: Option<&str>) -> Result<Vec<VolumeSummary>, ControlError> {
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
        let socket = stream.as_fd().try_clone_to_owned()?;
        let build_backend = move || {
            let ClientPeer { peer, worker } = identify_process(socket.as_fd(), credentials)?;
            let filter = if self.is_user_isolated { build_user_filter(credentials) } else { None };
            Ok(Arc::new(Self {
                shards: self.shards.clone(),
                writer_file: self.writer_file.clone(),
                reader_file: self.reader_file.clone(),
                tls_writers: self.tls_writers.clone(),
                peer,
                worker,
                filter,
                tls_client: OnceLock::new(),
                ..*self
            }))
        };
        tokio::task::spawn_blocking(build_backend).await?
    }

    async fn list_exports(&self) -> Result<Vec<String>, ExportError> {
        self.filter.as_ref().map_or(Ok(()), ExportFilter::check_listing)?;
        let names =
            self.query_volumes(None).await.map_err(convert_control_error)?.into_iter().map(|volume| volume.name);
        Ok(names.filter(|name| self.check_export(name).is_ok()).collect())
    }

    fn is_read_only(&self, name: &str) -> bool {
        is_snapshot_name(name) || strip_pin(name).ends_with(READ_ONLY_SUFFIX)
    }

    /// A snapshot has a bitmap for each snapshot of its volume, in which the changes between the two are dirty.
    async fn list_bitmaps(&self, name: &str) -> Result<Vec<Bitmap>, ExportError> {
        if !is_snapshot_name(name) {
            return Ok(Vec::new());
        }
        let export = self.open_snapshot(name).await?;
        let last_base_id = self.reader_file.find_last_base_id(&self.describe_client(&export, name)?);
        let state = export.shared.lock_state();
        let snapshots =
            state.core.find_snapshot_listing(export.client_id).into_iter().flat_map(|listing| &listing.snapshots);
        let build_bitmap = |snapshot: &tervol_protocol::SnapshotSummary| {
            // No snapshot has the ID 0, so the queries fail as they would have on the client's lost connection.
            let is_later_base = last_base_id.is_some_and(|last_id| snapshot.id > last_id);
            Bitmap { name: snapshot.name.clone(), id: if is_later_base { 0 } else { snapshot.id.0 } }
        };
        Ok(snapshots.map(build_bitmap).collect())
    }

    async fn describe_export(&self, name: &str) -> Result<u64, ExportError> {
        if is_snapshot_name(name) {
            return Ok(self.open_snapshot(name).await?.get_size_bytes());
        }
        self.check_export(strip_pin(name))?;
        let locked_name = self.build_locked_name(strip_pin(name));
        let volumes =
            self.query_volumes(Some(split_locked_name(&locked_name).0)).await.map_err(convert_control_error)?;
        volumes.first().map(|volume| volume.size_bytes).ok_or_else(|| ExportError::Unknown { name: name.to_owned() })
    }

    async fn open_export(&self, pinned_name: &str) -> Result<VolumeExport, ExportError> {
        let name = strip_pin(pinned_name);
        self.check_export(name)?;
        if is_snapshot_name(name) {
            let mut export = self.open_snapshot(pinned_name).await?;
            export.is_first_request_awaited = true;
            let client = self.describe_client(&export, pinned_name)?;
            self.reader_file.check_client(&client).map_err(convert_control_error)?;
            self.reader_file.record_client(export.client_id, client).await.map_err(convert_control_error)?;
            self.retain_tls_client(&export);
            return Ok(export);
        }
        let is_writer = !name.ends_with(READ_ONLY_SUFFIX);
        // The IDs are known only after the attach, which must not fence a guest for a client that is then refused.
        let may_force = self.is_attach_forced && is_writer && name == pinned_name;
        let locked_name = self.build_locked_name(name);
        let mut export = loop {
            // A forced request lifts this gateway's fence, which a client that reconnects by itself must not do.
            let result = match self.attach_client(&locked_name, may_force && name.ends_with(FORCE_SUFFIX)).await {
                Err(ControlError::Refused(AttachError::AttachedElsewhere { .. })) if may_force => {
                    self.attach_client(&locked_name, true).await
                }
                result => result,
            };
            let export = result.map_err(convert_control_error)?.check_pin(pinned_name)?;
            let shard = export.shared.clone();
            remove_exited_writers(&shard).await;
            let deadline = self.writer_file.find_unrecorded_writer_deadline(&shard, &locked_name, self.peer);
            let Some(deadline) = deadline.filter(|_| is_writer) else { break export };
            // A client on the socket would exclude an old guest over TLS.
            drop(export);
            wait_until(deadline, || !shard.lock_state().core.is_unrecorded_writer_awaited(&locked_name)).await;
        };
        let client = self.describe_client(&export, pinned_name)?;
        self.reader_file.check_client(&client).map_err(convert_control_error)?;
        if is_writer && matches!(self.peer, NbdPeer::Host(_)) {
            let resolution = self.tls_writers.resolve_conflict(&export.shared, export.client_id, self.peer);
            resolution.await.map_err(convert_control_error)?;
        }
        let may_write = match is_writer {
            true => {
                self.writer_file
                    .admit_writer(&export.shared, export.client_id, ClientPeer { peer: self.peer, worker: self.worker })
                    .await
            }
            false => export.shared.update_state(|state| state.core.admit_client(export.client_id, None)),
        };
        export.is_read_only = !may_write.map_err(convert_control_error)?;
        if export.is_read_only {
            export.is_first_request_awaited = true;
            self.reader_file.record_client(export.client_id, client).await.map_err(convert_control_error)?;
        }
        self.retain_tls_client(&export);
        Ok(export)
    }
}

/// Releases a client when it is dropped.
struct ClientGuard {
    shared: Arc<SharedCore>,
    reader_file: Arc<ReaderFile>,
    client_id: ClientId,
}

impl ClientGuard {
    fn mark_unreachable(&self) {
        self.shared.lock_state().core.mark_client_unreachable(self.client_id);
        self.reader_file.mark_client_absent(self.client_id);
    }
}

pub(super) struct VolumeExport {
    guard: Arc<ClientGuard>,
    shared: Arc<SharedCore>,
    pub client_id: ClientId,
    pub size_bytes: u64,
    is_read_only: bool,
    /// Set for a read-only client whose handshake this process has performed.
    is_first_request_awaited: bool,
    memory: OnceLock<Arc<ExportMemory>>,
}

impl VolumeExport {
    /// Returns an empty, read-only export.
    fn new(backend: &VolumeBackend, shared: &Arc<SharedCore>, client_id: ClientId) -> Self {
        let guard =
            Arc::new(ClientGuard { shared: shared.clone(), reader_file: backend.reader_file.clone(), client_id });
        Self {
            guard,
            shared: shared.clone(),
            client_id,
            size_bytes: 0,
            is_read_only: true,
            is_first_request_awaited: false,
            memory: OnceLock::new(),
        }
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
        Self { size_bytes, is_read_only, ..Self::new(backend, shared, client_id) }
    }

    fn check_pin(self, pinned_name: &str) -> Result<Self, ExportError> {
        if self.shared.lock_state().core.matches_pin(self.client_id, pinned_name) {
            return Ok(self);
        }
        let reason = format!(
            "export {pinned_name:?} has other IDs: it was replaced or detached, a handoff is pending, or this gateway \
             belongs to another cluster"
        );
        Err(ExportError::Refused { reason })
    }
}

impl Export for VolumeExport {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn get_runtime(&self) -> tokio::runtime::Handle {
        self.shared.runtime.clone()
    }

    fn get_memory(&self) -> Arc<ExportMemory> {
        let mut state = self.shared.lock_state();
        let key = state.core.find_export_key(self.client_id, self.is_read_only);
        let memory = self.memory.get_or_init(|| self.shared.memory_pool.get_export_memory(key.unwrap_or_default()));
        let limits = state.core.get_client_limits(self.client_id);
        memory.set_rate_limits(limits.max_iops, limits.max_bytes_per_second);
        memory.clone()
    }

    fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    fn is_immutable(&self) -> bool {
        self.shared.lock_state().core.find_snapshot_listing(self.client_id).is_some()
    }

    fn mark_client_unreachable(&self) {
        self.guard.mark_unreachable();
    }

    fn submit_command(&mut self, tag: usize, command: Command) {
        if std::mem::take(&mut self.is_first_request_awaited) {
            self.guard.reader_file.record_first_request(self.client_id);
        }
        let request = match command {
            Command::Read { offset, length } => IoRequest::Read { offset, length: length.into() },
            Command::Write { offset, data } => IoRequest::Write { offset, data },
            Command::Trim { offset, length } => IoRequest::Trim { offset, length: length.into() },
            Command::WriteZeros { offset, length } => IoRequest::WriteZeros { offset, length: length.into() },
            Command::GetAllocation { offset, length } => IoRequest::GetAllocation { offset, length: length.into() },
            Command::GetChanges { offset, length, bitmap_id } => {
                IoRequest::GetChanges { offset, length: length.into(), base_id: SnapshotId(bitmap_id) }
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
            // The volume's limits can change at any time.
            if let Some(memory) = self.memory.get() {
                let limits = state.core.get_client_limits(self.client_id);
                memory.set_rate_limits(limits.max_iops, limits.max_bytes_per_second);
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
}

impl Drop for ClientGuard {
    fn drop(&mut self) {
        self.shared.update_state(|state| {
            state.mailboxes.remove(&self.client_id);
            state.core.release_client(self.client_id);
            // The clients of a gateway that stops may reconnect to its next process.
            if !state.is_stopping {
                self.reader_file.remove_client(self.client_id);
            }
        });
    }
}

fn is_snapshot_name(name: &str) -> bool {
    name.contains(SNAPSHOT_SEPARATOR)
}

fn convert_output(output: IoOutput) -> CommandOutput {
    match output {
        IoOutput::Done => CommandOutput::Done,
        IoOutput::Data(segments) => CommandOutput::Data(segments),
        IoOutput::Allocation(extents) => {
            // An extent lies within the command's range, whose length is a `u32`.
            let extents = extents
                .iter()
                .map(|extent| tervol_nbd::Extent { length: extent.length as u32, has_data: extent.has_data });
            CommandOutput::Allocation(extents.collect())
        }
    }
}

fn convert_io_error(error: IoError) -> CommandError {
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
        | ControlError::UnidentifiedWriter { .. }
        | ControlError::AbsentWriter { .. } => ExportError::Refused { reason: error.to_string() },
        error => ExportError::Unavailable { reason: error.to_string() },
    }
}
