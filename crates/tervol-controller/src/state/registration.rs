//! Server restarts, and the loss of votes by old, empty or damaged disks.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BootId, Registration, ReplicaId, Revision, ServerId, VolumeId};

use super::{ElectionCause, ServerRecord, Transaction, VolumeRecord};
use crate::api::{EventKind, ServerMode};

#[derive(Clone, Copy, PartialEq, Eq, derive_more::Display)]
enum DiskState {
    #[display("the disk is current")]
    Current,
    #[display("the disk is older than recorded")]
    RolledBack,
    #[display("the disk was replaced")]
    Replaced,
}

fn classify_disk(recorded: &Registration, observed_wal_position: u64, registration: &Registration) -> DiskState {
    // After a rollback the recorded numbers are lower again, so a copy from the abandoned timeline exceeds them. Only
    // its boot IDs show that it does not descend from the recorded boot.
    let is_forked = || {
        let index = (registration.boot_generation - recorded.boot_generation) as usize;
        registration.recent_boot_ids.get(index).is_some_and(|boot_id| *boot_id != recorded.boot_id)
    };
    if registration.disk_id != recorded.disk_id {
        DiskState::Replaced
    } else if registration.boot_generation <= recorded.boot_generation
        || is_forked()
        || registration.wal_position < recorded.wal_position.max(observed_wal_position)
    {
        DiskState::RolledBack
    } else {
        DiskState::Current
    }
}

impl Transaction<'_> {
    pub(super) fn register_server(
        &mut self,
        registration: &Registration,
        previous_boot_id: Option<BootId>,
        previous_wal_position: u64,
    ) -> Option<()> {
        let server_id = ServerId::from_name(&registration.name);
        let recorded = self.state.servers.get(&server_id).map(|server| &server.registration);
        let recorded_boot_id = recorded.map(|recorded| recorded.boot_id);
        if recorded_boot_id != previous_boot_id || recorded_boot_id == Some(registration.boot_id) {
            return None;
        }
        let disk_state = recorded
            .filter(|_| !mutation::is_enabled(Mutation::SkipOldDiskCheck))
            .map_or(DiskState::Current, |recorded| classify_disk(recorded, previous_wal_position, registration));

        let previous = self.state.servers.remove(&server_id);
        let (load, mode, mode_revision) =
            previous.map(|server| (server.load, server.mode, server.mode_revision)).unwrap_or_default();
        let volume_ids = load.volumes.clone();
        self.state
            .servers
            .insert(server_id, ServerRecord { registration: registration.clone(), load, mode, mode_revision });
        self.allocate_id();
        self.applied.registered_server = Some(server_id);
        let detail = format!("boot_generation={}: {disk_state}", registration.boot_generation);
        self.log_event(EventKind::ServerRegistered, None, Some(server_id), detail);
        for volume_id in volume_ids {
            self.restart_replica(volume_id, server_id, &registration.address, disk_state);
        }
        Some(())
    }

    pub(super) fn set_server_mode(
        &mut self,
        server_id: ServerId,
        previous_mode_revision: Revision,
        mode: ServerMode,
    ) -> Option<()> {
        self.state.servers.get(&server_id).filter(|server| server.mode_revision == previous_mode_revision)?;
        let revision = Revision(self.allocate_id());
        let server = self.state.servers.get_mut(&server_id)?;
        (server.mode, server.mode_revision) = (mode, revision);
        self.log_event(EventKind::ServerModeChanged, None, Some(server_id), format!("mode={mode}"));
        Some(())
    }

    fn restart_replica(
        &mut self,
        volume_id: VolumeId,
        server_id: ServerId,
        address: &str,
        disk_state: DiskState,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        let replica_id = record.find_replica(server_id)?;
        let config = &mut record.config;
        if let Some(learner) = config.learners.iter_mut().find(|learner| learner.location.replica_id == replica_id) {
            if disk_state == DiskState::Replaced {
                return self.remove_learner(record, replica_id, &disk_state.to_string());
            }
            learner.location.address = address.to_owned();
            if learner.session_id.take().is_some() {
                record.increment_config_version();
                self.log_replica_event(EventKind::SessionEnded, &record, replica_id, "the learner restarted".into());
            }
        } else {
            let member = config.members.iter_mut().find(|member| member.location.replica_id == replica_id)?;
            member.location.address = address.to_owned();
            // A volume that never had a primary has no record that a disk could have lost.
            if disk_state != DiskState::Current && !config.is_new {
                record.replicas.get_mut(&replica_id)?.is_disk_replaced |= disk_state == DiskState::Replaced;
                self.remove_vote(&mut record, replica_id, disk_state.to_string());
            }
            if record.is_primary(replica_id) {
                self.advance_epoch(&mut record, ElectionCause::Restarted);
            }
        }
        if record == self.state.volumes[&volume_id] {
            return None;
        }
        self.publish_volume(record)
    }

    pub(super) fn record_wal_positions(&mut self, positions: &[(ServerId, BootId, u64)]) -> Option<()> {
        for (server_id, boot_id, wal_position) in positions {
            if let Some(ServerRecord { registration, .. }) = self.state.servers.get_mut(server_id)
                && registration.boot_id == *boot_id
            {
                registration.wal_position = registration.wal_position.max(*wal_position);
            }
        }
        Some(())
    }

    pub(super) fn surrender_vote(
        &mut self,
        volume_id: VolumeId,
        replica_id: ReplicaId,
        revision: Revision,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id).filter(|record| record.has_vote(replica_id))?;
        // A request from before the replica's last promotion describes content that was rebuilt since.
        if Some(revision) < record.replicas[&replica_id].joined_revision
            || mutation::is_enabled(Mutation::SkipOldDiskCheck)
        {
            return None;
        }
        self.remove_vote(&mut record, replica_id, "the replica is missing, damaged or rolled back".into());
        self.publish_volume(record)
    }

    /// The member stays in the set, so the seal quorum does not shrink.
    fn remove_vote(&mut self, record: &mut VolumeRecord, replica_id: ReplicaId, detail: String) {
        if !record.has_vote(replica_id) {
            return;
        }
        for member in &mut record.config.members {
            member.has_vote &= member.location.replica_id != replica_id;
        }
        record.increment_config_version();
        self.log_replica_event(EventKind::VoteLost, record, replica_id, detail);
        if record.is_primary(replica_id) {
            self.advance_epoch(record, ElectionCause::VoteLost);
        }
    }
}
