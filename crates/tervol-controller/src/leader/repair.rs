//! Restores three replicas: which learner to admit, when to place another, and when to remove one.

mod absences;
mod failures;
mod moves;

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Learner, Member, REPLICA_COUNT, RebuildPhase, RebuildReport, ReplicaId, ReplicaLocation, ReplicaSpace, ServerId,
    Session, SessionEndReason, Timestamp,
};

use self::absences::Absences;
use self::failures::{MAX_FAILURE_COUNT, SessionFailures};
use super::admission_queue::Candidate;
use super::claims::compute_demand;
use super::image_wait::ImageWait;
use super::images::Image;
use super::placement::{PlacementRequest, choose_server};
use super::progress::SessionProgress;
use super::servers::{Reservation, Resource};
use super::view::VolumeView;
use crate::Command;
use tervol_api::ServerMode;

/// Bounds the wait before another replica is placed on a disk whose replicas keep failing their proofs.
const MAX_MISMATCH_BACKOFF_TIMEOUTS: u32 = 600;
const MAX_LEARNER_COUNT: usize = 4;
/// Bounds the work for a volume without a target. In a full fleet, a lost rack leaves thousands of them.
const RESCANNED_SERVERS_PER_TIMEOUT: usize = 100;

pub(super) enum RepairStep {
    Propose(Command, Vec<Reservation>),
    Admit(Candidate),
}

#[derive(Default)]
pub(super) struct Repair {
    failures: BTreeMap<ReplicaId, SessionFailures>,
    absences: Absences,
    /// The last session that the leader has ended for a reason other than a fault of its learner.
    paused_session: Option<Session>,
    progress: Option<Box<SessionProgress>>,
    pub placement_error: Option<String>,
    pub image_wait: ImageWait,
    /// A placement that fails scans all servers, so it is not repeated on every report.
    placement_retry_at: Timestamp,
    /// The next target may be as slow, so only one learner is replaced until the volume has settled.
    slow_learner: Option<ReplicaId>,
    /// A learner that has been found to read its blocks too slowly, which no report of its server shows.
    slow_reader: Option<ReplicaId>,
    mismatches: Option<Mismatches>,
    /// The targets of the moves that have failed. They are tried again once no other server qualifies.
    failed_targets: Vec<ServerId>,
    /// A learner that has copied a sole member which requires a former member. It needs no further session meanwhile.
    unpromoted_learner: Option<ReplicaId>,
    /// The retiring member of the current move has been flagged as slow or as flapping, and had no other reason to leave.
    is_move_due_to_flag: bool,
    planned_move: Option<Box<moves::PlannedMove>>,
}

/// The consecutive digest mismatches on one server. Unlike `SessionFailures`, they outlast the learner.
#[derive(Clone, Copy)]
struct Mismatches {
    server_id: ServerId,
    count: u32,
    last_session: Session,
    last_time: Timestamp,
}

impl Repair {
    pub fn record_report(&mut self, now: Timestamp, report: &RebuildReport) -> &SessionProgress {
        self.progress.take_if(|progress| progress.report.session != report.session);
        let progress = self.progress.get_or_insert_with(|| Box::new(SessionProgress::new(now, report.clone())));
        progress.record_report(now, report.clone());
        if progress.is_learner_proof_slow() {
            self.slow_reader.get_or_insert(report.replica_id);
        }
        progress
    }

    pub fn find_progress(&self, session: Session) -> Option<&SessionProgress> {
        self.progress.as_deref().filter(|progress| progress.report.session == session)
    }

    /// A primary repeats its report until the session's end commits, so each session counts once.
    pub fn record_mismatch(&mut self, now: Timestamp, server_id: ServerId, session: Session) {
        let previous = self.mismatches.filter(|mismatches| mismatches.server_id == server_id);
        let count = previous.map_or(1, |previous| previous.count + u32::from(previous.last_session != session));
        self.mismatches = Some(Mismatches { server_id, count, last_session: session, last_time: now });
    }

