//! Finds a backup that stays much slower than another. It costs no latency yet, but would after one more failure.

use std::collections::BTreeMap;

use tervol_protocol::ReplicaId;

use super::Peer;
use crate::ServerState;

/// At five samples per failure timeout, a backup is reported after 30 timeouts.
const REPORTED_SCORE: u32 = 150;
const MAX_SCORE: u32 = 200;
const SLOWNESS_FACTOR: u32 = 4;

/// A slow sample adds one to a backup's score and any other subtracts two, so bursts never accumulate.
#[derive(Default)]
pub(super) struct SlowBackups {
    scores: BTreeMap<ReplicaId, u32>,
}

impl SlowBackups {
    pub fn record_sample(&mut self, peers: &[Peer], server: &ServerState) {
        let iter_backups = || peers.iter().filter(|peer| peer.is_healthy_backup(server));
        let min_delay = iter_backups().map(|peer| peer.link.get_append_delay(server)).min().unwrap_or_default();
        let threshold = (min_delay * SLOWNESS_FACTOR).max(server.failure_timeout / 10);
        let compute_score = |peer: &Peer| {
            let replica_id = peer.link.endpoint.replica_id;
            let score = self.scores.get(&replica_id).copied().unwrap_or(0);
            let is_slow = peer.link.get_append_delay(server) > threshold;
            (replica_id, if is_slow { (score + 1).min(MAX_SCORE) } else { score.saturating_sub(2) })
        };
        self.scores = iter_backups().map(compute_score).filter(|(_, score)| *score > 0).collect();
    }

    pub fn list_slow_members(&self) -> Vec<ReplicaId> {
        self.scores.iter().filter(|(_, score)| **score >= REPORTED_SCORE).map(|(replica_id, _)| *replica_id).collect()
    }
}
