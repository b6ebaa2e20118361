//! The creation, listing and deletion of snapshots.

use std::time::{Duration, UNIX_EPOCH};

use bpfman_csi::v1::*;
use tervol_api::{SnapshotStatus, VolumeQuery};
use tervol_protocol::format_snapshot_name;
use tonic::{Result, Status};

use super::{ControllerService, convert_error, ignore_not_found};
use crate::names::{encode_snapshot_name, is_clone_snapshot};
use crate::validation::{check_parameter_names, parse_max_entries, require_field};

fn describe_snapshot(volume_id: &str, snapshot: &SnapshotStatus) -> Snapshot {
    Snapshot {
        snapshot_id: format_snapshot_name(volume_id, &snapshot.name),
        source_volume_id: volume_id.into(),
        size_bytes: snapshot.size_bytes as i64,
        creation_time: Some(prost_types::Timestamp::from(
            UNIX_EPOCH + Duration::from_millis(snapshot.unix_milliseconds),
        )),
        ready_to_use: true,
        ..Default::default()
    }
}

pub async fn get_snapshot(service: &ControllerService, volume_id: &str, name: &str) -> Result<SnapshotStatus> {
    let snapshots = service.api.list_snapshots(volume_id).await.map_err(convert_error)?;
    (snapshots.into_iter().find(|snapshot| snapshot.name == name))
        .ok_or_else(|| Status::not_found(format!("volume_id={volume_id:?} has no snapshot {name:?}")))
}

/// Returns the sorted IDs of the driver's volumes, or of those that have a snapshot called `snapshot`.
async fn list_volume_ids(service: &ControllerService, snapshot: Option<String>) -> Result<Vec<String>> {
    let volumes =
        service.api.search_volumes(VolumeQuery { snapshot, ..Default::default() }).await.map_err(convert_error)?;
    Ok(volumes.into_iter().map(|volume| volume.name).filter(|name| service.prefix.contains_volume(name)).collect())
}

pub async fn create_snapshot(
    service: ControllerService,
    request: CreateSnapshotRequest,
) -> Result<CreateSnapshotResponse> {
    require_field("name", &request.name)?;
    require_field("source_volume_id", &request.source_volume_id)?;
    check_parameter_names(&request.parameters, &[])?;
    let name = encode_snapshot_name(&request.name);
    let volume_id = service.get_volume(&request.source_volume_id).await?.name;
    let snapshot = match ignore_not_found(get_snapshot(&service, &volume_id, &name).await)? {
        Some(snapshot) => snapshot,
        None => {
            let owner_ids = list_volume_ids(&service, Some(name.clone())).await?;
            if let Some(other_id) = owner_ids.iter().find(|owner_id| **owner_id != volume_id) {
                return Err(Status::already_exists(format!("name={name:?} exists with source_volume_id={other_id:?}")));
            }
            service.api.create_snapshot(&volume_id, &name).await.map_err(convert_error)?
        }
    };
    Ok(CreateSnapshotResponse { snapshot: Some(describe_snapshot(&volume_id, &snapshot)) })
}

pub async fn delete_snapshot(
    service: ControllerService,
    request: DeleteSnapshotRequest,
) -> Result<DeleteSnapshotResponse> {
    require_field("snapshot_id", &request.snapshot_id)?;
    if let Some((volume_id, name)) = service.prefix.split_snapshot_id(&request.snapshot_id) {
        ignore_not_found(service.api.delete_snapshot(volume_id, name).await.map_err(convert_error))?;
    }
    Ok(DeleteSnapshotResponse {})
}

/// Sorts by volume and name. A page token is the ID of the page's first snapshot, which need not exist any more.
pub async fn list_snapshots(
    service: &ControllerService,
    request: ListSnapshotsRequest,
) -> Result<ListSnapshotsResponse> {
    let ListSnapshotsRequest { max_entries, starting_token, source_volume_id, snapshot_id, .. } = request;
    let max_entries = parse_max_entries(max_entries)?;
    let start = (service.prefix.split_snapshot_id(&starting_token).or(starting_token.is_empty().then_some(("", ""))))
        .ok_or_else(|| Status::aborted(format!("starting_token={starting_token:?} is invalid")))?;
    let mut volume_ids = if !source_volume_id.is_empty() {
        vec![source_volume_id]
    } else if !snapshot_id.is_empty() {
        Vec::from_iter(service.prefix.split_snapshot_id(&snapshot_id).map(|(volume_id, _)| volume_id.to_owned()))
    } else {
        list_volume_ids(service, None).await?
    };
    volume_ids.retain(|volume_id| service.prefix.contains_volume(volume_id) && volume_id.as_str() >= start.0);
    let mut entries = Vec::new();
    for volume_id in volume_ids {
        let result = service.api.list_snapshots(&volume_id).await.map_err(convert_error);
        let mut snapshots = ignore_not_found(result)?.unwrap_or_default();
        snapshots.retain(|snapshot| !is_clone_snapshot(&snapshot.name) && (&*volume_id, &*snapshot.name) >= start);
        snapshots.sort_by(|left, right| left.name.cmp(&right.name));
        let snapshots = snapshots.iter().map(|snapshot| describe_snapshot(&volume_id, snapshot));
        for snapshot in snapshots.filter(|snapshot| snapshot_id.is_empty() || snapshot.snapshot_id == snapshot_id) {
            if entries.len() == max_entries {
                return Ok(ListSnapshotsResponse { entries, next_token: snapshot.snapshot_id });
            }
            entries.push(list_snapshots_response::Entry { snapshot: Some(snapshot) });
        }
    }
    Ok(ListSnapshotsResponse { entries, next_token: String::new() })
}
