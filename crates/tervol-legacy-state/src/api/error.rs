//! Errors and their HTTP status codes.

/// The body of every response with a status other than 200.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApiError {
    #[error("volume {name:?} already exists")]
    VolumeExists { name: String },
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
         there, complete it with `tervol volume attach --force`"
    )]
    HandoffPending { name: String, gateway: String },
    #[error("volume {name:?} has no pending handoff: the destination may already have taken over")]
    NoHandoff { name: String },
    #[error("size_bytes={size_bytes} is less than current_bytes={current_bytes}: volume {name:?} can only grow")]
    CannotShrink { name: String, size_bytes: u64, current_bytes: u64 },
    #[error("the recovery plan is outdated, because {reason}: make a new plan")]
    RecoveryPlanOutdated { reason: String },
    #[error("volume {volume:?} has no snapshot {name:?}")]
    UnknownSnapshot { volume: String, name: String },
    #[error("volume {volume:?} already has a snapshot {name:?}")]
    SnapshotExists { volume: String, name: String },
    #[error("snapshot name {name:?} is invalid: expected 1 to 64 of [A-Za-z0-9._-], starting with a letter or digit")]
    InvalidSnapshotName { name: String },
    #[error("volume {volume:?} already has snapshot_limit={snapshot_limit} snapshots: delete one first")]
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
    #[error("volume {name:?} is protected against deletion and rollback: run `tervol volume unprotect {name}` first")]
    VolumeProtected { name: String },
    #[error("nothing of this kind is retained with retention_id={retention_id}: see `tervol retention list`")]
    UnknownRetainedItem { retention_id: u64 },
    #[error("the current content cannot be retained, so the rollback needs --purge: {reason}")]
    RollbackNotReversible { reason: String },
    #[error("the controller recovery refuses this request: {reason}")]
    ControllerRecoveryRefused { reason: String },
    #[error("volume_id={volume_id} is not listed by `tervol recovery status`")]
    UnknownUnclaimedVolume { volume_id: crate::protocol::VolumeId },
    #[error("the request is malformed: {reason}")]
    MalformedRequest { reason: String },
}
