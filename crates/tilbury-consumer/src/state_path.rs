//! The trusted state at a path that names either a state file or a consumer's database.

use std::path::Path;

use tilbury_light::LightClient;

use crate::consumer::{ConsumerState, read_stored_client};
use tilbury_client::database::is_database;
use tilbury_client::{StateFile, StateStore, StorageError, read_small_file};

/// Opens `path`, which is a [`StateFile`] or the database of a terminal or a bridge that is not running.
///
/// # Errors
/// Returns [`StorageError`] if `path` cannot be opened, or a running consumer holds it.
pub fn open_state_store(path: &Path) -> Result<Box<dyn StateStore>, StorageError> {
    if is_database(path)? {
        return Ok(Box::new(ConsumerState::open(path)?));
    }
    Ok(Box::new(StateFile::open(path)?))
}

/// Returns the state in `path`, which is a [`StateFile`] or the database of a terminal or a bridge. It takes no lock.
///
/// # Errors
/// Returns [`StorageError`] if the state is missing, unreadable or damaged.
pub fn read_light_client(path: &Path) -> Result<LightClient, StorageError> {
    if is_database(path)? {
        return read_stored_client(path);
    }
    Ok(LightClient::from_bytes(&read_small_file(path)?)?)
}
