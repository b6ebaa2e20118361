//! Reads the directory of a stopped controller. Only a copy is opened.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;

use super::config::RuntimeError;
use super::database::Database;
use super::startup_states::encode_distinct_states;
use super::stored_state::load_stored_state;
use super::{database, snapshot_file};

/// Returns the encoded state after the directory's last log entry, which need not have been committed. The states that
/// a locked leader has overwritten precede it.
pub async fn read_surviving_state(directory: &Path) -> Result<Vec<u8>, RuntimeError> {
    let wrap_error = |error| wrap_error(directory, error);
    validate_stopped(directory).map_err(wrap_error)?;
    let (copy, database) = open_copy(directory)?;
    let (log_state, _) = load_stored_state(copy.path(), &database).map_err(wrap_error)?;
    encode_distinct_states(&database, log_state).map_err(wrap_error)
}

pub(super) fn wrap_error(directory: &Path, error: io::Error) -> RuntimeError {
    RuntimeError::Storage { path: directory.join(database::FILE_NAME), error }
}

pub(super) fn open_copy(directory: &Path) -> Result<(TempDir, Database), RuntimeError> {
    let copy = copy_directory(directory).map_err(|error| wrap_error(directory, error))?;
    let database = Database::open(copy.path()).map_err(|error| match error {
        RuntimeError::Storage { error, .. } => wrap_error(directory, error),
        error => error,
    })?;
    Ok((copy, database))
}

pub(super) fn validate_stopped(directory: &Path) -> io::Result<()> {
    match redb::ReadOnlyDatabase::open(directory.join(database::FILE_NAME)) {
        Err(error @ redb::DatabaseError::DatabaseAlreadyOpen) => Err(io::Error::other(error)),
        _ => Ok(()),
    }
}

/// redb writes to a file that it opens, and `directory` may be a read-only backup.
fn copy_directory(directory: &Path) -> io::Result<TempDir> {
    // The state has attachment tokens, and a kill leaves the copy behind.
    let copy = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
    // `fs::copy` would also copy read-only permissions.
    let copy_file = |name| io::copy(&mut File::open(directory.join(name))?, &mut File::create(copy.path().join(name))?);
    copy_file(database::FILE_NAME)?;
    if fs::exists(directory.join(snapshot_file::FILE_NAME))? {
        copy_file(snapshot_file::FILE_NAME)?;
    }
    Ok(copy)
}
