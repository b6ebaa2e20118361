//! Grants and revocations.

use std::error::Error;

use reqwest::{Method, RequestBuilder, Response};

use super::{ApiClient, ClientError, READ_TIMEOUT};
use crate::validate_grant;
use crate::{ApiError, GatewayGrants, IdempotencyQuery, RETAINED_GRANT_HEADER, RevocationEntry};
use crate::{ReservationRequest, ReservedGeneration};

impl ApiClient {
    /// Returns the gateways that have a grant, sorted by name.
    pub async fn list_grants(&self) -> Result<Vec<GatewayGrants>, ClientError> {
        self.send_request(Method::GET, "grants", |request| request).await
    }

    pub async fn add_grant(&self, gateway: &str, pattern: &str) -> Result<(), ClientError> {
        let path = format_grant_path(gateway, pattern)?;
        let query = if pattern.ends_with('*') { Vec::new() } else { self.resolve_volume(pattern).await?.into() };
        self.send_with_token(Method::PUT, &path, |request| request.query(&query)).await
    }

    /// Succeeds also if there is no such grant, because an attempt whose response was lost may have removed it.
    pub async fn remove_grant(&self, gateway: &str, pattern: &str, is_forced: bool) -> Result<(), ClientError> {
        self.remove_unlisted_grant(gateway, pattern, is_forced).await.map(drop)
    }

    /// Like [`Self::remove_grant`], and returns whether the last attempt has removed the grant of a deleted volume.
    pub async fn remove_unlisted_grant(
        &self,
        gateway: &str,
        pattern: &str,
        is_forced: bool,
    ) -> Result<bool, ClientError> {
        let path = format_grant_path(gateway, pattern)?;
        let query = IdempotencyQuery { idempotency_token: Some(rand::random()) };
        let add_query = |request: RequestBuilder| request.query(&[("is_forced", is_forced)]).query(&query);
        let has_header =
            |response: Response| std::future::ready(Ok(response.headers().contains_key(RETAINED_GRANT_HEADER)));
        match self.send_to_leader(Method::DELETE, &path, add_query, has_header).await {
            Err(ClientError::Api(ApiError::UnknownGrant { .. })) => Ok(false),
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
        let response = self
            .pool
            .get_client()
            .get(format!("https://{address}/v1/revocations"))
            .timeout(READ_TIMEOUT)
            .send()
            .await?;
        let entries: Vec<RevocationEntry> = response.error_for_status()?.json().await?;
        let revocations = entries.iter().map(|entry| entry.build_revocation(version));
        store.get_credentials().merge_revocations(revocations, version);
        self.pool.drop_revoked_connections()?;
        Ok(store.save_revocations()?)
    }

    pub async fn reserve_generation(&self, body: &ReservationRequest) -> Result<ReservedGeneration, ClientError> {
        self.send_request(Method::POST, "credential-generations", |request| request.json(body)).await
    }

    /// Returns the revocation that took effect, whose `min_serial` can be greater with `includes_used`.
    /// Without it, `min_serial` must be the serial of issued credentials.
    pub async fn revoke_credentials(
        &self,
        entry: &RevocationEntry,
        includes_used: bool,
        is_forced: bool,
    ) -> Result<RevocationEntry, ClientError> {
        if includes_used {
            return self.execute_revocation(&self.plan_revocation(entry, 0, is_forced).await?, 0, is_forced).await;
        }
        self.post_revocation(entry, 0, &[("is_forced", is_forced), ("has_replacement", true)]).await
    }

    /// Returns an entry that also covers the serials that the controllers have seen, and those through `issued_serial`.
    pub async fn plan_revocation(
        &self,
        entry: &RevocationEntry,
        issued_serial: u64,
        is_forced: bool,
    ) -> Result<RevocationEntry, ClientError> {
        let entry =
            RevocationEntry { min_serial: entry.min_serial.max(issued_serial.saturating_add(1)), ..entry.clone() };
        // The dry run fixes `min_serial`, so that a retry cannot cover credentials that were issued after the first attempt.
        let flags = [("is_forced", is_forced), ("includes_used", true), ("is_dry_run", true)];
        self.post_revocation(&entry, issued_serial, &flags).await
    }

    /// `entry` is a result of [`Self::plan_revocation`].
    pub async fn execute_revocation(
        &self,
        entry: &RevocationEntry,
        issued_serial: u64,
        is_forced: bool,
    ) -> Result<RevocationEntry, ClientError> {
        self.post_revocation(entry, issued_serial, &[("is_forced", is_forced)]).await
    }

    async fn post_revocation(
        &self,
        entry: &RevocationEntry,
        issued_serial: u64,
        flags: &[(&str, bool)],
    ) -> Result<RevocationEntry, ClientError> {
        let path = format!("revocations?issued_serial={issued_serial}");
        self.send_request(Method::POST, &path, |request| request.query(flags).json(entry)).await
    }
}

/// A valid grant needs no escaping.
fn format_grant_path(gateway: &str, pattern: &str) -> Result<String, ApiError> {
    validate_grant(gateway, pattern).map(|()| format!("grants/{gateway}/{pattern}"))
}
