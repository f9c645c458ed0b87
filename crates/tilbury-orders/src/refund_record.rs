//! The record that a file has a refund row.
//!
//! A refund executes under the name of its payment, so that every tool numbers it alike. The file's own ID would then have no
//! receipt of that row, and would pay it again once its `refund` cell is edited. So the file's order first executes a transfer
//! of 0 that names the refund. The ledger fails it, and its receipt conflicts with any input that lacks the refund.

use sha2::{Digest, Sha256};
use tilbury_types::{Address, Amount, AssetId, Lane, Reference, ShortBytes, TransactionId, Transfer};

const REFERENCE_PREFIX: &str = "refund row ";
/// Number of bytes of the payment's digest. In hexadecimal, they fit a reference with the prefix.
const DIGEST_LENGTH: usize = 24;

/// Returns the record of a row in which `account` refunds the payment `original_id` in `asset`.
pub fn build_refund_record(account: Address, asset: AssetId, original_id: &TransactionId) -> Transfer {
    let text = format!("{REFERENCE_PREFIX}{}", hex::encode(&Sha256::digest(original_id.0)[..DIGEST_LENGTH]));
    let reference = Reference::Invoice(ShortBytes::new(text.as_bytes()).expect("the text has 59 bytes"));
    Transfer { recipient: account, lane: Lane(0), asset, amount: Amount(0), reference }
}

/// Returns whether `transfer` is a result of [`build_refund_record`].
pub fn is_refund_record(transfer: &Transfer) -> bool {
    transfer.amount == Amount(0)
        && matches!(&transfer.reference, Reference::Invoice(text) if text.as_slice().starts_with(REFERENCE_PREFIX.as_bytes()))
}
