//! The replicated state machine. Every safety rule of the control plane is checked here.

mod access;
mod attachment;
mod attachment_state;
mod attribution;
mod clone;
mod command;
mod divergence;
mod election;
mod event_log;
mod expired_tokens;
mod fence;
mod idempotency;
mod import;
mod late_retry;
mod membership;
#[cfg(feature = "conversion")]
mod migration;
mod mirror;
mod pools;
mod reconstruction;
mod record;
mod recovery;
mod refusal;
mod registration;
mod release;
mod repair_log;
mod retained_replicas;
mod retention;
mod shard_key;
mod slowness;
mod snapshot;
mod snapshot_group;
mod space;
mod tenants;
mod timeline;
mod token;
mod transaction;
mod update;
mod version;
mod volume;
mod volume_locks;
mod witnesses;
mod writers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{ClusterId, ClusterVersion, GatewayId, Revision, ServerId, VolumeId};

pub use self::attachment::AttachCommand;
pub use self::clone::CloneCommand;
pub use self::command::{BalanceScope, Command, ElectionCause, ElectionKind, MoveCause};
pub(crate) use self::election::compute_seal_quorum;
pub(crate) use self::expired_tokens::{TokenAge, TokenScope};
pub(crate) use self::import::ImportProgress;
pub use self::import::{ImportCommand, ImportCompletion, ImportStep};
pub(crate) use self::membership::is_proposal_resolved;
#[cfg(feature = "conversion")]
pub(crate) use self::migration::{convert_legacy_state, finish_conversion};
pub use self::reconstruction::RecoveryCommand;
pub(crate) use self::record::ReplicaRecord;
pub use self::record::{ServerLoad, ServerRecord, VolumeRecord};
pub(crate) use self::recovery::RecoveryOrder;
pub(crate) use self::registration::{is_disk_current, is_next_boot};
pub(crate) use self::retained_replicas::MAX_RETAINED_REPLICA_COUNT;
pub(crate) use self::retention::RetainedItem;
pub use self::retention::{PurgeCause, Retention};
pub use self::slowness::SlowDelay;
pub use self::snapshot::{SnapshotCommand, SnapshotCommandKind, SnapshotRecord, SnapshotRegistry};
pub use self::snapshot_group::{GroupMembership, MemberCommand};
use self::transaction::Transaction;
pub use self::transaction::{Applied, VolumeChange};
pub use self::update::VolumeUpdate;
pub(crate) use self::volume::validate_volume;
pub(crate) use self::volume_locks::WITNESSED_EPOCH_INTERVAL;
pub use self::witnesses::Witnesses;
pub(crate) use self::witnesses::{compute_read_quorum, compute_write_quorum};
use tervol_api::{Event, EventKind, RebuildLimits, SpaceLimits};
pub(crate) use tervol_api::{validate_grant, validate_name, validate_snapshot_name};
pub(crate) use token::{get_token_origin, tag_update_token};

