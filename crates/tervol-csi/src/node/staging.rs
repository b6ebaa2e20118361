//! Staging maps a volume, opens its encryption, and mounts its file system once for all pods of the node.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use bpfman_csi::v1::*;
use tervol_nbd::client::{AllocationClient, ClientError, NbdClient};
use tonic::Status;

use super::NodeService;
use super::file_system_check::add_missing_ext4_journal;
use super::formatting::{
    discard_interrupted_format, discard_marked_volume, format_volume, has_data, read_marker, remove_marker,
};
use super::mounts::{detach_private_copies, find_mount, parse_path, unmount_path};
use super::programs::run_program;
use super::volume::{MappedVolume, has_token_of_volume, set_read_only};
use crate::names::{EXPORT_NAME_KEY, is_encrypted};
use crate::validation::{Capability, FileSystem, parse_capability, require_field};

const PASSPHRASE_KEY: &str = "passphrase";

pub fn stage_volume(service: &NodeService, request: NodeStageVolumeRequest) -> Result<NodeStageVolumeResponse> {
    let volume_id = &request.volume_id;
    let staging_path = &parse_path("staging_target_path", &request.staging_target_path)?;
    let capability = parse_capability(request.volume_capability.as_ref())?.map_err(Status::failed_precondition)?;
    let export_name = request.publish_context.get(EXPORT_NAME_KEY).map_or("", String::as_str);
    ensure!(
        has_token_of_volume(export_name, volume_id),
        Status::invalid_argument(format!("{EXPORT_NAME_KEY}={export_name:?} has no token of volume_id={volume_id:?}"))
    );
    let passphrase = is_encrypted(volume_id).then(|| request.secrets.get(PASSPHRASE_KEY).map_or("", String::as_str));
    passphrase.map(|passphrase| require_field(&format!("secrets.{PASSPHRASE_KEY}"), passphrase)).transpose()?;

    // This connection proves that the token is current, and hence that any other has ended.
    let uri = tervol_nbd::format_export_uri(&service.gateway_socket, export_name);
    let mut allocation_client = AllocationClient::connect(&uri).map_err(|error| {
        // The token of a deleted volume has ended too, but the specification requires `NotFound`.
        NbdClient::connect_after_info(&uri).err().filter(ClientError::is_unknown_export).unwrap_or(error)
    })?;
    let mut volume = MappedVolume::find_volume(volume_id);
    if let Some(stale_volume) = volume.take_if(|volume| volume.device.get_export_name() != export_name) {
        remove_volume(service, &stale_volume, staging_path)?;
    }
    let staging_mount = find_mount(staging_path)?;
    if let Some(mount) = &staging_mount {
        ensure!(
            volume.as_ref().is_some_and(|volume| volume.has_mount(mount))
                && (mount.file_system, mount.is_read_only) == (capability.file_system, capability.is_read_only),
            Status::already_exists(format!("{staging_path:?} has a mount with another volume or capability"))
        );
    }
    let is_new_device = volume.is_none();
    let volume = match volume {
        Some(volume) => volume.device.refresh_connection(&service.driver).map(|()| volume)?,
        None => MappedVolume::map_export(&service.driver, volume_id, &uri)?,
    };
    let result = match staging_mount {
        None => prepare_volume(&volume, staging_path, capability, passphrase, &mut allocation_client),
        Some(_) => Ok(()),
    };
    // A clone can be larger than its source.
    let result = result.and_then(|()| volume.grow_file_system());
    // Kubernetes does not unstage a volume after a final error.
    if result.is_err()
        && is_new_device
        && let Err(error) = remove_volume(service, &volume, staging_path)
    {
        tracing::warn!(volume_id, error = format!("{error:#}"), "cannot remove the device of a failed staging");
    }
    result.map(|()| NodeStageVolumeResponse {})
}

