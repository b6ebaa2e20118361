//! What a recovery takes from the state of a surviving controller.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{Revision, TimelineId, VolumeId};

use super::RecoveryCommand;
use crate::api::{RebuildLimits, RetentionSettings, ServerMode, SpaceLimits};
use crate::state::access::AccessState;
use crate::state::{ClusterState, Transaction, VolumeRecord};

/// Keeps a log entry near 1 MB.
const VOLUMES_PER_COMMAND: usize = 512;
const VOLUME_IDS_PER_COMMAND: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SurvivingSettings {
    #[n(0)]
    access: AccessState,
    #[n(1)]
    limits: RebuildLimits,
    #[n(2)]
    space_limits: SpaceLimits,
    #[n(3)]
    retention: RetentionSettings,
    #[n(4)]
    server_modes: BTreeMap<String, ServerMode>,
    #[serde(default)]
    #[n(5)]
    fenced_names: BTreeSet<String>,
    #[serde(default)]
    #[n(6)]
    timeline_ids: BTreeSet<TimelineId>,
}

impl ClusterState {
    /// Returns the commands that give this state to other controllers. They must precede [`RecoveryCommand::Start`].
    pub fn list_import_commands(&self) -> Vec<RecoveryCommand> {
        let fenced_records = self.volumes.values().filter(|record| record.fences.iter_gateways().next().is_some());
        let fenced_names = fenced_records.map(|record| &record.config.name);
        let fenced_names = fenced_names.chain(self.retention.name_fences.iter_names());
        let fenced_names = fenced_names.chain(&self.reconstruction.fenced_names);
        let settings = SurvivingSettings {
            access: self.access.clone(),
            limits: self.limits,
            space_limits: self.space_limits,
            retention: self.retention.settings,
            server_modes: self.servers.values().map(|server| (server.registration.name.clone(), server.mode)).collect(),
            fenced_names: fenced_names.cloned().collect(),
            timeline_ids: self.iter_timeline_ids().collect(),
        };
        // The volumes that an earlier recovery left unresolved still own their names and grants.
        let records: Vec<_> =
            self.volumes.values().chain(self.reconstruction.surviving_volumes.values()).cloned().collect();
        let imports = records.chunks(VOLUMES_PER_COMMAND).map(|chunk| RecoveryCommand::ImportVolumes(chunk.to_vec()));
        let purged_ids = Vec::from_iter(self.collect_purged_volume_ids());
        let purges = purged_ids.chunks(VOLUME_IDS_PER_COMMAND).map(Vec::from).map(RecoveryCommand::ImportPurgedVolumes);
        let timeline_ends = RecoveryCommand::ImportTimelineEnds(self.iter_timeline_ends().collect());
        imports.chain(purges).chain([timeline_ends, RecoveryCommand::ImportSettings(Box::new(settings))]).collect()
    }

    /// The absence of a lower ID proves no purge, because this state may have been restored from a copy.
    fn collect_purged_volume_ids(&self) -> BTreeSet<VolumeId> {
        let volume_ids = self.servers.values().flat_map(|server| server.removed_replicas.iter_volume_ids());
        let volume_ids = volume_ids.chain(self.reconstruction.purged_volume_ids.iter().copied());
        volume_ids.filter(|volume_id| !self.volumes.contains_key(volume_id)).collect()
    }
}

impl Transaction<'_> {
    pub(super) fn import_settings(&mut self, settings: &SurvivingSettings) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        self.import_access(&settings.access);
        self.state.limits = settings.limits;
        self.state.space_limits = settings.space_limits;
        self.state.retention.settings = settings.retention;
        self.state.limits_version += 1;
        self.state.reconstruction.surviving_modes = settings.server_modes.clone();
        self.state.reconstruction.surviving_timeline_ids.clone_from(&settings.timeline_ids);
        self.state.reconstruction.fenced_names.extend(settings.fenced_names.iter().cloned());
        Some(())
    }

    pub(super) fn import_timeline_ends(&mut self, ends: &[(TimelineId, Revision)]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        let checks = self.state.reconstruction.timeline_checks.get_or_insert_default();
        checks.surviving_timeline_ends = ends.iter().copied().collect();
        Some(())
    }

    pub(super) fn import_purged_volumes(&mut self, volume_ids: &[VolumeId]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        self.state.reconstruction.purged_volume_ids.extend(volume_ids);
        Some(())
    }

    pub(super) fn import_volumes(&mut self, records: &[VolumeRecord]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        let entries = records.iter().map(|record| (record.config.volume_id, record.clone()));
        self.state.reconstruction.surviving_volumes.extend(entries);
        Some(())
    }
}