    pub fn choose_step(&mut self, view: &VolumeView) -> Option<RepairStep> {
        let config = view.config;
        self.failures.retain(|replica_id, _| config.find_learner(*replica_id).is_some());
        self.absences.update_replicas(view);
        if let Some(step) = absences::record_kept_member(view)
            .or_else(|| release_retained_replicas(view))
            .or_else(|| abandon_oversized_copy(view))
            .or_else(|| end_orphaned_session(view))
            .or_else(|| self.remove_rejected_learner(view))
        {
            return Some(step);
        }
        if view.count_in_sync() + count_partitioned_leaving_members(view) >= REPLICA_COUNT {
            return self.choose_move_step(view);
        }
        // Without the primary's reports, the controller cannot tell a dead server from its own partition.
        if !view.is_primary_online() {
            return None;
        }
        self.unpromoted_learner.take_if(|id| !view.requires_former_member() || config.find_learner(*id).is_none());
        if let Some(learner) = self.find_unpromotable_learner(view) {
            // Its slot would block other rebuilds.
            self.unpromoted_learner = Some(learner.location.replica_id);
            return build_session_end(view, learner, SessionEndReason::Interrupted);
        }
        let survivor_count = view.count_survivors();
        let delay = if survivor_count < 2 { Duration::ZERO } else { view.timeouts.replacement_delay };
        let members = config.members.iter().filter(|member| self.is_member_retained(view, member, delay));
        let mut retained_servers: Vec<_> = members.map(|member| member.location.server_id).collect();
        if retained_servers.len() >= REPLICA_COUNT {
            self.placement_error = None;
            // A mass outage retains a kept member again after its replacement was placed. That copy continues.
            let has_session = config.learners.iter().any(|learner| learner.session_id.is_some());
            let learner = self.choose_learner(view, &Vec::from_iter(&config.learners));
            let learner = learner.filter(|_| !has_session && survivor_count < REPLICA_COUNT)?;
            return build_admission(view, learner, survivor_count);
        }
        if survivor_count >= 2
            && let Some(step) = self.replace_slow_learner(view, &retained_servers, survivor_count)
        {
            return Some(step);
        }
        if let Some(active) = config.learners.iter().find(|learner| learner.session_id.is_some()) {
            return self
                .find_preempting_learner(view, active)
                .and_then(|learner| build_admission(view, learner, survivor_count));
        }
        if self.unpromoted_learner.is_some() {
            let learner = self.choose_learner(view, &list_confirming_learners(view));
            self.placement_error = learner.is_none().then(|| describe_former_member_wait(view));
            return build_admission(view, learner?, survivor_count);
        }

        let (retained_learners, expired_learners): (Vec<_>, Vec<_>) = config
            .learners
            .iter()
            .partition(|learner| !self.is_learner_expired(view, learner, delay) && !is_on_member_host(view, learner));
        retained_servers.extend(retained_learners.iter().map(|learner| learner.location.server_id));
        // A volume rebuilds one replica at a time, so a second target is chosen only when its turn comes.
        let has_usable_learner = retained_learners.iter().any(|learner| is_learner_usable(view, learner));
        let has_unconfirming_learner = config.learners.iter().any(|learner| is_unconfirming(view, learner));
        if has_usable_learner || retained_servers.len() >= REPLICA_COUNT && !has_unconfirming_learner {
            self.placement_error = None;
            let learner = self.find_repair_donor(view, &retained_learners, &expired_learners);
            let learner = learner.or_else(|| self.choose_learner(view, &retained_learners))?;
            return build_admission(view, learner, survivor_count);
        }
        let Some(server_id) = self.choose_target(view, &retained_servers) else {
            if has_unconfirming_learner {
                self.placement_error = Some(describe_former_member_wait(view));
            }
            return build_admission(view, self.choose_learner(view, &expired_learners)?, survivor_count);
        };
        if config.learners.len() >= MAX_LEARNER_COUNT {
            let learner = choose_surplus_learner(view, &expired_learners);
            if learner.is_none() && view.requires_former_member() {
                self.placement_error = Some(describe_former_member_wait(view));
                return build_admission(view, self.choose_learner(view, &expired_learners)?, survivor_count);
            }
            return learner.map(|learner| build_removal(view, learner));
        }
        let command =
            Command::PlaceLearner { volume_id: config.volume_id, config_version: config.config_version, server_id };
        Some(RepairStep::Propose(command, vec![(server_id, Resource::Replica)]))
    }

