//! The steps of snapshot and clone requests, and the listings of snapshots.

use tervol_protocol::{
    CloneOrigin, ControlCommand, GatewayId, NodeId, PoolName, REPLICA_COUNT, ReplicaSpace, Revision, ServerId, Sharing,
    SnapshotId, SnapshotListing, SnapshotSummary, Timestamp, VolumeId,
};

use super::AdminReply;
use super::admin::Step;
use super::images::Image;
use super::ledger::Demand;
use super::outbox::Outbox;
use super::placement::{PlacementRequest, Rejection, Rejections, check_server, mix_bits};
use super::retention::BlockedCreation;
use super::servers::{Reservation, Resource};
use super::spreading::{count_pending_replicas, is_spreading_awaited};
use super::view::{ClusterView, VolumeView};
use crate::state::{CloneCommand, SnapshotCommand, SnapshotCommandKind, SnapshotRecord};
use crate::{ClusterState, Command, VolumeRecord};
use tervol_api::{ApiError, ParentStatus, SnapshotStatus};

pub(super) struct SnapshotGoal {
    pub volume_id: VolumeId,
    pub command: SnapshotCommand,
    /// A gateway releases its attachment just after its last client has left, so a rollback waits until this time.
    detach_deadline: Timestamp,
    /// The snapshot that had the name at the time of the request. A later one is neither deleted nor restored.
    snapshot_id: Option<SnapshotId>,
    /// The state's revision at that time. A pending snapshot has no higher ID, and one that is requested later has.
    request_revision: Revision,
    /// Whether that snapshot had the content before the last rollback. The request must not undo any other one.
    is_undo: bool,
}

impl SnapshotGoal {
    pub fn new(cluster: ClusterView, record: &VolumeRecord, mut command: SnapshotCommand) -> Self {
        if command.kind == SnapshotCommandKind::ReversibleRollback && !cluster.state.is_retention_enabled(record) {
            command.kind = SnapshotCommandKind::Rollback;
        }
        let snapshot_id = record.registry.find_snapshot(&command.snapshot_name).map(|snapshot| snapshot.id);
        let detach_deadline = cluster.now + cluster.timeouts.client_release;
        let is_undo = command.kind != SnapshotCommandKind::Delete
            && snapshot_id.is_some()
            && snapshot_id == record.registry.undo_snapshot_id;
        Self {
            volume_id: record.config.volume_id,
            command,
            detach_deadline,
            snapshot_id,
            request_revision: cluster.state.get_revision(),
            is_undo,
        }
    }

    pub fn choose_step(&self, now: Timestamp, state: &ClusterState, name: &str) -> Result<Step, ApiError> {
        let Self { volume_id, ref command, detach_deadline, snapshot_id, request_revision, is_undo } = *self;
        let record = state.find_live_volume(volume_id).ok_or_else(|| ApiError::UnknownVolume { name: name.into() })?;
        if record.registry.has_completed(command.token) {
            return Ok(Step::Finish(match command.kind {
                SnapshotCommandKind::Create => {
                    let snapshot = (record.registry.find_snapshot(&command.snapshot_name))
                        .filter(|snapshot| snapshot.creation_token.is_none_or(|token| token == command.token))
                        .ok_or_else(|| ApiError::ResultDeleted { name: command.snapshot_name.clone() })?;
                    AdminReply::Snapshot(describe_snapshot(snapshot, None))
                }
                _ => AdminReply::Done,
            }));
        }
        match state.check_snapshot_command(record, command) {
            Ok(true) => {
                if let Some(snapshot) = record.registry.find_snapshot(&command.snapshot_name)
                    && snapshot_id.map_or(snapshot.id.0 > request_revision.0, |id| id != snapshot.id)
                {
                    return Err(ApiError::UnknownSnapshot { volume: name.into(), name: snapshot.name.clone() });
                }
                if is_undo && record.registry.undo_snapshot_id != snapshot_id {
                    let reason = format!(
                        "another rollback of volume {name:?} has ended, so snapshot {:?} no longer precedes the last one",
                        command.snapshot_name
                    );
                    return Err(ApiError::MalformedRequest { reason });
                }
                let previous_operation_id = record.registry.last_operation_id;
                let command = command.clone();
                Ok(Step::Propose(
                    Command::StartSnapshotOperation { volume_id, previous_operation_id, command },
                    Vec::new(),
                ))
            }
            Ok(false) => Ok(Step::Wait),
            Err(ApiError::VolumeAttached { .. }) if now < detach_deadline => Ok(Step::Wait),
            Err(error) => Err(error),
        }
    }
}

