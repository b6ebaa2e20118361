//! A vhost-user-blk client on libblkio, with the commands of the NBD client.

use std::mem::MaybeUninit;
use std::time::Duration;

use anyhow::{Result, ensure};
use blkio::{Blkio, Blkioq, MemoryRegion, ReqFlags};
use tervol_nbd::client::Command;

/// Limit on the data of one batch.
const BUFFER_BYTES: usize = 8 << 20;
/// Only a gateway that hangs reaches it.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);

pub struct BlkioClient {
    queue: Blkioq,
    buffer: MemoryRegion,
    /// Owns `buffer`.
    _device: Blkio,
}

impl BlkioClient {
    /// Fails if the disk is read-only, unless `is_read_only` is set.
    pub fn connect(socket_path: &str, is_read_only: bool) -> Result<Self> {
        let mut device = Blkio::new("virtio-blk-vhost-user")?;
        device.set_str("path", socket_path)?;
        device.set_bool("read-only", is_read_only)?;
        device.connect()?;
        let queue = device.start()?.queues.remove(0);
        let buffer = device.alloc_mem_region(BUFFER_BYTES)?;
        device.map_mem_region(&buffer)?;
        Ok(Self { queue, buffer, _device: device })
    }

    pub fn execute_command(&mut self, command: Command<'_>) -> Result<Vec<u8>> {
        Ok(self.execute_commands([command].into_iter())?.remove(0))
    }

    /// Submits all `commands`, then returns the data of each in order.
    pub fn execute_commands<'a>(&mut self, commands: impl Iterator<Item = Command<'a>>) -> Result<Vec<Vec<u8>>> {
        let mut used_bytes = 0;
        let mut read_buffers = Vec::new();
        for command in commands {
            let pointer = (self.buffer.addr + used_bytes) as *mut u8;
            let read_bytes = if let Command::Read { length, .. } = command { length as usize } else { 0 };
            used_bytes += if let Command::Write { data, .. } = command { data.len() } else { read_bytes };
            ensure!(used_bytes <= BUFFER_BYTES, "used_bytes={used_bytes} exceeds buffer_bytes={BUFFER_BYTES}");
            read_buffers.push(std::ptr::slice_from_raw_parts(pointer, read_bytes));
            let flags = ReqFlags::empty();
            match command {
                Command::Read { offset, .. } => self.queue.read(offset, pointer, read_bytes, 0, flags),
                Command::Write { offset, data } => {
                    // SAFETY: the range is within the buffer, and no other request uses it.
                    unsafe { pointer.copy_from_nonoverlapping(data.as_ptr(), data.len()) };
                    self.queue.write(offset, pointer, data.len(), 0, flags);
                }
                Command::Flush => self.queue.flush(0, flags),
                Command::Trim { offset, length } => self.queue.discard(offset, length.into(), 0, flags),
                Command::WriteZeroes { offset, length } => self.queue.write_zeroes(offset, length.into(), 0, flags),
            }
        }
        self.wait_for_completions(read_buffers.len())?;
        // SAFETY: each range is within the buffer, and the device has finished writing it.
        Ok(read_buffers.into_iter().map(|buffer| unsafe { &*buffer }.to_vec()).collect())
    }

    fn wait_for_completions(&mut self, request_count: usize) -> Result<()> {
        let mut completions: Vec<_> = (0..request_count).map(|_| MaybeUninit::uninit()).collect();
        let mut timeout = COMPLETION_TIMEOUT;
        let completion_count = self.queue.do_io(&mut completions, request_count, Some(&mut timeout), None)?;
        for completion in &completions[..completion_count] {
            // SAFETY: `do_io` has initialized the first `completion_count` entries.
            let result = unsafe { completion.assume_init_ref() }.ret;
            ensure!(result == 0, std::io::Error::from_raw_os_error(-result));
        }
        Ok(())
    }
}