/// A new field takes a tag above all others, because `skip_if` omits only trailing fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ClusterState {
    /// No node uses a message, a command or a stored format of a later version.
    #[n(0)]
    cluster_version: ClusterVersion,
    #[n(1)]
    cluster_id: Option<ClusterId>,
    #[n(2)]
    revision: Revision,
    /// A `CreateVolume` based on an earlier revision could be a duplicate that revives a deleted volume.
    #[n(3)]
    last_deletion_revision: Revision,
    #[n(4)]
    servers: BTreeMap<ServerId, ServerRecord>,
    #[n(5)]
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    #[n(6)]
    volume_ids_by_name: BTreeMap<String, VolumeId>,
    /// Volumes in an election, with learners, or without exactly three voting members.
    #[n(7)]
    unsettled_volumes: BTreeSet<VolumeId>,
    /// The IDs of a source and of its clone, for each config with an origin.
    #[n(8)]
    clone_links: BTreeSet<(VolumeId, VolumeId)>,
    #[cbor(n(41), skip_if = "tervol_protocol::encoding::is_default")]
    snapshot_groups: snapshot_group::SnapshotGroups,
    #[n(9)]
    limits: RebuildLimits,
    #[n(10)]
    limits_version: u64,
    #[n(11)]
    access: access::AccessState,
    #[n(12)]
    unix_milliseconds: u64,
    #[n(13)]
    event_log: event_log::EventLog,
    #[n(14)]
    event_counts: BTreeMap<EventKind, u64>,
    #[n(15)]
    election_counts: BTreeMap<ElectionKind, u64>,
    #[n(17)]
    space_limits: SpaceLimits,
    /// What faults have left uneven.
    #[n(18)]
    pending_balance: Option<BalanceScope>,
    #[n(19)]
    retention: retention::RetentionState,
    #[n(20)]
    reconstruction: reconstruction::Reconstruction,
    #[n(21)]
    deferred_actors: attribution::DeferredActors,
    /// The `report_id` of the last repair that was logged for each replica.
    #[n(22)]
    logged_repairs: BTreeMap<(ServerId, VolumeId), u64>,
    #[n(23)]
    timelines: timeline::Timelines,
    #[n(24)]
    outages: Vec<(ServerId, Duration)>,
    #[n(25)]
    token_history: idempotency::TokenHistory,
    #[n(26)]
    witnesses: Witnesses,
    #[n(40)]
    #[cbor(default, skip_if = "BTreeMap::is_empty")]
    volume_locks: BTreeMap<VolumeId, volume_locks::VolumeLock>,
    #[cbor(n(42), skip_if = "BTreeMap::is_empty")]
    tenants: BTreeMap<String, tervol_api::TenantQuota>,
    #[cbor(n(45), default, skip_if = "tervol_protocol::encoding::is_default")]
    expired_tokens: expired_tokens::ExpiredTokens,
    #[cbor(n(46), default, skip_if = "Vec::is_empty")]
    offline_gateway_ids: Vec<GatewayId>,
    /// The size that the primary may still report, for each volume whose committed size it is not known to have.
    #[cbor(n(47), default, skip_if = "BTreeMap::is_empty")]
    unconfirmed_resizes: BTreeMap<VolumeId, u64>,
    /// Empty before cluster version 8.
    #[cbor(n(50), default, skip_if = "tervol_protocol::encoding::is_default")]
    mirrors: mirror::Mirrors,
}

impl ClusterState {
    /// Applies `command` if its preconditions hold.
    pub fn apply(&mut self, command: &Command) -> Applied {
        let (revision, sequence) = (self.revision, self.event_log.get_next_sequence());
        let mut transaction = Transaction { state: self, applied: Applied::default() };
        transaction.execute_with_actor(command);
        transaction.resolve_pending_handovers();
        transaction.abort_interrupted_groups();
        // A witness stores only revisions, so a change without a config needs one too.
        if transaction.state.revision == revision && transaction.state.event_log.get_next_sequence() != sequence {
            transaction.allocate_id();
        }
        // A deletion carries the last revision, and a server that has it creates no replica from an earlier config.
        transaction.applied.changes.sort_by_key(|change| !transaction.state.volumes.contains_key(&change.volume_id));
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

    pub(crate) fn get_outages(&self) -> &[(ServerId, Duration)] {
        &self.outages
    }

    pub(crate) fn get_offline_gateway_ids(&self) -> &[GatewayId] {
        &self.offline_gateway_ids
    }

    pub(crate) fn get_pending_balance(&self) -> Option<BalanceScope> {
        self.pending_balance
    }

    pub fn get_space_limits(&self) -> SpaceLimits {
        self.space_limits
    }

    /// Counts the changes of the rebuild limits and of the space limits.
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
        self.event_log.get_recent_events()
    }

    pub(crate) fn get_event_log(&self) -> &event_log::EventLog {
        &self.event_log
    }

    pub fn get_event_counts(&self) -> &BTreeMap<EventKind, u64> {
        &self.event_counts
    }

    pub fn count_elections(&self, kind: ElectionKind) -> u64 {
        self.election_counts.get(&kind).copied().unwrap_or(0)
    }

    pub fn find_volume(&self, name: &str) -> Option<&VolumeRecord> {
        self.volume_ids_by_name.get(name).map(|volume_id| &self.volumes[volume_id])
    }

    /// Returns the volumes whose names are greater than `after`, in name order.
    pub fn iter_volumes_after(&self, after: &str) -> impl Iterator<Item = &VolumeRecord> {
        let range = self.volume_ids_by_name.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        range.map(|(_, volume_id)| &self.volumes[volume_id])
    }

    /// Sorted. A server that is not registered appears as its ID.
    pub(crate) fn list_server_names(&self, server_ids: impl IntoIterator<Item = ServerId>) -> Vec<String> {
        let find_name =
            |id| self.servers.get(&id).map_or_else(|| format!("{id}"), |server| server.registration.name.clone());
        let mut names = Vec::from_iter(server_ids.into_iter().map(find_name));
        names.sort_unstable();
        names
    }

    pub(crate) fn get_server_name(&self, server_id: ServerId) -> &str {
        &self.servers[&server_id].registration.name
    }
}
