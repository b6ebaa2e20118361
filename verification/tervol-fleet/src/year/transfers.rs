//! A fluid model of the copies: concurrent ones share the rates of their servers and of their racks' uplinks equally.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{ReplicaId, ServerId, Timestamp, VolumeConfig, VolumeId};

use crate::server::compute_server_id;

/// In bytes per second and direction.
#[derive(Clone, Copy)]
pub struct Capacities {
    pub server_rate: f64,
    pub uplink_rate: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Resource {
    Source(ServerId),
    Target(ServerId),
    Uplink { rack: u32 },
    Downlink { rack: u32 },
}

struct Transfer {
    replica_id: ReplicaId,
    resources: [Resource; 4],
    remaining_bytes: f64,
    rate: f64,
}

pub struct Transfers {
    capacities: Capacities,
    replica_bytes: f64,
    racks: FxHashMap<ServerId, u32>,
    /// A volume has at most one session.
    running: BTreeMap<VolumeId, Transfer>,
    /// What the other learners lack. One without an entry lacks `replica_bytes`.
    missing_bytes: FxHashMap<VolumeId, BTreeMap<ReplicaId, f64>>,
    update_time: Timestamp,
    copied_bytes: f64,
    /// The sum of the durations of all copies.
    copy_seconds: f64,
}

impl Transfers {
    pub fn new(capacities: Capacities, replica_bytes: f64, server_count: u32, rack_size: u32) -> Self {
        Self {
            capacities,
            replica_bytes,
            racks: (0..server_count).map(|index| (compute_server_id(index), index / rack_size)).collect(),
            running: BTreeMap::new(),
            missing_bytes: FxHashMap::default(),
            update_time: Timestamp::default(),
            copied_bytes: 0.0,
            copy_seconds: 0.0,
        }
    }

    pub fn get_copied_bytes(&self) -> f64 {
        self.copied_bytes
    }

    /// Returns the duration of a full copy at the mean rate of all copies.
    pub fn get_mean_rebuild_seconds(&self) -> f64 {
        self.replica_bytes * self.copy_seconds / self.copied_bytes
    }

    /// The replica on `server_id` has missed `missed_bytes` of writes.
    pub fn record_return(&mut self, config: &VolumeConfig, server_id: ServerId, missed_bytes: f64) {
        for location in config.iter_locations().filter(|location| location.server_id == server_id) {
            let missing_bytes = self.missing_bytes.entry(config.volume_id).or_default();
            let missing_bytes = missing_bytes.entry(location.replica_id).or_default();
            *missing_bytes = (*missing_bytes + missed_bytes).min(self.replica_bytes);
        }
    }

    /// Starts or suspends the volume's copy. An interrupted one resumes, as it does from its watermarks.
    pub fn follow_config(&mut self, config: &VolumeConfig, is_running: impl Fn(ServerId) -> bool) {
        let mut missing_bytes = self.missing_bytes.remove(&config.volume_id).unwrap_or_default();
        if let Some(transfer) = self.running.remove(&config.volume_id) {
            missing_bytes.insert(transfer.replica_id, transfer.remaining_bytes);
        }
        missing_bytes.retain(|replica_id, _| {
            let has_lost_vote = config.find_member(*replica_id).is_some_and(|member| !member.has_vote);
            has_lost_vote || config.find_learner(*replica_id).is_some()
        });
        if let Some(learner) = config.learners.iter().find(|learner| learner.session_id.is_some())
            && let Some(source_id) = learner.source.or(config.primary.map(|primary| primary.replica_id))
            && let Some(source) = config.find_member(source_id).map(|member| member.location.server_id)
            && is_running(source)
            && is_running(learner.location.server_id)
        {
            let replica_id = learner.location.replica_id;
            let target = learner.location.server_id;
            let resources = [
                Resource::Source(source),
                Resource::Target(target),
                Resource::Uplink { rack: self.racks[&source] },
                Resource::Downlink { rack: self.racks[&target] },
            ];
            let remaining_bytes = missing_bytes.remove(&replica_id).unwrap_or(self.replica_bytes);
            self.running.insert(config.volume_id, Transfer { replica_id, resources, remaining_bytes, rate: 0.0 });
        }
        if !missing_bytes.is_empty() {
            self.missing_bytes.insert(config.volume_id, missing_bytes);
        }
    }

    /// Sets the rates until the next [`Self::advance_copies`], and returns when the first copy would end.
    pub fn share_capacities(&mut self) -> Option<Timestamp> {
        let mut transfer_counts = FxHashMap::<Resource, f64>::default();
        for resource in self.running.values().flat_map(|transfer| transfer.resources) {
            *transfer_counts.entry(resource).or_default() += 1.0;
        }
        let get_share = |resource: &Resource| match resource {
            Resource::Source(_) | Resource::Target(_) => self.capacities.server_rate / transfer_counts[resource],
            Resource::Uplink { .. } | Resource::Downlink { .. } => {
                self.capacities.uplink_rate / transfer_counts[resource]
            }
        };
        for transfer in self.running.values_mut() {
            transfer.rate = transfer.resources.iter().map(get_share).fold(f64::INFINITY, f64::min);
        }
        let durations = self.running.values().map(|transfer| transfer.remaining_bytes / transfer.rate);
        Some(self.update_time + Duration::from_secs_f64(durations.reduce(f64::min)?))
    }

    /// Returns the learners that have nothing left to copy.
    pub fn advance_copies(&mut self, now: Timestamp) -> BTreeMap<VolumeId, ReplicaId> {
        let seconds = (now - self.update_time).as_secs_f64();
        self.update_time = now;
        for transfer in self.running.values_mut() {
            let copied_bytes = transfer.remaining_bytes.min(transfer.rate * seconds);
            transfer.remaining_bytes -= copied_bytes;
            self.copied_bytes += copied_bytes;
            self.copy_seconds += copied_bytes / transfer.rate;
        }
        let complete = self.running.iter().filter(|(_, transfer)| transfer.remaining_bytes == 0.0);
        complete.map(|(volume_id, transfer)| (*volume_id, transfer.replica_id)).collect()
    }
}
