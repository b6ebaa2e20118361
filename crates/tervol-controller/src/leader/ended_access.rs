//! The attachments and snapshot readers that the state has ended, until the replicas enforce that.
//!
//! The state cannot tell: an attachment can end without a fence, and a later command can lift the fence.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{GatewayId, ServerId, Timestamp, VolumeId};

use super::StatusReader;
use crate::{ClusterState, Command, VolumeChange, VolumeRecord};
use tervol_api::ServerMode;

const MIN_PRUNING_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AccessKind {
    /// An attachment whose gateway may still have clients, or that has had a token before cluster version 7. Or one
    /// that continues with a new token.
    Attachment,
    /// An attachment that its gateway has given up. Only misused credentials can still use it.
    DetachedAttachment,
    SnapshotReader,
}

#[derive(Clone, Debug)]
pub struct EndedAccess {
    pub volume_id: VolumeId,
    pub volume_name: String,
    /// `None` if it may be any gateway.
    pub gateway_id: Option<GatewayId>,
    pub kind: AccessKind,
    /// The servers of the volume at `end_time`. They count only after a purge.
    server_ids: Vec<ServerId>,
    end_time: Timestamp,
}

#[derive(Default)]
pub(super) struct EndedAccessTable {
    entries: BTreeMap<(VolumeId, GatewayId, AccessKind), EndedAccess>,
    /// The number of entries that the last pruning has left.
    retained_count: usize,
}

impl EndedAccessTable {
    /// `state` already includes `change`.
    pub fn record_change(&mut self, now: Timestamp, state: &ClusterState, command: &Command, change: &VolumeChange) {
        let Some(previous) = &change.previous_config else { return };
        let config = state.get_volumes().get(&change.volume_id).map(|record| &record.config);
        // A controller recovery would restore the attachment and its token from a primary that has missed the release. Before
        // cluster version 7, the token's end must therefore wait. Since then, the token needs its gateway's confirmation.
        let is_detach = matches!(command.strip_wrappers(), Command::Detach { .. })
            && (previous.writer.token.is_none() || state.has_corrected_transitions());
        let attachment_kind = if is_detach { AccessKind::DetachedAttachment } else { AccessKind::Attachment };
        let attachments = (previous.iter_attachments())
            .filter(|attachment| config.is_none_or(|config| !config.has_attachment(*attachment)))
            .map(|attachment| (attachment.gateway_id, attachment_kind));
        // A new token can leave the attachment in place, and a controller recovery then takes the token from the primary.
        let has_new_token = (config.and_then(|config| config.writer.token))
            .is_some_and(|issued| !previous.writer.has_token(issued.token));
        let holder = previous
            .attachment
            .filter(|holder| has_new_token && config.is_some_and(|config| config.has_attachment(*holder)));
        let attachments = attachments.chain(holder.map(|holder| (holder.gateway_id, AccessKind::Attachment)));
        let readers = (previous.readers.iter())
            .filter(|gateway_id| config.is_none_or(|config| !config.readers.contains(gateway_id)))
            .map(|gateway_id| (*gateway_id, AccessKind::SnapshotReader));
        for (gateway_id, kind) in attachments.chain(readers) {
            let access = EndedAccess::new(previous, gateway_id, kind, now);
            self.entries.insert((change.volume_id, gateway_id, kind), access);
        }
    }
}

impl EndedAccess {
    fn new(
        config: &tervol_protocol::VolumeConfig,
        gateway_id: GatewayId,
        kind: AccessKind,
        end_time: Timestamp,
    ) -> Self {
        Self {
            volume_id: config.volume_id,
            volume_name: config.name.find_former_name().unwrap_or(&config.name).to_owned(),
            gateway_id: Some(gateway_id),
            kind,
            server_ids: config.iter_locations().map(|location| location.server_id).collect(),
            end_time,
        }
    }
}

impl super::Leader {
    /// Drops the enforced entries whenever their number has doubled.
    pub(super) fn prune_ended_access(&mut self, now: Timestamp, state: &ClusterState) {
        if self.ended_access.entries.len() >= MIN_PRUNING_COUNT.max(self.ended_access.retained_count * 2) {
            let mut entries = std::mem::take(&mut self.ended_access.entries);
            let reader = StatusReader::new(now, state, self);
            entries.retain(|_, access| !reader.is_end_enforced(access));
            self.ended_access = EndedAccessTable { retained_count: entries.len(), entries };
        }
    }
}

