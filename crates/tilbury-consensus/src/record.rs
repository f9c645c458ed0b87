//! The state record: the quorums from which the rounds and the votes continue after a restart. Every node stores it.

use tilbury_types::{BlockId, DecodeError, decode, encode};

use crate::migrations::decode_version_1_record;
use crate::quorum::{Claim, Quorum};

/// The first field of a version 2 record. A version 1 record starts with a list length of at most 128.
const VERSION_2_TAG: u32 = u32::from_le_bytes(*b"STR2");

/// Consensus data that the block log stores. The latest record replaces all earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateRecord {
    /// The certificate that opened the round; the highest decision, commit certificate and attestation; the attestation
    /// of the root; the decision of each root that is not final; and, during an upgrade, the base's attestation.
    pub quorums: Vec<Quorum>,
}

impl StateRecord {
    pub(crate) fn contains_claim(&self, claim: &Claim) -> bool {
        self.quorums.iter().any(|quorum| quorum.claim == *claim)
    }

    /// Adds those of `quorums` whose claims the record lacks. Obsolete ones have no effect on a node that loads it.
    pub fn add_quorums(&mut self, quorums: impl IntoIterator<Item = Quorum>) {
        for quorum in quorums {
            if !self.contains_claim(&quorum.claim) {
                self.quorums.push(quorum);
            }
        }
    }

    /// Returns the highest block that the record shows as decided or committed. No continuation of the chain reverts it.
    pub fn find_decided_block(&self) -> Option<BlockId> {
        let claims = self.quorums.iter().map(|quorum| quorum.claim);
        claims.filter(Claim::is_deciding).map(|claim| claim.get_block()).max()
    }

    /// Returns the bytes that the log stores.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(VERSION_2_TAG, &self.quorums))
    }

    /// Reads a record of either protocol version.
    ///
    /// # Errors
    /// Returns [`DecodeError`] if `bytes` is neither.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.strip_prefix(&VERSION_2_TAG.to_le_bytes()) {
            Some(content) => Ok(Self { quorums: decode(content)? }),
            None => decode_version_1_record(bytes),
        }
    }
}
