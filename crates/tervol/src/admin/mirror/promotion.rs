//! `tervol mirror promote`.
//!
//! A planned promotion is decided in the source's log: `ConfirmDemotion` and `Resume` exclude each other, and the standby is
//! promoted only after the first.

use anyhow::{Context, Result, bail, ensure};
use tervol_api::client::ClientError;
use tervol_api::{ApiError, EXACT_INTEGER_LIMIT, MirrorRole, MirrorStatus, MirrorStep};

use super::MirrorArguments;
use super::pair::{Side, is_superseded};
use super::round::{CopyArguments, RoundKind, run_round};
use super::status::describe_round_time;
use crate::admin::Client;
use crate::output::print_note;

pub async fn promote_mirror(
    client: &Client,
    arguments: &MirrorArguments,
    is_forced: bool,
    copy: &CopyArguments,
) -> Result<()> {
    let mut local = Side::read(client, &arguments.name).await?;
    let first_role = local.mirror.role;
    match first_role {
        MirrorRole::Source | MirrorRole::Promoted => {}
        MirrorRole::Demoting | MirrorRole::Demoted => undo_demotion(&mut local, arguments, is_forced).await?,
        MirrorRole::Standby | MirrorRole::Promoting => promote_standby(&mut local, arguments, is_forced, copy).await?,
    }
    if let Err(error) = arguments.report_split(&mut local).await
        && (is_forced || local.mirror.is_forced && local.mirror.role == MirrorRole::Promoted)
    {
        print_note(format_args!(
            "warning: the other cluster may still accept writers, and does not know of this promotion ({error:#}). Keep its guests \
             stopped. `tervol mirror run` or `status` tells it once it is reachable"
        ));
    }
    if local.mirror.is_split {
        print_note(
            "warning: the mirror is split, because the other cluster was promoted too: see `tervol mirror status`",
        );
    }
    if let Some(volume) = local.mirror.volumes.iter().find(|volume| volume.is_incomplete) {
        bail!(ApiError::VolumeIncomplete { name: volume.name.clone().unwrap_or_default() });
    }
    let mirror = &local.mirror;
    let names = local.list_volume_names()?.join(", ");
    arguments.format.print_value(mirror, |_| match first_role {
        MirrorRole::Source => format!("This cluster is the source of mirror {}: {names} accept writers", mirror.name),
        MirrorRole::Demoting | MirrorRole::Demoted => format!("Undid the demotion: {names} accept writers again"),
        _ if !mirror.is_forced => {
            format!("Promoted {names} with all writes of the source, which refuses writers")
        }
        _ => format!("Promoted {names} by force, with the source's writes until {}", describe_round_time(mirror)),
    })
}

/// `Resume` depends on the revision that the command has read first.
async fn undo_demotion(local: &mut Side<'_>, arguments: &MirrorArguments, is_forced: bool) -> Result<()> {
    let first_record = local.mirror.clone();
    // The standby may have been promoted by force.
    _ = arguments.report_split(local).await;
    local.client.api.change_mirror(&first_record, MirrorStep::Resume { is_forced }).await?;
    local.refresh_record().await
}

