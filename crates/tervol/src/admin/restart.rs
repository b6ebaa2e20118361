//! `tervol server restart`

mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_api::client::ClientError;
use tervol_api::{ApiError, EventKind, EventQuery, Health, ServerDetails, ServerMode, ServerStatus};

use self::verification::VerificationMonitor;
use super::Client;
use super::server_selection::ServerSelection;
use crate::output::{create_spinner, print_line, print_note};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The racks whose verification the command awaits. The servers of a `--server` or `--host` count as one rack.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum VerificationWait {
    FirstRack,
    EveryRack,
    None,
}

#[derive(clap::Args)]
#[command(mut_arg("server", |argument| argument.long("server")), mut_group("ServerSelection", |group| group.arg("all")))]
pub struct RestartCommand {
    #[command(flatten)]
    selection: ServerSelection,
    /// All racks, one after the other in the order of their names
    #[arg(long)]
    all: bool,
    /// With --all, skips the racks whose names precede this one
    #[arg(long, conflicts_with_all = ["server", "host", "rack", "zone"])]
    from_rack: Option<String>,
    /// The racks whose servers must read all their blocks before the command continues. That can take hours
    #[arg(long, value_enum, default_value = "first-rack")]
    verify: VerificationWait,
    /// For each wait: until the servers are safe to stop, until they are back, and until their replicas have the missed writes
    #[arg(long, default_value = "20m", value_parser = humantime::parse_duration)]
    step_timeout: Duration,
    /// The program that restarts them, with its arguments. TERVOL_SERVERS and TERVOL_HOSTS list them, separated by spaces
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

impl RestartCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let mut monitor = VerificationMonitor::start(client, self.step_timeout).await?;
        if !self.all {
            let servers = select_servers(self.selection.list_servers(client).await?);
            return self.restart_rack(client, &mut monitor, &servers, self.verify != VerificationWait::None).await;
        }
        let mut racks = BTreeSet::from_iter(client.api.list_servers().await?.into_iter().map(|server| server.rack));
        if let Some(first_rack) = &self.from_rack {
            ensure!(racks.contains(first_rack), "no server has from_rack={first_rack:?}: see `tervol server list`");
            racks = racks.split_off(first_rack);
        }
        let mut awaits_verification = self.verify != VerificationWait::None;
        for rack in racks {
            let mut servers = client.api.list_servers().await?;
            servers.retain(|server| server.rack == rack);
            let servers = select_servers(servers);
            (self.restart_rack(client, &mut monitor, &servers, awaits_verification).await)
                .with_context(|| format!("stopped at rack {rack:?}, from which `--from-rack` continues"))?;
            // A rack without replicas has verified nothing.
            awaits_verification &=
                self.verify == VerificationWait::EveryRack || servers.iter().all(|server| server.replica_count == 0);
        }
        Ok(())
    }

    async fn restart_rack(
        &self,
        client: &Client,
        monitor: &mut VerificationMonitor,
        servers: &[ServerStatus],
        awaits_verification: bool,
    ) -> Result<()> {
        if servers.is_empty() {
            return Ok(());
        }
        // A rebuild may take hours, and a full disk or a held region may prevent a catch-up.
        let mut previous_details = BTreeMap::new();
        for ServerStatus { name, .. } in servers {
            previous_details.insert(name, client.api.get_server(name).await?);
        }
        let preparation = async {
            self.enter_maintenance(client, servers).await?;
            monitor.check_damage(client).await.map(drop)
        };
        if let Err(error) = preparation.await {
            restore_modes(client, servers).await?;
            return Err(error.context("no server was restarted"));
        }
        self.restart_servers(client, servers).await.with_context(|| {
            let modes = Vec::from_iter(servers.iter().map(|server| format!("{} was {}", server.name, server.mode)));
            format!("the servers stay in maintenance until you restore their modes ({})", modes.join(", "))
        })?;
        monitor.record_restarts(servers);
        restore_modes(client, servers).await?;
        self.wait_for_servers(servers, async |server| {
            find_lagging_replica(client, &previous_details[&server.name]).await
        })
        .await?;
        for server in servers.iter().filter(|server| server.mode == ServerMode::Maintenance) {
            print_line(format_args!(
                "{0} was in maintenance, and stays so until `tervol server activate {0}`",
                server.name
            ))?;
        }
        let is_verified = monitor.check_servers(client, servers, awaits_verification).await?;
        let state = if is_verified { "are in sync" } else { "have all writes and are being verified" };
        print_line(format_args!("Restarted server_count={}, and their replicas {state}", servers.len()))
    }

    async fn enter_maintenance(&self, client: &Client, servers: &[ServerStatus]) -> Result<()> {
        for server in servers {
            client.api.set_server_mode(&server.name, ServerMode::Maintenance).await?;
        }
        self.wait_for_servers(servers, async |server| Ok(client.api.get_server(&server.name).await?.stop_blocker)).await
    }

    async fn restart_servers(&self, client: &Client, servers: &[ServerStatus]) -> Result<()> {
        let names = Vec::from_iter(servers.iter().map(|server| server.name.as_str()));
        let hosts = BTreeSet::from_iter(servers.iter().map(ServerStatus::get_own_host));
        // A server may have restarted by itself while it was not yet safe to stop.
        let mut boot_generations = BTreeMap::new();
        for server in servers {
            boot_generations.insert(&server.name, client.api.get_server(&server.name).await?.status.boot_generation);
        }
        let last_events = client.api.list_events(&EventQuery { limit: 1, ..EventQuery::default() }).await?;
        let last_sequence = last_events.last().map_or(0, |event| event.sequence);
        let (program, arguments) = self.command.split_first().expect("clap requires the command");
        let status = Command::new(program)
            .args(arguments)
            .env("TERVOL_SERVERS", names.join(" "))
            .env("TERVOL_HOSTS", Vec::from_iter(hosts).join(" "))
            .status()
            .with_context(|| format!("cannot run program={program:?}"))?;
        ensure!(status.success(), "program={program:?} has failed with {status}");
        self.wait_for_servers(servers, async |server| {
            let current = client.api.get_server(&server.name).await?.status;
            // A new disk counts its starts from 1 again. The event alone may have left the log.
            let query = EventQuery {
                server: Some(server.name.clone()),
                kind: Some(EventKind::ServerRegistered.to_string()),
                after: last_sequence,
                limit: 1,
                ..EventQuery::default()
            };
            let has_restarted = current.is_online
                && (current.boot_generation != boot_generations[&server.name]
                    || !client.api.list_events(&query).await?.is_empty());
            Ok((!has_restarted).then(|| "it has not started again".into()))
        })
        .await
    }

    /// Returns once `find_blocker` returns `None` for all `servers` in one pass.
    async fn wait_for_servers(
        &self,
        servers: &[ServerStatus],
        find_blocker: impl AsyncFn(&ServerStatus) -> Result<Option<String>>,
    ) -> Result<()> {
        let (spinner, start_time, timeout) = (create_spinner(""), Instant::now(), self.step_timeout);
        'pass: loop {
            for server in servers {
                let Some(blocker) = find_blocker(server).await? else { continue };
                let message = format!("{}: {blocker}", server.name);
                ensure!(start_time.elapsed() < timeout, "step_timeout={timeout:?} has passed for {message}");
                spinner.set_message(message);
                tokio::time::sleep(POLL_INTERVAL).await;
                continue 'pass;
            }
            return Ok(());
        }
    }
}

