//! Turns the reported replicas of one volume into a config.
//!
//! The former in-sync set may be unknown, so no quorum of it can be formed. But a saved write is on two replicas, and a log
//! with a higher position contains every committed record of one with a lower position. So the highest sealed log has
//! every saved write unless both of its holders are absent. Only replicas with exactly that log become members.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tervol_protocol::{
    Epoch, ForcedRecovery, InventoryEntry, Learner, Member, Position, REPLICA_COUNT, ReplicaId, Revision, Sharing,
    SnapshotId, SnapshotRef, TimelinePosition, VolumeConfig, VolumeId, VolumeName,
};

use super::history::History;
use super::names::NameClaims;
use super::{Reconstruction, ReportedReplica, ResolvedVolume};
use crate::state::late_retry::RollbackHistory;
use crate::state::{ClusterState, SnapshotRecord, Transaction, VolumeRecord};
use tervol_api::EventKind;

/// All that is known about a volume from before the recovery.
pub(super) struct Evidence<'a> {
    volume_id: VolumeId,
    /// The best first: a replica of `history` that can vote, with the highest position.
    pub replicas: Vec<&'a ReportedReplica>,
    /// `None` if only the operator can choose one.
    pub history: Option<History>,
    pub surviving_record: Option<&'a VolumeRecord>,
    pub reconstruction: &'a Reconstruction,
}

impl<'a> Evidence<'a> {
    pub fn is_in_history(&self, entry: &InventoryEntry) -> bool {
        self.history.as_ref().is_some_and(|history| history.replica_ids.contains(&entry.replica_id))
    }

    fn sort_replicas(mut self) -> Self {
        let mut replicas = std::mem::take(&mut self.replicas);
        replicas.sort_by_key(|ReportedReplica { entry, .. }| {
            Reverse((self.is_in_history(entry), entry.can_vote, entry.last_position))
        });
        Self { replicas, ..self }
    }

    /// If there may be several histories, keeps only that of `replica_id`.
    fn choose_history(mut self, replica_id: Option<ReplicaId>) -> Option<Self> {
        if self.history.is_some() {
            return Some(self);
        }
        let entries = self.replicas.iter().map(|replica| &replica.entry);
        let timeline_id = entries.clone().find(|entry| Some(entry.replica_id) == replica_id)?.timeline_id;
        let position =
            entries.filter(|entry| entry.timeline_id == timeline_id).map(InventoryEntry::get_config_position).max()?;
        let history = self.reconstruction.collect_history(&self.replicas, position);
        self.replicas.retain(|replica| history.replica_ids.contains(&replica.entry.replica_id));
        Some(Self { history: Some(history), ..self }.sort_replicas())
    }

    /// Returns each name that the volume may have had last, and when. A rename writes no log record, so the best replica
    /// may have missed it.
    pub fn collect_names(&self) -> BTreeSet<(&'a VolumeName, TimelinePosition)> {
        let follows_replicas = |config: &&VolumeConfig| {
            let mut positions = self.replicas.iter().map(|replica| replica.entry.get_config_position());
            positions.all(|position| self.reconstruction.is_ancestor(position, config.get_timeline_position()))
        };
        if let Some(config) = self.find_current_config().filter(follows_replicas) {
            return [(&config.name, config.get_timeline_position())].into();
        }
        let entries = self.reconstruction.iter_latest_entries(&self.replicas);
        let surviving_config = self.surviving_record.map(|record| &record.config).filter(|_| self.replicas.is_empty());
        (entries.map(|entry| (&entry.volume_name, entry.get_config_position())))
            .chain(surviving_config.map(|config| (&config.name, config.get_timeline_position())))
            .collect()
    }

