//! Online comparisons of replicas.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tervol_protocol::Lsn;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerifyStatus {
    pub verify_id: u64,
    pub completed_bytes: u64,
    pub total_bytes: u64,
    /// `None` while the comparison runs.
    pub outcome: Option<VerifyResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum VerifyResult {
    /// The replicas on `servers` were compared. A degraded volume lists fewer than three.
    Identical { servers: Vec<String>, lsn: Lsn, digest: String },
    /// `server`, `byte_range` and `lsn` describe the first of `differences`.
    Different {
        server: String,
        #[schema(value_type = BTreeMap<String, u64>, example = json!({"start": 0, "end": 1048576}))]
        byte_range: Range<u64>,
        lsn: Lsn,
        differences: Vec<DifferentRange>,
    },
    /// A member failed or the in-sync set changed.
    Interrupted,
}

/// The replica on `server` is damaged within `byte_range`, or differs there from the other members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DifferentRange {
    pub server: String,
    #[schema(value_type = BTreeMap<String, u64>, example = json!({"start": 0, "end": 1048576}))]
    pub byte_range: Range<u64>,
}
