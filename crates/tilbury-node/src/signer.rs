//! The signer file of a data directory.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tilbury_consensus::{Fence, SignerState};
use tilbury_storage::{SignerContent, SignerFile};
use tilbury_types::{BlsPublicKey, BlsSecretKey, ChainId, decode, encode};

use crate::{NodeConfig, NodeError, read_genesis_file};

const EXPORT_FORMAT_VERSION: u16 = 1;

/// The JSON document in which watermarks move between machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerExport {
    format_version: u16,
    chain_id: ChainId,
    vote_key: BlsPublicKey,
    state: SignerState,
}

impl SignerExport {
    fn new(config: &NodeConfig, state: SignerState) -> Result<Self, NodeError> {
        let chain_id = read_genesis_file(&config.genesis_file)?.compute_chain_id();
        let vote_key = read_vote_key(config)?.get_public_key();
        Ok(Self { format_version: EXPORT_FORMAT_VERSION, chain_id, vote_key, state })
    }
}

/// Returns the path of the signer file. Backups must exclude its directory.
pub fn get_signer_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join("signer").join("state")
}

/// Creates the signer file of a vote key that has never signed.
///
/// # Errors
/// Returns [`NodeError::Storage`] if the file exists or cannot be written.
pub fn init_signer(config: &NodeConfig) -> Result<(), NodeError> {
    read_vote_key(config)?;
    SignerFile::create_new(&get_signer_path(config), &encode(&SignerState::default()))?;
    Ok(())
}

/// Creates the file `path` with the watermarks of a stopped node, and fences that node.
///
/// # Errors
/// Returns [`NodeError`] if the node is running, its signer file is unusable, or `path` exists.
pub fn export_signer(config: &NodeConfig, path: &Path) -> Result<SignerExport, NodeError> {
    let (mut file, state) = open_signer(config)?;
    let state = state.ok_or_else(|| NodeError::SignerRecovery("the signer file is missing or corrupt".into()))?;
    let export = SignerExport::new(config, state)?;
    let mut export_file = File::create_new(path).map_err(|error| NodeError::from_file(path, error))?;
    // The fence is durable first, so that no crash leaves two usable copies of the watermarks.
    file.write(&encode(&SignerState { fence: Some(Fence::AwaitingNonce), ..state }))?;
    let mut write_export = || {
        export_file.write_all(&serde_json::to_vec_pretty(&export)?)?;
        export_file.sync_all()
    };
    write_export().map_err(|error| NodeError::from_file(path, error))?;
    Ok(export)
}

/// Merges `export` into the signer file of a stopped node, and returns the result. A corrupt file becomes a fenced one.
///
/// # Errors
/// Returns [`NodeError`] if the node is running, or `export` is for another format version, chain or key.
pub fn import_signer(config: &NodeConfig, export: &SignerExport) -> Result<SignerState, NodeError> {
    let expected = SignerExport::new(config, export.state)?;
    if *export != expected {
        let SignerExport { chain_id, vote_key, .. } = expected;
        return Err(NodeError::SignerRecovery(format!(
            "the export must have format_version {EXPORT_FORMAT_VERSION}, chain_id {chain_id} and vote_key {vote_key}"
        )));
    }
    let (mut file, state) = open_signer(config)?;
    // The watermarks of a corrupt file are unknown, and can be above those of `export`.
    let fence = (file.read()? != SignerContent::Missing).then_some(Fence::AwaitingNonce);
    let mut state = state.unwrap_or(SignerState { fence, ..SignerState::default() });
    state.import(&export.state);
    file.write(&encode(&state))?;
    Ok(state)
}

pub(crate) fn read_vote_key(config: &NodeConfig) -> Result<BlsSecretKey, NodeError> {
    let missing_key = || NodeError::SignerRecovery("the configuration has no vote_key_file".into());
    Ok(tilbury_keys::read_vote_key(config.vote_key_file.as_ref().ok_or_else(missing_key)?)?)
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
