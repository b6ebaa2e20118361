//! Which servers are slow and which are busy, by their own reports.

mod comparison;
mod evidence;
mod link_tests;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{DelayCause, PerformanceReport, ServerId, Timestamp, TrafficLoad, VolumeId};

use self::comparison::{Measurements, is_disk_cause};
use self::evidence::{SlowReport, SlowServers};
use self::link_tests::LinkTests;
use crate::{ClusterState, SlowDelay};

/// An older report describes another moment. A server without a newer one counts as idle.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// The servers of a volume with less than this fraction of the busiest one's traffic do not share the reporter's load.
const COMPARED_RATE_DIVISOR: u64 = 4;
/// Loads are compared only this coarsely, because reports are too old to spread a batch of decisions.
const BUSY_FACTOR: u64 = 2;
/// In bytes per second. Less is no reason to prefer another server.
const MIN_BUSY_RATE: u64 = 1 << 20;
/// A server whose timers are this late on average waits for its processor.
const MIN_CONTENTION_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
struct ServerPerformance {
    measurements: Measurements,
    /// `None` once the report has expired.
    reported_at: Option<Timestamp>,
    /// The last report with at least `MIN_CONTENTION_DELAY`.
    contended_at: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct PerformanceTable {
    servers: FxHashMap<ServerId, ServerPerformance>,
    /// Over all registered servers, as of the last sweep.
    mean_guest_rate: u64,
    pub slow_servers: SlowServers,
    pub link_tests: LinkTests,
}

impl PerformanceTable {
    pub fn new(now: Timestamp, state: &ClusterState) -> Self {
        Self { slow_servers: SlowServers::restore_flags(now, state), ..Self::default() }
    }

    /// Compares `report` with those of the servers in its pool that hold the other replicas of its busiest volumes.
    /// `proof_read_rate` is a high estimate of the bytes per second that the server's learners read, which `report` omits.
    pub fn record_report(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        server_id: ServerId,
        report: &PerformanceReport,
        is_guest_throttled: bool,
        proof_read_rate: u64,
    ) {
        let server = self.servers.entry(server_id).or_default();
        server.measurements.record_report(report.clone());
        server.reported_at = Some(now);
        if report.delays[DelayCause::Processor].is_some_and(|delay| delay.mean >= MIN_CONTENTION_DELAY) {
            server.contended_at = Some(now);
        }
        if let Some(rate) = report.tested_link_rate {
            self.link_tests.record_result(server_id, rate);
        }
        let min_rate = report.busiest_volumes.first().map_or(0, |volume| volume.link_rate / COMPARED_RATE_DIVISOR);
        let volumes = report.busiest_volumes.iter().filter(|volume| volume.link_rate >= min_rate);
        let iter_records = || volumes.clone().filter_map(|volume| state.get_volumes().get(&volume.volume_id));
        let locations = iter_records().flat_map(|record| record.config.iter_locations());
        let is_peer = |id: &ServerId| *id != server_id && state.is_in_pool(*id, state.get_server_pool(server_id));
        let peer_ids: BTreeSet<_> = locations.map(|location| location.server_id).filter(is_peer).collect();
        let peers: Vec<_> = peer_ids.iter().filter_map(|peer_id| self.find_measurements(*peer_id)).collect();
        if peers.is_empty() {
            return;
        }
        let measurements = &self.servers[&server_id].measurements;
        let delay = measurements.find_slow_delay(&peers);
        tracing::debug!(server = state.get_server_name(server_id), ?report.delays, ?report.load, ?delay, "compared a server");
        let is_outperformed = |delay| {
            peer_ids.iter().any(|peer_id| {
                let shared_rate = sum_shared_rate(state, report, *peer_id);
                self.find_measurements(*peer_id)
                    .is_some_and(|peer| measurements.is_outperformed_by(peer, shared_rate, delay))
            })
        };
        // The disk with the most work is the first to saturate, also if all disks have become slower together.
        let is_overloaded_disk = |delay: SlowDelay| {
            is_disk_cause(delay.cause)
                && (!measurements.has_known_headroom(&peers, delay.cause)
                    || is_guest_throttled && !is_outperformed(delay))
        };
        let delay = delay.filter(|delay| self.slow_servers.is_suspected(server_id) || !is_overloaded_disk(*delay));
        let Some(delay) = delay else {
            let known_cause = self.slow_servers.find_cause(server_id);
            if known_cause.is_none_or(|cause| report.delays[cause].is_some()) {
                self.slow_servers.record_prompt_report(server_id);
            }
            return;
        };
        let is_follower = iter_records().next().is_some_and(|record| record.find_primary_server() != Some(server_id));
        // Loss on a link that carries all that guests offer is not due to saturation.
        let needs_link_test =
            delay.cause == DelayCause::Link || delay.cause == DelayCause::PacketLoss && is_guest_throttled;
        let is_conclusive = !needs_link_test || self.link_tests.has_passed(server_id);
        let is_explained_by_proofs = !measurements.is_slow_beside_proofs(&peers, delay, proof_read_rate);
        let slow_report = SlowReport { server_id, delay, is_follower, is_conclusive, is_explained_by_proofs };
        self.slow_servers.record_slow_report(now, slow_report, state.get_servers().len());
        if needs_link_test
            && self.slow_servers.is_in_doubt(server_id)
            && let Some(peer_ids) = iter_records().find_map(|record| self.find_two_peers(record, server_id))
        {
            let TrafficLoad { link_rate, write_rate, base_lane_rate, .. } = report.load;
            let one_way_rate = link_rate.saturating_sub(write_rate).max(write_rate).saturating_add(base_lane_rate);
            self.link_tests.start_test(now, server_id, one_way_rate, peer_ids);
        }
    }

