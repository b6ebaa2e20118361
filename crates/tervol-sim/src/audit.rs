//! Recovers a copy of a disk, to see what its server would hold after a restart.

use tervol_protocol::{BLOCK_SIZE, BootId, DiskId, Lsn, Position, ReplicaId, get_region_blocks};
use tervol_storage::{DiskQueue, FileName, MemoryDisk, RecoveredReplica, Recovery, Store, StoreOptions};

use crate::disk::CAPACITY_BYTES;
use crate::ledger::{Image, Ledger};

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

pub(crate) fn get_last_position(replica: &RecoveredReplica) -> Position {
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

    pub fn locate_block(&mut self, replica_id: ReplicaId, block: u64) -> Option<(FileName, u64)> {
        self.disk.run_until(&self.queue, self.store.locate_block(replica_id, block))
    }

    fn read_image(&mut self, replica_id: ReplicaId) -> Result<Image, Difference> {
        let (mut image, mut next_region) = (Image::new(), 0);
        while let Some(region) = self.store.find_allocated_region(replica_id, next_region) {
            next_region = region + 1;
            let read =
                self.store.read_versions(replica_id, get_region_blocks(region..next_region), Lsn(0)..=Lsn(u64::MAX));
            let versions = self.disk.run_until(&self.queue, read);
            let mut versions = versions.map_err(|error| Difference::Detected(error.to_string()))?;
            for run in versions.runs.iter().filter(|run| run.has_data) {
                for block in (run.first_block..).take(run.block_count as usize) {
                    image.insert(block, (run.stamp, versions.payload.data.split_to(BLOCK_SIZE)));
                }
            }
        }
        Ok(image)
    }

    /// Applies the replica's whole log and compares every byte and stamp with `ledger`. Returns the end of the log.
    pub fn compare_replica(&mut self, replica_id: ReplicaId, ledger: &Ledger) -> Result<Position, Difference> {
        let last = self.find_last_position(replica_id)?;
        self.store.apply_through(replica_id, last.lsn);
        let image = self.read_image(replica_id)?;
        let replica = self.recovery.replicas.iter().find(|replica| replica.replica_id == replica_id);
        let expected = ledger.compute_image(last, replica.map_or(&[], |replica| &replica.unapplied));
        let expected = expected.map_err(|position| Difference::Silent(format!("no record exists at {position:?}")))?;
        match image.keys().chain(expected.keys()).find(|block| image.get(block) != expected.get(block)) {
            None => Ok(last),
            Some(block) => {
                let [stamp, expected_stamp] =
                    [&image, &expected].map(|image| image.get(block).map(|version| version.0));
                Err(Difference::Silent(format!(
                    "block={block} stamp={stamp:?} expected_stamp={expected_stamp:?} at {last:?}"
                )))
            }
        }
    }
}
