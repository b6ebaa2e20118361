//! The operator's forced recovery, and how the checks continue after it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tervol_api::{RecoveryOutcome, RecoveryPlan, WriteLoss};
use tervol_controller::AdminRequest;
use tervol_protocol::{
    AttachmentGeneration, BLOCKS_PER_REGION, Lsn, Position, ReplicaLocation, VolumeConfig, VolumeId, get_region_blocks,
};
use tervol_storage::{BlockDependency, FileName};

use super::{Simulation, parse_volume_name};
use crate::audit::{Audit, Difference};
use crate::disk::get_public_id;
use crate::ledger::SnapshotImage;
use crate::{Address, Violation};

impl Simulation {
    /// Flips a bit at the start of a random page of each index file.
    pub fn corrupt_indexes(&mut self, server: usize) {
        trace!(self, "FAULT corrupt the indexes of server-{server}");
        let state = &mut self.servers[server];
        state.is_corrupted = true;
        for disk in &mut state.disks {
            for file in disk.content.list_files().into_iter().filter(|file| matches!(file, FileName::Index { .. })) {
                if let Some(&offset) = disk.content.list_pages(file).choose(&mut self.random) {
                    disk.content.flip_bit(file, offset, 0);
                    disk.damage_log.record_damage(self.now, file, offset..offset + 1);
                    disk.flipped_offsets.push((file, offset));
                }
            }
        }
    }

    /// Flips a bit at the start of every page of each WAL.
    pub fn corrupt_wals(&mut self, server: usize) {
        trace!(self, "FAULT corrupt the WALs of server-{server}");
        let state = &mut self.servers[server];
        state.is_corrupted = true;
        for disk in &mut state.disks {
            for offset in disk.content.list_pages(FileName::Wal) {
                disk.content.flip_bit(FileName::Wal, offset, 0);
                disk.damage_log.record_damage(self.now, FileName::Wal, offset..offset + 1);
            }
        }
    }

    /// Plans a recovery and confirms it. Returns `None` if the controller refuses either step.
    pub fn recover_volume(&mut self, name: &str) -> Result<Option<RecoveryPlan>, Violation> {
        self.recover_volume_from(name, None)
    }

    pub fn recover_volume_from(
        &mut self,
        name: &str,
        server: Option<usize>,
    ) -> Result<Option<RecoveryPlan>, Violation> {
        let timeout = self.config.failure_timeout;
        if !self.request_recovery_plan(name, server) {
            return Ok(None);
        }
        let Some((plan_id, plan)) = self.wait_for_recovery_plan()? else { return Ok(None) };
        trace!(self, "ADMIN {plan:?}");
        let config = self.get_cluster_state().find_volume(name).expect("the volume exists").config.clone();
        let survivor = (0..self.servers.len()).find(|server| Address::Server(*server).to_string() == plan.server);
        if !plan.damaged_byte_ranges.is_empty() && !self.servers[survivor.expect("the server exists")].is_corrupted {
            return Err(Violation::FalseDifference { volume_id: config.volume_id, outcome: format!("{plan:?}") });
        }
        let registry = &self.get_cluster_state().get_volumes()[&config.volume_id].registry;
        let lost_snapshots = plan.damaged_snapshots.iter().filter_map(|name| registry.find_snapshot(name));
        let announced_snapshot_ids = lost_snapshots.map(|snapshot| snapshot.id).collect();
        let ledger = self.checker.ledgers.get_mut(&config.volume_id).expect("the volume has a ledger");
        ledger.announced_snapshot_ids = announced_snapshot_ids;
        ledger.is_loss_accepted = plan.write_loss != WriteLoss::None;
        ledger.is_content_arbitrary = plan.write_loss == WriteLoss::Arbitrary;
        let is_recovered = self.submit_admin_request(AdminRequest::Recover { name: name.into(), plan_id })
            && self.run_until(timeout * 5, |simulation| {
                let recovery = &simulation.get_cluster_state().get_volumes()[&config.volume_id].config.recovery;
                recovery.as_ref().is_some_and(|recovery| recovery.epoch > config.epoch)
            })?;
        if is_recovered {
            self.count_state(if plan.write_loss == WriteLoss::None {
                "forced_recoveries_of_damage"
            } else {
                "forced_recoveries_with_loss"
            });
        }
        Ok(is_recovered.then_some(plan))
    }

