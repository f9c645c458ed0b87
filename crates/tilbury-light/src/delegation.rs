//! Delegations, by which the operator key that clients have pinned lets another key sign their checkpoint files.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Address, ChainId, Domain, Ed25519Signature, Slot, encode};

use crate::CheckpointFileError;

/// Maximum number of delegations in a chain. It bounds the signatures that a client verifies for one file.
pub const MAX_DELEGATION_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Delegation {
    delegate: Address,
    /// The slot of the newest header that the delegate, or any later one, may sign.
    last_slot: Slot,
    signature: Ed25519Signature,
}

/// The path from an operator key to the key that signs in its place. Each key signs the delegation to the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DelegationChain {
    operator_key: Address,
    delegations: Vec<Delegation>,
}

impl DelegationChain {
    /// Returns the chain in which `operator_key` itself signs.
    pub fn new(operator_key: Address) -> Self {
        Self { operator_key, delegations: Vec::new() }
    }

    /// Returns the key that clients have pinned.
    pub fn get_operator_key(&self) -> Address {
        self.operator_key
    }

    /// Returns the last key of the chain.
    pub fn get_signer(&self) -> Address {
        self.delegations.last().map_or(self.operator_key, |delegation| delegation.delegate)
    }

    /// Returns the slot of the newest header that the signer may sign, or `None` if there is no delegation.
    pub fn find_last_slot(&self) -> Option<Slot> {
        self.delegations.iter().map(|delegation| delegation.last_slot).min()
    }

    /// Appends a delegation, which `sign_message` must sign with the key of [`Self::get_signer`].
    ///
    /// It lowers `last_slot` to that of the signer, because the signature is also valid after the signer's renewal.
    ///
    /// # Errors
    /// Returns the error of `sign_message`.
    pub fn add_delegate<E>(
        &mut self,
        chain_id: &ChainId,
        delegate: Address,
        last_slot: Slot,
        sign_message: impl FnOnce(&[u8]) -> Result<Ed25519Signature, E>,
    ) -> Result<(), E> {
        let last_slot = self.find_last_slot().map_or(last_slot, |signer_last_slot| signer_last_slot.min(last_slot));
        let signature = sign_message(&self.build_message(chain_id, delegate, last_slot))?;
        self.delegations.push(Delegation { delegate, last_slot, signature });
        Ok(())
    }

    /// Checks that [`Self::get_signer`] may sign a header of `slot` on the chain `chain_id`.
    ///
    /// # Errors
    /// Returns [`CheckpointFileError::InvalidDelegation`] or [`CheckpointFileError::DelegationExpired`].
    pub fn verify_delegations(&self, chain_id: &ChainId, slot: Slot) -> Result<(), CheckpointFileError> {
        let verify_delegation = |issuer: Address, &Delegation { delegate, last_slot, signature }: &Delegation| {
            signature.is_valid(&issuer.0, &self.build_message(chain_id, delegate, last_slot)).then_some(delegate)
        };
        if self.delegations.len() > MAX_DELEGATION_COUNT
            || self.delegations.iter().try_fold(self.operator_key, verify_delegation).is_none()
        {
            return Err(CheckpointFileError::InvalidDelegation);
        }
        match self.find_last_slot() {
            Some(last_slot) if last_slot < slot => Err(CheckpointFileError::DelegationExpired { slot, last_slot }),
            _ => Ok(()),
        }
    }

    fn build_message(&self, chain_id: &ChainId, delegate: Address, last_slot: Slot) -> Vec<u8> {
        encode(&(Domain::CheckpointDelegation as u8, chain_id, self.operator_key, delegate, last_slot))
    }
}
