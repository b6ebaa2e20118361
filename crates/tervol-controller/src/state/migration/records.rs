//! Conversions of the state and its records.

use tervol_legacy_state as legacy;

use super::convert::*;
use crate::state::access::{AccessState, GatewayGrants};
use crate::state::attachment::AttachRequest;
use crate::state::attribution::DeferredRequest;
use crate::state::command::{BalanceScope, ElectionCause};
use crate::state::event_log::EventLog;
use crate::state::fence::{Fences, NameFences};
use crate::state::idempotency::TokenHistory;
use crate::state::record::{AbsentDisk, ReplicaRecord, ServerLoad, ServerRecord, VolumeRecord};
use crate::state::retention::{Deletion, Retention, RetentionState};
use crate::state::slowness::SlowDelay;
use crate::state::snapshot::{SnapshotCommand, SnapshotCommandKind, SnapshotRecord, SnapshotRegistry};
use crate::state::timeline::Timelines;
use crate::state::{ClusterState, ElectionKind};

convert_newtypes! {
    NameFences,
}

convert_structs! {
    AbsentDisk { disk_id, had_vote };

    AccessState { grants, revocations, revocation_version, api_clients, used_serials };

    AttachRequest { gateway_id, boot_id, request_id, granted };

    ClusterState {
        cluster_id, revision, last_deletion_revision, servers, volumes, volume_ids_by_name, unsettled_volumes,
        clone_links, limits, limits_version, access, unix_milliseconds, event_log, event_counts, election_counts,
        space_limits, pending_balance, retention, reconstruction, deferred_actors,
        logged_repairs, timelines, outages, token_history,
    } removed {
        has_fences, first_revision,
    } added {
        tenants: Default::default(), snapshot_groups: Default::default(),
        cluster_version: tervol_protocol::ClusterVersion::FIRST,
        witnesses: Default::default(),
        expired_tokens: Default::default(),
        offline_gateway_ids: Vec::new(),
        unconfirmed_resizes: Default::default(),
        volume_locks: Default::default(),
        mirrors: Default::default(),
    };

    Deletion { retention, gateways };

    EventLog { recent_events, archived_events }
        added { fault_events: Default::default(), repairing_volume_ids: Default::default() };

    Fences { fenced_gateways, cleared_gateways, instances, displaced_instances } added {
        has_replaced_writer: false, displaced_gateways: Vec::new(),
    };

    GatewayGrants { gateway, names, wildcards };

    ReplicaRecord { joined_revision, is_disk_replaced, absent_disk, mismatch_count, is_flattened, proof }
        added { kept_epoch: None };

    Retention { id, start_seconds, unix_milliseconds };

    RetentionState { settings, clock_seconds, volume_ids, deleted_creations, name_fences }
    added { purged_volumes: Default::default() };

    ServerLoad {
        volumes, config_fingerprint, provisioned_bytes, primary_count, learner_count, source_count, target_count,
    } added { retained_replicas: Default::default() };

    ServerRecord {
        registration, load, mode, mode_revision, absent_disks, previous_boot_id, is_name_contested,
        logged_space_level, slow_flag,
    } removed {
        last_replica_id, removed_replicas,
    } added { wal_revision: None, partial_wal_revision: None, was_boot_removed: false, previous_kernel_boot_id: None };

    SlowDelay { cause, delay, peer_delay };

    SnapshotCommand { kind, snapshot_name, content_id, token };

    SnapshotRecord { id, content_id, name, lsn, size_bytes, unix_milliseconds, retention, creation_token }
    added { group: None, saved_epoch: None };

    SnapshotRegistry {
        snapshots, last_operation_id, pending, completed_tokens, refused_token, undo_snapshot_id,
        is_unwritten_by_import,
    } added { rollbacks: Default::default(), reserving_import_token: None, round_tokens: Default::default() };

    Timelines { ids_by_first_revision, pending_gap_id } removed { has_format_5_rules };

    TokenHistory { completed_tokens, pending_handovers };

    VolumeRecord {
        config, registry, creation_token, last_elected, election_cause, replicas, last_proposal, attach_requests,
        reserved_gateway, handoff_gateway, update_token, logged_refusals, fences, import_token, deletion,
        is_protected, cancelled_destination_id, recent_update_tokens, handoff_source_id,
    } added { handoff_destination_id: None, max_used_epoch: None, activity_revision: None, resumed_epoch: None, first_exclusive_token: None };
}

convert_enums! {
    BalanceScope { FillingServers, Primaries, Replicas };

    DeferredRequest { Snapshot, Resize, Flatten };

    ElectionCause {
        Resigned, Restarted, VoteLost, SuspectedByGateway, SuspectedByBackups, SuspectedAndLost, Silent,
        ForcedRecovery, Handover { target }, Unresponsive, Slow { cause }, PathCut, DiskStalled,
    };

    SnapshotCommandKind { Create, Delete, Rollback, ReversibleRollback };

    ElectionKind {
        Resigned, Restarted, VoteLost, SuspectedByGateway, SuspectedByBackups, SuspectedAndLost, Silent,
        ForcedRecovery, Handover, Unresponsive, Slow, PathCut, DiskStalled,
    };
}
