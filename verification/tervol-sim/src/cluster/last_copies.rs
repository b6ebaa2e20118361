//! Checks that no server deletes a replica that may hold the last copy of some data.

use std::collections::BTreeMap;

use tervol_controller::{AdminRequest, Command, VolumeUpdate};
use tervol_protocol::{REPLICA_COUNT, ReplicaId, SessionEndReason, VolumeConfig, VolumeId};

use super::Simulation;
use crate::Violation;

/// The replicas that must not be deleted, and whether only an operator may discard each.
pub(super) type ProtectedReplicas = BTreeMap<VolumeId, BTreeMap<ReplicaId, bool>>;

impl Simulation {
    /// Does not read `retained_replicas`, which is the product's result of the same rule.
    pub(super) fn track_protected_replicas(
        &mut self,
        command: &Command,
        previous: &VolumeConfig,
        config: &VolumeConfig,
    ) {
        let protected = self.checker.protected_replicas.entry(config.volume_id).or_default();
        let is_recovery = matches!(command, Command::UpdateVolume { update: VolumeUpdate::Recover(_), .. });
        let is_protected = |replica_id: &ReplicaId| {
            config.iter_locations().all(|location| location.replica_id != *replica_id)
                && (is_recovery || self.checker.member_ids.contains(replica_id))
        };
        let previous_ids = previous.iter_locations().map(|location| location.replica_id);
        protected.extend(previous_ids.filter(is_protected).map(|replica_id| (replica_id, false)));
        protected.values_mut().for_each(|requires_discard| *requires_discard |= is_recovery);
        if let Command::EndSession { replica_id, reason: SessionEndReason::LogUnconfirmed { .. }, .. } = command
            && previous.find_learner(*replica_id).is_some()
            && config.find_learner(*replica_id).is_none()
        {
            protected.insert(*replica_id, true);
            self.statistics.add_count("unconfirmed_logs", 1);
        }
        if config.members.iter().filter(|member| member.has_vote).count() >= REPLICA_COUNT {
            protected.retain(|_, requires_discard| *requires_discard);
        }
        if let Command::UpdateVolume { update: VolumeUpdate::DiscardReplicas(replica_ids), .. } = command {
            protected.retain(|replica_id, _| !replica_ids.contains(replica_id));
        }
    }

    pub(super) fn check_replica_deletions(&mut self, server: usize, shard: usize) {
        for replica_id in std::mem::take(&mut self.servers[server].disks[shard].deleted_replica_ids) {
            let volume_id = self.checker.volume_ids[&replica_id];
            let protected = self.checker.protected_replicas.get(&volume_id);
            if protected.is_some_and(|protected| protected.contains_key(&replica_id)) {
                self.report_violation(Violation::LastCopyDeleted { server, replica_id });
            }
        }
    }

    fn find_stored_replica(&self, server: usize, replica_id: ReplicaId) -> Option<tervol_protocol::StoredReplica> {
        let audits = self
            .snapshot_disk(server)
            .contents
            .into_iter()
            .flat_map(|disk| crate::audit::Audit::open(disk, &self.config.store));
        audits.flat_map(|audit| audit.recovery.replicas).find(|replica| replica.replica_id == replica_id)
    }

    pub fn has_quarantined_replica(&self, server: usize, replica_id: ReplicaId) -> bool {
        self.find_stored_replica(server, replica_id).is_some_and(|replica| replica.is_quarantined)
    }

    /// Returns the applied position and the unapplied records that a start would find. Empty if the replica is gone.
    pub fn list_stored_positions(&self, server: usize, replica_id: ReplicaId) -> Vec<tervol_protocol::Position> {
        let Some(replica) = self.find_stored_replica(server, replica_id) else { return Vec::new() };
        std::iter::once(replica.applied).chain(replica.unapplied.iter().map(|record| record.position)).collect()
    }

    /// Lets a scenario continue after its faults have caused [`Violation::SavedWriteLost`].
    pub fn accept_lost_writes(&mut self, volume: usize) {
        self.clear_violation();
        let ledger = self.get_ledger(self.get_volume_config(volume).volume_id);
        (ledger.last_saved, ledger.last_accepted) = Default::default();
    }

    /// Acts as the operator who has exported them.
    pub(super) fn discard_retained_replicas(&mut self) {
        let build_request = |config: &VolumeConfig| {
            let replica_ids: Vec<_> = config.retained_replicas.iter().map(|replica| replica.replica_id).collect();
            let name = config.name.to_string();
            (!replica_ids.is_empty())
                .then_some(AdminRequest::UpdateVolume { name, update: VolumeUpdate::DiscardReplicas(replica_ids) })
        };
        for request in self.iter_configs().filter_map(build_request).collect::<Vec<_>>() {
            self.submit_admin_request(request);
        }
    }
}
