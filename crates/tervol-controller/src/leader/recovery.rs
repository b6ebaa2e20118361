//! Plans a forced recovery: inspects the reachable replicas, chooses one, and states what the others took with them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tervol_protocol::{
    BLOCK_BYTES, ClusterVersion, ControlCommand, InspectionReport, NodeId, ReplicaId, ReplicaLocation, ServerId,
    SnapshotAction, SnapshotId, Timestamp, VolumeId,
};

use super::context::{LeaderContext, UniqueIds};
use super::view::{ClusterView, VolumeView};
use crate::VolumeRecord;
use crate::state::{MAX_RETAINED_REPLICA_COUNT, RecoveryOrder, SnapshotRecord, compute_seal_quorum};
use tervol_api::{ApiError, DroppedReplica, EventKind, RecoveryOutcome, RecoveryPlan, RecoveryStatus, WriteLoss};

const RECOVERY_CAPACITY: usize = 1024;

struct PlannedRecovery {
    volume_id: VolumeId,
    /// The server whose replica the operator has chosen.
    required_server: Option<ServerId>,
    reports: BTreeMap<ReplicaId, InspectionReport>,
    status: RecoveryStatus,
    /// The order of a finished plan, and the servers that were offline when it was made.
    order: Option<(RecoveryOrder, Vec<ServerId>)>,
    /// Whether the volume served I/O when the plan was finished.
    was_serving: bool,
    /// The registered snapshots when the plan was finished. The plan cannot name the loss of a later one.
    snapshot_ids: BTreeSet<SnapshotId>,
    /// Once set, the plan stays outdated, because the content may have changed meanwhile.
    outdated_reason: Option<String>,
    progressed_at: Timestamp,
    next_poll_at: Timestamp,
}

impl VolumeView<'_> {
    /// Whether a reachable replica holds every saved write and is, or can become, the primary.
    fn has_current_replica(&self) -> bool {
        self.is_primary_online() || self.count_online_voters() >= compute_seal_quorum(self.config)
    }

    /// Whether no election can succeed without a server that the operator has declared lost.
    pub(super) fn needs_recovery(&self) -> bool {
        !self.is_primary_online() && self.iter_expected_voters().count() < compute_seal_quorum(self.config)
    }

    /// The primary may reach a member that the controller does not.
    fn is_serving(&self) -> bool {
        self.is_primary_online()
            && self.count_survivors() >= 2
            && self.find_report().is_none_or(|report| report.is_serving)
    }

    /// Whether this leader has heard another voter during the present contact with `survivor`. Otherwise `survivor`
    /// may have been absent while no eviction was possible.
    fn was_observed_in_sync(&self, survivor: &ReplicaLocation) -> bool {
        let online_since = self.get_server(survivor).online_since;
        self.record.has_vote(survivor.replica_id)
            && !self.is_replaying(survivor)
            && self.iter_voters().any(|voter| voter != survivor && self.get_server(voter).was_heard_since(online_since))
    }

    fn iter_online_locations(&self) -> impl Iterator<Item = &ReplicaLocation> {
        self.config.iter_locations().filter(|location| self.get_server(location).is_online())
    }

    fn find_server_without_disk(&self) -> Option<&str> {
        let is_absent = |location: &&ReplicaLocation| self.record.replicas[&location.replica_id].absent_disk.is_some();
        self.config.iter_locations().find(is_absent).map(|location| self.state.get_server_name(location.server_id))
    }

    /// Iterates in the order of the evictions.
    fn iter_former_members(&self) -> impl DoubleEndedIterator<Item = &ReplicaLocation> {
        let locations = self.config.learners.iter().map(|learner| &learner.location);
        locations.filter(|location| self.record.replicas[&location.replica_id].was_member())
    }

    /// Returns the former member among `incomplete` that has missed the least.
    fn find_latest_catch_up(&self, incomplete: &[(&ReplicaLocation, &InspectionReport)]) -> Option<&ReplicaLocation> {
        let catch_ups = self.iter_former_members().filter_map(|location| {
            let (_, report) = incomplete.iter().find(|(other, _)| *other == location)?;
            (!report.is_suspect && report.total_bytes > 0).then_some((location, report.complete_lsn))
        });
        catch_ups.max_by_key(|(_, complete_lsn)| *complete_lsn).map(|(location, _)| location)
    }

    /// Returns why a server that this leader does not reach may still run. A backup that has lost its primary starts an
    /// election, so a primary that an online backup has not reported may still be acknowledging writes.
    fn describe_unproved_absence(&self) -> Option<String> {
        let get_name = |location: &ReplicaLocation| self.state.get_server_name(location.server_id);
        if let Some(location) = self.config.iter_locations().find(|location| self.get_server(location).is_unheard()) {
            return Some(format!("{} may still be connecting to the new leader", get_name(location)));
        }
        let primary = self.config.find_primary_location().filter(|primary| self.get_server(primary).is_unreachable)?;
        let backup = self.iter_voters().find(|voter| self.get_server(voter).is_online())?;
        Some(format!(
            "{} still reaches the primary on {}, which may be saving writes; restore that server's link to the \
             controllers, or stop it",
            get_name(backup),
            get_name(primary)
        ))
    }

    fn check_recovery_need(&self) -> Result<(), String> {
        match self.count_online_voters() {
            voter_count @ 2.. if self.has_current_replica() => {
                let suffix = self.describe_election_wait().map(|wait| format!(", and {wait}")).unwrap_or_default();
                Err(format!("{voter_count} in-sync replicas are online{suffix}"))
            }
            _ => Ok(()),
        }
    }
}

