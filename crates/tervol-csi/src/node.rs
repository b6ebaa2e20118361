//! The node service.

mod capacity;
mod file_system_check;
mod formatting;
mod image;
mod mounts;
mod programs;
mod publication;
mod staging;
mod volume;

use std::path::PathBuf;
use std::sync::Arc;

use bpfman_csi::v1::node_server::Node;
use bpfman_csi::v1::*;
use tervol_device::{Driver, is_token_ended};
use tervol_nbd::client::ClientError;
use tonic::{Code, Request, Response, Result, Status};

use crate::locks::OperationLocks;
use crate::validation::require_field;

#[derive(Clone)]
pub struct NodeService {
    driver: Arc<Driver>,
    gateway: String,
    gateway_socket: PathBuf,
    locks: OperationLocks,
}

impl NodeService {
    pub fn new(driver: Driver, gateway: String, gateway_socket: PathBuf) -> Self {
        Self { driver: driver.into(), gateway, gateway_socket, locks: OperationLocks::default() }
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        method: &'static str,
        volume_id: String,
        operation: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> Result<Response<T>> {
        require_field("volume_id", &volume_id)?;
        self.locks.run_operation(method, volume_id, run_blocking(operation)).await
    }
}

/// An error of `operation` that is a [`Status`] keeps its code.
async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> anyhow::Result<T> + Send + 'static) -> Result<T> {
    let result = tokio::task::spawn_blocking(operation).await.unwrap_or_else(|error| Err(error.into()));
    result.map_err(|error| {
        let code = match error.downcast_ref::<ClientError>() {
            Some(_) if is_token_ended(&error) => Code::FailedPrecondition,
            Some(error) if error.is_unknown_export() => Code::NotFound,
            Some(_) => Code::Unavailable,
            None => Code::Internal,
        };
        error.downcast().unwrap_or_else(|error| Status::new(code, format!("{error:#}")))
    })
}

#[tonic::async_trait]
impl Node for NodeService {
    async fn node_get_info(&self, _: Request<NodeGetInfoRequest>) -> Result<Response<NodeGetInfoResponse>> {
        Ok(Response::new(NodeGetInfoResponse { node_id: self.gateway.clone(), ..Default::default() }))
    }

    async fn node_get_capabilities(
        &self,
        _: Request<NodeGetCapabilitiesRequest>,
    ) -> Result<Response<NodeGetCapabilitiesResponse>> {
        use node_service_capability::rpc::Type::*;
        use node_service_capability::{Rpc, Type};
        let capabilities = [StageUnstageVolume, GetVolumeStats, ExpandVolume, SingleNodeMultiWriter]
            .map(|r#type| NodeServiceCapability { r#type: Some(Type::Rpc(Rpc { r#type: r#type.into() })) });
        Ok(Response::new(NodeGetCapabilitiesResponse { capabilities: capabilities.into() }))
    }

    async fn node_stage_volume(
        &self,
        request: Request<NodeStageVolumeRequest>,
    ) -> Result<Response<NodeStageVolumeResponse>> {
        let (service, request) = (self.clone(), request.into_inner());
        self.run_operation("NodeStageVolume", request.volume_id.clone(), move || {
            staging::stage_volume(&service, request)
        })
        .await
    }

    async fn node_unstage_volume(
        &self,
        request: Request<NodeUnstageVolumeRequest>,
    ) -> Result<Response<NodeUnstageVolumeResponse>> {
        let (service, request) = (self.clone(), request.into_inner());
        self.run_operation("NodeUnstageVolume", request.volume_id.clone(), move || {
            staging::unstage_volume(&service, request)
        })
        .await
    }

    async fn node_publish_volume(
        &self,
        request: Request<NodePublishVolumeRequest>,
    ) -> Result<Response<NodePublishVolumeResponse>> {
        let request = request.into_inner();
        self.run_operation("NodePublishVolume", request.volume_id.clone(), move || publication::publish_volume(request))
            .await
    }

    async fn node_unpublish_volume(
        &self,
        request: Request<NodeUnpublishVolumeRequest>,
    ) -> Result<Response<NodeUnpublishVolumeResponse>> {
        let request = request.into_inner();
        self.run_operation("NodeUnpublishVolume", request.volume_id.clone(), move || {
            publication::unpublish_volume(request)
        })
        .await
    }

    async fn node_expand_volume(
        &self,
        request: Request<NodeExpandVolumeRequest>,
    ) -> Result<Response<NodeExpandVolumeResponse>> {
        let (service, request) = (self.clone(), request.into_inner());
        self.run_operation("NodeExpandVolume", request.volume_id.clone(), move || {
            capacity::expand_volume(&service, request)
        })
        .await
    }

    async fn node_get_volume_stats(
        &self,
        request: Request<NodeGetVolumeStatsRequest>,
    ) -> Result<Response<NodeGetVolumeStatsResponse>> {
        run_blocking(|| capacity::get_statistics(request.into_inner())).await.map(Response::new)
    }
}
