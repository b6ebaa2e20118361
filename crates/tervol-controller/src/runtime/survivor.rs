//! Reads the state of a stopped controller, for the recovery of a cluster whose other controllers are lost.

use std::fs::{self, File};
use std::io;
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
    let wrap_error = |error| RuntimeError::Storage { path: directory.join(database::FILE_NAME), error };
    let copy = copy_directory(directory).map_err(wrap_error)?;
    let database = Database::open(copy.path()).map_err(|error| match error {
        RuntimeError::Storage { error, .. } => wrap_error(error),
        error => error,
    })?;
    let (log_state, _) = load_stored_state(copy.path(), &database).await.map_err(wrap_error)?;
    encode_distinct_states(&database, log_state).map_err(wrap_error)
}

/// redb writes to a file that it opens, and `directory` may be a read-only backup.
fn copy_directory(directory: &Path) -> io::Result<TempDir> {
    let database_path = directory.join(database::FILE_NAME);
    if let Err(error @ redb::DatabaseError::DatabaseAlreadyOpen) = redb::ReadOnlyDatabase::open(&database_path) {
        return Err(io::Error::other(error));
    }
    let copy = TempDir::new()?;
    // `fs::copy` would also copy read-only permissions.
    let copy_file = |name| io::copy(&mut File::open(directory.join(name))?, &mut File::create(copy.path().join(name))?);
    copy_file(database::FILE_NAME)?;
    if fs::exists(directory.join(snapshot_file::FILE_NAME))? {
        copy_file(snapshot_file::FILE_NAME)?;
    }
    Ok(copy)
}
