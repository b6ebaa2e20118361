//! Plans handovers that even out the servers' numbers of primaries. Each lowers the larger of two counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_protocol::{ServerId, VolumeId};

use super::{Fleet, Handover, MAX_EXAMINED_COUNT, TOLERANCE_DIVISOR};
use crate::leader::handover::iter_candidates;

const MAX_HANDOVERS_PER_SERVER: usize = 4;
/// Failovers queue behind the elections of one round.
const MAX_HANDOVER_COUNT: usize = 500;

pub(super) fn plan_handovers(
    fleet: &Fleet,
    min_uptime: Duration,
    is_pinned: impl Fn(VolumeId) -> bool,
) -> Vec<Handover> {
    let servers = fleet.state.get_servers();
    let mut primary_counts: BTreeMap<_, _> = (fleet.iter_servers())
        .filter(|(_, record, server)| fleet.is_server_stable(record, server, min_uptime))
        .filter(|(_, record, _)| record.load.source_count + record.load.target_count == 0)
        .map(|(server_id, record, _)| (server_id, record.load.primary_count))
        .collect();
    let volume_ids: BTreeSet<_> = (list_outliers(fleet, &primary_counts).iter())
        .flat_map(|server_id| &servers[server_id].load.volumes)
        .take(MAX_EXAMINED_COUNT)
        .filter(|volume_id| !is_pinned(**volume_id))
        .collect();
    let deadline = fleet.now + fleet.timeouts.balancing_handover;
    let mut handover_counts = BTreeMap::<ServerId, usize>::new();
    let mut handovers = Vec::new();
    for view in volume_ids.into_iter().filter_map(|volume_id| fleet.find_movable_volume(*volume_id)) {
        let Some(source_id) = view.record.find_primary_server().filter(|id| primary_counts.contains_key(id)) else {
            continue;
        };
        let target = iter_candidates(&view)
            .filter(|backup| !view.servers.performance.is_avoided_as_primary(backup.server_id))
            .filter_map(|backup| Some((*primary_counts.get(&backup.server_id)?, backup.server_id)))
            .min();
        let handover_count = handover_counts.entry(source_id).or_default();
        if let Some((target_count, target_id)) = target
            && target_count + 1 < primary_counts[&source_id]
            && *handover_count < MAX_HANDOVERS_PER_SERVER
            && handovers.len() < MAX_HANDOVER_COUNT
        {
            *handover_count += 1;
            primary_counts.extend([(source_id, primary_counts[&source_id] - 1), (target_id, target_count + 1)]);
            handovers.push(Handover { volume_id: view.config.volume_id, target_id, deadline });
        }
    }
    handovers
}

/// Returns the servers whose counts are outside the tolerance, the farthest from the mean of its pool first.
fn list_outliers(fleet: &Fleet, primary_counts: &BTreeMap<ServerId, u64>) -> Vec<ServerId> {
    let mut pools = BTreeMap::<_, Vec<_>>::new();
    for (&server_id, &primary_count) in primary_counts {
        pools.entry(fleet.state.get_server_pool(server_id)).or_default().push((server_id, primary_count));
    }
    let mut outliers = Vec::new();
    for counts in pools.values() {
        let total_count: u64 = counts.iter().map(|(_, primary_count)| primary_count).sum();
        for &(server_id, primary_count) in counts {
            // Times the number of servers, like `total_count`.
            let deviation = (primary_count * counts.len() as u64).abs_diff(total_count);
            if deviation > total_count / TOLERANCE_DIVISOR {
                outliers.push((deviation as f64 / counts.len() as f64, server_id));
            }
        }
    }
    outliers.sort_by(|left, right| right.0.total_cmp(&left.0));
    outliers.into_iter().map(|(_, server_id)| server_id).collect()
}
