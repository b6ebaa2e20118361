//! `tervol backup restore`: one import for each volume. They are completed together.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tervol_api::client::ClientError;
use tervol_api::{AbortImportQuery, ApiError, FinishImportRequest, FinishedImport};
use tervol_backup::{Backup, DamagedObject, NbdTarget, RemovedBackup, Repository, UnreadableObject, VolumeBackup};
use tervol_protocol::{AttachmentGeneration, PoolName};

use super::protection::Protection;
use crate::admin::Client;
use crate::admin::image::import::is_refusal;
use crate::admin::image::lock::VolumeLock;
use crate::admin::image::progress::{print_summary, run_interruptibly, run_with_progress};
use crate::admin::image::transfer::RateArgument;
use crate::admin::image::wait_until_detached;
use crate::output::print_note;

#[derive(clap::Args)]
pub struct RestoreCommand {
    backup: String,
    /// One name for each volume of the backup, in its order, or VOLUME=NEW_VOLUME for some [default: the original names]
    #[arg(value_name = "NEW_VOLUME")]
    targets: Vec<String>,
    /// Do not write to the repository. A concurrent prune can then remove the backup
    #[arg(long)]
    no_protection: bool,
    #[command(flatten)]
    rate: RateArgument,
    /// The pool whose servers store the new volumes [default: that of an interrupted restore, or `default`]
    #[arg(long, value_name = "NAME")]
    pool: Option<PoolName>,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum TargetState {
    Absent,
    /// An earlier attempt has created the volume.
    Incomplete,
    Complete,
}

struct Target {
    source: VolumeBackup,
    name: String,
    /// The same in every attempt.
    import_token: u64,
    state: TargetState,
    /// `None` for `TargetState::Absent`.
    pool: Option<PoolName>,
}

impl RestoreCommand {
    pub async fn run_command(self, repository: Repository, client: &Client) -> Result<()> {
        let start_time = Instant::now();
        let socket_path = client.get_socket_path(self.gateway.as_deref())?;
        let name = self.backup.clone();
        let (backup, repository) =
            run_interruptibly(move || Ok((repository.get_complete_backup(&name)?, Arc::new(repository)))).await?;
        let backup = &backup;
        let targets = self.inspect_targets(&repository, backup, client).await?;
        let names = Vec::from_iter(targets.iter().map(|target| target.name.as_str())).join(", ");
        let are_complete = targets.iter().all(|target| target.state == TargetState::Complete);
        let mut result = create_targets(&targets, &self.choose_pool(&targets)?, client).await;
        let identity = client.api.get_volume_identity(&targets[0].name, None).await;
        let mut protection = match identity {
            Ok(identity) => Some(Protection::new(&repository, backup, &names, &identity.cluster_id, socket_path)),
            Err(error) => {
                result = result.and(Err(error.into()));
                None
            }
        };
        if are_complete {
            let conflict = ApiError::VolumeExists { name: targets[0].name.clone() };
            if let Some(protection) = protection
                && protection.end_protection().await
            {
                bail!("{conflict}: an earlier restore to {names} has ended");
            }
            bail!(conflict);
        }
        if let (Ok(()), Some(protection), false) = (&result, &mut protection, self.no_protection) {
            result = protection.start_protection().await;
        }
        if result.is_ok() {
            result = self.restore_targets(&repository, backup, &targets, client).await;
        }
        let has_timed_out =
            |error: &anyhow::Error| matches!(error.downcast_ref(), Some(ClientError::Api(ApiError::Timeout { .. })));
        if result.as_ref().is_err_and(has_timed_out) && are_volumes_complete(&targets, client).await {
            if let Some(protection) = protection {
                protection.end_protection().await;
            }
            return result.context(format!(
                "the restore to {names} is complete and needs no repetition, but the replicas have not confirmed that: \
                 see `tervol status`"
            ));
        }
        if let Err(error) = &result {
            if error.is::<UnreadableObject>() {
                return result.context(format!(
                    "the restore to {names} is incomplete. Repeat the command once the object is readable, or else delete \
                     those volumes and run `tervol backup prune --force {}`",
                    backup.name
                ));
            }
            if !error.is::<DamagedObject>() && !error.is::<CreationRefusal>() && !error.is::<RemovedBackup>() {
                return result
                    .context(format!("the restore to {names} is incomplete; repeat the command to resume it. If the gateway of an earlier \
                     attempt has failed, first run `tervol volume detach --force` for each volume"));
            }
            delete_targets(&targets, client).await;
        }
        if let Some(protection) = protection {
            protection.end_protection().await;
        }
        result.with_context(|| format!("cannot restore backup {:?}", backup.name))?;
        let size_bytes = targets.iter().map(|target| target.source.size_bytes).sum();
        let data_bytes = targets.iter().map(|target| target.source.data_bytes).sum();
        print_summary(format!("Restored {} as {names}", backup.name), size_bytes, data_bytes, start_time)
    }

