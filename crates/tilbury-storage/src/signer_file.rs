//! The file that holds a validator's watermarks, with the chain and the vote key to which they belong.
//!
//! Every vote waits for a write of this file. It therefore fills one disk sector, and is overwritten in place with one
//! fsync. A disk that tears a sector leaves a wrong checksum, which fences the validator: never an older watermark.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{BlsPublicKey, ChainId, encode};

use crate::atomic_file::encode_file;
use crate::directory::lock_parent_directory;
use crate::error::{FailureLatch, IoContext, Result};
use crate::format::FORMAT_PREFIX_SIZE;
use crate::{FileFormat, FileLock, Migration, StorageError, read_migrated_file, write_atomic_file};

/// Version 1 holds only the state. Version 2 holds a [`SignerIdentity`], the state with its length, a trailer of
/// one byte, and padding. Releases up to 0.4.0 write a trailer of 0, and do not read it.
const FORMAT: FileFormat = FileFormat { magic: *b"TLBYSIGN", version: 2 };
/// The size of the payload with which the file, with its prefix and its checksum, has 512 bytes.
const PAYLOAD_SIZE: usize = 512 - FORMAT_PREFIX_SIZE - size_of::<u32>();

/// The owner of a signer file. Watermarks mean nothing on another chain or for another key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerIdentity {
    /// The chain ID.
    pub chain_id: ChainId,
    /// The public vote key.
    pub vote_key: BlsPublicKey,
}

/// The result of reading a signer file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SignerContent {
    /// The file does not exist.
    Missing,
    /// The file is damaged. The string names the file and the failed check.
    Corrupt(String),
    /// The most recently written state.
    Valid(Vec<u8>),
}

/// Exclusive access to a signer file, whether or not the file exists. The file has a directory of its own.
#[derive(Debug)]
pub struct SignerFile {
    path: PathBuf,
    identity: SignerIdentity,
    /// Whether this process has made the file and its directory entry durable.
    is_written: bool,
    trailer: u8,
    failure: FailureLatch,
    _lock: FileLock,
}

impl SignerFile {
    /// Locks the signer file of `identity` at `path`. It does not create the file.
    ///
    /// # Errors
    /// Returns [`StorageError::Locked`] if another process has opened it.
    pub fn open(path: &Path, identity: SignerIdentity) -> Result<Self> {
        let lock = lock_parent_directory(&path.with_added_extension("lock"))?;
        Ok(Self {
            path: path.into(),
            identity,
            is_written: false,
            trailer: 0,
            failure: FailureLatch::default(),
            _lock: lock,
        })
    }

    /// Creates and locks a signer file that holds `state`.
    ///
    /// # Errors
    /// Returns [`StorageError::AlreadyExists`] if the file exists, even if it is corrupt.
    pub fn create_new(path: &Path, identity: SignerIdentity, state: &[u8]) -> Result<Self> {
        let mut signer_file = Self::open(path, identity)?;
        if path.try_exists().add_context("inspect", path)? {
            return Err(StorageError::AlreadyExists(path.into()));
        }
        signer_file.write(state)?;
        Ok(signer_file)
    }

    /// Reads the file, and writes a valid one again: the process that wrote it may have failed to make it durable.
    ///
    /// A version 1 file is adopted, with the state that `migrate_state` returns for its content.
    ///
    /// # Errors
    /// Returns [`StorageError::ForeignFile`], [`StorageError::Migration`], [`StorageError::UnsupportedVersion`] or the
    /// failure of the read or the write.
    pub fn load(&mut self, migrate_state: Migration<'_>) -> Result<SignerContent> {
        let content;
        (content, self.trailer) = self.read_content_and_trailer(migrate_state)?;
        if let SignerContent::Valid(state) = &content {
            self.write(state)?;
        }
        Ok(content)
    }

