//! The creation, expansion, listing and deletion of volumes.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use bpfman_csi::v1::*;
use tervol_api::VolumeStatus;
use tervol_protocol::PoolName;
use tonic::{Code, Result, Status};

use super::publication::find_published_node;
use super::snapshots::get_snapshot;
use super::{ControllerService, convert_error, ignore_not_found};
use crate::names::{self, LUKS_HEADER_BYTES, format_clone_snapshot_name, is_clone_snapshot};
use crate::validation::{
    FileSystem, check_parameter_names, parse_capability, parse_capacity_range, parse_max_entries, report_missing_field,
    require_field,
};

const DEFAULT_SIZE_BYTES: u64 = 1 << 30;
/// Below 2,048 blocks, `mkfs.ext4` omits the journal.
const MIN_EXT4_BYTES: u64 = 8 << 20;
const ENCRYPTION_PARAMETER: &str = "encryption";
const POOL_PARAMETER: &str = "pool";

#[derive(Clone, Copy)]
struct Source<'a> {
    volume_id: &'a str,
    /// `None` for the volume's current content.
    snapshot_name: Option<&'a str>,
}

/// Those of a StorageClass.
struct Parameters {
    is_encrypted: bool,
    /// Without it, an empty volume is in the default pool, and a clone in that of its source.
    pool: Option<PoolName>,
}

fn parse_parameters(parameters: &HashMap<String, String>) -> Result<Parameters> {
    check_parameter_names(parameters, &[ENCRYPTION_PARAMETER, POOL_PARAMETER])?;
    let pool = parameters.get(POOL_PARAMETER).map(|name| name.parse::<PoolName>()).transpose();
    let pool = pool.map_err(|error| Status::invalid_argument(error.to_string()))?;
    match parameters.get(ENCRYPTION_PARAMETER).map(String::as_str) {
        None | Some("none") => Ok(Parameters { is_encrypted: false, pool }),
        Some("luks") => Ok(Parameters { is_encrypted: true, pool }),
        Some(value) => {
            Err(Status::invalid_argument(format!("{ENCRYPTION_PARAMETER}={value:?} is neither luks nor none")))
        }
    }
}

fn find_unsupported_capability(capabilities: &[VolumeCapability]) -> Result<Option<String>> {
    capabilities.first().ok_or_else(|| report_missing_field("volume_capabilities"))?;
    capabilities
        .iter()
        .find_map(|capability| parse_capability(Some(capability)).map(Result::err).transpose())
        .transpose()
}

fn compute_min_size(capabilities: &[VolumeCapability], is_encrypted: bool) -> u64 {
    let mut capabilities = capabilities.iter().flat_map(|capability| parse_capability(Some(capability))).flatten();
    let has_ext4 = capabilities.any(|capability| capability.file_system == Some(FileSystem::Ext4));
    if has_ext4 { MIN_EXT4_BYTES + u64::from(is_encrypted) * LUKS_HEADER_BYTES } else { 0 }
}

/// Release 0.3.0 made ext4 volumes that are too small for a journal. Their node adds one, also if the file system is full.
pub async fn reserve_journal_space(
    service: &ControllerService,
    volume: &VolumeStatus,
    capabilities: &[VolumeCapability],
) -> Result<()> {
    let min_bytes = compute_min_size(capabilities, names::is_encrypted(&volume.name));
    if volume.size_bytes < min_bytes {
        grow_volume(service, volume, &(min_bytes + MIN_EXT4_BYTES..=u64::MAX)).await?;
    }
    Ok(())
}

fn parse_source<'a>(service: &ControllerService, source: &'a VolumeContentSource) -> Result<Source<'a>> {
    match source.r#type.as_ref().ok_or_else(|| report_missing_field("volume_content_source.type"))? {
        volume_content_source::Type::Volume(source) => Ok(Source { volume_id: &source.volume_id, snapshot_name: None }),
        volume_content_source::Type::Snapshot(volume_content_source::SnapshotSource { snapshot_id }) => {
            require_field("snapshot_id", snapshot_id)?;
            let (volume_id, name) = (service.prefix.split_snapshot_id(snapshot_id))
                .ok_or_else(|| Status::not_found(format!("snapshot_id={snapshot_id:?} does not exist")))?;
            Ok(Source { volume_id, snapshot_name: Some(name) })
        }
    }
}

