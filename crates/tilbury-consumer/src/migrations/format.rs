//! The sequence of a consumer's formats.

use std::time::Duration;

use rusqlite::Connection;
use rusqlite::backup::Backup;

use super::tables;
use crate::error::StorageError;
use crate::sqlite::{FORMAT_VERSION, begin_write, read_format_version};

/// Changes a database from one format version to the next, inside an open transaction.
type Migration = fn(&Connection) -> Result<(), StorageError>;

/// The migration at index `i` changes format version `i` to `i + 1`.
pub(crate) const MIGRATIONS: [Migration; FORMAT_VERSION] = [
    tables::create_version_1,
    tables::migrate_to_version_2,
    tables::migrate_to_version_3,
    tables::migrate_to_version_4,
    tables::migrate_to_version_5,
    tables::migrate_to_version_6,
];

/// Converts `database` to the current format, and passes its previous version to `finish`, in one transaction.
pub(super) fn commit_migrations(
    database: &Connection,
    finish: impl FnOnce(&Connection, usize) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let transaction = begin_write(database)?;
    let version = read_format_version(&transaction)?;
    MIGRATIONS[version..].iter().try_for_each(|apply_migration| apply_migration(&transaction))?;
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    finish(&transaction, version)?;
    tables::drop_obsolete_columns(&transaction)?;
    Ok(transaction.commit()?)
}

/// Returns a copy in memory of `database`, which is of an earlier release, in the current format.
pub(crate) fn convert_in_memory(database: &Connection) -> Result<Connection, StorageError> {
    let mut copy = Connection::open_in_memory()?;
    Backup::new(database, &mut copy)?.run_to_completion(i32::MAX, Duration::from_millis(10), None)?;
    commit_migrations(&copy, |_, _| Ok(()))?;
    Ok(copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the columns of each table in their order, the indices, and the initial rows.
    fn describe_tables(database: &Connection) -> Vec<String> {
        let query = "SELECT concat_ws(' ', t.name, t.wr, t.strict, c.cid, c.name, c.type, c.\"notnull\", c.dflt_value, c.pk) \
                     FROM pragma_table_list t, pragma_table_info(t.name) c \
                     UNION ALL SELECT sql FROM sqlite_schema WHERE type = 'index' AND sql NOT NULL \
                     UNION ALL SELECT json_array(checksum, error_ms, next_sequence, numeric_id_end_sequence, numeric_id_offset, \
                     unknown_id_end_ms, next_notice_sequence) FROM consumer_effects, clock_error, webhook ORDER BY 1";
        database.prepare(query).unwrap().query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    }

    #[test]
    fn converted_database_has_the_tables_of_a_new_one() {
        let [converted, created] = [(); 2].map(|()| Connection::open_in_memory().unwrap());
        commit_migrations(&converted, |_, _| Ok(())).unwrap();
        created.execute_batch(crate::tables::SCHEMA).unwrap();
        assert_eq!(describe_tables(&converted), describe_tables(&created));
    }
}
