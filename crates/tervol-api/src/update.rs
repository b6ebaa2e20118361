//! Changes to a volume's size and to the gateways that may use it.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The request header with which a client promises that it has first sent its `idempotency_token` fewer than 2^20 requests
/// ago. A new token is then never mistaken for an expired one.
pub const RECENT_TOKEN_HEADER: &str = "tervol-recent-token";

/// In a leader's response: the generation of the last controller recovery if one has lost idempotency tokens, or else 0.
/// In a request with a token: that value from before its first attempt. A lower one is refused, and the default is 0.
pub const GENERATION_HEADER: &str = "tervol-generation";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct IdempotencyQuery {
    /// A request that repeats the token of one that succeeded has no effect, and succeeds too.
    pub idempotency_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResizeRequest {
    pub size_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AttachRequest {
    pub gateway: String,
    /// Whether to fence another gateway that holds the volume.
    #[serde(default)]
    pub is_forced: bool,
    /// Whether only the new token may write from the start. Otherwise a local process may use the plain name instead, and the
    /// request lifts the fence of `gateway`.
    #[serde(default = "get_token_only_default")]
    #[schema(default = true)]
    pub is_token_only: bool,
    /// Whether to return a required token that `gateway` already has, instead of ending it. It needs `is_token_only`, without force.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_token: bool,
    /// Whether the token admits one connection and no reconnection. It needs `is_token_only`, and excludes `keeps_token`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_single_connection: bool,
    /// The volume's `update_id`. If that has changed, the request neither ends nor issues a token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update_id: Option<u64>,
}

impl AttachRequest {
    /// Returns an unforced request for a new token, which alone may write.
    pub fn new(gateway: &str) -> Self {
        Self {
            gateway: gateway.into(),
            is_forced: false,
            is_token_only: get_token_only_default(),
            keeps_token: false,
            is_single_connection: false,
            update_id: None,
        }
    }
}

fn get_token_only_default() -> bool {
    true
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UnfenceRequest {
    pub gateway: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HandoffRequest {
    pub gateway: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WritersRequest {
    /// Whether several clients of the holding gateway may write at once.
    pub is_multi_writer: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RebuildPriorityRequest {
    pub has_rebuild_priority: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResolveRequest {
    /// The server of the in-sync replica whose content is kept.
    pub server: String,
}
