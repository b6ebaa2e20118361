//! Retries the reads of replaced frames, and recovers the regions that were lost with them.

use std::rc::Rc;
use std::time::Duration;

use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::error::FormatError;
use crate::index::{GroupCache, IndexReader};
use crate::io::IoClass;
use crate::map::{GroupContent, GroupIndex, ReplacedFrame, get_group_regions};
use crate::replica::{DiskReplica, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;

/// The delay before a retry is this fraction of the time for which the frame has been unreadable.
const RETRY_DELAY_DIVISOR: u32 = 4;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15);
/// The delay is at least this fraction, so that a bad sector is read less and less often.
const LATE_RETRY_DELAY_DIVISOR: u32 = 64;

fn needs_old_generation(state: &ReplicaState) -> bool {
    let generation = state.index_extent.generation;
    state.map.iter_frame_references(generation).any(|reference| reference.generation != generation)
}

pub(crate) struct FrameRecoverer {
    runtime: Rc<Runtime>,
    replicas: Rc<ReplicaRegistry>,
    index_reader: Rc<IndexReader>,
    groups: Rc<GroupCache>,
    checkpointer: Rc<Checkpointer>,
}

impl FrameRecoverer {
    pub fn new(
        context: &StoreContext,
        index_reader: Rc<IndexReader>,
        groups: Rc<GroupCache>,
        checkpointer: Rc<Checkpointer>,
    ) -> Rc<Self> {
        let StoreContext { runtime, replicas, .. } = context.clone();
        Rc::new(Self { runtime, replicas, index_reader, groups, checkpointer })
    }

    /// Starts the due retries of `replica`, unless its previous ones are running.
    pub fn start_retries(self: &Rc<Self>, replica: &Rc<DiskReplica>) {
        if replica.read_state(|state| state.is_recovering_frames) || self.find_due_frame(replica, 0).is_none() {
            return;
        }
        replica.modify_state(|state| state.is_recovering_frames = true);
        let (recoverer, owner) = (self.clone(), replica.clone());
        self.replicas.spawn_replica_task(replica, async move {
            let mut next_index = 0;
            let mut has_old_generation = false;
            while let Some((index, frame)) = recoverer.find_due_frame(&owner, next_index) {
                recoverer.recover_frame(&owner, index, frame).await;
                next_index = index + 1;
                has_old_generation |= frame.generation.is_some();
            }
            // The rewrite removes the earlier index files.
            if has_old_generation && !owner.read_state(needs_old_generation) {
                recoverer.checkpointer.start_index_rewrite(&owner);
            }
            owner.modify_state(|state| state.is_recovering_frames = false);
        });
    }

    fn find_due_frame(&self, replica: &DiskReplica, first_index: GroupIndex) -> Option<(GroupIndex, ReplacedFrame)> {
        let is_due = |frame: &ReplacedFrame| {
            let duration = frame.get_failure_duration();
            let delay = (duration / RETRY_DELAY_DIVISOR).min(MAX_RETRY_DELAY).max(duration / LATE_RETRY_DELAY_DIVISOR);
            frame.failure_times.is_none_or(|(_, last_time)| self.runtime.get_time() - last_time >= delay)
        };
        replica.read_state(|state| {
            let mut groups = state.map.replaced_frames.range(first_index..);
            let (index, frame) =
                groups.find_map(|(index, frames)| Some((index, frames.last().copied().filter(is_due)?)))?;
            // The map of a quarantined replica may lack a table page that has replaced one of the frame.
            (!state.is_deleted && !state.is_quarantined()).then_some((*index, frame))
        })
    }

    async fn recover_frame(&self, replica: &Rc<DiskReplica>, index: GroupIndex, frame: ReplacedFrame) {
        let mut file = self.index_reader.get_index_file(replica);
        let current_generation = file.generation;
        file.generation = frame.generation.unwrap_or(current_generation);
        let is_outdated = |state: &ReplicaState| {
            let last_frame = state.map.replaced_frames.get(&index).and_then(|frames| frames.last());
            state.is_deleted
                || state.index_extent.generation != current_generation
                || last_frame.is_none_or(|last_frame| last_frame.generation != frame.generation)
        };
        let group_pin = self.groups.load_group(replica, index, false).await;
        if replica.read_state(is_outdated) {
            return;
        }
        if group_pin.is_none() {
            return self.record_failure(replica, index);
        }
        if replica.read_state(|state| state.map.list_lost_regions(index)).is_empty() {
            replica.modify_state(|state| state.map.replaced_frames.remove(&index));
            return;
        }
        let key = file.get_group_key(index, frame.location);
        let _pin = replica.pin_files();
        let result = self.index_reader.read_frame_body(file, key, frame.location, IoClass::Bulk).await;
        if replica.read_state(is_outdated) {
            return;
        }
        if let Err(FormatError::Unreadable) = result {
            return self.record_failure(replica, index);
        }
        let Some(content) = result.ok().and_then(|(version, body)| GroupContent::decode(version, &body)) else {
            replica.modify_state(|state| state.map.replaced_frames.remove(&index));
            return;
        };
        tracing::info!(file = %file.get_name(), regions = ?get_group_regions(index), "recovered an index frame");
        self.replicas.change_replica(replica, |state| {
            state.map.recover_regions(index, &content, &state.metadata.volume_state.catalog)
        });
    }

    /// The failure counts for all replaced frames of the group `index`.
    fn record_failure(&self, replica: &DiskReplica, index: GroupIndex) {
        let now = self.runtime.get_time();
        replica.modify_state(|state| {
            for frame in state.map.replaced_frames.get_mut(&index).into_iter().flatten() {
                let first_time = frame.failure_times.map_or(now, |(first_time, _)| first_time);
                frame.failure_times = Some((first_time, now));
            }
        });
    }
}
