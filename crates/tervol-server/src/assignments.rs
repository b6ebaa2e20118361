//! Creates, updates and deletes replicas to match the controller's configs.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{
    ClusterId, Coverage, NetworkOutput, NodeId, Position, ReplicaHeader, ReplicaId, Revision, ServerId, StoredReplica,
    VolumeConfig, VolumeId, VolumeState,
};
use tervol_replication::Replica;

use crate::clones::clone_stored_replica;
use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;

pub(crate) struct Assignments {
    server_id: ServerId,
    /// That of the replicas on disk. A server without any joins the first cluster that addresses it.
    cluster_id: Option<ClusterId>,
    /// The last other cluster that was logged.
    refused_cluster_id: Option<ClusterId>,
    /// Replicas found on disk. None runs before the controller has sent the current epochs.
    recovered: BTreeMap<ReplicaId, StoredReplica>,
    /// New clones whose origin the local replica has yet to apply.
    waiting_clones: BTreeMap<VolumeId, VolumeConfig>,
    /// Configs up to this revision are ignored: that of the newest full list or removal. `None` before the first list.
    revision: Option<Revision>,
}

impl Assignments {
    pub fn new(server_id: ServerId, recovered: Vec<StoredReplica>) -> Self {
        let cluster_id = recovered.first().map(|replica| replica.header.cluster_id);
        let recovered = recovered.into_iter().map(|replica| (replica.replica_id, replica)).collect();
        Self {
            server_id,
            cluster_id,
            refused_cluster_id: None,
            recovered,
            waiting_clones: BTreeMap::new(),
            revision: None,
        }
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
        self.waiting_clones.retain(|_, config| config.revision > revision);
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
        if self.waiting_clones.remove(&volume_id).is_some() || set.replicas.contains_key(&volume_id) {
            delete_replica(set, volume_id);
            self.revision = self.revision.max(Some(revision));
        }
    }

    pub fn install_waiting_clones(&mut self, set: &mut ReplicaSet) {
        let is_ready = |_: &VolumeId, config: &mut VolumeConfig| {
            config.origin.is_some_and(|origin| {
                let source = set.replicas.get(&origin.volume_id);
                source.is_some_and(|source| {
                    source.is_readable() && source.find_intact_snapshot(origin.snapshot_id).is_some()
                })
            })
        };
        for (_, config) in self.waiting_clones.extract_if(.., is_ready).collect::<Vec<_>>() {
            self.install_config(set, config);
        }
    }

    fn install_config(&mut self, set: &mut ReplicaSet, config: VolumeConfig) {
        let volume_id = config.volume_id;
        let existing = set.replicas.get(&volume_id);
        let known_config = existing.map(Replica::get_config).or(self.waiting_clones.get(&volume_id));
        if known_config.is_some_and(|known| known.revision >= config.revision) {
            return;
        }
        self.waiting_clones.remove(&volume_id);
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
            Some(stored) => stored,
            None => match create_stored_replica(set, replica_id, &config) {
                Some(stored) => stored,
                None => return drop(self.waiting_clones.insert(volume_id, config)),
            },
        };
        set.insert_replica(ReplicaKey { volume_id, replica_id }, |context| {
            Replica::new(context, stored, is_recovered, config)
        });
    }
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
    let clone = clone_stored_replica(set, replica_id, config, &header);
    if clone.is_some() || is_complete && config.origin.is_some() {
        set.server.counters.cloned_replicas += u64::from(clone.is_some());
        return clone;
    }
    let coverage = if is_complete { Coverage::new_complete() } else { Coverage::default() };
    let state = VolumeState { size_bytes: config.size_bytes, ..VolumeState::default() };
    set.effects.store.create_replica(replica_id, header.clone(), state.clone(), coverage.clone());
    Some(StoredReplica { replica_id, header, coverage, applied: Position::default(), state, unapplied: Vec::new() })
}

fn delete_replica(set: &mut ReplicaSet, volume_id: VolumeId) {
    if let Some(replica) = set.replicas.remove(&volume_id) {
        tracing::info!(volume = replica.get_config().name, replica_id = %replica.get_id(), "replica deleted");
        set.effects.store.delete_replica(replica.get_id());
        replica.close(&mut set.server);
    }
}
