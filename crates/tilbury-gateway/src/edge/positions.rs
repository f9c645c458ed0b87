//! Passes a consumer's position to all gateways, so that it is found whichever of them answers later.

use std::sync::Arc;
use std::time::Duration;

use axum::http::Method;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tilbury_api::{ErrorCode, paths};
use tilbury_client::{GatewayError, limit_response_time};
use tilbury_terminal::position::{PositionReply, SignedPosition};
use tilbury_types::{ChainId, decode, encode};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::gateway_link::UpstreamRequest;
use super::upstream::Upstream;
use crate::backend::RequiredReplies;
use crate::failure::{Failure, Result};

/// Each gateway has its own limit, so that one which does not answer delays no request to another.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// Time after which the replies so far suffice. A consumer with several edges waits 1.5 s for all.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REPLY_SIZE: usize = 4096;

pub(super) struct PositionForwarder {
    upstream: Arc<Upstream>,
    chain_id: ChainId,
    permits: Vec<Semaphore>,
}

/// Returns the reply of each gateway that stores positions, or fails if one of them gives none.
async fn collect_all_replies(
    mut requests: FuturesUnordered<JoinHandle<std::result::Result<PositionReply, GatewayError>>>,
) -> Result<Vec<PositionReply>> {
    let mut replies = Vec::new();
    while let Some(result) = requests.next().await {
        match result.map_err(Failure::new_internal)? {
            Ok(reply) => replies.push(reply),
            Err(GatewayError::Refused(error)) if error.code == ErrorCode::NotFound => {}
            Err(error) => {
                let message = format!("a gateway of the edge has not answered for the position: {error}");
                return Err(Failure::new(ErrorCode::NotCaughtUp, message));
            }
        }
    }
    Ok(replies)
}

impl PositionForwarder {
    pub(super) fn new(upstream: Arc<Upstream>, chain_id: ChainId) -> Arc<Self> {
        let permits = upstream.links.iter().map(|_| Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)).collect();
        Arc::new(Self { upstream, chain_id, permits })
    }

    /// Returns the merged replies of the gateways.
    pub(super) async fn exchange_position(
        self: &Arc<Self>,
        signed: SignedPosition,
        required: RequiredReplies,
    ) -> Result<PositionReply> {
        // The tasks outlive the call, so that a slower gateway stores the position too.
        let spawn_request = |index| tokio::spawn(self.clone().send_position(index, encode(&signed)));
        let mut requests: FuturesUnordered<_> = (0..self.permits.len()).map(spawn_request).collect();
        if required == RequiredReplies::All {
            return Ok(self.merge_replies(signed, collect_all_replies(requests).await?));
        }
        let (deadline, mut replies) = (Instant::now() + COLLECTION_TIMEOUT, Vec::new());
        let mut failure = Failure::new(ErrorCode::NotFound, "the edge's gateways store no positions");
        while replies.is_empty() {
            match requests.next().await.transpose().map_err(Failure::new_internal)? {
                Some(Ok(reply)) if reply.latest == signed || signed.is_superseded_by(&reply.latest, &self.chain_id) => {
                    replies.push(reply)
                }
                // An honest gateway returns no other position, so this reply must not end the wait for one.
                Some(Ok(_)) => {}
                Some(Err(GatewayError::Refused(error)))
                    if matches!(error.code, ErrorCode::NotFound | ErrorCode::Internal) => {}
                Some(Err(error)) => {
                    failure = Failure::new(
                        ErrorCode::NotCaughtUp,
                        format!("no gateway of the edge has stored the position: {error}"),
                    )
                }
                None => return Err(failure),
            }
        }
        while required == RequiredReplies::Timely
            && let Ok(Some(result)) = timeout_at(deadline, requests.next()).await
        {
            replies.extend(result.map_err(Failure::new_internal)?);
        }
        Ok(self.merge_replies(signed, replies))
    }

    fn merge_replies(&self, signed: SignedPosition, replies: Vec<PositionReply>) -> PositionReply {
        let has_other_consumer = replies.iter().any(|reply| reply.has_other_consumer);
        // A forged position with a higher `counter` must not hide a valid one.
        let later_positions =
            replies.into_iter().map(|reply| reply.latest).filter(|it| signed.is_superseded_by(it, &self.chain_id));
        let latest = later_positions.max_by_key(|later| later.position.counter);
        PositionReply { latest: latest.unwrap_or(signed), has_other_consumer }
    }

    async fn send_position(
        self: Arc<Self>,
        index: usize,
        body: Vec<u8>,
    ) -> std::result::Result<PositionReply, GatewayError> {
        let mut request = UpstreamRequest::new_get(paths::POSITIONS.to_owned());
        (request.method, request.body, request.max_response_size) = (Method::POST, body.into(), MAX_REPLY_SIZE);
        limit_response_time(REQUEST_TIMEOUT, async {
            let _permit = self.permits[index].acquire().await;
            Ok(decode(&self.upstream.links[index].send_request(&request, false).await?.body)?)
        })
        .await
    }
}
