//! `tervol recovery`

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tervol_api::{ApiError, ControllerRecoveryStatus, UnclaimedState, UnclaimedVolume, VolumeQuery};
use tervol_controller::runtime::read_surviving_state;
use tervol_protocol::VolumeId;

use super::Client;
use crate::output::{Format, create_spinner, format_table, print_line, print_note};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Servers redial new controllers within a few seconds, and report within a few more.
const SERVER_TIMEOUT: Duration = Duration::from_secs(60);
const RECOVERED_PREFIX: &str = "recovered-";

#[derive(clap::Subcommand)]
pub enum ControllerRecoveryCommand {
    /// Make empty controllers reconstruct the volumes from the servers' replicas
    Start {
        /// How many servers the cluster has, less those that are lost for good. Omitting one loses no saved write
        #[arg(long, value_name = "N")]
        server_count: usize,
        /// The data directory of a stopped controller or a backup of it, of any age. It supplies revocations, snapshot names and settings
        #[arg(long, value_name = "DIRECTORY")]
        from_directory: Option<PathBuf>,
    },
    /// State what continuing without all absent servers could lose, and with --confirm do it
    Resume(super::resume::ResumeCommand),
    /// Show the servers that have reported, and the replicas that belong to no volume yet
    Status(Format),
    /// Let gateways attach volumes again. After `tervol-migrate`, first stop all their earlier clients. After a recovery, first stop each of their clients that had lost a volume before the recovery, or whose volume no server has reported
    Admit {
        #[arg(required = true, value_name = "GATEWAY")]
        gateways: Vec<String>,
    },
    /// Reconstruct unconfirmed volumes from their most current replicas, which may lack saved writes
    Accept {
        /// From `tervol recovery status`
        #[arg(required = true, value_name = "ID")]
        volume_ids: Vec<u64>,
        /// If the replicas may have several histories, continue that of this replica. The others are kept
        #[arg(long, value_name = "REPLICA_ID")]
        from: Option<u64>,
    },
    /// Allow new volumes again. A volume that an absent server reports later may then find its name taken
    Finish {
        /// State that every server which has not reported is stopped, so that revocations no longer wait for those
        #[arg(long)]
        omit_unreported: bool,
    },
    /// Delete unclaimed replicas for good
    Discard {
        /// From `tervol recovery status`
        #[arg(value_name = "ID", required_unless_present = "obsolete")]
        volume_ids: Vec<u64>,
        /// All in the state `obsolete`
        #[arg(long)]
        obsolete: bool,
    },
}

impl ControllerRecoveryCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        match self {
            Self::Start { server_count, from_directory } => {
                start_recovery(client, server_count, from_directory.as_deref()).await?
            }
            Self::Resume(command) => command.run_command(client).await?,
            Self::Status(format) => format.print_value(&api.get_controller_recovery().await?, format_recovery)?,
            Self::Admit { gateways } => {
                for gateway in gateways {
                    api.admit_gateway(&gateway).await?;
                    print_line(format_args!("Admitted {gateway}"))?;
                }
            }
            Self::Finish { omit_unreported } => {
                api.finish_controller_recovery(omit_unreported).await?;
                print_line(format_args!("The recovery is finished"))?;
                if let Some(text) = describe_unreported_servers(&api.get_controller_recovery().await?) {
                    print_note(format_args!("{text}"));
                }
            }
            Self::Accept { volume_ids, from } => {
                for volume in select_volumes(client, &volume_ids, false).await? {
                    api.accept_unconfirmed_volume(&volume, from).await?;
                    print_line(format_args!("Accepted {}", volume.name))?;
                }
                print_note("Next: run `tervol volume attach` for each volume, and restart its guest with that URI");
            }
            Self::Discard { volume_ids, obsolete } => {
                for volume in select_volumes(client, &volume_ids, obsolete).await? {
                    api.discard_unclaimed_replicas(&volume).await?;
                    print_line(format_args!("Discarded {} replicas of {}", volume.replica_ids.len(), volume.name))?;
                }
            }
        }
        Ok(())
    }
}

