//! `tervol volume`

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use tervol_controller::api::VerifyResult;
use tervol_protocol::REPLICA_COUNT;

use super::Client;
use super::status::{format_volume, format_volume_table};
use crate::output::{Format, create_progress_bar, create_spinner, format_bytes, print_line, set_progress};

const VERIFY_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum VolumeCommand {
    /// Create a volume and wait until it is usable
    Create {
        name: String,
        /// A multiple of 4 KiB, such as 1GiB
        #[arg(long, value_parser = parse_volume_size)]
        size: ByteSize,
    },
    /// Create a writable volume from a snapshot, without copying data, and wait until it is usable
    Clone {
        /// The volume that has the snapshot
        source: String,
        snapshot: String,
        /// The new volume
        name: String,
    },
    /// List all volumes
    List(Format),
    /// Delete a volume that is not attached, and all its data
    Delete {
        name: String,
        /// Delete its snapshots too. Otherwise a volume that has any is refused
        #[arg(long)]
        with_snapshots: bool,
    },
    /// Print the NBD URI; connecting to it attaches the volume
    Uri {
        name: String,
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
    /// Read all replicas from disk and compare them at one LSN, online
    Verify {
        name: String,
        #[command(flatten)]
        format: Format,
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
    #[command(flatten)]
    Attachment(super::attachment::AttachmentCommand),
    /// State what continuing from one replica would lose, and do so once that is confirmed
    Recover(super::recovery::RecoverCommand),
}

impl VolumeCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        match self {
            Self::Create { name, size } => {
                let spinner = create_spinner(format!("Creating {name}"));
                api.create_volume(&name, size.0).await?;
                drop(spinner);
                print_line(format_args!("Created {name} ({})", format_bytes(size.0)))
            }
            Self::Clone { source, snapshot, name } => {
                let spinner = create_spinner(format!("Cloning {name}"));
                let volume = api.clone_volume(&source, &snapshot, &name).await?;
                drop(spinner);
                print_line(format_args!(
                    "Created {name} ({}) from {source}@{snapshot}",
                    format_bytes(volume.size_bytes)
                ))
            }
            Self::List(format) => {
                format.print_value(&api.list_volumes().await?, |volumes| format_volume_table(volumes))
            }
            Self::Delete { name, with_snapshots } => {
                api.delete_volume(&name, with_snapshots).await?;
                print_line(format_args!("Deleted {name}"))
            }
            Self::Uri { name, arguments } => arguments.print_uri(client, &api.get_volume(&name).await?.name),
            Self::Show { name, format } => format.print_value(&api.get_volume(&name).await?, format_volume),
            Self::SetPrimary { name, server } => {
                let spinner = create_spinner(format!("Handing {name} over to {server}"));
                api.set_primary(&name, &server).await?;
                drop(spinner);
                print_line(format_args!("{server} is the primary of {name}"))
            }
            Self::Verify { name, format } => verify_volume(client, &name, format).await,
            Self::Import(command) => command.run_command(client).await,
            Self::Export(command) => command.run_command(client).await,
            Self::Resize { name, size } => {
                let spinner = create_spinner(format!("Resizing {name}"));
                api.resize_volume(&name, size.0).await?;
                drop(spinner);
                print_line(format_args!("Resized {name} to {}", format_bytes(size.0)))
            }
            Self::Limits(command) => command.run_command(client).await,
            Self::Attachment(command) => command.run_command(client).await,
            Self::Recover(command) => command.run_command(client).await,
        }
    }
}

/// Refuses a unit of one letter: `bytesize` reads `64G` as decimal, whereas QEMU and LVM read it as binary.
pub fn parse_volume_size(text: &str) -> Result<ByteSize> {
    let size = text.parse().map_err(|error| anyhow!("{error}"))?;
    let text = text.trim().to_uppercase();
    ensure!(!text.ends_with(['K', 'M', 'G', 'T', 'P']), "the unit is ambiguous: write {text}iB or {text}B");
    Ok(size)
}

/// Fails unless the replicas are identical.
pub async fn verify_volume(client: &Client, name: &str, format: Format) -> Result<()> {
    let bar = create_progress_bar(format!("Verifying {name}"));
    let mut status = client.api.start_verification(name).await?;
    let outcome = loop {
        if let Some(outcome) = status.outcome {
            break outcome;
        }
        set_progress(&bar, status.completed_bytes, status.total_bytes);
        tokio::time::sleep(VERIFY_POLL_INTERVAL).await;
        status = client.api.get_verification(status.verify_id).await?;
    };
    drop(bar);
    let failure = match &outcome {
        VerifyResult::Identical { servers, lsn, digest } => {
            if servers.len() < REPLICA_COUNT {
                eprintln!("warning: only {} of {REPLICA_COUNT} replicas are in sync and were compared", servers.len());
            }
            let servers = servers.join(", ");
            return format.print_value(&outcome, |_| format!("{servers} are identical at LSN {lsn}, digest {digest}"));
        }
        VerifyResult::Different { server, byte_range, lsn } => {
            format!("the replica on {server} is damaged or differs in byte_range={byte_range:?} at lsn={lsn}")
        }
        VerifyResult::Interrupted => "a replica failed or the in-sync set changed; run the command again".into(),
    };
    if format.json {
        format.print_value(&outcome, |_| String::new())?;
    }
    bail!("verification of volume {name:?} failed: {failure}")
}
