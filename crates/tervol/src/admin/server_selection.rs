//! Selects one server, or all servers of a host, a rack or a zone. A selection that matches no server is an error.

use anyhow::{Result, ensure};
use tervol_api::ServerStatus;

use super::Client;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct ServerSelection {
    /// One server
    pub server: Option<String>,
    /// All servers of this host
    #[arg(long)]
    host: Option<String>,
    /// All servers of this rack
    #[arg(long)]
    rack: Option<String>,
    /// All servers of this zone
    #[arg(long)]
    zone: Option<tervol_protocol::ZoneName>,
}

impl ServerSelection {
    /// Only `server` can select a removed server without replicas, because the controllers do not list those.
    pub async fn list_servers(&self, client: &Client) -> Result<Vec<ServerStatus>> {
        if let Some(name) = &self.server {
            return Ok(vec![client.api.get_server(name).await?.status]);
        }
        let mut servers = client.api.list_servers().await?;
        let has_host = |server: &ServerStatus| {
            self.host.as_ref().is_some_and(|host| *host == server.host || host == server.get_own_host())
        };
        servers.retain(|server| {
            has_host(server) || self.rack.as_ref() == Some(&server.rack) || self.zone.as_ref() == Some(&server.zone)
        });
        ensure!(!servers.is_empty(), "no server has that host, rack or zone: see `tervol server list`");
        Ok(servers)
    }
}
