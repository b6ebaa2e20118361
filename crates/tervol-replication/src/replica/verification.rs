//! A replica's part in the verification that follows each start. The server performs the reads.
//!
//! A replica becomes verified only through [`Replica::mark_verified`], or by a proof that has read all its blocks.

use tervol_protocol::REPLICA_COUNT;

use super::Replica;

impl Replica {
    pub fn is_verified(&self) -> bool {
        self.local.is_verified
    }

    /// This process must have written or read all blocks.
    pub fn mark_verified(&mut self) {
        self.local.is_verified = true;
    }

    /// Returns whether the replica is, or can become, a member that is not verified.
    pub fn needs_verification(&self) -> bool {
        let is_read_by_proof = self.local.has_current_session()
            && !self.local.coverage.is_complete
            && !self.local.coverage.is_old_data_trusted;
        !self.local.is_verified && !is_read_by_proof
    }

    /// Returns whether the verification may read now. A learner leaves that to its proof.
    pub fn is_verifiable(&self) -> bool {
        !self.local.is_verified && self.is_readable() && self.local.config.find_member(self.get_id()).is_some()
    }

    pub fn has_pending_repair(&self) -> bool {
        self.repairer.has_pending_repair()
    }

    /// Has no effect on a verified replica.
    pub fn record_latent_damage(&mut self) {
        self.local.had_latent_damage |= !self.local.is_verified;
    }

    pub fn had_latent_damage(&self) -> bool {
        self.local.had_latent_damage
    }

    /// Returns whether a member has left the set, has lost its vote, or is being replaced for its absence.
    pub fn has_lost_member(&self) -> bool {
        let config = &self.local.config;
        config.members.iter().filter(|member| member.has_vote).count() < REPLICA_COUNT
            || config.retiring_member.is_none() && config.learners.iter().any(|learner| learner.session_id.is_some())
    }
}
