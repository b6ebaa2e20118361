//! The preconditions of a mirror's steps. The leader and the state machine both check them.

use std::collections::BTreeSet;

use tervol_api::{
    ApiError, MAX_GROUP_VOLUME_COUNT, MAX_MIRROR_TEXT_BYTES, MirrorRequest, MirrorRole, MirrorRound, MirrorSettings,
    MirrorStep, find_tenant_name, format_kept_snapshot_name, format_round_prefix,
};
use tervol_protocol::{ClusterVersion, MAX_SNAPSHOT_COUNT, VolumeId};

use super::{MirrorRecord, find_snapshot_of_round};
use crate::state::{ClusterState, VolumeRecord, validate_name, validate_snapshot_name, validate_volume};

const MAX_INTERVAL_SECONDS: u64 = 366 * 24 * 3600;
/// Keeps generations and round numbers from overflowing.
const MAX_COUNTER: u64 = 1 << 48;

fn require_format(is_valid: bool, describe_failure: impl FnOnce() -> String) -> Result<(), ApiError> {
    is_valid.then_some(()).ok_or_else(|| ApiError::MalformedRequest { reason: describe_failure() })
}

fn require_state(name: &str, is_met: bool, describe_failure: impl FnOnce() -> String) -> Result<(), ApiError> {
    is_met.then_some(()).ok_or_else(|| ApiError::MirrorRefused { name: name.into(), reason: describe_failure() })
}

fn validate_text(parameter: &str, text: &str) -> Result<(), ApiError> {
    require_format(text.len() <= MAX_MIRROR_TEXT_BYTES && !text.contains(char::is_control), || {
        format!("{parameter} has more than {MAX_MIRROR_TEXT_BYTES} bytes, or a control character")
    })
}

fn validate_settings(MirrorSettings { peer_config, interval_seconds }: &MirrorSettings) -> Result<(), ApiError> {
    validate_text("peer_config", peer_config)?;
    require_format(peer_config.starts_with('/'), || format!("peer_config={peer_config:?} is not an absolute path"))?;
    require_format((1..=MAX_INTERVAL_SECONDS).contains(interval_seconds), || {
        format!("interval_seconds={interval_seconds} is not within 1 to {MAX_INTERVAL_SECONDS}")
    })
}

impl MirrorRecord {
    fn require_role(&self, expected_roles: &[MirrorRole]) -> Result<(), ApiError> {
        require_state(&self.name, expected_roles.contains(&self.role), || {
            let names = Vec::from_iter(expected_roles.iter().map(MirrorRole::to_string));
            format!("it has role={} in this cluster, expected {}", self.role, names.join(" or "))
        })
    }

    fn validate_round(&self, round: &MirrorRound) -> Result<(), ApiError> {
        self.validate_round_name(&round.snapshot_name)?;
        let is_valid = round.number < MAX_COUNTER
            && round.snapshots.iter().map(|snapshot| &snapshot.volume_id).eq(&self.volume_ids)
            && round.peer_snapshots.len() == self.volume_ids.len();
        require_format(is_valid, || {
            format!("the round needs a number below {MAX_COUNTER}, and one snapshot for each of the mirror's volumes")
        })
    }

    fn validate_round_name(&self, name: &str) -> Result<(), ApiError> {
        validate_snapshot_name(name)?;
        let prefix = format_round_prefix(self.mirror_id);
        require_format(name.starts_with(&prefix), || format!("snapshot_name={name:?} does not start with {prefix:?}"))
    }

    /// Returns whether another request has overtaken `request`.
    fn is_request_superseded(&self, request: &MirrorRequest) -> bool {
        (request.mirror_id, request.generation) != (self.mirror_id, self.generation)
            || match request.step {
                MirrorStep::StartRound { .. }
                | MirrorStep::Demote
                | MirrorStep::ConfirmDemotion
                | MirrorStep::Resume { .. }
                | MirrorStep::Reverse { .. }
                | MirrorStep::StartPromotion { is_forced: false, .. }
                | MirrorStep::Remove => request.revision != self.revision,
                MirrorStep::RenewRound { import_token } | MirrorStep::CommitRound { import_token, .. } => {
                    !self.is_round_open(import_token)
                }
                _ => false,
            }
    }
}

impl ClusterState {
    pub(crate) fn require_mirrors(&self) -> Result<(), ApiError> {
        self.require_version(ClusterVersion::V8, "mirrors")
    }

