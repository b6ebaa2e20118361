//! The next step toward each kind of goal, given the committed state.

use tervol_protocol::{ControlCommand, PoolName, REPLICA_COUNT, ServerId, VolumeId};

use super::{AdminReply, Step};
use crate::leader::claims::compute_demand;
use crate::leader::placement::{PlacementRequest, choose_server, is_overcommitted};
use crate::leader::retention::{BlockedCreation, choose_purge_step, is_purge_pending};
use crate::leader::servers::{Reservation, Resource};
use crate::leader::snapshot_groups::GroupGoal;
use crate::leader::snapshots::{CloneGoal, SnapshotGoal, place_clone, validate_flattening};
use crate::leader::view::ClusterView;
use crate::state::SnapshotCommand;
use crate::{Command, PurgeCause, VolumeRecord, VolumeUpdate};
use tervol_api::{ApiError, RebuildLimits, RetentionSettings, ServerMode, SpaceLimits};

/// A request with its names resolved, so that it never affects a later volume or attachment of the same name.
pub(super) enum Goal {
    Create {
        content: InitialContent,
        token: u64,
    },
    Snapshot(SnapshotGoal),
    Group(GroupGoal),
    Mirror(Box<tervol_api::MirrorRequest>),
    Delete {
        volume_id: VolumeId,
        with_snapshots: bool,
        is_purged: bool,
    },
    Restore {
        volume_id: VolumeId,
        retention_id: u64,
    },
    Purge {
        retention_id: u64,
    },
    SetRetention(RetentionSettings),
    Handover {
        volume_id: VolumeId,
        server_id: ServerId,
        server_name: String,
    },
    Update {
        volume_id: VolumeId,
        token: u64,
        update: VolumeUpdate,
        is_applied: bool,
        requires_flattening: bool,
        /// If the volume has had another update since this one, `update` has no effect.
        update_id: Option<u64>,
    },
    SetLimits(RebuildLimits),
    SetSpaceLimits(SpaceLimits),
    SetMode {
        server_id: ServerId,
        mode: ServerMode,
    },
}

pub(super) enum InitialContent {
    Empty { pool: PoolName, size_bytes: u64, import_token: Option<u64> },
    Clone(CloneGoal),
}

impl InitialContent {
    fn get_pool(&self) -> &PoolName {
        match self {
            Self::Empty { pool, .. } => pool,
            Self::Clone(goal) => &goal.pool,
        }
    }

    fn place_replicas(&self, cluster: ClusterView, name: &str, token: u64) -> Result<Step, ApiError> {
        match self {
            Self::Empty { pool, size_bytes, import_token } => {
                place_volume(cluster, name, pool, *size_bytes, token, *import_token)
            }
            Self::Clone(goal) => place_clone(cluster, goal, name, token),
        }
    }
}

impl Goal {
    pub(super) fn describe_condition(&self, name: &str) -> String {
        match self {
            Goal::Create { .. } => format!("the first primary of volume {name:?}"),
            Goal::Snapshot(SnapshotGoal { command: SnapshotCommand { kind, snapshot_name, .. }, .. }) => format!(
                "the {kind} snapshot {snapshot_name:?}, which may still happen once volume {name:?} is available"
            ),
            Goal::Group(goal) => goal.describe_condition(name),
            Goal::Mirror(_) => format!("the snapshot operations and resizes of the volumes of mirror {name:?}"),
            Goal::Delete { with_snapshots: false, .. } => format!(
                "the deletion of volume {name:?}; if it is unavailable since a recovery, its snapshots are unknown, so pass \
                 with_snapshots"
            ),
            Goal::Delete { .. } => format!("the deletion of volume {name:?}"),
            Goal::Restore { .. } => format!("the restoration of volume {name:?}"),
            Goal::Purge { retention_id } => format!("the purge of retention_id={retention_id} of volume {name:?}"),
            Goal::SetRetention(_) => "the commit of the retention period".into(),
            Goal::Handover { server_name, .. } => format!("the handover of volume {name:?} to server {server_name:?}"),
            Goal::Update { update: VolumeUpdate::Resize { .. }, .. } => {
                format!("two replicas of volume {name:?} to save its size; the resize stays pending")
            }
            Goal::Update { update: VolumeUpdate::SetProtection(true), is_applied: true, .. } => {
                format!("an earlier rollback of volume {name:?}, which its protection does not cancel")
            }
            Goal::Update { update: VolumeUpdate::ResolveDivergence { server }, is_applied: true, .. } => {
                format!("volume {name:?} to serve the content of server {server:?}; the choice stays pending")
            }
            Goal::Update { update: VolumeUpdate::EnsureToken { gateway }, .. } => format!(
                "the update of volume {name:?}; after a controller recovery, gateway {gateway:?} must first confirm or release its token"
            ),
            Goal::Update { .. } => format!("the update of volume {name:?}"),
            Goal::SetMode { mode, .. } => format!("the commit of mode={mode} for server {name:?}"),
            Goal::SetSpaceLimits(_) => "the commit of the space limits".into(),
            Goal::SetLimits(_) => "the commit of the rebuild limits".into(),
        }
    }

