//! Replaces replicas that work: those of drained servers, of other pools, of servers that stay slow or keep failing, of shared hosts, and of crowded clones.

use std::collections::BTreeSet;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ClusterVersion, Learner, REPLICA_COUNT, ReplicaId, ReplicaLocation, ServerId, Session, SessionEndReason,
    VolumeConfig,
};

use super::absences::Absences;
use super::{
    MAX_FAILURE_COUNT, MAX_LEARNER_COUNT, Repair, RepairStep, build_admission, build_removal, build_session_end,
    is_kept_for_operator, is_learner_usable, was_member,
};
use crate::leader::failure_domains::count_domain_peers;
use crate::leader::handover::find_required_target;
use crate::leader::hosts::is_same_host;
use crate::leader::servers::Resource;
use crate::leader::spreading::choose_spreading_move;
use crate::leader::view::VolumeView;
use crate::{Command, MoveCause};
use tervol_api::ServerMode;

/// A move of the balancer or for the separation of zones or racks. Their planners skip a volume that has a learner.
pub(super) struct PlannedMove {
    member_ids: BTreeSet<ReplicaId>,
    retiring_id: ReplicaId,
    target_id: ServerId,
    cause: MoveCause,
}

fn collect_member_ids(config: &VolumeConfig) -> BTreeSet<ReplicaId> {
    config.members.iter().map(|member| member.location.replica_id).collect()
}

impl Repair {
    pub fn record_move(
        &mut self,
        config: &VolumeConfig,
        retiring_id: ReplicaId,
        target_id: ServerId,
        cause: MoveCause,
    ) {
        self.is_move_due_to_flag = is_due_to_flag(cause);
        self.planned_move =
            matches!(cause, MoveCause::Rebalance | MoveCause::Filling | MoveCause::SharedRack | MoveCause::SharedZone)
                .then(|| {
                    Box::new(PlannedMove { member_ids: collect_member_ids(config), retiring_id, target_id, cause })
                });
    }

