//! Measures the files, and reports who uses the space of a replica and of the server.

use std::cell::Cell;
use std::rc::Rc;

use tervol_protocol::{BLOCK_BYTES, SpaceUsage, Timestamp};

use crate::context::StoreContext;
use crate::error::StoreError;
use crate::io::{Io, IoClass, OpenFiles};
use crate::options::StoreOptions;
use crate::read::BlockReader;
use crate::replica::{DiskReplica, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::{Census, CensusResult, FileBytes, Footprint, MapCounts, Readers, SpaceAccount, select_sample};
use crate::wal::Wal;

/// The pause after a census is this many times its duration.
const CENSUS_PAUSE_FACTOR: u32 = 20;

impl ReplicaState {
    fn has_current_census(&self) -> bool {
        self.last_census.start_time.is_some_and(|time| time > self.checkpoint.get_last_change_time())
            && self.get_referenced_bytes() == self.last_census.referenced_bytes
            && self.clones.count_clones() == self.last_census.clone_count
    }

    /// The merges of a retired replica may drop the versions of all its snapshots.
    fn get_max_garbage_bytes(&self) -> u64 {
        match self.map.count_max_garbage_blocks() {
            _ if self.is_quarantined() => 0,
            1.. if self.metadata.is_retired => self.get_referenced_bytes(),
            block_count => self.get_referenced_bytes().min(block_count * BLOCK_BYTES),
        }
    }

    /// No space of a quarantined replica is reclaimable.
    fn count_blocks(&self) -> MapCounts {
        let counts = self.map.count_blocks();
        match self.is_quarantined() {
            true => MapCounts { referenced_count: counts.referenced_count, ..MapCounts::default() },
            false => counts,
        }
    }
}

pub(crate) struct SpaceMeter {
    options: Rc<StoreOptions>,
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    space: Rc<SpaceAccount>,
    replicas: Rc<ReplicaRegistry>,
    open_files: Rc<OpenFiles>,
    io: Rc<Io>,
    reader: Rc<BlockReader>,
    /// `None` while a census runs.
    next_census_time: Cell<Option<Timestamp>>,
}

impl SpaceMeter {
    pub fn new(context: &StoreContext, reader: Rc<BlockReader>) -> Rc<Self> {
        let StoreContext { options, runtime, wal, space, replicas, open_files, io, .. } = context.clone();
        Rc::new(Self {
            options,
            runtime,
            wal,
            space,
            replicas,
            open_files,
            io,
            reader,
            next_census_time: Cell::new(Some(Timestamp::default())),
        })
    }

    /// Measures the free space and the replicas that have changed.
    pub async fn measure_space(&self) -> Result<(), StoreError> {
        let replica_ids = self.space.start_measurement();
        let replica_count = self.replicas.count_all();
        let result = self.io.get_disk().get_space(replica_ids.clone(), replica_count).await;
        let (disk, files) =
            result.inspect_err(|_| replica_ids.iter().for_each(|replica_id| self.space.mark_changed(*replica_id)))?;
        let file_bytes = FileBytes::sum_by_replica(files);
        for replica_id in replica_ids {
            let files = file_bytes.get(&replica_id).copied().unwrap_or_default();
            let is_removing_files = self.open_files.is_removing_files(replica_id);
            let replica = self.replicas.find_by_id(replica_id).filter(|_| !is_removing_files);
            let footprint = match &replica {
                Some(replica) => Footprint::compute(files, replica.read_state(|state| state.count_blocks())),
                None => Footprint::from_deleted_files(files),
            };
            self.space.set_footprint(replica_id, footprint);
            if is_removing_files || replica.is_some_and(|replica| replica.has_task()) {
                self.space.mark_changed(replica_id);
            }
        }
        self.space.finish_measurement(disk);
        Ok(())
    }

    pub fn has_current_census(&self, replica: &DiskReplica) -> bool {
        replica.read_state(ReplicaState::has_current_census)
    }

    pub fn get_replica_usage(&self, replica: &DiskReplica) -> SpaceUsage {
        replica.read_state(|state| {
            let footprint = self.space.get_budget().get_footprint(replica.id);
            let referenced_bytes = state.get_referenced_bytes();
            let mut usage = SpaceUsage {
                reclaimable_bytes: footprint.dead_bytes,
                metadata_bytes: footprint.allocated_bytes.saturating_sub(referenced_bytes + footprint.dead_bytes),
                ..SpaceUsage::default()
            };
            if state.metadata.is_retired {
                usage.shared_bytes = referenced_bytes;
                return usage;
            }
            if !state.clones.is_empty() || state.metadata.volume_state.catalog.find_image().is_some() {
                usage.shared_bytes = state.last_census.census.get_shared_bytes(referenced_bytes);
            }
            usage.snapshot_bytes = state.iter_snapshot_bytes().map(|(_, bytes)| bytes).sum();
            usage.live_bytes = referenced_bytes - usage.shared_bytes - usage.snapshot_bytes;
            usage
        })
    }

    /// Estimates what a clone reads from the files of its ancestors. An ancestor without a census counts in full.
    pub fn get_inherited_bytes(&self, replica: &DiskReplica) -> u64 {
        if replica.is_flattened() {
            return 0;
        }
        let links = self.replicas.iter_source_links(replica);
        let cloned_bytes: u64 =
            links.map(|(ancestor, stamps)| ancestor.read_state(|state| state.estimate_cloned_bytes(&stamps))).sum();
        cloned_bytes.min(replica.read_state(|state| state.metadata.volume_state.size_bytes))
    }

    /// Estimates the part of the replica's own files that holds its image, or its first snapshot if that has clones.
    pub fn get_image_bytes(&self, replica: &DiskReplica) -> u64 {
        replica.read_state(|state| {
            let root = state.metadata.volume_state.catalog.find_root_snapshot();
            root.and_then(|root| state.find_cloned_bytes(root.lsn)).unwrap_or(0)
        })
    }

    /// Includes deleted replicas, and as metadata the part of the WAL that holds no referenced block.
    pub fn get_space_usage(&self) -> SpaceUsage {
        let mut usage = SpaceUsage::default();
        for replica_usage in self.replicas.list_all().iter().map(|replica| self.get_replica_usage(replica)) {
            usage.live_bytes += replica_usage.live_bytes;
            usage.snapshot_bytes += replica_usage.snapshot_bytes;
            usage.shared_bytes += replica_usage.shared_bytes;
        }
        let totals = self.space.get_budget().get_totals();
        let data_bytes = usage.live_bytes + usage.snapshot_bytes + usage.shared_bytes + totals.dead_bytes;
        usage.reclaimable_bytes = totals.dead_bytes;
        usage.metadata_bytes =
            (totals.allocated_bytes + self.wal.get_status().capacity_bytes).saturating_sub(data_bytes);
        usage
    }

    /// New garbage counts before its first measurement, and merged garbage until a measurement shows it as dead.
    pub fn estimate_garbage_bytes(&self) -> u64 {
        let estimate_replica_garbage = |replica: &Rc<DiskReplica>| {
            let footprint = self.space.get_budget().get_footprint(replica.id);
            replica.read_state(ReplicaState::get_max_garbage_bytes).max(footprint.garbage_bytes)
        };
        self.replicas.list_all().iter().map(estimate_replica_garbage).sum()
    }

    /// Starts a census of the changed replica that has waited longest, if one is due.
    pub fn start_census(self: &Rc<Self>) {
        if self.next_census_time.get().is_none_or(|time| time > self.runtime.get_time()) {
            return;
        }
        let is_due = |replica: &&Rc<DiskReplica>| {
            replica.read_state(|state| {
                let is_outdated = |time| {
                    !state.has_current_census() && self.runtime.get_time() - time >= self.options.get_idle_timeout() / 4
                };
                state.has_several_readers()
                    && (state.is_durably_complete || state.metadata.is_retired && !state.is_quarantined())
                    && state.last_census.start_time.is_none_or(is_outdated)
            })
        };
        let replicas = self.replicas.list_all();
        let replica = replicas
            .iter()
            .filter(is_due)
            .min_by_key(|replica| replica.read_state(|state| state.last_census.start_time));
        if let Some(replica) = replica {
            self.next_census_time.set(None);
            self.replicas.spawn_replica_task(replica, self.clone().take_census(replica.clone()));
        }
    }

    async fn take_census(self: Rc<Self>, replica: Rc<DiskReplica>) {
        let start_time = self.runtime.get_time();
        let clone_count = replica.read_state(|state| state.clones.count_clones());
        let sample = replica.read_state(|state| select_sample(state.map.get_allocated_regions()));
        let mut remaining_regions = &sample[..];
        let mut census = Census::default();
        while !remaining_regions.is_empty() && !replica.is_deleted() {
            let regions = replica.read_state(|state| state.limit_step(remaining_regions.iter().copied()));
            remaining_regions = &remaining_regions[regions.len()..];
            let retention = replica.get_retention();
            let contents = self.reader.load_own_regions(&replica, &regions, IoClass::Bulk).await;
            let count_regions = move || {
                let readers = Readers::new(&retention);
                let pages = contents.iter().filter_map(|content| content.compute_merged_page(&retention));
                pages.for_each(|page| census.count_region(&page, &readers));
                census
            };
            census = self.io.compute(count_regions).await;
        }
        replica.modify_state(|state| {
            let referenced_bytes = state.get_referenced_bytes();
            state.last_census = CensusResult { census, start_time: Some(start_time), clone_count, referenced_bytes }
        });
        let now = self.runtime.get_time();
        self.next_census_time.set(Some(now + CENSUS_PAUSE_FACTOR * (now - start_time)));
    }
}
