//! Creates, updates and deletes replicas to match the controller's configs.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    BootId, ChecksumPhase, ClusterId, ClusterVersion, ControlCommand, ControlRequest, ControllerPosition, Coverage,
    Holdings, Inventory, InventoryEntry, LineageId, NetworkOutput, NodeId, Position, ReplicaHeader, ReplicaId,
    Revision, ServerId, StoredReplica, TimelinePosition, VolumeConfig, VolumeId, VolumeState,
};
use tervol_replication::Replica;

use crate::clones::{clone_stored_replica, iter_origin_holders};
use crate::effects::ReplicaKey;
use crate::inventory::{compute_last_state, describe_displaced_replica, remove_invalid_seal, seal_replicas};
use crate::replicas::ReplicaSet;

pub(crate) struct Assignments {
    server_id: ServerId,
    /// That of the replicas and of the position on disk. A server with neither joins the first cluster that addresses it.
    cluster_id: Option<ClusterId>,
    /// The last other cluster that was logged.
    refused_cluster_id: Option<ClusterId>,
    /// Replicas found on disk. None runs before the controller has sent the current epochs.
    recovered: BTreeMap<ReplicaId, StoredReplica>,
    /// The replicas in `recovered` through this ID have been removed from their volumes.
    max_removed_id: ReplicaId,
    /// New clones whose origin the local replica has yet to apply.
    waiting_clones: BTreeMap<VolumeId, VolumeConfig>,
    /// That of the newest full list or removal. No config up to it creates a replica. `None` before the first list.
    revision: Option<Revision>,
    /// That of the newest full list. No config up to it changes a running replica.
    list_revision: Revision,
    /// The highest revision of which the disk or a controller has given evidence.
    max_revision: Revision,
    /// The newest one that this shard has acted on. It is durable before any effect of that action.
    position: Option<TimelinePosition>,
    /// The controllers wait until a position with at least this revision is durable.
    awaited_revision: Option<Revision>,
    /// The replicas that must be kept although no config names them.
    unclaimed_ids: BTreeSet<ReplicaId>,
    /// The unclaimed replicas that ran until this server got another replica of their volume. Only a restart can run them.
    displaced: BTreeMap<ReplicaId, InventoryEntry>,
    /// The WAL ends with the stop record of the previous boot, so it has everything that was ever acknowledged.
    pub is_log_complete: bool,
    pub previous_boot_id: Option<BootId>,
}

impl Assignments {
    pub fn new(server_id: ServerId, mut recovered: Vec<StoredReplica>, stored: Option<ControllerPosition>) -> Self {
        recovered.iter_mut().for_each(remove_invalid_seal);
        let cluster_id =
            recovered.first().map(|replica| replica.header.cluster_id).or(stored.map(|stored| stored.cluster_id));
        // A disk of an earlier format has only the positions in its headers.
        let header_positions = recovered.iter().map(|replica| replica.header.config_position);
        let position = header_positions.chain(stored.map(|stored| stored.position)).max();
        let revisions = recovered.iter().map(find_max_revision).chain(position.map(|position| position.revision));
        let max_revision = revisions.max().unwrap_or_default();
        let recovered = recovered.into_iter().map(|replica| (replica.replica_id, replica)).collect();
        Self {
            server_id,
            cluster_id,
            refused_cluster_id: None,
            recovered,
            max_removed_id: ReplicaId(0),
            waiting_clones: BTreeMap::new(),
            revision: None,
            list_revision: Revision(0),
            max_revision,
            position,
            awaited_revision: None,
            unclaimed_ids: BTreeSet::new(),
            displaced: BTreeMap::new(),
            is_log_complete: false,
            previous_boot_id: None,
        }
    }

    /// Returns false for the controllers of another cluster, and for those that a recovery has replaced.
    pub fn accept_sender(&mut self, set: &ReplicaSet, command: &ControlCommand) -> bool {
        // An empty server may have joined the new controllers before they took the ID of the cluster that they recover.
        if let ControlCommand::TakeInventory { cluster_id, .. } = *command
            && self.cluster_id != Some(cluster_id)
            && !self.has_replicas(set)
        {
            (self.cluster_id, self.position, self.max_revision) = (Some(cluster_id), None, Revision(0));
            self.store_position(set, TimelinePosition::default());
        }
        command.find_cluster_id().is_none_or(|cluster_id| self.accept_cluster(cluster_id))
            && command.find_generation().is_none_or(|generation| generation >= self.max_revision.get_generation())
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.cluster_id
    }