    pub fn find_name(&self) -> Option<&'a VolumeName> {
        self.collect_names().first().map(|(name, _)| *name)
    }

    /// Returns whether the surviving controller has purged the volume, or belongs to another history.
    fn is_denied_by_survivor(&self) -> bool {
        self.surviving_record.is_none() && self.volume_id.get_revision() < self.reconstruction.surviving_revision
    }

    pub fn is_purged(&self) -> bool {
        let mut positions = self.replicas.iter().map(|replica| replica.entry.get_config_position());
        self.is_denied_by_survivor()
            && positions.all(|position| {
                // A survivor of a later generation may never have heard of the volume.
                self.reconstruction.is_known_to_survivor(position)
                    && position.revision.get_generation() == self.reconstruction.surviving_revision.get_generation()
            })
    }

    /// Returns false if no replica is reported, and at most one member's server has yet to report.
    pub fn may_have_replicas(&self, state: &ClusterState) -> bool {
        let members = self.surviving_record.into_iter().flat_map(|record| &record.config.members);
        !self.replicas.is_empty()
            || members.filter(|member| state.is_inventory_required(member.location.server_id)).count() >= 2
    }

    /// The surviving record decides only if all headers are of server format 1, or if it has an end that they have missed.
    /// `trusts_later_end` requires that the replicas have every saved write of the import.
    fn has_unfinished_import(&self, history: &History, trusts_later_end: bool) -> bool {
        let has_later_end = |record: &VolumeRecord| {
            record.import_token.is_none()
                && self.reconstruction.is_ancestor(history.config_position, record.config.get_timeline_position())
        };
        if trusts_later_end && self.surviving_record.is_some_and(has_later_end) {
            return false;
        }
        let mut entries = self.replicas.iter().map(|replica| &replica.entry);
        let newest = entries.clone().find(|entry| entry.get_config_position() == history.config_position);
        let header_mark = newest.map(|entry| (entry.config_revision, entry.has_unfinished_import));
        let read_mark = |record: &VolumeRecord| (record.config.revision, record.import_token.is_some());
        let mark = header_mark.filter(|(revision, _)| revision.0 > 0).or(self.surviving_record.map(read_mark));
        // A later attachment may be that of a guest, whose writes the rollback of an import would discard.
        matches!(mark, Some((revision, true)) if entries.all(|entry| entry.attachment_generation.0 <= revision.0))
    }

    pub fn iter_reported_configs(&self) -> impl Iterator<Item = &'a VolumeConfig> {
        let entries = self.replicas.iter().map(|replica| &replica.entry).filter(|entry| self.is_in_history(entry));
        entries.filter_map(|entry| entry.config.as_deref())
    }

    pub fn is_earlier_config(&self, earlier: &VolumeConfig, later: &VolumeConfig) -> bool {
        self.reconstruction.is_ancestor(earlier.get_timeline_position(), later.get_timeline_position())
    }

    /// Takes the surviving config only if it is proved to follow the reported ones.
    pub fn find_newest_config(&self) -> Option<&'a VolumeConfig> {
        let reported = self.iter_reported_configs().max_by_key(|config| config.revision);
        let surviving = self.surviving_record.map(|record| &record.config);
        surviving
            .filter(|surviving| reported.is_none_or(|reported| self.is_earlier_config(reported, surviving)))
            .or(reported)
    }

    pub fn count_elections(&self) -> u64 {
        self.replicas.iter().map(|replica| replica.entry.sealed_epoch.get_election_count()).max().unwrap_or(0)
    }

    /// Returns the best replica and those that can catch up with it, at most one per server. A replica that a forced
    /// recovery has dropped holds other records at the same LSNs, but it has sealed no later epoch.
    fn list_related_replicas(&self) -> Vec<&'a ReportedReplica> {
        let Some(position) = self.replicas.first().map(|best| best.entry.last_position) else { return Vec::new() };
        let mut related = Vec::<&ReportedReplica>::new();
        for &replica in &self.replicas {
            let is_related = replica.entry.sealed_epoch.get_election_count() >= position.epoch.get_election_count()
                && replica.entry.applied <= position
                && related.iter().all(|other| other.server_id != replica.server_id);
            related.extend((is_related || related.is_empty()).then_some(replica));
        }
        related
    }

    /// Counts the members of `config` that may have saved writes which no inventory shows. A server also reports if it has
    /// started without its disk, so a member that it lacks counts, unless a full set of replicas shows its replacement.
    fn count_absent_members(&self, state: &ClusterState, config: &VolumeConfig) -> usize {
        let is_member_or_later = |replica: &&ReportedReplica| {
            let replica_id = replica.entry.replica_id;
            let is_member = config.members.iter().any(|member| member.location.replica_id == replica_id);
            replica.entry.can_vote && (is_member || replica_id.0 > config.revision.0)
        };
        let has_full_set = self.list_related_replicas().into_iter().filter(is_member_or_later).count() >= REPLICA_COUNT;
        let is_absent = |member: &&Member| {
            let mut entries = self.replicas.iter().map(|replica| &replica.entry);
            let is_reported = entries.any(|entry| entry.replica_id == member.location.replica_id && entry.can_vote);
            state.is_inventory_required(member.location.server_id) || !is_reported && !has_full_set
        };
        config.members.iter().filter(is_absent).count()
    }

    /// Returns false if anything suggests that the best replica lacks a saved write, or that the volume was purged.
    fn is_confirmed(&self, state: &ClusterState) -> bool {
        let Some(best) = self.replicas.first() else { return false };
        let voter_count = self.list_related_replicas().iter().filter(|replica| replica.entry.can_vote).count();
        let stored = self.find_stored_membership();
        let config = self.find_newest_config().filter(|config| {
            config.epoch >= best.entry.last_position.epoch
                && stored.is_none_or(|(stored_revision, _)| config.revision >= stored_revision)
        });
        let absent_member_count = config.map_or(0, |config| self.count_absent_members(state, config));
        voter_count >= 2
            && absent_member_count < 2
            && self.history.is_some()
            && stored.map_or(config.is_some(), |(_, membership)| self.has_saved_writes(state, membership))
            && !self.is_denied_by_survivor()
            && self.replicas.iter().all(|replica| replica.entry.applied <= best.entry.last_position)
    }

    /// Returns the forced recovery that `config` must continue: its sole member is the survivor, and has logged nothing since.
    fn find_pending_recovery(&self, config: &VolumeConfig) -> Option<ForcedRecovery> {
        let (previous, best) = (self.find_newest_config()?, &self.replicas.first()?.entry);
        let recovery = previous.recovery.as_ref().filter(|recovery| recovery.position == best.last_position)?;
        let is_survivor = previous.find_member(best.replica_id).is_some_and(|member| member.has_vote);
        (is_survivor && config.members.len() == 1).then(|| ForcedRecovery { epoch: config.epoch, ..recovery.clone() })
    }

    /// Returns whether no replica has applied a later config than `config`.
    pub fn is_latest_config(&self, config: &VolumeConfig) -> bool {
        self.replicas.iter().all(|replica| replica.entry.config_revision <= config.revision)
    }

    /// Returns the newest config, unless a replica has applied a later one.
    pub fn find_latest_config(&self) -> Option<&'a VolumeConfig> {
        self.find_newest_config().filter(|config| self.is_latest_config(config))
    }

    /// Returns the snapshots that the best replica has not committed, unless the surviving controller proves them saved.
    /// A primary that no inventory shows may have taken them again.
    fn list_doubtful_snapshots(&self) -> BTreeSet<SnapshotId> {
        let Some(ReportedReplica { entry, .. }) = self.replicas.first() else { return BTreeSet::new() };
        let mut snapshot_ids = BTreeSet::from_iter(entry.uncommitted_snapshot_ids.iter().copied());
        if let Some(record) = self.surviving_record {
            record.registry.snapshots.iter().for_each(|snapshot| _ = snapshot_ids.remove(&snapshot.id));
            let is_uncommitted = |snapshot: &&SnapshotRecord| {
                snapshot.lsn > entry.applied.lsn || entry.uncommitted_snapshot_ids.contains(&snapshot.id)
            };
            let snapshots = record.iter_replaceable_snapshots(entry.last_position).filter(is_uncommitted);
            snapshot_ids.extend(snapshots.map(|snapshot| snapshot.id));
        }
        snapshot_ids
    }

    fn list_configured_ids(&self) -> Option<Vec<ReplicaId>> {
        let config = self.find_latest_config()?;
        let retained_ids = config.retained_replicas.iter().map(|replica| replica.replica_id);
        Some(config.iter_locations().map(|location| location.replica_id).chain(retained_ids).collect())
    }

    /// Each replica was placed in the pool that the volume had at the revision of its ID. So the newest one decides, unless
    /// a later config has survived.
    fn find_pool<'s>(&'s self, state: &'s ClusterState) -> Option<&'s tervol_protocol::PoolName> {
        let replica = self.list_related_replicas().into_iter().max_by_key(|replica| replica.entry.replica_id)?;
        let config = self.find_newest_config().filter(|config| config.revision.0 >= replica.entry.replica_id.0);
        Some(config.map_or_else(|| state.get_server_pool(replica.server_id), |config| &config.pool))
    }

    /// Returns a config for the first election. Pending operations are dropped: each is in the log, or never happens.
    fn build_config(&self, state: &ClusterState, is_confirmed: bool) -> Option<VolumeConfig> {
        let best = &self.replicas.first()?.entry;
        let mut config =
            VolumeConfig::new(state.get_cluster_id(), best.volume_id, String::new(), best.size_bytes, Vec::new());
        config.name = self.find_name()?.clone();
        config.is_new = false;
        config.lineage_id = best.lineage_id;
        config.epoch = Epoch(self.count_elections() + 1).with_generation(state.revision.get_generation());
        for ReportedReplica { server_id, entry } in self.list_related_replicas() {
            let location = state.locate_replica(*server_id, entry.replica_id);
            let is_equal = entry.can_vote && self.is_in_history(entry) && entry.last_position == best.last_position;
            if config.members.is_empty() || is_equal && config.members.len() < config.get_max_member_count() {
                config.members.push(Member { location, has_vote: entry.can_vote });
            } else {
                config.learners.push(Learner::new(location));
            }
        }
        if let Some(previous) = self.find_newest_config() {
            let VolumeConfig {
                limits,
                held_regions,
                is_multi_writer,
                has_rebuild_priority,
                creation_unix_milliseconds,
                labels,
                origin,
                ancestor_ids,
                sharing,
                has_failed_proof,
                // From the replicas, or new.
                cluster_id: _,
                volume_id: _,
                lineage_id: _,
                name: _,
                size_bytes: _,
                revision: _,
                epoch: _,
                config_version: _,
                primary: _,
                is_new: _,
                members: _,
                learners: _,
                timeline_id: _,
                has_unfinished_import: _,
                pool: _,
                has_had_fence: _,
                // Restored below, if they are proved current.
                attachment: _,
                takeover: _,
                writer: _,
                recovery: _,
                // These stay unclaimed, so only the operator discards them.
                retained_replicas: _,
                // Pending operations.
                pending_size_bytes: _,
                retiring_member: _,
                standby: _,
                standby_writer: _,
                snapshot_operation: _,
                resolution: _,
                // They need their grants again.
                readers: _,
            } = previous.clone();
            let sharing = if best.has_image { sharing } else { sharing.max(Sharing::NoImage) };
            let has_failed_proof = has_failed_proof && state.has_corrected_transitions();
            config = VolumeConfig {
                limits,
                held_regions,
                is_multi_writer,
                has_rebuild_priority,
                creation_unix_milliseconds,
                labels,
                origin,
                ancestor_ids,
                sharing,
                has_failed_proof,
                ..config
            };
        }
        config.pool = self.find_pool(state)?.clone();
        config.recovery = self.find_pending_recovery(&config).filter(|_| state.has_corrected_transitions());
        config.members[0].has_vote |= config.recovery.is_some();
        // A restarted server has no config, and the surviving config may predate a hold.
        if let Some((_, stored)) = self.find_stored_membership() {
            stored.held_regions.iter_ranges().for_each(|range| _ = config.held_regions.insert_range(range.clone()));
        }
        if is_confirmed {
            self.restore_writer(state, &mut config);
        }
        config.is_multi_writer &= self.is_multi_writer_proved(&config) || !state.has_corrected_transitions();
        Some(config)
    }
}

