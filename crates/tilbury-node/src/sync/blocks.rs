//! Downloads final blocks. Their headers and proof are verified first, and their batches then come from several peers.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tilbury_storage::StoredBlock;
use tilbury_types::{Batch, Block, FinalityProof, Header, Height, NetworkKey};

use super::protocol::{BlockRange, MAX_RANGE_BLOCK_COUNT, SyncError, SyncRequest, send_request};
use super::{check_header_chain, create_verifier};
use crate::clock::get_time_ms;
use crate::context::Context;

/// Number of blocks whose batches are downloaded at once.
const CONCURRENT_BLOCK_COUNT: usize = 16;

/// Consecutive blocks whose finality `proof` shows.
pub(crate) struct VerifiedBlocks {
    pub(crate) blocks: Vec<StoredBlock>,
    pub(crate) proof: Arc<FinalityProof>,
}

/// Downloads about `block_count` blocks above `parent`: the range from `peers[0]`, and the batches from all `peers`.
pub(super) async fn download_blocks(
    context: &Arc<Context>,
    peers: &[NetworkKey],
    parent: &Header,
    block_count: u64,
) -> Result<VerifiedBlocks, SyncError> {
    let parameters = &context.genesis.parameters;
    let term = parameters.get_open_term(parent.height);
    let last_height = Height(parent.height.0 + block_count).min(parameters.get_last_height(term));
    let request = SyncRequest::Blocks { first_height: parent.height.next(), last_height };
    let BlockRange { blocks, proof } = send_request(&context.network, peers[0], request).await?;
    if blocks.len() as u64 > MAX_RANGE_BLOCK_COUNT {
        return Err(SyncError::from_peer("the block range is too long"));
    }
    let proven =
        create_verifier(context, term)?.verify_finality(&proof, get_time_ms()).map_err(SyncError::from_peer)?;
    check_header_chain(parent, blocks.iter().map(|block| &block.header), proven.get_header())?;
    let downloads = stream::iter(blocks.into_iter().enumerate()).map(|(index, block)| {
        let (context, peers) = (context.clone(), [peers[index % peers.len()], peers[0]]);
        // A task of its own lets the batches of several blocks decode in parallel.
        let task = tokio::spawn(async move {
            match download_batches(&context, peers[0], block.clone()).await {
                Err(_) if peers[0] != peers[1] => download_batches(&context, peers[1], block).await,
                result => result,
            }
        });
        async { task.await.map_err(|_| crate::NodeError::Stopped)? }
    });
    let blocks = downloads.buffered(CONCURRENT_BLOCK_COUNT).try_collect().await?;
    Ok(VerifiedBlocks { blocks, proof: Arc::new(proof) })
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
