//! Spreads an image ahead of its clones, and moves the clones that have crowded a server nevertheless.

use std::cmp::Reverse;

use tervol_api::SpaceLevel;
use tervol_protocol::{REPLICA_COUNT, ReplicaLocation, ServerId, Timestamp};

use super::claims::compute_demand;
use super::failure_domains::count_domain_peers;
use super::images::{Image, ImagePenalty};
use super::placement::{PlacementRequest, check_server, choose_server};
use super::servers::Resource;
use super::view::VolumeView;

/// Counts the replicas that are placed on the server, but not committed yet.
pub(super) fn count_pending_replicas(view: &VolumeView, server_id: ServerId) -> usize {
    view.servers.get_observation(server_id).get_reserved_count(Resource::Replica) as usize
}

/// Returns a member of the clone and the server to which it should move.
pub(super) fn choose_spreading_move<'a>(view: &VolumeView<'a>) -> Option<(&'a ReplicaLocation, ServerId)> {
    let is_movable =
        view.record.is_settled() && view.iter_voters().all(|voter| view.get_mode(voter).allows_primaries());
    let image = Image::find_inheritable(view.state, view.servers, view.record).filter(|_| is_movable)?;
    choose_move_to_new_server(view, image).or_else(|| {
        let member = image.find_crowded_member(view.record)?;
        // While clones are created or wait for a copy, they fill the emptier servers without a move.
        if let Some(cloning_deadline) = image.find_last_cloning_time().map(|time| time + view.timeouts.first_election) {
            let is_awaited =
                |start_time| start_time < cloning_deadline && view.now - start_time < view.timeouts.image_spread;
            if view.now < cloning_deadline || image.find_copy_start_time().is_some_and(is_awaited) {
                view.has_passed(view.now + view.timeouts.retry_interval);
                return None;
            }
        }
        let occupied_servers: Vec<_> = view.config.iter_locations().map(|location| location.server_id).collect();
        let server_id = choose_target(view, image, Some(member), &occupied_servers)?;
        image
            .is_move_useful(view.record, member, server_id, count_pending_replicas(view, server_id))
            .then_some((member, server_id))
    })
}

fn choose_move_to_new_server<'a>(view: &VolumeView<'a>, image: Image) -> Option<(&'a ReplicaLocation, ServerId)> {
    let is_due = view.now - image.find_last_cloning_time()? < view.timeouts.image_spread
        && image.needs_more_servers(0)
        && image.find_spreading_clone() == Some(view.config.volume_id);
    let image_servers = is_due.then(|| image.list_servers())?;
    if image.has_pending_move() {
        view.has_passed(view.now + view.timeouts.image_poll_interval);
        return None;
    }
    // A server's last member would take the image away with it.
    let mut members: Vec<_> = view.iter_voters().filter(|member| image.count_members(member.server_id) > 1).collect();
    members.sort_by_key(|member| {
        (view.record.is_primary(member.replica_id), Reverse(image.count_members(member.server_id)))
    });
    members.into_iter().find_map(|member| Some((member, choose_target(view, image, Some(member), &image_servers)?)))
}

/// Returns a server outside `occupied_servers` that is as suitable as that of `replaced_member`.
fn choose_target(
    view: &VolumeView,
    image: Image,
    replaced_member: Option<&ReplicaLocation>,
    occupied_servers: &[ServerId],
) -> Option<ServerId> {
    let retained_members = view.iter_voters().filter(|voter| replaced_member.is_some_and(|member| member != *voter));
    let retained_servers: Vec<_> = retained_members.map(|member| member.server_id).collect();
    let request = PlacementRequest {
        compute_demand: &|server_id| compute_demand(view, server_id),
        image: Some(image),
        retained_servers: &retained_servers,
        ..PlacementRequest::for_new_volume(
            &view.config.pool,
            view.config.size_bytes,
            occupied_servers,
            view.config.revision.0,
        )
    };
    let server_id = choose_server(view.state, view.servers, &request).ok()?;
    let penalties = check_server(view.state, view.servers, &request, server_id).ok()?;
    let current_peers =
        replaced_member.map(|member| count_domain_peers(view.state, &retained_servers, member.server_id));
    (penalties.space_level == SpaceLevel::Normal
        && !penalties.is_flagged
        && penalties.get_domain_peers() <= current_peers.unwrap_or_default())
    .then_some(server_id)
}

/// Returns whether a clone of `source` should wait for further servers, instead of starting on `server_ids`. Moving it
/// later would read the whole image for each replica.
pub(super) fn is_spreading_awaited(
    source: &VolumeView,
    image: Image,
    server_ids: &[ServerId],
    request_time: Timestamp,
) -> bool {
    let count_pending = |server_id: &ServerId| count_pending_replicas(source, *server_id);
    let is_crowded = |id: &ServerId| image.compute_penalty(*id, count_pending(id)) > ImagePenalty::NeedsCopy;
    if !server_ids.iter().any(is_crowded) || source.now - request_time >= source.timeouts.image_spread {
        return false;
    }
    if let Some(start_time) = image.find_copy_start_time() {
        return source.now - start_time < source.timeouts.image_spread;
    }
    // A round of copies starts once an earlier clone has a primary.
    let image_servers = image.list_servers();
    let pending_count = image_servers.iter().map(count_pending).sum::<usize>() / REPLICA_COUNT;
    let is_recent = |time: Timestamp| source.now - time < source.timeouts.first_election;
    (pending_count > 0 || image.find_last_cloning_time().is_some_and(is_recent))
        && image.needs_more_servers(pending_count)
        && choose_target(source, image, None, &image_servers).is_some()
}
