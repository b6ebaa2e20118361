//! The subcommands of `tervol server`.

use anyhow::Result;
use tervol_controller::api::ServerStatus;

use super::Client;
use crate::output::{Format, format_bytes, format_table};

#[derive(clap::Subcommand)]
pub enum ServerCommand {
    /// List the registered servers
    List(Format),
}

impl ServerCommand {
    pub async fn execute(self, client: &Client) -> Result<()> {
        let Self::List(format) = self;
        format.print_value(&client.api.list_servers().await?, |servers| {
            format_table(
                "NAME\tSTATE\tADDRESS\tHOST\tRACK\tFREE\tREPLICAS\tPRIMARIES",
                servers.iter().map(format_server),
            )
        })
    }
}

fn format_server(server: &ServerStatus) -> String {
    let state = match server {
        ServerStatus { is_online: false, .. } => "offline",
        ServerStatus { is_disk_stalled: true, .. } => "disk stalled",
        ServerStatus { is_disk_full: true, .. } => "disk full",
        _ => "online",
    };
    let ServerStatus { name, address, host, rack, replica_count, primary_count, .. } = server;
    let free_space = format_bytes(server.free_bytes);
    format!("{name}\t{state}\t{address}\t{host}\t{rack}\t{free_space}\t{replica_count}\t{primary_count}")
}
