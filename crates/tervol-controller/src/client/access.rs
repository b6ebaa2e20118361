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

    /// Succeeds also if there is no such grant.
    pub async fn remove_grant(&self, gateway: &str, pattern: &str) -> Result<(), ClientError> {
        self.send_request(Method::DELETE, &format_grant_path(gateway, pattern)?, |request| request).await
    }

    pub async fn list_revocations(&self) -> Result<Vec<RevocationEntry>, ClientError> {
        self.send_request(Method::GET, "revocations", |request| request).await
    }

    pub async fn revoke_credentials(&self, entry: &RevocationEntry) -> Result<(), ClientError> {
        self.send_request(Method::POST, "revocations", |request| request.json(entry)).await
    }
}

/// A valid grant needs no escaping.
fn format_grant_path(gateway: &str, pattern: &str) -> Result<String, ApiError> {
    validate_grant(gateway, pattern).map(|()| format!("grants/{gateway}/{pattern}"))
}
