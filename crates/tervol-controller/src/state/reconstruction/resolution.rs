//! Turns the reported replicas of one volume into a config.
//!
//! The former in-sync set may be unknown, so no quorum of it can be formed. But a saved write is on two replicas, and a log
//! with a higher position contains every committed record of one with a lower position. So the highest sealed log has
//! every saved write unless both of its holders are absent. Only replicas with exactly that log become members.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tervol_protocol::{
    Epoch, InventoryEntry, Learner, Member, REPLICA_COUNT, ReplicaId, Revision, Sharing, TimelineId, VolumeConfig,
    VolumeId,
};

use super::divergence::VolumeHistory;
use super::names::NameOwners;
use super::{Reconstruction, ReportedReplica};
use crate::api::EventKind;
use crate::state::{ClusterState, Transaction, VolumeRecord, parse_deleted_name, validate_name};

/// All that is known about a volume from before the recovery.
pub(super) struct Evidence<'a> {
    /// The best first: a replica that can vote, with the highest position.
    pub replicas: Vec<&'a ReportedReplica>,
    surviving_record: Option<&'a VolumeRecord>,
    /// The replicas that may have saved writes in another history than that of the best.
    diverged_ids: BTreeSet<ReplicaId>,
    reconstruction: &'a Reconstruction,
}

