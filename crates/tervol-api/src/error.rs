//! Errors and their HTTP status codes.

use reqwest::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every response with a status other than 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum ApiError {
    #[error("this controller is not the leader")]
    NotLeader,
    #[error("the controller's request queue is full")]
    Overloaded,
    #[error("the credential's role does not permit this request")]
    Forbidden,
    #[error("volume {name:?} does not exist")]
    UnknownVolume { name: String },
    #[error("server {name:?} is not registered")]
    UnknownServer { name: String },
    #[error("server {name:?} is online and has replica_count={replica_count}: drain it first")]
    ServerInUse { name: String, replica_count: usize },
    #[error("volume {name:?} already exists")]
    VolumeExists { name: String },
    #[error("an earlier request with this idempotency_token created {name:?}, which has since been deleted")]
    ResultDeleted { name: String },
    #[error("volume name {name:?} is invalid: expected 1 to 64 of [A-Za-z0-9._-], starting with a letter or digit")]
    InvalidName { name: String },
    #[error("size_bytes={size_bytes} is invalid: expected a positive multiple of 4096, at most 16 TiB")]
    InvalidSize { size_bytes: u64 },
    #[error("{parameter}=0 is invalid: expected a positive value, or null for unlimited")]
    InvalidLimit { parameter: String },
    #[error(
        "volume {name:?} is attached: disconnect its clients, and detach it if it is reserved for a gateway; if its \
         gateway stopped while it had a client, detach it with --force"
    )]
    VolumeAttached { name: String },
    #[error("volume {name:?} has snapshot_count={snapshot_count}: delete them first, or pass --with-snapshots")]
    VolumeHasSnapshots { name: String, snapshot_count: usize },
    #[error("volume {name:?} is not granted to gateway {gateway:?}: check that name, or add a grant")]
    NotGranted { name: String, gateway: String },
    #[error("a gateway holds volume {name:?}: disconnect its clients, or force the detach")]
    VolumeInUse { name: String },
    #[error("volume {name:?} is attached to another gateway: detach it, hand it off, or force the attach")]
    AttachedElsewhere { name: String },
    #[error("no gateway other than {gateway:?} holds volume {name:?}, so it needs no handoff")]
    NoHandoffSource { name: String, gateway: String },
    #[error(
        "volume {name:?} has a pending handoff to gateway {gateway:?}: cancel it first, or if the guest already runs \
         there, complete it with `tervol volume handoff --complete`"
    )]
    HandoffPending { name: String, gateway: String },
    #[error("volume {name:?} has no pending handoff: the destination may already have taken over")]
    NoHandoff { name: String },
    #[error("size_bytes={size_bytes} is less than current_bytes={current_bytes}: volume {name:?} can only grow")]
    CannotShrink { name: String, size_bytes: u64, current_bytes: u64 },
    #[error("forced recovery of volume {name:?} is refused: {reason}")]
    RecoveryRefused { name: String, reason: String },
    #[error("plan_id={plan_id} is not a current recovery plan of the volume: make a new plan")]
    UnknownRecoveryPlan { plan_id: u64 },
    #[error("the recovery plan is outdated, because {reason}: make a new plan")]
    RecoveryPlanOutdated { reason: String },
    #[error("cannot place a replica of volume {name:?}: {reason}")]
    PlacementImpossible { name: String, reason: String },
    #[error("server {server:?} holds no reachable in-sync replica of volume {name:?}")]
    NotInSync { name: String, server: String },
    #[error("volume {name:?} is unavailable")]
    VolumeUnavailable { name: String },
    #[error("verify_id={verify_id} is unknown: the controller leader changed or the result expired")]
    UnknownVerification { verify_id: u64 },
    #[error("volume {volume:?} has no snapshot {name:?}")]
    UnknownSnapshot { volume: String, name: String },
    #[error("no snapshot group has group_id={group_id}")]
    UnknownSnapshotGroup { group_id: u64 },
    #[error(
        "snapshot group {name:?} is incomplete: missing_count={missing_count} of its snapshots or volumes are deleted"
    )]
    SnapshotGroupIncomplete { name: String, missing_count: usize },
    #[error("volume {volume:?} already has a snapshot {name:?}")]
    SnapshotExists { volume: String, name: String },
    #[error("snapshot name {name:?} is invalid: expected 1 to 64 of [A-Za-z0-9._-], starting with a letter or digit")]
    InvalidSnapshotName { name: String },
    #[error(
        "volume {volume:?} already has snapshot_limit={snapshot_limit} snapshots, counting retained rollbacks: delete a snapshot, or purge a retained rollback"
    )]
    TooManySnapshots { volume: String, snapshot_limit: usize },
    #[error(
        "rollbacks have split the history of volume {volume:?} into interval_limit={interval_limit} parts: clone it"
    )]
    TooManyRollbacks { volume: String, interval_limit: usize },
    #[error("volume {name:?} is incomplete: wait for its import, or delete or roll back the volume")]
    VolumeIncomplete { name: String },
    #[error("the import does not hold volume {name:?}, which was detached, rolled back, recovered or replaced")]
    ImportSuperseded { name: String },
    #[error("the import of volume {name:?} has finished")]
    ImportFinished { name: String },
    #[error("gateway {gateway:?} has no grant {pattern:?}")]
    UnknownGrant { gateway: String, pattern: String },
    #[error("the controllers know no {role} named {name:?}: check the name and role, or force the revocation")]
    UnknownHolder { name: String, role: String },
    #[error("volume {name:?} is protected against deletion and rollback: run `tervol volume unprotect {name}` first")]
    VolumeProtected { name: String },
    #[error("nothing of this kind is retained with retention_id={retention_id}: see `tervol retention list`")]
    UnknownRetainedItem { retention_id: u64 },
    #[error("the current content cannot be retained, so the rollback needs --purge: {reason}")]
    RollbackNotReversible { reason: String },
    /// `volumes` has the first of the names.
    #[error(
        "this would stop the I/O of the guests on volume_count={volume_count} ({}{}): stop them first, or pass --force",
        volumes.join(", "),
        if volumes.len() < *volume_count { ", ..." } else { "" }
    )]
    GuestsAffected { volumes: Vec<String>, volume_count: usize },
    #[error("the controllers accept no change, because {reason}: see docs/controller-recovery.md")]
    ControllerRecoveryRequired { reason: String },
    #[error("the controller recovery refuses this request: {reason}")]
    ControllerRecoveryRefused { reason: String },
    #[error(
        "{feature} need cluster_version={required_version}, but the cluster has {cluster_version}: upgrade all nodes, \
         and run `tervol upgrade finalize`"
    )]
    ClusterVersionTooLow { feature: String, required_version: u32, cluster_version: u32 },
    #[error("cannot finalize the upgrade: {reason}")]
    FinalizationRefused { reason: String },
    #[error("controller {name:?} is not a member")]
    UnknownController { name: String },
    #[error("cannot change the membership of controller {name:?}: {reason}")]
    ControllerChangeRefused { name: String, reason: String },
    #[error("volume_id={volume_id} is not listed by `tervol recovery status`")]
    UnknownUnclaimedVolume { volume_id: tervol_protocol::VolumeId },
    #[error("tenant {name:?} does not exist: an admin creates it with `tervol tenant set`")]
    UnknownTenant { name: String },
    #[error("tenant {tenant:?} can use only volume names that start with \"{tenant}.\"")]
    OutsideTenant { tenant: String },
    #[error("tenant {tenant:?} would have {resource}={requested}, including retained items, but its quota is {limit}")]
    QuotaExceeded { tenant: String, resource: String, requested: u64, limit: u64 },
    #[error("mirror {name:?} does not exist")]
    UnknownMirror { name: String },
    #[error("mirror {name:?} refuses this request: {reason}")]
    MirrorRefused { name: String, reason: String },
    #[error("another command has changed mirror {name:?}")]
    MirrorSuperseded { name: String },
    #[error(
        "volume {name:?} belongs to mirror {mirror:?} with role={role}, which refuses {operation}: see `tervol mirror status`"
    )]
    VolumeMirrored { name: String, mirror: String, role: String, operation: String },
    #[error("the request is malformed: {reason}")]
    MalformedRequest { reason: String },
    #[error("timeout while waiting for {condition}")]
    Timeout { condition: String },
}

