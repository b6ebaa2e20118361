//! Holds the regions in which replicas diverge, keeps every copy of them, and applies the operator's choice.

use std::collections::BTreeSet;
use std::ops::Range;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ClusterVersion, DivergenceResolution, Epoch, HeldRange, HeldRegions, HoldCause, LineageId, REGION_BYTES, ReplicaId,
    ServerId, VolumeId,
};

use super::{ClusterState, Transaction, VolumeRecord};
use tervol_api::{ApiError, EventKind, HeldRangeStatus};

const MAX_LOGGED_RANGE_COUNT: usize = 8;

impl VolumeRecord {
    pub(crate) fn compute_byte_range(&self, regions: &Range<u64>) -> Range<u64> {
        let compute_offset = |region: u64| region.saturating_mul(REGION_BYTES).min(self.config.size_bytes);
        compute_offset(regions.start)..compute_offset(regions.end)
    }

    /// Returns whether `replica_id` may have the only right content of a held region.
    pub(crate) fn is_kept_for_operator(&self, replica_id: ReplicaId) -> bool {
        self.config.held_regions.has_divergence()
            && self.replicas[&replica_id].was_member()
            && !self.config.is_replica_rejected(replica_id)
            && !mutation::is_enabled(Mutation::RemoveDivergentReplica)
    }

    /// Chooses the member on `server`, and the members that equaled it in every divergent range.
    pub(super) fn build_resolution(&self, server: &str) -> Result<DivergenceResolution, ApiError> {
        let (config, name) = (&self.config, &self.config.name);
        if !config.held_regions.has_divergence() {
            return Err(ApiError::MalformedRequest {
                reason: format!("the replicas of volume {name:?} have not diverged"),
            });
        }
        let Some(chosen_id) = self.find_replica(ServerId::from_name(server)).filter(|id| self.has_vote(*id)) else {
            let reason = format!(
                "server={server:?} has no in-sync replica of volume {name:?}. A former member lacks the latest writes: \
                 see TervolProofFailed in docs/runbook.md"
            );
            return Err(ApiError::MalformedRequest { reason });
        };
        let equals_chosen = |id: &ReplicaId| {
            *id == chosen_id
                || config.held_regions.iter_divergent_ranges().all(|range| {
                    range.get_replica_groups().iter().any(|group| group.contains(id) && group.contains(&chosen_id))
                })
        };
        let kept_ids = config.members.iter().map(|member| member.location.replica_id).filter(equals_chosen).collect();
        Ok(DivergenceResolution { kept_ids })
    }

    /// Returns whether the committed choice of `server` is in effect: its content is read, and the rejected members
    /// cannot serve on their own. Until then, they would evict a chosen member that fails, which cancels the choice.
    pub(crate) fn check_resolution(&self, server: &str) -> Result<bool, ApiError> {
        let config = &self.config;
        let is_rejected = |replica_id| config.is_replica_rejected(replica_id);
        if config.has_unresolved_divergence() || self.find_replica(ServerId::from_name(server)).is_some_and(is_rejected)
        {
            let reason = format!(
                "the choice of server={server:?} for volume {:?} was cancelled by an eviction, another difference or \
                 another choice: see TervolProofFailed in docs/runbook.md",
                config.name
            );
            return Err(ApiError::MalformedRequest { reason });
        }
        let rejected_count = config.members.iter().filter(|member| is_rejected(member.location.replica_id)).count();
        let is_primary_chosen = config.primary.is_some_and(|primary| config.is_replica_chosen(primary.replica_id));
        Ok(config.resolution.is_none() || is_primary_chosen && rejected_count < 2)
    }

    /// The proof of `promoted_id` has shown that it has the primary's content.
    pub(super) fn extend_resolution(&mut self, promoted_id: ReplicaId) {
        let is_chosen = self.config.primary.is_some_and(|primary| self.config.is_replica_chosen(primary.replica_id));
        if let Some(resolution) = &mut self.config.resolution {
            resolution.kept_ids.retain(|id| *id != promoted_id && self.replicas.contains_key(id));
            resolution.kept_ids.extend(is_chosen.then_some(promoted_id));
        }
    }

