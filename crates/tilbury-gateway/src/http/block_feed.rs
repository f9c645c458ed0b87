//! What edges follow: the announcements of new blocks, and their receipts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::header;
use axum::response::IntoResponse;
use tilbury_api::{
    BINARY_MEDIA_TYPE, BLOCK_FEED_HEARTBEAT_MS, BlockFeedMessage, CHAIN_ID_HEADER, ErrorCode, FinalityMode, paths,
};
use tilbury_types::{FinalityCertificate, Hash, Height, encode};

use super::admission::Client;
use super::request::Path;
use super::response::BinaryBody;
use super::subscription::CONTROL_READ_LIMITS;
use super::upgrade::upgrade_connection;
use crate::failure::{Failure, Result};
use crate::service::{ApiService, SharedService};
use crate::websocket::{Closure, Frames, Socket};

const BLOCK_CHUNK_SIZE: usize = 32 << 10;

/// Opens a WebSocket that announces each executed block and each certificate, as binary `BlockFeedMessage`s.
#[utoipa::path(get, path = paths::BLOCK_FEED, tag = "chain", responses((status = 101, description = "The WebSocket is open")))]
pub(super) async fn open_block_feed(
    State(service): SharedService,
    Extension(client): Extension<Client>,
    request: Request,
) -> Result<impl IntoResponse> {
    let permit = service.limits.block_feeds.reserve(1)?;
    let headers = [(CHAIN_ID_HEADER, service.chain_id.to_string())];
    let write_buffers = service.limits.write_buffers.clone();
    let response = upgrade_connection(request, CONTROL_READ_LIMITS, write_buffers, async move |mut socket| {
        let Err(closure) = serve_block_feed(&service, &client, &mut socket).await;
        socket.close_connection(closure).await;
        drop(permit);
    });
    Ok((headers, response))
}

async fn serve_block_feed(
    service: &ApiService,
    client: &Client,
    socket: &mut Socket,
) -> std::result::Result<Infallible, Closure> {
    let [mut finalized, mut committed] =
        [FinalityMode::DirectChild, FinalityMode::Commit].map(|it| service.tips.watch_tip(it));
    let mut pending = service.tips.pending_blocks.subscribe();
    let (mut finalized_height, mut committed_height, mut announced_ids) = (Height(0), Height(0), Vec::new());
    loop {
        client.check_token(service).map_err(|failure| failure.record_refusal().code)?;
        // In this order, the committed block is at most the child of the finalized one.
        let (committed_tip, finalized_tip) =
            (committed.borrow_and_update().clone(), finalized.borrow_and_update().clone());
        let pending_ids = Vec::from_iter(pending.borrow_and_update().iter().map(|block| block.executed.get_id()));
        let new_ids = pending_ids.iter().copied().filter(|id| !announced_ids.contains(id));
        let mut messages = Vec::from_iter(new_ids.map(BlockFeedMessage::Executed));
        announced_ids = pending_ids;
        for (tip, is_commit, sent_height) in
            [(finalized_tip, false, &mut finalized_height), (committed_tip, true, &mut committed_height)]
        {
            // The committed tip gets a direct-child certificate first, before requests count that block as final.
            if let Ok(proof) = tip.get_proof()
                && matches!(proof.certificate, FinalityCertificate::Commit(_)) == is_commit
                && tip.id.height > *sent_height
            {
                messages.push(BlockFeedMessage::Certificate(Box::new((**proof).clone())));
                *sent_height = tip.id.height;
            }
        }
        let status = serde_json::to_string(&service.build_status()).expect("a status has only string keys");
        messages.push(BlockFeedMessage::Status(status));
        let mut frames = Frames::default();
        messages.iter().for_each(|message| frames.push_message(&[&encode(message)]));
        socket.send_frames(frames).await?;
        tokio::select! {
            _ = finalized.changed() => {}
            _ = committed.changed() => {}
            _ = pending.changed() => {}
            () = tokio::time::sleep(Duration::from_millis(BLOCK_FEED_HEARTBEAT_MS)) => {}
            message = socket.receive_message() => if message?.is_some() || client.admit_message(service).is_err() {
                return Err(ErrorCode::MalformedRequest.into());
            }
        }
    }
}

/// Returns the header and the receipts of a block that is not final yet, or is one of the last eight final ones.
#[utoipa::path(get, path = paths::RECENT_BLOCK, tag = "chain", params(("hash" = String, Path)),
    responses((status = 200, description = "Borsh `RecentBlock`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_recent_block(
    State(service): SharedService,
    Path(hash): Path<Hash>,
) -> Result<impl IntoResponse> {
    let report_absence = move || Failure::new(ErrorCode::NotFound, format!("block {hash} is not in memory"));
    let mut blocks = service.tips.pending_blocks.borrow().clone();
    blocks.extend(service.tips.recent_blocks.list_blocks(Height(u64::MAX)));
    let block = blocks.into_iter().find(|block| block.executed.get_id().hash == hash).ok_or_else(report_absence)?;
    let size = block.wait_for_encoding().await?.len();
    // All downloads share one encoding, and a slow one keeps no block in memory.
    let block = Arc::downgrade(&block);
    let copy_chunk = move |offset: usize| {
        let range = offset..size.min(offset + BLOCK_CHUNK_SIZE);
        let chunk = block.upgrade().and_then(|block| Some(Bytes::copy_from_slice(&block.get_encoding()?[range])));
        chunk.ok_or_else(|| report_absence().record_refusal())
    };
    let chunks = futures_util::stream::iter((0..size).step_by(BLOCK_CHUNK_SIZE).map(copy_chunk));
    let headers = [(header::CONTENT_TYPE, BINARY_MEDIA_TYPE.into()), (header::CONTENT_LENGTH, size.to_string())];
    Ok((headers, Body::from_stream(chunks)))
}
