//! What waits for absent servers, and the command that continues without them.

use std::collections::BTreeSet;

use tervol_protocol::{ReplicaLocation, ServerId};

use super::StatusReader;
use super::repair::find_replacement_server;
use super::view::VolumeView;
use crate::state::compute_seal_quorum;
use crate::{Command, VolumeRecord};
use tervol_api::ResumptionPlan;

struct BlockedVolume<'a> {
    record: &'a VolumeRecord,
    absent_ids: Vec<ServerId>,
    /// The connected members have every saved write, if their disks are intact.
    has_quorum: bool,
    /// Only one voter is present, and no server can take a second replica.
    lacks_target: bool,
}

impl<'a> StatusReader<'a> {
    /// A locked leader has registered no restart yet, so it expects an election in every volume.
    fn iter_blocked_volumes(&self) -> impl Iterator<Item = BlockedVolume<'a>> {
        let connected_ids = BTreeSet::from_iter(self.leader.gate.iter_connected_servers());
        self.state.get_volumes().values().filter_map(move |record| {
            let view = self.build_view(record);
            let is_present = |location: &&ReplicaLocation| {
                connected_ids.contains(&location.server_id)
                    && record.has_vote(location.replica_id)
                    && (self.leader.is_locked() || view.get_server(location).lost_since.is_none())
            };
            let has_primary = record.config.find_primary_location().is_some_and(|primary| is_present(&primary));
            let has_primary = (has_primary || view.has_primary_behind_backup()) && !self.leader.is_locked();
            let absent_voters = view.iter_expected_voters().filter(|voter| !has_primary && !is_present(voter));
            let mut absent_ids = view.find_locking_servers().unwrap_or_default();
            absent_ids.retain(|server_id| !self.leader.is_locked() || !connected_ids.contains(server_id));
            absent_ids.extend(absent_voters.map(|voter| voter.server_id));
            let has_quorum =
                has_primary || view.iter_voters().filter(is_present).count() >= compute_seal_quorum(view.config);
            let lacks_target = match Vec::from_iter(view.iter_voters().filter(is_present))[..] {
                [survivor] => !view.has_serving_pair() && !self.can_copy_replica(&view, survivor, &connected_ids),
                _ => false,
            };
            let is_blocked = !absent_ids.is_empty() || !has_quorum || lacks_target;
            is_blocked.then_some(BlockedVolume { record, absent_ids, has_quorum, lacks_target })
        })
    }

    /// A locked leader knows no server's free space, so it assumes that any other connected server qualifies.
    fn can_copy_replica(
        &self,
        view: &VolumeView,
        survivor: &ReplicaLocation,
        connected_ids: &BTreeSet<ServerId>,
    ) -> bool {
        if self.leader.is_locked() {
            return connected_ids.len() > 1;
        }
        let is_reachable = |location: &ReplicaLocation| view.get_server(location).lost_since.is_none();
        view.config.iter_locations().any(|location| location != survivor && is_reachable(location))
            || find_replacement_server(view, &[survivor.server_id], &[], None).is_ok()
    }

    /// A leader without authority declares no server lost, so only its grace period ends its wait.
    fn count_unheard_servers(&self) -> usize {
        let gate = &self.leader.gate;
        if gate.has_authority() {
            return self.leader.servers.iter_observations().filter(|server| server.is_unheard()).count();
        }
        let unconnected_count = self.state.get_servers().len().saturating_sub(gate.iter_connected_servers().count());
        if gate.is_proof_pending(self.now) { unconnected_count } else { 0 }
    }

    pub fn get_resumption_plan(&self) -> ResumptionPlan {
        let mut plan = ResumptionPlan { lock: self.get_controller_recovery().lock, ..ResumptionPlan::default() };
        let mut absent_ids = BTreeSet::new();
        // The members of a deleted volume stay unconfirmed while it waits, which denies their servers' proofs to other volumes.
        let is_listed = |volume: &BlockedVolume| !volume.record.is_deleted() || volume.has_quorum;
        for volume in self.iter_blocked_volumes().filter(is_listed) {
            let name = volume.record.config.name.to_string();
            if volume.lacks_target && !volume.record.is_deleted() {
                plan.volumes_without_target.push(name.clone());
            }
            if !volume.has_quorum {
                plan.volumes_without_quorum.push(name);
            } else if !volume.absent_ids.is_empty() {
                plan.waiting_volumes.push(name);
            }
            absent_ids.extend(volume.absent_ids);
        }
        ResumptionPlan {
            absent_servers: self.state.list_server_names(absent_ids),
            registering_server_count: self
                .leader
                .servers
                .challenges
                .keys()
                .filter(|id| self.leader.gate.is_server_accepted(**id))
                .count(),
            unheard_server_count: self.count_unheard_servers(),
            ..plan
        }
    }

    /// Returns the command for the volumes that wait only for `omitted_servers`.
    pub fn plan_volume_resumption(&self, omitted_servers: &[String]) -> Command {
        let omitted_ids = BTreeSet::from_iter(omitted_servers.iter().map(|name| ServerId::from_name(name)));
        let is_omitted =
            |id: &ServerId| omitted_ids.contains(id) && !self.leader.servers.get_observation(*id).is_unheard();
        let volumes = (self.iter_blocked_volumes())
            .filter(|volume| volume.has_quorum && !volume.absent_ids.is_empty())
            .filter(|volume| volume.absent_ids.iter().all(is_omitted));
        Command::ResumeVolumes(
            volumes.map(|volume| (volume.record.config.volume_id, volume.record.config.epoch)).collect(),
        )
    }
}
