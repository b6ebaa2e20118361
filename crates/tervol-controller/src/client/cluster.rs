//! Cluster status, events and rebuild limits.

use reqwest::Method;

use super::{ApiClient, ClientError};
use crate::api::{ClusterStatus, Event, EventQuery, MAX_EVENT_PAGE_SIZE, RebuildLimits};

impl ApiClient {
    pub async fn get_status(&self) -> Result<ClusterStatus, ClientError> {
        self.send_request(Method::GET, "status", |request| request).await
    }

    /// Returns the last `query.limit` matching events, oldest first, from as many pages as needed.
    pub async fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>, ClientError> {
        let (mut query, mut events) = (query.clone(), Vec::new());
        loop {
            let page: Vec<Event> = self.send_request(Method::GET, "events", |request| request.query(&query)).await?;
            let page_size = page.len();
            events.splice(..0, page);
            if page_size < MAX_EVENT_PAGE_SIZE || page_size >= query.limit {
                return Ok(events);
            }
            (query.before, query.limit) = (Some(events[0].sequence), query.limit - page_size);
        }
    }

    /// Returns the web page as HTML.
    pub async fn get_page(&self, query: &crate::web::PageQuery) -> Result<String, ClientError> {
        self.send_to_leader(Method::GET, "page", |request| request.query(query), reqwest::Response::text).await
    }

    pub async fn get_rebuild_limits(&self) -> Result<RebuildLimits, ClientError> {
        self.send_request(Method::GET, "rebuild-limits", |request| request).await
    }

    pub async fn set_rebuild_limits(&self, limits: RebuildLimits) -> Result<(), ClientError> {
        self.send_request(Method::PUT, "rebuild-limits", |request| request.json(&limits)).await
    }
}
