//! Grants and revocations.

use reqwest::Method;

use super::{ApiClient, ClientError};
use crate::api::{ApiError, GatewayGrants, RevocationEntry};
use crate::state::validate_grant;

impl ApiClient {
    /// Returns the gateways that have a grant, sorted by name.
    pub async fn list_grants(&self) -> Result<Vec<GatewayGrants>, ClientError> {
        self.send_request(Method::GET, "grants", |request| request).await
    }

    pub async fn add_grant(&self, gateway: &str, pattern: &str) -> Result<(), ClientError> {
        self.send_request(Method::PUT, &format_grant_path(gateway, pattern)?, |request| request).await
    }

    /// Succeeds also if there is no such grant, because an attempt whose response was lost may have removed it.
    pub async fn remove_grant(&self, gateway: &str, pattern: &str, is_forced: bool) -> Result<(), ClientError> {
        let path = format_grant_path(gateway, pattern)?;
        match self.send_request(Method::DELETE, &path, |request| request.query(&[("is_forced", is_forced)])).await {
            Err(ClientError::Api(ApiError::UnknownGrant { .. })) => Ok(()),
            result => result,
        }
    }

    pub async fn list_revocations(&self) -> Result<Vec<RevocationEntry>, ClientError> {
        self.send_request(Method::GET, "revocations", |request| request).await
    }

    pub async fn revoke_credentials(&self, entry: &RevocationEntry, is_forced: bool) -> Result<(), ClientError> {
        self.send_request(Method::POST, "revocations", |request| request.query(&[("is_forced", is_forced)]).json(entry))
            .await
    }
}

/// A valid grant needs no escaping.
fn format_grant_path(gateway: &str, pattern: &str) -> Result<String, ApiError> {
    validate_grant(gateway, pattern).map(|()| format!("grants/{gateway}/{pattern}"))
}
