//! Uses the directory of a stopped controller. Only a copy is opened, unless that has passed every check of a start.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;

use super::config::RuntimeError;
use super::database::Database;
use super::format::FORMAT_VERSION;
use super::startup_states::encode_distinct_states;
use super::stored_state::load_stored_state;
use super::{database, snapshot_file};

/// Returns the encoded state after the directory's last log entry, which need not have been committed. The states that
/// a locked leader has overwritten precede it.
pub async fn read_surviving_state(directory: &Path) -> Result<Vec<u8>, RuntimeError> {
    let wrap_error = |error| wrap_error(directory, error);
    let (copy, database) = open_copy(directory)?;
    let (log_state, _) = load_stored_state(copy.path(), &database).await.map_err(wrap_error)?;
    encode_distinct_states(&database, log_state).map_err(wrap_error)
}

/// Migrates a legacy directory like a start, and returns its previous format version. Changes no other directory, and none that it refuses.
pub async fn convert_directory(directory: &Path) -> Result<Option<u32>, RuntimeError> {
    let wrap_error = |error| wrap_error(directory, error);
    let (copy, database) = open_copy(directory)?;
    let legacy_version =
        database.read_format_version().map_err(wrap_error)?.filter(|version| *version != FORMAT_VERSION);
    load_stored_state(copy.path(), &database).await.map_err(|error| {
        let message = error.to_string().replace(&*copy.path().to_string_lossy(), &directory.to_string_lossy());
        wrap_error(io::Error::other(message))
    })?;
    drop(copy);
    if legacy_version.is_some() {
        load_stored_state(directory, &Database::open(directory)?).await.map_err(wrap_error)?;
    }
    Ok(legacy_version)
}

fn wrap_error(directory: &Path, error: io::Error) -> RuntimeError {
    RuntimeError::Storage { path: directory.join(database::FILE_NAME), error }
}

fn open_copy(directory: &Path) -> Result<(TempDir, Database), RuntimeError> {
    let copy = copy_directory(directory).map_err(|error| wrap_error(directory, error))?;
    let database = Database::open(copy.path()).map_err(|error| match error {
        RuntimeError::Storage { error, .. } => wrap_error(directory, error),
        error => error,
    })?;
    Ok((copy, database))
}

/// redb writes to a file that it opens, and `directory` may be a read-only backup.
fn copy_directory(directory: &Path) -> io::Result<TempDir> {
    let database_path = directory.join(database::FILE_NAME);
    if let Err(error @ redb::DatabaseError::DatabaseAlreadyOpen) = redb::ReadOnlyDatabase::open(&database_path) {
        return Err(io::Error::other(error));
    }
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
