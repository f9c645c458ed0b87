//! The stored form of a client: `format_version`, the fields, and a checksum of both.

use alloc::sync::Arc;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    ChainId, ChainParameters, DecodeError, Domain, Hash, Header, SetDifference, Term, ValidatorSet, decode, encode,
    hash_bytes,
};

use crate::shared_results::SharedResults;
use crate::trusted_state::{QuorumStatement, TrustedState, Witness};
use crate::{Conflict, LightClient, Settings, VerifiedHeader};

/// The `format_version` of the client states that this code reads and writes.
pub const STATE_FORMAT_VERSION: u16 = 1;

/// The bytes are not a client's state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    /// The state has another format version.
    #[error("light-client state has format_version {0}, expected {STATE_FORMAT_VERSION}")]
    FormatVersion(u16),
    /// The state is truncated or damaged.
    #[error("light-client state is truncated or does not match its checksum")]
    Corrupt,
    /// The fields are not a canonical encoding.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The parameters are invalid, or the header does not name the sets.
    #[error("light-client state has invalid parameters, or validator sets that its header does not name")]
    Inconsistent,
}

/// A finalized header and the sets that it names. State files and checkpoint files share it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredTrust {
    pub(crate) header: Header,
    term: Term,
    set: Arc<ValidatorSet>,
    next_set: Option<SetDifference>,
}

impl StoredTrust {
    pub(crate) fn new(trusted: &TrustedState) -> Self {
        let TrustedState { finalized, term, set, next_set, .. } = trusted;
        let next_set = next_set.as_ref().map(|next_set| SetDifference::compute(set.get_seats(), next_set.get_seats()));
        Self { header: finalized.get_header().clone(), term: *term, set: set.clone(), next_set }
    }

    /// Returns the state without a witness, or `None` if it is inconsistent.
    pub(crate) fn to_trusted_state(&self, parameters: &ChainParameters) -> Option<TrustedState> {
        let next_set = self.next_set.as_ref().map(|difference| self.set.apply_difference(difference));
        let trusted = TrustedState {
            finalized: VerifiedHeader::new(self.header.clone(), parameters),
            witness: None,
            term: self.term,
            set: self.set.clone(),
            next_set: next_set.transpose().ok()?.map(Arc::new),
        };
        trusted.is_consistent(parameters).then_some(trusted)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredWitness {
    signed: QuorumStatement,
    signer_expiry_ms: u64,
    /// The signing set, if it is neither of the held sets.
    dropped_set: Option<Arc<ValidatorSet>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredClient {
    chain_id: ChainId,
    parameters: ChainParameters,
    settings: Settings,
    trust: StoredTrust,
    witness: Option<StoredWitness>,
    conflict: Option<Arc<Conflict>>,
}

impl LightClient {
    /// Returns the state to persist. With 45 seats it is at most 6,000 bytes, plus the conflict of a frozen client.
    pub fn to_bytes(&self) -> Vec<u8> {
        let witness = self.trusted.witness.as_ref().map(|witness| StoredWitness {
            signed: witness.signed.clone(),
            signer_expiry_ms: witness.signer_expiry_ms,
            dropped_set: self.trusted.get_set(witness.signed.signer_term).is_err().then(|| witness.signer_set.clone()),
        });
        let stored = StoredClient {
            chain_id: self.chain_id,
            parameters: self.parameters,
            settings: self.settings,
            trust: StoredTrust::new(&self.trusted),
            witness,
            conflict: self.conflict.clone(),
        };
        let mut bytes = encode(&(STATE_FORMAT_VERSION, stored));
        bytes.extend(compute_checksum(&bytes).0);
        bytes
    }

    /// Restores a client from the output of [`Self::to_bytes`], which must come from trusted storage.
    ///
    /// # Errors
    /// Returns [`StateError`] if `bytes` has another format version or is damaged.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, StateError> {
        let format_version = u16::from_le_bytes(*bytes.first_chunk().ok_or(StateError::Corrupt)?);
        if format_version != STATE_FORMAT_VERSION {
            return Err(StateError::FormatVersion(format_version));
        }
        let (content, checksum) = bytes.split_last_chunk().ok_or(StateError::Corrupt)?;
        if compute_checksum(content) != Hash(*checksum) {
            return Err(StateError::Corrupt);
        }
        let (_, StoredClient { chain_id, parameters, settings, trust, witness, conflict }): (u16, _) = decode(content)?;
        parameters.validate().map_err(|_| StateError::Inconsistent)?;
        let mut trusted = trust.to_trusted_state(&parameters).ok_or(StateError::Inconsistent)?;
        if let Some(StoredWitness { signed, signer_expiry_ms, dropped_set }) = witness {
            let signer_set = dropped_set.or_else(|| trusted.get_set(signed.signer_term).ok().cloned());
            let signer_set = signer_set.ok_or(StateError::Inconsistent)?;
            trusted.witness = Some(Witness { signed, signer_set, signer_expiry_ms });
        }
        Ok(Self { chain_id, parameters, settings, trusted, conflict, shared_results: SharedResults::default() })
    }
}

fn compute_checksum(content: &[u8]) -> Hash {
    hash_bytes(Domain::LightClientState, &[content])
}
