//! The fault kinds, their weights, and the protocol steps and disk operations that they target.

use tervol_storage::{DiskOperation, FileName};

use crate::MessageKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Crash,
    PowerLoss,
    ClusterPowerLoss,
    Pause,
    ClockJump,
    Isolation,
    LinkCut,
    Partition,
    ConnectionReset,
    MessageFaults,
    LateMessages,
    DiskStall,
    Slowdown,
    LastingSlowdown,
    DiskFull,
    WriteError,
    ReadError,
    BitFlip,
    LostWrite,
    MisdirectedWrite,
    Wipe,
    Rollback,
    ShortRollback,
    Destruction,
    Handover,
    Verification,
    Takeover,
    Reattachment,
    ForcedDetach,
    VolumeCreation,
    LastingFailure,
    Drain,
    ModeChange,
    Rebalance,
    VolumeUpdate,
    DoubleLoss,
    SnapshotUse,
}

/// Each fault with its weight when it is enabled.
pub(super) const FAULTS: [(Fault, u32); 37] = [
    (Fault::Crash, 12),
    (Fault::PowerLoss, 12),
    (Fault::ClusterPowerLoss, 2),
    (Fault::Pause, 8),
    (Fault::ClockJump, 2),
    (Fault::Isolation, 8),
    (Fault::LinkCut, 8),
    (Fault::Partition, 4),
    (Fault::ConnectionReset, 4),
    (Fault::MessageFaults, 6),
    (Fault::LateMessages, 10),
    (Fault::DiskStall, 5),
    (Fault::Slowdown, 6),
    (Fault::LastingSlowdown, 3),
    (Fault::DiskFull, 4),
    (Fault::WriteError, 3),
    (Fault::ReadError, 2),
    (Fault::BitFlip, 8),
    (Fault::LostWrite, 6),
    (Fault::MisdirectedWrite, 4),
    (Fault::Wipe, 5),
    (Fault::Rollback, 5),
    (Fault::ShortRollback, 1),
    (Fault::Destruction, 1),
    (Fault::Handover, 5),
    (Fault::Verification, 4),
    (Fault::Takeover, 4),
    (Fault::Reattachment, 2),
    (Fault::ForcedDetach, 1),
    (Fault::VolumeCreation, 3),
    (Fault::LastingFailure, 2),
    (Fault::Drain, 12),
    (Fault::ModeChange, 4),
    (Fault::Rebalance, 2),
    (Fault::VolumeUpdate, 12),
    (Fault::DoubleLoss, 2),
    (Fault::SnapshotUse, 30),
];

/// The steps that faults target, and whose messages are delayed.
pub(super) const STEPS: &[MessageKind] =
    <MessageKind as strum::VariantArray>::VARIANTS.split_at(MessageKind::Attach as usize).0;

pub(super) const STALL_PREDICATES: [fn(&DiskOperation) -> bool; 5] = [
    |_| true,
    |_| true,
    |operation| operation.get_file() == Some(FileName::Wal),
    |operation| matches!(operation, DiskOperation::Flush { .. }),
    |operation| matches!(operation, DiskOperation::Read { .. }),
];