    /// Like `choose_step`, but a request with `token` finishes exactly when that is recorded, whatever has changed since.
    pub(super) fn choose_step_once(
        &self,
        cluster: ClusterView,
        name: &str,
        token: Option<u64>,
    ) -> Result<Step, ApiError> {
        if cluster.state.is_request_completed(token) {
            let Goal::Handover { volume_id, .. } = *self else { return Ok(Step::Finish(AdminReply::Done)) };
            cluster.state.find_live_volume(volume_id).ok_or_else(|| ApiError::UnknownVolume { name: name.into() })?;
            return Ok(Step::FinishWithVolume(volume_id));
        }
        Ok(match (self.choose_step(cluster, name)?, token) {
            (Step::Finish(_) | Step::FinishWithVolume(_), Some(token)) => {
                Step::Propose(Command::RecordToken { token }, Vec::new())
            }
            (step, _) => step,
        })
    }

    fn choose_step(&self, cluster: ClusterView, name: &str) -> Result<Step, ApiError> {
        let finish_with_volume = |record: &VolumeRecord| Step::FinishWithVolume(record.config.volume_id);
        Ok(match *self {
            Goal::Snapshot(ref goal) => goal.choose_step(cluster.now, cluster.state, name)?,
            Goal::Group(ref goal) => goal.choose_step(cluster)?,
            Goal::Mirror(ref request) => super::mirror::choose_mirror_step(cluster, name, request)?,
            Goal::Create { ref content, token } => {
                choose_creation_step(cluster, name, content.get_pool(), token, || {
                    content.place_replicas(cluster, name, token)
                })?
            }
            Goal::Delete { volume_id, with_snapshots, is_purged } => {
                let record = cluster.state.get_volumes().get(&volume_id);
                let Some(record) = record.filter(|record| is_purged || !record.is_deleted()) else {
                    return Ok(Step::Finish(AdminReply::Done));
                };
                cluster.state.validate_mirrored_deletion(volume_id)?;
                record.validate_deletion(with_snapshots)?;
                // Another request has deleted the volume first.
                if let Some(item) = record.iter_retained_items().find(|item| item.snapshot.is_none()) {
                    return Ok(choose_purge_step(cluster.state, &item, PurgeCause::Requested));
                }
                let may_have_snapshots = record.are_snapshots_unknown();
                if cluster.state.has_pending_clone(volume_id, None) || may_have_snapshots && !with_snapshots {
                    return Ok(Step::Wait);
                }
                let is_retained = cluster.state.is_deletion_retained(record)
                    || may_have_snapshots && cluster.state.get_retention_settings().period_seconds > 0;
                // A volume that never had a primary has no content.
                let command = if is_purged || record.config.is_new || !is_retained {
                    Command::DeleteVolume { volume_id, with_snapshots }
                } else {
                    Command::RetainVolume { volume_id, config_revision: record.config.revision, with_snapshots }
                };
                Step::Propose(command, Vec::new())
            }
            Goal::Restore { volume_id, retention_id } => match cluster.state.find_volume(name) {
                Some(record) if record.config.volume_id == volume_id => finish_with_volume(record),
                _ => {
                    cluster.state.validate_restoration(retention_id, name)?;
                    Step::Propose(Command::RestoreVolume { retention_id, name: name.into() }, Vec::new())
                }
            },
            Goal::Purge { retention_id } => match cluster.state.find_retained_item(retention_id) {
                Some(item) => choose_purge_step(cluster.state, &item, PurgeCause::Requested),
                None => Step::Finish(AdminReply::Done),
            },
            Goal::SetRetention(settings) if cluster.state.get_retention_settings() == settings => {
                Step::Finish(AdminReply::Done)
            }
            Goal::SetRetention(settings) => Step::Propose(
                Command::SetRetention { previous_version: cluster.state.get_limits_version(), settings },
                Vec::new(),
            ),
            Goal::Handover { volume_id, server_id, ref server_name } => {
                let record = cluster
                    .state
                    .find_live_volume(volume_id)
                    .ok_or_else(|| ApiError::UnknownVolume { name: name.into() })?;
                let view = cluster.build_view(record);
                let target = (view.iter_voters())
                    .find(|voter| voter.server_id == server_id && view.get_server(voter).lost_since.is_none())
                    .ok_or_else(|| ApiError::NotInSync { name: name.into(), server: server_name.clone() })?;
                let epoch = record.config.epoch;
                let target = target.replica_id;
                match record.find_primary_server() {
                    Some(primary) if primary == server_id => finish_with_volume(record),
                    Some(primary) => Step::Send(primary, ControlCommand::PrepareHandover { volume_id, epoch, target }),
                    None => Step::Wait,
                }
            }
            Goal::Update { volume_id, token, update: ref update @ VolumeUpdate::Import(ref command), .. } => {
                cluster.state.validate_mirrored_update(volume_id, update)?;
                super::import::choose_import_step(cluster, name, volume_id, token, command)?
            }
            Goal::Update { volume_id, token, ref update, is_applied, requires_flattening, update_id } => {
                let record = cluster
                    .state
                    .find_live_volume(volume_id)
                    .ok_or_else(|| ApiError::UnknownVolume { name: name.into() })?;
                match *update {
                    _ if !is_applied && !record.recent_update_tokens.contains(&token) => {
                        cluster.state.validate_mirrored_update(volume_id, update)?;
                        cluster.state.validate_gateway(&record.config.name, update)?;
                        let keeps_token =
                            matches!(update, VolumeUpdate::EnsureToken { .. }) && record.has_token_to_keep();
                        // The token may have ended before a controller recovery, or may be that of a running guest.
                        if keeps_token && record.config.writer.is_token_unconfirmed() {
                            return Ok(Step::Wait);
                        }
                        let is_late = update_id.is_some_and(|id| id != record.get_update_id()) && !keeps_token;
                        if is_late || record.is_update_obsolete(update) {
                            return Ok(finish_with_volume(record));
                        }
                        record.validate_update(update, cluster.state.has_corrected_transitions())?;
                        let reservations = match *update {
                            VolumeUpdate::Resize { size_bytes } => validate_growth(cluster, record, size_bytes)?,
                            _ => Vec::new(),
                        };
                        if let VolumeUpdate::SetPool(pool) = update {
                            validate_pool_change(cluster, record, pool)?;
                        }
                        if *update == VolumeUpdate::Flatten {
                            validate_flattening(cluster, record)?;
                        }
                        let previous_token = record.update_token;
                        let can_inherit = record.config.origin.is_some() && !record.config.is_flattening();
                        let (token, update) = match requires_flattening && can_inherit {
                            true => (!token, VolumeUpdate::Flatten),
                            false => (token, update.clone()),
                        };
                        let command = Command::UpdateVolume { volume_id, previous_token, token, update };
                        Step::Propose(command, reservations)
                    }
                    VolumeUpdate::Resize { size_bytes }
                        if cluster.state.get_confirmed_size_bytes(&record.config) < size_bytes =>
                    {
                        Step::Wait
                    }
                    VolumeUpdate::SetProtection(true) if record.has_pending_rollback() => Step::Wait,
                    VolumeUpdate::ResolveDivergence { ref server } if !record.check_resolution(server)? => Step::Wait,
                    _ => finish_with_volume(record),
                }
            }
            Goal::SetMode { server_id, mode } => match &cluster.state.get_servers()[&server_id] {
                server if server.mode == mode => Step::Finish(AdminReply::Done),
                server => Step::Propose(
                    Command::SetServerMode { server_id, previous_mode_revision: server.mode_revision, mode },
                    Vec::new(),
                ),
            },
            Goal::SetSpaceLimits(limits) if cluster.state.get_space_limits() == limits => {
                Step::Finish(AdminReply::Done)
            }
            Goal::SetSpaceLimits(limits) => Step::Propose(
                Command::SetSpaceLimits { previous_version: cluster.state.get_limits_version(), limits },
                Vec::new(),
            ),
            Goal::SetLimits(limits) if cluster.state.get_limits() == limits => Step::Finish(AdminReply::Done),
            Goal::SetLimits(limits) => Step::Propose(
                Command::SetRebuildLimits { previous_version: cluster.state.get_limits_version(), limits },
                Vec::new(),
            ),
        })
    }
}

