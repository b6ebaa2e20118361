//! What a recovery takes from the state of a surviving controller.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{Revision, TimelineId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::api::{RebuildLimits, RetentionSettings, ServerMode, SpaceLimits};
use crate::state::access::AccessState;
use crate::state::{Transaction, VolumeRecord};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivingSettings {
    access: AccessState,
    limits: RebuildLimits,
    space_limits: SpaceLimits,
    retention: RetentionSettings,
    server_modes: BTreeMap<String, ServerMode>,
    #[serde(default)]
    fenced_names: BTreeSet<String>,
    #[serde(default)]
    timeline_ids: BTreeSet<TimelineId>,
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
