//! The survivor of a forced recovery.
//!
//! An incomplete survivor votes on the strength of its config alone. Its disk and its inventory show it as complete only once
//! its log has discarded the damage, so the loss of that config never leaves it looking like an intact replica.

use tervol_protocol::{Coverage, ForcedRecovery, Lsn, RecordBody, SnapshotId};

use super::LocalState;
use crate::{Context, Job, JobTag};

impl LocalState {
    fn find_own_recovery(&self) -> Option<&ForcedRecovery> {
        let recovery = self.config.recovery.as_ref()?;
        self.config.find_member(self.replica_id).is_some_and(|member| member.has_vote).then_some(recovery)
    }

    fn list_damage_records(&self) -> Vec<RecordBody> {
        self.config.recovery.iter().flat_map(|recovery| recovery.damage.list_records()).collect()
    }

    /// Returns whether the operator has accepted whatever this replica lacks.
    pub(super) fn is_accepted_survivor(&self) -> bool {
        self.find_own_recovery().is_some_and(|recovery| {
            let position = self.log.get_position(self.log.get_last_lsn());
            // A crash may separate the first record of the recovery from the checkpoint of `finish_recovery`.
            let has_continued = position.epoch >= recovery.epoch && !self.is_quarantined;
            (position == recovery.position || has_continued) && self.header.sealed_epoch <= self.config.epoch
        })
    }

    /// Returns whether a forced recovery deletes the snapshot `id`.
    pub fn is_snapshot_damaged(&self, id: SnapshotId) -> bool {
        self.config.recovery.as_ref().is_some_and(|recovery| recovery.damage.snapshot_ids.contains(&id.into()))
    }

    /// Ends the suspicion of the survivor. The caller then seals the config's epoch, which writes the header.
    pub fn accept_recovery(&mut self, context: &mut Context) {
        if self.find_own_recovery().is_some_and(|recovery| self.header.sealed_epoch < recovery.epoch) {
            self.header.is_suspect = false;
            if self.is_quarantined && self.is_accepted_survivor() {
                self.is_quarantined = false;
                // The store replaces the replica, and logs the seal only once no start can quarantine its successor.
                context.io.set_coverage(self.coverage.clone());
            }
        }
    }

    /// Logs the first record of this primary's epoch, and then those that discard the damage. Returns the LSN of the first.
    pub fn start_epoch(&mut self, context: &mut Context) -> Lsn {
        let epoch = self.header.sealed_epoch;
        let start_lsn = self.log.sequence_record(context, epoch, RecordBody::EpochStart);
        for body in self.list_damage_records() {
            self.log.sequence_record(context, epoch, body);
        }
        start_lsn
    }

    /// Stores the survivor as complete once the records of [`Self::start_epoch`], which returned `start_lsn`, are durable.
    pub fn finish_recovery(&mut self, context: &mut Context, start_lsn: Lsn) {
        if !self.coverage.is_complete
            && self.is_accepted_survivor()
            && self.log.get_durable_lsn().0 >= start_lsn.0 + self.list_damage_records().len() as u64
        {
            self.coverage = Coverage { session: self.coverage.session, ..Coverage::new_complete() };
            context.io.set_coverage(self.coverage.clone());
            context.io.start_job(JobTag::RepairCheckpoint, Job::Checkpoint);
        }
    }
}
