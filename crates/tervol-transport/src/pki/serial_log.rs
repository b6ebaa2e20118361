//! The serials that an authority has issued or seen revoked, one `<holder> <serial>` per line. It makes new credentials
//! exceed them. Without it new credentials may be refused, but no revoked ones are accepted.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use super::serial::compute_next_serial;

/// Returns 0 if `file` has no serial of `holder`.
pub(super) fn read_highest_serial(file: &File, holder: &str) -> io::Result<u64> {
    let text = io::read_to_string(file)?;
    let serials = text.lines().filter_map(|line| line.strip_prefix(holder)?.strip_prefix(' ')?.parse().ok());
    Ok(serials.max().unwrap_or(0))
}

/// Appends and returns a serial of at least `min_serial`. Returns `None` for an authority in a read-only directory or a pipe.
pub(super) fn allocate_serial(path: &Path, holder: &str, min_serial: u64) -> io::Result<Option<u64>> {
    let unwritable_kinds = [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem, ErrorKind::NotFound];
    let mut file: File = match OpenOptions::new().read(true).append(true).create(true).open(path) {
        Err(error) if unwritable_kinds.contains(&error.kind()) => return Ok(None),
        result => result?,
    };
    file.lock()?;
    let serial = compute_next_serial(read_highest_serial(&file, holder)?, min_serial);
    file.write_all(format!("{holder} {serial}\n").as_bytes())?;
    file.sync_all().map(|()| Some(serial))
}