    /// Returns the planned move that an eviction has ended, if its copy still runs and the evicted member has rejoined.
    fn find_interrupted_move<'a>(&self, view: &VolumeView<'a>) -> Option<(&'a ReplicaLocation, MoveCause)> {
        let planned =
            self.planned_move.as_ref().filter(|planned| planned.member_ids == collect_member_ids(view.config))?;
        let [learner] = &view.config.learners[..] else { return None };
        (learner.location.server_id == planned.target_id && learner.session_id.is_some()).then_some(())?;
        Some((view.iter_voters().find(|voter| voter.replica_id == planned.retiring_id)?, planned.cause))
    }

    /// Decides for a volume that has at least three in-sync replicas.
    pub(super) fn choose_move_step(&mut self, view: &VolumeView) -> Option<RepairStep> {
        let config = view.config;
        let is_copying = config.retiring_member.is_some() && config.members.len() == REPLICA_COUNT;
        match config.learners.iter().max_by_key(|learner| learner.session_id) {
            Some(learner) if is_copying => self.advance_move(view, learner),
            Some(_) => self.resume_move_or_remove_learner(view),
            None => match find_member_to_move(view, &self.absences)
                .filter(|_| view.record.is_settled() && !is_move_postponed(view))
            {
                Some((member, cause)) => self.start_move(view, member, cause),
                None => {
                    *self = Self { absences: std::mem::take(&mut self.absences), ..Self::default() };
                    crate::leader::failure_domains::separate_domains(view).or_else(|| {
                        let (member, server_id) = choose_spreading_move(view)?;
                        let command = build_move(view, member, server_id, MoveCause::Crowded);
                        Some(RepairStep::Propose(command, vec![(server_id, Resource::Replica)]))
                    })
                }
            },
        }
    }

    /// An eviction ends a move. Its target or the evicted member, whichever has not joined the set since, continues it.
    fn resume_move_or_remove_learner(&self, view: &VolumeView) -> Option<RepairStep> {
        let config = view.config;
        let next_move = find_member_to_move(view, &self.absences).or_else(|| self.find_interrupted_move(view));
        let next_move = next_move.filter(|_| view.record.has_settled_members());
        let target = next_move.and_then(|(member, _)| {
            let candidates = config.learners.iter().filter(|learner| self.can_replace_member(view, learner, member));
            candidates.max_by_key(|learner| learner.session_id)
        });
        let is_surplus = |learner: &&Learner| Some(*learner) != target && !is_kept_for_operator(view, learner);
        let surplus_learners = || config.learners.iter().filter(is_surplus);
        let discardable_learners = surplus_learners().filter(|learner| !may_have_only_intact_copy(view, learner));
        if let Some(learner) = discardable_learners.max_by_key(|learner| learner.session_id) {
            return Some(build_removal(view, learner));
        }
        if let Some(learner) = surplus_learners().find(|learner| learner.session_id.is_some()) {
            return build_session_end(view, learner, SessionEndReason::Interrupted);
        }
        let (member, cause) = next_move.filter(|_| config.learners.len() == 1 && !is_move_postponed(view))?;
        Some(RepairStep::Propose(build_move(view, member, target?.location.server_id, cause), Vec::new()))
    }

    fn can_replace_member(&self, view: &VolumeView, learner: &Learner, member: &ReplicaLocation) -> bool {
        let location = &learner.location;
        let shares_host =
            |voter: &ReplicaLocation| is_same_host(view.state, view.servers, voter.server_id, location.server_id);
        view.get_mode(location).allows_replicas()
            && is_in_pool(view, location)
            && !self.is_learner_slow(view, learner)
            && !is_kept_for_operator(view, learner)
            && !self.is_learner_expired(view, learner, view.timeouts.replacement_delay)
            && !view.iter_voters().filter(|voter| *voter != member).any(shares_host)
    }

    fn start_move(&mut self, view: &VolumeView, member: &ReplicaLocation, cause: MoveCause) -> Option<RepairStep> {
        let locations = view.config.iter_locations().filter(|location| location.replica_id != member.replica_id);
        let retained_servers: Vec<_> = locations.map(|location| location.server_id).collect();
        let server_id = match is_due_to_flag(cause) {
            true => self.choose_faster_target(view, &retained_servers)?,
            false => self.choose_target(view, &retained_servers)?,
        };
        let command = build_move(view, member, server_id, cause);
        Some(RepairStep::Propose(command, vec![(server_id, Resource::Replica)]))
    }

    /// Removing the learner cancels the move. If its cause remains, another one starts. Maintenance of another member, and
    /// the repair of another volume, only pause it.
    fn advance_move(&mut self, view: &VolumeView, learner: &Learner) -> Option<RepairStep> {
        let config = view.config;
        let is_expired = self.is_learner_expired(view, learner, view.timeouts.replacement_delay);
        if is_expired && !self.failed_targets.contains(&learner.location.server_id) {
            self.failed_targets.push(learner.location.server_id);
        }
        let mut stopping_voters = view.iter_voters().filter(|voter| view.get_mode(voter) == ServerMode::Maintenance);
        let is_source_stopping = stopping_voters.any(|voter| Some(voter.replica_id) == config.retiring_member);
        let retiring_member = view.iter_voters().find(|voter| Some(voter.replica_id) == config.retiring_member);
        let cause = retiring_member.and_then(|member| find_move_cause(view, &self.absences, member));
        // A new leader does not know why the move has started.
        self.is_move_due_to_flag |= cause.is_some_and(is_due_to_flag);
        let is_obsolete = self.is_move_due_to_flag && cause.is_none() || !is_in_pool(view, &learner.location);
        if view.get_mode(&learner.location) != ServerMode::Active || is_source_stopping || is_expired || is_obsolete {
            return Some(build_removal(view, learner));
        }
        if has_replica_in_maintenance(view) || view.is_move_behind_repairs() {
            self.paused_session = Some(Session { epoch: config.epoch, id: learner.session_id? });
            return build_session_end(view, learner, SessionEndReason::Interrupted);
        }
        if self.is_learner_slow(view, learner) {
            let voters = view.iter_voters().filter(|voter| Some(voter.replica_id) != config.retiring_member);
            let retained_servers: Vec<_> = voters.map(|voter| voter.server_id).collect();
            let target = self.choose_successor(view, learner, &retained_servers);
            if target.is_some() {
                self.failed_targets.push(learner.location.server_id);
                return Some(build_removal(view, learner));
            }
        }
        if learner.session_id.is_some() {
            return None;
        }
        // A handover would end the session.
        if !is_learner_usable(view, learner) || find_required_target(view).is_some() {
            return None;
        }
        build_admission(view, self.choose_learner(view, &[learner])?, REPLICA_COUNT)
    }

    /// Places and then admits another learner. The slow one stays until the volume has settled, because it may hold
    /// nearly all data.
    pub(super) fn replace_slow_learner(
        &mut self,
        view: &VolumeView,
        retained_servers: &[ServerId],
        survivor_count: usize,
    ) -> Option<RepairStep> {
        let config = view.config;
        let usable_learners = config.learners.iter().filter(|learner| is_learner_usable(view, learner));
        let (slow_learners, other_learners): (Vec<_>, Vec<_>) =
            usable_learners.partition(|learner| self.is_learner_slow(view, learner));
        let slow_learner = *slow_learners.first()?;
        if !other_learners.is_empty() {
            let is_preempted = slow_learner.session_id.is_some()
                && self.slow_learner.is_none_or(|first_id| first_id == slow_learner.location.replica_id);
            let successor = self.choose_learner(view, &other_learners).filter(|_| is_preempted)?;
            self.slow_learner = Some(slow_learner.location.replica_id);
            return build_admission(view, successor, survivor_count).filter(|_| !self.has_failed_repeatedly(successor));
        }
        if config.learners.len() >= MAX_LEARNER_COUNT {
            return None;
        }
        let server_id = self.choose_successor(view, slow_learner, retained_servers)?;
        let command =
            Command::PlaceLearner { volume_id: config.volume_id, config_version: config.config_version, server_id };
        Some(RepairStep::Propose(command, vec![(server_id, Resource::Replica)]))
    }

    pub(super) fn is_learner_slow(&self, view: &VolumeView, learner: &Learner) -> bool {
        // A learner's reads are compared with the members', whose disks may be of another class.
        let is_slow_reader = self.slow_reader == Some(learner.location.replica_id)
            && view.state.iter_servers_outside_pool(view.config).next().is_none();
        is_flagged(view, &learner.location) || is_slow_reader
    }

    fn choose_successor(
        &mut self,
        view: &VolumeView,
        learner: &Learner,
        retained_servers: &[ServerId],
    ) -> Option<ServerId> {
        let replica_id = learner.location.replica_id;
        if self.slow_learner.is_some_and(|first_id| first_id != replica_id) {
            return None;
        }
        let server_id = self.choose_faster_target(view, retained_servers)?;
        self.slow_learner = Some(replica_id);
        Some(server_id)
    }

    /// Returns whether the moves on the volume's servers wait for the session of `learner`. Sessions that keep failing
    /// would block them without end.
    pub fn has_precedence(&self, learner: &Learner) -> bool {
        let failures = self.failures.get(&learner.location.replica_id);
        !self.has_failed_repeatedly(learner)
            && failures.is_none_or(|failures| failures.last_source_failure_at.is_none())
    }

    fn has_failed_repeatedly(&self, learner: &Learner) -> bool {
        let failures = self.failures.get(&learner.location.replica_id);
        failures.is_some_and(|failures| failures.is_disk_full || failures.failure_count >= MAX_FAILURE_COUNT)
    }

    /// Finding none is no error, because the slow replica works. For that reason, it also keeps a zone that no other server can.
    fn choose_faster_target(&mut self, view: &VolumeView, retained_servers: &[ServerId]) -> Option<ServerId> {
        let server_id = self.choose_target(view, retained_servers);
        self.placement_error = None;
        let count_zone_peers = |server_id| count_domain_peers(view.state, retained_servers, server_id).zone_peer_count;
        let replaced_ids = view.config.iter_locations().filter(|location| view.get_server(location).is_online());
        let replaced_ids = replaced_ids.map(|location| location.server_id).filter(|id| !retained_servers.contains(id));
        let max_peer_count = replaced_ids.map(count_zone_peers).min().unwrap_or(usize::MAX);
        server_id.filter(|id| !view.servers.performance.is_slow(*id) && count_zone_peers(*id) <= max_peer_count)
    }
}