/// A parent that has been deleted since matches any source.
fn has_source(volume: &VolumeStatus, source: Option<Source>) -> bool {
    let (Some(parent), Some(source)) = (&volume.parent, source) else {
        return volume.parent.is_none() && source.is_none();
    };
    let clone_snapshot_name = format_clone_snapshot_name(&volume.name);
    parent.volume.as_ref().is_none_or(|name| name == source.volume_id)
        && parent.snapshot.as_ref().is_none_or(|name| name == source.snapshot_name.unwrap_or(&clone_snapshot_name))
}

/// An interrupted call can leave a clone at the size of its source. Every call ends with a resize, which sets `update_id`.
fn is_unfinished_clone(volume: &VolumeStatus) -> bool {
    volume.parent.is_some() && volume.update_id.is_none_or(|update_id| update_id == 0)
}

pub fn get_target_bytes(volume: &VolumeStatus) -> u64 {
    volume.pending_size_bytes.unwrap_or(volume.size_bytes)
}

pub async fn create_volume(service: ControllerService, request: CreateVolumeRequest) -> Result<CreateVolumeResponse> {
    require_field("name", &request.name)?;
    if let Some(reason) = find_unsupported_capability(&request.volume_capabilities)? {
        return Err(Status::invalid_argument(reason));
    }
    check_parameter_names(&request.mutable_parameters, &[])?;
    let Parameters { is_encrypted, pool } = parse_parameters(&request.parameters)?;
    let sizes = parse_capacity_range(request.capacity_range.as_ref())?;
    let source = request.volume_content_source.as_ref().map(|source| parse_source(&service, source)).transpose()?;
    let volume_id = service.prefix.format_volume_id(&request.name, is_encrypted);
    let report_conflict =
        |difference: &str| Status::already_exists(format!("name={:?} exists with {difference}", request.name));
    let other_id = service.prefix.format_volume_id(&request.name, !is_encrypted);
    if ignore_not_found(service.get_volume(&other_id).await)?.is_some() {
        return Err(report_conflict("another encryption parameter"));
    }
    let existing_volume = ignore_not_found(service.get_volume(&volume_id).await)?;
    let is_new_volume = existing_volume.is_none();
    let volume = match (existing_volume, source) {
        (Some(volume), _) if !has_source(&volume, source) => return Err(report_conflict("another source")),
        (Some(volume), None) if pool.as_ref().is_some_and(|pool| *pool != volume.pool) => {
            return Err(report_conflict(&format!("pool={}", volume.pool)));
        }
        (Some(volume), _)
            if volume.size_bytes > *sizes.end()
                || !is_unfinished_clone(&volume) && get_target_bytes(&volume) < *sizes.start() =>
        {
            return Err(report_conflict(&format!("size_bytes={}", volume.size_bytes)));
        }
        // The source must stay until the clone has started.
        (Some(volume), Some(_)) if volume.primary.is_none() => {
            return Err(Status::unavailable(format!("volume_id={volume_id:?} has no primary yet")));
        }
        (Some(volume), _) => volume,
        (None, Some(source)) => create_clone(&service, &volume_id, source, &sizes).await?,
        (None, None) => {
            let is_size_required = request.capacity_range.is_some_and(|range| range.required_bytes > 0);
            let size_bytes = if is_size_required { *sizes.start() } else { DEFAULT_SIZE_BYTES.min(*sizes.end()) };
            let min_bytes = compute_min_size(&request.volume_capabilities, is_encrypted);
            if min_bytes > *sizes.end() {
                let limit_bytes = sizes.end();
                let message = format!("ext4 with a journal needs {min_bytes} bytes, but limit_bytes={limit_bytes}");
                return Err(Status::out_of_range(message));
            }
            let pool = pool.clone().unwrap_or_default();
            service
                .api
                .create_volume_in_pool(&volume_id, size_bytes.max(min_bytes), &pool)
                .await
                .map_err(convert_error)?
        }
    };
    if let Some(Source { volume_id: source_id, snapshot_name: None }) = source {
        let result = service.api.delete_snapshot(source_id, &format_clone_snapshot_name(&volume_id)).await;
        ignore_not_found(result.map_err(convert_error))?;
    }
    let mut result = grow_volume(&service, &volume, &sizes).await;
    // A clone starts in the pool of its source, and is usable while it moves. This update must follow the resize: see
    // `is_unfinished_clone`.
    let new_pool = pool.filter(|pool| result.is_ok() && *pool != volume.pool);
    if let Some(pool) = &new_pool {
        result = service.api.set_pool(&volume_id, pool).await.map_err(convert_error).and(result);
    }
    // No call has returned this clone, so nobody else would delete it.
    // Release 0.3.0 has returned clones without an update, so that of an earlier call stays restorable.
    if (is_new_volume || volume.update_id.is_some() && is_unfinished_clone(&volume)) && is_refused(&result) {
        service.api.delete_volume(&volume_id, false, is_new_volume).await.map_err(convert_error)?;
    } else if new_pool.is_some()
        && let Err(status) = &result
    {
        // An earlier call may have returned this clone, so it stays. After a final error, the orchestrator would forget it.
        return Err(Status::unavailable(status.message()));
    }
    let capacity_bytes = result?;
    let content_source = request.volume_content_source;
    Ok(CreateVolumeResponse {
        volume: Some(Volume { volume_id, capacity_bytes, content_source, ..Default::default() }),
    })
}

