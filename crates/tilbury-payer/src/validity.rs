//! The expiry of a new transaction, and the deadline of its keys.
//!
//! A transaction expires at most one *horizon* after the block up to which the sender's receipts are proven, and its
//! key lasts one horizon beyond its expiry. So each earlier part is among those receipts, or its key outlives the
//! transaction.

pub(crate) use tilbury_offer::is_within_key_lifetime;
use tilbury_types::{Leg, MAX_OFFLINE_VALIDITY_MS};

use crate::config::PayerConfig;
use crate::error::PayError;
use crate::guard::Guard;
use crate::match_key::Fields;
use crate::row::{BatchName, has_opaque_receipt};

/// The horizon of a payment request. It is never signed offline, so its key can be one of the ledger's short entries.
const REQUEST_HORIZON_MS: u64 = 10 * 60 * 1000;

pub(crate) const MINUTE_S: u32 = 60;

fn get_horizon_ms(name: &BatchName) -> u64 {
    if matches!(name, BatchName::Request(_)) { REQUEST_HORIZON_MS } else { MAX_OFFLINE_VALIDITY_MS }
}

/// Returns the lower 16 bits of the default deadline of `leg`, whose receipt omits it. The receipt's ID has the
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
    let deadline_s = (valid_until_ms + horizon_ms).div_ceil(1000) as u32;
    // Callers prefer whole minutes, and `crate::failures` must tell their deadlines from these.
    let extension_s = match has_opaque_receipt(leg) {
        true => compute_deadline_checksum(leg).wrapping_sub(deadline_s as u16),
        false => deadline_s.is_multiple_of(MINUTE_S).into(),
    };
    config.deadline_s.unwrap_or(deadline_s + u32::from(extension_s))
}
