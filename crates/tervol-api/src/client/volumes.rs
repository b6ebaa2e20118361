//! Volumes and their verification.

use reqwest::{Method, RequestBuilder};
use tervol_protocol::PoolName;

use super::{ApiClient, ClientError, format_volume_path};
use crate::{
    ApiError, CreateVolumeRequest, DeleteVolumeQuery, SetPrimaryRequest, VerifyStatus, VolumePage, VolumeQuery,
    VolumeStatus,
};

impl ApiClient {
    /// Returns when the volume has a primary.
    pub async fn create_volume(&self, name: &str, size_bytes: u64) -> Result<VolumeStatus, ClientError> {
        self.create_volume_in_pool(name, size_bytes, &PoolName::default()).await
    }

    pub async fn create_volume_in_pool(
        &self,
        name: &str,
        size_bytes: u64,
        pool: &PoolName,
    ) -> Result<VolumeStatus, ClientError> {
        self.post_volume(name, size_bytes, pool, None).await
    }

    /// Like `create_volume_in_pool`, but the volume is incomplete until [`Self::finish_import`].
    pub async fn create_incomplete_volume(
        &self,
        name: &str,
        size_bytes: u64,
        pool: &PoolName,
        import_token: u64,
    ) -> Result<VolumeStatus, ClientError> {
        self.post_volume(name, size_bytes, pool, Some(import_token)).await
    }

    async fn post_volume(
        &self,
        name: &str,
        size_bytes: u64,
        pool: &PoolName,
        import_token: Option<u64>,
    ) -> Result<VolumeStatus, ClientError> {
        let body = CreateVolumeRequest {
            name: name.into(),
            size_bytes,
            idempotency_token: Some(rand::random()),
            import_token,
            pool: pool.clone(),
        };
        self.send_request(Method::POST, "volumes", |request| request.json(&body)).await
    }

    /// Returns at most `limit` volumes, and at most 1,000, whose names are greater than `after`.
    pub async fn list_volume_page(&self, after: &str, limit: usize) -> Result<VolumePage, ClientError> {
        let add_query = |request: RequestBuilder| request.query(&[("after", after)]).query(&[("limit", limit)]);
        self.send_request(Method::GET, "volumes", add_query).await
    }

    /// Returns all volumes, sorted by name.
    pub async fn list_volumes(&self) -> Result<Vec<VolumeStatus>, ClientError> {
        self.search_volumes(VolumeQuery::default()).await
    }

    /// Returns all pages of the matching volumes, whatever `query.limit` is.
    pub async fn search_volumes(&self, query: VolumeQuery) -> Result<Vec<VolumeStatus>, ClientError> {
        let mut query = VolumeQuery { limit: usize::MAX, ..query };
        let mut volumes = Vec::new();
        loop {
            let page: VolumePage = self.send_request(Method::GET, "volumes", |request| request.query(&query)).await?;
            volumes.extend(page.volumes);
            let Some(after) = page.next_after else { return Ok(volumes) };
            query.after = after;
        }
    }

    pub async fn get_volume(&self, name: &str) -> Result<VolumeStatus, ClientError> {
        self.send_request(Method::GET, &format_volume_path(name, "")?, |request| request).await
    }

    /// Refused if the volume has snapshots, unless `with_snapshots` is set. With `is_purged`, it cannot be undone.
    ///
    /// Repeating a reversible deletion `with_snapshots` succeeds once the replicas enforce it. Repeating a purge reports an
    /// unknown volume only then.
    pub async fn delete_volume(&self, name: &str, with_snapshots: bool, is_purged: bool) -> Result<(), ClientError> {
        let lookup = match self.get_volume(name).await {
            Err(error @ ClientError::Api(ApiError::UnknownVolume { .. })) if with_snapshots => {
                let mut items = self.list_retained_items(Some(name)).await?.into_iter();
                items.rfind(|item| item.snapshot.is_none() && !is_purged).map(|item| item.volume_id).ok_or(error)
            }
            result => Ok(result?.volume_id),
        };
        let target = lookup.as_ref().map_or(crate::DeletionTarget::LastDeleted, |id| crate::DeletionTarget::Id(*id));
        let query = DeleteVolumeQuery { with_snapshots, is_purged, ..DeleteVolumeQuery::default() }.with_target(target);
        match self
            .send_with_token(Method::DELETE, &format_volume_path(name, "")?, |request| request.query(&query))
            .await
        {
            // An attempt whose response was lost has deleted it.
            Err(ClientError::Api(ApiError::UnknownVolume { .. })) => lookup.map(drop),
            result => result,
        }
    }

    /// Returns when the replica on `server` is the primary.
    pub async fn set_primary(&self, name: &str, server: &str) -> Result<VolumeStatus, ClientError> {
        let body = SetPrimaryRequest { server: server.into() };
        let path = format_volume_path(name, "/primary")?;
        let query = self.resolve_volume(name).await?;
        self.send_with_token(Method::PUT, &path, |request| request.query(&query).json(&body)).await
    }

    /// Starts a comparison of the volume's replicas. Poll [`Self::get_verification`] until it has an outcome.
    pub async fn start_verification(&self, name: &str) -> Result<VerifyStatus, ClientError> {
        self.send_request(Method::POST, &format_volume_path(name, "/verifications")?, |request| request).await
    }

    pub async fn get_verification(&self, verify_id: u64) -> Result<VerifyStatus, ClientError> {
        self.send_request(Method::GET, &format!("verifications/{verify_id}"), |request| request).await
    }
}
