//! `tervol backup`

mod format;
mod listing;
mod metrics;
mod protection;
mod prune;
mod restore;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tervol_backup::{Backup, BackupJob, Key, PackCheck, Repository};

use self::listing::{BackupStatus, ListCommand};
use super::Client;
use super::image::progress::{run_interruptibly, run_with_progress};
use super::image::transfer::RateArgument;
use crate::output::{Format, format_bytes, format_table};

#[derive(clap::Args)]
pub struct BackupCommand {
    /// Required: a directory or s3://BUCKET[/PREFIX]. The AWS_* variables give S3's credentials, region and endpoint
    #[arg(long, global = true, env = "TERVOL_BACKUP_REPOSITORY", value_name = "PATH_OR_URL")]
    repository: Option<String>,
    /// Required: the repository's key. No backup can be restored without it
    #[arg(long, global = true, env = "TERVOL_BACKUP_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Read every catalog to find a backup that the index of names has lost [default: with up to 100 volumes]
    #[arg(long, global = true)]
    scan_catalogs: bool,
    #[command(subcommand)]
    action: BackupAction,
}

#[derive(clap::Subcommand)]
enum BackupAction {
    /// Create a repository, and the key file if it is missing
    Init(format::InitCommand),
    /// Back up 1 to 16 volumes at one instant, or resume an interrupted backup
    Create(CreateCommand),
    /// List the backups, oldest first
    List(ListCommand),
    /// Download and authenticate all data of backups
    Verify {
        /// [default: all complete backups]
        #[arg(value_name = "BACKUP")]
        names: Vec<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Create volumes from a backup, or resume an interrupted restore
    Restore(restore::RestoreCommand),
    /// Remove backups, and delete the data that no remaining one needs
    Prune(prune::PruneCommand),
    /// Give each volume its own catalog (format 2). Releases before 0.4.0 cannot read the repository afterwards
    Migrate(format::MigrateCommand),
}

#[derive(clap::Args)]
struct CreateCommand {
    #[arg(required = true, value_name = "VOLUME")]
    volumes: Vec<String>,
    /// [default: the first volume and the time]
    #[arg(long, value_name = "BACKUP")]
    name: Option<String>,
    /// Store all data again, instead of the changes since the last backup
    #[arg(long)]
    full: bool,
    /// Only check that the data shared with earlier backups exists, without downloading it. Its damage is then inherited
    #[arg(long)]
    no_verify_base: bool,
    #[command(flatten)]
    rate: RateArgument,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    #[command(flatten)]
    format: Format,
}

impl BackupCommand {
    /// Only `create`, `restore`, `migrate`, `list --metrics-file --volumes` and `prune --cluster local` need a cluster.
    pub async fn run_command(self, load_client: impl FnOnce() -> Result<Client>) -> Result<()> {
        let get_paths = || {
            let location = self.repository.clone().filter(|location| !location.is_empty());
            let location = location.context("--repository or TERVOL_BACKUP_REPOSITORY is required")?;
            anyhow::Ok((location, self.key_file.clone().context("--key-file or TERVOL_BACKUP_KEY_FILE is required")?))
        };
        let repository = async {
            let (location, key_path) = get_paths()?;
            let repository = open_repository(location, key_path).await?;
            anyhow::Ok(if self.scan_catalogs { repository.enable_catalog_scan() } else { repository })
        };
        match self.action {
            BackupAction::Init(command) => {
                let (location, key_path) = get_paths()?;
                command.run_command(location, key_path, load_client).await
            }
            BackupAction::Create(command) => command.run_command(repository.await?, &load_client()?).await,
            BackupAction::List(command) => command.run_command(repository.await, load_client).await,
            BackupAction::Verify { names, format } => verify_backups(repository.await?, names, format).await,
            BackupAction::Restore(command) => command.run_command(repository.await?, &load_client()?).await,
            BackupAction::Migrate(command) => command.run_command(repository.await?, load_client).await,
            BackupAction::Prune(command) => command.run_command(repository.await?, load_client).await,
        }
    }
}

async fn open_repository(location: String, key_path: PathBuf) -> Result<Repository> {
    run_interruptibly(move || {
        Repository::open(&location, Key::load(&key_path)?).with_context(|| format!("cannot open repository={location}"))
    })
    .await
}

impl CreateCommand {
    async fn run_command(self, repository: Repository, client: &Client) -> Result<()> {
        let start_time = Instant::now();
        let (api, socket_path) = (client.api.clone(), client.get_socket_path(self.gateway.as_deref())?.to_owned());
        let volume_names = self.volumes.join(", ");
        let format = self.format;
        let (backup, uploaded_bytes) = run_with_progress(format!("Backing up {volume_names}"), move |bar| {
            let job = BackupJob {
                repository: &repository,
                api: &api,
                socket_path: &socket_path,
                volume_names: &self.volumes,
                name: self.name.as_deref(),
                is_full: self.full,
                check: if self.no_verify_base { PackCheck::Existence } else { PackCheck::Content },
                rate_limit: &self.rate.create_limit(),
                bar,
            };
            Ok((job.create_backup()?, repository.take_uploaded_bytes()))
        })
        .await?;
        let status = BackupStatus::from(&backup);
        format.print_value(&serde_json::json!({ "backup": status, "uploaded_bytes": uploaded_bytes }), |_| {
            let [data, uploaded] = [status.data_bytes, uploaded_bytes].map(format_bytes);
            let seconds = start_time.elapsed().as_secs_f64();
            format!(
                "Created backup {} of {volume_names}: {data} of data, {uploaded} uploaded in {seconds:.1} s",
                backup.name
            )
        })
    }
}

async fn verify_backups(repository: Repository, names: Vec<String>, format: Format) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Verdict {
        name: String,
        /// The first of `damaged_objects`.
        damage: Option<String>,
        /// One message for each damaged or unreadable object.
        damaged_objects: Vec<String>,
    }
    let (verdicts, catalog_damage) = run_with_progress("Verifying".into(), move |bar| {
        let named_backups =
            names.iter().map(|name| repository.get_complete_backup(name)).collect::<Result<Vec<_>>>()?;
        let load_catalogs = || match names.is_empty() {
            true => repository.load_all_catalogs(),
            false => repository.load_volume_catalogs(&[], None, named_backups.iter().flat_map(Backup::list_keys)),
        };
        let catalogs = load_catalogs()?;
        let mut backups = catalogs.list_backups();
        backups.retain(|backup| {
            backup.is_complete && (names.is_empty() || named_backups.iter().any(|named| named.id == backup.id))
        });
        let mut damage = repository.verify_backups(&backups, bar)?.damage;
        let remaining = load_catalogs()?;
        let remaining_ids = BTreeSet::from_iter(remaining.iter_backups().map(|backup| backup.id));
        backups.retain(|backup| remaining_ids.contains(&backup.id));
        let catalog_damage = catalogs.damage.or(remaining.damage);
        for backup in named_backups.iter().filter(|_| catalog_damage.is_none()) {
            ensure!(remaining_ids.contains(&backup.id), "backup {:?} was pruned during its verification", backup.name);
        }
        let build_verdict = |backup: Backup| {
            let damaged_objects = Vec::from_iter(damage.remove(&backup.id).unwrap_or_default());
            Verdict { name: backup.name, damage: damaged_objects.first().cloned(), damaged_objects }
        };
        Ok((Vec::from_iter(backups.into_iter().map(build_verdict)), catalog_damage))
    })
    .await?;
    let format_rows = |Verdict { name, damaged_objects, .. }: &Verdict| match &damaged_objects[..] {
        [] => vec![format!("{name}\tintact")],
        messages => messages.iter().map(|message| format!("{name}\t{message}")).collect(),
    };
    format.print_value(&verdicts, |verdicts| format_table("BACKUP\tRESULT", verdicts.iter().flat_map(format_rows)))?;
    catalog_damage.map_or(Ok(()), Err).context("the backups of some volumes are not verified")?;
    let mut damages = verdicts.iter().filter_map(|verdict| verdict.damage.as_ref()).peekable();
    let Some(first_damage) = damages.peek().copied() else { return Ok(()) };
    anyhow::bail!(
        "{} of {} backups cannot be restored, the first because {first_damage}. The next `tervol backup create` \
         without --no-verify-base stores that data again",
        damages.count(),
        verdicts.len()
    )
}