    /// As [`Self::load`], without changing the file.
    ///
    /// # Errors
    /// As [`Self::load`].
    pub fn read_content(&self, migrate_state: Migration<'_>) -> Result<SignerContent> {
        Ok(self.read_content_and_trailer(migrate_state)?.0)
    }

    /// Returns the trailer that [`Self::load`] has read.
    pub fn get_trailer(&self) -> u8 {
        self.trailer
    }

    /// Sets the trailer of the next writes.
    pub fn set_trailer(&mut self, trailer: u8) {
        self.trailer = trailer;
    }

    fn read_content_and_trailer(&self, migrate_state: Migration<'_>) -> Result<(SignerContent, u8)> {
        let add_identity = |state: &[u8]| Ok(self.encode_payload(&migrate_state(state)?));
        let payload = match read_migrated_file(&self.path, FORMAT, &[&add_identity]) {
            Ok(Some(payload)) => payload,
            Ok(None) => return Ok((SignerContent::Missing, 0)),
            Err(error @ StorageError::Corrupt { .. }) => return Ok((SignerContent::Corrupt(error.to_string()), 0)),
            Err(error) => return Err(error),
        };
        let (SignerIdentity { chain_id, vote_key }, state, trailer) =
            match <(_, Vec<u8>, u8)>::deserialize(&mut &payload[..]) {
                Ok(content) => content,
                Err(cause) => {
                    return Ok((
                        SignerContent::Corrupt(StorageError::new_corrupt(&self.path, 0, cause).to_string()),
                        0,
                    ));
                }
            };
        self.check_field("chain_id", chain_id, self.identity.chain_id)?;
        self.check_field("vote_key", vote_key, self.identity.vote_key)?;
        Ok((SignerContent::Valid(state), trailer))
    }

    /// Returns the owner of the file at `path`, without locking or changing it. `None` if the file is missing or
    /// corrupt, or has version 1.
    ///
    /// # Errors
    /// Returns [`StorageError::UnsupportedVersion`] or the failure of the read.
    pub fn read_identity(path: &Path) -> Result<Option<SignerIdentity>> {
        match read_migrated_file(path, FORMAT, &[&|_| Ok(Vec::new())]) {
            Ok(payload) => Ok(payload.and_then(|payload| SignerIdentity::deserialize(&mut &payload[..]).ok())),
            Err(StorageError::Corrupt { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn check_field<T: PartialEq + ToString>(&self, field_name: &'static str, found: T, expected: T) -> Result<()> {
        if found == expected {
            return Ok(());
        }
        let (found, expected) = (found.to_string(), expected.to_string());
        Err(StorageError::ForeignFile { path: self.path.clone(), field_name, found, expected })
    }

    fn encode_payload(&self, state: &[u8]) -> Vec<u8> {
        let mut payload = encode(&(self.identity, state, self.trailer));
        assert!(payload.len() <= PAYLOAD_SIZE, "a signer state of {} bytes exceeds one sector", state.len());
        payload.resize(PAYLOAD_SIZE, 0);
        payload
    }

    /// Replaces the content with `state`. The content and the directory entry are durable on return.
    ///
    /// # Errors
    /// Returns the write failure, and [`StorageError::WriterFailed`] for every later call.
    pub fn write(&mut self, state: &[u8]) -> Result<()> {
        self.failure.check_unset(&self.path)?;
        let payload = self.encode_payload(state);
        let result = match std::mem::replace(&mut self.is_written, true) {
            true => self.overwrite_file(&payload).add_context("write", &self.path),
            false => write_atomic_file(&self.path, FORMAT, &payload),
        };
        self.failure.record_result(result)
    }

    /// It opens the path each time, so that it fails if the file was removed.
    fn overwrite_file(&self, payload: &[u8]) -> std::io::Result<()> {
        let mut file = File::options().write(true).open(&self.path)?;
        file.write_all(&encode_file(FORMAT, payload))?;
        file.sync_data()
    }
}
