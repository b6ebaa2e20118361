//! The names of a volume's snapshots, and the one operation on them that may be in progress.
//!
//! The replicas' log decides which snapshots exist. This registry follows the report that ends each operation.

use std::collections::VecDeque;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    CloneOrigin, Damage, Epoch, GatewayId, InspectionReport, Lsn, MAX_INTERVAL_COUNT, MAX_SNAPSHOT_COUNT, Position,
    Revision, SnapshotAction, SnapshotId, SnapshotOperation, SnapshotReport, VolumeId,
};

use super::retention::Retention;
use super::{ClusterState, GroupMembership, TokenScope, Transaction, VolumeRecord, validate_snapshot_name};
use tervol_api::{ApiError, EXACT_INTEGER_LIMIT, EventKind};

/// The repetition of a request has its first result until this many later operations of its volume have ended.
const TOKEN_HISTORY_CAPACITY: usize = 64;
/// A gateway that is dropped from a full list asks again at its next read.
const MAX_READER_COUNT: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SnapshotRegistry {
    /// Oldest first.
    #[n(0)]
    pub snapshots: Vec<SnapshotRecord>,
    /// The ID of the operation in the config, or else of the last one.
    #[n(1)]
    pub(crate) last_operation_id: Revision,
    /// The request behind the operation in the config.
    #[n(2)]
    pub(super) pending: Option<SnapshotCommand>,
    /// The tokens of the last requests that took effect.
    #[n(3)]
    pub(super) completed_tokens: VecDeque<u64>,
    /// The last creation that the replicas refused.
    #[n(4)]
    pub(super) refused_token: Option<u64>,
    /// The hidden snapshot of the last rollback, if that has one.
    #[n(5)]
    pub(crate) undo_snapshot_id: Option<SnapshotId>,
    /// Whether no attachment was granted since an import has made the volume incomplete.
    #[n(6)]
    pub(super) is_unwritten_by_import: bool,
    #[cbor(n(7), default, skip_if = "tervol_protocol::encoding::is_default")]
    pub(super) rollbacks: super::late_retry::RollbackHistory,
    /// The last import that has started with room for its snapshot. Unset before cluster version 7.
    #[n(8)]
    pub(super) reserving_import_token: Option<u64>,
    /// Like `completed_tokens`, for the operations of a mirror's rounds. Empty before cluster version 8.
    #[cbor(n(9), default, skip_if = "VecDeque::is_empty")]
    pub(super) round_tokens: VecDeque<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SnapshotRecord {
    #[n(0)]
    pub id: SnapshotId,
    #[n(1)]
    pub content_id: u64,
    #[n(2)]
    pub name: String,
    #[n(3)]
    pub lsn: Lsn,
    #[n(4)]
    pub size_bytes: u64,
    #[n(5)]
    pub unix_milliseconds: u64,
    /// Set for the hidden snapshot that a reversible rollback leaves.
    #[n(6)]
    pub retention: Option<Retention>,
    /// The token of the request that created it, unless that was logged in format 2.
    #[n(7)]
    pub(crate) creation_token: Option<u64>,
    #[n(8)]
    pub group: Option<GroupMembership>,
    /// The epoch of the first primary that has reported it as saved since cluster version 7.
    #[n(9)]
    pub(super) saved_epoch: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SnapshotCommand {
    #[n(0)]
    pub kind: SnapshotCommandKind,
    #[n(1)]
    pub snapshot_name: String,
    #[n(2)]
    pub content_id: Option<u64>,
    /// Equal for all attempts of one request.
    #[n(3)]
    pub token: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display, Encode, Decode)]
pub enum SnapshotCommandKind {
    #[display("creation of")]
    #[n(0)]
    Create,
    #[display("deletion of")]
    #[n(1)]
    Delete,
    #[display("rollback to")]
    #[n(2)]
    Rollback,
    /// Two operations: the creation of a hidden snapshot, then the rollback.
    #[display("rollback to")]
    #[n(3)]
    ReversibleRollback,
}

impl SnapshotCommandKind {
    pub(crate) fn select_rollback(is_purged: bool) -> Self {
        if is_purged { Self::Rollback } else { Self::ReversibleRollback }
    }
}

impl SnapshotRegistry {
    pub fn find_snapshot(&self, name: &str) -> Option<&SnapshotRecord> {
        self.snapshots.iter().find(|snapshot| snapshot.name == name)
    }

    /// Omits the hidden snapshots, which can only be addressed by name.
    pub fn iter_visible_snapshots(&self) -> impl Iterator<Item = &SnapshotRecord> {
        self.snapshots.iter().filter(|snapshot| snapshot.retention.is_none())
    }

    pub fn has_completed(&self, token: u64) -> bool {
        self.completed_tokens.contains(&token) || self.round_tokens.contains(&token) || self.rollbacks.has_token(token)
    }
}

impl VolumeRecord {
    pub(crate) fn get_snapshot(&self, name: &str) -> Result<&SnapshotRecord, ApiError> {
        let volume = &self.config.name;
        let create_error = || ApiError::UnknownSnapshot { volume: volume.to_string(), name: name.to_owned() };
        self.registry.find_snapshot(name).ok_or_else(create_error)
    }

    pub(super) fn set_snapshot_operation(&mut self, id: Revision, action: SnapshotAction) {
        self.config.snapshot_operation = Some(SnapshotOperation { id, action });
        self.registry.last_operation_id = id;
    }

    /// Returns this volume's snapshot in a group that is being created.
    pub(super) fn find_barrier_snapshot(&self) -> Option<SnapshotId> {
        match self.config.snapshot_operation?.action {
            SnapshotAction::CreateWithBarrier(id) | SnapshotAction::ReleaseBarrier(id) => Some(id),
            _ => None,
        }
    }

    /// Checks that the request with `token` can add a snapshot.
    fn validate_catalog_room(&self, token: u64) -> Result<(), ApiError> {
        let volume = self.config.name.to_string();
        if self.registry.snapshots.len() >= MAX_SNAPSHOT_COUNT {
            return Err(ApiError::TooManySnapshots { volume, snapshot_limit: MAX_SNAPSHOT_COUNT });
        }
        if self.registry.refused_token == Some(token) {
            return Err(ApiError::TooManyRollbacks { volume, interval_limit: MAX_INTERVAL_COUNT });
        }
        Ok(())
    }

    /// Returns the snapshots that a later primary may have taken again, if they are uncommitted in a log that ends at
    /// `position`. It has then used the same IDs, but before or after other writes. A log with a record of `saved_epoch`
    /// has the saved snapshot.
    pub(crate) fn iter_replaceable_snapshots(&self, position: Position) -> impl Iterator<Item = &SnapshotRecord> {
        let has_later_primary = position.epoch.0 + u64::from(self.config.primary.is_none()) < self.config.epoch.0;
        let snapshots = self.registry.snapshots.iter().filter(move |_| has_later_primary);
        snapshots.filter(move |snapshot| snapshot.saved_epoch.is_none_or(|epoch| position.epoch < epoch))
    }

    /// Returns what a forced recovery from the inspected replica must discard: its damage, and each snapshot that may differ
    /// from the registered one.
    pub(crate) fn collect_damage(&self, report: &InspectionReport) -> Damage {
        let mut damage = report.damage.clone().unwrap_or_default();
        for snapshot in self.iter_replaceable_snapshots(report.position) {
            if report.uncommitted_snapshot_ids.contains(&snapshot.id)
                && !damage.snapshot_ids.contains(&snapshot.id.into())
            {
                damage.snapshot_ids.push(snapshot.id.into());
            }
        }
        damage
    }

    /// Returns the origin of a clone that has had no primary yet. Its replicas may still have to copy from it.
    pub(crate) fn find_pending_origin(&self) -> Option<CloneOrigin> {
        self.config.origin.filter(|_| self.config.is_new)
    }

    /// Returns the name of the snapshot that a replica's log may have an unreported rollback to.
    pub(crate) fn find_rollback_target(&self) -> Option<&String> {
        let is_rollback = matches!(self.config.snapshot_operation?.action, SnapshotAction::Rollback(_));
        self.registry.pending.as_ref().filter(|_| is_rollback).map(|command| &command.snapshot_name)
    }

    pub(crate) fn has_pending_rollback(&self) -> bool {
        let kind = self.registry.pending.as_ref().map(|command| command.kind);
        matches!(kind, Some(SnapshotCommandKind::Rollback | SnapshotCommandKind::ReversibleRollback))
    }

    /// A guest must not write before a pending rollback, and a pending clone may yet be abandoned.
    pub(crate) fn is_attachment_delayed(&self) -> bool {
        let is_rollback_awaited = !mutation::is_enabled(Mutation::AttachDuringRollback);
        self.find_pending_origin().is_some() || self.has_pending_rollback() && is_rollback_awaited
    }
}

impl ClusterState {
    /// For a snapshot without a requested value. The time keeps it apart from the snapshots of other clusters.
    fn derive_content_id(&self, snapshot_id: SnapshotId) -> u64 {
        ((self.unix_milliseconds << 16) ^ snapshot_id.0) % EXACT_INTEGER_LIMIT
    }

    /// Returns whether a pending clone needs `snapshot_id` or, without one, any snapshot of the volume.
    pub(crate) fn has_pending_clone(&self, volume_id: VolumeId, snapshot_id: Option<SnapshotId>) -> bool {
        let mut origins = self.unsettled_volumes.iter().filter_map(|id| self.volumes[id].find_pending_origin());
        origins.any(|origin| origin.volume_id == volume_id && snapshot_id.is_none_or(|id| id == origin.snapshot_id))
    }

    pub(super) fn can_start_snapshot_operation(
        &self,
        volume_id: VolumeId,
        previous_operation_id: Revision,
        command: &SnapshotCommand,
    ) -> bool {
        self.volumes.get(&volume_id).is_some_and(|record| {
            record.registry.last_operation_id == previous_operation_id
                && !record.registry.has_completed(command.token)
                && self.check_snapshot_command(record, command) == Ok(true)
        })
    }

    /// Returns whether `command` can start now, or why it is refused.
    pub(crate) fn check_snapshot_command(
        &self,
        record: &VolumeRecord,
        command: &SnapshotCommand,
    ) -> Result<bool, ApiError> {
        let volume = &record.config.name;
        let name = &command.snapshot_name;
        validate_snapshot_name(name)?;
        if record.config.snapshot_operation.is_some() || record.config.is_new {
            return Ok(false);
        }
        let is_admitted_by_mirror = self.check_mirrored_snapshot(record, command)?;
        match command.kind {
            SnapshotCommandKind::Create if record.is_blocked_by_import(command) && !is_admitted_by_mirror => {
                Err(ApiError::VolumeIncomplete { name: volume.to_string() })
            }
            SnapshotCommandKind::Create if record.registry.find_snapshot(name).is_some() => {
                Err(ApiError::SnapshotExists { volume: volume.to_string(), name: name.clone() })
            }
            SnapshotCommandKind::Create => record.validate_catalog_room(command.token).map(|()| true),
            SnapshotCommandKind::Delete => {
                Ok(!self.has_pending_clone(record.config.volume_id, Some(record.get_snapshot(name)?.id)))
            }
            SnapshotCommandKind::Rollback | SnapshotCommandKind::ReversibleRollback => {
                record.get_snapshot(name)?;
                // The rollback of an incomplete volume discards only an import's writes.
                if record.import_token.is_none() {
                    record.validate_unprotected()?;
                }
                if record.config.iter_attachments().next().is_some() || record.config.writer.is_token_required() {
                    return Err(ApiError::VolumeAttached { name: volume.to_string() });
                }
                if command.kind == SnapshotCommandKind::ReversibleRollback {
                    let result = record.validate_catalog_room(command.token);
                    result.map_err(|error| ApiError::RollbackNotReversible { reason: error.to_string() })?;
                }
                Ok(true)
            }
        }
    }
}

impl Transaction<'_> {
    pub(super) fn record_completion(&mut self, volume_id: VolumeId, registry: &mut SnapshotRegistry, token: u64) {
        self.push_token(TokenScope::Snapshot(volume_id), &mut registry.completed_tokens, TOKEN_HISTORY_CAPACITY, token);
    }

    pub(super) fn add_reader(&mut self, volume_id: VolumeId, gateway_id: GatewayId) -> Option<()> {
        let mut record = self.state.find_live_volume(volume_id)?.clone();
        let config = &mut record.config;
        if config.readers.contains(&gateway_id) || !self.state.is_granted(gateway_id, &config.name) {
            return None;
        }
        config.readers.insert(0, gateway_id);
        config.readers.truncate(MAX_READER_COUNT);
        self.publish_volume(record)
    }

    pub(super) fn remove_ungranted_reader(&mut self, gateway_id: GatewayId) {
        self.remove_reader(gateway_id, |state, name| !state.is_granted(gateway_id, name));
    }

    /// Removes the gateway from the readers of the volumes whose name `is_match` accepts. Returns `None` if there is none.
    pub(super) fn remove_reader(
        &mut self,
        gateway_id: GatewayId,
        is_match: impl Fn(&ClusterState, &str) -> bool,
    ) -> Option<()> {
        let is_affected = |record: &&VolumeRecord| {
            record.config.readers.contains(&gateway_id) && is_match(self.state, &record.config.name)
        };
        let records = Vec::from_iter(self.state.volumes.values().filter(is_affected).cloned());
        let has_match = !records.is_empty();
        for mut record in records {
            record.config.readers.retain(|reader| *reader != gateway_id);
            self.publish_volume(record);
        }
        has_match.then_some(())
    }

    pub(super) fn start_snapshot_operation(
        &mut self,
        volume_id: VolumeId,
        previous_operation_id: Revision,
        command: &SnapshotCommand,
    ) -> Option<()> {
        self.state.can_start_snapshot_operation(volume_id, previous_operation_id, command).then_some(())?;
        let mut record = self.copy_volume(volume_id)?;
        let id = Revision(self.allocate_global_id());
        let existing_id = record.registry.find_snapshot(&command.snapshot_name).map(|snapshot| snapshot.id);
        let action = match command.kind {
            SnapshotCommandKind::Create | SnapshotCommandKind::ReversibleRollback => {
                SnapshotAction::Create(SnapshotId(id.0))
            }
            SnapshotCommandKind::Delete => SnapshotAction::Delete(existing_id?),
            SnapshotCommandKind::Rollback => SnapshotAction::Rollback(existing_id?),
        };
        record.set_snapshot_operation(id, action);
        record.registry.pending = Some(command.clone());
        self.publish_volume(record)
    }

    /// Makes the registry follow a log that may lack saved records. That cancels an import, whose writes may be lost,
    /// and a pending creation or rollback, unless that log already has it.
    pub(super) fn resynchronize_snapshots(&mut self, record: &mut VolumeRecord) {
        record.import_token =
            record.import_token.map(|token| token.wrapping_add(1)).filter(|_| !record.registry.is_unwritten_by_import);
        if let Some(id) = record.find_barrier_snapshot() {
            record.set_snapshot_operation(Revision(self.allocate_id()), SnapshotAction::Delete(id));
        }
        let is_cancelled = |command: &mut SnapshotCommand| command.kind != SnapshotCommandKind::Delete;
        if record.registry.pending.take_if(is_cancelled).is_some() {
            record.config.snapshot_operation = None;
        }
        if record.config.snapshot_operation.is_none() && record.registry.last_operation_id != Revision(0) {
            self.start_synchronization(record);
        }
    }

    pub(super) fn start_synchronization(&mut self, record: &mut VolumeRecord) {
        record.set_snapshot_operation(Revision(self.allocate_id()), SnapshotAction::Synchronize);
    }

    /// Keeps backups and streams from taking the snapshots of `record` for the base that they have copied.
    pub(super) fn renew_content_ids(&mut self, record: &mut VolumeRecord) {
        for snapshot in &mut record.registry.snapshots {
            let unused_id = SnapshotId(self.allocate_id());
            snapshot.content_id = self.state.derive_content_id(unused_id);
        }
    }

    /// Hides the new snapshot `id`, and starts the second operation of `command`. Fails if either snapshot is missing.
    fn start_retained_rollback(
        &mut self,
        record: &mut VolumeRecord,
        id: SnapshotId,
        command: &SnapshotCommand,
    ) -> Option<()> {
        let registry = &mut record.registry;
        let index = registry.snapshots.iter().position(|snapshot| snapshot.id == id)?;
        let format_name = |retention: &Retention| format!("before-rollback-{}", retention.id);
        let mut candidates = std::iter::repeat_with(|| self.start_retention());
        let retention = candidates.find(|retention| registry.find_snapshot(&format_name(retention)).is_none())?;
        registry.snapshots[index].name = format_name(&retention);
        registry.snapshots[index].retention = Some(retention);

        let action = SnapshotAction::Rollback(registry.find_snapshot(&command.snapshot_name)?.id);
        registry.pending = Some(command.clone());
        record.set_snapshot_operation(Revision(self.allocate_id()), action);
        Some(())
    }

    pub(super) fn finish_snapshot_operation(&mut self, report: &SnapshotReport) -> Option<()> {
        let record = self.state.volumes.get(&report.volume_id)?;
        // A later primary may already have repeated a rollback, which no attachment must overtake.
        let is_current = record.config.epoch == report.epoch && report.snapshots.len() <= MAX_SNAPSHOT_COUNT;
        let is_reported = |operation: &SnapshotOperation| is_current && operation.id == report.operation_id;
        let action = record.config.snapshot_operation.filter(is_reported)?.action;
        match self.state.snapshot_groups.find_pending_id(report.volume_id) {
            Some(group_id) => self.record_group_report(group_id, report),
            None => self.register_snapshots(record.clone(), action, report, None),
        }
    }

    /// Ends the operation of `record`. The snapshot that `action` has created belongs to `group`.
    pub(super) fn register_snapshots(
        &mut self,
        mut record: VolumeRecord,
        action: SnapshotAction,
        report: &SnapshotReport,
        group: Option<GroupMembership>,
    ) -> Option<()> {
        record.config.snapshot_operation = None;
        let registry = &mut record.registry;
        let unix_milliseconds = self.state.unix_milliseconds;
        let command = registry.pending.take();
        let previous = std::mem::take(&mut registry.snapshots);
        for saved in &report.snapshots {
            // A snapshot at another LSN is of another history, and has other content.
            let has_lsn =
                |snapshot: &&SnapshotRecord| snapshot.lsn == saved.lsn || !self.state.has_corrected_transitions();
            let known = previous.iter().find(|snapshot| snapshot.id == saved.id).filter(has_lsn).cloned();
            registry.snapshots.push(known.unwrap_or_else(|| {
                let creation = command.as_ref().filter(|_| action == SnapshotAction::Create(saved.id));
                // Forced recovery from a stale replica revives the snapshots that were deleted since.
                let name = creation.map_or(format!("recovered-{}", saved.id), |command| command.snapshot_name.clone());
                let content_id =
                    creation.and_then(|command| command.content_id).unwrap_or(self.state.derive_content_id(saved.id));
                SnapshotRecord {
                    id: saved.id,
                    content_id,
                    name,
                    lsn: saved.lsn,
                    size_bytes: saved.size_bytes,
                    unix_milliseconds,
                    retention: None,
                    creation_token: creation.map(|command| command.token),
                    group: creation.and(group),
                    saved_epoch: None,
                }
            }));
        }
        for snapshot in registry.snapshots.iter_mut().filter(|_| self.state.has_corrected_transitions()) {
            snapshot.saved_epoch.get_or_insert(report.epoch);
        }
        let is_saved = |id| report.snapshots.iter().any(|saved| saved.id == id);
        let rollback = command.as_ref().filter(|command| command.kind == SnapshotCommandKind::ReversibleRollback);
        let event_kind = match action {
            SnapshotAction::Create(id) if let Some(rollback) = rollback => {
                let is_started = self.start_retained_rollback(&mut record, id, rollback).is_some();
                if is_started {
                    return self.publish_volume(record);
                }
                None
            }
            SnapshotAction::Create(id) => is_saved(id).then_some(EventKind::SnapshotCreated),
            SnapshotAction::Delete(_) => Some(EventKind::SnapshotDeleted),
            SnapshotAction::Rollback(id) => is_saved(id).then_some(EventKind::RolledBack),
            SnapshotAction::Synchronize | SnapshotAction::CreateWithBarrier(_) | SnapshotAction::ReleaseBarrier(_) => {
                None
            }
        };
        if let Some(command) = &command {
            record.update_import(command, event_kind);
        }
        let registry = &mut record.registry;
        if event_kind == Some(EventKind::RolledBack) {
            let hidden_snapshot = registry.snapshots.iter().rfind(|snapshot| snapshot.retention.is_some());
            registry.undo_snapshot_id = rollback.and(hidden_snapshot).map(|snapshot| snapshot.id);
        }
        if let Some(command) = &command {
            registry.refused_token = event_kind.is_none().then_some(command.token);
        }
        if let Some((kind, command)) = event_kind.zip(command) {
            let is_of_round = self.state.is_round_operation(report.volume_id, &command);
            match is_of_round {
                true => {
                    super::mirror::push_round_token(&mut registry.round_tokens, TOKEN_HISTORY_CAPACITY, command.token)
                }
                false => self.record_completion(report.volume_id, registry, command.token),
            }
            if kind == EventKind::RolledBack && self.state.has_corrected_transitions() {
                registry.rollbacks.record_rollback(command.token, Revision(self.allocate_id()));
            }
            if !is_of_round {
                self.log_event(kind, Some(&record.config.name), None, format!("snapshot={}", command.snapshot_name));
            }
        }
        self.publish_volume(record);
        self.release_orphaned_images(report.volume_id);
        Some(())
    }
}
