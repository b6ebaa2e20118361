//! Reads the WAL during recovery, through a window, so that the start needs no memory for the whole ring.

use super::entry::{BatchSalt, WalBatch};
use crate::disk::{DiskQueue, PAGE_SIZE};
use crate::error::FormatError;
use crate::file_name::FileName;
use crate::frame::{BodyDecoder, HEADER_SIZE};

const READ_AHEAD_BYTES: u64 = 1 << 20;

pub(crate) struct WalReader<'a> {
    disk: &'a DiskQueue,
    capacity_bytes: u64,
    /// One ring after the tail.
    end_position: u64,
    window: Vec<u8>,
    window_position: u64,
    decode_batch: BodyDecoder<WalBatch>,
    pub has_read_error: bool,
    /// That of a valid batch which `decode_batch` has refused. Such a batch is not a torn write.
    pub unsupported_version: Option<u32>,
}

impl<'a> WalReader<'a> {
    pub fn new(disk: &'a DiskQueue, capacity_bytes: u64, tail: u64, decode_batch: BodyDecoder<WalBatch>) -> Self {
        Self {
            disk,
            capacity_bytes,
            end_position: tail + capacity_bytes,
            window: Vec::new(),
            window_position: tail,
            decode_batch,
            has_read_error: false,
            unsupported_version: None,
        }
    }

    /// Returns the valid batch at `position`, if there is one, and its size.
    pub async fn read_batch(&mut self, salt: BatchSalt, position: u64) -> Option<(WalBatch, usize)> {
        loop {
            if !(self.window_position..=self.window_position + self.window.len() as u64).contains(&position) {
                self.window.clear();
                self.window_position = position;
            }
            let start = (position - self.window_position) as usize;
            let read_position = self.window_position + self.window.len() as u64;
            let key = salt.get_frame_key(position);
            match key.decode(&self.window[start..], self.decode_batch) {
                Err(FormatError::Truncated) if read_position < self.end_position => {
                    self.window.drain(..start);
                    self.window_position = position;
                    let offset = read_position % self.capacity_bytes;
                    let length =
                        READ_AHEAD_BYTES.min(self.capacity_bytes - offset).min(self.end_position - read_position);
                    self.has_read_error |=
                        !self.disk.read_chunks(FileName::Wal, offset, length as usize, &mut self.window).await;
                }
                Err(FormatError::Version { format_version }) => {
                    self.unsupported_version = Some(format_version);
                    return None;
                }
                result => return result.ok().filter(|(batch, _)| batch.is_well_formed()),
            }
        }
    }

    /// Returns whether the page of `position`, which was just read, starts a batch of a later turn of the ring. The
    /// manifest that named the tail is then stale.
    fn is_overwritten(&self, salt: BatchSalt, position: u64) -> bool {
        let page = &self.window[(position - self.window_position) as usize..];
        // The first field is `durable_position`, from which the position of the batch is less than one ring away.
        let Some(Ok(durable_position)) = page.get(HEADER_SIZE..).map(postcard::from_bytes::<u64>) else { return false };
        let distance = durable_position.saturating_sub(position).checked_next_multiple_of(self.capacity_bytes);
        distance
            .filter(|distance| *distance > 0)
            .is_some_and(|distance| salt.get_frame_key(position.wrapping_add(distance)).parse_header(page).is_ok())
    }

    /// Returns whether a later batch shows that the one at `position` was durable, so that it cannot be a torn write.
    pub async fn find_witness(&mut self, salt: BatchSalt, position: u64) -> bool {
        for later_position in (position..self.end_position).step_by(PAGE_SIZE) {
            let batch = self.read_batch(salt, later_position).await;
            if batch.is_some_and(|(batch, _)| batch.durable_position > position)
                || self.is_overwritten(salt, later_position)
            {
                return true;
            }
        }
        false
    }
}
