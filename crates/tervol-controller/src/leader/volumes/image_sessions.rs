//! The sessions that read one image on one target share a slot, because only concurrent sessions share that read.
//!
//! The leader remembers which ones it has admitted. After a change of the leader, each running session takes a whole slot.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tervol_protocol::{ConfigVersion, ReplicaId, ServerId, SnapshotId, VolumeId};

use crate::ClusterState;
use crate::leader::admission_queue::Candidate;
use crate::leader::images::{Image, MAX_CLONES_PER_SERVER};
use crate::leader::servers::ServerTable;

const MAX_SESSIONS_PER_SLOT: usize = 2 * MAX_CLONES_PER_SERVER;

#[derive(Clone, Copy)]
struct ImageSession {
    volume_id: VolumeId,
    replica_id: ReplicaId,
    /// The version that the admission has preceded.
    config_version: ConfigVersion,
    source: ServerId,
    target: ServerId,
    image_id: SnapshotId,
}

impl ImageSession {
    /// Includes a session whose admission has yet to commit.
    fn is_running(&self, state: &ClusterState) -> bool {
        state.get_volumes().get(&self.volume_id).is_some_and(|record| {
            record.config.config_version == self.config_version
                || record.config.find_learner(self.replica_id).is_some_and(|learner| learner.session_id.is_some())
        })
    }
}

#[derive(Default)]
pub(super) struct ImageSessions {
    sessions: FxHashMap<VolumeId, ImageSession>,
    /// The keys of `sessions`, by source and by target.
    volume_ids: FxHashMap<ServerId, BTreeSet<VolumeId>>,
}

/// Returns the image that the candidate reads on its target, and does not have to copy.
pub(super) fn find_shared_image(
    state: &ClusterState,
    servers: &ServerTable,
    volume_id: VolumeId,
    candidate: &Candidate,
) -> Option<SnapshotId> {
    let image = Image::find_inheritable(state, servers, state.get_volumes().get(&volume_id)?)?;
    (candidate.is_catch_up || image.is_held_by(candidate.target)).then_some(image.snapshot_id)
}

impl ImageSessions {
    /// Must see every admission.
    pub fn record_admission(
        &mut self,
        state: &ClusterState,
        volume_id: VolumeId,
        candidate: &Candidate,
        source: ServerId,
        image_id: Option<SnapshotId>,
    ) {
        let Candidate { replica_id, config_version, target, .. } = *candidate;
        let neighbor_ids =
            [source, target].into_iter().filter_map(|server_id| self.volume_ids.get(&server_id)).flatten();
        let ended_ids = Vec::from_iter(neighbor_ids.copied().filter(|id| !self.sessions[id].is_running(state)));
        for session in ended_ids.into_iter().chain([volume_id]).filter_map(|id| self.sessions.remove(&id)) {
            for server_id in [session.source, session.target] {
                self.volume_ids.entry(server_id).or_default().remove(&session.volume_id);
            }
        }
        if let Some(image_id) = image_id {
            self.sessions
                .insert(volume_id, ImageSession { volume_id, replica_id, config_version, source, target, image_id });
            for server_id in [source, target] {
                self.volume_ids.entry(server_id).or_default().insert(volume_id);
            }
        }
    }

    fn iter_sessions(&self, state: &ClusterState, server_id: ServerId) -> impl Iterator<Item = &ImageSession> {
        let volume_ids = self.volume_ids.get(&server_id).into_iter().flatten();
        volume_ids.map(|volume_id| &self.sessions[volume_id]).filter(|session| session.is_running(state))
    }

    pub fn can_join(&self, state: &ClusterState, target: ServerId, image_id: SnapshotId) -> bool {
        let is_sibling = |session: &&ImageSession| (session.target, session.image_id) == (target, image_id);
        !self.iter_sessions(state, target).filter(is_sibling).count().is_multiple_of(MAX_SESSIONS_PER_SLOT)
    }

    /// Returns how many of the sessions that `source` sends take no slot of their own.
    pub fn count_shared_sources(&self, state: &ClusterState, source: ServerId) -> u64 {
        count_shared_sessions(self.iter_sessions(state, source).filter(|session| session.source == source))
    }

    /// Returns how many of the sessions that `target` receives take no slot of their own.
    pub fn count_shared_targets(&self, state: &ClusterState, target: ServerId) -> u64 {
        count_shared_sessions(self.iter_sessions(state, target).filter(|session| session.target == target))
    }
}

fn count_shared_sessions<'a>(sessions: impl Iterator<Item = &'a ImageSession>) -> u64 {
    let mut keys = Vec::from_iter(sessions.map(|session| (session.target, session.image_id)));
    keys.sort_unstable();
    let groups = keys.chunk_by(|left, right| left == right);
    groups.map(|group| (group.len() - group.len().div_ceil(MAX_SESSIONS_PER_SLOT)) as u64).sum()
}
