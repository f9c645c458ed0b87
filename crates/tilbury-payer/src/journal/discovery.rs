//! Finds a sender's journal, and those that it has on other chains and with other signers.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};
use tilbury_client::StorageError;
use tilbury_client::database::Database;
use tilbury_types::{Address, ChainId};

use super::{Journal, read_owner};
use crate::migrations::FORMAT;

/// Number of the other signers' most recently changed journals with which rows are compared.
const MAX_SIGNER_JOURNAL_COUNT: usize = 64;

/// The candidates for a journal's path, in order of preference.
#[derive(Clone, Debug, Default)]
pub struct JournalLocation {
    /// The path that the user chose.
    pub explicit_path: Option<PathBuf>,
    /// The path beside the account's key file. It is skipped if it cannot be created.
    pub key_journal_path: Option<PathBuf>,
    /// The directory in which the journal is named after its chain and sender.
    pub state_directory: Option<PathBuf>,
    /// Whether the signer is the account's own key file, whose journals are not in `state_directory` by default.
    pub is_key_file: bool,
}

fn is_read_only(path: &Path) -> bool {
    let error = path.parent().filter(|_| !path.exists()).and_then(|directory| tempfile::tempfile_in(directory).err());
    error.is_some_and(|error| matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem))
}

fn add_path(path: &Path) -> impl FnOnce(StorageError) -> StorageError {
    |error| match error {
        StorageError::Io { .. } | StorageError::NotDatabase(_) | StorageError::Busy => error,
        error => StorageError::Io { path: path.into(), cause: std::io::Error::other(error) },
    }
}

impl JournalLocation {
    /// Opens the journal of `sender` on the chain `chain_id`. It attaches those of other chains beside it, and those of
    /// the other kind of signer. With `is_dry_run`, it neither creates nor migrates a file.
    ///
    /// # Errors
    /// Returns [`StorageError`] if there is no candidate, or a journal cannot be opened.
    pub fn open_journal(
        &self,
        chain_id: &ChainId,
        sender: &Address,
        is_dry_run: bool,
    ) -> Result<Journal, StorageError> {
        let default_path = self.state_directory.as_ref().map(|it| it.join(format!("{chain_id}.{sender}.journal")));
        let preferred_path =
            self.explicit_path.clone().or_else(|| self.key_journal_path.clone().filter(|path| !is_read_only(path)));
        if let (None, Some(directory), false) = (&preferred_path, &self.state_directory, is_dry_run) {
            tilbury_files::create_directory(directory).map_err(StorageError::from_io(directory))?;
        }
        let path = (preferred_path.or(default_path.clone()))
            .ok_or_else(|| StorageError::Database("there is no state directory, so --journal is required".into()))?;
        let (path, mut other_paths) = find_journals(path, chain_id, sender);
        let open_journal = if is_dry_run { Journal::open_unchanged } else { Journal::open };
        let mut journal = open_journal(&path, chain_id, sender).map_err(add_path(&path))?;
        let signer_paths = self.exchange_links(&journal, is_dry_run).into_iter().chain(default_path);
        let mut signer_paths: Vec<_> = signer_paths.filter_map(|path| path.canonicalize().ok()).collect();
        signer_paths.retain(|path| journal.path.as_ref() != Some(path) && !other_paths.contains(path));
        signer_paths.sort_by_cached_key(|path| (path.metadata().and_then(|it| it.modified()).ok(), path.clone()));
        signer_paths.dedup();
        other_paths.extend(signer_paths.into_iter().rev().take(MAX_SIGNER_JOURNAL_COUNT));
        for path in other_paths {
            match journal.attach_journal(&path) {
                // Another process is just creating it.
                Err(StorageError::Corrupt("it has no tables")) => {}
                result => result.map_err(add_path(&path))?,
            }
        }
        // Another key can have replaced the one that created a link.
        journal.other_journals.retain(|other| other.sender == *sender);
        Ok(journal)
    }

    /// Links `journal` in the state directory, and returns the links of the other kind of signer. No key connects a
    /// payment in flight with its retry under another name, so only the journal that sent it can stop that.
    fn exchange_links(&self, journal: &Journal, is_dry_run: bool) -> Vec<PathBuf> {
        let Some(state_directory) = &self.state_directory else { return Vec::new() };
        let [own_directory, other_directory] = [self.is_key_file, !self.is_key_file].map(|is_key_file| {
            state_directory
                .join(if is_key_file { "key-journals" } else { "signer-journals" })
                .join(journal.sender.to_string())
        });
        if let Some(path) = journal.path.as_ref().filter(|_| !is_dry_run) {
            let link_path = own_directory.join(hex::encode(&Sha256::digest(path.as_os_str().as_encoded_bytes())[..16]));
            // The link can exist, and a journal also works without a writable state directory.
            let _ = tilbury_files::create_directory(&own_directory)
                .and_then(|()| std::os::unix::fs::symlink(path, &link_path))
                .and_then(|()| tilbury_files::sync_parent(&link_path));
        }
        other_directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()).collect()
    }
}

/// Returns the journal of `sender` on the chain `chain_id`, and those beside it that it has on other chains. The journal
/// is `path`, with the chain ID as an extension if `path` belongs to another chain.
fn find_journals(path: PathBuf, chain_id: &ChainId, sender: &Address) -> (PathBuf, Vec<PathBuf>) {
    let get_name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let (prefix, suffix) = (format!("{}.", get_name(&path)), format!(".{sender}.journal"));
    let is_of_other_chain = |path: &PathBuf| {
        let name = get_name(path);
        let id_text = name.strip_prefix(&prefix).or(name.strip_suffix(&suffix));
        id_text.and_then(|text| text.parse::<ChainId>().ok()).is_some_and(|id| id != *chain_id)
    };
    let entries = std::path::absolute(&path).ok().and_then(|path| path.parent()?.read_dir().ok());
    let mut other_paths: Vec<_> =
        entries.into_iter().flatten().flatten().map(|it| it.path()).filter(is_of_other_chain).collect();
    let owner = Database::open_existing(&path, &FORMAT).and_then(|database| read_owner(&database));
    let is_other_chain = owner.is_ok_and(|(id, _)| id != *chain_id);
    let extended_path = path.with_added_extension(chain_id.to_string());
    other_paths.extend(is_other_chain.then(|| path.clone()));
    (if is_other_chain || extended_path.exists() { extended_path } else { path }, other_paths)
}