    fn select_volumes<'a>(&'a self, backup: &'a Backup) -> Result<Vec<(&'a VolumeBackup, &'a str)>> {
        let describe_backup = || format!("backup {:?} has the volumes {:?}", backup.name, backup.list_volume_names());
        if self.targets.is_empty() {
            return Ok(backup.volumes.iter().zip(backup.list_volume_names()).collect());
        }
        if let Some(pairs) = self.targets.iter().map(|target| target.split_once('=')).collect::<Option<Vec<_>>>() {
            let find_volume =
                |name| backup.volumes.iter().find(|volume| volume.name == name).with_context(describe_backup);
            return pairs.into_iter().map(|(name, new_name)| Ok((find_volume(name)?, new_name))).collect();
        }
        ensure!(
            self.targets.len() == backup.volumes.len(),
            "{}: give one new name for each, or VOLUME=NEW_VOLUME",
            describe_backup()
        );
        Ok(backup.volumes.iter().zip(self.targets.iter().map(String::as_str)).collect())
    }

    /// Fails if an interrupted attempt has left a volume outside the requested pool.
    fn choose_pool(&self, targets: &[Target]) -> Result<PoolName> {
        let Some(pool) = &self.pool else {
            return Ok(targets.iter().find_map(|target| target.pool.clone()).unwrap_or_default());
        };
        for target in targets.iter().filter(|target| target.state == TargetState::Incomplete) {
            if let Some(other_pool) = target.pool.as_ref().filter(|other_pool| *other_pool != pool) {
                bail!(
                    "an interrupted restore has left volume {:?} in pool {other_pool:?}, not in {pool:?}: omit --pool to \
                     resume there, or delete the volume",
                    target.name
                );
            }
        }
        Ok(pool.clone())
    }

    /// Fails if a volume exists that no interrupted attempt of this restore has created, unless all exist and are complete.
    async fn inspect_targets(&self, repository: &Repository, backup: &Backup, client: &Client) -> Result<Vec<Target>> {
        let mut targets = Vec::new();
        let mut names = BTreeSet::new();
        for (source, name) in self.select_volumes(backup)? {
            ensure!(names.insert(name), "the new volume {name:?} is named twice");
            let import_token = repository.derive_restore_token(backup, &format!("{}={name}", source.name));
            let (state, pool) = match client.api.get_volume(name).await {
                Err(ClientError::Api(ApiError::UnknownVolume { .. })) => (TargetState::Absent, None),
                Err(error) => bail!(error),
                Ok(volume) if volume.is_incomplete => (TargetState::Incomplete, Some(volume.pool)),
                Ok(volume) => (TargetState::Complete, Some(volume.pool)),
            };
            targets.push(Target { source: source.clone(), name: name.into(), import_token, state, pool });
        }
        if targets.iter().all(|target| target.state == TargetState::Complete) {
            return Ok(targets);
        }
        let is_resumed = targets.iter().any(|target| target.state == TargetState::Incomplete);
        for Target { name, import_token, state, .. } in &targets {
            let conflict = ApiError::VolumeExists { name: name.clone() };
            // For a complete volume, this succeeds only as a repetition.
            let request = FinishImportRequest { attachment_generation: AttachmentGeneration(0), snapshot: None };
            let result = match state {
                TargetState::Absent => Ok(()),
                TargetState::Incomplete => client.api.get_volume_identity(name, Some(*import_token)).await.map(drop),
                TargetState::Complete if is_resumed => client.api.finish_import(name, *import_token, &request).await,
                TargetState::Complete => bail!(conflict),
            };
            ensure!(!matches!(result, Err(ClientError::Api(ApiError::ImportSuperseded { .. }))), conflict);
            result?;
        }
        Ok(targets)
    }

