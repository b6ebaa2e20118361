//! Imports. A repetition of a step with the same `import_token` has no further effect.

use reqwest::Method;

use super::{ApiClient, ClientError, format_volume_path};
use crate::{AbortImportQuery, FinishImportRequest, FinishedImport, IdentityQuery, StartImportRequest, VolumeIdentity};

impl ApiClient {
    /// With `import_token`, fails unless that import holds the volume.
    pub async fn get_volume_identity(
        &self,
        name: &str,
        import_token: Option<u64>,
    ) -> Result<VolumeIdentity, ClientError> {
        let query = IdentityQuery { import_token };
        self.send_request(Method::GET, &format_volume_path(name, "/identity")?, |request| request.query(&query)).await
    }

    pub async fn start_import(
        &self,
        name: &str,
        import_token: u64,
        body: &StartImportRequest,
    ) -> Result<(), ClientError> {
        let path = format_volume_path(name, &format!("/imports/{import_token}"))?;
        self.send_request(Method::PUT, &path, |request| request.json(body)).await
    }

    pub async fn finish_import(
        &self,
        name: &str,
        import_token: u64,
        body: &FinishImportRequest,
    ) -> Result<(), ClientError> {
        let path = format_volume_path(name, &format!("/imports/{import_token}/completion"))?;
        self.send_request(Method::POST, &path, |request| request.json(body)).await
    }

    /// Completes all volumes or none. Needs cluster version 7.
    pub async fn finish_imports(&self, imports: &[FinishedImport]) -> Result<(), ClientError> {
        self.send_request(Method::POST, "imports/completion", |request| request.json(imports)).await
    }

    pub async fn abort_import(
        &self,
        name: &str,
        import_token: u64,
        query: AbortImportQuery,
    ) -> Result<(), ClientError> {
        let path = format_volume_path(name, &format!("/imports/{import_token}"))?;
        self.send_request(Method::DELETE, &path, |request| request.query(&query)).await
    }
}
