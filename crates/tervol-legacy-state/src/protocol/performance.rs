//! What a server measures about its own speed and load. The controller compares it with the server's peers.

use serde::{Deserialize, Serialize};

/// A part of the delay that a server adds to a request.
#[derive(Clone, Copy, Debug, derive_more::Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum DelayCause {
    DiskWrite,
    DiskRead,
    /// The round trip to the other replicas' servers.
    Link,
    /// The fraction of retransmitted segments, times TCP's retransmission timeout.
    PacketLoss,
    /// The time by which the process runs late.
    Processor,
}
