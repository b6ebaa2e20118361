//! The state and the commands.

mod access;
mod attachment;
mod attribution;
mod clone;
mod command;
mod election;
mod encoding;
mod event_log;
mod fence;
mod first_revision;
mod idempotency;
mod import;
mod membership;
mod reconstruction;
mod record;
mod recovery;
mod refusal;
mod registration;
mod release;
mod removal;
mod repair_log;
mod retention;
mod shard_key;
mod slowness;
mod snapshot;
mod space;
mod timeline;
mod transaction;
mod update;
mod volume;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::protocol::{ClusterId, Revision, ServerId, VolumeId};
use serde::{Deserialize, Serialize};

pub use self::clone::CloneCommand;
pub use self::import::ImportCommand;

pub use self::access::{AccessState, GatewayGrants};
pub use self::attachment::{AttachCommand, AttachRequest};
pub use self::attribution::DeferredRequest;
pub use self::command::{BalanceScope, Command, ElectionCause, ElectionKind, MoveCause};
pub use self::event_log::EventLog;
pub use self::fence::{Fences, NameFences};
pub use self::idempotency::TokenHistory;
pub use self::reconstruction::{Reconstruction, RecoveryCommand, ReportedReplica, TimelineChecks, VolumeHistory};
pub use self::record::{AbsentDisk, ReplicaRecord, ServerLoad, ServerRecord, VolumeRecord};
pub(crate) use self::retention::parse_deleted_name;
pub use self::retention::{Deletion, PurgeCause, Retention, RetentionState};
pub use self::slowness::SlowDelay;
pub(crate) use self::snapshot::validate_snapshot_name;
pub use self::snapshot::{SnapshotCommand, SnapshotCommandKind, SnapshotRecord, SnapshotRegistry};
pub use self::timeline::Timelines;
use self::transaction::Transaction;
pub use self::transaction::{Applied, VolumeChange};
pub use self::update::VolumeUpdate;
pub(crate) use self::volume::{validate_name, validate_volume};
use crate::api::{EventKind, RebuildLimits, SpaceLimits};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterState {
    pub cluster_id: Option<ClusterId>,
    pub revision: Revision,
    /// A `CreateVolume` based on an earlier revision could be a duplicate that revives a deleted volume.
    pub last_deletion_revision: Revision,
    pub servers: BTreeMap<ServerId, ServerRecord>,
    pub volumes: BTreeMap<VolumeId, VolumeRecord>,
    pub volume_ids_by_name: BTreeMap<String, VolumeId>,
    /// Volumes in an election, with learners, or without exactly three voting members.
    pub unsettled_volumes: BTreeSet<VolumeId>,
    /// The IDs of a source and of its clone, for each config with an origin.
    #[serde(default)]
    pub clone_links: BTreeSet<(VolumeId, VolumeId)>,
    pub limits: RebuildLimits,
    pub limits_version: u64,
    pub access: access::AccessState,
    pub unix_milliseconds: u64,
    pub event_log: event_log::EventLog,
    pub event_counts: BTreeMap<EventKind, u64>,
    #[serde(default)]
    pub election_counts: BTreeMap<ElectionKind, u64>,
    /// False while log entries of format 2 are replayed, which fenced only open connections.
    #[serde(default)]
    pub has_fences: bool,
    #[serde(default)]
    pub first_revision: Revision,
    #[serde(default)]
    pub space_limits: SpaceLimits,
    /// What faults have left uneven.
    #[serde(default)]
    pub pending_balance: Option<BalanceScope>,
    #[serde(default)]
    pub retention: retention::RetentionState,
    #[serde(default)]
    pub reconstruction: reconstruction::Reconstruction,
    #[serde(default)]
    pub deferred_actors: attribution::DeferredActors,
    /// The `report_id` of the last repair that was logged for each replica.
    #[serde(default)]
    pub logged_repairs: BTreeMap<(ServerId, VolumeId), u64>,
    #[serde(default)]
    pub timelines: timeline::Timelines,
    #[serde(default)]
    pub outages: Vec<(ServerId, Duration)>,
    #[serde(default)]
    pub token_history: idempotency::TokenHistory,
}

impl ClusterState {
    /// Applies `command` if its preconditions hold.
    pub fn apply(&mut self, command: &Command) {
        let mut transaction = Transaction { state: self, applied: Applied::default() };
        transaction.execute_with_actor(command);
        transaction.record_removed_replicas();
        transaction.resolve_pending_handovers();
    }

    /// Derives the fields that a stored state of format 2 lacks.
    pub(crate) fn upgrade_format(mut self) -> Self {
        let max_id = crate::protocol::ReplicaId(self.revision.0);
        for server in self.servers.values_mut().filter(|server| server.last_replica_id.is_none()) {
            server.last_replica_id = Some(max_id);
            server.removed_replicas = crate::protocol::RemovedReplicas::new(max_id);
        }
        self.index_clones()
    }

    pub(crate) fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id.unwrap_or_default()
    }

    pub(crate) fn find_volume(&self, name: &str) -> Option<&VolumeRecord> {
        self.volume_ids_by_name.get(name).map(|volume_id| &self.volumes[volume_id])
    }

    pub(crate) fn get_server_name(&self, server_id: ServerId) -> &str {
        &self.servers[&server_id].registration.name
    }
}
