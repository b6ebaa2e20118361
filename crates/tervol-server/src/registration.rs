//! What a server tells the controller about itself.

use tervol_protocol::{
    BootId, ControlRequest, DiskId, Heartbeat, PerformanceReport, Registration, ReplicaSpace, SpaceReport, VolumeReport,
};

use crate::ServerOptions;
use crate::assignments::Assignments;
use crate::clones::CloneTasks;
use crate::replicas::ReplicaSet;
use crate::verification::Verifier;

/// The identity and age of the disk as recovery found it. The controller compares them with its record.
pub(crate) struct DiskHistory {
    pub disk_id: DiskId,
    pub boot_generation: u64,
    pub recent_boot_ids: Vec<BootId>,
    pub wal_position: u64,
}

pub(crate) fn send_registration(set: &mut ReplicaSet, options: &ServerOptions, history: &DiskHistory, nonce: u64) {
    let status = set.effects.store.get_status();
    set.effects.send_to_controller(ControlRequest::Register(Registration {
        nonce,
        boot_id: options.boot_id,
        name: options.name.clone(),
        address: options.address.clone(),
        host: options.host.clone(),
        kernel_boot_id: options.kernel_boot_id,
        rack: options.rack.clone(),
        zone: options.zone.clone(),
        pool: options.pool.clone(),
        disk_id: history.disk_id,
        boot_generation: history.boot_generation,
        recent_boot_ids: history.recent_boot_ids.clone(),
        wal_positions: history.wal_position.into(),
        capacity_bytes: status.capacity_bytes,
        free_bytes: status.available_bytes,
        shards: tervol_protocol::ShardRegistration { options: options.shards, further_boots: Vec::new() },
    }));
}

pub(crate) fn send_heartbeat(
    set: &mut ReplicaSet,
    assignments: &Assignments,
    clone_tasks: &CloneTasks,
    verifier: &Verifier,
    is_disk_stalled: bool,
    performance: Option<PerformanceReport>,
) {
    let status = set.effects.store.get_status();
    let is_abnormal = |report: &VolumeReport| {
        !report.is_serving
            || !report.unreachable_members.is_empty()
            || !report.replaying_members.is_empty()
            || report.pinned_member.is_some()
            || !report.detached_learners.is_empty()
            || report.throttle.is_some()
            || report.checksum_conversion.is_some()
            || !report.rebuilds.is_empty()
    };
    let reports = set.replicas.values().filter_map(|replica| replica.get_primary_report(&set.server));
    let unconfirmed_members = set.replicas.iter().filter(|(_, replica)| replica.is_unconfirmed_member());
    let heartbeat = Heartbeat {
        boot_id: set.server.boot_id,
        has_assignments: assignments.is_received(),
        config_fingerprint: assignments.compute_fingerprint(set),
        holdings: assignments.describe_holdings(set),
        wal_positions: status.wal_position.into(),
        space: build_space_report(set, clone_tasks),
        is_disk_stalled,
        telemetry: set.telemetry.take_telemetry(&set.server, performance, set.effects.replica_delays.drain().collect()),
        volumes: reports.filter(is_abnormal).collect(),
        unconfirmed_volumes: unconfirmed_members.map(|(volume_id, _)| *volume_id).collect(),
        verification: verifier.build_report(set, assignments).map(Box::new),
    };
    set.effects.send_to_controller(ControlRequest::Heartbeat(heartbeat));
}

fn build_space_report(set: &ReplicaSet, clone_tasks: &CloneTasks) -> SpaceReport {
    let store = &set.effects.store;
    let mut replicas: Vec<_> = (set.replicas.iter())
        .map(|(&volume_id, replica)| {
            let replica_id = replica.get_id();
            let mut snapshot_bytes = store.list_snapshot_bytes(replica_id);
            snapshot_bytes.retain(|(_, size_bytes)| *size_bytes > 0);
            let inherited_bytes = store.get_inherited_bytes(replica_id);
            let image_bytes = store.get_image_bytes(replica_id);
            ReplicaSpace {
                volume_id,
                usage: store.get_replica_usage(replica_id),
                inherited_bytes,
                image_bytes,
                snapshot_bytes,
                is_blocked_by_damage: store.is_blocked_by_damage(replica_id),
                has_current_census: store.has_current_census(replica_id),
                snapshot_count: store.count_snapshots(replica_id),
                is_image_kept: clone_tasks.is_image_kept(replica_id),
            }
        })
        .collect();
    replicas.sort_unstable_by_key(|replica| replica.volume_id);
    let status = store.get_status();
    SpaceReport {
        capacity_bytes: status.capacity_bytes,
        free_bytes: status.available_bytes,
        min_free_bytes: status.reserved_bytes,
        is_full: status.is_disk_full,
        is_blocked_by_damage: false,
        is_out_of_resources: !status.can_create_replica,
        usage: store.get_space_usage(),
        garbage_bytes: store.estimate_garbage_bytes(),
        replicas,
    }
}