impl<'a> Evidence<'a> {
    pub fn find_name(&self) -> Option<&'a str> {
        let surviving_name = self.surviving_record.map(|record| &record.config.name);
        // A rename writes no log record, so the best replica may have missed it.
        let entries = self.replicas.iter().map(|replica| &replica.entry);
        let names = entries
            .filter(|entry| entry.sealed_epoch.get_election_count() == self.count_elections())
            .map(|entry| &entry.volume_name);
        let rank_name =
            |name: &&String| (names.clone().filter(|other| other == name).count(), Some(*name) == surviving_name);
        let header_name = names.clone().min_by_key(|name| Reverse(rank_name(name)));
        // The majority decides only among headers of an older format, which have no revision.
        let entries = self.replicas.iter().map(|replica| &replica.entry);
        let revised_names = entries.map(|entry| (entry.config_revision, &entry.volume_name));
        let config_name = self.find_current_config().map(|config| (config.revision, &config.name));
        let newest_name = revised_names.filter(|(revision, _)| revision.0 > 0).chain(config_name).max();
        newest_name.map(|(_, name)| name).or(header_name).or(surviving_name).map(String::as_str)
    }

    /// Returns the highest revision at which the volume is known to have had `name`.
    pub fn find_name_revision(&self, name: &str) -> Revision {
        let entries = self.replicas.iter().map(|replica| &replica.entry).filter(|entry| entry.volume_name == name);
        let config_revision = self.find_newest_config().filter(|config| config.name == name).map(|last| last.revision);
        entries.map(|entry| entry.config_revision).chain(config_revision).max().unwrap_or_default()
    }

    /// Returns the timeline of the config with `revision`, unless that is of an older format.
    pub fn find_timeline_id(&self, revision: Revision) -> Option<TimelineId> {
        let stored = self.replicas.iter().map(|replica| (replica.entry.config_revision, replica.entry.timeline_id));
        let mut positions = stored.chain(self.find_newest_config().map(|config| (config.revision, config.timeline_id)));
        positions.find(|(found, id)| *found == revision && id.0 != 0).map(|(_, timeline_id)| timeline_id)
    }

    /// Returns false if all reported replicas are empty and incomplete, and at most one member's server has yet to report.
    pub fn may_have_data(&self, state: &ClusterState) -> bool {
        let members = self.find_newest_config().into_iter().flat_map(|config| &config.members);
        self.replicas.iter().any(|replica| replica.entry.can_vote || replica.entry.last_position.lsn.0 > 0)
            || members.filter(|member| state.is_inventory_required(member.location.server_id)).count() >= 2
    }

    /// Returns a timeline in which the primary, or two replicas, know the last writer and have no unfinished import.
    fn find_timeline_without_import(&self) -> Option<TimelineId> {
        let best = &self.replicas.first().filter(|_| self.reconstruction.timeline_checks.is_some())?.entry;
        let entries = self.replicas.iter().map(|replica| &replica.entry).filter(|entry| {
            !entry.has_unfinished_import
                && entry.attachment_generation == best.attachment_generation
                && entry.config_revision.0 >= best.attachment_generation.0.max(1)
        });
        let is_witnessed = |entry: &&InventoryEntry| {
            entry.membership.as_ref().is_some_and(|membership| membership.primary_id == Some(entry.replica_id))
                || entries.clone().filter(|other| other.timeline_id == entry.timeline_id).count() >= 2
        };
        entries.clone().find(is_witnessed).map(|entry| entry.timeline_id)
    }

    /// The surviving record decides only if all headers are of an older format.
    fn has_unfinished_import(&self) -> bool {
        let mut entries = self.replicas.iter().map(|replica| &replica.entry);
        // A mark in another timeline is then of an import that has written nothing, or one that a restore has revived.
        let timeline_id = self.find_timeline_without_import();
        let is_comparable = |entry: &&InventoryEntry| timeline_id.is_none_or(|id| id == entry.timeline_id);
        let header_mark = entries
            .clone()
            .filter(is_comparable)
            .map(|entry| (entry.config_revision, entry.has_unfinished_import))
            .max();
        let read_mark = |record: &VolumeRecord| (record.config.revision, record.import_token.is_some());
        let mark = header_mark.filter(|(revision, _)| revision.0 > 0).or(self.surviving_record.map(read_mark));
        // A later attachment may be that of a guest, whose writes the rollback of an import would discard.
        matches!(mark, Some((revision, true)) if entries.all(|entry| entry.attachment_generation.0 <= revision.0))
    }

    fn iter_reported_configs(&self) -> impl Iterator<Item = &'a VolumeConfig> {
        let replicas = self.replicas.iter().filter(|replica| !self.diverged_ids.contains(&replica.entry.replica_id));
        replicas.filter_map(|replica| replica.entry.config.as_deref())
    }

    fn find_newest_config(&self) -> Option<&'a VolumeConfig> {
        let surviving_config = self.surviving_record.map(|record| &record.config);
        surviving_config.into_iter().chain(self.iter_reported_configs()).max_by_key(|config| config.revision)
    }

    /// A restored survivor may have a higher revision than the running servers, which have refused it.
    fn find_settings_config(&self) -> Option<&'a VolumeConfig> {
        let newest = self.find_newest_config()?;
        let reported = self.iter_reported_configs().max_by_key(|config| config.revision).filter(|config| {
            self.reconstruction.timeline_checks.is_some()
                && self.reconstruction.is_unknown_to_survivor(config.timeline_id, config.revision)
                && config.revision.get_generation() == newest.revision.get_generation()
                && self.replicas[0].entry.config.as_deref() == Some(config)
        });
        reported.or(Some(newest))
    }

    /// Returns the newest config, if a server runs with it and no replica has seen a later epoch.
    fn find_current_config(&self) -> Option<&'a VolumeConfig> {
        let config = self.find_newest_config()?;
        let is_reported = self.iter_reported_configs().any(|reported| reported.revision == config.revision);
        (is_reported && config.epoch.get_election_count() >= self.count_elections()).then_some(config)
    }

    pub fn count_elections(&self) -> u64 {
        self.replicas.iter().map(|replica| replica.entry.sealed_epoch.get_election_count()).max().unwrap_or(0)
    }

    /// Returns the best replica and those that can catch up with it, at most one per server. A replica that a forced
    /// recovery has dropped holds other records at the same LSNs, but it has sealed no later epoch.
    fn list_related_replicas(&self) -> Vec<&'a ReportedReplica> {
        let Some(position) = self.replicas.first().map(|best| best.entry.last_position) else { return Vec::new() };
        let preserved_ids = self.reconstruction.collect_preserved_ids(&self.replicas);
        let mut related = Vec::<&ReportedReplica>::new();
        for &replica in &self.replicas {
            let is_related = replica.entry.sealed_epoch.get_election_count() >= position.epoch.get_election_count()
                && replica.entry.applied <= position
                && !self.diverged_ids.contains(&replica.entry.replica_id)
                && !preserved_ids.contains(&replica.entry.replica_id)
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
            state.is_inventory_required(member.location.server_id)
                || state.has_timeline() && !is_reported && !has_full_set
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
            && self.diverged_ids.is_empty()
            && stored.is_none_or(|(_, membership)| self.has_saved_writes(state, membership))
            && !state.reconstruction.purged_volume_ids.contains(&best.entry.volume_id)
            && self.replicas.iter().all(|replica| replica.entry.applied <= best.entry.last_position)
    }

    /// Returns the config whose holder may go on writing. Had its attachment ended, the primary or all other replicas but
    /// one would have a newer config, and had another begun, the log would have its generation.
    fn find_attached_config(&self) -> Option<&'a VolumeConfig> {
        let config = self.iter_reported_configs().max_by_key(|config| config.revision)?;
        // The surviving controller may have a later config that reached no server.
        let is_current = config.epoch.get_election_count() >= self.count_elections()
            && config.attachment == self.find_newest_config()?.attachment;
        let has_config = |replica: &&&ReportedReplica| replica.entry.config.as_deref() == Some(config);
        let witness_ids: Vec<_> =
            self.replicas.iter().filter(has_config).map(|replica| replica.entry.replica_id).collect();
        let is_witnessed =
            witness_ids.len() >= 2 || config.primary.is_some_and(|primary| witness_ids.contains(&primary.replica_id));
        let is_latest = config.attachment?.generation >= self.replicas.first()?.entry.attachment_generation;
        (is_current && is_witnessed && is_latest).then_some(config)
    }

    /// Returns a config for the first election. Pending operations are dropped: each is in the log, or never happens.
    fn build_config(&self, state: &ClusterState) -> Option<VolumeConfig> {
        let best = &self.replicas.first()?.entry;
        let name = self.find_name()?.to_owned();
        let mut config = VolumeConfig::new(state.get_cluster_id(), best.volume_id, name, best.size_bytes, Vec::new());
        config.is_new = false;
        config.lineage_id = best.lineage_id;
        config.epoch = Epoch(self.count_elections() + 1).with_generation(state.revision.get_generation());
        for ReportedReplica { server_id, entry } in self.list_related_replicas() {
            let location = state.locate_replica(*server_id, entry.replica_id);
            let is_equal = entry.can_vote && entry.last_position == best.last_position;
            if config.members.is_empty() || is_equal && config.members.len() < config.get_max_member_count() {
                config.members.push(Member { location, has_vote: entry.can_vote });
            } else {
                config.learners.push(Learner::new(location));
            }
        }
        if let Some(previous) = self.find_settings_config() {
            config.limits = previous.limits;
            config.held_regions = previous.held_regions.clone();
            config.is_multi_writer = previous.is_multi_writer;
            config.has_rebuild_priority = previous.has_rebuild_priority;
            config.origin = previous.origin;
            config.ancestor_ids = previous.ancestor_ids.clone();
            config.sharing = if best.has_image { previous.sharing } else { previous.sharing.max(Sharing::NoImage) };
        }
        if let Some(previous) = self.find_attached_config().filter(|_| self.is_confirmed(state)) {
            config.attachment = previous.attachment;
            config.takeover = previous.takeover;
            config.writer = previous.writer.clone();
        }
        Some(config)
    }
}

