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
    Different {
        server: String,
        #[schema(value_type = BTreeMap<String, u64>, example = json!({"start": 0, "end": 1048576}))]
        byte_range: Range<u64>,
        lsn: Lsn,
    },
    /// A member failed or the in-sync set changed.
    Interrupted,
}