/// Skips offline servers, because a large fleet always has some.
fn select_servers(mut servers: Vec<ServerStatus>) -> Vec<ServerStatus> {
    for server in servers.extract_if(.., |server| !server.is_online || !server.mode.allows_replicas()) {
        print_note(format_args!("Skipping {}, which is offline, draining or removed", server.name));
    }
    servers
}

/// Considers each replica that was in sync in `previous`, or is new. One that the server has lost needs a replacement.
async fn find_lagging_replica(client: &Client, previous: &ServerDetails) -> Result<Option<String>> {
    let current = client.api.get_server(&previous.status.name).await?;
    let is_expected = |name: &&String| !previous.lagging_volumes.contains(name);
    if let Some(name) = current.lagging_volumes.iter().find(is_expected) {
        return Ok(Some(format!("its replica of volume {name:?} is not in sync")));
    }
    for name in iter_departed_volumes(&previous.volumes, &current.volumes).filter(is_expected) {
        match client.api.get_volume(name).await {
            Ok(volume) if volume.health > Health::Verifying => {
                return Ok(Some(format!("it no longer has its replica of volume {name:?}, which is not healthy")));
            }
            Ok(_) | Err(ClientError::Api(ApiError::UnknownVolume { .. })) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(None)
}

/// Omits deleted volumes, which are listed as `NAME~ID` until their purge or restoration.
fn iter_departed_volumes<'a>(previous: &'a [String], current: &[String]) -> impl Iterator<Item = &'a String> {
    previous.iter().filter(|name| !current.contains(name) && tervol_api::validate_name(name).is_ok())
}

/// Keeps a mode that another command has set since the maintenance began.
async fn restore_modes(client: &Client, servers: &[ServerStatus]) -> Result<()> {
    for ServerStatus { name, mode, .. } in servers {
        match client.api.get_server(name).await?.status.mode {
            ServerMode::Maintenance => drop(client.api.set_server_mode(name, *mode).await?),
            current if current != *mode => print_note(format_args!("{name} keeps mode={current} from another command")),
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn query_no_deleted_volume_that_has_left_the_server() {
        let previous = ["kept", "moved", "purged~7"].map(String::from);
        assert_eq!(Vec::from_iter(super::iter_departed_volumes(&previous, &previous[..1])), ["moved"]);
    }
}