    /// Returns false if the controller refuses the request.
    pub fn request_recovery_plan(&mut self, name: &str, server: Option<usize>) -> bool {
        let server = server.map(|server| Address::Server(server).to_string());
        self.controllers.recovery_plan_id = None;
        self.submit_admin_request(AdminRequest::PlanRecovery { name: name.into(), server })
    }

    /// Returns the requested plan with its ID, or `None` if the controller refuses it.
    pub fn wait_for_recovery_plan(&mut self) -> Result<Option<(u64, RecoveryPlan)>, Violation> {
        let timeout = self.config.failure_timeout * 60;
        self.wait_until(timeout, "the recovery is planned", |simulation| simulation.find_outcome().is_some())?;
        let Some((plan_id, RecoveryOutcome::Planned(plan))) = self.find_outcome() else { return Ok(None) };
        Ok(Some((plan_id, plan)))
    }

    fn find_outcome(&self) -> Option<(u64, RecoveryOutcome)> {
        let reader = self.controllers.leader.as_ref()?.read_status(self.get_local_time(Address::Controller)).ok()?;
        let status = reader.get_recovery_plan(self.controllers.recovery_plan_id?).ok()?;
        Some((status.plan_id, status.outcome?))
    }

    /// Recovers the volumes that have not healed, if their sole member has injected damage, or has unconverted blocks and no
    /// former member with all of them. Any other timeout is a violation.
    /// Returns whether it recovered any, and lost no write unless a sole member's disk was damaged.
    pub(super) fn recover_damaged_volumes(&mut self) -> Result<bool, Violation> {
        let unhealthy = self.iter_configs().filter(|config| !self.is_config_healthy(config));
        let mut is_recovered = false;
        for name in unhealthy.map(|config| config.name.clone()).collect::<Vec<_>>() {
            let config = &self.get_cluster_state().find_volume(&name).expect("the volume exists").config;
            let members = &config.members;
            let mut learners = config.learners.iter().map(|learner| &learner.location);
            let former_member = learners.rfind(|location| self.checker.member_ids.contains(&location.replica_id));
            let former_server = former_member.map(|location| self.find_server(location));
            let last_server = config.iter_locations().last().map(|location| self.find_server(location));
            let report =
                config.find_primary_location().and_then(|primary| self.inspect_location(primary)?.primary_report);
            let former_locations = config.learners.iter().map(|learner| &learner.location);
            let mut former_locations =
                former_locations.filter(|location| self.checker.member_ids.contains(&location.replica_id));
            let is_unconfirmable = self.checker.is_migrated
                && report.is_some_and(|report| report.requires_former_member)
                && former_locations.all(|location| self.may_lack_unconverted_version(config, location));
            if !matches!(&members[..], [member] if is_unconfirmable || self.servers[self.find_server(&member.location)].is_corrupted)
            {
                continue;
            }
            let is_sole_member_damaged =
                matches!(&members[..], [member] if self.is_replica_damaged(config, &member.location));
            let damaged_server = self.find_server(&members[0].location);
            // Only one server is damaged at a time, so one of the members that were evicted last has every saved write.
            let ledger = self.get_ledger(config.volume_id);
            ledger.required_position = former_server.map(|_| ledger.last_saved);
            let plan = match self.recover_volume(&name)? {
                None if is_sole_member_damaged && former_server.is_some() => {
                    self.crash_server(damaged_server, crate::CrashKind::Process);
                    self.run_for(self.config.failure_timeout * 4)?;
                    let server = self.find_most_current_server(&name, former_server)?;
                    let plan = self.recover_volume_from(&name, server)?;
                    self.start_server(damaged_server);
                    plan
                }
                None if is_sole_member_damaged => self.recover_volume_from(&name, last_server)?,
                plan => plan,
            };
            let Some(plan) = plan else { continue };
            if plan.write_loss != WriteLoss::None && !is_sole_member_damaged {
                return Ok(false);
            }
            is_recovered = true;
        }
        Ok(is_recovered)
    }

