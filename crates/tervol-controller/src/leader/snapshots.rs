//! The steps of snapshot and clone requests, and the listings of snapshots.

use tervol_protocol::{
    CloneOrigin, ControlCommand, GatewayId, NodeId, REPLICA_COUNT, SnapshotListing, SnapshotSummary, Timestamp,
    VolumeId,
};

use super::admin::Step;
use super::servers::Resource;
use super::view::VolumeView;
use super::{AdminReply, Leader};
use crate::api::{ApiError, SnapshotStatus};
use crate::state::{CloneCommand, SnapshotCommand, SnapshotCommandKind, SnapshotRecord};
use crate::{ClusterState, Command, VolumeRecord};

pub(super) struct SnapshotGoal {
    pub volume_id: VolumeId,
    pub command: SnapshotCommand,
    /// A gateway releases its attachment just after its last client has left, so a rollback waits until this time.
    pub detach_deadline: Timestamp,
}

impl SnapshotGoal {
    pub fn choose_step(&self, now: Timestamp, state: &ClusterState, name: &str) -> Result<Step, ApiError> {
        let Self { volume_id, ref command, detach_deadline } = *self;
        let record =
            state.get_volumes().get(&volume_id).ok_or_else(|| ApiError::UnknownVolume { name: name.into() })?;
        if record.registry.has_completed(command.token) {
            return Ok(Step::Finish(match command.kind {
                SnapshotCommandKind::Create => {
                    AdminReply::Snapshot(describe_snapshot(record.get_snapshot(&command.snapshot_name)?))
                }
                SnapshotCommandKind::Delete | SnapshotCommandKind::Rollback => AdminReply::Done,
            }));
        }
        match state.check_snapshot_command(record, command) {
            Ok(true) => {
                let (previous_operation_id, command) = (record.registry.last_operation_id, command.clone());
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
    /// As of the request. An error matters only if no earlier attempt has created the clone.
    origin: Result<CloneOrigin, ApiError>,
}

impl CloneGoal {
    pub fn new(state: &ClusterState, source_name: String, snapshot_name: String) -> Self {
        let source =
            state.find_volume(&source_name).ok_or_else(|| ApiError::UnknownVolume { name: source_name.clone() });
        let origin = source.and_then(|source| {
            Ok(CloneOrigin { volume_id: source.config.volume_id, snapshot_id: source.get_snapshot(&snapshot_name)?.id })
        });
        Self { source_name, snapshot_name, origin }
    }
}

impl Leader {
    /// Also makes the volume's servers accept the gateway's reads. To a gateway without a grant, no volume exists.
    pub(super) fn send_snapshot_list(
        &mut self,
        state: &ClusterState,
        gateway_id: GatewayId,
        request_id: u64,
        name: &str,
    ) {
        let record = state.find_volume(name).filter(|_| state.is_granted(gateway_id, name));
        if let Some(record) = record.filter(|record| !record.config.readers.contains(&gateway_id)) {
            self.outbox.propose(Command::AddReader { volume_id: record.config.volume_id, gateway_id });
        }
        self.outbox.send(NodeId::Gateway(gateway_id), build_listing(state, request_id, record));
    }

    /// A clone shares the data on the source's servers, so there is no choice of placement.
    pub(super) fn place_clone(
        &self,
        now: Timestamp,
        state: &ClusterState,
        goal: &CloneGoal,
        name: &str,
        token: u64,
    ) -> Result<Step, ApiError> {
        let origin = goal.origin.clone()?;
        let source = (state.get_volumes().get(&origin.volume_id))
            .ok_or_else(|| ApiError::UnknownVolume { name: goal.source_name.clone() })?;
        if source.registry.snapshots.iter().all(|snapshot| snapshot.id != origin.snapshot_id) {
            let (volume, name) = (goal.source_name.clone(), goal.snapshot_name.clone());
            return Err(ApiError::UnknownSnapshot { volume, name });
        }
        let (view, config) = (VolumeView::new(now, self.options, state, source, &self.servers), &source.config);
        let is_in_sync = |replica_id| config.find_member(replica_id).is_some_and(|member| view.is_in_sync(member));
        let mut locations: Vec<_> = config.iter_locations().collect();
        locations.sort_by_key(|location| {
            (!is_in_sync(location.replica_id), config.retiring_member == Some(location.replica_id))
        });
        locations.truncate(REPLICA_COUNT);
        let member_count = locations.iter().filter(|location| is_in_sync(location.replica_id)).count();
        if member_count < 2 || source.is_being_deleted(origin) {
            return Ok(Step::Wait);
        }
        let servers: Vec<_> = locations.iter().map(|location| location.server_id).collect();
        let reservations = servers.iter().map(|server_id| (*server_id, Resource::Replica)).collect();
        let command =
            CloneCommand { name: name.into(), token, origin, servers, member_count, revision: state.get_revision() };
        Ok(Step::Propose(Command::CloneVolume(command), reservations))
    }
}

pub(super) fn describe_snapshot(snapshot: &SnapshotRecord) -> SnapshotStatus {
    let SnapshotRecord { id, content_id, ref name, lsn, size_bytes, unix_milliseconds } = *snapshot;
    SnapshotStatus { name: name.clone(), snapshot_id: id.0, content_id, lsn: lsn.0, size_bytes, unix_milliseconds }
}

fn build_listing(state: &ClusterState, request_id: u64, record: Option<&VolumeRecord>) -> ControlCommand {
    let summarize = |snapshot: &SnapshotRecord| SnapshotSummary {
        id: snapshot.id,
        name: snapshot.name.clone(),
        size_bytes: snapshot.size_bytes,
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
