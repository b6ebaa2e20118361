//! Grants and revocations.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The response header that tells a client whether its copy of the revocations is current: a hash of the list.
pub const REVOCATION_VERSION_HEADER: &str = "tervol-revocation-version";

/// The volumes that one gateway may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GatewayGrants {
    pub gateway: String,
    /// Each is a volume's name, or a prefix followed by `*`.
    pub patterns: Vec<String>,
}

/// The credentials of a name and role whose serial is below `min_serial` are refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevocationEntry {
    pub name: String,
    pub role: String,
    /// A serial is the generation in the top 11 bits, and the time of issue in microseconds since 1970.
    pub min_serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReservationRequest {
    pub name: String,
    pub role: String,
    /// The highest serial of this name and role in the authority's serial log, if there is one.
    #[serde(default)]
    pub issued_serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReservedGeneration {
    /// The top 11 bits of the serial of the new credentials.
    pub generation: u16,
}

impl RevocationEntry {
    pub fn build_revocation(&self, version: u64) -> tervol_protocol::Revocation {
        tervol_protocol::Revocation::new(format!("{}.{}", self.name, self.role), self.min_serial, version)
    }
}

/// In the response to the removal of a grant, if a deleted volume had it. The list of grants omits those.
pub const RETAINED_GRANT_HEADER: &str = "tervol-retained-grant";
