//! Copies one segment from the gateway's own stores to the archive.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tilbury_api::{ExportQuery, HeightRange};
use tilbury_archive::{Archive, ArchiveError, BlockSegmentWriter, HeaderSource, ReceiptSegmentWriter, Series, Span};
use tilbury_node::ChainStores;
use tilbury_storage::{BlockLogReader, StorageError};
use tilbury_types::{Block, ChainParameters, Header, Height, Receipt};

use crate::chain_tips::ChainTips;
use crate::receipts::local::LocalReceipts;
use crate::receipts::store::ReceiptRetention;
use crate::receipts::unarchived_stores::UnarchivedStores;

#[derive(Debug, thiserror::Error)]
pub(super) enum UploadError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("this gateway no longer has block {0}")]
    Pruned(Height),
    #[error(
        "the location is not this gateway's archive, or that has lost its objects; mount or restore the archive. To accept \
         its loss, stop the gateway and delete {}", .0.display()
    )]
    OtherArchive(PathBuf),
    #[error("the archive's copy of heights {0} is unusable, so this gateway keeps its own: {1}")]
    UnusableSpan(HeightRange, ArchiveError),
    #[error("the archived headers of heights {0} are damaged, or of another fork")]
    ForeignHeaders(HeightRange),
}

pub(super) fn report_failure(series: Series, error: &dyn std::fmt::Display) {
    tracing::error!(series = series.get_name(), %error, "cannot update the archive of gateway.archive_store");
    metrics::counter!("tilbury_gateway_archive_failures_total").increment(1);
}

/// Returns the block at `height` with its encoded batches.
pub(super) fn read_block_content(
    blocks: &BlockLogReader,
    height: Height,
) -> Result<(Block, Vec<Vec<u8>>), UploadError> {
    let content = blocks.read_block(height)?.zip(blocks.read_batch_bytes(height, 0, usize::MAX)?);
    content.ok_or(UploadError::Pruned(height))
}

pub(super) async fn upload_blocks(
    blocks: &BlockLogReader,
    archive: &Archive,
    segment: Span,
) -> Result<(), UploadError> {
    let mut writer = BlockSegmentWriter::new(archive, segment);
    for height in segment.iterate_heights() {
        let (block, batches) = read_block_content(blocks, height)?;
        writer.add_block(&block, batches).await?;
    }
    Ok(writer.finish_segment().await?)
}

/// The final blocks and receipts on the gateway's disk.
pub(crate) struct LocalChain {
    pub(crate) stores: ChainStores,
    pub(crate) receipts: Arc<LocalReceipts>,
    pub(crate) unarchived: Arc<UnarchivedStores>,
    pub(crate) retention: ReceiptRetention,
    pub(crate) parameters: ChainParameters,
    pub(crate) tips: Arc<ChainTips>,
}

impl LocalChain {
    pub(super) fn create_header_source(&self) -> Arc<HeaderSource> {
        let history = self.stores.history.clone();
        Arc::new(move |height| {
            let header =
                history.read_header(height).inspect_err(|error| tracing::error!(%error, "cannot read a header"));
            header.ok().flatten().ok_or(ArchiveError::MissingHeader(height))
        })
    }

    /// Returns the newest consecutive heights that have headers, and so can be proven.
    pub(super) fn read_header_range(&self) -> Result<HeightRange, StorageError> {
        let last_height = self.stores.history.read_end_height()?.previous().unwrap_or_default();
        let first_height = self.stores.history.find_gap(last_height)?.map_or(Height(1), |gap| gap.end().next());
        Ok(HeightRange { first_height, last_height })
    }

    /// Returns the stored heights of `series` in ascending order.
    pub(super) fn list_ranges(&self, series: Series) -> Vec<HeightRange> {
        match series {
            Series::Receipts => self.receipts.list_stored_ranges(),
            Series::Blocks => Vec::from_iter(
                (self.stores.blocks.get_retained_range())
                    .map(|range| HeightRange { first_height: *range.start(), last_height: *range.end() }),
            ),
            Series::Headers => self.list_segments_without_receipts(),
        }
    }

    /// Returns the heights of the segments that lack any receipts on this disk, in ascending order.
    fn list_segments_without_receipts(&self) -> Vec<HeightRange> {
        let missing_ranges = self.receipts.list_missing_ranges(*self.tips.stored_height.borrow());
        let extend_to_segments = |range: HeightRange| HeightRange {
            first_height: Span::from_height(range.first_height).get_range().first_height,
            last_height: Span::from_height(range.last_height).get_range().last_height,
        };
        missing_ranges.into_iter().map(extend_to_segments).collect()
    }

    /// Exempts the heights of `series` from `first_height` on from pruning, except by a configured size limit.
    pub(super) fn retain_heights(&self, series: Series, first_height: Height) {
        let height = match series {
            Series::Receipts => &self.receipts.first_unarchived_height,
            Series::Blocks => &*self.stores.first_unarchived_height,
            // A gateway prunes no header.
            Series::Headers => return,
        };
        height.store(first_height.0, Ordering::Relaxed);
    }

    pub(super) async fn upload_segment(
        &self,
        archive: &Archive,
        series: Series,
        segment: Span,
    ) -> Result<(), UploadError> {
        match series {
            _ if archive.has_span(series, segment).await? => Ok(()),
            Series::Receipts => self.upload_receipts(archive, segment).await,
            Series::Blocks => upload_blocks(&self.stores.blocks, archive, segment).await,
            Series::Headers => self.upload_headers(archive, segment).await,
        }
    }

    async fn upload_headers(&self, archive: &Archive, segment: Span) -> Result<(), UploadError> {
        let HeightRange { first_height, last_height } = segment.get_range();
        let stored = self.stores.history.read_headers(first_height..=last_height)?;
        let (_, headers) = stored.ok_or(UploadError::Pruned(first_height))?;
        Ok(archive.upload_headers(segment, &headers).await?)
    }

    async fn upload_receipts(&self, archive: &Archive, segment: Span) -> Result<(), UploadError> {
        let mut writer = ReceiptSegmentWriter::new(archive, segment);
        let add_block = async |header, receipts: &[Receipt]| Ok(writer.add_block(header, receipts).await?);
        self.visit_receipts(segment.get_range(), add_block).await?;
        Ok(writer.finish_segment().await?)
    }

    /// Calls `visit_block` with the header and the unverified receipts of each block of `range`, in ascending order.
    pub(super) async fn visit_receipts(
        &self,
        range: HeightRange,
        mut visit_block: impl AsyncFnMut(Header, &[Receipt]) -> Result<(), UploadError>,
    ) -> Result<(), UploadError> {
        let (HeightRange { first_height: mut height, last_height }, mut receipts) = (range, Vec::new());
        while height <= last_height {
            let page =
                self.receipts.export_page(ExportQuery { from_height: height, from_index: receipts.len() as u32 })?;
            if page
                .first()
                .is_none_or(|part| part.height != height || (part.receipts.is_empty() && part.receipt_count > 0))
            {
                return Err(UploadError::Pruned(height));
            }
            for part in page.into_iter().take_while(|part| part.height <= last_height) {
                receipts.extend(part.receipts);
                if receipts.len() >= part.receipt_count as usize {
                    let header = self.stores.history.read_header(height)?.ok_or(ArchiveError::MissingHeader(height))?;
                    visit_block(header, &receipts).await?;
                    receipts.clear();
                    height = height.next();
                }
            }
        }
        Ok(())
    }
}