#[derive(Default)]
pub(super) struct RecoveryPlanner {
    /// Keyed by `plan_id`.
    recoveries: BTreeMap<u64, PlannedRecovery>,
}

impl RecoveryPlanner {
    pub fn get_status(&self, plan_id: u64) -> Result<RecoveryStatus, ApiError> {
        Ok(self.recoveries.get(&plan_id).ok_or(ApiError::UnknownRecoveryPlan { plan_id })?.status.clone())
    }

    /// Replaces the volume's earlier plan.
    pub fn start_recovery_plan(
        &mut self,
        cluster: ClusterView,
        ids: &mut UniqueIds,
        record: &VolumeRecord,
        server: Option<String>,
    ) -> Result<RecoveryStatus, ApiError> {
        let volume_id = record.config.volume_id;
        let name = record.config.name.to_string();
        let view = cluster.build_view(record);
        if record.config.retained_replicas.len() >= MAX_RETAINED_REPLICA_COUNT {
            let reason = format!(
                "it has retained_replica_limit={MAX_RETAINED_REPLICA_COUNT} replicas: run `tervol volume discard-replicas {name}`"
            );
            return Err(ApiError::RecoveryRefused { name, reason });
        }
        view.check_recovery_need().map_err(|reason| ApiError::RecoveryRefused { name, reason })?;
        self.recoveries.retain(|_, recovery| recovery.volume_id != volume_id);
        if self.recoveries.len() >= RECOVERY_CAPACITY {
            let mut finished = self.recoveries.extract_if(.., |_, recovery| recovery.status.outcome.is_some());
            finished.next().ok_or(ApiError::Overloaded)?;
        }
        let plan_id = ids.allocate_id() % tervol_api::EXACT_INTEGER_LIMIT;
        let status = RecoveryStatus { plan_id, completed_bytes: 0, total_bytes: 0, outcome: None };
        let recovery = PlannedRecovery {
            volume_id,
            required_server: server.as_deref().map(ServerId::from_name),
            reports: BTreeMap::new(),
            status: status.clone(),
            order: None,
            was_serving: false,
            snapshot_ids: BTreeSet::new(),
            outdated_reason: None,
            progressed_at: cluster.now,
            next_poll_at: cluster.now,
        };
        self.recoveries.insert(plan_id, recovery);
        Ok(status)
    }

