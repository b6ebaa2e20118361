//! Ends all faults, and checks that the cluster recovers unaided and that its replicas are identical.

use std::collections::BTreeSet;
use std::time::Duration;

use tervol_protocol::{
    BLOCK_BYTES, Member, Position, REPLICA_COUNT, ReplicaId, ReplicaLocation, VolumeConfig, VolumeId,
};
use tervol_server::ReplicaSnapshot;

use super::Simulation;
use crate::audit::{Audit, Difference};
use crate::content::{CELLS_PER_BLOCK, get_block_cells};
use crate::history::OperationKind;
use crate::{Address, Client, Statistics, Violation};

/// Covers the controller's longest backoff, several rebuilds and two scrub intervals.
const HEALING_TIMEOUTS: u32 = 150;
/// Longer than any peer needs to detect a failure.
const STABILITY_TIMEOUTS: u32 = 4;

impl Simulation {
    /// Three voting members, no learner, and a primary that serves, reaches both backups and counts both in commits.
    pub fn is_healthy(&self, volume: usize) -> bool {
        self.is_config_healthy(self.get_volume_config(volume))
    }

    pub(super) fn is_config_healthy(&self, config: &VolumeConfig) -> bool {
        let is_member_healthy = |location| {
            self.is_registered(self.find_server(location))
                && self.inspect_location(location).is_some_and(|replica| {
                    replica.coverage.is_complete
                        && !replica.header.is_suspect
                        && replica.header.sealed_epoch == config.epoch
                })
        };
        let find_report = || self.inspect_location(config.find_primary_location()?)?.primary_report;
        config.learners.is_empty()
            && config.snapshot_operation.is_none()
            && config.pending_size_bytes.is_none()
            && config.members.len() == REPLICA_COUNT
            && config.members.iter().all(|member| member.has_vote && is_member_healthy(&member.location))
            && find_report().is_some_and(|report| {
                report.is_serving
                    && report.unreachable_members.is_empty()
                    && report.replaying_members.is_empty()
                    && report.pinned_member.is_none()
            })
    }

    /// Includes the volumes that were created during the run.
    pub(super) fn iter_configs(&self) -> impl Iterator<Item = &VolumeConfig> {
        self.get_cluster_state().get_volumes().values().map(|record| &record.config)
    }

    pub(super) fn inspect_location(&self, location: &ReplicaLocation) -> Option<ReplicaSnapshot> {
        let replicas = self.servers[self.find_server(location)].core.as_ref()?.inspect_replicas();
        replicas.into_iter().find(|replica| replica.replica_id == location.replica_id)
    }

