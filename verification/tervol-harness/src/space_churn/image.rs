//! The expected content of a volume or a snapshot, and the exact size of the data that all of them refer to.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tervol_nbd::client::{Command, NbdClient, ReplyReceiver, RequestSender};

use crate::volume::{BLOCK_SIZE, Operation};

const BLOCKS_PER_READ: usize = 256;

/// Counts toward `referenced_bytes` for as long as any image holds it.
struct BlockVersion {
    seed: u64,
    referenced_bytes: Arc<AtomicU64>,
}

impl Drop for BlockVersion {
    fn drop(&mut self) {
        self.referenced_bytes.fetch_sub(BLOCK_SIZE, Ordering::Relaxed);
    }
}

/// A clone shares the versions, like a snapshot or a clone of the volume.
#[derive(Clone)]
pub struct Image {
    blocks: Vec<Option<Arc<BlockVersion>>>,
    referenced_bytes: Arc<AtomicU64>,
}

pub type Connection = (RequestSender, ReplyReceiver);

impl Image {
    pub fn new(size_bytes: u64, referenced_bytes: Arc<AtomicU64>) -> Self {
        Self { blocks: vec![None; (size_bytes / BLOCK_SIZE) as usize], referenced_bytes }
    }

    /// Covers all images that descend from the same [`Self::new`].
    pub fn get_referenced_bytes(&self) -> u64 {
        self.referenced_bytes.load(Ordering::Relaxed)
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    fn generate_data(&self, blocks: Range<usize>) -> Vec<u8> {
        let mut data = vec![0; blocks.len() * BLOCK_SIZE as usize];
        for (version, block) in self.blocks[blocks].iter().zip(data.chunks_mut(BLOCK_SIZE as usize)) {
            if let Some(version) = version {
                SmallRng::seed_from_u64(version.seed).fill_bytes(block);
            }
        }
        data
    }

    fn create_version(&self, seed: u64) -> Arc<BlockVersion> {
        self.referenced_bytes.fetch_add(BLOCK_SIZE, Ordering::Relaxed);
        Arc::new(BlockVersion { seed, referenced_bytes: self.referenced_bytes.clone() })
    }

    /// Sends `requests`, which must not overlap, at once. Fails on an error reply or wrong data.
    pub fn execute_requests(
        &mut self,
        (sender, receiver): &mut Connection,
        requests: &[(Operation, Range<usize>)],
        rng: &mut SmallRng,
    ) -> Result<()> {
        for (cookie, (operation, blocks)) in (0..).zip(requests) {
            let offset = blocks.start as u64 * BLOCK_SIZE;
            let length = (blocks.len() as u64 * BLOCK_SIZE) as u32;
            match operation {
                Operation::Read => sender.send_request(cookie, Command::Read { offset, length })?,
                Operation::Write => {
                    blocks.clone().for_each(|block| self.blocks[block] = Some(self.create_version(rng.random())));
                    sender
                        .send_request(cookie, Command::Write { offset, data: &self.generate_data(blocks.clone()) })?;
                }
                Operation::Trim | Operation::WriteZeroes => {
                    self.blocks[blocks.clone()].fill(None);
                    sender.send_request(cookie, Command::Trim { offset, length })?;
                }
            }
        }
        for _ in requests {
            let reply = receiver.receive_reply()?;
            let (operation, blocks) = &requests[reply.cookie as usize];
            let data = reply.into_result()?;
            if *operation == Operation::Read {
                self.check_data(blocks.clone(), &data)?;
            }
        }
        Ok(())
    }

    fn check_data(&self, blocks: Range<usize>, data: &[u8]) -> Result<()> {
        ensure!(data == self.generate_data(blocks.clone()), "a read of blocks={blocks:?} returned wrong data");
        Ok(())
    }

    /// Yields ranges of 1 MiB that cover the image.
    pub fn split_blocks(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let end_block = self.blocks.len();
        (0..end_block).step_by(BLOCKS_PER_READ).map(move |block| block..end_block.min(block + BLOCKS_PER_READ))
    }

    pub fn check_export(&self, mut client: NbdClient) -> Result<()> {
        self.split_blocks().try_for_each(|blocks| {
            let offset = blocks.start as u64 * BLOCK_SIZE;
            let length = (blocks.len() as u64 * BLOCK_SIZE) as u32;
            self.check_data(blocks, &client.execute_command(Command::Read { offset, length })?)
        })
    }
}
