//! Converts the directory of a stopped controller that release 0.3.1 has not finalized. Only `tervol-migrate` calls it.
//!
//! All work happens on a copy, so a refusal changes nothing. One rename commits it. Until the last step after that, every node
//! refuses the directory, and another run continues.

mod directory;
mod raft_log;
mod replay;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io;
use std::path::Path;

use self::directory::upgrade_containers;
use self::raft_log::build_log_changes;
use self::replay::replay_history;
use super::config::RuntimeError;
use super::database::{self, Change, Database};
use super::format::CONVERTING_FORMAT_VERSION;
use super::snapshot_file;
use super::stored_state::StoredHistory;
use super::survivor::{open_copy, validate_stopped, wrap_error};

/// Returns false if a node opens the directory as it is.
pub async fn convert_directory(directory: &Path) -> Result<bool, RuntimeError> {
    let wrap_error = |error| wrap_error(directory, error);
    let lock = lock_database(directory).map_err(wrap_error)?;
    let (copy, database) = open_copy(directory)?;
    if database.read_format_version().map_err(wrap_error)? != Some(CONVERTING_FORMAT_VERSION) {
        let is_converted = convert_copy(copy.path(), &database).await.map_err(|error| {
            let message = error.to_string().replace(&*copy.path().to_string_lossy(), &directory.to_string_lossy());
            wrap_error(io::Error::other(message))
        })?;
        if !is_converted {
            return Ok(false);
        }
        replace_database(copy.path(), directory).map_err(wrap_error)?;
    }
    drop(lock);
    let database = Database::open(directory)?;
    finish_replacement(directory, &database).await.map_err(wrap_error)?;
    database.close().await;
    Ok(true)
}

/// Excludes a node and another conversion.
fn lock_database(directory: &Path) -> io::Result<File> {
    validate_stopped(directory)?;
    let file = File::open(directory.join(database::FILE_NAME))?;
    match file.try_lock() {
        Err(fs::TryLockError::WouldBlock) => Err(io::Error::other(redb::DatabaseError::DatabaseAlreadyOpen)),
        result => result.map(|()| file).map_err(Into::into),
    }
}

async fn convert_copy(path: &Path, database: &Database) -> io::Result<bool> {
    let had_legacy_format = upgrade_containers(path, database).await?;
    let history = StoredHistory::load(path, database)?;
    if !had_legacy_format && history.replay_state().is_ok() {
        return Ok(false);
    }
    let mut changes = build_log_changes(database, &history, replay_history(&history)?)?;
    changes.push(Change::put_json(database::FORMAT_VERSION_KEY, &CONVERTING_FORMAT_VERSION));
    database.write(changes).await.map(|()| true)
}

fn replace_database(copy_path: &Path, directory: &Path) -> io::Result<()> {
    let path = directory.join(database::FILE_NAME);
    let temporary_path = path.with_added_extension("partial");
    let write_file = || {
        let mut file = File::create(&temporary_path)?;
        file.set_permissions(fs::metadata(&path)?.permissions())?;
        io::copy(&mut File::open(copy_path.join(database::FILE_NAME))?, &mut file)?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path)
    };
    write_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))
}

async fn finish_replacement(directory: &Path, database: &Database) -> io::Result<()> {
    // Another run may have finished since the lock ended, and a controller may have saved a snapshot.
    if database.read_format_version()? != Some(CONVERTING_FORMAT_VERSION) {
        return Ok(());
    }
    let (directory_handle, snapshot_path) = (File::open(directory)?, directory.join(snapshot_file::FILE_NAME));
    directory_handle.sync_all()?;
    if fs::exists(&snapshot_path)? {
        fs::remove_file(snapshot_path)?;
    }
    directory_handle.sync_all()?;
    database.write(vec![Change::put_format_version()]).await
}
