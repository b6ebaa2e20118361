//! Deleted volumes and rollbacks that can still be undone.

use reqwest::Method;

use super::{ApiClient, ClientError};
use crate::{
    ApiError, MAX_RETAINED_PAGE_SIZE, RestoreRequest, RetainedQuery, RetainedStatus, RetentionSettings, VolumeStatus,
};

impl ApiClient {
    pub async fn get_retention_settings(&self) -> Result<RetentionSettings, ClientError> {
        self.send_request(Method::GET, "retention", |request| request).await
    }

    pub async fn set_retention_settings(&self, settings: RetentionSettings) -> Result<(), ClientError> {
        self.send_with_token(Method::PUT, "retention", |request| request.json(&settings)).await
    }

    /// Returns the items of all volumes, or of those called `volume`, oldest first.
    pub async fn list_retained_items(&self, volume: Option<&str>) -> Result<Vec<RetainedStatus>, ClientError> {
        let mut items = Vec::<RetainedStatus>::new();
        loop {
            let after = items.last().map_or(0, |item| item.retention_id);
            let query = RetainedQuery { volume: volume.map(str::to_owned), after };
            let page: Vec<_> =
                self.send_request(Method::GET, "retained-items", |request| request.query(&query)).await?;
            let is_last_page = page.len() < MAX_RETAINED_PAGE_SIZE;
            items.extend::<Vec<RetainedStatus>>(page);
            if is_last_page {
                return Ok(items);
            }
        }
    }

    /// Succeeds also if `item` is gone, because an attempt whose response was lost may have purged it.
    pub async fn purge_item(&self, item: &RetainedStatus) -> Result<(), ClientError> {
        match self
            .send_request(Method::DELETE, &format!("retained-items/{}", item.retention_id), |request| request)
            .await
        {
            Err(ClientError::Api(ApiError::UnknownRetainedItem { .. })) => Ok(()),
            result => result,
        }
    }

    pub async fn restore_volume(&self, item: &RetainedStatus, name: &str) -> Result<VolumeStatus, ClientError> {
        let path = format!("retained-items/{}/restoration", item.retention_id);
        let body = RestoreRequest { name: name.into() };
        match self.send_request(Method::POST, &path, |request| request.json(&body)).await {
            // An attempt whose response was lost may have restored it.
            Err(error @ ClientError::Api(ApiError::UnknownRetainedItem { .. })) => {
                self.get_volume(name).await.ok().filter(|volume| volume.volume_id == item.volume_id).ok_or(error)
            }
            result => result,
        }
    }
}
