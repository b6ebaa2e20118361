//! Extents at regular intervals over a volume that is too large for a record of every sector.

use std::collections::HashSet;
use std::sync::RwLock;

use anyhow::{Result, ensure};
use tervol_nbd::client::{ClientError, Command, NbdClient, RequestSender};

use crate::sector::{SECTOR_SIZE, encode_sector};
use crate::volume::BLOCK_SIZE;

const QUEUE_DEPTH: u64 = 16;
/// NBD limits a request's length to 32 bits.
const TRIM_BYTES: u64 = 1 << 31;
/// A prime above any extent count. Multiplying by it permutes the extents, so that no order favors the disk.
const INDEX_MULTIPLIER: u128 = (1 << 61) - 1;
/// The same for the blocks of an extent.
const BLOCK_MULTIPLIER: u128 = 1_000_003;

pub struct ScatteredVolume {
    pub name: String,
    uri: String,
    size_bytes: u64,
    extent_bytes: u64,
    extent_count: u64,
    nonce: u64,
    is_written: bool,
    /// The offsets of the blocks that have their second version.
    changed_offsets: RwLock<HashSet<u64>>,
}

impl ScatteredVolume {
    pub fn create(
        cluster: &crate::LocalCluster,
        name: &str,
        size_bytes: u64,
        extent_bytes: u64,
        extent_count: u64,
    ) -> Result<Self> {
        ensure!(
            extent_bytes.is_multiple_of(BLOCK_SIZE)
                && extent_count > 0
                && (extent_bytes + 2 * BLOCK_SIZE) * extent_count <= size_bytes,
            "extent_count={extent_count} extents of extent_bytes={extent_bytes} must be whole blocks, with gaps, in size_bytes={size_bytes}"
        );
        cluster.run_tervol(&["volume", "create", name, "--size", &size_bytes.to_string()])?;
        let uri = cluster.run_tervol(&["volume", "uri", name])?.trim().to_owned();
        Ok(Self {
            name: name.into(),
            uri,
            size_bytes,
            extent_bytes,
            extent_count,
            nonce: rand::random(),
            is_written: false,
            changed_offsets: RwLock::default(),
        })
    }

    /// The volume must not have changed since its snapshot `snapshot_name`.
    pub fn clone_snapshot(self, cluster: &crate::LocalCluster, snapshot_name: &str) -> Result<Self> {
        let name = format!("{}-clone", self.name);
        cluster.run_tervol(&["volume", "clone", &self.name, snapshot_name, &name])?;
        Ok(Self { uri: cluster.run_tervol(&["volume", "uri", &name])?.trim().to_owned(), name, ..self })
    }

    /// The last extent ends with the volume.
    fn get_offset(&self, sequence: u64) -> u64 {
        let index = (u128::from(sequence) * INDEX_MULTIPLIER % u128::from(self.extent_count)) as u64;
        self.size_bytes - self.size_bytes / self.extent_count / BLOCK_SIZE * BLOCK_SIZE * index - self.extent_bytes
    }

    fn generate_data(&self, offset: u64, length: u64) -> Vec<u8> {
        let changed_offsets = self.changed_offsets.read().unwrap();
        let mut data = vec![0; length as usize];
        for (sector_index, sector) in (offset / SECTOR_SIZE as u64..).zip(data.as_chunks_mut().0) {
            let is_changed = changed_offsets.contains(&(sector_index * SECTOR_SIZE as u64 / BLOCK_SIZE * BLOCK_SIZE));
            encode_sector(self.nonce, sector_index, if is_changed { 2 } else { 1 }, sector);
        }
        data
    }

    /// Gives up to `block_count` blocks new data. They lie in up to `max_extent_count` scattered extents.
    pub fn rewrite_blocks(&self, block_count: u64, max_extent_count: u64) -> Result<()> {
        let extent_count = self.extent_count.min(max_extent_count);
        let blocks_per_extent = self.extent_bytes / BLOCK_SIZE;
        let send_write = |sender: &mut RequestSender, sequence| {
            let index = u128::from(sequence / extent_count) * BLOCK_MULTIPLIER % u128::from(blocks_per_extent);
            let offset = self.get_offset(sequence % extent_count) + index as u64 * BLOCK_SIZE;
            self.changed_offsets.write().unwrap().insert(offset);
            sender.send_request(sequence, Command::Write { offset, data: &self.generate_data(offset, BLOCK_SIZE) })
        };
        self.pipeline_requests(block_count.min(extent_count * blocks_per_extent), send_write, |_, _| Ok(()))
    }

    pub fn write_extents(&mut self) -> Result<()> {
        self.is_written = true;
        self.rewrite_extents(self.extent_count)
    }

    /// Writes up to `extent_count` scattered extents, with the data that they already have.
    pub fn rewrite_extents(&self, extent_count: u64) -> Result<()> {
        let send_write = |sender: &mut RequestSender, sequence| {
            let offset = self.get_offset(sequence);
            sender
                .send_request(sequence, Command::Write { offset, data: &self.generate_data(offset, self.extent_bytes) })
        };
        self.pipeline_requests(extent_count.min(self.extent_count), send_write, |_, _| Ok(()))
    }

    pub fn trim_all(&mut self) -> Result<()> {
        self.is_written = false;
        let send_trim = |sender: &mut RequestSender, sequence| {
            let offset = sequence * TRIM_BYTES;
            sender.send_request(
                sequence,
                Command::Trim { offset, length: TRIM_BYTES.min(self.size_bytes - offset) as u32 },
            )
        };
        self.pipeline_requests(self.size_bytes.div_ceil(TRIM_BYTES), send_trim, |_, _| Ok(()))
    }

    /// Reads each extent together with the block before it, which was never written.
    pub fn check_extents(&self) -> Result<()> {
        let length = (BLOCK_SIZE + self.extent_bytes) as u32;
        let send_read = |sender: &mut RequestSender, sequence| {
            sender.send_request(sequence, Command::Read { offset: self.get_offset(sequence) - BLOCK_SIZE, length })
        };
        self.pipeline_requests(self.extent_count, send_read, |sequence, data| {
            let offset = self.get_offset(sequence);
            let mut expected = vec![0; length as usize];
            if self.is_written {
                expected[BLOCK_SIZE as usize..].copy_from_slice(&self.generate_data(offset, self.extent_bytes));
            }
            ensure!(data == expected, "volume={} has wrong data at offset={offset}", self.name);
            Ok(())
        })
    }

    fn pipeline_requests(
        &self,
        request_count: u64,
        send_request: impl Fn(&mut RequestSender, u64) -> Result<(), ClientError>,
        check_reply: impl Fn(u64, Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let client = NbdClient::connect(&self.uri)?;
        client.get_socket().set_timeout(Some(super::TIMEOUT))?;
        let (mut sender, mut receiver) = client.split();
        for sequence in 0..request_count + QUEUE_DEPTH {
            if sequence >= QUEUE_DEPTH {
                let reply = receiver.receive_reply()?;
                check_reply(reply.cookie, reply.into_result()?)?;
            }
            if sequence < request_count {
                send_request(&mut sender, sequence)?;
            }
        }
        Ok(())
    }
}
