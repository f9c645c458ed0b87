//! The wait for a requested hold. Its ID is a hash of all its terms, so a proof under that ID needs no comparison.
//!
//! A driver polls the terms receipt, which is final as early as a payment. Less often it polls the state, which shows a
//! hold whose receipt is withheld or old, and the request's expiry.
//!
//! A proof of a placement stays valid after the hold has ended. So it counts only if the client has verified no later block, and
//! its own block is not before `min_time_ms`.

use serde::Serialize;
use tilbury_light::{LightClient, VerifiedHeader, VerifyError};
use tilbury_types::{Address, Hold, HoldId, HoldingKey, HoldingProof, HoldingValue, Proof, decode};

use crate::audit::{DEFAULT_MAX_STALENESS_MS, compute_max_block_age_ms};
use crate::invoice::compute_expiry_ms;

/// Maximum time for which a customer can answer a request.
pub const MAX_REQUEST_LIFETIME_S: u32 = 24 * 60 * 60;
/// Maximum time from a request's expiry to that of its hold. It leaves a minute for a clock that is ahead.
pub const MAX_CAPTURE_PERIOD_S: u32 = tilbury_types::MAX_HOLD_LIFETIME_S - MAX_REQUEST_LIFETIME_S - 60;

/// Returns the expiry in ms of a request that is made at `chain_time_ms`, and that of its hold in seconds. Returns `None`
/// if a duration is zero or above its maximum.
pub fn compute_hold_times(chain_time_ms: u64, expires_in_s: u32, hold_for_s: u32) -> Option<(u64, u32)> {
    let is_valid =
        (1..=MAX_REQUEST_LIFETIME_S).contains(&expires_in_s) && (1..=MAX_CAPTURE_PERIOD_S).contains(&hold_for_s);
    u32::try_from(chain_time_ms / 1000).ok().filter(|_| is_valid)?;
    let expiry_ms = compute_expiry_ms(chain_time_ms, u64::from(expires_in_s) * 1000);
    Some((expiry_ms, (expiry_ms / 1000 + u64::from(hold_for_s)).try_into().ok()?))
}

/// What a proof shows of a requested hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "status", content = "holder", rename_all = "snake_case")]
pub enum HoldVerdict {
    /// The hold is not open and a customer can still place it, or the proof is too old to tell.
    Pending,
    /// This account has placed it. Only the recipient can end it before its expiry.
    Placed(Address),
    /// The hold is not open, and no customer can place it any more.
    Expired,
}

/// A proof is refused.
#[derive(Debug, thiserror::Error)]
pub enum HoldProofError {
    /// The light client has refused it.
    #[error(transparent)]
    Verify(#[from] VerifyError),
    /// It concerns something else.
    #[error("the proof is not of the requested hold")]
    OtherSubject,
}

/// Returns the `min_time_ms` that excludes the blocks of a gateway that is behind at `now_ms`.
pub fn compute_min_time_ms(client: &LightClient, now_ms: u64) -> u64 {
    now_ms.saturating_sub(compute_max_block_age_ms(client.get_parameters().slot_duration_ms, DEFAULT_MAX_STALENESS_MS))
}

/// Verifies `bytes`, the payment proof of the terms receipt of `hold`.
///
/// # Errors
/// Returns [`HoldProofError`].
pub fn verify_terms_proof(
    client: &mut LightClient,
    hold: &Hold,
    bytes: &[u8],
    now_ms: u64,
    min_time_ms: u64,
) -> Result<HoldVerdict, HoldProofError> {
    let (Proof::Payment(proof), Some(id)) = (decode(bytes).map_err(VerifyError::Decode)?, hold.compute_requested_id())
    else {
        return Err(HoldProofError::OtherSubject);
    };
    let verified = client.verify_payment(&proof, now_ms)?;
    let receipt = verified.get_receipts().iter().find(|receipt| receipt.id == id.to_terms_id());
    let (holder, block) = (receipt.ok_or(HoldProofError::OtherSubject)?.sender, verified.get_block());
    // The recipient learns of a hold when the child of its block is complete, so any later block can have ended it.
    let is_current =
        client.get_finalized_height() <= block.get_height().next() && block.get_timestamp_ms() >= min_time_ms;
    Ok(judge_placement(client, hold, is_current.then_some(holder), now_ms))
}

/// Verifies `bytes`, the proof that `hold` is open or that it is not.
///
/// # Errors
/// Returns [`HoldProofError`].
pub fn verify_state_proof(
    client: &mut LightClient,
    hold: &Hold,
    bytes: &[u8],
    now_ms: u64,
    min_time_ms: u64,
) -> Result<HoldVerdict, HoldProofError> {
    let id = hold.compute_requested_id().ok_or(HoldProofError::OtherSubject)?;
    let (block, holder) = verify_holder(client, id, bytes, now_ms)?;
    let is_current = client.get_finalized_height() <= block.get_height() && block.get_timestamp_ms() >= min_time_ms;
    Ok(match holder {
        Some(holder) => judge_placement(client, hold, is_current.then_some(holder), now_ms),
        None if hold.has_request_expired(block.get_timestamp_ms()) => HoldVerdict::Expired,
        None => HoldVerdict::Pending,
    })
}

/// Verifies the state proof `bytes`. Returns its block, and the holder if the hold `id` is open before that block.
///
/// # Errors
/// Returns [`HoldProofError`].
pub fn verify_holder(
    client: &mut LightClient,
    id: HoldId,
    bytes: &[u8],
    now_ms: u64,
) -> Result<(VerifiedHeader, Option<Address>), HoldProofError> {
    let proof: HoldingProof = decode(bytes).map_err(VerifyError::Decode)?;
    let value = proof.verify_path(&HoldingKey::Hold(id)).map_err(|_| HoldProofError::OtherSubject)?;
    let block = client.verify_governance(&proof.governance, now_ms)?.get_block().clone();
    // No capture succeeds after the expiry, although the ledger can need some blocks to free the hold.
    let holder = match value {
        Some(HoldingValue::Hold(open)) if block.get_timestamp_ms() / 1000 <= open.hold.expiry_s.into() => {
            Some(open.holder)
        }
        _ => None,
    };
    Ok((block, holder))
}

/// `holder` is `None` if the proof of the placement is not current.
fn judge_placement(client: &LightClient, hold: &Hold, holder: Option<Address>, now_ms: u64) -> HoldVerdict {
    let time_s = now_ms.max(client.get_finalized().get_timestamp_ms()) / 1000;
    if time_s > hold.expiry_s.into() {
        HoldVerdict::Expired
    } else {
        holder.map_or(HoldVerdict::Pending, HoldVerdict::Placed)
    }
}
