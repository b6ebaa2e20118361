//! Checks that a replica which the controller reports as `in_sync` has no damage from before the start of its process.
//!
//! The check reads the API's answer and the disk, and not the server's own flag.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_api::{ReplicaState, VolumeStatus};
use tervol_protocol::{BootId, ClusterVersion, ReplicaId, ReplicaLocation, VolumeId};
use tervol_storage::{BlockDependency, FileName};

use super::Simulation;
use crate::audit::Audit;
use crate::{Address, Violation};

/// A report lasts for at least one heartbeat of its server, which is ten times as long.
const CHECKS_PER_TIMEOUT: u32 = 20;

#[derive(Default)]
pub(super) struct VerificationChecker {
    next_check_time: Duration,
    /// The last process in which each replica has passed. All later damage follows that process's start.
    checked_boot_ids: BTreeMap<ReplicaId, BootId>,
}

impl Simulation {
    /// Applies from each server's next start. Zero models a verification that has not come far yet.
    pub fn set_verification_step_count(&mut self, step_count: usize) {
        self.config.scrub.verification_step_count = step_count;
    }

    pub fn is_safe_to_stop(&self, server: usize) -> bool {
        let leader = self.controllers.leader.as_ref().expect("a leader runs");
        let reader = leader.read_status(self.get_local_time(Address::Controller)).expect("the leader is ready");
        reader
            .get_server(&Address::Server(server).to_string())
            .expect("the server has registered")
            .stop_blocker
            .is_none()
    }

    fn find_status_by_name(&self, name: &str) -> Option<VolumeStatus> {
        let reader = self.controllers.leader.as_ref()?.read_status(self.get_local_time(Address::Controller)).ok()?;
        reader.get_volume(name).ok()
    }

    pub fn find_replica_state(&self, server: usize, volume: usize) -> Option<ReplicaState> {
        let name = Address::Server(server).to_string();
        let replicas = self.find_status_by_name(&super::get_volume_name(volume))?.replicas;
        replicas.into_iter().find(|replica| replica.server == name).map(|replica| replica.state)
    }

    pub(super) fn check_in_sync_reports(&mut self) {
        if self.now < self.checker.verification.next_check_time {
            return;
        }
        self.checker.verification.next_check_time = self.now + self.config.failure_timeout / CHECKS_PER_TIMEOUT;
        let has_earlier_damage = |server: &usize| {
            let state = &self.servers[*server];
            state.disks.iter().any(|disk| disk.damage_log.has_damage_before(state.start_time))
                && self.is_registered(*server)
        };
        let servers = BTreeSet::from_iter((0..self.servers.len()).filter(has_earlier_damage));
        if servers.is_empty() || self.get_cluster_state().get_cluster_version() < ClusterVersion::V8 {
            return;
        }
        let mut members = Vec::new();
        for config in self.iter_configs() {
            let is_due = |location: &&ReplicaLocation| {
                let server = self.find_server(location);
                let is_in_sync = |status: VolumeStatus| {
                    let mut replicas = status.replicas.iter();
                    replicas.any(|other| (other.replica_id, other.state) == (location.replica_id, ReplicaState::InSync))
                };
                servers.contains(&server)
                    && self.checker.verification.checked_boot_ids.get(&location.replica_id)
                        != Some(&self.servers[server].boot_id)
                    && self.find_status_by_name(config.name.as_str()).is_some_and(is_in_sync)
            };
            let locations = config.members.iter().map(|member| &member.location).filter(is_due);
            members
                .extend(locations.map(|location| (self.find_server(location), config.volume_id, location.replica_id)));
        }
        for (server, volume_id, replica_id) in members {
            self.checker.verification.checked_boot_ids.insert(replica_id, self.servers[server].boot_id);
            self.count_state("audited_in_sync_reports");
            if let Some(difference) = self.find_earlier_damage(server, volume_id, replica_id) {
                let occasion = "while it is reported as in sync";
                self.report_violation(Violation::ReplicaDiffers { occasion, replica_id, difference });
            }
        }
    }

    /// Ignores a replica that the next start would refuse: the running process reads neither its WAL nor its manifests again.
    fn find_earlier_damage(&self, server: usize, volume_id: VolumeId, replica_id: ReplicaId) -> Option<String> {
        let disk = self.servers[server].get_disk(volume_id);
        // A scenario damages a disk and restarts its server at one instant.
        let start_time = self.servers[server].start_time + Duration::from_nanos(1);
        let blocks =
            Audit::open(disk.content.clone(), &self.config.store).ok()?.list_damaged_blocks(replica_id).ok()?;
        let damage_log = &disk.damage_log;
        let is_hit_since_start = |dependency: &BlockDependency| match *dependency {
            BlockDependency::Bytes(file, ref bytes) => damage_log.has_byte_damage(start_time, file, bytes.clone()),
            BlockDependency::ReplacedTablePage(file) => damage_log.has_file_damage(start_time, |other| other == file),
            BlockDependency::LostIndexFrame(owner_id) => {
                let is_index = |file| matches!(file, FileName::Index { replica_id, .. } if replica_id == owner_id);
                damage_log.has_file_damage(start_time, is_index) || damage_log.has_read_error(start_time, is_index)
            }
        };
        let (block, dependencies) =
            blocks.iter().find(|(_, dependencies)| !dependencies.iter().any(is_hit_since_start))?;
        Some(format!("block={block} is unreadable, but no fault has hit dependencies={dependencies:?} since the start"))
    }
}
