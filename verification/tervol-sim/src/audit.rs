//! Recovers a copy of a disk, to see what its server would hold after a restart.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tervol_protocol::{
    BLOCK_SIZE, BootId, DiskId, HEAD_LAYER, Lsn, Position, ReplicaId, SnapshotRef, StoredReplica, get_region_blocks,
};
use tervol_storage::{BlockDependency, DiskQueue, FileName, MemoryDisk, Recovery, Store, StoreOptions};

use crate::disk::CAPACITY_BYTES;
use crate::ledger::{Image, Ledger, get_image_bytes};

pub(crate) struct Audit {
    disk: MemoryDisk,
    queue: DiskQueue,
    store: Store,
    pub recovery: Recovery,
}

/// How a replica fails to equal the reference model.
#[derive(Debug, derive_more::Display)]
pub(crate) enum Difference {
    /// The server knows that it lacks the data, or notices when it reads.
    #[display("{_0}")]
    Detected(String),
    /// The server would return wrong data.
    #[display("{_0}")]
    Silent(String),
}

pub(crate) fn get_last_position(replica: &StoredReplica) -> Position {
    replica.unapplied.last().map_or(replica.applied, |record| record.position)
}

impl Audit {
    pub fn open(mut disk: MemoryDisk, options: &StoreOptions) -> Result<Self, Difference> {
        let queue = DiskQueue::new();
        disk.set_capacity(CAPACITY_BYTES);
        match disk.run_until(&queue, Store::open(queue.clone(), options.clone(), DiskId(0), BootId(0))) {
            Ok((store, recovery)) => Ok(Self { disk, queue, store, recovery }),
            Err(error) => Err(Difference::Detected(format!("recovery failed: {error}"))),
        }
    }

    /// Recovers only what a power loss cannot undo.
    pub fn open_flushed(disk: &MemoryDisk, options: &StoreOptions) -> Result<Self, Difference> {
        let mut disk = disk.clone();
        disk.discard_unflushed_changes();
        Self::open(disk, options)
    }

    /// Returns the end of the log of a replica that could vote.
    pub fn find_last_position(&self, replica_id: ReplicaId) -> Result<Position, Difference> {
        let reason = match self.recovery.replicas.iter().find(|replica| replica.replica_id == replica_id) {
            None => "the replica is missing",
            Some(replica) if !replica.coverage.is_complete => "the replica is incomplete",
            Some(replica) if replica.header.is_suspect => "the replica is suspect",
            Some(replica) => return Ok(get_last_position(replica)),
        };
        Err(Difference::Detected(reason.to_owned()))
    }

    /// Returns the LSN through which the replica has every write to `region`, also in the middle of a rebuild.
    pub fn find_complete_lsn(&self, replica_id: ReplicaId, region: u64) -> Option<Lsn> {
        let replica = self.recovery.replicas.iter().find(|replica| replica.replica_id == replica_id)?;
        if region < replica.coverage.verified_region {
            return Some(get_last_position(replica).lsn);
        }
        let mut watermarks = replica.coverage.verified_watermarks.iter();
        watermarks.find(|watermark| region < watermark.end_region).map(|watermark| watermark.lsn)
    }

    /// Applies the replica's whole log, and returns whether it then has that version of `block`.
    pub fn has_version(&mut self, replica_id: ReplicaId, block: u64, stamp: Lsn) -> bool {
        let Some(replica) = self.recovery.replicas.iter().find(|replica| replica.replica_id == replica_id) else {
            return false;
        };
        let last = replica.unapplied.last().map_or(replica.applied, |record| record.position);
        self.store.apply_through(replica_id, last.lsn);
        let read = self.store.read_versions(replica_id, block..block + 1, stamp..=stamp);
        self.disk.run_until(&self.queue, read).is_ok_and(|versions| versions.runs.iter().any(|run| run.has_data))
    }

    pub fn locate_block(&mut self, replica_id: ReplicaId, block: u64) -> Option<(FileName, u64)> {
        self.disk.run_until(&self.queue, self.store.locate_block(replica_id, block))
    }

