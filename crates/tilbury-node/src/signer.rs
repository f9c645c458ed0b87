//! The signer file of a data directory.

use std::path::PathBuf;

use tilbury_consensus::SignerState;
use tilbury_storage::{SignerContent, SignerFile};
use tilbury_types::{decode, encode};

use crate::{NodeConfig, NodeError};

/// Returns the path of the signer file. Backups must exclude its directory.
pub fn get_signer_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join("signer").join("state")
}

/// Creates the signer file of a vote key that has never signed.
///
/// # Errors
/// Returns [`NodeError::Storage`] if the file exists or cannot be written.
pub fn init_signer(config: &NodeConfig) -> Result<(), NodeError> {
    SignerFile::create_new(&get_signer_path(config), &encode(&SignerState::default()))?;
    Ok(())
}

/// Locks and reads the signer file. The state is `None` if the file is missing or corrupt.
pub(crate) fn open_signer(config: &NodeConfig) -> Result<(SignerFile, Option<SignerState>), NodeError> {
    let path = get_signer_path(config);
    let file = SignerFile::open(&path)?;
    let state = match file.read()? {
        SignerContent::Valid(bytes) => decode(&bytes).map_err(|error| error.to_string()),
        SignerContent::Corrupt(reason) => Err(reason),
        SignerContent::Missing => Err("the file does not exist".to_string()),
    };
    if let Err(reason) = &state {
        tracing::warn!(path = %path.display(), reason, "the signer file is unusable, so the validator is fenced");
    }
    Ok((file, state.ok()))
}
