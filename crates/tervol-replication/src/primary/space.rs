//! Decides what happens to a write while a member's disk is full.

use tervol_protocol::{Lsn, Timestamp};

use super::Peer;
use crate::{Context, ServerState};

/// While a member is full, the partial trims of a volume may take this many blocks of its reserve. Each server also
/// limits the sum for all its replicas.
const MAX_RESERVE_TRIM_COUNT: u64 = 1024;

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
    /// The trims that have needed space since no member was full, and the LSN that precedes the last of them.
    reserve_trim_count: u64,
    reserve_trim_lsn: Lsn,
}

fn is_full_backup(server: &ServerState, peer: &Peer) -> bool {
    peer.link.is_disk_full && peer.is_healthy_backup(server)
}

fn has_full_member(context: &Context, peers: &[Peer]) -> bool {
    context.is_replica_full() || peers.iter().any(|peer| is_full_backup(context.server, peer))
}

impl SpaceGate {
    /// A partial trim `needs_space` if it writes a block: on any member, a snapshot or a clone may keep the old version.
    /// The call is repeated with the same `last_lsn` while the trim waits.
    pub fn decide_trim_admission(
        &mut self,
        context: &Context,
        peers: &mut [Peer],
        needs_space: bool,
        last_lsn: Lsn,
    ) -> SpaceVerdict {
        let server = &*context.server;
        if server.is_wal_exhausted
            || peers.iter().any(|peer| is_full_backup(server, peer) && peer.link.is_wal_exhausted)
        {
            let is_admitted = self.decide_admission(context, peers) == SpaceVerdict::Admit;
            return if is_admitted { SpaceVerdict::Admit } else { SpaceVerdict::Wait };
        }
        if needs_space {
            // If only a backup shares the blocks, the limit of its server applies.
            let is_counted = context.io.may_overwrite_take_space();
            self.reserve_trim_count +=
                u64::from(is_counted && std::mem::replace(&mut self.reserve_trim_lsn, last_lsn) != last_lsn);
            let is_limit_reached = is_counted && self.reserve_trim_count > MAX_RESERVE_TRIM_COUNT
                || context.is_trim_reserve_exhausted()
                || peers.iter().any(|peer| is_full_backup(server, peer) && peer.link.is_trim_reserve_exhausted);
            if is_limit_reached || !has_full_member(context, peers) {
                return self.decide_admission(context, peers);
            }
        }
        // The next write waits until the backups have had time to report the space that the trim frees.
        self.shortage = None;
        SpaceVerdict::Admit
    }

    /// If this server and one backup have room, detaches the full backups, which the membership rule then evicts.
    pub fn decide_admission(&mut self, context: &Context, peers: &mut [Peer]) -> SpaceVerdict {
        let server = &*context.server;
        if !has_full_member(context, peers) {
            *self = Self::default();
            return SpaceVerdict::Admit;
        }
        // A backup reports its space in acknowledgments, so an earlier state may be outdated.
        let report_delay = server.timeouts.full_disk_report_delay;
        let ongoing = self.shortage.filter(|shortage| server.now - shortage.last_write_time < report_delay);
        let first_write_time = ongoing.map_or(server.now, |shortage| shortage.first_write_time);
        self.shortage = Some(Shortage { first_write_time, last_write_time: server.now });
        let duration = server.now - first_write_time;
        let has_free_space = |peer: &&Peer| !peer.link.is_disk_full && peer.is_healthy_backup(server);
        match (context.is_replica_full(), peers.iter().filter(has_free_space).count()) {
            _ if duration < report_delay => SpaceVerdict::Wait,
            (true, 2..) if duration < server.timeouts.full_disk_handover => SpaceVerdict::Wait,
            (false, 1..) => {
                peers.iter_mut().filter(|peer| is_full_backup(server, peer)).for_each(|peer| peer.link.detach());
                self.shortage = None;
                SpaceVerdict::Admit
            }
            _ if server.is_purge_expected() => SpaceVerdict::Wait,
            _ if peers.iter().any(|peer| is_full_backup(server, peer) && peer.link.is_purge_expected) => {
                SpaceVerdict::Wait
            }
            _ => SpaceVerdict::Refuse,
        }
    }
}
