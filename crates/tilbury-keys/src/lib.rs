//! Key files and other secrets. [`read_secret_file`] reads all of them.
//!
//! A key file is an EIP-2335 keystore, or without encryption
//! the JSON object `{"format_version": 1, "kind": ..., "secret": ...}`. `secret` is 64 hexadecimal
//! digits: an Ed25519 seed for account and network keys, and a big-endian scalar for vote keys. No error message
//! contains any part of a file.

mod keystore;
mod passphrase;
mod secret;
#[cfg(feature = "pkcs11")]
pub mod token;

use std::io;
use std::path::{Path, PathBuf};

pub use passphrase::{add_passphrase_file, has_passphrase, read_new_passphrase};
pub use secret::{SecretFileCause, SecretFileError, read_secret_file, resolve_secret_argument};
use serde::{Deserialize, Serialize};
use tilbury_types::{BlsSecretKey, Ed25519SecretKey};

const FORMAT_VERSION: u16 = 1;

/// What a key signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyKind {
    /// Transactions of an account, including a validator's owner account.
    Account,
    /// Votes, proposals and checkpoints.
    Vote,
    /// Peer handshakes.
    Network,
}

/// A key file cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("key file {}: {cause}", path.display())]
pub struct KeyFileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub cause: KeyFileCause,
}

