//! Reads the state of a stopped controller, for the recovery of a cluster whose other controllers are lost.

use std::path::Path;

use super::RuntimeError;
use super::database::Database;
use super::state_machine::encode_state;
use super::stored_state::read_stored_state;

/// Returns the encoded state after the directory's last log entry, which need not have been committed.
pub async fn read_surviving_state(directory: &Path) -> Result<Vec<u8>, RuntimeError> {
    let database = Database::open_existing(directory)?;
    encode_state(&read_stored_state(directory, &database).await?).map_err(|error| database.wrap_error(error))
}
