//! What a server measures about its own speed and load. The controller compares it with the server's peers.

use std::time::Duration;

use enum_map::{Enum, EnumMap};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::VolumeId;

/// Limit on [`PerformanceReport::busiest_volumes`].
pub const MAX_REPORTED_VOLUME_COUNT: usize = 4;

/// A part of the delay that a server adds to a request.
#[derive(
    Clone,
    Copy,
    Debug,
    derive_more::Display,
    Enum,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
    Encode,
    Decode,
)]
#[display(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum DelayCause {
    #[n(0)]
    DiskWrite,
    #[n(1)]
    DiskRead,
    /// The round trip to the other replicas' servers.
    #[n(2)]
    Link,
    /// The fraction of retransmitted segments, times TCP's retransmission timeout.
    #[n(3)]
    PacketLoss,
    /// The time by which the process runs late.
    #[n(4)]
    Processor,
}

/// Means over the time since the previous report. An idle server sends none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct PerformanceReport {
    /// `None` without a sample.
    #[cbor(n(0), with = "crate::encoding::enum_map_entries")]
    pub delays: EnumMap<DelayCause, Option<MeanDelay>>,
    #[n(1)]
    pub load: TrafficLoad,
    /// In bytes per second, after a `TestLink`.
    #[n(2)]
    pub tested_link_rate: Option<u64>,
    /// The busiest first.
    #[n(3)]
    pub busiest_volumes: Vec<VolumeLoad>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MeanDelay {
    #[n(0)]
    pub mean: Duration,
    #[n(1)]
    pub sample_count: u32,
}

/// In bytes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct TrafficLoad {
    /// The guests' data that the server stored.
    #[n(0)]
    pub write_rate: u64,
    #[n(1)]
    pub read_rate: u64,
    /// The guests' data that the server sent or received.
    #[n(2)]
    pub link_rate: u64,
    /// In both directions.
    #[n(3)]
    pub base_lane_rate: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct VolumeLoad {
    #[n(0)]
    pub volume_id: VolumeId,
    /// The volume's part of [`TrafficLoad::link_rate`].
    #[n(1)]
    pub link_rate: u64,
}
