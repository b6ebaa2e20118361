//! One volume with its rotating snapshots and its clone, under closed-loop load.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::image::{Connection, Image};
use crate::cluster::STEP_TIMEOUT;
use crate::volume::{BLOCK_SIZE, Operation};
use crate::{LocalCluster, wait_until};

const QUEUE_DEPTH: usize = 16;
/// (blocks, relative weight).
const REQUEST_SIZES: [(usize, u32); 6] = [(1, 70), (4, 14), (16, 8), (64, 4), (128, 2), (256, 2)];
/// A snapshot is taken whenever this fraction of the volume's size has been written.
const SNAPSHOT_INTERVAL_DIVISOR: usize = 16;
const SNAPSHOTS_PER_CLONE: u64 = 3;
const MAX_SNAPSHOT_COUNT: usize = 16;

struct Volume {
    name: String,
    image: Image,
    connection: Connection,
    next_sequential_block: usize,
}

impl Volume {
    fn connect(cluster: &LocalCluster, name: String, image: Image) -> Result<Self> {
        Ok(Self { connection: cluster.connect_export(&name)?.split(), name, image, next_sequential_block: 0 })
    }

    /// A fifth of the requests continue a stream. The others are skewed toward the start of the volume.
    fn generate_requests(&mut self, rng: &mut SmallRng) -> Vec<(Operation, Range<usize>)> {
        let mut requests: Vec<(Operation, Range<usize>)> = Vec::new();
        let end_block = self.image.get_block_count();
        let is_stream = rng.random_bool(0.2);
        for _ in 0..QUEUE_DEPTH {
            let (block_count, _) =
                *REQUEST_SIZES.choose_weighted(rng, |size| size.1).expect("the weights are positive");
            let random_block = (rng.random::<f64>().powi(2) * end_block as f64) as usize / block_count * block_count;
            let first_block = if is_stream { self.next_sequential_block } else { random_block };
            let blocks = first_block..end_block.min(first_block + block_count);
            let operation = match rng.random_range(0..100) {
                0..8 if !is_stream => Operation::Trim,
                8..30 if !is_stream => Operation::Read,
                _ => Operation::Write,
            };
            if is_stream {
                self.next_sequential_block = blocks.end % end_block;
            }
            if requests.iter().all(|(_, other)| other.end <= blocks.start || blocks.end <= other.start) {
                requests.push((operation, blocks));
            }
        }
        requests
    }
}

#[derive(Clone, Copy, Default)]
pub struct FamilyCounts {
    pub written_bytes: u64,
    pub snapshot_count: u64,
    pub clone_count: u64,
}

pub struct Family<'a> {
    cluster: &'a LocalCluster,
    rng: SmallRng,
    volume: Volume,
    /// Oldest first, with their names.
    snapshots: VecDeque<(String, Image)>,
    clone: Option<Volume>,
    blocks_since_snapshot: usize,
    counts: FamilyCounts,
}

impl<'a> Family<'a> {
    /// Creates and fills the volume. `image` is empty.
    pub fn create(cluster: &'a LocalCluster, name: String, image: Image, seed: u64) -> Result<Self> {
        cluster.create_volume(&name, image.get_block_count() as u64 * BLOCK_SIZE)?;
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut volume = Volume::connect(cluster, name, image)?;
        for blocks in volume.image.split_blocks() {
            volume.image.execute_requests(&mut volume.connection, &[(Operation::Write, blocks)], &mut rng)?;
        }
        let counts = FamilyCounts::default();
        Ok(Self { cluster, rng, volume, snapshots: VecDeque::new(), clone: None, blocks_since_snapshot: 0, counts })
    }

    /// Runs one batch of requests. First deletes the oldest snapshots, and then the clone, while the family refers to more
    /// than `max_bytes`, which must be at least the size of the volume.
    pub fn run_step(&mut self, max_bytes: u64) -> Result<()> {
        while self.volume.image.get_referenced_bytes() > max_bytes || self.snapshots.len() > MAX_SNAPSHOT_COUNT {
            match self.snapshots.pop_front() {
                Some((name, _image)) => {
                    drop(self.cluster.run_tervol(&["snapshot", "delete", &self.volume.name, &name])?)
                }
                None => self.delete_clone()?,
            }
        }
        let uses_clone = self.rng.random_bool(0.25);
        let volume = self.clone.as_mut().filter(|_| uses_clone).unwrap_or(&mut self.volume);
        let requests = volume.generate_requests(&mut self.rng);
        (volume.image.execute_requests(&mut volume.connection, &requests, &mut self.rng))
            .with_context(|| format!("I/O on volume={} failed", volume.name))?;
        let writes = requests.iter().filter(|(operation, _)| *operation == Operation::Write);
        let block_count: usize = writes.map(|(_, blocks)| blocks.len()).sum();
        self.counts.written_bytes += block_count as u64 * BLOCK_SIZE;
        self.blocks_since_snapshot += block_count;
        if self.blocks_since_snapshot >= self.volume.image.get_block_count() / SNAPSHOT_INTERVAL_DIVISOR {
            self.create_snapshot()?;
        }
        Ok(())
    }

    fn create_snapshot(&mut self) -> Result<()> {
        self.blocks_since_snapshot = 0;
        self.counts.snapshot_count += 1;
        let name = format!("snapshot-{}", self.counts.snapshot_count);
        self.cluster.run_tervol(&["snapshot", "create", &self.volume.name, &name])?;
        if self.counts.snapshot_count.is_multiple_of(SNAPSHOTS_PER_CLONE) {
            self.delete_clone()?;
            self.counts.clone_count += 1;
            let clone_name = format!("{}-clone-{}", self.volume.name, self.counts.clone_count);
            self.cluster.run_tervol(&["volume", "clone", &self.volume.name, &name, &clone_name])?;
            self.clone = Some(Volume::connect(self.cluster, clone_name, self.volume.image.clone())?);
        }
        self.snapshots.push_back((name, self.volume.image.clone()));
        Ok(())
    }

    fn delete_clone(&mut self) -> Result<()> {
        let Some(Volume { name, image: _image, connection, .. }) = self.clone.take() else { return Ok(()) };
        drop(connection);
        // The gateway releases the attachment a moment after the disconnection.
        wait_until(STEP_TIMEOUT, || self.cluster.run_tervol(&["volume", "delete", &name, "--purge"])).map(drop)
    }

    /// Reads back the volume, the clone and every snapshot, and compares the replicas.
    pub fn verify_content(&self) -> Result<FamilyCounts> {
        for (name, image) in &self.snapshots {
            image.check_export(self.cluster.connect_export(&format!("{}@{name}", self.volume.name))?)?;
        }
        for volume in self.clone.iter().chain([&self.volume]) {
            volume.image.check_export(self.cluster.connect_export(&volume.name)?)?;
            self.cluster.run_tervol(&["volume", "verify", &volume.name])?;
        }
        Ok(self.counts)
    }
}
