//! The journals that a sender has on other chains. A chain that starts from an exported state keeps the balances but
//! not the receipts, so only those journals know what is paid.

use std::path::Path;

use tilbury_types::{Address, ChainId};

use super::{Journal, open_without_migration, schema};
use crate::StorageError;
use crate::database::Database;

impl Journal {
    /// Returns the chain of the journal at `path`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` is no journal.
    pub fn read_chain_id(path: &Path) -> Result<ChainId, StorageError> {
        let database = Database::open_existing(path, &schema::FORMAT)?;
        Ok(ChainId(database.query_row("SELECT chain_id FROM sender", [], |row| row.get(0))?))
    }

    pub(in crate::payer) fn get_chain_id(&self) -> &ChainId {
        &self.chain_id
    }

    /// Makes runs compare their rows with the journal of `sender` at `path`, which is only read. If it is of
    /// this chain too, only its pending transactions count, because the others have receipts.
    ///
    /// # Errors
    /// As [`Self::open`].
    pub fn attach_other_chain(&mut self, path: &Path, sender: &Address) -> Result<(), StorageError> {
        let (chain_id, database) = (Self::read_chain_id(path)?, open_without_migration(path)?);
        self.other_chains.push(Self::from_database(database, path, &chain_id, sender)?);
        Ok(())
    }
}