    fn list_mirror_volumes(&self, name: &str, volume_ids: &[VolumeId]) -> Result<Vec<&VolumeRecord>, ApiError> {
        let get_volume = |&volume_id: &VolumeId| {
            self.find_live_volume(volume_id).ok_or_else(|| ApiError::MirrorRefused {
                name: name.into(),
                reason: format!(
                    "volume_id={volume_id} does not exist, or a controller recovery has not reconstructed it"
                ),
            })
        };
        volume_ids.iter().map(get_volume).collect()
    }

    fn validate_mirror_creation(
        &self,
        name: &str,
        volume_ids: &[VolumeId],
        import_token: Option<u64>,
    ) -> Result<(), ApiError> {
        validate_name(name)?;
        require_state(name, self.find_mirror(name).is_none(), || "it already exists".into())?;
        let volume_count = volume_ids.len();
        let is_valid = (1..=MAX_GROUP_VOLUME_COUNT).contains(&volume_count)
            && BTreeSet::from_iter(volume_ids).len() == volume_count;
        require_format(is_valid, || {
            format!("a mirror has 1 to {MAX_GROUP_VOLUME_COUNT} different volumes, but volume_count={volume_count}")
        })?;
        // The name decides which tenant may use the mirror. Another tenant's volume gets the same answer as an unknown one.
        if let Some(tenant) = find_tenant_name(name) {
            let is_owned = |id: &VolumeId| self.find_live_volume(*id).is_some_and(|volume| volume.is_owned_by(tenant));
            require_state(name, volume_ids.iter().all(is_owned), || {
                format!("its name starts with \"{tenant}.\", so those of its volumes must too")
            })?;
        }
        for volume in self.list_mirror_volumes(name, volume_ids)? {
            let volume_name = volume.config.name.as_str();
            if let Some(other) = self.find_volume_mirror(volume.config.volume_id) {
                let reason = format!("volume {volume_name:?} belongs to mirror {:?}", other.name);
                return Err(ApiError::MirrorRefused { name: name.into(), reason });
            }
            match import_token {
                None if volume.import_token.is_some() => Err(ApiError::VolumeIncomplete { name: volume_name.into() }),
                Some(_) if volume.import_token != import_token || !volume.registry.snapshots.is_empty() => {
                    Err(ApiError::VolumeExists { name: volume_name.into() })
                }
                _ => Ok(()),
            }?;
        }
        Ok(())
    }

    /// Returns whether the step can be applied now, or why it is refused.
    pub(crate) fn check_mirror_request(&self, name: &str, request: &MirrorRequest) -> Result<bool, ApiError> {
        use MirrorRole::*;
        self.require_mirrors()?;
        if let MirrorStep::Create { volume_ids, import_token, peer_cluster_id, settings } = &request.step {
            validate_settings(settings)?;
            let is_valid = request.generation < MAX_COUNTER
                && peer_cluster_id.parse::<u64>().is_ok_and(|id| id.to_string() == *peer_cluster_id)
                && *peer_cluster_id != self.get_cluster_id().to_string();
            require_format(is_valid, || {
                format!("peer_cluster_id must be the ID of another cluster, and generation below {MAX_COUNTER}")
            })?;
            return self.validate_mirror_creation(name, volume_ids, *import_token).map(|()| true);
        }
        let mirror = self.find_mirror(name).ok_or_else(|| ApiError::UnknownMirror { name: name.into() })?;
        if mirror.is_request_superseded(request) {
            return Err(ApiError::MirrorSuperseded { name: name.into() });
        }
        match &request.step {
            MirrorStep::Configure(settings) => validate_settings(settings)?,
            MirrorStep::RenewRound { .. } | MirrorStep::Remove => {}
            MirrorStep::RecordFailure { message, .. } => {
                validate_text("message", message)?;
                mirror.require_role(&[Standby])?;
            }
            MirrorStep::RecordRound { round, .. } => {
                mirror.validate_round(round)?;
                mirror.require_role(&[Source, Demoting, Demoted, Promoted])?;
            }
            MirrorStep::RecordSplit => mirror.require_role(&[Source, Demoting, Demoted, Promoted])?,
            MirrorStep::Resume { is_forced } => {
                mirror.require_role(&[Demoting, Demoted])?;
                require_state(name, *is_forced || mirror.role == Demoting && !mirror.is_split, || {
                    "the other cluster may accept writers: run `tervol mirror reverse` first, or pass --force".into()
                })?;
            }
            step => {
                let volumes = self.list_mirror_volumes(name, &mirror.volume_ids)?;
                let is_changing = volumes.iter().any(|volume| self.is_volume_changing(volume));
                return validate_volume_step(mirror, &volumes, step, is_changing).map(|()| !is_changing);
            }
        }
        Ok(true)
    }
}

