//! The newest blocks that the gateway knows: finalized, committed, and executed but not final.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tilbury_api::{ErrorCode, FinalityMode, Status};
use tilbury_types::{BlockId, ChainId, FinalityProof, Genesis, Header, HeaderProof, Height, encode};
use tokio::sync::watch;

use crate::backend::Backend;
use crate::failure::{Failure, Result};
use crate::recent_blocks::{IndexedBlock, RecentBlocks};
use crate::running_time::limit_running_time;

/// Maximum time for which a request waits for a height that the client or the node has already seen.
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(2);

/// The highest block that one kind of certificate proves.
pub(crate) struct Tip {
    pub(crate) id: BlockId,
    pub(crate) header: Header,
    /// Absent for the genesis block.
    proof: Option<Arc<FinalityProof>>,
    /// The encoding of `HeaderProof::Finality(proof)`, which all pushes of this block share.
    pub(crate) encoded_header_proof: Vec<u8>,
    /// Time from the start of the block's slot to the arrival of the proof.
    pub(crate) latency_ms: u64,
}

impl Tip {
    pub(crate) fn new(proof: Arc<FinalityProof>, latency_ms: u64) -> Self {
        let encoded_header_proof = encode(&HeaderProof::Finality((*proof).clone()));
        let header = proof.get_proven_header().clone();
        Self { id: header.compute_id(), header, proof: Some(proof), encoded_header_proof, latency_ms }
    }

    /// Returns the status of `backend` if it had no block above this finalized one, and lacked no receipt.
    pub(crate) fn build_status(&self, genesis: &Genesis, chain_id: ChainId, backend: &impl Backend) -> Status {
        let (height, timestamp_ms) = (self.id.height, genesis.parameters.get_slot_start_ms(self.header.slot));
        let serves_chain_data = backend.check_caught_up().is_ok();
        let is_isolated = serves_chain_data && backend.is_isolated();
        Status {
            chain_id,
            network_name: genesis.network_name.clone(),
            is_caught_up: serves_chain_data && !is_isolated,
            is_isolated,
            is_ready: backend.check_ready().is_ok(),
            head_height: height,
            head_timestamp_ms: timestamp_ms,
            justified_height: height,
            finalized_height: height,
            finalized_hash: self.id.hash,
            finalized_timestamp_ms: timestamp_ms,
            finality_latency_ms: self.latency_ms,
            term: genesis.parameters.get_open_term(height),
            first_receipt_height: Height(1),
            missing_receipt_ranges: Vec::new(),
            delivery_delay_ms: backend.get_delivery_delay_ms(),
            subscriber_count: 0,
        }
    }

    pub(crate) fn get_proof(&self) -> Result<&Arc<FinalityProof>> {
        self.proof.as_ref().ok_or_else(|| Failure::new(ErrorCode::NotFinal, "no block after genesis is final yet"))
    }
}

/// The state that the push thread and the receipt writer publish. No height in it ever decreases.
pub(crate) struct ChainTips {
    finalized: watch::Sender<Arc<Tip>>,
    /// The finalized block, or its child once that has a commit certificate.
    committed: watch::Sender<Arc<Tip>>,
    /// The height up to which every block is in memory or in the receipt store.
    pub(crate) readable_height: watch::Sender<Height>,
    /// The height up to which the receipt store is complete.
    pub(crate) stored_height: watch::Sender<Height>,
    /// The highest block that the node has skipped by loading a snapshot. No subscriber got its receipts.
    pub(crate) skipped_height: AtomicU64,
    /// The executed blocks that are not final.
    pub(crate) pending_blocks: watch::Sender<Vec<Arc<IndexedBlock>>>,
    pub(crate) recent_blocks: RecentBlocks,
}

impl ChainTips {
    pub(crate) fn new(genesis_header: Header) -> Self {
        let tip = Arc::new(Tip {
            id: genesis_header.compute_id(),
            header: genesis_header,
            proof: None,
            encoded_header_proof: Vec::new(),
            latency_ms: 0,
        });
        Self {
            finalized: watch::Sender::new(tip.clone()),
            committed: watch::Sender::new(tip),
            readable_height: watch::Sender::new(Height(0)),
            stored_height: watch::Sender::new(Height(0)),
            skipped_height: AtomicU64::new(0),
            pending_blocks: watch::Sender::default(),
            recent_blocks: RecentBlocks::default(),
        }
    }

    fn get_channel(&self, mode: FinalityMode) -> &watch::Sender<Arc<Tip>> {
        match mode {
            FinalityMode::DirectChild => &self.finalized,
            FinalityMode::Commit => &self.committed,
        }
    }

