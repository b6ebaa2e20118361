//! Reads all blocks, table pages and index frames of each member that this process has not written itself.
//!
//! A replica becomes verified once each of its regions has been read without damage, and no repair is pending. A region with
//! damage is read again after its repair. See `journal/verification-after-start.md`.

mod schedule;
mod traversal;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::FutureExt;
use rustc_hash::FxHashMap;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{ClusterVersion, LineageId, REGION_BYTES, ReplicaId, Timestamp, VerificationReport, VolumeId};
use tervol_replication::Replica;
use tervol_storage::ReadError;

use self::schedule::Schedule;
use self::traversal::{MAX_STEP_REGION_COUNT, Step, Traversal};
use crate::assignments::Assignments;
use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;
use crate::tasks::TaskSet;

/// The least one is read first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueEntry {
    is_paced: bool,
    /// The verified members on other servers, up to two.
    verified_count: u8,
    /// False while a move waits to retire a member.
    is_settled: bool,
    /// Of the lineage's largest replica, so that small volumes end first.
    region_count: u64,
    /// An image and its clones advance together, so that they share each read of the image.
    lineage_id: LineageId,
    next_region: u64,
    volume_id: VolumeId,
    replica_id: ReplicaId,
}

enum StepResult {
    Intact,
    RewrittenIndex,
    Damaged(Range<u64>),
    Deleted,
}

pub(crate) struct Verifier {
    /// No step starts once `running_cost` has reached this.
    max_running_cost: u64,
    /// From the last `PrioritizeVerification`.
    pub verified_counts: BTreeMap<VolumeId, u8>,
    traversals: BTreeMap<ReplicaId, Traversal>,
    /// The replicas that may have a step due.
    queue: BTreeSet<QueueEntry>,
    /// The last entry of each replica, which may have left `queue`.
    entries: FxHashMap<ReplicaId, QueueEntry>,
    /// `None` unless a replica is unverified.
    next_plan_time: Option<Timestamp>,
    /// `None` unless a member is unverified.
    schedule: Option<Schedule>,
    has_unpaced_member: bool,
    steps: TaskSet<(ReplicaKey, Step, StepResult)>,
    /// The sum of [`Step::get_cost`].
    running_cost: u64,
}

impl Verifier {
    pub fn new(max_step_count: usize) -> Self {
        Self {
            max_running_cost: max_step_count as u64 * MAX_STEP_REGION_COUNT,
            verified_counts: BTreeMap::new(),
            traversals: BTreeMap::new(),
            queue: BTreeSet::new(),
            entries: FxHashMap::default(),
            next_plan_time: None,
            schedule: None,
            has_unpaced_member: false,
            steps: TaskSet::new(),
            running_cost: 0,
        }
    }

    pub fn build_report(&self, set: &ReplicaSet, assignments: &Assignments) -> Option<VerificationReport> {
        let list_volumes = |is_listed: fn(&Replica) -> bool| {
            Vec::from_iter(set.replicas.iter().filter(|(_, replica)| is_listed(replica)).map(|(id, _)| *id))
        };
        let mut unverified_volumes = list_volumes(Replica::needs_verification);
        // Any config may make such a replica a member before the next heartbeat.
        unverified_volumes.extend(assignments.iter_recovered_volumes().filter(|id| !set.replicas.contains_key(id)));
        let report = VerificationReport {
            unverified_volumes,
            damaged_volumes: list_volumes(Replica::had_latent_damage),
            remaining_bytes: self.traversals.values().map(Traversal::count_remaining_regions).sum::<u64>()
                * REGION_BYTES,
            is_overdue: self.schedule.as_ref().is_some_and(|schedule| schedule.is_overdue(&set.server)),
        };
        (report != VerificationReport::default()).then_some(report)
    }

    /// Returns whether it must be called again at once. Otherwise the next tick suffices.
    pub fn poll_steps(&mut self, set: &mut ReplicaSet) -> bool {
        if set.server.cluster_version < ClusterVersion::V8 {
            return false;
        }
        let now = set.server.now;
        if std::mem::take(&mut set.has_new_config) {
            self.next_plan_time.get_or_insert(now);
        }
        if self.next_plan_time.is_some_and(|time| now >= time) {
            self.plan_traversals(set);
        }
        while let Some((key, step, result)) = self.steps.poll_output() {
            self.finish_step(set, key, step, result);
        }
        let is_behind = self.schedule.as_ref().is_some_and(|schedule| schedule.is_behind(now));
        // A replay restores a whole replica, and its time must not depend on the stored data.
        let is_paused = set.server.is_receiving_replay() && !is_behind;
        while self.running_cost < self.max_running_cost
            && !is_paused
            && let Some(QueueEntry { volume_id, replica_id, .. }) = self.queue.pop_first()
        {
            self.start_step(set, ReplicaKey { volume_id, replica_id });
        }
        if self.running_cost > 0 && (self.has_unpaced_member || is_behind) {
            set.server.record_urgent_rebuild();
        }
        self.steps.is_runnable()
    }