/// The volumes' snapshots and sizes are not final while `is_changing`.
fn validate_volume_step(
    mirror: &MirrorRecord,
    volumes: &[&VolumeRecord],
    step: &MirrorStep,
    is_changing: bool,
) -> Result<(), ApiError> {
    use MirrorRole::*;
    let require_all = |is_met: &dyn Fn(&VolumeRecord) -> bool, problem: &str| {
        volumes.iter().filter(|_| !is_changing).try_for_each(|volume| {
            require_state(&mirror.name, is_met(volume), || {
                format!("volume {:?} {problem}", volume.config.name.as_str())
            })
        })
    };
    let require_last_round = || {
        require_state(&mirror.name, mirror.round.is_some(), || "it has no complete round yet".into())?;
        require_all(&|volume| mirror.find_round_snapshot(volume).is_some(), "has lost its snapshot of the last round")
    };
    let require_new_token = |import_token: u64| {
        require_all(&|volume| !volume.has_used_import_token(import_token), "has had this import_token")
    };
    match step {
        MirrorStep::StartRound { import_token, snapshot_name, size_bytes } => {
            mirror.require_role(&[Standby])?;
            mirror.validate_round_name(snapshot_name)?;
            require_format(size_bytes.len() == volumes.len(), || "size_bytes needs one entry per volume".into())?;
            volumes
                .iter()
                .zip(size_bytes)
                .try_for_each(|(volume, size)| validate_volume(&volume.config.name, *size))?;
            require_new_token(*import_token)?;
            require_all(&|volume| volume.registry.find_snapshot(snapshot_name).is_none(), "already has the snapshot")
        }
        MirrorStep::CommitRound { import_token, round, .. } => {
            mirror.validate_round(round)?;
            let is_open = mirror.open_round.as_ref().is_some_and(|open| open.snapshot_name == round.snapshot_name);
            require_state(&mirror.name, is_open, || "the open round has another snapshot_name".into())?;
            require_all(&|volume| volume.import_token == Some(*import_token), "was recovered during the round")?;
            require_all(&|volume| find_snapshot_of_round(round, volume).is_some(), "lacks the round's snapshot")
        }
        MirrorStep::Demote => {
            mirror.require_role(&[Source, Promoted])?;
            volumes.iter().try_for_each(|volume| match volume.config.name.to_string() {
                name if volume.is_attached() => Err(ApiError::VolumeAttached { name }),
                name if volume.import_token.is_some() => Err(ApiError::VolumeIncomplete { name }),
                _ => Ok(()),
            })
        }
        MirrorStep::ConfirmDemotion => {
            mirror.require_role(&[Demoting])?;
            require_state(&mirror.name, !mirror.is_split, || "it is split".into())?;
            require_last_round()?;
            let follows_demotion = |volume: &VolumeRecord| {
                mirror.find_round_snapshot(volume).is_some_and(|base| base.id.0 > mirror.revision)
            };
            require_all(&follows_demotion, "has had no round since the demotion")
        }
        MirrorStep::StartPromotion { import_token, .. } => {
            mirror.require_role(&[Standby, Promoting])?;
            require_new_token(*import_token)?;
            require_last_round()
        }
        MirrorStep::FinishPromotion => {
            mirror.require_role(&[Promoting])?;
            require_last_round()?;
            require_all(&|volume| mirror.is_volume_clean(volume), "was recovered during the promotion: repeat it")
        }
        MirrorStep::Reverse { peer_generation, round, .. } => {
            mirror.require_role(&[Demoting, Demoted])?;
            mirror.validate_round(round)?;
            require_state(&mirror.name, (mirror.generation + 1..MAX_COUNTER).contains(peer_generation), || {
                format!("peer_generation={peer_generation} does not follow generation={}", mirror.generation)
            })?;
            let kept_name = format_kept_snapshot_name(mirror.revision);
            let is_content_kept = |volume: &VolumeRecord| match mirror.role {
                Demoted => true,
                _ => volume.registry.find_snapshot(&kept_name).is_some_and(|kept| kept.id.0 > mirror.revision),
            };
            require_all(&is_content_kept, &format!("lacks the snapshot {kept_name:?}"))?;
            require_all(&|volume| volume.registry.snapshots.len() < MAX_SNAPSHOT_COUNT, "has no room for a snapshot")
        }
        _ => unreachable!("the caller checks the steps that need no volume"),
    }
}
