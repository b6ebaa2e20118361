//! The two records of one mirror, and the split that only their comparison shows.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_api::client::ClientError;
use tervol_api::{ApiError, MirrorRole, MirrorStatus, MirrorStep};

use super::MirrorArguments;
use crate::admin::Client;

/// For a step that the command can do without.
pub const PEER_PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// One cluster, and its record as it was read last.
pub struct Side<'a> {
    pub client: &'a Client,
    pub mirror: MirrorStatus,
}

impl<'a> Side<'a> {
    pub async fn read(client: &'a Client, name: &str) -> Result<Self> {
        Ok(Self { client, mirror: client.api.get_mirror(name).await? })
    }

    /// Reads the record in `peer`, the other cluster, and records any split.
    pub async fn read_peer<'b>(&mut self, peer: &'b Client) -> Result<Side<'b>> {
        let name = &self.mirror.name;
        let mut other = self.find_peer(peer).await?.with_context(|| {
            format!(
                "the cluster of {} has no record of mirror {name:?}: repeat `tervol mirror add` if its controllers were \
                 recovered, or run `tervol mirror remove`",
                peer.config_path.display()
            )
        })?;
        if has_unrecorded_split(&self.mirror, &other.mirror) {
            self.apply_step(MirrorStep::RecordSplit).await?;
        } else if has_unrecorded_split(&other.mirror, &self.mirror) {
            other.apply_step(MirrorStep::RecordSplit).await?;
        }
        Ok(other)
    }

    /// Returns `None` if `peer` is the other cluster, but lacks the mirror.
    pub async fn find_peer<'b>(&self, peer: &'b Client) -> Result<Option<Side<'b>>> {
        let path = peer.config_path.display();
        let (cluster_id, mirror) = tokio::try_join!(read_cluster_id(peer), peer.api.find_mirror(&self.mirror.name))
            .with_context(|| format!("cannot reach the other cluster through {path}"))?;
        ensure!(
            cluster_id == self.mirror.peer_cluster_id,
            "{path} reaches cluster_id={cluster_id}, but the other cluster has cluster_id={}: pass its configuration with --from",
            self.mirror.peer_cluster_id
        );
        let mirror = mirror.filter(|mirror| mirror.mirror_id == self.mirror.mirror_id);
        Ok(mirror.map(|mirror| Side { client: peer, mirror }))
    }

    /// Fails if the mirror was replaced by another of its name.
    pub async fn refresh_record(&mut self) -> Result<()> {
        let mirror = self.client.api.get_mirror(&self.mirror.name).await?;
        ensure!(mirror.mirror_id == self.mirror.mirror_id, "mirror {:?} was removed and added again", mirror.name);
        self.mirror = mirror;
        Ok(())
    }

    /// Unlike `apply_step`, it keeps the `revision` on which later steps depend.
    pub async fn send_step(&self, step: MirrorStep) -> Result<()> {
        Ok(self.client.api.change_mirror(&self.mirror, step).await?)
    }

    pub async fn apply_step(&mut self, step: MirrorStep) -> Result<()> {
        self.send_step(step).await?;
        self.refresh_record().await
    }

    /// Fails unless the credentials may change the record, so that a command is refused before it has changed the other cluster.
    pub async fn check_write_access(&self) -> Result<()> {
        // No round has this token.
        match self.send_step(MirrorStep::RenewRound { import_token: u64::MAX }).await {
            Err(error) if is_superseded(&error) => Ok(()),
            result => result,
        }
    }

    /// Tells this source of the last round of its `standby`.
    pub async fn record_round(&self, standby: &MirrorStatus) -> Result<()> {
        let Some(round) = standby.round.clone() else { return Ok(()) };
        let age_milliseconds = (standby.lag_seconds * 1000.0) as u64;
        self.send_step(MirrorStep::RecordRound { round: round.swap_sides(), age_milliseconds }).await
    }

    pub fn list_volume_names(&self) -> Result<Vec<String>> {
        let get_name = |volume: &tervol_api::MirroredVolume| {
            volume.name.clone().with_context(|| {
                format!("volume_id={} is missing: see `tervol recovery status` of its cluster", volume.volume_id)
            })
        };
        self.mirror.volumes.iter().map(get_name).collect()
    }
}

pub async fn read_cluster_id(client: &Client) -> Result<String, ClientError> {
    Ok(client.api.list_mirror_page("", 1).await?.cluster_id)
}

/// Returns whether `mirror` may have writes that its promoted `peer` lacks, and does not show that yet.
pub fn has_unrecorded_split(mirror: &MirrorStatus, peer: &MirrorStatus) -> bool {
    mirror.generation < peer.generation
        && !mirror.is_split
        && matches!(mirror.role, MirrorRole::Source | MirrorRole::Demoting | MirrorRole::Promoted)
}

pub fn is_superseded(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ClientError::Api(ApiError::MirrorSuperseded { .. })))
}

/// A tenant can store any path, so only a file of root or of this user is read.
pub fn load_stored_peer(mirror: &MirrorStatus) -> Result<Client> {
    let path = Path::new(&mirror.settings.peer_config);
    let load_client = || {
        let metadata = std::fs::metadata(path)?;
        let is_trusted = metadata.is_file() && [0, rustix::process::geteuid().as_raw()].contains(&metadata.uid());
        ensure!(is_trusted, "it is not a file of root or of the current user");
        Client::load_other_cluster(path)
    };
    load_client().with_context(|| format!("cannot load the other cluster's configuration {path:?}, so pass --from"))
}

impl MirrorArguments {
    pub fn load_peer(&self, mirror: &MirrorStatus) -> Result<Client> {
        self.from.as_deref().map_or_else(|| load_stored_peer(mirror), Client::load_other_cluster)
    }

    /// Returns once the other cluster shows the split, if there is one.
    pub async fn report_split(&self, side: &mut Side<'_>) -> Result<()> {
        let peer = self.load_peer(&side.mirror)?;
        let report_split = async {
            match side.find_peer(&peer).await? {
                Some(_) => side.read_peer(&peer).await.map(drop),
                None => Ok(()),
            }
        };
        tokio::time::timeout(PEER_PROBE_TIMEOUT, report_split)
            .await
            .ok()
            .context("the other cluster does not answer")?
    }
}
