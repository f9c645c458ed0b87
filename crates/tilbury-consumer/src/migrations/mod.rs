//! Converts what earlier releases stored. Every other module knows only the current format.
//!
//! | format | release | files beside the database |
//! |--:|---|---|
//! | 1 | 0.1.0 | none |
//! | 2 | 0.2.0 | a marker, and the webhook's position |
//! | 3 | 0.3.0 | also the webhook's ID offset; elsewhere a second marker, its start, and that offset again |
//! | 4 | 0.4.0 | a marker; elsewhere a second one |
//! | 5 | | the same |

mod file_times;
mod markers;
mod reader;
mod tables;
mod webhook_files;

use std::path::Path;

pub(crate) use file_times::is_unbound_copy;
pub(crate) use markers::{decode_old_marker, delete_start_file};
pub(crate) use reader::DatabaseReader;
use rusqlite::Connection;
use tilbury_client::StorageError;
use tilbury_client::database::{Database, DatabaseFormat};

pub(crate) const FORMAT: DatabaseFormat = DatabaseFormat {
    application_id: 0x5449_4c43,
    migrations: &[
        tables::create_version_1,
        tables::migrate_to_version_2,
        tables::migrate_to_version_3,
        tables::migrate_to_version_4,
        tables::migrate_to_version_5,
    ],
};

fn read_version(database: &Connection) -> rusqlite::Result<usize> {
    database.pragma_query_value(None, "user_version", |row| row.get(0))
}

pub(crate) fn has_old_format(database: &Connection) -> rusqlite::Result<bool> {
    Ok(read_version(database)? < FORMAT.migrations.len())
}

/// Converts `database`, whose file is `path`, and imports its side files in the same transaction. The caller holds the
/// consumer's lock.
pub(crate) fn upgrade_database(database: &Database, path: &Path) -> Result<(), StorageError> {
    if !has_old_format(database)? {
        return Ok(());
    }
    let is_copy = is_unbound_copy(database, path)?;
    database.migrate_file_with(path, &FORMAT, |transaction, previous_version| {
        if is_copy {
            transaction.execute("UPDATE consumer SET file_id = NULL", [])?;
        }
        if previous_version < 4 {
            tables::infer_listed_skip(transaction, previous_version)?;
            webhook_files::import_files(transaction, path, previous_version)?;
        }
        Ok(())
    })?;
    webhook_files::delete_position_file(path);
    Ok(())
}
