//! The expiry of a new transaction, and the deadline of its keys.
//!
//! A transaction expires at most one *horizon* after the block up to which the sender's receipts are proven, and its
//! key lasts one horizon beyond its expiry. So each earlier part is among those receipts, or its key outlives the
//! transaction.

pub(crate) use tilbury_offer::is_within_key_lifetime;
use tilbury_types::{Leg, MAX_OFFLINE_VALIDITY_MS, Transfer};

use crate::config::PayerConfig;
use crate::error::PayError;
use crate::guard::Guard;
use crate::match_key::Fields;
use crate::row::{BatchName, has_opaque_receipt};

/// The horizon of a payment request. It is never signed offline, so its key can be one of the ledger's short entries.
const REQUEST_HORIZON_MS: u64 = 10 * 60 * 1000;

/// The customers of a request without a near expiry share one entry of the ledger within each period of this length.
const INVOICE_PERIOD_S: u64 = 14 * 24 * 60 * 60;

pub(crate) const MINUTE_S: u32 = 60;

fn get_horizon_ms(name: &BatchName) -> u64 {
    if matches!(name, BatchName::Request(_)) { REQUEST_HORIZON_MS } else { MAX_OFFLINE_VALIDITY_MS }
}

/// Returns the lower 16 bits of the deadline of `leg`, whose receipt omits it. The receipt's ID has the
/// deadline, so any machine can tell whether a batch has executed this action or another.
pub(crate) fn compute_deadline_checksum(leg: &Leg) -> u16 {
    u16::from_le_bytes(*Fields::All(leg).compute_key().0.first_chunk().expect("a key has 12 bytes"))
}

/// Limits `preferred_ms`, the expiry of a transaction of the batch `name` that is built at `now_ms`. The sender's
/// receipts are proven up to a block at `proof_time_ms`.
pub(crate) fn limit_expiry(
    (name, config): (&BatchName, &PayerConfig),
    preferred_ms: u64,
    now_ms: u64,
    proof_time_ms: u64,
) -> Result<u64, PayError> {
    if config.deadline_s.is_some_and(|deadline_s| !is_within_key_lifetime(deadline_s.into(), now_ms)) {
        return Err(PayError::DistantDeadline);
    }
    let horizon_end_ms = Guard::ValidityFromProof.is_enabled().then(|| proof_time_ms + get_horizon_ms(name));
    let limits = [
        config.expiry_ms.map(|expiry_ms| (expiry_ms, PayError::Expired(expiry_ms))),
        config.deadline_s.map(|deadline_s| (u64::from(deadline_s) * 1000, PayError::DeadlinePassed)),
        horizon_end_ms.map(|end_ms| (end_ms, PayError::StaleHistory(now_ms.saturating_sub(proof_time_ms)))),
    ];
    limits.into_iter().flatten().try_fold(preferred_ms, |expiry_ms, (limit_ms, error)| {
        if limit_ms > now_ms { Ok(expiry_ms.min(limit_ms)) } else { Err(error) }
    })
}

/// Returns the deadline of a part of the batch `name` that starts with `leg` and expires at `valid_until_ms`.
pub(crate) fn choose_deadline((name, config): (&BatchName, &PayerConfig), leg: &Leg, valid_until_ms: u64) -> u32 {
    let horizon_ms = if Guard::LongDeadline.is_enabled() { get_horizon_ms(name) } else { 0 };
    let default_s = (valid_until_ms + horizon_ms).div_ceil(1000) as u32;
    match has_opaque_receipt(leg) {
        true => append_checksum(config.deadline_s.unwrap_or(default_s), leg),
        // Callers prefer whole minutes, and `crate::failures` must tell their deadlines from these.
        false => config.deadline_s.unwrap_or(default_s + u32::from(default_s.is_multiple_of(MINUTE_S))),
    }
}

/// Returns the first time from `deadline_s` on that has the [checksum](compute_deadline_checksum) of `leg`.
fn append_checksum(deadline_s: u32, leg: &Leg) -> u32 {
    deadline_s.saturating_add(compute_deadline_checksum(leg).wrapping_sub(deadline_s as u16).into())
}

/// Returns whether the key of `leg`, which lasts until `key_deadline_s`, can result from the caller's `deadline_s`. `leg` is
/// `None` if a receipt omits it.
pub(crate) fn is_key_of_deadline(key_deadline_s: u32, leg: Option<&Leg>, deadline_s: u32) -> bool {
    let max_extension_s = if leg.is_none_or(has_opaque_receipt) { u16::MAX.into() } else { 0 };
    key_deadline_s.checked_sub(deadline_s).is_some_and(|extension_s| extension_s <= max_extension_s)
}

/// Returns the expiry of the ledger's entry for the request `transfer`, which refuses a second customer who chooses the same. It is
/// `request_expiry_ms` if an entry can last that long after a block at `block_time_ms`, and otherwise the end of the period that
/// contains `valid_until_ms`. Each request has periods of its own, so that the entries do not expire together.
pub(crate) fn choose_invoice_expiry(
    transfer: &Transfer,
    request_expiry_ms: Option<u64>,
    valid_until_ms: u64,
    block_time_ms: u64,
) -> u32 {
    let offset_bytes =
        *Fields::RecipientAndReference(transfer).compute_key().0.first_chunk().expect("a key has 12 bytes");
    let offset_s = u64::from_le_bytes(offset_bytes) % INVOICE_PERIOD_S;
    let period_end_s = (valid_until_ms.div_ceil(1000) + offset_s).next_multiple_of(INVOICE_PERIOD_S) - offset_s;
    let request_expiry_s = request_expiry_ms.map(|expiry_ms| expiry_ms / 1000);
    request_expiry_s.filter(|expiry_s| is_within_key_lifetime(*expiry_s, block_time_ms)).unwrap_or(period_end_s) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tilbury_types::{Address, Amount, AssetId, Lane, Reference};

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
            let valid_until_ms = time_s * 1000 + REQUEST_HORIZON_MS;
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
