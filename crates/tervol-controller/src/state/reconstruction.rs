//! Controller recovery: empty controllers reconstruct the volumes from the servers' inventories.
//!
//! The replicas alone decide a volume's content and members. A surviving controller's state may be arbitrarily old, so it
//! only supplies names and settings. A reported replica that no config names is *unclaimed*: its server keeps it until
//! the operator discards it.

mod divergence;
mod membership;
mod migration;
mod names;
mod resolution;
mod survivor;

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{
    ClusterId, GatewayId, Holdings, Inventory, InventoryEntry, MAX_GENERATION, Position, ReplicaId, Revision, ServerId,
    VolumeId,
};

use self::divergence::VolumeHistory;
pub use self::survivor::SurvivingSettings;
use super::{ClusterState, Transaction, VolumeRecord};
use crate::api::{ApiError, EventKind, ServerMode, UnclaimedState, UnclaimedVolume};

/// The encoding is part of the on-disk format: append new variants at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum RecoveryCommand {
    #[n(0)]
    ImportSettings(#[n(0)] Box<SurvivingSettings>),
    #[n(1)]
    ImportVolumes(#[n(0)] Vec<VolumeRecord>),
    /// Only in entries of earlier builds.
    #[serde(rename = "Start")]
    #[n(2)]
    StartWithoutTimelineChecks {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        generation: u64,
        #[n(2)]
        server_count: usize,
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
    /// Only in entries of earlier builds.
    #[serde(rename = "AcceptVolume")]
    #[n(5)]
    AcceptVolumeWithoutFences {
        #[n(0)]
        volume_id: VolumeId,
    },
    /// Only in entries of earlier builds.
    #[serde(rename = "DiscardReplicas")]
    #[n(6)]
    DiscardReplicasWithoutFences {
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
    #[n(8)]
    ImportPurgedVolumes(#[n(0)] Vec<VolumeId>),
    /// Collects inventories until `server_count` servers have reported. A repetition may change that number.
    #[serde(rename = "StartWithTimelineChecks")]
    #[n(9)]
    Start {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        generation: u64,
        #[n(2)]
        server_count: usize,
    },
    /// No field of `ImportSettings`, because a follower of an earlier build stores that command without unknown fields.
    #[n(10)]
    ImportTimelineEnds(#[n(0)] Vec<(tervol_protocol::TimelineId, Revision)>),
    /// Reconstructs a volume from its best replica, although that may lack saved writes.
    #[serde(rename = "AcceptVolumeWithFences")]
    #[n(11)]
    AcceptVolume {
        #[n(0)]
        volume_id: VolumeId,
    },
    #[serde(rename = "DiscardReplicasWithFences")]
    #[n(12)]
    DiscardReplicas {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_ids: Vec<ReplicaId>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct Reconstruction {
    /// Set while inventories are collected. No volume exists meanwhile.
    #[n(0)]
    required_server_count: Option<usize>,
    /// The unclaimed replicas of each server whose current disk has reported.
    #[n(1)]
    reported_servers: BTreeMap<ServerId, BTreeSet<ReplicaId>>,
    #[n(2)]
    unclaimed_replicas: BTreeMap<VolumeId, Vec<ReportedReplica>>,
    /// The record from which each reconstructed volume has continued.
    #[n(3)]
    resolved_positions: BTreeMap<VolumeId, Position>,
    /// From a surviving controller, until the volume is reconstructed or discarded.
    #[n(4)]
    surviving_volumes: BTreeMap<VolumeId, VolumeRecord>,
    /// From a surviving controller, until the server has reported.
    #[n(5)]
    surviving_modes: BTreeMap<String, ServerMode>,
    /// The gateways that may attach volumes whose fences are lost.
    #[n(6)]
    admitted_gateways: BTreeSet<GatewayId>,
    /// From a surviving controller. Only the operator may revive these volumes.
    #[n(7)]
    purged_volume_ids: BTreeSet<VolumeId>,
    /// A later volume with one of these names would have inherited fences that are lost.
    #[n(8)]
    fenced_names: BTreeSet<String>,
    /// The unresolved volume to which the grants of each name belong.
    #[n(9)]
    granted_volume_ids: BTreeMap<String, VolumeId>,
    #[n(10)]
    surviving_timeline_ids: BTreeSet<tervol_protocol::TimelineId>,
    /// `None` without a recovery, and in one of an earlier build, whose log entries must keep their effect.
    #[n(11)]
    timeline_checks: Option<TimelineChecks>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct TimelineChecks {
    /// The volumes that must not get their names, because another volume may have had that name later.
    #[n(0)]
    ambiguous_volume_ids: BTreeSet<VolumeId>,
    /// The last revision that a surviving controller has of each timeline. A copy of running controllers lacks the rest.
    #[n(1)]
    surviving_timeline_ends: BTreeMap<tervol_protocol::TimelineId, Revision>,
    /// The history from which each reconstructed volume has continued.
    #[n(2)]
    resolved_histories: BTreeMap<VolumeId, VolumeHistory>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
struct ReportedReplica {
    #[n(0)]
    server_id: ServerId,
    #[n(1)]
    entry: InventoryEntry,
}

impl ClusterState {
    /// Returns the number of inventories that a running recovery waits for.
    pub fn find_required_server_count(&self) -> Option<usize> {
        self.reconstruction.required_server_count
    }

    pub(crate) fn get_timeline_checks(&self) -> Option<&TimelineChecks> {
        self.reconstruction.timeline_checks.as_ref()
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
        let last_replica_id = self.servers.get(&server_id).and_then(|server| server.last_replica_id);
        holdings.cluster_id.is_some_and(|cluster_id| cluster_id != self.get_cluster_id())
            || holdings.max_replica_id > last_replica_id.unwrap_or_default().max(ReplicaId(first_revision.0))
            || holdings.revision > self.revision
            || self.has_diverged_from(holdings.config_position)
            || self.is_collecting_inventories() && holdings.revision >= first_revision
            || holdings.contradiction.is_some_and(|evidence| self.is_contradicted_by(server_id, &evidence))
    }

    fn is_contradicted_by(&self, server_id: ServerId, evidence: &tervol_protocol::ReplicaEvidence) -> bool {
        self.servers.get(&server_id).is_some_and(|server| {
            let mut records = server.load.volumes.iter().map(|volume_id| &self.volumes[volume_id]);
            let record = records.find(|record| record.find_replica(server_id) == Some(evidence.replica_id));
            evidence.contradicts_state(self.revision, record.map(|record| &record.config), &server.removed_replicas)
        })
    }

    pub(crate) fn iter_unclaimed_ids(&self, server_id: ServerId) -> impl Iterator<Item = ReplicaId> {
        let retained_ids =
            self.servers.get(&server_id).into_iter().flat_map(|server| server.load.retained_replicas.keys());
        self.reconstruction.reported_servers.get(&server_id).into_iter().flatten().chain(retained_ids).copied()
    }

    /// Returns whether the volume has no config, but may still get one.
    pub(crate) fn is_volume_unresolved(&self, volume_id: VolumeId) -> bool {
        let Reconstruction { unclaimed_replicas, surviving_volumes, resolved_positions, .. } = &self.reconstruction;
        !resolved_positions.contains_key(&volume_id)
            && (unclaimed_replicas.contains_key(&volume_id) || surviving_volumes.contains_key(&volume_id))
    }

    /// Returns a surviving controller's records of the volumes that are not reconstructed yet.
    pub(super) fn iter_surviving_volumes(&self) -> impl Iterator<Item = &VolumeRecord> {
        self.reconstruction.surviving_volumes.values()
    }

    pub(crate) fn is_gateway_admitted(&self, gateway_id: GatewayId) -> bool {
        self.reconstruction.admitted_gateways.contains(&gateway_id)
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
        let history = self.get_timeline_checks().and_then(|checks| checks.resolved_histories.get(&volume_id));
        let may_have_other_writes = |replica: &&ReportedReplica| {
            history.is_some_and(|history| self.reconstruction.may_have_writes_outside(history, &replica.entry))
        };
        let state = match self.reconstruction.resolved_positions.get(&volume_id) {
            Some(position) if evidence.replicas.iter().any(|replica| replica.entry.last_position > *position) => {
                UnclaimedState::Diverged
            }
            Some(_) if evidence.replicas.iter().any(may_have_other_writes) => UnclaimedState::Diverged,
            Some(_) => UnclaimedState::Obsolete,
            None if evidence.replicas.is_empty() => UnclaimedState::Missing,
            None => UnclaimedState::Unconfirmed,
        };
        let replicas = evidence.replicas.iter();
        Ok(UnclaimedVolume {
            volume_id,
            name: name.to_owned(),
            state,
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
            RecoveryCommand::ImportPurgedVolumes(volume_ids) => self.import_purged_volumes(volume_ids),
            RecoveryCommand::Start { cluster_id, generation, server_count } => {
                self.state.validate_recovery_start().ok()?;
                self.state.reconstruction.timeline_checks.get_or_insert_default();
                self.start_reconstruction(*cluster_id, *generation, *server_count)
            }
            RecoveryCommand::StartWithoutTimelineChecks { cluster_id, generation, server_count } => {
                if self.state.revision.get_generation() == 0 {
                    // The leader of an earlier build has ignored the timelines of an import.
                    self.state.reconstruction.timeline_checks = None;
                }
                self.start_reconstruction(*cluster_id, *generation, *server_count)
            }
            RecoveryCommand::RaiseGeneration { generation } => self.raise_generation(*generation),
            RecoveryCommand::RecordInventory { server_id, inventory } => self.record_inventory(*server_id, inventory),
            RecoveryCommand::ImportTimelineEnds(ends) => self.import_timeline_ends(ends),
            RecoveryCommand::AcceptVolumeWithoutFences { volume_id } => self.accept_volume(*volume_id),
            RecoveryCommand::AcceptVolume { volume_id } => {
                self.accept_volume(*volume_id)?;
                // An earlier admission does not cover the guest that loses its attachment now.
                let fences = &mut self.state.volumes.get_mut(volume_id)?.fences;
                self.state.reconstruction.admitted_gateways.iter().for_each(|id| fences.add_fence(*id));
                Some(())
            }
            RecoveryCommand::DiscardReplicasWithoutFences { volume_id, replica_ids } => {
                self.discard_replicas(*volume_id, replica_ids)
            }
            RecoveryCommand::DiscardReplicas { volume_id, replica_ids } => {
                self.fence_unresolved_name(*volume_id);
                self.discard_replicas(*volume_id, replica_ids)
            }
            RecoveryCommand::AdmitGateway { gateway } => {
                self.state.reconstruction.admitted_gateways.insert(GatewayId::from_name(gateway));
                self.log_event(EventKind::ControllerRecovery, None, None, format!("gateway={gateway} is admitted"));
                Some(())
            }
        }
    }

    fn accept_volume(&mut self, volume_id: VolumeId) -> Option<()> {
        let volume = self.state.describe_unclaimed_volume(volume_id).ok()?;
        (volume.state == UnclaimedState::Unconfirmed).then_some(())?;
        self.reconstruct_volume(volume_id, &self.state.collect_name_owners())
    }

    fn start_reconstruction(&mut self, cluster_id: ClusterId, generation: u64, server_count: usize) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        (2..=MAX_GENERATION).contains(&generation).then_some(())?;
        if !self.state.is_collecting_inventories() {
            self.state.cluster_id = Some(cluster_id);
        }
        self.state.reconstruction.required_server_count = Some(server_count);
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
        let server =
            state.servers.get_mut(&server_id).filter(|server| server.registration.boot_id == inventory.boot_id)?;
        let reconstruction = &mut state.reconstruction;
        server.mode = reconstruction.surviving_modes.remove(&server.registration.name).unwrap_or(server.mode);
        let is_unclaimed = |entry: &&InventoryEntry| {
            // A returning disk reports again the replicas that were claimed and have been replaced since.
            let is_removed = server.removed_replicas.contains_replica(entry.replica_id, entry.volume_id);
            !is_removed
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
        let surviving_records = self.state.reconstruction.surviving_volumes.values();
        let surviving_names: BTreeMap<_, _> =
            surviving_records.map(|record| (record.config.name.clone(), record.config.volume_id)).collect();
        self.reconstruct_confirmed_volumes(self.state.list_unclaimed_volume_ids());
        // A later volume must not inherit the grants of its name.
        for (name, volume_id) in surviving_names {
            if self.state.has_timeline()
                && self.state.is_volume_unresolved(volume_id)
                && !self.state.volume_ids_by_name.contains_key(&name)
            {
                self.state.reconstruction.granted_volume_ids.insert(name, volume_id);
            } else if self.state.volume_ids_by_name.get(&name) != Some(&volume_id) {
                self.remove_volume_grants(&name);
            }
        }
        let detail = format!("server_count={server_count} have reported volume_count={}", self.state.volumes.len());
        self.log_event(EventKind::ControllerRecovery, None, None, detail);
        Some(())
    }

    /// `replica_ids` are those that the operator has seen, so one that was reported since is never discarded.
    fn discard_replicas(&mut self, volume_id: VolumeId, replica_ids: &[ReplicaId]) -> Option<()> {
        let volume = self.state.describe_unclaimed_volume(volume_id).ok()?;
        if self.state.is_volume_unresolved(volume_id) {
            let granted_ids = &mut self.state.reconstruction.granted_volume_ids;
            for (name, _) in Vec::from_iter(granted_ids.extract_if(.., |_, granted_id| *granted_id == volume_id)) {
                self.remove_volume_grants(&name);
            }
        }
        self.state.reconstruction.remove_replicas(volume_id, replica_ids);
        self.state.reconstruction.surviving_volumes.remove(&volume_id);
        let detail = format!("volume_id={volume_id}: discarded unclaimed replica_count={}", replica_ids.len());
        self.log_event(EventKind::ControllerRecovery, Some(&volume.name), None, detail);
        Some(())
    }
}

impl Reconstruction {
    pub(super) fn find_surviving_volume_mut(&mut self, volume_id: VolumeId) -> Option<&mut VolumeRecord> {
        self.surviving_volumes.get_mut(&volume_id)
    }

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
