//! Conversions of the API types in the state.

use tervol_legacy_state as legacy;

use super::convert::*;
use tervol_api::*;

convert_structs! {
    Event { sequence, revision, unix_milliseconds, volume, kind, server, detail, proof, actor, is_administrative }
        added { is_fault: false };

    ProofRecord { replica_id, epoch, session_id, base_lsn, target_lsn, digest };

    RebuildLimits {
        source_slots, target_slots, max_bytes_per_second, is_pacing_enabled, is_coalescing_enabled, base_source,
    } added { link_bytes_per_second: None, has_priority_queues: false };

    RetentionSettings { period_seconds };

    SpaceLimits { max_provisioned_percent };
}

convert_enums! {
    BaseSource { Auto, Primary, Backup };

    EventKind {
        ServerRegistered, VolumeCreated, VolumeDeleted, ElectionStarted, PrimaryElected, VoteLost, Eviction,
        Promotion, ProposalRefused, LearnerPlaced, LearnerRemoved, SessionStarted, SessionEnded, Attached, Detached,
        ServerModeChanged, MoveStarted, Retirement, VolumeResized, LimitsChanged, Handoff, ForcedRecovery,
        SnapshotCreated, SnapshotDeleted, RolledBack, VolumeCloned, StaleSessionRefused, GrantAdded, GrantRemoved,
        CredentialsRevoked, SpaceLevelChanged, ServerFull, VolumeFlattened, ServerSlow, SlowFlagCleared,
        VolumeRestored, Purged, GuestThrottled, ControllerRecovery, BlocksRepaired,
    } renamed { DisputesChanged: HeldRegionsChanged };

    ServerMode { Active, Cordoned, Maintenance, Draining, Removed };

    SpaceLevel { Normal, Filling, Low, Critical, Full };
}
