//! The read of all blocks that follows each start of a server.
//!
//! A replica is verified once the running process has written or read all its blocks without a pending repair. That is never stored.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::VolumeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct VerificationReport {
    /// The volumes whose member or learner on this server is not verified.
    #[n(0)]
    pub unverified_volumes: Vec<VolumeId>,
    /// The volumes in which a verification of this boot has found damage, even if it has been repaired.
    #[n(1)]
    pub damaged_volumes: Vec<VolumeId>,
    /// An estimate of what remains to be read.
    #[n(2)]
    pub remaining_bytes: u64,
    /// The verification has taken longer than its minimum rate allows.
    #[n(3)]
    pub is_overdue: bool,
}
