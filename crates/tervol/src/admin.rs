//! The commands that use the controllers' API.

mod attachment;
mod backup;
mod client;
mod controller;
mod controller_recovery;
mod events;
mod gateway;
mod grant;
mod image;
mod label;
mod limits;
mod mapping;
mod mirror;
mod pool;
mod rebuild;
mod recovery;
mod restart;
mod resume;
mod retention;
mod server;
mod server_mode;
mod server_selection;
mod snapshot;
mod space;
mod status;
mod tenant;
mod top;
mod upgrade;
mod uri;
mod volume;
mod web;

use anyhow::Result;

pub use self::backup::BackupCommand;
pub use self::client::{Client, ClientConfig};
pub use self::controller::ControllerCommand;
pub use self::gateway::GatewayCommand;
pub use self::server::ServerCommand;
pub use self::status::format_rebuild;
pub use self::uri::TlsGateway;
pub use self::volume::verify_volume;
use crate::output::Format;

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Show cluster health, degraded volumes and rebuild progress
    Status(Format),
    /// Show the busiest or slowest volumes and servers
    Top(top::TopCommand),
    /// Create, inspect and delete volumes
    #[command(subcommand)]
    Volume(volume::VolumeCommand),
    /// Choose the volumes that each gateway may use
    #[command(subcommand)]
    Grant(grant::GrantCommand),
    /// Create, list, export, delete and roll back to snapshots
    #[command(subcommand)]
    Snapshot(snapshot::SnapshotCommand),
    /// Copy volumes to a second cluster at an interval, and fail over to it
    #[command(subcommand)]
    Mirror(mirror::MirrorCommand),
    /// Show recent elections, evictions, rebuild sessions and promotions
    Events(events::EventsCommand),
    /// Serve the read-only web page to a browser on this machine
    Web(web::WebCommand),
    /// Even out replicas and primaries over the active servers, and return when done
    Rebalance,
    /// Control rebuilds
    #[command(subcommand)]
    Rebuild(rebuild::RebuildCommand),
    /// List and purge the deleted volumes and the rollbacks that can be undone
    #[command(subcommand)]
    Retention(retention::RetentionCommand),
    /// Recover a cluster that has lost most or all of its controllers' data directories
    #[command(subcommand)]
    Recovery(controller_recovery::ControllerRecoveryCommand),
    /// Show the nodes' versions, and end a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Let teams manage their own volumes, within quotas
    #[command(subcommand)]
    Tenant(tenant::TenantCommand),
    /// Show the classes of servers
    #[command(subcommand)]
    Pool(pool::PoolCommand),
    /// Control over-commit
    #[command(subcommand)]
    Space(space::SpaceCommand),
}

impl AdminCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        match self {
            Self::Status(format) => format.print_value(&client.api.get_status().await?, status::format_status),
            Self::Top(command) => command.run_command(client).await,
            Self::Volume(command) => command.run_command(client).await,
            Self::Snapshot(command) => command.run_command(client).await,
            Self::Mirror(command) => command.run_command(client).await,
            Self::Grant(command) => command.run_command(client).await,
            Self::Events(command) => command.run_command(client).await,
            Self::Web(command) => command.run_command(client).await,
            Self::Retention(command) => command.run_command(client).await,
            Self::Recovery(command) => command.run_command(client).await,
            Self::Upgrade(command) => command.run_command(client).await,
            Self::Pool(command) => command.run_command(client).await,
            Self::Tenant(command) => command.run_command(client).await,
            Self::Space(command) => command.run_command(client).await,
            Self::Rebalance => server::rebalance_cluster(client).await,
            Self::Rebuild(command) => command.run_command(client).await,
        }
    }
}