pub(super) struct CloneGoal {
    pub source_name: String,
    pub snapshot_name: String,
    /// That of the source at the time of the request.
    pub pool: PoolName,
    /// The origin at the time of the request. An error matters only if no earlier attempt has created the clone.
    origin: Result<CloneOrigin, ApiError>,
    request_time: Timestamp,
}

impl CloneGoal {
    pub fn new(cluster: ClusterView, source_name: String, snapshot_name: String) -> Self {
        let source = cluster
            .state
            .find_volume(&source_name)
            .ok_or_else(|| ApiError::UnknownVolume { name: source_name.clone() });
        let pool = source.as_ref().map(|source| source.config.pool.clone()).unwrap_or_default();
        let origin = source.and_then(|source| {
            Ok(CloneOrigin { volume_id: source.config.volume_id, snapshot_id: source.get_snapshot(&snapshot_name)?.id })
        });
        Self { source_name, snapshot_name, pool, origin, request_time: cluster.now }
    }
}

/// Returns the servers of a new clone of `source`, and how many of the first ones have `image` and become members. An
/// absent server of the source fills up the three, because it probably has the image when it returns.
fn choose_clone_servers(source: &VolumeView, image: Image, seed: u64) -> Result<(Vec<ServerId>, usize), Rejections> {
    let config = source.config;
    let (holder_ids, absent_ids) = list_image_servers(source, image);
    let check_candidate = |chosen_ids: &[ServerId], server_id| {
        let request = PlacementRequest {
            image: Some(image),
            ..PlacementRequest::for_new_volume(&config.pool, config.size_bytes, chosen_ids, 0)
        };
        check_server(source.state, source.servers, &request, server_id)
    };
    let mut chosen_ids = Vec::new();
    for _ in 0..REPLICA_COUNT {
        let candidates = holder_ids.iter().filter_map(|&id| {
            let clone_count = image.count_clones(id) + count_pending_replicas(source, id);
            Some((check_candidate(&chosen_ids, id).ok()?, clone_count, mix_bits(id.0 ^ seed), id))
        });
        let best = candidates.min();
        chosen_ids.extend(best.map(|(.., server_id)| server_id));
    }
    let member_count = chosen_ids.len();
    if member_count < 2 {
        let mut rejections = Rejections::default();
        for server_id in holder_ids.into_iter().filter(|server_id| !chosen_ids.contains(server_id)) {
            if let Err(rejection) = check_candidate(&chosen_ids, server_id) {
                rejections.record_rejection(server_id, rejection);
            }
        }
        return Err(rejections);
    }
    let is_usable =
        |server_id: &ServerId| matches!(check_candidate(&chosen_ids, *server_id), Ok(_) | Err(Rejection::Offline));
    let learner_id = absent_ids.into_iter().find(is_usable).filter(|_| member_count < REPLICA_COUNT);
    chosen_ids.extend(learner_id);
    Ok((chosen_ids, member_count))
}

/// Returns the servers of the pool that can start a clone's member from `image`, and those whose replica of `source` is not in sync.
fn list_image_servers(source: &VolumeView, image: Image) -> (Vec<ServerId>, Vec<ServerId>) {
    let config = source.config;
    let is_in_sync = |replica_id| config.find_member(replica_id).is_some_and(|member| source.is_in_sync(member));
    let absent_locations = config.iter_locations().filter(|location| !is_in_sync(location.replica_id));
    let absent_ids: Vec<_> = absent_locations.map(|location| location.server_id).collect();
    let mut holder_ids = image.list_servers();
    holder_ids.retain(|server_id| {
        !absent_ids.contains(server_id)
            && image.is_held_by(*server_id)
            && source.state.is_in_pool(*server_id, &config.pool)
    });
    (holder_ids, absent_ids)
}

pub(super) fn describe_parent(state: &ClusterState, record: &VolumeRecord) -> Option<ParentStatus> {
    let origin = record.config.origin?;
    let source = state.find_live_volume(origin.volume_id);
    let mut snapshots = source.iter().flat_map(|source| &source.registry.snapshots);
    Some(ParentStatus {
        volume: source.map(|source| source.config.name.to_string()),
        snapshot: snapshots.find(|snapshot| snapshot.id == origin.snapshot_id).map(|snapshot| snapshot.name.clone()),
        is_flattening: record.config.is_flattening(),
    })
}