pub(in crate::leader) fn choose_creation_step(
    cluster: ClusterView,
    name: &str,
    pool: &PoolName,
    token: u64,
    place_replicas: impl FnOnce() -> Result<Step, ApiError>,
) -> Result<Step, ApiError> {
    match cluster.state.find_volume(name) {
        None if cluster.state.is_creation_deleted(name, token) => Err(ApiError::ResultDeleted { name: name.into() }),
        None => match cluster.state.validate_new_name(name).and_then(|()| place_replicas()) {
            Err(ApiError::PlacementImpossible { .. }) if is_purge_pending(cluster.state, cluster.servers, pool) => {
                Ok(Step::Wait)
            }
            result => result,
        },
        Some(record) if record.creation_token != token => Err(ApiError::VolumeExists { name: name.into() }),
        Some(record) if record.config.primary.is_some() => Ok(Step::FinishWithVolume(record.config.volume_id)),
        Some(_) => Ok(Step::Wait),
    }
}

/// Returns the reservations of the command that grows the volume.
pub(super) fn validate_growth(
    cluster: ClusterView,
    record: &VolumeRecord,
    size_bytes: u64,
) -> Result<Vec<Reservation>, ApiError> {
    let added_bytes = size_bytes.saturating_sub(record.config.get_target_size_bytes());
    let mut server_ids = record.config.iter_locations().map(|location| location.server_id);
    let Some(server_id) =
        server_ids.find(|id| added_bytes > 0 && is_overcommitted(cluster.state, cluster.servers, *id, added_bytes))
    else {
        return Ok(record.config.iter_locations().map(|location| (location.server_id, Resource::Replica)).collect());
    };
    let server = cluster.state.get_server_name(server_id);
    let reason = format!("with size_bytes={size_bytes}, server {server:?} would exceed max_provisioned_percent");
    Err(ApiError::PlacementImpossible { name: record.config.name.to_string(), reason })
}

