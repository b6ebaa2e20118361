//! Server restarts, the loss of votes by old, empty or damaged disks, and the return of absent disks.

use std::collections::BTreeSet;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BootId, DiskId, Registration, ReplicaId, Revision, ServerId, VolumeId, WalPositions};

use super::record::{AbsentDisk, PartialWalRevision};
use super::{ElectionCause, ServerRecord, Transaction, VolumeRecord};
use tervol_api::{EventKind, ServerMode};

#[derive(Clone, Copy, PartialEq, Eq, derive_more::Display)]
enum DiskState {
    #[display("the disk is current")]
    Current,
    #[display("the disk is older than recorded")]
    RolledBack,
    #[display("the disk was replaced")]
    Replaced,
    #[display("an absent disk has returned unchanged")]
    Returned,
}

/// How the disk of a registration relates to that of the previous one.
#[derive(Clone, Copy)]
struct DiskChange {
    state: DiskState,
    /// The previous disk, if it is another one and is to be remembered.
    absent_disk_id: Option<DiskId>,
}

impl DiskState {
    fn is_other_disk(self) -> bool {
        matches!(self, Self::Replaced | Self::Returned)
    }
}

/// Returns whether the disk of `registration` is current and was not opened since the `recorded` boot.
pub(crate) fn is_next_boot(
    recorded: &Registration,
    observed_wal_positions: &WalPositions,
    registration: &Registration,
) -> bool {
    classify_disk(recorded, observed_wal_positions, registration) == DiskState::Current
        && registration.boot_generation - recorded.boot_generation == 1
}

/// Returns whether the disk of `registration` is that of the `recorded` boot, without a sign of a rollback.
pub(crate) fn is_disk_current(recorded: &Registration, registration: &Registration) -> bool {
    classify_disk(recorded, &WalPositions::default(), registration) == DiskState::Current
}

/// Yields the boot generation and the recent boot IDs of each shard.
fn iter_shard_boots(registration: &Registration) -> impl Iterator<Item = (u64, &[BootId])> {
    let further_boots = registration.shards.further_boots.iter();
    std::iter::once((registration.boot_generation, registration.recent_boot_ids.as_slice()))
        .chain(further_boots.map(|boots| (boots.boot_generation, boots.recent_boot_ids.as_slice())))
}

/// Returns whether each shard of the `recorded` boot still exists and descends from it.
fn descends_from_boot(recorded: &Registration, registration: &Registration) -> bool {
    let mut shards = iter_shard_boots(registration);
    iter_shard_boots(recorded).all(|(recorded_generation, _)| {
        // After a rollback the recorded numbers are lower again, so a copy from the abandoned timeline exceeds them. Only
        // its boot IDs show that it does not descend from the recorded boot.
        shards.next().is_some_and(|(generation, boot_ids)| {
            let index = generation.saturating_sub(recorded_generation) as usize;
            index > 0 && boot_ids.get(index).is_none_or(|boot_id| *boot_id == recorded.boot_id)
        })
    })
}

