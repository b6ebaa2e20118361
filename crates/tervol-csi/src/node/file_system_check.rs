//! Checks an ext4 file system that has no journal. After a crash, its bitmaps can show the blocks of a synced file as free.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use super::programs::run_program_with_exit_codes;

const SUPERBLOCK_OFFSET: u64 = 1024;
const MAGIC_OFFSET: usize = 0x38;
const MAGIC: [u8; 2] = 0xEF53_u16.to_le_bytes();
const COMPATIBLE_FEATURES_OFFSET: usize = 0x5C;
const FEATURE_HAS_JOURNAL: u8 = 0x4;
/// The exit code of `e2fsck` after a successful repair.
const ERRORS_CORRECTED: i32 = 1;

/// The device must not be mounted. Has no effect on other content, or after a clean unmount.
pub fn check_ext4_without_journal(device_path: &Path) -> Result<()> {
    let mut superblock = [0; 1024];
    let result = File::open(device_path).and_then(|file| file.read_exact_at(&mut superblock, SUPERBLOCK_OFFSET));
    result.with_context(|| format!("cannot read the superblock of {device_path:?}"))?;
    let has_journal = superblock[COMPATIBLE_FEATURES_OFFSET] & FEATURE_HAS_JOURNAL != 0;
    if has_journal || !superblock[MAGIC_OFFSET..].starts_with(&MAGIC) {
        return Ok(());
    }
    run_program_with_exit_codes(Command::new("e2fsck").arg("-p").arg(device_path), "", &[0, ERRORS_CORRECTED])
        .context("the file system has no journal and needs a manual repair")
}
