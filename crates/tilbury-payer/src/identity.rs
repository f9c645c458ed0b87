//! Transactions that their sender can recognize on the chain without a journal.
//!
//! A receipt has the transaction's ID and action, but not its salt, expiry or maximum fee. So the salt is derived from
//! the batch and the row, and the expiry is a whole second. A row then has 301 possible IDs in a block, and the payer
//! tries each. An offline transaction expires at midnight UTC and its maximum fee is a power of ten, which adds 160.
//!
//! A key file derives its salts from its secret, and every other signer from the address. Version 0.2.0 tries only its
//! own kind, so it would pay a row with any other salt again. A key file tries both.

use std::collections::{BTreeSet, HashMap};

use sha2::{Digest, Sha256};
use tilbury_types::{
    Action, Address, Amount, Authorization, ChainId, MAX_OFFLINE_VALIDITY_MS, MAX_VALIDITY_MS, Transaction,
    TransactionBody, TransactionId, encode, to_single_use_salt,
};

use super::error::PayError;
use super::refund_lock::get_locked_id;
use super::row::get_refunded_id;
use super::signer::Signer;
use super::transaction_file::FileRow;
use crate::guard::Guard;

/// Every `valid_until_ms` of a payer is a multiple of this.
pub(super) const EXPIRY_STEP_MS: u64 = 1000;
/// The same for offline transactions.
pub(super) const OFFLINE_EXPIRY_STEP_MS: u64 = 24 * 60 * 60 * 1000;
/// Number of occurrences after the last known one that the search tries. It finds a paid row of which earlier equal
/// rows expired and were removed.
const OCCURRENCE_LOOKAHEAD: usize = 2;

/// Iterates over the maximum fees that an offline transaction can have, in ascending order.
pub(super) fn iterate_max_fees() -> impl Iterator<Item = Amount> {
    std::iter::successors(Some(1u64), |fee| fee.checked_mul(10)).map(Amount)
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

fn hash_salt(prefix: [u8; 32], input: &[u8]) -> u64 {
    let digest = Sha256::new_with_prefix(b"tilbury payer salt").chain_update(prefix).chain_update(input);
    let value = u64::from_le_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes"));
    if Guard::SingleUseSalt.is_enabled() { to_single_use_salt(value) } else { value }
}

/// Signs and recognizes the transactions of one batch.
pub(super) struct BatchSigner<'a> {
    chain_id: &'a ChainId,
    signer: &'a Signer,
    sender: Address,
    batch_name: String,
    /// The signed rows of [`Signer::Offline`], by salt.
    signed_rows: HashMap<u64, &'a FileRow>,
    /// The refunds among them, by their original.
    signed_refunds: HashMap<TransactionId, &'a FileRow>,
}

/// A receipt that belongs to the batch.
pub(super) struct Recognition {
    pub(super) id: TransactionId,
    pub(super) occurrence: usize,
    pub(super) body: TransactionBody,
}

impl<'a> BatchSigner<'a> {
    pub(super) fn new(chain_id: &'a ChainId, signer: &'a Signer, batch_name: &str) -> Self {
        let rows = if let Signer::Offline(file) = signer { &file.rows[..] } else { &[] };
        let signed_rows: HashMap<_, _> = rows
            .iter()
            .filter(|row| !row.is_sent && !row.signatures.is_empty())
            .map(|row| (row.body.salt, row))
            .collect();
        let signed_refunds =
            signed_rows.values().filter_map(|row| Some((get_refunded_id(&row.body.action)?, *row))).collect();
        let (sender, batch_name) = (signer.get_address(), batch_name.into());
        Self { chain_id, signer, sender, batch_name, signed_rows, signed_refunds }
    }

    /// Iterates over the salts of the row with `action` that has `occurrence` equal rows before it. It is signed with
    /// the first.
    ///
    /// All refunds of one payment share a salt, so the chain stops the second of two simultaneous ones. Its refund lock
    /// has that salt too.
    fn iterate_salts(&self, action: &Action, occurrence: usize, is_offline: bool) -> impl Iterator<Item = u64> + use<> {
        let input = match get_refunded_id(action).or_else(|| get_locked_id(&self.batch_name, action)) {
            Some(id) => encode(&("refund", id)),
            None => encode(&("row", &self.batch_name, action, occurrence as u64)),
        };
        let secret = match self.signer {
            Signer::Key(key) if !is_offline => Some(key.to_seed()),
            _ => None,
        };
        [secret, Some(self.sender.0)].into_iter().flatten().map(move |prefix| hash_salt(prefix, &input))
    }

