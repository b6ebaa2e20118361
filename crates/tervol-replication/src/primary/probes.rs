//! Chooses the backups that get a read probe at once. The others get it with their next append.
//!
//! One confirmation suffices, and each probe costs the primary a send, a wake-up and a receive. So a volume with many
//! reads probes only the backup that answered last, and the others if that one is late. See `journal/read-path.md`.

use std::collections::VecDeque;

use tervol_protocol::Timestamp;

use crate::ServerState;

/// The probes are counted in intervals of this fraction of the failure timeout.
const INTERVALS_PER_TIMEOUT: u32 = 100;
/// Below this count, a second probe costs little, and hides every delay of one backup.
const MIN_FREQUENT_PROBE_COUNT: u32 = 20;
/// A probe is late after this fraction of the failure timeout.
const HEDGE_DELAYS_PER_TIMEOUT: u32 = 2000;

#[derive(Default)]
pub(super) struct ProbeRouter {
    last_sequence: u64,
    interval_start: Timestamp,
    probe_count: u32,
    was_frequent: bool,
    /// The unconfirmed probes that only one backup got, with their send times. None is older than the hedge delay.
    single_probes: VecDeque<(u64, Timestamp)>,
    /// Every backup must get this probe or a later one.
    pub broadcast_sequence: u64,
}

impl ProbeRouter {
    /// Returns true while a probe may yet become late.
    pub fn advance(&mut self, server: &ServerState, sequence: u64, confirmed_sequence: u64) -> bool {
        while self.single_probes.pop_front_if(|(sequence, _)| *sequence <= confirmed_sequence).is_some() {}
        let hedge_delay = server.failure_timeout / HEDGE_DELAYS_PER_TIMEOUT;
        let mut is_broadcast = self.single_probes.front().is_some_and(|(_, time)| server.now - *time >= hedge_delay);
        if sequence > std::mem::replace(&mut self.last_sequence, sequence) {
            is_broadcast |= !self.count_probe(server);
            self.single_probes.push_back((sequence, server.now));
        }
        if is_broadcast {
            self.broadcast_sequence = sequence;
            self.single_probes.clear();
        }
        !self.single_probes.is_empty()
    }

    /// Returns whether one backup suffices for this probe. The first of each interval lets the faster backup take over.
    fn count_probe(&mut self, server: &ServerState) -> bool {
        let (interval, elapsed) = (server.failure_timeout / INTERVALS_PER_TIMEOUT, server.now - self.interval_start);
        if elapsed >= interval {
            self.was_frequent = self.probe_count >= MIN_FREQUENT_PROBE_COUNT && elapsed < 2 * interval;
            (self.interval_start, self.probe_count) = (server.now, 0);
        }
        self.probe_count += 1;
        self.was_frequent && self.probe_count > 1
    }
}
