//! Lets a follower that the controller has found slow fall behind, instead of pacing the guest to it.

use tervol_protocol::{BYPASS_DURATION, ReplicaId, Timestamp};

use super::Primary;
use crate::ServerState;

pub(super) struct Bypass {
    replica_id: ReplicaId,
    end_time: Timestamp,
}

impl Primary {
    pub fn start_bypass(&mut self, server: &ServerState, replica_id: ReplicaId) {
        self.bypass = Some(Bypass { replica_id, end_time: server.now + BYPASS_DURATION });
    }

    /// A bypass is suspended while no other backup progresses, because commits may soon depend on the slow follower.
    pub(super) fn update_bypass(&mut self, server: &ServerState) {
        self.bypass.take_if(|bypass| bypass.end_time <= server.now);
        let bypassed_id = self.bypass.as_ref().map(|bypass| bypass.replica_id).filter(|replica_id| {
            let mut other_peers = self.peers.iter().filter(|peer| peer.link.endpoint.replica_id != *replica_id);
            other_peers
                .any(|peer| peer.is_healthy_backup(server) && !peer.link.is_stalled(server) && !peer.link.is_disk_full)
        });
        for peer in &mut self.peers {
            peer.link.is_bypassed = Some(peer.link.endpoint.replica_id) == bypassed_id;
        }
    }
}
