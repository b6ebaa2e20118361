//! `tervol retention`, and the commands that undo a deletion or a rollback.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use tervol_api::client::ClientError;
use tervol_api::{ApiError, RetainedStatus, RetentionSettings, format_seconds};

use super::Client;
use crate::output::{Format, format_bytes, format_table, print_line};

#[derive(clap::Subcommand)]
pub enum RetentionCommand {
    /// List the deleted volumes and the rollbacks that can be undone, oldest first
    List {
        /// Only those of volumes with this name
        #[arg(long)]
        volume: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Make deletions and rollbacks final, and free their space
    Purge {
        /// From `tervol retention list`
        #[arg(value_name = "ID", required_unless_present = "all", conflicts_with = "all")]
        retention_ids: Vec<u64>,
        /// Purge everything that is retained
        #[arg(long)]
        all: bool,
    },
    /// Show how long deletions and rollbacks can be undone, after changing that if a duration is given
    Period {
        /// Such as 7d. It applies to existing items too, and 0s retains nothing
        #[arg(value_parser = parse_period)]
        duration: Option<Duration>,
        #[command(flatten)]
        format: Format,
    },
}

impl RetentionCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        match self {
            Self::List { volume, format } => format
                .print_value(&api.list_retained_items(volume.as_deref()).await?, |items| {
                    format_table("ID\tVOLUME\tCONTENT\tSINCE\tPURGED IN\tSPACE", items.iter().map(format_item_row))
                }),
            Self::Purge { retention_ids, all } => {
                let mut items = api.list_retained_items(None).await?;
                let is_unknown = |id: &&u64| items.iter().all(|item| item.retention_id != **id);
                if let Some(&retention_id) = retention_ids.iter().find(is_unknown) {
                    return Err(ApiError::UnknownRetainedItem { retention_id }.into());
                }
                items.retain(|item| all || retention_ids.contains(&item.retention_id));
                for item in items {
                    api.purge_item(&item).await?;
                    print_line(format_args!("Purged {} ({})", item.volume, describe_content(&item)))?;
                }
                Ok(())
            }
            Self::Period { duration, format } => {
                if let Some(duration) = duration {
                    api.set_retention_settings(RetentionSettings { period_seconds: duration.as_secs() }).await?;
                }
                format.print_value(&api.get_retention_settings().await?, |settings| {
                    let period = humantime::format_duration(Duration::from_secs(settings.period_seconds));
                    format!("Retention period:\t{period}")
                })
            }
        }
    }
}

#[derive(clap::Args)]
pub struct RestoreCommand {
    /// The name that the volume had
    name: String,
    /// Which deletion of that name to undo, from `tervol retention list` [default: the latest]
    #[arg(long)]
    id: Option<u64>,
    /// Restore it under another name
    #[arg(long = "as", value_name = "NEW_NAME")]
    new_name: Option<String>,
}

impl RestoreCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self { name, id, new_name } = self;
        let items = client.api.list_retained_items(Some(&name)).await?;
        let is_match = |item: &&RetainedStatus| item.snapshot.is_none() && id.is_none_or(|id| id == item.retention_id);
        let item = items.iter().rfind(is_match).with_context(|| {
            let id_suffix = id.map(|id| format!(" with id={id}")).unwrap_or_default();
            format!("no deleted volume {name:?}{id_suffix} is retained: see `tervol retention list`")
        })?;
        let volume = client.api.restore_volume(item, new_name.as_ref().unwrap_or(&name)).await;
        let volume = volume.with_context(|| format!("cannot restore {name:?} (--as gives it another name)"))?;
        print_line(format_args!("Restored {} ({})", volume.name, format_bytes(volume.size_bytes)))
    }
}

/// This is a rollback too, so a second call undoes the first.
pub async fn undo_rollback(client: &Client, volume: &str) -> Result<()> {
    let volume_id = client.api.get_volume(volume).await?.volume_id;
    let items = client.api.list_retained_items(Some(volume)).await?;
    let (snapshot, is_last_rollback) = (items.into_iter().rev().filter(|item| item.volume_id == volume_id))
        .find_map(|item| Some((item.snapshot?, item.is_last_rollback)))
        .with_context(|| format!("no rollback of volume {volume:?} is retained"))?;
    anyhow::ensure!(
        is_last_rollback,
        "{snapshot}, the newest retained content of volume {volume:?}, is not known to precede the last rollback \
         directly: to restore it, run `tervol snapshot rollback {volume} {snapshot}`"
    );
    match client.api.roll_back_volume(volume, &snapshot, false).await {
        Err(ClientError::Api(ApiError::RollbackNotReversible { reason })) => anyhow::bail!(
            "the current content cannot be retained: {reason}. To discard it, run \
             `tervol snapshot rollback {volume} {snapshot} --purge`"
        ),
        result => result?,
    }
    print_line(format_args!("Undid the last rollback of {volume}"))
}

/// Rounding a fraction of a second down would disable retention.
fn parse_period(text: &str) -> Result<Duration> {
    let duration = crate::duration::parse_duration(text)?;
    anyhow::ensure!(duration.subsec_nanos() == 0, "expected a whole number of seconds");
    Ok(duration)
}

fn describe_content(item: &RetainedStatus) -> &str {
    item.snapshot.as_deref().unwrap_or("deleted volume")
}

fn format_item_row(item: &RetainedStatus) -> String {
    format!(
        "{}\t{}\t{}\t{}\t{}\t{}",
        item.retention_id,
        item.volume,
        describe_content(item),
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(item.unix_milliseconds)),
        item.remaining_seconds.map_or("never".into(), format_seconds),
        format_bytes(item.retained_bytes)
    )
}