impl StatusReader<'_> {
    /// Returns the ended access that replicas may still permit, to one volume or to all.
    pub fn list_unenforced_access(&self, volume_id: Option<VolumeId>) -> Vec<EndedAccess> {
        let is_selected = |other_id| volume_id.is_none_or(|id| id == other_id);
        let recorded = self.leader.ended_access.entries.values().filter(|access| is_selected(access.volume_id));
        let volumes = self.state.get_volumes();
        let records = match volume_id {
            Some(volume_id) => Vec::from_iter(volumes.get(&volume_id)),
            None => volumes.values().collect(),
        };
        let inherited = records.into_iter().flat_map(|record| self.list_inherited_access(record));
        let purged = if volume_id.is_none() { self.list_purged_access() } else { Vec::new() };
        let unresolved = if volume_id.is_none() { self.list_unresolved_access() } else { Vec::new() };
        recorded
            .cloned()
            .chain(inherited)
            .chain(purged)
            .chain(unresolved)
            .filter(|access| !self.is_end_enforced(access))
            .collect()
    }

    /// Like [`Self::list_inherited_access`] for the purged volumes, whose gateways the state lacks.
    fn list_purged_access(&self) -> Vec<EndedAccess> {
        let entries = self.state.iter_purged_volumes().map(|volume| EndedAccess {
            volume_id: volume.volume_id,
            volume_name: volume.name.clone(),
            gateway_id: None,
            kind: AccessKind::Attachment,
            server_ids: volume.server_ids.clone(),
            end_time: Timestamp::default(),
        });
        entries.collect()
    }

    /// The absent servers of a volume that a recovery has not reconstructed may serve any gateway.
    fn list_unresolved_access(&self) -> Vec<EndedAccess> {
        let entries = self.state.list_unresolved_names().into_iter().map(|(volume_id, volume_name)| EndedAccess {
            volume_id,
            volume_name,
            gateway_id: None,
            kind: AccessKind::Attachment,
            server_ids: Vec::new(),
            end_time: self.now,
        });
        entries.collect()
    }

    /// Returns the access that an earlier leader may have ended without waiting for the replicas.
    fn list_inherited_access(&self, record: &VolumeRecord) -> Vec<EndedAccess> {
        let (config, end_time) = (&record.config, Timestamp::default());
        if !config.iter_locations().any(|location| self.lacks_configs(location.server_id, end_time)) {
            return Vec::new();
        }
        let holder_ids = record.find_past_holders().unwrap_or_else(|| self.state.list_known_gateways());
        // A partitioned replica may still have a deleted snapshot.
        let reader_ids = if record.has_had_snapshot() { self.state.list_known_gateways() } else { BTreeSet::new() };
        let holders = holder_ids.into_iter().map(|id| (id, AccessKind::Attachment));
        let readers = reader_ids.into_iter().map(|id| (id, AccessKind::SnapshotReader));
        holders.chain(readers).map(|(gateway_id, kind)| EndedAccess::new(config, gateway_id, kind, end_time)).collect()
    }

    pub(crate) fn is_end_enforced(&self, access: &EndedAccess) -> bool {
        if self.state.is_volume_unresolved(access.volume_id) {
            return false;
        }
        let record = self.state.get_volumes().get(&access.volume_id);
        let mut server_ids = match record {
            Some(record) => record.config.iter_locations().map(|location| location.server_id).collect(),
            None => access.server_ids.clone(),
        };
        server_ids
            .retain(|id| self.state.get_servers().get(id).is_some_and(|server| server.mode != ServerMode::Removed));
        if access.kind == AccessKind::SnapshotReader && record.is_some_and(|record| !record.is_deleted()) {
            return !server_ids.iter().any(|server_id| self.lacks_configs(*server_id, access.end_time));
        }
        self.is_deletion_delivered(Some(access.volume_id), &server_ids, access.end_time)
    }
}
