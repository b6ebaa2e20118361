//! Separates replicas that share a rack, once another rack can take one.

use rustc_hash::FxHashSet;
use tervol_protocol::{REPLICA_COUNT, Timestamp, VolumeId};

use super::claims::compute_demand;
use super::placement::count_rack_peers;
use super::repair::{RepairStep, find_replacement_server};
use super::servers::{Resource, ServerObservation};
use super::view::{ClusterView, VolumeView};
use crate::{Command, MoveCause, Timeouts};
use tervol_api::{ServerMode, SpaceLevel};

/// A queued move holds a reservation, and delays the maintenance of its servers.
const MAX_LEARNERS_PER_TARGET: u64 = 4;

/// The racks that have had an active server for `Timeouts::settling_duration`.
#[derive(Default)]
pub(super) struct SettledRacks {
    rack_count: usize,
    next_count_at: Timestamp,
}

fn is_server_settled(now: Timestamp, timeouts: &Timeouts, server: &ServerObservation) -> bool {
    server.is_online() && now - server.online_since >= timeouts.settling_duration
}

impl SettledRacks {
    /// Returns the new count if one is due, and the volumes that an added rack could separate.
    pub fn count_racks(cluster: ClusterView) -> Option<(Self, Vec<VolumeId>)> {
        let ClusterView { now, timeouts, state, servers } = cluster;
        (now >= servers.settled_racks.next_count_at).then_some(())?;
        let records = state.get_servers().values().zip(servers.iter_observations());
        let records = records
            .filter(|(record, server)| record.mode == ServerMode::Active && is_server_settled(now, timeouts, server));
        let rack_count = FxHashSet::from_iter(records.map(|(record, _)| &record.registration.rack)).len();
        let mut volume_ids = Vec::new();
        if rack_count > servers.settled_racks.rack_count {
            let views = state.get_volumes().values().map(|record| cluster.build_view(record));
            volume_ids
                .extend(views.filter(|view| can_use_more_racks(view, rack_count)).map(|view| view.config.volume_id));
        }
        Some((Self { rack_count, next_count_at: now + timeouts.min_absence }, volume_ids))
    }
}

fn can_use_more_racks(view: &VolumeView, rack_count: usize) -> bool {
    let racks = view.iter_voters().map(|voter| &view.state.get_servers()[&voter.server_id].registration.rack);
    FxHashSet::from_iter(racks).len() < rack_count.min(REPLICA_COUNT)
}

pub(super) fn separate_racks(view: &VolumeView) -> Option<RepairStep> {
    let is_movable =
        view.record.is_settled() && view.iter_voters().all(|voter| view.get_mode(voter).allows_primaries());
    (is_movable && can_use_more_racks(view, view.servers.settled_racks.rack_count)).then_some(())?;
    // The other racks may be full or busy now.
    view.has_passed(view.now + view.timeouts.settling_duration);
    view.iter_voters().filter(|voter| !view.record.is_primary(voter.replica_id)).find_map(|backup| {
        let retained_servers =
            Vec::from_iter(view.iter_voters().filter(|voter| *voter != backup).map(|voter| voter.server_id));
        let count_peers = |server_id| count_rack_peers(view.state, &retained_servers, server_id);
        (count_peers(backup.server_id) > 0).then_some(())?;
        let server_id = find_replacement_server(view, &retained_servers, &[], None).ok()?;
        let server = view.servers.get_observation(server_id);
        let command = Command::StartMove {
            volume_id: view.config.volume_id,
            config_version: view.config.config_version,
            replica_id: backup.replica_id,
            server_id,
            cause: MoveCause::SharedRack,
        };
        let is_useful = count_peers(server_id) < count_peers(backup.server_id)
            && is_server_settled(view.now, &view.timeouts, server)
            && server.space.project_level(compute_demand(view, server_id).copy_bytes, 0) == SpaceLevel::Normal
            && view.state.get_servers()[&server_id].load.learner_count + server.get_reserved_count(Resource::Replica)
                < MAX_LEARNERS_PER_TARGET
            && !view.servers.performance.is_slow(server_id);
        is_useful.then(|| RepairStep::Propose(command, vec![(server_id, Resource::Replica)]))
    })
}
