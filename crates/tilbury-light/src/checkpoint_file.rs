//! Checkpoint files: the operator's way to provision a client, or to recover an expired or frozen one.

use alloc::vec::Vec;

use tilbury_types::{
    Address, ChainId, ChainParameters, DecodeError, Domain, Ed25519SecretKey, Ed25519Signature, Header, Height, Slot,
    decode, encode,
};

use crate::state_encoding::StoredTrust;
use crate::{DelegationChain, LightClient, MAX_DELEGATION_COUNT, VerifyError};

/// The `format_version` of the checkpoint files that the operator key signs itself.
pub const CHECKPOINT_FILE_FORMAT_VERSION: u16 = 1;
/// The `format_version` of the files that end in a [`DelegationChain`].
const DELEGATED_FORMAT_VERSION: u16 = 2;

/// A finalized header and its validator sets, signed by an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointFile {
    chain_id: ChainId,
    trust: StoredTrust,
    signature: Ed25519Signature,
    delegations: Option<DelegationChain>,
}

/// A checkpoint file was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointFileError {
    /// The file has another format version.
    #[error(
        "checkpoint file has format_version {0}, expected {CHECKPOINT_FILE_FORMAT_VERSION} or {DELEGATED_FORMAT_VERSION}"
    )]
    FormatVersion(u16),
    /// The file is not a canonical encoding.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The client can catch up by itself.
    #[error("client is neither expired nor frozen, so it must catch up through a gateway")]
    ClientUsable,
    /// No operator key was pinned at provisioning.
    #[error("client has no operator_key; provision it again")]
    NoOperatorKey,
    /// The file is for another chain.
    #[error("checkpoint file is for chain {0}")]
    ForeignChain(ChainId),
    /// The pinned key did not sign the file.
    #[error("checkpoint file is not signed by the client's operator_key")]
    InvalidSignature,
    /// A delegation has an invalid signature, or there are too many.
    #[error(
        "the delegations are not signed for this chain by the key before each, or are more than {MAX_DELEGATION_COUNT}"
    )]
    InvalidDelegation,
    /// The header or the local clock is later than a delegation allows.
    #[error(
        "the delegation has expired: its last slot is {last_slot}, and the checkpoint or the clock has slot {slot}"
    )]
    DelegationExpired {
        /// The slot of the header, or the present one.
        slot: Slot,
        /// The lowest last slot of the delegations.
        last_slot: Slot,
    },
    /// The header is of no chain, because each slot has at most one block.
    #[error("checkpoint file is false: its height {height} exceeds its slot {slot}")]
    ImpossibleHeight {
        /// The header's height.
        height: Height,
        /// The header's slot.
        slot: Slot,
    },
    /// The file's header does not name its sets.
    #[error("checkpoint file has validator sets that its header does not name")]
    Inconsistent,
    /// The file would not raise the finalized height.
    #[error("checkpoint file is at height {height}, not above finalized height {finalized_height}")]
    HeightNotAbove {
        /// The file's height.
        height: Height,
        /// The client's finalized height.
        finalized_height: Height,
    },
    /// The file's header is expired or from the future.
    #[error("checkpoint file is not current: {0}")]
    NotCurrent(VerifyError),
}

impl CheckpointFile {
    /// Returns the finalized header that the file claims. See [`Self::verify_signature`].
    pub fn get_header(&self) -> &Header {
        &self.trust.header
    }

    /// Checks that `operator_key`, or its delegate, signed this file for the chain `chain_id`.
    ///
    /// # Errors
    /// Returns [`CheckpointFileError`] for another chain, an invalid signature, an invalid or expired delegation, or an
    /// impossible height.
    pub fn verify_signature(&self, chain_id: &ChainId, operator_key: &Address) -> Result<(), CheckpointFileError> {
        if self.chain_id != *chain_id {
            return Err(CheckpointFileError::ForeignChain(self.chain_id));
        }
        let delegations = self.delegations.clone().unwrap_or(DelegationChain::new(*operator_key));
        delegations.verify_delegations(chain_id, self.trust.header.slot)?;
        let is_valid = delegations.get_operator_key() == *operator_key
            && self.signature.is_valid(&delegations.get_signer().0, &build_message(chain_id, &self.trust));
        is_valid.then_some(()).ok_or(CheckpointFileError::InvalidSignature)?;
        check_height(self.get_header())
    }

    /// Returns whether the header names the file's validator sets, on a chain with `parameters`.
    pub fn is_consistent(&self, parameters: &ChainParameters) -> bool {
        self.trust.to_trusted_state(parameters).is_some()
    }

