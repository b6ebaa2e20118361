//! Decides whether a server is safe to stop.

use std::collections::BTreeSet;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Member, REPLICA_COUNT, ServerId, Timestamp};

use super::view::VolumeView;
use crate::ClusterState;
use tervol_api::{Health, ServerMode, UnclaimedState};

/// Returns why a drain or removal of `server_id` leaves records on it that no volume has.
pub(super) fn find_unclaimed_blocker(state: &ClusterState, server_id: ServerId) -> Option<String> {
    let replica_ids: BTreeSet<_> = state.iter_unclaimed_ids(server_id).collect();
    if replica_ids.is_empty() || state.get_servers()[&server_id].mode.allows_replicas() {
        return None;
    }
    let volume = state.list_unclaimed_volumes().into_iter().find(|volume| {
        volume.state != UnclaimedState::Obsolete && volume.replica_ids.iter().any(|id| replica_ids.contains(id))
    })?;
    Some(format!(
        "the server's replica of volume {:?} is {} and cannot move: resolve it first, see `tervol recovery status`",
        volume.name, volume.state
    ))
}

/// Returns why a drain leaves data on `server_id` that may exist nowhere else.
pub(super) fn find_retained_blocker(state: &ClusterState, server_id: ServerId) -> Option<String> {
    let server = state.get_servers().get(&server_id).filter(|server| server.mode == ServerMode::Draining)?;
    let mut configs = server.load.retained_replicas.values().map(|volume_id| &state.get_volumes()[volume_id].config);
    let config = configs.find(|config| {
        config.retained_replicas.iter().any(|replica| replica.server_id == server_id && replica.requires_discard)
    })?;
    Some(format!(
        "the server retains a replica of volume {:?} from before a forced recovery: export it, and then run \
         `tervol volume discard-replicas` or purge the volume",
        config.name
    ))
}

/// Returns why the volume's replica cannot leave a server in `mode`.
pub(super) fn find_move_blocker(view: &VolumeView, mode: ServerMode) -> Option<String> {
    if view.config.has_unresolved_divergence() && !mode.allows_replicas() {
        let remedy = if view.record.is_deleted() { "tervol retention purge" } else { "tervol volume resolve" };
        return Some(format!(
            "the replicas of volume {:?} differ, so none moves until you run `{remedy}`",
            view.config.name
        ));
    }
    // No status shows the health of a deleted volume, so it is named in every mode.
    let is_deleted = view.record.is_deleted();
    let has_online_learner = view.config.learners.iter().any(|learner| view.get_server(&learner.location).is_online());
    let cause = match view.is_primary_online() {
        false => "primary",
        true if view.count_online_voters() < 2 && !has_online_learner => "quorum",
        true => return None,
    };
    if mode.allows_replicas() && !is_deleted {
        return None;
    }
    let (kind, remedy) = match view.describe_election_wait() {
        _ if is_deleted => ("deleted volume", "start its servers, or run `tervol retention purge`".into()),
        _ if view.needs_recovery() => ("volume", format!("run `tervol volume recover {}`", view.config.name)),
        Some(election_wait) => ("volume", election_wait),
        None => ("volume", "start its servers, or run `tervol volume recover` if they are lost".into()),
    };
    Some(format!("the {kind} {:?} has no {cause}, so its replicas cannot move: {remedy}", view.config.name))
}

/// Says what delays the volume's moves, which start only with `REPLICA_COUNT` in-sync replicas.
pub(super) fn describe_move_wait(view: &VolumeView) -> Option<String> {
    if view.is_move_behind_repairs() && view.record.find_moving_member().is_none() {
        return Some(format!("the move of volume {:?} waits for the rebuilds of degraded volumes", view.config.name));
    }
    if let Some(voter) = view.iter_voters().find(|voter| {
        let is_staying = view.get_mode(voter).allows_replicas();
        is_staying && view.get_server(voter).is_online() && (view.is_replaying(voter) || !view.is_verified(voter))
    }) {
        let server = view.state.get_server_name(voter.server_id);
        return Some(format!("volume {:?} discards no replica until {server} has verified its own", view.config.name));
    }
    let is_rebuilding = view.config.learners.iter().any(|learner| learner.session_id.is_some());
    if is_rebuilding || !(2..REPLICA_COUNT).contains(&view.count_in_sync()) {
        return None;
    }
    let offline_location = (view.config.iter_locations())
        .find(|location| !view.get_server(location).is_online() && view.get_mode(location) != ServerMode::Removed)?;
    let server = view.state.get_server_name(offline_location.server_id);
    Some(format!(
        "volume {:?} moves no replica until the offline server {server} returns or is replaced: start it, wait for \
         `replacement_delay`, or run `tervol server remove {server}` if it is lost",
        view.config.name
    ))
}