    pub(crate) fn get_finalized_tip(&self) -> Arc<Tip> {
        self.finalized.borrow().clone()
    }

    pub(crate) fn get_finalized_height(&self) -> Height {
        self.finalized.borrow().header.height
    }

    /// Makes `tip` the tip of `mode` if it is higher.
    pub(crate) fn raise_tip(&self, mode: FinalityMode, tip: &Arc<Tip>) {
        self.get_channel(mode).send_if_modified(|current| {
            let is_higher = tip.header.height > current.header.height;
            if is_higher {
                *current = tip.clone();
            }
            is_higher
        });
    }

    /// Makes `tip`, which has a direct-child certificate, the tip of both modes if it is higher.
    pub(crate) fn raise_finalized_tip(&self, tip: &Arc<Tip>) {
        self.raise_tip(FinalityMode::Commit, tip);
        self.raise_tip(FinalityMode::DirectChild, tip);
    }

    /// Returns the tip of `mode` once it is at `height` or above.
    pub(crate) async fn wait_for_tip(&self, mode: FinalityMode, height: Height) -> Result<Arc<Tip>> {
        wait_for_value(self.get_channel(mode), |tip| tip.header.height >= height).await.ok_or_else(|| {
            let message = format!("height {height} is above finalized height {}", self.get_finalized_height());
            Failure::new(ErrorCode::NotFinal, message)
        })
    }

    /// Waits until the history tree of the header at `anchor_height` is known. A client can be slightly ahead.
    pub(crate) async fn wait_for_anchor(&self, anchor_height: Height) -> Result<()> {
        let parent_height = anchor_height.previous().unwrap_or_default();
        self.wait_for_tip(FinalityMode::DirectChild, parent_height).await.map(drop)
    }

    pub(crate) fn get_tip(&self, mode: FinalityMode) -> Arc<Tip> {
        self.get_channel(mode).borrow().clone()
    }

    /// Returns the committed or final header at `height`, if it is in memory.
    pub(crate) fn find_header(&self, height: Height) -> Option<Header> {
        let (tips, blocks) = (
            [FinalityMode::Commit, FinalityMode::DirectChild].map(|it| self.get_tip(it)),
            self.recent_blocks.list_blocks(height),
        );
        let mut headers =
            tips.iter().map(|tip| &tip.header).chain(blocks.iter().map(|block| block.executed.get_header()));
        headers.find(|header| header.height == height).cloned()
    }

    pub(crate) fn watch_tip(&self, mode: FinalityMode) -> watch::Receiver<Arc<Tip>> {
        self.get_channel(mode).subscribe()
    }

    /// Returns the height of the tip of `mode`, and the consecutive blocks in memory that end with it.
    pub(crate) fn list_proven_blocks(&self, mode: FinalityMode) -> (Height, Vec<Arc<IndexedBlock>>) {
        let id = self.get_channel(mode).borrow().id;
        // A block becomes recent before it ceases to be pending, so this order cannot miss it.
        let mut blocks = Vec::from_iter(self.find_pending_block(id));
        for block in self.recent_blocks.list_blocks(id.height).into_iter().rev() {
            if block.get_height().0 + blocks.len() as u64 == id.height.0 {
                blocks.push(block);
            }
        }
        blocks.reverse();
        (id.height, blocks)
    }

    pub(crate) fn find_pending_block(&self, id: BlockId) -> Option<Arc<IndexedBlock>> {
        self.pending_blocks.borrow().iter().find(|block| block.executed.get_id() == id).cloned()
    }

    /// Returns the finalized tip once `progress`, which is `readable_height` or `stored_height`, has reached it.
    pub(crate) async fn wait_for_receipts(&self, progress: &watch::Sender<Height>) -> Result<Arc<Tip>> {
        let tip = self.get_finalized_tip();
        let height = tip.header.height;
        match wait_for_value(progress, |reached_height| *reached_height >= height).await {
            Some(_) => Ok(tip),
            None => Err(Failure::new(ErrorCode::Overloaded, format!("receipts of height {height} are not stored yet"))),
        }
    }
}

async fn wait_for_value<T: Clone>(channel: &watch::Sender<T>, is_ready: impl Fn(&T) -> bool) -> Option<T> {
    let value = channel.borrow().clone();
    if is_ready(&value) {
        return Some(value);
    }
    let wait = async { Some(channel.subscribe().wait_for(is_ready).await.ok()?.clone()) };
    Box::pin(limit_running_time(HEIGHT_TIMEOUT, wait)).await?
}