impl VolumeRecord {
    /// The members, whose logs end at `position`, may have other content under `snapshot_ids`. A sole member deletes
    /// them. Those of several members are saved, and are registered as `recovered-ID`.
    fn discard_uncommitted_snapshots(&mut self, snapshot_ids: BTreeSet<SnapshotId>, position: Position) {
        self.registry.snapshots.retain(|snapshot| !snapshot_ids.contains(&snapshot.id));
        let config = &mut self.config;
        if config.members.len() == 1 && !snapshot_ids.is_empty() {
            let recovery = ForcedRecovery { epoch: config.epoch, position, damage: Default::default() };
            let damaged_ids = &mut config.recovery.get_or_insert(recovery).damage.snapshot_ids;
            damaged_ids.retain(|id| !snapshot_ids.iter().any(|other| *id == SnapshotRef::from(*other)));
            damaged_ids.extend(snapshot_ids.into_iter().map(SnapshotRef::from));
        }
    }
}

impl ClusterState {
    pub(super) fn collect_evidence(&self, volume_id: VolumeId) -> Evidence<'_> {
        let reconstruction = &self.reconstruction;
        let replicas = Vec::from_iter(reconstruction.unclaimed_replicas.get(&volume_id).into_iter().flatten());
        let history = reconstruction.find_only_history(&replicas);
        let surviving_record = reconstruction.surviving_volumes.get(&volume_id);
        Evidence { volume_id, replicas, history, surviving_record, reconstruction }.sort_replicas()
    }
}

