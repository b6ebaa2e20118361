//! Which members have not read all their blocks since their server started.
//!
//! A member that may be unverified counts as such until a heartbeat that knows its replica omits it.

use std::collections::{BTreeMap, BTreeSet};

use tervol_api::VerificationSummary;
use tervol_protocol::{ClusterVersion, ControlCommand, Heartbeat, NodeId, ServerId, Timestamp, VolumeId};

use super::Leader;
use super::conditions::ConditionIndex;
use super::servers::ServerVerification;
use super::status::StatusReader;
use crate::{ClusterState, VolumeChange};

const MAX_LISTED_SERVER_COUNT: usize = 200;

fn is_verification_enabled(state: &ClusterState) -> bool {
    state.get_cluster_version() >= ClusterVersion::V8
}

impl Leader {
    /// The caller marks the server's volumes as dirty.
    pub(super) fn reset_verification(&mut self, state: &ClusterState, server_id: ServerId) {
        let volume_ids = state.get_servers()[&server_id].load.volumes.iter().copied();
        let unverified_volumes = volume_ids.filter(|_| is_verification_enabled(state)).collect();
        *self.servers.get_verification_mut(server_id) = ServerVerification { unverified_volumes, ..Default::default() };
    }

    /// A member of a new clone shares the blocks of a replica on its server, which may be unverified.
    pub(super) fn record_new_clone(&mut self, state: &ClusterState, change: &VolumeChange) {
        let Some(record) = state.get_volumes().get(&change.volume_id) else { return };
        if change.previous_config.is_none() && record.config.origin.is_some() {
            for location in record.config.iter_locations() {
                let volume_ids = &mut self.servers.get_verification_mut(location.server_id).unverified_volumes;
                if !volume_ids.is_empty() {
                    volume_ids.insert(change.volume_id);
                }
            }
        }
    }

    /// Must precede the records of the heartbeat's space and contact.
    pub(super) fn record_verification(
        &mut self,
        state: &ClusterState,
        server_id: ServerId,
        heartbeat: &mut Heartbeat,
        has_all_configs: bool,
    ) {
        if !is_verification_enabled(state) {
            return;
        }
        let report = heartbeat.verification.take().map(|report| *report).unwrap_or_default();
        let mut volume_ids = BTreeSet::from_iter(report.unverified_volumes);
        if !has_all_configs || !heartbeat.has_assignments {
            let server = self.servers.get_observation(server_id);
            let is_unknown = |id: &&VolumeId| {
                heartbeat.space.replicas.binary_search_by_key(*id, |replica| replica.volume_id).is_err()
            };
            let assigned_ids = &state.get_servers()[&server_id].load.volumes;
            let unknown_ids: Vec<_> = match server.is_unheard() && !volume_ids.is_empty() {
                true => assigned_ids.iter().filter(is_unknown).collect(),
                false => server.verification.unverified_volumes.iter().filter(is_unknown).collect(),
            };
            volume_ids.extend(unknown_ids.into_iter().filter(|id| assigned_ids.contains(*id)));
        }
        let verification = self.servers.get_verification_mut(server_id);
        self.volumes.mark_volumes_dirty(verification.unverified_volumes.symmetric_difference(&volume_ids).copied());
        *verification = ServerVerification {
            unverified_volumes: volume_ids,
            damaged_volumes: report.damaged_volumes,
            remaining_bytes: report.remaining_bytes,
            is_overdue: report.is_overdue,
            next_priority_time: verification.next_priority_time,
        };
    }

    pub(super) fn send_verification_priorities(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId) {
        let verification = self.servers.get_verification_mut(server_id);
        if verification.remaining_bytes == 0 || now < verification.next_priority_time {
            return;
        }
        verification.next_priority_time = now + self.timeouts.settings_interval;
        let cluster = self.observe_cluster(now, state);
        let count_verified = |volume_id: &VolumeId| {
            let verified_count = cluster.build_view(state.get_volumes().get(volume_id)?).count_verified();
            (verified_count < 2).then_some((*volume_id, verified_count as u8))
        };
        let volume_ids = &self.servers.get_observation(server_id).verification.unverified_volumes;
        let verified_counts: BTreeMap<_, _> = volume_ids.iter().filter_map(count_verified).collect();
        self.outbox.send(NodeId::Server(server_id), ControlCommand::PrioritizeVerification { verified_counts });
    }
}

impl StatusReader<'_> {
    pub(super) fn summarize_verification(&self, conditions: &ConditionIndex) -> VerificationSummary {
        let volume_count = conditions.count_volumes(|condition| condition.has_unverified_member);
        let mut summary = VerificationSummary { volume_count, ..VerificationSummary::default() };
        let servers = self.state.get_servers().values().zip(self.leader.servers.iter_observations());
        for (record, server) in servers.filter(|(_, server)| server.is_online()) {
            summary.remaining_bytes = summary.remaining_bytes.saturating_add(server.verification.remaining_bytes);
            summary.overdue_servers.extend(server.verification.is_overdue.then(|| record.registration.name.clone()));
            if let damaged_count @ 1.. = server.verification.damaged_volumes.len() {
                summary.damaged_servers.insert(record.registration.name.clone(), damaged_count);
            }
        }
        summary.damaged_servers = summary.damaged_servers.into_iter().take(MAX_LISTED_SERVER_COUNT).collect();
        summary.overdue_server_count = summary.overdue_servers.len();
        summary.overdue_servers.sort_unstable();
        summary.overdue_servers.truncate(MAX_LISTED_SERVER_COUNT);
        summary
    }
}
