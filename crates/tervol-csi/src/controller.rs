//! The controller service.

mod publication;
mod snapshots;
mod volumes;

use bpfman_csi::v1::controller_server::Controller;
use bpfman_csi::v1::*;
use tervol_api::client::{ApiClient, ClientError};
use tervol_api::{ApiError, VolumeStatus};
use tervol_protocol::format_snapshot_name;
use tonic::{Code, Request, Response, Result, Status};

use crate::locks::OperationLocks;
use crate::names::{VolumePrefix, encode_snapshot_name};
use crate::validation::require_field;

#[derive(Clone)]
pub struct ControllerService {
    api: ApiClient,
    prefix: VolumePrefix,
    locks: OperationLocks,
}

impl ControllerService {
    pub fn new(api: ApiClient, prefix: VolumePrefix) -> Self {
        Self { api, prefix, locks: OperationLocks::default() }
    }

    async fn get_volume(&self, volume_id: &str) -> Result<VolumeStatus> {
        require_field("volume_id", volume_id)?;
        if !self.prefix.contains_volume(volume_id) {
            return Err(Status::not_found(format!("volume_id={volume_id:?} is not a name with {:?}", self.prefix)));
        }
        self.api.get_volume(volume_id).await.map_err(convert_error)
    }
}

/// After `Unavailable` and `DeadlineExceeded`, Kubernetes assumes that the call may still take effect.
fn convert_error(error: ClientError) -> Status {
    let ClientError::Api(error) = error else { return Status::unavailable(error.to_string()) };
    let code = match &error {
        // The controllers know a gateway only by its grants.
        ApiError::NotGranted { .. } => Code::NotFound,
        // A concurrent call has created it. The retry checks whether it is compatible.
        ApiError::VolumeExists { .. } | ApiError::SnapshotExists { .. } | ApiError::ResultDeleted { .. } => {
            Code::Aborted
        }
        ApiError::PlacementImpossible { .. } | ApiError::TooManySnapshots { .. } | ApiError::QuotaExceeded { .. } => {
            Code::ResourceExhausted
        }
        ApiError::NotLeader
        | ApiError::Overloaded
        | ApiError::VolumeUnavailable { .. }
        | ApiError::ControllerRecoveryRequired { .. } => Code::Unavailable,
        ApiError::Timeout { .. } => Code::DeadlineExceeded,
        ApiError::Forbidden => Code::PermissionDenied,
        ApiError::UnknownVolume { .. } | ApiError::UnknownSnapshot { .. } => Code::NotFound,
        ApiError::MalformedRequest { .. } => Code::InvalidArgument,
        _ => Code::FailedPrecondition,
    };
    Status::new(code, error.to_string())
}

fn ignore_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(status) if status.code() == Code::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn report_unimplemented<T>(method: &str) -> Result<T> {
    Err(Status::unimplemented(format!("method={method} is not among the driver's capabilities")))
}

