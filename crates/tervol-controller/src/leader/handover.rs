//! Moves a primary away from a server that should not have it, or to where rebalancing wants it.

use std::time::Duration;

use tervol_protocol::{ControlCommand, REPLICA_COUNT, ReplicaId, ReplicaLocation, ServerId, Timestamp};

use super::placement::iter_partners;
use super::view::VolumeView;

/// Each attempt may pause the guest's writes, so attempts that fail become rare.
const MAX_BACKOFF_TIMEOUTS: u32 = 32;

#[derive(Default)]
pub(super) struct HandoverPlanner {
    /// The server that rebalancing or a replacement chose, and when that choice expires.
    pub request: Option<(ServerId, Timestamp)>,
    /// The server named in the last `PrepareHandover`, while a handover is needed.
    pub target: Option<ServerId>,
    /// The last new replica for which a handover was requested.
    prepared_learner: Option<ReplicaId>,
    backoff: Duration,
    retry_at: Timestamp,
}

impl HandoverPlanner {
    /// Returns whether a session of the learner would be ended by the requested handover.
    pub fn is_preparing(&self, learner_id: ReplicaId) -> bool {
        self.request.is_some() && self.prepared_learner == Some(learner_id)
    }

    /// Returns a command for the primary's server, if one is due.
    pub fn choose_command(&mut self, view: &VolumeView) -> Option<(ServerId, ControlCommand)> {
        let primary = view.config.find_primary_location()?;
        if let Some((learner_id, server_id)) = find_learner_partner(view)
            && self.prepared_learner.replace(learner_id) != Some(learner_id)
        {
            self.request = Some((server_id, view.now + view.options.failure_timeout));
        }
        self.request.take_if(|(server_id, deadline)| *server_id == primary.server_id || view.has_passed(*deadline));
        let find_requested = || {
            let (server_id, _) = self.request?;
            iter_candidates(view).find(|backup| backup.server_id == server_id)
        };
        let Some(target) = find_required_target(view).or_else(find_requested) else {
            *self = Self { prepared_learner: self.prepared_learner, ..Self::default() };
            return None;
        };
        if !view.has_passed(self.retry_at) {
            return None;
        }
        let failure_timeout = view.options.failure_timeout;
        self.backoff = (self.backoff * 2).clamp(failure_timeout / 4, failure_timeout * MAX_BACKOFF_TIMEOUTS);
        self.retry_at = view.now + self.backoff;
        view.has_passed(self.retry_at);
        self.target = Some(target.server_id);
        let (volume_id, epoch) = (view.config.volume_id, view.config.epoch);
        Some((primary.server_id, ControlCommand::PrepareHandover { volume_id, epoch, target: target.replica_id }))
    }
}

/// Returns a replacement that has no session yet, and the backup on its partner if the primary is not on one.
///
/// Most primaries of a dead server's volumes are on its two partners, and a primary reads its whole volume for a proof.
/// The backups are scattered, so a handover spreads those reads, and puts the primary into the new pair.
fn find_learner_partner(view: &VolumeView) -> Option<(ReplicaId, ServerId)> {
    let config = view.config;
    if config.members.len() >= REPLICA_COUNT || config.learners.iter().any(|learner| learner.session_id.is_some()) {
        return None;
    }
    let learner = &config
        .learners
        .iter()
        .find(|learner| view.record.replicas[&learner.location.replica_id].joined_revision.is_none())?
        .location;
    let is_partner =
        |location: &&ReplicaLocation| iter_partners(view.state, learner.server_id).any(|id| id == location.server_id);
    config.find_primary_location().filter(|primary| !is_partner(primary))?;
    Some((learner.replica_id, iter_candidates(view).find(is_partner)?.server_id))
}

fn may_lead(view: &VolumeView, location: &ReplicaLocation) -> bool {
    view.get_mode(location).allows_primaries() && view.config.retiring_member != Some(location.replica_id)
}

/// Iterates over the backups that could become the primary.
pub(super) fn iter_candidates<'a>(view: &VolumeView<'a>) -> impl Iterator<Item = &'a ReplicaLocation> {
    let members = view.config.members.iter().filter(|member| view.is_in_sync(member));
    let locations = members.map(|member| &member.location);
    locations.filter(|location| !view.record.is_primary(location.replica_id) && may_lead(view, location))
}

/// Returns the best successor of a primary that must give up its role.
pub(super) fn find_required_target<'a>(view: &VolumeView<'a>) -> Option<&'a ReplicaLocation> {
    view.config.find_primary_location().filter(|primary| !may_lead(view, primary) && view.is_primary_online())?;
    iter_candidates(view).min_by_key(|backup| {
        (view.get_server(backup).is_slow(), view.state.get_servers()[&backup.server_id].load.primary_count)
    })
}
