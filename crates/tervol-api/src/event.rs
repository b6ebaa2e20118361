//! The event log.

use serde::{Deserialize, Serialize};
use tervol_protocol::{Epoch, Lsn, Proof, ReplicaId, Revision};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Increases by one with each event.
    pub sequence: u64,
    pub revision: Revision,
    /// Wall-clock time of the proposing leader. Informational.
    pub unix_milliseconds: u64,
    pub volume: Option<String>,
    pub kind: EventKind,
    pub server: Option<String>,
    /// The cause and its values, for people.
    pub detail: String,
    /// Present in promotions.
    pub proof: Option<ProofRecord>,
    /// The name in the credentials of the admin or gateway that asked for it. `None` if the cluster acted by itself.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub actor: Option<String>,
    /// Whether only other administrative events can remove it from the log.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub is_administrative: bool,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventKind {
    ServerRegistered,
    VolumeCreated,
    VolumeDeleted,
    ElectionStarted,
    PrimaryElected,
    VoteLost,
    Eviction,
    Promotion,
    ProposalRefused,
    LearnerPlaced,
    LearnerRemoved,
    SessionStarted,
    SessionEnded,
    Attached,
    Detached,
    ServerModeChanged,
    MoveStarted,
    Retirement,
    VolumeResized,
    LimitsChanged,
    Handoff,
    ForcedRecovery,
    SnapshotCreated,
    SnapshotDeleted,
    RolledBack,
    VolumeCloned,
    StaleSessionRefused,
    GrantAdded,
    GrantRemoved,
    CredentialsRevoked,
    SpaceLevelChanged,
    ServerFull,
    VolumeFlattened,
    ServerSlow,
    SlowFlagCleared,
    VolumeRestored,
    Purged,
    GuestThrottled,
    ControllerRecovery,
    BlocksRepaired,
    DisputesChanged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, derive_more::Display)]
#[display("session_id={session_id} epoch={epoch} base_lsn={base_lsn} target_lsn={target_lsn} digest={digest}")]
pub struct ProofRecord {
    pub replica_id: ReplicaId,
    pub epoch: Epoch,
    /// Hexadecimal.
    pub session_id: String,
    pub base_lsn: Lsn,
    pub target_lsn: Lsn,
    /// Hexadecimal.
    pub digest: String,
}

impl From<Proof> for ProofRecord {
    fn from(Proof { replica_id, session, base_lsn, target_lsn, digest }: Proof) -> Self {
        let session_id = format!("{:x}", session.id.0);
        Self { replica_id, epoch: session.epoch, session_id, base_lsn, target_lsn, digest: digest.to_string() }
    }
}

/// The most events that one response holds.
pub const MAX_EVENT_PAGE_SIZE: usize = 1000;

/// Selects the last `limit` events that meet all given conditions, or the first ones with `is_forward`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct EventQuery {
    pub volume: Option<String>,
    pub server: Option<String>,
    pub actor: Option<String>,
    /// Kinds, separated by commas.
    pub kind: Option<String>,
    /// Events with a greater sequence number.
    pub after: u64,
    /// Selects the first matches. Pass the last sequence number of a page as `after` to get the next page.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_forward: bool,
    /// Events with a lower sequence number. Pass the first one of a page to get the page before it.
    pub before: Option<u64>,
    pub since_unix_milliseconds: u64,
    /// 100 by default, and at most 1,000.
    pub limit: usize,
}

impl Default for EventQuery {
    fn default() -> Self {
        Self {
            volume: None,
            server: None,
            actor: None,
            kind: None,
            after: 0,
            is_forward: false,
            before: None,
            since_unix_milliseconds: 0,
            limit: 100,
        }
    }
}

impl EventQuery {
    /// An empty result selects every kind.
    pub fn parse_kinds(&self) -> Result<Vec<EventKind>, super::ApiError> {
        let parse_kind = |name: &str| {
            name.parse().map_err(|_| {
                let expected = <EventKind as strum::VariantNames>::VARIANTS.join(", ");
                super::ApiError::MalformedRequest { reason: format!("kind={name:?} is not one of {expected}") }
            })
        };
        self.kind.iter().flat_map(|names| names.split(',')).map(parse_kind).collect()
    }
}
