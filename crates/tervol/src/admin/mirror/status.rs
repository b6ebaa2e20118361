//! `tervol mirror status`. It also asks the other clusters, so it shows a split that no process has recorded yet.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::Serialize;
use tervol_api::{MirrorPage, MirrorRole, MirrorStatus, MirrorStep, format_seconds};

use super::pair::{PEER_PROBE_TIMEOUT, has_unrecorded_split, load_stored_peer};
use crate::admin::Client;
use crate::output::{Format, format_bytes, format_table};

const TABLE_HEADER: &str = "MIRROR\tROLE\tPEER\tLAG\tINTERVAL\tSTATE\tVOLUMES";

#[derive(Serialize)]
struct MirrorReport {
    #[serde(flatten)]
    mirror: MirrorStatus,
    peer_role: Option<MirrorRole>,
    /// Why `peer_role` is unknown.
    peer_error: Option<String>,
}

pub fn describe_round_time(mirror: &MirrorStatus) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(mirror.round_unix_milliseconds));
    format!("{time}: the last complete round is {} old", format_seconds(mirror.lag_seconds.ceil() as u64))
}

pub fn describe_round(mirror: &MirrorStatus) -> String {
    let (number, copied_bytes) = mirror.round.as_ref().map_or((0, 0), |round| (round.number, round.copied_bytes));
    format!(
        "Round {number} of mirror {} has copied {}; the lag is {:.1} s",
        mirror.name,
        format_bytes(copied_bytes),
        mirror.lag_seconds
    )
}

async fn read_peer(mirror: &MirrorStatus) -> Result<(Client, MirrorPage)> {
    let peer = load_stored_peer(mirror)?;
    let page = tokio::time::timeout(PEER_PROBE_TIMEOUT, peer.api.list_mirrors()).await.ok();
    let page = page.context("the other cluster does not answer")??;
    Ok((peer, page))
}

pub async fn show_mirrors(client: &Client, name: Option<&str>, format: Format) -> Result<()> {
    let mirrors = match name {
        Some(name) => vec![client.api.get_mirror(name).await?],
        None => client.api.list_mirrors().await?.mirrors,
    };
    let mirrors_by_path =
        BTreeMap::from_iter(mirrors.iter().map(|mirror| (mirror.settings.peer_config.clone(), mirror)));
    let read_entry = async |(path, mirror)| (path, read_peer(mirror).await);
    let peers = BTreeMap::from_iter(join_all(mirrors_by_path.into_iter().map(read_entry)).await);
    let mut reports = Vec::new();
    for mut mirror in mirrors {
        let peer = peers[&mirror.settings.peer_config].as_ref().map_err(|error| format!("{error:#}")).and_then(
            |(peer, page)| {
                if page.cluster_id != mirror.peer_cluster_id {
                    return Err(format!("{} reaches another cluster", mirror.settings.peer_config));
                }
                let index = page.mirrors.binary_search_by_key(&&mirror.name, |other| &other.name).ok();
                let other = index.map(|index| &page.mirrors[index]).filter(|other| other.mirror_id == mirror.mirror_id);
                Ok((peer, other.ok_or("the other cluster has no record of the mirror")?))
            },
        );
        if let Ok((_, other)) = peer.as_ref() {
            mirror.failure = mirror.failure.or(other.failure.clone());
        }
        // Read-only credentials cannot record a split, but the output shows it.
        match peer {
            Ok((_, other)) if has_unrecorded_split(&mirror, other) => {
                _ = client.api.change_mirror(&mirror, MirrorStep::RecordSplit).await;
                (mirror.is_split, mirror.is_late) = (true, false);
            }
            Ok((peer, other)) if has_unrecorded_split(other, &mirror) => {
                _ = peer.api.change_mirror(other, MirrorStep::RecordSplit).await;
            }
            _ => {}
        }
        reports.push(MirrorReport {
            mirror,
            peer_role: peer.as_ref().ok().map(|(_, other)| other.role),
            peer_error: peer.err(),
        });
    }
    format.print_value(&reports, |reports| {
        let table = format_table(TABLE_HEADER, reports.iter().map(format_row));
        [table].into_iter().chain(reports.iter().flat_map(list_notes)).collect::<Vec<_>>().join("\n")
    })
}

fn format_row(MirrorReport { mirror, peer_role, .. }: &MirrorReport) -> String {
    let state = match mirror.role {
        _ if mirror.is_split => "SPLIT",
        _ if mirror.is_late => "LATE",
        MirrorRole::Demoted | MirrorRole::Promoted => "stopped",
        _ if mirror.open_round_idle_seconds.is_some_and(super::round::is_round_alive) => "copying",
        _ if mirror.failure.is_some() => "failing",
        _ if mirror.round.is_none() => "empty",
        _ => "ok",
    };
    let lag = mirror.round.as_ref().map_or("-".into(), |_| format_seconds(mirror.lag_seconds as u64));
    let format_name =
        |volume: &tervol_api::MirroredVolume| volume.name.clone().unwrap_or(format!("missing:{}", volume.volume_id));
    format!(
        "{}\t{}\t{}\t{lag}\t{}\t{state}\t{}",
        mirror.name,
        mirror.role,
        peer_role.map_or("unknown".into(), |role| role.to_string()),
        format_seconds(mirror.settings.interval_seconds),
        Vec::from_iter(mirror.volumes.iter().map(format_name)).join(",")
    )
}

fn list_notes(MirrorReport { mirror, peer_error, .. }: &MirrorReport) -> Vec<String> {
    let advice = match mirror.role {
        _ if mirror.is_split => Some(
            "split: the standby was promoted, so writes in this cluster reach no copy. Stop the guests here, and run `tervol mirror reverse`",
        ),
        MirrorRole::Demoting => Some(
            "the volumes refuse writers. Repeat `tervol mirror promote` at the standby, or run it here to undo that",
        ),
        MirrorRole::Promoting => Some("repeat `tervol mirror promote`"),
        MirrorRole::Promoted => Some("no cluster copies the volumes until `tervol mirror reverse`"),
        _ => None,
    };
    let failure = mirror.failure.iter().map(|failure| format!("the last round has failed: {failure}"));
    let incomplete_names =
        mirror.volumes.iter().filter(|volume| volume.is_incomplete).filter_map(|volume| volume.name.as_ref());
    let incomplete_notes =
        incomplete_names.map(|name| format!("volume {name:?} is incomplete: see `tervol volume show`"));
    let notes = advice.map(String::from).into_iter().chain(incomplete_notes).chain(failure).chain(peer_error.clone());
    notes.map(|note| format!("{}: {note}", mirror.name)).collect()
}
