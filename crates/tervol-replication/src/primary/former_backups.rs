//! Keeps sending the log to the backups that were evicted for silence, so that they rejoin without a rebuild session.
//!
//! Such a replica differs from a member that lags only in that it counts in no quorum. It never delays the guest.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Digest, Fenced, FollowerMessage, Lane, Lsn, Proof, ReplicaId, ServerId, Session, SessionId, VolumeConfig,
};

use super::Peer;
use crate::link::{Announcement, FollowerLink, LinkState};
use crate::local_state::LocalState;
use crate::{Context, ServerState};

/// The backlog travels on the guests' lane, so little of it is in flight.
const BACKLOG_WINDOW_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct FormerBackups {
    pub peers: Vec<Peer>,
}

pub(super) fn can_rejoin(config: &VolumeConfig, peer: &Peer) -> bool {
    config.find_learner(peer.link.endpoint.replica_id).is_some_and(|learner| learner.can_rejoin)
}

impl FormerBackups {
    /// Exchanges the evicted and the rejoined backups with `followers`.
    pub fn apply_config(&mut self, local: &LocalState, server: &ServerState, followers: &mut Vec<Peer>) {
        let config = &local.config;
        let is_member = |peer: &mut Peer| config.find_member(peer.link.endpoint.replica_id).is_some();
        followers.extend(self.peers.extract_if(.., is_member));
        self.peers.retain(|peer| can_rejoin(config, peer));
        for mut peer in followers.extract_if(.., |peer| can_rejoin(config, peer)) {
            // Its last acknowledgment may be that of a process which has ended, so it must match the log again.
            if peer.link.state == LinkState::Streaming {
                peer.link.restart(server, LinkState::Starting, peer.link.acknowledged_lsn);
            }
            peer.link.end_absence();
            self.peers.push(Peer { rebuild: None, ..peer });
        }
        for learner in config.learners.iter().filter(|learner| learner.can_rejoin) {
            if self.peers.iter().all(|peer| peer.link.endpoint.replica_id != learner.location.replica_id) {
                let session = Session { epoch: config.epoch, id: SessionId(0) };
                let mut link = FollowerLink::new(
                    config.volume_id,
                    &learner.location,
                    session,
                    Lane::Foreground,
                    &local.log,
                    server.now,
                );
                link.restart(server, LinkState::Starting, local.log.get_floor_lsn());
                self.peers.push(Peer { link, has_vote: true, rebuild: None });
            }
        }
    }

    /// Returns false if `message` is not from a former backup.
    pub fn handle_message(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        source: ServerId,
        message: &Fenced<FollowerMessage>,
    ) -> bool {
        let Some(link) = self.peers.iter_mut().map(|peer| &mut peer.link).find(|FollowerLink { endpoint, .. }| {
            (endpoint.replica_id, endpoint.server_id, endpoint.session) == (message.replica_id, source, message.session)
        }) else {
            return false;
        };
        link.record_receipt(context.server.now);
        match message.body {
            _ if link.state == LinkState::Detached => {}
            FollowerMessage::Acknowledge(acknowledgment) => {
                link.handle_acknowledgment(&local.log, context.server, acknowledgment)
            }
            FollowerMessage::Gap { round, last_lsn } => _ = link.handle_gap(context, round, last_lsn),
            FollowerMessage::RebuildRequired | FollowerMessage::SessionUnknown => link.detach(),
            _ => {}
        }
        true
    }

    /// Releases the log that is kept for them through `lsn`.
    pub fn detach_before(&mut self, lsn: Lsn) {
        self.peers.iter_mut().filter(|peer| peer.link.acknowledged_lsn < lsn).for_each(|peer| peer.link.detach());
    }

    pub fn send_records(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        saved_lsn: Lsn,
        announcement: Announcement,
    ) {
        let log = &local.log;
        for Peer { link, .. } in self.peers.iter_mut().filter(|peer| peer.link.state != LinkState::Detached) {
            let server = &*context.server;
            let missed_bytes = log.count_bytes(link.acknowledged_lsn, saved_lsn);
            let is_memory_low = server.memory.get_total().retained_bytes > server.limits.server_retention_bytes / 2;
            // A conversion and a comparison cover only the members, and so does the wait for the mark of an import.
            if missed_bytes >= server.limits.rejoin_bytes
                || missed_bytes > 0 && is_memory_low
                || link.reads_backlog(log)
                || link.is_disk_full
                || log.get_applied_state().checksum_phase.is_in_progress()
                || local.has_held_regions()
                || local.config.has_unfinished_import
            {
                link.detach();
                continue;
            }
            if announcement.is_heartbeat || !server.is_peer_silent(link.endpoint.server_id) {
                link.announcement = announcement;
                link.send_to_backup(log, context, BACKLOG_WINDOW_BYTES);
            }
        }
    }

    pub fn iter_required_lsns(&self) -> impl Iterator<Item = Lsn> {
        self.peers.iter().filter_map(|peer| peer.link.get_required_lsn())
    }

    pub fn list_detached_ids(&self) -> Vec<ReplicaId> {
        let detached_peers = self.peers.iter().filter(|peer| peer.link.state == LinkState::Detached);
        detached_peers.map(|peer| peer.link.endpoint.replica_id).collect()
    }

    /// Returns the proof that a former backup will have once it has acknowledged `target_lsn`, if that is imminent.
    pub fn find_proof(&self, local: &LocalState, server: &ServerState, target_lsn: Lsn) -> Option<Proof> {
        let Peer { link, .. } = self.peers.iter().find(|Peer { link, .. }| {
            link.state == LinkState::Streaming && link.sent_lsn >= target_lsn && !link.has_failed(server)
                || mutation::is_enabled(Mutation::RejoinWithoutLog)
        })?;
        Some(Proof {
            replica_id: link.endpoint.replica_id,
            session: Session { epoch: local.header.sealed_epoch, id: SessionId(0) },
            base_lsn: link.acknowledged_lsn,
            target_lsn,
            digest: Digest::default(),
        })
    }
}
