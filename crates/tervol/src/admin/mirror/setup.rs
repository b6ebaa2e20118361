//! `tervol mirror add` and `remove`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tervol_api::client::ClientError;
use tervol_api::{
    AbortImportQuery, ApiError, EXACT_INTEGER_LIMIT, MirrorRequest, MirrorRole, MirrorSettings, MirrorStatus,
    MirrorStep, VolumeStatus,
};
use tervol_protocol::VolumeId;

use super::pair::{Side, read_cluster_id};
use super::round::delete_round_snapshots;
use super::{AddArguments, MirrorArguments};
use crate::admin::Client;
use crate::admin::image::import::is_refusal;
use crate::output::print_note;

/// `peer` is the other cluster, as the record's cluster is to reach it.
pub fn build_settings(peer: &Client, interval: Duration) -> Result<MirrorSettings> {
    ensure!(
        interval.subsec_nanos() == 0 && !interval.is_zero(),
        "interval={interval:?} is not a positive number of seconds"
    );
    let peer_config = peer.config_path.to_str().with_context(|| format!("{:?} is not UTF-8", peer.config_path))?;
    Ok(MirrorSettings { peer_config: peer_config.into(), interval_seconds: interval.as_secs() })
}

fn list_volume_ids(mirror: &MirrorStatus) -> Vec<VolumeId> {
    mirror.volumes.iter().map(|volume| volume.volume_id).collect()
}

/// Creates what is missing of the source's record, the standby volumes and the standby's record, in that order.
pub async fn add_mirror(target: &Client, arguments: AddArguments) -> Result<()> {
    let AddArguments { name, volumes: names, from, interval, placement, format } = arguments;
    let source = &Client::load_other_cluster(&from)?;
    let (settings, source_settings) = (build_settings(source, interval)?, build_settings(target, interval)?);
    // Both records list the volumes in this order.
    let sorted_names = BTreeSet::from_iter(&names);
    ensure!(sorted_names.len() == names.len(), "volumes={names:?} has a duplicate");
    let (target_id, standby) = tokio::try_join!(read_cluster_id(target), target.api.find_mirror(&name))?;
    let read_source = async {
        let volumes = try_join_all(sorted_names.iter().map(|name| source.api.get_volume(name)));
        tokio::try_join!(read_cluster_id(source), source.api.find_mirror(&name), volumes)
    };
    let (source_id, record, volumes) =
        read_source.await.with_context(|| format!("in the source {}", from.display()))?;
    ensure!(source_id != target_id, "--from names this cluster: run the command against the cluster of the standby");
    let volume_ids = Vec::from_iter(volumes.iter().map(|volume| volume.volume_id));
    if let Some(record) = &record {
        ensure!(
            record.role == MirrorRole::Source
                && !record.is_split
                && (&record.peer_cluster_id, list_volume_ids(record)) == (&target_id, volume_ids.clone())
                && standby.as_ref().is_none_or(|standby| {
                    (standby.mirror_id, standby.generation) == (record.mirror_id, record.generation)
                }),
            "the source already has another mirror {name:?}, with role={}: see its `tervol mirror status`",
            record.role
        );
    }
    if let Some(standby) = &standby {
        Side { client: target, mirror: standby.clone() }.check_write_access().await?;
        // A round would overwrite the copies with the content of later volumes of their names.
        let has_same_source = standby.round.as_ref().is_none_or(|round| {
            round.peer_snapshots.iter().map(|snapshot| snapshot.volume_id).eq(volume_ids.iter().copied())
        });
        ensure!(
            (standby.role, &standby.peer_cluster_id) == (MirrorRole::Standby, &source_id)
                && standby.volumes.iter().map(|volume| volume.name.as_ref()).eq(sorted_names.iter().copied().map(Some))
                && has_same_source,
            "this cluster already has another mirror {name:?}, with role={}: see `tervol mirror status`",
            standby.role
        );
    }
    if standby.is_some() && !placement.pool.is_default() {
        for volume in &names {
            let pool = target.api.get_volume(volume).await?.pool;
            ensure!(
                pool == placement.pool,
                "volume {volume:?} is in pool={pool}: move it with `tervol volume set-pool`"
            );
        }
    }
    let (mirror_id, generation) = match record.as_ref().or(standby.as_ref()) {
        Some(mirror) => (mirror.mirror_id, mirror.generation),
        None => (rand::random_range(0..EXACT_INTEGER_LIMIT), 0),
    };
    let build_request = |step| MirrorRequest { mirror_id, generation, revision: 0, step };
    if record.is_none() {
        let step = MirrorStep::Create {
            volume_ids,
            import_token: None,
            peer_cluster_id: target_id,
            settings: source_settings,
        };
        source.api.send_mirror_request(&name, &build_request(step)).await.context("in the source")?;
    } else if let Some(record) = record.as_ref().filter(|record| record.settings.interval_seconds != interval.as_secs())
    {
        let settings = MirrorSettings { interval_seconds: interval.as_secs(), ..record.settings.clone() };
        source.api.change_mirror(record, MirrorStep::Configure(settings)).await.context("in the source")?;
    }
    match &standby {
        Some(standby) if standby.settings == settings => {}
        Some(standby) => target.api.change_mirror(standby, MirrorStep::Configure(settings)).await?,
        None => {
            let create_standby = async {
                let mut volume_ids = Vec::new();
                for volume in &volumes {
                    volume_ids.push(create_standby_volume(target, volume, &placement.pool, mirror_id).await?);
                }
                let step = MirrorStep::Create {
                    volume_ids,
                    import_token: Some(mirror_id),
                    peer_cluster_id: source_id,
                    settings,
                };
                target.api.send_mirror_request(&name, &build_request(step)).await
            };
            if let Err(error) = create_standby.await {
                if record.is_some() || !is_refusal(&error) {
                    return Err(error).context("repeat the command, or run `tervol mirror remove` against the source");
                }
                undo_addition(source, target, &name, &names, mirror_id).await.unwrap_or_else(|error| {
                    print_note(format_args!("warning: run `tervol mirror remove {name}` against the source: {error:#}"))
                });
                bail!(error);
            }
        }
    }
    format.print_value(&target.api.get_mirror(&name).await?, |_| {
        format!("Added mirror {name}. `tervol mirror run {name}` copies {}", names.join(", "))
    })
}

