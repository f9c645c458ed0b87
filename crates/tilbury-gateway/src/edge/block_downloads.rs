//! Downloads each block's receipts once, checks them against its hash, and has its deliveries prepared.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{RemoteHandle, Shared};
use parking_lot::Mutex;
use tilbury_api::{RecentBlock, paths};
use tilbury_client::GatewayError;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{BlockId, Header, Height, Receipt, decode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{MAX_BLOCK_SIZE, RequestKind, Upstream};
use crate::push::{Dispatcher, MAX_PREPARED_BLOCK_COUNT};
use crate::receipt_block::ReceiptBlock;
use crate::recent_blocks::IndexedBlock;

/// Maximum number of unfinalized blocks that are downloaded on the word of one gateway.
const MAX_ANNOUNCED_BLOCK_COUNT: usize = MAX_PREPARED_BLOCK_COUNT / 2;
/// Limits of the encodings of those blocks. One has 220,000 transfers, and a larger one is downloaded once it is certified.
const MAX_ANNOUNCED_BLOCK_SIZE: usize = 32 << 20;
const MAX_ANNOUNCED_TOTAL_SIZE: usize = 4 * MAX_ANNOUNCED_BLOCK_SIZE;

struct DownloadedBlock {
    id: BlockId,
    content: RecentBlock,
    tree: MerkleTree,
}

impl ReceiptBlock for DownloadedBlock {
    fn get_id(&self) -> BlockId {
        self.id
    }

    fn get_header(&self) -> &Header {
        &self.content.header
    }

    fn get_receipts(&self) -> &[Receipt] {
        &self.content.receipts
    }

    fn get_tree(&self) -> &MerkleTree {
        &self.tree
    }
}

/// Decodes `bytes`, which must be the block `id`.
fn verify_block(id: BlockId, bytes: &[u8]) -> Result<Arc<IndexedBlock>, GatewayError> {
    let content: RecentBlock = decode(bytes)?;
    let tree = MerkleTree::new(content.receipts.iter().map(Receipt::compute_leaf).collect());
    if content.header.compute_id() != id {
        return Err(GatewayError::ForeignBlock { block: content.header.compute_id(), expected_block: id });
    } else if tree.compute_root() != content.header.receipts_root {
        return Err(GatewayError::Malformed(format!(
            "the receipts of block {} do not match its receipts_root",
            id.height
        )));
    }
    Ok(IndexedBlock::new(Arc::new(DownloadedBlock { id, content, tree })))
}

/// It yields the block with its share of a budget, or `None` if no gateway has served it. Dropping all clones cancels it.
type Download = Shared<RemoteHandle<Option<(Arc<IndexedBlock>, Arc<Option<OwnedSemaphorePermit>>)>>>;

pub(super) struct BlockDownloads {
    upstream: Arc<Upstream>,
    dispatcher: Arc<Mutex<Dispatcher>>,
    /// Each download of a block above the finalized tip, with the index of the gateway that named the block.
    downloads: Mutex<BTreeMap<BlockId, (usize, Download)>>,
    /// The bytes that remain for the announcements of each gateway.
    budgets: Vec<Arc<Semaphore>>,
}

impl BlockDownloads {
    pub(super) fn new(upstream: Arc<Upstream>, dispatcher: Arc<Mutex<Dispatcher>>) -> Self {
        let budgets = upstream.links.iter().map(|_| Arc::new(Semaphore::new(MAX_ANNOUNCED_TOTAL_SIZE))).collect();
        Self { upstream, dispatcher, downloads: Mutex::default(), budgets }
    }

    /// Starts to download the block `id`, which the gateway at `gateway_index` claims to have executed.
    pub(super) fn prefetch_block(&self, id: BlockId, gateway_index: usize) {
        let announced_count = self.downloads.lock().values().filter(|(index, _)| *index == gateway_index).count();
        if announced_count < MAX_ANNOUNCED_BLOCK_COUNT && id.height > self.upstream.tips.get_finalized_height() {
            drop(self.start_download(id, gateway_index, Some(self.budgets[gateway_index].clone())));
        }
    }

    /// Returns the certified block `id`, which the gateway at `gateway_index` should have.
    pub(super) async fn fetch_block(&self, id: BlockId, gateway_index: usize) -> Option<Arc<IndexedBlock>> {
        let prefetch = self.downloads.lock().get(&id).map(|it| it.1.clone());
        let download_block = async || Some(self.start_download(id, gateway_index, None).await?.0);
        let Some(prefetch) = prefetch else { return download_block().await };
        // The gateway that announced the block can have stalled, while the others did not have it yet.
        match tokio::time::timeout(self.upstream.get_hedge_delay(RequestKind::Feed), prefetch.clone()).await {
            Ok(Some((block, _))) => Some(block),
            _ => {
                self.downloads.lock().remove(&id);
                tokio::select! {
                    Some((block, _)) = prefetch => Some(block),
                    block = download_block() => block,
                }
            }
        }
    }

    /// Returns the download of `id`. It starts one unless one is running or has succeeded. An uncertified block has a `budget`.
    fn start_download(&self, id: BlockId, gateway_index: usize, budget: Option<Arc<Semaphore>>) -> Download {
        let mut downloads = self.downloads.lock();
        if let Some((_, download)) =
            downloads.get(&id).filter(|(_, it)| !matches!(it.clone().now_or_never(), Some(None)))
        {
            return download.clone();
        }
        let (upstream, dispatcher) = (self.upstream.clone(), self.dispatcher.clone());
        let download_block = async move {
            let mut request = UpstreamRequest::new_get(paths::fill_path(paths::RECENT_BLOCK, id.hash));
            (request.preferred_index, request.max_response_size) = (Some(gateway_index), MAX_BLOCK_SIZE);
            let mut permit = None;
            if let Some(budget) = budget {
                request.max_response_size = MAX_ANNOUNCED_BLOCK_SIZE;
                permit = budget.acquire_many_owned(MAX_ANNOUNCED_BLOCK_SIZE as u32).await.ok();
            }
            let parse_block = |response: UpstreamResponse| {
                response.check_on_blocking_thread(move |body| Ok((verify_block(id, body)?, body.len())))
            };
            let result = upstream.send_request(RequestKind::Feed, &request, parse_block).await;
            let (block, size) = result
                .inspect_err(|failure| tracing::debug!(%id.height, error = %failure.0, "download failed"))
                .ok()?;
            dispatcher.lock().prepare_block(block.clone());
            Some((block, Arc::new(permit.and_then(|mut permit| permit.split(size)))))
        };
        let (task, handle) = download_block.remote_handle();
        tokio::spawn(task);
        let download = handle.shared();
        downloads.insert(id, (gateway_index, download.clone()));
        download
    }

    pub(super) fn forget_blocks(&self, finalized_height: Height) {
        self.downloads.lock().retain(|id, _| id.height > finalized_height);
    }
}
