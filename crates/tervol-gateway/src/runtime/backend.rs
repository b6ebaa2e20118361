//! Presents the core's volumes as NBD exports.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use tervol_nbd::{
    Backend, Bitmap, Command, CommandError, CommandOutput, CommandResult, ErrorCode, Export, ExportError,
};
use tervol_protocol::{AttachError, LatencyKind, SNAPSHOT_SEPARATOR, SnapshotId, VolumeSummary};
use tokio::sync::oneshot;

use super::driver::{Mailbox, SharedCore};
use crate::{ClientId, ControlError, IoError, IoOutput, IoRequest};

pub(super) struct VolumeBackend {
    pub shared: Arc<SharedCore>,
    pub is_attach_forced: bool,
}

impl VolumeBackend {
    async fn query_volumes(&self, name: Option<&str>) -> Result<Vec<VolumeSummary>, ExportError> {
        let (sender, receiver) = oneshot::channel();
        let now = self.shared.get_time();
        self.shared.update_state(|state| {
            let query_id = match name {
                Some(name) => state.core.describe_volume(now, name),
                None => state.core.list_volumes(now),
            };
            state.query_senders.insert(query_id, sender);
        });
        receiver.await.expect("`shared` holds the sender").map_err(convert_control_error)
    }
}

impl Backend for VolumeBackend {
    type Export = VolumeExport;

    async fn list_exports(&self) -> Result<Vec<String>, ExportError> {
        Ok(self.query_volumes(None).await?.into_iter().map(|volume| volume.name).collect())
    }

    fn is_read_only(&self, name: &str) -> bool {
        name.contains(SNAPSHOT_SEPARATOR)
    }

    /// A snapshot has a bitmap for each snapshot of its volume, in which the changes between the two are dirty.
    async fn list_bitmaps(&self, name: &str) -> Result<Vec<Bitmap>, ExportError> {
        if !self.is_read_only(name) {
            return Ok(Vec::new());
        }
        let export = self.open_export(name).await?;
        let state = self.shared.lock_state();
        let snapshots =
            state.core.find_snapshot_listing(export.client_id).into_iter().flat_map(|listing| &listing.snapshots);
        Ok(snapshots.map(|snapshot| Bitmap { name: snapshot.name.clone(), id: snapshot.id.0 }).collect())
    }

    async fn describe_export(&self, name: &str) -> Result<u64, ExportError> {
        if self.is_read_only(name) {
            // Opening a snapshot has no effect on the cluster.
            return Ok(self.open_export(name).await?.get_size_bytes());
        }
        let volumes = self.query_volumes(Some(name)).await?;
        volumes.first().map(|volume| volume.size_bytes).ok_or_else(|| ExportError::Unknown { name: name.to_owned() })
    }

    async fn open_export(&self, name: &str) -> Result<VolumeExport, ExportError> {
        let (sender, receiver) = oneshot::channel();
        let now = self.shared.get_time();
        let client_id = self.shared.update_state(|state| {
            let client_id = state.core.attach_volume(now, name, self.is_attach_forced);
            let mailbox = Mailbox {
                attach_sender: Some(sender),
                completions: VecDeque::new(),
                waker: None,
                arrival_times: Default::default(),
            };
            state.mailboxes.insert(client_id, mailbox);
            client_id
        });
        // Created before the wait, so that its drop releases the client if the wait fails or is cancelled.
        let mut export = VolumeExport { shared: self.shared.clone(), client_id, size_bytes: 0 };
        let result = receiver.await.expect("the mailbox holds the sender");
        export.size_bytes = result.map_err(convert_control_error)?.size_bytes;
        Ok(export)
    }
}

pub(super) struct VolumeExport {
    shared: Arc<SharedCore>,
    pub client_id: ClientId,
    pub size_bytes: u64,
}

impl VolumeExport {
    /// `client_id` is one that the core has restored.
    pub fn restore(shared: &Arc<SharedCore>, client_id: ClientId, size_bytes: u64) -> Self {
        shared.lock_state().mailboxes.insert(
            client_id,
            Mailbox {
                attach_sender: None,
                completions: VecDeque::new(),
                waker: None,
                arrival_times: Default::default(),
            },
        );
        Self { shared: shared.clone(), client_id, size_bytes }
    }
}

impl Export for VolumeExport {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn is_polling(&self) -> bool {
        self.shared.lock_state().is_polling
    }

    fn submit_command(&mut self, tag: usize, command: Command) {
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

impl Drop for VolumeExport {
    fn drop(&mut self) {
        self.shared.update_state(|state| {
            state.mailboxes.remove(&self.client_id);
            state.core.release_client(self.client_id);
        });
    }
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
        ControlError::Refused(_) | ControlError::Locked { .. } | ControlError::InUse { .. } => {
            ExportError::Refused { reason: error.to_string() }
        }
        error => ExportError::Unavailable { reason: error.to_string() },
    }
}