    /// Returns the learner whose session is complete, but which the primary does not promote.
    fn find_unpromotable_learner<'a>(&self, view: &VolumeView<'a>) -> Option<&'a Learner> {
        let is_proved = |id| {
            let progress = self.find_progress(Session { epoch: view.config.epoch, id });
            progress.is_some_and(|progress| progress.report.state.phase == RebuildPhase::Promoting)
        };
        let learner = view.config.learners.iter().find(|learner| learner.session_id.is_some_and(is_proved))?;
        (view.requires_former_member() && !learner.was_member).then_some(learner)
    }

    /// With one in-sync member, guest I/O waits, so a rejected learner first gets a chance to catch up.
    fn remove_rejected_learner(&mut self, view: &VolumeView) -> Option<RepairStep> {
        view.config
            .primary
            .filter(|primary| view.config.is_replica_chosen(primary.replica_id) && view.is_primary_online())?;
        let is_removable = |learner: &&Learner| {
            let replica_id = learner.location.replica_id;
            was_member(view, learner)
                && view.config.is_replica_rejected(replica_id)
                && (view.count_in_sync() >= 2
                    || self.failures.get(&replica_id).is_some_and(|failures| failures.failed_proof_count > 0))
        };
        let learner = view.config.learners.iter().find(is_removable)?;
        // The divergence caused this learner's mismatches, so they must not delay a new replica on its server.
        if let Some(mismatches) = &mut self.mismatches
            && mismatches.server_id == learner.location.server_id
        {
            mismatches.count = 0;
        }
        Some(build_removal(view, learner))
    }

    /// Whether a member still counts toward the three replicas. The delay applies to a failed member whether the primary keeps
    /// it or evicts it. One that replays or verifies is lost only if its server keeps failing.
    fn is_member_retained(&self, view: &VolumeView, member: &Member, delay: Duration) -> bool {
        let is_failed = !member.has_vote || view.is_reported_unreachable(&member.location);
        let is_expired = is_failed && self.absences.is_outage_expired(view, &member.location, delay)
            || self.absences.is_flapping_member(view, &member.location)
            || self.absences.is_partition_expired(view, &member.location);
        !is_expired && (member.has_vote || view.count_survivors() >= 2)
    }

    /// An expired learner no longer counts toward the three replicas. It stays, in case it recovers first.
    fn is_learner_expired(&self, view: &VolumeView, learner: &Learner, delay: Duration) -> bool {
        let server = view.get_server(&learner.location);
        server.is_online() && !server.space.has_reservation(view.config.volume_id)
            || view.get_mode(&learner.location) == ServerMode::Removed
            || self.absences.is_outage_expired(view, &learner.location, delay)
            || view.count_survivors() >= 2 && self.absences.is_flapping(view, &learner.location)
            || self.failures.get(&learner.location.replica_id).is_some_and(|failures| failures.is_expired(view, delay))
    }

    fn choose_learner<'a>(&self, view: &VolumeView, learners: &[&'a Learner]) -> Option<&'a Learner> {
        let find_failures = |learner: &Learner| self.failures.get(&learner.location.replica_id);
        // A single interruption does not abandon a learner for one that has copied less.
        // Among former members, the last one evicted is listed last and has missed the least.
        let learner =
            learners.iter().rev().filter(|learner| is_learner_usable(view, learner)).min_by_key(|learner| {
                let failure_count = find_failures(learner).map_or(0, |failures| failures.failure_count);
                (
                    failure_count / MAX_FAILURE_COUNT,
                    self.is_learner_slow(view, learner),
                    !was_member(view, learner),
                    self.find_source_failure_time(view, learner),
                )
            })?;
        find_failures(learner).is_none_or(|failures| view.has_passed(failures.retry_at)).then_some(learner)
    }

    /// Returns an expired former member that has had no session since a retained learner's session found the source
    /// damaged. It may have the only intact copy, for which it can vouch only after a session has confirmed its log.
    fn find_repair_donor<'a>(
        &self,
        view: &VolumeView,
        retained_learners: &[&Learner],
        expired_learners: &[&'a Learner],
    ) -> Option<&'a Learner> {
        let find_failures = |learner: &Learner| self.failures.get(&learner.location.replica_id);
        let damage_times =
            retained_learners.iter().filter_map(|learner| find_failures(learner)?.last_source_failure_at);
        let damage_time = damage_times.max()?;
        let is_due = |learner: &&Learner| {
            was_member(view, learner)
                && find_failures(learner).is_none_or(|failures| {
                    failures.last_failure_at < damage_time && failures.failed_proof_count < MAX_FAILURE_COUNT
                })
        };
        self.choose_learner(view, &Vec::from_iter(expired_learners.iter().copied().filter(is_due)))
    }

    /// Former members take turns while the source is damaged, because one that has missed less may not need the damaged data.
    fn find_source_failure_time(&self, view: &VolumeView, learner: &Learner) -> Option<Timestamp> {
        let is_rotated = was_member(view, learner) && !mutation::is_enabled(Mutation::SkipLearnerRotation);
        self.failures.get(&learner.location.replica_id).filter(|_| is_rotated)?.last_source_failure_at
    }

    /// Returns a former member that has come back and would finish before `active`.
    fn find_preempting_learner<'a>(&self, view: &VolumeView<'a>, active: &Learner) -> Option<&'a Learner> {
        let progress = self.find_progress(Session { epoch: view.config.epoch, id: active.session_id? });
        // `active` has at most the read of all blocks left, with which any other session would start.
        let phase = progress.map(|progress| progress.report.state.phase);
        if matches!(phase, Some(RebuildPhase::Proving | RebuildPhase::Promoting)) && !view.requires_former_member() {
            return None;
        }
        if was_member(view, active) {
            // Guest I/O waits for a set of one member. Only later evictions preempt, so two learners cannot alternate.
            let later_learners = view.config.learners.iter().rev().take_while(|learner| *learner != active);
            return later_learners
                .filter(|_| view.config.members.len() == 1)
                .filter(|learner| {
                    self.find_source_failure_time(view, learner) <= self.find_source_failure_time(view, active)
                })
                .find(|learner| self.can_preempt(view, learner));
        }
        view.config.learners.iter().find(|learner| {
            let outage = view.get_server(&learner.location).last_outage;
            (view.requires_former_member() || progress.is_none_or(|progress| progress.is_catch_up_shorter(outage)))
                && self.can_preempt(view, learner)
        })
    }

    /// Unless guest I/O waits, a learner does not interrupt the copy that its own expiry has started.
    fn can_preempt(&self, view: &VolumeView, learner: &Learner) -> bool {
        was_member(view, learner)
            && (view.count_survivors() < 2 || !self.is_learner_expired(view, learner, view.timeouts.replacement_delay))
            && is_learner_usable(view, learner)
            && !is_on_member_host(view, learner)
            && !view.is_slow(&learner.location)
            && !self.is_learner_slow(view, learner)
            && self.failures.get(&learner.location.replica_id).is_none_or(|failures| {
                !failures.is_disk_full
                    && failures.failed_proof_count < MAX_FAILURE_COUNT
                    && view.has_passed(failures.compute_preemption_time(&view.timeouts))
            })
    }

    fn choose_target(&mut self, view: &VolumeView, retained_servers: &[ServerId]) -> Option<ServerId> {
        if !view.has_passed(self.placement_retry_at) {
            return None;
        }
        let avoided_server = self.mismatches.map(|mismatches| mismatches.server_id);
        let mut result = find_replacement_server(view, retained_servers, &self.failed_targets, avoided_server);
        if result.is_err() && !self.failed_targets.is_empty() {
            self.failed_targets.clear();
            result = find_replacement_server(view, retained_servers, &[], avoided_server);
        }
        let copy_size = ByteSize(view.find_space().map_or(0, ReplicaSpace::get_copy_bytes));
        let remedy = match view.config.retained_replicas.is_empty() {
            true => "",
            false => "; its retained replicas occupy space until `tervol volume discard-replicas`",
        };
        self.placement_error = result.as_ref().err().map(|causes| {
            let claim = view.servers.room_claims.describe_claim(view).unwrap_or_default();
            format!("it has {copy_size} of data, and {causes}{claim}{remedy}")
        });
        if result.is_err() {
            let timeout_count = view.state.get_servers().len().div_ceil(RESCANNED_SERVERS_PER_TIMEOUT);
            self.placement_retry_at = view.now + view.timeouts.retry_interval * timeout_count as u32;
            view.has_passed(self.placement_retry_at);
        }
        let is_due = |mismatches: Mismatches| {
            // Three mismatches remove a learner. The first replacement does not wait.
            let timeout_count =
                2_u32.saturating_pow(mismatches.count / 3).saturating_sub(2).min(MAX_MISMATCH_BACKOFF_TIMEOUTS);
            view.has_passed(mismatches.last_time + view.timeouts.failure * timeout_count)
        };
        result.ok().filter(|id| self.mismatches.filter(|mismatches| mismatches.server_id == *id).is_none_or(is_due))
    }
}

