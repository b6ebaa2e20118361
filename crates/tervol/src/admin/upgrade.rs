//! The subcommands of `tervol upgrade`.

use anyhow::Result;
use tervol_api::{FinalizeRequest, NodeVersionStatus, UpgradeStatus};

use super::Client;
use crate::output::{Format, format_table, print_verbatim};

#[derive(clap::Subcommand)]
pub enum UpgradeCommand {
    /// Show the cluster version, each node's version, and what blocks the finalization
    Status(Format),
    /// Raise the cluster version once all nodes are upgraded; no node can go back afterwards
    Finalize {
        /// Proceed without the offline nodes, which are then refused until they are upgraded
        #[arg(long)]
        ignore_offline: bool,
    },
}

impl UpgradeCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let status = client.api.get_upgrade_status().await?;
        match self {
            Self::Status(format) => format.print_value(&status, format_status),
            Self::Finalize { ignore_offline } => {
                let previous_version = status.cluster_version;
                let version =
                    client.api.finalize_upgrade(FinalizeRequest { ignores_offline_nodes: ignore_offline }).await?;
                print_verbatim(&match version == previous_version {
                    true => format!("The cluster version is already {version}, and no node supports a later one\n"),
                    false => format!("Raised the cluster version from {previous_version} to {version}\n"),
                })
            }
        }
    }
}

fn format_status(status: &UpgradeStatus) -> String {
    let UpgradeStatus { cluster_version, target_version, blockers, nodes } = status;
    let finalization = match blockers.is_empty() {
        _ if target_version == cluster_version => "not needed".into(),
        true => format!("run `tervol upgrade finalize` to raise the version to {target_version}"),
        false => format!("blocked: {}", blockers.join("; ")),
    };
    let table = format_table("NODE\tROLE\tRELEASE\tSUPPORTS\tSTATE", nodes.iter().map(format_node));
    format!("Cluster version:\t{cluster_version}\nFinalization:\t{finalization}\n\n{table}")
}

fn format_node(node: &NodeVersionStatus) -> String {
    let versions = node.min_version.zip(node.max_version).map_or("-".into(), |(min, max)| format!("{min}..={max}"));
    let state = match node.is_online {
        _ if node.refusal.is_some() => "refused",
        true => "online",
        false => "offline",
    };
    format!("{}\t{}\t{}\t{versions}\t{state}", node.name, node.role, node.release.as_deref().unwrap_or("-"))
}
