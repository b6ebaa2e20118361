//! The state of a replica that both roles use.

mod forced_recovery;
mod held_regions;
mod pin;
mod stored_config;

use rangemap::RangeSet;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Coverage, Epoch, ReplicaHeader, ReplicaId, Timestamp, VolumeConfig};

use crate::Context;
use crate::log::Log;

/// The state that outlives a change of role.
pub(crate) struct LocalState {
    pub replica_id: ReplicaId,
    pub header: ReplicaHeader,
    pub coverage: Coverage,
    /// See `StoredReplica::is_quarantined`. Only a forced recovery clears it.
    pub is_quarantined: bool,
    pub config: VolumeConfig,
    pub log: Log,
    /// The last epoch in which this boot was the primary.
    pub led_epoch: Option<Epoch>,
    /// The last pin record, if that names this process.
    pub pin: Option<pin::FollowedPin>,
    /// False from a restart until the replica is known to hold everything committed.
    pub is_confirmed: bool,
    /// This process has written or read all blocks, without a pending repair. It is never stored.
    pub is_verified: bool,
    /// A read has found damage before `is_verified` was set.
    pub had_latent_damage: bool,
    /// The replica counts as damaged until then: a failure timeout after its last repair, whose read-back may yet fail.
    pub damage_deadline: Timestamp,
    /// Since the start of this process, or since a proof last read the whole replica.
    pub has_found_damage: bool,
    /// The regions in which this learner's process has read every version through the verified watermark. They outlive sessions
    /// and epochs, because no base lane rewrites those versions.
    pub read_regions: RangeSet<u64>,
    /// When `read_regions` has last grown.
    pub read_progress_time: Timestamp,
    /// This process has cloned the replica from one that was not [`Self::is_uncompared`].
    pub has_compared_origin: bool,
}

impl LocalState {
    pub fn can_vote(&self) -> bool {
        (self.coverage.is_complete || self.is_accepted_survivor()) && !self.header.is_suspect
    }

    pub fn get_lineage_id(&self) -> tervol_protocol::LineageId {
        self.log.get_applied_state().lineage_id
    }

    /// Returns whether the blocks on disk are exactly those of the applied LSN.
    pub fn is_readable(&self) -> bool {
        self.can_vote() && !self.log.is_recovering()
    }

    /// Returns whether the replica follows the log of an admitted rebuild session.
    pub fn has_current_session(&self) -> bool {
        let session_id = self.config.find_learner(self.replica_id).and_then(|learner| learner.session_id);
        session_id == Some(self.coverage.session.id) && !self.log.is_recovering()
    }

    /// Returns whether a block may be stale although it has a valid checksum. See `primary/conversion.rs`.
    pub fn is_uncompared(&self) -> bool {
        self.log.get_applied_state().checksum_phase.is_in_progress()
    }

    /// A former member may confirm a sole member's blocks, so its copies of them must be its own.
    pub fn is_data_withheld_from(&self, learner_id: ReplicaId) -> bool {
        self.is_uncompared() && self.config.find_learner(learner_id).is_none_or(|learner| learner.was_member)
    }

    /// Returns whether a peer's current versions may be merged into this replica.
    pub fn is_repairable(&self) -> bool {
        !self.is_uncompared()
            && (self.is_readable() || self.has_current_session() && !mutation::is_enabled(Mutation::SkipLearnerRepair))
    }

    /// A member that is evicted reads all its blocks again, so `read_regions` ends with a promotion.
    pub fn replace_config(&mut self, config: VolumeConfig) {
        // A promotion and an eviction take one version each.
        let may_miss_promotion = self.coverage.is_complete
            && config.config_version.0.checked_sub(self.config.config_version.0).is_none_or(|count| count > 1);
        if (may_miss_promotion || config.find_learner(self.replica_id).is_none())
            && !mutation::is_enabled(Mutation::KeepReadRegionsOfMember)
        {
            self.read_regions.clear();
        }
        self.config = config;
    }

    pub fn mark_suspect(&mut self, context: &mut Context) {
        if !self.header.is_suspect {
            self.header.is_suspect = true;
            self.log.write_header(context, &self.header);
        }
    }
}
