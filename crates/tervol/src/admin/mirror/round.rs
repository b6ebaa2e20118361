//! One round: a snapshot group at the source, its changes since the last round, and the same group at the standby.
//!
//! Only `CommitRound` gives a round any effect on a promotion, and the controllers refuse it once another command has
//! intervened. So a round may fail, hang or be killed at any step.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use tervol_api::client::ClientError;
use tervol_api::{
    ApiError, EXACT_INTEGER_LIMIT, MAX_MIRROR_TEXT_BYTES, MirrorRole, MirrorRound, MirrorStep, RoundSnapshot,
    format_lost_round_name, format_round_prefix,
};
use tervol_backup::workers::run_workers;
use tervol_protocol::{ClusterId, ExportIds, ExportMode, ExportName};

use super::copy::{RoundTransfer, VolumeCopy};
use super::gateways::{SocketSet, SourceGateways};
use super::pacing::RoundPacer;
use super::pair::{Side, is_superseded};
use crate::admin::Client;
use crate::admin::image::lock::VolumeLock;
use crate::admin::image::transfer::RateArgument;
use crate::output::{format_bytes, print_note};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
/// Another process takes over a round that has had no renewal for so many seconds.
const MAX_IDLE_SECONDS: f64 = 10.0;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(60);
/// Of the volumes that are copied at once.
const PARALLEL_VOLUME_COUNT: usize = 4;
/// A scheduled round outlasts an outage of the source's gateway or of the link for so long.
const INCREMENTAL_RETRY_DURATION: Duration = Duration::from_secs(10);
const FULL_COPY_RETRY_DURATION: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct CopyArguments {
    #[command(flatten)]
    rate: RateArgument,
    /// The gateway that writes the standby volumes [default: the first]
    #[arg(long, value_name = "NAME")]
    pub gateway: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RoundKind {
    /// It is paced, and outlasts short outages.
    Scheduled,
    Immediate,
    /// The guests wait for it, so it replaces an open round, unless that is a full copy.
    Final,
}

/// Closes the round's connections when its future is dropped.
struct SocketGuard(SocketSet);

impl Drop for SocketGuard {
    fn drop(&mut self) {
        self.0.close_all();
    }
}

pub fn is_round_alive(idle_seconds: f64) -> bool {
    idle_seconds < MAX_IDLE_SECONDS
}

/// Runs a round once no other process has one open. Both records are current afterwards, but for the source's `round`.
pub async fn run_round(
    standby: &mut Side<'_>,
    peer: &Client,
    kind: RoundKind,
    arguments: &CopyArguments,
) -> Result<()> {
    let mut can_take_over =
        kind == RoundKind::Final && standby.mirror.volumes.iter().all(|volume| volume.has_round_snapshot);
    loop {
        standby.refresh_record().await?;
        let mirror = &standby.mirror;
        ensure!(
            mirror.role == MirrorRole::Standby,
            "mirror {:?} has role={}, so it takes no round",
            mirror.name,
            mirror.role
        );
        // Only once, or two promotions could end each other's rounds forever.
        if !std::mem::take(&mut can_take_over) && mirror.open_round_idle_seconds.is_some_and(is_round_alive) {
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        let import_token = rand::random_range(0..EXACT_INTEGER_LIMIT);
        match attempt_round(standby, peer, kind, arguments, import_token).await {
            Ok(()) => return Ok(()),
            // The schedule decides whether a round is still due.
            Err(error) if is_superseded(&error) && kind == RoundKind::Scheduled => return Err(error),
            Err(error) if is_superseded(&error) => {}
            Err(error) => {
                let mut message = format!("{error:#}").replace(char::is_control, " ");
                message.truncate(message.floor_char_boundary(MAX_MIRROR_TEXT_BYTES));
                // Without this step, the round ends by its idle time.
                _ = standby.send_step(MirrorStep::RecordFailure { import_token, message }).await;
                return Err(error);
            }
        }
    }
}

/// Takes a snapshot group, and returns its members with their sizes in the order of the mirror's volumes.
async fn take_snapshots(side: &Side<'_>, name: &str) -> Result<(Vec<RoundSnapshot>, Vec<u64>)> {
    let group = side.client.api.create_snapshot_group(name, &side.list_volume_names()?).await?;
    let find_member = |volume: &tervol_api::MirroredVolume| {
        let volume_id = volume.volume_id;
        let member = group.members.iter().find(|member| member.volume_id == volume_id);
        let snapshot = &member.with_context(|| format!("volume_id={volume_id} was replaced"))?.snapshot;
        Ok((
            RoundSnapshot { volume_id, snapshot_id: snapshot.snapshot_id, content_id: snapshot.content_id },
            snapshot.size_bytes,
        ))
    };
    side.mirror.volumes.iter().map(find_member).collect()
}

/// The snapshots of failed rounds usually go once `StartRound` shows that no other process needs them, but they may leave no room.
async fn take_source_snapshots(
    source: &Side<'_>,
    standby: &Side<'_>,
    name: &str,
) -> Result<(Vec<RoundSnapshot>, Vec<u64>)> {
    match take_snapshots(source, name).await {
        Err(error)
            if matches!(
                error.downcast_ref(),
                Some(ClientError::Api(ApiError::QuotaExceeded { .. } | ApiError::TooManySnapshots { .. }))
            ) =>
        {
            let identity = source.client.api.get_volume_identity(&source.list_volume_names()?[0], None).await?;
            let mirror = &standby.mirror;
            if standby.client.api.get_mirror(&mirror.name).await?.revision != mirror.revision {
                bail!(ClientError::Api(ApiError::MirrorSuperseded { name: mirror.name.clone() }));
            }
            let base_name = mirror.round.as_ref().map(|base| base.snapshot_name.as_str());
            delete_round_snapshots(source, |_| identity.revision.unwrap_or(0), base_name).await;
            take_snapshots(source, name).await
        }
        result => result,
    }
}

/// A source that has lost the last round may have lost its writes too, so the standby may have their only copy. Must precede the
/// round's first write.
async fn keep_lost_round(standby: &Side<'_>, bitmap_names: &[Option<String>]) -> Result<()> {
    let mut volumes = standby.mirror.volumes.iter().zip(bitmap_names);
    let is_lost = volumes.any(|(volume, bitmap_name)| volume.has_round_snapshot && bitmap_name.is_none());
    let Some(name) = standby.mirror.round.as_ref().filter(|_| is_lost).map(format_lost_round_name) else {
        return Ok(());
    };
    match standby.client.api.create_snapshot_group(&name, &standby.list_volume_names()?).await {
        Err(ClientError::Api(ApiError::SnapshotExists { .. })) => {}
        result => drop(result.context("the source has lost the last round, and the standby cannot keep it")?),
    }
    print_note(format_args!(
        "warning: the source has lost the last round, so the standby keeps it as the snapshot group {name}"
    ));
    Ok(())
}

/// Returns for each of the source's volumes whether it has its entry of `snapshots`.
async fn check_snapshots(source: &Side<'_>, name: &str, snapshots: &[RoundSnapshot]) -> Result<Vec<bool>> {
    let check_snapshot = async |(volume, expected): (String, &RoundSnapshot)| {
        let has_ids = |snapshot: &tervol_api::SnapshotStatus| {
            (snapshot.name.as_str(), snapshot.snapshot_id, snapshot.content_id)
                == (name, expected.snapshot_id, expected.content_id)
        };
        anyhow::Ok(source.client.api.list_snapshots(&volume).await?.iter().any(has_ids))
    };
    try_join_all(source.list_volume_names()?.into_iter().zip(snapshots).map(check_snapshot)).await
}

/// Deletes the snapshots of rounds whose IDs are below the limit for their volume's index, except `kept_name`. A failure
/// leaves them to the next round.
pub async fn delete_round_snapshots(side: &Side<'_>, get_id_limit: impl Fn(usize) -> u64, kept_name: Option<&str>) {
    let (api, prefix) = (&side.client.api, format_round_prefix(side.mirror.mirror_id));
    let delete_snapshots = async |(index, volume): (usize, &tervol_api::MirroredVolume)| {
        let Some(name) = &volume.name else { return Ok(()) };
        for snapshot in api.list_snapshots(name).await? {
            if snapshot.name.starts_with(&prefix)
                && snapshot.snapshot_id < get_id_limit(index)
                && kept_name != Some(&snapshot.name)
            {
                match api.delete_snapshot(name, &snapshot.name).await {
                    Err(ClientError::Api(ApiError::UnknownSnapshot { .. })) => {}
                    result => result?,
                }
            }
        }
        anyhow::Ok(())
    };
    if let Some(error) =
        join_all(side.mirror.volumes.iter().enumerate().map(delete_snapshots)).await.into_iter().find_map(Result::err)
    {
        print_note(format_args!("warning: a snapshot of an earlier round remains: {error:#}"));
    }
}

async fn attempt_round(
    standby: &mut Side<'_>,
    peer: &Client,
    kind: RoundKind,
    arguments: &CopyArguments,
    import_token: u64,
) -> Result<()> {
    standby.client.get_socket_path(arguments.gateway.as_deref())?;
    let gateways = SourceGateways::new(peer)?;
    let source = standby.read_peer(peer).await?;
    let role = source.mirror.role;
    let is_demoted = matches!(role, MirrorRole::Demoting | MirrorRole::Demoted);
    ensure!(
        source.mirror.generation == standby.mirror.generation && (role.accepts_writers() || is_demoted),
        "the other cluster has role={role} and generation={}, so it is not the source of generation={}",
        source.mirror.generation,
        standby.mirror.generation
    );
    // A round would change the revision on which the end of the promotion depends.
    ensure!(
        kind != RoundKind::Scheduled || role != MirrorRole::Demoted,
        "the source is demoted: if no promotion is running, repeat `tervol mirror promote`"
    );
    let base = standby.mirror.round.clone();
    let get_number = |round: &Option<MirrorRound>| round.as_ref().map_or(0, |round| round.number);
    if get_number(&source.mirror.round) < get_number(&base) {
        source.record_round(&standby.mirror).await?;
    }

    // The standby's revision precedes these snapshots, so the rounds that can commit have ascending snapshot IDs.
    let snapshot_name = format!("{}{:08x}", format_round_prefix(standby.mirror.mirror_id), rand::random::<u32>());
    let start_time = Instant::now();
    let (peer_snapshots, size_bytes) =
        take_source_snapshots(&source, standby, &snapshot_name).await.context("in the source")?;
    let step =
        MirrorStep::StartRound { import_token, snapshot_name: snapshot_name.clone(), size_bytes: size_bytes.clone() };
    if let Err(error) = standby.send_step(step).await {
        let names = source.list_volume_names()?;
        join_all(names.iter().map(|volume| source.client.api.delete_snapshot(volume, &snapshot_name))).await;
        return Err(error);
    }
    standby.refresh_record().await?;
    // A later round would make the deletions below unsafe.
    if standby.mirror.round != base {
        bail!(ClientError::Api(ApiError::MirrorSuperseded { name: standby.mirror.name.clone() }));
    }

    let transfer_round = async {
        let (base_name, revision) = (base.as_ref().map(|base| base.snapshot_name.as_str()), standby.mirror.revision);
        tokio::join!(
            delete_round_snapshots(&source, |index| peer_snapshots[index].snapshot_id, base_name),
            delete_round_snapshots(standby, |_| revision, base_name),
        );
        let bitmap_names = list_bitmap_names(standby, &source).await?;
        keep_lost_round(standby, &bitmap_names).await?;
        let is_incremental = bitmap_names.iter().all(Option::is_some);
        let transfer = Arc::new(RoundTransfer {
            gateways,
            sockets: SocketSet::new(),
            pacer: match (&base, kind) {
                (Some(base), RoundKind::Scheduled) if is_incremental => {
                    RoundPacer::new(Duration::from_secs(standby.mirror.settings.interval_seconds), base.copied_bytes)
                }
                _ => RoundPacer::new(Duration::ZERO, 0),
            },
            rate_limit: arguments.rate.create_limit(),
            retry_duration: match kind {
                RoundKind::Scheduled if is_incremental => INCREMENTAL_RETRY_DURATION,
                RoundKind::Scheduled => FULL_COPY_RETRY_DURATION,
                _ => Duration::ZERO,
            },
            copied_bytes: Default::default(),
        });
        let _socket_guard = SocketGuard(transfer.sockets.clone());
        let (names, gateway) = (standby.list_volume_names()?, arguments.gateway.as_deref());
        let locks = try_join_all(
            names.iter().map(|name| VolumeLock::acquire(standby.client, name, gateway, Some(import_token))),
        )
        .await?;
        let cluster_id = ClusterId(standby.mirror.peer_cluster_id.parse()?);
        let mut copies = Vec::new();
        for (index, name) in source.list_volume_names()?.iter().enumerate() {
            let RoundSnapshot { volume_id, snapshot_id, .. } = peer_snapshots[index];
            let ids = ExportIds { cluster_id, volume_id, instance_id: Some(snapshot_id) };
            let export_name =
                ExportName::new(name, ExportMode::Snapshot(snapshot_name.clone())).with_ids(ids).to_string();
            let (bitmap_name, target_uri) = (bitmap_names[index].clone(), locks[index].uri.clone());
            copies.push((
                name.clone(),
                VolumeCopy { export_name, size_bytes: size_bytes[index], bitmap_name, target_uri },
            ));
        }
        let copied_bytes = copy_volumes(transfer, copies).await?;
        drop(locks);

        // A forced recovery or the resolution of a divergence can change a snapshot's content.
        let (are_present, later_names) = tokio::try_join!(
            check_snapshots(&source, &snapshot_name, &peer_snapshots),
            list_bitmap_names(standby, &source)
        )?;
        ensure!(
            !are_present.contains(&false) && later_names == bitmap_names,
            "a snapshot of the source has changed during the round"
        );
        let (snapshots, _) = take_snapshots(standby, &snapshot_name).await?;
        let number = get_number(&base).max(get_number(&source.mirror.round)) + 1;
        Ok(MirrorRound {
            number,
            snapshot_name: snapshot_name.clone(),
            copied_bytes,
            snapshots,
            peer_snapshots: peer_snapshots.clone(),
        })
    };
    let round = tokio::select! {
        result = transfer_round => match result {
            // The loss of the round also fails its writes.
            Err(error) => return Err(standby.send_step(MirrorStep::RenewRound { import_token }).await.err().filter(is_superseded).unwrap_or(error)),
            Ok(round) => round,
        },
        error = keep_round_open(standby, import_token) => return Err(error),
    };
    let age_milliseconds = start_time.elapsed().as_millis() as u64;
    standby.apply_step(MirrorStep::CommitRound { import_token, round: round.clone(), age_milliseconds }).await?;

    // The round is complete whether or not the source learns of it.
    let age_milliseconds = start_time.elapsed().as_millis() as u64;
    let clean_source = async {
        match source.send_step(MirrorStep::RecordRound { round: round.clone().swap_sides(), age_milliseconds }).await {
            Ok(()) => delete_round_snapshots(&source, |index| round.peer_snapshots[index].snapshot_id, None).await,
            Err(error) => print_note(format_args!("warning: cannot report the round to the source: {error:#}")),
        }
    };
    tokio::join!(clean_source, delete_round_snapshots(standby, |index| round.snapshots[index].snapshot_id, None));
    Ok(())
}

/// Returns for each volume the base of its changes, or `None` unless both sides have the last round.
async fn list_bitmap_names(standby: &Side<'_>, source: &Side<'_>) -> Result<Vec<Option<String>>> {
    let volumes = &standby.mirror.volumes;
    let Some(base) = &standby.mirror.round else { return Ok(vec![None; volumes.len()]) };
    let are_present = check_snapshots(source, &base.snapshot_name, &base.peer_snapshots).await?;
    let format_name = |index: usize| {
        (are_present[index] && volumes[index].has_round_snapshot)
            .then(|| format!("{}:{}", base.snapshot_name, base.peer_snapshots[index].snapshot_id))
    };
    Ok((0..volumes.len()).map(format_name).collect())
}

/// Each copy comes with the name of its volume. Returns the copied bytes.
async fn copy_volumes(transfer: Arc<RoundTransfer>, copies: Vec<(String, VolumeCopy)>) -> Result<u64> {
    let shared_transfer = transfer.clone();
    let mut task = tokio::task::spawn_blocking(move || {
        let copy_volume = |(): &mut (), (name, copy): &(String, VolumeCopy)| {
            shared_transfer.copy_volume(copy).with_context(|| format!("cannot copy volume {name:?}"))
        };
        run_workers(PARALLEL_VOLUME_COUNT, copies.iter(), || Ok(()), copy_volume)
    });
    loop {
        let result = tokio::time::timeout(PROGRESS_INTERVAL, &mut task).await;
        let copied_bytes = transfer.copied_bytes.load(Ordering::Relaxed);
        match result {
            Ok(result) => return result?.map(|()| copied_bytes),
            Err(_) => print_note(format_args!("The round has copied {} so far", format_bytes(copied_bytes))),
        }
    }
}

/// Renews the round, and returns once another command has ended it.
async fn keep_round_open(standby: &Side<'_>, import_token: u64) -> anyhow::Error {
    let mut renewal_time = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let has_changed = standby
            .client
            .api
            .find_mirror(&standby.mirror.name)
            .await
            .is_ok_and(|mirror| mirror.is_none_or(|mirror| mirror.revision != standby.mirror.revision));
        if has_changed || renewal_time.elapsed() >= RENEWAL_INTERVAL {
            renewal_time = Instant::now();
            if let Err(error) = standby.send_step(MirrorStep::RenewRound { import_token }).await
                && (has_changed || is_superseded(&error))
            {
                return error;
            }
        }
    }
}
