//! Cluster status, events and limits.

use reqwest::Method;

use super::{ApiClient, ClientError};
use crate::{
    ClusterStatus, Event, EventQuery, GatewayStatus, MAX_EVENT_PAGE_SIZE, RebuildLimits, SpaceLimits, TopQuery,
    TopStatus,
};

impl ApiClient {
    pub async fn get_status(&self) -> Result<ClusterStatus, ClientError> {
        self.send_request(Method::GET, "status", |request| request).await
    }

    /// Returns up to `query.limit` matching events, oldest first, from as many pages as needed.
    pub async fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>, ClientError> {
        let mut query = query.clone();
        let mut events = Vec::new();
        loop {
            let page: Vec<Event> = self.send_request(Method::GET, "events", |request| request.query(&query)).await?;
            let page_size = page.len();
            let insertion_index = if query.is_forward { events.len() } else { 0 };
            events.splice(insertion_index..insertion_index, page);
            if page_size < MAX_EVENT_PAGE_SIZE || page_size >= query.limit {
                return Ok(events);
            }
            if query.is_forward {
                query.after = events[events.len() - 1].sequence;
            } else {
                query.before = Some(events[0].sequence);
            }
            query.limit -= page_size;
        }
    }

    pub async fn get_top(&self, query: &TopQuery) -> Result<TopStatus, ClientError> {
        self.send_request(Method::GET, "top", |request| request.query(query)).await
    }

    pub async fn list_gateways(&self) -> Result<Vec<GatewayStatus>, ClientError> {
        self.send_request(Method::GET, "gateways", |request| request).await
    }

    /// Returns the web page as HTML.
    pub async fn get_page(&self, query: &crate::PageQuery) -> Result<String, ClientError> {
        self.send_to_leader(Method::GET, "page", |request| request.query(query), reqwest::Response::text).await
    }

    pub async fn get_rebuild_limits(&self) -> Result<RebuildLimits, ClientError> {
        self.send_request(Method::GET, "rebuild-limits", |request| request).await
    }

    /// `limits` has any of the fields of [`RebuildLimits`]. The others keep their values.
    pub async fn set_rebuild_limits(&self, limits: impl serde::Serialize) -> Result<(), ClientError> {
        self.send_with_token(Method::PUT, "rebuild-limits", |request| request.json(&limits)).await
    }

    pub async fn get_space_limits(&self) -> Result<SpaceLimits, ClientError> {
        self.send_request(Method::GET, "space-limits", |request| request).await
    }

    pub async fn set_space_limits(&self, limits: SpaceLimits) -> Result<(), ClientError> {
        self.send_with_token(Method::PUT, "space-limits", |request| request.json(&limits)).await
    }
}
