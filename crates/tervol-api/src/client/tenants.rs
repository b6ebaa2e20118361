//! Tenants and their quotas.

use reqwest::Method;

use super::{ApiClient, ClientError};
use crate::{TenantStatus, validate_tenant_name};

impl ApiClient {
    /// Sorted by name. A tenant gets only itself.
    pub async fn list_tenants(&self) -> Result<Vec<TenantStatus>, ClientError> {
        self.send_request(Method::GET, "tenants", |request| request).await
    }

    /// Creates the tenant if it is missing. `changes` has some of the fields of [`crate::TenantQuota`].
    pub async fn set_tenant(&self, name: &str, changes: impl serde::Serialize) -> Result<(), ClientError> {
        validate_tenant_name(name)?;
        self.send_with_token(Method::PUT, &format!("tenants/{name}"), |request| request.json(&changes)).await
    }

    pub async fn remove_tenant(&self, name: &str) -> Result<(), ClientError> {
        validate_tenant_name(name)?;
        self.send_with_token(Method::DELETE, &format!("tenants/{name}"), |request| request).await
    }
}
