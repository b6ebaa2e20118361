//! What gateways and servers measure of each volume's I/O. The controller joins both into the parts of its latency.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{AttachmentGeneration, BootId, GatewayInstance, ProcessId, VolumeId};

pub const GATEWAY_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// Limit on the volumes in one report of a gateway, and in the delays of one heartbeat. The busiest are kept.
pub const MAX_ACTIVE_VOLUME_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LatencyKind {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct DelayTotal {
    #[n(0)]
    pub sample_count: u64,
    #[n(1)]
    pub microseconds: u64,
}

impl DelayTotal {
    pub fn record_delay(&mut self, delay: Duration) {
        self.add_samples(Self { sample_count: 1, microseconds: delay.as_micros() as u64 });
    }

    pub fn add_samples(&mut self, other: Self) {
        self.sample_count = self.sample_count.saturating_add(other.sample_count);
        self.microseconds = self.microseconds.saturating_add(other.microseconds);
    }

    pub fn compute_mean_microseconds(self) -> Option<u64> {
        self.microseconds.checked_div(self.sample_count)
    }
}

/// Of one replica, since the previous heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ReplicaDelays {
    /// On the primary: from a request's arrival until it gets its LSN, or until its read starts.
    #[n(0)]
    pub queueing: DelayTotal,
    /// From the submission of a log write until it is durable.
    #[n(1)]
    pub disk_write: DelayTotal,
    /// Of the guest's reads, including those from memory.
    #[n(2)]
    pub disk_read: DelayTotal,
    #[n(3)]
    pub snapshot_reads: Option<ReadTotal>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ReadTotal {
    #[n(0)]
    pub read_count: u64,
    #[n(1)]
    pub byte_count: u64,
}

impl ReadTotal {
    pub fn add_reads(&mut self, other: Self) {
        self.read_count = self.read_count.saturating_add(other.read_count);
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
    }
}

/// Keeps the `MAX_ACTIVE_VOLUME_COUNT` replicas with the most samples.
pub fn truncate_replica_delays(replicas: &mut Vec<(VolumeId, ReplicaDelays)>) {
    replicas.sort_unstable_by_key(|(volume_id, delays)| {
        let read_count = delays.disk_read.sample_count + delays.snapshot_reads.unwrap_or_default().read_count;
        (std::cmp::Reverse(delays.disk_write.sample_count + read_count), *volume_id)
    });
    replicas.truncate(MAX_ACTIVE_VOLUME_COUNT);
}

/// The reads and writes of one volume that a gateway has completed since its previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GuestActivity {
    #[n(0)]
    pub read_count: u64,
    #[n(1)]
    pub write_count: u64,
    #[n(2)]
    pub read_bytes: u64,
    #[n(3)]
    pub write_bytes: u64,
    /// From a request's arrival to its result.
    #[n(4)]
    pub latency: DelayTotal,
    /// From sending an operation to the primary's reply.
    #[n(5)]
    pub round_trips: DelayTotal,
    /// The unanswered requests at the time of the report.
    #[n(6)]
    pub pending_request_count: u64,
}

impl GuestActivity {
    pub fn record_request(&mut self, kind: LatencyKind, byte_count: u64, latency: Duration) {
        let (request_count, total_bytes) = match kind {
            LatencyKind::Read => (&mut self.read_count, &mut self.read_bytes),
            LatencyKind::Write => (&mut self.write_count, &mut self.write_bytes),
        };
        *request_count += 1;
        *total_bytes += byte_count;
        self.latency.record_delay(latency);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GatewayReport {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub boot_id: BootId,
    #[n(2)]
    pub instance: GatewayInstance,
    #[n(3)]
    pub client_count: u64,
    /// The time that `volumes` covers.
    #[n(4)]
    pub duration: Duration,
    /// Omits idle volumes.
    #[n(5)]
    pub volumes: Vec<(VolumeId, GuestActivity)>,
    /// Asks for an `AttachmentList`.
    #[n(6)]
    pub needs_attachment_list: bool,
    /// Asks for the `LatencyParts` of `volumes`.
    #[cbor(n(7), default, skip_if = "crate::encoding::is_default")]
    pub needs_latency_parts: bool,
}

/// The total latency of some requests, divided by where they have spent it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct LatencyParts {
    #[n(0)]
    pub queueing_microseconds: u64,
    #[n(1)]
    pub network_microseconds: u64,
    #[n(2)]
    pub disk_microseconds: u64,
}

impl LatencyParts {
    pub fn add_parts(&mut self, other: Self) {
        self.queueing_microseconds = self.queueing_microseconds.saturating_add(other.queueing_microseconds);
        self.network_microseconds = self.network_microseconds.saturating_add(other.network_microseconds);
        self.disk_microseconds = self.disk_microseconds.saturating_add(other.disk_microseconds);
    }
}

/// An attachment that the controllers record for a gateway, possibly for an earlier process of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RecordedAttachment {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub generation: AttachmentGeneration,
    #[n(2)]
    pub processes: Vec<ProcessId>,
}

/// Ends an attachment that an earlier process of the gateway has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Release {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub generation: AttachmentGeneration,
    #[n(2)]
    pub instance: GatewayInstance,
    /// The release has no effect if the attachment has any other process.
    #[n(3)]
    pub exited_processes: Vec<ProcessId>,
}
