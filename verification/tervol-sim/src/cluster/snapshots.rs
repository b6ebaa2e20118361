//! Snapshot requests, and the checks at the commit of each snapshot operation and clone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tervol_api::{CloneRequest, SnapshotRequest};
use tervol_controller::{AdminRequest, Command, GroupRequest, SnapshotCommandKind, SnapshotRecord};
use tervol_protocol::{
    AttachmentGeneration, Epoch, Position, Revision, Sharing, SnapshotAction, SnapshotId, SnapshotOperation,
    SnapshotRef, SnapshotReport, VolumeConfig, VolumeId,
};

use super::{Simulation, get_volume_name, parse_volume_name};
use crate::Violation;
use crate::ledger::SnapshotImage;

#[derive(Default)]
pub(super) struct SnapshotChecker {
    /// Every snapshot that was ever saved, by the reference model.
    pub images: BTreeMap<SnapshotId, SnapshotImage>,
    /// The snapshots whose deletion has started.
    pub deleted_ids: BTreeSet<SnapshotId>,
    /// The source of each clone, deleted or not.
    pub source_ids: BTreeMap<VolumeId, VolumeId>,
    started_tokens: BTreeSet<u64>,
    /// The history's tick at the start of each operation.
    start_ticks: BTreeMap<Revision, u64>,
    reported_operations: BTreeSet<(Epoch, Revision)>,
    /// The last snapshot record of each volume that a report has confirmed.
    confirmed_records: BTreeMap<VolumeId, Position>,
    /// The first report of each snapshot of a group.
    creation_reports: BTreeMap<Revision, SnapshotReport>,
    /// The last report of each operation. The hidden snapshots of a group's rollback take effect with the report of only one.
    last_reports: BTreeMap<Revision, SnapshotReport>,
    token_count: u64,
}

impl Simulation {
    pub fn list_snapshots(&self, volume: usize) -> &[SnapshotRecord] {
        self.get_cluster_state().find_volume(&get_volume_name(volume)).map_or(&[], |record| &record.registry.snapshots)
    }

    /// Builds a request with a new token. Submitting it several times must have the effect of submitting it once.
    pub fn build_snapshot_request(&mut self, volume: usize, kind: SnapshotCommandKind, name: &str) -> AdminRequest {
        let request = SnapshotRequest {
            name: name.into(),
            content_id: None,
            volume_id: None,
            idempotency_token: Some(self.allocate_token()),
        };
        AdminRequest::ChangeSnapshots { name: get_volume_name(volume), kind, request }
    }

    pub fn build_group_request(&mut self, request: GroupRequest) -> AdminRequest {
        AdminRequest::ChangeSnapshotGroup { request, token: Some(self.allocate_token()) }
    }

    pub fn build_group_creation(&mut self, name: &str, volumes: impl IntoIterator<Item = usize>) -> AdminRequest {
        let volumes = volumes.into_iter().map(get_volume_name).collect();
        let first_content_id = self.allocate_token() << 4;
        self.build_group_request(GroupRequest::Create { name: name.into(), volumes, first_content_id })
    }

    /// Returns the number that the clone will have, and the request that creates it.
    pub fn build_clone_request(&mut self, source: usize, snapshot: &str) -> (usize, AdminRequest) {
        let volume = self.add_guest();
        let idempotency_token = Some(self.allocate_token());
        let request = CloneRequest { name: get_volume_name(volume), snapshot: snapshot.into(), idempotency_token };
        (volume, AdminRequest::CloneVolume { source_name: get_volume_name(source), request })
    }

    pub fn has_shared_files(&self, location: &tervol_protocol::ReplicaLocation) -> bool {
        self.list_file_owners(location).len() > 1
    }

    fn allocate_token(&mut self) -> u64 {
        self.checker.snapshots.token_count += 1;
        self.checker.snapshots.token_count
    }

    /// Requests an operation and waits until it has ended.
    pub fn change_snapshots(&mut self, volume: usize, kind: SnapshotCommandKind, name: &str) -> Result<(), Violation> {
        let request = self.build_snapshot_request(volume, kind, name);
        let token = self.checker.snapshots.token_count;
        self.submit_admin_request(request);
        self.wait_until(self.config.failure_timeout * 20, &format!("the {kind} {name} ends"), |simulation| {
            let record = simulation.get_cluster_state().find_volume(&get_volume_name(volume));
            record.is_some_and(|record| record.registry.has_completed(token))
        })
    }

    /// Waits until the clone has a primary, and returns its number.
    pub fn clone_volume(&mut self, source: usize, snapshot: &str) -> Result<usize, Violation> {
        let (volume, request) = self.build_clone_request(source, snapshot);
        self.submit_admin_request(request);
        self.wait_until(self.config.failure_timeout * 20, "the clone has a primary", |simulation| {
            simulation.is_volume_usable(volume)
        })?;
        Ok(volume)
    }