/// See [`tervol_protocol::VolumeReport::unconfirming_learners`].
fn is_unconfirming(view: &VolumeView, learner: &Learner) -> bool {
    view.requires_former_member()
        && view.find_report().is_some_and(|report| report.unconfirming_learners.contains(&learner.location.replica_id))
}

/// Returns the former members that may be able to confirm the unconverted blocks of a sole member.
fn list_confirming_learners<'a>(view: &VolumeView<'a>) -> Vec<&'a Learner> {
    view.config.learners.iter().filter(|learner| was_member(view, learner) && !is_unconfirming(view, learner)).collect()
}

/// A sole member keeps its former members longest, because the report that it requires one follows their eviction.
fn choose_surplus_learner<'a>(view: &VolumeView, expired_learners: &[&'a Learner]) -> Option<&'a Learner> {
    let confirming_learners = list_confirming_learners(view);
    let is_useful = |learner: &Learner| {
        view.config.members.len() == 1
            && confirming_learners.contains(&learner)
            && view.get_mode(&learner.location) != ServerMode::Removed
    };
    let candidates = expired_learners.iter().rev().copied().filter(|learner| !is_kept_for_operator(view, learner));
    candidates
        .min_by_key(|learner| is_useful(learner))
        .filter(|learner| !is_useful(learner) || !view.requires_former_member())
}