    fn derive_salt(&self, action: &Action, occurrence: usize, is_offline: bool) -> u64 {
        self.iterate_salts(action, occurrence, is_offline).next().expect("every row has a salt")
    }

    pub(super) fn build_body(
        &self,
        action: &Action,
        occurrence: usize,
        valid_until_ms: u64,
        offline_max_fee: Option<Amount>,
    ) -> TransactionBody {
        let salt = self.derive_salt(action, occurrence, offline_max_fee.is_some());
        TransactionBody {
            offline_max_fee,
            ..TransactionBody::new(self.chain_id, self.sender, salt, valid_until_ms, action.clone())
        }
    }

    /// Returns the signed row of [`Signer::Offline`] that has `action` and `occurrence`.
    pub(super) fn find_signed_row(&self, action: &Action, occurrence: usize) -> Option<&FileRow> {
        let row = match get_refunded_id(action) {
            Some(id) => self.signed_refunds.get(&id),
            None => self.signed_rows.get(&self.derive_salt(action, occurrence, true)),
        };
        row.copied().filter(|row| row.body.action == *action)
    }

    /// Returns the row's transaction. An offline one keeps its own expiry.
    pub(super) fn sign_row(
        &self,
        action: &Action,
        occurrence: usize,
        valid_until_ms: u64,
    ) -> Result<Transaction, PayError> {
        let body = self.build_body(action, occurrence, valid_until_ms, None);
        let id = body.compute_id(self.chain_id);
        let authorization = match self.signer {
            Signer::Key(key) => Authorization::Ed25519(key.sign(&id.to_message())),
            Signer::External { sign_id, .. } => sign_id(&id).map_err(PayError::Signer)?,
            Signer::Offline(_) => {
                let row = self.find_signed_row(action, occurrence);
                return row
                    .map(FileRow::to_transaction)
                    .ok_or_else(|| PayError::Signer("the file lacks the row".into()));
            }
        };
        Ok(Transaction { body, authorization })
    }

    /// Returns the journal's `transaction`, with the signatures of the offline file if that has it too. The earlier
    /// ones can be too few, or from keys that have been replaced since.
    pub(super) fn renew_signatures(&self, transaction: &Transaction) -> Transaction {
        let row = self.signed_rows.get(&transaction.body.salt).filter(|row| row.body == transaction.body);
        row.map_or_else(|| transaction.clone(), |row| row.to_transaction())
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
        let online_expiries_ms = list_expiries(&timestamps_ms, EXPIRY_STEP_MS, MAX_VALIDITY_MS);
        let offline_expiries_ms = list_expiries(&timestamps_ms, OFFLINE_EXPIRY_STEP_MS, MAX_OFFLINE_VALIDITY_MS);
        let (mut recognitions, mut occurrence, mut known_count) = (Vec::new(), 0, row_count);
        while !receipts.is_empty() && occurrence < known_count + OCCURRENCE_LOOKAHEAD {
            let max_fees = std::iter::once(None).chain(iterate_max_fees().map(Some));
            let bodies = max_fees.flat_map(|max_fee| {
                let body = self.build_body(action, occurrence, 0, max_fee);
                self.iterate_salts(action, occurrence, max_fee.is_some())
                    .map(move |salt| TransactionBody { salt, ..body.clone() })
            });
            for mut body in bodies {
                let expiries_ms =
                    if body.offline_max_fee.is_some() { &offline_expiries_ms } else { &online_expiries_ms };
                for expiry_ms in if receipts.is_empty() { &[][..] } else { expiries_ms } {
                    body.valid_until_ms = *expiry_ms;
                    let id = body.compute_id(self.chain_id);
                    if receipts.remove(&id).is_some() {
                        recognitions.push(Recognition { id, occurrence, body: body.clone() });
                        known_count = known_count.max(occurrence + 1);
                    }
                }
            }
            occurrence += 1;
        }
        recognitions
    }
}
