//! The choice of the time until which new transactions can execute.

use std::collections::HashSet;

use super::config::PayerConfig;
use super::error::PayError;
use super::identity::EXPIRY_STEP_MS;
use super::journal::Attempt;

/// Returns a `valid_until_ms` that none of a batch's `attempts` has, because the same one would repeat an attempt's ID.
pub(super) fn choose_expiry(config: &PayerConfig, attempts: &[Attempt], now_ms: u64) -> Result<u64, PayError> {
    let used_expiries_ms: HashSet<_> = attempts.iter().map(|attempt| attempt.transaction.body.valid_until_ms).collect();
    let (limit_ms, preferred_ms) = (config.expiry_ms.unwrap_or(u64::MAX), now_ms + config.validity.as_millis() as u64);
    let (preferred_step, last_step) = (preferred_ms.div_ceil(EXPIRY_STEP_MS), limit_ms / EXPIRY_STEP_MS);
    let earlier_steps = (now_ms / EXPIRY_STEP_MS + 1..preferred_step.min(last_step + 1)).rev();
    let mut expiries_ms = (preferred_step..=last_step).chain(earlier_steps).map(|step| step * EXPIRY_STEP_MS);
    expiries_ms.find(|expiry_ms| !used_expiries_ms.contains(expiry_ms)).ok_or(PayError::Expired(limit_ms))
}