fn describe_former_member_wait(view: &VolumeView) -> String {
    let former_members = list_confirming_learners(view);
    let servers = view.state.list_server_names(former_members.iter().map(|learner| learner.location.server_id));
    let remedy = if servers.is_empty() { String::new() } else { format!("start {}, or ", servers.join(" or ")) };
    format!(
        "only a former member can confirm the blocks whose checksums are not converted, if it has them all; {remedy}run `tervol volume recover {}`",
        view.config.name
    )
}

pub(super) fn find_replacement_server(
    view: &VolumeView,
    retained_servers: &[ServerId],
    excluded_servers: &[ServerId],
    avoided_server: Option<ServerId>,
) -> Result<ServerId, String> {
    let mut occupied_servers: Vec<_> = view.config.iter_locations().map(|location| location.server_id).collect();
    occupied_servers.extend(excluded_servers);
    let request = PlacementRequest {
        pool: &view.config.pool,
        size_bytes: view.config.size_bytes,
        compute_demand: &|server_id| compute_demand(view, server_id),
        image: Image::find_inheritable(view.state, view.servers, view.record),
        is_replacement: true,
        occupied_servers: &occupied_servers,
        retained_servers,
        avoided_server,
        seed: view.config.revision.0,
    };
    choose_server(view.state, view.servers, &request)
}

/// Counts the members on drained or removed servers that only the primary reaches. It never evicts them, so they need a move.
fn count_partitioned_leaving_members(view: &VolumeView) -> usize {
    let is_partitioned = |voter: &&ReplicaLocation| {
        // By then, even an idle primary has reported a dead server.
        let is_confirmed = |lost_since| view.has_passed(lost_since + view.timeouts.unconfirmed_silence);
        view.is_primary_online()
            && !view.is_reported_unreachable(voter)
            && view.get_server(voter).lost_since.is_some_and(is_confirmed)
    };
    view.iter_voters().filter(|voter| !view.get_mode(voter).allows_replicas()).filter(is_partitioned).count()
}

/// Such a learner is admitted only if no other server qualifies. With one survivor the guest waits, so any copy helps.
fn is_on_member_host(view: &VolumeView, learner: &Learner) -> bool {
    view.count_survivors() >= 2 && view.has_voter_on_host(&learner.location)
}

