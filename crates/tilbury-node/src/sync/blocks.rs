//! Downloads final blocks. Their headers and proof are verified first, and their batches then come from several peers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tilbury_storage::StoredBlock;
use tilbury_types::{Batch, Block, FinalityProof, Header, Height, NetworkKey};

use super::hedge::run_hedged;
use super::protocol::{BlockRange, MAX_RANGE_BLOCK_COUNT, SyncError, SyncRequest, send_request};
use super::{check_header_chain, create_verifier};
use crate::clock::get_time_ms;
use crate::context::Context;

/// Number of blocks whose batches are downloaded at once.
const CONCURRENT_BLOCK_COUNT: usize = 16;
/// Time without a range after which the next peer is asked too. It exceeds any round trip.
const RANGE_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The same for the batches of one block, whose download can take several round trips.
const BATCH_HEDGE_DELAY: Duration = Duration::from_millis(1500);

/// Consecutive blocks whose finality `proof` shows.
pub(crate) struct VerifiedBlocks {
    pub(crate) blocks: Vec<StoredBlock>,
    pub(crate) proof: Arc<FinalityProof>,
}

/// Downloads about `block_count` blocks above `parent`: the range from the first of `peers` that answers, and the batches
/// from that one and the later ones. An error is that of `peers[0]`, unless only batches are missing.
pub(super) async fn download_blocks(
    context: &Arc<Context>,
    peers: &[NetworkKey],
    parent: &Header,
    block_count: u64,
) -> Result<VerifiedBlocks, SyncError> {
    let attempts: Vec<_> = peers.iter().map(|peer| download_range(context, *peer, parent, block_count)).collect();
    let (range_peer, BlockRange { blocks, proof }) = run_hedged(attempts, RANGE_HEDGE_DELAY).await?;
    // The peers before `range_peer` were slow or failed.
    let peers = &peers[peers.iter().take_while(|peer| **peer != range_peer).count()..];
    let downloads = stream::iter(blocks.into_iter().enumerate()).map(|(index, block)| {
        let (context, mut peers) = (context.clone(), vec![peers[index % peers.len()], range_peer]);
        peers.dedup();
        // A task of its own lets the batches of several blocks decode in parallel.
        let task = tokio::spawn(async move {
            let attempts: Vec<_> = peers.iter().map(|peer| download_batches(&context, *peer, block.clone())).collect();
            run_hedged(attempts, BATCH_HEDGE_DELAY).await
        });
        async { task.await.map_err(|_| crate::NodeError::Stopped)? }
    });
    let blocks = downloads.buffered(CONCURRENT_BLOCK_COUNT).try_collect().await?;
    Ok(VerifiedBlocks { blocks, proof: Arc::new(proof) })
}

/// Returns `peer` and its verified range of about `block_count` blocks above `parent`.
async fn download_range(
    context: &Context,
    peer: NetworkKey,
    parent: &Header,
    block_count: u64,
) -> Result<(NetworkKey, BlockRange), SyncError> {
    let parameters = &context.genesis.parameters;
    let term = parameters.get_open_term(parent.height);
    let last_height = Height(parent.height.0 + block_count).min(parameters.get_last_height(term));
    let request = SyncRequest::Blocks { first_height: parent.height.next(), last_height };
    let range: BlockRange = send_request(&context.network, peer, request).await?;
    if range.blocks.len() as u64 > MAX_RANGE_BLOCK_COUNT {
        return Err(SyncError::from_peer("the block range is too long"));
    }
    let proven =
        create_verifier(context, term)?.verify_finality(&range.proof, get_time_ms()).map_err(SyncError::from_peer)?;
    check_header_chain(parent, range.blocks.iter().map(|block| &block.header), proven.get_header())?;
    Ok((peer, range))
}

/// Downloads the batches of `block`, whose header is known to be final.
pub(super) async fn download_batches(
    context: &Context,
    peer: NetworkKey,
    block: Block,
) -> Result<StoredBlock, SyncError> {
    block.check_structure().map_err(SyncError::from_peer)?;
    let digests = &block.body.batch_digests;
    let mut batches = Vec::with_capacity(digests.len());
    while batches.len() < digests.len() {
        let request = SyncRequest::Batches { height: block.header.height, first_index: batches.len() as u32 };
        let page: Vec<Vec<u8>> = send_request(&context.network, peer, request).await?;
        if page.is_empty() {
            return Err(SyncError::Unavailable);
        }
        for bytes in page {
            let batch = Batch::decode(&context.chain_id, bytes).map_err(SyncError::from_peer)?;
            if digests.get(batches.len()) != Some(&batch.get_digest()) {
                return Err(SyncError::from_peer("a batch is not the one that its block names"));
            }
            batches.push(Arc::new(batch));
        }
        tokio::task::yield_now().await;
    }
    Ok(StoredBlock { block, batches })
}
