//! Transactions that their sender can recognize on the chain without a journal.
//!
//! A receipt has the transaction's ID and transfer, but not its salt or expiry. So the salt is derived from the batch
//! and the row, and the expiry is a whole second. A row then has 301 possible IDs in a block, and the payer tries each.

use std::collections::{BTreeSet, HashMap};

use sha2::{Digest, Sha256};
use tilbury_types::{
    Action, Address, ChainId, Ed25519SecretKey, MAX_VALIDITY_MS, Transaction, TransactionBody, TransactionId, encode,
    to_single_use_salt,
};

use super::row::get_refunded_id;
use crate::guard::Guard;

/// Every `valid_until_ms` of a payer is a multiple of this.
pub(super) const EXPIRY_STEP_MS: u64 = 1000;
/// Number of occurrences after the last known one that the search tries. It finds a paid row of which earlier equal
/// rows expired and were removed.
const OCCURRENCE_LOOKAHEAD: usize = 2;

/// Signs and recognizes the transactions of one batch.
pub(super) struct BatchSigner<'a> {
    chain_id: &'a ChainId,
    key: &'a Ed25519SecretKey,
    sender: Address,
    batch_name: String,
}

/// A receipt that belongs to the batch.
pub(super) struct Recognition {
    pub(super) id: TransactionId,
    pub(super) occurrence: usize,
    pub(super) valid_until_ms: u64,
}

impl<'a> BatchSigner<'a> {
    pub(super) fn new(chain_id: &'a ChainId, key: &'a Ed25519SecretKey, batch_name: &str) -> Self {
        Self { chain_id, key, sender: key.get_address(), batch_name: batch_name.into() }
    }

    /// Returns the salt of the row with `action` that has `occurrence` equal rows before it. The secret key keeps
    /// others from testing guesses of the batch's name.
    fn derive_salt(&self, action: &Action, occurrence: usize) -> u64 {
        let input = match get_refunded_id(action) {
            // All refunds of one payment share a salt, so the chain stops the second of two simultaneous ones.
            Some(id) => encode(&("refund", id)),
            None => encode(&("row", &self.batch_name, action, occurrence as u64)),
        };
        let digest =
            Sha256::new_with_prefix(b"tilbury payer salt").chain_update(self.key.to_seed()).chain_update(input);
        let value = u64::from_le_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes"));
        if Guard::SingleUseSalt.is_enabled() { to_single_use_salt(value) } else { value }
    }

    pub(super) fn sign_row(&self, action: &Action, occurrence: usize, valid_until_ms: u64) -> Transaction {
        Transaction::sign(self.chain_id, self.key, self.derive_salt(action, occurrence), valid_until_ms, action.clone())
    }

    /// Returns those of `receipts` that are transactions of this batch with `action`, which `row_count` rows have.
    /// `receipts` maps each ID to its block's timestamp.
    pub(super) fn recognize_receipts(
        &self,
        action: &Action,
        row_count: usize,
        mut receipts: HashMap<TransactionId, u64>,
    ) -> Vec<Recognition> {
        let timestamps_ms: BTreeSet<_> = receipts.values().copied().collect();
        let mut steps = Vec::new();
        for timestamp_ms in timestamps_ms {
            let first_step = timestamp_ms.div_ceil(EXPIRY_STEP_MS).max(steps.last().map_or(0, |step| step + 1));
            steps.extend(first_step..=(timestamp_ms + MAX_VALIDITY_MS) / EXPIRY_STEP_MS);
        }
        let (chain_prefix, sender) = (self.chain_id.get_prefix(), self.sender);
        let mut body = TransactionBody {
            chain_prefix,
            sender,
            salt: 0,
            valid_until_ms: 0,
            offline_max_fee: None,
            action: action.clone(),
        };
        let (mut recognitions, mut occurrence, mut known_count) = (Vec::new(), 0, row_count);
        while !receipts.is_empty() && occurrence < known_count + OCCURRENCE_LOOKAHEAD {
            body.salt = self.derive_salt(action, occurrence);
            for step in &steps {
                body.valid_until_ms = step * EXPIRY_STEP_MS;
                let id = body.compute_id(self.chain_id);
                if receipts.remove(&id).is_some() {
                    recognitions.push(Recognition { id, occurrence, valid_until_ms: body.valid_until_ms });
                    known_count = known_count.max(occurrence + 1);
                }
            }
            occurrence += 1;
        }
        recognitions
    }
}
