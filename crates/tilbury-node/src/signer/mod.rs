//! The signer file of a data directory.

pub(crate) mod copies;
pub(crate) mod key_check;
pub(crate) mod origin;
mod paths;
pub(crate) mod recovery;

use std::path::Path;

use serde::{Deserialize, Serialize};
use tilbury_consensus::{Fence, LeaseExtension, SignerState};
use tilbury_storage::{BlockLog, SignerContent, SignerFile, SignerIdentity, StorageError};
use tilbury_types::{BlsPublicKey, BlsSecretKey, ChainId, ChainParameters, decode, encode};

use self::origin::{OriginFile, is_signer_origin_unproven};
pub(crate) use self::paths::get_signer_directory;
pub use self::paths::get_signer_path;
use crate::clock::get_max_height;
use crate::migrations::signer::{decode_exported_state, migrate_state};
use crate::state_record::UnfinalizedChain;
use crate::{NodeConfig, NodeError, read_genesis_file};

/// An export of format 1 holds a [`tilbury_consensus::Version1SignerState`]. Formats 1 and 2 have no `state_record`.
const EXPORT_FORMAT_VERSION: u16 = 3;

/// The JSON document in which watermarks move between machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerExport<State = SignerState> {
    format_version: u16,
    chain_id: ChainId,
    vote_key: BlsPublicKey,
    state: State,
    /// An encoded [`UnfinalizedChain`].
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    state_record: Vec<u8>,
    /// Whether the exported directory may be a copy, which the importing one then is too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_copy: bool,
}

impl SignerExport {
    fn new(config: &NodeConfig, state: SignerState) -> Result<Self, NodeError> {
        let SignerIdentity { chain_id, vote_key } = read_identity(config)?;
        // A directory of 0.4.0 has no `origin` until it has started, so it can be a restored backup.
        let is_copy = is_signer_origin_unproven(config)?;
        Ok(Self { format_version: EXPORT_FORMAT_VERSION, chain_id, vote_key, state, state_record: Vec::new(), is_copy })
    }

    /// Returns whether an import of this export is fenced until a nonce is final.
    pub fn is_fenced(&self) -> bool {
        self.state.fence >= Some(Fence::AwaitingNonce)
    }
}

/// Creates the signer file of a vote key that has never signed.
///
/// # Errors
/// Returns [`NodeError::Storage`] if the file exists or cannot be written.
pub fn init_signer(config: &NodeConfig) -> Result<(), NodeError> {
    SignerFile::create_new(&get_signer_path(config), read_identity(config)?, &encode(&SignerState::default()))?;
    Ok(())
}

/// Creates the file `path` with the watermarks, the state record and the unfinalized blocks of a stopped node, and
/// fences that node until an import or a recovery. The result has only the watermarks.
///
/// # Errors
/// Returns [`NodeError`] if the node is running, its signer file is unusable, or `path` exists.
pub fn export_signer(config: &NodeConfig, path: &Path) -> Result<SignerExport, NodeError> {
    let (mut file, state) = open_signer(config)?;
    let state = state.ok_or_else(|| NodeError::SignerRecovery("the signer file is missing or corrupt".into()))?;
    let export = SignerExport::new(config, replace_export_fence(state))?;
    let state_record = read_unfinalized_chain(config, export.chain_id)?.encode(&export.chain_id);
    let text = serde_json::to_vec_pretty(&SignerExport { state_record, ..export.clone() });
    let text = text.map_err(|error| NodeError::from_file(path, error))?;
    // The fence is durable first, so that no crash leaves two usable copies of the watermarks. A failed export ends it.
    write_state(&mut file, SignerState { fence: Some(Fence::Exported), ..state })?;
    if let Err(error) = tilbury_files::create_file(path, &text, tilbury_files::DEFAULT_MODE) {
        if error.kind() == std::io::ErrorKind::AlreadyExists || !path.exists() {
            write_state(&mut file, state)?;
        }
        return Err(NodeError::from_file(path, error));
    }
    Ok(export)
}

/// Replaces the fence of an export by one that ends with a nonce. Another machine can have signed since the export.
fn replace_export_fence(state: SignerState) -> SignerState {
    SignerState { fence: state.fence.min(Some(Fence::AwaitingNonce)), ..state }
}

/// Returns whether no watermark of `state` is above that of `other`.
fn is_covered(state: SignerState, other: SignerState) -> bool {
    other.merge(SignerState { fence: None, lease_extension: LeaseExtension::NONE, ..state }) == other
}

