//! Chooses the backups that get a read probe.
//!
//! One confirmation suffices, and each probe costs the primary a send, a wake-up and a receive. So a volume with many
//! reads probes only the backup that answered last, and the others if that one is late. See `journal/read-path.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::{ReplicaId, Timestamp};

use super::Peer;
use crate::ServerState;
use crate::link::FollowerLink;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Below this count per interval, a second probe costs little, and hides every delay of one backup.
const MIN_FREQUENT_PROBE_COUNT: u32 = 20;
/// A probe is late after this time. On a longer path the second backup only gets its probes in batches.
const HEDGE_DELAY: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct ProbeRouter {
    last_sequence: u64,
    interval_start: Timestamp,
    probe_count: u32,
    was_frequent: bool,
    /// The unconfirmed probes that only one backup got, with their send times. None is older than `HEDGE_DELAY`.
    single_probes: VecDeque<(u64, Timestamp)>,
    /// Every backup must get this probe or a later one.
    broadcast_sequence: u64,
    /// The backup that got the last probe.
    target: Option<ReplicaId>,
}

impl ProbeRouter {
    /// Returns true while a probe may yet become late.
    pub fn route_probe(
        &mut self,
        server: &ServerState,
        peers: &[Peer],
        sequence: u64,
        confirmed_sequence: u64,
    ) -> bool {
        while self.single_probes.front().is_some_and(|(sequence, _)| *sequence <= confirmed_sequence) {
            self.single_probes.pop_front();
        }
        let mut is_broadcast = self.single_probes.front().is_some_and(|(_, time)| server.now - *time >= HEDGE_DELAY);
        if sequence > self.last_sequence {
            self.last_sequence = sequence;
            let backups = peers.iter().filter(|peer| peer.is_healthy_backup(server));
            let target = backups.max_by_key(|peer| peer.link.confirmed_probe_sequence);
            self.target = target.map(|peer| peer.link.endpoint.replica_id);
            is_broadcast |= !self.count_probe(server) || self.target.is_none();
            self.single_probes.push_back((sequence, server.now));
        }
        if is_broadcast {
            self.broadcast_sequence = sequence;
            self.single_probes.clear();
        }
        !self.single_probes.is_empty()
    }

    /// Returns the probe that `link` must send now, unless it has sent that one or a later one.
    pub fn get_sequence(&self, link: &FollowerLink) -> u64 {
        if self.target == Some(link.endpoint.replica_id) { self.last_sequence } else { self.broadcast_sequence }
    }

    /// Returns whether one backup suffices for this probe. The first of each interval lets the faster backup take over.
    fn count_probe(&mut self, server: &ServerState) -> bool {
        let elapsed = server.now - self.interval_start;
        if elapsed >= SAMPLE_INTERVAL {
            self.was_frequent = self.probe_count >= MIN_FREQUENT_PROBE_COUNT && elapsed < 2 * SAMPLE_INTERVAL;
            self.interval_start = server.now;
            self.probe_count = 0;
        }
        self.probe_count += 1;
        self.was_frequent && self.probe_count > 1
    }
}
