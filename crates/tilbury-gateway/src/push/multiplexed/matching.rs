//! Sends the receipts of the blocks in memory that a multiplexed subscription follows.

use std::sync::{Arc, Weak};

use tilbury_api::ReceiptStream;
use tilbury_types::{Address, Height, Receipt};

use super::MultiplexedSubscription;
use crate::push::session::Result;
use crate::recent_blocks::IndexedBlock;
use crate::websocket::Frames;

/// Number of receipts whose look-ups in the table cost as much as the search for one account in a block's index.
const INDEX_SEARCH_COST: usize = 16;
/// Number of receipts that are matched before other tasks run.
const MATCH_STEP_SIZE: usize = 4096;

impl MultiplexedSubscription {
    /// Matches the blocks above `matched_height` against the whole table.
    pub(super) async fn match_new_blocks(&mut self) -> Result<()> {
        let from_height = self.matched_height.next();
        let (tip_height, blocks) = self.list_blocks(from_height);
        let new_count = tip_height.next().0.saturating_sub(from_height.0) as usize;
        for block in &blocks[blocks.len().saturating_sub(new_count)..] {
            self.match_block(block, None).await?;
        }
        self.matched_height = tip_height;
        Ok(())
    }

    /// Matches all blocks in memory against `addresses`. The caller accounts for the blocks below `from_height`.
    pub(super) async fn match_accounts(&mut self, addresses: &[Address], from_height: Height) -> Result<()> {
        for block in self.list_blocks(from_height).1 {
            self.match_block(&block, Some(addresses)).await?;
        }
        Ok(())
    }

    /// Returns the tip's height and the blocks up to it, and records a miss if they start above `from_height`. The
    /// references are weak, so that a slow client keeps no block in memory.
    fn list_blocks(&mut self, from_height: Height) -> (Height, Vec<(Height, Weak<IndexedBlock>)>) {
        let (tip_height, blocks) = self.session.service.tips.list_proven_blocks(self.session.mode);
        let absent_height = Height(tip_height.0 - blocks.len() as u64);
        if absent_height >= from_height {
            self.missed_height = self.missed_height.max(Some(absent_height));
        }
        (tip_height, blocks.iter().map(|block| (block.get_height(), Arc::downgrade(block))).collect())
    }

    /// Sends the next receipts that `block` has for `addresses`, by default for all accounts.
    async fn match_block(
        &mut self,
        (height, block): &(Height, Weak<IndexedBlock>),
        addresses: Option<&[Address]>,
    ) -> Result<()> {
        let format = self.session.format;
        let mut candidates = None;
        while let Some(block) = block.upgrade() {
            let candidates = match &mut candidates {
                Some(candidates) => candidates,
                None => candidates.insert(self.list_candidates(&block, addresses).await.into_iter()),
            };
            let matches =
                candidates.take(MATCH_STEP_SIZE).filter(|index| self.advance_streams(block.get_receipt(*index)));
            let indices = Vec::from_iter(matches.take(format.get_part_length()));
            if !indices.is_empty() {
                let (header, part) =
                    (block.executed.get_header().clone(), format.encode_part(&*block.executed, indices.into_iter()));
                drop(block);
                let header_proof = self.session.encode_header_proof(&header).await?;
                self.session
                    .send_frames(Frames::from_parts(&[&[format.get_message_tag()], &header_proof, &part]))
                    .await?;
            }
            if candidates.len() == 0 {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
        self.missed_height = self.missed_height.max(Some(*height));
        Ok(())
    }

    /// Returns ascending indices that include those of the receipts of `addresses`, by default of all accounts.
    async fn list_candidates(&mut self, block: &Arc<IndexedBlock>, addresses: Option<&[Address]>) -> Vec<u32> {
        let receipt_count = block.executed.get_tree().get_leaf_count() as usize;
        if addresses.is_none() && self.table.list_addresses().len() * INDEX_SEARCH_COST >= receipt_count {
            return (0..receipt_count as u32).collect();
        }
        block.wait_for_stream_index().await;
        match addresses {
            Some(addresses) => block.find_accounts(addresses.iter().copied()),
            None => block.find_accounts(self.table.list_addresses()),
        }
    }

    /// Advances the streams in which `receipt` is the next, and returns whether there is one.
    pub(super) fn advance_streams(&mut self, receipt: &Receipt) -> bool {
        let mut is_next = false;
        for (stream, sequence) in ReceiptStream::list_positions(receipt) {
            let Some(next_sequence) = self.table.advance_stream(&stream, sequence..=sequence) else { continue };
            is_next |= sequence == next_sequence;
            // The check of a new account finds most of its backlog in memory.
            if sequence > next_sequence && !self.unchecked_addresses.contains(&stream.get_address()) {
                self.request_replay(stream);
            }
        }
        is_next
    }
}
