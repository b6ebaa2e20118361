//! Grants and revocations.

use std::error::Error;

use reqwest::Method;
use tervol_protocol::Revocation;

use super::{ApiClient, ClientError, READ_TIMEOUT};
use crate::api::{ApiError, GatewayGrants, RevocationEntry, VolumeIdQuery};
use crate::state::validate_grant;

impl ApiClient {
    /// Returns the gateways that have a grant, sorted by name.
    pub async fn list_grants(&self) -> Result<Vec<GatewayGrants>, ClientError> {
        self.send_request(Method::GET, "grants", |request| request).await
    }

    pub async fn add_grant(&self, gateway: &str, pattern: &str) -> Result<(), ClientError> {
        let path = format_grant_path(gateway, pattern)?;
        let query = if pattern.ends_with('*') {
            VolumeIdQuery { volume_id: None }
        } else {
            self.resolve_volume(pattern).await?
        };
        self.send_request(Method::PUT, &path, |request| request.query(&query)).await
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

    /// Stores the revocations of the leader at `address`, if its `version` differs from the stored one.
    pub(super) async fn update_revocations(
        &self,
        address: &str,
        version: u64,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let Some(store) = self.revocation_store.as_ref().filter(|store| version > 0 && store.get_version() != version)
        else {
            return Ok(());
        };
        let response = self.http.get(format!("https://{address}/v1/revocations")).timeout(READ_TIMEOUT).send().await?;
        let entries: Vec<RevocationEntry> = response.error_for_status()?.json().await?;
        let build_revocation = |RevocationEntry { name, role, min_serial }| Revocation {
            holder: format!("{name}.{role}"),
            min_serial,
            version,
        };
        store.get_credentials().merge_revocations(entries.into_iter().map(build_revocation), version);
        Ok(store.save_revocations()?)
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
