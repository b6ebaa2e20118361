//! The checks of pins and backlogs.

use tervol_protocol::{Position, VolumeId};

use super::Simulation;
use crate::Violation;

impl Simulation {
    /// A member that would claim the pin of this epoch in an election must have the write at `saved`, which is being acknowledged.
    pub(super) fn check_pinned_members(&mut self, volume_id: VolumeId, saved: Position) -> Result<(), Violation> {
        if !self.get_ledger(volume_id).pinned_epochs.contains(&saved.epoch) {
            return Ok(());
        }
        let Some(record) = self.get_cluster_state().get_volumes().get(&volume_id) else { return Ok(()) };
        let replicas = record.config.members.iter().filter_map(|member| self.inspect_location(&member.location));
        let mut pinned_replicas = replicas.filter(|replica| replica.pinned_epoch == Some(saved.epoch)).peekable();
        let has_pinned_replica = pinned_replicas.peek().is_some();
        if let Some(replica) = pinned_replicas.find(|replica| replica.durable_lsn < saved.lsn) {
            return Err(Violation::PinnedBackupBehind { replica_id: replica.replica_id, saved });
        }
        self.statistics.add_count("writes_saved_during_pins", has_pinned_replica.into());
        Ok(())
    }

    /// The first frame of a backlog may start before the first record that a member lacks, and ends with a whole record.
    pub(super) fn check_backlog_bound(&mut self, server: usize) {
        let (Some(core), limits) = (&self.servers[server].core, self.config.replication_limits) else { return };
        let limit_bytes =
            limits.max_backlog_bytes.saturating_add(limits.backlog_frame_bytes + self.checker.max_write_bytes);
        let backlog_bytes = core.inspect_replicas().iter().map(|replica| replica.backlog_bytes).max().unwrap_or(0);
        if backlog_bytes > limit_bytes {
            self.report_violation(Violation::BacklogBoundExceeded { server, backlog_bytes, limit_bytes });
        }
    }
}