    /// Applies the replica's whole log, and returns each block that a proof cannot read, with what it depends on.
    pub fn list_damaged_blocks(
        &mut self,
        replica_id: ReplicaId,
    ) -> Result<Vec<(u64, Vec<BlockDependency>)>, Difference> {
        self.store.apply_through(replica_id, self.find_last_position(replica_id)?.lsn);
        let mut damaged_blocks = Vec::new();
        let find_region = |first_region| self.store.find_allocated_region(replica_id, first_region);
        for region in std::iter::successors(find_region(0), |region| find_region(region + 1)) {
            for block in get_region_blocks(region..region + 1) {
                let read = self.store.read_versions(replica_id, block..block + 1, Lsn(0)..=Lsn(u64::MAX));
                if self.disk.run_until(&self.queue, read).is_err() {
                    let dependencies = self.store.list_block_dependencies(replica_id, block);
                    damaged_blocks.push((block, self.disk.run_until(&self.queue, dependencies)));
                }
            }
        }
        Ok(damaged_blocks)
    }

    /// Applies the replica's whole log first.
    pub fn can_read_versions_after(&mut self, replica_id: ReplicaId, block: u64, watermark: Lsn) -> bool {
        let Ok(last) = self.find_last_position(replica_id) else { return false };
        self.store.apply_through(replica_id, last.lsn);
        let read = self.store.read_versions(replica_id, block..block + 1, watermark.next()..=Lsn(u64::MAX));
        self.disk.run_until(&self.queue, read).is_ok()
    }

    /// Returns the data of every live version, by block and stamp.
    fn read_versions(&mut self, replica_id: ReplicaId) -> Result<BTreeMap<(u64, Lsn), Bytes>, Difference> {
        let mut stored = BTreeMap::new();
        let mut next_region = 0;
        while let Some(region) = self.store.find_allocated_region(replica_id, next_region) {
            next_region = region + 1;
            let read =
                self.store.read_versions(replica_id, get_region_blocks(region..next_region), Lsn(0)..=Lsn(u64::MAX));
            let versions = self.disk.run_until(&self.queue, read);
            let mut versions = versions.map_err(|error| Difference::Detected(error.to_string()))?;
            for run in versions.runs.iter().filter(|run| run.has_data) {
                for block in (run.first_block..).take(run.block_count as usize) {
                    stored.insert((block, run.stamp), versions.payload.data.split_to(BLOCK_SIZE));
                }
            }
        }
        Ok(stored)
    }

    /// Returns the lineage and the index of each block that has a live version in `bytes` of `file`.
    pub fn list_blocks_in_range(
        &mut self,
        file: FileName,
        bytes: &std::ops::Range<u64>,
    ) -> Vec<(tervol_protocol::LineageId, u64)> {
        let is_hit = |dependency: &BlockDependency| matches!(dependency, BlockDependency::Bytes(other, range) if *other == file && bytes.contains(&range.start));
        let mut blocks = Vec::new();
        for StoredReplica { replica_id, state, .. } in &self.recovery.replicas {
            let find_region = |first_region| self.store.find_allocated_region(*replica_id, first_region);
            let regions = std::iter::successors(find_region(0), |region| find_region(region + 1));
            for block in regions.flat_map(|region| get_region_blocks(region..region + 1)) {
                let dependencies =
                    self.disk.run_until(&self.queue, self.store.list_block_dependencies(*replica_id, block));
                blocks.extend(dependencies.iter().any(is_hit).then_some((state.lineage_id, block)));
            }
        }
        blocks
    }

    /// Reads the blocks of `stored` as a guest would.
    fn compare_reads(
        &mut self,
        replica_id: ReplicaId,
        snapshot_id: Option<SnapshotRef>,
        stored: &BTreeMap<(u64, Lsn), Bytes>,
        expected: &Image,
    ) -> Result<(), Difference> {
        let blocks = Vec::from_iter(stored.keys().map(|(block, _)| *block).collect::<BTreeSet<_>>());
        for run in blocks.chunk_by(|left, right| left + 1 == *right) {
            let blocks = run[0]..run[0] + run.len() as u64;
            let read = self.store.read_blocks_at(replica_id, snapshot_id, blocks.clone());
            let payload =
                self.disk.run_until(&self.queue, read).map_err(|error| Difference::Detected(error.to_string()))?;
            let mut read_blocks = blocks.zip(payload.data.chunks(BLOCK_SIZE));
            if let Some((block, data)) =
                read_blocks.find(|(block, data)| *data != get_image_bytes(expected, *block..block + 1))
            {
                let versions = stored.range((block, Lsn(0))..(block + 1, Lsn(0)));
                let matches: Vec<_> = versions.map(|((_, stamp), version)| (stamp.0, version == data)).collect();
                let expected_stamp = expected.get(&block).map(|version| version.0);
                return Err(Difference::Silent(format!(
                    "block={block} of snapshot_id={snapshot_id:?} reads wrong: expected_stamp={expected_stamp:?} matches={matches:?}"
                )));
            }
        }
        Ok(())
    }

