//! The identity service.

use bpfman_csi::v1::identity_server::Identity;
use bpfman_csi::v1::plugin_capability::{Service, Type, VolumeExpansion, service, volume_expansion};
use bpfman_csi::v1::*;
use tonic::{Request, Response, Result};

const DRIVER_NAME: &str = "csi.tervol";

pub struct IdentityService;

#[tonic::async_trait]
impl Identity for IdentityService {
    async fn get_plugin_info(&self, _: Request<GetPluginInfoRequest>) -> Result<Response<GetPluginInfoResponse>> {
        let vendor_version = env!("CARGO_PKG_VERSION").into();
        Ok(Response::new(GetPluginInfoResponse { name: DRIVER_NAME.into(), vendor_version, ..Default::default() }))
    }

    async fn get_plugin_capabilities(
        &self,
        _: Request<GetPluginCapabilitiesRequest>,
    ) -> Result<Response<GetPluginCapabilitiesResponse>> {
        let types = [
            Type::Service(Service { r#type: service::Type::ControllerService.into() }),
            Type::VolumeExpansion(VolumeExpansion { r#type: volume_expansion::Type::Online.into() }),
        ];
        let capabilities = types.map(|r#type| PluginCapability { r#type: Some(r#type) }).into();
        Ok(Response::new(GetPluginCapabilitiesResponse { capabilities }))
    }

    /// Ignores the cluster, because a restart of the driver would not end its outage.
    async fn probe(&self, _: Request<ProbeRequest>) -> Result<Response<ProbeResponse>> {
        Ok(Response::new(ProbeResponse { ready: Some(true) }))
    }
}
