//! The recovery of controllers that have lost their state.

use reqwest::{Method, RequestBuilder};
use tervol_protocol::VolumeId;

use super::{ApiClient, ClientError};
use crate::api::{ControllerRecoveryStatus, DiscardRequest, StartRecoveryQuery, UnclaimedVolume};
use crate::state::validate_grant;

impl ApiClient {
    pub async fn get_controller_recovery(&self) -> Result<ControllerRecoveryStatus, ClientError> {
        self.send_request(Method::GET, "controller-recovery", |request| request).await
    }

    /// `surviving_state` is empty, or from [`crate::runtime::read_surviving_state`].
    pub async fn start_controller_recovery(
        &self,
        server_count: usize,
        surviving_state: &[u8],
    ) -> Result<(), ClientError> {
        let add_parameters = |request: RequestBuilder| {
            request.query(&StartRecoveryQuery { server_count }).body(surviving_state.to_vec())
        };
        self.send_request(Method::POST, "controller-recovery", add_parameters).await
    }

    pub async fn accept_unconfirmed_volume(&self, volume_id: VolumeId) -> Result<(), ClientError> {
        self.send_request(Method::POST, &format!("unclaimed-volumes/{volume_id}/acceptance"), |request| request).await
    }

    pub async fn discard_unclaimed_replicas(&self, volume: &UnclaimedVolume) -> Result<(), ClientError> {
        let path = format!("unclaimed-volumes/{}/discards", volume.volume_id);
        let body = DiscardRequest { replica_ids: volume.replica_ids.clone() };
        self.send_request(Method::POST, &path, |request| request.json(&body)).await
    }

    pub async fn admit_gateway(&self, gateway: &str) -> Result<(), ClientError> {
        validate_grant(gateway, "*")?;
        self.send_request(Method::PUT, &format!("admitted-gateways/{gateway}"), |request| request).await
    }
}
