//! The event log.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{Epoch, Lsn, Proof, ReplicaId, Revision};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
pub struct Event {
    /// Increases by one with each event.
    #[n(0)]
    pub sequence: u64,
    #[n(1)]
    pub revision: Revision,
    /// Wall-clock time of the proposing leader. Informational.
    #[n(2)]
    pub unix_milliseconds: u64,
    #[n(3)]
    pub volume: Option<String>,
    #[n(4)]
    pub kind: EventKind,
    #[n(5)]
    pub server: Option<String>,
    /// The cause and its values, for people.
    #[n(6)]
    pub detail: String,
    /// Present in promotions.
    #[n(7)]
    pub proof: Option<ProofRecord>,
    /// The name in the credentials of the admin or gateway that asked for it. `None` if the cluster acted by itself.
    #[serde(default)]
    #[n(8)]
    pub actor: Option<String>,
    /// Whether only other administrative events can remove it from the log.
    #[serde(default)]
    #[n(9)]
    pub is_administrative: bool,
    /// Whether it reports a fault or its repair, so that only other such events can remove it. False before cluster version 8.
    #[serde(default)]
    #[cbor(n(10), default, skip_if = "tervol_protocol::encoding::is_default")]
    pub is_fault: bool,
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
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventKind {
    #[n(0)]
    ServerRegistered,
    #[n(1)]
    VolumeCreated,
    #[n(2)]
    VolumeDeleted,
    #[n(3)]
    ElectionStarted,
    #[n(4)]
    PrimaryElected,
    #[n(5)]
    VoteLost,
    #[n(6)]
    Eviction,
    /// A member lacks saved writes, which the others keep for its replay.
    #[n(110)]
    MemberAbsent,
    /// That member has the whole log again.
    #[n(111)]
    MemberReplayed,
    #[n(7)]
    Promotion,
    #[n(8)]
    ProposalRefused,
    #[n(9)]
    LearnerPlaced,
    #[n(10)]
    LearnerRemoved,
    #[n(11)]
    SessionStarted,
    #[n(12)]
    SessionEnded,
    #[n(13)]
    Attached,
    #[n(14)]
    Detached,
    #[n(15)]
    ServerModeChanged,
    #[n(16)]
    MoveStarted,
    #[n(17)]
    Retirement,
    #[n(18)]
    VolumeResized,
    #[n(19)]
    LimitsChanged,
    #[n(20)]
    Handoff,
    #[n(21)]
    ForcedRecovery,
    #[n(22)]
    SnapshotCreated,
    #[n(23)]
    SnapshotDeleted,
    /// An attempt to create a snapshot group has failed, and has left no snapshot.
    #[n(70)]
    SnapshotGroupAborted,
    #[n(24)]
    RolledBack,
    #[n(25)]
    VolumeCloned,
    #[n(26)]
    StaleSessionRefused,
    #[n(27)]
    GrantAdded,
    #[n(28)]
    GrantRemoved,
    #[n(29)]
    CredentialsRevoked,
    #[n(30)]
    SpaceLevelChanged,
    #[n(31)]
    ServerFull,
    #[n(32)]
    VolumeFlattened,
    #[n(33)]
    ServerSlow,
    #[n(34)]
    SlowFlagCleared,
    #[n(35)]
    VolumeRestored,
    #[n(36)]
    Purged,
    #[n(37)]
    GuestThrottled,
    #[n(38)]
    ControllerRecovery,
    #[n(80)]
    UpgradeFinalized,
    #[n(81)]
    ControllerAdded,
    #[n(82)]
    ControllerRemoved,
    #[n(100)]
    TenantChanged,
    #[n(39)]
    BlocksRepaired,
    #[n(40)]
    #[serde(rename = "disputes_changed")]
    #[strum(serialize = "disputes_changed")]
    HeldRegionsChanged,
    #[n(240)]
    MirrorChanged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, derive_more::Display, Encode, Decode)]
#[display("session_id={session_id} epoch={epoch} base_lsn={base_lsn} target_lsn={target_lsn} digest={digest}")]
pub struct ProofRecord {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub epoch: Epoch,
    /// Hexadecimal.
    #[n(2)]
    pub session_id: String,
    #[n(3)]
    pub base_lsn: Lsn,
    #[n(4)]
    pub target_lsn: Lsn,
    /// Hexadecimal.
    #[n(5)]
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