    pub fn record_inspection_report(&mut self, now: Timestamp, report: InspectionReport) {
        let Some(recovery) = self.recoveries.get_mut(&report.inspection_id) else { return };
        let is_finished = recovery.reports.get(&report.replica_id).is_some_and(|known| known.damage.is_some());
        if recovery.volume_id == report.volume_id && recovery.status.outcome.is_none() && !is_finished {
            recovery.progressed_at = now;
            recovery.reports.insert(report.replica_id, report);
            let reports = recovery.reports.values();
            (recovery.status.completed_bytes, recovery.status.total_bytes) = reports.fold((0, 0), |sums, report| {
                (report.completed_bytes.saturating_add(sums.0), report.total_bytes.saturating_add(sums.1))
            });
        }
    }

    /// Returns the time of the next poll.
    pub fn poll_recoveries(&mut self, context: &mut LeaderContext) -> Option<Timestamp> {
        let timeouts = context.timeouts;
        self.recoveries.retain(|_, recovery| {
            context.state.get_volumes().contains_key(&recovery.volume_id)
                && context.now - recovery.progressed_at < timeouts.recovery_plan
        });
        for recovery in self.recoveries.values_mut().filter(|recovery| recovery.outdated_reason.is_none()) {
            let view = context.observe_cluster().build_view(&context.state.get_volumes()[&recovery.volume_id]);
            recovery.outdated_reason = recovery.find_outdated_reason(&view);
        }
        let running = self.recoveries.values_mut().filter(|recovery| recovery.status.outcome.is_none());
        let poll_times = running.filter_map(|recovery| {
            let volume_id = recovery.volume_id;
            let inspection_id = recovery.status.plan_id;
            let view = context.observe_cluster().build_view(&context.state.get_volumes()[&volume_id]);
            let candidates = recovery.iter_candidates(&view);
            let unfinished = candidates.filter(|(_, report)| report.is_none_or(|report| report.damage.is_none()));
            let mut server_ids: BTreeSet<_> = unfinished.map(|(location, _)| location.server_id).collect();
            // The first report of any other replica tells whether it is ahead. A silent one does not prevent the plan.
            if !view.has_current_replica() && context.now - recovery.progressed_at <= timeouts.report {
                let is_unreported = |location: &&ReplicaLocation| !recovery.reports.contains_key(&location.replica_id);
                server_ids
                    .extend(view.iter_online_locations().filter(is_unreported).map(|location| location.server_id));
            }
            let result = match server_ids.first() {
                // An inspection suspends the repairs that a guest may need.
                _ if let Err(reason) = view.check_recovery_need() => Err(reason),
                _ if let Some(reason) = view.describe_unproved_absence() => {
                    if context.now - recovery.progressed_at <= timeouts.unconfirmed_silence {
                        return Some(context.now + timeouts.report_poll_interval);
                    }
                    Err(reason)
                }
                None => recovery.build_plan(&view),
                Some(server_id) if context.now - recovery.progressed_at > timeouts.report => {
                    Err(format!("server {:?} is online but does not report", context.state.get_server_name(*server_id)))
                }
                Some(_) => {
                    if context.now >= recovery.next_poll_at {
                        recovery.next_poll_at = context.now + timeouts.report_poll_interval;
                        for server_id in server_ids {
                            let command = ControlCommand::Inspect { volume_id, inspection_id };
                            context.outbox.send(NodeId::Server(server_id), command);
                        }
                    }
                    return Some(recovery.next_poll_at);
                }
            };
            let refuse_recovery = |reason| RecoveryOutcome::Refused { reason };
            recovery.status.outcome = Some(result.map_or_else(refuse_recovery, RecoveryOutcome::Planned));
            None
        });
        poll_times.min()
    }

    /// Such a clone must be flattened before its recovery, or a learner that inherits the origin would differ from the survivor.
    pub fn may_lack_origin_blocks(&self, record: &VolumeRecord, plan_id: u64, order: &RecoveryOrder) -> bool {
        let report = self.recoveries.get(&plan_id).and_then(|recovery| recovery.reports.get(&order.survivor_id));
        let has_image = record.config.sharing.keeps_image()
            && order.position.lsn.0 > 0
            && !order.damage.snapshot_ids.iter().any(|snapshot_id| snapshot_id.is_image());
        !has_image && report.is_some_and(|report| !report.is_complete)
    }