async fn start_recovery(client: &Client, server_count: usize, directory: Option<&Path>) -> Result<()> {
    let surviving_state = match directory {
        Some(directory) => read_surviving_state(directory).await?,
        None => Vec::new(),
    };
    let is_connected =
        |status: &ControllerRecoveryStatus| status.is_started || status.connected_server_count >= server_count;
    wait_for_servers(client, &format!("{server_count} servers to connect"), is_connected).await?;
    client.api.start_controller_recovery(server_count, &surviving_state).await?;
    let has_reports = |status: &ControllerRecoveryStatus| status.required_server_count.is_none();
    let status = wait_for_servers(client, &format!("{server_count} servers to report"), has_reports).await?;
    let volume_count = client.api.get_status().await?.volume_count;
    print_line(format_args!("Recovered:\t{volume_count} volumes\n{}", format_recovery(&status)))?;
    let query = VolumeQuery { search: Some(RECOVERED_PREFIX.into()), ..VolumeQuery::default() };
    for volume in
        client.api.search_volumes(query).await?.iter().filter(|volume| volume.name.starts_with(RECOVERED_PREFIX))
    {
        print_note(format_args!(
            "volume_id={} is called {}: another volume may have had its name later, see `tervol events`",
            volume.volume_id, volume.name
        ));
    }
    print_note(
        "Next: add the grants, check `tervol credentials list-revoked`, then run `tervol recovery admit` and `tervol recovery finish`",
    );
    Ok(())
}

async fn wait_for_servers(
    client: &Client,
    description: &str,
    condition: impl Fn(&ControllerRecoveryStatus) -> bool,
) -> Result<ControllerRecoveryStatus> {
    let _spinner = create_spinner(format!("Waiting for {description}"));
    let start_time = Instant::now();
    loop {
        let status = client.api.get_controller_recovery().await?;
        if condition(&status) {
            return Ok(status);
        }
        if start_time.elapsed() > SERVER_TIMEOUT {
            bail!(
                "timeout while waiting for {description}: connected_server_count={} reported_server_count={}. Start the \
                 others, or repeat the command with a lower --server-count",
                status.connected_server_count,
                status.reported_server_count
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails before any change if one of `volume_ids` is unknown.
async fn select_volumes(client: &Client, volume_ids: &[u64], with_obsolete: bool) -> Result<Vec<UnclaimedVolume>> {
    let mut volumes = client.api.get_controller_recovery().await?.unclaimed_volumes;
    if let Some(&id) = volume_ids.iter().find(|id| volumes.iter().all(|volume| volume.volume_id.0 != **id)) {
        bail!(ApiError::UnknownUnclaimedVolume { volume_id: VolumeId(id) });
    }
    volumes.retain(|volume| {
        volume_ids.contains(&volume.volume_id.0) || with_obsolete && volume.state == UnclaimedState::Obsolete
    });
    Ok(volumes)
}

fn describe_unreported_servers(status: &ControllerRecoveryStatus) -> Option<String> {
    (status.unreported_server_count > 0).then(|| {
        format!(
            "server_count={} have not reported with their disks, so revocations and removals of grants time out. Start them, or \
             stop them and run `tervol recovery finish --omit-unreported`",
            status.unreported_server_count
        )
    })
}

fn format_recovery(status: &ControllerRecoveryStatus) -> String {
    let phase = match status.required_server_count {
        Some(required_count) => format!("waiting for {required_count} servers; guest I/O waits too"),
        None if status.is_open => "open until `tervol recovery finish`".into(),
        None if status.is_started => "finished".into(),
        None => "not started".into(),
    };
    let mut lines = vec![
        format!("Recovery:\t{phase}"),
        format!(
            "Servers:\t{} connected, {} refused, {} reported",
            status.connected_server_count, status.refused_server_count, status.reported_server_count
        ),
    ];
    lines.extend(describe_unreported_servers(status).map(|text| format!("Unreported:\t{text}")));
    lines.extend(status.lock.iter().map(|lock| format!("Lock:\t{lock}")));
    if !status.missing_servers.is_empty() {
        lines.push(format!("Not reported:\t{}", status.missing_servers.join(", ")));
    }
    if !status.unclaimed_volumes.is_empty() {
        let format_row = |volume: &UnclaimedVolume| {
            let replicas = volume.servers.iter().zip(&volume.replica_ids);
            let replicas = Vec::from_iter(replicas.map(|(server, replica_id)| format!("{server} ({replica_id})")));
            let suffix = if volume.is_history_ambiguous { ", needs --from" } else { "" };
            format!("{}\t{}\t{}{suffix}\t{}", volume.volume_id, volume.name, volume.state, replicas.join(", "))
        };
        let rows = status.unclaimed_volumes.iter().map(format_row);
        lines.push(format_table("\nID\tVOLUME\tSTATE\tUNCLAIMED REPLICAS", rows));
    }
    if !status.suggested_grants.is_empty() {
        lines.push("\nThe directory had these grants. Add those that were not removed since:".into());
    }
    for grants in &status.suggested_grants {
        lines.extend(grants.patterns.iter().map(|pattern| format!("tervol grant add {} '{pattern}'", grants.gateway)));
    }
    lines.join("\n")
}
