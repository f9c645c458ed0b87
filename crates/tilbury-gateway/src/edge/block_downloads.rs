//! Downloads each block's receipts once, checks them against its hash, and has its deliveries prepared.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tilbury_api::{RecentBlock, paths};
use tilbury_client::GatewayError;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{BlockId, Header, Height, Receipt, decode};

use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream};
use crate::push::{Dispatcher, MAX_PREPARED_BLOCK_COUNT};
use crate::receipt_block::ReceiptBlock;
use crate::recent_blocks::IndexedBlock;

/// Maximum number of unfinalized blocks that are downloaded on the word of one gateway.
const MAX_ANNOUNCED_BLOCK_COUNT: usize = MAX_PREPARED_BLOCK_COUNT / 2;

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

/// It yields `None` if no gateway has served the block.
type Download = Shared<BoxFuture<'static, Option<Arc<IndexedBlock>>>>;

pub(super) struct BlockDownloads {
    upstream: Arc<Upstream>,
    dispatcher: Arc<Mutex<Dispatcher>>,
    /// Each download of a block above the finalized tip, with the index of the gateway that named the block.
    downloads: Mutex<BTreeMap<BlockId, (usize, Download)>>,
}

impl BlockDownloads {
    pub(super) fn new(upstream: Arc<Upstream>, dispatcher: Arc<Mutex<Dispatcher>>) -> Self {
        Self { upstream, dispatcher, downloads: Mutex::default() }
    }

    /// Starts to download the block `id`, which the gateway at `gateway_index` claims to have executed.
    pub(super) fn prefetch_block(&self, id: BlockId, gateway_index: usize) {
        let announced_count = self.downloads.lock().values().filter(|(index, _)| *index == gateway_index).count();
        if announced_count < MAX_ANNOUNCED_BLOCK_COUNT && id.height > self.upstream.tips.get_finalized_height() {
            drop(self.start_download(id, gateway_index));
        }
    }

    /// Returns the certified block `id`, which the gateway at `gateway_index` should have.
    pub(super) async fn fetch_block(&self, id: BlockId, gateway_index: usize) -> Option<Arc<IndexedBlock>> {
        let prefetch = self.downloads.lock().get(&id).map(|it| it.1.clone());
        let Some(prefetch) = prefetch else { return self.start_download(id, gateway_index).await };
        // The gateway that announced the block can have stalled, while the others did not have it yet.
        match tokio::time::timeout(self.upstream.get_hedge_delay(RequestKind::Feed), prefetch.clone()).await {
            Ok(Some(block)) => Some(block),
            _ => {
                self.downloads.lock().remove(&id);
                tokio::select! {
                    Some(block) = prefetch => Some(block),
                    block = self.start_download(id, gateway_index) => block,
                }
            }
        }
    }

    /// Returns the download of `id`. It starts one unless one is running or has succeeded.
    fn start_download(&self, id: BlockId, gateway_index: usize) -> Download {
        let mut downloads = self.downloads.lock();
        if let Some((_, download)) =
            downloads.get(&id).filter(|(_, it)| !matches!(it.clone().now_or_never(), Some(None)))
        {
            return download.clone();
        }
        let (upstream, dispatcher) = (self.upstream.clone(), self.dispatcher.clone());
        let task = tokio::spawn(async move {
            let mut request = UpstreamRequest::new_get(paths::fill_path(paths::RECENT_BLOCK, id.hash));
            request.preferred_index = Some(gateway_index);
            let parse_block = |it: UpstreamResponse| it.check_on_blocking_thread(move |body| verify_block(id, body));
            let result = upstream.send_request(RequestKind::Feed, &request, parse_block).await;
            let block = result
                .inspect_err(|failure| tracing::debug!(%id.height, error = %failure.0, "download failed"))
                .ok()?;
            dispatcher.lock().prepare_block(block.clone());
            Some(block)
        });
        let download = task.map(|result| result.ok().flatten()).boxed().shared();
        downloads.insert(id, (gateway_index, download.clone()));
        download
    }

    pub(super) fn forget_blocks(&self, finalized_height: Height) {
        self.downloads.lock().retain(|id, _| id.height > finalized_height);
    }
}
