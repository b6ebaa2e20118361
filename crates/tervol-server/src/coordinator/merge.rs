//! Adds the report of one more shard to that of the shards before it.

use std::cmp::Reverse;

use enum_map::enum_map;
use tervol_protocol::{
    Heartbeat, Holdings, Inventory, MAX_REPORTED_VOLUME_COUNT, MAX_STALE_SESSION_REPORTS, MeanDelay, PerformanceReport,
    Registration, ShardBoots, SpaceReport, Telemetry, TrafficLoad, VerificationReport,
};

fn merge_options<T>(first: Option<T>, second: Option<T>, merge_values: impl FnMut(T, T) -> T) -> Option<T> {
    first.into_iter().chain(second).reduce(merge_values)
}

fn concatenate_lists<T>(mut first: Vec<T>, second: Vec<T>) -> Vec<T> {
    first.extend(second);
    first
}

/// Shard 0 gives the server its identity.
pub(super) fn merge_registrations(mut merged: Registration, part: Registration) -> Registration {
    merged.wal_positions.append_shards(&part.wal_positions);
    let Registration { boot_generation, recent_boot_ids, .. } = part;
    merged.shards.further_boots.push(ShardBoots { boot_generation, recent_boot_ids });
    merged.free_bytes = merged.free_bytes.min(part.free_bytes);
    merged
}

pub(super) fn merge_heartbeats(mut merged: Heartbeat, part: Heartbeat) -> Heartbeat {
    merged.wal_positions.append_shards(&part.wal_positions);
    Heartbeat {
        boot_id: merged.boot_id,
        has_assignments: merged.has_assignments && part.has_assignments,
        config_fingerprint: merged.config_fingerprint ^ part.config_fingerprint,
        holdings: merge_holdings(merged.holdings, part.holdings),
        wal_positions: merged.wal_positions,
        space: merge_space_reports(merged.space, part.space),
        is_disk_stalled: merged.is_disk_stalled || part.is_disk_stalled,
        volumes: concatenate_lists(merged.volumes, part.volumes),
        unconfirmed_volumes: concatenate_lists(merged.unconfirmed_volumes, part.unconfirmed_volumes),
        telemetry: merge_options(merged.telemetry, part.telemetry, |merged, part| {
            merge_telemetry(*merged, *part).into()
        }),
        verification: merge_options(merged.verification, part.verification, |merged, part| {
            merge_verification_reports(*merged, *part).into()
        }),
    }
}

fn merge_verification_reports(merged: VerificationReport, part: VerificationReport) -> VerificationReport {
    VerificationReport {
        unverified_volumes: concatenate_lists(merged.unverified_volumes, part.unverified_volumes),
        damaged_volumes: concatenate_lists(merged.damaged_volumes, part.damaged_volumes),
        remaining_bytes: merged.remaining_bytes + part.remaining_bytes,
        is_overdue: merged.is_overdue || part.is_overdue,
    }
}

/// Parts that answer different requests get the earlier generation, so the controller ignores them and asks again.
pub(super) fn merge_inventories(merged: Inventory, part: Inventory) -> Inventory {
    Inventory {
        boot_id: merged.boot_id,
        generation: merged.generation.min(part.generation),
        replicas: concatenate_lists(merged.replicas, part.replicas),
        revocations: part.revocations,
        server_roster: part.server_roster,
        reserved_serials: part.reserved_serials,
    }
}

fn merge_holdings(merged: Holdings, part: Holdings) -> Holdings {
    Holdings {
        cluster_id: merged.cluster_id.or(part.cluster_id),
        revision: merged.revision.max(part.revision),
        has_replicas: merged.has_replicas || part.has_replicas,
        // Each shard gets the whole list.
        unclaimed_replica_count: merged.unclaimed_replica_count.max(part.unclaimed_replica_count),
        position: merged.position.max(part.position),
    }
}

fn merge_space_reports(mut merged: SpaceReport, part: SpaceReport) -> SpaceReport {
    merged.usage += part.usage;
    let mut replicas = concatenate_lists(merged.replicas, part.replicas);
    replicas.sort_by_key(|replica| replica.volume_id);
    SpaceReport {
        capacity_bytes: merged.capacity_bytes,
        free_bytes: merged.free_bytes.min(part.free_bytes),
        min_free_bytes: merged.min_free_bytes.max(part.min_free_bytes),
        is_full: merged.is_full || part.is_full,
        is_blocked_by_damage: false,
        is_out_of_resources: merged.is_out_of_resources || part.is_out_of_resources,
        usage: merged.usage,
        garbage_bytes: merged.garbage_bytes + part.garbage_bytes,
        replicas,
    }
}

fn merge_telemetry(mut merged: Telemetry, part: Telemetry) -> Telemetry {
    merged.latency.add_samples(&part.latency);
    let mut stale_sessions = concatenate_lists(merged.stale_sessions, part.stale_sessions);
    stale_sessions.truncate(MAX_STALE_SESSION_REPORTS);
    let performance = merge_options(merged.performance, part.performance, merge_performance_reports);
    let mut replica_delays = concatenate_lists(merged.replica_delays, part.replica_delays);
    tervol_protocol::truncate_replica_delays(&mut replica_delays);
    let mut repairs = concatenate_lists(merged.repairs, part.repairs);
    repairs.truncate(tervol_protocol::MAX_REPAIR_REPORTS);
    Telemetry { latency: merged.latency, stale_sessions, performance, replica_delays, repairs }
}

fn merge_performance_reports(merged: PerformanceReport, part: PerformanceReport) -> PerformanceReport {
    let mut busiest_volumes = concatenate_lists(merged.busiest_volumes, part.busiest_volumes);
    busiest_volumes.sort_by_key(|volume| (Reverse(volume.link_rate), volume.volume_id));
    busiest_volumes.truncate(MAX_REPORTED_VOLUME_COUNT);
    PerformanceReport {
        delays: enum_map! { cause => merge_options(merged.delays[cause], part.delays[cause], merge_delays) },
        load: TrafficLoad {
            write_rate: merged.load.write_rate + part.load.write_rate,
            read_rate: merged.load.read_rate + part.load.read_rate,
            link_rate: merged.load.link_rate + part.load.link_rate,
            base_lane_rate: merged.load.base_lane_rate + part.load.base_lane_rate,
        },
        tested_link_rate: merged.tested_link_rate.or(part.tested_link_rate),
        busiest_volumes,
    }
}

fn merge_delays(merged: MeanDelay, part: MeanDelay) -> MeanDelay {
    let sample_count = merged.sample_count.saturating_add(part.sample_count);
    let total_delay = merged.mean * merged.sample_count + part.mean * part.sample_count;
    MeanDelay { mean: total_delay.checked_div(sample_count).unwrap_or_default(), sample_count }
}
