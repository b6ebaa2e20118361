//! The versions from before a checksum conversion, any of which may be stale until two members have compared them.
//!
//! A former member may join a sole member because it has its own copy of those versions. Before then, it therefore gets none from a
//! member, or from a new replica that has copied one.

use tervol_protocol::{BlockVersions, ChecksumPhase, Epoch, Learner, Lsn, REPLICA_COUNT};

use super::LocalState;

#[derive(Default)]
pub(crate) struct UnconfirmedVersions {
    /// An upper bound for the phase `Comparing`, which no longer has that LSN.
    last_crc_lsn: Option<Lsn>,
    /// The epoch in which this replica is the primary and has compared all members.
    pub compared_epoch: Option<Epoch>,
}

impl LocalState {
    /// Returns the highest stamp of a version that may have had only a CRC32C on some member, or `None` outside a conversion.
    pub fn find_last_unconverted_stamp(&self) -> Option<Lsn> {
        match self.log.get_applied_state().checksum_phase {
            ChecksumPhase::Native | ChecksumPhase::Converted => None,
            ChecksumPhase::Comparing => self.unconfirmed_versions.last_crc_lsn.or(Some(self.log.get_applied_lsn())),
            phase => Some(phase.get_last_crc_lsn()),
        }
    }

    pub fn track_checksum_phase(&mut self) {
        self.unconfirmed_versions.last_crc_lsn = self.find_last_unconverted_stamp().filter(|lsn| lsn.0 < u64::MAX);
    }

    /// Returns the highest stamp of the data that this replica must not send to `learner`. A forced recovery and a resolution
    /// accept this replica's content.
    pub fn find_last_withheld_stamp(&self, learner: &Learner) -> Option<Lsn> {
        let config = &self.config;
        // Only an admission sets `was_member`.
        let is_withheld = (learner.was_member || learner.session_id.is_none())
            && config.members.len() < REPLICA_COUNT
            && !config.find_learner(self.replica_id).is_some_and(|own| own.was_member)
            && self.unconfirmed_versions.compared_epoch != Some(self.header.sealed_epoch)
            && config.recovery.is_none()
            && !config.is_replica_chosen(self.replica_id);
        self.find_last_unconverted_stamp().filter(|_| is_withheld)
    }
}

pub(crate) fn has_withheld_data(versions: &BlockVersions, last_withheld_stamp: Option<Lsn>) -> bool {
    versions.runs.iter().any(|run| run.has_data && Some(run.stamp) <= last_withheld_stamp)
}
