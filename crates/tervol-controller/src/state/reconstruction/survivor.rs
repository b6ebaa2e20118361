//! What a recovery takes from the state of a surviving controller.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::RecoveryCommand;
use crate::api::{RebuildLimits, RetentionSettings, ServerMode, SpaceLimits};
use crate::state::access::AccessState;
use crate::state::{ClusterState, Transaction, VolumeRecord};

/// Keeps a log entry near 1 MB.
const VOLUMES_PER_COMMAND: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivingSettings {
    access: AccessState,
    limits: RebuildLimits,
    space_limits: SpaceLimits,
    retention: RetentionSettings,
    server_modes: BTreeMap<String, ServerMode>,
}

impl ClusterState {
    /// Returns the commands that give this state to other controllers. They must precede [`RecoveryCommand::Start`].
    pub fn list_import_commands(&self) -> Vec<RecoveryCommand> {
        let settings = SurvivingSettings {
            access: self.access.clone(),
            limits: self.limits,
            space_limits: self.space_limits,
            retention: self.retention.settings,
            server_modes: self.servers.values().map(|server| (server.registration.name.clone(), server.mode)).collect(),
        };
        let records: Vec<_> = self.volumes.values().cloned().collect();
        let imports = records.chunks(VOLUMES_PER_COMMAND).map(|chunk| RecoveryCommand::ImportVolumes(chunk.to_vec()));
        imports.chain([RecoveryCommand::ImportSettings(Box::new(settings))]).collect()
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
        Some(())
    }

    pub(super) fn import_volumes(&mut self, records: &[VolumeRecord]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        let entries = records.iter().map(|record| (record.config.volume_id, record.clone()));
        self.state.reconstruction.surviving_volumes.extend(entries);
        Some(())
    }
}
