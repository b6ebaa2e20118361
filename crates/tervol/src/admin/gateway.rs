//! The subcommands of `tervol gateway`.

use anyhow::Result;
use tervol_api::GatewayStatus;

use super::Client;
use crate::output::{Format, format_table};

#[derive(clap::Subcommand)]
pub enum GatewayCommand {
    /// List the gateways and the volumes that they hold
    List(Format),
}

impl GatewayCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self::List(format) = self;
        format.print_value(&client.api.list_gateways().await?, |gateways| {
            format_table("NAME\tSTATE\tCLIENTS\tFENCED FROM\tVOLUMES", gateways.iter().map(format_gateway))
        })
    }
}

fn format_gateway(gateway: &GatewayStatus) -> String {
    let state = if gateway.is_online { "online" } else { "offline" };
    let client_count = gateway.client_count.map_or("-".into(), |count| count.to_string());
    let [fenced_volumes, volumes] = [&gateway.fenced_volumes, &gateway.volumes]
        .map(|names| if names.is_empty() { "-".into() } else { names.join(", ") });
    format!("{}\t{state}\t{client_count}\t{fenced_volumes}\t{volumes}", gateway.name)
}
