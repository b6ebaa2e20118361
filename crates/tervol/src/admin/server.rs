//! The subcommands of `tervol server`, and `tervol rebalance`.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tervol_api::{
    Health, RebalanceStatus, ServerDetails, ServerMode, ServerStatus, VolumeQuery, VolumeStatus, describe_usage,
};

use super::Client;
use crate::output::{Format, create_spinner, format_bytes, format_table, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(10);
/// A target may be missing only because a server restarts.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a `stop_blocker` must stay unchanged before it is printed.
const BLOCKER_REPORT_DELAY: Duration = Duration::from_secs(10);
const TABLE_HEADER: &str = "NAME\tSTATE\tMODE\tADDRESS\tHOST\tRACK\tFREE\tREPLICAS\tPRIMARIES";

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
    Cordon { server: String },
    /// Return a server to normal use, from any mode
    #[command(visible_alias = "uncordon")]
    Activate { server: String },
    /// Hand over a server's primaries, and return when it is safe to stop
    Maintenance { server: String },
    /// Take a server, a host or a rack through maintenance, and run a program that restarts it
    Restart(super::restart::RestartCommand),
    /// Move all replicas away from a server, and return when it has none
    Drain { server: String },
    /// Replace a dead server's replicas without delay, and return when it has none
    Remove { server: String },
}

impl ServerCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        match self {
            Self::List(format) => format.print_value(&client.api.list_servers().await?, |servers| {
                format_table(TABLE_HEADER, servers.iter().map(format_server))
            }),
            Self::Show { server, format } => format.print_value(&client.api.get_server(&server).await?, format_details),
            Self::Cordon { server } => Ok(client.api.set_server_mode(&server, ServerMode::Cordoned).await?),
            Self::Activate { server } => Ok(client.api.set_server_mode(&server, ServerMode::Active).await?),
            Self::Maintenance { server } => enter_mode(client, &server, ServerMode::Maintenance).await,
            Self::Restart(command) => command.run_command(client).await,
            Self::Drain { server } => enter_mode(client, &server, ServerMode::Draining).await,
            Self::Remove { server } => enter_mode(client, &server, ServerMode::Removed).await,
        }
    }
}

/// Returns when the server is safe to stop. The controllers continue if this process is interrupted.
async fn enter_mode(client: &Client, name: &str, mode: ServerMode) -> Result<()> {
    let waiting_volumes = match mode {
        ServerMode::Removed => client.api.get_server(name).await?.waiting_volumes,
        _ => Vec::new(),
    };
    client.api.set_server_mode(name, mode).await?;
    let spinner = create_spinner("");
    let mut blocked_since = None;
    let (mut last_blocker, mut report_deadline) = (String::new(), None);
    loop {
        let ServerDetails { status, stop_blocker, placement_error, .. } = client.api.get_server(name).await?;
        if status.mode != mode {
            bail!("server {name:?} changed to mode={} while waiting in mode={mode}", status.mode);
        }
        let Some(stop_blocker) = stop_blocker else { break };
        match placement_error {
            Some(error) if blocked_since.get_or_insert_with(Instant::now).elapsed() > PLACEMENT_TIMEOUT => {
                let message = format!("{error}; server {name:?} stays in mode={mode} until `tervol server activate`");
                ensure!(mode == ServerMode::Removed, message);
                check_volumes_available(client, name).await.with_context(|| message.clone())?;
                // A removal that ends an election's wait needs no spare server.
                ensure!(!waiting_volumes.is_empty(), message);
                drop(spinner);
                return print_line(format!(
                    "The volumes that waited for {name} are available, but degraded: {message}"
                ));
            }
            Some(_) => {}
            None => blocked_since = None,
        }
        if stop_blocker != last_blocker {
            last_blocker.clone_from(&stop_blocker);
            report_deadline = Some(Instant::now() + BLOCKER_REPORT_DELAY);
        } else if blocked_since.is_none() && report_deadline.take_if(|deadline| *deadline <= Instant::now()).is_some() {
            _ = spinner.suspend(|| writeln!(io::stderr(), "Still waiting: {stop_blocker}"));
        }
        spinner.set_message(match mode {
            ServerMode::Maintenance => stop_blocker,
            _ => format!("{} replicas left on {name}", status.replica_count),
        });
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    drop(spinner);
    print_line(match mode {
        ServerMode::Maintenance => format!("{name} is safe to stop"),
        _ => format!("{name} has no replicas"),
    })
}

/// Omits the volumes that only wait for the end of an import.
pub(super) async fn list_unavailable_volumes(client: &Client, server: Option<String>) -> Result<Vec<VolumeStatus>> {
    let query = VolumeQuery { server, health: Some(Health::Unavailable), ..VolumeQuery::default() };
    let mut volumes = client.api.search_volumes(query).await?;
    volumes.retain(|volume| !volume.is_incomplete || volume.primary.is_none());
    Ok(volumes)
}

async fn check_volumes_available(client: &Client, server: &str) -> Result<()> {
    let volumes = list_unavailable_volumes(client, Some(server.into())).await?;
    let Some(first_volume) = volumes.first() else { return Ok(()) };
    bail!(
        "unavailable_volume_count={} of its volumes serve no I/O, such as {:?}: `tervol status` names the next command",
        volumes.len(),
        first_volume.name
    )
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
    let ServerStatus { name, mode, address, host, rack, replica_count, primary_count, .. } = server;
    let free_space = format_bytes(server.free_bytes);
    format!("{name}\t{state}\t{mode}\t{address}\t{host}\t{rack}\t{free_space}\t{replica_count}\t{primary_count}")
}
