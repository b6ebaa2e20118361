//! A volume is published to a node while that node's gateway has its token.
//!
//! Both requests are conditional in the controllers, so one that arrives late neither ends the token of a running pod
//! nor reserves the volume for an earlier node.

use bpfman_csi::v1::*;
use tervol_api::client::ClientError;
use tervol_api::{ApiError, AttachRequest, TokenOrigin, TokenStatus, VolumeStatus, validate_grant};
use tonic::{Result, Status};

use super::volumes::{get_target_bytes, reserve_journal_space};
use super::{ControllerService, convert_error, ignore_not_found};
use crate::names::EXPORT_NAME_KEY;
use crate::validation::{Capability, parse_capability, require_field};

fn find_holder(volume: &VolumeStatus) -> Option<&str> {
    (volume.reserved_gateway.as_deref())
        .or_else(|| volume.token.as_ref()?.gateway.as_deref())
        .or_else(|| volume.attachment.as_ref()?.gateway.as_deref())
}

/// A token without an origin is from a leader of release 0.3.0, which may have issued it for the driver.
fn may_publish_token(token: &TokenStatus) -> bool {
    token.is_required && token.origin != Some(TokenOrigin::Other)
}

/// Whether a pod may have `token`.
fn may_be_published(token: &TokenStatus) -> bool {
    token.is_required && !token.is_exclusive
}

/// An unpublish ends no token that an operator may have issued.
fn is_own_token(token: &TokenStatus) -> bool {
    may_be_published(token) && !token.is_issuer_unknown
}

/// Returns `None` once the token has ended, so that the orchestrator publishes the volume again.
pub fn find_published_node(volume: &VolumeStatus) -> Option<String> {
    let token = volume.token.as_ref()?;
    token.gateway.clone().filter(|_| may_be_published(token) && token.origin != Some(TokenOrigin::Recovery))
}

/// A controller recovery substitutes a token for one whose unpublish it may have lost, and the orchestrator never repeats a
/// successful unpublish. No client has that token, so it must reserve the volume for no node. Returns whether `volume` had one.
pub async fn end_substitute_token(service: &ControllerService, volume: &VolumeStatus) -> Result<bool> {
    let token =
        volume.token.as_ref().filter(|token| may_be_published(token) && token.origin == Some(TokenOrigin::Recovery));
    let Some(gateway) = token.and_then(|token| token.gateway.as_deref()) else { return Ok(false) };
    service.api.detach_gateway(volume, gateway, false).await.map(|_| true).map_err(convert_error)
}

pub fn validate_publication(request: &ControllerPublishVolumeRequest) -> Result<Capability> {
    require_field("node_id", &request.node_id)?;
    let capability = parse_capability(request.volume_capability.as_ref())?.map_err(Status::invalid_argument)?;
    if request.readonly {
        return Err(Status::invalid_argument("readonly=true needs the capability PUBLISH_READONLY"));
    }
    Ok(capability)
}

pub async fn publish_volume(
    service: ControllerService,
    volume: VolumeStatus,
    capability: Capability,
    request: ControllerPublishVolumeRequest,
) -> Result<ControllerPublishVolumeResponse> {
    let ControllerPublishVolumeRequest { volume_id, node_id, volume_capability, .. } = request;
    validate_grant(&node_id, "*")
        .map_err(|_| Status::not_found(format!("node_id={node_id:?} is not a gateway's name")))?;
    if let Some(holder) = find_holder(&volume).filter(|holder| *holder != node_id) {
        // The retry reads the volume again. A later `update_id` would hide an unpublish that has overtaken this call.
        if end_substitute_token(&service, &volume).await? {
            return Err(Status::unavailable(format!(
                "volume_id={volume_id:?} has just been unpublished from node_id={holder:?}"
            )));
        }
        let mut message = format!("volume_id={volume_id:?} is published to node_id={holder:?}");
        if volume.token.as_ref().is_some_and(|token| token.is_issuer_unknown) {
            message += ", by a token of unknown issuer: run `tervol volume detach` once its client has stopped";
        }
        return Err(Status::failed_precondition(message));
    }
    let check_token = |token: &TokenStatus| {
        let message = format!("another client of node_id={node_id:?} has the token of volume_id={volume_id:?}");
        if may_publish_token(token) { Ok(()) } else { Err(Status::failed_precondition(message)) }
    };
    volume.token.iter().try_for_each(check_token)?;
    let request = AttachRequest { keeps_token: true, update_id: volume.update_id, ..AttachRequest::new(&node_id) };
    let token = service.api.attach_volume(&volume_id, &request).await.map_err(convert_error)?.token;
    let token = (token.filter(|token| token.gateway == Some(request.gateway)))
        .ok_or_else(|| Status::aborted(format!("another request has changed volume_id={volume_id:?}")))?;
    check_token(&token)?;
    // Last, because a resize changes `update_id`.
    if !capability.is_read_only {
        reserve_journal_space(&service, &volume, volume_capability.as_slice()).await?;
    }
    Ok(ControllerPublishVolumeResponse { publish_context: [(EXPORT_NAME_KEY.into(), token.export_name)].into() })
}