/// Writes `state` to `file`. Release 0.3.0 rejects a `lease_extension` above 1, so the trailer holds the whole value.
pub(crate) fn write_state(file: &mut SignerFile, state: SignerState) -> Result<(), StorageError> {
    file.set_trailer(state.lease_extension.0);
    file.write(&encode(&SignerState { lease_extension: state.lease_extension.min(LeaseExtension(1)), ..state }))
}

/// Decodes the result of [`write_state`].
fn decode_state(bytes: &[u8], trailer: u8) -> Result<SignerState, String> {
    let state: SignerState = decode(bytes).map_err(|error| error.to_string())?;
    let lease_extension = LeaseExtension(trailer).clamp(state.lease_extension, LeaseExtension::MAX);
    Ok(SignerState { lease_extension, ..state })
}

/// An unreadable block log must not prevent the move away from a failing disk.
fn read_unfinalized_chain(config: &NodeConfig, chain_id: ChainId) -> Result<UnfinalizedChain, NodeError> {
    let (mut chain, _) = UnfinalizedChain::read_signer_directory(config, chain_id)?;
    let directory = config.data_directory.join("blocks");
    match directory.is_dir().then(|| BlockLog::open(&directory, chain_id, config.storage.segment_bytes)) {
        Some(Ok((_, recovered))) => chain.add_log(recovered)?,
        Some(Err(error @ StorageError::Locked(_))) => return Err(error.into()),
        Some(Err(error)) => tracing::warn!(%error, "the export has no blocks, so another node must hold them"),
        None => {}
    }
    Ok(chain)
}

/// Returns the content of the export file `path`, which may have an earlier format, and its `is_copy`.
fn read_export(config: &NodeConfig, path: &Path) -> Result<(SignerState, Option<UnfinalizedChain>, bool), NodeError> {
    let SignerIdentity { chain_id, vote_key } = read_identity(config)?;
    let read_state = || -> Result<_, Box<dyn std::error::Error>> {
        let export: SignerExport<serde_json::Value> = serde_json::from_slice(&std::fs::read(path)?)?;
        if (export.chain_id, export.vote_key) != (chain_id, vote_key) {
            return Err(format!("the export must have chain_id {chain_id} and vote_key {vote_key}").into());
        }
        let state = match export.format_version {
            version @ 1..=EXPORT_FORMAT_VERSION => decode_exported_state(config, version, export.state)?,
            version => return Err(format!("format_version {version} is above {EXPORT_FORMAT_VERSION}").into()),
        };
        let state_record = Some(export.state_record).filter(|bytes| !bytes.is_empty());
        Ok((state, state_record.map(|bytes| UnfinalizedChain::decode(&chain_id, &bytes)).transpose()?, export.is_copy))
    };
    read_state().map_err(|error| NodeError::from_file(path, error))
}

/// Merges the export file `path` into the signer file of a stopped node, and returns the result. A corrupt signer file
/// gets a fence that ends by itself, and so does an exported one that is newer than the export.
///
/// # Errors
/// Returns [`NodeError`] if the node is running, or the export is for another format version, chain or key.
pub fn import_signer(config: &NodeConfig, path: &Path) -> Result<SignerState, NodeError> {
    let (imported_state, imported_chain, is_copy) = read_export(config, path)?;
    let (mut file, state) = open_signer(config)?;
    if let Some(chain) = imported_chain {
        chain.write_import(config, read_identity(config)?.chain_id)?;
    }
    let is_superseded = is_covered(state.unwrap_or_default(), imported_state);
    let ends_export = is_superseded && state.is_some_and(|state| state.fence == Some(Fence::Exported));
    // An import that ends an export undoes a move, so another machine can have signed since the imported export.
    if ends_export || (is_copy && is_superseded) {
        OriginFile::open(config)?.iter().try_for_each(OriginFile::mark_as_copy)?;
    }
    let state = match state {
        Some(state) if ends_export => SignerState { fence: None, ..state },
        Some(state) => replace_export_fence(state),
        // The watermarks of a corrupt file are unknown, and can be above those of the export.
        None if get_signer_path(config).exists() => SignerState::new_fenced(),
        None => SignerState::default(),
    };
    let state = state.merge(imported_state);
    write_state(&mut file, state)?;
    Ok(state)
}

pub(crate) fn read_vote_key(config: &NodeConfig) -> Result<BlsSecretKey, NodeError> {
    let missing_key = || NodeError::SignerRecovery("the configuration has no vote_key_file".into());
    Ok(tilbury_keys::read_vote_key(config.vote_key_file.as_ref().ok_or_else(missing_key)?)?)
}