    /// Visits all replicas, so it runs only once per heartbeat interval.
    fn plan_traversals(&mut self, set: &mut ReplicaSet) {
        let (store, now) = (&set.effects.store, set.server.now);
        let members: Vec<_> = set.replicas.values().filter(|replica| replica.is_verifiable()).collect();
        let mut previous_traversals = std::mem::take(&mut self.traversals);
        let mut region_counts = FxHashMap::<LineageId, u64>::default();
        for replica in &members {
            let replica_id = replica.get_id();
            let traversal = previous_traversals.remove(&replica_id);
            let traversal = traversal.unwrap_or_else(|| Traversal::new(store.count_allocated_regions(replica_id)));
            let max_count = region_counts.entry(replica.get_config().lineage_id).or_default();
            *max_count = traversal.region_count.max(*max_count);
            self.traversals.insert(replica_id, traversal);
        }
        let build_entry = |replica: &&Replica| {
            let config = replica.get_config();
            QueueEntry {
                is_paced: !replica.has_lost_member(),
                verified_count: self.verified_counts.get(&config.volume_id).copied().unwrap_or(2),
                is_settled: config.retiring_member.is_none(),
                region_count: region_counts[&config.lineage_id],
                lineage_id: config.lineage_id,
                next_region: self.traversals[&replica.get_id()].get_next_region(),
                volume_id: config.volume_id,
                replica_id: replica.get_id(),
            }
        };
        self.queue = members.iter().map(build_entry).collect();
        self.has_unpaced_member = self.queue.first().is_some_and(|entry| !entry.is_paced);
        self.entries = self.queue.iter().map(|entry| (entry.replica_id, *entry)).collect();
        let region_count = self.traversals.values().map(|traversal| traversal.region_count).sum();
        self.schedule =
            (!members.is_empty()).then(|| self.schedule.take().unwrap_or_else(|| Schedule::new(&set.server)));
        self.schedule.iter_mut().for_each(|schedule| schedule.raise_region_count(region_count));
        let has_unverified_replica = !set.replicas.values().all(Replica::is_verified);
        self.next_plan_time = has_unverified_replica.then(|| now + set.server.timeouts.heartbeat_interval);
    }

    /// Queues the replica again if it has started a step. Otherwise the end of a step or the next plan does.
    fn start_step(&mut self, set: &mut ReplicaSet, key: ReplicaKey) {
        let ReplicaKey { volume_id, replica_id } = key;
        let replica = set.replicas.get(&volume_id).filter(|replica| replica.get_id() == replica_id);
        let replica = replica.filter(|replica| replica.is_verifiable());
        let Some((replica, traversal)) = replica.zip(self.traversals.get_mut(&replica_id)) else { return };
        let store = &set.effects.store;
        let Some(step) = traversal.start_step(store, replica, set.server.now) else {
            return self.complete_traversal(set, key);
        };
        let read = match &step {
            _ if mutation::is_enabled(Mutation::SkipVerificationRead) => async { StepResult::Intact }.boxed_local(),
            Step::Metadata => (store.scrub_metadata(replica_id))
                .map(|has_damage| if has_damage { StepResult::RewrittenIndex } else { StepResult::Intact })
                .boxed_local(),
            Step::Checkpoint => store.checkpoint(replica_id).map(|()| StepResult::Intact).boxed_local(),
            Step::Regions { regions, .. } => (store.verify_regions(replica_id, regions.clone()))
                .map(|result| match result {
                    Ok(()) => StepResult::Intact,
                    Err(ReadError::Damaged { blocks }) => StepResult::Damaged(blocks),
                    Err(ReadError::Deleted | ReadError::UnknownSnapshot { .. }) => StepResult::Deleted,
                })
                .boxed_local(),
        };
        self.requeue_replica(replica_id);
        self.running_cost += step.get_cost();
        self.steps.spawn(async move { (key, step, read.await) });
    }

    fn finish_step(&mut self, set: &mut ReplicaSet, key: ReplicaKey, step: Step, result: StepResult) {
        self.running_cost -= step.get_cost();
        let ReplicaKey { volume_id, replica_id } = key;
        let Some(traversal) = self.traversals.get_mut(&replica_id) else { return };
        match result {
            StepResult::Intact | StepResult::RewrittenIndex => {
                let region_count = traversal.record_success(&step);
                set.server.counters.verified_regions += region_count;
                self.schedule.iter_mut().for_each(|schedule| schedule.record_progress(&set.server, region_count));
                if matches!(result, StepResult::RewrittenIndex) {
                    set.deliver_to_key(key, |replica, _| replica.record_latent_damage());
                }
            }
            StepResult::Damaged(blocks) => {
                if set.is_new_damage(volume_id, &blocks) {
                    tracing::warn!(%volume_id, ?blocks, "the verification found blocks that fail their checksums");
                }
                traversal.record_damage(&set.server, &step, &blocks);
                set.deliver_to_key(key, |replica, context| replica.handle_damage(context, blocks));
            }
            StepResult::Deleted => return drop(self.traversals.remove(&replica_id)),
        }
        self.requeue_replica(replica_id);
        self.complete_traversal(set, key);
    }

    fn requeue_replica(&mut self, replica_id: ReplicaId) {
        let Some((entry, traversal)) = self.entries.get_mut(&replica_id).zip(self.traversals.get(&replica_id)) else {
            return;
        };
        self.queue.remove(entry);
        entry.next_region = traversal.get_next_region();
        self.queue.insert(*entry);
    }

    fn complete_traversal(&mut self, set: &mut ReplicaSet, key: ReplicaKey) {
        let Some(traversal) = self.traversals.get(&key.replica_id) else { return };
        let is_complete = |replica: &Replica| replica.get_id() == key.replica_id && traversal.is_complete(replica);
        if set.replicas.get(&key.volume_id).is_some_and(is_complete) {
            self.traversals.remove(&key.replica_id);
            set.deliver_to_key(key, |replica, _| replica.mark_verified());
        }
    }
}
