//! Formats a volume only if it has no data at all. A missing signature would not prove that: the superblock may be damaged.
//!
//! A format first writes a marker to block 0, and last replaces it by the superblock or the LUKS header. No other content
//! of a volume has that block, so any node that finds the marker may discard what an interrupted format has written.
//! `mkfs` and `cryptsetup` would overwrite block 0 early, so they write it to an [`Image`].

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use tervol_nbd::client::AllocationClient;
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE};

use super::image::Image;
use super::programs::{create_cryptsetup_command, run_program, run_program_with_input};
use super::volume::MappedVolume;
use crate::names::LUKS_HEADER_BYTES;
use crate::validation::FileSystem;

/// The marker of release 0.3.0, a file in the staging directory. It holds the export name, with which nothing else has written.
const MARKER_NAME: &str = "tervol-formatting";
const MARKER_PREFIX: &str = "The format of volume_id=";
const QUERY_BYTES: u64 = 1 << 30;

pub fn has_data(client: &mut AllocationClient) -> Result<bool> {
    let size_bytes = client.get_size_bytes();
    for offset in (0..size_bytes).step_by(QUERY_BYTES as usize) {
        if !client.list_data_ranges(offset..size_bytes.min(offset + QUERY_BYTES))?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// It names the volume, because a pod may copy the blocks of another one to its raw device.
fn build_marker_block(volume_id: &str) -> [u8; BLOCK_SIZE] {
    let text = format!("{MARKER_PREFIX}{volume_id} by tervol-csi is incomplete. It will be repeated.\n");
    let mut block = [0; BLOCK_SIZE];
    block[..text.len()].copy_from_slice(text.as_bytes());
    block
}

pub fn format_volume(
    volume: &MappedVolume,
    staging_path: &Path,
    passphrase: Option<&str>,
    file_system: Option<FileSystem>,
) -> Result<()> {
    volume
        .device
        .write_first_block(build_marker_block(&volume.volume_id))
        .context("cannot write the marker of a format")?;
    let (image, data_path) = match passphrase {
        Some(passphrase) => {
            let header = Image::create_in_memory(LUKS_HEADER_BYTES)?;
            let mut command = create_cryptsetup_command("luksFormat");
            // By default, the key derivation takes up to 1 GiB for each volume that a node opens at once.
            command.args([
                "--batch-mode",
                "--type=luks2",
                "--sector-size=4096",
                "--pbkdf-memory=65536",
                "--key-file=-",
            ]);
            command.arg(format!("--offset={}", LUKS_HEADER_BYTES / 512)).arg("--header").arg(header.get_path());
            run_program_with_input(command.arg(volume.device.get_path()), passphrase)?;
            volume.open_luks(passphrase, Some(header.get_path()))?;
            (header, volume.get_data_path()?)
        }
        None => {
            let image = Image::create_in_directory(staging_path, volume.device.read_size_bytes()?)?;
            let path = image.get_path().into();
            (image, path)
        }
    };
    if let Some(file_system) = file_system {
        // A write of less than 4 KiB first reads its block. The volume is empty, so it needs no discard.
        let options: &[&str] = match file_system {
            FileSystem::Ext4 => &["-b", "4096", "-m", "0", "-E", "nodiscard"],
            FileSystem::Xfs => &["-s", "size=4096", "-K"],
        };
        run_program(Command::new(format!("mkfs.{}", file_system.get_name())).args(options).arg(data_path))?;
    }
    image.copy_to_device(&volume.device).context("cannot write the format to the volume")
}

/// Returns the volume that `block` names, if it is a marker.
fn parse_marker_block(block: &[u8; BLOCK_SIZE]) -> Option<&str> {
    let (volume_id, _) = str::from_utf8(block).ok()?.strip_prefix(MARKER_PREFIX)?.split_once(' ')?;
    (volume_id.len() < BLOCK_SIZE / 2 && *block == build_marker_block(volume_id)).then_some(volume_id)
}

/// The volume must not be mounted. An unreadable block counts as data. If `needs_format`, no pod can write block 0, so the marker of
/// another volume is that of a clone's source.
pub fn discard_marked_volume(volume: &MappedVolume, needs_format: bool) -> Result<()> {
    let is_marker =
        |block| parse_marker_block(&block).is_some_and(|volume_id| needs_format || volume_id == volume.volume_id);
    let is_marked = volume.device.read_first_block().is_ok_and(is_marker);
    if is_marked { discard_volume(volume) } else { Ok(()) }
}

/// Block 0 comes last, so that the marker outlasts an interruption.
fn discard_volume(volume: &MappedVolume) -> Result<()> {
    volume.close_luks()?;
    for range_option in ["--offset", "--length"] {
        let mut command = Command::new("blkdiscard");
        // The kernel would split one large request inside blocks, which then stay allocated.
        command.args(["--force", "--step", "1GiB", range_option, &BLOCK_BYTES.to_string()]);
        run_program(command.arg(volume.device.get_path()))?;
    }
    Ok(())
}

/// Returns the export name of an interrupted format of release 0.3.0. Nothing may be mounted at `staging_path`.
pub fn read_marker(staging_path: &Path) -> Option<String> {
    fs::read_to_string(staging_path.join(MARKER_NAME)).ok()
}

/// Nothing may be mounted at `staging_path`, or a pod's file could pass as the marker.
pub fn discard_interrupted_format(volume: &MappedVolume, staging_path: &Path) -> Result<()> {
    if read_marker(staging_path) == Some(volume.device.get_export_name()) {
        discard_volume(volume)?;
    }
    remove_marker(staging_path)
}

/// Durable, because a marker that returned after a power loss would discard a pod's data.
pub fn remove_marker(staging_path: &Path) -> Result<()> {
    let ignore_missing = |error: std::io::Error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) };
    fs::remove_file(staging_path.join(MARKER_NAME))
        .or_else(ignore_missing)
        .and_then(|()| File::open(staging_path)?.sync_all())
        .or_else(ignore_missing)
        .with_context(|| format!("cannot remove {MARKER_NAME} from {staging_path:?}"))
}
