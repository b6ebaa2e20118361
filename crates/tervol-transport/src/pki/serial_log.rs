//! The serials that an authority has issued, one `<holder> <serial>` per line. A revocation covers a holder's lower
//! serials, so a later one must be greater even if the clock was set back.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// Leaves room for the repetitions of a revocation, each of which can raise its minimum by one.
const MIN_SERIAL_STEP: u64 = 1000;

pub(super) fn compute_next_serial(previous_serial: u64, current_serial: u64) -> u64 {
    if current_serial > previous_serial { current_serial } else { previous_serial.saturating_add(MIN_SERIAL_STEP) }
}

/// Returns 0 if `file` has no serial of `holder`.
pub(super) fn read_highest_serial(file: &File, holder: &str) -> io::Result<u64> {
    let text = io::read_to_string(file)?;
    let serials = text.lines().filter_map(|line| line.strip_prefix(holder)?.strip_prefix(' ')?.parse().ok());
    Ok(serials.max().unwrap_or(0))
}

/// Returns a serial of at least `min_serial`. An authority in a read-only directory or a pipe records none.
pub(super) fn allocate_serial(path: &Path, holder: &str, min_serial: u64) -> io::Result<u64> {
    let unwritable_kinds = [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem, ErrorKind::NotFound];
    let mut file: File = match OpenOptions::new().read(true).append(true).create(true).open(path) {
        Err(error) if unwritable_kinds.contains(&error.kind()) => return Ok(min_serial),
        result => result?,
    };
    file.lock()?;
    let serial = compute_next_serial(read_highest_serial(&file, holder)?, min_serial);
    file.write_all(format!("{holder} {serial}\n").as_bytes())?;
    file.sync_all().map(|()| serial)
}
