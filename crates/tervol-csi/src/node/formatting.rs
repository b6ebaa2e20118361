//! Formats a volume only if it has no data at all. A missing signature would not prove that: the superblock may be damaged.
//!
//! While it formats, a marker in the staging directory holds the export name. Nothing else writes with that token, so a later
//! call that finds the same name may discard what the interrupted one has written.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use tervol_nbd::client::AllocationClient;

use super::programs::{create_cryptsetup_command, run_program, run_program_with_input};
use super::volume::MappedVolume;
use crate::validation::FileSystem;

const MARKER_NAME: &str = "tervol-formatting";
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

pub fn format_volume(
    volume: &MappedVolume,
    staging_path: &Path,
    passphrase: Option<&str>,
    file_system: Option<FileSystem>,
) -> Result<()> {
    let marker_path = staging_path.join(MARKER_NAME);
    fs::write(&marker_path, volume.device.get_export_name())
        .with_context(|| format!("cannot write {marker_path:?}"))?;
    [&marker_path, staging_path].iter().try_for_each(|path| File::open(path)?.sync_all())?;
    if let Some(passphrase) = passphrase {
        let mut command = create_cryptsetup_command("luksFormat");
        // By default, the key derivation takes up to 1 GiB for each volume that a node opens at once.
        command.args(["--batch-mode", "--type=luks2", "--sector-size=4096", "--pbkdf-memory=65536", "--key-file=-"]);
        run_program_with_input(command.arg(volume.device.get_path()), passphrase)?;
        volume.open_luks(passphrase)?;
    }
    if let Some(file_system) = file_system {
        // A write of less than 4 KiB first reads its block. The volume is empty, so it needs no discard.
        let options: &[&str] = match file_system {
            FileSystem::Ext4 => &["-b", "4096", "-m", "0", "-E", "nodiscard"],
            FileSystem::Xfs => &["-s", "size=4096", "-K"],
        };
        run_program(
            Command::new(format!("mkfs.{}", file_system.get_name())).args(options).arg(volume.get_data_path()?),
        )?;
    }
    remove_marker(staging_path)
}

/// Returns the export name of an interrupted format. Nothing may be mounted at `staging_path`.
pub fn read_marker(staging_path: &Path) -> Option<String> {
    fs::read_to_string(staging_path.join(MARKER_NAME)).ok()
}

/// Nothing may be mounted at `staging_path`, or a pod's file could pass as the marker.
pub fn discard_interrupted_format(volume: &MappedVolume, staging_path: &Path) -> Result<()> {
    if read_marker(staging_path) == Some(volume.device.get_export_name()) {
        volume.close_luks()?;
        // The kernel would split one large request inside blocks, which then stay allocated.
        run_program(Command::new("blkdiscard").args(["--force", "--step", "1GiB"]).arg(volume.device.get_path()))?;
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
