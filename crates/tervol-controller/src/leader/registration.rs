//! Admits a new boot of a server.

use tervol_protocol::{BootId, ControlCommand, NodeId, Registration, ServerId, Timestamp};

use super::Leader;
use crate::api::ServerMode;
use crate::{ClusterState, Command};

/// Two processes with one name reset each other's connection, so the first one looks lost for moments.
const MIN_ABSENCE_TIMEOUTS: u32 = 10;

impl Leader {
    pub(super) fn send_challenge(&mut self, state: &ClusterState, server_id: ServerId, boot_id: BootId) {
        let nonce = match self.servers.challenges.get(&server_id) {
            Some(&(challenged_boot_id, nonce)) if challenged_boot_id == boot_id => nonce,
            _ => self.allocate_unique_id(),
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
        registration: Registration,
    ) {
        if ServerId::from_name(&registration.name) != server_id {
            return;
        }
        let previous_boot_id = state.get_servers().get(&server_id).map(|server| server.registration.boot_id);
        if previous_boot_id == Some(registration.boot_id) {
            self.resend_assignments(now, state, server_id);
        } else if self.servers.challenges.get(&server_id) == Some(&(registration.boot_id, registration.nonce)) {
            if let Some(holder) = self.find_name_holder(now, state, server_id, &registration) {
                let (boot_id, address, host) = (registration.boot_id, holder.address.clone(), holder.host.clone());
                return self
                    .outbox
                    .send(NodeId::Server(server_id), ControlCommand::NameInUse { boot_id, address, host });
            }
            let previous_wal_position =
                self.servers.find_observation(server_id).map_or(0, |server| server.wal_position);
            self.outbox.propose(Command::Register { registration, previous_boot_id, previous_wal_position });
        }
    }

    /// Returns the recorded boot if `registration` is probably a second process that was given its credentials.
    /// Accepting that as a replaced disk would take the votes of intact replicas, and then delete them.
    fn find_name_holder<'a>(
        &self,
        now: Timestamp,
        state: &'a ClusterState,
        server_id: ServerId,
        registration: &Registration,
    ) -> Option<&'a Registration> {
        let server = state.get_servers().get(&server_id)?;
        let recorded = &server.registration;
        let is_other_process = recorded.disk_id != registration.disk_id
            && (&recorded.address, &recorded.host) != (&registration.address, &registration.host);
        let delay = self.options.replacement_delay.max(self.options.failure_timeout * MIN_ABSENCE_TIMEOUTS);
        let is_replaceable = server.mode == ServerMode::Removed
            || server.load.volumes.is_empty()
            || self.servers.get_observation(server_id).lost_since.is_some_and(|since| now - since >= delay);
        (is_other_process && !is_replaceable).then_some(recorded)
    }
}
