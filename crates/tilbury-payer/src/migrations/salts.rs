//! Recognizes the transactions of a batch of release 0.2.0 or 0.3.0 without its journal.
//!
//! A receipt has the transaction's ID and action, but not its salt, expiry or maximum fee. Those releases derived the
//! salt from the batch and the row, and made the expiry a whole second. A row therefore has 301 possible IDs in a block.
//! An offline transaction expired at midnight UTC and its maximum fee was a power of ten, which adds 160.
//!
//! A key file derived its salts from its secret, and every other signer from the address.

use std::collections::{BTreeSet, HashMap};

use sha2::{Digest, Sha256};
use tilbury_types::{
    Action, Address, Amount, ChainId, MAX_OFFLINE_VALIDITY_MS, MAX_VALIDITY_MS, TransactionBody, TransactionId, encode,
    to_single_use_salt,
};

pub(super) const EXPIRY_STEP_MS: u64 = 1000;
const OFFLINE_EXPIRY_STEP_MS: u64 = 24 * 60 * 60 * 1000;
/// Number of occurrences after the last known one that the search tries. It finds a paid row of which earlier equal
/// rows expired and were removed.
const OCCURRENCE_LOOKAHEAD: usize = 2;

/// The salts of one batch.
pub(crate) struct SaltSearch<'a> {
    pub(crate) chain_id: &'a ChainId,
    pub(crate) sender: Address,
    /// The seed of the sender's key file, if the signer has it.
    pub(crate) secret: Option<[u8; 32]>,
    pub(crate) batch_name: &'a str,
}

/// Returns the multiples of `step_ms` at which a transaction of a block with one of `timestamps_ms` can expire.
fn list_expiries(timestamps_ms: &BTreeSet<u64>, step_ms: u64, max_validity_ms: u64) -> Vec<u64> {
    let mut steps = Vec::new();
    for timestamp_ms in timestamps_ms {
        let first_step = timestamp_ms.div_ceil(step_ms).max(steps.last().map_or(0, |step| step + 1));
        steps.extend(first_step..=(timestamp_ms + max_validity_ms) / step_ms);
    }
    steps.into_iter().map(|step| step * step_ms).collect()
}

impl SaltSearch<'_> {
    /// Returns the salt of the row with `action` that has `occurrence` equal rows before it. `seed` is the secret or the
    /// address.
    pub(crate) fn derive_salt(&self, seed: [u8; 32], action: &Action, occurrence: usize) -> u64 {
        let input = encode(&("row", self.batch_name, action, occurrence as u64));
        let digest = Sha256::new_with_prefix(b"tilbury payer salt").chain_update(seed).chain_update(input).finalize();
        to_single_use_salt(u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")))
    }

    /// Returns those of `receipts` that are transactions of this batch with `action`, which `row_count` rows have.
    /// `receipts` maps each ID to its block's timestamp.
    pub(super) fn recognize_receipts(
        &self,
        action: &Action,
        row_count: usize,
        mut receipts: HashMap<TransactionId, u64>,
    ) -> Vec<TransactionId> {
        let timestamps_ms: BTreeSet<_> = receipts.values().copied().collect();
        let online_expiries_ms = list_expiries(&timestamps_ms, EXPIRY_STEP_MS, MAX_VALIDITY_MS);
        let offline_expiries_ms = list_expiries(&timestamps_ms, OFFLINE_EXPIRY_STEP_MS, MAX_OFFLINE_VALIDITY_MS);
        let (mut ids, mut occurrence, mut known_count) = (Vec::new(), 0, row_count);
        let mut body = TransactionBody::new(self.chain_id, self.sender, 0, 0, action.clone());
        while occurrence < known_count + OCCURRENCE_LOOKAHEAD {
            let max_fees = std::iter::successors(Some(1u64), |fee| fee.checked_mul(10));
            let variants =
                (self.secret.into_iter().chain([self.sender.0]).map(|seed| (seed, None, &online_expiries_ms)))
                    .chain(max_fees.map(|max_fee| (self.sender.0, Some(Amount(max_fee)), &offline_expiries_ms)));
            for (seed, max_fee, expiries_ms) in variants {
                (body.salt, body.offline_max_fee) = (self.derive_salt(seed, action, occurrence), max_fee);
                for expiry_ms in expiries_ms {
                    body.valid_until_ms = *expiry_ms;
                    if let Some((id, _)) = receipts.remove_entry(&body.compute_id(self.chain_id)) {
                        ids.push(id);
                        known_count = known_count.max(occurrence + 1);
                    }
                    if receipts.is_empty() {
                        return ids;
                    }
                }
            }
            occurrence += 1;
        }
        ids
    }
}
