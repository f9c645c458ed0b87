//! Detects that the signer directory is a copy, such as a restored backup.
//!
//! The file `origin` stores the identity of the directory's lock file, which no process replaces. A block-level snapshot of
//! the volume keeps that identity, so it is not detected. Releases up to 0.4.0 wrote no such file. Their directory is a
//! copy if the lock file was created after the last final block.
//!
//! A copy remains one until the node has continued the chain from it, or its operator has confirmed the chain's last block.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_consensus::{SigningStatus, Status};
use tilbury_storage::{FileFormat, StorageError, read_atomic_file, write_atomic_file};
use tilbury_types::{Height, decode, encode};

use super::{get_signer_directory, get_signer_path};
use crate::{NodeConfig, NodeError};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYORIG", version: 1 };

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Origin {
    file_id: String,
    is_copy: bool,
}

/// The file `origin` of a signer directory.
pub(crate) struct OriginFile {
    path: PathBuf,
    lock_path: PathBuf,
    lock_file_id: String,
}

impl OriginFile {
    /// Returns `None` if the node has no signer directory.
    pub(crate) fn open(config: &NodeConfig) -> Result<Option<Self>, NodeError> {
        let (path, lock_path) =
            (get_signer_directory(config).join("origin"), get_signer_path(config).with_added_extension("lock"));
        match tilbury_files::read_file_id(&lock_path) {
            Ok(lock_file_id) => Ok(Some(Self { path, lock_path, lock_file_id })),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(NodeError::from_file(&lock_path, error)),
        }
    }

    /// As [`Self::open`], but creates the lock file of a signer file that was copied without it.
    pub(crate) fn open_or_create_lock(config: &NodeConfig) -> Result<Option<Self>, NodeError> {
        let signer_path = get_signer_path(config);
        if signer_path.exists() {
            let path = signer_path.with_added_extension("lock");
            tilbury_files::FileLock::try_acquire(&path).map_err(|error| NodeError::from_file(&path, error))?;
        }
        Self::open(config)
    }

    /// A damaged file matches no identity.
    fn read_origin(&self) -> Result<Option<Origin>, StorageError> {
        match read_atomic_file(&self.path, FORMAT) {
            Err(StorageError::Corrupt { .. }) => Ok(Some(Origin::default())),
            result => Ok(result?.map(|bytes| decode(&bytes).unwrap_or_default())),
        }
    }

    /// Returns whether the directory is a copy, or `None` if it has no `origin`.
    pub(super) fn read_is_copy(&self) -> Result<Option<bool>, StorageError> {
        Ok(self.read_origin()?.map(|origin| origin.is_copy || origin.file_id != self.lock_file_id))
    }

    fn write_origin(&self, is_copy: bool) -> Result<(), StorageError> {
        write_atomic_file(&self.path, FORMAT, &encode(&Origin { file_id: self.lock_file_id.clone(), is_copy }))
    }

    /// Records a directory whose key has signed nothing there as an original, unless it has an `origin`.
    pub(super) fn initialize_origin(&self) -> Result<(), StorageError> {
        if self.read_origin()?.is_none() { self.mark_as_original() } else { Ok(()) }
    }

    pub(crate) fn mark_as_original(&self) -> Result<(), StorageError> {
        self.write_origin(false)
    }

    pub(super) fn mark_as_copy(&self) -> Result<(), StorageError> {
        self.write_origin(true)
    }

    /// Returns whether the directory is a copy, and stores that. `block_time_ms` is the time of the last final block.
    pub(crate) fn detect_copy(&self, block_time_ms: u64) -> Result<bool, NodeError> {
        let is_copy = match self.read_origin()? {
            Some(origin) if origin.file_id == self.lock_file_id => return Ok(origin.is_copy),
            Some(_) => true,
            None => tilbury_files::read_creation_time(&self.lock_path)
                .map_err(|error| NodeError::from_file(&self.lock_path, error))?
                .is_some_and(|time| time.as_millis() > block_time_ms.into()),
        };
        if is_copy {
            tracing::warn!("the signer directory is a copy, so it can lack signatures of the original");
        }
        self.write_origin(is_copy)?;
        Ok(is_copy)
    }
}