    /// Returns the content of the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let fields = (&self.chain_id, &self.trust, &self.signature);
        match &self.delegations {
            Some(delegations) => encode(&(DELEGATED_FORMAT_VERSION, fields, delegations)),
            None => encode(&(CHECKPOINT_FILE_FORMAT_VERSION, fields)),
        }
    }

    /// Decodes a file without verifying it.
    ///
    /// # Errors
    /// Returns [`CheckpointFileError::FormatVersion`] or [`CheckpointFileError::Decode`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, CheckpointFileError> {
        match bytes.first_chunk().copied().map(u16::from_le_bytes) {
            Some(DELEGATED_FORMAT_VERSION) => {
                let (_, chain_id, trust, signature, delegations): (u16, _, _, _, _) = decode(bytes)?;
                Ok(Self { chain_id, trust, signature, delegations: Some(delegations) })
            }
            Some(version) if version != CHECKPOINT_FILE_FORMAT_VERSION => {
                Err(CheckpointFileError::FormatVersion(version))
            }
            _ => {
                let (_, chain_id, trust, signature): (u16, _, _, _) = decode(bytes)?;
                Ok(Self { chain_id, trust, signature, delegations: None })
            }
        }
    }
}

fn build_message(chain_id: &ChainId, trust: &StoredTrust) -> Vec<u8> {
    encode(&(Domain::CheckpointFile as u8, CHECKPOINT_FILE_FORMAT_VERSION, chain_id, trust))
}

fn check_height(&Header { height, slot, .. }: &Header) -> Result<(), CheckpointFileError> {
    (height.0 <= slot.0).then_some(()).ok_or(CheckpointFileError::ImpossibleHeight { height, slot })
}

impl LightClient {
    /// Returns whether the finalized header is of no chain. Releases up to 0.4.0 imported such checkpoint files.
    pub fn has_impossible_height(&self) -> bool {
        check_height(self.get_finalized().get_header()).is_err()
    }

    /// Signs this client's trusted state with `operator_key`.
    ///
    /// # Errors
    /// Returns [`VerifyError`] if this client is expired or frozen.
    pub fn export_checkpoint(
        &self,
        operator_key: &Ed25519SecretKey,
        now_ms: u64,
    ) -> Result<CheckpointFile, VerifyError> {
        self.export_with_signer(None, now_ms, |message| Ok(operator_key.sign(message)))
    }

    /// As [`Self::export_checkpoint`]. `sign_message` signs with the operator key, or with the last key of `delegations`.
    ///
    /// # Errors
    /// As [`Self::export_checkpoint`], or the error of `sign_message`.
    pub fn export_with_signer<E: From<VerifyError>>(
        &self,
        delegations: Option<DelegationChain>,
        now_ms: u64,
        sign_message: impl FnOnce(&[u8]) -> Result<Ed25519Signature, E>,
    ) -> Result<CheckpointFile, E> {
        self.check_usable(now_ms)?;
        let trust = StoredTrust::new(&self.trusted);
        let signature = sign_message(&build_message(&self.chain_id, &trust))?;
        Ok(CheckpointFile { chain_id: self.chain_id, trust, signature, delegations })
    }

    /// Replaces the trusted state with that of `file`, and unfreezes the client. Call it only for a local command.
    ///
    /// The client must be expired, frozen, or still at the genesis block. One with an impossible height counts as new.
    ///
    /// # Errors
    /// Returns [`CheckpointFileError`] and leaves the client unchanged if it needs no checkpoint, or `file` is not
    /// signed by its operator key or an unexpired delegate, is not above its finalized height, or is not current.
    pub fn import_checkpoint(&mut self, file: &CheckpointFile, now_ms: u64) -> Result<(), CheckpointFileError> {
        let finalized_height = if self.has_impossible_height() { Height(0) } else { self.get_finalized_height() };
        if self.check_usable(now_ms).is_ok() && finalized_height > Height(0) {
            return Err(CheckpointFileError::ClientUsable);
        }
        let operator_key = self.settings.operator_key.ok_or(CheckpointFileError::NoOperatorKey)?;
        file.verify_signature(&self.chain_id, &operator_key)?;
        let trusted = file.trust.to_trusted_state(&self.parameters).ok_or(CheckpointFileError::Inconsistent)?;
        let height = trusted.finalized.get_height();
        if height <= finalized_height {
            return Err(CheckpointFileError::HeightNotAbove { height, finalized_height });
        }
        let imported = Self { trusted, conflict: None, shared_results: self.shared_results.clone(), ..*self };
        (imported.get_rules(now_ms, None))
            .and_then(|rules| rules.check_timestamp(imported.get_finalized().get_header()))
            .map_err(CheckpointFileError::NotCurrent)?;
        // The signer chooses the header's slot, so only the clock ends a delegation.
        let (slot, last_slot) =
            (self.parameters.get_slot(now_ms), file.delegations.as_ref().and_then(DelegationChain::find_last_slot));
        if let Some(last_slot) = last_slot.filter(|last_slot| *last_slot < slot) {
            return Err(CheckpointFileError::DelegationExpired { slot, last_slot });
        }
        *self = imported;
        Ok(())
    }
}
