//! The claim at the gateways through which a bridge of release 0.5.0 learns of its successor. It ignores assignments.
//!
//! A *claim* is a position that is signed with a public secret, and whose counter rises with each takeover. Such a bridge reads it
//! at each start. It refuses to start if restricted gateways have a later claim than its own, and warns at open ones.

use futures_util::future::join_all;
use sha2::{Digest, Sha256};
use tilbury_api::{ErrorCode, paths};
use tilbury_client::{Gateway, GatewayError, GatewayPool, SubscriptionConfig, limit_response_time};
use tilbury_terminal::position::{Position, PositionReply};
use tilbury_types::encode;

use crate::payment::LaneId;

/// The secret of the bridges' claims is the hash of this text.
const ROLE: &str = "bridge";
/// Gateways store no higher counter, so no claim of release 0.5.0 supersedes this one.
const FINAL_COUNTER: u64 = i64::MAX.cast_unsigned();

/// Sends the claim `counter` to `path` of every gateway of `pool`, and returns the replies. With zero, it replaces no claim.
async fn send_claim(
    pool: &GatewayPool,
    path: &str,
    lane_id: LaneId,
    counter: u64,
) -> Vec<Result<PositionReply, GatewayError>> {
    let LaneId { chain_id, address, lane } = lane_id;
    // An even nonce denotes a database. A sink counts as replaced if its cursor is not above `next_sequence`.
    let position = Position { address, lane, counter, nonce: 0, next_sequence: counter };
    let body = encode(&position.sign(&chain_id, Sha256::digest(ROLE).into()));
    let send_request = async |gateway: &Gateway| {
        let request = gateway.post_binary(path, body.clone());
        let result = limit_response_time(SubscriptionConfig::default().response_timeout, request).await;
        result.inspect_err(|error| tracing::warn!(%gateway, %error, "cannot exchange the claim for bridges of 0.5.0"))
    };
    join_all(pool.get_gateways().iter().map(|gateway| send_request(gateway))).await
}

/// Returns whether a gateway of `pool` reports that a consumer of release 0.5.0 has followed `lane_id`, or does not answer.
///
/// Neither answer is a proof: a gateway can lose a position, and a stranger can leave one at an open gateway.
pub async fn may_have_earlier_consumer(pool: &GatewayPool, lane_id: LaneId) -> bool {
    // A sink leaves only a claim, and a database also leaves a position with its own secret.
    send_claim(pool, &format!("{}?all_replies=true", paths::POSITIONS), lane_id, 0).await.iter().any(|result| {
        match result {
            Ok(reply) => reply.has_other_consumer || (1..FINAL_COUNTER).contains(&reply.latest.position.counter),
            // This server stores no positions.
            Err(GatewayError::Refused(error)) if error.code == ErrorCode::NotFound => false,
            Err(_) => true,
        }
    })
}

/// Makes the gateways of `pool` tell each bridge of release 0.5.0 that starts on `lane_id` that it is replaced.
pub async fn replace_earlier_bridges(pool: &GatewayPool, lane_id: LaneId) {
    send_claim(pool, paths::POSITIONS, lane_id, FINAL_COUNTER).await;
}
