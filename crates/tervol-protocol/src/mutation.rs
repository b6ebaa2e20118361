//! Switches that each remove one safety rule, to show that the tests notice.
//!
//! Without the `mutations` feature, [`is_enabled`] is constant `false` and nothing can change it.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    SkipEpochCheck,
    SkipLearnerSessionCheck,
    SkipPrimarySessionCheck,
    SkipControllerSessionCheck,
    SkipMergeRule,
    InstallBasePageOverPage,
    InstallBasePageDuringMerge,
    StoreOnlyCrc,
    SkipChecksumBinding,
    SkipAppendVerification,
    SkipConversionComparison,
    AcknowledgeBeforeFlush,
    SkipJointMembership,
    SkipReadConfirmation,
    SkipHedgeCatchUp,
    SkipTailTruncation,
    ResetUnconfirmedLog,
    SkipAttachmentFencing,
    AcceptEndedToken,
    WriteBesideToken,
    KeepEarlierTlsConnection,
    AdmitUnrecordedWriter,
    ForgetDisconnectedWriter,
    ReleaseReconnectedWriter,
    SkipWriterVersionCheck,
    AdmitWriterOnHandoffSource,
    SkipVoterWait,
    AssumeCleanStop,
    IgnoreGatewayPosition,
    IgnorePositionOfRead,
    IgnoreWalRevision,
    RejoinWithoutLog,
    OmitPayloadsInReplay,
    CommitWithoutPinnedBackup,
    ProbeWithoutPinnedBackup,
    ReportPinOfEarlierEpoch,
    AcceptPinOfEarlierBoot,
    ConfirmLogOfAnyBoot,
    ConfirmLogAtCommitLsn,
    SkipOldDiskCheck,
    SkipBootIdInWalSalt,
    DeleteReplicasAtRecovery,
    DeleteReplicaOfDegradedVolume,
    SkipLearnerRotation,
    SkipControllerLock,
    SkipVolumeLocks,
    SkipWitnessDiskCheck,
    SkipPreviousWitnesses,
    AcknowledgeBeforeWitnesses,
    PromoteWithoutWitnesses,
    OrderHistoriesByRevision,
    SkipLearnerRepair,
    RestorePageFromOlderPeer,
    SkipDigestComparison,
    SkipComparisonAfterRepair,
    SkipBlockComparison,
    TrustOldDisk,
    TrustDamagedDisk,
    SkipReadBack,
    SkipReadAhead,
    KeepReadRegionsOfMember,
    KeepDamagedReadRegions,
    ShareEarlierImageRead,
    ServeHeldRegions,
    SkipHoldInHeader,
    SkipHoldOfRelatedVolumes,
    ReleaseHoldWithoutAllReplicas,
    RepairFromDivergentReplica,
    RecopyDivergentReplica,
    RemoveDivergentReplica,
    RetireWithoutComparison,
    RetireWithoutVerification,
    SkipVerificationRead,
    VerifyDuringRepair,
    TrustCloneOfUnverifiedReplica,
    StopServerDuringPin,
    ReportSnapshotBeforeSave,
    SkipGroupBarrier,
    AcceptBrokenBarrier,
    SkipRollbackFencing,
    AttachDuringRollback,
    CoalesceAcrossSnapshot,

    MergeRepairFromLaterState,
}

#[cfg(all(feature = "mutations", not(debug_assertions)))]
compile_error!("the `mutations` feature must not be enabled in a release build");

#[cfg(feature = "mutations")]
thread_local! {
    static ENABLED_MASK: std::cell::Cell<u128> = const { std::cell::Cell::new(0) };
}

/// Enables exactly `mutations` on the calling thread.
#[cfg(feature = "mutations")]
pub fn set_mutations(mutations: &[Mutation]) {
    ENABLED_MASK.set(mutations.iter().fold(0, |mask, mutation| mask | 1 << *mutation as u32));
}

#[cfg(feature = "mutations")]
pub fn is_enabled(mutation: Mutation) -> bool {
    ENABLED_MASK.get() & 1 << mutation as u32 != 0
}

#[cfg(not(feature = "mutations"))]
pub const fn is_enabled(_mutation: Mutation) -> bool {
    false
}
