//! The snapshot of controller format 2. Postcard has no field tags, so each type that has gained a field has a copy here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::Deserialize;

use crate::api::*;
use crate::protocol::*;
use crate::state::*;

#[derive(Deserialize)]
pub(crate) struct ClusterStateV2 {
    cluster_id: Option<ClusterId>,
    revision: Revision,
    last_deletion_revision: Revision,
    servers: BTreeMap<ServerId, ServerRecordV2>,
    volumes: BTreeMap<VolumeId, VolumeRecordV2>,
    volume_ids_by_name: BTreeMap<String, VolumeId>,
    unsettled_volumes: BTreeSet<VolumeId>,
    limits: RebuildLimits,
    limits_version: u64,
    access: AccessStateV2,
    unix_milliseconds: u64,
    event_log: EventLogV2,
    event_counts: BTreeMap<EventKind, u64>,
}

impl From<ClusterStateV2> for ClusterState {
    fn from(old: ClusterStateV2) -> Self {
        Self {
            cluster_id: old.cluster_id,
            revision: old.revision,
            last_deletion_revision: old.last_deletion_revision,
            servers: old.servers.into_iter().map(|(key, value)| (key, value.into())).collect(),
            volumes: old.volumes.into_iter().map(|(key, value)| (key, value.into())).collect(),
            volume_ids_by_name: old.volume_ids_by_name,
            unsettled_volumes: old.unsettled_volumes,
            limits: old.limits,
            limits_version: old.limits_version,
            access: old.access.into(),
            unix_milliseconds: old.unix_milliseconds,
            event_log: old.event_log.into(),
            event_counts: old.event_counts,
            clone_links: Default::default(),
            election_counts: Default::default(),
            has_fences: Default::default(),
            first_revision: Default::default(),
            space_limits: Default::default(),
            pending_balance: Default::default(),
            retention: Default::default(),
            reconstruction: Default::default(),
            deferred_actors: Default::default(),
            logged_repairs: Default::default(),
            timelines: Default::default(),
            outages: Default::default(),
            token_history: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct EventLogV2 {
    recent_events: VecDeque<EventV2>,
}

impl From<EventLogV2> for EventLog {
    fn from(old: EventLogV2) -> Self {
        Self {
            recent_events: old.recent_events.into_iter().map(Into::into).collect(),
            archived_events: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct EventV2 {
    sequence: u64,
    revision: Revision,
    unix_milliseconds: u64,
    volume: Option<String>,
    kind: EventKind,
    server: Option<String>,
    detail: String,
    proof: Option<ProofRecord>,
}

impl From<EventV2> for Event {
    fn from(old: EventV2) -> Self {
        Self {
            sequence: old.sequence,
            revision: old.revision,
            unix_milliseconds: old.unix_milliseconds,
            volume: old.volume,
            kind: old.kind,
            server: old.server,
            detail: old.detail,
            proof: old.proof,
            actor: Default::default(),
            is_administrative: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct AccessStateV2 {
    grants: BTreeMap<GatewayId, GatewayGrants>,
    revocations: BTreeMap<String, Revocation>,
    revocation_version: u64,
}

impl From<AccessStateV2> for AccessState {
    fn from(old: AccessStateV2) -> Self {
        Self {
            grants: old.grants,
            revocations: old.revocations,
            revocation_version: old.revocation_version,
            api_clients: Default::default(),
            used_serials: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct VolumeRecordV2 {
    config: VolumeConfigV2,
    registry: SnapshotRegistryV2,
    creation_token: u64,
    last_elected: Option<Primary>,
    election_cause: Option<ElectionCause>,
    replicas: BTreeMap<ReplicaId, ReplicaRecordV2>,
    last_proposal: Option<(Epoch, ConfigVersion)>,
    attach_requests: VecDeque<AttachRequest>,
    reserved_gateway: Option<String>,
    handoff_gateway: Option<String>,
    update_token: u64,
    logged_refusals: VecDeque<(ServerId, Session)>,
}

impl From<VolumeRecordV2> for VolumeRecord {
    fn from(old: VolumeRecordV2) -> Self {
        Self {
            config: old.config.into(),
            registry: old.registry.into(),
            creation_token: old.creation_token,
            last_elected: old.last_elected,
            election_cause: old.election_cause,
            replicas: old.replicas.into_iter().map(|(key, value)| (key, value.into())).collect(),
            last_proposal: old.last_proposal,
            attach_requests: old.attach_requests,
            reserved_gateway: old.reserved_gateway,
            handoff_gateway: old.handoff_gateway,
            update_token: old.update_token,
            logged_refusals: old.logged_refusals,
            fences: Default::default(),
            import_token: Default::default(),
            deletion: Default::default(),
            is_protected: Default::default(),
            cancelled_destination_id: Default::default(),
            recent_update_tokens: Default::default(),
            handoff_source_id: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct ReplicaRecordV2 {
    joined_revision: Option<Revision>,
    is_disk_replaced: bool,
    mismatch_count: u32,
    proof: Option<Proof>,
}

impl From<ReplicaRecordV2> for ReplicaRecord {
    fn from(old: ReplicaRecordV2) -> Self {
        Self {
            joined_revision: old.joined_revision,
            is_disk_replaced: old.is_disk_replaced,
            mismatch_count: old.mismatch_count,
            proof: old.proof,
            absent_disk: Default::default(),
            is_flattened: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct SnapshotRegistryV2 {
    snapshots: Vec<SnapshotRecordV2>,
    last_operation_id: Revision,
    pending: Option<SnapshotCommand>,
    completed_tokens: VecDeque<u64>,
    refused_token: Option<u64>,
}

impl From<SnapshotRegistryV2> for SnapshotRegistry {
    fn from(old: SnapshotRegistryV2) -> Self {
        Self {
            snapshots: old.snapshots.into_iter().map(Into::into).collect(),
            last_operation_id: old.last_operation_id,
            pending: old.pending,
            completed_tokens: old.completed_tokens,
            refused_token: old.refused_token,
            undo_snapshot_id: Default::default(),
            is_unwritten_by_import: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct SnapshotRecordV2 {
    id: SnapshotId,
    content_id: u64,
    name: String,
    lsn: Lsn,
    size_bytes: u64,
    unix_milliseconds: u64,
}

impl From<SnapshotRecordV2> for SnapshotRecord {
    fn from(old: SnapshotRecordV2) -> Self {
        Self {
            id: old.id,
            content_id: old.content_id,
            name: old.name,
            lsn: old.lsn,
            size_bytes: old.size_bytes,
            unix_milliseconds: old.unix_milliseconds,
            retention: Default::default(),
            creation_token: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct VolumeConfigV2 {
    cluster_id: ClusterId,
    volume_id: VolumeId,
    name: String,
    size_bytes: u64,
    pending_size_bytes: Option<u64>,
    limits: IoLimits,
    revision: Revision,
    epoch: Epoch,
    config_version: ConfigVersion,
    primary: Option<Primary>,
    is_new: bool,
    members: Vec<Member>,
    learners: Vec<Learner>,
    retiring_member: Option<ReplicaId>,
    attachment: Option<Attachment>,
    standby: Option<Attachment>,
    takeover: Option<Takeover>,
    recovery: Option<ForcedRecovery>,
    snapshot_operation: Option<SnapshotOperation>,
    readers: Vec<GatewayId>,
    origin: Option<CloneOrigin>,
}

impl From<VolumeConfigV2> for VolumeConfig {
    fn from(old: VolumeConfigV2) -> Self {
        Self {
            cluster_id: old.cluster_id,
            volume_id: old.volume_id,
            name: old.name,
            size_bytes: old.size_bytes,
            pending_size_bytes: old.pending_size_bytes,
            limits: old.limits,
            revision: old.revision,
            epoch: old.epoch,
            config_version: old.config_version,
            primary: old.primary,
            is_new: old.is_new,
            members: old.members,
            learners: old.learners,
            retiring_member: old.retiring_member,
            attachment: old.attachment,
            standby: old.standby,
            takeover: old.takeover,
            recovery: old.recovery,
            snapshot_operation: old.snapshot_operation,
            readers: old.readers,
            origin: old.origin,
            ancestor_ids: Default::default(),
            sharing: Default::default(),
            has_failed_proof: Default::default(),
            is_multi_writer: Default::default(),
            has_rebuild_priority: Default::default(),
            writer: Default::default(),
            standby_writer: Default::default(),
            timeline_id: Default::default(),
            has_unfinished_import: Default::default(),
            disputes: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct ServerRecordV2 {
    registration: RegistrationV2,
    load: ServerLoad,
    mode: ServerMode,
    mode_revision: Revision,
}

impl From<ServerRecordV2> for ServerRecord {
    fn from(old: ServerRecordV2) -> Self {
        Self {
            registration: old.registration.into(),
            load: old.load,
            mode: old.mode,
            mode_revision: old.mode_revision,
            absent_disks: Default::default(),
            previous_boot_id: Default::default(),
            is_name_contested: Default::default(),
            logged_space_level: Default::default(),
            slow_flag: Default::default(),
            last_replica_id: Default::default(),
            removed_replicas: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct RegistrationV2 {
    nonce: u64,
    boot_id: BootId,
    name: String,
    address: String,
    host: String,
    rack: String,
    disk_id: DiskId,
    boot_generation: u64,
    recent_boot_ids: Vec<BootId>,
    wal_positions: u64,
    capacity_bytes: u64,
    free_bytes: u64,
}

impl From<RegistrationV2> for Registration {
    fn from(old: RegistrationV2) -> Self {
        Self {
            nonce: old.nonce,
            boot_id: old.boot_id,
            name: old.name,
            address: old.address,
            host: old.host,
            rack: old.rack,
            disk_id: old.disk_id,
            boot_generation: old.boot_generation,
            recent_boot_ids: old.recent_boot_ids,
            wal_positions: old.wal_positions.into(),
            capacity_bytes: old.capacity_bytes,
            free_bytes: old.free_bytes,
            shards: Default::default(),
        }
    }
}