pub(super) fn describe_snapshot(snapshot: &SnapshotRecord, space: Option<&ReplicaSpace>) -> SnapshotStatus {
    let SnapshotRecord { id, content_id, ref name, lsn, size_bytes, unix_milliseconds, .. } = *snapshot;
    let used_bytes = space.map_or(0, |space| space.get_snapshot_bytes(id));
    SnapshotStatus {
        name: name.clone(),
        snapshot_id: id.0,
        content_id,
        content_id_text: content_id.to_string(),
        lsn: lsn.0,
        size_bytes,
        used_bytes,
        unix_milliseconds,
    }
}

fn build_listing(
    state: &ClusterState,
    gateway_id: GatewayId,
    request_id: u64,
    record: Option<&VolumeRecord>,
) -> ControlCommand {
    let requires_ids = record.is_some_and(|record| state.is_gateway_unadmitted(gateway_id, record));
    let summarize = |snapshot: &SnapshotRecord| SnapshotSummary {
        id: snapshot.id,
        name: snapshot.name.clone(),
        size_bytes: snapshot.size_bytes,
        unix_milliseconds: Some(snapshot.unix_milliseconds),
        requires_ids,
    };
    let list_snapshots = |record: &VolumeRecord| SnapshotListing {
        config: record.config.clone(),
        snapshots: record.registry.snapshots.iter().map(summarize).collect(),
    };
    let listing = record.map(list_snapshots);
    ControlCommand::SnapshotList {
        cluster_id: state.get_cluster_id(),
        request_id,
        revision: state.get_revision(),
        listing,
    }
}

/// Each replica needs room for what it inherits.
pub(super) fn validate_flattening(cluster: ClusterView, record: &VolumeRecord) -> Result<(), ApiError> {
    let config = &record.config;
    for location in config.iter_locations().filter(|_| config.origin.is_some() && !config.is_flattening()) {
        let space = &cluster.servers.get_observation(location.server_id).space;
        // The ledger holds no reservation for a flattening, so those in progress are added here.
        let is_flattening = |id| cluster.state.get_volumes().get(&id).is_some_and(|other| other.config.is_flattening());
        let replicas = space.get_report().replicas.iter();
        let copies =
            replicas.filter(|replica| replica.volume_id == config.volume_id || is_flattening(replica.volume_id));
        let copy_bytes = copies.map(|replica| replica.inherited_bytes).sum();
        if !space.has_free_space(Demand { copy_bytes, ..Demand::default() }) {
            let server = cluster.state.get_server_name(location.server_id);
            let reason =
                format!("flattening needs copy_bytes={copy_bytes} on server={server}, which has too little free space");
            return Err(ApiError::PlacementImpossible { name: config.name.to_string(), reason });
        }
    }
    Ok(())
}

pub(super) fn place_clone(cluster: ClusterView, goal: &CloneGoal, name: &str, token: u64) -> Result<Step, ApiError> {
    let origin = goal.origin.clone()?;
    let source = (cluster.state.find_live_volume(origin.volume_id))
        .ok_or_else(|| ApiError::UnknownVolume { name: goal.source_name.clone() })?;
    if source.registry.snapshots.iter().all(|snapshot| snapshot.id != origin.snapshot_id) {
        let volume = goal.source_name.clone();
        let name = goal.snapshot_name.clone();
        return Err(ApiError::UnknownSnapshot { volume, name });
    }
    if source.is_being_deleted(origin) {
        return Ok(Step::Wait);
    }
    if source.config.held_regions.has_divergence() {
        let reason =
            format!("the replicas of source={} differ; see TervolProofFailed in docs/runbook.md", goal.source_name);
        return Err(ApiError::PlacementImpossible { name: name.into(), reason });
    }
    let view = cluster.build_view(source);
    let image = Image::new(cluster.state, cluster.servers, origin.volume_id, origin.snapshot_id);
    let build_command = |servers, member_count| {
        let (name, revision, sharing) = (name.into(), cluster.state.get_revision(), Sharing::Image);
        Command::CloneVolume(CloneCommand { name, token, origin, servers, member_count, revision, sharing })
    };
    let (servers, member_count) = match choose_clone_servers(&view, image, token) {
        Ok((servers, _)) if is_spreading_awaited(&view, image, &servers, goal.request_time) => return Ok(Step::Wait),
        Ok(placement) => placement,
        Err(_) if view.count_in_sync() < 2 => return Ok(Step::Wait),
        Err(_) if cluster.state.iter_servers_outside_pool(view.config).next().is_some() => {
            let reason = format!(
                "source={} is moving to pool {:?}, and a clone needs two of its replicas there",
                goal.source_name, view.config.pool
            );
            return Err(ApiError::PlacementImpossible { name: name.into(), reason });
        }
        Err(rejections) => {
            let pool = view.config.pool.clone();
            let reason = format!(
                "a clone needs two of its source's servers, but {}",
                rejections.describe_causes(cluster.state, &pool)
            );
            let (size_bytes, image_holder_ids) = (view.config.size_bytes, Some(list_image_servers(&view, image).0));
            let creation = BlockedCreation { pool, size_bytes, image_holder_ids };
            return creation.choose_step(cluster, build_command(Vec::new(), 0), name, reason);
        }
    };
    let reservations = servers.iter().map(|server_id| (*server_id, Resource::Replica)).collect();
    Ok(Step::Propose(build_command(servers, member_count), reservations))
}