#[tonic::async_trait]
impl Controller for ControllerService {
    async fn controller_get_capabilities(
        &self,
        _: Request<ControllerGetCapabilitiesRequest>,
    ) -> Result<Response<ControllerGetCapabilitiesResponse>> {
        use controller_service_capability::rpc::Type::*;
        use controller_service_capability::{Rpc, Type};
        let capabilities = [
            CreateDeleteVolume,
            PublishUnpublishVolume,
            ListVolumes,
            ListVolumesPublishedNodes,
            CreateDeleteSnapshot,
            ListSnapshots,
            CloneVolume,
            ExpandVolume,
            SingleNodeMultiWriter,
        ]
        .map(|r#type| ControllerServiceCapability { r#type: Some(Type::Rpc(Rpc { r#type: r#type.into() })) });
        Ok(Response::new(ControllerGetCapabilitiesResponse { capabilities: capabilities.into() }))
    }

    async fn create_volume(&self, request: Request<CreateVolumeRequest>) -> Result<Response<CreateVolumeResponse>> {
        let request = request.into_inner();
        let name = self.prefix.format_volume_id(&request.name, false);
        self.locks.run_operation("CreateVolume", name, volumes::create_volume(self.clone(), request)).await
    }

    async fn delete_volume(&self, request: Request<DeleteVolumeRequest>) -> Result<Response<DeleteVolumeResponse>> {
        let request = request.into_inner();
        let name = request.volume_id.clone();
        self.locks.run_operation("DeleteVolume", name, volumes::delete_volume(self.clone(), request)).await
    }

    async fn controller_expand_volume(
        &self,
        request: Request<ControllerExpandVolumeRequest>,
    ) -> Result<Response<ControllerExpandVolumeResponse>> {
        let request = request.into_inner();
        let name = request.volume_id.clone();
        self.locks.run_operation("ControllerExpandVolume", name, volumes::expand_volume(self.clone(), request)).await
    }

    async fn controller_publish_volume(
        &self,
        request: Request<ControllerPublishVolumeRequest>,
    ) -> Result<Response<ControllerPublishVolumeResponse>> {
        let request = request.into_inner();
        let name = request.volume_id.clone();
        let capability = publication::validate_publication(&request)?;
        // This read ends with the call. In an abandoned operation, it could follow the unpublish that must invalidate it.
        let volume = self.get_volume(&name).await?;
        let operation = publication::publish_volume(self.clone(), volume, capability, request);
        self.locks.run_operation("ControllerPublishVolume", name, operation).await
    }

    async fn controller_unpublish_volume(
        &self,
        request: Request<ControllerUnpublishVolumeRequest>,
    ) -> Result<Response<ControllerUnpublishVolumeResponse>> {
        let request = request.into_inner();
        let name = request.volume_id.clone();
        // This read ends with the call. In an abandoned operation, it could return the token of a later publication.
        let volume = ignore_not_found(self.get_volume(&name).await)?;
        let operation = publication::unpublish_volume(self.clone(), volume, request.node_id);
        self.locks.run_operation("ControllerUnpublishVolume", name, operation).await
    }

    async fn create_snapshot(
        &self,
        request: Request<CreateSnapshotRequest>,
    ) -> Result<Response<CreateSnapshotResponse>> {
        let request = request.into_inner();
        let name = format_snapshot_name("", &encode_snapshot_name(&request.name));
        self.locks.run_operation("CreateSnapshot", name, snapshots::create_snapshot(self.clone(), request)).await
    }

    async fn delete_snapshot(
        &self,
        request: Request<DeleteSnapshotRequest>,
    ) -> Result<Response<DeleteSnapshotResponse>> {
        let request = request.into_inner();
        let name = request.snapshot_id.clone();
        self.locks.run_operation("DeleteSnapshot", name, snapshots::delete_snapshot(self.clone(), request)).await
    }

    async fn validate_volume_capabilities(
        &self,
        request: Request<ValidateVolumeCapabilitiesRequest>,
    ) -> Result<Response<ValidateVolumeCapabilitiesResponse>> {
        volumes::validate_capabilities(self, request.into_inner()).await.map(Response::new)
    }

    async fn list_snapshots(&self, request: Request<ListSnapshotsRequest>) -> Result<Response<ListSnapshotsResponse>> {
        snapshots::list_snapshots(self, request.into_inner()).await.map(Response::new)
    }

    async fn list_volumes(&self, request: Request<ListVolumesRequest>) -> Result<Response<ListVolumesResponse>> {
        volumes::list_volumes(self, request.into_inner()).await.map(Response::new)
    }

    async fn controller_modify_volume(
        &self,
        _: Request<ControllerModifyVolumeRequest>,
    ) -> Result<Response<ControllerModifyVolumeResponse>> {
        report_unimplemented("ControllerModifyVolume")
    }

    async fn get_capacity(&self, _: Request<GetCapacityRequest>) -> Result<Response<GetCapacityResponse>> {
        report_unimplemented("GetCapacity")
    }

    async fn controller_get_volume(
        &self,
        _: Request<ControllerGetVolumeRequest>,
    ) -> Result<Response<ControllerGetVolumeResponse>> {
        report_unimplemented("ControllerGetVolume")
    }
}
