//! Sends to one backup in periodic batches while the server is overloaded.
//!
//! A server in a large cluster shares most connections with no other volume, so each message is a packet and a system
//! call of its own. Placement gives each volume one backup whose connection is shared. A commit and a read need only
//! that one. Deferring the other only delays messages, so no promise depends on it. See `journal/fleet-scale.md`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{Lsn, ReplicaId, ServerId, Timestamp};

use super::Peer;
use super::link::{Link, LinkState};
use crate::ServerState;
use crate::log::Log;

/// Requests queue on a server that holds this many on average, so fewer packets save more time than the faster of two
/// backups does.
const OVERLOAD_REQUEST_COUNT: u32 = 8;
/// With fewer backup servers, every connection is shared.
const MIN_BACKUP_SERVER_COUNT: usize = 6;
/// How many times more volumes the prompt backup's connection must carry.
const MIN_SHARING_RATIO: u32 = 2;
const LOAD_PERIODS_PER_TIMEOUT: u32 = 2;
const BATCHES_PER_TIMEOUT: u32 = 10;
/// A larger batch saves nothing.
const MAX_BATCH_BYTES: u64 = 128 << 10;
/// Deferral ends while the prompt backup owes an answer for this fraction of the failure timeout.
const HEDGE_DELAYS_PER_TIMEOUT: u32 = 20;

#[derive(Default)]
struct LoadSample {
    /// Divided by the period, this is the mean number of requests on the server.
    total_latency: Duration,
    /// The primaries with traffic, by the servers of their backups.
    volume_counts: FxHashMap<ServerId, u32>,
}

/// The load of all primaries of a server.
#[derive(Default)]
pub(crate) struct PrimaryLoad {
    period_start: Timestamp,
    current: LoadSample,
    /// The last period's `volume_counts` if the server was overloaded and had many peers. Otherwise empty.
    volume_counts: FxHashMap<ServerId, u32>,
}

impl PrimaryLoad {
    pub fn record_latency(&mut self, latency: Duration) {
        self.current.total_latency += latency;
    }

    fn advance(&mut self, now: Timestamp, failure_timeout: Duration) {
        let elapsed = now - self.period_start;
        if elapsed >= failure_timeout / LOAD_PERIODS_PER_TIMEOUT {
            let sample = std::mem::take(&mut self.current);
            let can_gain = sample.total_latency >= elapsed * OVERLOAD_REQUEST_COUNT
                && sample.volume_counts.len() >= MIN_BACKUP_SERVER_COUNT;
            self.volume_counts = if can_gain { sample.volume_counts } else { FxHashMap::default() };
            self.period_start = now;
        }
    }

    /// Returns the index of the backup to defer.
    fn choose_deferred_backup(&self, server_ids: [ServerId; 2]) -> Option<usize> {
        let counts = [self.volume_counts.get(&server_ids[0])?, self.volume_counts.get(&server_ids[1])?];
        (0..2).find(|index| counts[index ^ 1] >= &(counts[*index] * MIN_SHARING_RATIO))
    }
}

/// How far a volume's backups must follow.
#[derive(Clone, Copy, Default, PartialEq)]
struct Demand {
    lsn: Lsn,
    probe_sequence: u64,
}

#[derive(Default)]
pub(super) struct Deferral {
    /// The start of the last period in which this volume was counted, and its demand then.
    counted: (Timestamp, Demand),
    /// A demand that the prompt backup has not met yet, and since when.
    pending: Option<(Demand, Timestamp)>,
    batch_index: u128,
}

impl Deferral {
    /// Returns the backup that gets no message now.
    pub fn advance(
        &mut self,
        server: &mut ServerState,
        log: &Log,
        peers: &[Peer],
        probe_sequence: u64,
    ) -> Option<ReplicaId> {
        let (now, demand) = (server.now, Demand { lsn: log.get_last_lsn(), probe_sequence });
        let load = &mut server.primary_load;
        load.advance(now, server.failure_timeout);
        if self.counted.0 != load.period_start && self.counted.1 != demand {
            self.counted = (load.period_start, demand);
            peers
                .iter()
                .for_each(|peer| *load.current.volume_counts.entry(peer.link.endpoint.server_id).or_default() += 1);
        }
        let [first, second] = peers else { return None };
        let index = load.choose_deferred_backup([first, second].map(|peer| peer.link.endpoint.server_id))?;
        let (deferred, prompt) = (&peers[index].link, &peers[index ^ 1].link);
        let is_prompt_late = self.poll_lateness(server, prompt, demand);
        // The periods are aligned, so that the volumes of one connection share a packet.
        let batch_index = now.0.as_micros() / (server.failure_timeout / BATCHES_PER_TIMEOUT).as_micros().max(1);
        let is_due = std::mem::replace(&mut self.batch_index, batch_index) != batch_index;
        let can_defer =
            peers.iter().all(|peer| peer.is_healthy_backup(server) && peer.link.state == LinkState::Streaming)
                && log.count_bytes_after(deferred.sent_lsn) < MAX_BATCH_BYTES;
        (can_defer && !is_due && !is_prompt_late).then_some(deferred.endpoint.replica_id)
    }

    fn poll_lateness(&mut self, server: &ServerState, prompt: &Link, demand: Demand) -> bool {
        let is_unmet = |(demand, _): &(Demand, Timestamp)| {
            prompt.acknowledged_lsn < demand.lsn || prompt.confirmed_probe_sequence < demand.probe_sequence
        };
        self.pending = self.pending.filter(is_unmet).or(Some((demand, server.now)).filter(is_unmet));
        self.pending.is_some_and(|(_, time)| server.now - time >= server.failure_timeout / HEDGE_DELAYS_PER_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn build_load(request_count: u32, volume_counts: &[u32]) -> PrimaryLoad {
        let mut load = PrimaryLoad::default();
        load.record_latency(TIMEOUT * request_count);
        load.current.volume_counts.extend((0..).map(ServerId).zip(volume_counts.iter().copied()));
        load.advance(Timestamp(TIMEOUT), TIMEOUT);
        load
    }

    #[test]
    fn defer_unshared_backup_only_on_overloaded_server_with_many_peers() {
        let choose_backup = |load: &PrimaryLoad, ids: [u64; 2]| load.choose_deferred_backup(ids.map(ServerId));
        let mut load = build_load(8, &[4, 3, 1, 1, 1, 1]);
        let choices = [[0, 2], [2, 0], [0, 1], [2, 3], [0, 9]].map(|ids| choose_backup(&load, ids));
        assert_eq!(choices, [Some(1), Some(0), None, None, None]);
        assert_eq!(choose_backup(&build_load(7, &[4, 3, 1, 1, 1, 1]), [0, 2]), None);
        assert_eq!(choose_backup(&build_load(8, &[4, 3, 1, 1, 1]), [0, 2]), None);
        load.advance(Timestamp(2 * TIMEOUT), TIMEOUT);
        assert_eq!(choose_backup(&load, [0, 2]), None);
    }
}
