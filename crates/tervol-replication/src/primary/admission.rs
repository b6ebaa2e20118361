//! Decides when a guest write gets its LSN, and keeps the retained log within its budget.
//!
//! Every limit here delays the guest. None removes a backup, unless it has failed or is bypassed.

use tervol_protocol::{Lsn, MAX_TRANSFER_BYTES, ReplicaId, SessionEndReason, Throttle, ThrottleCause};

use super::space::SpaceVerdict;
use super::{Peer, Primary};
use crate::local_state::LocalState;
use crate::{Context, ServerState};

impl Peer {
    pub(super) fn describe_throttle(&self) -> Throttle {
        let cause = if self.rebuild.is_some() { ThrottleCause::Learner } else { ThrottleCause::Backup };
        Throttle { cause, replica_id: self.link.endpoint.replica_id }
    }
}

impl Primary {
    /// The volume's budget, reduced to what the server's other replicas and the queued requests leave. It always has
    /// room for one large record, so that others cannot starve it.
    pub(super) fn get_retention_bytes(&self, server: &ServerState) -> u64 {
        let limits = server.limits;
        let other_bytes = server.memory.get_total().retained_bytes.saturating_sub(self.accounted_bytes)
            + server.memory.get_total().request_bytes;
        let min_bytes = MAX_TRANSFER_BYTES.min(limits.window_bytes);
        limits.server_retention_bytes.saturating_sub(other_bytes).max(min_bytes).min(limits.volume_retention_bytes)
    }

    /// Returns the limit on the unapplied records, which is also that on a backup's lag. Each member holds both, so
    /// it is half of what the member with the least memory can hold.
    fn get_window_bytes(&self, server: &ServerState, retention_bytes: u64) -> u64 {
        let is_prompt = |peer: &&Peer| peer.rebuild.is_none() && !peer.link.is_kept() && !peer.link.is_stalled(server);
        let backups = self.peers.iter().filter(is_prompt);
        let member_bytes = backups.map(|peer| peer.link.get_receive_window_bytes()).fold(retention_bytes, u64::min);
        server.limits.window_bytes.min(member_bytes.div_ceil(2))
    }

    /// Sequences the writes that fit. Returns what the next one waits for.
    pub(super) fn admit_writes(&mut self, local: &mut LocalState, context: &mut Context) -> Option<Throttle> {
        self.frontend.fence_ended_attachment(local, context);
        self.frontend.writes.resolve_edge_blocks(local, context);
        let retention_bytes = self.get_retention_bytes(context.server);
        let window_bytes = self.get_window_bytes(context.server, retention_bytes);
        for peer in &mut self.peers {
            peer.link.lag_target_bytes = match &peer.rebuild {
                Some(rebuild) => rebuild.get_lag_target(retention_bytes, context.server.limits.window_bytes),
                None => window_bytes.min(peer.link.get_max_backup_lag_bytes(context.server.now)),
            };
        }
        while let Some(size_bytes) = self.frontend.writes.get_next_size_bytes() {
            if self.handover.is_some() || self.has_barrier() || !self.membership.is_redundant() {
                return None;
            }
            let verdict = if self.frontend.writes.is_next_trim() {
                let needs_space = self.frontend.writes.has_next_payload();
                self.space_gate.decide_trim_admission(context, &mut self.peers, needs_space, local.log.get_last_lsn())
            } else {
                self.space_gate.decide_admission(context, &mut self.peers)
            };
            if verdict == SpaceVerdict::Wait {
                return Some(Throttle { cause: ThrottleCause::DiskSpace, replica_id: self.find_full_member(local) });
            }
            if local.log.count_bytes_after(local.log.get_applied_lsn()) >= window_bytes {
                return self.find_bottleneck(local);
            }
            if let Some(peer) = self.peers.iter().find(|peer| peer.link.is_pacing_guest(&local.log, context.server)) {
                context.server.counters.paced_writes += 1;
                self.paced_time = Some(context.server.now);
                return Some(peer.describe_throttle());
            }
            if let Err(throttle) = self.free_log(local, context, retention_bytes.saturating_sub(size_bytes)) {
                return Some(throttle);
            }
            let Some(stream) = &mut self.frontend.stream else { break };
            let previous_lsn = local.log.get_last_lsn();
            self.frontend.writes.sequence_next(local, context, stream, verdict == SpaceVerdict::Refuse);
            for record in local.log.iter_records(previous_lsn, local.log.get_last_lsn()) {
                context.count_reserve_use(record);
            }
            self.peers.iter_mut().for_each(|peer| peer.link.charge_credit(&local.log, context.server, size_bytes));
        }
        // Other volumes may need the budget that an idle one holds.
        let _ = self.free_log(local, context, retention_bytes);
        None
    }

    fn find_full_member(&self, local: &LocalState) -> ReplicaId {
        let full_peer = self.peers.iter().find(|peer| peer.link.is_disk_full);
        full_peer.map_or(local.replica_id, |peer| peer.link.endpoint.replica_id)
    }

    /// Shrinks the log to `max_bytes` by detaching failed or bypassed backups and stalled learners. Fails with what holds the rest.
    fn free_log(&mut self, local: &mut LocalState, context: &mut Context, max_bytes: u64) -> Result<(), Throttle> {
        if local.log.get_retained_bytes() <= max_bytes {
            // Records are normally released later, once the links have seen whether their commit is urgent.
            return Ok(());
        }
        self.extend_backlog(local, context, true);
        self.release_log(local);
        if local.log.get_retained_bytes() > max_bytes {
            self.membership.former_backups.detach_before(local.log.get_applied_lsn());
            self.release_log(local);
        }
        while local.log.get_retained_bytes() > max_bytes {
            let is_backlog_read = self.peers.iter().any(|peer| peer.link.reads_backlog(&local.log));
            let attached = self.peers.iter_mut().filter_map(|peer| Some((peer.link.get_memory_lsn(&local.log)?, peer)));
            // Records that wait for their backlog frame are no follower's fault.
            let backlog_lsn = if is_backlog_read { local.log.get_floor_lsn().next() } else { Lsn(u64::MAX) };
            let lagging = attached.filter(|(lsn, _)| *lsn < local.log.get_applied_lsn().min(backlog_lsn));
            let Some((_, peer)) = lagging.min_by_key(|(lsn, _)| *lsn) else {
                return Err(Throttle { cause: ThrottleCause::PrimaryMemory, replica_id: local.replica_id });
            };
            match &mut peer.rebuild {
                Some(rebuild) if peer.link.is_stalled(context.server) => {
                    rebuild.end_session(context, &mut peer.link, SessionEndReason::RetentionExceeded)
                }
                None if peer.link.has_failed(context.server) || peer.link.is_bypassed => peer.link.detach(),
                _ => return Err(peer.describe_throttle()),
            }
            context.server.counters.retention_overflows += 1;
            self.release_log(local);
        }
        Ok(())
    }

    pub(super) fn release_log(&self, local: &mut LocalState) {
        let iter_links = || self.peers.iter().chain(&self.membership.former_backups.peers).map(|peer| &peer.link);
        let required_lsn = iter_links().filter_map(|link| link.get_required_lsn()).min();
        local.log.release_through(required_lsn.unwrap_or(Lsn(u64::MAX)));
        if local.log.has_backlog() {
            let memory_lsn = iter_links().filter_map(|link| link.get_memory_lsn(&local.log)).min();
            local.log.release_stored_through(memory_lsn.unwrap_or(Lsn(u64::MAX)));
        }
    }
}
