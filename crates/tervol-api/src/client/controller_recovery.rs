//! The recovery of controllers that have lost their state.

use reqwest::{Method, RequestBuilder};
use tervol_protocol::VolumeId;

use super::{ApiClient, ClientError};
use crate::validate_grant;
use crate::{
    AcceptVolumeQuery, ApiError, ControllerRecoveryStatus, DiscardRequest, ResumeRequest, StartRecoveryQuery,
    UnclaimedState, UnclaimedVolume,
};

impl ApiClient {
    pub async fn get_controller_recovery(&self) -> Result<ControllerRecoveryStatus, ClientError> {
        self.send_request(Method::GET, "controller-recovery", |request| request).await
    }

    /// `surviving_state` is empty, or from `tervol_controller::runtime::read_surviving_state`.
    pub async fn start_controller_recovery(
        &self,
        server_count: usize,
        surviving_state: &[u8],
    ) -> Result<(), ClientError> {
        let add_parameters = |request: RequestBuilder| {
            request.query(&StartRecoveryQuery { server_count }).body(surviving_state.to_vec())
        };
        let is_collected =
            |status: ControllerRecoveryStatus| status.is_started && status.required_server_count.is_none();
        let was_collected = is_collected(self.get_controller_recovery().await?);
        match self.send_request(Method::POST, "controller-recovery", add_parameters).await {
            // An attempt whose response was lost has started it, and the servers have reported since.
            Err(ClientError::Api(ApiError::ControllerRecoveryRefused { .. }))
                if !was_collected && is_collected(self.get_controller_recovery().await?) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    pub async fn finish_controller_recovery(&self, omits_unreported_servers: bool) -> Result<(), ClientError> {
        let query = crate::FinishRecoveryQuery { omits_unreported_servers };
        self.send_request(Method::POST, "controller-recovery/completion", |request| request.query(&query)).await
    }

    pub async fn get_resumption_plan(&self) -> Result<crate::ResumptionPlan, ClientError> {
        self.send_request(Method::GET, "volume-resumption", |request| request).await
    }

    pub async fn resume_volumes(&self, omitted_servers: Vec<String>) -> Result<(), ClientError> {
        let body = ResumeRequest { omitted_servers };
        self.send_request(Method::POST, "volume-resumption", |request| request.json(&body)).await
    }

    pub async fn resume_controllers(&self, omitted_servers: Vec<String>) -> Result<(), ClientError> {
        let body = ResumeRequest { omitted_servers };
        self.send_request(Method::POST, "controller-recovery/resumption", |request| request.json(&body)).await
    }

    pub async fn accept_unconfirmed_volume(
        &self,
        volume: &UnclaimedVolume,
        replica_id: Option<u64>,
    ) -> Result<(), ClientError> {
        let (volume_id, was_unconfirmed) = (volume.volume_id, volume.state == UnclaimedState::Unconfirmed);
        let path = format!("unclaimed-volumes/{volume_id}/acceptance");
        match self.send_request(Method::POST, &path, |request| request.query(&AcceptVolumeQuery { replica_id })).await {
            // An attempt whose response was lost may have accepted it.
            Err(ClientError::Api(
                ApiError::UnknownUnclaimedVolume { .. } | ApiError::ControllerRecoveryRefused { .. },
            )) if was_unconfirmed && self.has_volume(volume_id).await? => Ok(()),
            result => result,
        }
    }

    async fn has_volume(&self, volume_id: VolumeId) -> Result<bool, ClientError> {
        Ok(self.list_volumes().await?.iter().any(|volume| volume.volume_id == volume_id)
            || self.list_retained_items(None).await?.iter().any(|item| item.volume_id == volume_id))
    }

    pub async fn discard_unclaimed_replicas(&self, volume: &UnclaimedVolume) -> Result<(), ClientError> {
        let path = format!("unclaimed-volumes/{}/discards", volume.volume_id);
        let body = DiscardRequest { replica_ids: volume.replica_ids.clone() };
        let was_resolved = matches!(volume.state, UnclaimedState::Diverged | UnclaimedState::Obsolete);
        match self.send_request(Method::POST, &path, |request| request.json(&body)).await {
            // An attempt whose response was lost has discarded them, unless their volume was reconstructed meanwhile.
            Err(ClientError::Api(ApiError::UnknownUnclaimedVolume { .. }))
                if was_resolved || !self.has_volume(volume.volume_id).await? =>
            {
                Ok(())
            }
            result => result,
        }
    }

    pub async fn admit_gateway(&self, gateway: &str) -> Result<(), ClientError> {
        validate_grant(gateway, "*")?;
        self.send_request(Method::PUT, &format!("admitted-gateways/{gateway}"), |request| request).await
    }
}
