//! Cluster status, events and rebuild limits.

use reqwest::{Method, RequestBuilder};

use super::{ApiClient, ClientError};
use crate::api::{ClusterStatus, Event, RebuildLimits};

impl ApiClient {
    pub async fn get_status(&self) -> Result<ClusterStatus, ClientError> {
        self.send_request(Method::GET, "status", |request| request).await
    }

    /// Returns the last `limit` events whose sequence number is greater than `after`, oldest first.
    pub async fn list_events(&self, volume: Option<&str>, after: u64, limit: usize) -> Result<Vec<Event>, ClientError> {
        let add_query = |request: RequestBuilder| {
            request.query(&[("volume", volume)]).query(&[("after", after)]).query(&[("limit", limit)])
        };
        self.send_request(Method::GET, "events", add_query).await
    }

    pub async fn get_rebuild_limits(&self) -> Result<RebuildLimits, ClientError> {
        self.send_request(Method::GET, "rebuild-limits", |request| request).await
    }

    pub async fn set_rebuild_limits(&self, limits: RebuildLimits) -> Result<(), ClientError> {
        self.send_request(Method::PUT, "rebuild-limits", |request| request.json(&limits)).await
    }
}
