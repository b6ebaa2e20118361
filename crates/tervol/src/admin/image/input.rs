//! Reads the input of an import, and detects that it has changed meanwhile.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use tervol_backup::workers::run_workers;
use tervol_protocol::BLOCK_SIZE;

use super::transfer::{DataMap, WORKER_COUNT};

pub struct Input {
    pub file: File,
    pub size_bytes: u64,
    modification_time: (i64, i64),
    /// The XOR of the hashes of the blocks that were read and are not zero. A second read of a block cancels the first.
    digest: Mutex<u128>,
}

fn read_modification_time(file: &File) -> Result<(i64, i64)> {
    Ok(file.metadata().map(|metadata| (metadata.mtime(), metadata.mtime_nsec()))?)
}

/// The storage behind a device can change without its page cache, as when another host writes to it.
fn drop_device_cache(file: &File) -> Result<()> {
    if file.metadata()?.file_type().is_block_device() {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).context("cannot drop the input's cache")?;
    }
    Ok(())
}

impl Input {
    pub fn new(file: File, size_bytes: u64) -> Result<Self> {
        drop_device_cache(&file)?;
        Ok(Self { modification_time: read_modification_time(&file)?, file, size_bytes, digest: Mutex::new(0) })
    }

    /// `chunk` is block-aligned, and is padded with zeros beyond the file's end.
    pub fn read_chunk(&self, chunk: Range<u64>) -> Result<Vec<u8>> {
        let mut data = vec![0; (chunk.end - chunk.start) as usize];
        self.file.read_exact_at(&mut data[..(chunk.end.min(self.size_bytes) - chunk.start) as usize], chunk.start)?;
        let blocks =
            chunk.step_by(BLOCK_SIZE).zip(data.chunks(BLOCK_SIZE)).filter(|(_, block)| **block != [0; BLOCK_SIZE]);
        let digest = blocks.fold(0, |digest, (offset, block)| {
            let hash = blake3::Hasher::new().update(block).update(&offset.to_le_bytes()).finalize();
            digest ^ u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
        });
        *self.digest.lock().expect("no worker panicked") ^= digest;
        Ok(data)
    }

    /// Must follow one read of all data, which it repeats. The modification time is no proof: it misses writes through a
    /// mapping or to a block device, and a writer can restore it.
    pub fn check_unchanged(&self) -> Result<()> {
        let check_metadata = || {
            let size_bytes = (&self.file).seek(SeekFrom::End(0))?;
            anyhow::Ok(size_bytes == self.size_bytes && read_modification_time(&self.file)? == self.modification_time)
        };
        let check_content = || {
            drop_device_cache(&self.file)?;
            let map = DataMap::from_file(&self.file, self.size_bytes)?;
            run_workers(WORKER_COUNT, map.iter_chunks(), || Ok(()), |(), chunk| self.read_chunk(chunk).map(drop))
                .context("cannot read the input a second time")?;
            anyhow::Ok(*self.digest.lock().expect("no worker panicked") == 0)
        };
        ensure!(check_metadata()? && check_content()? && check_metadata()?, "the input was modified during the import");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Only root can create a loop device, so `scripts/test quick` skips this.
    #[test]
    fn fail_import_of_device_whose_storage_changes() -> Result<()> {
        if !rustix::process::geteuid().is_root() {
            return Ok(());
        }
        let storage = tempfile::NamedTempFile::new()?;
        storage.as_file().write_all_at(&[1; 2 * BLOCK_SIZE], 0)?;
        let output = Command::new("losetup").args(["--find", "--show"]).arg(storage.path()).output()?;
        ensure!(output.status.success(), "output={output:?}");
        let path = std::str::from_utf8(&output.stdout)?.trim();
        let device = File::open(path);
        // The kernel detaches an open device at its last close.
        Command::new("losetup").args(["--detach", path]).status()?;
        let input = Input::new(device?, 2 * BLOCK_SIZE as u64)?;
        input.read_chunk(0..input.size_bytes)?;
        storage.as_file().write_all_at(&[2], 0)?;
        assert_eq!(input.check_unchanged().unwrap_err().to_string(), "the input was modified during the import");
        Ok(())
    }

    #[test]
    fn detect_a_change_that_keeps_the_modification_time() -> Result<()> {
        // The second offset is in a hole.
        for changed_offset in [None, Some(5), Some(3 << 20)] {
            let file = tempfile::tempfile()?;
            file.write_all_at(&[1; 2 * BLOCK_SIZE], 0)?;
            file.write_all_at(b"end", 8 << 20)?;
            let modified_at = file.metadata()?.modified()?;
            let input = Input::new(file, (8 << 20) + 3)?;
            for chunk in DataMap::from_file(&input.file, input.size_bytes)?.iter_chunks() {
                input.read_chunk(chunk)?;
            }
            changed_offset.map(|offset| input.file.write_all_at(&[2], offset)).transpose()?;
            input.file.set_modified(modified_at)?;
            assert_eq!(input.check_unchanged().is_ok(), changed_offset.is_none(), "changed_offset={changed_offset:?}");
        }
        Ok(())
    }
}
