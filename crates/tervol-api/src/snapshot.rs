//! Snapshots and clones.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The controllers choose IDs below this, because many JSON parsers round a greater integer.
pub const EXACT_INTEGER_LIMIT: u64 = 1 << 53;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotStatus {
    pub name: String,
    /// Never reused within a cluster, unlike the name.
    pub snapshot_id: u64,
    /// Random, and equal on the copies that streams create, so it identifies the content across clusters.
    pub content_id: u64,
    /// `content_id` in decimal digits. That of a snapshot from version 0.1.0, or of its copy, can exceed 2^53.
    #[serde(default)]
    pub content_id_text: String,
    /// The snapshot holds exactly the writes before this LSN.
    pub lsn: u64,
    pub size_bytes: u64,
    /// The data of one replica that the snapshot reads, but no later snapshot, no clone and not the volume.
    pub used_bytes: u64,
    /// When it was created, by the controller leader's clock.
    pub unix_milliseconds: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotRequest {
    /// The snapshot's name.
    pub name: String,
    /// Only for the creation of an exact copy of another snapshot: that one's `content_id`, or its `content_id_text`.
    #[serde(default, deserialize_with = "decode_number_or_text")]
    pub content_id: Option<u64>,
    /// Treats a volume with another ID as unknown, so that a retry cannot change a later volume of the same name.
    #[serde(default)]
    pub volume_id: Option<u64>,
    /// A request that repeats the token of one that succeeded has no effect, and succeeds too.
    #[serde(default)]
    pub idempotency_token: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct TokenQuery {
    /// Treats a volume with another ID as unknown, so that a retry cannot change a later volume of the same name.
    #[serde(default)]
    pub volume_id: Option<u64>,
    /// A request that repeats the token of one that succeeded has no effect, and succeeds too.
    pub idempotency_token: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct DeleteSnapshotQuery {
    /// Treats a volume with another ID as unknown, so that a retry cannot change a later volume of the same name.
    pub volume_id: Option<u64>,
    /// A request that repeats the token of one that succeeded has no effect, and succeeds too.
    pub idempotency_token: Option<u64>,
    /// That of a volume's `/identity` before the first attempt. A retry then affects no later volume or snapshot, and repeats no rollback.
    pub revision: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CloneRequest {
    /// The new volume's name.
    pub name: String,
    /// A snapshot of the source volume.
    pub snapshot: String,
    /// Repeating a request with the same token returns the volume that it created.
    #[serde(default)]
    pub idempotency_token: Option<u64>,
}

fn decode_number_or_text<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    let result = match serde_json::Value::deserialize(deserializer)? {
        serde_json::Value::String(text) => serde_json::from_str(&text).map(Some),
        value => serde_json::from_value(value),
    };
    result.map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_content_id_as_number_or_text() {
        let parse_id =
            |text| serde_json::from_str::<SnapshotRequest>(&format!(r#"{{"name": "a", "content_id": {text}}}"#));
        let texts = ["7", "\"18446744073709551615\"", "null", "\"x\"", "1.8e19"];
        let results = texts.map(|text| parse_id(text).ok().map(|request| request.content_id));
        assert_eq!(results, [Some(Some(7)), Some(Some(u64::MAX)), Some(None), None, None]);
    }
}
