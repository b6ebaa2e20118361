//! `tervol cluster`: a cluster of separate processes on one machine, each with its own loopback IP.

mod addresses;
mod cluster;
mod files;
mod readiness;
mod state;

use std::path::PathBuf;

use anyhow::Result;

pub use self::cluster::LocalCluster;
pub use self::state::Settings;
use crate::output::{create_spinner, print_verbatim};
use crate::process::{Lifetime, POLL_INTERVAL};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start 3 controllers, the servers and the gateways, or those of them that are not running
    Up {
        #[arg(long)]
        directory: PathBuf,
        #[command(flatten)]
        settings: Settings,
    },
    /// Start one stopped node, also on an empty or missing data directory
    StartNode {
        #[arg(long)]
        directory: PathBuf,
        name: String,
    },
    /// Stop all nodes and keep their data
    Down {
        #[arg(long)]
        directory: PathBuf,
    },
}

impl ClusterCommand {
    pub async fn run_command(self) -> Result<()> {
        match self {
            Self::Up { directory, settings } => {
                let mut cluster = LocalCluster::configure(&directory, settings)?;
                let spinner = create_spinner(format!("Starting {} nodes", cluster.state.nodes.len()));
                cluster.start_all_nodes(Lifetime::Detached).await?;
                drop(spinner);
                let config_path = cluster.state.directory.join(files::CLIENT_CONFIG_FILE);
                let argument = shlex::try_quote(&config_path.to_string_lossy())?.into_owned();
                print_verbatim(&format!("The cluster is ready. To use it:\nexport TERVOL_CONFIG={argument}\n"))
            }
            Self::StartNode { directory, name } => {
                // Fails unless `directory` contains a cluster, which `configure` would create.
                drop(LocalCluster::open(&directory)?);
                LocalCluster::configure(&directory, Settings::default())?.start_node(&name).await
            }
            Self::Down { directory } => LocalCluster::open(&directory)?.stop_all_nodes().await,
        }
    }
}