    fn find_two_peers(&self, record: &crate::VolumeRecord, server_id: ServerId) -> Option<[ServerId; 2]> {
        let server_ids = record.config.iter_locations().map(|location| location.server_id);
        let mut peer_ids = server_ids.filter(|id| *id != server_id && self.find_measurements(*id).is_some());
        Some([peer_ids.next()?, peer_ids.next()?])
    }

    pub fn expire_reports(&mut self, now: Timestamp, server_count: usize) {
        for server in self.servers.values_mut() {
            server.reported_at.take_if(|reported_at| now - *reported_at > REPORT_LIFETIME);
        }
        let total_rate =
            self.servers.keys().map(|server_id| self.get_guest_rate(*server_id)).fold(0, u64::saturating_add);
        self.mean_guest_rate = total_rate / server_count.max(1) as u64;
        self.slow_servers.expire_evidence(now);
        self.link_tests.expire_tests(now);
    }

    pub fn is_slow(&self, server_id: ServerId) -> bool {
        self.slow_servers.find_cause(server_id).is_some()
    }

    pub fn has_processor_contention(&self, now: Timestamp, server_id: ServerId) -> bool {
        let contended_at = self.servers.get(&server_id).and_then(|server| server.contended_at);
        contended_at.is_some_and(|time| now - time <= REPORT_LIFETIME)
    }

    /// Returns whether both servers have traffic, and requests take at least as long on `server_id`.
    pub fn has_delays_as_long(&self, server_id: ServerId, other_id: ServerId) -> bool {
        let measurements = self.find_measurements(server_id).zip(self.find_measurements(other_id));
        measurements.is_some_and(|(server, other)| server.sum_delays() >= other.sum_delays())
    }

    /// Returns whether the server carries much more guest traffic than the mean.
    pub fn is_busy(&self, server_id: ServerId) -> bool {
        is_much_greater(self.get_guest_rate(server_id), self.mean_guest_rate)
    }

    /// Returns whether another member should rather become the primary.
    pub fn is_avoided_as_primary(&self, server_id: ServerId) -> bool {
        self.is_busy(server_id) || self.slow_servers.was_suspected(server_id)
    }

    pub fn is_much_busier(&self, server_id: ServerId, other_id: ServerId) -> bool {
        is_much_greater(self.get_guest_rate(server_id), self.get_guest_rate(other_id))
    }

    /// In bytes per second.
    pub fn get_guest_rate(&self, server_id: ServerId) -> u64 {
        self.find_measurements(server_id).map_or(0, |measurements| measurements.get_report().load.link_rate)
    }

    /// Iterates over the volumes that each give the server at least half of the mean traffic of a server.
    pub fn iter_busy_volumes(&self, server_id: ServerId) -> impl Iterator<Item = VolumeId> {
        let volumes =
            self.find_measurements(server_id).into_iter().flat_map(|server| &server.get_report().busiest_volumes);
        let min_rate = (self.mean_guest_rate / BUSY_FACTOR).max(MIN_BUSY_RATE);
        volumes.filter(move |volume| volume.link_rate >= min_rate).map(|volume| volume.volume_id)
    }

    fn find_measurements(&self, server_id: ServerId) -> Option<&Measurements> {
        self.servers.get(&server_id).filter(|server| server.reported_at.is_some()).map(|server| &server.measurements)
    }
}

fn sum_shared_rate(state: &ClusterState, report: &PerformanceReport, peer_id: ServerId) -> u64 {
    let peer_volumes = &state.get_servers()[&peer_id].load.volumes;
    let shared_volumes = report.busiest_volumes.iter().filter(|volume| peer_volumes.contains(&volume.volume_id));
    shared_volumes.map(|volume| volume.link_rate).fold(0, u64::saturating_add)
}

fn is_much_greater(rate: u64, other_rate: u64) -> bool {
    rate >= MIN_BUSY_RATE && rate / BUSY_FACTOR > other_rate
}
