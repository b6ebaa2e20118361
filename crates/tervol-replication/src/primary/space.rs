//! Decides what happens to a write while a member's disk is full.

use tervol_protocol::Timestamp;

use super::Peer;
use crate::ServerState;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SpaceVerdict {
    Admit,
    Wait,
    Refuse,
}

/// Consecutive writes that have found a full member.
#[derive(Clone, Copy)]
struct Shortage {
    first_write_time: Timestamp,
    last_write_time: Timestamp,
}

#[derive(Default)]
pub(super) struct SpaceGate {
    shortage: Option<Shortage>,
}

impl SpaceGate {
    /// The next write waits until the backups have had time to report the space that the trim frees.
    pub fn record_trim(&mut self) {
        self.shortage = None;
    }

    /// If this server and one backup have room, detaches the full backups, which the membership rule then evicts.
    pub fn decide_admission(&mut self, server: &ServerState, peers: &mut [Peer]) -> SpaceVerdict {
        let is_full_backup = |peer: &Peer| peer.link.is_disk_full && peer.is_healthy_backup(server);
        if !server.is_disk_full && !peers.iter().any(is_full_backup) {
            self.shortage = None;
            return SpaceVerdict::Admit;
        }
        // A backup reports its space in acknowledgments, so an earlier state may be outdated.
        let report_delay = server.timeouts.full_disk_report_delay;
        let ongoing = self.shortage.filter(|shortage| server.now - shortage.last_write_time < report_delay);
        let first_write_time = ongoing.map_or(server.now, |shortage| shortage.first_write_time);
        self.shortage = Some(Shortage { first_write_time, last_write_time: server.now });
        let duration = server.now - first_write_time;
        let has_free_space = |peer: &&Peer| !peer.link.is_disk_full && peer.is_healthy_backup(server);
        match (server.is_disk_full, peers.iter().filter(has_free_space).count()) {
            _ if duration < report_delay => SpaceVerdict::Wait,
            (true, 2..) if duration < server.timeouts.full_disk_handover => SpaceVerdict::Wait,
            (false, 1..) => {
                peers.iter_mut().filter(|peer| is_full_backup(peer)).for_each(|peer| peer.link.detach());
                self.shortage = None;
                SpaceVerdict::Admit
            }
            _ => SpaceVerdict::Refuse,
        }
    }
}