    /// Returns whether a fault has hit the former member's disk, or that disk lacks a version of the reference model from before
    /// the conversion.
    fn may_lack_unconverted_version(&self, config: &VolumeConfig, location: &ReplicaLocation) -> bool {
        let server = &self.servers[self.find_server(location)];
        if server.is_destroyed || server.is_corrupted || server.replacement_time.is_some() {
            return true;
        }
        let ledger = &self.checker.ledgers[&config.volume_id];
        let member = self.inspect_location(&config.members[0].location).expect("the sole member is the primary");
        let model = ledger.compute_model_of_known_records(member.last_position);
        let images = std::iter::once(&model.head).chain(model.snapshots.values().map(|snapshot| &*snapshot.blocks));
        let last_crc_lsn = ledger.find_last_unconverted_stamp(member.last_position);
        let mut versions = images.flatten().filter(|(_, (stamp, _))| Some(*stamp) <= last_crc_lsn);
        let audit = Audit::open(server.get_disk(config.volume_id).content.clone(), &self.config.store);
        let mut audit = audit.expect("no fault has hit that disk");
        versions.any(|(block, (stamp, _))| !audit.has_version(location.replica_id, *block, *stamp))
    }

    /// Returns the server that the plan for `server` names as furthest ahead, or else `server`.
    fn find_most_current_server(&mut self, name: &str, server: Option<usize>) -> Result<Option<usize>, Violation> {
        let plan = if self.request_recovery_plan(name, server) { self.wait_for_recovery_plan()? } else { None };
        let replicas = plan.into_iter().flat_map(|(_, plan)| plan.dropped_replicas);
        Ok(match replicas.filter(|replica| replica.is_ahead).max_by_key(|replica| replica.complete_lsn) {
            Some(best) => (0..self.servers.len()).find(|server| Address::Server(*server).to_string() == best.server),
            None => server,
        })
    }

    /// Returns whether the volume's sole member has lost the table page of one of `blocks` to an injected fault, and its log has a
    /// write to that region which no former member has. Only a forced recovery makes such a block readable.
    pub(super) fn has_lost_last_table_page(&self, volume_id: VolumeId, blocks: &Range<u64>) -> bool {
        let Some(record) = self.get_cluster_state().get_volumes().get(&volume_id) else { return false };
        let [member] = &record.config.members[..] else { return false };
        let get_disk = |location: &ReplicaLocation| self.servers[self.find_server(location)].get_disk(volume_id);
        let open_audit = |location| Audit::open(get_disk(location).content.clone(), &self.config.store);
        let location = &member.location;
        let Ok(last) = open_audit(location).and_then(|audit| audit.find_last_position(location.replica_id)) else {
            return false;
        };
        let learners = record.config.learners.iter().map(|learner| &learner.location);
        let former_members = learners.filter(|location| self.checker.member_ids.contains(&location.replica_id));
        let audits =
            Vec::from_iter(former_members.filter_map(|former| Some((former.replica_id, open_audit(former).ok()?))));
        let ledger = &self.checker.ledgers[&volume_id];
        let has_uncopied_write = |block: u64| {
            let region = block / BLOCKS_PER_REGION;
            let copied_lsns = audits.iter().filter_map(|(id, audit)| audit.find_complete_lsn(*id, region));
            let lsns = copied_lsns.max().unwrap_or_default().0 + 1..=last.lsn.0;
            let mut positions = lsns.map(|lsn| ledger.find_position(last, Lsn(lsn)));
            positions.any(|position| ledger.changes_blocks(position, &get_region_blocks(region..region + 1)))
        };
        let is_damaged_table_page = |dependency: &BlockDependency| {
            matches!(dependency, BlockDependency::Bytes(file @ FileName::Table { .. }, _)
                if get_disk(location).damage_log.has_file_damage(Duration::ZERO, |other| other == *file))
        };
        let damaged_blocks = open_audit(location).and_then(|mut audit| audit.list_damaged_blocks(location.replica_id));
        damaged_blocks.into_iter().flatten().any(|(block, dependencies)| {
            blocks.contains(&block) && dependencies.iter().any(is_damaged_table_page) && has_uncopied_write(block)
        })
    }

