//! What a server measures about its own speed and load. The controller compares it with the server's peers.

use std::time::Duration;

use enum_map::{Enum, EnumMap};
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
)]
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

/// Means over the time since the previous report. An idle server sends none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerformanceReport {
    /// `None` without a sample.
    pub delays: EnumMap<DelayCause, Option<MeanDelay>>,
    pub load: TrafficLoad,
    /// In bytes per second, after a `TestLink`.
    pub tested_link_rate: Option<u64>,
    /// The busiest first.
    pub busiest_volumes: Vec<VolumeLoad>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeanDelay {
    pub mean: Duration,
    pub sample_count: u32,
}

/// In bytes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficLoad {
    /// The guests' data that the server stored.
    pub write_rate: u64,
    pub read_rate: u64,
    /// The guests' data that the server sent or received.
    pub link_rate: u64,
    /// In both directions.
    pub base_lane_rate: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeLoad {
    pub volume_id: VolumeId,
    /// The volume's part of [`TrafficLoad::link_rate`].
    pub link_rate: u64,
}
