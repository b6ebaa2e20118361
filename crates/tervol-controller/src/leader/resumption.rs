//! What waits for absent servers, and the command that continues without them.

use std::collections::BTreeSet;

use tervol_protocol::{ReplicaLocation, ServerId};

use super::StatusReader;
use crate::state::compute_seal_quorum;
use crate::{Command, VolumeRecord};
use tervol_api::ResumptionPlan;

struct BlockedVolume<'a> {
    record: &'a VolumeRecord,
    absent_ids: Vec<ServerId>,
    /// The connected members have every saved write, if their disks are intact.
    has_quorum: bool,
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
            let has_primary = has_primary && !self.leader.is_locked();
            let absent_voters = view.iter_expected_voters().filter(|voter| !has_primary && !is_present(voter));
            let mut absent_ids = view.find_locking_servers().unwrap_or_default();
            absent_ids.retain(|server_id| !self.leader.is_locked() || !connected_ids.contains(server_id));
            absent_ids.extend(absent_voters.map(|voter| voter.server_id));
            let has_quorum =
                has_primary || view.iter_voters().filter(is_present).count() >= compute_seal_quorum(view.config);
            (!absent_ids.is_empty() || !has_quorum).then_some(BlockedVolume { record, absent_ids, has_quorum })
        })
    }

    pub fn get_resumption_plan(&self) -> ResumptionPlan {
        let mut plan = ResumptionPlan { lock: self.get_controller_recovery().lock, ..ResumptionPlan::default() };
        let mut absent_ids = BTreeSet::new();
        for volume in self.iter_blocked_volumes().filter(|volume| !volume.record.is_deleted()) {
            absent_ids.extend(volume.absent_ids);
            let names = if volume.has_quorum { &mut plan.waiting_volumes } else { &mut plan.volumes_without_quorum };
            names.push(volume.record.config.name.to_string());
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
            ..plan
        }
    }

    /// Returns the command for the volumes that wait only for `omitted_servers`.
    pub fn plan_volume_resumption(&self, omitted_servers: &[String]) -> Command {
        let omitted_ids = BTreeSet::from_iter(omitted_servers.iter().map(|name| ServerId::from_name(name)));
        let volumes = (self.iter_blocked_volumes())
            .filter(|volume| volume.has_quorum && volume.absent_ids.iter().all(|id| omitted_ids.contains(id)));
        Command::ResumeVolumes(
            volumes.map(|volume| (volume.record.config.volume_id, volume.record.config.epoch)).collect(),
        )
    }
}