/// A former member can repair the damage that a member's verification has yet to find.
fn may_have_only_intact_copy(view: &VolumeView, learner: &Learner) -> bool {
    was_member(view, learner)
        && view.has_unverified_member()
        && view.get_mode(&learner.location) != ServerMode::Removed
        && !mutation::is_enabled(Mutation::RetireWithoutVerification)
}

fn is_in_pool(view: &VolumeView, location: &ReplicaLocation) -> bool {
    view.state.is_in_pool(location.server_id, &view.config.pool)
}

/// Such a replica still works, and its move ends if its server recovers first.
fn is_due_to_flag(cause: MoveCause) -> bool {
    matches!(cause, MoveCause::SlowServer | MoveCause::FlappingServer)
}

fn is_flagged(view: &VolumeView, location: &ReplicaLocation) -> bool {
    view.servers.performance.slow_servers.is_flagged(location.server_id)
}

fn build_move(view: &VolumeView, member: &ReplicaLocation, server_id: ServerId, cause: MoveCause) -> Command {
    let (volume_id, config_version) = (view.config.volume_id, view.config.config_version);
    Command::StartMove { volume_id, config_version, replica_id: member.replica_id, server_id, cause }
}

fn has_replica_in_maintenance(view: &VolumeView) -> bool {
    view.config.iter_locations().any(|location| view.get_mode(location) == ServerMode::Maintenance)
}