fn classify_disk(
    recorded: &Registration,
    observed_wal_positions: &WalPositions,
    registration: &Registration,
) -> DiskState {
    if registration.disk_id != recorded.disk_id {
        DiskState::Replaced
    } else if !descends_from_boot(recorded, registration)
        || registration.wal_positions.is_behind(&recorded.wal_positions)
        || registration.wal_positions.is_behind(observed_wal_positions)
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
        previous_wal_positions: &WalPositions,
    ) -> Option<()> {
        let server_id = ServerId::from_name(&registration.name);
        let recorded = self.state.servers.get(&server_id).map(|server| &server.registration);
        let recorded_boot_id = recorded.map(|recorded| recorded.boot_id);
        if recorded_boot_id != previous_boot_id || recorded_boot_id == Some(registration.boot_id) {
            return None;
        }
        // A replica may have been placed since the leader's check.
        self.state.find_placement_refusal(registration).is_none().then_some(())?;
        let mut disk_state = recorded
            .filter(|_| !mutation::is_enabled(Mutation::SkipOldDiskCheck))
            .map_or(DiskState::Current, |recorded| classify_disk(recorded, previous_wal_positions, registration));

        let server = self.state.servers.entry(server_id).or_insert_with(|| ServerRecord::new(registration.clone()));
        let mut previous = std::mem::replace(&mut server.registration, registration.clone());
        server.is_name_contested = server.previous_boot_id == Some(registration.boot_id);
        server.previous_boot_id = previous_boot_id;
        server.was_boot_removed = false;
        if previous.kernel_boot_id != registration.kernel_boot_id {
            server.previous_kernel_boot_id = registration.kernel_boot_id.and(previous.kernel_boot_id);
        }
        // A disk gets one comparison. Once an older copy of it has run, its WAL position proves nothing.
        for absent in server.absent_disks.extract_if(.., |absent| absent.disk_id == registration.disk_id) {
            if classify_disk(&absent, &WalPositions::default(), registration) == DiskState::Current {
                disk_state = DiskState::Returned;
            }
        }
        if disk_state != DiskState::Current {
            (server.wal_revision, server.partial_wal_revision) = (None, None);
        }
        let absent_disk_id = disk_state.is_other_disk().then_some(previous.disk_id);
        if absent_disk_id.is_some() {
            previous.wal_positions.advance_to(previous_wal_positions);
            server.absent_disks.push(previous);
        }
        let volume_ids = server.load.volumes.clone();
        self.allocate_id();
        if disk_state != DiskState::Current {
            self.state.reconstruction.forget_inventory(server_id);
        }
        self.applied.registered_server = Some(server_id);
        let detail = format!("boot_generation={}: {disk_state}", registration.boot_generation);
        self.log_event(EventKind::ServerRegistered, None, Some(server_id), detail);
        for volume_id in volume_ids {
            self.restart_replica(volume_id, server_id, registration, DiskChange { state: disk_state, absent_disk_id });
        }
        self.remove_unused_absent_disks(server_id)
    }

    fn remove_unused_absent_disks(&mut self, server_id: ServerId) -> Option<()> {
        let ServerRecord { absent_disks, load, .. } = self.state.servers.get_mut(&server_id)?;
        let find_absent_disk = |volume_id| {
            let record: &VolumeRecord = &self.state.volumes[volume_id];
            record.replicas[&record.find_replica(server_id)?].absent_disk
        };
        absent_disks
            .retain(|disk| load.volumes.iter().filter_map(find_absent_disk).any(|used| used.disk_id == disk.disk_id));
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
        server.was_boot_removed |= mode == ServerMode::Removed;
        server.mode = mode;
        server.mode_revision = revision;
        self.log_event(EventKind::ServerModeChanged, None, Some(server_id), format!("mode={mode}"));
        Some(())
    }

    fn restart_replica(
        &mut self,
        volume_id: VolumeId,
        server_id: ServerId,
        registration: &Registration,
        change: DiskChange,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        let replica_id = record.find_replica(server_id)?;
        let address = &registration.address;
        let disk_state = track_absent_disk(&mut record, replica_id, registration.disk_id, change)?;
        let config = &mut record.config;
        if let Some(learner) = config.learners.iter_mut().find(|learner| learner.location.replica_id == replica_id) {
            if disk_state == DiskState::Replaced && record.replicas[&replica_id].absent_disk.is_none() {
                return self.remove_learner(record, replica_id, &disk_state.to_string());
            }
            learner.location.address = address.to_owned();
            learner.is_disk_current &= disk_state == DiskState::Current;
            let session_id = learner.session_id.take();
            // Only a read shows what has happened to the disk while no process had it open.
            let needs_session = disk_state != DiskState::Current || self.state.has_corrected_transitions();
            if needs_session && std::mem::take(&mut learner.can_rejoin) {
                record.increment_config_version();
            }
            if session_id.is_some() {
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

    pub(super) fn record_wal_positions(
        &mut self,
        positions: &[(ServerId, BootId, WalPositions, Option<Revision>)],
    ) -> Option<()> {
        for (server_id, boot_id, wal_positions, revision) in positions {
            if let Some(ServerRecord { registration, wal_revision, partial_wal_revision, .. }) =
                self.state.servers.get_mut(server_id)
                && registration.boot_id == *boot_id
            {
                registration.wal_positions.advance_to(wal_positions);
                *wal_revision = (*wal_revision).max(*revision);
                partial_wal_revision.take_if(|partial| Some(partial.revision) <= *wal_revision);
            }
        }
        Some(())
    }

    pub(super) fn record_partial_wal_revisions(
        &mut self,
        revisions: &[(ServerId, BootId, Revision, BTreeSet<VolumeId>)],
    ) -> Option<()> {
        for (server_id, boot_id, revision, unconfirmed_ids) in revisions {
            if let Some(server) = self.state.servers.get_mut(server_id)
                && server.registration.boot_id == *boot_id
                && server.is_wal_revision_new(*revision, unconfirmed_ids)
            {
                let exceptions = unconfirmed_ids.iter().map(|id| (*id, server.find_wal_revision(*id))).collect();
                server.partial_wal_revision = Some(PartialWalRevision { revision: *revision, exceptions });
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
    pub(super) fn remove_vote(&mut self, record: &mut VolumeRecord, replica_id: ReplicaId, detail: String) {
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

/// Remembers the disk that held the replica, or undoes its replacement. Returns what `change` means for this replica.
///
/// A member without a vote counts in no quorum, and is dropped when it is evicted. So if it is still a member when its
/// unchanged disk returns, the volume is in a state that it could also have reached while the server was offline.
fn track_absent_disk(
    record: &mut VolumeRecord,
    replica_id: ReplicaId,
    disk_id: DiskId,
    change: DiskChange,
) -> Option<DiskState> {
    if !change.state.is_other_disk() {
        return Some(change.state);
    }
    let had_vote = record.has_vote(replica_id);
    let is_member = record.config.find_member(replica_id).is_some();
    let replica = record.replicas.get_mut(&replica_id)?;
    let returned_disk = replica.absent_disk.take_if(|absent| absent.disk_id == disk_id);
    if let Some(returned_disk) = returned_disk.filter(|_| change.state == DiskState::Returned) {
        replica.is_disk_replaced = false;
        for member in record.config.members.iter_mut().filter(|member| member.location.replica_id == replica_id) {
            member.has_vote = returned_disk.had_vote;
        }
        record.increment_config_version();
        return Some(DiskState::Current);
    }
    // A former member stays a learner, because a forced recovery may need its data.
    let has_data = !record.config.is_new && (is_member || replica.joined_revision.is_some());
    if let Some(disk_id) = change.absent_disk_id.filter(|_| has_data && !replica.is_disk_replaced) {
        replica.is_disk_replaced = true;
        replica.absent_disk = Some(AbsentDisk { disk_id, had_vote });
    }
    Some(DiskState::Replaced)
}