fn prepare_volume(
    volume: &MappedVolume,
    staging_path: &Path,
    capability: Capability,
    passphrase: Option<&str>,
    allocation_client: &mut AllocationClient,
) -> Result<()> {
    let (volume_id, mounts) = (&volume.volume_id, volume.list_mounts()?);
    ensure!(
        mounts.iter().all(|mount| mount.file_system == capability.file_system),
        Status::already_exists(format!("volume_id={volume_id:?} is in use with another capability"))
    );
    let needs_format = passphrase.is_some() || capability.file_system.is_some();
    if mounts.is_empty() {
        set_read_only(&volume.device.get_path(), false)?;
        discard_marked_volume(volume, needs_format)?;
    }
    discard_interrupted_format(volume, staging_path)?;
    if needs_format && !has_data(allocation_client)? {
        let message = format!("volume_id={volume_id:?} is read-only, but has not been formatted");
        ensure!(!capability.is_read_only, Status::failed_precondition(message));
        format_volume(volume, staging_path, passphrase, capability.file_system)?;
    }
    passphrase.map(|passphrase| volume.open_luks(passphrase, None)).transpose()?;
    if capability.file_system == Some(FileSystem::Ext4) && !capability.is_read_only && mounts.is_empty() {
        add_missing_ext4_journal(&volume.get_data_path()?)?;
    }
    mount_file_system(volume, staging_path, capability)
}

fn mount_file_system(volume: &MappedVolume, staging_path: &Path, capability: Capability) -> Result<()> {
    let Some(file_system) = capability.file_system else { return Ok(()) };
    let mut options = capability.mount_flags;
    options.push(if capability.is_read_only { "ro" } else { "rw" }.into());
    // A clone has the UUID of its source.
    options.extend((file_system == FileSystem::Xfs).then(|| "nouuid".into()));
    let mut command = Command::new("mount");
    command.args(["-t", file_system.get_name(), "-o", &options.join(",")]);
    run_program(command.arg(volume.get_data_path()?).arg(staging_path))
        .context("cannot mount the volume, and a volume with data is never formatted")
}

pub fn unstage_volume(service: &NodeService, request: NodeUnstageVolumeRequest) -> Result<NodeUnstageVolumeResponse> {
    let staging_path = &parse_path("staging_target_path", &request.staging_target_path)?;
    let volume = match MappedVolume::find_volume(&request.volume_id) {
        None if find_mount(staging_path)?.is_none() => {
            map_interrupted_format(service, &request.volume_id, staging_path)?
        }
        volume => volume,
    };
    if let Some(volume) = volume {
        remove_volume(service, &volume, staging_path)?;
    }
    // The orchestrator removes only an empty directory.
    if find_mount(staging_path)?.is_none() {
        remove_marker(staging_path)?;
    }
    Ok(NodeUnstageVolumeResponse {})
}

/// After a reboot, only the marker remains. The format must be discarded before it goes, unless its token has ended.
fn map_interrupted_format(service: &NodeService, volume_id: &str, staging_path: &Path) -> Result<Option<MappedVolume>> {
    let Some(export_name) = read_marker(staging_path).filter(|name| has_token_of_volume(name, volume_id)) else {
        return Ok(None);
    };
    let uri = tervol_nbd::format_export_uri(&service.gateway_socket, &export_name);
    match MappedVolume::map_export(&service.driver, volume_id, &uri) {
        Err(error) if matches!(error.downcast_ref(), Some(ClientError::ExportRefused { .. })) => Ok(None),
        result => result.map(Some),
    }
}

fn remove_volume(service: &NodeService, volume: &MappedVolume, staging_path: &Path) -> Result<()> {
    let (volume_id, mounts) = (&volume.volume_id, volume.list_mounts()?);
    if let Some(mount) = mounts.iter().find(|mount| mount.path != staging_path) {
        bail!(Status::failed_precondition(format!("volume_id={volume_id:?} is still mounted at {:?}", mount.path)));
    }
    mounts.iter().try_for_each(|mount| unmount_path(&mount.path))?;
    if find_mount(staging_path)?.is_none() {
        // It fails after the token has ended, which must not keep the device on this node.
        if let Err(error) = discard_interrupted_format(volume, staging_path) {
            tracing::warn!(volume_id, error = format!("{error:#}"), "cannot discard an interrupted format");
        }
        detach_private_copies(staging_path)?;
    }
    volume.remove_devices(&service.driver)
}
