//! The replicated state machine. Every safety rule of the control plane is checked here.

mod access;
mod attachment;
mod clone;
mod command;
mod election;
mod membership;
mod record;
mod recovery;
mod refusal;
mod registration;
mod snapshot;
mod transaction;
mod update;
mod volume;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tervol_protocol::{ClusterId, Revision, ServerId, VolumeId};

pub(crate) use self::access::validate_grant;
pub use self::clone::CloneCommand;
pub use self::command::{Command, ElectionCause, MoveCause};
pub(crate) use self::election::compute_seal_quorum;
pub(crate) use self::membership::is_proposal_resolved;
pub(crate) use self::record::ReplicaRecord;
pub use self::record::{ServerLoad, ServerRecord, VolumeRecord};
pub(crate) use self::recovery::RecoveryOrder;
pub(crate) use self::snapshot::validate_snapshot_name;
pub use self::snapshot::{SnapshotCommand, SnapshotCommandKind, SnapshotRecord, SnapshotRegistry};
use self::transaction::Transaction;
pub use self::transaction::{Applied, VolumeChange};
pub use self::update::VolumeUpdate;
pub(crate) use self::volume::{validate_name, validate_volume};
use crate::api::{Event, EventKind, RebuildLimits};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterState {
    cluster_id: Option<ClusterId>,
    revision: Revision,
    /// A `CreateVolume` based on an earlier revision could be a duplicate that revives a deleted volume.
    last_deletion_revision: Revision,
    servers: BTreeMap<ServerId, ServerRecord>,
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    volume_ids_by_name: BTreeMap<String, VolumeId>,
    /// Volumes in an election, with learners, or without exactly three voting members.
    unsettled_volumes: BTreeSet<VolumeId>,
    limits: RebuildLimits,
    limits_version: u64,
    access: access::AccessState,
    unix_milliseconds: u64,
    events: VecDeque<Event>,
    event_counts: BTreeMap<EventKind, u64>,
}

impl ClusterState {
    /// Applies `command` if its preconditions hold.
    pub fn apply(&mut self, command: &Command) -> Applied {
        let mut transaction = Transaction { state: self, applied: Applied::default() };
        transaction.execute(command);
        transaction.applied
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id.unwrap_or_default()
    }

    pub fn get_revision(&self) -> Revision {
        self.revision
    }

    pub fn get_limits(&self) -> RebuildLimits {
        self.limits
    }

    pub(crate) fn get_limits_version(&self) -> u64 {
        self.limits_version
    }

    pub fn get_servers(&self) -> &BTreeMap<ServerId, ServerRecord> {
        &self.servers
    }

    pub fn get_volumes(&self) -> &BTreeMap<VolumeId, VolumeRecord> {
        &self.volumes
    }

    pub(crate) fn get_unsettled_volumes(&self) -> &BTreeSet<VolumeId> {
        &self.unsettled_volumes
    }

    /// Returns the most recent events, oldest first.
    pub fn get_events(&self) -> &VecDeque<Event> {
        &self.events
    }

    pub fn get_event_counts(&self) -> &BTreeMap<EventKind, u64> {
        &self.event_counts
    }

    pub fn find_volume(&self, name: &str) -> Option<&VolumeRecord> {
        self.volume_ids_by_name.get(name).map(|volume_id| &self.volumes[volume_id])
    }

    /// Returns the volumes whose names are greater than `after`, in name order.
    pub fn iter_volumes_after(&self, after: &str) -> impl Iterator<Item = &VolumeRecord> {
        let range = self.volume_ids_by_name.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        range.map(|(_, volume_id)| &self.volumes[volume_id])
    }

    pub(crate) fn get_server_name(&self, server_id: ServerId) -> &str {
        &self.servers[&server_id].registration.name
    }
}