async fn create_clone(
    service: &ControllerService,
    volume_id: &str,
    source: Source<'_>,
    sizes: &RangeInclusive<u64>,
) -> Result<VolumeStatus> {
    let source_id = source.volume_id;
    let source_bytes = match source.snapshot_name {
        Some(name) => get_snapshot(service, source_id, name).await?.size_bytes,
        None => service.get_volume(source_id).await?.size_bytes,
    };
    if names::is_encrypted(source_id) != names::is_encrypted(volume_id) {
        return Err(Status::invalid_argument(format!("the source {source_id:?} has another encryption parameter")));
    }
    if source_bytes > *sizes.end() {
        return Err(Status::out_of_range(format!(
            "the source's size_bytes={source_bytes} exceeds limit_bytes={}",
            sizes.end()
        )));
    }
    let snapshot_name = source.snapshot_name.map_or_else(|| format_clone_snapshot_name(volume_id), String::from);
    if source.snapshot_name.is_none()
        && ignore_not_found(get_snapshot(service, source_id, &snapshot_name).await)?.is_none()
    {
        service.api.create_snapshot(source_id, &snapshot_name).await.map_err(convert_error)?;
    }
    let result = service.api.clone_volume(source_id, &snapshot_name, volume_id).await.map_err(convert_error);
    // A later call would clone this outdated content.
    if source.snapshot_name.is_none() && is_refused(&result) {
        ignore_not_found(service.api.delete_snapshot(source_id, &snapshot_name).await.map_err(convert_error))?;
    }
    result
}

/// Whether the request has failed for good. After other errors, it may still take effect.
fn is_refused<T>(result: &Result<T>) -> bool {
    let is_final =
        |status: &Status| !matches!(status.code(), Code::Unavailable | Code::DeadlineExceeded | Code::Aborted);
    result.as_ref().is_err_and(is_final)
}

/// Returns the new size.
async fn grow_volume(service: &ControllerService, volume: &VolumeStatus, sizes: &RangeInclusive<u64>) -> Result<i64> {
    let size_bytes = get_target_bytes(volume).max(*sizes.start());
    if size_bytes > *sizes.end() {
        return Err(Status::out_of_range(format!(
            "size_bytes={size_bytes} cannot shrink to limit_bytes={}",
            sizes.end()
        )));
    }
    if size_bytes > volume.size_bytes || is_unfinished_clone(volume) {
        service.api.resize_known_volume(volume, size_bytes).await.map_err(convert_error)?;
    }
    Ok(size_bytes as i64)
}

