//! `tervol volume`

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use tervol_api::client::ClientError;
use tervol_api::{ApiError, Health, VerifyResult, VolumeQuery};
use tervol_protocol::REPLICA_COUNT;

use super::Client;
use super::status::{format_volume, format_volume_table};
use crate::output::{Format, create_progress_bar, create_spinner, format_bytes, print_line, print_note, set_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The controllers move replicas by themselves, and a move's handover, promotion and retirement each end a verification.
const MAX_VERIFY_RESTART_COUNT: u32 = 10;
/// Lets an election finish.
const VERIFY_RESTART_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum VolumeCommand {
    /// Create a volume and wait until it is usable
    Create {
        name: String,
        /// A multiple of 4 KiB, such as 1GiB
        #[arg(long, value_parser = parse_volume_size)]
        size: ByteSize,
        #[command(flatten)]
        placement: super::pool::PoolArgument,
    },
    /// Create a writable volume from a snapshot, without copying data, and wait until it is usable
    Clone {
        #[command(flatten)]
        names: super::snapshot::name::SnapshotArguments,
        /// Required: the new volume
        name: Option<std::ffi::OsString>,
    },
    /// Copy the blocks that a clone shares into its own replicas, online, and wait until it has no parent
    Flatten { name: String },
    /// List the volumes
    List {
        /// Only those with a replica on this server
        #[arg(long, value_name = "NAME")]
        server: Option<String>,
        /// Only those with this health
        #[arg(long, value_name = "healthy|degraded|unavailable")]
        health: Option<Health>,
        /// Only those with this label
        #[arg(long, value_name = "KEY[=VALUE]")]
        label: Option<String>,
        /// Only those of this pool
        #[arg(long, value_name = "NAME")]
        pool: Option<tervol_protocol::PoolName>,
        #[command(flatten)]
        format: Format,
    },
    /// Delete a volume that is not attached. It can be restored during the retention period
    Delete {
        name: String,
        /// Delete its snapshots too. Otherwise a volume that has any is refused
        #[arg(long)]
        with_snapshots: bool,
        /// Free its space at once, so that it cannot be restored
        #[arg(long)]
        purge: bool,
    },
    /// Undo a deletion: restore the volume with its snapshots and grants
    Restore(super::retention::RestoreCommand),
    /// Make a volume refuse deletion and rollback
    Protect { name: String },
    /// Permit the deletion and rollback of a volume again
    Unprotect { name: String },
    /// Print the NBD URI; connecting to it attaches the volume
    Uri {
        name: String,
        /// Include the token of the last `volume attach` or `volume handoff`. Every client with that URI may write
        #[arg(long)]
        with_token: bool,
        #[command(flatten)]
        arguments: super::uri::UriArguments,
    },
    /// Show a volume's health, replicas and rebuilds
    Show {
        name: String,
        #[command(flatten)]
        format: Format,
    },
    /// Hand the primary role over to an in-sync replica
    SetPrimary { name: String, server: String },
    /// Move a volume to another pool, online, and wait until all its replicas are there
    SetPool(super::pool::SetPoolCommand),
    /// Read all replicas from disk and compare them at one LSN, online
    Verify {
        name: String,
        #[command(flatten)]
        format: Format,
    },
    /// Choose between replicas that have diverged, online. Those that differ from it are deleted and rebuilt
    Resolve {
        name: String,
        /// The server of the in-sync replica whose content is right
        #[arg(long, value_name = "SERVER")]
        keep: String,
    },
    /// Create a volume from a raw image. Holes and blocks of zeros stay unallocated
    Import(super::image::ImportCommand),
    /// Write a volume to a new sparse raw image
    Export(super::image::ExportCommand),
    /// Grow a volume online. NBD connections that are opened afterwards have the new size
    Resize {
        name: String,
        /// A multiple of 4 KiB, such as 2GiB
        #[arg(long, value_parser = parse_volume_size)]
        size: ByteSize,
    },
    /// Show a volume's IOPS and bandwidth limits, after changing those that are given
    Limits(super::limits::LimitsCommand),
    /// Show a volume's labels, after changing those that are given
    Label(super::label::LabelCommand),
    #[command(flatten)]
    Attachment(super::attachment::AttachmentCommand),
    #[command(flatten)]
    Mapping(super::mapping::MappingCommand),
    /// State what continuing from one replica would lose, and do so once that is confirmed
    Recover(super::recovery::RecoverCommand),
    /// Delete the replicas that a forced recovery has dropped. They may hold the last copy of the lost writes
    DiscardReplicas(super::recovery::DiscardCommand),
}

impl VolumeCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        match self {
            Self::Create { name, size, placement } => {
                let spinner = create_spinner(format!("Creating {name}"));
                api.create_volume_in_pool(&name, size.0, &placement.pool).await?;
                drop(spinner);
                print_line(format_args!("Created {name} ({})", format_bytes(size.0)))
            }
            Self::Clone { mut names, name } => {
                let name = names.take_last_argument(name, "NAME")?.to_string_lossy().into_owned();
                let (source, snapshot) = names.resolve_names()?;
                let spinner = create_spinner(format!("Cloning {name}"));
                let volume = api.clone_volume(&source, &snapshot, &name).await?;
                drop(spinner);
                print_line(format_args!(
                    "Created {name} ({}) from {source}@{snapshot}",
                    format_bytes(volume.size_bytes)
                ))
            }
            Self::Flatten { name } => flatten_volume(client, &name).await,
            Self::List { server, health, label, pool, format } => {
                let volumes =
                    api.search_volumes(VolumeQuery { server, health, label, pool, ..VolumeQuery::default() }).await?;
                format.print_value(&volumes, |volumes| format_volume_table(volumes))
            }
            Self::Delete { name, with_snapshots, purge } => {
                api.delete_volume(&name, with_snapshots, purge).await?;
                print_line(format_args!("Deleted {name}"))
            }
            Self::Restore(command) => command.run_command(client).await,
            Self::Protect { name } => {
                api.set_protection(&name, true).await?;
                print_line(format_args!("{name} is protected"))
            }
            Self::Unprotect { name } => {
                api.set_protection(&name, false).await?;
                print_line(format_args!("{name} is not protected"))
            }
            Self::Uri { ref name, with_token: false, arguments }
                if let Some((volume, snapshot)) = name.split_once(tervol_protocol::SNAPSHOT_SEPARATOR) =>
            {
                arguments.print_snapshot_uri(client, volume, snapshot).await
            }
            Self::Uri { name, with_token, arguments } => arguments.print_volume_uri(client, &name, with_token).await,
            Self::Show { name, format } => format.print_value(&api.get_volume(&name).await?, format_volume),
            Self::SetPrimary { name, server } => {
                let spinner = create_spinner(format!("Handing {name} over to {server}"));
                api.set_primary(&name, &server).await?;
                drop(spinner);
                print_line(format_args!("{server} is the primary of {name}"))
            }
            Self::SetPool(command) => command.run_command(client).await,
            Self::Verify { name, format } => verify_volume(client, &name, format).await,
            Self::Resolve { name, keep } => {
                api.resolve_divergence(&name, &keep).await?;
                print_line(format_args!(
                    "{name} keeps the content of {keep}; the replicas that differ are being replaced"
                ))
            }
            Self::Import(command) => command.run_command(client).await,
            Self::Export(command) => command.run_command(client).await,
            Self::Resize { name, size } => {
                let spinner = create_spinner(format!("Resizing {name}"));
                let volume = api.resize_volume(&name, size.0).await?;
                drop(spinner);
                print_line(format_args!("Resized {name} to {}", format_bytes(size.0)))?;
                super::mapping::refresh_device(&volume).map(drop)
            }
            Self::Limits(command) => command.run_command(client).await,
            Self::Label(command) => command.run_command(client).await,
            Self::Attachment(command) => command.run_command(client).await,
            Self::Mapping(command) => command.run_command(client).await,
            Self::Recover(command) => command.run_command(client).await,
            Self::DiscardReplicas(command) => command.run_command(client).await,
        }
    }
}

