//! `tervol snapshot`

pub(super) mod export;
mod group;
mod import;
pub mod name;
mod stream;

use anyhow::Result;
use tervol_api::{ApiError, SnapshotStatus};
use tervol_protocol::format_snapshot_name;

use self::name::SnapshotArguments;
use super::Client;
use crate::output::{Format, create_spinner, format_bytes, format_table, print_line};

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Freeze a volume's content, crash-consistently and without copying data
    Create {
        #[command(flatten)]
        names: SnapshotArguments,
        #[command(flatten)]
        format: Format,
    },
    /// List a volume's snapshots, oldest first
    List {
        volume: String,
        #[command(flatten)]
        format: Format,
    },
    /// Delete a snapshot; its clones are not affected, and its space is freed in the background
    Delete(SnapshotArguments),
    /// Replace the content of a volume that is not attached with a snapshot's; all snapshots remain
    Rollback {
        #[command(flatten)]
        names: SnapshotArguments,
        /// Discard the current content at once, so that the rollback cannot be undone
        #[arg(long)]
        purge: bool,
    },
    /// Give a volume the content that it had before its last rollback
    UndoRollback { volume: String },
    /// Write a snapshot, or its changes since another, as a checksummed stream
    Export(export::ExportCommand),
    /// Recreate a snapshot from a stream; a damaged or mismatched stream changes nothing
    Import(import::ImportCommand),
    /// Print the URI of a snapshot's read-only NBD export, which does not attach the volume
    Uri {
        #[command(flatten)]
        names: SnapshotArguments,
        #[command(flatten)]
        arguments: super::uri::UriArguments,
    },
    #[command(flatten)]
    Group(group::GroupCommand),
}

impl SnapshotCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        match self {
            Self::Create { names, format } => {
                let (volume, snapshot) = names.resolve_names()?;
                let name = format_snapshot_name(&volume, &snapshot);
                let spinner = create_spinner(format!("Creating {name}"));
                let status = api.create_snapshot(&volume, &snapshot).await?;
                drop(spinner);
                format.print_value(&status, |status| format!("Created {name} at LSN {}", status.lsn))
            }
            Self::List { volume, format } => {
                format.print_value(&api.list_snapshots(&volume).await?, |snapshots| format_snapshot_table(snapshots))
            }
            Self::Delete(names) => {
                let (volume, snapshot) = names.resolve_names()?;
                let name = format_snapshot_name(&volume, &snapshot);
                let spinner = create_spinner(format!("Deleting {name}"));
                api.delete_snapshot(&volume, &snapshot).await?;
                drop(spinner);
                print_line(format_args!("Deleted {name}"))
            }
            Self::Rollback { names, purge } => {
                let (volume, snapshot) = names.resolve_names()?;
                let spinner = create_spinner(format!("Rolling {volume} back to {snapshot}"));
                api.roll_back_volume(&volume, &snapshot, purge).await?;
                drop(spinner);
                print_line(format_args!("Rolled {volume} back to {snapshot}"))
            }
            Self::UndoRollback { volume } => super::retention::undo_rollback(client, &volume).await,
            Self::Group(command) => command.run_command(client).await,
            Self::Export(command) => command.run_command(client).await,
            Self::Import(command) => command.run_command(client).await,
            Self::Uri { names, arguments } => {
                let (volume, snapshot) = names.resolve_names()?;
                arguments.print_snapshot_uri(client, &volume, &snapshot).await
            }
        }
    }
}

pub async fn get_snapshot(client: &Client, volume: &str, name: &str) -> Result<SnapshotStatus> {
    let snapshot = client.api.list_snapshots(volume).await?.into_iter().find(|status| status.name == name);
    Ok(snapshot.ok_or_else(|| ApiError::UnknownSnapshot { volume: volume.to_owned(), name: name.to_owned() })?)
}

fn format_creation_time(unix_milliseconds: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + std::time::Duration::from_millis(unix_milliseconds))
}

fn format_snapshot_table(snapshots: &[SnapshotStatus]) -> String {
    let format_row = |SnapshotStatus { name, lsn, size_bytes, unix_milliseconds, used_bytes, .. }: &SnapshotStatus| {
        format!(
            "{name}\t{}\t{}\t{lsn}\t{}",
            format_creation_time(*unix_milliseconds),
            format_bytes(*size_bytes),
            format_bytes(*used_bytes)
        )
    };
    format_table("NAME\tCREATED\tSIZE\tLSN\tUSED", snapshots.iter().map(format_row))
}