/// Ends a token by force, because the call does not say whether the node has unstaged the volume or is lost. Without a token,
/// the request only invalidates a late publish and waits for an earlier detach, so it must not fence a client with a plain name.
pub async fn unpublish_volume(
    service: ControllerService,
    volume: Option<VolumeStatus>,
    node_id: String,
) -> Result<ControllerUnpublishVolumeResponse> {
    let response = ControllerUnpublishVolumeResponse {};
    let Some(volume) = volume.filter(|volume| volume.token.as_ref().is_none_or(is_own_token)) else {
        return Ok(response);
    };
    let gateway = if node_id.is_empty() { find_holder(&volume) } else { Some(&*node_id) };
    let Some(gateway) = gateway.filter(|gateway| validate_grant(gateway, "*").is_ok()) else { return Ok(response) };
    let detached_volume = match service.api.detach_gateway(&volume, gateway, volume.token.is_some()).await {
        Err(ClientError::Api(ApiError::VolumeInUse { .. })) => Some(VolumeStatus { token: None, ..volume.clone() }),
        result => ignore_not_found(result.map_err(convert_error))?,
    };
    // A client with the plain name keeps the detach from changing `update_id`. A resize to the same size changes nothing else.
    let is_unchanged = |status: &VolumeStatus| {
        status.update_id.is_some() && status.update_id == volume.update_id && status.token.is_none()
    };
    let detached_volume = match detached_volume {
        Some(status) if is_unchanged(&status) && !status.is_incomplete => {
            let result = service.api.resize_known_volume(&status, get_target_bytes(&status)).await;
            ignore_not_found(result.map_err(convert_error))?
        }
        status => status,
    };
    // A late publish has committed between the read and the detach.
    if detached_volume.as_ref().and_then(find_published_node).is_some_and(|node_id| node_id == gateway) {
        return Err(Status::aborted(format!("another request has published volume_id={:?}", volume.name)));
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_token() -> TokenStatus {
        let (export_name, gateway) = (String::new(), None);
        TokenStatus {
            export_name,
            gateway,
            is_required: true,
            is_exclusive: false,
            origin: None,
            is_issuer_unknown: false,
            is_bound: false,
            is_single_connection: false,
            is_spent: false,
        }
    }

    #[test]
    fn end_no_token_of_operator_or_of_unknown_issuer() {
        assert!(is_own_token(&build_token()));
        assert!(!is_own_token(&TokenStatus { is_exclusive: true, ..build_token() }));
        assert!(!is_own_token(&TokenStatus { is_issuer_unknown: true, ..build_token() }));
    }

    #[test]
    fn publish_no_token_of_operator_from_before_finalization_or_recovery() {
        let token = build_token();
        for (origin, expected) in [(Some(TokenOrigin::Other), false), (Some(TokenOrigin::Kept), true), (None, true)] {
            assert_eq!(may_publish_token(&TokenStatus { origin, ..token.clone() }), expected, "origin={origin:?}");
        }
    }
}
