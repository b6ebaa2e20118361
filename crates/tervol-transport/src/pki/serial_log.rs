//! The serials that an authority has issued or seen revoked, one `<holder> <serial>` per line. It makes new credentials
//! exceed them. Without it new credentials may be refused, but no revoked ones are accepted.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use super::serial::compute_next_serial;

/// Returns 0 if `file` has no serial of `holder`.
pub(super) fn read_highest_serial(file: &File, holder: &str) -> io::Result<u64> {
    Ok(find_highest_serial(&io::read_to_string(file)?, holder))
}

fn find_highest_serial(text: &str, holder: &str) -> u64 {
    let serials =
        text.lines().filter_map(|line| line.trim().strip_prefix(holder)?.strip_prefix(' ')?.trim().parse().ok());
    serials.max().unwrap_or(0)
}

/// Appends and returns a serial of at least `min_serial`. Returns `None` for an authority in a read-only directory or a pipe.
pub(super) fn allocate_serial(path: &Path, holder: &str, min_serial: u64) -> io::Result<Option<u64>> {
    let unwritable_kinds = [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem, ErrorKind::NotFound];
    let mut file: File = match OpenOptions::new().read(true).append(true).create(true).open(path) {
        Err(error) if unwritable_kinds.contains(&error.kind()) => return Ok(None),
        result => result?,
    };
    file.lock()?;
    let text = io::read_to_string(&file)?;
    let serial = compute_next_serial(find_highest_serial(&text, holder), min_serial);
    // A copy through a shell variable or a secret store can lose the final newline.
    let separator = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
    file.write_all(format!("{separator}{holder} {serial}\n").as_bytes())?;
    file.sync_all().map(|()| Some(serial))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_both_records_after_line_without_newline() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("serials");
        std::fs::write(&path, "first 7 \nsecond 8")?;
        let serial = allocate_serial(&path, "third", 1)?.unwrap();
        for (holder, expected) in [("first", 7), ("second", 8), ("third", serial)] {
            assert_eq!(read_highest_serial(&File::open(&path)?, holder)?, expected, "holder={holder}");
        }
        Ok(())
    }
}
