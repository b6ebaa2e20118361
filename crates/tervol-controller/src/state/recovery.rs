//! Forced recovery: one replica becomes the whole in-sync set.
//!
//! The survivor's log continues with LSNs that lost replicas have used for other records, so their stamps and
//! watermarks mean nothing any more. They never run again: a server retains its replica for the operator, and gets
//! a new replica ID if it is chosen as a target.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{ConfigVersion, Damage, Epoch, ForcedRecovery, Member, Position, ReplicaId, Revision};

use super::{ElectionCause, ReplicaRecord, Transaction, VolumeRecord};
use tervol_api::{ApiError, EventKind};

/// A plan that the operator has confirmed, with the state that it describes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RecoveryOrder {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub config_version: ConfigVersion,
    #[n(2)]
    pub members: Vec<Member>,
    #[n(3)]
    pub survivor_id: ReplicaId,
    #[n(4)]
    pub position: Position,
    #[n(5)]
    pub damage: Damage,
    /// See [`tervol_protocol::InspectionReport::has_partial_import`].
    #[cbor(n(6), default, skip_if = "tervol_protocol::encoding::is_default")]
    pub has_partial_import: bool,
}

impl RecoveryOrder {
    /// Failing rebuilds change `config_version` all the time. They matter only for a learner, which they reset.
    pub(super) fn validate(&self, record: &VolumeRecord) -> Result<(), ApiError> {
        let config = &record.config;
        let reason = if config.epoch != self.epoch {
            format!("the epoch went from {} to {}", self.epoch, config.epoch)
        } else if config.members != self.members {
            "the in-sync set has changed".into()
        } else if config.find_member(self.survivor_id).is_none() && config.config_version != self.config_version {
            "the replicas have changed".into()
        } else {
            return Ok(());
        };
        Err(ApiError::RecoveryPlanOutdated { reason })
    }
}

impl Transaction<'_> {
    pub(super) fn recover_volume(&mut self, mut record: VolumeRecord, order: &RecoveryOrder) -> Option<()> {
        let location = record.config.iter_locations().find(|found| found.replica_id == order.survivor_id)?.clone();
        let dropped = record.config.iter_locations().filter(|other| **other != location);
        let dropped_servers: Vec<_> = dropped.map(|other| self.state.get_server_name(other.server_id)).collect();
        let detail = format!(
            "continues after epoch={} lsn={} dropped_replicas=[{}] discarded_block_count={}",
            order.position.epoch,
            order.position.lsn,
            dropped_servers.join(" "),
            order.damage.blocks.iter().map(|blocks| blocks.end - blocks.start).sum::<u64>(),
        );
        self.log_replica_event(EventKind::ForcedRecovery, &record, order.survivor_id, detail);
        self.advance_epoch(&mut record, ElectionCause::ForcedRecovery);
        self.state.volume_locks.remove(&record.config.volume_id);
        // A guest's memory, and its gateway's saved position, may be ahead of the survivor.
        record.revoke_gateways(None);
        self.resynchronize_snapshots(&mut record);
        if order.has_partial_import {
            // No import has this token, so the volume stays incomplete until it is rolled back or imported again.
            record.import_token = Some(self.allocate_id());
            record.registry.is_unwritten_by_import = false;
        }
        let joined_revision = Some(Revision(self.allocate_id()));
        record.replicas.insert(order.survivor_id, ReplicaRecord { joined_revision, ..ReplicaRecord::default() });
        record.retain_dropped_replicas(order.survivor_id);
        record.clear_divergence();
        let config = &mut record.config;
        config.members = vec![Member { location, has_vote: true }];
        config.learners = Vec::new();
        config.retiring_member = None;
        config.is_new = false;
        if order.damage.snapshot_ids.iter().any(|snapshot_id| snapshot_id.is_image()) {
            config.sharing = config.sharing.max(tervol_protocol::Sharing::NoImage);
        }
        config.recovery =
            Some(ForcedRecovery { epoch: config.epoch, position: order.position, damage: order.damage.clone() });
        self.publish_with_fences(record)
    }
}