/// Refuses a move that could not end, unless servers are added or space is freed.
fn validate_pool_change(cluster: ClusterView, record: &VolumeRecord, pool: &PoolName) -> Result<(), ApiError> {
    cluster.state.require_pools()?;
    let (view, config) = (cluster.build_view(record), &record.config);
    let server_ids = config.iter_locations().map(|location| location.server_id);
    let mut server_ids = Vec::from_iter(server_ids.filter(|server_id| cluster.state.is_in_pool(*server_id, pool)));
    while server_ids.len() < REPLICA_COUNT && *pool != config.pool {
        let request = PlacementRequest {
            compute_demand: &|server_id| compute_demand(&view, server_id),
            ..PlacementRequest::for_new_volume(pool, config.get_target_size_bytes(), &server_ids, config.revision.0)
        };
        let server_id = choose_server(cluster.state, cluster.servers, &request)
            .map_err(|reason| ApiError::PlacementImpossible { name: config.name.to_string(), reason })?;
        server_ids.push(server_id);
    }
    Ok(())
}

fn place_volume(
    cluster: ClusterView,
    name: &str,
    pool: &PoolName,
    size_bytes: u64,
    token: u64,
    import_token: Option<u64>,
) -> Result<Step, ApiError> {
    let revision = cluster.state.get_revision();
    let build_command = |servers| Command::CreateVolume {
        name: name.into(),
        size_bytes,
        token,
        servers,
        revision,
        import_token,
        pool: pool.clone(),
    };
    let mut servers = Vec::new();
    while servers.len() < REPLICA_COUNT {
        let request = PlacementRequest::for_new_volume(pool, size_bytes, &servers, token);
        match choose_server(cluster.state, cluster.servers, &request) {
            Ok(server_id) => servers.push(server_id),
            Err(reason) => {
                let creation = BlockedCreation { pool: pool.clone(), size_bytes, image_holder_ids: None };
                return creation.choose_step(cluster, build_command(Vec::new()), name, reason);
            }
        }
    }
    let reservations = servers.iter().map(|server_id| (*server_id, Resource::Replica)).collect();
    Ok(Step::Propose(build_command(servers), reservations))
}
