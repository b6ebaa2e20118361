//! Snapshots, rollback and clones. Each change carries a random token, so that a retry never repeats it.

use reqwest::Method;

use super::{ApiClient, ClientError, format_volume_path};
use crate::validate_snapshot_name;
use crate::{
    CloneRequest, DeleteSnapshotQuery, RollbackQuery, SnapshotRequest, SnapshotStatus, VolumeIdentity, VolumeStatus,
};

impl ApiClient {
    /// Returns all snapshots of the volume, oldest first.
    pub async fn list_snapshots(&self, volume: &str) -> Result<Vec<SnapshotStatus>, ClientError> {
        self.send_request(Method::GET, &format_volume_path(volume, "/snapshots")?, |request| request).await
    }

    /// Returns when the snapshot is durable on two replicas.
    pub async fn create_snapshot(&self, volume: &str, name: &str) -> Result<SnapshotStatus, ClientError> {
        let body = build_snapshot_request(&self.get_volume_identity(volume, None).await?, name);
        self.send_request(Method::POST, &format_volume_path(volume, "/snapshots")?, |request| request.json(&body)).await
    }

    pub async fn delete_snapshot(&self, volume: &str, name: &str) -> Result<(), ClientError> {
        validate_snapshot_name(name)?;
        let path = format_volume_path(volume, &format!("/snapshots/{name}"))?;
        let VolumeIdentity { volume_id, revision, .. } = self.get_volume_identity(volume, None).await?;
        let query =
            DeleteSnapshotQuery { volume_id: Some(volume_id.0), idempotency_token: Some(rand::random()), revision };
        self.send_request(Method::DELETE, &path, |request| request.query(&query)).await
    }

    /// With `is_purged`, it cannot be undone.
    pub async fn roll_back_volume(&self, volume: &str, snapshot: &str, is_purged: bool) -> Result<(), ClientError> {
        let identity = self.get_volume_identity(volume, None).await?;
        let (body, query) =
            (build_snapshot_request(&identity, snapshot), RollbackQuery { is_purged, revision: identity.revision });
        let path = format_volume_path(volume, "/rollbacks")?;
        self.send_request(Method::POST, &path, |request| request.query(&query).json(&body)).await
    }

    /// Returns when the volume called `name` has a primary.
    pub async fn clone_volume(&self, source: &str, snapshot: &str, name: &str) -> Result<VolumeStatus, ClientError> {
        let body =
            CloneRequest { name: name.into(), snapshot: snapshot.into(), idempotency_token: Some(rand::random()) };
        self.send_request(Method::POST, &format_volume_path(source, "/clones")?, |request| request.json(&body)).await
    }
}

fn build_snapshot_request(identity: &VolumeIdentity, name: &str) -> SnapshotRequest {
    let volume_id = Some(identity.volume_id.0);
    SnapshotRequest { name: name.into(), content_id: None, volume_id, idempotency_token: Some(rand::random()) }
}
