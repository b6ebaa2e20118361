//! Decides whether a backup that has gone away stays a member, and keeps its backlog.
//!
//! Invariant: the log is retained from the acknowledged LSN of every link that is not detached. A kept backup whose backlog is
//! lost is detached, and so is evicted and rebuilt. See `journal/kept-members.md`.

use std::ops::RangeInclusive;

use tervol_protocol::{ClusterVersion, Lsn, REPLICA_COUNT};

use super::Primary;
use crate::local_state::LocalState;
use crate::{Context, JobOutput, ServerState};

impl Primary {
    /// An import, a conversion and a comparison wait for every member, and a promotion needs the absent one's seat.
    fn can_keep_backup(&self, local: &LocalState, server: &ServerState) -> bool {
        server.cluster_version >= ClusterVersion::V8
            && server.limits.max_backlog_bytes > 0
            && server.has_backlog_space
            && local.config.members.len() == REPLICA_COUNT
            && !local.config.has_unfinished_import
            && !local.log.get_applied_state().checksum_phase.is_in_progress()
            && !local.has_held_regions()
            && self.peers.iter().all(|peer| peer.rebuild.as_ref().is_none_or(|rebuild| rebuild.get_proof().is_none()))
    }

    /// Starts and ends the absences of the backups, and pins the other one.
    pub(super) fn update_absences(&mut self, local: &mut LocalState, context: &mut Context) {
        let can_keep_backup = self.can_keep_backup(local, context.server);
        self.membership.is_absence_allowed = can_keep_backup;
        let retention_bytes = self.get_retention_bytes(context.server);
        for peer in self.peers.iter_mut().filter(|peer| peer.rebuild.is_none()) {
            let link = &mut peer.link;
            if (can_keep_backup || link.is_kept()) && link.has_left(&local.log, context.server, retention_bytes) {
                link.start_absence(context.server);
                link.endpoint.discard_messages(context);
            }
            link.finish_replay(&local.log, context.server);
            // A replay would take the reserve of a full disk.
            if link.poll_absence_timeout(context) || link.is_kept() && !link.is_absent() && link.is_disk_full {
                link.detach();
            }
        }
        // The target of a handover must have the whole log.
        if self.handover.is_none() {
            self.membership.pin.follow_absences(local, context, &self.peers);
        }
    }

    /// Moves the records that only kept backups need to the disk. Without `is_partial_frame_due`, up to one frame stays in memory.
    pub(super) fn extend_backlog(&mut self, local: &mut LocalState, context: &mut Context, is_partial_frame_due: bool) {
        let links = self.peers.iter().map(|peer| &peer.link).filter(|link| link.reads_backlog(&local.log));
        let Some(required_lsn) = links.map(|link| link.acknowledged_lsn).min() else { return };
        if !local.log.extend_backlog(context, required_lsn, is_partial_frame_due) {
            let links = self.peers.iter_mut().map(|peer| &mut peer.link);
            links.filter(|link| link.is_kept() && link.acknowledged_lsn == required_lsn).for_each(|link| link.detach());
            self.detach_unserved_links(local);
        }
    }

    /// Must follow each loss of the backlog.
    pub fn detach_unserved_links(&mut self, local: &LocalState) {
        let peers = self.peers.iter_mut().chain(&mut self.membership.former_backups.peers);
        peers.for_each(|peer| peer.link.detach_if_behind(&local.log));
    }

    pub(super) fn handle_backlog_read(&mut self, lsns: &RangeInclusive<Lsn>, output: &JobOutput) {
        if let JobOutput::Records(records) = output {
            self.peers.iter_mut().for_each(|peer| peer.link.handle_backlog_records(lsns, records));
        }
    }

    pub fn has_kept_backup(&self) -> bool {
        self.peers.iter().any(|peer| peer.link.is_kept())
    }

    pub fn get_replay_bytes(&self) -> u64 {
        self.peers.iter().map(|peer| peer.link.get_replay_bytes()).sum()
    }
}