/// Acts only on the promotion that was due when the command started, however long the process is paused.
async fn promote_standby(
    local: &mut Side<'_>,
    arguments: &MirrorArguments,
    is_forced: bool,
    copy: &CopyArguments,
) -> Result<()> {
    let generation = local.mirror.generation + u64::from(local.mirror.role == MirrorRole::Standby);
    let mut can_demote = true;
    loop {
        let is_standby = local.mirror.role == MirrorRole::Standby;
        let result = async {
            if is_standby && !is_forced {
                let peer = arguments.load_peer(&local.mirror)?;
                demote_source(local, &peer, std::mem::take(&mut can_demote), copy).await?;
            }
            let import_token = rand::random_range(0..EXACT_INTEGER_LIMIT);
            local.send_step(MirrorStep::StartPromotion { import_token, is_forced }).await?;
            let promoting = MirrorStatus { generation, ..local.mirror.clone() };
            anyhow::Ok(local.client.api.change_mirror(&promoting, MirrorStep::FinishPromotion).await?)
        }
        .await;
        if let Err(error) = local.refresh_record().await {
            return result.and(Err(error));
        }
        let MirrorStatus { role, generation: current_generation, .. } = local.mirror;
        let is_timeout =
            |error: &anyhow::Error| matches!(error.downcast_ref(), Some(ClientError::Api(ApiError::Timeout { .. })));
        let is_current = current_generation + u64::from(role == MirrorRole::Standby) == generation;
        match (role, result) {
            (_, Err(error)) if is_timeout(&error) => return Err(error),
            (MirrorRole::Source | MirrorRole::Promoted, _) if is_current => return Ok(()),
            // A round or another promotion has overtaken this one.
            (MirrorRole::Standby | MirrorRole::Promoting, Err(error)) if is_current => {
                let has_started = is_standby && role == MirrorRole::Promoting;
                if !is_superseded(&error) && !has_started {
                    return Err(error);
                }
            }
            _ => bail!(
                "another command has given mirror {:?} role={role} and generation={current_generation}",
                arguments.name
            ),
        }
    }
}

/// Returns once the source refuses writers for good, and the standby has all its writes.
async fn demote_source(standby: &mut Side<'_>, peer: &Client, can_demote: bool, copy: &CopyArguments) -> Result<()> {
    let generation = standby.mirror.generation;
    let check_generation = |side: &Side| {
        ensure!(side.mirror.generation == generation, "the mirror has another generation: see `tervol mirror status`");
        Ok(())
    };
    let result = standby.read_peer(peer).await;
    let mut source =
        result.context("a planned promotion needs the source; --force continues from the last complete round")?;
    check_generation(&source)?;
    if source.mirror.role.accepts_writers() && can_demote {
        // Whatever would fail the last round fails this one, while the source still accepts writers.
        run_round(standby, peer, RoundKind::Final, copy).await.context("the source is unchanged")?;
        source.refresh_record().await.and_then(|()| check_generation(&source))?;
        if source.mirror.role.accepts_writers() {
            source.apply_step(MirrorStep::Demote).await.context("stop the source's guests, and detach its volumes")?;
        }
    }
    // `ConfirmDemotion` depends on this revision, which precedes the round.
    let (role, revision) = (source.mirror.role, source.mirror.revision);
    check_generation(&source)?;
    if !matches!(role, MirrorRole::Demoting | MirrorRole::Demoted) {
        bail!("the source has role={role}, because another command has undone its demotion");
    }
    let finish_demotion = async {
        run_round(standby, peer, RoundKind::Final, copy).await.and_then(|()| check_generation(standby))?;
        source.record_round(&standby.mirror).await?;
        if role == MirrorRole::Demoting {
            return source.send_step(MirrorStep::ConfirmDemotion).await;
        }
        source.refresh_record().await?;
        ensure!(source.mirror.revision == revision, "another command has changed the source's role");
        Ok(())
    };
    match finish_demotion.await {
        Ok(()) => {}
        // The next attempt finds out whether another promotion has confirmed the demotion.
        Err(error) if is_superseded(&error) => return Err(error),
        Err(error) => bail!(
            "{error:#}. The source may refuse writers: repeat the command, or run `tervol mirror promote {}` against the source to undo that",
            source.mirror.name
        ),
    }
    let result = copy_limits(standby, &source).await;
    result.unwrap_or_else(|error| print_note(format_args!("warning: cannot copy the I/O limits: {error:#}")));
    Ok(())
}

/// Earlier, they would have slowed the rounds. A standby volume keeps any limits of its own.
async fn copy_limits(standby: &Side<'_>, source: &Side<'_>) -> Result<()> {
    for (name, source_name) in standby.list_volume_names()?.iter().zip(source.list_volume_names()?) {
        let limits = source.client.api.get_volume(&source_name).await?.limits;
        if limits != Default::default() && standby.client.api.get_volume(name).await?.limits == Default::default() {
            standby.client.api.set_volume_limits(name, limits).await?;
        }
    }
    Ok(())
}
