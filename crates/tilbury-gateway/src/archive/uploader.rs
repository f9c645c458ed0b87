//! The tasks that list the archive, upload the segments that it lacks, and merge its indexes.
//!
//! They record no progress: each round compares the archive's catalog with what the gateway has.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tilbury_api::HeightRange;
use tilbury_archive::{
    Archive, ArchiveError, ArchiveId, Coverage, HeaderSource, MAX_LEVEL, SEGMENT_BLOCK_COUNT, Series, Span,
};
use tilbury_types::{ChainId, Height};
use tokio::sync::watch;

use super::header_import::import_headers;
use super::seen_spans::SeenSpans;
use super::segment_upload::{LocalChain, UploadError};
use super::{ArchiveLookups, ArchiveStoreConfig};
use crate::GatewayError;
use crate::receipts::disk_budget::SpaceMonitor;
use crate::searched_heights::contains_range;

/// Number of blocks between two rounds. It divides a segment, so an upload starts when the last block is stored.
const ROUND_BLOCK_COUNT: u64 = SEGMENT_BLOCK_COUNT / 4;
/// Time between two rounds while the chain is halted.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(30);
const MAX_ROUND_SEGMENT_COUNT: usize = 16;
const ALL_HEIGHTS: RangeInclusive<Height> = Height(1)..=Height(u64::MAX);

pub(crate) struct Uploader {
    archive: Archive,
    directory: Option<PathBuf>,
    space_monitor: SpaceMonitor,
    is_read_only: bool,
    chain: LocalChain,
    headers: Arc<HeaderSource>,
    seen_spans: SeenSpans,
    pub(crate) lookups: Arc<ArchiveLookups>,
}

fn report_failure(series: Series, error: &dyn std::fmt::Display) {
    tracing::error!(series = series.get_name(), %error, "cannot update the archive of gateway.archive_store");
    metrics::counter!("tilbury_gateway_archive_failures_total").increment(1);
}

/// Iterates over the segments that lie within `range`.
fn iterate_segments(range: HeightRange) -> impl Iterator<Item = Span> {
    let first_number = range.first_height.0.saturating_sub(1).div_ceil(SEGMENT_BLOCK_COUNT);
    (first_number..range.last_height.0 / SEGMENT_BLOCK_COUNT).map(|number| Span { level: 0, number })
}

impl Uploader {
    /// Opens the archive of `config`, without a request.
    pub(crate) fn open(
        config: &ArchiveStoreConfig,
        chain_id: &ChainId,
        chain: LocalChain,
        receipt_directory: &Path,
    ) -> Result<Self, GatewayError> {
        let (location, headers) = (config.to_location(), chain.create_header_source());
        let (archive, seen_spans) = (Archive::open(&location, chain_id)?, SeenSpans::open(receipt_directory)?);
        if seen_spans.get_id().is_none() && seen_spans.get_coverage().get_spans().is_empty() {
            location.check_directory()?;
        }
        if !config.is_read_only {
            chain.retain_heights(Series::Blocks, Height(0));
        }
        metrics::counter!("tilbury_gateway_archive_failures_total").increment(0);
        let lookups = Arc::new(ArchiveLookups::start(&location, chain_id, &headers)?);
        let (directory, space_monitor) = (location.get_directory().map(Into::into), SpaceMonitor::new("archive"));
        let is_read_only = config.is_read_only;
        Ok(Self { archive, directory, space_monitor, is_read_only, chain, headers, seen_spans, lookups })
    }

    /// Never returns, and is safe to cancel. It blocks its thread on the disk.
    pub(crate) async fn run_tasks(&self) {
        let run_series = async |series| {
            let coverage = watch::Sender::default();
            let merges = (1..=MAX_LEVEL).map(|level| self.merge_continuously(series, level, coverage.subscribe()));
            tokio::join!(join_all(merges), self.upload_continuously(series, &coverage));
        };
        let series = [Series::Receipts].into_iter().chain((!self.is_read_only).then_some(Series::Blocks));
        tokio::join!(join_all(series.map(run_series)), self.import_headers_continuously());
    }

    async fn import_headers_continuously(&self) {
        let mut listings = self.lookups.catalog.subscribe();
        loop {
            match import_headers(&self.archive, &self.lookups.get_catalog().listed, &self.chain.stores.history).await {
                Ok(true) => self.lookups.listing_request.notify_one(),
                Ok(false) => {}
                Err(error) => report_failure(Series::Receipts, &error),
            }
            let _ = listings.changed().await;
        }
    }

    async fn upload_continuously(&self, series: Series, coverage: &watch::Sender<Coverage>) {
        let (mut stored_height, mut first_number) = (self.chain.tips.stored_height.subscribe(), 0);
        loop {
            let round_number = stored_height.borrow().0 / ROUND_BLOCK_COUNT;
            let previous_number = first_number;
            match self.run_round(series, coverage, &mut first_number).await {
                // A listing can lag behind the uploads, so a round without progress is not repeated at once.
                Ok(()) if first_number > previous_number => continue,
                Ok(()) => {}
                Err(error) => report_failure(series, &error),
            }
            let next_round = stored_height.wait_for(|height| height.0 / ROUND_BLOCK_COUNT > round_number);
            tokio::select! {
                _ = tokio::time::timeout(MAX_ROUND_INTERVAL, next_round) => {}
                () = self.lookups.listing_request.notified(), if series == Series::Receipts => {}
            }
        }
    }

