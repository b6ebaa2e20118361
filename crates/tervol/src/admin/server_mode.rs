//! Changes the mode of servers. A command succeeds only after one pass has found all its servers ready.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tervol_api::{Health, ServerDetails, ServerMode, ServerStatus, VolumeQuery, VolumeStatus};

use super::Client;
use super::server_selection::ServerSelection;
use crate::output::{create_spinner, print_line, print_note};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A target may be missing only because a server restarts.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a `stop_blocker` must stay unchanged before it is printed.
const BLOCKER_REPORT_DELAY: Duration = Duration::from_secs(10);

enum Outcome {
    Ready,
    /// The server has become ready, during which time another one may have ceased to be.
    Waited,
    /// A removal has made volumes available, but its replicas have no target for the given reason.
    Degraded(String),
}

/// Returns when the servers are safe to stop, if `mode` has that goal. The controllers continue if this process is
/// interrupted.
pub async fn enter_mode(client: &Client, selection: &ServerSelection, mode: ServerMode) -> Result<()> {
    let mut servers = selection.list_servers(client).await?;
    let is_group = selection.server.is_none();
    if is_group {
        restrict_group(&mut servers, mode)?;
    }
    // The first removal may end the wait of another server's volumes, so all of them are read before it.
    let mut pending_servers = BTreeMap::new();
    for ServerStatus { name, .. } in &servers {
        let has_waiting_volumes =
            mode == ServerMode::Removed && !client.api.get_server(name).await?.waiting_volumes.is_empty();
        pending_servers.insert(name, has_waiting_volumes);
    }
    for server in &servers {
        client.api.set_server_mode(&server.name, mode).await?;
        if is_group && server.mode != mode {
            print_note(format_args!("{} has changed from mode={} to mode={mode}", server.name, server.mode));
        }
    }
    let goal = match mode {
        ServerMode::Active | ServerMode::Cordoned => return Ok(()),
        ServerMode::Maintenance => "is safe to stop",
        ServerMode::Draining | ServerMode::Removed => "has no replicas",
    };
    let mut needs_pass = true;
    while std::mem::take(&mut needs_pass) {
        for (name, has_waiting_volumes) in pending_servers.clone() {
            match wait_until_ready(client, name, mode, has_waiting_volumes).await? {
                Outcome::Ready => {}
                Outcome::Waited => needs_pass = is_group,
                Outcome::Degraded(reason) => {
                    pending_servers.remove(name);
                    print_line(format!("The volumes that waited for {name} are available, but degraded: {reason}"))?;
                }
            }
        }
    }
    pending_servers.keys().try_for_each(|name| print_line(format!("{name} {goal}")))
}

/// Among the `servers` of a host or a rack, only an activation undoes a drain or a removal.
fn restrict_group(servers: &mut Vec<ServerStatus>, mode: ServerMode) -> Result<()> {
    let is_skipped = |server: &mut ServerStatus| match mode {
        ServerMode::Active | ServerMode::Removed => false,
        ServerMode::Draining => server.mode == ServerMode::Removed,
        ServerMode::Cordoned | ServerMode::Maintenance => !server.mode.allows_replicas(),
    };
    for server in servers.extract_if(.., is_skipped) {
        ensure!(
            mode != ServerMode::Maintenance || !server.is_online || server.replica_count == 0,
            "no mode was changed: server {:?} still has replica_count={} in mode={}, so wait for it or activate it",
            server.name,
            server.replica_count,
            server.mode
        );
        print_note(format_args!("Skipping {}, which has mode={}", server.name, server.mode));
    }
    // The controllers refuse such a server too, but only after the removal of those before it.
    for server in servers.iter().filter(|server| mode == ServerMode::Removed && server.mode != mode) {
        ensure!(
            !server.is_online || server.replica_count == 0,
            "no server was removed: server {:?} is online with replica_count={}, so drain it first",
            server.name,
            server.replica_count
        );
    }
    Ok(())
}

async fn wait_until_ready(client: &Client, name: &str, mode: ServerMode, has_waiting_volumes: bool) -> Result<Outcome> {
    let spinner = create_spinner("");
    let (mut blocked_since, mut has_waited) = (None, false);
    let (mut last_blocker, mut report_deadline) = (String::new(), None);
    loop {
        let ServerDetails { status, stop_blocker, placement_error, .. } = client.api.get_server(name).await?;
        if status.mode != mode {
            bail!("server {name:?} changed to mode={} while waiting in mode={mode}", status.mode);
        }
        let Some(stop_blocker) = stop_blocker else {
            return Ok(if has_waited { Outcome::Waited } else { Outcome::Ready });
        };
        has_waited = true;
        match placement_error {
            Some(error) if blocked_since.get_or_insert_with(Instant::now).elapsed() > PLACEMENT_TIMEOUT => {
                let message = format!("{error}; server {name:?} stays in mode={mode} until `tervol server activate`");
                ensure!(mode == ServerMode::Removed, message);
                check_volumes_available(client, name).await.with_context(|| message.clone())?;
                // A removal that ends an election's wait needs no spare server.
                ensure!(has_waiting_volumes, message);
                return Ok(Outcome::Degraded(message));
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
