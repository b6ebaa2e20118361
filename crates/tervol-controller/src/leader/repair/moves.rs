//! Replaces replicas that work: members of drained servers, slow backups and slow learners.

use tervol_protocol::{Learner, REPLICA_COUNT, ReplicaLocation, ServerId, Session};

use super::{Repair, RepairStep, build_admission, build_removal, build_removal_command, is_learner_usable};
use crate::api::ServerMode;
use crate::leader::handover::find_required_target;
use crate::leader::servers::Resource;
use crate::leader::view::VolumeView;
use crate::{Command, MoveCause};

/// How long a session is measured before its learner can count as slow.
const MIN_SESSION_TIMEOUTS: u32 = 15;

impl Repair {
    /// Decides for a volume that has at least three in-sync replicas.
    pub(super) fn choose_move_step(&mut self, view: &VolumeView) -> Option<RepairStep> {
        let config = view.config;
        let is_copying = config.retiring_member.is_some() && config.members.len() == REPLICA_COUNT;
        match config.learners.iter().max_by_key(|learner| learner.session_id) {
            Some(learner) if is_copying => self.advance_move(view, learner),
            Some(learner) => Some(build_removal(view, learner)),
            None => match find_member_to_move(view).filter(|_| view.record.is_settled()) {
                Some((member, cause)) => self.start_move(view, member, cause),
                None => {
                    *self = Self::default();
                    None
                }
            },
        }
    }

    fn start_move(&mut self, view: &VolumeView, member: &ReplicaLocation, cause: MoveCause) -> Option<RepairStep> {
        let locations = view.config.iter_locations().filter(|location| location.replica_id != member.replica_id);
        let retained_servers: Vec<_> = locations.map(|location| location.server_id).collect();
        let server_id = match cause {
            MoveCause::SlowBackup => self.choose_faster_target(view, &retained_servers)?,
            _ => self.choose_target(view, &retained_servers)?,
        };
        let (volume_id, config_version) = (view.config.volume_id, view.config.config_version);
        let command = Command::StartMove { volume_id, config_version, replica_id: member.replica_id, server_id, cause };
        Some(RepairStep::Propose(command, vec![(server_id, Resource::Replica)]))
    }

    /// Removing the learner cancels the move. If its cause remains, another one starts.
    fn advance_move(&mut self, view: &VolumeView, learner: &Learner) -> Option<RepairStep> {
        let config = view.config;
        let is_member_in_maintenance = view.iter_voters().any(|voter| view.get_mode(voter) == ServerMode::Maintenance);
        if view.get_mode(&learner.location) != ServerMode::Active
            || is_member_in_maintenance
            || self.is_learner_expired(view, learner, view.options.replacement_delay)
        {
            return Some(build_removal(view, learner));
        }
        if learner.session_id.is_some() {
            let voters = view.iter_voters().filter(|voter| Some(voter.replica_id) != config.retiring_member);
            return self.remove_slow_learner(view, learner, &voters.map(|voter| voter.server_id).collect::<Vec<_>>());
        }
        // A handover would end the session.
        if !is_learner_usable(view, learner) || find_required_target(view).is_some() {
            return None;
        }
        build_admission(view, self.choose_learner(view, &[learner])?, REPLICA_COUNT)
    }

    pub(super) fn remove_slow_learner(
        &mut self,
        view: &VolumeView,
        learner: &Learner,
        retained_servers: &[ServerId],
    ) -> Option<RepairStep> {
        // Under an operator's rate limit, another target would be no faster.
        if self.has_removed_slow_learner || view.state.get_limits().max_bytes_per_second.is_some() {
            return None;
        }
        let progress = self.find_progress(Session { epoch: view.config.epoch, id: learner.session_id? })?;
        let min_duration = view.options.failure_timeout * MIN_SESSION_TIMEOUTS;
        if !progress.is_much_slower_than(view.servers.typical_rebuild_rate?, min_duration) {
            return None;
        }
        self.choose_faster_target(view, retained_servers)?;
        self.has_removed_slow_learner = true;
        Some(RepairStep::RemoveSlowLearner(build_removal_command(view, learner), learner.location.server_id))
    }

    /// Finding none is no error, because the slow replica works.
    fn choose_faster_target(&mut self, view: &VolumeView, retained_servers: &[ServerId]) -> Option<ServerId> {
        let server_id = self.choose_target(view, retained_servers);
        self.placement_error = None;
        server_id.filter(|server_id| !view.servers.get_observation(*server_id).is_slow())
    }
}

/// Backups go first. A primary goes once it has become a backup, or if no member can take its role.
fn find_member_to_move<'a>(view: &VolumeView<'a>) -> Option<(&'a ReplicaLocation, MoveCause)> {
    if view.iter_voters().any(|voter| view.get_mode(voter) == ServerMode::Maintenance)
        || find_required_target(view).is_some()
    {
        return None;
    }
    let drained = view.iter_voters().filter(|voter| !view.get_mode(voter).allows_replicas());
    let drained = drained.min_by_key(|voter| view.record.is_primary(voter.replica_id));
    drained.map(|member| (member, MoveCause::Drain)).or_else(|| {
        let slow_members = &view.find_report()?.slow_members;
        Some((view.iter_voters().find(|voter| slow_members.contains(&voter.replica_id))?, MoveCause::SlowBackup))
    })
}
