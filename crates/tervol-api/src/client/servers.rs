//! Servers and rebalancing.

use reqwest::{Method, RequestBuilder};

use super::{ApiClient, ClientError, format_server_path};
use crate::{RebalanceStatus, ServerDetails, ServerMode, ServerPage, ServerStatus, SetModeRequest};

impl ApiClient {
    /// Returns all servers, sorted by name.
    pub async fn list_servers(&self) -> Result<Vec<ServerStatus>, ClientError> {
        let mut servers = Vec::new();
        let mut next_after = Some(String::new());
        while let Some(after) = next_after {
            let add_query =
                |request: RequestBuilder| request.query(&[("after", &after)]).query(&[("limit", usize::MAX)]);
            let page: ServerPage = self.send_request(Method::GET, "servers", add_query).await?;
            servers.extend(page.servers);
            next_after = page.next_after;
        }
        Ok(servers)
    }

    pub async fn get_server(&self, name: &str) -> Result<ServerDetails, ClientError> {
        self.send_request(Method::GET, &format_server_path(name, "")?, |request| request).await
    }

    /// Returns when the mode is committed. Poll [`Self::get_server`] for its effects.
    pub async fn set_server_mode(&self, name: &str, mode: ServerMode) -> Result<(), ClientError> {
        let body = SetModeRequest { mode };
        self.send_with_token(Method::PUT, &format_server_path(name, "/mode")?, |request| request.json(&body)).await
    }

    /// Starts more moves or handovers if there is room. Repeat it until both counts are zero.
    pub async fn run_rebalance_round(&self) -> Result<RebalanceStatus, ClientError> {
        self.send_request(Method::POST, "rebalance", |request| request).await
    }
}