pub async fn expand_volume(
    service: ControllerService,
    request: ControllerExpandVolumeRequest,
) -> Result<ControllerExpandVolumeResponse> {
    let range = request.capacity_range.ok_or_else(|| report_missing_field("capacity_range"))?;
    let sizes = parse_capacity_range(Some(&range))?;
    if request.volume_capability.is_some() {
        parse_capability(request.volume_capability.as_ref())?.map_err(Status::invalid_argument)?;
    }
    let capacity_bytes = grow_volume(&service, &service.get_volume(&request.volume_id).await?, &sizes).await?;
    // A raw device also needs the node, because NBD announces no new size.
    Ok(ControllerExpandVolumeResponse { capacity_bytes, node_expansion_required: true })
}

pub async fn delete_volume(service: ControllerService, request: DeleteVolumeRequest) -> Result<DeleteVolumeResponse> {
    let deletion = async {
        let volume = service.get_volume(&request.volume_id).await?;
        super::publication::end_substitute_token(&service, &volume).await?;
        let name = volume.name;
        let snapshots = service.api.list_snapshots(&name).await.map_err(convert_error)?;
        // An abandoned `CreateVolume` leaves its snapshot, which the orchestrator does not know.
        if snapshots.iter().all(|snapshot| is_clone_snapshot(&snapshot.name)) {
            for snapshot in snapshots {
                ignore_not_found(service.api.delete_snapshot(&name, &snapshot.name).await.map_err(convert_error))?;
            }
        }
        service.api.delete_volume(&name, false, false).await.map_err(convert_error)
    };
    ignore_not_found(deletion.await).map(|_| DeleteVolumeResponse {})
}

/// Sorts by name. A page token is the ID of the page's first volume, which need not exist any more.
pub async fn list_volumes(service: &ControllerService, request: ListVolumesRequest) -> Result<ListVolumesResponse> {
    let ListVolumesRequest { max_entries, starting_token } = request;
    let max_entries = parse_max_entries(max_entries)?;
    if !starting_token.is_empty() && !service.prefix.contains_volume(&starting_token) {
        return Err(Status::aborted(format!("starting_token={starting_token:?} is invalid")));
    }
    let volumes = service.api.list_volumes().await.map_err(convert_error)?.into_iter();
    let mut volumes =
        volumes.filter(|volume| service.prefix.contains_volume(&volume.name) && volume.name >= starting_token);
    let describe_volume = |volume: VolumeStatus| list_volumes_response::Entry {
        status: Some(list_volumes_response::VolumeStatus {
            published_node_ids: Vec::from_iter(find_published_node(&volume)),
            volume_condition: None,
        }),
        volume: Some(Volume { capacity_bytes: volume.size_bytes as i64, volume_id: volume.name, ..Default::default() }),
    };
    let entries = volumes.by_ref().take(max_entries).map(describe_volume).collect();
    Ok(ListVolumesResponse { entries, next_token: volumes.next().map(|volume| volume.name).unwrap_or_default() })
}

pub async fn validate_capabilities(
    service: &ControllerService,
    request: ValidateVolumeCapabilitiesRequest,
) -> Result<ValidateVolumeCapabilitiesResponse> {
    let ValidateVolumeCapabilitiesRequest { volume_id, volume_context, volume_capabilities, parameters, .. } = request;
    let refusal = find_unsupported_capability(&volume_capabilities)?.or(match parse_parameters(&parameters) {
        Ok(Parameters { is_encrypted, .. })
            if parameters.is_empty() || is_encrypted == names::is_encrypted(&volume_id) =>
        {
            None
        }
        Ok(_) => Some(format!("volume_id={volume_id:?} has another encryption parameter")),
        Err(status) => Some(status.message().into()),
    });
    service.get_volume(&volume_id).await?;
    let confirmed = validate_volume_capabilities_response::Confirmed {
        volume_context,
        volume_capabilities,
        parameters,
        ..Default::default()
    };
    Ok(ValidateVolumeCapabilitiesResponse {
        confirmed: refusal.is_none().then_some(confirmed),
        message: refusal.unwrap_or_default(),
    })
}
