//! The ID and the ledger's entry of a payment request.

use sha2::{Digest, Sha256};
use tilbury_offer::is_within_key_lifetime;
use tilbury_orders::OrderId;
use tilbury_types::{Leg, Reference, Transfer, encode};

/// The customers of a request without a near expiry share one entry of the ledger within each period of this length.
const INVOICE_PERIOD_S: u64 = 14 * 24 * 60 * 60;

/// Returns the ID of the request `name` after a block at `block_time_ms`. A key that lasts until `expiry_ms` covers every
/// attempt, so only a request without a near expiry needs a permanent one.
pub(super) fn derive_request_id(name: &str, expiry_ms: Option<u64>, block_time_ms: u64) -> OrderId {
    match expiry_ms.map(|expiry_ms| expiry_ms / 1000).filter(|it| is_within_key_lifetime(*it, block_time_ms)) {
        Some(expiry_s) => OrderId::with_deadline(name, expiry_s as u32),
        None => OrderId::parse(name),
    }
}

/// Returns whether `leg` pays a request with a nonce. That expires within 15 days of its creation, so the ledger's entry lasts
/// from any payment of it until its expiry. Any other request can have been paid long before its expiry came near.
pub(super) fn is_sale(leg: &Leg) -> bool {
    let reference = leg.get_transfer().map(|transfer| &transfer.reference);
    matches!(reference, Some(Reference::Invoice(text)) if tilbury_terminal::sale::split_reference(text.as_slice()).1.is_some())
}

/// Returns the expiry of the ledger's entry for the request `transfer`, which refuses a second customer who chooses the same. It is
/// `request_expiry_ms` if an entry can last that long after a block at `block_time_ms`, and otherwise the end of the period that
/// contains `valid_until_ms`. Each request has periods of its own, so that the entries do not expire together.
pub(super) fn choose_invoice_expiry(
    transfer: &Transfer,
    request_expiry_ms: Option<u64>,
    valid_until_ms: u64,
    block_time_ms: u64,
) -> u32 {
    // Every wallet must derive the same periods, including those of earlier releases.
    let digest = Sha256::digest(encode(&(2u8, transfer.recipient, &transfer.reference)));
    let offset_bytes = *digest.first_chunk().expect("a digest has 32 bytes");
    let offset_s = u64::from_le_bytes(offset_bytes) % INVOICE_PERIOD_S;
    let period_end_s = (valid_until_ms.div_ceil(1000) + offset_s).next_multiple_of(INVOICE_PERIOD_S) - offset_s;
    let request_expiry_s = request_expiry_ms.map(|expiry_ms| expiry_ms / 1000);
    request_expiry_s.filter(|expiry_s| is_within_key_lifetime(*expiry_s, block_time_ms)).unwrap_or(period_end_s) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tilbury_types::{Address, Amount, AssetId, Lane};

    use super::*;

    /// Returns the entries of one request without an expiry, for a customer in each hour of one period.
    fn list_invoice_expiries() -> BTreeSet<u32> {
        let transfer = Transfer {
            recipient: Address([1; 32]),
            lane: Lane(0),
            asset: AssetId(0),
            amount: Amount(5),
            reference: Reference::None,
        };
        let choose_expiry = |time_s: u64| {
            let valid_until_ms = time_s * 1000 + 60_000;
            let expiry_s = choose_invoice_expiry(&transfer, None, valid_until_ms, time_s * 1000);
            assert!(
                u64::from(expiry_s) * 1000 >= valid_until_ms && is_within_key_lifetime(expiry_s.into(), time_s * 1000)
            );
            expiry_s
        };
        (1_800_000_000..=1_800_000_000 + INVOICE_PERIOD_S).step_by(3600).map(choose_expiry).collect()
    }

    #[test]
    fn invoice_entry_outlives_its_transaction_and_changes_once_per_period() {
        assert_eq!(list_invoice_expiries().len(), 2);
    }

    #[test]
    #[should_panic(expected = "known issue: the entries differ")]
    fn known_issue_two_customers_pay_in_different_periods() {
        assert_eq!(list_invoice_expiries().len(), 1, "known issue: the entries differ");
    }
}