/// Reuses the volume that an earlier attempt has created with `import_token`.
async fn create_standby_volume(
    target: &Client,
    source: &VolumeStatus,
    pool: &tervol_protocol::PoolName,
    import_token: u64,
) -> Result<VolumeId, ClientError> {
    let name = &source.name;
    let volume_id = match target.api.create_incomplete_volume(name, source.size_bytes, pool, import_token).await {
        Err(error @ ClientError::Api(ApiError::VolumeExists { .. })) => {
            match target.api.get_volume_identity(name, Some(import_token)).await {
                Err(ClientError::Api(ApiError::ImportSuperseded { .. })) => return Err(error),
                result => result?.volume_id,
            }
        }
        result => result?.volume_id,
    };
    if !source.labels.is_empty() {
        let changes = source.labels.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
        target.api.set_labels(name, &changes.collect()).await?;
    }
    Ok(volume_id)
}

async fn undo_addition(source: &Client, target: &Client, name: &str, volumes: &[String], mirror_id: u64) -> Result<()> {
    // A concurrent repetition of the command may have succeeded.
    if target.api.find_mirror(name).await?.is_some_and(|mirror| mirror.mirror_id == mirror_id) {
        return Ok(());
    }
    for volume in volumes {
        // The controllers delete only a volume that is incomplete and has this token.
        _ = target.api.abort_import(volume, mirror_id, AbortImportQuery { base_snapshot_id: None }).await;
    }
    match source.api.find_mirror(name).await?.filter(|mirror| mirror.mirror_id == mirror_id) {
        Some(mirror) => Ok(source.api.change_mirror(&mirror, MirrorStep::Remove).await?),
        None => Ok(()),
    }
}

/// Removes this cluster's record last, so that a repetition finds the other cluster.
pub async fn remove_mirror(client: &Client, arguments: &MirrorArguments, is_forced: bool) -> Result<()> {
    let mut local = Side::read(client, &arguments.name).await?;
    local.check_write_access().await?;
    let peer = (!is_forced).then(|| arguments.load_peer(&local.mirror)).transpose()?;
    let mut sides = Vec::new();
    if let Some(peer) = &peer
        && local.find_peer(peer).await.context("pass --force to remove only this cluster's record")?.is_some()
    {
        let other = local.read_peer(peer).await?;
        let needs_operator = |side: &Side| side.mirror.is_split || side.mirror.role == MirrorRole::Demoting;
        ensure!(
            !needs_operator(&local) && !needs_operator(&other),
            "mirror {:?} is split, or its promotion is unfinished: see `tervol mirror status`, or pass --force in each cluster",
            arguments.name
        );
        sides.push((other, "the other cluster"));
    }
    sides.push((local, "this cluster"));
    for (side, _) in &mut sides {
        remove_record(side).await?;
    }
    // No round can start any more.
    let mut lines = Vec::new();
    for (side, cluster) in &sides {
        lines.extend(release_volumes(side, cluster).await);
    }
    arguments.format.print_value(&serde_json::json!({ "name": arguments.name, "notes": lines }), |_| {
        [format!("Removed mirror {}", arguments.name)].into_iter().chain(lines.clone()).collect::<Vec<_>>().join("\n")
    })
}

/// Only rounds may overtake the removal, because the command has checked the roles.
async fn remove_record(side: &mut Side<'_>) -> Result<()> {
    let describe_role = |mirror: &MirrorStatus| (mirror.role, mirror.generation, mirror.is_split);
    let first_role = describe_role(&side.mirror);
    while let Err(error) = side.send_step(MirrorStep::Remove).await {
        if !super::pair::is_superseded(&error)
            || side.refresh_record().await.map(|()| describe_role(&side.mirror))? != first_role
        {
            return Err(error);
        }
    }
    Ok(())
}

/// Deletes the snapshots of rounds. Returns a note if the volumes keep refusing writers, and then keeps their last round.
async fn release_volumes(side: &Side<'_>, cluster: &str) -> Option<String> {
    let is_complete = side.mirror.role.accepts_writers() || side.mirror.role == MirrorRole::Demoting;
    let kept_name = side.mirror.round.as_ref().filter(|_| !is_complete).map(|round| round.snapshot_name.as_str());
    delete_round_snapshots(side, |_| u64::MAX, kept_name).await;
    let names = Vec::from_iter(side.mirror.volumes.iter().filter_map(|volume| volume.name.clone())).join(", ");
    let alternative = kept_name.map(|name| format!(", or run `tervol snapshot rollback-group {name}` to use them"));
    (!is_complete)
        .then(|| format!("In {cluster}, {names} refuse writers: delete them{}", alternative.unwrap_or_default()))
}
