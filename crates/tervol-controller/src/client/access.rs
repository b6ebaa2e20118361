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

    /// Returns the revocation that took effect, whose `min_serial` can be greater with `includes_used`.
    pub async fn revoke_credentials(
        &self,
        entry: &RevocationEntry,
        includes_used: bool,
        is_forced: bool,
    ) -> Result<RevocationEntry, ClientError> {
        let query = [("includes_used", includes_used), ("is_forced", is_forced)];
        self.send_request(Method::POST, "revocations", |request| request.query(&query).json(entry)).await
    }
}

/// A valid grant needs no escaping.
fn format_grant_path(gateway: &str, pattern: &str) -> Result<String, ApiError> {
    validate_grant(gateway, pattern).map(|()| format!("grants/{gateway}/{pattern}"))
}
