//! Text forms of the cluster's and the volumes' status.

use std::time::Duration;

use tervol_controller::api::{ClusterStatus, RebuildStatus, VolumeStatus};

use crate::output::{format_bytes, format_table};

pub fn format_status(status: &ClusterStatus) -> String {
    let reachable_count = status.controllers.iter().filter(|controller| controller.is_reachable).count();
    let mut lines = vec![
        format!("Health:\t{}", status.health),
        format!("Controllers:\t{reachable_count} of {} reachable, leader {}", status.controllers.len(), status.leader),
        format!("Servers:\t{} of {} online", status.online_server_count, status.server_count),
        format!(
            "Volumes:\t{} total, {} degraded, {} unavailable",
            status.volume_count, status.degraded_volume_count, status.unavailable_volume_count
        ),
        format!("Rebuilds:\t{}", status.rebuild_count),
    ];
    let lagging = status.controllers.iter().filter(|controller| controller.is_reachable && !controller.is_caught_up);
    lines.extend(lagging.map(|controller| format!("Catching up:\t{}", controller.name)));
    if !status.degraded_volumes.is_empty() {
        lines.push(format!("\n{}\n", format_volume_table(&status.degraded_volumes)));
    }
    for volume in &status.degraded_volumes {
        lines.extend(volume.rebuilds.iter().map(|rebuild| format!("{}: {}", volume.name, format_rebuild(rebuild))));
        lines.extend(volume.placement_error.iter().map(|error| format!("{}: {error}", volume.name)));
    }
    lines.join("\n")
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
    lines.extend(volume.placement_error.iter().map(|error| format!("Placement:\t{error}")));
    lines.join("\n")
}

fn format_replicas(volume: &VolumeStatus) -> String {
    let replicas = volume.replicas.iter().map(|replica| format!("{} ({})", replica.server, replica.state));
    replicas.collect::<Vec<_>>().join(", ")
}

pub fn format_rebuild(rebuild: &RebuildStatus) -> String {
    let mut parts = vec![
        format!("{} on {}", format!("{:?}", rebuild.phase).to_lowercase(), rebuild.server),
        format!("{} of {}", format_bytes(rebuild.completed_bytes), format_bytes(rebuild.total_bytes)),
        format!("{}/s", format_bytes(rebuild.bytes_per_second)),
        format!("{} of log retained", format_bytes(rebuild.retained_log_bytes)),
    ];
    let remaining_time = rebuild.remaining_seconds.map(Duration::from_secs).map(humantime::format_duration);
    parts.extend(remaining_time.map(|time| format!("{time} remaining")));
    parts.extend(rebuild.is_guest_paced.then(|| "guest writes are paced".into()));
    parts.join(", ")
}
