//! The headers of committed blocks, with which clients compare the proofs of other gateways.

use std::convert::Infallible;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::response::IntoResponse;
use tilbury_api::{CHAIN_ID_HEADER, COMMIT_FEED_HEARTBEAT_MS, CommitFeedMessage, ErrorCode, FinalityMode, paths};
use tilbury_types::{Header, Height, encode};
use tokio::time::{Instant, sleep_until};

use super::admission::Client;
use super::subscription::CONTROL_READ_LIMITS;
use super::upgrade::upgrade_connection;
use crate::chain_tips::ChainTips;
use crate::failure::Result;
use crate::service::{ApiService, SharedService};
use crate::websocket::{Closure, Frames, Socket};

/// Number of blocks below the committed one that a client gets if it lacks them. They link that block to the chain of
/// a gateway that trails, and one that trails by more is not caught up.
const MAX_ANCESTOR_COUNT: u64 = 3;

/// Opens a WebSocket that carries the header of each committed block, as binary `CommitFeedMessage`s.
#[utoipa::path(get, path = paths::COMMIT_FEED, tag = "chain", responses((status = 101, description = "The WebSocket is open")))]
pub(super) async fn open_commit_feed(
    State(service): SharedService,
    Extension(client): Extension<Client>,
    request: Request,
) -> Result<impl IntoResponse> {
    let permits = (service.limits.subscriptions.reserve(1)?, service.limits.commit_feeds.reserve(1)?);
    let headers = [(CHAIN_ID_HEADER, service.chain_id.to_string())];
    let write_buffers = service.limits.write_buffers.clone();
    let response = upgrade_connection(request, CONTROL_READ_LIMITS, write_buffers, async move |mut socket| {
        let Err(closure) = serve_commit_feed(&service, &client, &mut socket).await;
        Box::pin(socket.close_connection(closure)).await;
        drop(permits);
    });
    Ok((headers, response))
}

async fn serve_commit_feed(
    service: &ApiService,
    client: &Client,
    socket: &mut Socket,
) -> std::result::Result<Infallible, Closure> {
    let mut committed = service.tips.watch_tip(FinalityMode::Commit);
    let mut next_height = Height(0);
    loop {
        let check_result = client.check_token(service).and_then(|()| service.backend.check_caught_up());
        check_result.map_err(|failure| failure.record_refusal().code)?;
        let tip = committed.borrow_and_update().clone();
        socket.send_frames(build_frames(&service.tips, next_height, &tip.header)).await?;
        next_height = tip.header.height.next();

        let heartbeat_time = Instant::now() + Duration::from_millis(COMMIT_FEED_HEARTBEAT_MS);
        loop {
            tokio::select! {
                _ = committed.changed() => break,
                () = sleep_until(heartbeat_time) => break,
                message = socket.receive_message() => if message?.is_some() || client.admit_message(service).is_err() {
                    return Err(ErrorCode::MalformedRequest.into());
                }
            }
        }
    }
}

/// Returns the messages for a client that lacks the blocks from `next_height` to `tip`.
fn build_frames(tips: &ChainTips, next_height: Height, tip: &Header) -> Frames {
    if tip.height < next_height {
        return Frames::from_parts(&[&encode(&CommitFeedMessage::Heartbeat)]);
    }
    let first_height = next_height.0.max(tip.height.0.saturating_sub(MAX_ANCESTOR_COUNT));
    let ancestors = (first_height..tip.height.0).filter_map(|height| tips.find_header(Height(height)));
    let mut frames = Frames::default();
    for header in ancestors.chain([tip.clone()]) {
        frames.push_message(&[&encode(&CommitFeedMessage::Committed(header.into()))]);
    }
    frames
}
