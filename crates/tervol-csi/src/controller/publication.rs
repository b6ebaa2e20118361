//! A volume is published to a node while that node's gateway has its token.
//!
//! Both requests are conditional in the controllers, so one that arrives late cannot end the token of a running pod.

use bpfman_csi::v1::*;
use tervol_api::{AttachRequest, TokenStatus, VolumeStatus, validate_name};
use tonic::{Result, Status};

use super::volumes::reserve_journal_space;
use super::{ControllerService, convert_error, ignore_not_found};
use crate::names::EXPORT_NAME_KEY;
use crate::validation::{parse_capability, require_field};

fn find_holder(volume: &VolumeStatus) -> Option<&str> {
    (volume.reserved_gateway.as_deref())
        .or_else(|| volume.token.as_ref()?.gateway.as_deref())
        .or_else(|| volume.attachment.as_ref()?.gateway.as_deref())
}

pub async fn publish_volume(
    service: ControllerService,
    request: ControllerPublishVolumeRequest,
) -> Result<ControllerPublishVolumeResponse> {
    let ControllerPublishVolumeRequest { volume_id, node_id, volume_capability, readonly, .. } = request;
    require_field("node_id", &node_id)?;
    let capability = parse_capability(volume_capability.as_ref())?.map_err(Status::invalid_argument)?;
    if readonly {
        return Err(Status::invalid_argument("readonly=true needs the capability PUBLISH_READONLY"));
    }
    let volume = service.get_volume(&volume_id).await?;
    validate_name(&node_id).map_err(|_| Status::not_found(format!("node_id={node_id:?} is not a gateway's name")))?;
    if let Some(holder) = find_holder(&volume).filter(|holder| *holder != node_id) {
        return Err(Status::failed_precondition(format!("volume_id={volume_id:?} is published to node_id={holder:?}")));
    }
    if !capability.is_read_only {
        reserve_journal_space(&service, &volume, volume_capability.as_slice()).await?;
    }
    let request = AttachRequest { gateway: node_id.clone(), is_forced: false, is_token_only: true, keeps_token: true };
    let token = service.api.attach_volume(&volume_id, &request).await.map_err(convert_error)?.token;
    let token = (token.filter(|token| token.gateway == Some(request.gateway)))
        .ok_or_else(|| Status::aborted(format!("another request has ended the token of volume_id={volume_id:?}")))?;
    if token.is_exclusive {
        let message = format!("another client of node_id={node_id:?} has the token of volume_id={volume_id:?}");
        return Err(Status::failed_precondition(message));
    }
    Ok(ControllerPublishVolumeResponse { publish_context: [(EXPORT_NAME_KEY.into(), token.export_name)].into() })
}

/// Always forced, because the call does not say whether the node has unstaged the volume or is lost.
pub async fn unpublish_volume(
    service: ControllerService,
    volume: Option<VolumeStatus>,
    node_id: String,
) -> Result<ControllerUnpublishVolumeResponse> {
    // The driver never publishes a volume with an exclusive token.
    let is_foreign = |token: &TokenStatus| token.is_exclusive && token.is_required;
    if let Some(volume) = volume.filter(|volume| !volume.token.as_ref().is_some_and(is_foreign)) {
        let gateway = if node_id.is_empty() { find_holder(&volume) } else { Some(&*node_id) };
        if let Some(gateway) = gateway.filter(|gateway| validate_name(gateway).is_ok()) {
            ignore_not_found(service.api.detach_gateway(&volume, gateway, true).await.map_err(convert_error))?;
        }
    }
    Ok(ControllerUnpublishVolumeResponse {})
}