    pub(super) fn clear_divergence(&mut self) {
        self.config.held_regions.remove_ranges(HeldRange::is_divergence);
        self.config.resolution = None;
    }
}

impl ClusterState {
    /// Returns the other volumes that are linked to `volume_id` through any number of clones. A migrated volume has no
    /// lineage of its own, so only links that no flattening or purge has removed count for it.
    fn list_related_volumes(&self, volume_id: VolumeId) -> BTreeSet<VolumeId> {
        let mut related_ids = BTreeSet::from([volume_id]);
        let mut unvisited_ids = vec![volume_id];
        while let Some(id) = unvisited_ids.pop() {
            let origin_id = self.volumes.get(&id).and_then(|record| Some(record.config.origin?.volume_id));
            let linked_ids = self.iter_clones(id).map(|clone| clone.config.volume_id).chain(origin_id);
            unvisited_ids.extend(linked_ids.filter(|id| related_ids.insert(*id)));
        }
        let lineage_id = self.volumes[&volume_id].config.lineage_id;
        if lineage_id != LineageId::MIGRATED {
            related_ids.extend(
                self.volumes.iter().filter(|(_, other)| other.config.lineage_id == lineage_id).map(|(id, _)| *id),
            );
        }
        related_ids.retain(|id| *id != volume_id && self.volumes.contains_key(id));
        related_ids
    }

    /// For the leader only. Before [`ClusterVersion::CORRECTED_TRANSITIONS`], a snapshot keeps its `content_id` although
    /// the resolution may change its content.
    pub(crate) fn validate_resolution(&self, record: &VolumeRecord) -> Result<(), ApiError> {
        if record.registry.snapshots.is_empty() {
            return Ok(());
        }
        self.require_version(ClusterVersion::CORRECTED_TRANSITIONS, "resolutions of volumes with snapshots")
    }

    pub(crate) fn describe_replica(&self, record: &VolumeRecord, replica_id: ReplicaId) -> String {
        match record.find_server(replica_id) {
            Some(server_id) => self.get_server_name(server_id).to_owned(),
            None => format!("replica_id={replica_id}"),
        }
    }

    pub(crate) fn describe_held_range(&self, record: &VolumeRecord, range: &HeldRange) -> HeldRangeStatus {
        let describe_group =
            |group: &Vec<ReplicaId>| group.iter().map(|id| self.describe_replica(record, *id)).collect();
        HeldRangeStatus {
            byte_range: record.compute_byte_range(&range.regions),
            server_groups: range
                .is_divergence()
                .then(|| range.get_replica_groups().iter().map(describe_group).collect()),
        }
    }
}

