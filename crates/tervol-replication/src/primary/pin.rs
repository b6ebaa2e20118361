//! Pins one backup while the other is absent or replaying, so that its seal report alone can elect it.
//!
//! Invariant: from the pin record on, every commit and read probe needs the primary and the pinned backup, until that has acknowledged the release
//! record or has left the config. See `journal/kept-members.md`.

use tervol_protocol::{Lsn, PinnedBackup, RecordBody, ReplicaId};

use super::Peer;
use crate::Context;
use crate::link::{FollowerLink, LinkState};
use crate::local_state::LocalState;

#[derive(Default)]
pub(super) struct Pin {
    backup: Option<PinnedBackup>,
    is_releasing: bool,
    /// The LSN of the last pin or release record.
    last_lsn: Lsn,
}

fn describe_backup(link: &FollowerLink) -> Option<PinnedBackup> {
    Some(PinnedBackup {
        replica_id: link.endpoint.replica_id,
        session_id: link.endpoint.session.id,
        boot_id: link.boot_id?,
    })
}

impl Pin {
    pub fn get_replica_id(&self) -> Option<ReplicaId> {
        self.backup.map(|backup| backup.replica_id)
    }

    /// An evicted backup that rejoins without a reset must have this LSN, or it could still take itself for pinned.
    pub fn get_last_lsn(&self) -> Lsn {
        self.last_lsn
    }

    fn log_change(&mut self, local: &mut LocalState, context: &mut Context, backup: Option<PinnedBackup>) {
        context.server.counters.pins_logged += u64::from(backup.is_some());
        self.last_lsn = local.log.sequence_record(context, local.header.sealed_epoch, RecordBody::PinBackup(backup));
        self.backup = backup.or(self.backup);
        self.is_releasing = backup.is_none();
    }

    pub fn apply_config(&mut self, local: &mut LocalState, context: &mut Context) {
        if self.get_replica_id().is_some_and(|replica_id| local.config.find_member(replica_id).is_none()) {
            self.log_change(local, context, None);
            self.backup = None;
        }
    }

    /// Logs the pin or the release that is due.
    pub fn follow_absences(&mut self, local: &mut LocalState, context: &mut Context, peers: &[Peer]) {
        let iter_backups = || peers.iter().filter(|peer| peer.rebuild.is_none());
        let pinned_peer = iter_backups().find(|peer| Some(peer.link.endpoint.replica_id) == self.get_replica_id());
        if self.is_releasing && pinned_peer.is_some_and(|peer| peer.link.acknowledged_lsn >= self.last_lsn) {
            self.backup = None;
        }
        let is_pinned = |peer: &Peer| Some(peer.link.endpoint.replica_id) == self.get_replica_id();
        if !iter_backups().any(|peer| peer.link.is_kept() && !is_pinned(peer)) {
            if self.backup.is_some() && !self.is_releasing {
                self.log_change(local, context, None);
            }
            return;
        }
        // A backup that is about to fail too would have to be evicted, although the other may return first.
        let server = &*context.server;
        let candidate = iter_backups()
            .filter(|peer| self.backup.is_none() || is_pinned(peer))
            .find(|peer| peer.link.state == LinkState::Streaming && peer.is_responsive_backup(server));
        // A restart has cleared the pin of that backup, so its new process is pinned again.
        if let Some(backup) = candidate.and_then(|peer| describe_backup(&peer.link))
            && (self.is_releasing || self.backup != Some(backup))
        {
            self.log_change(local, context, Some(backup));
        }
    }
}
