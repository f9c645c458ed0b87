//! Finds a sender's journal, and those that it has on other chains.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use tilbury_client::StorageError;
use tilbury_client::database::Database;
use tilbury_types::{Address, ChainId};

use super::{Journal, read_owner};
use crate::migrations::FORMAT;

/// The candidates for a journal's path, in order of preference.
#[derive(Clone, Debug, Default)]
pub struct JournalLocation {
    /// The path that the user chose.
    pub explicit_path: Option<PathBuf>,
    /// The path beside the account's key file. It is skipped if it cannot be created.
    pub key_journal_path: Option<PathBuf>,
    /// The directory in which the journal is named after its chain and sender.
    pub state_directory: Option<PathBuf>,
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
    /// Opens the journal of `sender` on the chain `chain_id`. It attaches those of other chains beside it, and the one
    /// in the state directory. With `is_dry_run`, it neither creates nor migrates a file.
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
        let default_path = default_path.and_then(|path| path.canonicalize().ok());
        other_paths.extend(default_path.filter(|path| journal.path.as_ref() != Some(path)));
        for path in other_paths {
            match journal.attach_journal(&path) {
                // Another process is just creating it.
                Err(StorageError::Corrupt("it has no tables")) => {}
                result => result.map_err(add_path(&path))?,
            }
        }
        Ok(journal)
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
