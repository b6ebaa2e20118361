//! Changes to one volume: size, limits, attachment, handoff and forced recovery.

use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use tervol_protocol::ExportName;

use super::{ApiClient, ClientError, format_volume_path};
use crate::{
    AttachRequest, HandoffRequest, PlanRecoveryRequest, ProtectionRequest, RebuildPriorityRequest, RecoverRequest,
    RecoveryStatus, ResizeRequest, ResolveRequest, VolumeStatus, WritersRequest,
};

type UpdateResult = Result<VolumeStatus, ClientError>;

impl ApiClient {
    async fn put_volume_resource(&self, name: &str, suffix: &str, body: impl Serialize) -> UpdateResult {
        self.update_volume(Method::PUT, name, suffix, |request| request.json(&body)).await
    }

    /// A retry neither undoes a change that was made since the first attempt, nor reaches a later volume called `name`.
    async fn update_volume(
        &self,
        method: Method,
        name: &str,
        suffix: &str,
        add_parameters: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> UpdateResult {
        let path = format_volume_path(name, suffix)?;
        let query = self.resolve_volume(name).await?;
        self.send_with_token(method, &path, |request| add_parameters(request).query(&query)).await
    }

    /// Returns when the new size is saved.
    pub async fn resize_volume(&self, name: &str, size_bytes: u64) -> UpdateResult {
        self.resize_known_volume(&self.get_volume(name).await?, size_bytes).await
    }

    /// Like [`Self::resize_volume`], but a later volume of the same name counts as unknown.
    pub async fn resize_known_volume(&self, volume: &VolumeStatus, size_bytes: u64) -> UpdateResult {
        let (query, body) = ([("volume_id", volume.volume_id.0)], ResizeRequest { size_bytes });
        let path = format_volume_path(&volume.name, "/size")?;
        self.send_with_token(Method::PUT, &path, |request| request.json(&body).query(&query)).await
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

    /// The labels that `changes` omits keep their values.
    pub async fn set_labels(&self, name: &str, changes: &crate::LabelChanges) -> UpdateResult {
        self.put_volume_resource(name, "/labels", changes).await
    }

    /// Returns once the move has started. It has ended when `VolumeStatus::servers_outside_pool` is empty.
    pub async fn set_pool(&self, name: &str, pool: &tervol_protocol::PoolName) -> UpdateResult {
        self.put_volume_resource(name, "/pool", crate::SetPoolRequest { pool: pool.clone() }).await
    }

    pub async fn set_protection(&self, name: &str, is_protected: bool) -> UpdateResult {
        self.put_volume_resource(name, "/protection", ProtectionRequest { is_protected }).await
    }

    pub async fn discard_retained_replicas(
        &self,
        name: &str,
        replica_ids: Vec<tervol_protocol::ReplicaId>,
    ) -> UpdateResult {
        let body = crate::DiscardRequest { replica_ids };
        self.update_volume(Method::POST, name, "/discards", |request| request.json(&body)).await
    }

    /// Returns when the replacement of the other replicas has started.
    pub async fn resolve_divergence(&self, name: &str, server: &str) -> UpdateResult {
        self.put_volume_resource(name, "/resolution", ResolveRequest { server: server.into() }).await
    }

    /// Returns when the flattening has started.
    pub async fn flatten_volume(&self, name: &str) -> UpdateResult {
        self.update_volume(Method::DELETE, name, "/parent", |request| request).await
    }

    /// The result has no `token` if a later request has already ended the new one.
    pub async fn attach_volume(&self, name: &str, request: &AttachRequest) -> UpdateResult {
        self.put_volume_resource(name, "/attachment", request).await
    }

    /// Like [`Self::attach_volume`], but the caller can keep `idempotency_token` for [`Self::find_issued_token`].
    pub async fn attach_volume_once(
        &self,
        volume: &VolumeStatus,
        request: &AttachRequest,
        idempotency_token: u64,
    ) -> UpdateResult {
        let query = [("volume_id", volume.volume_id.0), ("idempotency_token", idempotency_token)];
        let path = format_volume_path(&volume.name, "/attachment")?;
        self.send_request(Method::PUT, &path, |builder| builder.json(request).query(&query)).await
    }

    /// Returns the volume's token if [`Self::attach_volume_once`] has issued it for these arguments. Changes nothing, and needs a
    /// leader whose status has `update_id`.
    pub async fn find_issued_token(
        &self,
        volume: &VolumeStatus,
        request: AttachRequest,
        idempotency_token: u64,
    ) -> Result<Option<crate::TokenStatus>, ClientError> {
        // No volume has this `update_id`, so the repetition has no effect even if the first request had none.
        let request = AttachRequest { update_id: Some(crate::EXACT_INTEGER_LIMIT), ..request };
        Ok(self.attach_volume_once(volume, &request, idempotency_token).await?.token)
    }

    pub async fn detach_volume(&self, name: &str, is_forced: bool) -> UpdateResult {
        self.update_volume(Method::DELETE, name, "/attachment", |request| request.query(&[("is_forced", is_forced)]))
            .await
    }

    /// Has no effect if another gateway holds the volume, or if it has a later token than the one in `volume`.
    pub async fn detach_gateway(&self, volume: &VolumeStatus, gateway: &str, is_forced: bool) -> UpdateResult {
        let token = volume.token.as_ref().and_then(|token| token.export_name.parse::<ExportName>().ok()?.find_token());
        let ids = [("volume_id", Some(volume.volume_id.0)), ("token_id", token.map(|token| token.revision.0))];
        self.send_with_token(Method::DELETE, &format_volume_path(&volume.name, "/attachment")?, |request| {
            request.query(&ids).query(&[("gateway", gateway)]).query(&[("is_forced", is_forced)])
        })
        .await
    }

    pub async fn unfence_gateway(&self, name: &str, gateway: &str) -> UpdateResult {
        let body = crate::UnfenceRequest { gateway: gateway.into() };
        self.update_volume(Method::POST, name, "/unfence", |request| request.json(&body)).await
    }

    pub async fn start_handoff(&self, name: &str, gateway: &str) -> UpdateResult {
        let body = HandoffRequest { gateway: gateway.into() };
        self.update_volume(Method::PUT, name, "/handoff", |request| request.json(&body)).await
    }

    pub async fn complete_handoff(&self, name: &str) -> UpdateResult {
        self.update_volume(Method::POST, name, "/handoff/completion", |request| request).await
    }

    pub async fn cancel_handoff(&self, name: &str) -> UpdateResult {
        self.update_volume(Method::DELETE, name, "/handoff", |request| request).await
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
        let body = RecoverRequest { plan_id };
        self.update_volume(Method::POST, name, "/recovery", |request| request.json(&body)).await
    }
}
