//! `tervol top`

use anyhow::Result;
use tervol_api::{ActiveServer, ActiveVolume, TopOrder, TopQuery, TopStatus, VolumeIo};

use super::Client;
use crate::output::{Format, format_table};

#[derive(clap::Args)]
pub struct TopCommand {
    #[arg(long, value_name = "iops|throughput|latency", default_value_t)]
    sort: TopOrder,
    /// Show only this server, and the volumes with a replica on it
    #[arg(long, value_name = "NAME")]
    server: Option<String>,
    /// Show at most this many volumes, and as many servers
    #[arg(long, value_name = "N", default_value_t = TopQuery::default().limit)]
    limit: usize,
    #[command(flatten)]
    format: Format,
}

impl TopCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self { sort, server, limit, format } = self;
        format.print_value(&client.api.get_top(&TopQuery { sort, server, limit }).await?, format_top)
    }
}

fn format_top(top: &TopStatus) -> String {
    let format_volume = |volume: &ActiveVolume| {
        let [gateway, primary] = [&volume.gateway, &volume.primary].map(|name| name.as_deref().unwrap_or("-"));
        format!("{}\t{}\t{gateway}\t{primary}", volume.name, volume.io.format_cells().join("\t"))
    };
    let format_server = |server: &ActiveServer| format!("{}\t{}", server.name, server.format_cells().join("\t"));
    let volume_header = format!("Volume\t{}\tGateway\tPrimary", VolumeIo::COLUMNS.join("\t")).to_uppercase();
    let server_header = format!("Server\t{}", ActiveServer::COLUMNS.join("\t")).to_uppercase();
    let TopStatus { volumes, active_volume_count, servers, active_server_count } = top;
    [
        format_table(&volume_header, volumes.iter().map(format_volume)),
        format_table(&server_header, servers.iter().map(format_server)),
        format!(
            "{} of {active_volume_count} volumes and {} of {active_server_count} servers with I/O",
            volumes.len(),
            servers.len()
        ),
    ]
    .join("\n\n")
}