/// The cause of a [`KeyFileError`].
#[derive(Debug, thiserror::Error)]
pub enum KeyFileCause {
    /// The file cannot be written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The file cannot be read, or other users have access.
    #[error(transparent)]
    Unreadable(#[from] SecretFileCause),
    /// The content is not a key of a supported format version.
    #[error("content is not a valid key of format_version {FORMAT_VERSION}, or an EIP-2335 keystore")]
    Malformed,
    /// The keystore has another version, or parameters of its key derivation that are invalid or too costly.
    #[error("the keystore's version is not 4, or its kdf.params are invalid or need over 1 GiB or 8,388,608 rounds")]
    UnsupportedKeystore,
    /// The key is encrypted, and the process has neither a passphrase file nor a terminal.
    #[error("the key is encrypted; pass --passphrase-file, or set passphrase_file in a node's configuration")]
    MissingPassphrase,
    /// No passphrase matches the checksum.
    #[error("the passphrase is wrong, or the file is damaged")]
    WrongPassphrase,
    /// A passphrase file cannot be read.
    #[error("cannot read its passphrase: {0}")]
    UnreadablePassphrase(#[from] SecretFileError),
    /// The file of a new passphrase is empty.
    #[error("the new passphrase is empty")]
    EmptyPassphrase,
    /// A new passphrase was not repeated exactly.
    #[error("the two passphrases differ")]
    PassphraseMismatch,
    /// The file holds another kind of key.
    #[error("kind is {actual:?}, expected {expected:?}")]
    Kind {
        /// The kind in the file.
        actual: KeyKind,
        /// The kind that the caller needs.
        expected: KeyKind,
    },
}

/// A secret key with its kind.
#[derive(Clone, Debug)]
pub enum SecretKey {
    /// An account key.
    Account(Ed25519SecretKey),
    /// A vote key.
    Vote(BlsSecretKey),
    /// A network key.
    Network(Ed25519SecretKey),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyDocument {
    format_version: u16,
    kind: KeyKind,
    #[serde(with = "hex")]
    secret: [u8; 32],
}

impl SecretKey {
    /// Generates a random key of `kind`.
    pub fn generate(kind: KeyKind) -> Self {
        secret::disable_memory_dumps();
        match kind {
            KeyKind::Account => Self::Account(Ed25519SecretKey::from_seed(rand::random())),
            KeyKind::Vote => Self::Vote(BlsSecretKey::from_seed(rand::random())),
            KeyKind::Network => Self::Network(Ed25519SecretKey::from_seed(rand::random())),
        }
    }

    /// Returns the key's kind.
    pub fn get_kind(&self) -> KeyKind {
        match self {
            Self::Account(_) => KeyKind::Account,
            Self::Vote(_) => KeyKind::Vote,
            Self::Network(_) => KeyKind::Network,
        }
    }

    fn from_secret(kind: KeyKind, secret: [u8; 32]) -> Result<Self, KeyFileCause> {
        Ok(match kind {
            KeyKind::Account => Self::Account(Ed25519SecretKey::from_seed(secret)),
            KeyKind::Vote => Self::Vote(BlsSecretKey::from_bytes(&secret).map_err(|_| KeyFileCause::Malformed)?),
            KeyKind::Network => Self::Network(Ed25519SecretKey::from_seed(secret)),
        })
    }

    fn to_secret(&self) -> [u8; 32] {
        match self {
            Self::Account(key) | Self::Network(key) => key.to_seed(),
            Self::Vote(key) => key.to_bytes(),
        }
    }

    fn encode_public_key(&self) -> Vec<u8> {
        match self {
            Self::Account(key) | Self::Network(key) => key.get_address().0.into(),
            Self::Vote(key) => key.get_public_key().0.into(),
        }
    }

    /// Creates the unencrypted file `path` with mode 0600, atomically and durably.
    ///
    /// # Errors
    /// Returns [`KeyFileError`] if `path` exists or cannot be written.
    pub fn write_file(&self, path: &Path) -> Result<(), KeyFileError> {
        write_document(
            path,
            &KeyDocument { format_version: FORMAT_VERSION, kind: self.get_kind(), secret: self.to_secret() },
        )
    }

    /// As [`Self::write_file`], but encrypts the key with `passphrase`.
    ///
    /// # Errors
    /// As [`Self::write_file`].
    pub fn write_encrypted_file(&self, path: &Path, passphrase: &str) -> Result<(), KeyFileError> {
        write_document(path, &keystore::Keystore::encrypt_key(self, passphrase))
    }

    /// Reads the key in `path`. An encrypted one needs [`add_passphrase_file`], or a terminal.
    ///
    /// # Errors
    /// Returns [`KeyFileError`] if the file is unreadable, malformed or accessible to other users.
    pub fn read_file(path: &Path) -> Result<Self, KeyFileError> {
        Self::read_document(path).map_err(|cause| KeyFileError { path: path.into(), cause })
    }

    fn read_document(path: &Path) -> Result<Self, KeyFileCause> {
        let text = secret::read_text(path)?;
        match serde_json::from_str(&text) {
            Ok(KeyDocument { format_version: FORMAT_VERSION, kind, secret }) => Self::from_secret(kind, secret),
            _ => passphrase::unlock_keystore(path, text),
        }
    }

    fn to_kind_error(&self, path: &Path, expected: KeyKind) -> KeyFileError {
        KeyFileError { path: path.into(), cause: KeyFileCause::Kind { actual: self.get_kind(), expected } }
    }
}

fn write_document(path: &Path, document: &impl Serialize) -> Result<(), KeyFileError> {
    let text = serde_json::to_string(document).expect("a key document has only string keys") + "\n";
    tilbury_files::create_file(path, text.as_bytes(), tilbury_files::PRIVATE_MODE)
        .map_err(|error| KeyFileError { path: path.into(), cause: error.into() })
}

/// Reads the account key in `path`.
///
/// # Errors
/// As [`SecretKey::read_file`], and if the file holds another kind of key.
pub fn read_account_key(path: &Path) -> Result<Ed25519SecretKey, KeyFileError> {
    match SecretKey::read_file(path)? {
        SecretKey::Account(key) => Ok(key),
        other => Err(other.to_kind_error(path, KeyKind::Account)),
    }
}

/// Reads the vote key in `path`.
///
/// # Errors
/// As [`SecretKey::read_file`], and if the file holds another kind of key.
pub fn read_vote_key(path: &Path) -> Result<BlsSecretKey, KeyFileError> {
    match SecretKey::read_file(path)? {
        SecretKey::Vote(key) => Ok(key),
        other => Err(other.to_kind_error(path, KeyKind::Vote)),
    }
}

/// Reads the network key in `path`.
///
/// # Errors
/// As [`SecretKey::read_file`], and if the file holds another kind of key.
pub fn read_network_key(path: &Path) -> Result<Ed25519SecretKey, KeyFileError> {
    match SecretKey::read_file(path)? {
        SecretKey::Network(key) => Ok(key),
        other => Err(other.to_kind_error(path, KeyKind::Network)),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn written_key_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("vote.key");
        let key = BlsSecretKey::from_seed([7; 32]);
        SecretKey::Vote(key.clone()).write_file(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let error = SecretKey::generate(KeyKind::Vote).write_file(&path).unwrap_err();
        assert!(matches!(error.cause, KeyFileCause::Io(error) if error.kind() == io::ErrorKind::AlreadyExists));
        assert_eq!(read_vote_key(&path).unwrap().get_public_key(), key.get_public_key());
    }

    #[test]
    fn rejects_wrong_kind_and_shared_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("network.key");
        SecretKey::generate(KeyKind::Network).write_file(&path).unwrap();
        let cause = read_account_key(&path).unwrap_err().cause;
        assert!(matches!(cause, KeyFileCause::Kind { actual: KeyKind::Network, expected: KeyKind::Account }));
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o644)).unwrap();
        assert!(matches!(
            read_network_key(&path).unwrap_err().cause,
            KeyFileCause::Unreadable(SecretFileCause::Permissions(0o644))
        ));
    }
}