async fn flatten_volume(client: &Client, name: &str) -> Result<()> {
    let spinner = create_spinner(format!("Flattening {name}"));
    let mut volume = client.api.flatten_volume(name).await?;
    while volume.parent.is_some_and(|parent| parent.is_flattening) {
        tokio::time::sleep(POLL_INTERVAL).await;
        volume = client.api.get_volume(name).await?;
    }
    drop(spinner);
    print_line(format_args!("{name} has no parent"))
}

/// Refuses a unit of one letter: `bytesize` reads `64G` as decimal, whereas QEMU and LVM read it as binary.
pub fn parse_volume_size(text: &str) -> Result<ByteSize> {
    let size = text.parse().map_err(|error| anyhow!("{error}"))?;
    let text = text.trim().to_uppercase();
    ensure!(!text.ends_with(['K', 'M', 'G', 'T', 'P']), "the unit is ambiguous: write {text}iB or {text}B");
    Ok(size)
}

async fn run_verification(client: &Client, name: &str) -> Result<VerifyResult, ClientError> {
    let bar = create_progress_bar(format!("Verifying {name}"));
    let mut status = client.api.start_verification(name).await?;
    loop {
        if let Some(outcome) = status.outcome {
            return Ok(outcome);
        }
        set_progress(&bar, status.completed_bytes, status.total_bytes);
        tokio::time::sleep(POLL_INTERVAL).await;
        status = client.api.get_verification(status.verify_id).await?;
    }
}

/// Fails unless the replicas are identical.
pub async fn verify_volume(client: &Client, name: &str, format: Format) -> Result<()> {
    let mut result = run_verification(client, name).await;
    for _ in 0..MAX_VERIFY_RESTART_COUNT {
        // An election interrupts a running verification, and prevents a new one.
        if !matches!(result, Ok(VerifyResult::Interrupted) | Err(ClientError::Api(ApiError::VolumeUnavailable { .. })))
        {
            break;
        }
        tokio::time::sleep(VERIFY_RESTART_DELAY).await;
        result = run_verification(client, name).await;
    }
    let outcome = result?;
    let failure = match &outcome {
        VerifyResult::Identical { servers, lsn, digest } => {
            if servers.len() < REPLICA_COUNT {
                print_note(format_args!(
                    "warning: only {} of {REPLICA_COUNT} replicas are in sync and were compared",
                    servers.len()
                ));
            }
            let servers = servers.join(", ");
            return format.print_value(&outcome, |_| format!("{servers} are identical at LSN {lsn}, digest {digest}"));
        }
        VerifyResult::Different { differences, .. } => {
            let lines = differences.iter().map(|range| {
                format!("the replica on {} is damaged or differs in byte_range={:?}\n", range.server, range.byte_range)
            });
            lines
                .chain([
                    "A block that fails its checksum is repaired from a peer. ".into(),
                    "Run the command again; if it still fails, see `tervol volume show` and TervolProofFailed in docs/runbook.md".into(),
                ])
                .collect::<String>()
        }
        VerifyResult::Interrupted => "a replica failed or the in-sync set changed; run the command again".into(),
    };
    if format.json {
        format.print_value(&outcome, |_| String::new())?;
    }
    bail!("verification of volume {name:?} failed: {failure}")
}