pub(super) fn has_caught_up(view: &VolumeView, server_id: ServerId) -> bool {
    view.config.members.iter().any(|member| member.location.server_id == server_id && view.is_in_sync(member))
        && !view.servers.get_observation(server_id).unconfirmed_volumes.contains(&view.config.volume_id)
}

/// A volume with a backlog tolerates no further absence.
fn describe_backlog(view: &VolumeView) -> Option<String> {
    let report = view.find_report().filter(|_| !mutation::is_enabled(Mutation::StopServerDuringPin))?;
    let replaying_ids = report.replaying_members.iter().map(|id| (*id, "has yet to replay its missed writes"));
    let mut members = replaying_ids.chain(report.pinned_member.map(|id| (id, "is pinned")));
    let (replica_id, state) = members.next()?;
    let server = view.state.get_server_name(view.record.find_server(replica_id)?);
    Some(format!("the replica of volume {:?} on server {server:?} {state}", view.config.name))
}

/// Returns why the volume's guest could stall if `server_id`, which is in maintenance, stopped now.
pub(super) fn find_stop_blocker(
    view: &VolumeView,
    elected_at: Option<Timestamp>,
    server_id: ServerId,
) -> Option<String> {
    let servers = view.state.get_servers();
    let name = &view.config.name;
    if view.compute_health() == Health::Unavailable {
        return Some(format!("volume {name:?} is unavailable"));
    }
    // Of two servers in maintenance, the earlier one may stop at any time, and the later one waits for it.
    let may_stop = |other_id: ServerId| {
        let other = &servers[&other_id];
        other.mode == ServerMode::Maintenance && other.mode_revision <= servers[&server_id].mode_revision
    };
    if let Some(primary_id) = view.record.find_primary_server().filter(|primary_id| may_stop(*primary_id)) {
        return Some(format!("volume {name:?} has its primary on server {:?}", view.state.get_server_name(primary_id)));
    }
    if let Some(blocker) = describe_backlog(view) {
        return Some(blocker);
    }
    let min_online_duration = view.timeouts.min_online_duration;
    let is_remaining = |member: &&Member| {
        view.is_in_sync(member)
            && !may_stop(member.location.server_id)
            && view.now - view.get_server(&member.location).online_since >= min_online_duration
    };
    let remaining_count = view.config.members.iter().filter(is_remaining).count();
    // The retiring member is about to leave, and a set of four tolerates only one failure at an election.
    if view.record.find_moving_member().is_some() {
        return Some(format!("a replica of volume {name:?} is being moved"));
    }
    if remaining_count < 2 {
        return Some(format!(
            "volume {name:?} would be left with in_sync_count={remaining_count}, expected at least 2"
        ));
    }
    let full_ids: Vec<_> = (view.config.members.iter().filter(is_remaining))
        .filter(|member| view.get_server(&member.location).space.is_replica_full(view.config.volume_id))
        .map(|member| member.location.server_id)
        .collect();
    // A volume that is out of space already loses nothing, and the stop may be needed to add space.
    if remaining_count - full_ids.len() < 2 && !view.is_out_of_space() {
        let server = view.state.get_server_name(full_ids[0]);
        return Some(format!(
            "the writes of volume {name:?} would fail, because its replica on server {server:?} refuses writes: free \
             space there, or drain that server"
        ));
    }
    // A primary reports an unreachable backup only after a failure timeout and a heartbeat.
    let is_primary_new = elected_at.is_some_and(|time| view.now - time < min_online_duration);
    is_primary_new.then(|| format!("the new primary of volume {name:?} has yet to check its links"))
}
