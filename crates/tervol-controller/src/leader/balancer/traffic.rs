//! Plans handovers that even out what servers send, while they have degraded volumes or rebuilds.
//!
//! Only a primary sends a volume's traffic, and no pacing can reduce it. A failover can put several busy primaries on one server,
//! whose link carries them only until their learners need a second copy of each write. The prediction includes that copy, so the
//! roles move before the sessions start. See `journal/rebuild-planning.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tervol_protocol::{REPLICA_COUNT, ServerId, Timestamp, VolumeId};

use super::{Fleet, Handover, MAX_EXAMINED_COUNT};
use crate::leader::handover::iter_candidates;
use crate::leader::view::VolumeView;

/// In bytes per second. A server that sends less keeps its primaries.
const MIN_EGRESS_RATE: u64 = 2_000_000;
/// A server that sends less than this share of the busiest one's rate has room on a link like that one's.
const MIN_BUSIEST_PERCENT: u64 = 50;
/// A handover pauses its guest, so it must lower the greater of the two servers' rates by this much.
const MIN_GAIN_PERCENT: u64 = 7;
/// A volume whose traffic comes in bursts must not move at each of them.
const COOLDOWN_ROUND_COUNT: u32 = 30;
const PINNED_ROUND_COUNT: u32 = 1800;

#[derive(Default)]
struct ServerTraffic {
    /// In bytes per second, once all its volumes have three replicas.
    egress_rate: u64,
    has_degraded_volume: bool,
}

#[derive(Default)]
pub(super) struct TrafficBalancer {
    handover_times: BTreeMap<VolumeId, Timestamp>,
}

impl TrafficBalancer {
    /// Returns whether evening out the numbers of primaries must leave the volume alone.
    pub fn is_pinned(&self, volume_id: VolumeId) -> bool {
        self.handover_times.contains_key(&volume_id)
    }

    pub fn plan_handovers(&mut self, fleet: &Fleet) -> Vec<Handover> {
        let timeouts = &fleet.timeouts;
        self.handover_times.retain(|volume_id, time| {
            // A handover restarts the session, so a rebuild gets at most one, however long it takes and whenever it is interrupted.
            let mut learners = fleet.state.get_volumes().get(volume_id).into_iter().flat_map(|it| &it.config.learners);
            if learners.any(|learner| learner.session_id.is_some()) {
                *time = fleet.now;
            }
            fleet.now - *time < timeouts.balancing_interval * PINNED_ROUND_COUNT
        });
        // An evicted replica is a learner too, and a kept one is still a member.
        if fleet.iter_servers().all(|(_, record, server)| {
            record.load.learner_count == 0 && (server.is_online() || record.load.volumes.is_empty())
        }) {
            self.handover_times.clear();
            return Vec::new();
        }
        let mut servers = FxHashMap::<ServerId, ServerTraffic>::default();
        let mut volumes = Vec::new();
        for (volume_id, io) in fleet.activity.iter_io(fleet.now) {
            let Some(record) = fleet.state.get_volumes().get(&volume_id) else { continue };
            let Some(server_id) = record.find_primary_server() else { continue };
            let rate = io.rates.read_bytes_per_second + (REPLICA_COUNT as u64 - 1) * io.rates.write_bytes_per_second;
            let server = servers.entry(server_id).or_default();
            server.egress_rate += rate;
            server.has_degraded_volume |=
                !record.config.learners.is_empty() || count_kept_members(&fleet.build_view(volume_id)) > 0;
            volumes.push((Reverse(rate), volume_id, server_id));
        }
        volumes.retain(|(Reverse(rate), _, server_id)| {
            let server = &servers[server_id];
            let is_source = || fleet.state.get_servers()[server_id].load.source_count > 0;
            *rate >= server.egress_rate * MIN_GAIN_PERCENT / 200 && (server.has_degraded_volume || is_source())
        });
        volumes.sort_unstable_by_key(|(rate, id, server_id)| (Reverse(servers[server_id].egress_rate), *rate, *id));

        let cooldown = timeouts.balancing_interval * COOLDOWN_ROUND_COUNT;
        let busiest_rate = servers.values().map(|server| server.egress_rate).max().unwrap_or_default();
        let min_source_rate = (busiest_rate / 100 * MIN_BUSIEST_PERCENT).max(MIN_EGRESS_RATE);
        let mut handovers = Vec::new();
        for (Reverse(rate), volume_id, source_id) in volumes.into_iter().take(MAX_EXAMINED_COUNT) {
            let get_rate = |server_id| servers.get(&server_id).map_or(0, |server| server.egress_rate);
            let source_rate = get_rate(source_id);
            if source_rate >= min_source_rate
                && self.handover_times.get(&volume_id).is_none_or(|time| fleet.now - *time >= cooldown)
                && let Some(target_id) = find_target(fleet, volume_id, get_rate)
                && (source_rate - rate).max(get_rate(target_id) + rate) <= source_rate / 100 * (100 - MIN_GAIN_PERCENT)
            {
                servers.entry(source_id).or_default().egress_rate -= rate;
                servers.entry(target_id).or_default().egress_rate += rate;
                self.handover_times.insert(volume_id, fleet.now);
                handovers.push(Handover { volume_id, target_id, deadline: fleet.now + timeouts.balancing_handover });
            }
        }
        handovers
    }
}

fn count_kept_members(view: &VolumeView) -> usize {
    view.iter_voters().filter(|voter| view.is_replaying(voter)).count()
}

/// Returns the server of the backup that sends the least, if the volume can hand over without a risk of a long election.
fn find_target(fleet: &Fleet, volume_id: VolumeId, get_rate: impl Fn(ServerId) -> u64) -> Option<ServerId> {
    let view = fleet.build_view(volume_id);
    let is_confirmed = |voter| !view.get_server(voter).unconfirmed_volumes.contains(&volume_id);
    let is_movable = view.count_in_sync() + count_kept_members(&view) == view.config.members.len()
        && view.iter_voters().all(is_confirmed)
        && view.config.held_regions.is_empty()
        && !(fleet.is_volume_busy)(volume_id);
    let server_ids = iter_candidates(&view).map(|backup| backup.server_id);
    (server_ids.filter(|server_id| is_movable && !fleet.servers.performance.slow_servers.was_suspected(*server_id)))
        .min_by_key(|server_id| get_rate(*server_id))
}
