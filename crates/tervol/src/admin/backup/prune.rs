//! `tervol backup prune`

use std::num::NonZeroUsize;

use anyhow::{Context, Result};
use tervol_backup::{PruneRequest, PruneSummary, Repository, RetentionPolicy};

use crate::admin::Client;
use crate::admin::image::progress::run_with_progress;
use crate::output::{Format, format_bytes};

#[derive(clap::Args)]
pub struct PruneCommand {
    /// Backups to remove. The --keep options then apply to the others
    #[arg(value_name = "BACKUP")]
    names: Vec<String>,
    /// Keep the latest N backups of each volume or group
    #[arg(long, value_name = "N")]
    keep_last: Option<NonZeroUsize>,
    /// Keep the latest backup of each of the last N days (UTC) that have one
    #[arg(long, value_name = "N")]
    keep_daily: Option<NonZeroUsize>,
    /// Likewise for weeks
    #[arg(long, value_name = "N")]
    keep_weekly: Option<NonZeroUsize>,
    /// Likewise for months
    #[arg(long, value_name = "N")]
    keep_monthly: Option<NonZeroUsize>,
    /// Apply the --keep options only to the backups of exactly these volumes
    #[arg(long, value_name = "VOLUME", num_args = 1..)]
    volumes: Vec<String>,
    /// Apply the --keep options only to this cluster's backups: an ID of `backup list`, or `local` for the configured cluster
    #[arg(long, value_name = "ID")]
    cluster: Option<String>,
    /// Remove a named backup even if it is incomplete or is being restored
    #[arg(long, requires = "names")]
    force: bool,
    /// Print what would be removed
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

impl PruneCommand {
    async fn resolve_cluster_id(&self, load_client: impl FnOnce() -> Result<Client>) -> Result<Option<u64>> {
        let text = match self.cluster.as_deref() {
            None => return Ok(None),
            Some("local") => {
                let volume = self.volumes.first().context("--cluster local needs --volumes")?;
                load_client()?.api.get_volume_identity(volume, None).await?.cluster_id
            }
            Some(text) => text.to_owned(),
        };
        text.parse()
            .map(Some)
            .with_context(|| format!("cluster={text:?} is neither `local` nor an ID of `backup list`"))
    }

    pub async fn run_command(self, repository: Repository, load_client: impl FnOnce() -> Result<Client>) -> Result<()> {
        let [last_count, daily_count, weekly_count, monthly_count] =
            [self.keep_last, self.keep_daily, self.keep_weekly, self.keep_monthly]
                .map(|count| count.map_or(0, usize::from));
        let request = PruneRequest {
            policy: RetentionPolicy { last_count, daily_count, weekly_count, monthly_count },
            cluster_id: self.resolve_cluster_id(load_client).await?,
            volume_names: self.volumes,
            backup_names: self.names,
            is_forced: self.force,
            is_dry_run: self.dry_run,
        };
        let PruneSummary { removed_names, restoring_names, remaining_count, deleted_bytes, damage } =
            run_with_progress("Pruning".into(), move |bar| repository.prune_backups(&request, bar)).await?;
        let value = serde_json::json!({
            "removed": removed_names,
            "kept_for_restore": restoring_names,
            "remaining_count": remaining_count,
            "deleted_bytes": deleted_bytes,
        });
        self.format.print_value(&value, |_| {
            let verb = if self.dry_run { "Would remove" } else { "Removed" };
            let removed = removed_names.iter().map(|name| format!("{verb} {name}\n"));
            let kept =
                restoring_names.iter().map(|name| format!("Kept {name}, because a restore of it has not ended. If none will be resumed: tervol backup prune --force {name}\n"));
            let total = format!("Remaining backups: {remaining_count}. Deleted {}", format_bytes(deleted_bytes));
            removed.chain(kept).chain([total]).collect()
        })?;
        damage
            .map_or(Ok(()), Err)
            .context("some unneeded data may remain: run `tervol backup verify`, and prune the damaged backups")
    }
}
