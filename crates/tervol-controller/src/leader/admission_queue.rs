//! The learners that wait for a session. One that found no slot is tried again only when a server of it frees one.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tervol_protocol::{ConfigVersion, ReplicaId, ServerId, VolumeId};

use crate::ClusterState;

/// A learner that is ready for a session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Candidate {
    pub survivor_count: usize,
    pub is_catch_up: bool,
    pub has_priority: bool,
    pub config_version: ConfigVersion,
    pub replica_id: ReplicaId,
    pub primary: ServerId,
    /// Other possible sources of the base lane.
    pub backups: [Option<(ReplicaId, ServerId)>; 2],
    pub target: ServerId,
    /// The candidate replaces a running session, whose source slot it inherits.
    pub is_preempting: bool,
}

#[derive(Default)]
pub(super) struct AdmissionQueue {
    candidates: FxHashMap<VolumeId, Candidate>,
    due_volumes: Vec<VolumeId>,
    freed_servers: BTreeSet<ServerId>,
}

impl AdmissionQueue {
    pub fn contains(&self, volume_id: VolumeId) -> bool {
        self.candidates.contains_key(&volume_id)
    }

    pub fn find_target(&self, volume_id: VolumeId) -> Option<ServerId> {
        self.candidates.get(&volume_id).map(|candidate| candidate.target)
    }

    pub fn set_candidate(&mut self, volume_id: VolumeId, candidate: Option<Candidate>) {
        match candidate {
            Some(candidate) if self.candidates.get(&volume_id) != Some(&candidate) => {
                self.candidates.insert(volume_id, candidate);
                self.due_volumes.push(volume_id);
            }
            Some(_) => {}
            None => drop(self.candidates.remove(&volume_id)),
        }
    }

    pub fn record_freed_slots(&mut self, server_ids: impl IntoIterator<Item = ServerId>) {
        self.freed_servers.extend(server_ids);
    }

    /// Returns the candidates that are new or may have a slot now, ascending by volume. They stay in the queue.
    pub fn list_due_candidates(&mut self, state: &ClusterState) -> Vec<(VolumeId, Candidate)> {
        let mut volume_ids = std::mem::take(&mut self.due_volumes);
        let server_ids = std::mem::take(&mut self.freed_servers);
        if self.candidates.is_empty() {
            return Vec::new();
        }
        volume_ids.extend(server_ids.iter().flat_map(|server_id| &state.get_servers()[server_id].load.volumes));
        volume_ids.sort_unstable();
        volume_ids.dedup();
        volume_ids.into_iter().filter_map(|id| Some((id, *self.candidates.get(&id)?))).collect()
    }
}