impl Transaction<'_> {
    /// The related volumes may share the blocks, so they hold the new regions from the same commit on.
    pub(super) fn hold_regions(&mut self, volume_id: VolumeId, held_regions: &HeldRegions) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        let (mut descriptions, mut shared_ranges) = (Vec::new(), Vec::new());
        for range in held_regions.iter_divergent_ranges() {
            let config = &mut record.config;
            if !config.held_regions.iter_ranges().any(|known| known.contains_regions(&range.regions)) {
                shared_ranges.push(HeldRange { regions: range.regions.clone(), cause: HoldCause::RelatedVolume });
            }
            if config.held_regions.insert_range(range.clone()) {
                let is_chosen = |group: &&Vec<ReplicaId>| group.iter().any(|id| config.is_replica_chosen(*id));
                if range.get_replica_groups().iter().filter(is_chosen).count() > 1 {
                    config.resolution = None;
                }
                descriptions.push(self.state.describe_held_range(&record, range).to_string());
            }
        }
        descriptions.first()?;
        if self.state.has_corrected_transitions() {
            // The image of a clone would keep a divergent version alive after the guest has overwritten it.
            record.config.sharing = record.config.sharing.max(tervol_protocol::Sharing::NoImage);
        }
        descriptions.truncate(MAX_LOGGED_RANGE_COUNT);
        let detail = format!("reads fail in {}; see TervolProofFailed in docs/runbook.md", descriptions.join("; "));
        self.log_event(EventKind::HeldRegionsChanged, Some(&record.config.name), record.find_primary_server(), detail);
        self.publish_volume(record);
        if shared_ranges.is_empty() || mutation::is_enabled(Mutation::SkipHoldOfRelatedVolumes) {
            return Some(());
        }
        for related_id in self.state.list_related_volumes(volume_id) {
            let mut related = self.copy_volume(related_id)?;
            shared_ranges.iter().for_each(|range| _ = related.config.held_regions.insert_range(range.clone()));
            self.publish_volume(related);
        }
        Some(())
    }

    pub(super) fn release_held_range(&mut self, volume_id: VolumeId, epoch: Epoch, range: &HeldRange) -> Option<()> {
        let mut record = self.copy_volume(volume_id).filter(|record| record.config.epoch == epoch)?;
        record.config.held_regions.remove_ranges(|known| known == range).then_some(())?;
        if !record.config.held_regions.has_divergence() {
            record.config.resolution = None;
        }
        if range.is_divergence() {
            let detail =
                format!("all replicas are equal again in byte_range={:?}", record.compute_byte_range(&range.regions));
            self.log_event(EventKind::HeldRegionsChanged, Some(&record.config.name), None, detail);
        }
        self.publish_volume(record)
    }

    pub(super) fn start_resolution(&mut self, mut record: VolumeRecord, server: &str) -> Option<()> {
        record.config.resolution = Some(record.build_resolution(server).ok()?);
        let rejected =
            record.config.iter_locations().filter(|location| record.config.is_replica_rejected(location.replica_id));
        let rejected_servers: Vec<_> =
            rejected.map(|location| self.state.get_server_name(location.server_id)).collect();
        let detail = format!("the operator keeps this replica: rejected_replicas=[{}]", rejected_servers.join(" "));
        self.log_event(
            EventKind::HeldRegionsChanged,
            Some(&record.config.name),
            Some(ServerId::from_name(server)),
            detail,
        );
        self.publish_volume(record)
    }

    /// A backup may have copied a divergent region from any replica before it was held. So the snapshots count as changed
    /// whenever such a region becomes readable again.
    pub(super) fn renew_resolved_snapshots(&mut self, record: &mut VolumeRecord) {
        let config = &record.config;
        let is_still_held = |range: &HeldRange| {
            config.held_regions.iter_divergent_ranges().any(|held| held.contains_regions(&range.regions))
        };
        let has_changed = self.state.volumes.get(&config.volume_id).is_some_and(|previous| {
            config.resolution.is_some() && config.resolution != previous.config.resolution
                || !previous.config.held_regions.iter_divergent_ranges().all(is_still_held)
        });
        if has_changed && self.state.has_corrected_transitions() {
            self.renew_content_ids(record);
        }
    }

    /// Releases the divergent regions once no rejected member or former member remains. If no member has the chosen
    /// content any more, the operator must choose again.
    pub(super) fn finish_resolution(&mut self, record: &mut VolumeRecord) {
        if !record.config.members.iter().any(|member| record.config.is_replica_chosen(member.location.replica_id)) {
            record.config.resolution = None;
        }
        let is_rejected = |id| record.config.is_replica_rejected(id) && record.replicas[&id].was_member();
        if record.config.resolution.is_some()
            && !record.config.iter_locations().any(|location| is_rejected(location.replica_id))
        {
            record.clear_divergence();
            let detail = "no rejected replica remains".to_owned();
            self.log_event(EventKind::HeldRegionsChanged, Some(&record.config.name), None, detail);
        }
    }
}