/// Returns whether `record` was created together with other clones of a snapshot group.
pub(super) fn is_group_clone(state: &ClusterState, record: &VolumeRecord) -> bool {
    let is_sibling = |other: &VolumeRecord| {
        other.creation_token == record.creation_token && other.config.volume_id != record.config.volume_id
    };
    find_origin_snapshot(state, record).is_some_and(|(_, snapshot)| snapshot.group.is_some())
        && state.get_volumes().values().any(is_sibling)
}

fn find_origin_snapshot<'a>(
    state: &'a ClusterState,
    record: &VolumeRecord,
) -> Option<(&'a VolumeRecord, &'a SnapshotRecord)> {
    let origin = record.config.origin?;
    let source = state.find_live_volume(origin.volume_id)?;
    Some((source, source.registry.snapshots.iter().find(|snapshot| snapshot.id == origin.snapshot_id)?))
}

/// Below cluster version 7, only the request of a group clone can place it again. Returns the command that abandons the
/// clone `name`, if that has lost a server and the request could place it now.
pub(super) fn abandon_stalled_clone(cluster: ClusterView, goal: &CloneGoal, name: &str, token: u64) -> Option<Command> {
    let record = cluster.state.find_volume(name).filter(|record| record.find_pending_origin().is_some())?;
    let view = cluster.build_view(record);
    let is_stalled = !cluster.state.has_corrected_transitions()
        && cluster.now >= goal.request_time + cluster.timeouts.pending_clone
        && view.iter_voters().any(|voter| view.get_server(voter).lost_since.is_some())
        && record.validate_deletion(false).is_ok();
    (is_stalled && matches!(place_clone(cluster, goal, name, token), Ok(Step::Propose(..))))
        .then_some(Command::AbandonClone { volume_id: record.config.volume_id })
}

/// Returns the command that places the pending clone of `view` again, if that is possible now.
pub(super) fn replace_clone(view: &VolumeView, request_time: Timestamp) -> Option<(Command, Vec<Reservation>)> {
    let (source, snapshot) =
        find_origin_snapshot(view.state, view.record).filter(|_| view.state.has_corrected_transitions())?;
    let cluster = ClusterView { now: view.now, timeouts: &view.timeouts, state: view.state, servers: view.servers };
    let goal =
        CloneGoal { request_time, ..CloneGoal::new(cluster, source.config.name.to_string(), snapshot.name.clone()) };
    match place_clone(cluster, &goal, &view.config.name, view.record.creation_token) {
        Ok(Step::Propose(Command::CloneVolume(clone), reservations)) => {
            Some((Command::ReplaceClone { volume_id: view.config.volume_id, clone }, reservations))
        }
        _ => None,
    }
}

/// Also makes the volume's servers accept the gateway's reads. To a gateway without a grant, no volume exists.
pub(super) fn send_snapshot_list(
    outbox: &mut Outbox,
    state: &ClusterState,
    gateway_id: GatewayId,
    request_id: u64,
    name: &str,
) {
    let record = state.find_volume(name).filter(|_| state.is_granted(gateway_id, name));
    // An empty listing would end the gateway's readers, whose grant or volume a controller recovery has yet to restore.
    if record.is_none()
        && (state.is_recovery_open() && !state.is_granted(gateway_id, name)
            || state.is_granted(gateway_id, name) && state.validate_unreserved_name(name).is_err())
    {
        return;
    }
    if let Some(record) = record.filter(|record| !record.config.readers.contains(&gateway_id)) {
        outbox.propose(Command::AddReader { volume_id: record.config.volume_id, gateway_id });
    }
    outbox.send(NodeId::Gateway(gateway_id), build_listing(state, gateway_id, request_id, record));
}
