//! Derives a volume's claims in the ledger of space.

use tervol_protocol::{ReplicaSpace, ServerId, VolumeId};

use super::images::Image;
use super::ledger::{Claim, Demand};
use super::servers::ServerTable;
use super::view::VolumeView;
use crate::Command;

/// The servers where a replica of one volume arrives or leaves.
#[derive(Default)]
pub(super) struct VolumeClaims {
    server_ids: Vec<ServerId>,
}

impl VolumeClaims {
    pub fn replace_claims(&mut self, servers: &mut ServerTable, volume_id: VolumeId, claims: Vec<(ServerId, Claim)>) {
        let previous_ids = std::mem::take(&mut self.server_ids);
        for &server_id in previous_ids.iter().filter(|id| claims.iter().all(|(server_id, _)| server_id != *id)) {
            servers.get_account_mut(server_id).set_claim(volume_id, None);
        }
        for (server_id, claim) in claims {
            let is_staying = matches!(claim, Claim::Staying);
            if !is_staying || previous_ids.contains(&server_id) {
                servers.get_account_mut(server_id).set_claim(volume_id, Some(claim));
            }
            self.server_ids.extend((!is_staying).then_some(server_id));
        }
    }
}

/// Returns what a replica of the volume needs on `server_id`.
pub(super) fn compute_demand(view: &VolumeView, server_id: ServerId) -> Demand {
    let replica = view.record.find_replica(server_id).map(|replica_id| view.record.replicas[&replica_id]);
    let image = Image::find_inheritable(view.state, view.servers, view.record);
    let copy_bytes = if image.is_some_and(|image| image.is_shared_on(server_id, view.record)) {
        // Once the learner has inherited the image, the ledger counts it as held.
        let learner = view.servers.get_observation(server_id).space.find_replica(view.config.volume_id);
        view.find_space().map_or(0, |space| space.usage.get_referenced_bytes().saturating_sub(space.image_bytes))
            + learner.map_or(0, |learner| learner.inherited_bytes)
    } else {
        view.find_space().map_or(0, ReplicaSpace::get_copy_bytes)
    };
    let is_catch_up = replica.is_some_and(|replica| replica.joined_revision.is_some());
    Demand {
        copy_bytes,
        is_urgent: is_catch_up || view.count_survivors() < 2,
        can_use_reserve: is_catch_up && view.is_out_of_space(),
        is_purgeable: view.record.is_deleted(),
    }
}

/// Returns the claims of the committed config and of `pending_command`.
pub(super) fn list_claims(view: &VolumeView, pending_command: Option<&Command>) -> Vec<(ServerId, Claim)> {
    let mut target_ids: Vec<_> = view.config.learners.iter().map(|learner| learner.location.server_id).collect();
    let mut retiring_member = view.config.retiring_member;
    match pending_command {
        Some(Command::PlaceLearner { server_id, .. }) => target_ids.push(*server_id),
        Some(Command::StartMove { server_id, replica_id, .. }) => {
            target_ids = vec![*server_id];
            retiring_member = Some(*replica_id);
        }
        _ => {}
    }
    let members = view.config.members.iter().map(|member| {
        let is_leaving = retiring_member == Some(member.location.replica_id);
        (member.location.server_id, if is_leaving { Claim::Leaving } else { Claim::Staying })
    });
    let arrivals =
        target_ids.into_iter().map(|server_id| (server_id, Claim::Arriving(compute_demand(view, server_id))));
    members.chain(arrivals).collect()
}
