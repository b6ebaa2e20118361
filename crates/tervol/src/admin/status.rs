//! Text forms of the cluster's and the volumes' status.

use tervol_api::{
    ClusterStatus, RebuildStatus, ReplicaState, SpaceSummary, VolumeIo, VolumeStatus, describe_usage,
    format_microseconds, format_seconds,
};

use crate::output::{format_bytes, format_table};

/// The status fits on one screen, however large the cluster is.
const MAX_ROW_COUNT: usize = 8;

pub fn format_status(status: &ClusterStatus) -> String {
    let reachable_count = status.controllers.iter().filter(|controller| controller.is_reachable).count();
    let incomplete_suffix = match status.incomplete_volume_count {
        0 => String::new(),
        count => format!(", {count} with an incomplete import"),
    };
    let mut lines = vec![
        format!("Health:\t{}", status.health),
        format!("Data:\t{}", status.describe_safety()),
        format!("Rebuilds:\t{}", status.describe_repair().join("\n\t")),
        format!(
            "Volumes:\t{} total, {} degraded, {} unavailable{incomplete_suffix}",
            status.volume_count, status.degraded_volume_count, status.unavailable_volume_count
        ),
        format!("Servers:\t{} of {} online", status.online_server_count, status.server_count),
    ];
    lines.extend(status.offline_servers.iter().take(MAX_ROW_COUNT).map(|server| {
        let duration = format_seconds(server.offline_seconds);
        format!(
            "\t{} is offline for at least {duration} (mode={}, replica_count={})",
            server.name, server.mode, server.replica_count
        )
    }));
    lines.push(format_space(&status.space));
    lines.extend(status.describe_verification().map(|description| format!("Verification:\t{description}")));
    lines.extend(super::pool::format_status_lines(&status.space.pools));
    if status.mirrors.mirror_count > 0 {
        let lag = format_seconds(status.mirrors.max_lag_seconds);
        lines.push(format!("Mirrors:\t{} total, with a lag of at most {lag}", status.mirrors.mirror_count));
    }
    if status.converting_volume_count > 0 {
        lines.push(format!(
            "Checksums:\tvolume_count={} wait for the comparison of their converted replicas",
            status.converting_volume_count
        ));
    }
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
    lines.extend(status.list_warnings().iter().map(|warning| format!("Warning:\t{warning}")));
    lines.extend(status.describe_advice(&status.degraded_volumes).map(|advice| format!("Advice:\t{advice}")));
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

fn format_space(space: &SpaceSummary) -> String {
    let [used, free, reserved, provisioned] =
        [space.usage.get_total_bytes(), space.free_bytes, space.reserved_bytes, space.provisioned_bytes]
            .map(format_bytes);
    let mut lines = vec![
        format!("Space:\t{used} used, {free} free, {reserved} reserved for rebuilds, {provisioned} provisioned"),
        describe_usage(&space.usage),
    ];
    if space.retained_item_count > 0 {
        lines.push(format!(
            "{} retained to undo deletions and rollbacks (item_count={}): see `tervol retention list`",
            format_bytes(space.retained_bytes),
            space.retained_item_count
        ));
    }
    lines.extend(space.fullest_servers.iter().take(MAX_ROW_COUNT).map(|server| {
        let state = if server.is_disk_full { "FULL" } else { "filling" };
        let free = format_bytes(server.free_bytes);
        format!(
            "{} is {state}: {free} free (space_level={}, replica_count={})",
            server.name, server.space_level, server.replica_count
        )
    }));
    if space.fullest_servers.len() > MAX_ROW_COUNT {
        lines.push(format!(
            "...{} full and {} filling in total: see `tervol server list`",
            space.full_server_count, space.filling_server_count
        ));
    }
    lines.join("\n\t")
}

fn format_repair_row(volume: &VolumeStatus) -> String {
    let find_replicas = |state| volume.replicas.iter().filter(move |replica| replica.state == state);
    let repair =
        match (volume.rebuilds.first(), &volume.placement_error, find_replicas(ReplicaState::Rebuilding).next()) {
            _ if volume.needs_recovery => "needs a forced recovery".into(),
            (Some(rebuild), ..) => format_rebuild(rebuild),
            (_, Some(error), _) => format!("blocked: {error}"),
            (.., Some(target)) => format!("queued on {}", target.server),
            _ if let Some(replica) = find_replicas(ReplicaState::Offline).next() => {
                format!("waits for {}", replica.server)
            }
            _ => (find_replicas(ReplicaState::Replaying).chain(find_replicas(ReplicaState::Verifying)).next())
                .map_or("-".into(), |replica| format!("{} on {}", replica.state, replica.server)),
        };
    format!("{}\t{}\t{}\t{repair}", volume.name, format_health(volume), find_replicas(ReplicaState::InSync).count())
}

pub fn format_volume_table(volumes: &[VolumeStatus]) -> String {
    let format_row = |volume: &VolumeStatus| {
        let size = format_bytes(volume.size_bytes);
        let primary = volume.primary.as_deref().unwrap_or("-");
        let used = volume.used_bytes.map_or("-".into(), format_bytes);
        format!("{}\t{size}\t{used}\t{}\t{primary}\t{}", volume.name, format_health(volume), format_replicas(volume))
    };
    format_table("NAME\tSIZE\tUSED\tHEALTH\tPRIMARY\tREPLICAS", volumes.iter().map(format_row))
}

pub fn format_volume(volume: &VolumeStatus) -> String {
    let mut lines = vec![
        format!("Name:\t{}", volume.name),
        format!("Size:\t{}", format_bytes(volume.size_bytes)),
        format!("Used:\t{}", volume.used_bytes.map_or("unknown".into(), format_bytes)),
        format!("Pool:\t{}", volume.pool),
        super::limits::format_limits(&volume.limits),
        format!("Health:\t{}", format_health(volume)),
        format!("Epoch:\t{}", volume.epoch),
        format!("Primary:\t{}", volume.primary.as_deref().unwrap_or("election in progress")),
        format!("Replicas:\t{}", format_replicas(volume)),
        format!(
            "Attached:\t{}",
            volume.attachment.as_ref().map_or("no".into(), |holder| format!("yes, to {}", holder.describe_gateway()))
        ),
    ];
    lines.extend(volume.election_wait.iter().map(|wait| format!("Advice:\t{wait}")));
    lines.extend(volume.needs_recovery.then(|| format!("Advice:\tRun `tervol volume recover {}`", volume.name)));
    lines.extend(volume.retained_replicas.iter().map(|replica| {
        let end = if replica.requires_discard { "`tervol volume discard-replicas`" } else { "the volume is rebuilt" };
        format!("Retained:\t{} keeps replica_id={} until {end}", replica.server, replica.replica_id)
    }));
    lines.extend(volume.held_ranges.iter().map(|range| format!("Reads fail:\t{range}")));
    lines.extend(volume.describe_divergence_advice().map(|advice| format!("Advice:\t{advice}")));
    lines.extend(volume.is_resolving.then(|| "Resolving:\tthe rejected replicas are being replaced".into()));
    lines.extend(volume.io.as_ref().map(format_io));
    lines.extend(volume.usage.iter().map(|usage| format!("Per replica:\t{}", describe_usage(usage))));
    lines.extend(volume.full_servers.iter().map(|server| format!("Full disk:\t{server}")));
    lines.extend(volume.parent.iter().map(|parent| {
        let [source, snapshot] = [&parent.volume, &parent.snapshot].map(|name| name.as_deref().unwrap_or("(deleted)"));
        format!("Parent:\t{source}@{snapshot}{}", if parent.is_flattening { ", flattening" } else { "" })
    }));
    lines.extend((!volume.children.is_empty()).then(|| format!("Children:\t{}", volume.children.join(", "))));
    let writer = volume.attachment.as_ref().and_then(|attachment| attachment.writer.as_ref());
    lines.extend(writer.map(|writer| format!("Writer:\t{writer}")));
    let required_token = volume.token.as_ref().filter(|token| token.is_required);
    lines.extend(required_token.map(|token| {
        let suffix = match (token.is_single_connection, token.is_spent) {
            (true, true) => " (single connection, used)",
            (true, false) => " (single connection, unused)",
            (false, true) => " (two clients may have it: a restarted gateway refuses both)",
            (false, false) => "",
        };
        format!("Required token:\t{}{suffix}", token.export_name)
    }));
    lines.extend(volume.creation_unix_milliseconds.map(|milliseconds| {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(milliseconds);
        format!("Created:\t{}", humantime::format_rfc3339_seconds(time))
    }));
    lines.extend(super::label::format_labels(&volume.labels).map(|label| format!("Label:\t{label}")));
    lines.extend(volume.servers_outside_pool.iter().map(|server| format!("Outside pool:\t{server}")));
    lines.extend(volume.mirror.iter().map(|mirror| format!("Mirror:\t{} ({})", mirror.name, mirror.role)));
    lines.extend(volume.is_protected.then(|| "Protected:\tyes".into()));
    lines.extend(volume.is_multi_writer.then(|| "Multi-writer:\ton".into()));
    lines.extend(volume.fenced_gateways.iter().map(|gateway| format!("Fenced:\t{gateway}")));
    lines.extend(volume.reserved_gateway.iter().map(|gateway| format!("Reserved for:\t{gateway}")));
    lines.extend(volume.handoff_gateway.iter().map(|gateway| format!("Handoff to:\t{gateway}")));
    lines.extend(volume.pending_size_bytes.map(|size_bytes| format!("Resizing to:\t{}", format_bytes(size_bytes))));
    lines.extend(volume.rebuilds.iter().map(|rebuild| format!("Rebuild:\t{}", format_rebuild(rebuild))));
    for replica in &volume.replicas {
        lines.extend(replica.proof.iter().map(|proof| format!("Proof:\t{} {proof}", replica.server)));
    }
    lines.extend(
        volume.throttle.iter().map(|throttle| format!("Throttled by:\t{} ({})", throttle.cause, throttle.server)),
    );
    lines.extend(volume.checksum_conversion.map(|conversion| match conversion.is_comparing {
        true => "Checksums:\tconverted; I/O waits until the replicas are compared".into(),
        false => format!("Checksums:\tconverting, {} left", format_bytes(conversion.remaining_bytes)),
    }));
    lines.extend(volume.placement_error.iter().map(|error| format!("Placement:\t{error}")));
    lines.join("\n")
}

fn format_io(VolumeIo { rates, pending_request_count, latency }: &VolumeIo) -> String {
    let latency = latency.map_or("no request has completed".into(), |latency| {
        let [total, queueing, network, disk] = latency.list_microseconds().map(format_microseconds);
        format!("{total} = {queueing} queueing + {network} network + {disk} disk")
    });
    [
        format!("Reads:\t{} IOPS, {}/s", rates.read_iops, format_bytes(rates.read_bytes_per_second)),
        format!("Writes:\t{} IOPS, {}/s", rates.write_iops, format_bytes(rates.write_bytes_per_second)),
        format!("Pending:\t{pending_request_count}"),
        format!("Latency:\t{latency}"),
    ]
    .join("\n")
}

fn format_health(volume: &VolumeStatus) -> String {
    match volume {
        VolumeStatus { is_incomplete: true, health, .. } => format!("{health} (incomplete import)"),
        VolumeStatus { is_out_of_space: true, health, .. } => format!("{health} (out of space)"),
        VolumeStatus { health, held_ranges, .. } if !held_ranges.is_empty() => format!("{health} (replicas differ)"),
        VolumeStatus { health, mirror: Some(mirror), .. } if !mirror.role.accepts_writers() => {
            format!("{health} ({})", mirror.role)
        }
        VolumeStatus { health, .. } => health.to_string(),
    }
}

fn format_replicas(volume: &VolumeStatus) -> String {
    let replicas = volume.replicas.iter().map(|replica| format!("{} ({})", replica.server, replica.state));
    replicas.collect::<Vec<_>>().join(", ")
}

pub fn format_rebuild(rebuild: &RebuildStatus) -> String {
    let mut parts = vec![
        format!("{} on {}", format!("{:?}", rebuild.state.phase).to_lowercase(), rebuild.server),
        format!("{} of {}", format_bytes(rebuild.state.completed_bytes), format_bytes(rebuild.state.total_bytes)),
        format!("{} proved", format_bytes(rebuild.state.proved_bytes)),
        format!("{}/s", format_bytes(rebuild.bytes_per_second)),
        format!("limited by {}", rebuild.state.bottleneck),
        format!("{} of log retained", format_bytes(rebuild.state.retained_log_bytes)),
    ];
    let remaining_time = rebuild.remaining_seconds.map(format_seconds);
    parts.extend(remaining_time.map(|time| format!("{time} remaining")));
    parts.extend(rebuild.state.is_guest_paced.then(|| "guest writes are paced".into()));
    parts.join(", ")
}