    /// Returns the spans of receipts, if the location leads to this gateway's archive, and a client that is bound to that.
    async fn list_receipt_spans(&self) -> Result<(Archive, Coverage), UploadError> {
        let list_spans = async || -> Result<_, UploadError> {
            let id = self.archive.read_id().await?;
            let archive = self.archive.with_expected_id(id);
            let listed = archive.list_coverage(Series::Receipts, ALL_HEIGHTS).await?;
            archive.check_id().await?;
            self.seen_spans.add_listing(id, &listed)?;
            Ok((id.is_some() || self.is_read_only).then_some((archive, listed)))
        };
        if let Some(listing) = list_spans().await? {
            return Ok(listing);
        }
        if let Some(directory) = self.directory.as_ref().filter(|directory| !directory.is_dir()) {
            return Err(ArchiveError::MissingDirectory(directory.clone()).into());
        }
        let has_spans = !self.seen_spans.get_coverage().get_spans().is_empty();
        self.archive
            .create_id(self.seen_spans.get_id().filter(|_| has_spans).unwrap_or_else(ArchiveId::generate))
            .await?;
        Ok(list_spans().await?.ok_or(ArchiveError::Replaced)?)
    }

    async fn list_block_spans(&self) -> Result<(Archive, Coverage), UploadError> {
        let (archive, _) = self.list_receipt_spans().await?;
        let listed = archive.list_coverage(Series::Blocks, ALL_HEIGHTS).await?;
        archive.check_id().await?;
        Ok((archive, listed))
    }

    /// Lists the archive and uploads some missing segments from `first_number` on. It advances that number past them, so
    /// that a segment that always fails blocks no other, and resets it to 0 if there are none.
    async fn run_round(
        &self,
        series: Series,
        merged_coverage: &watch::Sender<Coverage>,
        first_number: &mut u64,
    ) -> Result<(), UploadError> {
        let headers = self.chain.read_header_range()?;
        let (archive, coverage) = match series {
            Series::Receipts => self.publish_catalog(headers).await?,
            Series::Blocks => self.list_block_spans().await?,
        };
        let ranges = self.chain.list_ranges(series);
        let end_height = ranges.last().map_or(Height(1), |range| range.last_height.next());
        let mut segments =
            Vec::from_iter(ranges.into_iter().flat_map(|range| coverage.list_gaps(range)).flat_map(iterate_segments));
        let first_segment = segments.first().copied().unwrap_or(Span::from_height(end_height));
        self.chain.retain_heights(series, first_segment.get_range().first_height);
        let pending_count = segments.len() as u64 * SEGMENT_BLOCK_COUNT;
        metrics::gauge!("tilbury_gateway_archive_pending_blocks", "series" => series.get_name())
            .set(pending_count as f64);
        if self.is_read_only {
            return Ok(());
        }
        merged_coverage.send_replace(coverage);
        self.directory.iter().for_each(|directory| _ = self.space_monitor.measure_free_size(directory));

        segments.retain(|segment| contains_range(headers, segment.get_range()));
        if segments.last().is_some_and(|segment| segment.number >= *first_number) {
            segments.retain(|segment| segment.number >= *first_number);
        }
        segments.truncate(MAX_ROUND_SEGMENT_COUNT);
        *first_number = segments.last().map_or(0, |segment| segment.number + 1);
        // Uploaders that have the same backlog share it.
        segments.shuffle(&mut rand::rng());
        let mut result = Ok(());
        for segment in segments {
            result = result.and(self.chain.upload_segment(&archive, series, segment).await);
        }
        result
    }

    /// As [`Self::list_receipt_spans`], and tells the look-ups its result. The gateway has the headers of `headers`.
    async fn publish_catalog(&self, headers: HeightRange) -> Result<(Archive, Coverage), UploadError> {
        let (stored_height, earlier_spans) = (*self.chain.tips.stored_height.borrow(), self.seen_spans.get_coverage());
        let (unstored_ranges, mut readable) =
            (self.chain.receipts.list_missing_ranges(stored_height), Coverage::default());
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

    /// Each level has a task of its own, because a merge of the highest takes hours.
    async fn merge_continuously(&self, series: Series, level: u32, mut coverage: watch::Receiver<Coverage>) {
        while coverage.changed().await.is_ok() {
            let spans = coverage.borrow_and_update().list_mergeable_spans(level);
            let archive = self.archive.with_expected_id(self.seen_spans.get_id());
            for span in spans {
                match archive.merge_span(series, span, &*self.headers).await {
                    // The gateway is behind another uploader, or is downloading old headers.
                    Ok(()) | Err(ArchiveError::MissingHeader(_)) => {}
                    Err(error) => report_failure(series, &error),
                }
            }
        }
    }
}
