//! Checks an ext4 file system that has no journal, and adds one.
//!
//! Without a journal, `fsync` does not write the bitmaps. On Linux 6.1, it also skips an inode that the periodic writeback has
//! just marked as clean, although that inode is still only in memory. No later check can restore such a file.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use super::programs::{run_program, run_program_with_exit_codes};

const SUPERBLOCK_OFFSET: u64 = 1024;
const BLOCK_COUNT_OFFSET: usize = 0x04;
const LOG_BLOCK_KIB_OFFSET: usize = 0x18;
const MAGIC_OFFSET: usize = 0x38;
const MAGIC: [u8; 2] = 0xEF53_u16.to_le_bytes();
const COMPATIBLE_FEATURES_OFFSET: usize = 0x5C;
const FEATURE_HAS_JOURNAL: u8 = 0x4;
const RESERVED_GDT_BLOCK_COUNT_OFFSET: usize = 0xCE;
/// The field is zero without the feature `64bit`.
const HIGH_BLOCK_COUNT_OFFSET: usize = 0x150;
/// The exit code of `e2fsck` after a successful repair.
const ERRORS_CORRECTED: i32 = 1;
/// `tune2fs` needs free space of twice the journal's size. An unlimited growth could move blocks, which must not be interrupted.
const MAX_GROWTH_FACTOR: u64 = 4;

/// An online resize changes all blocks that are reserved for group descriptors in one transaction, which may fill a quarter of the
/// journal. They have at most 4 MiB.
fn choose_journal_mib(reserved_kib: u64) -> u64 {
    if reserved_kib <= 512 { 4 } else { 32 }
}

/// By default, these programs write each changed field of the superblock separately, so a kill leaves an invalid checksum.
fn create_offline_command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env("UNIX_IO_FORCE_BOUNCE", "1");
    command
}

/// The device must not be mounted. Has no effect on other content.
pub fn add_missing_ext4_journal(device_path: &Path) -> Result<()> {
    let mut superblock = [0; 1024];
    let result = File::open(device_path).and_then(|mut file| {
        file.read_exact_at(&mut superblock, SUPERBLOCK_OFFSET)?;
        file.seek(SeekFrom::End(0))
    });
    let device_kib = result.with_context(|| format!("cannot read the superblock of {device_path:?}"))? >> 10;
    let has_journal = superblock[COMPATIBLE_FEATURES_OFFSET] & FEATURE_HAS_JOURNAL != 0;
    if has_journal || !superblock[MAGIC_OFFSET..].starts_with(&MAGIC) {
        return Ok(());
    }
    // Forced, because `resize2fs` requires that, and an interrupted `tune2fs` can leave the file system marked as clean.
    run_program_with_exit_codes(
        create_offline_command("e2fsck").arg("-fp").arg(device_path),
        "",
        &[0, ERRORS_CORRECTED],
    )
    .context("the file system has no journal and needs a manual repair")?;
    let read_field = |offset: usize| u32::from_le_bytes(*superblock[offset..].first_chunk().expect("offset < 1020"));
    let block_count = u64::from(read_field(HIGH_BLOCK_COUNT_OFFSET)) << 32 | u64::from(read_field(BLOCK_COUNT_OFFSET));
    let size_kib = block_count << read_field(LOG_BLOCK_KIB_OFFSET);
    let reserved_block_count = u64::from(read_field(RESERVED_GDT_BLOCK_COUNT_OFFSET) as u16);
    let journal_mib = choose_journal_mib(reserved_block_count << read_field(LOG_BLOCK_KIB_OFFSET));
    if device_kib > size_kib {
        let new_size = format!("{}K", device_kib.min(size_kib + MAX_GROWTH_FACTOR * (journal_mib << 10)));
        run_program(create_offline_command("resize2fs").arg(device_path).arg(new_size))?;
    }
    run_program(create_offline_command("tune2fs").args(["-J", &format!("size={journal_mib}")]).arg(device_path))
        .with_context(|| {
            format!(
                "cannot add the journal that fsync needs: if less than {} MiB are free, expand the volume",
                2 * journal_mib
            )
        })
}
