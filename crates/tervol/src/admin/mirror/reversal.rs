//! `tervol mirror reverse`: the former source becomes the standby of the promoted cluster.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tervol_api::client::ClientError;
use tervol_api::{ApiError, MirrorRole, MirrorSettings, MirrorStatus, MirrorStep, format_kept_snapshot_name};

use super::MirrorArguments;
use super::pair::Side;
use super::round::{CopyArguments, RoundKind, run_round};
use super::setup::build_settings;
use super::status::describe_round;
use crate::admin::Client;
use crate::output::print_note;

#[derive(Serialize)]
struct Reversal<'a> {
    /// The new standby.
    #[serde(flatten)]
    mirror: &'a MirrorStatus,
    /// The snapshot group with the content that this command has discarded.
    kept_snapshot: Option<&'a str>,
}

pub async fn reverse_mirror(
    client: &Client,
    arguments: &MirrorArguments,
    interval: Option<Duration>,
    copy: &CopyArguments,
) -> Result<()> {
    let mut local = Side::read(client, &arguments.name).await?;
    let peer = arguments.load_peer(&local.mirror)?;
    let other = local.read_peer(&peer).await?;
    tokio::try_join!(local.check_write_access(), other.check_write_access())?;
    let get_rank = |side: &Side| (side.mirror.generation, side.mirror.role != MirrorRole::Standby);
    let is_local_older = get_rank(&local) < get_rank(&other);
    let (mut older, newer) = if is_local_older { (local, other) } else { (other, local) };
    let name = &arguments.name;
    ensure!(
        newer.mirror.generation > 0,
        "mirror {name:?} has had no promotion: run `tervol mirror promote` against its standby first"
    );
    ensure!(
        newer.mirror.role.accepts_writers(),
        "mirror {name:?} has role={} in the promoted cluster: repeat `tervol mirror promote` first",
        newer.mirror.role
    );
    let interval = interval.unwrap_or(Duration::from_secs(older.mirror.settings.interval_seconds));
    let mut settings = build_settings(newer.client, interval)?;
    let mut kept_name = None;
    if older.mirror.role != MirrorRole::Standby {
        kept_name = make_standby(&mut older, &newer.mirror).await?;
    }
    // The path on this machine need not be that on the machine which will run the rounds.
    if !is_local_older {
        settings.peer_config = older.mirror.settings.peer_config.clone();
    }
    for side in [&older, &newer] {
        let own_settings =
            MirrorSettings { interval_seconds: settings.interval_seconds, ..side.mirror.settings.clone() };
        let settings = if side.mirror.role == MirrorRole::Standby { settings.clone() } else { own_settings };
        if side.mirror.settings != settings {
            side.send_step(MirrorStep::Configure(settings)).await?;
        }
    }
    newer.record_round(&older.mirror).await?;
    let mut lines =
        vec![format!("The cluster of {} is the standby of mirror {name}", older.client.config_path.display())];
    if older.client.get_socket_path(copy.gateway.as_deref()).is_ok_and(|path| path.exists()) {
        let result = run_round(&mut older, newer.client, RoundKind::Immediate, copy).await;
        result.context("the mirror is reversed, but its first round has failed")?;
        lines.push(describe_round(&older.mirror));
    }
    lines.push(format!("Start `tervol mirror run {name}` against it. `tervol mirror promote {name}` there fails back"));
    older.refresh_record().await?;
    arguments
        .format
        .print_value(&Reversal { mirror: &older.mirror, kept_snapshot: kept_name.as_deref() }, |_| lines.join("\n"))
}

/// Returns the name of the snapshots that keep the present content, unless `promoted` has all of that.
async fn make_standby(side: &mut Side<'_>, promoted: &MirrorStatus) -> Result<Option<String>> {
    let (api, names) = (&side.client.api, side.list_volume_names()?);
    if side.mirror.role != MirrorRole::Demoted {
        for name in &names {
            ensure!(!api.get_volume(name).await?.is_protected, ApiError::VolumeProtected { name: name.clone() });
        }
    }
    if side.mirror.role.accepts_writers() {
        side.apply_step(MirrorStep::Demote).await.context("stop the former source's guests, and detach its volumes")?;
    }
    let kept_name = (side.mirror.role == MirrorRole::Demoting).then(|| format_kept_snapshot_name(side.mirror.revision));
    if let Some(name) = &kept_name {
        match api.create_snapshot_group(name, &names).await {
            // An earlier attempt has created it. The controllers check that.
            Err(ClientError::Api(ApiError::SnapshotExists { .. })) => {}
            result => drop(result.context("cannot keep the former source's content, which now refuses writers")?),
        }
        print_note(format_args!("The snapshot group {name} keeps the present content of the former source"));
    }
    let round = promoted.round.clone().context("the promoted cluster has no round")?.swap_sides();
    let age_milliseconds = (promoted.lag_seconds * 1000.0) as u64;
    side.apply_step(MirrorStep::Reverse { peer_generation: promoted.generation, round, age_milliseconds }).await?;
    Ok(kept_name)
}
