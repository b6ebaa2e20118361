//! The subcommands of `tervol controller`.

use anyhow::Result;
use tervol_api::{AddControllerRequest, ControllerStatus};

use super::Client;
use crate::output::{Format, format_table, print_verbatim};

#[derive(clap::Subcommand)]
pub enum ControllerCommand {
    /// List the controllers
    List(Format),
    /// Add a controller that runs on an empty data directory, and return when it votes
    Add {
        name: String,
        /// The HOST:PORT of its api_listen_address
        api_address: String,
        /// Where servers and gateways reach it [default: its listen_address, at the same host]
        #[arg(long, value_name = "HOST:PORT")]
        node_address: Option<String>,
    },
    /// Remove a controller, unless the others would have no quorum
    Remove { name: String },
}

impl ControllerCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        match self {
            Self::List(format) => format.print_value(&client.api.get_status().await?.controllers, |controllers| {
                format_table("NAME\tADDRESS\tSTATE", controllers.iter().map(format_controller))
            }),
            Self::Add { name, api_address, node_address } => {
                client.api.add_controller(&name, &AddControllerRequest { api_address, node_address }).await?;
                print_verbatim(&format!("Added controller {name}\n"))
            }
            Self::Remove { name } => {
                client.api.remove_controller(&name).await?;
                print_verbatim(&format!("Removed controller {name}. Stop it, and revoke its credentials\n"))
            }
        }
    }
}

fn format_controller(controller: &ControllerStatus) -> String {
    let state = match controller {
        ControllerStatus { is_leader: true, .. } => "leader",
        ControllerStatus { is_reachable: false, .. } => "unreachable",
        ControllerStatus { is_learner: true, .. } => "joining",
        ControllerStatus { is_caught_up: false, .. } => "catching up",
        _ => "follower",
    };
    format!("{}\t{}\t{state}", controller.name, controller.address)
}