    /// Returns false for the controllers of another cluster, whose IDs name other replicas.
    pub fn accept_cluster(&mut self, cluster_id: ClusterId) -> bool {
        let expected_cluster_id = *self.cluster_id.get_or_insert(cluster_id);
        if cluster_id != expected_cluster_id && self.refused_cluster_id != Some(cluster_id) {
            self.refused_cluster_id = Some(cluster_id);
            tracing::error!(
                %cluster_id, %expected_cluster_id,
                "refusing the controllers of another cluster; to join it, restart on an empty data directory",
            );
        }
        cluster_id == expected_cluster_id
    }

    pub fn is_received(&self) -> bool {
        self.revision.is_some()
    }

    fn has_replicas(&self, set: &ReplicaSet) -> bool {
        !(set.replicas.is_empty() && self.recovered.is_empty() && self.displaced.is_empty())
    }

    pub fn describe_holdings(&self, set: &ReplicaSet) -> Holdings {
        Holdings {
            cluster_id: self.position.and(self.cluster_id),
            revision: self.max_revision,
            has_replicas: self.has_replicas(set),
            unclaimed_replica_count: self.unclaimed_ids.len(),
            position: self.position.unwrap_or_default(),
        }
    }

    /// Must precede every action on the state at `position`. The WAL keeps that order, so nothing waits for a flush.
    fn store_position(&mut self, set: &ReplicaSet, position: TimelinePosition) {
        self.max_revision = self.max_revision.max(position.revision);
        if let Some(cluster_id) = self.cluster_id
            && self.position.is_none_or(|stored| stored.revision < position.revision)
        {
            self.position = Some(position);
            set.effects.store.set_controller_position(ControllerPosition {
                cluster_id,
                position,
                stopped_boot_id: None,
            });
        }
    }

    /// The shard must send nothing after this call.
    pub fn log_stop(&self, set: &mut ReplicaSet) {
        // Unlike a replica that a controller recovery has left unclaimed, one that these controllers retain never runs again.
        let is_retained = |stored: &StoredReplica| {
            self.unclaimed_ids.contains(&stored.replica_id)
                && stored.header.config_position.revision.get_generation() == self.max_revision.get_generation()
        };
        let is_confirmed = match self.is_received() {
            true => {
                !set.replicas.values().any(Replica::is_unconfirmed_member) && self.recovered.values().all(is_retained)
            }
            false => self.is_log_complete,
        };
        if let Some((cluster_id, position)) = self.cluster_id.zip(self.position).filter(|_| is_confirmed) {
            let stopped_boot_id = Some(set.server.boot_id);
            set.effects.store.set_controller_position(ControllerPosition { cluster_id, position, stopped_boot_id });
        } else {
            self.log_replica_stops(set);
        }
    }

    /// Keeps an unconfirmed replica from denying the proof of a clean stop to the others of its shard.
    fn log_replica_stops(&self, set: &mut ReplicaSet) {
        let is_supported = set.server.cluster_version >= ClusterVersion::CORRECTED_TRANSITIONS;
        for volume_id in Vec::from_iter(set.replicas.keys().copied().filter(|_| is_supported)) {
            set.deliver(volume_id, Replica::log_stop);
        }
        // The header of a provisionally quarantined replica is suspect only in memory.
        for stored in self.recovered.values().filter(|stored| self.has_stop_record(stored) && !stored.is_quarantined) {
            // An earlier record shows the cluster's version to a boot that has heard no controller.
            if is_supported || stored.header.stopped_boot_id.is_some() {
                let header = ReplicaHeader { stopped_boot_id: Some(set.server.boot_id), ..stored.header.clone() };
                set.effects.store.write_header(stored.replica_id, header);
            }
        }
    }

    /// Returns whether `stored` has everything that it has ever acknowledged.
    fn has_stop_record(&self, stored: &StoredReplica) -> bool {
        self.is_log_complete || self.previous_boot_id.is_some_and(|id| stored.header.stopped_boot_id == Some(id))
    }

