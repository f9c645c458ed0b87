//! Downloads single final blocks whose headers the node has stored, outside its sync.

use std::sync::Arc;

use tilbury_storage::StoredBlock;
use tilbury_sync::{BatchPage, Request};
use tilbury_types::{Batch, ChainId, Header, NetworkKey, decode};
use tokio::task::JoinSet;

use super::PeerReceiptClient;

pub(super) struct PeerBlockClient {
    client: PeerReceiptClient,
    chain_id: ChainId,
    /// The peer that has sent the latest block.
    holder: Option<NetworkKey>,
}

impl PeerBlockClient {
    pub(super) fn new(client: PeerReceiptClient, chain_id: ChainId) -> Self {
        Self { client, chain_id, holder: None }
    }

    /// Returns the block of the final `header`, unless no peer sends it now. It is safe to cancel.
    pub(super) async fn fetch_block(&mut self, header: &Header) -> Option<StoredBlock> {
        // A cancelled call forgets the holder, so a slow one does not keep the others from being asked.
        if let Some(holder) = self.holder.take()
            && let Some(stored) = self.fetch_from_peer(holder, header).await
        {
            return Some(stored);
        }
        let request = Request::Batches { height: header.height, first_index: 0, batch_count: 0 };
        let start_probe = |peer| {
            let client = self.client.clone();
            async move { client.fetch_response(peer, request).await.map(|_| peer) }
        };
        let probes = JoinSet::from_iter(self.client.list_peers().into_iter().map(start_probe));
        let mut holders = Vec::from_iter(probes.join_all().await.into_iter().flatten());
        while !holders.is_empty() {
            let holder = holders.swap_remove(rand::random_range(..holders.len()));
            if let Some(stored) = self.fetch_from_peer(holder, header).await {
                return Some(stored);
            }
        }
        None
    }

    /// Returns `None` unless `peer` sends exactly the block of `header`, and otherwise makes it the holder.
    async fn fetch_from_peer(&mut self, peer: NetworkKey, header: &Header) -> Option<StoredBlock> {
        let fetch_page = async |first_index: usize| {
            let (height, first_index) = (header.height, first_index as u32);
            let request = Request::Batches { height, first_index, batch_count: u32::MAX };
            decode::<BatchPage>(&self.client.fetch_response(peer, request).await?).ok()
        };
        let BatchPage { block, batches: mut encodings } = fetch_page(0).await?;
        // The header commits to the digests, and each digest to its batch.
        let block = block.filter(|block| block.header == *header && block.check_structure().is_ok())?;
        let (digests, mut batches) = (&block.body.batch_digests, Vec::new());
        loop {
            for bytes in encodings {
                let batch = Batch::decode(&self.chain_id, bytes).ok();
                batches.push(Arc::new(batch.filter(|batch| Some(&batch.get_digest()) == digests.get(batches.len()))?));
            }
            if batches.len() == digests.len() {
                self.holder = Some(peer);
                return Some(StoredBlock { block, batches });
            }
            encodings = Some(fetch_page(batches.len()).await?.batches).filter(|page| !page.is_empty())?;
        }
    }
}
