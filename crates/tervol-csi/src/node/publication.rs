//! Publishing binds a staged file system or device to a pod's path.

use std::fs::{self, File};
use std::io::ErrorKind;

use anyhow::{Context, Result, bail, ensure};
use bpfman_csi::v1::*;
use tonic::Status;

use super::mounts::{bind_path, find_mount, parse_path, unmount_path};
use super::volume::{MappedVolume, set_read_only};
use crate::names::EXPORT_NAME_KEY;
use crate::validation::parse_capability;

pub fn publish_volume(request: NodePublishVolumeRequest) -> Result<NodePublishVolumeResponse> {
    let volume_id = &request.volume_id;
    let report_refusal = |reason: &str| Status::failed_precondition(format!("volume_id={volume_id:?} {reason}"));
    let target_path = parse_path("target_path", &request.target_path)?;
    let capability = parse_capability(request.volume_capability.as_ref())?.map_err(Status::failed_precondition)?;
    ensure!(!request.staging_target_path.is_empty(), report_refusal("needs a staging_target_path"));
    let staging_path = parse_path("staging_target_path", &request.staging_target_path)?;
    let is_read_only = request.readonly || capability.is_read_only;
    let volume = MappedVolume::find_volume(volume_id).filter(|volume| {
        let export_name = request.publish_context.get(EXPORT_NAME_KEY);
        volume.find_data_device().is_some() && export_name.is_none_or(|name| *name == volume.device.get_export_name())
    });
    let volume = volume.ok_or_else(|| report_refusal("is not staged with this token"))?;

    if let Some(mount) = find_mount(&target_path)? {
        ensure!(
            volume.has_mount(&mount)
                && (mount.file_system, mount.is_read_only) == (capability.file_system, is_read_only),
            Status::already_exists(format!(
                "{target_path:?} has a mount with another volume, capability or readonly flag"
            ))
        );
        return Ok(NodePublishVolumeResponse {});
    }
    let (staging_mounts, targets): (Vec<_>, Vec<_>) =
        volume.list_mounts()?.into_iter().partition(|mount| mount.path == staging_path);
    ensure!(
        staging_mounts.last().and_then(|mount| mount.file_system) == capability.file_system
            && staging_mounts.iter().all(|mount| is_read_only || !mount.is_read_only),
        report_refusal(&format!("is not staged at {staging_path:?} with this capability"))
    );
    // All targets of a raw device share its read-only flag.
    let is_raw = capability.file_system.is_none();
    if let Some(mount) =
        targets.iter().find(|mount| !capability.allows_several_targets || is_raw && mount.is_read_only != is_read_only)
    {
        bail!(report_refusal(&format!("is already published at {:?}", mount.path)));
    }

    let creation_result = if is_raw {
        File::options().create(true).append(true).open(&target_path).map(drop)
    } else {
        fs::create_dir_all(&target_path)
    };
    creation_result.with_context(|| format!("cannot create target_path={target_path:?}"))?;
    let source_path = if is_raw { volume.get_data_path()? } else { staging_path };
    if is_raw {
        // A read-only mount does not prevent writes to a device file.
        set_read_only(&source_path, is_read_only)?;
    }
    bind_path(&source_path, &target_path, is_read_only)
        .with_context(|| format!("cannot bind {source_path:?} to target_path={target_path:?}"))?;
    Ok(NodePublishVolumeResponse {})
}

pub fn unpublish_volume(request: NodeUnpublishVolumeRequest) -> Result<NodeUnpublishVolumeResponse> {
    let (volume_id, target_path) = (&request.volume_id, parse_path("target_path", &request.target_path)?);
    while let Some(mount) = find_mount(&target_path)? {
        let is_disconnected = |name: &String| name.starts_with("nbd") && !tervol_device::is_device_connected(name);
        ensure!(
            mount.device_name.as_ref().is_some_and(is_disconnected)
                || MappedVolume::find_volume(volume_id).is_some_and(|volume| volume.has_mount(&mount)),
            Status::not_found(format!("the mount at {target_path:?} is not volume_id={volume_id:?}"))
        );
        unmount_path(&target_path)?;
    }
    let result = match target_path.symlink_metadata() {
        Ok(metadata) if metadata.is_file() && metadata.len() == 0 => fs::remove_file(&target_path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        _ => fs::remove_dir(&target_path),
    };
    result.with_context(|| format!("cannot remove target_path={target_path:?}"))?;
    Ok(NodeUnpublishVolumeResponse {})
}