/// Reads every file in the directory `retired-vote-keys` beside the vote key, if there is one.
pub(crate) fn read_retired_vote_keys(config: &NodeConfig) -> Result<Vec<BlsSecretKey>, NodeError> {
    let directory = config.vote_key_file.as_ref().map(|path| path.with_file_name("retired-vote-keys"));
    let Some(directory) = directory.filter(|directory| directory.exists()) else { return Ok(Vec::new()) };
    let to_error = |error| NodeError::from_file(&directory, error);
    let read_key = |entry: std::io::Result<std::fs::DirEntry>| {
        let key = tilbury_keys::read_vote_key(&entry.map_err(to_error)?.path())?;
        tracing::info!(vote_key = %key.get_public_key(), "signing checkpoints with a retired vote key");
        Ok(key)
    };
    // A Kubernetes volume has the hidden directories `..data` and `..TIMESTAMP` beside the links to its files.
    let is_visible = |entry: &std::io::Result<std::fs::DirEntry>| {
        !entry.as_ref().is_ok_and(|entry| entry.file_name().as_encoded_bytes().starts_with(b".."))
    };
    std::fs::read_dir(&directory).map_err(to_error)?.filter(is_visible).map(read_key).collect()
}

fn read_identity(config: &NodeConfig) -> Result<SignerIdentity, NodeError> {
    let chain_id = read_genesis_file(&config.genesis_file)?.compute_chain_id();
    Ok(SignerIdentity { chain_id, vote_key: read_vote_key(config)?.get_public_key() })
}

pub(crate) fn lock_signer(config: &NodeConfig) -> Result<SignerFile, NodeError> {
    Ok(SignerFile::open(&get_signer_path(config), read_identity(config)?)?)
}

/// Fails if [`load_signer`] would refuse `file`, which it does not change.
pub(crate) fn check_signer(
    config: &NodeConfig,
    parameters: &ChainParameters,
    file: &SignerFile,
) -> Result<(), NodeError> {
    file.read_content(&|bytes| migrate_state(config, bytes, get_max_height(parameters)))?;
    Ok(())
}

/// Returns whether `file` is readable and has the fence of an export.
pub(crate) fn is_exported(config: &NodeConfig, parameters: &ChainParameters, file: &SignerFile) -> bool {
    let content = file.read_content(&|bytes| migrate_state(config, bytes, get_max_height(parameters)));
    matches!(content, Ok(SignerContent::Valid(bytes))
        if decode_state(&bytes, 0).is_ok_and(|state| state.fence == Some(Fence::Exported)))
}

/// Locks and reads the signer file.
pub(crate) fn open_signer(config: &NodeConfig) -> Result<(SignerFile, Option<SignerState>), NodeError> {
    load_signer(config, lock_signer(config)?)
}

/// Reads `file`, and converts one of an earlier release. The state is `None` if the file is missing or corrupt.
pub(crate) fn load_signer(
    config: &NodeConfig,
    mut file: SignerFile,
) -> Result<(SignerFile, Option<SignerState>), NodeError> {
    let (path, parameters) = (get_signer_path(config), read_genesis_file(&config.genesis_file)?.parameters);
    let initialize_origin = || -> Result<(), NodeError> {
        Ok(OriginFile::open(config)?.iter().try_for_each(OriginFile::initialize_origin)?)
    };
    let state = match file.load(&|bytes| migrate_state(config, bytes, get_max_height(&parameters)))? {
        SignerContent::Valid(bytes) => decode_state(&bytes, file.get_trailer()),
        SignerContent::Corrupt(reason) => Err(reason),
        // That is normal before an import. A node that starts reports its fence.
        SignerContent::Missing => return initialize_origin().map(|()| (file, None)),
    };
    if state == Ok(SignerState::default()) {
        initialize_origin()?;
    }
    if let Err(reason) = &state {
        tracing::warn!(path = %path.display(), reason, "the signer file is unusable, so the validator is fenced");
    }
    Ok((file, state.ok()))
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::derive_vote_key;

    use super::*;

    #[test]
    fn lease_extension_survives_restarts_and_has_the_encoding_of_open_grants_for_0_3_0() {
        let directory = tempfile::tempdir().unwrap();
        let identity = SignerIdentity { chain_id: ChainId::ZERO, vote_key: derive_vote_key(0).get_public_key() };
        let open_file = || SignerFile::open(&directory.path().join("state"), identity).unwrap();
        let state = SignerState { lease_extension: LeaseExtension(5), ..SignerState::default() };
        write_state(&mut open_file(), state).unwrap();
        for _ in 0..2 {
            let (mut file, expected_bytes) = (open_file(), encode(&(SignerState::default(), true)));
            assert_eq!(file.load(&|_| unreachable!()).unwrap(), SignerContent::Valid(expected_bytes.clone()));
            assert_eq!(decode_state(&expected_bytes, file.get_trailer()), Ok(state));
        }
    }
}
