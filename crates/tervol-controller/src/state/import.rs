//! The start and the end of an import.
//!
//! An import holds its volume while `VolumeRecord::import_token` is its token. Each step checks that and makes all its
//! changes in one command, so a late step never affects a later volume, import or guest.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{AttachmentGeneration, MAX_SNAPSHOT_COUNT, VolumeId};

use super::attachment_state::Transition;
use super::{
    ClusterState, SnapshotCommand, SnapshotCommandKind, Transaction, VolumeRecord, validate_snapshot_name,
    validate_volume,
};
use tervol_api::{AbortImportQuery, ApiError, EventKind, FinishImportRequest, StartImportRequest};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ImportCommand {
    #[n(0)]
    pub import_token: u64,
    #[n(1)]
    pub step: ImportStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum ImportStep {
    #[n(0)]
    Start(#[n(0)] StartImportRequest),
    #[n(1)]
    Finish(#[n(0)] FinishImportRequest),
    #[n(2)]
    Abort(#[n(0)] AbortImportQuery),
}

/// One volume's part of [`super::Command::FinishImports`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ImportCompletion {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub import_token: u64,
    #[n(2)]
    pub attachment_generation: AttachmentGeneration,
}

impl ImportCompletion {
    pub(crate) fn build_command(&self) -> ImportCommand {
        let request = FinishImportRequest { attachment_generation: self.attachment_generation, snapshot: None };
        ImportCommand { import_token: self.import_token, step: ImportStep::Finish(request) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ImportProgress {
    Ready,
    Waiting,
    Done,
}

/// The tokens of an import's steps in the snapshot registry.
struct StepTokens {
    start: u64,
    finish: u64,
    abort: u64,
}

impl StepTokens {
    fn new(import_token: u64) -> Self {
        let mut hashes = blake3::Hasher::new().update(&import_token.to_le_bytes()).finalize_xof();
        let [start, finish, abort] = [[0; 8]; 3].map(|mut bytes| {
            hashes.fill(&mut bytes);
            u64::from_le_bytes(bytes)
        });
        Self { start, finish, abort }
    }
}

/// Returns a rollback after which the volume stays incomplete, and keeps `import_token`.
pub(super) fn build_start_rollback(import_token: u64, snapshot_name: String) -> SnapshotCommand {
    let token = StepTokens::new(import_token).start;
    SnapshotCommand { kind: SnapshotCommandKind::Rollback, snapshot_name, content_id: None, token }
}

impl ImportCommand {
    fn build_snapshot_command(
        &self,
        state: &ClusterState,
        record: &VolumeRecord,
    ) -> Result<Option<SnapshotCommand>, ApiError> {
        let tokens = StepTokens::new(self.import_token);
        let build_rollback = |snapshot_id, token| {
            let base = record.registry.snapshots.iter().find(|snapshot| snapshot.id.0 == snapshot_id);
            let volume = record.config.name.to_string();
            let base = base.ok_or(ApiError::UnknownSnapshot { volume, name: format!("snapshot_id={snapshot_id}") })?;
            let kind = match state.is_retention_enabled(record) {
                true => SnapshotCommandKind::ReversibleRollback,
                false => SnapshotCommandKind::Rollback,
            };
            Ok(SnapshotCommand { kind, snapshot_name: base.name.clone(), content_id: None, token })
        };
        match &self.step {
            ImportStep::Start(request) => {
                let rollback = request.base_snapshot_id.map(|id| build_rollback(id, tokens.start)).transpose()?;
                Ok(rollback.filter(|_| request.should_roll_back))
            }
            ImportStep::Finish(request) => Ok(request.snapshot.as_ref().map(|snapshot| SnapshotCommand {
                kind: SnapshotCommandKind::Create,
                snapshot_name: snapshot.name.clone(),
                content_id: Some(snapshot.content_id),
                token: tokens.finish,
            })),
            ImportStep::Abort(query) => query.base_snapshot_id.map(|id| build_rollback(id, tokens.abort)).transpose(),
        }
    }
}

impl VolumeRecord {
    /// Whether the volume is incomplete, and `command` is not the snapshot that completes it.
    pub(super) fn is_blocked_by_import(&self, command: &SnapshotCommand) -> bool {
        self.import_token.is_some_and(|token| StepTokens::new(token).finish != command.token)
    }

    /// Completes the volume if `command` was the end of its import. `event_kind` is `None` if the replicas refused it.
    pub(super) fn update_import(&mut self, command: &SnapshotCommand, event_kind: Option<EventKind>) {
        self.import_token.take_if(|token| {
            let tokens = StepTokens::new(*token);
            match event_kind {
                Some(EventKind::RolledBack) => command.token != tokens.start,
                Some(_) => command.token == tokens.finish,
                // The volume was complete before this rollback, and still has that content.
                None => command.token == tokens.start && command.kind == SnapshotCommandKind::ReversibleRollback,
            }
        });
    }

    pub(super) fn has_used_import_token(&self, import_token: u64) -> bool {
        self.import_token == Some(import_token) || self.registry.has_completed(StepTokens::new(import_token).start)
    }

    fn find_generation(&self) -> Option<AttachmentGeneration> {
        self.config.attachment.map(|attachment| attachment.generation)
    }

    /// `is_retained` tells whether a rollback would leave a hidden snapshot.
    fn validate_import_start(&self, request: &StartImportRequest, is_retained: bool) -> Result<(), ApiError> {
        let name = self.config.name.to_string();
        let StartImportRequest { size_bytes, ref snapshot_name, .. } = *request;
        let current_bytes = self.config.get_target_size_bytes();
        let snapshot_count = self.registry.iter_visible_snapshots().count();
        validate_volume(&name, size_bytes)?;
        validate_snapshot_name(snapshot_name)?;
        if let Some(gateway) = self.find_handoff_gateway().map(str::to_owned) {
            Err(ApiError::HandoffPending { name, gateway })
        } else if request.base_snapshot_id.is_none() && (snapshot_count > 0 || self.import_token.is_none()) {
            Err(ApiError::VolumeExists { name })
        } else if self.import_token.is_some() && !request.should_roll_back {
            Err(ApiError::VolumeIncomplete { name })
        } else if size_bytes < current_bytes {
            Err(ApiError::CannotShrink { name, size_bytes, current_bytes })
        } else if self.registry.find_snapshot(snapshot_name).is_some() {
            Err(ApiError::SnapshotExists { volume: name, name: snapshot_name.clone() })
        } else if self.registry.snapshots.len() + usize::from(request.should_roll_back && is_retained)
            >= MAX_SNAPSHOT_COUNT
        {
            Err(ApiError::TooManySnapshots { volume: name, snapshot_limit: MAX_SNAPSHOT_COUNT })
        } else {
            Ok(())
        }
    }

    /// Ends the import's attachment if `step` discards content. A reservation is the operator's, so it ends only with
    /// the volume.
    fn release_for_step(&mut self, step: &ImportStep) {
        match step {
            ImportStep::Abort(AbortImportQuery { base_snapshot_id: None }) => self.revoke_gateways(None),
            ImportStep::Abort(_) | ImportStep::Start(StartImportRequest { should_roll_back: true, .. }) => {
                let (reservation, token) = (self.find_reserved_gateway().map(str::to_owned), self.config.writer.token);
                self.revoke_gateways(None);
                self.change_attachment(Transition::SetReservation(reservation.as_deref()));
                self.config.writer.token = token;
            }
            ImportStep::Start(_) | ImportStep::Finish(_) => {}
        }
    }
}

impl ClusterState {
    pub(crate) fn check_import_command(
        &self,
        record: &VolumeRecord,
        command: &ImportCommand,
    ) -> Result<ImportProgress, ApiError> {
        let config = &record.config;
        let name = config.name.to_string();
        let tokens = StepTokens::new(command.import_token);
        let is_holder = record.import_token == Some(command.import_token);
        let is_busy = config.snapshot_operation.is_some();
        let has_completed = |token| record.registry.has_completed(token);
        let is_current = match &command.step {
            ImportStep::Start(request) if is_holder => {
                // Only the first start grows the volume, and a creation with `import_token` counts as that.
                let target_bytes = config.get_target_size_bytes();
                if request.size_bytes > target_bytes {
                    let reason = format!(
                        "the import of volume {name:?} has started with size_bytes={target_bytes}, and cannot grow to size_bytes={}",
                        request.size_bytes
                    );
                    return Err(ApiError::MalformedRequest { reason });
                }
                let is_done = !is_busy && self.get_confirmed_size_bytes(config) >= request.size_bytes;
                let has_rollback = request.should_roll_back && request.base_snapshot_id.is_some();
                if is_done && has_rollback && !has_completed(tokens.start) {
                    return Err(ApiError::ImportSuperseded { name });
                }
                return Ok(if is_done { ImportProgress::Done } else { ImportProgress::Waiting });
            }
            ImportStep::Start(request) => {
                request.volume_id == config.volume_id
                    && !has_completed(tokens.start)
                    && request.attachment_generation == record.find_generation()
                    && request.attachment_generation.is_some() != record.import_token.is_some()
            }
            ImportStep::Finish(_) if has_completed(tokens.finish) => return Ok(ImportProgress::Done),
            ImportStep::Finish(_) if is_holder && is_busy => return Ok(ImportProgress::Waiting),
            ImportStep::Finish(request) => is_holder && record.find_generation() == Some(request.attachment_generation),
            ImportStep::Abort(_) if has_completed(tokens.finish) => return Err(ApiError::ImportFinished { name }),
            ImportStep::Abort(_) if has_completed(tokens.abort) => return Ok(ImportProgress::Done),
            ImportStep::Abort(_) => is_holder,
        };
        if !is_current {
            return Err(ApiError::ImportSuperseded { name });
        }
        let mut released = record.clone();
        released.release_for_step(&command.step);
        match &command.step {
            // A pending snapshot does not delay the deletion, because nobody has been told that it exists.
            ImportStep::Abort(AbortImportQuery { base_snapshot_id: None }) => {
                return released.validate_deletion(false).map(|()| ImportProgress::Ready);
            }
            ImportStep::Start(request) => record.validate_import_start(request, self.is_retention_enabled(record))?,
            _ => {}
        }
        let is_ready = match command.build_snapshot_command(self, record)? {
            Some(snapshot_command) => self.check_snapshot_command(&released, &snapshot_command)?,
            None => !is_busy,
        };
        Ok(if is_ready { ImportProgress::Ready } else { ImportProgress::Waiting })
    }
}

impl Transaction<'_> {
    pub(super) fn finish_imports(&mut self, completions: &[ImportCompletion]) -> Option<()> {
        let can_finish = |completion: &ImportCompletion| {
            let record = self.state.find_live_volume(completion.volume_id);
            let progress = record.map(|record| self.state.check_import_command(record, &completion.build_command()));
            matches!(progress, Some(Ok(ImportProgress::Ready | ImportProgress::Done)))
        };
        completions.iter().all(can_finish).then_some(())?;
        for completion in completions {
            self.execute_import_command(self.copy_volume(completion.volume_id)?, &completion.build_command());
        }
        Some(())
    }

    pub(super) fn execute_import_command(&mut self, mut record: VolumeRecord, command: &ImportCommand) -> Option<()> {
        (self.state.check_import_command(&record, command) == Ok(ImportProgress::Ready)).then_some(())?;
        let snapshot_command = command.build_snapshot_command(self.state, &record).ok()?;
        let volume_id = record.config.volume_id;
        let previous_operation_id = record.registry.last_operation_id;
        record.release_for_step(&command.step);
        match &command.step {
            ImportStep::Start(request) => {
                record.registry.is_unwritten_by_import |= record.import_token.is_none();
                record.import_token = Some(command.import_token);
                record.registry.reserving_import_token =
                    record.import_token.filter(|_| self.state.has_corrected_transitions());
                record.config.pending_size_bytes =
                    Some(request.size_bytes).filter(|size_bytes| *size_bytes > record.config.size_bytes);
            }
            ImportStep::Finish(FinishImportRequest { snapshot: None, .. }) => {
                record.import_token = None;
                self.record_completion(volume_id, &mut record.registry, StepTokens::new(command.import_token).finish);
            }
            _ => {}
        }
        self.publish_volume(record);
        match (snapshot_command, &command.step) {
            (Some(command), _) => self.start_snapshot_operation(volume_id, previous_operation_id, &command),
            (None, ImportStep::Abort(_)) => self.delete_volume(volume_id, false),
            (None, _) => Some(()),
        }
    }
}
