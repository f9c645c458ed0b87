//! The position that a till leaves with its gateways.

use serde::Deserialize;
use serde_json::{Value, json};
use tilbury_light::VerifyError;
use tilbury_terminal::position::{Position, PositionReply};
use tilbury_types::{Address, ChainId, Lane, decode, encode};

use crate::error::CallError;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct PositionFields {
    address: Address,
    lane: Lane,
    #[serde(with = "hex")]
    secret: [u8; 32],
    counter: u64,
    nonce: u64,
    next_sequence: u64,
    reply: Option<Vec<u8>>,
}

/// Returns the signed position with the fields `input` and, if they have a gateway's reply, what that reveals.
pub(crate) fn describe_position(chain_id: &ChainId, input: &[u8]) -> Result<Value, CallError> {
    let PositionFields { address, lane, secret, counter, nonce, next_sequence, reply } =
        serde_json::from_slice(input).map_err(CallError::from_input)?;
    let own = Position { address, lane, counter, nonce, next_sequence }.sign(chain_id, secret);
    let reply: Option<PositionReply> = reply.as_deref().map(decode).transpose().map_err(VerifyError::Decode)?;
    let has_other_consumer = reply.as_ref().is_some_and(|reply| reply.has_other_consumer);
    let successor = reply.map(|reply| reply.latest).filter(|latest| own.is_superseded_by(latest, chain_id));
    Ok(json!({
        "body": encode(&own),
        "hasOtherConsumer": has_other_consumer,
        "successor": successor.map(|it| json!({ "counter": it.position.counter, "nextSequence": it.position.next_sequence })),
    }))
}
