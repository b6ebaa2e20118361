//! Snapshots of several volumes that form one crash-consistent cut.

use std::collections::BTreeMap;

use reqwest::Method;

use super::{ApiClient, ClientError};
use crate::{
    CloneGroupRequest, GroupRetryQuery, GroupRollbackRequest, MAX_GROUP_PAGE_SIZE, SnapshotGroupQuery,
    SnapshotGroupRequest, SnapshotGroupStatus,
};

impl ApiClient {
    /// Returns all groups, or those with a snapshot of `volume`, oldest first.
    pub async fn list_snapshot_groups(&self, volume: Option<&str>) -> Result<Vec<SnapshotGroupStatus>, ClientError> {
        let mut groups = Vec::<SnapshotGroupStatus>::new();
        loop {
            let after = groups.last().map_or(0, |group| group.group_id);
            let query = SnapshotGroupQuery { volume: volume.map(str::to_owned), after };
            let page: Vec<SnapshotGroupStatus> =
                self.send_request(Method::GET, "snapshot-groups", |request| request.query(&query)).await?;
            let is_last_page = page.len() < MAX_GROUP_PAGE_SIZE;
            groups.extend(page);
            if is_last_page {
                return Ok(groups);
            }
        }
    }

    /// Gives each of `volumes` a snapshot called `name`, or none of them.
    pub async fn create_snapshot_group(
        &self,
        name: &str,
        volumes: &[String],
    ) -> Result<SnapshotGroupStatus, ClientError> {
        let body = SnapshotGroupRequest { name: name.into(), volumes: volumes.into() };
        let query =
            self.build_retry_query(volumes.first().filter(|_| volumes.len() <= crate::MAX_GROUP_VOLUME_COUNT)).await?;
        self.send_request(Method::POST, "snapshot-groups", |request| request.query(&query).json(&body)).await
    }

    /// Without `volume`, the controllers refuse the request anyway.
    async fn build_retry_query(&self, volume: Option<&String>) -> Result<GroupRetryQuery, ClientError> {
        let revision = match volume {
            Some(volume) => self.get_volume_identity(volume, None).await?.revision,
            None => None,
        };
        Ok(GroupRetryQuery { idempotency_token: Some(rand::random()), revision })
    }

    pub async fn delete_snapshot_group(&self, group_id: u64) -> Result<(), ClientError> {
        self.send_request(Method::DELETE, &format!("snapshot-groups/{group_id}"), |request| request).await
    }

    /// With `is_purged`, it cannot be undone.
    pub async fn roll_back_snapshot_group(&self, group_id: u64, is_purged: bool) -> Result<(), ClientError> {
        let path = format!("snapshot-groups/{group_id}/rollbacks");
        let query = SnapshotGroupQuery { volume: None, after: group_id.saturating_sub(1) };
        let page: Vec<SnapshotGroupStatus> =
            self.send_request(Method::GET, "snapshot-groups", |request| request.query(&query)).await?;
        let member = page.iter().find(|group| group.group_id == group_id).and_then(|group| group.members.first());
        let query = self.build_retry_query(member.map(|member| &member.volume)).await?;
        self.send_request(Method::POST, &path, |request| {
            request.query(&query).json(&GroupRollbackRequest { is_purged })
        })
        .await
    }

    /// `names` maps each volume of the group to the name of its clone. Returns when all clones have a primary.
    pub async fn clone_snapshot_group(
        &self,
        group_id: u64,
        names: BTreeMap<String, String>,
    ) -> Result<(), ClientError> {
        let (path, body) = (format!("snapshot-groups/{group_id}/clones"), CloneGroupRequest { names });
        self.send_with_token(Method::POST, &path, |request| request.json(&body)).await
    }
}
