//! What a recovery takes from the state of a surviving controller.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{Revision, ServerRoster, TimelineId};

use super::RecoveryCommand;
use super::former_servers::FormerServers;
use crate::state::access::AccessState;
use crate::state::{ClusterState, Transaction, VolumeRecord};
use tervol_api::{RebuildLimits, RetentionSettings, ServerMode, SpaceLimits, TenantQuota};

/// Keeps a log entry near 1 MB.
const VOLUMES_PER_COMMAND: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SurvivingSettings {
    #[n(0)]
    access: AccessState,
    #[n(1)]
    grants: Vec<(String, Vec<String>)>,
    #[n(2)]
    limits: RebuildLimits,
    #[n(3)]
    space_limits: SpaceLimits,
    #[n(4)]
    retention: RetentionSettings,
    #[n(5)]
    server_modes: BTreeMap<String, ServerMode>,
    #[n(6)]
    fenced_names: BTreeSet<String>,
    #[n(7)]
    attach_only_names: BTreeSet<String>,
    #[n(8)]
    timeline_ends: Vec<(TimelineId, Revision)>,
    #[n(9)]
    revision: Revision,
    #[cbor(n(10), default, skip_if = "tervol_protocol::encoding::is_default")]
    has_lost_tokens: bool,
    /// The roster for which the survivor's own recovery still waits. Needs cluster version 8.
    #[cbor(n(11), skip_if = "tervol_protocol::encoding::is_default")]
    awaited_roster: Option<ServerRoster>,
}

impl RecoveryCommand {
    /// Returns all commands of the recovery that `self` starts, in order.
    pub fn prepend_imports(self, survivor: Option<&ClusterState>) -> Vec<Self> {
        let is_proved = matches!(self, Self::Start { proved_revision: Some(_), .. });
        let tenants = survivor.filter(|_| is_proved).map(|state| Self::ImportTenants(state.tenants.clone()));
        let imports = survivor.into_iter().flat_map(|state| [state.list_token_imports(), state.list_import_commands()]);
        let mirrors = survivor.filter(|_| is_proved).map(|state| state.mirrors.list_records()).unwrap_or_default();
        let mirrors = mirrors.chunks(VOLUMES_PER_COMMAND).map(|chunk| Self::ImportMirrors(chunk.to_vec()));
        imports.flatten().chain(tenants).chain(mirrors).chain([self]).collect()
    }
}

impl ClusterState {
    /// Returns the commands that give this state to other controllers. They must precede [`RecoveryCommand::Start`].
    pub fn list_import_commands(&self) -> Vec<RecoveryCommand> {
        let fenced_records = self.volumes.values().filter(|record| record.fences.iter_gateways().next().is_some());
        let fenced_names = fenced_records.map(|record| record.config.name.to_string());
        let fenced_names = fenced_names.chain(self.retention.name_fences.iter_names().cloned());
        let fenced_names = fenced_names.chain(self.reconstruction.fenced_names.iter().cloned());
        let server_modes = self.servers.values().map(|server| (server.registration.name.clone(), server.mode));
        let settings = SurvivingSettings {
            access: self.access.clone(),
            grants: self.iter_grants().map(|(gateway, patterns)| (gateway.to_owned(), patterns)).collect(),
            limits: self.limits,
            space_limits: self.space_limits,
            retention: self.retention.settings,
            server_modes: self.reconstruction.surviving_modes.clone().into_iter().chain(server_modes).collect(),
            fenced_names: fenced_names.collect(),
            revision: self.revision,
            attach_only_names: self.reconstruction.attach_only_names.clone(),
            timeline_ends: self.iter_timeline_ends().collect(),
            has_lost_tokens: self.expired_tokens.is_incomplete,
            awaited_roster: self.reconstruction.former_servers.find_awaited_roster(),
        };
        // The volumes that an earlier recovery left unresolved still have their names.
        let records: Vec<_> =
            self.volumes.values().chain(self.reconstruction.surviving_volumes.values()).cloned().collect();
        let imports = records.chunks(VOLUMES_PER_COMMAND).map(|chunk| RecoveryCommand::ImportVolumes(chunk.to_vec()));
        imports.chain([RecoveryCommand::ImportSettings(Box::new(settings))]).collect()
    }
}

impl Transaction<'_> {
    pub(super) fn import_settings(&mut self, settings: &SurvivingSettings) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        self.import_access(&settings.access);
        self.record_token_loss(settings.has_lost_tokens);
        self.state.limits = settings.limits;
        self.state.space_limits = settings.space_limits;
        self.state.retention.settings = settings.retention;
        self.state.limits_version += 1;
        self.state.reconstruction.former_servers = FormerServers::new(settings.awaited_roster);
        self.state.reconstruction.surviving_revision = settings.revision;
        self.state.reconstruction.surviving_modes = settings.server_modes.clone();
        self.state.reconstruction.surviving_timeline_ends = settings.timeline_ends.iter().copied().collect();
        self.state.reconstruction.surviving_grants.clone_from(&settings.grants);
        self.state.reconstruction.attach_only_names.extend(settings.attach_only_names.iter().cloned());
        self.state.reconstruction.fenced_names.extend(settings.fenced_names.iter().cloned());
        Some(())
    }

    pub(super) fn import_tenants(&mut self, tenants: &BTreeMap<String, TenantQuota>) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        tenants.iter().for_each(|(name, quota)| _ = self.set_tenant(name, Some(quota.clone())));
        Some(())
    }

    pub(super) fn import_volumes(&mut self, records: &[VolumeRecord]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        let entries = records.iter().map(|record| (record.config.volume_id, record.clone()));
        self.state.reconstruction.surviving_volumes.extend(entries);
        Some(())
    }
}