impl ApiError {
    /// Fails unless `volumes`, whose guests a request would break, is empty.
    pub fn check_affected_guests(mut volumes: Vec<String>) -> Result<(), Self> {
        const MAX_NAMED_VOLUME_COUNT: usize = 20;
        let volume_count = volumes.len();
        volumes.truncate(MAX_NAMED_VOLUME_COUNT);
        if volume_count == 0 { Ok(()) } else { Err(Self::GuestsAffected { volumes, volume_count }) }
    }

    pub fn get_status_code(&self) -> StatusCode {
        match self {
            Self::NotLeader | Self::Overloaded => StatusCode::SERVICE_UNAVAILABLE,
            Self::Forbidden | Self::OutsideTenant { .. } => StatusCode::FORBIDDEN,
            Self::UnknownVolume { .. }
            | Self::UnknownSnapshot { .. }
            | Self::UnknownSnapshotGroup { .. }
            | Self::UnknownServer { .. }
            | Self::UnknownRetainedItem { .. }
            | Self::UnknownUnclaimedVolume { .. }
            | Self::UnknownController { .. }
            | Self::UnknownGrant { .. }
            | Self::UnknownTenant { .. }
            | Self::UnknownMirror { .. }
            | Self::UnknownHolder { .. }
            | Self::UnknownRecoveryPlan { .. }
            | Self::UnknownVerification { .. } => StatusCode::NOT_FOUND,
            Self::InvalidName { .. }
            | Self::InvalidSnapshotName { .. }
            | Self::InvalidSize { .. }
            | Self::InvalidLimit { .. }
            | Self::MalformedRequest { .. } => StatusCode::BAD_REQUEST,
            Self::VolumeExists { .. }
            | Self::ResultDeleted { .. }
            | Self::SnapshotExists { .. }
            | Self::SnapshotGroupIncomplete { .. }
            | Self::TooManySnapshots { .. }
            | Self::TooManyRollbacks { .. }
            | Self::ServerInUse { .. }
            | Self::QuotaExceeded { .. }
            | Self::VolumeAttached { .. }
            | Self::VolumeHasSnapshots { .. }
            | Self::NotGranted { .. }
            | Self::VolumeProtected { .. }
            | Self::RollbackNotReversible { .. }
            | Self::GuestsAffected { .. }
            | Self::ControllerRecoveryRequired { .. }
            | Self::ControllerRecoveryRefused { .. }
            | Self::ClusterVersionTooLow { .. }
            | Self::FinalizationRefused { .. }
            | Self::ControllerChangeRefused { .. }
            | Self::VolumeInUse { .. }
            | Self::VolumeIncomplete { .. }
            | Self::ImportSuperseded { .. }
            | Self::ImportFinished { .. }
            | Self::AttachedElsewhere { .. }
            | Self::NoHandoffSource { .. }
            | Self::HandoffPending { .. }
            | Self::NoHandoff { .. }
            | Self::CannotShrink { .. }
            | Self::RecoveryRefused { .. }
            | Self::RecoveryPlanOutdated { .. }
            | Self::PlacementImpossible { .. }
            | Self::NotInSync { .. }
            | Self::MirrorRefused { .. }
            | Self::MirrorSuperseded { .. }
            | Self::VolumeMirrored { .. }
            | Self::VolumeUnavailable { .. } => StatusCode::CONFLICT,
            Self::Timeout { .. } => StatusCode::GATEWAY_TIMEOUT,
        }
    }
}
