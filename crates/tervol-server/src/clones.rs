//! The server's work for clones: starting members from a local snapshot, flattening, and measuring orphaned images.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{
    CloneReport, ControlRequest, Coverage, ReplicaHeader, ReplicaId, Sharing, SnapshotRef, StoredReplica, Timestamp,
    VolumeConfig, VolumeId,
};
use tervol_replication::Replica;
use tervol_storage::ReadError;

use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;
use crate::tasks::TaskSet;

/// Below this, an orphaned image wastes less than a clone still reads of it. Above it, a rebuild that shares nothing
/// copies less of the image than of the clone's own data. So either way the cost is at most twice the optimum.
const MAX_OVERWRITTEN_FRACTION: f64 = 0.5;

/// Yields the local replicas from which a member of the clone can start.
pub(crate) fn iter_origin_holders<'a>(
    set: &'a ReplicaSet,
    config: &'a VolumeConfig,
) -> impl Iterator<Item = &'a Replica> {
    config
        .origin
        .into_iter()
        .flat_map(|origin| set.replicas.values().filter(move |replica| replica.has_intact_snapshot(origin.snapshot_id)))
}

/// Creates a member of a clone that has had no primary. Returns `None` unless a local replica has its origin.
pub(crate) fn clone_stored_replica(
    set: &ReplicaSet,
    replica_id: ReplicaId,
    config: &VolumeConfig,
    header: ReplicaHeader,
) -> Option<StoredReplica> {
    let origin_id = config.origin?.snapshot_id;
    let snapshot_id = if config.sharing.keeps_image() { SnapshotRef::CloneImage(origin_id) } else { origin_id.into() };
    let coverage = Coverage::new_complete();
    let (_, applied, state) = iter_origin_holders(set, config).find_map(|holder| {
        set.effects.store.clone_replica(replica_id, header.clone(), holder.get_id(), snapshot_id, coverage.clone()).ok()
    })?;
    Some(StoredReplica { replica_id, header, coverage, applied, state, unapplied: Vec::new(), is_quarantined: false })
}

/// Runs one flattening and one sample at a time, in turn for each clone that needs one. A flattening can wait for space, and the
/// purges that free it wait for the samples.
pub(crate) struct CloneTasks {
    task: TaskSet<(ReplicaKey, Sharing, Result<Option<CloneReport>, ReadError>)>,
    /// The `sharing` for which each running task has started.
    running_kinds: BTreeSet<Sharing>,
    next_poll_time: Timestamp,
    /// When the last task of each replica started, by the config's `sharing` at that time.
    start_times: BTreeMap<(ReplicaId, Sharing), Timestamp>,
    /// The primaries whose last sample has not requested the removal of their orphaned image.
    kept_images: BTreeSet<ReplicaId>,
}

impl CloneTasks {
    pub fn new() -> Self {
        Self {
            task: TaskSet::new(),
            running_kinds: BTreeSet::new(),
            next_poll_time: Timestamp::default(),
            start_times: BTreeMap::new(),
            kept_images: BTreeSet::new(),
        }
    }

    pub fn is_image_kept(&self, replica_id: ReplicaId) -> bool {
        self.kept_images.contains(&replica_id)
    }

    /// Returns whether it must be called again at once.
    pub fn poll_tasks(&mut self, set: &mut ReplicaSet) -> bool {
        if set.server.now >= self.next_poll_time {
            self.next_poll_time = set.server.now + set.server.timeouts.clone_poll_interval;
            report_flattened_replicas(set);
            self.start_tasks(set);
        }
        if let Some((key, sharing, result)) = self.task.poll_output() {
            self.running_kinds.remove(&sharing);
            self.next_poll_time = set.server.now;
            if matches!(result, Ok(Some(CloneReport::ImageOverwritten))) {
                self.kept_images.remove(&key.replica_id);
            } else if sharing == Sharing::OrphanedImage {
                self.kept_images.insert(key.replica_id);
            }
            match result {
                Ok(Some(report)) => {
                    set.effects.send_to_controller(ControlRequest::CloneReport { volume_id: key.volume_id, report })
                }
                Err(ReadError::Damaged { blocks }) => {
                    set.deliver_to_key(key, |replica, context| replica.handle_damage(context, blocks))
                }
                Ok(None) | Err(_) => {}
            }
        }
        self.task.is_runnable()
    }

    fn start_tasks(&mut self, set: &ReplicaSet) {
        let store = &set.effects.store;
        let needs_task = |replica: &&Replica| match replica.get_config().sharing {
            Sharing::Image | Sharing::NoImage => false,
            Sharing::OrphanedImage => {
                replica.get_config().primary.is_some_and(|primary| primary.replica_id == replica.get_id())
            }
            Sharing::Flattened => store.has_inherited_blocks(replica.get_id()),
        };
        let replicas = set.replicas.values().filter(needs_task).filter(|replica| replica.is_readable());
        let volume_ids: BTreeMap<_, _> = replicas
            .map(|replica| ((replica.get_id(), replica.get_config().sharing), replica.get_config().volume_id))
            .collect();
        self.start_times.retain(|task_id, _| volume_ids.contains_key(task_id));
        self.kept_images.retain(|replica_id| volume_ids.contains_key(&(*replica_id, Sharing::OrphanedImage)));
        for sharing in [Sharing::OrphanedImage, Sharing::Flattened] {
            let tasks = volume_ids.iter().filter(|((_, kind), _)| *kind == sharing);
            if let Some((&task_id, &volume_id)) = tasks.min_by_key(|(task_id, _)| self.start_times.get(task_id)) {
                self.start_due_task(set, task_id, volume_id);
            }
        }
    }

    fn start_due_task(&mut self, set: &ReplicaSet, task_id: (ReplicaId, Sharing), volume_id: VolumeId) {
        let (replica_id, sharing) = task_id;
        let interval = set.server.timeouts.clone_task_interval;
        let is_due = self.start_times.get(&task_id).is_none_or(|time| set.server.now - *time >= interval);
        if !is_due || !self.running_kinds.insert(sharing) {
            return;
        }
        self.start_times.insert(task_id, set.server.now);
        let store = set.effects.store.clone();
        self.task.spawn(async move {
            let result = if sharing == Sharing::Flattened {
                store.flatten_replica(replica_id).await.map(|()| None)
            } else {
                let fraction = store.estimate_overwritten_fraction(replica_id).await;
                fraction.map(|fraction| (fraction >= MAX_OVERWRITTEN_FRACTION).then_some(CloneReport::ImageOverwritten))
            };
            (ReplicaKey { volume_id, replica_id }, sharing, result)
        });
    }
}

fn report_flattened_replicas(set: &mut ReplicaSet) {
    for (&volume_id, replica) in &set.replicas {
        let replica_id = replica.get_id();
        if replica.get_config().is_flattening() && !set.effects.store.has_inherited_blocks(replica_id) {
            let report = CloneReport::Flattened { replica_id };
            set.effects.send_to_controller(ControlRequest::CloneReport { volume_id, report });
        }
    }
}
