//! Bounds the repairs that all replicas of a shard have in flight, and divides them evenly among the volumes.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tervol_protocol::{ServerId, Timestamp, VolumeId};

/// A reply has at most one region of data, so this bounds what a peer reads and queues for this shard.
const MAX_REQUESTS_PER_PEER: usize = 4;
/// Until its merge ends, a retried read finds the damage again. Without a limit, a slow disk would get the same repair
/// ever more often.
const MAX_WRITE_COUNT: usize = 32;

#[derive(PartialEq)]
pub(crate) struct RepairKey {
    pub volume_id: VolumeId,
    pub blocks: Range<u64>,
}

pub(crate) enum Admission {
    Admitted,
    /// The peer has yet to answer the same request.
    Duplicate,
    /// The volume is queued until it is admitted, or until [`RepairBudget::cancel_wait`].
    Queued,
}

#[derive(Default)]
struct PeerBudget {
    /// The unanswered requests, each with the time at which it counts as lost.
    requests: Vec<(RepairKey, Timestamp)>,
    waiting_volumes: VecDeque<VolumeId>,
}

#[derive(Default)]
pub(crate) struct RepairBudget {
    peers: BTreeMap<ServerId, PeerBudget>,
    /// The merges that the store has not finished.
    pub write_count: usize,
    /// When a repair was last read back intact.
    pub success_time: Timestamp,
}

impl RepairBudget {
    pub fn can_write(&self) -> bool {
        self.write_count < MAX_WRITE_COUNT
    }

    pub fn count_requests(&self, peer: ServerId) -> usize {
        self.peers.get(&peer).map_or(0, |budget| budget.requests.len())
    }

    pub fn is_unanswered(&self, key: &RepairKey) -> bool {
        self.peers.values().flat_map(|budget| &budget.requests).any(|(other, _)| other == key)
    }

    pub fn admit_request(&mut self, peer: ServerId, key: RepairKey, now: Timestamp, deadline: Timestamp) -> Admission {
        let PeerBudget { requests, waiting_volumes } = self.peers.entry(peer).or_default();
        requests.retain(|(_, deadline)| now < *deadline);
        if requests.iter().any(|(other, _)| *other == key) {
            return Admission::Duplicate;
        }
        if !waiting_volumes.contains(&key.volume_id) {
            waiting_volumes.push_back(key.volume_id);
        }
        if requests.len() >= MAX_REQUESTS_PER_PEER || waiting_volumes.front() != Some(&key.volume_id) {
            return Admission::Queued;
        }
        waiting_volumes.pop_front();
        requests.push((key, deadline));
        Admission::Admitted
    }

    pub fn finish_request(&mut self, peer: ServerId, key: &RepairKey) {
        self.peers.entry(peer).and_modify(|budget| budget.requests.retain(|(other, _)| other != key));
    }

    pub fn cancel_wait(&mut self, peer: ServerId, volume_id: VolumeId) {
        self.peers.entry(peer).and_modify(|budget| budget.waiting_volumes.retain(|other| *other != volume_id));
    }
}
