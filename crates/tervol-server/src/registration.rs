//! What a server tells the controller about itself.

use tervol_protocol::{BootId, ControlRequest, DiskId, Heartbeat, Registration, VolumeReport};

use crate::ServerOptions;
use crate::replicas::ReplicaSet;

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
        rack: options.rack.clone(),
        disk_id: history.disk_id,
        boot_generation: history.boot_generation,
        recent_boot_ids: history.recent_boot_ids.clone(),
        wal_position: history.wal_position,
        capacity_bytes: status.capacity_bytes,
        free_bytes: status.free_bytes,
    }));
}

pub(crate) fn send_heartbeat(set: &mut ReplicaSet, has_assignments: bool, is_disk_stalled: bool) {
    let status = set.effects.store.get_status();
    let is_abnormal = |report: &VolumeReport| {
        !report.is_serving
            || !report.unreachable_members.is_empty()
            || !report.slow_members.is_empty()
            || !report.rebuilds.is_empty()
    };
    let reports = set.replicas.values().filter_map(|replica| replica.get_primary_report(&set.server));
    let store = &set.effects.store;
    let mut used_bytes: Vec<_> =
        set.replicas.iter().map(|(volume_id, replica)| (*volume_id, store.get_used_bytes(replica.get_id()))).collect();
    used_bytes.sort_unstable();
    let heartbeat = Heartbeat {
        boot_id: set.server.boot_id,
        has_assignments,
        config_fingerprint: set
            .replicas
            .values()
            .fold(0, |sum, replica| sum ^ replica.get_config().compute_fingerprint()),
        wal_position: status.wal_position,
        capacity_bytes: status.capacity_bytes,
        free_bytes: status.free_bytes,
        is_disk_full: status.is_disk_full,
        is_disk_stalled,
        used_bytes,
        telemetry: set.telemetry.take_telemetry(&set.server),
        volumes: reports.filter(is_abnormal).collect(),
    };
    set.effects.send_to_controller(ControlRequest::Heartbeat(heartbeat));
}
