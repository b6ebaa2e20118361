//! Creates, updates and deletes replicas to match the controller's configs.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{
    ClusterId, Coverage, NetworkOutput, NodeId, Position, ReplicaHeader, ReplicaId, Revision, ServerId, VolumeConfig,
    VolumeId, VolumeState,
};
use tervol_replication::{Replica, StoredReplica};
use tervol_storage::RecoveredReplica;

use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;

pub(crate) struct Assignments {
    server_id: ServerId,
    /// That of the replicas on disk. A server without any joins the first cluster that addresses it.
    cluster_id: Option<ClusterId>,
    /// The last other cluster that was logged.
    refused_cluster_id: Option<ClusterId>,
    /// Replicas found on disk. None runs before the controller has sent the current epochs.
    recovered: BTreeMap<ReplicaId, RecoveredReplica>,
    /// Configs up to this revision are ignored: that of the newest full list or removal. `None` before the first list.
    revision: Option<Revision>,
}

impl Assignments {
    pub fn new(server_id: ServerId, recovered: Vec<RecoveredReplica>) -> Self {
        let cluster_id = recovered.first().map(|replica| replica.header.cluster_id);
        let recovered = recovered.into_iter().map(|replica| (replica.replica_id, replica)).collect();
        Self { server_id, cluster_id, refused_cluster_id: None, recovered, revision: None }
    }

    /// Returns false for the controllers of another cluster, whose IDs name other replicas.
    pub fn accept_cluster(&mut self, cluster_id: ClusterId) -> bool {
        let expected_cluster_id = *self.cluster_id.get_or_insert(cluster_id);
        if cluster_id != expected_cluster_id && self.refused_cluster_id.replace(cluster_id) != Some(cluster_id) {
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

    pub fn apply_full_list(&mut self, set: &mut ReplicaSet, revision: Revision, configs: Vec<VolumeConfig>) {
        if self.revision > Some(revision) {
            return;
        }
        let listed: BTreeSet<VolumeId> = configs.iter().map(|config| config.volume_id).collect();
        let is_removed = |config: &&VolumeConfig| config.revision <= revision && !listed.contains(&config.volume_id);
        let removed: Vec<_> =
            set.replicas.values().map(Replica::get_config).filter(is_removed).map(|config| config.volume_id).collect();
        removed.into_iter().for_each(|volume_id| delete_replica(set, volume_id));
        configs.into_iter().for_each(|config| self.install_config(set, config));
        // A replica with a later ID is unknown to this controller state, so its data is not ours to delete.
        for (replica_id, _) in self.recovered.extract_if(..=ReplicaId(revision.0), |_, _| true) {
            set.effects.store.delete_replica(replica_id);
        }
        self.revision = Some(revision);
    }

    pub fn apply_config(&mut self, set: &mut ReplicaSet, config: VolumeConfig) {
        if self.revision.is_some_and(|revision| config.revision > revision) {
            self.install_config(set, config);
        }
    }

    pub fn apply_deletion(&mut self, set: &mut ReplicaSet, volume_id: VolumeId, revision: Revision) {
        if set.replicas.contains_key(&volume_id) {
            delete_replica(set, volume_id);
            self.revision = self.revision.max(Some(revision));
        }
    }

    fn install_config(&mut self, set: &mut ReplicaSet, config: VolumeConfig) {
        let volume_id = config.volume_id;
        let existing = set.replicas.get(&volume_id);
        if existing.is_some_and(|replica| replica.get_config().revision >= config.revision) {
            return;
        }
        let existing_id = existing.map(Replica::get_id);
        let assigned_id = config
            .iter_locations()
            .find(|location| location.server_id == self.server_id)
            .map(|location| location.replica_id);
        if existing_id != assigned_id {
            delete_replica(set, volume_id);
        }
        if existing_id.is_some() && assigned_id.is_none() {
            // A delayed older config would otherwise recreate the replica without its sealed epoch.
            self.revision = self.revision.max(Some(config.revision));
        }
        let Some(replica_id) = assigned_id else { return };
        for peer in config.iter_locations().filter(|location| location.server_id != self.server_id) {
            let (node_id, address) = (NodeId::Server(peer.server_id), peer.address.clone());
            set.effects.outputs.push_back(NetworkOutput::SetAddress { node_id, address });
        }
        tracing::info!(
            volume = config.name, epoch = %config.epoch, version = %config.config_version, %replica_id,
            primary = ?config.primary.map(|primary| primary.replica_id.0),
            members = ?config.members.iter().map(|member| (member.location.replica_id.0, member.has_vote)).collect::<Vec<_>>(),
            learners = ?config.learners.iter().map(|learner| (learner.location.replica_id.0, learner.session_id)).collect::<Vec<_>>(),
            "config changed",
        );
        if existing_id == assigned_id {
            return set.deliver(volume_id, |replica, context| replica.handle_config(context, config));
        }
        let recovered = self.recovered.remove(&replica_id);
        let is_recovered = recovered.is_some();
        let stored = match recovered {
            Some(RecoveredReplica { replica_id, header, coverage, applied, state, unapplied }) => {
                StoredReplica { replica_id, header, coverage, applied, state, unapplied }
            }
            None => create_stored_replica(set, replica_id, &config),
        };
        set.insert_replica(ReplicaKey { volume_id, replica_id }, |context| {
            Replica::new(context, stored, is_recovered, config)
        });
    }
}

/// An empty replica is complete only while its volume has never had a primary. Its creation is durable before
/// it reports anything, because sealing its first epoch is a later WAL entry.
fn create_stored_replica(set: &ReplicaSet, replica_id: ReplicaId, config: &VolumeConfig) -> StoredReplica {
    let header = ReplicaHeader {
        cluster_id: config.cluster_id,
        volume_id: config.volume_id,
        volume_name: config.name.clone(),
        ..ReplicaHeader::default()
    };
    let is_complete = config.is_new && config.find_member(replica_id).is_some();
    let coverage = if is_complete { Coverage::new_complete() } else { Coverage::default() };
    let state = VolumeState { size_bytes: config.size_bytes, ..VolumeState::default() };
    set.effects.store.create_replica(replica_id, header.clone(), state.clone(), coverage.clone());
    StoredReplica { replica_id, header, coverage, applied: Position::default(), state, unapplied: Vec::new() }
}

fn delete_replica(set: &mut ReplicaSet, volume_id: VolumeId) {
    if let Some(replica) = set.replicas.remove(&volume_id) {
        tracing::info!(volume = replica.get_config().name, replica_id = %replica.get_id(), "replica deleted");
        set.effects.store.delete_replica(replica.get_id());
        replica.close(&mut set.server);
    }
}
