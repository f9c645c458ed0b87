//! Blocks beside a gap. No uploader has their whole segment, so each is an object of its own.

use tilbury_types::{Batch, Block, ChainId, Header, Height, decode, encode};

use crate::blocks::verify_block;
use crate::error::{ArchiveError, Result};
use crate::{Archive, Span};

fn format_path(height: Height) -> String {
    format!("blocks/single/{}.{height}", Span::from_height(height).format_path())
}

impl Archive {
    /// Returns whether the block at `height` is stored outside a segment.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if the request fails.
    pub async fn has_single_block(&self, height: Height) -> Result<bool> {
        self.has_object(&format_path(height)).await
    }

    /// Uploads `block` with its encoded `batches`.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if a request fails, or an existing object differs.
    pub async fn upload_single_block(&self, block: &Block, mut batches: Vec<Vec<u8>>) -> Result<()> {
        batches.insert(0, encode(block));
        self.create_object(&format_path(block.header.height), encode(&batches)).await
    }

    /// As [`Self::read_block`], for a block of [`Self::upload_single_block`].
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if the request fails, or `header` does not commit to the archived block.
    pub async fn read_single_block(&self, chain_id: &ChainId, header: &Header) -> Result<(Block, Vec<Batch>)> {
        let path = format_path(header.height);
        let records: Vec<Vec<u8>> =
            decode(&self.read_object(&path).await?).map_err(|cause| ArchiveError::new_corrupt(&path, cause))?;
        verify_block(chain_id, &records, header).map_err(|reason| ArchiveError::new_corrupt(&path, reason))
    }
}