    async fn restore_targets(
        &self,
        repository: &Arc<Repository>,
        backup: &Backup,
        targets: &[Target],
        client: &Client,
    ) -> Result<()> {
        let mut locks = Vec::new();
        for target in targets.iter().filter(|target| target.state != TargetState::Complete) {
            locks.push((
                target,
                VolumeLock::acquire(client, &target.name, self.gateway.as_deref(), Some(target.import_token)).await?,
            ));
        }
        let mut verified_locks = Vec::new();
        for (target, lock) in locks {
            let (repository, source, uri) = (repository.clone(), target.source.clone(), lock.uri.clone());
            let (backup_id, is_resumed, rate_limit) =
                (backup.id, target.state == TargetState::Incomplete, self.rate.create_limit());
            run_with_progress(format!("Restoring {}", target.name), move |bar| {
                bar.set_length(source.data_bytes);
                repository.restore_volume(backup_id, &source, &NbdTarget::connect(&uri, is_resumed, &rate_limit)?, bar)
            })
            .await?;
            verified_locks.push((target, lock.verify().await?));
        }
        let imports = Vec::from_iter(verified_locks.iter().map(|(target, lock)| FinishedImport {
            volume: target.name.clone(),
            import_token: target.import_token,
            attachment_generation: lock.generation,
        }));
        finish_imports(imports, client).await?;
        drop(verified_locks);
        for target in targets {
            wait_until_detached(client, &target.name).await;
        }
        Ok(())
    }
}

async fn create_targets(targets: &[Target], pool: &PoolName, client: &Client) -> Result<()> {
    for Target { source, name, import_token, .. } in targets.iter().filter(|target| target.state == TargetState::Absent)
    {
        match client.api.create_incomplete_volume(name, source.size_bytes, pool, *import_token).await {
            Err(error) if is_refusal(&error) && !matches!(error, ClientError::Api(ApiError::VolumeExists { .. })) => {
                bail!(CreationRefusal(error))
            }
            result => drop(result?),
        }
    }
    Ok(())
}

/// Returns false if that is unknown.
async fn are_volumes_complete(targets: &[Target], client: &Client) -> bool {
    let volumes = futures::future::join_all(targets.iter().map(|target| client.api.get_volume(&target.name))).await;
    volumes.into_iter().all(|volume| volume.is_ok_and(|volume| !volume.is_incomplete))
}

/// Completes all volumes at once, or below cluster version 7 one after another.
async fn finish_imports(imports: Vec<FinishedImport>, client: &Client) -> Result<()> {
    if client.api.get_volume_identity(&imports[0].volume, None).await?.revision.is_some() {
        return Ok(client.api.finish_imports(&imports).await?);
    }
    for FinishedImport { volume, import_token, attachment_generation } in imports {
        client
            .api
            .finish_import(&volume, import_token, &FinishImportRequest { attachment_generation, snapshot: None })
            .await?;
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct CreationRefusal(ClientError);

/// The controllers delete only a volume that is incomplete and has the target's token.
async fn delete_targets(targets: &[Target], client: &Client) {
    for Target { name, import_token, .. } in targets {
        match client.api.abort_import(name, *import_token, AbortImportQuery { base_snapshot_id: None }).await {
            Ok(()) | Err(ClientError::Api(ApiError::UnknownVolume { .. })) => {}
            Err(error) => print_note(format_args!("warning: cannot delete volume {name:?}: {error}")),
        }
    }
}