    /// Fails if a lost server has returned, since its replica may make the loss unnecessary.
    pub fn find_recovery_order(
        &self,
        cluster: ClusterView,
        record: &VolumeRecord,
        plan_id: u64,
    ) -> Result<RecoveryOrder, ApiError> {
        let recovery = self.recoveries.get(&plan_id).filter(|recovery| recovery.volume_id == record.config.volume_id);
        let recovery = recovery.ok_or(ApiError::UnknownRecoveryPlan { plan_id })?;
        let (order, _) = recovery.order.as_ref().ok_or(ApiError::UnknownRecoveryPlan { plan_id })?;
        let view = cluster.build_view(record);
        let reason = if let Some(reason) = recovery.outdated_reason.clone().or(recovery.find_outdated_reason(&view)) {
            reason
        } else if view.iter_online_locations().all(|location| location.replica_id != order.survivor_id) {
            "the chosen replica is offline".into()
        } else {
            return Ok(order.clone());
        };
        Err(ApiError::RecoveryPlanOutdated { reason })
    }
}

impl PlannedRecovery {
    fn find_outdated_reason(&self, view: &VolumeView) -> Option<String> {
        let (_, offline_servers) = self.order.as_ref()?;
        if let Some(RecoveryOutcome::Planned(plan)) = &self.status.outcome
            && plan.pending_rollback.as_ref() != view.record.find_rollback_target()
        {
            return Some("a rollback has started or ended".into());
        }
        if view.record.registry.snapshots.iter().any(|snapshot| !self.snapshot_ids.contains(&snapshot.id)) {
            return Some("a snapshot has been created".into());
        }
        match view.iter_online_locations().find(|location| offline_servers.contains(&location.server_id)) {
            Some(location) => {
                Some(format!("server {:?} came online again", view.state.get_server_name(location.server_id)))
            }
            None => (view.is_serving() && !self.was_serving).then(|| "the volume has served I/O again".into()),
        }
    }