    /// Damage elsewhere on its server does not count.
    fn is_replica_damaged(&self, config: &VolumeConfig, location: &ReplicaLocation) -> bool {
        let disk = self.servers[self.find_server(location)].get_disk(config.volume_id);
        let ledger = &self.checker.ledgers[&config.volume_id];
        let audit = Audit::open(disk.content.clone(), &self.config.store);
        match audit.and_then(|mut audit| audit.compare_replica(location.replica_id, ledger)) {
            Ok(_) => disk.iter_flipped_files().any(|file| {
                !matches!(file, FileName::Index { .. })
                    && file.get_replica_id().map(get_public_id) == Some(location.replica_id)
            }),
            Err(difference) => matches!(difference, Difference::Detected(_)),
        }
    }

    /// Called at every commit of a recovery, and with `elected` at every election, before the election is checked.
    pub(super) fn track_recovery(&mut self, config: &VolumeConfig, elected: Option<Position>) {
        let Some(recovery) = &config.recovery else { return };
        self.checker
            .snapshots
            .deleted_ids
            .extend(recovery.damage.snapshot_ids.iter().filter(|id| !id.is_image()).map(|id| id.get_content_id()));
        let ledger = self.checker.ledgers.get_mut(&config.volume_id).expect("the volume has a ledger");
        if ledger.is_loss_accepted && ledger.lost_before_epoch < recovery.epoch {
            ledger.lost_before_epoch = recovery.epoch;
            (ledger.last_saved, ledger.last_accepted) = Default::default();
        }
        if ledger.recovery.is_none_or(|(epoch, _)| epoch < recovery.epoch) {
            ledger.recovery = Some((recovery.epoch, AttachmentGeneration(config.revision.0)));
            ledger.recovered_lsn = None;
        }
        let (Some(last), None, Some((_, generation))) = (elected, ledger.recovered_lsn, ledger.recovery) else {
            return;
        };
        ledger.recovered_lsn = Some(last.lsn);
        self.checker.snapshots.deleted_ids.extend(ledger.announced_snapshot_ids.drain(..));
        let required =
            ledger.required_position.take().map(|saved| (saved, ledger.compute_unchanged_content(saved, last)));
        if ledger.is_content_arbitrary {
            self.adopt_content(config, last);
        }
        let Some(volume) = parse_volume_name(&config.name) else { return };
        let mut model = self.get_ledger(config.volume_id).compute_model(last, &[]).expect("an elected log is flushed");
        model.head.retain(|block, _| !recovery.damage.blocks.iter().any(|damaged| damaged.contains(block)));
        if let Some((saved, expected)) = required
            && !expected.is_some_and(|expected| {
                expected.head.iter().all(|(block, version)| model.head.get(block) == Some(version))
                    && expected.snapshots.keys().all(|id| !recovery.damage.snapshot_ids.contains(id))
            })
        {
            self.report_violation(Violation::SavedWriteLost { volume_id: config.volume_id, saved, last });
        }
        self.history.record_rollback_start(volume, generation, Arc::new(model.head));
    }

    /// Restarts the reference model from whatever the survivor holds. All later replicas must equal that.
    fn adopt_content(&mut self, config: &VolumeConfig, last: Position) {
        self.count_state("forced_recoveries_of_unfinished_rebuilds");
        let location = &config.members[0].location;
        let audit = Audit::open(
            self.servers[self.find_server(location)].get_disk(config.volume_id).content.clone(),
            &self.config.store,
        );
        let blocks = audit.expect("the survivor's store is open").read_head(location.replica_id, last.lsn);
        let mut snapshots = self.get_ledger(config.volume_id).compute_model_of_known_records(last).snapshots;
        snapshots.retain(|_, snapshot| snapshot.lsn <= last.lsn);
        snapshots.retain(|id, _| config.recovery.iter().all(|recovery| !recovery.damage.snapshot_ids.contains(id)));
        self.get_ledger(config.volume_id).kept_snapshots = snapshots;
        self.get_ledger(config.volume_id).image_id = None;
        self.get_ledger(config.volume_id).origin = SnapshotImage { lsn: last.lsn, blocks: Arc::new(blocks) };
    }
}
