//! Keeps the receipts of the incomplete segments beside a gap, which no upload takes.

use std::sync::atomic::Ordering;

use tilbury_api::HeightRange;
use tilbury_archive::SEGMENT_BLOCK_COUNT;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Header, Height, Receipt};

use super::segment_upload::{LocalChain, UploadError};
use crate::receipts::store::BlockReceipts;

impl LocalChain {
    /// Copies the parts of the unarchived `ranges` below `end_height` that are due for deletion, and returns the height below
    /// which the logs are no longer needed. Until a part is due, an import can still complete its segments.
    pub(super) async fn copy_incomplete_segments(
        &self,
        ranges: &[HeightRange],
        end_height: Height,
    ) -> Result<Height, UploadError> {
        for range in ranges.iter().filter(|range| range.first_height < end_height) {
            let range = HeightRange { last_height: range.last_height.min(Height(end_height.0 - 1)), ..*range };
            let mut heights = (range.first_height.0..=range.last_height.0).map(Height);
            let Some(first_height) = heights.find(|height| !self.unarchived.has_block(*height)) else { continue };
            if !self.is_deletion_due(range.last_height)? {
                return Ok(first_height);
            }
            let copy_block = async |header: Header, receipts: &[Receipt]| {
                let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect());
                if tree.compute_root() != header.receipts_root {
                    return Err(tilbury_archive::ArchiveError::InvalidReceipts(header.height).into());
                }
                let timestamp_ms = self.parameters.get_slot_start_ms(header.slot);
                let block = BlockReceipts { height: header.height, timestamp_ms, receipts, tree: &tree };
                if !self.unarchived.has_block(block.height) {
                    self.unarchived.append_block(block)?;
                }
                Ok(())
            };
            let result = self.visit_receipts(HeightRange { first_height, ..range }, copy_block).await;
            self.unarchived.sync_stores()?;
            result?;
            tracing::info!(heights = %range, "keeping receipts whose segment is incomplete on this disk");
        }
        Ok(end_height)
    }

    /// A copy could exceed a configured size limit, so with one, the logs keep the block until that limit deletes it.
    fn is_deletion_due(&self, height: Height) -> Result<bool, UploadError> {
        let (Some(max_age_ms), None) = (self.retention.max_age_ms, self.retention.max_total_size) else {
            return Ok(false);
        };
        let Some(header) = self.stores.history.read_header(height)? else { return Ok(false) };
        let [block_ms, tip_ms] =
            [header.slot, self.tips.get_finalized_tip().header.slot].map(|it| self.parameters.get_slot_start_ms(it));
        // An import of old receipts is in the middle of a segment at most times.
        let is_importing = !height.0.is_multiple_of(SEGMENT_BLOCK_COUNT)
            && height.0 >= self.receipts.last_unavailable_height.load(Ordering::Relaxed);
        let is_expired = tip_ms.saturating_sub(block_ms) >= max_age_ms && !is_importing;
        Ok(is_expired || self.receipts.find_source_above_budget().is_some())
    }
}
