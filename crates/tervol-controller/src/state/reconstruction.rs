//! Controller recovery: empty controllers reconstruct the volumes from the servers' inventories.
//!
//! The replicas alone decide a volume's content and members. A surviving controller's state may be arbitrarily old, so it
//! only supplies settings. A reported replica that no config names is *unclaimed*: its server keeps it until
//! the operator discards it.

mod access;
mod former_servers;
mod history;
mod membership;
#[cfg(feature = "conversion")]
mod migration;
mod names;
mod resolution;
mod survivor;
mod writer;

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{
    ClusterId, GatewayId, Holdings, Inventory, InventoryEntry, MAX_GENERATION, ReplicaId, Revision, ServerId, VolumeId,
};

use self::history::History;
pub use self::survivor::SurvivingSettings;
use super::{ClusterState, Transaction, VolumeRecord, Witnesses};
use tervol_api::{ApiError, EventKind, GatewayGrants, ServerMode, UnclaimedState, UnclaimedVolume};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum RecoveryCommand {
    #[n(0)]
    ImportSettings(#[n(0)] Box<SurvivingSettings>),
    #[n(1)]
    ImportVolumes(#[n(0)] Vec<VolumeRecord>),
    /// Collects inventories until `server_count` servers have reported. A repetition may change that number.
    #[n(2)]
    Start {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        generation: u64,
        #[n(2)]
        server_count: usize,
        /// That of the imported state, if the witnesses prove that it has every acknowledged change.
        #[n(3)]
        proved_revision: Option<Revision>,
    },
    /// A server has seen the generation that is being started.
    #[n(3)]
    RaiseGeneration {
        #[n(0)]
        generation: u64,
    },
    #[n(4)]
    RecordInventory {
        #[n(0)]
        server_id: ServerId,
        #[n(1)]
        inventory: Inventory,
    },
    /// Reconstructs a volume from its best replica, although that may lack saved writes. If the replicas may have several
    /// histories, `replica_id` must select one.
    #[n(5)]
    AcceptVolume {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_id: Option<ReplicaId>,
    },
    #[n(6)]
    DiscardReplicas {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_ids: Vec<ReplicaId>,
    },
    #[n(7)]
    AdmitGateway {
        #[n(0)]
        gateway: String,
    },
    /// The operator expects no further volume, so that new ones may take any free name.
    #[n(8)]
    Finish,
    /// Only from a state that is proved current. An older one would readmit the credentials of a removed tenant.
    #[n(9)]
    ImportTenants(#[n(0)] BTreeMap<String, tervol_api::TenantQuota>),
    /// Only from a state that is proved current. An older one may precede a promotion or a demotion.
    #[n(240)]
    ImportMirrors(#[n(0)] Vec<super::mirror::MirrorRecord>),
    /// The keys of a surviving controller's idempotency tokens, oldest first.
    #[n(10)]
    ImportTokenKeys(#[n(0)] Vec<u64>),
    /// A part of its filter of earlier keys.
    #[n(11)]
    ImportTokenFilter {
        #[n(0)]
        first_index: usize,
        #[n(1)]
        words: Vec<u64>,
    },
    /// The operator has stopped every server that has not reported. It follows `Finish`, and needs cluster version 8.
    #[n(12)]
    OmitUnreportedServers,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct Reconstruction {
    /// Set while inventories are collected. No volume exists meanwhile.
    #[n(0)]
    required_server_count: Option<usize>,
    /// From `Start` until `Finish`.
    #[n(1)]
    is_open: bool,
    /// The unclaimed replicas of each server whose current disk has reported.
    #[n(2)]
    reported_servers: BTreeMap<ServerId, BTreeSet<ReplicaId>>,
    #[n(3)]
    unclaimed_replicas: BTreeMap<VolumeId, Vec<ReportedReplica>>,
    #[n(4)]
    resolved_volumes: BTreeMap<VolumeId, ResolvedVolume>,
    /// From a surviving controller, until the volume is reconstructed or discarded.
    #[n(5)]
    surviving_volumes: BTreeMap<VolumeId, VolumeRecord>,
    /// From a surviving controller, until the server has reported.
    #[n(6)]
    surviving_modes: BTreeMap<String, ServerMode>,
    /// Each gateway's patterns, from a surviving controller. They are only shown to the operator, until `Finish`.
    #[n(7)]
    surviving_grants: Vec<(String, Vec<String>)>,
    /// That of a surviving controller, or zero.
    #[n(8)]
    surviving_revision: Revision,
    /// The last revision that a surviving controller has of each timeline. A copy of running controllers lacks the rest.
    #[n(9)]
    surviving_timeline_ends: BTreeMap<tervol_protocol::TimelineId, Revision>,
    /// The gateways that may attach volumes whose fences are lost.
    #[n(10)]
    admitted_gateways: BTreeSet<GatewayId>,
    /// A later volume with one of these names would have inherited fences that are lost.
    #[n(11)]
    fenced_names: BTreeSet<String>,
    /// These names may lead to other data than their guests have seen, so no admission lifts their fences.
    #[n(12)]
    attach_only_names: BTreeSet<String>,
    /// No volume is proved to have had one of these names last, so none gets it when it is reconstructed.
    #[n(13)]
    contested_names: BTreeSet<String>,
    /// See [`RecoveryCommand::Start`].
    #[n(14)]
    proved_revision: Option<Revision>,
    /// The gateways that have lost a grant since the start. They keep a later reconstructed volume only through another grant.
    #[cbor(n(15), default, skip_if = "tervol_protocol::encoding::is_default")]
    ungranted_gateways: BTreeSet<GatewayId>,
    /// The gateways whose credentials were revoked since the start, without a replacement. They keep no later reconstructed volume.
    #[cbor(n(16), default, skip_if = "tervol_protocol::encoding::is_default")]
    revoked_gateways: BTreeSet<GatewayId>,
    /// Needs cluster version 8.
    #[cbor(n(17), default, skip_if = "tervol_protocol::encoding::is_default")]
    former_servers: former_servers::FormerServers,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
struct ResolvedVolume {
    /// The volume has continued from it.
    #[n(0)]
    history: History,
    /// The replicas of its first config.
    #[n(1)]
    claimed_ids: Vec<ReplicaId>,
    /// The members, learners and retained replicas of its last config before the recovery, if that is known.
    #[n(2)]
    configured_ids: Option<Vec<ReplicaId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
struct ReportedReplica {
    #[n(0)]
    server_id: ServerId,
    #[n(1)]
    entry: InventoryEntry,
}

impl RecoveryCommand {
    pub(crate) fn is_part_of_start(&self) -> bool {
        matches!(
            self,
            Self::ImportSettings(_)
                | Self::ImportVolumes(_)
                | Self::ImportTenants(_)
                | Self::ImportMirrors(_)
                | Self::ImportTokenKeys(_)
                | Self::ImportTokenFilter { .. }
                | Self::Start { .. }
        )
    }
}

impl ClusterState {
    /// Returns the number of inventories that a running recovery waits for.
    pub fn find_required_server_count(&self) -> Option<usize> {
        self.reconstruction.required_server_count
    }

    pub(crate) fn is_recovery_open(&self) -> bool {
        self.reconstruction.is_open
    }

    pub(crate) fn is_collecting_inventories(&self) -> bool {
        self.reconstruction.required_server_count.is_some()
    }

    pub(crate) fn count_reported_servers(&self) -> usize {
        self.reconstruction.reported_servers.len()
    }

    /// Returns whether the server may have replicas that this state has no record of.
    pub(crate) fn is_inventory_required(&self, server_id: ServerId) -> bool {
        self.revision.get_generation() > 0 && !self.reconstruction.reported_servers.contains_key(&server_id)
    }

    /// Returns whether the state has a record of every replica of the server, and has decided on each.
    pub(crate) fn can_assign_replicas(&self, server_id: ServerId) -> bool {
        !self.is_collecting_inventories() && !self.is_inventory_required(server_id)
    }

    /// Returns whether `holdings` show decisions that this state lacks. Those before its generation go into an inventory.
    pub(crate) fn is_behind_server(&self, server_id: ServerId, holdings: &Holdings) -> bool {
        let first_revision = Revision::from_generation(self.revision.get_generation());
        if holdings.cluster_id.is_some_and(|cluster_id| cluster_id != self.get_cluster_id()) {
            // An empty server may have joined these controllers before they took the ID of the cluster that they recover.
            return holdings.has_replicas
                || !self.is_inventory_required(server_id)
                || !self.servers.contains_key(&server_id);
        }
        holdings.revision > self.revision
            || !self.contains_position(holdings.position)
            || self.is_collecting_inventories() && holdings.revision >= first_revision
    }

    pub(crate) fn iter_unclaimed_ids(&self, server_id: ServerId) -> impl Iterator<Item = ReplicaId> {
        let retained_ids =
            self.servers.get(&server_id).into_iter().flat_map(|server| server.load.retained_replicas.keys());
        self.reconstruction.reported_servers.get(&server_id).into_iter().flatten().chain(retained_ids).copied()
    }

    /// Returns whether the volume has no config, but may still get one.
    pub(crate) fn is_volume_unresolved(&self, volume_id: VolumeId) -> bool {
        let Reconstruction { unclaimed_replicas, surviving_volumes, resolved_volumes, .. } = &self.reconstruction;
        !resolved_volumes.contains_key(&volume_id)
            && (unclaimed_replicas.contains_key(&volume_id) || surviving_volumes.contains_key(&volume_id))
    }

    /// Returns the grants of a surviving controller that this state lacks.
    pub(crate) fn list_suggested_grants(&self) -> Vec<GatewayGrants> {
        let find_missing = |(gateway, patterns): &(String, Vec<String>)| {
            let missing = patterns.iter().filter(|pattern| !self.is_granted(GatewayId::from_name(gateway), pattern));
            let patterns = Vec::from_iter(missing.cloned());
            (!patterns.is_empty()).then(|| GatewayGrants { gateway: gateway.clone(), patterns })
        };
        self.reconstruction.surviving_grants.iter().filter_map(find_missing).collect()
    }

    /// The name of a volume that no server has reported has no fence, so every gateway must be free of old guests before a
    /// new volume can take it.
    pub(crate) fn validate_recovery_finish(&self) -> Result<(), ApiError> {
        let is_admitted =
            |gateway: &str| self.reconstruction.admitted_gateways.contains(&GatewayId::from_name(gateway));
        let reason = match self.iter_grants().find(|(gateway, _)| self.is_recovery_open() && !is_admitted(gateway)) {
            _ if self.is_collecting_inventories() => "the servers have not reported yet".into(),
            Some((gateway, _)) => {
                format!("gateway={gateway} is not admitted: run `tervol recovery admit`, or remove its grants")
            }
            None => return Ok(()),
        };
        Err(ApiError::ControllerRecoveryRefused { reason })
    }

    /// Returns whether an admission covers the volume. During an import, only the client with its lock token can attach.
    pub(crate) fn is_gateway_admitted(&self, gateway_id: GatewayId, record: &VolumeRecord) -> bool {
        self.reconstruction.admitted_gateways.contains(&gateway_id)
            && (record.import_token.is_some()
                || !self.reconstruction.attach_only_names.contains(record.config.name.as_str()))
    }

    /// Whether `gateway_id` may have a client that knew another volume by this name before a conversion or a recovery.
    pub(crate) fn is_gateway_unadmitted(&self, gateway_id: GatewayId, record: &VolumeRecord) -> bool {
        record.fences.may_have_lost_fence(gateway_id) && !self.is_gateway_admitted(gateway_id, record)
    }

    /// Returns the servers that a surviving controller knew, and that have not reported.
    pub(crate) fn iter_missing_servers(&self) -> impl Iterator<Item = &String> {
        let modes = self.reconstruction.surviving_modes.iter();
        modes.filter(|(_, mode)| **mode != ServerMode::Removed).map(|(name, _)| name)
    }

    pub(crate) fn count_unresolved_volumes(&self) -> usize {
        self.list_unclaimed_volume_ids().into_iter().filter(|volume_id| self.is_volume_unresolved(*volume_id)).count()
    }

    fn list_unclaimed_volume_ids(&self) -> BTreeSet<VolumeId> {
        let Reconstruction { unclaimed_replicas, surviving_volumes, .. } = &self.reconstruction;
        let volume_ids = unclaimed_replicas.keys().chain(surviving_volumes.keys()).copied();
        volume_ids.take_while(|_| !self.is_collecting_inventories()).collect()
    }

    pub fn list_unclaimed_volumes(&self) -> Vec<UnclaimedVolume> {
        self.list_unclaimed_volume_ids().into_iter().filter_map(|id| self.describe_unclaimed_volume(id).ok()).collect()
    }

    pub(crate) fn describe_unclaimed_volume(&self, volume_id: VolumeId) -> Result<UnclaimedVolume, ApiError> {
        let evidence = self.collect_evidence(volume_id);
        let name = evidence.find_name().filter(|_| !self.is_collecting_inventories());
        let name = name.ok_or(ApiError::UnknownUnclaimedVolume { volume_id })?;
        let may_lack_content = self.volumes.get(&volume_id).is_some_and(|VolumeRecord { config, .. }| {
            config.held_regions.has_divergence()
                || config.retained_replicas.iter().any(|replica| replica.requires_discard)
        });
        let has_diverged = |resolved: &ResolvedVolume| {
            let entries = evidence.replicas.iter().map(|replica| &replica.entry);
            let mut entries = entries.filter(|entry| entry.last_position.lsn.0 > 0);
            entries.any(|entry| may_lack_content || !self.reconstruction.is_obsolete(resolved, entry))
        };
        let state = match self.reconstruction.resolved_volumes.get(&volume_id) {
            Some(resolved) if has_diverged(resolved) => UnclaimedState::Diverged,
            Some(_) => UnclaimedState::Obsolete,
            None if evidence.replicas.is_empty() => UnclaimedState::Missing,
            None => UnclaimedState::Unconfirmed,
        };
        let replicas = evidence.replicas.iter();
        Ok(UnclaimedVolume {
            volume_id,
            name: name.to_string(),
            state,
            is_history_ambiguous: state == UnclaimedState::Unconfirmed && evidence.history.is_none(),
            servers: replicas.clone().map(|replica| self.get_server_name(replica.server_id).to_owned()).collect(),
            replica_ids: replicas.map(|replica| replica.entry.replica_id).collect(),
        })
    }

    pub(crate) fn validate_recovery_start(&self) -> Result<(), ApiError> {
        let is_unused = self.revision.get_generation() == 0 && self.volumes.is_empty();
        if is_unused || self.is_collecting_inventories() {
            return Ok(());
        }
        let reason = "these controllers have volumes or are already recovered; a recovery needs empty data directories";
        Err(ApiError::ControllerRecoveryRefused { reason: reason.into() })
    }
}

impl Transaction<'_> {
    pub(super) fn execute_recovery_command(&mut self, command: &RecoveryCommand) -> Option<()> {
        match command {
            RecoveryCommand::ImportSettings(settings) => self.import_settings(settings),
            RecoveryCommand::ImportVolumes(records) => self.import_volumes(records),
            RecoveryCommand::ImportTenants(tenants) => self.import_tenants(tenants),
            RecoveryCommand::ImportMirrors(records) => self.import_mirrors(records),
            RecoveryCommand::ImportTokenKeys(keys) => self.import_token_keys(keys),
            RecoveryCommand::ImportTokenFilter { first_index, words } => self.import_token_filter(*first_index, words),
            RecoveryCommand::Start { cluster_id, generation, server_count, proved_revision } => {
                self.start_reconstruction(*cluster_id, *generation, *server_count, *proved_revision)
            }
            RecoveryCommand::RaiseGeneration { generation } => self.raise_generation(*generation),
            RecoveryCommand::RecordInventory { server_id, inventory } => self.record_inventory(*server_id, inventory),
            RecoveryCommand::AcceptVolume { volume_id, replica_id } => self.accept_volume(*volume_id, *replica_id),
            RecoveryCommand::DiscardReplicas { volume_id, replica_ids } => {
                self.discard_replicas(*volume_id, replica_ids)
            }
            RecoveryCommand::Finish => self.finish_recovery(),
            RecoveryCommand::OmitUnreportedServers => self.omit_unreported_servers(),
            RecoveryCommand::AdmitGateway { gateway } => {
                self.state.reconstruction.admitted_gateways.insert(GatewayId::from_name(gateway));
                self.log_event(EventKind::ControllerRecovery, None, None, format!("gateway={gateway} is admitted"));
                Some(())
            }
        }
    }

    fn finish_recovery(&mut self) -> Option<()> {
        self.state.validate_recovery_finish().ok()?;
        std::mem::take(&mut self.state.reconstruction.is_open).then_some(())?;
        self.state.reconstruction.surviving_grants.clear();
        self.log_event(EventKind::ControllerRecovery, None, None, "finished".into());
        Some(())
    }

    fn accept_volume(&mut self, volume_id: VolumeId, replica_id: Option<ReplicaId>) -> Option<()> {
        let volume = self.state.describe_unclaimed_volume(volume_id).ok()?;
        (volume.state == UnclaimedState::Unconfirmed).then_some(())?;
        self.reconstruct_volume(volume_id, replica_id, &self.state.collect_name_claims())
    }

    fn start_reconstruction(
        &mut self,
        cluster_id: ClusterId,
        generation: u64,
        server_count: usize,
        proved_revision: Option<Revision>,
    ) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        (2..=MAX_GENERATION).contains(&generation).then_some(())?;
        if !self.state.is_collecting_inventories() {
            self.state.cluster_id = Some(cluster_id);
            self.state.reconstruction.proved_revision = proved_revision;
            self.record_token_loss(proved_revision.is_none());
            self.state.witnesses =
                Witnesses { revision: Revision::from_generation(generation), ..Witnesses::default() };
        }
        self.state.reconstruction.required_server_count = Some(server_count);
        self.state.reconstruction.is_open = true;
        self.raise_generation(generation);
        self.log_event(EventKind::ControllerRecovery, None, None, format!("waiting for server_count={server_count}"));
        self.finish_collection()
    }

    fn raise_generation(&mut self, generation: u64) -> Option<()> {
        let is_higher = (self.state.revision.get_generation() + 1..=MAX_GENERATION).contains(&generation);
        (is_higher && self.state.is_collecting_inventories()).then_some(())?;
        self.state.revision = Revision::from_generation(generation);
        self.renumber_revocations(self.state.revision.0);
        // Their replicas do not refuse the generations up to this one yet.
        self.state.reconstruction.reported_servers.clear();
        self.state.reconstruction.unclaimed_replicas.clear();
        Some(())
    }

    fn record_inventory(&mut self, server_id: ServerId, inventory: &Inventory) -> Option<()> {
        let state = &mut *self.state;
        if !state.is_inventory_required(server_id) || inventory.generation != state.revision.get_generation() {
            return None;
        }
        let may_lack_volumes = state.may_lack_volumes();
        let server =
            state.servers.get_mut(&server_id).filter(|server| server.registration.boot_id == inventory.boot_id)?;
        let reconstruction = &mut state.reconstruction;
        // Otherwise these controllers may have sent the roster themselves.
        if let Some(roster) = inventory.server_roster.filter(|_| may_lack_volumes) {
            reconstruction.former_servers.record_report(server_id, roster);
        }
        server.mode = reconstruction.surviving_modes.remove(&server.registration.name).unwrap_or(server.mode);
        let is_unclaimed = |entry: &&InventoryEntry| {
            // A returning disk reports again the replicas that were claimed, and may have been replaced since.
            let resolved = reconstruction.resolved_volumes.get(&entry.volume_id);
            resolved.is_none_or(|resolved| !resolved.claimed_ids.contains(&entry.replica_id))
                && state
                    .volumes
                    .get(&entry.volume_id)
                    .is_none_or(|record| record.find_server(entry.replica_id).is_none())
        };
        let unclaimed_ids = reconstruction.reported_servers.entry(server_id).or_default();
        for entry in inventory.replicas.iter().filter(is_unclaimed) {
            unclaimed_ids.insert(entry.replica_id);
            let replica = ReportedReplica { server_id, entry: entry.clone() };
            reconstruction.unclaimed_replicas.entry(entry.volume_id).or_default().push(replica);
        }
        if state.is_collecting_inventories() {
            return self.finish_collection();
        }
        self.reconstruct_confirmed_volumes(inventory.replicas.iter().map(|entry| entry.volume_id).collect());
        Some(())
    }

    fn finish_collection(&mut self) -> Option<()> {
        let server_count = self.state.count_reported_servers();
        self.state.reconstruction.required_server_count.take_if(|required_count| server_count >= *required_count)?;
        self.reconstruct_confirmed_volumes(self.state.list_unclaimed_volume_ids());
        let detail = format!("server_count={server_count} have reported volume_count={}", self.state.volumes.len());
        self.log_event(EventKind::ControllerRecovery, None, None, detail);
        Some(())
    }

    /// `replica_ids` are those that the operator has seen, so one that was reported since is never discarded.
    fn discard_replicas(&mut self, volume_id: VolumeId, replica_ids: &[ReplicaId]) -> Option<()> {
        let volume = self.state.describe_unclaimed_volume(volume_id).ok()?;
        self.fence_unresolved_names(volume_id);
        self.state.reconstruction.remove_replicas(volume_id, replica_ids);
        self.state.reconstruction.surviving_volumes.remove(&volume_id);
        let detail = format!("volume_id={volume_id}: discarded unclaimed replica_count={}", replica_ids.len());
        self.log_event(EventKind::ControllerRecovery, Some(&volume.name), None, detail);
        Some(())
    }
}

impl Reconstruction {
    /// Makes the server report again, because its disk is no longer the one that it has described.
    pub(super) fn forget_inventory(&mut self, server_id: ServerId) {
        let unclaimed_ids = self.reported_servers.remove(&server_id).unwrap_or_default();
        if !unclaimed_ids.is_empty() {
            for replicas in self.unclaimed_replicas.values_mut() {
                replicas.retain(|replica| replica.server_id != server_id);
            }
            self.unclaimed_replicas.retain(|_, replicas| !replicas.is_empty());
        }
    }

    fn remove_replicas(&mut self, volume_id: VolumeId, replica_ids: &[ReplicaId]) {
        let Some(replicas) = self.unclaimed_replicas.get_mut(&volume_id) else { return };
        for replica in replicas.extract_if(.., |replica| replica_ids.contains(&replica.entry.replica_id)) {
            self.reported_servers.entry(replica.server_id).or_default().remove(&replica.entry.replica_id);
        }
        if replicas.is_empty() {
            self.unclaimed_replicas.remove(&volume_id);
        }
    }
}