    /// A replica that is known to hold every saved write is the only candidate.
    fn iter_candidates<'a>(
        &'a self,
        view: &'a VolumeView,
    ) -> impl Iterator<Item = (&'a ReplicaLocation, Option<&'a InspectionReport>)> {
        let locations = view.iter_online_locations().filter(|location| {
            self.required_server.is_none_or(|server_id| server_id == location.server_id)
                && (view.record.has_vote(location.replica_id) || !view.has_current_replica())
        });
        locations.map(|location| (location, self.reports.get(&location.replica_id)))
    }

    /// Every candidate has finished its inspection. The error is the reason of a refusal.
    fn build_plan(&mut self, view: &VolumeView) -> Result<RecoveryPlan, String> {
        let candidates = self.iter_candidates(view).filter_map(|(location, report)| Some((location, report?)));
        let (usable, incomplete): (Vec<_>, Vec<_>) =
            candidates.partition(|(_, report)| report.is_complete || self.required_server.is_some());
        let catch_up = view.find_latest_catch_up(&incomplete);
        let describe_catch_up = |location: &ReplicaLocation| {
            let server = view.state.get_server_name(location.server_id);
            format!("`--from {server}` keeps the writes and snapshots that {server} had before its unfinished catch-up")
        };
        let Some((survivor, report)) =
            usable.into_iter().max_by_key(|(_, report)| (report.position, !report.is_suspect))
        else {
            return Err(match self.required_server {
                Some(server_id) if view.iter_online_locations().any(|location| location.server_id == server_id) => {
                    "the chosen server has no usable replica while an in-sync replica with every saved write is online"
                        .into()
                }
                Some(_) => "the chosen server is offline or has no usable replica".into(),
                None if incomplete.is_empty() => "every replica is offline".into(),
                None if let Some(server) = view.find_server_without_disk() => format!(
                    "{server} runs without the disk that holds its replica; restart it with that disk, or name a server to \
                     keep the inconsistent data that it has now"
                ),
                None => {
                    let describe = |(location, report): &(&ReplicaLocation, &InspectionReport)| {
                        format!(
                            "{} has {} MiB",
                            view.state.get_server_name(location.server_id),
                            report.total_bytes >> 20
                        )
                    };
                    let choices = incomplete.iter().map(describe).collect::<Vec<_>>().join(", ");
                    let advice =
                        catch_up.map(|location| format!(". {}", describe_catch_up(location))).unwrap_or_default();
                    format!(
                        "only replicas with an unfinished rebuild or a damaged index remain ({choices}); name a server to keep \
                         its inconsistent data{advice}"
                    )
                }
            });
        };
        let config = view.config;
        let server = view.state.get_server_name(survivor.server_id).to_owned();
        let damage = view.record.collect_damage(report);
        let write_loss = if !report.is_complete {
            WriteLoss::Arbitrary
        } else if view.has_current_replica() {
            WriteLoss::None
        } else if view.was_observed_in_sync(survivor) && !report.is_suspect {
            WriteLoss::Recent
        } else {
            WriteLoss::SinceDeparture {
                unix_milliseconds: find_departure_time(view, &server).filter(|_| !report.is_suspect),
            }
        };
        let has_unconfirmed_blocks = view.requires_former_member()
            && !config.learners.iter().any(|learner| learner.was_member && learner.session_id.is_some());
        if write_loss == WriteLoss::None && damage == Default::default() && !has_unconfirmed_blocks {
            if let Some(wait) = view.describe_election_wait() {
                return Err(format!("the replica on {server} is intact, and {wait}"));
            }
            let remedy = "I/O resumes once it is copied to a second server";
            return Err(format!("the replica on {server} is intact and holds every saved write; {remedy}"));
        }
        let held_ranges = config.held_regions.iter_divergent_ranges();
        let held_ranges = Vec::from_iter(held_ranges.map(|range| view.state.describe_held_range(view.record, range)));
        if let Some(range) = held_ranges.first().filter(|_| self.required_server.is_none()) {
            return Err(format!(
                "its replicas differ in {range}, and a recovery keeps the content of one: choose it with `--from {server}`"
            ));
        }
        if report.has_partial_import {
            let feature = "recoveries from a replica that lacks the end of an import";
            view.state
                .require_version(ClusterVersion::CORRECTED_TRANSITIONS, feature)
                .map_err(|error| error.to_string())?;
        }
        // No default plan drops an online former member that may have saved data which the survivor lacks.
        let find_index = |location| view.iter_former_members().position(|other| other == location);
        let is_ahead = |other: &ReplicaLocation| {
            self.reports.get(&other.replica_id).is_some_and(|other_report| is_report_ahead(other_report, report))
        };
        let may_have_more_data = |other| {
            let has_left_later = match write_loss {
                WriteLoss::SinceDeparture { unix_milliseconds } => {
                    unix_milliseconds.is_none() || find_index(other) > find_index(survivor)
                }
                _ => false,
            };
            let has_longer_log = incomplete.iter().any(|(location, other_report)| {
                *location == other && other_report.position > report.position && other_report.total_bytes > 0
            });
            damage != Default::default() || is_ahead(other) || has_left_later && has_longer_log
        };
        let mut alternatives =
            view.iter_former_members().filter(|other| *other != survivor && view.get_server(other).is_online());
        if self.required_server.is_none()
            && let Some(location) = alternatives.rfind(|other| may_have_more_data(*other))
        {
            let former_server = view.state.get_server_name(location.server_id);
            let condition =
                if view.has_current_replica() { format!(" after stopping {server}") } else { String::new() };
            return Err(format!(
                "the replica on {server} is damaged or behind, and {former_server} may have the affected data, even during an \
                 unfinished catch-up. Compare the plan of `--from {server}` with that of `--from {former_server}`{condition}"
            ));
        }
        let describe_dropped = |location: &ReplicaLocation| DroppedReplica {
            server: view.state.get_server_name(location.server_id).to_owned(),
            offline_seconds: view.get_server(location).lost_since.map(|time| (view.now - time).as_secs()),
            complete_lsn: self.reports.get(&location.replica_id).map(|report| report.complete_lsn),
            is_ahead: is_ahead(location),
        };
        let snapshots = &view.record.registry.snapshots;
        let check_loss = |snapshot: &SnapshotRecord| match write_loss {
            _ if damage.snapshot_ids.contains(&snapshot.id.into()) => Some(true),
            WriteLoss::None => Some(false),
            _ => is_snapshot_missing(view.record, report, snapshot),
        };
        let list_snapshot_names = |is_lost| {
            let snapshots = snapshots.iter().filter(|snapshot| check_loss(snapshot) == is_lost);
            snapshots.map(|snapshot| snapshot.name.clone()).collect()
        };
        let plan = RecoveryPlan {
            server,
            epoch: report.position.epoch,
            lsn: report.position.lsn,
            complete_lsn: report.complete_lsn,
            write_loss,
            damaged_byte_ranges: convert_to_byte_ranges(&damage.blocks),
            damaged_snapshots: list_snapshot_names(Some(true)),
            uncertain_snapshots: Some(list_snapshot_names(None)),
            dropped_replicas: config
                .iter_locations()
                .filter(|other| *other != survivor)
                .map(describe_dropped)
                .collect(),
            pending_rollback: view.record.find_rollback_target().cloned(),
            is_attached: view.record.is_attached(),
            has_partial_import: report.has_partial_import,
            has_unconfirmed_blocks,
            held_byte_ranges: held_ranges.into_iter().map(|range| range.byte_range).collect(),
        };
        let order = RecoveryOrder {
            epoch: config.epoch,
            config_version: config.config_version,
            members: config.members.clone(),
            survivor_id: survivor.replica_id,
            position: report.position,
            damage,
            has_partial_import: report.has_partial_import,
        };
        let offline = config.iter_locations().filter(|location| !view.get_server(location).is_online());
        self.was_serving = view.is_serving();
        self.snapshot_ids = snapshots.iter().map(|snapshot| snapshot.id).collect();
        self.order = Some((order, offline.map(|location| location.server_id).collect()));
        Ok(plan)
    }
}

