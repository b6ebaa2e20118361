//! The zones and racks that replicas share. Each separating move lowers the volume's `DomainPeers`, so the moves end.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use tervol_protocol::{PoolName, REPLICA_COUNT, Registration, ServerId, Timestamp, VolumeId};

use super::claims::compute_demand;
use super::repair::{RepairStep, find_replacement_server};
use super::servers::{Resource, ServerObservation};
use super::view::{ClusterView, VolumeView};
use crate::{ClusterState, Command, MoveCause, Timeouts};
use tervol_api::{ServerMode, SpaceLevel};

/// A queued move holds a reservation, and delays the maintenance of its servers.
const MAX_LEARNERS_PER_TARGET: u64 = 4;

/// How many other replicas share each domain with one. Lower is better, field by field.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DomainPeers {
    pub zone_peer_count: usize,
    pub rack_peer_count: usize,
}

/// Racks of one name in two zones are two racks.
pub(super) fn count_domain_peers(state: &ClusterState, peer_ids: &[ServerId], server_id: ServerId) -> DomainPeers {
    let Registration { zone, rack, .. } = &state.get_servers()[&server_id].registration;
    let mut peers = DomainPeers::default();
    for peer in peer_ids.iter().map(|id| &state.get_servers()[id].registration).filter(|peer| peer.zone == *zone) {
        peers.zone_peer_count += 1;
        peers.rack_peer_count += usize::from(peer.rack == *rack);
    }
    peers
}

#[derive(Clone, Copy, Default)]
struct DomainCounts {
    zone_count: usize,
    rack_count: usize,
}

impl DomainCounts {
    fn new<'a>(registrations: impl Iterator<Item = &'a Registration>) -> Self {
        let racks = FxHashSet::from_iter(registrations.map(|registration| (&registration.zone, &registration.rack)));
        Self { zone_count: FxHashSet::from_iter(racks.iter().map(|(zone, _)| zone)).len(), rack_count: racks.len() }
    }
}

/// The zones and racks of each pool that have had an active server for `Timeouts::settling_duration`.
#[derive(Default)]
pub(super) struct SettledDomains {
    counts: BTreeMap<PoolName, DomainCounts>,
    next_count_at: Timestamp,
}

fn is_server_settled(now: Timestamp, timeouts: &Timeouts, server: &ServerObservation) -> bool {
    server.is_online() && now - server.online_since >= timeouts.settling_duration
}

impl SettledDomains {
    /// Returns the new counts if they are due, and the volumes that an added zone or rack could separate.
    pub fn count_domains(cluster: ClusterView) -> Option<(Self, Vec<VolumeId>)> {
        let ClusterView { now, timeouts, state, servers } = cluster;
        (now >= servers.settled_domains.next_count_at).then_some(())?;
        let mut pools = BTreeMap::<_, Vec<_>>::new();
        for (record, server) in state.get_servers().values().zip(servers.iter_observations()) {
            if record.mode == ServerMode::Active && is_server_settled(now, timeouts, server) {
                pools.entry(&record.registration.pool).or_default().push(&record.registration);
            }
        }
        let counts = pools.into_iter().map(|(pool, members)| (pool.clone(), DomainCounts::new(members.into_iter())));
        let domains = Self { counts: counts.collect(), next_count_at: now + timeouts.min_absence };
        let has_grown = domains.counts.iter().any(|(pool, counts)| {
            let previous = servers.settled_domains.get_counts(pool);
            counts.zone_count > previous.zone_count || counts.rack_count > previous.rack_count
        });
        let mut volume_ids = Vec::new();
        if has_grown {
            let views = state.get_volumes().values().map(|record| cluster.build_view(record));
            volume_ids.extend(views.filter(|view| domains.can_separate_voters(view)).map(|view| view.config.volume_id));
        }
        Some((domains, volume_ids))
    }

    fn get_counts(&self, pool: &PoolName) -> DomainCounts {
        self.counts.get(pool).copied().unwrap_or_default()
    }

    fn can_separate_voters(&self, view: &VolumeView) -> bool {
        let settled = self.get_counts(&view.config.pool);
        let registrations = view.iter_voters().map(|voter| &view.state.get_servers()[&voter.server_id].registration);
        let used = DomainCounts::new(registrations);
        used.zone_count < settled.zone_count.min(REPLICA_COUNT)
            || used.rack_count < settled.rack_count.min(REPLICA_COUNT)
    }
}

pub(super) fn separate_domains(view: &VolumeView) -> Option<RepairStep> {
    let is_movable =
        view.record.is_settled() && view.iter_voters().all(|voter| view.get_mode(voter).allows_primaries());
    (is_movable && view.servers.settled_domains.can_separate_voters(view)).then_some(())?;
    // The other domains may be full or busy now.
    view.has_passed(view.now + view.timeouts.settling_duration);
    view.iter_voters().filter(|voter| !view.record.is_primary(voter.replica_id)).find_map(|backup| {
        let retained_servers =
            Vec::from_iter(view.iter_voters().filter(|voter| *voter != backup).map(|voter| voter.server_id));
        let count_peers = |server_id| count_domain_peers(view.state, &retained_servers, server_id);
        let current_peers = Some(count_peers(backup.server_id)).filter(|peers| peers.zone_peer_count > 0)?;
        let server_id = find_replacement_server(view, &retained_servers, &[], None).ok()?;
        let server = view.servers.get_observation(server_id);
        let command = Command::StartMove {
            volume_id: view.config.volume_id,
            config_version: view.config.config_version,
            replica_id: backup.replica_id,
            server_id,
            cause: match count_peers(server_id).zone_peer_count < current_peers.zone_peer_count {
                true => MoveCause::SharedZone,
                false => MoveCause::SharedRack,
            },
        };
        let is_useful = count_peers(server_id) < current_peers
            && is_server_settled(view.now, &view.timeouts, server)
            && server.space.project_level(compute_demand(view, server_id).copy_bytes, 0) == SpaceLevel::Normal
            && view.state.get_servers()[&server_id].load.learner_count + server.get_reserved_count(Resource::Replica)
                < MAX_LEARNERS_PER_TARGET
            && !view.servers.performance.is_slow(server_id);
        is_useful.then(|| RepairStep::Propose(command, vec![(server_id, Resource::Replica)]))
    })
}
