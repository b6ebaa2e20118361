//! A guest that writes through NBD and knows what each block must contain.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tervol_nbd::client::NbdClient;
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE};

use crate::output::{create_progress_bar, set_progress};

const BLOCKS_PER_TRANSFER: usize = 1024;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Guest {
    client: NbdClient,
    /// The number of acknowledged overwrites of each block.
    versions: Vec<u32>,
    pub write_count: u64,
    pub longest_write: Duration,
}

impl Guest {
    /// Connects to `uri` and fills the volume.
    pub fn fill_volume(uri: &str) -> Result<Self> {
        let client = NbdClient::connect(uri)?;
        client.get_socket().set_timeout(Some(REQUEST_TIMEOUT))?;
        let versions = vec![0; (client.get_size_bytes() / BLOCK_BYTES) as usize];
        let mut guest = Self { client, versions, write_count: 0, longest_write: Duration::ZERO };
        guest.visit_transfers("Filling", |client, offset, data| Ok(client.write_at(offset, data)?))?;
        Ok(guest)
    }

    pub fn write_until_stopped(&mut self, is_stopped: &AtomicBool) -> Result<()> {
        while !is_stopped.load(Ordering::Relaxed) {
            let index = rand::random_range(0..self.versions.len());
            self.versions[index] += 1;
            let block = self.generate_block(index);
            let start = Instant::now();
            self.client.write_at(index as u64 * BLOCK_BYTES, &block)?;
            self.longest_write = self.longest_write.max(start.elapsed());
            self.write_count += 1;
        }
        Ok(())
    }

    /// Returns the number of blocks, all of which matched.
    pub fn verify_blocks(&mut self) -> Result<usize> {
        self.visit_transfers("Reading", |client, offset, expected| {
            let length = expected.len();
            ensure!(
                client.read_at(offset, length as u32)? == expected,
                "wrong data in offset={offset} length={length}"
            );
            Ok(())
        })?;
        Ok(self.versions.len())
    }

    /// Calls `visit` with the offset and the expected content of each part of the volume.
    fn visit_transfers(
        &mut self,
        message: &str,
        visit: impl Fn(&mut NbdClient, u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let bar = create_progress_bar(message);
        for first_index in (0..self.versions.len()).step_by(BLOCKS_PER_TRANSFER) {
            let indexes = first_index..self.versions.len().min(first_index + BLOCKS_PER_TRANSFER);
            let blocks: Vec<_> = indexes.map(|index| self.generate_block(index)).collect();
            let offset = first_index as u64 * BLOCK_BYTES;
            set_progress(&bar, offset, self.client.get_size_bytes());
            visit(&mut self.client, offset, blocks.as_flattened())?;
        }
        Ok(())
    }

    fn generate_block(&self, index: usize) -> [u8; BLOCK_SIZE] {
        let mut block = [0; BLOCK_SIZE];
        let mut hasher = blake3::Hasher::new();
        hasher.update(&index.to_le_bytes()).update(&self.versions[index].to_le_bytes());
        hasher.finalize_xof().fill(&mut block);
        block
    }
}
