//! Decides when a guest write gets its LSN, and keeps the retained log within its budget.

use tervol_protocol::{Lsn, SessionEndReason};

use super::Primary;
use crate::replica::LocalState;
use crate::{Context, ServerState};

impl Primary {
    /// The volume's budget, reduced to what the server's other replicas leave.
    pub(super) fn get_retention_bytes(&self, server: &ServerState) -> u64 {
        let other_bytes = server.retained_bytes.saturating_sub(self.accounted_bytes);
        server.limits.server_retention_bytes.saturating_sub(other_bytes).min(server.limits.volume_retention_bytes)
    }

    /// Sequences the writes that fit. Returns true if one waits for something other than this volume's own events.
    pub(super) fn admit_writes(&mut self, local: &mut LocalState, context: &mut Context) -> bool {
        self.frontend.writes.resolve_edge_blocks(local, context);
        let limits = context.server.limits;
        let retention_bytes = self.get_retention_bytes(context.server);
        for peer in &mut self.peers {
            peer.link.lag_target_bytes = match &peer.rebuild {
                Some(rebuild) => rebuild.get_lag_target(retention_bytes, limits.window_bytes),
                None => limits.window_bytes.min(retention_bytes / 2),
            };
        }
        let is_disk_full = context.server.is_disk_full
            || self.peers.iter().any(|peer| peer.link.is_disk_full && peer.is_healthy_backup(context.server));
        while let Some(size_bytes) = self.frontend.writes.get_next_size_bytes() {
            let unapplied_bytes = local.log.count_bytes_after(local.log.get_applied_lsn());
            if self.handover.is_some() || !self.membership.is_redundant() || unapplied_bytes >= limits.window_bytes {
                return false;
            }
            if self.peers.iter().any(|peer| peer.link.is_pacing_guest(&local.log, context.server)) {
                context.server.counters.paced_writes += 1;
                self.paced_time = Some(context.server.now);
                return true;
            }
            if context.server.wal_backlog_bytes >= limits.wal_backlog_bytes
                || !self.free_log(local, context, retention_bytes.saturating_sub(size_bytes))
            {
                return true;
            }
            let Some(stream) = &mut self.frontend.stream else { break };
            self.frontend.writes.sequence_next(local, context, stream, is_disk_full);
            context.server.wal_backlog_bytes += size_bytes;
            self.peers.iter_mut().for_each(|peer| peer.link.charge_credit(&local.log, context.server, size_bytes));
        }
        // Other volumes may need the budget that an idle one holds.
        self.free_log(local, context, retention_bytes);
        false
    }

    /// Detaches the followers that keep the log above `max_bytes`. Returns whether the log now fits or is empty.
    fn free_log(&mut self, local: &mut LocalState, context: &mut Context, max_bytes: u64) -> bool {
        // When other volumes have used up the budget, a follower that is only a round trip behind is not at fault.
        let tolerated_bytes =
            (context.server.limits.window_bytes / 8).min(context.server.limits.volume_retention_bytes / 8);
        while local.log.get_retained_bytes() > max_bytes {
            let attached = self.peers.iter_mut().filter_map(|peer| Some((peer.link.get_required_lsn()?, peer)));
            let Some((_, peer)) = attached.min_by_key(|(lsn, _)| *lsn) else { return false };
            let lag_bytes = local.log.count_bytes(peer.link.acknowledged_lsn, local.log.get_applied_lsn());
            if lag_bytes == 0 || lag_bytes <= tolerated_bytes && !peer.link.is_congested(context.server) {
                return false;
            }
            context.server.counters.retention_overflows += 1;
            match &mut peer.rebuild {
                Some(rebuild) => rebuild.end_session(context, &mut peer.link, SessionEndReason::RetentionExceeded),
                None => peer.link.detach(),
            }
            self.release_log(local);
        }
        true
    }

    pub(super) fn release_log(&self, local: &mut LocalState) {
        let required_lsn = self.peers.iter().filter_map(|peer| peer.link.get_required_lsn()).min();
        local.log.release_through(required_lsn.unwrap_or(Lsn(u64::MAX)));
    }
}