/// Returns whether the signer directory of a stopped node is a copy, or has stored blocks and no `origin`.
///
/// # Errors
/// Returns [`NodeError`] if the files of that directory cannot be read.
pub fn is_signer_origin_unproven(config: &NodeConfig) -> Result<bool, NodeError> {
    let Some(file) = OriginFile::open_or_create_lock(config)? else { return Ok(false) };
    Ok(file.read_is_copy()?.unwrap_or_else(|| config.data_directory.join("blocks").exists()))
}

/// The `origin` of a copy, while its node runs.
pub(crate) struct CopiedOrigin {
    file: OriginFile,
    /// The finalized height at which this process began to sign.
    start_height: Option<Height>,
}

impl CopiedOrigin {
    pub(crate) fn new(file: OriginFile) -> Self {
        Self { file, start_height: None }
    }

    /// Marks the copy as an original if a block has become final since the process began to sign. Returns whether one has.
    pub(crate) fn observe_status(&mut self, status: &Status) -> bool {
        let has_continued = status.signing == SigningStatus::Active
            && *self.start_height.get_or_insert(status.finalized.height) < status.finalized.height;
        if has_continued && let Err(error) = self.file.mark_as_original() {
            tracing::warn!(%error, "the signer directory counts as a copy at the next start too");
        }
        has_continued
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tilbury_consensus::SignerState;
    use tilbury_keys::SecretKey;
    use tilbury_types::fixtures::{build_genesis, derive_vote_key};
    use tilbury_types::{ChainParameters, Stake};

    use super::*;
    use crate::signer::{export_signer, import_signer, open_signer, write_state};

    /// The time of the last final block, which precedes the creation of every file.
    const GENESIS_TIME_MS: u64 = 0;

    /// Returns the configurations of one validator with the data directories `names`.
    fn create_configs<const N: usize>(directory: &Path, names: [&str; N]) -> [NodeConfig; N] {
        let (genesis, _) = build_genesis(ChainParameters::new(GENESIS_TIME_MS, 1), &[Stake(1_000_000)], 0);
        std::fs::write(directory.join("genesis.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
        SecretKey::Vote(derive_vote_key(0)).write_file(&directory.join("vote.key")).unwrap();
        let files = "genesis_file = 'genesis.json'\nnetwork_key_file = 'network.key'\nvote_key_file = 'vote.key'";
        names.map(|name| {
            let path = directory.join(format!("{name}.toml"));
            std::fs::write(&path, format!("{files}\ndata_directory = '{name}'")).unwrap();
            NodeConfig::read_file(&path).unwrap()
        })
    }

    /// Creates a signer file whose state is not that of a new key.
    fn create_used_signer(config: &NodeConfig) {
        let state = SignerState { recovered_height: Height(1), ..SignerState::default() };
        write_state(&mut open_signer(config).unwrap().0, state).unwrap();
    }

    /// Leaves the signer directory as 0.4.0 writes it.
    fn remove_origin(config: &NodeConfig) {
        std::fs::remove_file(get_signer_directory(config).join("origin")).unwrap();
    }

    fn starts_as_copy(config: &NodeConfig) -> bool {
        OriginFile::open(config).unwrap().unwrap().detect_copy(GENESIS_TIME_MS).unwrap()
    }

    fn move_signer(source: &NodeConfig, destination: &NodeConfig) {
        let path = destination.data_directory.with_extension("json");
        export_signer(source, &path).unwrap();
        import_signer(destination, &path).unwrap();
    }

    #[test]
    fn backup_of_release_0_4_is_exported_as_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let [started, unstarted, first_import, second_import] =
            create_configs(directory.path(), ["started", "unstarted", "first-import", "second-import"]);
        for backup in [&started, &unstarted] {
            create_used_signer(backup);
            remove_origin(backup);
            std::fs::create_dir(backup.data_directory.join("blocks")).unwrap();
        }
        assert!(starts_as_copy(&started));
        move_signer(&started, &first_import);
        assert!(starts_as_copy(&first_import));
        move_signer(&unstarted, &second_import);
        assert!(starts_as_copy(&second_import));
    }

    #[test]
    #[should_panic(expected = "known issue: the import of an original is a copy")]
    fn known_issue_unstarted_import_of_release_0_4_counts_as_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let [original, current_import, released_import] =
            create_configs(directory.path(), ["original", "current-import", "released-import"]);
        create_used_signer(&original);
        move_signer(&original, &current_import);
        assert!(!starts_as_copy(&current_import));
        move_signer(&current_import, &released_import);
        remove_origin(&released_import);
        assert!(!starts_as_copy(&released_import), "known issue: the import of an original is a copy");
    }
}