fn is_move_postponed(view: &VolumeView) -> bool {
    has_replica_in_maintenance(view) || find_required_target(view).is_some()
}

fn find_move_cause(view: &VolumeView, absences: &Absences, member: &ReplicaLocation) -> Option<MoveCause> {
    if !view.get_mode(member).allows_replicas() {
        Some(MoveCause::Drain)
    } else if !is_in_pool(view, member) {
        Some(MoveCause::OtherPool)
    } else if view.has_voter_on_host(member) {
        Some(MoveCause::SharedHost)
    } else if absences.is_flapping_member(view, member) && view.state.get_cluster_version() >= ClusterVersion::V8 {
        Some(MoveCause::FlappingServer)
    } else {
        is_flagged(view, member).then_some(MoveCause::SlowServer)
    }
}

/// Backups go first. A primary goes once it has become a backup, if it is drained and no member can take its role, or as the
/// last replica outside the pool.
fn find_member_to_move<'a>(view: &VolumeView<'a>, absences: &Absences) -> Option<(&'a ReplicaLocation, MoveCause)> {
    let is_primary = |member: &ReplicaLocation| view.record.is_primary(member.replica_id);
    let moves = view.iter_voters().filter_map(|member| Some((member, find_move_cause(view, absences, member)?)));
    (moves.filter(|(member, cause)| matches!(cause, MoveCause::Drain | MoveCause::OtherPool) || !is_primary(member)))
        .min_by_key(|(member, cause)| (*cause != MoveCause::Drain, is_due_to_flag(*cause), is_primary(member)))
}
