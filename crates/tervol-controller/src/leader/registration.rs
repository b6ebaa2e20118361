//! Admits a new boot of a server.

use tervol_protocol::{BootId, ClusterVersion, ControlCommand, NodeId, Registration, ServerId, Timestamp};

use super::Leader;
use super::view::ClusterView;
use crate::state::is_next_boot;
use crate::{ClusterState, Command};
use tervol_api::ServerMode;

impl Leader {
    pub(super) fn send_challenge(&mut self, state: &ClusterState, server_id: ServerId, boot_id: BootId) {
        let nonce = match self.servers.challenges.get(&server_id) {
            Some(&(challenged_boot_id, nonce)) if challenged_boot_id == boot_id => nonce,
            _ => self.ids.allocate_id(),
        };
        self.servers.challenges.insert(server_id, (boot_id, nonce));
        let cluster_id = state.get_cluster_id();
        self.outbox
            .send(NodeId::Server(server_id), ControlCommand::RegistrationRequired { cluster_id, boot_id, nonce });
    }

    pub(super) fn handle_registration(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        server_id: ServerId,
        mut registration: Registration,
    ) {
        if ServerId::from_name(&registration.name) != server_id {
            return;
        }
        let previous_boot_id = state.get_servers().get(&server_id).map(|server| server.registration.boot_id);
        if previous_boot_id == Some(registration.boot_id) {
            self.resend_assignments(now, state, server_id);
        } else if self.servers.challenges.get(&server_id) == Some(&(registration.boot_id, registration.nonce)) {
            self.gate.record_registration(state, server_id, &registration);
            if let Some(holder) = find_name_holder(self.observe_cluster(now, state), server_id, &registration) {
                let boot_id = registration.boot_id;
                let address = holder.address.clone();
                let host = holder.host.clone();
                let is_same_disk = holder.disk_id == registration.disk_id;
                // A moved disk looks like a copy. It repeats its registration until the holder is heard or long absent.
                let is_holder_known = state.get_servers()[&server_id].is_name_contested
                    || self.servers.get_observation(server_id).was_heard_since(Timestamp::default());
                if is_same_disk && !is_holder_known {
                    return;
                }
                return self.outbox.send(
                    NodeId::Server(server_id),
                    ControlCommand::NameInUse { boot_id, is_same_disk, address, host },
                );
            }
            if let Some(reason) = state.find_placement_refusal(&registration) {
                let refusal = ControlCommand::PlacementRefused { boot_id: registration.boot_id, reason };
                return self.outbox.send(NodeId::Server(server_id), refusal);
            }
            let previous_wal_positions =
                self.servers.find_observation(server_id).map(|server| server.wal_positions.clone()).unwrap_or_default();
            registration.kernel_boot_id.take_if(|_| state.get_cluster_version() < ClusterVersion::V8);
            self.outbox.propose(Command::Register {
                registration: Box::new(registration),
                previous_boot_id,
                previous_wal_positions,
            });
        }
    }
}

/// Returns the recorded boot if `registration` is probably a second process with its credentials, or with a copy of its
/// directory. Accepting that as a replaced or restored disk would take the votes of intact replicas, and then delete them.
fn find_name_holder<'a>(
    cluster: ClusterView<'a>,
    server_id: ServerId,
    registration: &Registration,
) -> Option<&'a Registration> {
    let server = cluster.state.get_servers().get(&server_id)?;
    let recorded = &server.registration;
    let observation = cluster.servers.get_observation(server_id);
    let is_absent_for = |delay| observation.lost_since.is_some_and(|since| cluster.now - since >= delay);
    let min_absence = cluster.timeouts.min_absence;
    let is_accepted = if server.is_name_contested && !is_absent_for(min_absence) {
        false
    } else if (&recorded.address, &recorded.host) == (&registration.address, &registration.host) {
        // This looks like a restart. If it is none, the displaced process registers again, which contests the name.
        true
    } else if recorded.disk_id == registration.disk_id {
        is_next_boot(recorded, &observation.wal_positions, registration) || is_absent_for(min_absence)
    } else {
        server.mode == ServerMode::Removed
            || server.was_boot_removed && !observation.is_online()
            || server.load.volumes.is_empty()
            || is_absent_for(min_absence.max(cluster.timeouts.replacement_delay))
    };
    (!is_accepted).then_some(recorded)
}