impl ClusterState {
    pub(super) fn collect_evidence(&self, volume_id: VolumeId) -> Evidence<'_> {
        let mut replicas = Vec::from_iter(self.reconstruction.unclaimed_replicas.get(&volume_id).into_iter().flatten());
        replicas.sort_by_key(|replica| Reverse((replica.entry.can_vote, replica.entry.last_position)));
        let reconstruction = &self.reconstruction;
        let diverged_ids = reconstruction.collect_diverged_ids(&replicas);
        Evidence {
            replicas,
            surviving_record: reconstruction.surviving_volumes.get(&volume_id),
            diverged_ids,
            reconstruction,
        }
    }
}

impl Transaction<'_> {
    pub(super) fn reconstruct_confirmed_volumes(&mut self, volume_ids: BTreeSet<VolumeId>) {
        let mut source_ids = BTreeSet::new();
        let name_owners = self.state.collect_name_owners();
        let mut volume_ids = Vec::from_iter(volume_ids);
        volume_ids.sort_by_key(|volume_id| Reverse(volume_id.get_revision()));
        for volume_id in volume_ids {
            if self.state.is_volume_unresolved(volume_id)
                && self.state.collect_evidence(volume_id).is_confirmed(self.state)
            {
                self.reconstruct_volume(volume_id, &name_owners);
                source_ids.extend(self.state.volumes[&volume_id].config.origin.map(|origin| origin.volume_id));
            }
        }
        source_ids.into_iter().for_each(|source_id| self.release_orphaned_images(source_id));
    }

    pub(super) fn reconstruct_volume(&mut self, volume_id: VolumeId, name_owners: &NameOwners) -> Option<()> {
        let evidence = self.state.collect_evidence(volume_id);
        // No position in another history shows that its replica is obsolete.
        let position = match evidence.diverged_ids.is_empty() {
            true => evidence.replicas.first()?.entry.last_position,
            false => Default::default(),
        };
        let history = VolumeHistory::from_replicas(&evidence.replicas)?;
        let was_attached = evidence.replicas.iter().any(|replica| replica.entry.attachment_generation.0 > 0);
        let is_confirmed = evidence.is_confirmed(self.state);
        let config = evidence.build_config(self.state)?;
        let has_unfinished_import = evidence.has_unfinished_import();
        let mut record = VolumeRecord::new(config, 0, Revision(self.allocate_id()));
        // No import has this token, so the volume stays incomplete until it is rolled back or imported again.
        let timeline_id = self.state.find_timeline_id(self.state.revision).filter(|_| has_unfinished_import);
        record.import_token = timeline_id.map(|timeline_id| timeline_id.0);
        let replica_ids: Vec<_> = record.config.iter_locations().map(|location| location.replica_id).collect();

        let reconstruction = &mut self.state.reconstruction;
        reconstruction.remove_replicas(volume_id, &replica_ids);
        reconstruction.resolved_positions.insert(volume_id, position);
        if let Some(checks) = &mut reconstruction.timeline_checks {
            checks.resolved_histories.insert(volume_id, history);
        }
        if let Some(surviving) = reconstruction.surviving_volumes.remove(&volume_id) {
            record.creation_token = surviving.creation_token;
            record.deletion = surviving.deletion;
            record.is_protected = surviving.is_protected;
            record.registry.snapshots = surviving.registry.snapshots;
        }
        for retention in record.registry.snapshots.iter_mut().filter_map(|snapshot| snapshot.retention.as_mut()) {
            *retention = self.start_retention();
        }
        // A volume that was never attached may have inherited the fences of its name.
        if was_attached || self.state.has_timeline() {
            record.fences.fence_all_gateways(record.config.attachment.map(|holder| holder.gateway_id));
        }
        self.start_synchronization(&mut record);
        let name = self.assign_recovered_name(&mut record, name_owners);
        if self.state.has_timeline() {
            self.state.reconstruction.fenced_names.insert(name.clone());
        }
        let detail = format!(
            "volume_id={volume_id} continues after epoch={} lsn={} is_confirmed={is_confirmed}",
            position.epoch, position.lsn
        );
        self.log_event(EventKind::ControllerRecovery, Some(&name), None, detail);
        self.publish_volume(record)
    }

    /// Returns the name that users know.
    fn assign_recovered_name(&mut self, record: &mut VolumeRecord, name_owners: &NameOwners) -> String {
        let volume_id = record.config.volume_id;
        let mut name = record.config.name.clone();
        let gateways = record.deletion.take().map(|deletion| deletion.gateways).unwrap_or_default();
        if let Some(former_name) = parse_deleted_name(&name).filter(|name| validate_name(name).is_ok()) {
            record.mark_deleted(former_name, self.recover_retention(&name), gateways);
            return former_name.to_owned();
        }
        let withheld_name = self.withhold_ambiguous_name(volume_id, &name, name_owners).then(|| name.clone());
        let is_reserved = |name: &String| {
            withheld_name.as_ref() == Some(name)
                || name_owners.get(name).is_some_and(|owner| owner.volume_id != volume_id)
        };
        while validate_name(&name).is_err() || is_reserved(&name) || self.state.volume_ids_by_name.contains_key(&name) {
            name = format!("recovered-{}", self.allocate_id());
        }
        self.state.volume_ids_by_name.insert(name.clone(), volume_id);
        record.config.name = name.clone();
        name
    }
}
