//! Lets a follower that the controller has found slow fall behind, instead of pacing the guest to it.

use tervol_protocol::{BYPASS_DURATION, ReplicaId, Timestamp};

use super::Primary;
use crate::local_state::LocalState;
use crate::{Context, ServerState};

pub(super) struct Bypass {
    replica_id: ReplicaId,
    /// The follower must not be evicted, so it replays a backlog instead.
    must_stay: bool,
    end_time: Timestamp,
}

impl Primary {
    pub fn start_bypass(&mut self, server: &ServerState, replica_id: ReplicaId, must_stay: bool) {
        self.bypass = Some(Bypass { replica_id, must_stay, end_time: server.now + BYPASS_DURATION });
    }

    /// A bypass is suspended while no other backup progresses, because commits may soon depend on the slow follower.
    pub(super) fn update_bypass(&mut self, local: &LocalState, context: &mut Context) {
        let server = &*context.server;
        self.bypass.take_if(|bypass| bypass.end_time <= server.now);
        let bypassed_id = self.bypass.as_ref().map(|bypass| bypass.replica_id).filter(|replica_id| {
            let mut other_peers = self.peers.iter().filter(|peer| peer.link.endpoint.replica_id != *replica_id);
            other_peers
                .any(|peer| peer.is_healthy_backup(server) && !peer.link.is_stalled(server) && !peer.link.is_disk_full)
        });
        let must_stay = self.bypass.as_ref().is_some_and(|bypass| bypass.must_stay);
        for peer in &mut self.peers {
            let is_slow = Some(peer.link.endpoint.replica_id) == bypassed_id;
            peer.link.is_bypassed = is_slow && !must_stay;
            if is_slow && must_stay && self.membership.is_absence_allowed && peer.rebuild.is_none() {
                peer.link.extend_slow_replay(&local.log, context);
            }
        }
    }
}
