//! The journals that a sender has on other chains, and with other signers. A chain that starts from an exported state
//! keeps the balances but not the receipts, so only those journals know what is paid.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};
use tilbury_types::{Address, ChainId};

use super::{Journal, open_without_migration, schema};
use tilbury_client::StorageError;
use tilbury_client::database::Database;

impl Journal {
    /// Returns the chain of the journal at `path`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` is no journal.
    pub fn read_chain_id(path: &Path) -> Result<ChainId, StorageError> {
        let database = Database::open_existing(path, &schema::FORMAT)?;
        Ok(ChainId(database.query_row("SELECT chain_id FROM sender", [], |row| row.get(0))?))
    }

    pub(crate) fn get_chain_id(&self) -> &ChainId {
        &self.chain_id
    }

    /// Makes runs compare their rows with the journal of `sender` at `path`, which is only read. It can be another
    /// signer's on this chain.
    ///
    /// # Errors
    /// As [`Self::open`].
    pub fn attach_other_chain(&mut self, path: &Path, sender: &Address) -> Result<(), StorageError> {
        self.other_chains.push(Self::open_other_journal(path, sender)?);
        Ok(())
    }

    /// As [`Self::attach_other_chain`], for each journal to which `directory` has a link at the time of a comparison.
    /// They are opened one at a time.
    pub fn attach_link_directory(&mut self, directory: PathBuf, sender: &Address) {
        self.link_directory = Some((directory, *sender));
    }

    /// Gives this journal's file a link of its own in `directory`, for [`Self::attach_link_directory`].
    ///
    /// # Errors
    /// Fails if `directory` is not writable.
    pub fn create_link(&self, directory: &Path) -> std::io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let link_path = directory.join(hex::encode(&Sha256::digest(path.as_os_str().as_encoded_bytes())[..16]));
        if !link_path.is_symlink() {
            tilbury_files::create_directory(directory)?;
            std::os::unix::fs::symlink(path, &link_path)?;
            tilbury_files::sync_parent(&link_path)?;
        }
        Ok(())
    }

    fn open_other_journal(path: &Path, sender: &Address) -> Result<Self, StorageError> {
        Self::from_database(open_without_migration(path)?, path, &Self::read_chain_id(path)?, sender)
    }

    /// Passes each attached or linked journal to `visit_journal`.
    pub(crate) fn visit_other_journals<E: From<StorageError>>(
        &self,
        mut visit_journal: impl FnMut(&Self) -> Result<(), E>,
    ) -> Result<(), E> {
        self.other_chains.iter().try_for_each(&mut visit_journal)?;
        let Some((directory, sender)) = &self.link_directory else { return Ok(()) };
        for link_path in directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()) {
            let to_error = |cause| StorageError::Io { path: link_path.clone(), cause };
            let path = match link_path.canonicalize() {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => continue,
                result => result.map_err(to_error)?,
            };
            if self.other_chains.iter().chain([self]).any(|journal| journal.path.as_ref() == Some(&path)) {
                continue;
            }
            match Self::open_other_journal(&path, sender) {
                // Another key has replaced the linked one, or the journal is just being created.
                Err(StorageError::Mismatch { name: "sender", .. } | StorageError::Corrupt("it has no tables")) => {}
                Err(error) => {
                    let message = format!("cannot read {}, another signer's journal: {error}", path.display());
                    return Err(to_error(std::io::Error::other(message)).into());
                }
                Ok(journal) => visit_journal(&journal)?,
            }
        }
        Ok(())
    }

    /// Returns what `read_journal` returns for each of the other signers' journals on this chain.
    pub(crate) fn read_signer_journals<T>(
        &self,
        read_journal: impl Fn(&Self) -> Result<Vec<T>, StorageError>,
    ) -> Result<Vec<T>, StorageError> {
        let mut values = Vec::new();
        self.visit_other_journals(|journal| {
            if journal.chain_id == self.chain_id {
                values.extend(read_journal(journal)?);
            }
            Ok::<_, StorageError>(())
        })?;
        Ok(values)
    }
}
