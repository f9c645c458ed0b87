//! Uploads the blocks that the node had not archived when it replaced its log with a snapshot's block.

use tilbury_api::HeightRange;
use tilbury_archive::{Archive, Series, Span};

use super::segment_upload::{LocalChain, UploadError, upload_blocks};
use super::single_blocks::upload_incomplete_segment;
use super::uploader::iterate_segments;

impl LocalChain {
    /// Removes each copy of the block log, once `archive` has all its blocks.
    pub(super) async fn upload_log_copies(&self, archive: &Archive) -> Result<(), UploadError> {
        for number in self.stores.blocks.list_copies()? {
            let copy = self.stores.blocks.open_copy(number)?;
            let blocks = copy.get_reader();
            let range =
                blocks.get_retained_range().map(|it| HeightRange { first_height: *it.start(), last_height: *it.end() });
            for segment in range.into_iter().flat_map(iterate_segments) {
                if !archive.has_span(Series::Blocks, segment).await? {
                    upload_blocks(blocks, archive, segment).await?;
                }
                let last_height = segment.get_range().last_height;
                let last_block = blocks.read_block(last_height)?.ok_or(UploadError::Pruned(last_height))?;
                let report_cause = |cause| UploadError::UnusableSpan(segment.get_range(), cause);
                archive.check_span(Series::Blocks, segment, &last_block.header).await.map_err(report_cause)?;
            }
            for height in range.into_iter().flat_map(|range| [range.first_height, range.last_height]) {
                upload_incomplete_segment(blocks, archive, Span::from_height(height)).await?;
            }
            archive.check_id().await?;
            copy.remove_directory()?;
        }
        Ok(())
    }
}