impl Transaction<'_> {
    pub(super) fn reconstruct_confirmed_volumes(&mut self, volume_ids: BTreeSet<VolumeId>) {
        let mut source_ids = BTreeSet::new();
        let name_claims = self.state.collect_name_claims();
        let mut volume_ids = Vec::from_iter(volume_ids);
        volume_ids.sort_by_key(|volume_id| Reverse(volume_id.get_revision()));
        for volume_id in volume_ids {
            if self.state.is_volume_unresolved(volume_id)
                && self.state.collect_evidence(volume_id).is_confirmed(self.state)
            {
                self.reconstruct_volume(volume_id, None, &name_claims);
                source_ids.extend(self.state.volumes[&volume_id].config.origin.map(|origin| origin.volume_id));
            }
        }
        source_ids.into_iter().for_each(|source_id| self.release_orphaned_images(source_id));
    }

    /// If the replicas may have several histories, the volume continues with that of `replica_id`.
    pub(super) fn reconstruct_volume(
        &mut self,
        volume_id: VolumeId,
        replica_id: Option<ReplicaId>,
        name_claims: &NameClaims,
    ) -> Option<()> {
        let evidence = self.state.collect_evidence(volume_id);
        let is_confirmed = evidence.is_confirmed(self.state);
        let evidence = evidence.choose_history(replica_id)?;
        let mut history = evidence.history.clone()?;
        let generation = history.config_position.revision.get_generation();
        let position = evidence.replicas.first()?.entry.last_position;
        let doubtful_ids = evidence.list_doubtful_snapshots();
        let names = evidence.collect_names().into_iter().map(|(name, _)| name.to_string()).collect();
        let config = evidence.build_config(self.state, is_confirmed)?;
        let has_unfinished_import =
            evidence.has_unfinished_import(&history, is_confirmed && self.state.has_corrected_transitions());
        let configured_ids =
            evidence.list_configured_ids().filter(|_| is_confirmed && self.state.has_corrected_transitions());
        let lost_token = evidence.find_lost_token(self.state, &config).filter(|_| is_confirmed);
        // A later config may have resolved a divergence, which changes the content of snapshots.
        let is_registry_current =
            is_confirmed && evidence.surviving_record.is_some_and(|record| evidence.is_latest_config(&record.config));
        if config.recovery.is_some() {
            // The survivor may lack blocks of any log.
            history.last_position = Default::default();
        }
        if !is_confirmed {
            self.fence_unresolved_names(volume_id);
        }
        let mut record = VolumeRecord::new(config, 0, Revision(self.allocate_id()));
        // No import has this token, so the volume stays incomplete until it is rolled back or imported again.
        let timeline_id = self.state.find_timeline_id(self.state.revision).filter(|_| has_unfinished_import);
        record.import_token = timeline_id.map(|timeline_id| timeline_id.0);
        let replica_ids: Vec<_> = record.config.iter_locations().map(|location| location.replica_id).collect();

        let reconstruction = &mut self.state.reconstruction;
        reconstruction.remove_replicas(volume_id, &replica_ids);
        reconstruction
            .resolved_volumes
            .insert(volume_id, ResolvedVolume { history, claimed_ids: replica_ids, configured_ids });
        if let Some(surviving) = reconstruction.surviving_volumes.remove(&volume_id) {
            record.creation_token = surviving.creation_token;
            // A token that the directory lacks may be from `VolumeUpdate::EnsureToken`.
            let issued = record.config.writer.token.or(lost_token);
            record.first_exclusive_token = (surviving.first_exclusive_token)
                .filter(|_| issued.is_some_and(|issued| surviving.config.writer.has_token(issued.token)));
            record.is_protected = surviving.is_protected;
            record.registry.snapshots = surviving.registry.snapshots;
            // A pending operation may be a rollback that the replicas have executed.
            let is_undo_current = is_registry_current && surviving.config.snapshot_operation.is_none();
            if self.state.has_corrected_transitions() && is_undo_current {
                record.registry.undo_snapshot_id = surviving.registry.undo_snapshot_id;
            }
            if self.state.has_corrected_transitions() && !is_registry_current {
                self.renew_content_ids(&mut record);
            }
            // An intervening recovery may have shown a hidden snapshot to its users, as `recovered-ID`.
            let may_be_visible = surviving.config.revision.get_generation() < generation;
            for snapshot in &mut record.registry.snapshots {
                snapshot.retention = snapshot.retention.filter(|_| !may_be_visible).map(|_| self.start_retention());
            }
        }
        if self.state.has_corrected_transitions() {
            if !is_confirmed {
                record.discard_uncommitted_snapshots(doubtful_ids, position);
            }
            // No `update_id` from before the recovery may match.
            record.update_token = self.state.revision.0;
            record.registry.rollbacks = RollbackHistory::from_forgotten_revision(self.state.revision);
            if record.config.attachment.is_none() {
                // Any writer or rollback may have followed that of a client which reconnects.
                record.config.writer.first_revision = Some(self.state.revision);
            }
        }
        record.fences.fence_all_gateways(record.config.attachment.map(|holder| holder.gateway_id));
        if let Some(issued) = lost_token {
            self.replace_lost_token(&mut record, issued);
        }
        self.start_synchronization(&mut record);
        let name = self.assign_recovered_name(&mut record, &names, name_claims);
        self.end_lost_access(&mut record);
        self.state.reconstruction.fenced_names.insert(name.clone());
        let detail = format!(
            "volume_id={volume_id} continues after epoch={} lsn={} is_confirmed={is_confirmed}",
            position.epoch, position.lsn
        );
        self.log_event(EventKind::ControllerRecovery, Some(&name), None, detail);
        self.publish_volume(record)
    }
}
