//! The operator keys that a database has replaced, for commands that run without its consumer.

use std::path::Path;

use tilbury_client::StorageError;
use tilbury_types::Address;

use crate::consumer::open_any_database;

/// Returns whether another operator key has ever replaced `key` in the database at `path`.
///
/// # Errors
/// Returns [`StorageError`] if the database is unreadable.
pub fn is_operator_key_replaced(path: &Path, key: Address) -> Result<bool, StorageError> {
    let database = open_any_database(path)?;
    // The earliest formats lack the table.
    Ok(database.table_exists(None, "replaced_operator_keys")?
        && database.prepare("SELECT 1 FROM replaced_operator_keys WHERE address = ?")?.exists([key.0])?)
}
