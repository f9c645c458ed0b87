//! The comparison of two final blocks, which can be below the finalized header, or have signers of different forks.

use serde::Deserialize;
use serde_json::Value;
use tilbury_light::{LightClient, VerifiedClaim, VerifyError};
use tilbury_types::{Proof, decode};

use crate::error::CallError;
use crate::state::decode_state;

/// The block of the finality proof `proof` or, without one, the finalized block of `state`.
#[derive(Deserialize)]
struct ClaimFields {
    /// An earlier state of the client, or that of a copy.
    state: Vec<u8>,
    proof: Option<Vec<u8>>,
}

fn verify_claim(ClaimFields { state, proof }: ClaimFields, now_ms: u64) -> Result<VerifiedClaim, CallError> {
    let (verifier, _) = decode_state(&state)?;
    match proof.as_deref().map(decode).transpose().map_err(VerifyError::Decode)? {
        None => Ok(verifier.get_finalized_claim()),
        Some(Proof::Finality(proof)) => Ok(verifier.verify_claim(&proof, now_ms)?),
        Some(_) => Err(CallError { message: "proof is not a finality proof".into(), recovery: Some("change_gateway") }),
    }
}

/// Freezes `client` if the two claims in `input` conflict.
pub(crate) fn compare_claims(client: &mut LightClient, input: &[u8], now_ms: u64) -> Result<Value, CallError> {
    let (first, second) = serde_json::from_slice(input).map_err(CallError::from_input)?;
    client.cross_check_claims(&verify_claim(first, now_ms)?, &verify_claim(second, now_ms)?)?;
    Ok(Value::Null)
}
