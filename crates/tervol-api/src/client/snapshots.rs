//! Snapshots, rollback and clones. Each change carries a random token, so that a retry never repeats it.

use reqwest::Method;
use serde::de::DeserializeOwned;

use super::{ApiClient, ClientError, format_volume_path};
use crate::validate_snapshot_name;
use crate::{CloneRequest, SnapshotRequest, SnapshotStatus, TokenQuery, VolumeStatus};

impl ApiClient {
    /// Returns all snapshots of the volume, oldest first.
    pub async fn list_snapshots(&self, volume: &str) -> Result<Vec<SnapshotStatus>, ClientError> {
        self.send_request(Method::GET, &format_volume_path(volume, "/snapshots")?, |request| request).await
    }

    /// Returns when the snapshot is durable on two replicas.
    pub async fn create_snapshot(&self, volume: &str, name: &str) -> Result<SnapshotStatus, ClientError> {
        self.post_snapshot_request(volume, "/snapshots", name).await
    }

    pub async fn delete_snapshot(&self, volume: &str, name: &str) -> Result<(), ClientError> {
        validate_snapshot_name(name)?;
        let path = format_volume_path(volume, &format!("/snapshots/{name}"))?;
        let volume_id = Some(self.get_volume(volume).await?.volume_id.0);
        let query = TokenQuery { volume_id, idempotency_token: Some(rand::random()) };
        self.send_request(Method::DELETE, &path, |request| request.query(&query)).await
    }

    /// With `is_purged`, it cannot be undone.
    pub async fn roll_back_volume(&self, volume: &str, snapshot: &str, is_purged: bool) -> Result<(), ClientError> {
        self.post_snapshot_request(volume, &format!("/rollbacks?is_purged={is_purged}"), snapshot).await
    }

    /// Returns when the volume called `name` has a primary.
    pub async fn clone_volume(&self, source: &str, snapshot: &str, name: &str) -> Result<VolumeStatus, ClientError> {
        let body =
            CloneRequest { name: name.into(), snapshot: snapshot.into(), idempotency_token: Some(rand::random()) };
        self.send_request(Method::POST, &format_volume_path(source, "/clones")?, |request| request.json(&body)).await
    }

    async fn post_snapshot_request<T: DeserializeOwned>(
        &self,
        volume: &str,
        suffix: &str,
        name: &str,
    ) -> Result<T, ClientError> {
        let volume_id = Some(self.get_volume(volume).await?.volume_id.0);
        let body =
            SnapshotRequest { name: name.into(), content_id: None, volume_id, idempotency_token: Some(rand::random()) };
        self.send_request(Method::POST, &format_volume_path(volume, suffix)?, |request| request.json(&body)).await
    }
}
