//! The subcommands of `tervol server`, and `tervol rebalance`.

use std::time::{Duration, Instant};

use anyhow::Result;
use tervol_api::{RebalanceStatus, ServerDetails, ServerMode, ServerStatus, describe_usage};

use super::Client;
use super::server_mode::enter_mode;
use super::server_selection::ServerSelection;
use crate::output::{Format, create_spinner, format_bytes, format_table};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(10);
const TABLE_HEADER: &str = "NAME\tSTATE\tMODE\tADDRESS\tHOST\tRACK\tFREE\tREPLICAS\tPRIMARIES\tZONE\tPOOL";

#[derive(clap::Subcommand)]
pub enum ServerCommand {
    /// List the registered servers
    List(Format),
    /// Show one server, and whether it is safe to stop
    Show {
        server: String,
        #[command(flatten)]
        format: Format,
    },
    /// Place no new replicas on a server
    Cordon(ServerSelection),
    /// Return a server to normal use, from any mode
    #[command(visible_alias = "uncordon")]
    Activate(ServerSelection),
    /// Hand over a server's primaries, and return when it is safe to stop
    Maintenance(ServerSelection),
    /// Take a server, a host or a rack through maintenance, and run a program that restarts it
    Restart(super::restart::RestartCommand),
    /// Move all replicas away from a server, and return when it has none
    Drain(ServerSelection),
    /// Replace a dead server's replicas without delay, and return when it has none
    Remove(ServerSelection),
}

impl ServerCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        match self {
            Self::List(format) => format.print_value(&client.api.list_servers().await?, |servers| {
                format_table(TABLE_HEADER, servers.iter().map(format_server))
            }),
            Self::Show { server, format } => format.print_value(&client.api.get_server(&server).await?, format_details),
            Self::Cordon(selection) => enter_mode(client, &selection, ServerMode::Cordoned).await,
            Self::Activate(selection) => enter_mode(client, &selection, ServerMode::Active).await,
            Self::Maintenance(selection) => enter_mode(client, &selection, ServerMode::Maintenance).await,
            Self::Restart(command) => command.run_command(client).await,
            Self::Drain(selection) => enter_mode(client, &selection, ServerMode::Draining).await,
            Self::Remove(selection) => enter_mode(client, &selection, ServerMode::Removed).await,
        }
    }
}

pub async fn rebalance_cluster(client: &Client) -> Result<()> {
    let spinner = create_spinner("");
    loop {
        let start_time = Instant::now();
        let RebalanceStatus { move_count, handover_count } = client.api.run_rebalance_round().await?;
        if move_count + handover_count == 0 {
            return Ok(());
        }
        spinner.set_message(format!("{move_count} moves and {handover_count} handovers in progress"));
        // Only a round starts further moves, so the pause limits their rate. It leaves the leader 80% of its time.
        tokio::time::sleep((start_time.elapsed() * 4).clamp(MIN_ROUND_INTERVAL, POLL_INTERVAL)).await;
    }
}

fn format_details(details: &ServerDetails) -> String {
    let safety = details.stop_blocker.as_ref().map_or("yes".into(), |blocker| format!("no, {blocker}"));
    let mut lines =
        vec![format_table(TABLE_HEADER, [format_server(&details.status)]), format!("\nSafe to stop: {safety}")];
    let ServerStatus { usage, capacity_bytes, reserved_bytes, provisioned_bytes, space_level, .. } = details.status;
    let [used, capacity, reserved, provisioned] =
        [usage.get_total_bytes(), capacity_bytes, reserved_bytes, provisioned_bytes].map(format_bytes);
    lines.extend([
        format!("Space: {used} of {capacity} used ({space_level}), {reserved} reserved, {provisioned} provisioned"),
        format!("Used by: {}", describe_usage(&usage)),
        format!("Volumes: {}", details.volumes.join(", ")),
    ]);
    lines.extend(details.placement_error.clone());
    lines.join("\n")
}

fn format_server(server: &ServerStatus) -> String {
    let state = server.describe_state();
    let ServerStatus { name, mode, address, host, rack, zone, pool, replica_count, primary_count, .. } = server;
    let free_space = format_bytes(server.free_bytes);
    format!(
        "{name}\t{state}\t{mode}\t{address}\t{host}\t{rack}\t{free_space}\t{replica_count}\t{primary_count}\t{zone}\t{pool}"
    )
}