    /// A report promises what the acknowledgment of a write does.
    pub(super) fn check_snapshot_report(&mut self, report: &SnapshotReport) -> Result<(), Violation> {
        let position = self.get_ledger(report.volume_id).find_last_snapshot_record(report.epoch);
        if report.is_barrier_intact {
            self.checker.snapshots.creation_reports.entry(report.operation_id).or_insert_with(|| report.clone());
        }
        self.checker.snapshots.last_reports.insert(report.operation_id, report.clone());
        let is_first = self.checker.snapshots.reported_operations.insert((report.epoch, report.operation_id));
        let Some(position) = position.filter(|_| is_first) else { return Ok(()) };
        self.observe_accepted_record(report.volume_id, position);
        // An operation without a record of its own, such as the release of a barrier, repeats an earlier confirmation.
        let is_repeated = self.checker.snapshots.confirmed_records.insert(report.volume_id, position) == Some(position);
        self.check_acknowledgment(report.volume_id, position, is_repeated)
    }

    pub(super) fn check_snapshot_change(
        &mut self,
        command: &Command,
        previous: Option<&VolumeConfig>,
        config: &VolumeConfig,
    ) -> Result<(), Violation> {
        let (volume_id, Some(volume)) = (config.volume_id, parse_volume_name(&config.name)) else { return Ok(()) };
        if previous.is_some_and(|previous| previous.sharing != config.sharing) {
            match (config.sharing, command) {
                (Sharing::OrphanedImage, _) => self.count_state("orphaned_images"),
                (Sharing::NoImage, Command::RecordCloneReport { .. }) => self.count_state("overwritten_images"),
                (Sharing::NoImage, _) => self.count_state("released_images"),
                _ => {}
            }
        }
        match (command, previous.and_then(|previous| previous.snapshot_operation), config.snapshot_operation) {
            (Command::StartSnapshotOperation { command, .. }, _, Some(operation)) => {
                let is_new_token = self.checker.snapshots.started_tokens.insert(command.token);
                if !is_new_token {
                    return Err(Violation::RequestRepeated { token: command.token });
                }
                self.record_operation_start(volume, operation);
            }
            (Command::StartGroupOperation(_), _, Some(operation)) => self.record_operation_start(volume, operation),
            (
                Command::FinishSnapshotOperation(_),
                Some(SnapshotOperation { action: SnapshotAction::ReleaseBarrier(id), .. }),
                None,
            ) => {
                return self.check_group_member(volume, id);
            }
            // A group has entered its second phase, or is aborted. The first report of an aborted operation can leave its
            // server together with the record of the next one.
            (
                _,
                Some(SnapshotOperation {
                    id,
                    action: SnapshotAction::CreateWithBarrier(_) | SnapshotAction::ReleaseBarrier(_),
                }),
                next,
            ) => {
                let has_ended = next.is_none_or(|next| next.id != id);
                self.checker.snapshots.reported_operations.extend(has_ended.then_some((config.epoch, id)));
            }
            // The rollback of a group is aborted.
            (
                _,
                Some(SnapshotOperation { id, action: SnapshotAction::Create(_) }),
                Some(SnapshotOperation { action: SnapshotAction::Delete(_), .. }),
            ) => drop(self.checker.snapshots.reported_operations.insert((config.epoch, id))),
            (Command::FinishSnapshotOperation(report), Some(operation), None) => {
                self.count_circumstances("snapshot_operations", config);
                return self.check_operation_end(volume, operation, report);
            }
            // A reversible rollback has created its hidden snapshot.
            (Command::FinishSnapshotOperation(report), Some(creation), Some(rollback)) if creation != rollback => {
                self.count_state("reversible_rollbacks");
                let own_report = Some(report).filter(|report| report.volume_id == volume_id);
                let report = own_report.unwrap_or_else(|| &self.checker.snapshots.last_reports[&creation.id]).clone();
                self.check_operation_end(volume, creation, &report)?;
                self.record_operation_start(volume, rollback);
            }
            (Command::Purge { .. }, None, Some(deletion)) => self.record_operation_start(volume, deletion),
            (Command::CloneVolume(command), ..) => {
                self.count_circumstances(
                    "clones",
                    &self.get_cluster_state().get_volumes()[&command.origin.volume_id].config.clone(),
                );
                let origin = self.checker.snapshots.images[&command.origin.snapshot_id].clone();
                self.checker.snapshots.source_ids.insert(volume_id, command.origin.volume_id);
                self.history.record_origin(volume, origin.blocks.clone());
                self.get_ledger(volume_id).origin = origin;
                self.get_ledger(volume_id).image_id = Some(SnapshotRef::CloneImage(command.origin.snapshot_id));
            }
            (Command::Elect { .. }, Some(_), _) => self.count_state("elections_during_snapshot_operations"),
            (Command::Elect { .. }, ..) if config.origin.is_some() => self.start_burst(8),
            _ => {}
        }
        Ok(())
    }