    fn find_member_location<'a>(&self, config: &'a VolumeConfig, server: usize) -> Option<&'a ReplicaLocation> {
        config.members.iter().map(|member| &member.location).find(|location| self.find_server(location) == server)
    }

    fn are_volumes_healthy(&self) -> bool {
        self.iter_configs().all(|config| self.is_config_healthy(config))
    }

    /// Like `wait_until` for a costly predicate, which it evaluates once per `interval`.
    fn poll_until(
        &mut self,
        (timeout, interval): (Duration, Duration),
        condition: &str,
        mut predicate: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let mut next_time = self.now;
        self.wait_until(timeout, condition, |simulation| {
            simulation.now >= next_time && {
                next_time = simulation.now + interval;
                predicate(simulation)
            }
        })
    }

    pub fn wait_until_healthy(&mut self, timeout: Duration) -> Result<(), Violation> {
        self.poll_until(
            (timeout, self.config.failure_timeout / 20),
            "all volumes are healthy",
            Self::are_volumes_healthy,
        )
    }

    /// Waits until all volumes have been healthy, without a config change, for longer than failure detection takes.
    pub(crate) fn wait_until_stable(&mut self) -> Result<(), Violation> {
        self.activate_servers()?;
        let initial_bytes = self.list_base_lane_bytes();
        let mut result = self.wait_for_stable_configs(self.config.failure_timeout * HEALING_TIMEOUTS);
        if let (Err(Violation::Timeout { timeout, .. }), Some(server)) = (&result, self.find_awaited_lost_server()) {
            self.remove_awaited_server(server)?;
            result = self.wait_for_stable_configs(*timeout);
        }
        let is_healthy_or_moving = |config: &VolumeConfig| {
            self.is_config_healthy(config)
                || config.retiring_member.is_some()
                    && config.members.iter().filter(|member| member.has_vote).count() >= REPLICA_COUNT
        };
        let (Err(Violation::Timeout { timeout, .. }), Some(rate)) =
            (&result, self.config.rebuild_limits.max_bytes_per_second)
        else {
            return result;
        };
        let byte_counts = std::iter::zip(self.list_base_lane_bytes(), initial_bytes);
        let sent_bytes = byte_counts.map(|(current, initial)| current.saturating_sub(initial)).fold(0, u64::max);
        // Balancing follows the repairs, so its moves get back the time that the operator's rate limit has taken.
        if self.iter_configs().all(is_healthy_or_moving) {
            return self.wait_for_stable_configs(Duration::from_secs(sent_bytes / rate));
        }
        // Repairs get it back only if it was most of `timeout`, and not for copies that they repeated.
        let copy_duration = Duration::from_secs(sent_bytes.min(self.compute_max_repair_bytes()) / rate);
        if copy_duration <= *timeout / 2 {
            return result;
        }
        self.count_state("repairs_at_rate_limit");
        self.wait_for_stable_configs(copy_duration)
    }

    /// Returns a member that was destroyed or has another disk, in an election in which a voter has restarted or the
    /// volume is locked. Only its removal ends that wait.
    fn find_awaited_lost_server(&self) -> Option<usize> {
        self.iter_configs().filter(|config| config.primary.is_none()).find_map(|config| {
            let voters = config.members.iter().filter(|member| member.has_vote);
            let mut replicas = voters.filter_map(|voter| self.inspect_location(&voter.location));
            let is_lost = |member: &&Member| {
                let server = &self.servers[self.find_server(&member.location)];
                let has_other_disk = server.replacement_time.is_some() || server.has_lost_disk_id;
                let record = &self.get_cluster_state().get_volumes()[&config.volume_id];
                server.is_destroyed
                    || !member.has_vote && has_other_disk && record.is_voting_disk_absent(member.location.replica_id)
            };
            let lost_location = &config.members.iter().find(is_lost)?.location;
            let is_locked = self.get_cluster_state().iter_locked_volumes().any(|id| id == config.volume_id);
            (is_locked || replicas.any(|replica| !replica.is_confirmed)).then(|| self.find_server(lost_location))
        })
    }

    /// Stops and removes `server` until every volume has a primary, and then activates it unless it is destroyed.
    pub fn remove_awaited_server(&mut self, server: usize) -> Result<(), Violation> {
        self.count_state("removals_of_awaited_servers");
        let timeout = self.config.failure_timeout;
        self.crash_server(server, crate::CrashKind::Process);
        self.run_for(timeout * STABILITY_TIMEOUTS)?;
        self.request_server_mode(server, tervol_api::ServerMode::Removed);
        if self.servers[server].is_destroyed {
            return Ok(());
        }
        self.run_until(timeout * HEALING_TIMEOUTS, |simulation| {
            simulation.iter_configs().all(|config| config.primary.is_some())
        })?;
        self.start_server(server);
        self.activate_servers()
    }

    /// Returns what one server would send, by the reference model, if it held the only replica of every volume.
    fn compute_max_repair_bytes(&self) -> u64 {
        let count_versions = |config: &VolumeConfig| {
            let ledger = &self.checker.ledgers[&config.volume_id];
            let model = ledger.compute_model(ledger.last_saved, &[]).unwrap_or_default();
            let images = model.snapshots.values().map(|snapshot| &*snapshot.blocks).chain([&model.head]);
            images.flatten().map(|(block, (stamp, _))| (*block, *stamp)).collect::<BTreeSet<_>>().len()
        };
        (self.iter_configs().map(count_versions).sum::<usize>() * (REPLICA_COUNT - 1)) as u64 * BLOCK_BYTES
    }

    fn list_base_lane_bytes(&self) -> Vec<u64> {
        (0..self.servers.len()).map(|server| self.get_server_counters(server).base_lane_bytes_sent).collect()
    }

    fn wait_for_stable_configs(&mut self, max_duration: Duration) -> Result<(), Violation> {
        let timeout = self.config.failure_timeout;
        let list_versions =
            |simulation: &Self| -> Vec<_> { simulation.iter_configs().map(|config| config.config_version).collect() };
        let mut versions = list_versions(self);
        let mut start_time = self.now;
        self.poll_until((max_duration, timeout / 4), "all volumes stay healthy", |simulation| {
            let previous_versions = std::mem::replace(&mut versions, list_versions(simulation));
            if previous_versions != versions || !simulation.are_volumes_healthy() {
                start_time = simulation.now;
            }
            simulation.now - start_time >= timeout * STABILITY_TIMEOUTS
        })
    }

    /// Starts and resumes every node that is not destroyed, and ends all network and disk faults.
    pub fn end_faults(&mut self) {
        self.heal_network();
        self.stop_stale_leader();
        self.restore_controller_quorum();
        for address in self.list_addresses() {
            self.resume_node(address);
            match address {
                Address::Server(server) => {
                    for disk in &mut self.servers[server].disks {
                        disk.has_write_error = false;
                        disk.read_error_count = 0;
                        disk.error_predicate = None;
                        disk.write_fault = None;
                    }
                    if self.servers[server].has_disk_failed() {
                        self.crash_server(server, crate::CrashKind::Process);
                    }
                    self.end_slowdown(server);
                    self.set_free_space(server, None);
                    self.start_server(server);
                }
                Address::Gateway(gateway) => self.start_gateway(gateway),
                Address::Controller => {}
            }
        }
    }

    /// Returns whether no volume would lose its only copy of anything if the server lost its disk now.
    pub(crate) fn is_disk_expendable(&self, server: usize) -> bool {
        self.iter_configs().all(|config| {
            let is_shrinking =
                self.checker.sole_member_proposals.get(&config.volume_id) == Some(&config.config_version);
            let has_other_voters = config.members.len() > 1 && config.members.iter().all(|member| member.has_vote);
            self.find_member_location(config, server).is_none() || has_other_voters && !is_shrinking
        })
    }

    /// Returns whether every volume has recovered from the damage to this server's disk. If so, the checks tolerate
    /// that damage no longer.
    pub(crate) fn poll_damage_repair(&mut self, server: usize) -> bool {
        // Only the comparison of a member reveals damage to the WAL or the manifest.
        let has_member = (0..self.servers[server].disks.len()).all(|shard| {
            let mut configs =
                self.iter_configs().filter(|config| self.servers[server].get_shard(config.volume_id) == shard);
            configs.any(|config| self.find_member_location(config, server).is_some())
        });
        // Until a later batch follows, damage to the end of a WAL looks like a torn write, which the comparison accepts.
        let mut damage_times = self.servers[server].disks.iter().filter_map(|disk| disk.last_wal_damage_time);
        let is_repaired = self.is_registered(server)
            && damage_times.all(|time| self.now - time >= self.config.failure_timeout)
            && (has_member || !self.servers[server].is_corrupted)
            && self.servers[server].disks.iter().all(|disk| {
                disk.read_error_count == 0 && disk.write_fault.is_none() && disk.flipped_offsets.is_empty()
            })
            && self.are_volumes_healthy()
            && self.compare_members(server).is_ok();
        if is_repaired {
            self.clear_corruption(server);
        }
        is_repaired
    }

    /// Compares the server's members with the reference model, as they would be after a restart and after a power
    /// loss. Returns the ends of their flushed logs by volume, or a violation and whether the server would detect it.
    fn compare_members(&self, server: usize) -> Result<Vec<(VolumeId, Position)>, (bool, Violation)> {
        let mut positions = Vec::new();
        for (shard, disk) in self.servers[server].disks.iter().enumerate() {
            self.compare_audit(server, shard, Audit::open(disk.content.clone(), &self.config.store))?;
            positions.extend(self.compare_audit(
                server,
                shard,
                Audit::open_flushed(&disk.content, &self.config.store),
            )?);
        }
        Ok(positions)
    }

    fn compare_audit(
        &self,
        server: usize,
        shard: usize,
        mut audit: Result<Audit, Difference>,
    ) -> Result<Vec<(VolumeId, Position)>, (bool, Violation)> {
        let volumes = self
            .iter_configs()
            .filter(|config| self.servers[server].get_shard(config.volume_id) == shard)
            .filter_map(|config| Some((config.volume_id, self.find_member_location(config, server)?.replica_id)));
        let compare_volume = |(volume_id, replica_id)| {
            let ledger = &self.checker.ledgers[&volume_id];
            let result = match &mut audit {
                Ok(audit) => audit.compare_replica(replica_id, ledger),
                Err(error) => Err(Difference::Detected(error.to_string())),
            };
            result.map(|last| (volume_id, last)).map_err(|difference| {
                let is_detected = matches!(difference, Difference::Detected(_));
                (
                    is_detected,
                    Violation::ReplicaDiffers {
                        occasion: "after healing",
                        replica_id,
                        difference: difference.to_string(),
                    },
                )
            })
        };
        volumes.map(compare_volume).collect()
    }

    /// Ends all faults and runs the final checks. Returns the counts of the whole run.
    pub fn finish(&mut self) -> Result<Statistics, Violation> {
        self.check_history()?;
        self.end_faults();
        // Damage can stay latent until its replica is the only one. Then only the operator can accept its loss.
        match self.wait_until_stable() {
            Err(Violation::Timeout { .. }) if self.recover_damaged_volumes()? => self.wait_until_stable()?,
            result => result?,
        }
        self.stop_workload();
        let timeouts = (self.config.failure_timeout * HEALING_TIMEOUTS, self.config.failure_timeout / 4);
        self.poll_until(timeouts, "all guest requests complete", |simulation| !simulation.has_pending_operations())?;
        self.poll_until(timeouts, "all snapshot reads complete", |simulation| !simulation.has_pending_readers())?;
        self.checker.is_no_space_allowed = false;
        self.read_back_volumes()?;
        self.check_history()?;
        // The last write may be the first that depends on a damaged index frame.
        self.wait_for_equal_logs()?;
        self.expose_latent_damage()?;
        self.poll_until(timeouts, "all flattening ends", |simulation| {
            !simulation.iter_configs().any(VolumeConfig::is_flattening)
        })?;
        self.discard_retained_replicas();
        self.poll_until(timeouts, "no server keeps files of a removed replica", Self::are_files_reclaimed)?;
        self.check_final_replicas()?;
        Ok(self.collect_statistics())
    }

    /// Attaches `volume` once no earlier request can fence the new attachment. No fault may be active.
    pub(crate) fn attach_exclusively(&mut self, gateway: usize, volume: usize) -> Result<Client, Violation> {
        self.disconnect_guest(volume);
        let timeouts = (self.config.failure_timeout * HEALING_TIMEOUTS, self.config.failure_timeout / 4);
        self.poll_until(timeouts, "all guest requests complete", |simulation| !simulation.has_pending_operations())?;
        self.run_for(self.config.failure_timeout)?;
        // A standby's first write would depend on the controllers.
        if self.controllers.has_handoff_request {
            let update = tervol_controller::VolumeUpdate::SetHandoff { gateway: None };
            self.submit_admin_request(tervol_controller::AdminRequest::UpdateVolume {
                name: super::get_volume_name(volume),
                update,
            });
            self.run_for(self.config.failure_timeout)?;
        }
        self.attach_volume(gateway, volume, true)
    }

    /// Reads every block that was ever written, and writes once more.
    fn read_back_volumes(&mut self) -> Result<(), Violation> {
        for volume in self.list_usable_volumes() {
            let writes = self.history.iter_operations().map(|(_, operation)| operation);
            let writes =
                writes.filter(|operation| operation.client.volume == volume && operation.kind == OperationKind::Write);
            let blocks: BTreeSet<u64> = writes
                .flat_map(|write| write.cells.start / CELLS_PER_BLOCK..write.cells.end.div_ceil(CELLS_PER_BLOCK))
                .chain(self.history.iter_inherited_blocks(volume))
                .collect();
            let client = self.attach_exclusively(0, volume)?;
            let mut submit_read =
                |block| self.submit_operation(client, OperationKind::Read, get_block_cells(block..block + 1));
            let reads: Vec<_> = blocks.into_iter().map(&mut submit_read).collect();
            for read in reads {
                self.wait_for_success(self.config.failure_timeout * HEALING_TIMEOUTS, read)?;
            }
            self.write_bytes(client, 0..512)?;
            self.read_back_snapshots(volume)?;
        }
        Ok(())
    }

    /// Damage to the WAL or an index log matters only at a start, and the scrub must repair all other damage.
    fn expose_latent_damage(&mut self) -> Result<(), Violation> {
        let timeout = self.config.failure_timeout;
        for server in 0..self.servers.len() {
            let state = &self.servers[server];
            // Damage to the end of an idle WAL looks like a torn write, so the comparison passes with a shorter log.
            let is_log_complete = |&(volume_id, last): &(VolumeId, Position)| {
                let config = &self.get_cluster_state().get_volumes()[&volume_id].config;
                self.find_common_position(config).is_none_or(|expected| last >= expected)
            };
            if state.is_destroyed
                || !state.is_corrupted
                || self.compare_members(server).is_ok_and(|positions| positions.iter().all(is_log_complete))
            {
                continue;
            }
            self.restart_server(server, crate::CrashKind::Process);
            let result =
                self.poll_until((timeout * HEALING_TIMEOUTS, timeout * 2), "all damage is repaired", |simulation| {
                    simulation.are_volumes_healthy() && !matches!(simulation.compare_members(server), Err((true, _)))
                });
            if let (Err(Violation::Timeout { .. }), Err((_, violation))) = (&result, self.compare_members(server)) {
                return Err(violation);
            }
            result?;
            self.wait_until_stable()?;
        }
        Ok(())
    }

    /// Returns the replica and those whose files it shares, or nothing if its server is not running.
    pub(super) fn list_file_owners(&self, location: &ReplicaLocation) -> Vec<ReplicaId> {
        let store = self.servers[self.find_server(location)].find_store(self.checker.volume_ids[&location.replica_id]);
        store.map(|store| store.list_file_owners(location.replica_id)).unwrap_or_default()
    }

    fn are_files_reclaimed(&self) -> bool {
        self.servers.iter().enumerate().filter(|(_, server)| server.core.is_some()).all(|(index, server)| {
            let locations = self.iter_configs().filter_map(|config| self.find_member_location(config, index));
            let assigned: Vec<_> = locations.flat_map(|location| self.list_file_owners(location)).collect();
            server
                .disks
                .iter()
                .flat_map(|disk| disk.content.list_files())
                .filter_map(|file| file.get_replica_id())
                .all(|id| assigned.contains(&id))
                && server.disks.iter().all(|disk| disk.content.list_pages(tervol_storage::FileName::Backlog).is_empty())
        })
    }

    /// Returns the end of the log if all members have it, and have flushed it.
    fn find_common_position(&self, config: &VolumeConfig) -> Option<Position> {
        let find_position = |location| {
            let replica = self.inspect_location(location)?;
            (replica.durable_lsn == replica.last_position.lsn).then_some(replica.last_position)
        };
        let position = find_position(config.find_primary_location()?)?;
        config.members.iter().all(|member| find_position(&member.location) == Some(position)).then_some(position)
    }

    fn wait_for_equal_logs(&mut self) -> Result<(), Violation> {
        let timeouts = (self.config.failure_timeout * HEALING_TIMEOUTS, self.config.failure_timeout / 4);
        self.poll_until(timeouts, "all members have the same log", |simulation| {
            simulation.iter_configs().all(|config| simulation.find_common_position(config).is_some())
        })
    }

    /// Every member, recovered alone from its flushed bytes, must equal the reference model at the primary's position.
    fn check_final_replicas(&mut self) -> Result<(), Violation> {
        self.wait_for_equal_logs()?;
        for server in (0..self.servers.len()).filter(|server| self.servers[*server].core.is_some()) {
            for (volume_id, last) in self.compare_members(server).map_err(|(_, violation)| violation)? {
                let ledger = &self.checker.ledgers[&volume_id];
                let expected = self.find_common_position(&self.get_cluster_state().get_volumes()[&volume_id].config);
                if !ledger.is_in_log(ledger.last_saved, last) || Some(last) != expected {
                    return Err(Violation::SavedWriteLost {
                        volume_id,
                        saved: expected.unwrap_or(ledger.last_saved),
                        last,
                    });
                }
            }
        }
        Ok(())
    }

    /// The counts so far, including the counters of all processes, running or not.
    pub fn collect_statistics(&self) -> Statistics {
        let mut statistics = self.statistics.clone();
        for core in self.servers.iter().filter_map(|server| server.core.as_ref()) {
            statistics.add_counters("server", &core.get_counters());
        }
        for core in self.gateways.iter().flat_map(|gateway| &gateway.shards) {
            statistics.add_counters("gateway", &core.get_counters());
        }
        statistics.add_counters("controller", self.get_cluster_state().get_event_counts());
        statistics.add_count("guest_operations", self.history.iter_operations().count() as u64);
        statistics.add_count("simulated_seconds", self.now.as_secs());
        statistics
    }
}
