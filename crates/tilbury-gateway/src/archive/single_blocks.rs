//! Uploads the blocks on both sides of a gap in the block log, which form no complete segment.

use tilbury_api::HeightRange;
use tilbury_archive::{Archive, Series, Span};
use tilbury_storage::BlockLogReader;
use tilbury_types::Height;

use super::segment_upload::{LocalChain, UploadError, read_block_content};

/// Uploads the part of `segment` that `blocks` has, unless that is all of it or `archive` has the segment.
pub(super) async fn upload_incomplete_segment(
    blocks: &BlockLogReader,
    archive: &Archive,
    segment: Span,
) -> Result<(), UploadError> {
    let Some(retained_range) = blocks.get_retained_range() else { return Ok(()) };
    let HeightRange { first_height, last_height } = segment.get_range();
    if retained_range.contains(&first_height) && retained_range.contains(&last_height) {
        return Ok(());
    }
    if archive.has_span(Series::Blocks, segment).await? {
        return Ok(());
    }
    let heights: Vec<Height> = segment.iterate_heights().filter(|height| retained_range.contains(height)).collect();
    for height in heights {
        let (block, batches) = read_block_content(blocks, height)?;
        archive.upload_single_block(&block, batches).await?;
    }
    Ok(())
}

impl LocalChain {
    /// Uploads the log's blocks before its first complete segment, if the unarchived `gaps` have the last of them.
    pub(super) async fn upload_first_blocks(&self, archive: &Archive, gaps: &[HeightRange]) -> Result<(), UploadError> {
        let Some(gap) = gaps.first() else { return Ok(()) };
        let segment = Span::from_height(gap.first_height);
        let HeightRange { first_height, last_height } = segment.get_range();
        // The uploads are in ascending order, so the last block shows that an earlier round has completed them.
        if gap.first_height > first_height
            && gap.last_height >= last_height
            && !archive.has_single_block(last_height).await?
        {
            upload_incomplete_segment(&self.stores.blocks, archive, segment).await?;
        }
        Ok(())
    }
}
