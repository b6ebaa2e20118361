//! The commands of `tervol snapshot` that work on groups.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use tervol_api::SnapshotGroupStatus;

use super::format_creation_time;
use crate::admin::Client;
use crate::output::{Format, create_spinner, format_table, print_line};

#[derive(clap::Subcommand)]
pub enum GroupCommand {
    /// Take one crash-consistent cut of up to 16 volumes; each gets a snapshot called NAME
    #[command(name = "create-group")]
    Create {
        name: String,
        #[arg(required = true, value_name = "VOLUME")]
        volumes: Vec<String>,
        #[command(flatten)]
        format: Format,
    },
    /// List the snapshot groups of the cluster or of one volume, oldest first
    #[command(name = "list-groups")]
    List {
        volume: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Create a writable volume from each snapshot of a group
    #[command(name = "clone-group")]
    Clone {
        #[command(flatten)]
        group: GroupArguments,
        /// Precedes the source's name in the name of each clone
        #[arg(long, value_name = "TEXT", required_unless_present = "suffix")]
        prefix: Option<String>,
        /// Follows the source's name in the name of each clone
        #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
        suffix: Option<String>,
    },
    /// Roll back all volumes of a group; refused for all while one is attached or protected
    #[command(name = "rollback-group")]
    Rollback {
        #[command(flatten)]
        group: GroupArguments,
        /// Discard the current content at once, so that the rollback cannot be undone
        #[arg(long)]
        purge: bool,
    },
    /// Delete all snapshots of a group
    #[command(name = "delete-group")]
    Delete(GroupArguments),
}

#[derive(clap::Args)]
pub struct GroupArguments {
    name: String,
    /// Any volume of the group; required if several groups have that name
    volume: Option<String>,
}

impl GroupArguments {
    async fn get_group(&self, client: &Client) -> Result<SnapshotGroupStatus> {
        let name = &self.name;
        let mut groups = client.api.list_snapshot_groups(self.volume.as_deref()).await?;
        groups.retain(|group| group.name == *name);
        match (groups.len(), &self.volume) {
            (1, _) => Ok(groups.remove(0)),
            (0, Some(volume)) => bail!("volume {volume:?} is in no snapshot group {name:?}"),
            (0, None) => bail!("snapshot group {name:?} does not exist: see `tervol snapshot list-groups`"),
            (group_count, _) => bail!("{group_count} snapshot groups are called {name:?}: add a volume of one of them"),
        }
    }
}

impl GroupCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        match self {
            Self::Create { name, volumes, format } => {
                let spinner = create_spinner(format!("Creating the snapshot group {name}"));
                let group = api.create_snapshot_group(&name, &volumes).await?;
                drop(spinner);
                format.print_value(&group, |group| {
                    format!("Created the snapshot group {name} of {}", join_volumes(group))
                })
            }
            Self::List { volume, format } => format
                .print_value(&api.list_snapshot_groups(volume.as_deref()).await?, |groups| {
                    format_table("NAME\tCREATED\tVOLUMES", groups.iter().map(format_group_row))
                }),
            Self::Clone { group, prefix, suffix } => {
                let group = group.get_group(client).await?;
                let (prefix, suffix) = (prefix.unwrap_or_default(), suffix.unwrap_or_default());
                let volumes = group.members.iter().map(|member| &member.volume);
                let names: BTreeMap<_, _> =
                    volumes.map(|volume| (volume.clone(), format!("{prefix}{volume}{suffix}"))).collect();
                let clones = Vec::from_iter(names.values().cloned()).join(", ");
                let spinner = create_spinner(format!("Creating {clones}"));
                api.clone_snapshot_group(group.group_id, names).await?;
                drop(spinner);
                print_line(format_args!("Created {clones} from the snapshot group {}", group.name))
            }
            Self::Rollback { group, purge } => {
                let group = group.get_group(client).await?;
                let spinner = create_spinner(format!("Rolling {} back to {}", join_volumes(&group), group.name));
                api.roll_back_snapshot_group(group.group_id, purge).await?;
                drop(spinner);
                print_line(format_args!("Rolled {} back to {}", join_volumes(&group), group.name))
            }
            Self::Delete(group) => {
                let group = group.get_group(client).await?;
                let spinner = create_spinner(format!("Deleting the snapshot group {}", group.name));
                api.delete_snapshot_group(group.group_id).await?;
                drop(spinner);
                print_line(format_args!("Deleted the snapshot group {} of {}", group.name, join_volumes(&group)))
            }
        }
    }
}

fn join_volumes(group: &SnapshotGroupStatus) -> String {
    Vec::from_iter(group.members.iter().map(|member| member.volume.as_str())).join(", ")
}

fn format_group_row(group: &SnapshotGroupStatus) -> String {
    let note = if group.is_complete { "" } else { " (incomplete)" };
    format!("{}\t{}\t{}{note}", group.name, format_creation_time(group.unix_milliseconds), join_volumes(group))
}
