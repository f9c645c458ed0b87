//! Reads a database of any format without changing it.

use std::cell::RefCell;

use rusqlite::Connection;

use crate::error::StorageError;
use crate::sqlite::{Database, has_old_format};

/// A database whose consumer can be running, and can be of an earlier release.
pub(crate) struct DatabaseReader {
    pub(crate) stored: Database,
    /// A copy in memory in the current format, and the `data_version` of `stored` that it shows.
    converted: RefCell<Option<(Connection, i64)>>,
}

impl DatabaseReader {
    pub(crate) fn new(stored: Database) -> Self {
        Self { stored, converted: RefCell::default() }
    }

    /// Passes the latest commit to `read`, in the current format.
    pub(crate) fn read_snapshot<T, E: Into<StorageError>>(
        &self,
        read: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, StorageError> {
        let transaction = self.stored.unchecked_transaction()?;
        if !has_old_format(&transaction)? {
            return read(&transaction).map_err(E::into);
        }
        let data_version = transaction.pragma_query_value(None, "data_version", |row| row.get(0))?;
        let copy = match self.converted.take() {
            Some((copy, copied_version)) if copied_version == data_version => copy,
            _ => crate::migrations::convert_in_memory(&self.stored)?,
        };
        read(&self.converted.borrow_mut().insert((copy, data_version)).0).map_err(E::into)
    }
}
