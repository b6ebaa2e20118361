//! Changes to one volume: size, limits, attachment, handoff and forced recovery.

use reqwest::{Method, RequestBuilder};
use serde::Serialize;

use super::{ApiClient, ClientError, format_volume_path};
use crate::api::{
    AttachRequest, HandoffRequest, PlanRecoveryRequest, ProtectionRequest, RebuildPriorityRequest, RecoverRequest,
    RecoveryStatus, ResizeRequest, VolumeStatus, WritersRequest,
};

type UpdateResult = Result<VolumeStatus, ClientError>;

impl ApiClient {
    async fn put_volume_resource(&self, name: &str, suffix: &str, body: impl Serialize) -> UpdateResult {
        self.send_request(Method::PUT, &format_volume_path(name, suffix)?, |request| request.json(&body)).await
    }

    /// A retry of such a request could otherwise fence a gateway that has attached since the first attempt.
    async fn change_holder(
        &self,
        method: Method,
        path: &str,
        add_parameters: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> UpdateResult {
        let query = [("idempotency_token", rand::random::<u64>())];
        self.send_request(method, path, |request| add_parameters(request).query(&query)).await
    }

    /// Returns when the new size is saved.
    pub async fn resize_volume(&self, name: &str, size_bytes: u64) -> UpdateResult {
        self.put_volume_resource(name, "/size", ResizeRequest { size_bytes }).await
    }

    /// `limits` has any of the fields of [`tervol_protocol::IoLimits`]. The others keep their values.
    pub async fn set_volume_limits(&self, name: &str, limits: impl Serialize) -> UpdateResult {
        self.put_volume_resource(name, "/limits", limits).await
    }

    pub async fn set_multi_writer(&self, name: &str, is_multi_writer: bool) -> UpdateResult {
        self.put_volume_resource(name, "/writers", WritersRequest { is_multi_writer }).await
    }

    pub async fn set_rebuild_priority(&self, name: &str, has_rebuild_priority: bool) -> UpdateResult {
        self.put_volume_resource(name, "/rebuild-priority", RebuildPriorityRequest { has_rebuild_priority }).await
    }

    pub async fn set_protection(&self, name: &str, is_protected: bool) -> UpdateResult {
        self.put_volume_resource(name, "/protection", ProtectionRequest { is_protected }).await
    }

    /// Returns when the flattening has started.
    pub async fn flatten_volume(&self, name: &str) -> UpdateResult {
        self.send_request(Method::DELETE, &format_volume_path(name, "/parent")?, |request| request).await
    }

    pub async fn attach_volume(&self, name: &str, gateway: &str, is_forced: bool) -> UpdateResult {
        let body = AttachRequest { gateway: gateway.into(), is_forced };
        self.change_holder(Method::PUT, &format_volume_path(name, "/attachment")?, |request| request.json(&body)).await
    }

    pub async fn detach_volume(&self, name: &str, is_forced: bool) -> UpdateResult {
        let path = format_volume_path(name, "/attachment")?;
        self.change_holder(Method::DELETE, &path, |request| request.query(&[("is_forced", is_forced)])).await
    }

    pub async fn start_handoff(&self, name: &str, gateway: &str) -> UpdateResult {
        let body = HandoffRequest { gateway: gateway.into() };
        self.change_holder(Method::PUT, &format_volume_path(name, "/handoff")?, |request| request.json(&body)).await
    }

    pub async fn cancel_handoff(&self, name: &str) -> UpdateResult {
        self.change_holder(Method::DELETE, &format_volume_path(name, "/handoff")?, |request| request).await
    }

    /// Poll [`Self::get_recovery_plan`] until it has an outcome.
    pub async fn plan_recovery(&self, name: &str, server: Option<String>) -> Result<RecoveryStatus, ClientError> {
        let path = format_volume_path(name, "/recovery-plans")?;
        let body = PlanRecoveryRequest { server };
        self.send_request(Method::POST, &path, |request| request.json(&body)).await
    }

    pub async fn get_recovery_plan(&self, plan_id: u64) -> Result<RecoveryStatus, ClientError> {
        self.send_request(Method::GET, &format!("recovery-plans/{plan_id}"), |request| request).await
    }

    pub async fn recover_volume(&self, name: &str, plan_id: u64) -> UpdateResult {
        let path = format_volume_path(name, "/recovery")?;
        let body = RecoverRequest { plan_id };
        self.send_request(Method::POST, &path, |request| request.json(&body)).await
    }
}