fn is_learner_usable(view: &VolumeView, learner: &Learner) -> bool {
    let server = view.get_server(&learner.location);
    server.is_online()
        && server.space.has_reservation(view.config.volume_id)
        && view.get_mode(&learner.location) != ServerMode::Removed
        && !is_unconfirming(view, learner)
}

/// Ends a session whose remainder no longer fits on its target, and then deletes the partial copy.
///
/// Forced recovery may need a former member, and any copy while fewer than two members are in sync. Those stay.
fn abandon_oversized_copy(view: &VolumeView) -> Option<RepairStep> {
    let volume_id = view.config.volume_id;
    let lacks_reservation = |learner: &&Learner| {
        let server = view.get_server(&learner.location);
        server.is_online() && !server.space.has_reservation(volume_id)
    };
    view.config.learners.iter().filter(lacks_reservation).find_map(|learner| match learner.session_id {
        Some(_) => build_session_end(view, learner, SessionEndReason::LearnerDiskFull),
        None => (!was_member(view, learner) && view.count_in_sync() >= 2).then(|| build_removal(view, learner)),
    })
}

/// A retained replica may have the only intact copy of a block that a member has not read.
fn release_retained_replicas(view: &VolumeView) -> Option<RepairStep> {
    let (volume_id, config_version) = (view.config.volume_id, view.config.config_version);
    (view.record.has_releasable_replica() && view.count_verified() >= REPLICA_COUNT)
        .then(|| RepairStep::Propose(Command::ReleaseRetainedReplicas { volume_id, config_version }, Vec::new()))
}

/// Without an online member, no primary and no election ends a session, and its slot would block other rebuilds.
fn end_orphaned_session(view: &VolumeView) -> Option<RepairStep> {
    let learner = view.config.learners.iter().find(|learner| learner.session_id.is_some())?;
    let lost_since = view.get_server(view.config.find_primary_location()?).lost_since?;
    (view.count_online_voters() == 0 && view.has_passed(lost_since + view.timeouts.max_session_backoff))
        .then(|| build_session_end(view, learner, SessionEndReason::Interrupted))?
}

fn build_session_end(view: &VolumeView, learner: &Learner, reason: SessionEndReason) -> Option<RepairStep> {
    let command = Command::EndSession {
        volume_id: view.config.volume_id,
        replica_id: learner.location.replica_id,
        session: Session { epoch: view.config.epoch, id: learner.session_id? },
        reason,
        has_progressed: false,
    };
    Some(RepairStep::Propose(command, Vec::new()))
}

fn was_member(view: &VolumeView, learner: &Learner) -> bool {
    view.record.replicas[&learner.location.replica_id].was_member()
}

/// Only the operator discards a learner that may have the only right copy, at the latest by removing its server.
fn is_kept_for_operator(view: &VolumeView, learner: &Learner) -> bool {
    view.record.is_kept_for_operator(learner.location.replica_id)
        && view.get_mode(&learner.location) != ServerMode::Removed
}

fn build_removal(view: &VolumeView, learner: &Learner) -> RepairStep {
    let volume_id = view.config.volume_id;
    let config_version = view.config.config_version;
    let command = Command::RemoveLearner { volume_id, config_version, replica_id: learner.location.replica_id };
    RepairStep::Propose(command, Vec::new())
}

fn build_admission(view: &VolumeView, learner: &Learner, survivor_count: usize) -> Option<RepairStep> {
    Some(RepairStep::Admit(Candidate {
        survivor_count,
        is_catch_up: was_member(view, learner),
        has_priority: view.config.has_rebuild_priority,
        config_version: view.config.config_version,
        replica_id: learner.location.replica_id,
        primary: view.record.find_primary_server()?,
        backups: {
            let is_healthy = |voter: &&ReplicaLocation| {
                !view.record.is_primary(voter.replica_id)
                    && view.get_server(voter).is_online()
                    && !view.is_reported_unreachable(voter)
                    && !view.is_replaying(voter)
            };
            let mut backups = view.iter_voters().filter(is_healthy).map(|voter| (voter.replica_id, voter.server_id));
            [backups.next(), backups.next()]
        },
        target: learner.location.server_id,
        is_preempting: view.config.learners.iter().any(|learner| learner.session_id.is_some()),
    }))
}