    pub fn witness_position(&mut self, set: &ReplicaSet, position: TimelinePosition) {
        // After a migration, `self.position` may be only in a header.
        let known_position = self.position.take_if(|_| set.effects.store.get_durable_controller_position().is_none());
        self.store_position(set, position.max(known_position.unwrap_or_default()));
        self.awaited_revision.get_or_insert(position.revision);
    }

    pub fn acknowledge_durable_position(&mut self, set: &mut ReplicaSet) {
        if let Some(revision) = self.awaited_revision
            && let Some(ControllerPosition { position, .. }) = set.effects.store.get_durable_controller_position()
            && position.revision >= revision
        {
            self.awaited_revision = None;
            set.effects.send_to_controller(ControlRequest::PositionStored { boot_id: set.server.boot_id, position });
        }
    }

    /// An unclaimed replica keeps the config of an earlier generation, which the controllers do not have.
    pub fn compute_fingerprint(&self, set: &ReplicaSet) -> u64 {
        let configs = set.replicas.values().map(Replica::get_config);
        let current = configs.filter(|config| config.revision.get_generation() == self.max_revision.get_generation());
        current.fold(0, |fingerprint, config| fingerprint ^ config.compute_fingerprint())
    }

    /// Yields the volumes of the stored replicas that no config has claimed yet.
    pub fn iter_recovered_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.recovered.values().map(|stored| stored.header.volume_id)
    }

    /// Sends nothing while the seals are being written. The controller repeats its request.
    pub fn send_inventory(&mut self, set: &mut ReplicaSet, generation: u64) {
        if generation == 0 || self.revision >= Some(Revision::from_generation(generation)) {
            return;
        }
        self.revision = None;
        self.max_revision = self.max_revision.max(Revision::from_generation(generation - 1));
        self.waiting_clones.clear();
        let durable = set.effects.store.get_durable_controller_position();
        if durable.is_some_and(|durable| Some(durable.cluster_id) != self.cluster_id) {
            return;
        }
        if let Some(mut replicas) = seal_replicas(set, self.recovered.values_mut(), generation - 1) {
            replicas.extend(self.displaced.values().cloned());
            replicas.retain(|entry| entry.replica_id.0 < Revision::from_generation(generation).0);
            let inventory = Inventory {
                boot_id: set.server.boot_id,
                generation,
                replicas,
                revocations: Vec::new(),
                reserved_serials: Vec::new(),
                server_roster: None,
            };
            set.effects.send_to_controller(ControlRequest::Inventory(inventory));
        }
    }

    fn find_assigned_id(&self, config: &VolumeConfig) -> Option<ReplicaId> {
        config
            .iter_locations()
            .find(|location| location.server_id == self.server_id)
            .map(|location| location.replica_id)
    }

    pub fn apply_full_list(
        &mut self,
        set: &mut ReplicaSet,
        position: TimelinePosition,
        configs: Vec<VolumeConfig>,
        unclaimed_ids: Vec<ReplicaId>,
    ) {
        let revision = position.revision;
        if self.revision > Some(revision) {
            return;
        }
        self.store_position(set, position);
        self.unclaimed_ids = unclaimed_ids.into_iter().collect();
        self.waiting_clones.retain(|_, config| config.revision > revision);
        let listed: BTreeSet<VolumeId> = configs.iter().map(|config| config.volume_id).collect();
        let is_removed = |config: &&VolumeConfig| config.revision <= revision && !listed.contains(&config.volume_id);
        let claimed_replicas = set.replicas.values().filter(|replica| !self.unclaimed_ids.contains(&replica.get_id()));
        let removed: Vec<_> =
            claimed_replicas.map(Replica::get_config).filter(is_removed).map(|config| config.volume_id).collect();
        removed.into_iter().for_each(|volume_id| self.delete_replica(set, volume_id));
        configs.into_iter().for_each(|config| self.install_config(set, config));
        // A replica with a later ID is unknown to this controller state, so its data is not ours to delete.
        self.delete_recovered(set, ReplicaId(revision.0));
        (self.revision, self.list_revision) = (Some(revision), revision);
    }

    pub fn apply_config(&mut self, set: &mut ReplicaSet, config: VolumeConfig) {
        // The removal of another replica may have overtaken `config`.
        let bound = if set.replicas.contains_key(&config.volume_id) { Some(self.list_revision) } else { self.revision };
        if self.is_received() && Some(config.revision) > bound {
            self.store_position(set, config.get_timeline_position());
            self.install_config(set, config);
            self.delete_recovered(set, self.max_removed_id);
        }
    }

    /// Deletes the replicas through `max_id` that no config names. One whose volume has a successor here but no primary
    /// stays: the successors may have been built in wrong directories, and an export may then need this copy.
    fn delete_recovered(&mut self, set: &ReplicaSet, max_id: ReplicaId) {
        self.max_removed_id = max_id;
        let is_obsolete = |replica_id: &ReplicaId, stored: &mut StoredReplica| {
            !self.unclaimed_ids.contains(replica_id)
                && set
                    .replicas
                    .get(&stored.header.volume_id)
                    .is_none_or(|successor| successor.get_config().primary.is_some())
        };
        let obsolete_ids = self.recovered.extract_if(..=max_id, is_obsolete).map(|(replica_id, _)| replica_id);
        let discarded_ids = self.displaced.extract_if(.., |id, _| !self.unclaimed_ids.contains(id)).map(|(id, _)| id);
        for replica_id in obsolete_ids.chain(discarded_ids) {
            set.effects.store.delete_replica(replica_id);
        }
    }

    pub fn apply_deletion(&mut self, set: &mut ReplicaSet, volume_id: VolumeId, position: TimelinePosition) {
        if !self.is_received() {
            return;
        }
        let waiting_clone = self.waiting_clones.remove(&volume_id);
        if waiting_clone.is_some() || set.replicas.contains_key(&volume_id) {
            self.store_position(set, position);
            self.delete_replica(set, volume_id);
            self.revision = self.revision.max(Some(position.revision));
        }
    }

    pub fn install_waiting_clones(&mut self, set: &mut ReplicaSet) {
        let is_ready = |_: &VolumeId, config: &mut VolumeConfig| iter_origin_holders(set, config).next().is_some();
        for (_, config) in self.waiting_clones.extract_if(.., is_ready).collect::<Vec<_>>() {
            self.install_config(set, config);
        }
    }

    /// Only stops a replica that is unclaimed.
    fn delete_replica(&mut self, set: &mut ReplicaSet, volume_id: VolumeId) {
        let Some(replica) = set.replicas.remove(&volume_id) else { return };
        if self.unclaimed_ids.contains(&replica.get_id()) {
            self.displaced.insert(replica.get_id(), describe_displaced_replica(&replica));
        } else {
            tracing::info!(volume = replica.get_config().name.as_str(), replica_id = %replica.get_id(), "replica deleted");
            set.effects.store.delete_replica(replica.get_id());
        }
        replica.close(&mut set.server);
    }

    fn install_config(&mut self, set: &mut ReplicaSet, config: VolumeConfig) {
        let volume_id = config.volume_id;
        let existing = set.replicas.get(&volume_id);
        let known_config = existing.map(Replica::get_config).or(self.waiting_clones.get(&volume_id));
        if known_config.is_some_and(|known| known.revision >= config.revision || known.epoch > config.epoch) {
            return;
        }
        self.waiting_clones.remove(&volume_id);
        let existing_id = existing.map(Replica::get_id);
        let assigned_id = self.find_assigned_id(&config);
        let retained_id = existing_id.filter(|id| config.retained_replicas.iter().any(|other| other.replica_id == *id));
        self.unclaimed_ids.extend(retained_id);
        if existing_id != assigned_id {
            self.delete_replica(set, volume_id);
        }
        if existing_id.is_some() && assigned_id.is_none() || retained_id.is_some() {
            // A delayed older config would otherwise recreate the replica without its sealed epoch, and an older list delete it.
            self.revision = self.revision.max(Some(config.revision));
        }
        let Some(replica_id) = assigned_id.filter(|id| !self.displaced.contains_key(id)) else { return };
        for peer in config.iter_locations().filter(|location| location.server_id != self.server_id) {
            let node_id = NodeId::Server(peer.server_id);
            let address = peer.address.clone();
            set.effects.outputs.push_back(NetworkOutput::SetAddress { node_id, address });
        }
        tracing::info!(
            volume = config.name.as_str(), epoch = %config.epoch, version = %config.config_version, %replica_id,
            primary = ?config.primary.map(|primary| primary.replica_id.0),
            members = ?config.members.iter().map(|member| (member.location.replica_id.0, member.has_vote)).collect::<Vec<_>>(),
            learners = ?config.learners.iter().map(|learner| (learner.location.replica_id.0, learner.session_id)).collect::<Vec<_>>(),
            "config changed",
        );
        set.has_new_config = true;
        if existing_id == assigned_id {
            return set.deliver(volume_id, |replica, context| replica.handle_config(context, config));
        }
        let recovered = self.recovered.remove(&replica_id);
        let is_confirmed = recovered.as_ref().is_none_or(|stored| self.has_stop_record(stored));
        let is_new_clone = recovered.is_none() && is_cloned_member(replica_id, &config);
        let is_verified = recovered.is_none()
            && (config.find_member(replica_id).is_none()
                || iter_origin_holders(set, &config).all(Replica::is_verified)
                || mutation::is_enabled(Mutation::TrustCloneOfUnverifiedReplica));
        let stored = match recovered {
            Some(stored) => stored,
            None => match create_stored_replica(set, replica_id, &config) {
                Some(stored) => stored,
                None => return drop(self.waiting_clones.insert(volume_id, config)),
            },
        };
        set.insert_replica(ReplicaKey { volume_id, replica_id }, |context| {
            let mut replica = Replica::new(context, stored, is_confirmed, config);
            if is_new_clone {
                replica.mark_origin_compared();
            }
            if is_verified {
                replica.mark_verified();
            }
            replica
        });
    }
}

