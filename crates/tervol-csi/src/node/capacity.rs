//! The size and the usage of a mounted volume.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bpfman_csi::v1::volume_usage::Unit;
use bpfman_csi::v1::*;
use tonic::Status;

use super::NodeService;
use super::mounts::{find_mount, parse_path};
use super::volume::MappedVolume;
use crate::validation::{parse_capability, parse_capacity_range, require_field};

/// The gateway learns a new size shortly after the controllers have confirmed it.
const SIZE_TIMEOUT: Duration = Duration::from_secs(5);

fn read_size_bytes(device_name: &str) -> Result<u64> {
    let path = format!("/sys/block/{device_name}/size");
    Ok(std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?.trim().parse::<u64>()? * 512)
}

/// Also returns whether `volume_path` has a file system. It may be the staging path of a raw device, where nothing is mounted.
fn get_volume_at_path(volume_id: &str, volume_path: &str, staging_path: &str) -> Result<(MappedVolume, bool)> {
    require_field("volume_id", volume_id)?;
    require_field("volume_path", volume_path)?;
    let mount = parse_path("volume_path", volume_path).map_or(Ok(None), |path| find_mount(&path))?;
    let volume = MappedVolume::find_volume(volume_id)
        .filter(|volume| mount.as_ref().map_or(volume_path == staging_path, |mount| volume.has_mount(mount)))
        .ok_or_else(|| Status::not_found(format!("volume_id={volume_id:?} is not at volume_path={volume_path:?}")))?;
    Ok((volume, mount.is_some_and(|mount| mount.file_system.is_some())))
}

pub fn expand_volume(service: &NodeService, request: NodeExpandVolumeRequest) -> Result<NodeExpandVolumeResponse> {
    let sizes = parse_capacity_range(request.capacity_range.as_ref())?;
    if request.volume_capability.is_some() {
        parse_capability(request.volume_capability.as_ref())?.map_err(Status::invalid_argument)?;
    }
    let (volume, _) = get_volume_at_path(&request.volume_id, &request.volume_path, &request.staging_target_path)?;
    let start_time = Instant::now();
    let size_bytes = loop {
        volume.device.refresh_connection(&service.driver)?;
        let size_bytes = read_size_bytes(&volume.device.get_name())?;
        if size_bytes >= *sizes.start() || start_time.elapsed() > SIZE_TIMEOUT {
            break size_bytes;
        }
        std::thread::sleep(SIZE_TIMEOUT / 25);
    };
    let message = format!("the gateway reports size_bytes={size_bytes}, expected {sizes:?}");
    ensure!(sizes.contains(&size_bytes), Status::out_of_range(message));
    volume.grow_luks()?;
    volume.grow_file_system()?;
    Ok(NodeExpandVolumeResponse { capacity_bytes: size_bytes as i64 })
}

pub fn get_statistics(request: NodeGetVolumeStatsRequest) -> Result<NodeGetVolumeStatsResponse> {
    let (volume, has_file_system) =
        get_volume_at_path(&request.volume_id, &request.volume_path, &request.staging_target_path)?;
    let build_usage = |unit: Unit, counts: [u64; 3]| {
        let [total, used, available] = counts.map(|count| count as i64);
        VolumeUsage { total, used, available, unit: unit.into() }
    };
    let usage = if has_file_system {
        let status = rustix::fs::statvfs(&request.volume_path).context("cannot read the file system's usage")?;
        let block_counts = [status.f_blocks, status.f_blocks.saturating_sub(status.f_bfree), status.f_bavail];
        vec![
            build_usage(Unit::Bytes, block_counts.map(|count| count * status.f_frsize)),
            build_usage(Unit::Inodes, [status.f_files, status.f_files.saturating_sub(status.f_ffree), status.f_ffree]),
        ]
    } else {
        let device_name = volume.find_data_device().context("LUKS is closed")?;
        vec![build_usage(Unit::Bytes, [read_size_bytes(&device_name)?, 0, 0])]
    };
    Ok(NodeGetVolumeStatsResponse { usage, volume_condition: None })
}
