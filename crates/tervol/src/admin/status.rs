//! Text forms of the cluster's and the volumes' status.

use tervol_controller::api::{ClusterStatus, RebuildStatus, ReplicaState, VolumeStatus, format_seconds};

use crate::output::{format_bytes, format_table};

/// The status fits on one screen, however large the cluster is.
const MAX_ROW_COUNT: usize = 8;

pub fn format_status(status: &ClusterStatus) -> String {
    let reachable_count = status.controllers.iter().filter(|controller| controller.is_reachable).count();
    let mut lines = vec![
        format!("Health:\t{}", status.health),
        format!("Data:\t{}", status.describe_safety()),
        format!("Rebuilds:\t{}", status.describe_repair().join("\n\t")),
        format!(
            "Volumes:\t{} total, {} degraded, {} unavailable",
            status.volume_count, status.degraded_volume_count, status.unavailable_volume_count
        ),
        format!("Servers:\t{} of {} online", status.online_server_count, status.server_count),
    ];
    lines.extend(status.offline_servers.iter().take(MAX_ROW_COUNT).map(|server| {
        let duration = format_seconds(server.offline_seconds);
        format!(
            "\t{} is offline for {duration} (mode={}, replica_count={})",
            server.name, server.mode, server.replica_count
        )
    }));
    lines.push(format!(
        "Controllers:\t{reachable_count} of {} reachable, leader {}",
        status.controllers.len(),
        status.leader
    ));
    lines.extend(
        status.controllers.iter().filter(|controller| !controller.is_reachable || !controller.is_caught_up).map(
            |controller| {
                format!(
                    "\t{} is {}",
                    controller.name,
                    if controller.is_reachable { "catching up" } else { "unreachable" }
                )
            },
        ),
    );
    let volumes = &status.degraded_volumes[..status.degraded_volumes.len().min(MAX_ROW_COUNT)];
    if !volumes.is_empty() {
        lines.push(format!(
            "\n{}",
            format_table("VOLUME\tHEALTH\tIN SYNC\tREBUILD", volumes.iter().map(format_repair_row))
        ));
    }
    if volumes.len() < status.degraded_volumes.len() {
        lines.push("...and more: see `tervol volume list`".into());
    }
    lines.join("\n")
}

fn format_repair_row(volume: &VolumeStatus) -> String {
    let find_replicas = |state| volume.replicas.iter().filter(move |replica| replica.state == state);
    let repair =
        match (volume.rebuilds.first(), &volume.placement_error, find_replicas(ReplicaState::Rebuilding).next()) {
            (Some(rebuild), ..) => format_rebuild(rebuild),
            (_, Some(error), _) => format!("blocked: {error}"),
            (.., Some(target)) => format!("queued on {}", target.server),
            _ => find_replicas(ReplicaState::Offline)
                .next()
                .map_or("-".into(), |replica| format!("waits for {}", replica.server)),
        };
    format!("{}\t{}\t{}\t{repair}", volume.name, volume.health, find_replicas(ReplicaState::InSync).count())
}

pub fn format_volume_table(volumes: &[VolumeStatus]) -> String {
    let format_row = |volume: &VolumeStatus| {
        let (size, primary) = (format_bytes(volume.size_bytes), volume.primary.as_deref().unwrap_or("-"));
        let used = volume.used_bytes.map_or("-".into(), format_bytes);
        format!("{}\t{size}\t{used}\t{}\t{primary}\t{}", volume.name, volume.health, format_replicas(volume))
    };
    format_table("NAME\tSIZE\tUSED\tHEALTH\tPRIMARY\tREPLICAS", volumes.iter().map(format_row))
}

pub fn format_volume(volume: &VolumeStatus) -> String {
    let mut lines = vec![
        format!("Name:\t{}", volume.name),
        format!("Size:\t{}", format_bytes(volume.size_bytes)),
        format!("Used:\t{}", volume.used_bytes.map_or("unknown".into(), format_bytes)),
        super::limits::format_limits(&volume.limits),
        format!("Health:\t{}", volume.health),
        format!("Epoch:\t{}", volume.epoch),
        format!("Primary:\t{}", volume.primary.as_deref().unwrap_or("election in progress")),
        format!("Replicas:\t{}", format_replicas(volume)),
        format!("Attached:\t{}", if volume.attachment.is_some() { "yes" } else { "no" }),
    ];
    lines.extend(volume.reserved_gateway.iter().map(|gateway| format!("Reserved for:\t{gateway}")));
    lines.extend(volume.handoff_gateway.iter().map(|gateway| format!("Handoff to:\t{gateway}")));
    lines.extend(volume.pending_size_bytes.map(|size_bytes| format!("Resizing to:\t{}", format_bytes(size_bytes))));
    lines.extend(volume.rebuilds.iter().map(|rebuild| format!("Rebuild:\t{}", format_rebuild(rebuild))));
    for replica in &volume.replicas {
        lines.extend(replica.proof.iter().map(|proof| format!("Proof:\t{} {proof}", replica.server)));
    }
    lines.extend(volume.placement_error.iter().map(|error| format!("Placement:\t{error}")));
    lines.join("\n")
}

fn format_replicas(volume: &VolumeStatus) -> String {
    let replicas = volume.replicas.iter().map(|replica| format!("{} ({})", replica.server, replica.state));
    replicas.collect::<Vec<_>>().join(", ")
}

pub fn format_rebuild(rebuild: &RebuildStatus) -> String {
    let mut parts = vec![
        format!("{} on {}", format!("{:?}", rebuild.state.phase).to_lowercase(), rebuild.server),
        format!("{} of {}", format_bytes(rebuild.state.completed_bytes), format_bytes(rebuild.state.total_bytes)),
        format!("{}/s", format_bytes(rebuild.bytes_per_second)),
        format!("{} of log retained", format_bytes(rebuild.state.retained_log_bytes)),
    ];
    let remaining_time = rebuild.remaining_seconds.map(format_seconds);
    parts.extend(remaining_time.map(|time| format!("{time} remaining")));
    parts.extend(rebuild.state.is_guest_paced.then(|| "guest writes are paced".into()));
    parts.join(", ")
}
