//! The versions of a consumer's database.

use rusqlite::Connection;

use super::tables;
use crate::error::StorageError;
use crate::sqlite::DatabaseFormat;

pub(crate) const FORMAT: DatabaseFormat = DatabaseFormat {
    application_id: 0x5449_4c43,
    migrations: &[
        tables::create_version_1,
        tables::migrate_to_version_2,
        tables::migrate_to_version_3,
        tables::migrate_to_version_4,
        tables::migrate_to_version_5,
        tables::migrate_to_version_6,
    ],
};

pub(super) fn has_old_format(database: &Connection) -> rusqlite::Result<bool> {
    let version: usize = database.pragma_query_value(None, "user_version", |row| row.get(0))?;
    Ok(version < FORMAT.migrations.len())
}

/// Fails unless `database` has the format in which this release writes.
pub(crate) fn check_current_format(database: &Connection) -> Result<(), StorageError> {
    if has_old_format(database)? { Err(StorageError::NeedsUpgrade) } else { Ok(()) }
}