    /// Applies the replica's log through `last_lsn`, and returns the blocks that a guest could then read.
    pub fn read_head(&mut self, replica_id: ReplicaId, last_lsn: Lsn) -> Image {
        self.store.apply_through(replica_id, last_lsn);
        let replica = self.recovery.replicas.iter().find(|replica| replica.replica_id == replica_id);
        let StoredReplica { state, unapplied, .. } = replica.expect("the replica has a log");
        let mut state = state.clone();
        unapplied.iter().filter(|record| record.position.lsn <= last_lsn).for_each(|record| state.apply_record(record));
        // Equal bytes do not identify the head's version: a snapshot can hold written zeros where the head has a hole.
        let head_stamps = state.catalog.compute_visible_stamps(HEAD_LAYER);
        let find_region = |first_region| self.store.find_allocated_region(replica_id, first_region);
        let regions: Vec<_> = std::iter::successors(find_region(0), |region| find_region(region + 1)).collect();
        let read_block = |block: u64| {
            let data =
                self.disk.run_until(&self.queue, self.store.read_blocks(replica_id, block..block + 1)).ok()?.data;
            let read = self.store.read_versions(replica_id, block..block + 1, Lsn(0)..=Lsn(u64::MAX));
            let versions = self.disk.run_until(&self.queue, read).ok()?;
            let visible = versions.runs.iter().filter(|run| head_stamps.contains(run.stamp));
            let newest = visible.max_by_key(|run| run.stamp)?;
            newest.has_data.then_some((block, (newest.stamp, data)))
        };
        regions.into_iter().flat_map(|region| get_region_blocks(region..region + 1)).filter_map(read_block).collect()
    }

    /// Applies the replica's whole log and compares every byte and stamp with `ledger`. Returns the end of the log.
    pub fn compare_replica(&mut self, replica_id: ReplicaId, ledger: &Ledger) -> Result<Position, Difference> {
        let last = self.find_last_position(replica_id)?;
        self.store.apply_through(replica_id, last.lsn);
        let stored = self.read_versions(replica_id)?;
        let replica = self
            .recovery
            .replicas
            .iter()
            .find(|replica| replica.replica_id == replica_id)
            .expect("the replica has a log");
        let model = ledger.compute_model(last, &replica.unapplied);
        let model = model.map_err(|position| Difference::Silent(format!("no record exists at {position:?}")))?;
        let mut state = replica.state.clone();
        replica.unapplied.iter().for_each(|record| state.apply_record(record));
        let snapshots = BTreeSet::from_iter(state.catalog.iter_snapshots().map(|snapshot| (snapshot.id, snapshot.lsn)));
        if !snapshots.iter().copied().eq(model.snapshots.iter().map(|(id, image)| (*id, image.lsn))) {
            return Err(Difference::Silent(format!("unexpected snapshots={snapshots:?} at {last:?}")));
        }
        let views = model.snapshots.iter().map(|(id, image)| (Some(*id), &*image.blocks)).chain([(None, &model.head)]);
        for (snapshot_id, image) in views.clone() {
            if let Some((block, (stamp, _))) =
                image.iter().find(|(block, (stamp, data))| stored.get(&(**block, *stamp)) != Some(data))
            {
                return Err(Difference::Silent(format!(
                    "block={block} expected_stamp={stamp} of snapshot_id={snapshot_id:?} is missing or wrong at {last:?}"
                )));
            }
        }
        // Without snapshots, exactly the head's versions are live. With them, each view must choose the right ones.
        if snapshots.is_empty() {
            let extra =
                stored.keys().find(|(block, stamp)| model.head.get(block).is_none_or(|version| version.0 != *stamp));
            return extra.map_or(Ok(last), |extra| {
                Err(Difference::Silent(format!("unexpected version={extra:?} at {last:?}")))
            });
        }
        for (snapshot_id, image) in views {
            self.compare_reads(replica_id, snapshot_id, &stored, image)?;
        }
        Ok(last)
    }
}