/// Returns whether the inspected replica lacks `snapshot` although no deletion of it was requested, or `None` if `report`
/// lists no snapshots and does not prove either.
fn is_snapshot_missing(record: &VolumeRecord, report: &InspectionReport, snapshot: &SnapshotRecord) -> Option<bool> {
    let action = record.config.snapshot_operation.map(|operation| operation.action);
    match &report.snapshots {
        _ if action == Some(SnapshotAction::Delete(snapshot.id)) => Some(false),
        Some(snapshots) => Some(!snapshots.iter().any(|saved| saved.id == snapshot.id && saved.lsn == snapshot.lsn)),
        None if snapshot.lsn > report.position.lsn => Some(true),
        None if record.iter_replaceable_snapshots(report.position).any(|other| other.id == snapshot.id) => None,
        None => Some(false),
    }
}

/// A catch-up moves the end of a replica's log before it has copied the missed writes.
fn is_report_ahead(report: &InspectionReport, other: &InspectionReport) -> bool {
    match report.is_complete && other.is_complete {
        true => report.position > other.position,
        false => report.complete_lsn > other.complete_lsn,
    }
}

/// Returns `None` if the replica was rolled back to an unknown time, or the event is no longer retained.
fn find_departure_time(view: &VolumeView, server: &str) -> Option<u64> {
    let events = view.state.get_events().iter().rev();
    let mut own_events = events
        .clone()
        .filter(|event| event.volume.as_deref() == Some(&view.config.name) && event.server.as_deref() == Some(server))
        .filter(|event| matches!(event.kind, EventKind::Eviction | EventKind::VoteLost | EventKind::Promotion));
    let eviction = own_events.next().filter(|event| event.kind == EventKind::Eviction)?;
    let is_disk_current = events
        .take_while(|event| event.sequence > eviction.sequence)
        .filter(|event| event.kind == EventKind::ServerRegistered && event.server.as_deref() == Some(server))
        .all(|event| event.detail.ends_with("the disk is current"));
    (is_disk_current && own_events.next().is_none_or(|event| event.kind == EventKind::Promotion))
        .then_some(eviction.unix_milliseconds)
}

fn convert_to_byte_ranges(blocks: &[Range<u64>]) -> Vec<Range<u64>> {
    let runs = blocks.chunk_by(|left, right| left.end == right.start);
    runs.map(|run| run[0].start.saturating_mul(BLOCK_BYTES)..run[run.len() - 1].end.saturating_mul(BLOCK_BYTES))
        .collect()
}