fn is_cloned_member(replica_id: ReplicaId, config: &VolumeConfig) -> bool {
    config.is_new && config.origin.is_some() && config.find_member(replica_id).is_some()
}

/// An empty replica is complete only while its volume has never had a primary. Its creation is durable before
/// it reports anything, because sealing its first epoch is a later WAL entry.
///
/// Returns `None` for a member of a new clone that cannot start from its origin yet.
fn create_stored_replica(set: &mut ReplicaSet, replica_id: ReplicaId, config: &VolumeConfig) -> Option<StoredReplica> {
    let header = ReplicaHeader {
        cluster_id: config.cluster_id,
        volume_id: config.volume_id,
        volume_name: config.name.clone(),
        ..ReplicaHeader::default()
    };
    let is_complete = config.is_new && config.find_member(replica_id).is_some();
    if is_cloned_member(replica_id, config) {
        let clone = clone_stored_replica(set, replica_id, config, header);
        set.server.counters.cloned_replicas += u64::from(clone.is_some());
        return clone;
    }
    let coverage = if is_complete { Coverage::new_complete() } else { Coverage::default() };
    // An earlier release may have created the other members.
    let checksum_phase =
        if config.lineage_id == LineageId::MIGRATED { ChecksumPhase::Migrated } else { ChecksumPhase::Native };
    let state = VolumeState {
        size_bytes: config.size_bytes,
        lineage_id: config.lineage_id,
        checksum_phase,
        ..VolumeState::default()
    };
    set.effects.store.create_replica(replica_id, header.clone(), state.clone(), coverage.clone());
    Some(StoredReplica {
        replica_id,
        header,
        coverage,
        applied: Position::default(),
        state,
        unapplied: Vec::new(),
        is_quarantined: false,
    })
}

/// Replica, session, snapshot and retention IDs and attachment generations are all drawn from the revision counter.
fn find_max_revision(stored: &StoredReplica) -> Revision {
    let state = compute_last_state(stored);
    let max_id = stored.replica_id.0.max(stored.coverage.session.id.0).max(state.attachment_generation.0);
    let max_id =
        state.catalog.iter_named_snapshots().map(|snapshot| snapshot.id.get_content_id().0).fold(max_id, u64::max);
    let max_id = max_id.max(stored.header.volume_name.find_retention_id().unwrap_or(0));
    let max_id = max_id.max(stored.header.config_position.revision.0);
    Revision(max_id).max(Revision::from_generation(stored.header.sealed_epoch.get_generation()))
}