    /// The commit of a group changes its volumes in the order of their IDs.
    fn check_group_member(&mut self, volume: usize, id: SnapshotId) -> Result<(), Violation> {
        let creation = SnapshotOperation { id: Revision(id.0), action: SnapshotAction::Create(id) };
        let report = self.checker.snapshots.creation_reports[&creation.id].clone();
        self.check_operation_end(volume, creation, &report)?;
        let group = self.list_snapshots(volume).last().and_then(|snapshot| snapshot.group).expect("it has a group");
        let members = self.get_cluster_state().list_group_members(group.group_id);
        assert_eq!(members.len(), group.volume_count, "a group takes effect on all of its volumes at once");
        if members.iter().all(|(record, _)| record.config.volume_id <= report.volume_id) {
            self.history.record_snapshot_group(group.volume_count);
            self.count_state("snapshot_groups");
        }
        Ok(())
    }

    fn count_circumstances(&mut self, name: &str, config: &VolumeConfig) {
        let is_rebuilding = config.learners.iter().any(|learner| learner.session_id.is_some());
        let is_down = config.iter_locations().any(|location| self.servers[self.find_server(location)].core.is_none());
        self.statistics.add_count(&format!("{name}_during_rebuilds"), is_rebuilding.into());
        self.statistics.add_count(&format!("{name}_with_replica_down"), is_down.into());
    }

    fn record_operation_start(&mut self, volume: usize, operation: SnapshotOperation) {
        let checker = &mut self.checker.snapshots;
        checker.start_ticks.insert(operation.id, self.history.allocate_tick());
        match operation.action {
            SnapshotAction::Delete(id) => drop(checker.deleted_ids.insert(id)),
            SnapshotAction::Rollback(id) => {
                let blocks = checker.images[&id].blocks.clone();
                self.history.record_rollback_start(volume, AttachmentGeneration(operation.id.0), blocks);
            }
            _ => {}
        }
    }

    fn check_operation_end(
        &mut self,
        volume: usize,
        operation: SnapshotOperation,
        report: &SnapshotReport,
    ) -> Result<(), Violation> {
        let volume_id: VolumeId = report.volume_id;
        let ledger = self.get_ledger(volume_id);
        // A synchronization logs no record, and reports the snapshots with which the epoch started.
        let is_synchronized = operation.action == SnapshotAction::Synchronize && !report.snapshots.is_empty();
        let epoch_start = ledger.find_last_election().filter(|_| is_synchronized).map(|(_, position)| position);
        let Some(position) = ledger.find_last_snapshot_record(report.epoch).or(epoch_start) else { return Ok(()) };
        let mut model = ledger.compute_model(position, &[]).expect("the log before a saved record was written");
        model.snapshots.retain(|id, _| !id.is_image());
        let expected: Vec<_> = model.snapshots.iter().map(|(id, image)| (id.get_content_id(), image.lsn)).collect();
        let reported: Vec<_> = report.snapshots.iter().map(|snapshot| (snapshot.id, snapshot.lsn)).collect();
        if reported != expected {
            let difference = format!("snapshots={reported:?} expected_snapshots={expected:?}");
            return Err(Violation::SnapshotDiffers { volume, difference });
        }
        let generation = AttachmentGeneration(operation.id.0);
        // An operation that a forced recovery has overtaken applies to the recovered content.
        let ledger = &self.checker.ledgers[&volume_id];
        let find_recovery = |lsn| {
            let is_later = ledger.recovery.is_some_and(|(epoch, _)| epoch <= ledger.find_position(position, lsn).epoch);
            self.history.find_last_restart(volume).filter(|restart| is_later && *restart > generation)
        };
        match operation.action {
            SnapshotAction::Create(id) => {
                let image = model.snapshots.remove(&id.into()).expect("the report equals the model");
                let start_tick = self.checker.snapshots.start_ticks[&operation.id];
                let generation = find_recovery(image.lsn).unwrap_or(generation);
                self.history.record_snapshot(volume, generation, start_tick, Arc::clone(&image.blocks));
                self.checker.snapshots.images.insert(id, image);
            }
            SnapshotAction::Rollback(_) => {
                if let Some(recovery_generation) = find_recovery(position.lsn) {
                    self.history.record_rollback_start(volume, recovery_generation, Arc::new(model.head));
                }
                self.history.record_rollback_end(volume, generation);
            }
            // A forced recovery cancels a pending creation, whose snapshot the log may already have.
            SnapshotAction::Synchronize => {
                for (id, image) in model.snapshots {
                    self.checker.snapshots.images.entry(id.get_content_id()).or_insert(image);
                }
            }
            SnapshotAction::Delete(_) | SnapshotAction::CreateWithBarrier(_) | SnapshotAction::ReleaseBarrier(_) => {}
        }
        Ok(())
    }

    /// Counts the deletions of a volume that a clone outlives.
    pub(super) fn record_volume_deletion(&mut self, command: &Command, volume_id: VolumeId) {
        let mut origins = self.get_cluster_state().get_volumes().values().filter_map(|record| record.config.origin);
        let has_clone = origins.any(|origin| origin.volume_id == volume_id);
        self.statistics.add_count("deleted_clone_sources", has_clone.into());
        self.statistics.add_count("abandoned_clones", matches!(command, Command::AbandonClone { .. }).into());
    }
}
