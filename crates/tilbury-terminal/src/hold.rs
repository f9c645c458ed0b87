//! The wait for a requested hold. Its ID is a hash of all its terms, so a proof under that ID needs no comparison.
//!
//! A driver polls the terms receipt, which is final as early as a payment. Less often it polls the state, which shows a
//! hold whose receipt is withheld or old, and the request's expiry.

use serde::Serialize;
use tilbury_light::{LightClient, VerifyError};
use tilbury_types::{Address, Hold, HoldingKey, HoldingProof, HoldingValue, Proof, decode};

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
    /// The hold is not open, and a customer can still place it.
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

/// Verifies `bytes`, the payment proof of the terms receipt of `hold`.
///
/// # Errors
/// Returns [`HoldProofError`].
pub fn verify_terms_proof(
    client: &mut LightClient,
    hold: &Hold,
    bytes: &[u8],
    now_ms: u64,
) -> Result<HoldVerdict, HoldProofError> {
    let (Proof::Payment(proof), Some(id)) = (decode(bytes).map_err(VerifyError::Decode)?, hold.compute_requested_id())
    else {
        return Err(HoldProofError::OtherSubject);
    };
    let verified = client.verify_payment(&proof, now_ms)?;
    let receipt = verified.get_receipts().iter().find(|receipt| receipt.id == id.to_terms_id());
    let holder = receipt.ok_or(HoldProofError::OtherSubject)?.sender;
    // The recipient learns of a hold when the child of its block is complete, so any later block can have ended it.
    let can_have_ended = client.get_finalized_height() > verified.get_block().get_height().next();
    Ok(match judge_placement(client, hold, holder, now_ms) {
        HoldVerdict::Placed(_) if can_have_ended => HoldVerdict::Pending,
        verdict => verdict,
    })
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
) -> Result<HoldVerdict, HoldProofError> {
    let proof: HoldingProof = decode(bytes).map_err(VerifyError::Decode)?;
    let value = hold.compute_requested_id().and_then(|id| proof.verify_path(&HoldingKey::Hold(id)).ok());
    let value = value.ok_or(HoldProofError::OtherSubject)?.cloned();
    let time_ms = client.verify_proof(&Proof::Governance(proof.governance), now_ms)?.get_block().get_timestamp_ms();
    Ok(match value {
        Some(HoldingValue::Hold(open)) => judge_placement(client, hold, open.holder, now_ms),
        _ if hold.has_request_expired(time_ms) => HoldVerdict::Expired,
        _ => HoldVerdict::Pending,
    })
}

/// A proof of a placement stays valid after the hold has expired, when it must release no goods.
fn judge_placement(client: &LightClient, hold: &Hold, holder: Address, now_ms: u64) -> HoldVerdict {
    let time_s = now_ms.max(client.get_finalized().get_timestamp_ms()) / 1000;
    if time_s > hold.expiry_s.into() { HoldVerdict::Expired } else { HoldVerdict::Placed(holder) }
}
