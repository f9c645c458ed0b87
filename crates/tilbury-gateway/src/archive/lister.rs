//! Lists the archive, after checking that the location leads to it, and tells the look-ups the result.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use tilbury_archive::{Archive, ArchiveError, Coverage, Series};
use tilbury_types::Height;

use super::ArchiveLookups;
use super::seen_spans::SeenSpans;
use super::segment_upload::{LocalChain, UploadError, report_failure};
use crate::searched_heights::contains_range;

pub(super) const ALL_HEIGHTS: RangeInclusive<Height> = Height(1)..=Height(u64::MAX);

#[derive(Clone)]
pub(crate) struct Lister {
    /// Each runtime needs its own.
    pub(super) archive: Archive,
    pub(super) directory: Option<PathBuf>,
    pub(super) is_read_only: bool,
    pub(super) chain: Arc<LocalChain>,
    pub(super) seen_spans: Arc<SeenSpans>,
    pub(crate) lookups: Arc<ArchiveLookups>,
}

impl Lister {
    /// Makes the listings that requests wait for. They follow no upload, and need a thread of normal priority.
    ///
    /// Never returns, and is safe to cancel. It blocks its thread on the disk.
    pub(crate) async fn serve_requests(&self) {
        loop {
            if let Err(error) = self.publish_catalog().await {
                report_failure(Series::Receipts, &error);
            }
            self.lookups.listing_request.notified().await;
        }
    }

    /// Returns the spans of receipts, if the location leads to this gateway's archive, and a client that is bound to that.
    async fn list_receipt_spans(&self) -> Result<(Archive, Coverage), UploadError> {
        let list_spans = async |known_id| -> Result<_, UploadError> {
            let ids = self.archive.list_ids(known_id).await?;
            let archive = self.archive.with_expected_id(ids.first().copied());
            let listed = archive.list_coverage(Series::Receipts, ALL_HEIGHTS).await?;
            archive.check_id().await?;
            self.seen_spans.add_listing(&ids, &listed)?;
            Ok((!ids.is_empty() || self.is_read_only).then_some((archive, listed)))
        };
        if let Some(listing) = list_spans(self.seen_spans.get_id()).await? {
            return Ok(listing);
        }
        if let Some(directory) = self.directory.as_ref().filter(|directory| !directory.is_dir()) {
            return Err(ArchiveError::MissingDirectory(directory.clone()).into());
        }
        let id = self.seen_spans.choose_new_id();
        self.archive.create_id(id).await?;
        Ok(list_spans(Some(id)).await?.ok_or(ArchiveError::Replaced)?)
    }

    /// Returns the spans of `series`, those of receipts, and a client that is bound to this gateway's archive.
    pub(super) async fn list_spans(&self, series: Series) -> Result<(Archive, Coverage, Coverage), UploadError> {
        let (archive, receipt_spans) = self.list_receipt_spans().await?;
        let listed = archive.list_coverage(series, ALL_HEIGHTS).await?;
        archive.check_id().await?;
        Ok((archive, listed, receipt_spans))
    }

    /// As [`Self::list_receipt_spans`], and tells the look-ups its result.
    pub(super) async fn publish_catalog(&self) -> Result<(Archive, Coverage), UploadError> {
        let headers = self.chain.read_header_range()?;
        let (stored_height, earlier_spans) = (*self.chain.tips.stored_height.borrow(), self.seen_spans.get_coverage());
        let (mut unstored_ranges, mut readable) = (self.lookups.take_requested_ranges(), Coverage::default());
        unstored_ranges.extend(self.chain.receipts.list_missing_ranges(stored_height));
        let list_spans = async {
            let (archive, listed) = self.list_receipt_spans().await?;
            if !listed.list_ranges().into_iter().all(|range| contains_range(headers, range)) {
                readable = archive.list_coverage(Series::Receipts, headers.first_height..=headers.last_height).await?;
            }
            if let Some(loss) = self.seen_spans.describe_loss(&earlier_spans, &listed) {
                report_failure(Series::Receipts, &loss);
            }
            Ok((archive, listed))
        };
        let (result, seen) = (list_spans.await, self.seen_spans.get_coverage());
        let seen_with_headers =
            seen.get_spans().iter().copied().filter(|span| contains_range(headers, span.get_range())).collect();
        let checked_ranges = result.is_ok().then_some(unstored_ranges);
        self.lookups.extend_catalog(&seen, &readable.join_spans(&seen_with_headers), checked_ranges);
        result
    }
}
