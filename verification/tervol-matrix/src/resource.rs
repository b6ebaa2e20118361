//! The resources that limit a rebuild.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ResourceKind {
    Egress,
    Ingress,
    ReadBytes,
    WrittenBytes,
    ReadOperations,
    WriteOperations,
    ProcessorSeconds,
}

impl ResourceKind {
    /// A source reads and sends each rebuilt byte.
    pub(crate) fn is_used_by_source(self) -> bool {
        matches!(self, Self::Egress | Self::ReadBytes)
    }

    /// A target receives and writes each rebuilt byte, and reads it back for the proof.
    pub(crate) fn is_used_by_target(self) -> bool {
        matches!(self, Self::Ingress | Self::WrittenBytes | Self::ReadBytes)
    }
}

/// One limited resource. Rates are in its unit per second.
#[derive(Clone, Debug, Serialize)]
pub struct ResourceUsage {
    pub kind: ResourceKind,
    /// The surviving servers that share it.
    pub servers: Vec<String>,
    pub capacity: f64,
    pub floor_rate: f64,
    pub rebuild_rate: f64,
}

impl ResourceUsage {
    pub(crate) fn get_spare_rate(&self) -> f64 {
        (self.capacity - self.floor_rate).max(0.0)
    }
}
